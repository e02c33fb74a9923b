//! One program's side of its executor's memory: a wake waits for room, and a rest ends in sleep when room is short.

use super::{Incarnation, Origin, State};
use crate::admission::{Claimant, Rest};
use crate::incarnation::action::{Action, Source};
use crate::incarnation::policy::Guest;

impl Incarnation {
    /// For a peer.
    pub(super) fn wake(&mut self) {
        self.wake_for(Claimant::Peer);
    }

    /// Every wake begins here.
    pub(super) fn wake_for(&mut self, claimant: Claimant) {
        let is_news = match self.state {
            State::Asleep(_) => true,
            State::Restoring(_) => self.claimant.is_some_and(|it| claimant < it),
            _ => false,
        };
        if is_news {
            self.claimant = Some(claimant);
            self.actions.push_back(Action::Claim(claimant));
            self.leave_sleep();
        }
    }

    /// Its memory has been reserved.
    pub fn handle_lodged(&mut self) {
        if let (Some(_), State::Restoring(Origin::Sleep(..)), Some(it)) =
            (self.claimant.take(), &self.state, &self.checkpointer)
        {
            let source = Source::Sleep(it.checkpoint().clone(), it.draft());
            self.actions.push_back(Action::Restore(source));
        }
    }

    pub(super) fn rest(&self) -> Option<Rest> {
        let State::Live(live) = &self.state else { return None };
        let is_leaving = self.stop.is_some() || self.release.is_some();
        let stays_awake = self.upgrade.is_some() || is_leaving || !self.entry.is_idle();
        let Guest::Idle(until) = live.guest(stays_awake) else { return None };
        Some(Rest { since: self.checkpointer.as_ref()?.active_at(), until })
    }

    pub(super) fn handle_short_memory(&mut self, rest: Rest) {
        if self.rest() == Some(rest) {
            self.checkpointing(|it, _| it.hasten_sleep());
        }
    }
}
