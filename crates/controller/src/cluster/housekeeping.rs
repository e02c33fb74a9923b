//! Deletes what no history names: parts of logs, whole logs, layers and machine code.
//!
//! The stores cannot fence a deposed leader, so a job must be harmless however late it runs. Each
//! therefore rests on something *saved* that no later leader can undo: a boot's end, a watermark, a
//! newer checkpoint, an id that is never used again. That is true only of the cluster that saved it, so
//! nothing is deleted without [custody](crate::custody) of the stores.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::{Boot, ModuleHash, Position, ProgramId, Tag};

use super::failed_deletions::FailedDeletions;
use super::fleet::Program;
use super::jobs::{Finding, Job, Layers};
use super::{Cluster, Output};
use crate::custody::{Custody, Watch};
use crate::records::{BootRecord, ProgramRecord};

/// Most of a round's jobs go to the metadata store, where a seal may have to wait behind them.
const ROUND_JOBS_AT_ONCE: usize = 16;
/// Cleaning up after a program takes two calls to the checkpoint store, and 40,000 busy ones need
/// it about a thousand times a second.
const CLEANUPS_AT_ONCE: usize = 128;
const ROUND_EVERY: Duration = Duration::from_secs(5);
const LIST_LOGS_EVERY: Duration = Duration::from_secs(30);
const SCAN_STORE_EVERY: Duration = Duration::from_secs(300);
const TRY_STORE_EVERY: Duration = Duration::from_secs(1);
/// How long an executor may take from creating its log to joining.
const ORPHAN_GRACE: Duration = Duration::from_secs(120);
/// Lets one cleanup cover several of a program's checkpoints.
const COLLECT_DELAY: Duration = Duration::from_secs(5);
const PURGE_AGAIN_AFTER: Duration = Duration::from_secs(30);
const MODULE_GRACE: Duration = Duration::from_secs(900);
/// How long after its end an executor's boot is remembered, and cleaned up after. A later zombie is
/// still fenced by the journal, and cleans up after itself.
const ZOMBIES_LAST: Duration = Duration::from_secs(900);
/// Only its record turns an anchor's zombie away, so those are kept for as long as there is room.
const ENDED_BOOTS_MAX: usize = 2_000;
/// So that an anchor that keeps rebooting cannot push out the other nodes' records.
const BOOTS_PER_ANCHOR_MAX: usize = 64;

pub struct Housekeeping {
    next_round_at: Duration,
    next_listing_at: Duration,
    next_scan_at: Duration,
    next_store_trial_at: Duration,
    logs: BTreeMap<Boot, Log>,
    has_listed_logs: bool,
    /// Programs that may have objects to delete, by when their cleanup is due.
    cleanups: BTreeSet<(Duration, ProgramId)>,
    /// The programs that are in `cleanups` because of superseded layers, so that each is queued
    /// once.
    collecting: BTreeSet<ProgramId>,
    /// When each module that may be unused was last wanted.
    modules: BTreeMap<ModuleHash, Duration>,
    /// What is left of this round.
    queue: VecDeque<Job>,
    running: Vec<Job>,
    pub degraded_ledgers: usize,
    /// That of the generations which this leader raises.
    tag: Tag,
    custody: Watch,
    failed: FailedDeletions,
}

struct Log {
    known_since: Duration,
    trimmed_to: Option<Vec<Range<Position>>>,
}

impl Housekeeping {
    pub fn new(now: Duration, tag: Tag) -> Self {
        Self {
            next_round_at: now + ROUND_EVERY,
            next_listing_at: now,
            next_scan_at: now,
            next_store_trial_at: now,
            logs: BTreeMap::new(),
            has_listed_logs: false,
            cleanups: BTreeSet::new(),
            collecting: BTreeSet::new(),
            modules: BTreeMap::new(),
            queue: VecDeque::new(),
            running: Vec::new(),
            degraded_ledgers: 0,
            tag,
            custody: Watch::default(),
            failed: FailedDeletions::default(),
        }
    }

    pub fn has_custody(&self) -> bool {
        self.custody.is_held()
    }

    pub fn failing_deletions(&self) -> usize {
        self.failed.count()
    }

    pub fn problems(&self) -> Vec<String> {
        self.custody.problem().into_iter().chain(self.failed.problem()).collect()
    }

    pub fn know_log(&mut self, boot: Boot, now: Duration) {
        self.logs.entry(boot).or_insert(Log { known_since: now, trimmed_to: None });
    }

    pub fn touch_module(&mut self, module: &ModuleHash, now: Duration) {
        self.modules.insert(module.clone(), now);
    }

    pub fn collect_soon(&mut self, id: ProgramId, now: Duration) {
        if self.collecting.insert(id) {
            self.cleanups.insert((now + COLLECT_DELAY, id));
        }
    }

    pub fn is_deleting(&self, module: &ModuleHash) -> bool {
        let mut jobs = self.running.iter().chain(&self.queue);
        jobs.any(|job| matches!(job, Job::DeleteMachineCode(target) if target == module))
    }
}

impl Cluster {
    pub(super) fn collect_layers_soon(
        &mut self,
        id: ProgramId,
        old: &ProgramRecord,
        new: &ProgramRecord,
    ) {
        let newest_epoch = |it: &ProgramRecord| it.history.layers().max().map(|layer| layer.epoch);
        let drops_layer =
            old.history.layers().any(|it| !new.history.layers().any(|kept| kept == it));
        let passes_epoch = newest_epoch(old) != newest_epoch(new) && new.epoch.0 > 1;
        if drops_layer || passes_epoch || old.outcome != new.outcome {
            self.housekeeping.collect_soon(id, self.now);
        }
    }

    /// Purges twice, because a zombie may be in the middle of an upload. Scans of the store find
    /// uploads that are later still.
    pub(super) fn purge_soon(&mut self, id: ProgramId) {
        self.housekeeping.cleanups.extend([(self.now, id), (self.now + PURGE_AGAIN_AFTER, id)]);
    }

    pub(super) fn run_housekeeping(&mut self) {
        if self.housekeeping.custody.poll_raise(self.now) {
            self.outputs.push_back(Output::Job(Job::RaiseGeneration(self.housekeeping.tag)));
        }
        // What an unreadable record names is unknown, so nothing is known to be unnamed.
        if !self.unreadable.is_empty() || self.metadata_outage().is_some() {
            return;
        }
        if self.now >= self.housekeeping.next_round_at && self.housekeeping.queue.is_empty() {
            self.housekeeping.next_round_at = self.now + ROUND_EVERY;
            self.plan_logs();
            self.raise_watermarks();
            self.housekeeping.queue.push_back(Job::Repair);
            self.plan_sweeps();
            self.plan_listings();
            self.plan_modules();
            self.forget_old_boots();
        }
        self.launch_jobs();
    }

    pub(super) fn try_store(&mut self) {
        let housekeeping = &mut self.housekeeping;
        if self.now >= housekeeping.next_store_trial_at
            && !housekeeping.running.contains(&Job::TryStore)
        {
            housekeeping.next_store_trial_at = self.now + TRY_STORE_EVERY;
            housekeeping.running.push(Job::TryStore);
            self.outputs.push_back(Output::Job(Job::TryStore));
        }
    }

    fn launch_jobs(&mut self) {
        while self.unreadable.is_empty()
            && let Some(job) = self.next_job()
        {
            // The next round plans again what is dropped here.
            let may_run = self.housekeeping.has_custody() || !job.deletes();
            if may_run && !self.housekeeping.running.contains(&job) {
                self.housekeeping.running.push(job.clone());
                self.outputs.push_back(Output::Job(job));
            }
        }
    }

    fn next_job(&mut self) -> Option<Job> {
        let Housekeeping { running, queue, custody, failed, .. } = &mut self.housekeeping;
        if let Some(job) = failed.poll_retry(self.now) {
            return Some(job);
        }
        let cleanups = running.iter().filter(|job| job.is_cleanup()).count();
        let of_round = queue.pop_front_if(|_| running.len() - cleanups < ROUND_JOBS_AT_ONCE);
        let may_clean_up = cleanups < CLEANUPS_AT_ONCE && custody.is_held();
        of_round.or_else(|| may_clean_up.then(|| self.next_cleanup())?)
    }

    fn next_cleanup(&mut self) -> Option<Job> {
        loop {
            self.housekeeping.cleanups.first().filter(|(due, _)| *due <= self.now)?;
            let (_, id) = self.housekeeping.cleanups.pop_first()?;
            self.housekeeping.collecting.remove(&id);
            // It is cleaned up again whenever a fork has stopped naming its layers.
            let inherited = self.inherited_layers(id);
            let program = match self.fleet.program(id) {
                None if inherited.is_none() => return Some(Job::Purge(id)),
                None => continue,
                Some(program) => program,
            };
            if program.has_ended() && !program.needs_module() && inherited.is_none() {
                return Some(Job::Collect(id, Layers::All));
            }
            if let Some(saved) = &program.saved {
                let mut named: BTreeSet<_> = saved.history.layers().copied().collect();
                // Newer ones are spared anyway, and naming one would condemn those in between.
                let newest = named.last().copied();
                named.extend(inherited.into_iter().flatten().filter(|it| Some(*it) < newest));
                return Some(Job::Collect(id, Layers::Superseded(named)));
            }
        }
    }

    fn plan_logs(&mut self) {
        let mut closed = BTreeMap::<Boot, Vec<Range<Position>>>::new();
        let mut open = BTreeSet::new();
        let records = self.fleet.programs().values().flat_map(Program::records);
        for span in records.flat_map(|record| record.history.spans()) {
            match span.to {
                Some(_) => closed.entry(span.log).or_default().push(span.range()),
                None => _ = open.insert(span.log),
            }
        }
        let mut orphans = Vec::new();
        for (&boot, log) in &self.housekeeping.logs {
            let mut keep = closed.remove(&boot).unwrap_or_default();
            match self.membership.saved_boots().get(&boot) {
                None if self.since(log.known_since) > ORPHAN_GRACE => orphans.push(boot),
                None => {}
                Some(saved) if saved.ended_at_ms.is_some() && open.contains(&boot) => {}
                Some(saved) if saved.ended_at_ms.is_some() && keep.is_empty() => {
                    self.housekeeping.queue.push_back(Job::DeleteLog(boot));
                }
                Some(saved) => {
                    if saved.ended_at_ms.is_none() {
                        // All that any open span holds or will hold, and the entry before it.
                        let watermark = Position(saved.watermarks.fallback.0.saturating_sub(1));
                        keep.push(watermark..Position(u64::MAX));
                    }
                    let keep = merged(keep);
                    if log.trimmed_to.as_ref() != Some(&keep) {
                        self.housekeeping.queue.push_back(Job::Trim(boot, keep));
                    }
                }
            }
        }
        orphans.retain(|boot| !self.membership.boots().contains_key(boot));
        orphans.into_iter().for_each(|boot| self.end_boot(boot));
    }

    /// A watermark is saved one round before the log is trimmed to it. A leader that must close a
    /// span without a report from its executor then does not name entries that may be gone.
    fn raise_watermarks(&mut self) {
        for (boot, executor) in
            self.fleet.executors().iter().filter(|(_, it)| it.presence.is_responsive())
        {
            let mut watermarks = executor.vitals.watermarks;
            watermarks.fallback =
                watermarks.fallback.min(watermarks.latest).min(executor.vitals.durable);
            self.membership.raise_watermarks(*boot, watermarks, &mut self.unsaved);
        }
    }

    /// Sweeps run whenever a scan of the store is due.
    fn plan_sweeps(&mut self) {
        if self.now < self.housekeeping.next_scan_at {
            return;
        }
        let ended = self.membership.saved_boots().iter().filter(|(_, it)| {
            it.ended_at_ms.is_some() && !it.is_anchor && !self.has_long_ended(it)
        });
        let sweeps: Vec<_> = ended.map(|(&boot, _)| Job::SweepLog(boot)).collect();
        self.housekeeping.queue.extend(sweeps);
    }

    fn has_long_ended(&self, boot: &BootRecord) -> bool {
        boot.ended_at_ms
            .is_some_and(|at_ms| self.since(Duration::from_millis(at_ms)) > ZOMBIES_LAST)
    }

    fn plan_listings(&mut self) {
        let housekeeping = &mut self.housekeeping;
        for (due, every, job) in [
            (&mut housekeeping.next_listing_at, LIST_LOGS_EVERY, Job::ListLogs),
            (&mut housekeeping.next_scan_at, SCAN_STORE_EVERY, Job::ScanStore),
        ] {
            if self.now >= *due {
                *due = self.now + every;
                housekeeping.queue.push_back(job);
            }
        }
    }

    fn plan_modules(&mut self) {
        let Housekeeping { modules, queue, .. } = &mut self.housekeeping;
        modules.retain(|module, wanted_at| {
            let is_unused = !self.apps.modules().contains_key(module);
            let is_stale = self.now > *wanted_at + MODULE_GRACE;
            if is_unused && is_stale {
                queue.push_back(Job::DeleteMachineCode(module.clone()));
            }
            is_unused && !is_stale
        });
    }

    /// Each name's latest boot stays, since it is what shows the node as down.
    fn forget_old_boots(&mut self) {
        if !self.housekeeping.has_listed_logs {
            return;
        }
        let mut newest_first: Vec<_> = self.membership.boots().iter().collect();
        newest_first.sort_by_key(|(_, it)| Reverse(it.ended_at_ms.unwrap_or(u64::MAX)));
        let (mut names, mut kept, mut old) = (BTreeMap::new(), 0, Vec::new());
        for (boot, record) in newest_first {
            // 1 for the latest boot of its name.
            let rank = record.hello.as_ref().map(|hello| {
                *names.entry(&hello.name).and_modify(|count| *count += 1).or_insert(1)
            });
            let is_in_use = self.housekeeping.logs.contains_key(boot)
                || self.fleet.executors().contains_key(boot)
                || self.anchors.all().contains_key(boot);
            if is_in_use || record.ended_at_ms.is_none() {
                continue;
            }
            let has_expired = match record.is_anchor {
                true => rank > Some(BOOTS_PER_ANCHOR_MAX),
                false => rank != Some(1) && self.has_long_ended(record),
            };
            if has_expired || kept == ENDED_BOOTS_MAX {
                old.push(Job::ForgetLog(*boot));
            } else {
                kept += 1;
            }
        }
        self.housekeeping.queue.extend(old);
    }

    pub(super) fn handle_job_done(&mut self, job: &Job, outcome: Result<Finding, String>) {
        let housekeeping = &mut self.housekeeping;
        housekeeping.running.retain(|running| running != job);
        housekeeping.failed.handle_done(self.now, job, outcome.as_ref().err());
        if let (Job::RaiseGeneration(_), Err(why)) = (job, &outcome) {
            return housekeeping.custody.handle_failure(self.now, why.clone());
        }
        match (job, outcome.ok()) {
            (_, Some(Finding::Custody(custody))) => self.handle_custody(custody),
            (_, Some(Finding::Logs(logs))) => {
                let logs = BTreeSet::from_iter(logs);
                housekeeping.has_listed_logs = true;
                housekeeping.logs.retain(|boot, _| {
                    logs.contains(boot) || self.fleet.executors().contains_key(boot)
                });
                logs.into_iter().for_each(|boot| housekeeping.know_log(boot, self.now));
            }
            (_, Some(Finding::Objects(layers, modules))) => self.handle_store_scan(layers, modules),
            (_, Some(Finding::Degraded(count))) => housekeeping.degraded_ledgers = count,
            (Job::Trim(boot, keep), Some(_)) => {
                housekeeping
                    .logs
                    .entry(*boot)
                    .and_modify(|log| log.trimmed_to = Some(keep.clone()));
            }
            (Job::TryStore, Some(_)) => self.fleet.handle_store_written(self.now),
            (Job::DeleteLog(boot), Some(_)) => _ = housekeeping.logs.remove(boot),
            (Job::ForgetLog(boot), Some(_)) => {
                self.membership.forget_boot(*boot, &mut self.unsaved);
            }
            (Job::ScanStore | Job::Collect(..) | Job::Purge(_), None) => {
                // The next scan finds whatever was left undone, so no queue of retries grows during
                // an outage.
                housekeeping.next_scan_at =
                    housekeeping.next_scan_at.min(self.now + PURGE_AGAIN_AFTER);
            }
            _ => {}
        }
        self.launch_jobs();
    }

    fn handle_custody(&mut self, custody: Custody) {
        let had_custody = self.housekeeping.has_custody();
        if let Err(why) = self.housekeeping.custody.handle_custody(custody) {
            return self.outputs.push_back(Output::Stop(why));
        }
        if had_custody != self.housekeeping.has_custody() {
            self.send_cluster_info();
        }
        if let Custody::Held { needed_from, was_store_behind } = custody {
            self.housekeeping.queue.retain(|job| !matches!(job, Job::DeleteGenerations(_)));
            self.housekeeping.queue.push_back(Job::DeleteGenerations(needed_from));
            if was_store_behind {
                self.audit.handle_setback();
            }
        }
    }

    fn handle_store_scan(
        &mut self,
        layers: BTreeMap<ProgramId, usize>,
        modules: BTreeSet<ModuleHash>,
    ) {
        for (id, stored) in layers {
            let needs_cleanup = match self.fleet.program(id) {
                Some(it) => stored > it.record.history.layers().collect::<BTreeSet<_>>().len(),
                None => id < self.fleet.next_id(),
            };
            if needs_cleanup {
                self.housekeeping.collect_soon(id, self.now);
            }
        }
        for module in modules {
            self.housekeeping.modules.entry(module).or_insert(self.now);
        }
    }
}

fn merged(mut ranges: Vec<Range<Position>>) -> Vec<Range<Position>> {
    ranges.sort_unstable_by_key(|range| range.start);
    ranges.dedup_by(|next, last| {
        let touches = next.start <= last.end;
        if touches {
            last.end = last.end.max(next.end);
        }
        touches
    });
    ranges
}
