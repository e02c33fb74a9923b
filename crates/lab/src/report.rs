//! What a run measured, as JSON and as text.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Display, Formatter};
use std::time::Duration;

use serde::Serialize;

use crate::check::{Counts, Violation};
use crate::failovers::{Failover, Recovery};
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
    /// How much was checked.
    pub checked: Counts,
    #[serde(flatten)]
    pub(crate) timing: Timing,
    pub(crate) faults: Vec<FaultReport>,
    pub(crate) failovers: Vec<Failover>,
    /// Over all roles; unknown for a cluster on other machines.
    pub(crate) cpu_us_per_event: Option<f64>,
    /// In one of the copies; unknown if there were faults.
    pub(crate) journal_bytes_per_event: Option<f64>,
    pub(crate) roles: BTreeMap<String, Cost>,
    pub(crate) lab: Cost,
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
    /// The part of each event's delay that is the model server's own.
    pub lab_lateness: Percentiles,
    pub worst_stall_ms: f64,
    pub stalls: Vec<StallWindow>,
    pub timeline: Vec<Second>,
}

#[derive(Debug, Serialize)]
pub struct Delays {
    pub event: Percentiles,
    pub first_token: Percentiles,
    pub wake: Percentiles,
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
    #[serde(flatten)]
    pub delay: Percentiles,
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
    pub bystander_delay: Percentiles,
}

/// What all the processes of one role used.
#[derive(Debug, Default, Serialize)]
pub struct Cost {
    pub processes: usize,
    pub cpu_s: f64,
    pub cpu_us_per_event: f64,
    pub peak_rss_mb: f64,
    /// Counts shared pages once. Read only after the clock stops, as that holds a process up.
    pub final_pss_mb: f64,
}

pub fn ms(duration: Duration) -> f64 {
    duration.as_micros() as f64 / 1000.0
}

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let Self { workload, target, programs, timing, checked, .. } = self;
        let Timing { duration_s, events, events_per_s, worst_stall_ms, .. } = timing;
        writeln!(f, "{workload}: {programs} harnesses, {target}, {duration_s:.0} s")?;
        writeln!(f, "delivered {events} events, {events_per_s:.0} a second")?;
        writeln!(f, "worst stall {worst_stall_ms:.0} ms")?;
        self.write_delays(f)?;
        self.write_stalls(f)?;
        self.write_failovers(f)?;
        self.write_costs(f)?;
        if let Some(bytes) = self.journal_bytes_per_event {
            writeln!(f, "\njournal bytes per event, in each copy: {bytes:.0}")?;
        }
        writeln!(
            f,
            "\nchecked {} events, {} turns ({} failed), {} acks, {} pongs, \
             {} tool attempts ({} dropped), {} reconnects",
            checked.events,
            checked.turns,
            checked.failed_turns,
            checked.acks,
            checked.pongs,
            checked.tool_attempts,
            checked.tool_drops,
            checked.reconnects
        )?;
        for finding in &self.violations {
            writeln!(f, "{finding}")?;
        }
        for revocation in &self.revoked_replays {
            writeln!(f, "no fault explains why {revocation}")?;
        }
        f.write_str(if self.passed { "PASSED: no promise broken" } else { "FAILED" })
    }
}

impl Report {
    fn write_delays(&self, f: &mut Formatter) -> fmt::Result {
        let Timing { delay, delay_outside_faults: calm, lab_lateness, .. } = &self.timing;
        let mut rows = vec![
            ("event", delay.event),
            ("first token", delay.first_token),
            ("first token after sleep", delay.wake),
        ];
        if !self.faults.is_empty() {
            rows.push(("event, outside faults", calm.event));
            rows.push(("first token, outside faults", calm.first_token));
        }
        rows.push(("(the lab's own lateness)", *lab_lateness));
        writeln!(f, "\n{:28}      p50      p99    p99.9      max     count", "added delay, ms")?;
        for (name, Percentiles { count, p50_ms, p99_ms, p999_ms, max_ms }) in rows {
            if count > 0 {
                write!(f, "{name:28}{p50_ms:9.2}{p99_ms:9.2}{p999_ms:9.2}")?;
                writeln!(f, "{max_ms:9.1}{count:10}")?;
            }
        }
        Ok(())
    }

    fn write_stalls(&self, f: &mut Formatter) -> fmt::Result {
        if !self.faults.is_empty() {
            let columns = "took, s  victims  stall, ms  bystanders' stall, p99";
            writeln!(f, "\n{:39}{columns}", "fault")?;
        }
        for FaultReport { action, targets, took_s, error, harm } in &self.faults {
            let name = match &targets[..] {
                [only] => format!("{action:?} {only}"),
                many => format!("{action:?} {} at once", many.len()),
            };
            write!(f, "{:6.1} s  {name:28}{took_s:8.2}{:9}", harm.at_s, harm.victims)?;
            write!(f, "{:11.0}{:18.0}", harm.victim_stall_ms, harm.bystander_stall_ms)?;
            writeln!(f, ", {:.1}", harm.bystander_delay.p99_ms)?;
            if let Some(error) = error {
                writeln!(f, "          could not be played: {error}")?;
            }
        }
        if !self.timing.stalls.is_empty() {
            writeln!(f, "\nnoticeable stalls")?;
        }
        for StallWindow { from_s, until_s, worst_ms, users } in &self.timing.stalls {
            writeln!(f, "{from_s:6.1} s to {until_s:.1} s: {users} users, worst {worst_ms:.0} ms")?;
        }
        Ok(())
    }

    fn write_failovers(&self, f: &mut Formatter) -> fmt::Result {
        if !self.failovers.is_empty() {
            writeln!(f, "\n{:32}ms since last heard              ms spent by the slowest", "")?;
            let steps =
                "detected  sealed assigned    live   fetch    load    read  replay  attach   ahead";
            writeln!(f, "{:22}programs  {steps}", "failover")?;
        }
        for failover in &self.failovers {
            let Failover { executor, at_s, programs, detected_ms, sealed_ms, .. } = failover;
            write!(f, "{at_s:6.1} s  {executor:12}{programs:8}{detected_ms:10}{sealed_ms:8}")?;
            write!(f, "{:9}{:8}", failover.assigned_ms, failover.live_ms)?;
            let Recovery { fetch_us, load_us, read_us, replay_us, attach_us, ahead_us } =
                failover.recovery;
            for us in [fetch_us, load_us, read_us, replay_us, attach_us, ahead_us] {
                write!(f, "{:8}", us / 1000)?;
            }
            writeln!(f)?;
        }
        Ok(())
    }

    fn write_costs(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "\nrole        processes  CPU µs/event  peak RSS, MB  final PSS, MB")?;
        let roles = self.roles.iter().map(|(role, cost)| (role.as_str(), cost));
        for (role, cost) in roles.chain([("(the lab)", &self.lab)]) {
            let Cost { processes, cpu_us_per_event: cpu, peak_rss_mb, final_pss_mb, .. } = cost;
            writeln!(f, "{role:12}{processes:9}{cpu:14.1}{peak_rss_mb:14.0}{final_pss_mb:15.0}")?;
        }
        match self.cpu_us_per_event {
            Some(total) => writeln!(f, "{:21}{total:14.1}", "all but the lab"),
            None => Ok(()),
        }
    }
}

impl Display for Finding {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        write!(f, "broken promise at harness {}: {}", self.harness, self.violation)
    }
}
