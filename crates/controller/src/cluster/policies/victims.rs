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
    /// How many programs have lost their executors in one loss, and when that began.
    lost: usize,
    lost_at: Duration,
}

impl Victims {
    /// Its owner is being evicted. A new leader does not know which programs are awake, and goes by their
    /// standbys, and by the anchors, which ask at once for each that has a connection.
    pub fn handle_eviction(&mut self, program: &Program, was_just_asked_for: bool) {
        if was_just_asked_for || matches!(program.activity, Activity::Running | Activity::NotLive) {
            self.awaited.insert(program.id());
        }
    }

    /// An executor with so many programs has been evicted. Those of a rack are, one after another.
    pub fn handle_seal_ordered(&mut self, programs: usize, now: Duration) {
        if self.lost == 0 || now >= self.lost_at + HEAD_START {
            (self.lost, self.lost_at) = (0, now);
        }
        self.lost += programs;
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

    /// Whether the leader has so many programs to give out that all other bulk work should wait. That includes
    /// finding them new standbys, which took it longer than the rest. See `journal/a-racks-commit.md`.
    pub fn is_in_head_start(&self, now: Duration) -> bool {
        self.lost > BURST as usize && now < self.lost_at + HEAD_START
            || self.are_many() && now < self.turns_began_at + HEAD_START
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bulk_work_waits_only_if_many_programs_are_lost_together_and_not_for_ever() {
        let mut victims = Victims::default();
        victims.handle_seal_ordered(200, TURN);
        assert!(!victims.is_in_head_start(TURN));
        victims.handle_seal_ordered(200, 2 * TURN);
        assert!(victims.is_in_head_start(2 * TURN) && !victims.is_in_head_start(TURN + HEAD_START));

        victims.handle_seal_ordered(200, 2 * HEAD_START);
        assert!(!victims.is_in_head_start(2 * HEAD_START));
    }
}
