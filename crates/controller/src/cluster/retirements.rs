//! Tells anchors that programs have ended, so that their users are closed.
//!
//! A program's executor says so itself, but it may be dead or cut off. So does the leader, and where
//! it is cut off too, it has an executor that still reaches the anchor pass the word on.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use driftwood_protocol::control::{AnchorOrder, Order, Surroundings};
use driftwood_protocol::link::Retirement;
use driftwood_protocol::{Boot, Epoch, ProgramId};

use super::{Cluster, Output, SessionId};

/// An anchor that has been out of everybody's reach for longer has been declared dead.
const RECENT_FOR: Duration = Duration::from_secs(30);
const RECENT_MAX: usize = 10_000;
/// Nothing confirms that the word has arrived, so it is repeated.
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
            self.tell_retirements(session, retirements.to_vec());
        }
        let recent = &mut self.retirements.recent;
        recent.extend(retirements.iter().map(|&retirement| (self.now, retirement)));
        recent.drain(..recent.len().saturating_sub(RECENT_MAX));
    }

    /// The last leader may have died before it could tell anybody.
    pub(super) fn inherit_retirements(&mut self) {
        let ended: Vec<_> = self.programs.keys().filter_map(|&id| self.retirement(id)).collect();
        self.retire(&ended);
    }

    pub(super) fn handle_inquiry(&mut self, session: SessionId, programs: &[ProgramId]) {
        let ended = programs.iter().filter_map(|&id| self.retirement(id)).collect();
        self.tell_retirements(session, ended);
    }

    pub(super) fn relay_retirements(&mut self) {
        let Retirements { recent, relay_at } = &mut self.retirements;
        recent.drain(..recent.partition_point(|(at, _)| *at + RECENT_FOR < self.now));
        if recent.is_empty() || self.now < *relay_at {
            return;
        }
        *relay_at = self.now + RELAY_EVERY;

        let mut errands = BTreeMap::<Boot, BTreeMap<_, _>>::new();
        for (&anchor, _) in self.anchors.iter().filter(|(_, it)| !it.presence.is_speaking()) {
            if let Some((&messenger, _)) = self.executors.iter().find(|(_, it)| it.reaches(anchor))
            {
                let ended = recent.iter().map(|&(_, retirement)| retirement).collect();
                errands.entry(messenger).or_default().insert(anchor, ended);
            }
        }
        for (messenger, retirements) in errands {
            let surroundings = Surroundings { retirements, ..self.surroundings() };
            self.order(messenger, Order::Surroundings(surroundings));
        }
    }

    fn tell_retirements(&mut self, session: SessionId, ended: Vec<Retirement>) {
        if !ended.is_empty() {
            self.outputs.push_back(Output::AnchorOrder(session, AnchorOrder::Retire(ended)));
        }
    }

    fn retirement(&self, program: ProgramId) -> Option<Retirement> {
        let epoch = match self.programs.get(&program) {
            Some(known) => known.saved.as_ref().filter(|saved| saved.outcome.is_some())?.epoch,
            // If we have been deposed without knowing it, a later id is our successor's.
            None if program < self.next_id && self.unreadable.is_empty() => Epoch(u64::MAX),
            None => return None,
        };
        Some(Retirement { program, epoch })
    }
}
