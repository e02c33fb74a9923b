//! A follower that is given each commit as it lands. Every election in these tests is won by one, which is first
//! compared with a controller that has only just read the records.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;

use crate::cluster::{Cluster, Follower, Leader, keep};
use crate::records::{Key, Stored};

pub struct Following {
    pub follower: Follower,
    seen: BTreeMap<String, Bytes>,
}

impl Following {
    pub fn new(leader: Leader, metadata: &BTreeMap<String, Bytes>, now: Duration) -> Self {
        let mut following = Self { follower: Follower::new(leader, now), seen: BTreeMap::new() };
        following.read(metadata.keys(), metadata, now);
        following
    }

    /// False if a test has changed the metadata behind the leader's back.
    pub fn has_seen(&self, metadata: &BTreeMap<String, Bytes>) -> bool {
        self.seen == *metadata
    }

    pub fn read<'a>(
        &mut self,
        paths: impl Iterator<Item = &'a String>,
        metadata: &BTreeMap<String, Bytes>,
        now: Duration,
    ) {
        let mut keys = BTreeSet::new();
        for path in paths {
            match Key::of_path(path) {
                Some(key) => _ = keys.insert(key),
                None => self.follower.handle_stray(path.clone(), metadata.contains_key(path)),
            }
        }
        for key in keys {
            for path in key.paths() {
                self.seen.remove(&path);
                self.seen.extend(metadata.get(&path).map(|value| (path, value.clone())));
            }
            let mut values = key.paths().map(|path| metadata.get(&path).map(|it| &it[..]));
            let stored = Stored { value: values.next().flatten(), spec: values.next().flatten() };
            self.follower.handle_record(now, key, stored);
        }
        self.follower.handle_caught_up(now);
    }
}

/// All that a new leader has derived from the records.
pub fn derived(cluster: &mut Cluster) -> Vec<String> {
    cluster.fleet.check_indexes();
    let Cluster { fleet, apps, families, forks, accesses, membership, .. } = &*cluster;
    let programs = fleet.each(fleet.names().values()).map(|it| {
        let id = it.id();
        let family = (families.parent(id), Vec::from_iter(families.children(id)));
        let list = keep::list(id, fleet, forks);
        assert_eq!(keep::holders_list(id, fleet, forks), list.clone().for_holders());
        format!("{:?}", (&it.spec, &it.saved, family, list))
    });
    let executors = fleet.executors().values().map(|it| {
        format!(
            "{:?}",
            (
                it.boot,
                it.owned(),
                it.standing_by(),
                it.eviction.is_some(),
                it.vitals.watermarks,
                it.is_drained
            )
        )
    });
    let rest = (
        fleet.names(),
        fleet.next_id(),
        Vec::from_iter(fleet.timers()),
        fleet.unassigned(),
        apps.modules(),
        apps.deployed(),
        accesses.wanted(),
        families.doomed(),
        membership.boots(),
    );
    programs.chain(executors).chain([format!("{rest:?}")]).collect()
}
