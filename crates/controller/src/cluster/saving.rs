//! Asks each part for its changed records, and tells it once they are saved.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::audit::Subject;
use driftwood_protocol::control::Order;
use driftwood_protocol::timeouts::{LEASE_CONFIRM_EVERY, LEASE_RENEW_EVERY};
use driftwood_protocol::{Boot, KeyRing, ProgramId};

use super::unsaved::Copy;
use super::{Cluster, Output};
use crate::records::{BootRecord, Key, ProgramRecord, Specs, Write, encode, spec_path};
use crate::view::Refusal;
use crate::view::RefusalKind::Unavailable;

impl Cluster {
    pub(super) fn metadata_outage(&self) -> Option<Duration> {
        self.unsaved.outage(self.now)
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
        self.metadata_outage().filter(|&it| self.unsaved.is_unusual(it)).map_or(Ok(()), |_| {
            Err(Unavailable
                .because(
                    "the metadata store does not answer, so nothing can be changed or looked up",
                )
                .help("running programs are not affected; bring a majority of its nodes back"))
        })
    }

    /// Whether a follower may take our word that we lead well, and leave the lease alone.
    pub fn may_reassure(&self, follower: &str) -> bool {
        !self.unsaved.is_stuck(self.now) && self.controllers.is_in_contact(follower, self.now)
    }

    /// Renewals are all that a controller out of contact sees of us. They also show whether an
    /// executor that has lost the metadata store is alone in that, whether we may judge an anchor, and whether
    /// an upgrade could be saved.
    pub(super) fn lease_period(&self) -> Duration {
        let known = &self.settings.record().controllers;
        let is_absent = |name: &String| {
            *name != self.leader.name && !self.controllers.is_in_contact(name, self.now)
        };
        let mut vitals = self.fleet.executors().values().map(|it| &it.vitals);
        let is_watched = known.keys().any(is_absent)
            || !self.handing_over.is_empty()
            || self.anchors.all().values().any(|it| !it.presence.is_responsive())
            || vitals.any(|it| it.controllers > known.len() || it.metadata_down);
        if is_watched { LEASE_RENEW_EVERY } else { LEASE_CONFIRM_EVERY }
    }

    /// Does `work`, and says which records it has changed.
    pub(super) fn changed_by<T>(
        &mut self,
        work: impl FnOnce(&mut Self) -> T,
    ) -> (T, BTreeSet<Key>) {
        self.unsaved.watched = Some(BTreeSet::new());
        let outcome = work(self);
        (outcome, self.unsaved.watched.take().unwrap_or_default())
    }

    pub(super) fn begin_commit(&mut self) {
        let Some(mut batch) = self.unsaved.poll_batch() else { return };
        loop {
            if self.add_failover_record(&mut batch) {
                continue;
            }
            let Some(key) = self.unsaved.next_key(&batch) else { break };
            let mut writes = Vec::new();
            let copy = self.write(&key, &mut writes);
            let receipts = self.teams.receipts.waiting_for(&key);
            for &slot in &receipts {
                self.write(&Key::Receipt(slot), &mut writes);
            }
            let program = if let Key::Program(id) = key { Some(id) } else { None };
            let has_spec =
                program.is_some_and(|id| writes.first().is_some_and(|it| it.path == spec_path(id)));
            // What a rewind leaves behind is kept by the very commit that drops it from the program.
            let fork = program.and_then(|id| self.rewinds.unsaved_fork(id));
            let fork = fork.map(|id| (id, self.write(&Key::Program(id), &mut writes)));
            if !self.unsaved.add(&mut batch, key, writes, copy) {
                for id in program.into_iter().chain(fork.map(|(id, _)| id)) {
                    self.fleet.change(id, |program| program.is_spec_dirty = has_spec);
                }
                break;
            }
            if let Some((id, (fork, copy))) = program.zip(fork) {
                self.unsaved.add_along(&mut batch, Key::Program(fork), copy);
                self.rewinds.handle_saving(id);
            }
            self.teams.receipts.stop_waiting(&receipts);
        }
        let writes = self.unsaved.begin(batch, self.now);
        self.outputs.push_back(Output::Commit(writes));
    }

    fn write(&mut self, key: &Key, writes: &mut Vec<Write>) -> Copy {
        let (value, copy) = match key {
            Key::DataKeys => {
                let ring = self.keys.ring();
                (Some(self.leader.encrypt(ring)), Copy::Keys(ring.clone()))
            }
            &Key::Calls(page) => (
                self.teams.audit_log.record(page).map(|it| self.leader.encrypt_compactly(it)),
                Copy::Calls(page, self.teams.audit_log.last_serial()),
            ),
            &Key::Receipt(slot) => {
                (self.teams.receipts.record(slot).map(|it| self.leader.encrypt(it)), Copy::Unneeded)
            }
            Key::Tokens => (Some(self.leader.encrypt(&self.teams.tokens.record())), Copy::Unneeded),
            Key::Secrets => (Some(self.leader.encrypt(self.secrets.record())), Copy::Unneeded),
            Key::NextId => (Some(encode(&self.fleet.next_id())), Copy::Unneeded),
            Key::Settings => (Some(encode(self.settings.record())), Copy::Unneeded),
            Key::App(name) => (
                self.apps.revisions(name).ok().map(|it| self.leader.encrypt_compactly(it)),
                Copy::Unneeded,
            ),
            &Key::Reservation(name) => {
                (self.door.reservations.get(name).map(encode), Copy::Unneeded)
            }
            &Key::Boot(boot) => {
                let record = self.membership.boots().get(&boot);
                (record.map(encode), Copy::Boot(boot, record.cloned()))
            }
            &Key::Program(id) => {
                let Some(mut program) = self.fleet.program_mut(id) else { return Copy::Unneeded };
                let program = &mut *program;
                let record = (!program.removed).then_some(&program.record);
                program.is_saving_spec = std::mem::take(&mut program.is_spec_dirty);
                if program.is_saving_spec || program.removed || self.unsaved.is_outdated(key) {
                    let specs = Specs { present: &program.spec, former: &program.former_specs };
                    let value = record.map(|_| self.leader.encrypt_compactly(&specs));
                    writes.push(Write { path: spec_path(id), value });
                }
                let [old, new] = [program.saved.as_ref(), record]
                    .map(|it| it.map(|it| it.archive.pages().clone()).unwrap_or_default());
                for (page, value) in new.changes_since(&old) {
                    writes.push(Write { path: Key::Points(id, page).path(), value });
                }
                program.saving = record.cloned();
                (record.map(ProgramRecord::own_value), Copy::Program(id))
            }
            // Only one that has no program is unsaved by itself.
            Key::Points(..) => (None, Copy::Unneeded),
            // It is unsaved only once it can go.
            Key::Failover(_) => (None, Copy::Unneeded),
            &Key::Access(id) => {
                let access = self.accesses.wanted().get(&id);
                (access.map(|it| self.leader.encrypt(it)), Copy::Access(id, access.cloned()))
            }
            Key::Damage(subject) => {
                let damage = Vec::from_iter(self.audit.damage(subject));
                ((!damage.is_empty()).then(|| encode(&damage)), Copy::Unneeded)
            }
        };
        writes.push(Write { path: key.path(), value });
        copy
    }

    pub(super) fn handle_committed(&mut self) {
        let mut ended = Vec::new();
        let mut membership_changed = false;
        self.progressed = true;
        for copy in self.unsaved.handle_committed(self.now) {
            match copy {
                Copy::Boot(boot, record) => membership_changed |= self.boot_saved(boot, record),
                Copy::Program(id) => {
                    self.handle_own_record_saved(id);
                    ended.extend(self.program_written(id));
                }
                Copy::Victim(id, number) => {
                    self.handle_saved_as_victim(id, number);
                    ended.extend(self.program_written(id));
                }
                Copy::Access(id, access) => self.access_saved(id, access),
                Copy::Keys(ring) => self.keys_saved(ring),
                Copy::Calls(page, serial) => self.teams.audit_log.handle_saved(page, serial),
                Copy::Unneeded => {}
            }
        }
        if membership_changed {
            self.send_anchor_settings();
        }
        self.announce_ends(ended);
        self.advance_lookups();
        self.evict_the_accused();
        self.advance_releases();
    }

    /// Returns whether the boot has begun or ended.
    fn boot_saved(&mut self, boot: Boot, record: Option<BootRecord>) -> bool {
        let Some(is_live) = self.membership.handle_saved(boot, record) else { return false };
        if let Some(executor) = self.fleet.executor_mut(boot) {
            executor.is_saved = true;
        }
        if self.anchors.handle_saved(boot, is_live) {
            self.send_cluster_info();
        }
        true
    }

    fn keys_saved(&mut self, ring: KeyRing) {
        let (current, before) = (ring.current, self.keys.saved().map(|it| it.current));
        if self.keys.handle_saved(ring) {
            if before.is_some_and(|before| before != current) {
                self.record_event(self.leader.name.clone(), format!("rotated to key {current}"));
            }
            self.use_keys();
            self.send_cluster_info();
        }
    }

    /// The leader stores modules, and reads for `logs` and `replay`.
    pub(super) fn use_keys(&mut self) {
        let ring = self.keys.saved().cloned();
        self.outputs.extend(ring.map(Output::UseKeys));
    }

    /// Returns `id` if it has just ended, or been deleted.
    fn program_written(&mut self, id: ProgramId) -> Option<ProgramId> {
        match self.fleet.change(id, |it| it.saving.take()).flatten() {
            Some(record) => self.program_saved(id, record),
            None => self.program_deleted(id),
        }
    }

    /// Tells everybody concerned how `new` differs from what was saved before. Returns `id` if it has just ended.
    fn program_saved(&mut self, id: ProgramId, new: ProgramRecord) -> Option<ProgramId> {
        let old = self.fleet.change(id, |it| it.saved.replace(new.clone()))?;
        if old.is_none() && new.reserved.is_some() {
            self.door
                .reservations
                .handle_use(&self.fleet.program(id)?.spec.name, &mut self.unsaved);
        }
        let old = old.unwrap_or_default();
        let incarnation = new.incarnation(id);
        let is_same_incarnation = (old.epoch, old.owner()) == (new.epoch, new.owner());

        if !is_same_incarnation && let Some(owner) = old.owner() {
            self.order(owner, Order::Forget(old.incarnation(id)));
            self.discard_once_verified(owner, id);
        }
        if let Some(owner) = new.owner() {
            if !is_same_incarnation {
                let assignment = self.assignment(self.fleet.program(id)?, &new);
                self.accesses.handle_in_force(id, assignment.permit.access.version);
                if new.stopping {
                    self.order(owner, Order::Stop(incarnation));
                }
                self.order(owner, Order::Assign(assignment));
                if let Some(program) = self.fleet.program(id) {
                    self.policies.stragglers.handle_assigned(program, self.now);
                }
                self.introduce_askers(id, owner);
                self.pass_on_idle_time(id, owner);
                self.events.handle_committed(self.fleet.program(id)?, self.now);
            } else if old.history != new.history {
                self.tell_saved(id, owner);
            }
            if is_same_incarnation && old.hold != new.hold {
                self.send_permit(id);
            }
            if new.stopping && !(is_same_incarnation && old.stopping) {
                self.order(owner, Order::Stop(incarnation));
                self.order_forced_stop(id);
            }
        }
        let [before, after] = [&old, &new].map(|it| &it.history.latest.checkpoint.layers);
        if !is_same_incarnation && self.do_standbys_wait(id) {
            self.tell_what_to_keep(id);
            self.policies.standbys.request(id);
        } else if !is_same_incarnation {
            self.tell_holders(id);
        } else if !after.starts_with(before) {
            self.tell_unfed_standbys(id);
        }
        self.housekeeping.collect_layers_soon(id, &old, &new, self.now);
        self.review_witnesses(id);
        self.review_console(id);
        self.release_parent(id);
        self.audit.reconsider(Subject::Program(id), self.now);
        let has_just_ended =
            new.outcome.is_some() && (old.outcome.is_none() || !is_same_incarnation);
        has_just_ended.then_some(id)
    }

    fn program_deleted(&mut self, id: ProgramId) -> Option<ProgramId> {
        let program = self.fleet.remove_program(id)?;
        self.consoles.forget(id);
        if program.keeps_history() {
            self.release_module(&program.spec.module, Key::Program(id));
        }
        self.housekeeping.purge_soon(id, self.now);
        let changed = self.accesses.handle_removal(id);
        self.save_accesses(changed);
        self.forget_child(id);
        self.families.handle_removal(id).into_iter().for_each(|it| self.pass_secrets_down(it));
        self.review_witnesses(id);
        self.release_parent(id);
        self.audit.reconsider(Subject::Program(id), self.now);
        self.record_event(program.spec.name.clone(), "was removed");
        Some(id)
    }
}
