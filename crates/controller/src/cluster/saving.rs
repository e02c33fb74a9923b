//! Gathers changed records into commits, and acts on them once they are saved.
//!
//! One commit is in flight at a time. Checkpoints' pointers travel in small commits of their own,
//! and only when nothing is urgent, so a failover waits for at most one of those.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use driftwood_metadata::MAX_COMMIT_BYTES;
use driftwood_protocol::audit::Subject;
use driftwood_protocol::control::{Access, Order};
use driftwood_protocol::link::Retirement;
use driftwood_protocol::timeouts::{FOLLOWER_CONTACT_MAX, LEASE_CONFIRM_EVERY, LEASE_RENEW_EVERY};
use driftwood_protocol::{Boot, Epoch, FormatLevel, KeyRing, ProgramId};

use super::names::Names;
use super::{Cluster, Output};
use crate::records::{AppRecord, BootRecord, Key, ProgramRecord, Write, encode, spec_path};
use crate::view::Refusal;
use crate::view::RefusalKind::Unavailable;

/// Leaves room for the lease.
const COMMIT_BYTES_MAX: usize = MAX_COMMIT_BYTES - (16 << 10);
/// A commit takes no further record once it has so many bytes.
const URGENT_BYTES: usize = MAX_COMMIT_BYTES / 2;
const ROUTINE_BYTES: usize = 64 << 10;
/// A commit costs the metadata nodes about the same whether it has one record or twenty.
const ROUTINE_EVERY: Duration = Duration::from_millis(500);
/// With the longest key.
const WRITE_OVERHEAD_BYTES: usize = 544;
const UNAVAILABLE_AFTER: Duration = Duration::from_secs(2);

pub struct Unsaved {
    urgent: BTreeSet<Key>,
    routine: BTreeSet<Key>,
    /// The order of `routine`. It may also hold keys that were saved urgently since.
    routine_order: VecDeque<Key>,
    /// Routine keys wait their turn, so that they come in batches.
    routine_is_due: bool,
    routine_turn_at: Duration,
    /// Records that no commit has room for. Each is tried again when it next changes.
    oversized: BTreeSet<Key>,
    lease_is_due: bool,
    in_flight: Option<Vec<(Key, Copy)>>,
    last_begun_at: Duration,
    /// When the last commit that succeeded began.
    pub committed_at: Duration,
    /// How many commits have begun, and how many a command is waiting for.
    begun: u64,
    awaited: u64,
}

/// What was written, for the records whose saved form matters.
enum Copy {
    Format(FormatLevel),
    Keys(KeyRing),
    Boot(Boot, Option<BootRecord>),
    /// The record is the program's `saving`, and there is none if it is being deleted.
    Program(ProgramId),
    Access(ProgramId, Option<Access>),
    Unneeded,
}

impl Unsaved {
    pub fn new(now: Duration) -> Self {
        Self {
            urgent: BTreeSet::new(),
            routine: BTreeSet::new(),
            routine_order: VecDeque::new(),
            routine_is_due: false,
            routine_turn_at: now,
            oversized: BTreeSet::new(),
            lease_is_due: false,
            in_flight: None,
            last_begun_at: now,
            committed_at: now,
            begun: 0,
            awaited: 0,
        }
    }

    pub fn urgently(&mut self, key: Key) {
        self.routine.remove(&key);
        self.urgent.insert(key);
    }

    pub fn routinely(&mut self, key: Key) {
        if !self.urgent.contains(&key) && self.routine.insert(key.clone()) {
            self.routine_order.push_back(key);
        }
    }

    pub fn tick(&mut self, now: Duration, renew_every: Duration) {
        if now >= self.routine_turn_at && !self.routine_order.is_empty() {
            (self.routine_is_due, self.routine_turn_at) = (true, now + ROUTINE_EVERY);
        }
        self.lease_is_due = now >= self.last_begun_at + renew_every;
    }

    pub fn contains(&self, key: &Key) -> bool {
        self.urgent.contains(key)
            || self.routine.contains(key)
            || self.oversized.contains(key)
            || self.in_flight.iter().flatten().any(|(flying, _)| flying == key)
    }

    /// Asks for a commit that has not begun yet, and returns its number. If that one succeeds, no
    /// other controller had taken over by now.
    pub fn confirm_leadership(&mut self) -> u64 {
        self.awaited = self.begun + 1;
        self.awaited
    }

    pub fn has_committed(&self, number: u64) -> bool {
        self.begun - u64::from(self.in_flight.is_some()) >= number
    }

    fn pop_routine(&mut self) -> Option<Key> {
        let key = std::iter::from_fn(|| self.routine_order.pop_front())
            .find(|key| self.routine.remove(key));
        self.routine_is_due = !self.routine_order.is_empty();
        key
    }
}

impl Cluster {
    /// For how long the metadata store has failed to answer, if that is long enough to be an
    /// outage.
    pub(super) fn metadata_outage(&self) -> Option<Duration> {
        let waited = self.since(self.unsaved.last_begun_at);
        (self.unsaved.in_flight.is_some() && waited > UNAVAILABLE_AFTER).then_some(waited)
    }

    /// Asks for a commit, and returns its number for [`Self::confirmation`].
    pub fn confirm_leadership(&mut self) -> u64 {
        self.unsaved.confirm_leadership()
    }

    /// Whether we still led when that commit was asked for, unless it is too early to tell.
    pub fn confirmation(&self, commit: u64) -> Option<Result<(), Refusal>> {
        match self.unsaved.has_committed(commit) {
            true => Some(Ok(())),
            false => self.check_metadata().err().map(Err),
        }
    }

    pub(super) fn check_metadata(&self) -> Result<(), Refusal> {
        self.metadata_outage().map_or(Ok(()), |_| {
            Err(Unavailable
                .because(
                    "the metadata store does not answer, so nothing can be changed or looked up",
                )
                .help("running programs are not affected; bring a majority of its nodes back"))
        })
    }

    /// Whether a follower may take our word that we lead well, and leave the lease alone.
    pub fn may_reassure(&self, follower: &str) -> bool {
        let is_stuck = self.unsaved.in_flight.is_some()
            && self.since(self.unsaved.last_begun_at) > LEASE_RENEW_EVERY;
        !is_stuck && self.is_in_contact(follower)
    }

    fn is_in_contact(&self, follower: &str) -> bool {
        self.followers.get(follower).is_some_and(|&at| self.since(at) < FOLLOWER_CONTACT_MAX)
    }

    /// Renewals are all that a controller out of contact sees of us. They also show whether an
    /// executor that has lost the metadata store is alone in that, and whether we may judge an anchor.
    pub(super) fn lease_period(&self) -> Duration {
        let known = &self.settings.controllers;
        let is_absent = |name: &String| *name != self.leader.name && !self.is_in_contact(name);
        let mut vitals = self.fleet.executors().values().map(|it| &it.vitals);
        let is_watched = known.keys().any(is_absent)
            || self.anchors.values().any(|it| !it.presence.is_responsive())
            || vitals.any(|it| it.controllers > known.len() || it.metadata_down);
        if is_watched { LEASE_RENEW_EVERY } else { LEASE_CONFIRM_EVERY }
    }

    /// Saves again whatever is still under the key file that is being replaced.
    pub(super) fn encrypt_records_again(&mut self) {
        for key in self.under_old_key.clone() {
            if let Key::Program(id) = key {
                self.program(id).is_spec_dirty = true;
            }
            self.unsaved.routinely(key);
        }
    }

    pub(super) fn begin_commit(&mut self) {
        let is_urgent = !self.unsaved.urgent.is_empty();
        let must_renew = self.unsaved.lease_is_due || self.unsaved.begun < self.unsaved.awaited;
        if self.unsaved.in_flight.is_some()
            || !(is_urgent || must_renew || self.unsaved.routine_is_due)
        {
            return;
        }
        let (mut writes, mut copies, mut bytes) = (Vec::new(), Vec::new(), 0);
        while bytes < if is_urgent { URGENT_BYTES } else { ROUTINE_BYTES } {
            let next = if is_urgent {
                self.unsaved.urgent.pop_first()
            } else {
                self.unsaved.pop_routine()
            };
            let Some(key) = next else { break };
            let start = writes.len();
            let copy = self.write(&key, &mut writes);
            let sizes = writes[start..].iter().map(|w| w.value.as_ref().map_or(0, |v| v.len()));
            let size = sizes.map(|size| size + WRITE_OVERHEAD_BYTES).sum::<usize>();
            self.unsaved.oversized.remove(&key);
            if bytes + size > COMMIT_BYTES_MAX {
                self.put_back(key, &writes.split_off(start), size);
                break;
            }
            bytes += size;
            copies.push((key, copy));
        }
        self.unsaved.in_flight = Some(copies);
        (self.unsaved.last_begun_at, self.unsaved.lease_is_due) = (self.now, false);
        self.unsaved.begun += 1;
        self.outputs.push_back(Output::Commit(self.leader.format, writes));
    }

    /// Leaves out a record that does not fit. The store would refuse the whole commit, and so depose
    /// one leader after another.
    fn put_back(&mut self, key: Key, writes: &[Write], bytes: usize) {
        if let Key::Program(id) = key {
            self.program(id).is_spec_dirty = writes.iter().any(|it| it.path == spec_path(id));
        }
        if bytes > COMMIT_BYTES_MAX {
            tracing::error!(
                path = key.path(),
                bytes,
                "a record is too large to save; this is a bug"
            );
            self.unsaved.oversized.insert(key);
        } else {
            self.unsaved.urgently(key);
        }
    }

    pub(super) fn oversized_records(&self) -> Option<String> {
        let paths = Vec::from_iter(self.unsaved.oversized.iter().map(Key::path));
        Some(format!(
            "the metadata store has no room in one commit for {}, which stays as it was last saved: \
             this is a bug, so please report it",
            Names::from_iter(&paths).list()?
        ))
    }

    fn write(&mut self, key: &Key, writes: &mut Vec<Write>) -> Copy {
        let format = self.leader.format;
        let (value, copy) = match key {
            Key::DataKeys => {
                let ring = &self.rotation.ring;
                (Some(self.leader.encrypt(ring)), Copy::Keys(ring.clone()))
            }
            Key::Secrets => (Some(self.leader.encrypt(&self.secrets)), Copy::Unneeded),
            Key::NextId => (Some(encode(format, &self.next_id)), Copy::Unneeded),
            Key::Settings => (Some(encode(format, &self.settings)), Copy::Format(format)),
            Key::App(name) => {
                let record = self.apps.get(name).cloned().map(AppRecord::from);
                (record.map(|it| self.leader.encrypt(&it)), Copy::Unneeded)
            }
            &Key::Boot(boot) => {
                let record = self.boots.get(&boot);
                (record.map(|it| encode(format, it)), Copy::Boot(boot, record.cloned()))
            }
            &Key::Program(id) => {
                let Some(mut program) = self.fleet.program_mut(id) else { return Copy::Unneeded };
                let program = &mut *program;
                let record = (!program.removed).then_some(&program.record);
                if std::mem::take(&mut program.is_spec_dirty) || program.removed {
                    let value = record.map(|_| self.leader.encrypt(&program.spec));
                    writes.push(Write { path: spec_path(id), value });
                }
                program.saving = record.cloned();
                (record.map(|it| encode(format, it)), Copy::Program(id))
            }
            &Key::Access(id) => {
                let access = self.accesses.wanted().get(&id);
                (access.map(|it| self.leader.encrypt(it)), Copy::Access(id, access.cloned()))
            }
            Key::Damage(subject) => {
                (self.audit.damage_record(subject).map(|it| encode(format, it)), Copy::Unneeded)
            }
        };
        writes.push(Write { path: key.path(), value });
        copy
    }

    pub(super) fn handle_committed(&mut self) {
        let copies = self.unsaved.in_flight.take().expect("a commit ended that had not begun");
        self.unsaved.committed_at = self.unsaved.last_begun_at;
        let mut retirements = Vec::new();
        let mut membership_changed = false;
        self.progressed = true;
        for (key, copy) in copies {
            self.under_old_key.remove(&key);
            match copy {
                Copy::Boot(boot, record) => membership_changed |= self.boot_saved(boot, record),
                Copy::Program(id) => match self.fleet.change(id, |it| it.saving.take()).flatten() {
                    Some(record) => retirements.extend(self.program_saved(id, record)),
                    None => retirements.push(self.program_deleted(id)),
                },
                Copy::Access(id, access) => self.access_saved(id, access),
                Copy::Format(level) => self.format_saved(level),
                Copy::Keys(ring) => self.keys_saved(ring),
                Copy::Unneeded => {}
            }
        }
        if membership_changed {
            self.send_anchor_settings();
        }
        self.retire(&retirements);
    }

    /// Returns whether the boot has begun or ended.
    fn boot_saved(&mut self, boot: Boot, record: Option<BootRecord>) -> bool {
        let Some(record) = record else {
            self.saved_boots.remove(&boot);
            return false;
        };
        let is_live = record.ended_at_ms.is_none();
        let before = self.saved_boots.insert(boot, record);
        if before.is_some_and(|before| before.ended_at_ms.is_none() == is_live) {
            return false;
        }
        if let Some(executor) = self.fleet.executor_mut(boot) {
            executor.is_saved = true;
        }
        if let Some(anchor) = self.anchors.get_mut(&boot) {
            anchor.is_saved = true;
            if !is_live {
                self.anchors.remove(&boot);
            }
            self.send_cluster_info();
        }
        true
    }

    /// Tells everybody concerned how `new` differs from what was saved before.
    fn program_saved(&mut self, id: ProgramId, new: ProgramRecord) -> Option<Retirement> {
        let old = self.program(id).saved.replace(new.clone()).unwrap_or_default();
        let incarnation = new.incarnation(id);
        let is_same_incarnation = (old.epoch, old.owner()) == (new.epoch, new.owner());

        if !is_same_incarnation && let Some(owner) = old.owner() {
            self.order(owner, Order::Forget(old.incarnation(id)));
            self.discard_once_verified(owner, Subject::Program(id));
        }
        if let Some(owner) = new.owner() {
            if !is_same_incarnation {
                let assignment = self.assignment(&self.fleet.programs()[&id], &new);
                self.accesses.handle_in_force(id, assignment.permit.access);
                self.order(owner, Order::Assign(assignment));
                self.record_committed(id);
            } else if old.history != new.history {
                self.order(owner, Order::Saved(incarnation, new.history.clone()));
            }
            if new.stopping && !(is_same_incarnation && old.stopping) {
                self.order(owner, Order::Stop(incarnation));
            }
        }
        let [before, after] = [&old, &new].map(|it| &it.history.latest.checkpoint.layers);
        if !after.starts_with(before) {
            self.warm(id);
        }
        self.collect_layers_soon(id, &old, &new);
        self.release_parent(id, Some(&new));
        self.audit.reconsider(Subject::Program(id), self.now);
        let has_just_ended =
            new.outcome.is_some() && (old.outcome.is_none() || !is_same_incarnation);
        has_just_ended.then_some(Retirement { program: id, epoch: new.epoch })
    }

    fn program_deleted(&mut self, id: ProgramId) -> Retirement {
        let program = self.fleet.remove_program(id).expect("a program is deleted once");
        if program.needs_module() {
            self.release_module(&program.spec.module);
        }
        self.purge_soon(id);
        let changed = self.accesses.handle_removal(id);
        self.save_accesses(changed);
        self.families.handle_removal(id).into_iter().for_each(|it| self.pass_secrets_down(it));
        self.release_parent(id, None);
        self.audit.reconsider(Subject::Program(id), self.now);
        self.record_event(program.spec.name.clone(), "was removed");
        Retirement { program: id, epoch: Epoch(u64::MAX) }
    }
}
