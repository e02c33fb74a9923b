//! What a run measured, as JSON and as text.

mod text;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::Serialize;

use crate::check::{Counts, Violation, WaitKind};
use crate::failovers::Failover;
use crate::revocations::Revocation;
use crate::workload::Action;

/// The outcome of [`run`](crate::run).
#[derive(Debug, Serialize)]
pub struct Report {
    pub(crate) workload: String,
    pub(crate) target: &'static str,
    pub(crate) programs: usize,
    /// Lets the times in this report be lined up with faults made elsewhere.
    pub(crate) began_unix_s: f64,
    /// Whether every promise was kept and every fault could be played.
    pub passed: bool,
    pub(crate) violations: Vec<Finding>,
    /// Those that no damage done by the run's faults explains. Any of them fails the run.
    pub(crate) revoked_replays: BTreeSet<Revocation>,
    /// Why the harnesses' heaps could not be verified at the end, which fails the run.
    pub(crate) unfinished: Option<String>,
    /// First connections that got a 503, unless the workload is meant to overload. Any of them fails the run.
    pub(crate) unexpected_refusals: u64,
    /// How much was checked.
    pub checked: Counts,
    pub(crate) unbroken_share: Option<f64>,
    #[serde(flatten)]
    pub(crate) timing: Timing,
    pub(crate) faults: Vec<FaultReport>,
    pub(crate) failovers: Vec<Failover>,
    /// In one of the copies; unknown if there were faults.
    pub(crate) journal_bytes_per_event: Option<f64>,
    #[serde(flatten)]
    pub(crate) costs: Costs,
    /// Missing if the run ended before every harness had a checkpoint.
    pub(crate) settled: Option<Settled>,
    /// By role. It counts shared pages once, and is read after the clock stops.
    pub(crate) final_pss_mb: BTreeMap<String, f64>,
    /// The executors' private memory beyond what they had when empty, if all ended asleep.
    pub(crate) kb_per_sleeper: Option<f64>,
    pub(crate) samples: Vec<Sample>,
}

#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub harness: usize,
    #[serde(flatten)]
    pub violation: Violation,
}

#[derive(Debug, Serialize)]
pub struct Timing {
    pub duration_s: f64,
    pub events: u64,
    pub events_per_s: f64,
    pub delay: Delays,
    pub delay_outside_faults: Delays,
    /// Outside faults, once the first checkpoints were stored.
    pub delay_settled: Option<Delays>,
    /// Of all waits outside faults, in the worst ten seconds before then.
    pub unsettled_p99_ms: f64,
    /// The part of each event's delay that is the model server's own.
    pub lab_lateness: Percentiles,
    pub worst_stall_ms: f64,
    pub stalls: Vec<StallWindow>,
    pub long_waits: Vec<LongWait>,
    pub timeline: Vec<Second>,
}

/// A harness's longest wait of those that began in one second: the harness, when the wait began and
/// how long it took, in milliseconds, and what it was for. A run has too many to name the fields.
#[derive(Debug, Serialize)]
pub struct LongWait(pub usize, pub u128, pub u128, pub WaitKind);

#[derive(Debug, Serialize)]
pub struct Delays {
    pub event: Percentiles,
    pub first_token: Percentiles,
    pub wake: Percentiles,
    /// Acknowledgements, requests to servers, ends of turns, reconnections and slow readers' backlogs.
    pub other: Percentiles,
    pub all: Percentiles,
}

#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    pub count: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

#[derive(Clone, Debug, Serialize)]
pub struct Second {
    pub at_s: usize,
    pub events: u64,
    /// Of every kind of wait.
    #[serde(flatten)]
    pub delay: Percentiles,
    /// How many waits took from 2^(key / 8) µs until the next key. Unlike percentiles, those of several labs add up.
    pub counts: BTreeMap<u8, u64>,
    /// The same for how late the model was with each write.
    pub late_counts: BTreeMap<u8, u64>,
}

#[derive(Debug, Serialize)]
pub struct StallWindow {
    pub from_s: f64,
    pub until_s: f64,
    pub worst_ms: f64,
    pub users: usize,
}

#[derive(Debug, Serialize)]
pub struct FaultReport {
    #[serde(rename = "do")]
    pub action: Action,
    /// Nodes, or for a migration, programs.
    pub targets: Vec<String>,
    /// Until the command returned: for a drain, the time to empty the node.
    pub took_s: f64,
    pub error: Option<String>,
    #[serde(flatten)]
    pub harm: Harm,
}

#[derive(Debug, Serialize)]
pub struct Harm {
    pub at_s: f64,
    pub victims: usize,
    pub victim_stall_ms: f64,
    pub bystander_stall_ms: f64,
    /// Once the fault seemed over, until two minutes after it or until the next.
    pub later_victim_stall_ms: f64,
    pub later_bystander_stall_ms: f64,
    pub bystander_delay: Percentiles,
}

/// The part of a run after its first checkpoints were stored.
#[derive(Debug, Serialize)]
pub struct Settled {
    pub from_s: f64,
    /// How many the busiest harness stored in it.
    pub later_checkpoints: Option<usize>,
    /// Whether that is too few for their cost to count fairly.
    pub is_too_short: bool,
    pub compressed_heaps_mb: Option<f64>,
    #[serde(flatten)]
    pub costs: Costs,
}

/// What was used over some stretch of a run.
#[derive(Debug, Default, Serialize)]
pub struct Costs {
    /// Over all roles; unknown for a cluster on other machines.
    pub cpu_us_per_event: Option<f64>,
    pub roles: BTreeMap<String, Cost>,
    pub lab: Cost,
    /// The share of the time for which the host kept the cores of the lab's machine waiting.
    pub steal_percent: f64,
}

/// What all the processes of one role used.
#[derive(Debug, Default, Serialize)]
pub struct Cost {
    pub processes: usize,
    pub cpu_s: f64,
    pub cpu_us_per_event: f64,
    pub peak_rss_mb: f64,
    pub mean_rss_mb: f64,
    pub peak_private_mb: f64,
    pub mean_private_mb: f64,
    pub peak_disk_mb: f64,
}

/// One reading of every role. Its counts only rise, and only their differences mean anything.
#[derive(Debug, Serialize)]
pub struct Sample {
    pub at_s: f64,
    pub events: u64,
    pub steal_s: f64,
    pub roles: BTreeMap<String, Use>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Use {
    pub processes: usize,
    pub cpu_s: f64,
    /// Counts a shared page once for each process that maps it.
    pub rss_mb: f64,
    /// What the kernel cannot drop: anonymous pages, and shared memory whether or not it is mapped.
    pub private_mb: f64,
    pub disk_mb: f64,
}

pub fn ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}
