//! Tells anchors that programs have ended, so that their users' connections are closed.
//!
//! A program's executor does that itself, but it may be dead or cut off. So the leader does it too,
//! and if it cannot reach an anchor either, it relays the message through an executor that can.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use driftwood_protocol::link::Retirement;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::timeouts::RETIREMENT_RELAYED_FOR;
use driftwood_protocol::{Boot, Epoch, ProgramId};

use super::anchor_states::AnchorStates;
use super::fleet::Fleet;

const RECENT_MAX: usize = 10_000;
/// A relayed message is not acknowledged, so it is repeated.
const RELAY_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Retirements {
    /// Whether every record could be read, so that an id without one is that of a removed program.
    knows_all: bool,
    /// Oldest first.
    recent: VecDeque<(Duration, Retirement)>,
    relay_at: Duration,
    /// While following: the latest programs that seem to have ended, oldest first.
    followed: VecDeque<ProgramId>,
}

/// Retirements for an executor to pass on.
pub struct Relay {
    pub executor: Boot,
    pub anchor: Boot,
    pub ended: Vec<Retirement>,
}

impl Retirements {
    pub fn handle_ended(&mut self, ended: &[Retirement], now: Duration) {
        self.recent.extend(ended.iter().map(|&retirement| (now, retirement)));
        self.recent.drain(..self.recent.len().saturating_sub(RECENT_MAX));
    }

    /// A follower has read every record. A program that has been removed leaves only a gap among the ids.
    pub fn handle_first_reading(&mut self, fleet: &Fleet) {
        let gaps = (1..fleet.next_id().0).rev().map(ProgramId).filter(|id| !fleet.contains(*id));
        let ids = gaps.take(RECENT_MAX / 2).chain(fleet.programs().keys().copied());
        ids.for_each(|id| self.handle_change(id, fleet));
    }

    /// A follower has read this program's record again.
    pub fn handle_change(&mut self, id: ProgramId, fleet: &Fleet) {
        if fleet.program(id).is_none_or(|it| it.record.outcome.is_some()) {
            self.followed.push_back(id);
            self.followed.drain(..self.followed.len().saturating_sub(RECENT_MAX));
        }
    }

    /// The last leader may have died before it could tell anybody.
    pub fn inherit(&mut self, fleet: &Fleet, knows_all: bool, now: Duration) {
        self.knows_all = knows_all;
        let ids = BTreeSet::from_iter(std::mem::take(&mut self.followed));
        self.handle_ended(&self.among(ids, fleet), now);
    }

    /// Those of these programs whose ends are saved.
    pub fn among(
        &self,
        programs: impl IntoIterator<Item = ProgramId>,
        fleet: &Fleet,
    ) -> Vec<Retirement> {
        let retirement = |program| {
            let epoch = match fleet.program(program) {
                Some(known) => known.saved.as_ref().filter(|saved| saved.outcome.is_some())?.epoch,
                // If we have been deposed without knowing it, a later id is our successor's.
                None if program < fleet.next_id() && self.knows_all => Epoch(u64::MAX),
                None => return None,
            };
            Some(Retirement { program, epoch })
        };
        programs.into_iter().filter_map(retirement).collect()
    }

    pub fn poll_relays(
        &mut self,
        anchors: &AnchorStates,
        fleet: &Fleet,
        now: Duration,
    ) -> Vec<Relay> {
        self.recent
            .drain(..self.recent.partition_point(|(at, _)| *at + RETIREMENT_RELAYED_FOR < now));
        if self.recent.is_empty() || now < self.relay_at || Safeguard::RetirementRelay.is_disabled()
        {
            return Vec::new();
        }
        self.relay_at = now + RELAY_EVERY;
        let silent = anchors.all().iter().filter(|(_, it)| !it.presence.is_responsive());
        let relays = silent.filter_map(|(&anchor, _)| {
            let linked = fleet.executors().values().filter(|it| {
                it.presence.is_responsive() && !it.vitals.unreachable.contains_key(&anchor)
            });
            let executor = linked.min_by_key(|it| !it.reaches(anchor))?.boot;
            Some(Relay { executor, anchor, ended: self.recent.iter().map(|(_, it)| *it).collect() })
        });
        relays.collect()
    }
}
