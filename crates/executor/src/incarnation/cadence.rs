//! When a program is captured, when its drafts become a checkpoint, and when it sleeps.

use std::time::Duration;

use super::pace::{Cost, Limit, Pace};

/// How many times its limit a tail may cost before a new incarnation checkpoints at once.
const OVERDUE: u32 = 4;
/// Drafts may hold a guest up for one part in this many of its time.
const TIME_PER_PAUSE: u32 = 200;
/// Drafts this heavy are stored without waiting for any other limit...
const UNSTORED_BYTES_DUE: u64 = 8 << 20;
/// ...and while the store cannot take them, no more are made beyond these.
const UNSTORED_BYTES_MAX: u64 = 32 << 20;
const DRAFTS_MAX: usize = 128;
/// Nobody notices a longer pause in a guest that has been computing for this long.
const RARE_AFTER: Duration = Duration::from_secs(1);

/// Something to do when the time comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    /// Make a draft.
    Capture,
    /// Make a checkpoint of the drafts.
    Store,
    Sleep,
}

/// Who would take the program over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Successor {
    /// A standby that gets drafts.
    Abreast,
    /// A standby that has only checkpoints, for all that we know.
    Behind,
    /// There is no other executor, so a long tail holds up nothing but a restart.
    Nobody,
}

/// Some records in a row.
#[derive(Clone, Copy, Default)]
struct Tail {
    cost: Cost,
    /// When the first was written.
    since: Option<Duration>,
}

/// Follows what a failover would cost right now. Times are the executor's uptime.
pub struct Cadence {
    pace: Pace,
    /// From the last checkpoint to the last draft, and from there on.
    drafted: Tail,
    recent: Tail,
    /// How many drafts no checkpoint has taken, and their size.
    drafts: (usize, u64),
    captured_at: Option<Duration>,
    /// How long the last two captures held the guest up. One slow one may have been bad luck.
    pauses: [Duration; 2],
    stored_at: Option<Duration>,
    is_storing: bool,
    /// When a capture first found the guest in the middle of its present computation.
    unsavable_since: Option<Duration>,
    active_at: Duration,
}

impl Cadence {
    /// `tail` was replayed to get here. Programs that start together are spread out by `random`.
    pub fn new(pace: Pace, tail: Cost, random: u64) -> Self {
        let percent = 70 + u8::try_from(random % 31).expect("it is below 31");
        let pace = pace.map(|limit| Limit {
            time: limit.time * percent.into() / 100,
            bytes: limit.bytes / 100 * usize::from(percent),
            age: limit.age * percent.into() / 100,
            ..limit
        });
        Self {
            pace,
            drafted: Tail::default(),
            recent: Tail { cost: tail, since: None },
            drafts: (0, 0),
            captured_at: None,
            pauses: Default::default(),
            stored_at: None,
            is_storing: false,
            unsavable_since: None,
            active_at: Duration::ZERO,
        }
    }

    pub fn handle_run(&mut self, took: Duration) {
        self.recent.cost.time += took;
    }

    /// A capture must wait for the guest's next host call. Returns whether it has waited so long that
    /// the log should not be kept waiting too.
    ///
    /// Its span is then split, and a checkpoint from before a split would undo that after watermarks have
    /// risen. So none may be under way, and none is begun until a capture has succeeded.
    pub fn handle_unsavable(&mut self, now: Duration) -> bool {
        let since = *self.unsavable_since.get_or_insert(now);
        now >= since + self.pace.sole_checkpoint.age && !self.is_storing
    }

    /// Whether a capture has had to wait so long for a host call that it should not count on another.
    pub fn are_chances_rare(&self, now: Duration) -> bool {
        self.unsavable_since.is_some_and(|since| now >= since + RARE_AFTER)
    }

    pub fn handle_chunk(&mut self, now: Duration, bytes: usize) {
        self.recent.cost.bytes += bytes;
        self.recent.since.get_or_insert(now);
        self.active_at = now;
    }

    pub fn handle_capture(&mut self, now: Duration, pause: Duration) {
        let Tail { cost, since } = std::mem::take(&mut self.recent);
        self.drafted = Tail { cost: self.drafted.cost + cost, since: self.drafted.since.or(since) };
        (self.captured_at, self.unsavable_since) = (Some(now), None);
        self.pauses = [self.pauses[1], pause];
    }

    pub fn handle_draft(&mut self, bytes: u64) {
        self.drafts = (self.drafts.0 + 1, self.drafts.1 + bytes);
    }

    pub fn handle_storing(&mut self, now: Duration) {
        (self.drafted, self.drafts) = Default::default();
        (self.stored_at, self.is_storing) = (Some(now), true);
    }

    pub fn handle_stored(&mut self) {
        self.is_storing = false;
    }

    /// Asks for a capture and a checkpoint as soon as may be, because the last cannot be restored.
    pub fn handle_rot(&mut self, now: Duration) {
        (self.drafted, self.drafts, self.is_storing) = Default::default();
        self.recent.cost.time = self.pace.checkpoint.time.max(self.pace.sole_checkpoint.time);
        self.recent.since = Some(now);
    }

    /// Puts sleep off, because it did not work out.
    pub fn stay_awake(&mut self, now: Duration) {
        self.active_at = now;
    }

    /// The next chore and its time, for a guest whose next timer is at `timer`.
    pub fn next(&self, timer: Option<Duration>, successor: Successor) -> Option<(Duration, Chore)> {
        let draft = self.draft_at().filter(|_| successor == Successor::Abreast);
        let draft = draft.map(|at| (at, Chore::Capture));
        if self.is_storing {
            return draft;
        }
        let Some(store_at) = self.store_at(successor) else {
            let at = self.active_at + self.pace.sleep_after;
            let worthwhile = timer.is_none_or(|timer| timer >= at + self.pace.sleep_after);
            return worthwhile.then_some((at, Chore::Sleep));
        };
        let may_store = self.drafted.since.is_some() && self.unsavable_since.is_none();
        let first_step = if may_store { Chore::Store } else { Chore::Capture };
        draft.filter(|(at, _)| *at < store_at).or(Some((store_at, first_step)))
    }

    fn draft_at(&self) -> Option<Duration> {
        let (limit, (count, bytes)) = (self.pace.draft, self.drafts);
        let since =
            self.recent.since.filter(|_| count < DRAFTS_MAX && bytes < UNSTORED_BYTES_MAX)?;
        let gap = limit.gap.max(self.pauses[0].min(self.pauses[1]) * TIME_PER_PAUSE);
        let allowed = self.captured_at.map(|last| last + gap);
        Some(limit.due_at(self.recent.cost, since).max(allowed.unwrap_or_default()))
    }

    fn store_at(&self, successor: Successor) -> Option<Duration> {
        let since = self.drafted.since.or(self.recent.since)?;
        let cost = self.drafted.cost + self.recent.cost;
        // An incarnation's first checkpoint lets go of the logs of those before it.
        let is_sole = successor == Successor::Behind || self.stored_at.is_none();
        let limit = if is_sole { self.pace.sole_checkpoint } else { self.pace.checkpoint };
        let is_heavy = self.drafts.1 >= UNSTORED_BYTES_DUE;
        let wanted = if is_heavy { since } else { limit.due_at(cost, since) };
        // Only a program with a checkpoint can sleep.
        let wanted = wanted.min(self.active_at + self.pace.sleep_after * 3 / 4);
        // The survivors of a failover are spared the work for a moment, unless failures never let up.
        let is_overdue = cost.time >= limit.time * OVERDUE;
        let disturbed_at = self.stored_at.or((!is_overdue).then_some(since));
        Some(wanted.max(disturbed_at.map(|last| last + limit.gap).unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NO_JITTER: u64 = 30;
    const TICK: Duration = Duration::from_millis(5);

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    /// It has stored a checkpoint at ten seconds.
    fn settled() -> Cadence {
        let mut cadence = Cadence::new(Pace::default(), Cost::default(), NO_JITTER);
        cadence.handle_storing(seconds(10));
        cadence.handle_stored();
        cadence
    }

    /// How many captures and checkpoints two minutes of streaming bring.
    fn stream(successor: Successor, pause: Duration, is_store_up: bool) -> (usize, usize) {
        let (mut cadence, mut chores) = (settled(), Vec::new());
        for now in (0..24_000).map(|tick| seconds(10) + TICK * tick) {
            cadence.handle_run(Duration::from_micros(150));
            cadence.handle_chunk(now, 200);
            let chore = cadence.next(None, successor).filter(|(at, _)| *at <= now);
            chores.extend(chore.map(|(_, chore)| chore));
            match chore {
                Some((_, Chore::Capture)) => {
                    cadence.handle_capture(now, pause);
                    cadence.handle_draft(if is_store_up { 100_000 } else { 1 << 20 });
                }
                Some((_, Chore::Store)) => cadence.handle_storing(now),
                _ if is_store_up => cadence.handle_stored(),
                _ => {}
            }
        }
        let count = |wanted| chores.iter().filter(|chore| **chore == wanted).count();
        (count(Chore::Capture), count(Chore::Store))
    }

    #[test]
    fn a_standby_is_kept_within_a_second_or_else_the_store_within_five() {
        assert_eq!(stream(Successor::Abreast, Duration::ZERO, true), (120, 2));
        assert_eq!(stream(Successor::Behind, Duration::ZERO, true), (24, 23));
        assert_eq!(stream(Successor::Nobody, Duration::ZERO, true), (2, 2));
    }

    #[test]
    fn slow_captures_are_made_less_often() {
        assert_eq!(stream(Successor::Abreast, Duration::from_millis(40), true).0, 16);
    }

    #[test]
    fn drafts_go_on_without_the_store_but_not_for_ever() {
        assert_eq!(stream(Successor::Abreast, Duration::ZERO, false), (8 + 32, 1));
    }

    #[test]
    fn a_tail_inherited_from_earlier_incarnations_counts() {
        let limit = Pace::default().sole_checkpoint;
        for (times, wait) in [(1, limit.gap), (OVERDUE, Duration::ZERO)] {
            let tail = Cost { time: limit.time * times, bytes: 0 };
            let mut cadence = Cadence::new(Pace::default(), tail, NO_JITTER);
            cadence.handle_chunk(seconds(5), 1);
            let next = cadence.next(None, Successor::Nobody);
            assert_eq!(next, Some((seconds(5) + wait, Chore::Capture)));
        }
    }

    #[test]
    fn no_checkpoint_from_before_a_long_computation_ends_after_its_span_is_split() {
        let mut cadence = settled();
        let chore = |cadence: &Cadence| cadence.next(None, Successor::Nobody).map(|next| next.1);
        for is_storing in [true, false] {
            cadence.handle_chunk(seconds(11), 100);
            cadence.handle_capture(seconds(12), Duration::ZERO);
            assert_eq!(chore(&cadence), Some(Chore::Store));
            if is_storing {
                cadence.handle_storing(seconds(12));
            }
            cadence.handle_chunk(seconds(13), 100);
            assert!(!cadence.handle_unsavable(seconds(14)));
            assert_eq!(cadence.handle_unsavable(seconds(99)), !is_storing);
            cadence.handle_stored();
            assert_eq!(chore(&cadence), Some(Chore::Capture));
        }
    }

    #[test]
    fn only_a_checkpointed_program_with_no_timer_near_sleeps() {
        let mut cadence = settled();
        let next = |cadence: &Cadence, timer| cadence.next(timer, Successor::Abreast);
        cadence.handle_chunk(seconds(11), 100);
        cadence.handle_capture(seconds(13), Duration::ZERO);
        assert_eq!(next(&cadence, None), Some((seconds(26), Chore::Store)));
        cadence.handle_storing(seconds(26));
        assert_eq!(next(&cadence, None), None);
        cadence.handle_stored();
        let bedtime = seconds(11) + Pace::default().sleep_after;
        assert_eq!(next(&cadence, Some(seconds(3600))), Some((bedtime, Chore::Sleep)));
        assert_eq!(next(&cadence, Some(bedtime + seconds(1))), None);
    }
}
