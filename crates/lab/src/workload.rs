//! Workload files: how many harnesses do what, on which cluster, through which faults.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::cluster::Role;
use crate::conversations::Conversations;

/// An inclusive range, drawn from uniformly.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Range(pub u32, pub u32);

impl Range {
    pub(crate) fn draw(self, rng: &mut impl Rng) -> u32 {
        rng.random_range(self.0..=self.1)
    }
}

/// The contents of a workload file.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    /// Names the run in its report.
    pub name: String,
    /// Fixes sizes, pauses and the choice of victims. Text and nonces are fresh in every run.
    pub seed: u64,
    /// Counted from when every harness has greeted its user.
    pub duration_s: f64,
    /// Harnesses, each with one user.
    pub programs: usize,
    /// With this, the harnesses are agents on OpenAI's SDKs, whose heaps are cold: no turn touches them.
    pub conversations: Option<Conversations>,
    /// Long-lived text that a harness holds.
    pub heap_mb: Range,
    /// The part of all harnesses that holds any. By default all do.
    pub heap_share: Option<f64>,
    /// How much of that text each turn replaces.
    pub churn_kb_per_turn: u32,
    /// The pace of one answer.
    pub events_per_s: f64,
    /// Divides the pace of the r-th harness by about r to this power, and keeps the mean.
    #[serde(default)]
    pub pace_zipf: f64,
    /// How many events fall due together.
    pub burst: u32,
    /// The text in one event.
    pub event_bytes: Range,
    /// The length of an answer.
    pub events_per_turn: Range,
    /// The text in a request to the model.
    pub prompt_bytes: Range,
    /// How long the first user waits before asking again.
    pub think_ms: Range,
    /// Stretches the wait of the r-th user by r to this power.
    pub zipf: f64,
    /// The chance that an answer ends with a tool call.
    pub tool_call_share: f64,
    /// The chance that the tool server hangs up on a request that it has read.
    pub tool_fail_share: f64,
    /// The rate of notes from a user while an answer streams.
    pub upstream_per_s: f64,
    /// The part of all users that sometimes leaves its socket unread.
    pub slow_reader_share: f64,
    /// For how long they do.
    pub slow_reader_pause_ms: u32,
    /// The chance that the model's connection breaks in the middle of an event.
    #[serde(default)]
    pub model_cut_share: f64,
    /// The chance that a user drops their connection during a turn, and makes a new one.
    #[serde(default)]
    pub vanish_share: f64,
    /// With this, users have the resuming client, and each of their sockets breaks after so long.
    pub socket_life_ms: Option<Range>,
    /// The Go harness asks for OpenAI's background responses, which can be taken up again. If users resume too,
    /// nothing excuses a broken turn.
    #[serde(default)]
    pub model_resumes: bool,
    /// The harnesses are meant to overload their executors while they build their heaps. Otherwise a user who is
    /// refused for lack of room fails the run.
    #[serde(default)]
    pub starts_overload: bool,
    /// The harness's `GOGC`: how far garbage may grow its heap, in percent. Go's default is 100.
    pub garbage_percent: Option<u32>,
    /// The cluster to start, unless one is running already.
    pub cluster: Shape,
    /// What goes wrong, and when.
    #[serde(default)]
    pub faults: Vec<Fault>,
}

/// How many of each a cluster has.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Shape {
    pub executors: usize,
    pub racks: usize,
    pub anchors: usize,
    /// The racks are dealt over so many. By default there is one.
    pub zones: Option<usize>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    #[serde(rename = "do")]
    pub action: Action,
    pub role: Victim,
    pub count: usize,
    /// Without it, the fault is never undone.
    pub for_s: Option<f64>,
    /// A random fault gives way to one that has overrun, and a random move may be refused.
    #[serde(skip)]
    pub is_random: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Pause,
    Wipe,
    /// Kill, then restart with the disk of a few seconds earlier.
    Rewind,
    /// Kill, then restart with some bytes of every large file changed.
    Corrupt,
    /// Have the disk refuse every write.
    Fill,
    /// Change some bytes of the store's objects, or of an executor's copies of them, while it runs.
    CorruptCopies,
    /// Delete the store's objects while it runs.
    DeleteObjects,
    /// Simulate a slow disk, by keeping a store's server paused for most of the time.
    Slow,
    Drain,
    Migrate,
    /// Replace an anchor's process in place. Under chaos, a first attempt dies at a random step.
    Replace,
    /// Give programs new code. Only the Go harness can hand over its state.
    Upgrade,
    /// Fork a program that is kept for this, and remove the parent.
    Fork,
}

impl Action {
    /// Whether it is done to programs, whatever the fault's `role`, and harms no node.
    pub(crate) fn is_on_programs(self) -> bool {
        matches!(self, Self::Migrate | Self::Upgrade | Self::Fork)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Victim {
    Rack,
    /// The process of one program, which can be killed or paused while its executor goes on.
    Worker,
    #[serde(untagged)]
    Node(Role),
}

impl Workload {
    /// Reads and validates a workload file.
    pub fn read(path: impl AsRef<Path>) -> Result<Self> {
        let read = || {
            let workload: Self = serde_json::from_slice(&std::fs::read(&path)?)?;
            workload.validate().map(|()| workload)
        };
        read().with_context(|| format!("cannot use the workload {}", path.as_ref().display()))
    }

    /// Small harnesses that stream all the time, with short turns and no faults: a base for tests.
    pub fn light(programs: usize) -> Self {
        Self {
            name: "light".into(),
            seed: 1,
            duration_s: 2.0,
            programs,
            conversations: None,
            heap_mb: Range(1, 2),
            heap_share: None,
            churn_kb_per_turn: 64,
            events_per_s: 200.0,
            pace_zipf: 0.0,
            burst: 1,
            event_bytes: Range(2, 24),
            events_per_turn: Range(40, 160),
            prompt_bytes: Range(1_000, 20_000),
            think_ms: Range(0, 10),
            zipf: 0.0,
            tool_call_share: 0.5,
            tool_fail_share: 0.0,
            upstream_per_s: 5.0,
            slow_reader_share: 0.0,
            slow_reader_pause_ms: 0,
            model_cut_share: 0.0,
            vanish_share: 0.0,
            socket_life_ms: None,
            model_resumes: false,
            starts_overload: false,
            garbage_percent: None,
            cluster: Shape { executors: 2, racks: 2, anchors: 2, zones: None },
            faults: Vec::new(),
        }
    }

    pub(crate) fn validate(&self) -> Result<()> {
        for (key, Range(low, high), least) in [
            ("heap_mb", self.heap_mb, 0),
            ("event_bytes", self.event_bytes, 1),
            ("events_per_turn", self.events_per_turn, 1),
            ("prompt_bytes", self.prompt_bytes, 0),
            ("think_ms", self.think_ms, 0),
            ("socket_life_ms", self.socket_life_ms.unwrap_or(Range(0, 0)), 0),
        ] {
            ensure!(least <= low && low <= high, "`{key}` must be a range from {least} or more");
        }
        for (key, value, allowed) in [
            ("duration_s", self.duration_s, 0.001..=1e7),
            ("events_per_s", self.events_per_s, 0.1..=1e6),
            ("pace_zipf", self.pace_zipf, 0.0..=0.9),
            ("burst", self.burst.into(), 1.0..=1e4),
            ("event_bytes", self.event_bytes.1.into(), 1.0..=65_536.0),
            ("heap_share", self.heap_share.unwrap_or(1.0), 0.0..=1.0),
            ("zipf", self.zipf, 0.0..=2.0),
            ("tool_call_share", self.tool_call_share, 0.0..=1.0),
            ("tool_fail_share", self.tool_fail_share, 0.0..=1.0),
            ("upstream_per_s", self.upstream_per_s, 0.0..=1e3),
            ("slow_reader_share", self.slow_reader_share, 0.0..=1.0),
            ("model_cut_share", self.model_cut_share, 0.0..=1.0),
            ("vanish_share", self.vanish_share, 0.0..=1.0),
        ] {
            ensure!(allowed.contains(&value), "`{key}` must be within {allowed:?}");
        }
        ensure!(self.programs > 0, "`programs` must be at least 1");
        if let Some(conversations) = &self.conversations {
            ensure!(
                self.churn_kb_per_turn == 0,
                "with `conversations`, `churn_kb_per_turn` must be 0"
            );
            conversations.validate(self)?;
        }
        let is_time = |seconds| (0.0..=1e7).contains(&seconds);
        for fault in &self.faults {
            ensure!(
                is_time(fault.at_s) && fault.for_s.is_none_or(is_time),
                "a fault's `at_s` and `for_s` must be between 0 and 10,000,000"
            );
            ensure!(
                fault.role != Victim::Worker
                    || matches!(fault.action, Action::Kill | Action::Pause),
                "a worker can only be killed or paused"
            );
            ensure!(
                fault.action != Action::Replace || fault.role == Victim::Node(Role::Anchor),
                "only an anchor can be replaced"
            );
        }
        Ok(())
    }

    /// One stream of draws for each purpose, so that timing cannot change who draws what.
    pub(crate) fn rng(&self, purpose: std::fmt::Arguments) -> SmallRng {
        SmallRng::seed_from_u64(xxh3_64_with_seed(purpose.to_string().as_bytes(), self.seed))
    }

    pub(crate) fn heap_kb(&self, harness: usize) -> u64 {
        if !is_among(harness, self.heap_share.unwrap_or(1.0)) {
            return 0;
        }
        u64::from(self.heap_mb.draw(&mut self.rng(format_args!("heap {harness}")))) * 1024
    }

    /// How long the user of `harness` takes over a pause that the busiest spends `ms` on.
    pub(crate) fn think_time(&self, harness: usize, ms: u32) -> Duration {
        Duration::from_millis(ms.into()).mul_f64(((harness + 1) as f64).powf(self.zipf))
    }

    /// The pace of the answers that `harness` gets.
    pub(crate) fn events_per_s_of(&self, harness: usize) -> f64 {
        let all = self.programs as f64;
        let upto = |rank: usize| (rank as f64).powf(1.0 - self.pace_zipf);
        self.events_per_s * (upto(harness + 1) - upto(harness)) * all.powf(self.pace_zipf)
    }

    pub(crate) fn is_slow_reader(&self, harness: usize) -> bool {
        is_among(harness, self.slow_reader_share)
    }
}

/// Spreads a share of the harnesses evenly over the ranks.
fn is_among(harness: usize, share: f64) -> bool {
    let among_first = |harnesses: usize| (harnesses as f64 * share).floor();
    among_first(harness + 1) > among_first(harness)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_workload_in_the_repository_is_valid() {
        let files = std::fs::read_dir(crate::guest::repository().join("workloads")).unwrap();
        let workloads: Result<Vec<_>> = files.map(|file| Workload::read(file?.path())).collect();
        assert!(!workloads.unwrap().is_empty());
    }

    #[test]
    fn a_backwards_range_is_refused_by_name() {
        let workload = Workload { think_ms: Range(5, 1), ..Workload::light(1) };
        assert!(workload.validate().unwrap_err().to_string().contains("think_ms"));
    }

    #[test]
    fn uneven_paces_keep_their_mean() {
        let workload = Workload { pace_zipf: 0.5, ..Workload::light(100) };
        let paces = Vec::from_iter((0..100).map(|harness| workload.events_per_s_of(harness)));
        let mean = paces.iter().sum::<f64>() / 100.0;
        assert_eq!([paces[0], paces[99], mean].map(f64::round), [2000.0, 100.0, 200.0]);
    }

    #[test]
    fn the_share_of_slow_readers_is_exact() {
        let workload = Workload { slow_reader_share: 0.03, ..Workload::light(1000) };
        assert_eq!((0..1000).filter(|&user| workload.is_slow_reader(user)).count(), 30);
    }
}
