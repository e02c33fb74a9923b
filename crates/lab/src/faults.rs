//! Plays a workload's faults: chooses whom each hits, does it on time, and undoes it.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, RwLock};
use rand::seq::{IndexedRandom, SliceRandom};
use rustix::process::Signal;

use crate::changes::Changes;
use crate::client::{Client, Program};
use crate::cluster::{Cluster, Role};
use crate::load::Load;
use crate::record::Entry;
use crate::replacement::Progress;
use crate::report::FaultReport;
use crate::wait;
use crate::workers::Worker;
use crate::workload::{Action, Fault, Victim};

/// Victims are chosen this far ahead, so that asking the cluster does not make the fault late.
const LEAD: Duration = Duration::from_millis(200);
/// For a cluster that may have no leader.
const PS_LIMIT: Duration = Duration::from_secs(1);
/// An anchor that is paused for less than this has no excuse for closing anything.
const BRIEF_PAUSE_S: f64 = 15.0;
/// How long a woken anchor is given to find out that it was declared dead.
const EVICTION_NOTICED_WITHIN: Duration = Duration::from_secs(3);
/// How long the lab waits before it asks whose worker it has hit, if the fault is never undone.
const WORKER_REPLACED_WITHIN: Duration = Duration::from_secs(2);
/// How much of its work a rewound node forgets.
const REWOUND: Duration = Duration::from_secs(2);
/// Without root a disk cannot be slowed down, so its server is: stopped for long, run for short.
const SLOW_STOPPED: Duration = Duration::from_millis(200);
const SLOW_RUNNING: Duration = Duration::from_millis(20);

pub struct Nemesis<'a> {
    client: &'a Client,
    /// `None` for a cluster on other machines, where only moves and drains can be played.
    cluster: Option<&'a Cluster>,
    load: &'a Load,
    began: Instant,
    /// Nodes under a fault that has not been undone.
    harmed: Mutex<BTreeSet<String>>,
    last_placement: Mutex<Vec<Program>>,
    /// Shared by faults that harm executors' files, and held alone by one that harms the store's.
    good_copies: RwLock<()>,
    changes: Changes,
}

/// A fault that has been played, whose harm is not known until the run ends.
pub struct Played {
    index: usize,
    action: Action,
    targets: Vec<String>,
    took: Duration,
    outcome: Result<()>,
    /// Whether the run has failed to do what its workload says.
    pub is_fatal: bool,
}

impl Played {
    pub fn report(self, load: &Load) -> FaultReport {
        FaultReport {
            action: self.action,
            targets: self.targets,
            took_s: self.took.as_secs_f64(),
            error: self.outcome.err().map(|error| format!("{error:#}")),
            harm: load.observer.meter.lock().harm(self.index),
        }
    }
}

impl<'a> Nemesis<'a> {
    pub fn new(
        client: &'a Client,
        cluster: Option<&'a Cluster>,
        load: &'a Load,
        began: Instant,
    ) -> Self {
        let (harmed, last_placement, good_copies, changes) = Default::default();
        Self { client, cluster, load, began, harmed, last_placement, good_copies, changes }
    }

    pub fn can_play(&self, fault: &Fault) -> bool {
        // An agent does not hand its conversation to new code.
        if fault.action == Action::Upgrade && self.load.observer.workload.conversations.is_some() {
            return false;
        }
        let Some(cluster) = self.cluster else {
            return fault.role == Victim::Node(Role::Executor)
                && (fault.action == Action::Drain || fault.action.is_on_programs());
        };
        if fault.role == Victim::Worker {
            return Worker::all(cluster).is_ok_and(|workers| !workers.is_empty());
        }
        // Embedded stores are files, not nodes.
        let stores = [Role::Journal, Role::Metadata, Role::Store].map(Victim::Node);
        cluster.is_replicated() || !stores.contains(&fault.role)
    }

    /// Returns once the fault has been undone, or at once with `None` if it had to give way.
    pub fn play(&self, fault: &Fault) -> Result<Option<Played>> {
        let at = self.began + Duration::from_secs_f64(fault.at_s);
        wait::sleep_until(at - LEAD)?;
        if fault.role == Victim::Worker {
            return self.play_on_workers(fault, at).map(Some);
        }
        if fault.action == Action::Fork {
            return self.play_fork(fault, at).map(Some);
        }
        let hits = |role| fault.role == Victim::Node(role);
        let harms_files =
            matches!(fault.action, Action::Wipe | Action::Corrupt | Action::CorruptCopies);
        let _of_store = (matches!(fault.action, Action::CorruptCopies | Action::DeleteObjects)
            && hits(Role::Store))
        .then(|| self.good_copies.write());
        let _of_executor = (harms_files && hits(Role::Executor)).then(|| self.good_copies.read());
        let programs = self.placement();
        let Some(targets) = self.choose(fault, &programs)? else { return Ok(None) };
        let victims = self.victims(fault, &targets, &programs);
        wait::sleep_until(at)?;

        let injected_at = Instant::now();
        let meter = &self.load.observer.meter;
        let index = meter.lock().handle_fault(victims, injected_at);
        let entry = Entry::Fault { action: fault.action, targets: &targets };
        self.load.observer.record.add(None, entry);
        let mut outcome = self.inject(fault, &targets);
        let took = injected_at.elapsed();
        // These need a controller, which another fault may have taken away.
        let is_command = fault.action.is_on_programs()
            || matches!(fault.action, Action::Drain | Action::Replace);
        let may_be_hindered = fault.is_random && meter.lock().has_other_fault(index, injected_at);
        let mut is_fatal = outcome.is_err() && !(is_command && may_be_hindered);
        if let Some(for_s) = fault.for_s {
            wait::sleep_until(injected_at + Duration::from_secs_f64(for_s))?;
            let undone = wait::for_all(&targets, usize::MAX, |target| self.undo(fault, target));
            is_fatal |= undone.is_err();
            outcome = undone.and(outcome);
        }
        meter.lock().handle_fault_over(index, Instant::now());
        Ok(Some(Played { index, action: fault.action, targets, took, outcome, is_fatal }))
    }

    fn play_fork(&self, fault: &Fault, at: Instant) -> Result<Played> {
        wait::sleep_until(at)?;
        let meter = &self.load.observer.meter;
        let index = meter.lock().handle_fault(BTreeSet::new(), at);
        let (outcome, is_fatal) = match self.changes.fork(self.client, self.load) {
            Ok(Ok(())) => (Ok(()), false),
            Ok(broken) => (broken, true),
            Err(hindered) => {
                (Err(hindered), !(fault.is_random && meter.lock().has_other_fault(index, at)))
            }
        };
        meter.lock().handle_fault_over(index, Instant::now());
        let (action, took) = (fault.action, at.elapsed());
        Ok(Played { index, action, targets: Vec::new(), took, outcome, is_fatal })
    }

    /// Nothing outside says which program a worker runs. So all its executor's programs are victims
    /// at first, and then only those that turn out to have a new epoch.
    fn play_on_workers(&self, fault: &Fault, at: Instant) -> Result<Played> {
        let before = self.placement();
        let mut workers = Worker::all(self.local()?)?;
        workers.truncate(fault.count);
        let targets: Vec<_> = workers.iter().map(|worker| worker.executor.clone()).collect();
        wait::sleep_until(at)?;

        let meter = &self.load.observer.meter;
        let index = meter.lock().handle_fault(self.victims(fault, &targets, &before), at);
        let entry = Entry::Fault { action: fault.action, targets: &targets };
        self.load.observer.record.add(None, entry);
        let signal = if fault.action == Action::Kill { Signal::KILL } else { Signal::STOP };
        let outcome = workers.iter().try_for_each(|worker| worker.signal(signal));
        let took = at.elapsed();
        wait::sleep_until(
            at + fault.for_s.map_or(WORKER_REPLACED_WITHIN, Duration::from_secs_f64),
        )?;
        if fault.for_s.is_some() {
            // Its executor has most likely killed it.
            workers.iter().for_each(|worker| _ = worker.signal(Signal::CONT));
        }

        let epochs: BTreeMap<_, _> =
            self.placement().into_iter().map(|it| (it.name, it.epoch)).collect();
        let replaced = before
            .iter()
            .filter(|it| is_on(it, &targets) && epochs.get(&it.name) > Some(&it.epoch));
        let replaced: Vec<_> = replaced.map(|program| program.name.clone()).collect();
        if !replaced.is_empty() {
            meter.lock().handle_victims(index, self.victims(fault, &replaced, &[]));
        }
        meter.lock().handle_fault_over(index, Instant::now());
        let targets = targets.iter().map(|executor| format!("a worker of {executor}")).collect();
        let is_fatal = outcome.is_err();
        Ok(Played { index, action: fault.action, targets, took, outcome, is_fatal })
    }

    /// A fault must not wait for a harmed controller to recover, so it uses the last known
    /// placement. Until a fault may have harmed the leader, only a busy machine makes the answer late.
    fn placement(&self) -> Vec<Program> {
        let soon_s = (self.began.elapsed() + PS_LIMIT).as_secs_f64();
        let faults = &self.load.observer.workload.faults;
        let client = match faults.iter().any(|it| it.at_s <= soon_s && may_harm_leader(it)) {
            true => self.client.clone().with_limit(PS_LIMIT),
            false => self.client.clone(),
        };
        if let Ok(programs) = client.ps() {
            *self.last_placement.lock() = programs;
        }
        self.last_placement.lock().clone()
    }

    /// Picks at random, except that the busiest executors and racks go first: the worst case.
    fn choose(&self, fault: &Fault, programs: &[Program]) -> Result<Option<Vec<String>>> {
        let mut harmed = self.harmed.lock();
        let mut groups = self.candidates(fault, programs)?;
        let all = groups.len();
        groups.retain(|group| !group.iter().any(|node| harmed.contains(node)));
        let spared = match fault.role {
            Victim::Node(Role::Executor) => 1,
            Victim::Node(Role::Anchor) => all / 2,
            _ => all - 1,
        };
        if fault.is_random && groups.len() < fault.count + spared {
            return Ok(None);
        }
        groups.shuffle(&mut self.load.observer.workload.rng(format_args!("fault {}", fault.at_s)));
        groups.sort_by_cached_key(|group| {
            Reverse(programs.iter().filter(|program| is_on(program, group)).count())
        });
        let (wanted, found) = (fault.count, groups.len());
        ensure!(
            wanted <= found || fault.action.is_on_programs(),
            "the fault at {} s needs {wanted} unharmed victims, but there are {found}",
            fault.at_s
        );
        let targets: Vec<_> = groups.into_iter().take(wanted).flatten().collect();
        harmed.extend(targets.iter().cloned());
        Ok(Some(targets))
    }

    /// The groups of names that the fault could count as one.
    fn candidates(&self, fault: &Fault, programs: &[Program]) -> Result<Vec<Vec<String>>> {
        let singly = |names: Vec<String>| names.into_iter().map(|name| vec![name]).collect();
        Ok(match (fault.role, self.cluster) {
            _ if fault.action.is_on_programs() => singly(self.load.programs()),
            (Victim::Node(role), Some(cluster)) => singly(cluster.names(role)?),
            (Victim::Rack, Some(cluster)) => {
                let mut racks = BTreeMap::<_, Vec<_>>::new();
                for node in cluster.nodes()?.into_iter().filter(|n| n.role == Role::Executor) {
                    racks.entry(node.rack).or_default().push(node.name);
                }
                racks.into_values().collect()
            }
            (Victim::Worker, _) | (_, None) => {
                let owners = programs.iter().filter_map(|program| program.executor.clone());
                singly(owners.collect::<BTreeSet<_>>().into_iter().collect())
            }
        })
    }

    /// The lab does not ask where users are, so an anchor's fault has no bystanders.
    fn victims(&self, fault: &Fault, targets: &[String], programs: &[Program]) -> BTreeSet<usize> {
        let hosted = programs.iter().filter(|program| is_on(program, targets));
        let hit: BTreeSet<_> = hosted.map(|program| &program.name).chain(targets).collect();
        let harnesses = self.load.programs().into_iter().enumerate();
        let victims = harnesses.filter(|(_, name)| hits_anchor(fault) || hit.contains(name));
        victims.map(|(harness, _)| harness).collect()
    }

    fn inject(&self, fault: &Fault, targets: &[String]) -> Result<()> {
        for anchor in targets.iter().filter(|_| may_end_anchor(fault)) {
            let within = match fault.action {
                Action::Pause => Duration::from_secs_f64(fault.for_s.unwrap_or(0.0)),
                Action::Drain => wait::TIMEOUT,
                _ => Duration::ZERO,
            };
            self.load.expect_death_of(anchor, within);
        }
        let each = |act: &(dyn Fn(&str) -> Result<()> + Sync)| {
            wait::for_all(targets, usize::MAX, |target| act(target)).map(drop)
        };
        let until = Instant::now() + Duration::from_secs_f64(fault.for_s.unwrap_or(0.0));
        match fault.action {
            Action::Kill => self.local()?.kill_all(targets),
            Action::Wipe => {
                self.local()?.kill_all(targets)?;
                each(&|node| self.local()?.wipe(node))
            }
            Action::Rewind => each(&|node| self.rewind(node)),
            Action::Corrupt => {
                self.local()?.kill_all(targets)?;
                each(&|node| self.local()?.corrupt(node).map(drop))
            }
            Action::Fill => each(&|node| self.local()?.fill_disk(node)),
            Action::CorruptCopies if fault.role == Victim::Node(Role::Executor) => {
                each(&|node| self.local()?.damage_cache(node).map(drop))
            }
            Action::CorruptCopies | Action::DeleteObjects => {
                self.local()?.damage_store(fault.action == Action::DeleteObjects, until).map(drop)
            }
            Action::Slow => each(&|node| self.slow_down(node, until)),
            Action::Pause => each(&|node| self.local()?.pause(node)),
            Action::Drain => each(&|node| self.client.drain(node)),
            Action::Migrate => each(&|program| self.client.migrate(program, None)),
            Action::Replace => each(&|anchor| self.replace(anchor, fault)),
            Action::Upgrade => self.changes.upgrade(self.client, self.load, targets),
            Action::Fork => unreachable!("it has no targets"),
        }
    }

    fn replace(&self, anchor: &str, fault: &Fault) -> Result<()> {
        let rng = &mut self.load.observer.workload.rng(format_args!("replace {}", fault.at_s));
        if let Some(last) = Progress::ALL.choose(rng).filter(|_| fault.is_random) {
            self.local()?.abandon_replacement(anchor, *last)?;
        }
        self.local()?.replace(anchor)
    }

    fn slow_down(&self, node: &str, until: Instant) -> Result<()> {
        while Instant::now() < until {
            self.local()?.pause(node)?;
            wait::sleep_until(Instant::now() + SLOW_STOPPED)?;
            self.local()?.resume(node)?;
            wait::sleep_until(Instant::now() + SLOW_RUNNING)?;
        }
        Ok(())
    }

    fn rewind(&self, node: &str) -> Result<()> {
        let cluster = self.local()?;
        cluster.pause(node)?;
        let old_disk = cluster.snapshot(node);
        cluster.resume(node)?;
        wait::sleep_until(Instant::now() + REWOUND)?;
        cluster.kill(node)?;
        cluster.restore(node, &old_disk?)
    }

    fn undo(&self, fault: &Fault, target: &str) -> Result<()> {
        match fault.action {
            Action::Kill | Action::Wipe | Action::Rewind => self.local()?.restart(target)?,
            Action::Corrupt => self.local()?.restart_or_replace(target)?,
            Action::Fill => self.local()?.free_disk(target)?,
            Action::Pause => self.local()?.resume(target)?,
            // Another fault may have taken the controller away.
            Action::Drain => wait::until("`undrain`", || Ok(self.client.undrain(target).is_ok()))?,
            Action::Migrate | Action::Upgrade | Action::Fork => {}
            Action::CorruptCopies | Action::DeleteObjects | Action::Slow | Action::Replace => {}
        }
        if fault.action == Action::Drain && may_end_anchor(fault) {
            // This replaces the long time that the drain was allowed.
            self.load.expect_death_of(target, Duration::ZERO);
        }
        if fault.action == Action::Pause && may_end_anchor(fault) {
            wait::sleep_until(Instant::now() + EVICTION_NOTICED_WITHIN)?;
            if !self.local()?.node(target)?.is_alive() {
                self.local()?.restart(target)?;
            }
        }
        self.harmed.lock().remove(target);
        Ok(())
    }

    fn local(&self) -> Result<&Cluster> {
        self.cluster.context("the cluster's processes are on other machines")
    }
}

fn may_harm_leader(fault: &Fault) -> bool {
    matches!(fault.role, Victim::Node(Role::Controller | Role::Metadata))
}

fn hits_anchor(fault: &Fault) -> bool {
    fault.role == Victim::Node(Role::Anchor) && !fault.action.is_on_programs()
}

fn may_end_anchor(fault: &Fault) -> bool {
    let is_brief = fault.for_s.is_some_and(|for_s| for_s < BRIEF_PAUSE_S);
    hits_anchor(fault)
        && !matches!(fault.action, Action::Fill | Action::Replace)
        && !(fault.action == Action::Pause && is_brief)
}

fn is_on(program: &Program, nodes: &[String]) -> bool {
    program.executor.as_ref().is_some_and(|executor| nodes.contains(executor))
}
