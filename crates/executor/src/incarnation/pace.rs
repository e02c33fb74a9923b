//! Limits on what a failover may have to replay.

use std::time::Duration;

/// How often programs are captured and checkpointed, and how soon they sleep.
#[derive(Clone, Copy, Debug)]
pub struct Pace {
    /// For what a standby has to replay after its last draft.
    pub draft: Limit,
    /// For what anyone else has to replay after the last checkpoint.
    pub checkpoint: Limit,
    /// The same, while the standby gets no drafts and would start from there too.
    pub sole_checkpoint: Limit,
    /// Leave memory after being idle for this long, unless a timer is as near.
    pub sleep_after: Duration,
}

/// How much of a tail may build up.
#[derive(Clone, Copy, Debug)]
pub struct Limit {
    /// Until it has taken this long to run...
    pub time: Duration,
    /// ...or has this many bytes of records...
    pub bytes: usize,
    /// ...or starts this far back in the log, all of which a successor has to read.
    pub age: Duration,
    /// But it is not cut short more often than this.
    pub gap: Duration,
}

impl Default for Pace {
    fn default() -> Self {
        let limit = |time_ms, bytes, age_ms, gap_ms| {
            let [time, age, gap] = [time_ms, age_ms, gap_ms].map(Duration::from_millis);
            Limit { time, bytes, age, gap }
        };
        Self {
            draft: limit(30, 512 << 10, 2_000, 500),
            checkpoint: limit(1_500, 16 << 20, 40_000, 2_000),
            sole_checkpoint: limit(150, 2 << 20, 15_000, 2_000),
            sleep_after: Duration::from_secs(20),
        }
    }
}

impl Pace {
    /// The same, but with no tail older than `age`.
    #[must_use]
    pub fn within(self, age: Duration) -> Self {
        self.map(|limit| Limit { age: limit.age.min(age), gap: limit.gap.min(age), ..limit })
    }

    pub(super) fn map(self, change: impl Fn(Limit) -> Limit) -> Self {
        let [draft, checkpoint, sole_checkpoint] =
            [self.draft, self.checkpoint, self.sole_checkpoint].map(change);
        Self { draft, checkpoint, sole_checkpoint, ..self }
    }
}

impl Limit {
    pub(super) fn is_reached_by(&self, cost: Cost) -> bool {
        cost.time >= self.time || cost.bytes >= self.bytes
    }

    /// When a tail that began at `since` is due, but for the gap.
    pub(super) fn due_at(&self, cost: Cost, since: Duration) -> Duration {
        if self.is_reached_by(cost) { since } else { since + self.age }
    }
}

/// What replaying some records costs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub time: Duration,
    pub bytes: usize,
}

impl std::ops::Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { time: self.time + other.time, bytes: self.bytes + other.bytes }
    }
}
