//! One timed run of a workload, from starting its harnesses to the report.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;

use crate::client::Client;
use crate::clock::Clock;
use crate::cluster::{Cluster, ClusterBuilder, Node};
use crate::cpus::Cpus;
use crate::failovers::{self, Failover};
use crate::faults::{Nemesis, Played};
use crate::harnesses::STARTS_AT_ONCE;
use crate::hostile::Hostiles;
use crate::load::{Load, Options};
use crate::report::{Report, Settled};
use crate::revocations::{self, Revocation};
use crate::settling::{self, Settling};
use crate::usage::{self, LAB, Subject, Usage};
use crate::wait;
use crate::workload::Workload;

/// A killed process takes at most this much of its CPU time with it, unreported.
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// If no user ever pauses this long, nobody sleeps, so the cluster is not polled for sleepers.
const SHORTEST_SLEEP: Duration = Duration::from_secs(5);
/// A controller forgets its events when it is replaced, so a remote one is asked this often.
const ASK_FOR_EVENTS_EVERY: Duration = Duration::from_secs(5);
/// With fewer checkpoints than this, the settled part of a run does not show what they cost.
const LATER_CHECKPOINTS_MIN: usize = 3;
const EXECUTOR: &str = "executor";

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
            let load = Load::start_natively(workload, options.lang.unwrap_or_default(), cpus)?;
            Run { load: &load, client: None, cluster: None, empty_mb: None }.play("native", options)
        }
        Target::Local(builder) => {
            let cluster = builder.shape(workload.cluster).outside_tls(options.outside_tls).up()?;
            let empty_mb = Some(usage::private_mb(&nodes(&cluster)?, EXECUTOR));
            let load = Load::start_with(&cluster, workload, options)?;
            let stores = if cluster.is_replicated() { "replicated" } else { "embedded" };
            let run =
                Run { load: &load, client: Some(&cluster), cluster: Some(&cluster), empty_mb };
            let hostiles = options.hostile.then(|| Hostiles::start(&cluster)).transpose()?;
            let report = run.play(stores, options)?;
            hostiles.filter(|_| report.passed).map(Hostiles::finish).transpose()?;
            if report.passed {
                cluster.down();
            }
            Ok(report)
        }
        Target::Remote(client) => {
            let load = Load::start_with(&client, workload, options)?;
            let report = Run { load: &load, client: Some(&client), cluster: None, empty_mb: None }
                .play("remote", options)?;
            // After a failure, the programs are evidence.
            if report.passed
                && !options.keep_programs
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
    /// The executors' private memory before anything was deployed.
    empty_mb: Option<f64>,
}

/// What is known when the clock has stopped, before the harnesses verify their heaps.
struct Measured {
    usage: Usage,
    journal_after: Option<u64>,
    final_pss_mb: BTreeMap<String, f64>,
    kb_per_sleeper: Option<f64>,
}

impl Run<'_> {
    fn play(&self, target: &'static str, options: &Options) -> Result<Report> {
        let observer = &self.load.observer;
        let journal_before = self.journal_bytes();
        let began = observer.meter.lock().began();
        let began_unix_s = (SystemTime::UNIX_EPOCH.elapsed()? - began.elapsed()).as_secs_f64();
        let clock = Clock::until(began + Duration::from_secs_f64(observer.workload.duration_s));
        eprintln!("all {} harnesses are ready; the clock is running", observer.harnesses.len());

        let (mut revoked_replays, mut settling) = (BTreeSet::new(), None);
        let (measured, played) = std::thread::scope(|scope| {
            let faults = scope.spawn(|| self.play_faults(began));
            scope.spawn(|| self.watch_sleepers(&clock));
            if !options.never_settle {
                scope.spawn(|| settling = self.watch_settling(&clock));
            }
            scope.spawn(|| revoked_replays = self.watch_remote_revocations(began_unix_s, &clock));
            (self.measure(&clock), faults.join().expect("a fault panicked"))
        });
        let (Measured { usage, journal_after, final_pss_mb, kb_per_sleeper }, played) =
            (measured?, played?);
        let journal_bytes =
            journal_after.zip(journal_before).and_then(|(to, from)| to.checked_sub(from));
        // What has been measured is worth having even so.
        let unfinished = self.load.wind_down().err().map(|error| format!("{error:#}"));

        let violations: Vec<_> = observer.findings().collect();
        revoked_replays.extend(match (self.cluster, self.client) {
            (Some(cluster), _) => Vec::from_iter(cluster.take_revocations()),
            (None, Some(client)) => {
                let ask = || Ok(self.remembered_revocations(client, began_unix_s).ok());
                wait::for_value("the controller's events", wait::TIMEOUT, ask)?
            }
            (None, None) => Vec::new(),
        });
        let unexpected_refusals = self.load.unexpected_refusals();
        let passed = violations.is_empty()
            && unexpected_refusals == 0
            && unfinished.is_none()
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
            unfinished,
            unexpected_refusals,
            checked: self.load.counts(),
            unbroken_share: self.load.counts().unbroken_share(),
            journal_bytes_per_event: journal_bytes
                .map(|bytes| bytes as f64 / timing.events.max(1) as f64),
            timing,
            faults,
            failovers: self.failovers(began_unix_s),
            costs: usage.costs_since(0.0).unwrap_or_default(),
            settled: settling.and_then(|settling| self.settled(&settling, &usage)),
            final_pss_mb,
            kb_per_sleeper,
            samples: usage.samples,
        })
    }

    fn watch_settling(&self, clock: &Clock) -> Option<Settling> {
        match self.client {
            Some(client) => settling::watch(client, self.load, clock),
            None => settling::wait_for_half_time(self.load, clock),
        }
    }

    fn settled(&self, settling: &Settling, usage: &Usage) -> Option<Settled> {
        let Settling { at, compressed_heaps_mb, later_checkpoints } = *settling;
        let from_s = self.load.observer.meter.lock().seconds(at);
        Some(Settled {
            from_s,
            later_checkpoints,
            is_too_short: later_checkpoints.is_some_and(|count| count < LATER_CHECKPOINTS_MIN),
            compressed_heaps_mb,
            costs: usage.costs_since(from_s)?,
        })
    }

    /// A local cluster's are read from its logs instead, which lose none.
    fn watch_remote_revocations(&self, began_unix_s: f64, clock: &Clock) -> BTreeSet<Revocation> {
        let mut revoked = BTreeSet::new();
        while let (Some(client), None) = (self.client, self.cluster)
            && clock.rest(ASK_FOR_EVENTS_EVERY)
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
            eprintln!("skipping {fault:?}: it is after the end, or its victims are not here");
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

    /// Samples until the clock stops.
    fn measure(&self, clock: &Clock) -> Result<Measured> {
        let meter = &self.load.observer.meter;
        let (mut usage, mut has_warned, mut is_running) = (Usage::default(), false, true);
        loop {
            let at_s = meter.lock().seconds(Instant::now());
            let events = meter.lock().delivered();
            usage.sample(&self.subjects()?, at_s, events);
            if !has_warned && let Err(finding) = self.load.check() {
                eprintln!("{finding}");
                has_warned = true;
            }
            if !is_running {
                break;
            }
            is_running = clock.rest(SAMPLE_EVERY);
        }
        let now = Instant::now();
        meter.lock().handle_end(now);
        let journal_after = self.journal_bytes();
        // Reading memory maps stalls a process, so events that were due get to arrive first.
        wait::sleep_until(now + SAMPLE_EVERY)?;
        let subjects = self.subjects()?;
        let kb_per_sleeper = self.kb_per_sleeper(&subjects);
        Ok(Measured {
            usage,
            journal_after,
            final_pss_mb: usage::pss_mb(&subjects),
            kb_per_sleeper,
        })
    }

    fn kb_per_sleeper(&self, subjects: &[Subject]) -> Option<f64> {
        let harnesses = &self.load.observer.harnesses;
        let empty_mb = self.empty_mb.filter(|_| harnesses.iter().all(|it| it.asleep.get()))?;
        Some((usage::private_mb(subjects, EXECUTOR) - empty_mb) * 1000.0 / harnesses.len() as f64)
    }

    fn subjects(&self) -> Result<Vec<Subject>> {
        let process =
            |role: &str, id: u32| Subject { role: role.into(), pid: id.cast_signed(), dir: None };
        let mut subjects = self.cluster.map_or(Ok(Vec::new()), nodes)?;
        subjects.extend(self.load.processes.iter().map(|it| process("harness", it.0.id())));
        subjects.push(process(LAB, std::process::id()));
        Ok(subjects)
    }

    /// Tells users whether their program is asleep, so that wakes can be reported apart.
    fn watch_sleepers(&self, clock: &Clock) {
        let observer = &self.load.observer;
        let workload = &observer.workload;
        let longest_pause = workload.think_time(workload.programs - 1, workload.think_ms.1);
        let Some(client) = self.client.filter(|_| longest_pause >= SHORTEST_SLEEP) else { return };
        while clock.rest(SAMPLE_EVERY) {
            let Ok(programs) = client.ps() else { continue };
            let sleeping = programs.into_iter().filter(|program| program.state == "sleeping");
            let sleeping: BTreeSet<_> = sleeping.map(|program| program.name).collect();
            for (observed, name) in observer.harnesses.iter().zip(self.load.programs()) {
                observed.asleep.set(sleeping.contains(&name));
            }
        }
    }
}

fn nodes(cluster: &Cluster) -> Result<Vec<Subject>> {
    let subject = |node: Node| Subject {
        role: format!("{:?}", node.role).to_lowercase(),
        pid: node.pid,
        dir: Some(node.dir),
    };
    Ok(cluster.nodes()?.into_iter().map(subject).collect())
}
