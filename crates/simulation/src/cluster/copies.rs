//! Damage to the copies of layers and modules, in the store and on executors' disks.
//!
//! The last good copy is never harmed. So no lost program is excused: the cluster threw it away.

use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::Cache;
use driftwood_protocol::audit::Subject;
use driftwood_protocol::{History, Layer, ProgramId};

use super::Cluster;
use super::chains::{Age, age_of_key, ends_of_chains};
use crate::guest::BUILD;
use crate::history::{Caches, Impairment};
use crate::stores::CacheDisk;
use crate::world::{Host, chance, now, sleep, tally, violate};

const WATCH_EVERY: Duration = Duration::from_millis(50);
const OUTAGE_STEP: Duration = Duration::from_secs(1);

impl Cluster {
    /// Corrupts or deletes one object in the store.
    pub fn damage_object(self: &Arc<Self>) {
        let keys = self.expendable_objects();
        if !keys.is_empty() {
            self.damage(chance::pick(&keys), chance::one_in(2));
        }
    }

    /// Corrupts each of the program's layers that an executor has a good copy of. Returns whether there were any.
    pub fn corrupt_layers(self: &Arc<Self>, program: ProgramId) -> bool {
        let mut keys = self.expendable_objects();
        keys.retain(|key| key.starts_with(&program.prefix()));
        keys.iter().for_each(|key| self.damage(key.clone(), false));
        keys.iter().any(|key| self.is_in_latest(key))
    }

    /// Deletes every object that an executor has a good copy of.
    pub fn empty_store(self: &Arc<Self>) {
        self.expendable_objects().into_iter().for_each(|key| self.damage(key, true));
    }

    /// Corrupts or deletes many of an executor's files.
    pub fn damage_cache(&self, executor: Host) {
        let disk = self.cache_disk(executor);
        for key in disk.keys().iter().filter(|it| self.is_all_stored(it) && chance::one_in(2)) {
            tally("cached files damaged");
            self.expect_revocations(key);
            if chance::one_in(4) { disk.lose_file(key) } else { disk.corrupt(key) }
        }
    }

    /// Deletes all of an executor's files but those that the store lacks.
    pub fn lose_cache(&self, executor: Host) {
        let disk = self.cache_disk(executor);
        disk.keys().iter().filter(|it| self.is_all_stored(it)).for_each(|key| disk.lose_file(key));
    }

    /// Deletes all of an executor's files, whatever the store has.
    pub fn wipe_cache(&self, executor: Host) {
        let disk = self.cache_disk(executor);
        disk.keys().iter().for_each(|key| disk.lose_file(key));
    }

    pub fn cache_disk(&self, executor: Host) -> CacheDisk {
        self.on(executor, |computer| computer.cache_disk.clone())
    }

    fn expendable_objects(&self) -> Vec<String> {
        let mut keys = self.objects.keys("programs");
        keys.push(BUILD.hash.key());
        keys.retain(|key| self.objects.is_sound(key) && self.can_be_made_again(key));
        keys
    }

    /// What the metadata store holds.
    pub fn histories(&self) -> Vec<(ProgramId, History)> {
        let history = |key: String| {
            let Subject::Program(id) = Subject::of_key(&key)? else { return None };
            let record = self.metadata.roles().last_record(&key)?;
            Some((id, driftwood_controller::history_in_record(&record)?))
        };
        self.metadata.keys("programs").into_iter().filter_map(history).collect()
    }

    /// The keys of the objects that the kept points of each program have lost, by its saved record.
    pub fn losses(&self) -> Vec<(ProgramId, String)> {
        let losses = |(key, value): (String, bytes::Bytes)| {
            let Subject::Program(id) = Subject::of_key(&key)? else { return None };
            Some(
                driftwood_controller::losses_in_record(&value)?.into_iter().map(move |it| (id, it)),
            )
        };
        self.metadata.values("programs").into_iter().filter_map(losses).flatten().collect()
    }

    /// The keys of the segments that its saved record keeps for a day, so that an upgrade can be undone.
    pub fn hand_over_segments(&self, program: ProgramId) -> Vec<String> {
        let mut records = self.metadata.values("programs").into_iter();
        let record = records.find(|it| it.0 == format!("programs/{program}"));
        let mut pages = self.metadata.values("points");
        pages.retain(|it| it.0.starts_with(&format!("points/{program}-")));
        let kept = record.map(|it| {
            driftwood_controller::hand_over_segments_in_record(&it.1, &pages)
                .expect("a record and its pages are written together")
        });
        kept.iter().flatten().map(|it| it.key(program)).collect()
    }

    /// The layers of each checkpoint that is made of the program's, for a fork too.
    fn checkpoints(&self, of: ProgramId) -> Vec<Vec<Layer>> {
        let histories = self.histories();
        let all = histories.iter().flat_map(|(id, history)| history.checkpoints_of(*id, of));
        all.map(|it| it.layers.clone()).collect()
    }

    /// Whether the store has a good copy of all that the file at `key` may hold of a checkpoint.
    fn is_all_stored(&self, key: &str) -> bool {
        let Some(Subject::Program(program)) = Subject::of_key(key) else {
            return self.objects.is_sound(key);
        };
        !self.objects.damaged_keys(&program.prefix()).iter().any(|key| self.may_be_needed(key))
    }

    /// Whether the object is named, or is newer than all that are.
    fn may_be_needed(&self, key: &str) -> bool {
        let Some(Subject::Program(program)) = Subject::of_key(key) else { return true };
        let named =
            Vec::from_iter(self.checkpoints(program).concat().iter().map(|it| it.key(program)));
        named.iter().any(|it| it == key)
            || (named.iter().all(|it| it.as_str() < key)
                && self.histories().iter().any(|it| it.0 == program))
    }

    /// Whether some disk has each checkpoint that the object is, or may be about to be, part of.
    fn can_be_made_again(&self, key: &str) -> bool {
        let Some(Subject::Program(program)) = Subject::of_key(key) else {
            return !self.cached_copies(key).is_empty();
        };
        let mut checkpoints = self.checkpoints(program);
        checkpoints.retain(|layers| layers.iter().any(|it| it.key(program) == key));
        let tops = checkpoints.iter().filter_map(|it| age_of_key(&it.last()?.key(program)));
        let newest =
            self.objects.keys(&program.prefix()).iter().filter_map(|it| age_of_key(it)).max();
        age_of_key(key).is_some()
            && tops.chain(newest).all(|top| !self.chains(program, |end| end == top).is_empty())
    }

    /// Who has on disk a good copy of the module, or a whole chain that goes as far as the layer, and since when.
    fn cached_copies(&self, key: &str) -> Vec<(Host, Duration)> {
        if let Some(Subject::Program(program)) = Subject::of_key(key) {
            return self.chains(program, |end| Some(end) >= age_of_key(key));
        }
        let copy =
            |host| Some((host, self.good_files(host, key).into_iter().find(|it| it.0 == key)?.1));
        self.all(Host::Executor).into_iter().filter_map(copy).collect()
    }

    pub fn chains(
        &self,
        program: ProgramId,
        is_end: impl Fn(Age) -> bool,
    ) -> Vec<(Host, Duration)> {
        let chain = |host| {
            let mut ends =
                ends_of_chains(&self.good_files(host, &program.prefix()), &[]).into_iter();
            Some((host, ends.find(|(end, _)| is_end(*end))?.1))
        };
        self.all(Host::Executor).into_iter().filter_map(chain).collect()
    }

    /// With when each was written. One that is being deleted does not count, but one whose executor is down does.
    pub(super) fn good_files(&self, host: Host, prefix: &str) -> Vec<(String, Duration)> {
        self.on(host, |computer| {
            let cache = computer.cache.as_ref().filter(|_| computer.process.is_some());
            let mut keys = computer.cache_disk.keys();
            keys.retain(|key| {
                key.starts_with(prefix) && cache.is_none_or(|it: &Cache| it.contains(key))
            });
            keys.into_iter()
                .filter_map(|key| computer.cache_disk.good_since(&key).map(|since| (key, since)))
                .collect()
        })
    }

    fn is_in_latest(&self, key: &str) -> bool {
        let has_it = |(id, history): &(ProgramId, History)| {
            history.latest.checkpoint.layers.iter().any(|layer| layer.key(*id) == key)
        };
        self.histories().iter().any(has_it)
    }

    /// One case has no cure. Where an executor has no cache or no room, the last file goes on a reading of the
    /// store's copy, which may go bad between the two. Such damage is undone before anybody can look again. If
    /// nothing but its writer's read-back has seen that copy since the files were made, or if the cluster has
    /// since tried to repair it, the cluster gets no such help.
    fn damage(self: &Arc<Self>, key: String, is_lost: bool) {
        let verified_at = self.objects.seen_sound_at(&key);
        let was_verified = self.cached_copies(&key).iter().all(|(_, since)| *since < verified_at);
        self.expect_revocations(&key);
        for (id, history) in self.histories() {
            let refuge = history.refuge.filter(|it| it.old_code.is_some());
            let mut layers = refuge.iter().flat_map(|it| &it.lineage.checkpoint.layers);
            let Some(layer) = layers.find(|it| it.key(id) == key) else { continue };
            // One with inherited files is also part of an earlier way back, which only the store has.
            let mut history = self.history();
            let subject = history.subject(id);
            let mut later = subject.upgrades.iter().map(|it| it.0).filter(|it| *it >= layer.epoch);
            if later.next().is_none_or(|first| later.all(|it| it == first)) {
                subject.damaged_in_refuge.push(key.clone());
            }
        }
        self.objects.damage(&key, is_lost);
        if was_verified && self.history().caches != Caches::All {
            let (cluster, watched) = (Arc::downgrade(self), key.clone());
            self.objects.undo_damage_when(&key, move || {
                cluster.upgrade().is_some_and(|it| {
                    it.cached_copies(&watched).is_empty() && it.history().has_executor_without_cache
                })
            });
        }
        let cluster = self.clone();
        tokio::spawn(async move {
            while cluster.objects.is_damaged(&key) && cluster.may_be_needed(&key) {
                let copies = cluster.cached_copies(&key);
                if copies.is_empty() {
                    cluster.objects.undo_due_damage();
                    if cluster.objects.is_damaged(&key) && cluster.is_in_latest(&key) {
                        violate(format!(
                            "lost redundancy: the last good copy of `{key}` was dropped"
                        ));
                    }
                    return;
                }
                cluster.note_if_out_of_reach(&key, &copies);
                sleep(WATCH_EVERY).await;
            }
        });
    }

    /// While faults keep every good copy away, that is as good as an outage of the store.
    fn note_if_out_of_reach(&self, key: &str, copies: &[(Host, Duration)]) {
        let mut history = self.history();
        let impairments = &mut history.impairments;
        let is_out_of_reach = !copies.iter().any(|(host, _)| impairments.is_sound(*host, now()));
        if is_out_of_reach && impairments.is_sound(Host::Store, now()) {
            impairments.add(Host::Store, Impairment::Unreliable, now() + OUTAGE_STEP);
        }
        if is_out_of_reach && let Some(Subject::Program(program)) = Subject::of_key(key) {
            let subject = history.subject(program);
            subject.was_out_of_reach_since_retry |= subject.was_retried;
        }
    }

    fn expect_revocations(&self, key: &str) {
        if let Some(Subject::Program(program)) = Subject::of_key(key) {
            self.history().subject(program).is_damaged = true;
        }
    }
}
