//! A copy of a running incarnation on another executor, and the rounds in which it catches up.

use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::timeouts::{STALLED_AFTER, TICK};

use crate::view::Ending;

/// A round this short leaves next to nothing to replay during the stall.
const QUICK_ROUND: Duration = Duration::from_millis(40);
/// After a round this short, a replica has less to read and replay than a standby.
const CLOSE_ROUND: Duration = Duration::from_millis(200);
/// A round this long, and no shorter than the one before, shows that the program outruns its replica.
/// More rounds would only lengthen the stall. Loading the memory, in the second, takes less.
const SLOW_ROUND: Duration = Duration::from_secs(5);
/// The first round restores lazily, and the second loads the rest of the memory.
const ROUNDS_MIN: u32 = 2;
const ROUNDS_MAX: u32 = 6;
/// The end of a longer round is not awaited if the program has stored so many checkpoints during it. The second
/// is newer than all that the round replays, and only a guest that hardly blocks stores them so often.
const LONG_ROUND: Duration = Duration::from_secs(20);
const CHECKPOINTS_AHEAD: u32 = 2;
const _: () =
    assert!(LONG_ROUND.as_secs() >= 2 * STALLED_AFTER.as_secs(), "a stall is known first");
pub const ROUND_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Replica {
    pub host: Boot,
    pub purpose: Purpose,
    pub has_stalled: bool,
    is_in_round: bool,
    rounds: u32,
    round_began_at: Duration,
    /// How much of this round has gone on downloads. That says nothing of how fast the replica replays.
    downloaded_for: Duration,
    checkpoints_in_round: u32,
    /// How long the round before this one took.
    previous_round: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The owner may have failed.
    Suspicion,
    /// The owner's restore has stalled.
    Race,
    Move(Ending),
}

/// What is to follow a round.
pub struct NextStep {
    /// Whether the newest checkpoint is now a better start for the host than its replica.
    pub is_outrun: bool,
    /// Why the owner is to release the program, unless another round is worth its time.
    pub release: Option<Ending>,
}

impl Replica {
    pub fn new(host: Boot, purpose: Purpose) -> Self {
        Self {
            host,
            purpose,
            has_stalled: false,
            is_in_round: false,
            rounds: 0,
            round_began_at: Duration::ZERO,
            downloaded_for: Duration::ZERO,
            checkpoints_in_round: 0,
            previous_round: None,
        }
    }

    pub fn begin_round(&mut self, now: Duration) {
        self.previous_round = (self.rounds > 0).then(|| now.saturating_sub(self.round_began_at));
        (self.rounds, self.round_began_at) = (self.rounds + 1, now);
        self.is_in_round = self.purpose != Purpose::Suspicion;
        (self.downloaded_for, self.checkpoints_in_round) = (Duration::ZERO, 0);
    }

    /// Call it in each tick in which layers are arriving at its host.
    pub fn handle_downloading(&mut self) {
        self.downloaded_for += TICK;
    }

    /// How long this round has taken, without its downloads.
    fn worked_for(&self, now: Duration) -> Duration {
        now.saturating_sub(self.round_began_at + self.downloaded_for)
    }

    /// The owner has stored one. Returns why it is to release the program now, if it has left the round far behind.
    pub fn handle_checkpoint(&mut self, now: Duration) -> Option<Ending> {
        self.checkpoints_in_round += 1;
        let ending = self.long_move(now).filter(|_| self.checkpoints_in_round >= CHECKPOINTS_AHEAD);
        ending.inspect(|_| self.stop_rounds())
    }

    /// Why the program is being moved, if this round has been replaying for too long to wait for.
    pub fn long_move(&self, now: Duration) -> Option<Ending> {
        let Purpose::Move(ending) = self.purpose else { return None };
        // After a long download there is much to replay, even for a replica that is catching up.
        let allowed = LONG_ROUND.max(self.previous_round.unwrap_or_default() * 2 / 3);
        (self.is_in_round && self.worked_for(now) >= allowed && !self.has_stalled).then_some(ending)
    }

    /// Whether its next `Prepared` takes a move or a race a step further.
    pub fn is_in_round(&self) -> bool {
        self.is_in_round
    }

    /// The owner has gone, or is about to. The replica stays for whoever is to run the program next.
    pub fn stop_rounds(&mut self) {
        self.is_in_round = false;
    }

    pub fn handle_prepared(&mut self, now: Duration) -> Option<NextStep> {
        if !std::mem::take(&mut self.is_in_round) {
            return None;
        }
        let Purpose::Move(ending) = self.purpose else {
            return Some(NextStep { is_outrun: false, release: Some(Ending::Stalled) });
        };
        self.has_stalled = false;
        let (took, worked) = (now.saturating_sub(self.round_began_at), self.worked_for(now));
        let is_outrun = self.previous_round.is_some_and(|it| worked >= it.max(SLOW_ROUND));
        let is_close = took <= QUICK_ROUND && self.rounds >= ROUNDS_MIN;
        let is_last = is_close || is_outrun || self.rounds >= ROUNDS_MAX;
        Some(NextStep { is_outrun, release: is_last.then_some(ending) })
    }

    /// A race has no limit, since the program waits for as long as neither side has finished.
    pub fn is_overdue(&self, now: Duration) -> bool {
        self.is_in_round && self.is_move() && now > self.round_began_at + ROUND_TIMEOUT
    }

    /// Whether a download, in this round or the last, explains why it is overdue.
    pub fn has_slow_link(&self, now: Duration) -> bool {
        self.worked_for(now) <= ROUND_TIMEOUT.max(self.previous_round.unwrap_or_default())
    }

    /// Whether it has loaded the program's memory, and has replayed all but the last moments.
    pub fn is_close(&self) -> bool {
        self.rounds > ROUNDS_MIN
            && self.previous_round.is_some_and(|it| it <= CLOSE_ROUND)
            && !self.has_stalled
    }

    pub fn is_move(&self) -> bool {
        matches!(self.purpose, Purpose::Move(_))
    }
}
