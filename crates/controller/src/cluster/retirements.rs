//! Tells anchors that programs have ended, so that their users' connections are closed.
//!
//! A program's executor does that itself, but it may be dead or cut off. So the leader does it too,
//! and if it cannot reach an anchor either, it relays the message through an executor that can.

use std::collections::VecDeque;
use std::time::Duration;

use driftwood_protocol::control::{AnchorOrder, LIST_ITEMS_MAX, Order};
use driftwood_protocol::link::Retirement;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::timeouts::RETIREMENT_RELAYED_FOR;
use driftwood_protocol::{Epoch, ProgramId};

use super::fleet::Executor;
use super::{Cluster, Output, SessionId};

const RECENT_MAX: usize = 10_000;
/// A relayed message is not acknowledged, so it is repeated.
const RELAY_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Retirements {
    /// Oldest first.
    recent: VecDeque<(Duration, Retirement)>,
    relay_at: Duration,
}

impl Cluster {
    pub(super) fn retire(&mut self, retirements: &[Retirement]) {
        let sessions = self.anchors.values().filter_map(|anchor| anchor.presence.session);
        for session in sessions.collect::<Vec<_>>() {
            self.send_retirements(session, retirements);
        }
        let recent = &mut self.retirements.recent;
        recent.extend(retirements.iter().map(|&retirement| (self.now, retirement)));
        recent.drain(..recent.len().saturating_sub(RECENT_MAX));
    }

    /// The last leader may have died before it could tell anybody. A program that has been removed
    /// leaves only a gap among the ids, so the newest gaps are passed on too.
    pub(super) fn inherit_retirements(&mut self) {
        let gaps = (1..self.next_id.0)
            .rev()
            .map(ProgramId)
            .filter(|id| !self.fleet.programs().contains_key(id));
        let ids = gaps.take(RECENT_MAX / 2).chain(self.fleet.programs().keys().copied());
        let ended: Vec<_> = ids.filter_map(|id| self.retirement(id)).collect();
        self.retire(&ended);
    }

    pub(super) fn handle_inquiry(&mut self, session: SessionId, programs: &[ProgramId]) {
        let ended: Vec<_> = programs.iter().filter_map(|&id| self.retirement(id)).collect();
        self.send_retirements(session, &ended);
    }

    pub(super) fn relay_retirements(&mut self) {
        let Retirements { recent, relay_at } = &mut self.retirements;
        recent.drain(..recent.partition_point(|(at, _)| *at + RETIREMENT_RELAYED_FOR < self.now));
        if recent.is_empty() || self.now < *relay_at || Safeguard::RetirementRelay.is_disabled() {
            return;
        }
        *relay_at = self.now + RELAY_EVERY;

        let ended: Vec<_> = recent.iter().map(|&(_, retirement)| retirement).collect();
        let silent = self.anchors.iter().filter(|(_, it)| !it.presence.is_responsive());
        for anchor in silent.map(|(&boot, _)| boot).collect::<Vec<_>>() {
            let has_link = |(_, it): &(_, &Executor)| {
                it.presence.is_responsive() && !it.vitals.unreachable.contains_key(&anchor)
            };
            if let Some((&relay, _)) = self
                .fleet
                .executors()
                .iter()
                .filter(has_link)
                .min_by_key(|(_, it)| !it.reaches(anchor))
            {
                for ended in ended.chunks(LIST_ITEMS_MAX) {
                    self.order(relay, Order::Relay(anchor, ended.to_vec()));
                }
            }
        }
    }

    fn send_retirements(&mut self, session: SessionId, ended: &[Retirement]) {
        let orders = ended.chunks(LIST_ITEMS_MAX).map(|ended| AnchorOrder::Retire(ended.to_vec()));
        self.outputs.extend(orders.map(|order| Output::AnchorOrder(session, order)));
    }

    fn retirement(&self, program: ProgramId) -> Option<Retirement> {
        let epoch = match self.fleet.program(program) {
            Some(known) => known.saved.as_ref().filter(|saved| saved.outcome.is_some())?.epoch,
            // If we have been deposed without knowing it, a later id is our successor's.
            None if program < self.next_id && self.unreadable.is_empty() => Epoch(u64::MAX),
            None => return None,
        };
        Some(Retirement { program, epoch })
    }
}
