//! Damage to the copies of layers and modules, in the store and on executors' disks.
//!
//! The last good copy is never harmed. So no lost program is excused: the cluster threw it away.

use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::{Cache, Disk};
use driftwood_protocol::audit::Subject;

use super::Cluster;
use crate::guest::BUILD;
use crate::history::Impairment;
use crate::stores::CacheDisk;
use crate::world::{Host, chance, now, sleep, tally};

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

    /// Deletes every object that an executor has a good copy of.
    pub fn empty_store(self: &Arc<Self>) {
        self.expendable_objects().into_iter().for_each(|key| self.damage(key, true));
    }

    /// Corrupts or deletes many of an executor's files.
    pub fn damage_cache(&self, executor: Host) {
        let disk = self.cache_disk(executor);
        for key in disk.keys().iter().filter(|it| self.objects.is_sound(it) && chance::one_in(2)) {
            tally("cached files damaged");
            self.expect_revocations(key);
            if chance::one_in(4) { disk.remove(key) } else { disk.corrupt(key) }
        }
    }

    /// Deletes all of an executor's files, whatever the store has.
    pub fn wipe_cache(&self, executor: Host) {
        let disk = self.cache_disk(executor);
        disk.keys().iter().for_each(|key| disk.remove(key));
    }

    pub fn cache_disk(&self, executor: Host) -> CacheDisk {
        self.on(executor, |computer| computer.cache_disk.clone())
    }

    fn expendable_objects(&self) -> Vec<String> {
        let mut keys = self.objects.keys("programs");
        keys.push(BUILD.hash.key());
        keys.retain(|key| self.objects.is_sound(key) && !self.cached_copies(key).is_empty());
        keys
    }

    /// Who has a good copy on disk, and since when. One that is being deleted does not count, but one
    /// whose executor is down does.
    fn cached_copies(&self, key: &str) -> Vec<(Host, Duration)> {
        let copy = |host| {
            self.on(host, |computer| {
                let cache = computer.cache.as_ref().filter(|_| computer.process.is_some());
                let is_kept = cache.is_none_or(|cache: &Cache| cache.contains(key));
                Some((host, computer.cache_disk.good_since(key).filter(|_| is_kept)?))
            })
        };
        self.all(Host::Executor).into_iter().filter_map(copy).collect()
    }

    /// An owner or a standby keeps what it verifies, before others drop their copies. One that has no
    /// cache cannot, and the store's copy is then the only one by design. So where there is such an
    /// executor, damage between the two steps is undone before anybody can look again. If the store's
    /// copy was not verified after the others were made, or if the cluster has since tried to repair
    /// it, the cluster gets no such help.
    fn damage(self: &Arc<Self>, key: String, is_lost: bool) {
        let verified_at = self.objects.seen_sound_at(&key);
        let was_verified = self.cached_copies(&key).iter().all(|(_, since)| *since < verified_at);
        self.expect_revocations(&key);
        self.objects.damage(&key, is_lost);
        if was_verified {
            let (cluster, watched) = (Arc::downgrade(self), key.clone());
            self.objects.undo_damage_when(&key, move || {
                cluster.upgrade().is_some_and(|it| {
                    it.cached_copies(&watched).is_empty() && it.history().has_executor_without_cache
                })
            });
        }
        let cluster = self.clone();
        tokio::spawn(async move {
            while cluster.objects.is_damaged(&key) {
                let copies = cluster.cached_copies(&key);
                if copies.is_empty() {
                    return cluster.objects.undo_due_damage();
                }
                cluster.note_if_out_of_reach(&copies);
                sleep(WATCH_EVERY).await;
            }
        });
    }

    /// While faults keep every good copy away, that is as good as an outage of the store.
    fn note_if_out_of_reach(&self, copies: &[(Host, Duration)]) {
        let impairments = &mut self.history().impairments;
        let is_out_of_reach = !copies.iter().any(|(host, _)| impairments.is_sound(*host, now()));
        if is_out_of_reach && impairments.is_sound(Host::Store, now()) {
            impairments.add(Host::Store, Impairment::Unreliable, now() + OUTAGE_STEP);
        }
    }

    fn expect_revocations(&self, key: &str) {
        if let Some(Subject::Program(program)) = Subject::of_key(key) {
            self.history().subject(program).is_damaged = true;
        }
    }
}
