//! Keeps programs' [archives](crate::records::Archive): has their records copied out of the logs, and drops what
//! is too old, too large or lost.
//!
//! Nothing waits for any of this. Spans that cannot be copied are given up, and leave a gap.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::{Order, millis};
use driftwood_protocol::fork::Parent;
use driftwood_protocol::past::{COPY_TIMEOUT, Copied, Copying, EarlierRevision, Point};
use driftwood_protocol::refuge::OldCode;
use driftwood_protocol::rewind::Turns;
use driftwood_protocol::trace::Unread;
use driftwood_protocol::{Boot, History, KeyId, Lineage, Position, ProgramId, Spec};
use rand::Rng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Cluster;
use super::fleet::{Fitness, Program};
use super::names::Names;
use super::policies::recovery;
use crate::records::{Archive, Key, inherited, to_json};
use crate::view::{Problem, ProblemKind, Refusal, RefusalKind};

const REVIEWS_PER_TICK: usize = 256;
/// For how long spans may keep a part of a log, while no copy succeeds.
const GIVE_UP_AFTER: Duration = Duration::from_mins(15);
/// Reading a lost log would compete with the failovers from it.
const LOST_LOG_WAITS: Duration = Duration::from_secs(5);
/// A copy's executor is looked at this often, and a failed copy is tried again after this long, doubling.
const PAUSE: Duration = Duration::from_secs(1);
const DOUBLINGS_MAX: u32 = 5;
const FAILURES_TO_REPORT: u32 = 3;
/// The sweep goes on only while fewer segments than this are being written.
const RENEWALS_AT_ONCE: usize = 64;
/// A program's former specs share a record with its own, which must fit into one commit.
const FORMER_SPECS_BYTES_MAX: usize = 384 << 10;

#[derive(Default)]
pub struct Archiving {
    /// When each program that has a point is next reviewed.
    due_at: BTreeMap<ProgramId, Duration>,
    due: BTreeSet<(Duration, ProgramId)>,
    work: BTreeMap<ProgramId, Work>,
    /// The key that segments should be under.
    key: KeyId,
    /// A new leader and a new key have every program reviewed, in turn. This one is next.
    sweep: Option<ProgramId>,
    /// The forks that keep a history of which the journal has lost a part. They keep the rest where it is.
    hopeless: BTreeSet<ProgramId>,
    /// Until when each loss in the store is a problem, by the cluster's clock.
    losses: BTreeMap<ProgramId, u64>,
}

/// For a program that has a segment to be written.
#[derive(Default)]
struct Work {
    /// Who is writing it, and since when.
    under_way: Option<(Boot, Duration, Copying)>,
    failures: u32,
    /// Who has failed last, and why.
    failure: Option<(Boot, String)>,
    rests_until: Duration,
}

impl Archiving {
    pub fn with_losses(&self, now_ms: u64) -> impl Iterator<Item = &ProgramId> {
        self.losses.iter().filter(move |it| now_ms < *it.1).map(|it| it.0)
    }

    fn note_losses(&mut self, id: ProgramId, until_ms: Option<u64>) {
        self.losses.remove(&id);
        self.losses.extend(until_ms.map(|it| (id, it)));
    }

    fn review_at(&mut self, id: ProgramId, at: Option<Duration>) {
        self.due_at.remove(&id).inspect(|before| _ = self.due.remove(&(*before, id)));
        self.due_at.extend(at.map(|at| (id, at)));
        self.due.extend(at.map(|at| (at, id)));
    }
}

/// What the rest of the leader tells it.
impl Cluster {
    /// A record has been found, perhaps by a follower. A leader comes to it in its sweep.
    pub(super) fn add_archive(&mut self, program: &Program) {
        let (id, archive) = (program.id(), &program.record.archive);
        archive.modules().iter().for_each(|it| self.apps.keep_module(it));
        self.archiving.note_losses(id, archive.problem_until_ms());
        if program.record.keeps_past() {
            let mut inherited = program.record.kept_parents().flat_map(Parent::all_spans);
            let is_urgent = archive.uncopied_since_ms().is_some() || inherited.next().is_some();
            self.archiving.review_at(id, Some(if is_urgent { self.now } else { Duration::MAX }));
            self.archiving.sweep = self.archiving.sweep.min(Some(id)).or(Some(id));
        }
    }

    /// Undoes that.
    pub(super) fn unload_archive(&mut self, program: &Program) {
        program.record.archive.modules().iter().for_each(|it| self.apps.stop_keeping(it));
        self.archiving.review_at(program.id(), None);
        self.archiving.note_losses(program.id(), None);
    }

    /// A checkpoint has `displaced` the latest lineage. No later record lies before `from`, and none of the
    /// lineage's own before the `watermark`.
    pub(super) fn archive_displaced(
        &mut self,
        id: ProgramId,
        mut displaced: Lineage,
        (from, watermark): (Position, Position),
    ) {
        let Some(Program { record, .. }) = self.fleet.program(id) else { return };
        let checkpoint = &record.history.latest.checkpoint;
        let is_own = checkpoint.layers.last().is_some_and(|top| top.epoch == record.epoch);
        if let Some(mut open) = displaced.spans.pop_if(|it| it.to.is_none()).filter(|_| is_own) {
            // A checkpoint can fall between two chunks of one entry.
            (open.from, open.to) = (open.from.max(watermark.min(from)), Some(from.next()));
            displaced.spans.push(open);
        }
        let ends_awake = displaced.parent.is_some() && record.history.turn_began_after.is_some();
        self.archive(id, displaced, Some(checkpoint.chunks));
        if ends_awake {
            self.change_archive(id, |it, _| it.handle_awake_end());
        }
    }

    /// The program has no owner, and its history and its spec are about to be replaced or dropped. A rewind says
    /// which turns it has `skipped`.
    pub(super) fn close_history(&mut self, id: ProgramId, skipped: Option<Turns>) {
        let Some(program) = self.fleet.program(id) else { return };
        self.archive(id, program.record.history.latest.clone(), None);
        self.change_archive(id, |it, _| {
            skipped.into_iter().for_each(|turns| it.handle_rewind(turns))
        });
        self.review_archive_soon(id);
    }

    /// No way back is given up to make room, and a rollback is never refused.
    pub(super) fn check_room_for_way_back(
        &self,
        program: &Program,
        is_rollouts: bool,
    ) -> Result<(), Refusal> {
        let is_rollback = is_rollouts && self.rolled_back(program, &program.spec).is_some();
        if is_rollback || program.record.archive.has_room_for_hand_over() {
            return Ok(());
        }
        let why = format!(
            "cannot upgrade `{}`: the ways back from its last upgrades take all the room that they may",
            program.spec.name
        );
        Err(RefusalKind::Conflict
            .because(why)
            .help("each is kept for a day; a rollback is still possible"))
    }

    /// Follows that, if the program is about to get new code.
    pub(super) fn keep_way_back(&mut self, id: ProgramId, old_code: Option<OldCode>) {
        let Some(Program { spec, record, .. }) = self.fleet.program(id) else { return };
        let (last, now_ms) =
            (self.closed_point(spec, record.history.latest.clone()), self.clock_ms());
        self.change_archive(id, |it, _| it.keep_hand_over(last, old_code, now_ms));
    }

    /// The program has ended, and its history is about to be dropped.
    pub(super) fn archive_end(&mut self, id: ProgramId) {
        self.close_history(id, None);
        let program = self.fleet.program(id).filter(|it| it.record.has_exited_with_way_back());
        let Some(Program { spec, record, .. }) = program else { return };
        let (last, now_ms) =
            (self.closed_point(spec, record.history.latest.clone()), self.clock_ms());
        self.change_archive(id, |it, _| it.keep_end(last, now_ms));
    }

    /// The program, which has no owner, had the `old` limits and rules until now. Its lineage goes on.
    pub(super) fn note_new_limits(&mut self, old: &Spec) {
        let (uid, revision) = (old.uid.clone(), self.apps.revision_of(old));
        let earlier = EarlierRevision { uid, until_ms: self.now_ms(), revision };
        if old.history.is_some() {
            self.change_archive(old.id, |it, _| it.handle_new_limits(earlier));
        }
    }

    /// Its spec has changed, or what recovery keeps of it.
    pub(super) fn review_archive_soon(&mut self, id: ProgramId) {
        if self.archiving.due_at.contains_key(&id) || self.archiving.work.contains_key(&id) {
            self.archiving.review_at(id, Some(self.now));
        }
    }

    pub(super) fn handle_records_copied(
        &mut self,
        id: ProgramId,
        ticket: u64,
        outcome: Result<Copied, Unread>,
    ) {
        let Some(work) = self.archiving.work.get_mut(&id) else { return };
        let Some((executor, _, order)) = work.under_way.take_if(|it| it.2.ticket == ticket) else {
            return;
        };
        match outcome {
            Ok(copied) => {
                let (key, now_ms) = (self.archiving.key, millis(self.settings.clock(self.now)));
                let is_key_old = copied.segment.as_ref().is_some_and(|it| it.key_id < key);
                (work.failures, work.failure) = (0, None);
                work.rests_until = if is_key_old { self.now + PAUSE } else { self.now };
                if order.inherited_from.is_some() {
                    self.change_kept_history(id, |it| {
                        inherited::handle_copied(it, &order, &copied, key)
                    });
                }
                self.change_archive(id, |it, _| it.handle_copied(&order, copied, key, now_ms));
            }
            Err(why) => {
                work.handle_failure(executor, why.to_string(), self.now);
                if matches!(why, Unread::Lost(_)) && work.failures >= FAILURES_TO_REPORT {
                    self.give_up_copying(id, &order);
                }
            }
        }
        self.review_archive(id);
    }

    /// The program is being removed.
    pub(super) fn drop_past(&mut self, id: ProgramId) {
        self.change_archive(id, |it, _| it.clear());
        self.remove_left_forks(id);
    }

    /// The same as the next for the pasts in its history, if that is only kept.
    pub(super) fn change_kept_history(&mut self, id: ProgramId, change: impl FnMut(&mut Parent)) {
        if self.fleet.program(id).is_some_and(|it| it.record.is_only_kept()) {
            self.fleet.change(id, |it| it.record.kept_history_mut().for_each(change));
            self.unsaved.routinely(Key::Program(id));
            self.archiving.review_at(id, Some(self.now));
        }
    }

    /// Every change to an archive goes through here. Returns whether it was one, and otherwise costs no commit.
    pub(super) fn change_archive(
        &mut self,
        id: ProgramId,
        change: impl FnOnce(&mut Archive, &Program),
    ) -> bool {
        let Some(program) = self.fleet.program(id) else { return false };
        let (old, mut new) = (&program.record.archive, program.record.archive.clone());
        change(&mut new, program);
        if new == *old {
            return false;
        }
        self.archiving.note_losses(id, new.problem_until_ms());
        let (before, after) = (old.modules(), new.modules());
        let [gained, lost] = [(&after, &before), (&before, &after)]
            .map(|(these, but)| Vec::from_iter(these.difference(but).copied().cloned()));
        tracing::debug!(program = %id, archive = ?new);
        self.fleet.change(id, |it| {
            it.record.archive = new;
            it.drop_copied_specs();
        });
        self.unsaved.routinely(Key::Program(id));
        self.archiving.review_at(id, Some(self.now));
        gained.iter().for_each(|it| self.apps.keep_module(it));
        for module in &lost {
            self.unused_modules.handle_release(module, Key::Program(id));
            self.apps.stop_keeping(module);
            if !self.apps.modules().contains_key(module) {
                self.send_modules();
            }
        }
        true
    }

    pub(super) fn archive_problems(&self) -> Vec<Problem> {
        let failing = self.archiving.work.iter().filter(|it| it.1.failures >= FAILURES_TO_REPORT);
        let why = failing.clone().find_map(|(_, work)| work.failure.as_ref());
        let names =
            Names::from_iter(self.fleet.each(failing.map(|it| it.0)).map(|it| &it.spec.name));
        let failures = ProblemKind::History.of(names.list().zip(why).map(|(names, (_, why))| {
            format!("the history of {names} is not being kept, and may get a gap: {why}")
        }));
        [failures, self.lost_history_problems()].concat()
    }
}

/// Its own steps.
impl Cluster {
    pub(super) fn tick_archiving(&mut self) {
        if self.settings.restoring().is_some() || self.metadata_outage().is_some() {
            return;
        }
        if let Some(key) =
            self.keys.saved().map(|it| it.current).filter(|it| *it != self.archiving.key)
        {
            (self.archiving.key, self.archiving.sweep) = (key, Some(ProgramId::default()));
        }
        if !self.archiving.due_at.is_empty() {
            self.settings.save_clock(self.now, &mut self.unsaved);
        }
        let mut spent = 0;
        while spent < REVIEWS_PER_TICK
            && let Some((id, weight)) = self.next_to_review()
        {
            self.review_archive(id);
            spent += weight;
        }
    }

    pub(super) fn clock_ms(&self) -> u64 {
        millis(self.settings.clock(self.now))
    }

    /// With as how many it counts. Only the sweep can be slowed down for long histories.
    fn next_to_review(&mut self) -> Option<(ProgramId, usize)> {
        let Archiving { due, due_at, work, sweep: cursor, .. } = &mut self.archiving;
        if let Some(&(_, id)) = due.first().filter(|it| it.0 <= self.now) {
            return Some((id, 1));
        }
        let from = cursor.filter(|_| work.len() < RENEWALS_AT_ONCE)?;
        let id = due_at.range(from..).next().map(|it| *it.0);
        *cursor = id.map(|it| ProgramId(it.0 + 1));
        id.map(|it| (it, self.fleet.weight_of(it)))
    }

    fn archive(&mut self, id: ProgramId, lineage: Lineage, end: Option<u64>) {
        let now_ms = self.clock_ms();
        let Some(Program { spec, .. }) = self.fleet.program(id) else { return };
        let point = Point { end, ..self.closed_point(spec, lineage) };
        let retention = spec.history;
        self.change_archive(id, |it, _| {
            retention.into_iter().for_each(|to| it.extend(point.clone(), to, now_ms))
        });
    }

    pub(super) fn closed_point(&self, spec: &Spec, lineage: Lineage) -> Point {
        let Lineage { checkpoint, mut spans, parent, .. } = lineage;
        spans.retain(|it| it.to.is_some() && !it.range().is_empty());
        Point {
            lineage: Lineage { checkpoint, spans, parent, ..Lineage::default() },
            ..self.point_of(spec)
        }
    }

    fn review_archive(&mut self, id: ProgramId) {
        let (now_ms, has_damage) = (self.clock_ms(), self.forget_lost_points(id));
        let awaits_commit = self.have_ways_back_read(id);
        self.change_archive(id, |it, of| {
            let nothing = History::default();
            let recovery = if of.keeps_history() { &of.record.history } else { &nothing };
            if !of.record.is_left() {
                it.forget_inherited();
            }
            it.trim(of.spec.history, recovery, now_ms);
            it.forget_losses(of.record.segments(id), now_ms);
        });
        let since_ms = self.fleet.program(id).and_then(|it| it.record.archive.uncopied_since_ms());
        let waited = since_ms.map(|it| Duration::from_millis(now_ms.saturating_sub(it)));
        let overdue_ms = now_ms.saturating_sub(millis(GIVE_UP_AFTER));
        // A new leader tries for itself first.
        if self.archiving.work.get(&id).is_some_and(|it| it.failures > 0)
            && self.change_archive(id, |it, _| it.give_up_older_than(overdue_ms))
        {
            self.tell_of_gap(id);
        }
        let program = self.fleet.program(id).filter(|it| it.record.keeps_past());
        let expires_ms =
            program.map(|it| it.record.archive.expires_ms(it.spec.history).unwrap_or(u64::MAX));
        let mut wait = expires_ms.map(|it| Duration::from_millis(it.saturating_sub(now_ms)));
        wait = wait.min(Some(if has_damage || awaits_commit { PAUSE } else { Duration::MAX }));
        match program.and_then(|it| self.next_copy(it)) {
            Some(order) => {
                self.advance_copy(Copying { program: id, ..order }, waited);
                wait = wait.min(Some(PAUSE));
            }
            None => _ = self.archiving.work.remove(&id),
        }
        if wait.is_none() {
            self.archiving.hopeless.remove(&id);
        }
        self.archiving.review_at(id, wait.map(|it| self.now.saturating_add(it)));
    }

    fn next_copy(&self, Program { spec, record, .. }: &Program) -> Option<Copying> {
        let Archiving { key, hopeless, .. } = &self.archiving;
        record.archive.next_copy(*key).or_else(|| {
            let mut parents = record.kept_parents().filter(|_| !hopeless.contains(&spec.id));
            let order = parents.find_map(|it| inherited::next_copy(it, *key))?;
            Some(Copying { serial: record.archive.next_serial(), ..order })
        })
    }

    fn advance_copy(&mut self, mut order: Copying, waited: Option<Duration>) {
        let is_up = |it: Boot| self.fleet.executor(it).is_some_and(|it| it.eviction.is_none());
        let work = self.archiving.work.entry(order.program).or_default();
        let is_lost = |it: &mut (Boot, Duration, _)| !is_up(it.0) || self.now > it.1 + COPY_TIMEOUT;
        if let Some((executor, ..)) = work.under_way.take_if(is_lost) {
            work.handle_failure(executor, "no executor has answered in time".into(), self.now);
        }
        let has_lost_log = order.spans.first().is_some_and(|it| !is_up(it.log));
        if work.under_way.is_some()
            || self.now < work.rests_until
            || has_lost_log && waited.is_some_and(|it| it < LOST_LOG_WAITS)
        {
            return;
        }
        let avoid = work.failure.as_ref().map(|it| it.0);
        let Some(program) = self.fleet.program(order.program) else { return };
        let of_log = order.spans.first().and_then(|it| self.copier_of(it.log, avoid));
        let executor =
            of_log.or_else(|| self.place(&recovery::reader(program, avoid)).ok().or(avoid));
        let Some(executor) = executor.filter(|it| self.is_responsive(*it)) else { return };
        if order.inherited_from.is_none() {
            order.spec = self.specs_of(program).find(|it| it.uid == order.uid);
        }
        order.ticket = self.leader.rng.random();
        let work = self.archiving.work.entry(order.program).or_default();
        work.under_way = Some((executor, self.now, order.clone()));
        self.order(executor, Order::CopyRecords(order.into()));
    }

    /// Its writer has its records in memory. Any other executor must read the log, so all its programs go to the same.
    fn copier_of(&self, log: Boot, avoid: Option<Boot>) -> Option<Boot> {
        if Some(log) != avoid && self.is_responsive(log) {
            return Some(log);
        }
        let others = self.fleet.executors().values().filter(|it| Some(it.boot) != avoid);
        let able = others.filter(|it| it.fitness() <= Fitness::Cordoned).map(|it| it.boot);
        able.min_by_key(|it| xxh3_64_with_seed(&it.0.to_le_bytes(), log.0))
    }

    /// An answer may have been lost with its last connection.
    pub(super) fn ask_again_for_copies(&mut self, executor: Boot) {
        for work in self.archiving.work.values_mut() {
            work.under_way.take_if(|it| it.0 == executor);
        }
    }

    /// The journal has lost what the `order` wanted.
    fn give_up_copying(&mut self, id: ProgramId, order: &Copying) {
        if self.change_archive(id, |it, _| it.give_up(order)) {
            self.tell_of_gap(id);
        } else {
            self.archiving.hopeless.insert(id);
        }
    }

    fn tell_of_gap(&mut self, id: ProgramId) {
        let Some(work) = self.archiving.work.get_mut(&id) else { return };
        let why = work.failure.take().map(|it| it.1).unwrap_or_default();
        work.failures = 0;
        self.record_event_of(id, format!("has a gap in its history: {why}"));
    }
}

impl Program {
    /// It has been given another spec. Only a segment will have the `old` one, and the leader may die before that.
    pub(super) fn keep_former_spec(&mut self, old: &Arc<Spec>) {
        if old.uid != self.spec.uid && self.record.archive.awaits_copy_of(&old.uid) {
            self.former_specs.push(old.clone());
        }
        while to_json(&self.former_specs).len() > FORMER_SPECS_BYTES_MAX {
            self.former_specs.remove(0);
        }
    }

    fn drop_copied_specs(&mut self) {
        let count = self.former_specs.len();
        self.former_specs.retain(|it| self.record.archive.awaits_copy_of(&it.uid));
        self.is_spec_dirty |= self.former_specs.len() < count;
    }
}

impl Work {
    fn handle_failure(&mut self, executor: Boot, why: String, now: Duration) {
        self.rests_until = now + PAUSE * (1 << self.failures.min(DOUBLINGS_MAX));
        (self.failures, self.failure) = (self.failures.saturating_add(1), Some((executor, why)));
    }
}
