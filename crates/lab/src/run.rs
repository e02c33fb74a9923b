//! One timed run of a workload, from starting its harnesses to the report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;

use crate::client::Client;
use crate::cluster::{Cluster, ClusterBuilder};
use crate::cpus::Cpus;
use crate::failovers::{self, Failover};
use crate::faults::{Nemesis, Played};
use crate::harnesses::STARTS_AT_ONCE;
use crate::hostile::Hostiles;
use crate::load::{Load, Options};
use crate::report::{Cost, Report};
use crate::revocations::{self, Revocation};
use crate::usage::{Processes, Usage};
use crate::wait;
use crate::workload::Workload;

/// A killed process takes at most this much of its CPU time with it, unreported.
const SAMPLE_EVERY: Duration = Duration::from_millis(500);
/// If no user ever pauses this long, nobody sleeps, so the cluster is not polled for sleepers.
const SHORTEST_SLEEP: Duration = Duration::from_secs(5);
/// A controller forgets its events when it is replaced, so a remote one is asked this often.
const ASK_FOR_EVENTS_EVERY: Duration = Duration::from_secs(5);
const LAB: &str = "lab";

/// Where the harnesses run.
pub enum Target {
    /// As plain processes with no durability, on the given cores: the baseline.
    Native(Option<Cpus>),
    /// On a cluster that is started for this run, in the workload's shape.
    Local(ClusterBuilder),
    /// On a cluster that is already running.
    Remote(Client),
}

/// Plays a workload. An error means that the run could not be made; see also [`Report::passed`].
pub fn run(workload: Workload, target: Target, options: &Options) -> Result<Report> {
    match target {
        Target::Native(cpus) => {
            let load = Load::start_natively(workload, cpus)?;
            Run { load: &load, client: None, cluster: None }.play("native")
        }
        Target::Local(builder) => {
            let cluster = builder.shape(workload.cluster).up()?;
            let load = Load::start_with(&cluster, workload, options)?;
            let stores = if cluster.is_replicated() { "replicated" } else { "embedded" };
            let run = Run { load: &load, client: Some(&cluster), cluster: Some(&cluster) };
            let hostiles = options.hostile.then(|| Hostiles::start(&cluster)).transpose()?;
            let report = run.play(stores)?;
            hostiles.filter(|_| report.passed).map(Hostiles::finish).transpose()?;
            if report.passed {
                cluster.down();
            }
            Ok(report)
        }
        Target::Remote(client) => {
            let load = Load::start_with(&client, workload, options)?;
            let report =
                Run { load: &load, client: Some(&client), cluster: None }.play("remote")?;
            // After a failure, the programs are evidence.
            if report.passed
                && let Err(error) =
                    wait::for_all(&load.programs(), STARTS_AT_ONCE, |name| client.remove(name))
            {
                eprintln!("warning: some programs are left on the cluster: {error:#}");
            }
            Ok(report)
        }
    }
}

struct Run<'a> {
    load: &'a Load,
    client: Option<&'a Client>,
    cluster: Option<&'a Cluster>,
}

impl Run<'_> {
    fn play(&self, target: &'static str) -> Result<Report> {
        let observer = &self.load.observer;
        let journal_before = self.journal_bytes();
        let began = Instant::now();
        let began_unix_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64();
        let end = began + Duration::from_secs_f64(observer.workload.duration_s);
        eprintln!("all {} harnesses are ready; the clock is running", observer.harnesses.len());

        let mut revoked_replays = BTreeSet::new();
        let (roles, played) = std::thread::scope(|scope| {
            let faults = scope.spawn(|| self.play_faults(began));
            scope.spawn(|| self.watch_sleepers(end));
            scope.spawn(|| revoked_replays = self.watch_remote_revocations(began_unix_s, end));
            (self.measure(end), faults.join().expect("a fault panicked"))
        });
        let ((mut roles, journal_after), played) = (roles?, played?);
        let journal_bytes =
            journal_after.zip(journal_before).and_then(|(to, from)| to.checked_sub(from));
        self.load.wind_down()?;

        let lab = roles.remove(LAB).unwrap_or_default();
        let violations: Vec<_> = observer.findings().collect();
        revoked_replays.extend(match (self.cluster, self.client) {
            (Some(cluster), _) => Vec::from_iter(cluster.take_revocations()),
            (None, Some(client)) => {
                let ask = || Ok(self.remembered_revocations(client, began_unix_s).ok());
                wait::for_value("the controller's events", wait::TIMEOUT, ask)?
            }
            (None, None) => Vec::new(),
        });
        let passed = violations.is_empty()
            && revoked_replays.is_empty()
            && !played.iter().any(|fault| fault.is_fatal);
        let faults: Vec<_> = played.into_iter().map(|fault| fault.report(self.load)).collect();
        let timing = observer.meter.lock().timing(Instant::now());
        Ok(Report {
            workload: observer.workload.name.clone(),
            target,
            programs: observer.harnesses.len(),
            began_unix_s,
            passed,
            violations,
            revoked_replays,
            checked: self.load.counts(),
            journal_bytes_per_event: journal_bytes
                .map(|bytes| bytes as f64 / timing.events.max(1) as f64),
            timing,
            faults,
            failovers: self.failovers(began_unix_s),
            cpu_us_per_event: roles.values().map(|cost| cost.cpu_us_per_event).reduce(|a, b| a + b),
            roles,
            lab,
        })
    }

    /// A local cluster's are read from its logs instead, which lose none.
    fn watch_remote_revocations(&self, began_unix_s: f64, end: Instant) -> BTreeSet<Revocation> {
        let mut revoked = BTreeSet::new();
        while let (Some(client), None) = (self.client, self.cluster)
            && Instant::now() + ASK_FOR_EVENTS_EVERY < end
            && wait::sleep_until(Instant::now() + ASK_FOR_EVENTS_EVERY).is_ok()
        {
            revoked.extend(self.remembered_revocations(client, began_unix_s).unwrap_or_default());
        }
        revoked
    }

    fn remembered_revocations(&self, client: &Client, since: f64) -> Result<Vec<Revocation>> {
        let client = client.clone().with_limit(ASK_FOR_EVENTS_EVERY);
        revocations::remembered(&client, &self.load.programs(), since)
    }

    fn failovers(&self, began_unix_s: f64) -> Vec<Failover> {
        let Some(client) = self.client else { return Vec::new() };
        failovers::since(client, began_unix_s).unwrap_or_else(|error| {
            eprintln!("warning: the report lacks the steps of failovers: {error:#}");
            Vec::new()
        })
    }

    fn play_faults(&self, began: Instant) -> Result<Vec<Played>> {
        let Some(client) = self.client else { return Ok(Vec::new()) };
        let (cluster, load, workload) = (self.cluster, self.load, &self.load.observer.workload);
        let nemesis = Nemesis::new(client, cluster, load, began);
        let (faults, skipped): (Vec<_>, Vec<_>) = workload
            .faults
            .iter()
            .partition(|fault| fault.at_s < workload.duration_s && nemesis.can_play(fault));
        for fault in skipped {
            eprintln!("skipping {fault:?}: it is after the end, or its nodes are not here");
        }
        let played = wait::for_all(&faults, usize::MAX, |fault| nemesis.play(fault))?;
        Ok(played.into_iter().flatten().collect())
    }

    /// Unknown if there are faults, since an executor's count ends with its boot.
    fn journal_bytes(&self) -> Option<u64> {
        let workload = &self.load.observer.workload;
        let is_calm = workload.faults.iter().all(|fault| fault.at_s >= workload.duration_s);
        self.client.filter(|_| is_calm)?.journal_bytes().ok()
    }

    /// Samples until `end`, then stops the clock. Also returns the journal's size by then.
    fn measure(&self, end: Instant) -> Result<(BTreeMap<String, Cost>, Option<u64>)> {
        let mut usage = Usage::begin(&self.processes()?);
        let mut has_warned = false;
        while Instant::now() < end {
            wait::sleep_until(end.min(Instant::now() + SAMPLE_EVERY))?;
            usage.sample(&self.processes()?);
            if !has_warned && let Err(finding) = self.load.check() {
                eprintln!("{finding}");
                has_warned = true;
            }
        }
        let (meter, now) = (&self.load.observer.meter, Instant::now());
        meter.lock().handle_end(now);
        let events = meter.lock().timing(now).events;
        let journal_bytes = self.journal_bytes();
        // Reading memory maps stalls a process, so events that were due get to arrive first.
        wait::sleep_until(now + SAMPLE_EVERY)?;
        Ok((usage.finish(&self.processes()?, events), journal_bytes))
    }

    fn processes(&self) -> Result<Processes> {
        let mut processes = vec![(LAB.to_owned(), std::process::id().cast_signed())];
        let harnesses = self.load.processes.iter().map(|process| process.0.id().cast_signed());
        processes.extend(harnesses.map(|pid| ("harness".to_owned(), pid)));
        for node in self.cluster.map_or(Ok(Vec::new()), Cluster::nodes)? {
            processes.push((format!("{:?}", node.role).to_lowercase(), node.pid));
        }
        Ok(processes)
    }

    /// Tells users whether their program is asleep, so that wakes can be reported apart.
    fn watch_sleepers(&self, end: Instant) {
        let observer = &self.load.observer;
        let workload = &observer.workload;
        let longest_pause = workload.think_time(workload.programs - 1, workload.think_ms.1);
        let Some(client) = self.client.filter(|_| longest_pause >= SHORTEST_SLEEP) else { return };
        while Instant::now() < end && wait::sleep_until(Instant::now() + 2 * SAMPLE_EVERY).is_ok() {
            let Ok(programs) = client.ps() else { continue };
            let sleeping = programs.into_iter().filter(|program| program.state == "sleeping");
            let sleeping: BTreeSet<_> = sleeping.map(|program| program.name).collect();
            for (observed, name) in observer.harnesses.iter().zip(self.load.programs()) {
                observed.asleep.set(sleeping.contains(&name));
            }
        }
    }
}
