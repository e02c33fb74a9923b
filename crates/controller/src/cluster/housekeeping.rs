//! Deletes what no history names: parts of logs, whole logs, layers and machine code.
//!
//! The stores cannot fence a deposed leader, so a chore must be harmless however late it runs.
//! Each therefore rests on something *saved* that no later leader can undo: a boot's end, a floor,
//! a newer checkpoint, an id that is never used again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::control::Role;
use driftwood_protocol::{Boot, ModuleHash, Position, ProgramId};

use super::chores::{Chore, Finding, Layers};
use super::{Cluster, Output};
use crate::records::{Key, ProgramRecord};

/// Most of a round's chores go to the metadata store, where a seal may have to wait behind them.
const ROUND_CHORES_AT_ONCE: usize = 16;
/// Tidying a program takes two calls to the checkpoint store, and 40,000 busy ones need it about a
/// thousand times a second.
const TIDYINGS_AT_ONCE: usize = 128;
const ROUND_EVERY: Duration = Duration::from_secs(5);
const LIST_LOGS_EVERY: Duration = Duration::from_secs(30);
const SURVEY_EVERY: Duration = Duration::from_secs(300);
const TRY_STORE_EVERY: Duration = Duration::from_secs(1);
/// How long an executor may take from creating its log to joining.
const ORPHAN_GRACE: Duration = Duration::from_secs(120);
/// Lets one look at a program do for several of its checkpoints.
const COLLECT_DELAY: Duration = Duration::from_secs(5);
const PURGE_AGAIN_AFTER: Duration = Duration::from_secs(30);
const MODULE_GRACE: Duration = Duration::from_secs(900);
/// How long after its end a boot is still cleaned up after.
const ZOMBIES_LAST: Duration = Duration::from_secs(86_400);
const ENDED_BOOTS_MAX: usize = 2_000;

pub struct Housekeeping {
    next_round_at: Duration,
    next_listing_at: Duration,
    next_survey_at: Duration,
    next_store_trial_at: Duration,
    logs: BTreeMap<Boot, Log>,
    /// Programs whose objects need a look, by when.
    untidy: BTreeSet<(Duration, ProgramId)>,
    /// Who is in `untidy` because of layers. One look does for any number of them.
    littering: BTreeSet<ProgramId>,
    /// When each module that may be unused was last wanted.
    modules: BTreeMap<ModuleHash, Duration>,
    /// What is left of this round.
    queue: VecDeque<Chore>,
    running: Vec<Chore>,
    pub degraded_ledgers: usize,
}

struct Log {
    known_since: Duration,
    trimmed_to: Option<Vec<Range<Position>>>,
}

impl Housekeeping {
    pub fn new(now: Duration) -> Self {
        Self {
            next_round_at: now + ROUND_EVERY,
            next_listing_at: now,
            next_survey_at: now,
            next_store_trial_at: now,
            logs: BTreeMap::new(),
            untidy: BTreeSet::new(),
            littering: BTreeSet::new(),
            modules: BTreeMap::new(),
            queue: VecDeque::new(),
            running: Vec::new(),
            degraded_ledgers: 0,
        }
    }

    pub fn know_log(&mut self, boot: Boot, now: Duration) {
        self.logs.entry(boot).or_insert(Log { known_since: now, trimmed_to: None });
    }

    pub fn touch_module(&mut self, module: &ModuleHash, now: Duration) {
        self.modules.insert(module.clone(), now);
    }

    pub fn collect_soon(&mut self, id: ProgramId, now: Duration) {
        if self.littering.insert(id) {
            self.untidy.insert((now + COLLECT_DELAY, id));
        }
    }

    pub fn is_deleting(&self, module: &ModuleHash) -> bool {
        let mut chores = self.running.iter().chain(&self.queue);
        chores.any(|chore| matches!(chore, Chore::DeleteMachineCode(doomed) if doomed == module))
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

    /// Twice, because a zombie may be in the middle of an upload. Surveys catch still later ones.
    pub(super) fn purge_soon(&mut self, id: ProgramId) {
        self.housekeeping.untidy.extend([(self.now, id), (self.now + PURGE_AGAIN_AFTER, id)]);
    }

    pub(super) fn keep_house(&mut self) {
        // What an unreadable record names is unknown, so nothing is known to be unnamed.
        if !self.unreadable.is_empty() || self.metadata_outage().is_some() {
            return;
        }
        if self.now >= self.housekeeping.next_round_at && self.housekeeping.queue.is_empty() {
            self.housekeeping.next_round_at = self.now + ROUND_EVERY;
            self.plan_logs();
            self.raise_watermarks();
            self.housekeeping.queue.push_back(Chore::Repair);
            self.plan_sweeps();
            self.plan_listings();
            self.plan_modules();
            self.forget_old_boots();
        }
        self.launch_chores();
    }

    /// In a quiet cluster, no checkpoint would show that the store is up.
    pub(super) fn try_store(&mut self) {
        let house = &mut self.housekeeping;
        if self.now >= house.next_store_trial_at && !house.running.contains(&Chore::TryStore) {
            house.next_store_trial_at = self.now + TRY_STORE_EVERY;
            house.running.push(Chore::TryStore);
            self.outputs.push_back(Output::Chore(Chore::TryStore));
        }
    }

    fn launch_chores(&mut self) {
        while let Some(chore) = self.next_chore() {
            if !self.housekeeping.running.contains(&chore) {
                self.housekeeping.running.push(chore.clone());
                self.outputs.push_back(Output::Chore(chore));
            }
        }
    }

    fn next_chore(&mut self) -> Option<Chore> {
        let Housekeeping { running, queue, .. } = &mut self.housekeeping;
        let tidyings = running.iter().filter(|chore| chore.is_tidying()).count();
        let of_round = queue.pop_front_if(|_| running.len() - tidyings < ROUND_CHORES_AT_ONCE);
        of_round.or_else(|| (tidyings < TIDYINGS_AT_ONCE).then(|| self.next_tidying())?)
    }

    fn next_tidying(&mut self) -> Option<Chore> {
        loop {
            self.housekeeping.untidy.first().filter(|(due, _)| *due <= self.now)?;
            let (_, id) = self.housekeeping.untidy.pop_first()?;
            self.housekeeping.littering.remove(&id);
            let Some(program) = self.programs.get(&id) else { return Some(Chore::Purge(id)) };
            if program.has_ended() && !program.needs_module() {
                return Some(Chore::Collect(id, Layers::All));
            }
            if let Some(saved) = &program.saved {
                let named = saved.history.layers().copied().collect();
                return Some(Chore::Collect(id, Layers::Superseded(named)));
            }
        }
    }

    fn plan_logs(&mut self) {
        let mut closed = BTreeMap::<Boot, Vec<Range<Position>>>::new();
        let mut open = BTreeSet::new();
        let records = self.programs.values().flat_map(|it| it.saved.iter().chain([&it.record]));
        for span in records.flat_map(|record| record.history.spans()) {
            match span.to {
                Some(_) => closed.entry(span.log).or_default().push(span.range()),
                None => _ = open.insert(span.log),
            }
        }
        let mut orphans = Vec::new();
        for (&boot, log) in &self.housekeeping.logs {
            let mut keep = closed.remove(&boot).unwrap_or_default();
            match self.saved_boots.get(&boot) {
                None if self.since(log.known_since) > ORPHAN_GRACE => orphans.push(boot),
                None => {}
                Some(saved) if saved.ended_at_ms.is_some() && open.contains(&boot) => {}
                Some(saved) if saved.ended_at_ms.is_some() && keep.is_empty() => {
                    self.housekeeping.queue.push_back(Chore::DeleteLog(boot));
                }
                Some(saved) => {
                    if saved.ended_at_ms.is_none() {
                        // All that any open span holds or will hold, and the entry before it.
                        let floor = Position(saved.watermarks.fallback.0.saturating_sub(1));
                        keep.push(floor..Position(u64::MAX));
                    }
                    let keep = merged(keep);
                    if log.trimmed_to.as_ref() != Some(&keep) {
                        self.housekeeping.queue.push_back(Chore::Trim(boot, keep));
                    }
                }
            }
        }
        orphans.retain(|boot| !self.boots.contains_key(boot));
        orphans.into_iter().for_each(|boot| self.end_boot(boot));
    }

    /// A floor is saved one round before it is trimmed to. A leader that must close a span without
    /// having heard its executor then knows not to name what may be gone.
    fn raise_watermarks(&mut self) {
        for (boot, executor) in self.executors.iter().filter(|(_, it)| it.presence.is_speaking()) {
            let Some(record) = self.boots.get_mut(boot) else { continue };
            let mut watermarks = executor.vitals.watermarks;
            watermarks.fallback =
                watermarks.fallback.min(watermarks.latest).min(executor.vitals.durable);
            if watermarks.fallback > record.watermarks.fallback {
                record.watermarks = watermarks;
                self.unsaved.routinely(Key::Boot(*boot));
            }
        }
    }

    /// Sweeps go with surveys.
    fn plan_sweeps(&mut self) {
        if self.now < self.housekeeping.next_survey_at {
            return;
        }
        let is_recent = |at_ms| self.now < Duration::from_millis(at_ms) + ZOMBIES_LAST;
        let ended = self.saved_boots.iter().filter(|(_, it)| {
            let had_log = it.hello.as_ref().is_none_or(|hello| hello.role == Role::Executor);
            had_log && it.ended_at_ms.is_some_and(is_recent)
        });
        self.housekeeping.queue.extend(ended.map(|(&boot, _)| Chore::SweepLog(boot)));
    }

    fn plan_listings(&mut self) {
        let house = &mut self.housekeeping;
        for (due, every, chore) in [
            (&mut house.next_listing_at, LIST_LOGS_EVERY, Chore::ListLogs),
            (&mut house.next_survey_at, SURVEY_EVERY, Chore::Survey),
        ] {
            if self.now >= *due {
                *due = self.now + every;
                house.queue.push_back(chore);
            }
        }
    }

    fn plan_modules(&mut self) {
        let Housekeeping { modules, queue, .. } = &mut self.housekeeping;
        modules.retain(|module, wanted_at| {
            let is_unused = !self.module_users.contains_key(module);
            let is_stale = self.now > *wanted_at + MODULE_GRACE;
            if is_unused && is_stale {
                queue.push_back(Chore::DeleteMachineCode(module.clone()));
            }
            is_unused && !is_stale
        });
    }

    fn forget_old_boots(&mut self) {
        let gone = self.boots.iter().filter(|(boot, _)| {
            !self.housekeeping.logs.contains_key(boot)
                && !self.executors.contains_key(boot)
                && !self.anchors.contains_key(boot)
        });
        let mut ended: Vec<_> =
            gone.filter_map(|(&boot, it)| Some((it.ended_at_ms?, boot))).collect();
        ended.sort_unstable();
        for &(_, boot) in ended.iter().rev().skip(ENDED_BOOTS_MAX) {
            self.boots.remove(&boot);
            self.unsaved.routinely(Key::Boot(boot));
        }
    }

    pub(super) fn handle_chore_done(&mut self, chore: &Chore, finding: Option<Finding>) {
        let house = &mut self.housekeeping;
        house.running.retain(|running| running != chore);
        match (chore, finding) {
            (_, Some(Finding::Logs(logs))) => {
                let logs = BTreeSet::from_iter(logs);
                house
                    .logs
                    .retain(|boot, _| logs.contains(boot) || self.executors.contains_key(boot));
                logs.into_iter().for_each(|boot| house.know_log(boot, self.now));
            }
            (_, Some(Finding::Objects(layers, modules))) => self.handle_survey(layers, modules),
            (_, Some(Finding::Degraded(count))) => house.degraded_ledgers = count,
            (Chore::Trim(boot, keep), Some(_)) => {
                house.logs.entry(*boot).and_modify(|log| log.trimmed_to = Some(keep.clone()));
            }
            (Chore::TryStore, Some(_)) => self.detector.store_written_at = self.now,
            (Chore::DeleteLog(boot), Some(_)) => _ = house.logs.remove(boot),
            (Chore::Survey | Chore::Collect(..) | Chore::Purge(_), None) => {
                // A survey finds whatever was left undone, without a queue that grows in an outage.
                house.next_survey_at = house.next_survey_at.min(self.now + PURGE_AGAIN_AFTER);
            }
            _ => {}
        }
        self.launch_chores();
    }

    fn handle_survey(&mut self, layers: BTreeMap<ProgramId, usize>, modules: BTreeSet<ModuleHash>) {
        for (id, stored) in layers {
            let is_untidy = match self.programs.get(&id) {
                Some(it) => stored > it.record.history.layers().collect::<BTreeSet<_>>().len(),
                None => id < self.next_id,
            };
            if is_untidy {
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
