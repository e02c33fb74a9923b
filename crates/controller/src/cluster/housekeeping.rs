//! Deletes what no history names: parts of logs, whole logs, layers and modules.
//!
//! The stores cannot fence a deposed leader, so a job must be harmless however late it runs. Each
//! therefore rests on something *saved* that no later leader can undo: a boot's end, a watermark, a
//! newer checkpoint, an id that is never used again. That is true only of the cluster that saved it, so
//! nothing is deleted without [custody](crate::custody) of the stores.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::{Boot, ModuleHash, Position, ProgramId, Tag, Watermarks};
use rand::Rng;

use super::anchor_states::AnchorStates;
use super::failed_deletions::FailedDeletions;
use super::fleet::{Fleet, Program};
use super::forks::Forks;
use super::jobs::{Finding, Job, Layers};
use super::membership::Membership;
use super::{Leader, keep};
use crate::custody::{Custody, Raise, SecondCluster, Step, Watch};
use crate::records::{BootRecord, Pinned, ProgramRecord};

/// Most of a round's jobs go to the metadata store, where a seal may have to wait behind them.
const ROUND_JOBS_AT_ONCE: usize = 16;
/// Cleaning up after a program takes two calls to the checkpoint store, and 40,000 busy ones need
/// it about a thousand times a second.
const CLEANUPS_AT_ONCE: usize = 128;
const ROUND_EVERY: Duration = Duration::from_secs(5);
const LIST_LOGS_EVERY: Duration = Duration::from_secs(30);
const SWEEP_EVERY: Duration = Duration::from_secs(300);
/// So many of the programs that a scan has found are compared with their records in each tick.
const SCANNED_PER_TICK: usize = 512;
const TRY_STORE_EVERY: Duration = Duration::from_secs(1);
/// A generation that takes longer than this to put casts doubt on the checkpoint store.
const DOUBT_STORE_AFTER: Duration = Duration::from_secs(3);
/// How long an executor may take from creating its log to joining.
const ORPHAN_GRACE: Duration = Duration::from_secs(120);
/// Lets one cleanup cover several of a program's checkpoints.
const COLLECT_DELAY: Duration = Duration::from_secs(5);
const PURGE_AGAIN_AFTER: Duration = Duration::from_secs(30);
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
    next_sweep_at: Duration,
    store_tried_at: Option<Duration>,
    /// See [`StorePace`](crate::StorePace).
    try_store_every: Option<Duration>,
    /// When it began a routine test of the store, unless that or any later one has succeeded.
    awaits_store_since: Option<Duration>,
    logs: BTreeMap<Boot, Log>,
    has_listed_logs: bool,
    /// Programs that may have objects to delete, by when their cleanup is due.
    cleanups: BTreeSet<(Duration, ProgramId)>,
    /// The programs that are in `cleanups` because of superseded layers, so that each is queued
    /// once.
    collecting: BTreeSet<ProgramId>,
    /// How many layers the last scan found of each program that has not been looked at since.
    scanned: BTreeMap<ProgramId, usize>,
    /// What is left of this round.
    queue: VecDeque<Job>,
    running: Vec<Job>,
    decisions: VecDeque<Decision>,
    pub degraded_ledgers: usize,
    /// That of the generations which this leader raises.
    tag: Tag,
    custody: Watch,
    failed: FailedDeletions,
}

/// All that may name something in a store.
pub struct Facts<'a> {
    pub now: Duration,
    pub fleet: &'a Fleet,
    pub forks: &'a Forks,
    pub membership: &'a Membership,
    pub anchors: &'a AnchorStates,
    pub pinned: Option<Pinned>,
    pub knows_all_records: bool,
    pub can_commit: bool,
}

impl Facts<'_> {
    fn since(&self, earlier: Duration) -> Duration {
        self.now.saturating_sub(earlier)
    }

    fn has_long_ended(&self, boot: &BootRecord) -> bool {
        boot.ended_at_ms
            .is_some_and(|at_ms| self.fleet.wall.has_passed(ZOMBIES_LAST, at_ms, self.now))
    }
}

pub enum Decision {
    Launch(Job),
    /// This log's executor has never joined.
    EndBoot(Boot),
    RaiseWatermarks(Boot, Watermarks),
    /// The log is durable so far.
    RaiseMark(Boot, Position),
    ForgetBoot(Boot),
    /// The store has these, of which some may be unused.
    ReviewModules(BTreeSet<ModuleHash>),
    /// A write to the checkpoint store has succeeded.
    StoreWorks,
    /// Custody has been gained or lost, which executors must know.
    TellOfCustody,
    /// The checkpoint store has gone back in time.
    SearchStore,
    /// Another cluster uses the stores.
    Stop(SecondCluster),
}

struct Log {
    known_since: Duration,
    trimmed_to: Option<Vec<Range<Position>>>,
}

impl Housekeeping {
    pub fn new(now: Duration, leader: &mut Leader) -> Self {
        Self {
            next_round_at: now + ROUND_EVERY,
            next_listing_at: now,
            next_scan_at: now,
            next_sweep_at: now,
            store_tried_at: None,
            try_store_every: leader.store_pace.try_every,
            awaits_store_since: None,
            logs: BTreeMap::new(),
            has_listed_logs: false,
            cleanups: BTreeSet::new(),
            collecting: BTreeSet::new(),
            scanned: BTreeMap::new(),
            queue: VecDeque::new(),
            running: Vec::new(),
            decisions: VecDeque::new(),
            degraded_ledgers: 0,
            tag: Tag(leader.rng.random()),
            custody: Watch::new(leader.store_pace),
            failed: FailedDeletions::default(),
        }
    }

    pub fn poll_decision(&mut self) -> Option<Decision> {
        self.decisions.pop_front()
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

    pub fn delete_module(&mut self, module: ModuleHash) {
        self.queue.push_back(Job::DeleteModule(module));
    }

    pub fn collect_soon(&mut self, id: ProgramId, now: Duration) {
        if self.collecting.insert(id) {
            self.cleanups.insert((now + COLLECT_DELAY, id));
        }
    }
}

impl Housekeeping {
    pub fn collect_layers_soon(
        &mut self,
        id: ProgramId,
        old: &ProgramRecord,
        new: &ProgramRecord,
        now: Duration,
    ) {
        let newest_epoch = |it: &ProgramRecord| it.history.layers().max().map(|layer| layer.epoch);
        let drops_layer =
            old.history.layers().any(|it| !new.history.layers().any(|kept| kept == it));
        let passes_epoch = newest_epoch(old) != newest_epoch(new) && new.epoch.0 > 1;
        if drops_layer
            || passes_epoch
            || old.archive != new.archive
            || old.outcome != new.outcome
            || old.stopping && !new.stopping
        {
            self.collect_soon(id, now);
        }
    }

    /// Purges twice, because a zombie may be in the middle of an upload. Scans of the store find
    /// uploads that are later still.
    pub fn purge_soon(&mut self, id: ProgramId, now: Duration) {
        self.cleanups.extend([(now, id), (now + PURGE_AGAIN_AFTER, id)]);
    }

    pub fn handle_tick(&mut self, facts: &Facts) {
        let step = self.custody.poll_step(facts.now);
        let tests_store = match self.try_store_every {
            Some(period) => self.try_store_after(period, facts.now),
            None => step.is_some(),
        };
        if tests_store {
            self.awaits_store_since.get_or_insert(facts.now);
        }
        if let Some(step) = step {
            self.decisions.push_back(Decision::Launch(match step {
                Step::Raise => Job::RaiseGeneration(self.tag),
                Step::Mark => Job::MarkGeneration(self.tag),
            }));
        }
        // What an unreadable record names is unknown, so nothing is known to be unnamed.
        if !facts.knows_all_records || !facts.can_commit {
            return;
        }
        if facts.now >= self.next_round_at && self.queue.is_empty() {
            self.next_round_at = facts.now + ROUND_EVERY;
            // A restore's logs come before the records that name them, and a plan may run late.
            if facts.pinned != Some(Pinned::StoreAndJournal) {
                self.plan_logs(facts);
            }
            self.raise_watermarks(facts);
            self.queue.push_back(Job::Repair);
            self.plan_sweeps(facts);
            self.plan_listings(facts);
            self.forget_old_boots(facts);
        }
        self.review_scanned(facts);
        self.launch_jobs(facts);
    }

    /// For how long its tests of the checkpoint store have failed or hung, if that is long enough to matter.
    pub fn store_outage(&self, now: Duration) -> Option<Duration> {
        Some(now.saturating_sub(self.awaits_store_since?)).filter(|it| *it > DOUBT_STORE_AFTER)
    }

    pub fn try_store(&mut self, now: Duration) {
        self.try_store_after(TRY_STORE_EVERY, now);
    }

    /// Returns whether a trial begins.
    fn try_store_after(&mut self, pause: Duration, now: Duration) -> bool {
        let is_due = self.store_tried_at.is_none_or(|at| now >= at + pause)
            && !self.running.contains(&Job::TryStore);
        if is_due {
            self.store_tried_at = Some(now);
            self.running.push(Job::TryStore);
            self.decisions.push_back(Decision::Launch(Job::TryStore));
        }
        is_due
    }

    fn launch_jobs(&mut self, facts: &Facts) {
        while facts.knows_all_records
            && let Some(job) = self.next_job(facts)
        {
            // The next round plans again what is dropped here.
            let may_run = self.has_custody() || !job.deletes();
            let is_pinned = facts.pinned.is_some_and(|it| job.deletes_from(it));
            if may_run && !is_pinned && !self.running.contains(&job) {
                self.running.push(job.clone());
                self.decisions.push_back(Decision::Launch(job));
            }
        }
    }

    fn next_job(&mut self, facts: &Facts) -> Option<Job> {
        let Housekeeping { running, queue, custody, failed, .. } = self;
        if let Some(job) = failed.poll_retry(facts.now) {
            return Some(job);
        }
        let cleanups = running.iter().filter(|job| job.is_cleanup()).count();
        let of_round = queue.pop_front_if(|_| running.len() - cleanups < ROUND_JOBS_AT_ONCE);
        let may_clean_up =
            cleanups < CLEANUPS_AT_ONCE && custody.is_held() && facts.pinned.is_none();
        of_round.or_else(|| may_clean_up.then(|| self.next_cleanup(facts))?)
    }

    fn next_cleanup(&mut self, facts: &Facts) -> Option<Job> {
        loop {
            self.cleanups.first().filter(|(due, _)| *due <= facts.now)?;
            let (_, id) = self.cleanups.pop_first()?;
            self.collecting.remove(&id);
            // It is cleaned up again whenever a fork has stopped naming its layers.
            let list = keep::list(id, facts.fleet, facts.forks);
            match facts.fleet.program(id) {
                None if list.is_empty() => return Some(Job::Purge(id)),
                None => {
                    let layers = list.iter().flat_map(|it| &it.layers).copied().collect();
                    return Some(Job::Collect(
                        id,
                        Layers::AllBut { layers, segments: list.segments() },
                    ));
                }
                Some(it) if it.has_ended() && list.is_empty() => {
                    return Some(Job::Collect(id, Layers::All));
                }
                Some(it @ Program { saved: Some(saved), .. }) => {
                    let layers = match it.has_ended() && !it.keeps_history() {
                        true => list.layers_to_spare_after(saved.epoch),
                        false => list.layers_to_spare(),
                    };
                    let segments = list.segments();
                    let which = match saved.archive.next_serial() {
                        0 => Layers::Superseded(layers),
                        below => Layers::AndSegments { layers, segments, below },
                    };
                    return Some(Job::Collect(id, which));
                }
                _ => {}
            }
        }
    }

    fn plan_logs(&mut self, facts: &Facts) {
        let mut closed = BTreeMap::<Boot, Vec<Range<Position>>>::new();
        let owners = facts.fleet.executors().values().filter(|it| !it.owned().is_empty());
        let mut open = BTreeSet::from_iter(owners.map(|it| it.boot));
        let records = facts.fleet.with_old_spans().flat_map(Program::records);
        for span in records.flat_map(ProgramRecord::spans) {
            match span.to {
                Some(_) => closed.entry(span.log).or_default().push(span.range()),
                None => _ = open.insert(span.log),
            }
        }
        let mut orphans = Vec::new();
        for (&boot, log) in &self.logs {
            let mut keep = closed.remove(&boot).unwrap_or_default();
            match facts.membership.saved_boots().get(&boot) {
                None if facts.since(log.known_since) > ORPHAN_GRACE => orphans.push(boot),
                None => {}
                Some(saved) if saved.ended_at_ms.is_some() && open.contains(&boot) => {}
                Some(saved) if saved.ended_at_ms.is_some() && keep.is_empty() => {
                    self.queue.push_back(Job::DeleteLog(boot));
                }
                Some(saved) => {
                    if saved.ended_at_ms.is_none() {
                        // All that any open span holds or will hold, and the entry before it.
                        let watermark = Position(saved.watermarks.fallback.0.saturating_sub(1));
                        keep.push(watermark..Position(u64::MAX));
                    }
                    let keep = merged(keep);
                    if log.trimmed_to.as_ref() != Some(&keep) {
                        self.queue.push_back(Job::Trim(boot, keep));
                    }
                }
            }
        }
        orphans.retain(|boot| !facts.membership.boots().contains_key(boot));
        self.decisions.extend(orphans.into_iter().map(Decision::EndBoot));
    }

    /// A watermark is saved one round before the log is trimmed to it. A leader that must close a
    /// span without a report from its executor then does not name entries that may be gone.
    fn raise_watermarks(&mut self, facts: &Facts) {
        for (boot, executor) in
            facts.fleet.executors().iter().filter(|(_, it)| it.presence.is_responsive())
        {
            let mut watermarks = executor.vitals.watermarks;
            watermarks.fallback =
                watermarks.fallback.min(watermarks.latest).min(executor.vitals.durable);
            self.decisions.push_back(Decision::RaiseWatermarks(*boot, watermarks));
            if !executor.owned().is_empty() {
                self.decisions.push_back(Decision::RaiseMark(*boot, executor.vitals.durable));
            }
        }
    }

    fn plan_sweeps(&mut self, facts: &Facts) {
        if facts.now < self.next_sweep_at {
            return;
        }
        self.next_sweep_at = facts.now + SWEEP_EVERY;
        let ended = facts.membership.saved_boots().iter().filter(|(_, it)| {
            it.ended_at_ms.is_some() && !it.is_anchor && !facts.has_long_ended(it)
        });
        let sweeps: Vec<_> = ended.map(|(&boot, _)| Job::SweepLog(boot)).collect();
        self.queue.extend(sweeps);
    }

    fn plan_listings(&mut self, facts: &Facts) {
        for (due, every, job) in [
            (&mut self.next_listing_at, LIST_LOGS_EVERY, Job::ListLogs),
            (&mut self.next_scan_at, facts.fleet.listing_period(), Job::ScanStore),
        ] {
            if facts.now >= *due && (job != Job::ScanStore || self.scanned.is_empty()) {
                *due = facts.now + every;
                self.queue.push_back(job);
            }
        }
    }

    /// Each name's latest boot stays, since it is what shows the node as down.
    fn forget_old_boots(&mut self, facts: &Facts) {
        if !self.has_listed_logs {
            return;
        }
        let mut newest_first: Vec<_> = facts.membership.boots().iter().collect();
        newest_first.sort_by_key(|(_, it)| Reverse(it.ended_at_ms.unwrap_or(u64::MAX)));
        let (mut names, mut kept, mut old) = (BTreeMap::new(), 0, Vec::new());
        for (boot, record) in newest_first {
            // 1 for the latest boot of its name.
            let rank = record.hello.as_ref().map(|hello| {
                *names.entry(&hello.name).and_modify(|count| *count += 1).or_insert(1)
            });
            let is_in_use = self.logs.contains_key(boot)
                || facts.fleet.executors().contains_key(boot)
                || facts.anchors.all().contains_key(boot);
            if is_in_use || record.ended_at_ms.is_none() {
                continue;
            }
            let has_expired = match record.is_anchor {
                true => rank > Some(BOOTS_PER_ANCHOR_MAX),
                false => rank != Some(1) && facts.has_long_ended(record),
            };
            if has_expired || kept == ENDED_BOOTS_MAX {
                old.push(Job::ForgetLog(*boot));
            } else {
                kept += 1;
            }
        }
        self.queue.extend(old);
    }

    pub fn handle_job_done(&mut self, job: &Job, outcome: Result<Finding, String>, facts: &Facts) {
        self.running.retain(|running| running != job);
        self.failed.handle_done(facts.now, job, outcome.as_ref().err());
        let shows_store = match (job, &outcome) {
            (Job::TryStore, Ok(_)) => true,
            (Job::MarkGeneration(_), Ok(_))
            | (_, Ok(Finding::Raise(Raise { failure: None, .. }))) => {
                self.try_store_every.is_none()
            }
            _ => false,
        };
        if shows_store {
            self.awaits_store_since = None;
        }
        if let (Job::RaiseGeneration(_) | Job::MarkGeneration(_), Err(why)) = (job, &outcome) {
            return self.custody.handle_failure(facts.now, why.clone());
        }
        match (job, outcome.ok()) {
            (_, Some(Finding::Raise(raise))) => self.handle_raise(raise, facts.now),
            (Job::MarkGeneration(_), _) => self.custody.handle_mark(),
            (_, Some(Finding::Logs(logs))) => {
                let logs = BTreeSet::from_iter(logs);
                self.has_listed_logs = true;
                self.logs.retain(|boot, _| {
                    logs.contains(boot) || facts.fleet.executors().contains_key(boot)
                });
                logs.into_iter().for_each(|boot| self.know_log(boot, facts.now));
            }
            (_, Some(Finding::Objects(layers, modules))) => {
                self.decisions.push_back(Decision::ReviewModules(modules));
                self.scanned = layers;
                self.review_scanned(facts);
            }
            (_, Some(Finding::Degraded(count))) => self.degraded_ledgers = count,
            (Job::Trim(boot, keep), Some(_)) => {
                self.logs.entry(*boot).and_modify(|log| log.trimmed_to = Some(keep.clone()));
            }
            (Job::TryStore, Some(_)) => self.decisions.push_back(Decision::StoreWorks),
            (Job::DeleteLog(boot), Some(_)) => _ = self.logs.remove(boot),
            (Job::ForgetLog(boot), Some(_)) => {
                self.decisions.push_back(Decision::ForgetBoot(*boot));
            }
            (Job::ScanStore | Job::Collect(..) | Job::Purge(_), None) => {
                // The next scan finds whatever was left undone, so no queue of retries grows during
                // an outage.
                self.next_scan_at = self.next_scan_at.min(facts.now + PURGE_AGAIN_AFTER);
            }
            _ => {}
        }
        self.launch_jobs(facts);
    }

    fn handle_raise(&mut self, raise: Raise, now: Duration) {
        let (custody, had_custody) = (raise.custody, self.has_custody());
        if let Err(why) = self.custody.handle_raise(now, raise) {
            return self.decisions.push_back(Decision::Stop(why));
        }
        if had_custody != self.has_custody() {
            self.decisions.push_back(Decision::TellOfCustody);
        }
        if let Custody::Held { needed_from, was_store_behind } = custody {
            self.queue.retain(|job| !matches!(job, Job::DeleteGenerations(_)));
            self.queue.push_back(Job::DeleteGenerations(needed_from));
            if was_store_behind {
                self.decisions.push_back(Decision::SearchStore);
            }
        }
    }

    fn review_scanned(&mut self, facts: &Facts) {
        let mut spent = 0;
        while spent < SCANNED_PER_TICK
            && let Some((id, stored)) = self.scanned.pop_first()
        {
            spent += facts.fleet.weight_of(id);
            let needs_cleanup = match facts.fleet.program(id) {
                Some(_) => {
                    let list = keep::list(id, facts.fleet, facts.forks);
                    stored > list.layers_to_spare().len() + list.segments().len()
                }
                None => id < facts.fleet.next_id(),
            };
            if needs_cleanup {
                self.collect_soon(id, facts.now);
            }
        }
    }
}

pub fn merged(mut ranges: Vec<Range<Position>>) -> Vec<Range<Position>> {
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
