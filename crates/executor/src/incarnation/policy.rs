//! When a program is captured, when its drafts become a checkpoint, and when it sleeps.

use std::time::Duration;

use driftwood_protocol::control::Memory;

use super::limits::CheckpointLimits;
use crate::restore::Cost;

/// How many times its limit a tail may cost before a new incarnation checkpoints at once.
const OVERDUE: u32 = 4;
/// Drafts may hold a guest up for one part in this many of its time.
const TIME_PER_PAUSE: u32 = 200;
/// Drafts this heavy are stored without waiting for any other limit...
const UNSTORED_BYTES_DUE: u64 = 8 << 20;
/// ...and while the store cannot take them, they are merged once there are this many. If that does not
/// bring them under these limits, more are made only rarely, and only with memory to spare.
pub const UNSTORED_BYTES_MAX: u64 = 32 << 20;
pub const DRAFTS_MAX: usize = 128;
const HEAVY_GAP: Duration = Duration::from_secs(4);
/// No checkpoint bounds the tail during an upload, so drafts must, however long they hold the guest up.
const STORING_GAP_MAX: Duration = Duration::from_secs(10);
/// With no memory to spare, nothing is captured beside an upload of over one part in this many of it.
const MEMORY_PER_UPLOAD: u64 = 32;

/// Something to do when the time comes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Task {
    /// Make a draft.
    Capture,
    /// Make a checkpoint of the drafts.
    Store,
    Sleep,
}

/// Who would take the program over.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standby {
    /// A standby that gets drafts.
    InSync,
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

/// Follows what a failover would cost right now. Times are the machine's uptime.
pub struct Policy {
    limits: CheckpointLimits,
    /// From the last checkpoint to the last draft, and from there on.
    drafted: Tail,
    recent: Tail,
    /// How many drafts no checkpoint has taken, and their size.
    drafts: (usize, u64),
    captured_at: Option<Duration>,
    /// How long the last two captures held the guest up. One slow one may have been bad luck.
    pauses: [Duration; 2],
    stored_at: Option<Duration>,
    /// The size of the upload that is under way.
    storing_bytes: Option<u64>,
    /// The executor's memory, and the size of the guest's.
    memory: (Memory, u64),
    active_at: Duration,
}

impl Policy {
    /// For a program whose `tail` has just been replayed.
    pub fn new(limits: CheckpointLimits, tail: Cost, now: Duration) -> Self {
        Self {
            limits,
            drafted: Tail::default(),
            recent: Tail { cost: tail, since: None },
            drafts: (0, 0),
            captured_at: None,
            pauses: Default::default(),
            stored_at: None,
            storing_bytes: None,
            memory: Default::default(),
            active_at: now,
        }
    }

    pub fn handle_run(&mut self, took: Duration) {
        self.recent.cost.time += took;
    }

    /// How long a capture may wait for a host call before the log should not be kept waiting too.
    pub fn long_computation(&self) -> Duration {
        self.limits.sole_checkpoint.age
    }

    pub fn handle_chunk(&mut self, now: Duration, bytes: usize) {
        self.recent.cost.bytes += bytes;
        self.recent.since.get_or_insert(now);
        self.active_at = now;
    }

    pub fn handle_capture(&mut self, now: Duration, pause: Duration) {
        let Tail { cost, since } = std::mem::take(&mut self.recent);
        self.drafted = Tail { cost: self.drafted.cost + cost, since: self.drafted.since.or(since) };
        self.captured_at = Some(now);
        self.pauses = [self.pauses[1], pause];
    }

    pub fn handle_draft(&mut self, bytes: u64) {
        self.drafts = (self.drafts.0 + 1, self.drafts.1 + bytes);
    }

    /// The drafts that no checkpoint has taken have become one.
    pub fn handle_merged(&mut self, bytes: u64) {
        self.drafts = (1, bytes);
    }

    pub fn handle_storing(&mut self, now: Duration, bytes: u64) {
        (self.drafted, self.drafts) = Default::default();
        (self.stored_at, self.storing_bytes) = (Some(now), Some(bytes));
    }

    pub fn handle_stored(&mut self) {
        self.storing_bytes = None;
    }

    pub fn set_memory(&mut self, executor: Memory, guest_bytes: u64) {
        self.memory = (executor, guest_bytes);
    }

    /// Whether the upload that is under way leaves no room for a capture.
    pub fn is_crowded_by_upload(&self) -> bool {
        let share = self.memory.0.capacity_bytes / MEMORY_PER_UPLOAD;
        self.storing_bytes > Some(share.max(UNSTORED_BYTES_DUE)) && !self.has_memory_to_spare()
    }

    /// A capture can hold the guest's memory twice, and merging or storing drafts holds them once more.
    fn has_memory_to_spare(&self) -> bool {
        let (executor, guest_bytes) = self.memory;
        let unstored_bytes = self.storing_bytes.unwrap_or(0) + self.drafts.1;
        executor.can_spare(guest_bytes.saturating_mul(2).saturating_add(unstored_bytes))
    }

    /// Asks for a capture and a checkpoint as soon as may be, because the last is of no use.
    pub fn demand_checkpoint(&mut self, now: Duration) {
        (self.drafted, self.drafts, self.storing_bytes) = Default::default();
        self.recent.cost.time = self.limits.checkpoint.time.max(self.limits.sole_checkpoint.time);
        self.recent.since = Some(now);
    }

    /// Puts sleep off, because it did not work out.
    pub fn stay_awake(&mut self, now: Duration) {
        self.active_at = now;
    }

    /// The next task and its time, for a guest that is blocked until `idle_until`, if it is.
    pub fn next(&self, standby: Standby, idle_until: Option<Duration>) -> Option<(Duration, Task)> {
        let draft = self.draft_at().filter(|_| standby == Standby::InSync);
        let draft = draft.map(|at| (at, Task::Capture));
        if self.storing_bytes.is_some() {
            return draft;
        }
        let Some(store_at) = self.store_at(standby) else {
            let at = self.active_at + self.limits.sleep_after;
            let worthwhile = idle_until.is_some_and(|until| until >= at + self.limits.sleep_after);
            return worthwhile.then_some((at, Task::Sleep));
        };
        let first_step = if self.drafted.since.is_some() { Task::Store } else { Task::Capture };
        draft.filter(|(at, _)| *at < store_at).or(Some((store_at, first_step)))
    }

    fn draft_at(&self) -> Option<Duration> {
        let (limit, (count, bytes)) = (self.limits.draft, self.drafts);
        let is_heavy = count >= DRAFTS_MAX || bytes >= UNSTORED_BYTES_MAX;
        let has_room = !self.is_crowded_by_upload() && (!is_heavy || self.has_memory_to_spare());
        let since = self.recent.since.filter(|_| has_room)?;
        let gap = if is_heavy { HEAVY_GAP } else { limit.gap };
        let gap = gap.max(self.pauses[0].min(self.pauses[1]) * TIME_PER_PAUSE);
        let gap = if self.storing_bytes.is_some() { gap.min(STORING_GAP_MAX) } else { gap };
        let allowed = self.captured_at.map(|last| last + gap);
        Some(limit.due_at(self.recent.cost, since).max(allowed.unwrap_or_default()))
    }

    fn store_at(&self, standby: Standby) -> Option<Duration> {
        let since = self.drafted.since.or(self.recent.since)?;
        let cost = self.drafted.cost + self.recent.cost;
        // An incarnation's first checkpoint lets go of the logs of those before it.
        let is_sole = standby == Standby::Behind || self.stored_at.is_none();
        let limit = if is_sole { self.limits.sole_checkpoint } else { self.limits.checkpoint };
        let is_heavy = self.drafts.1 >= UNSTORED_BYTES_DUE;
        let wanted = if is_heavy { since } else { limit.due_at(cost, since) };
        // Only a program with a checkpoint can sleep.
        let wanted = wanted.min(self.active_at + self.limits.sleep_after * 3 / 4);
        // The survivors of a failover are spared the work for a moment, unless failures never let up.
        let is_overdue = cost.time >= limit.time * OVERDUE;
        let disturbed_at = self.stored_at.or((!is_overdue).then_some(since));
        Some(wanted.max(disturbed_at.map(|last| last + limit.gap).unwrap_or_default()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(5);

    fn seconds(count: u64) -> Duration {
        Duration::from_secs(count)
    }

    /// It has stored a checkpoint at ten seconds, on an executor with no memory to spare.
    fn checkpointed() -> Policy {
        let mut policy = Policy::new(CheckpointLimits::default(), Cost::default(), Duration::ZERO);
        policy.handle_storing(seconds(10), 0);
        policy.handle_stored();
        policy.set_memory(Memory { capacity_bytes: 100 << 20, used_bytes: 60 << 20 }, 0);
        policy
    }

    /// How many captures and checkpoints two minutes of streaming bring.
    fn stream(standby: Standby, pause: Duration, is_store_up: bool) -> (usize, usize) {
        let (mut policy, mut tasks) = (checkpointed(), Vec::new());
        for now in (0..24_000).map(|tick| seconds(10) + TICK * tick) {
            policy.handle_run(Duration::from_micros(150));
            policy.handle_chunk(now, 200);
            let task = policy.next(standby, Some(Duration::MAX)).filter(|(at, _)| *at <= now);
            tasks.extend(task.map(|(_, task)| task));
            match task {
                Some((_, Task::Capture)) => {
                    policy.handle_capture(now, pause);
                    policy.handle_draft(if is_store_up { 100_000 } else { 1 << 20 });
                }
                Some((_, Task::Store)) => policy.handle_storing(now, 0),
                _ if is_store_up => policy.handle_stored(),
                _ => {}
            }
        }
        let count = |wanted| tasks.iter().filter(|task| **task == wanted).count();
        (count(Task::Capture), count(Task::Store))
    }

    #[test]
    fn a_standby_is_kept_within_a_second_or_else_the_store_within_five() {
        assert_eq!(stream(Standby::InSync, Duration::ZERO, true), (120, 2));
        assert_eq!(stream(Standby::Behind, Duration::ZERO, true), (24, 23));
        assert_eq!(stream(Standby::Nobody, Duration::ZERO, true), (2, 2));
    }

    #[test]
    fn slow_captures_are_made_less_often() {
        assert_eq!(stream(Standby::InSync, Duration::from_millis(40), true).0, 16);
    }

    #[test]
    fn drafts_go_on_without_the_store_but_not_for_ever_if_memory_is_short() {
        assert_eq!(stream(Standby::InSync, Duration::ZERO, false), (8 + 32, 1));
    }

    #[test]
    fn drafts_that_no_merge_shrinks_stop_before_they_fill_an_executor_that_had_memory_to_spare() {
        let (mut policy, mut now) = (checkpointed(), seconds(10));
        policy.set_memory(Memory { capacity_bytes: 1_000 << 20, used_bytes: 100 << 20 }, 100 << 20);
        policy.handle_storing(now, 0);
        let drafts = (0..100).map_while(|_| {
            policy.handle_chunk(now, 200);
            (now, _) = policy.next(Standby::InSync, Some(Duration::MAX))?;
            policy.handle_capture(now, Duration::ZERO);
            policy.handle_draft(100 << 20);
            Some(())
        });
        assert_eq!(drafts.count(), 5);
    }

    #[test]
    fn a_tail_inherited_from_earlier_incarnations_counts() {
        let limit = CheckpointLimits::default().sole_checkpoint;
        for (times, wait) in [(1, limit.gap), (OVERDUE, Duration::ZERO)] {
            let tail = Cost { time: limit.time * times, bytes: 0 };
            let mut policy = Policy::new(CheckpointLimits::default(), tail, Duration::ZERO);
            policy.handle_chunk(seconds(5), 1);
            let next = policy.next(Standby::Nobody, Some(Duration::MAX));
            assert_eq!(next, Some((seconds(5) + wait, Task::Capture)));
        }
    }

    #[test]
    fn only_a_checkpointed_program_with_no_timer_near_sleeps() {
        let mut policy = checkpointed();
        let next = |policy: &Policy, timer| policy.next(Standby::InSync, timer);
        policy.handle_chunk(seconds(11), 100);
        policy.handle_capture(seconds(13), Duration::ZERO);
        assert_eq!(next(&policy, Some(Duration::MAX)), Some((seconds(26), Task::Store)));
        policy.handle_storing(seconds(26), 0);
        assert_eq!(next(&policy, Some(Duration::MAX)), None);
        policy.handle_stored();
        let sleep_at = seconds(11) + CheckpointLimits::default().sleep_after;
        assert_eq!(next(&policy, Some(seconds(3600))), Some((sleep_at, Task::Sleep)));
        assert_eq!(next(&policy, Some(sleep_at + seconds(1))), None);
    }
}
