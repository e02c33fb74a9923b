//! The order in which an evicted executor's programs get their next owners.
//!
//! An executor may have ten times as many sleepers as programs that are awake. Taking them all over at once
//! would keep the few users waiting for the many programs that have none.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::ProgramId;

use crate::cluster::fleet::{Activity, Program};

/// Programs that nobody waits for go at 5,000 a second.
const TURN: Duration = Duration::from_micros(200);
/// So many go at once, since they delay nobody by much.
const BURST: u32 = 256;
/// The rest begin after this, by when the programs that users wait for are live.
const HEAD_START: Duration = Duration::from_millis(800);

#[derive(Default)]
pub struct Victims {
    /// Those that are to go first, once their owners' logs are sealed.
    awaited: BTreeSet<ProgramId>,
    /// The end of the last turn that has been given out.
    turns_end_at: Duration,
    /// When the first of those began.
    turns_began_at: Duration,
    /// Until then, the seal of an executor that had many sleepers comes before all bulk work.
    seal_goes_first_until: Duration,
}

impl Victims {
    /// Its owner is being evicted. A new leader does not know which programs are awake, and goes by their
    /// standbys, and by the anchors, which ask at once for each that has a connection.
    pub fn handle_eviction(&mut self, program: &Program, was_just_asked_for: bool) {
        if was_just_asked_for || matches!(program.activity, Activity::Running | Activity::NotLive) {
            self.awaited.insert(program.id());
        }
    }

    /// Call it after [`Self::handle_eviction`], with all of that executor's programs.
    pub fn handle_seal_ordered(&mut self, owned: &BTreeSet<ProgramId>, now: Duration) {
        if owned.difference(&self.awaited).count() > BURST as usize {
            self.seal_goes_first_until = now + HEAD_START;
        }
    }

    /// Peers wait for this program of an evicted executor. Returns whether that is news.
    pub fn handle_demand(&mut self, id: ProgramId) -> bool {
        self.awaited.insert(id)
    }

    /// How long the program is to wait, now that its owner's log is sealed.
    pub fn handle_sealed(&mut self, id: ProgramId, now: Duration) -> Duration {
        if self.awaited.remove(&id) {
            return Duration::ZERO;
        }
        if self.turns_end_at <= now {
            (self.turns_began_at, self.turns_end_at) = (now, now);
        }
        self.turns_end_at += TURN;
        if self.are_many() { HEAD_START + self.turns_end_at - now } else { Duration::ZERO }
    }

    fn are_many(&self) -> bool {
        self.turns_end_at > self.turns_began_at + TURN * BURST
    }

    /// Whether other bulk work should wait too.
    pub fn is_in_head_start(&self, now: Duration) -> bool {
        now < self.seal_goes_first_until
            || self.are_many() && now < self.turns_began_at + HEAD_START
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_work_waits_for_a_seal_only_if_there_are_many_sleepers_and_not_for_ever() {
        let (mut victims, owned) = (Victims::default(), (0..1_000).map(ProgramId).collect());
        victims.handle_seal_ordered(&owned, TURN);
        assert!(victims.is_in_head_start(TURN) && !victims.is_in_head_start(TURN + HEAD_START));

        owned.iter().for_each(|id| _ = victims.handle_demand(*id));
        victims.handle_seal_ordered(&owned, 2 * HEAD_START);
        assert!(!victims.is_in_head_start(2 * HEAD_START));
    }
}
