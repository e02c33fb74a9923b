//! Silent damage to the copies of checkpoints and modules, in the store or on an executor's disk.
//!
//! An object is harmed only while the other place has it too, and no other damage is going on. So
//! there is always a good copy, and the checker excuses nothing.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use rand::seq::IndexedMutRandom;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::cluster::Cluster;
use crate::objects::Objects;
use crate::revocations::Damage;
use crate::{disk, wait};

const WATCH_EVERY: Duration = Duration::from_millis(20);
/// Asking store nodes costs much more than looking for a file.
const ROUNDS_PER_READ: u64 = 10;
const OBJECTS_AT_ONCE: usize = 8;

/// An object, and the executors' intact files of it.
struct Copies {
    key: String,
    cached: Vec<PathBuf>,
    sound: Vec<u8>,
}

/// An object that the cluster has written again since it was damaged. The store has only a new
/// ciphertext of it, so whether that is right takes the cluster's keys to tell.
#[derive(Debug)]
pub struct Rewritten {
    /// The store's key for it.
    pub key: String,
    /// The ciphertext that the store had before the damage.
    before: Vec<u8>,
}

impl Rewritten {
    /// Puts that ciphertext back, so that the cluster can be asked what it holds.
    pub fn undo(&self, cluster: &Cluster) -> Result<()> {
        Objects::of(cluster)?.write(&self.key, &self.before)
    }
}

impl Copies {
    /// Of the executors' `files` of `key`, the intact ones, if there are any and the store has it.
    fn find(store: &Objects, key: &str, files: &[PathBuf]) -> Option<Self> {
        let sound = store.read(key)?;
        let is_intact = |file: &&PathBuf| fs::read(file).is_ok_and(|it| is_intact(key, &it));
        let cached = Vec::from_iter(files.iter().filter(is_intact).cloned());
        (!cached.is_empty()).then(|| Self { key: key.to_owned(), cached, sound })
    }

    /// Waits until the cluster has rewritten the object, which is `damaged` or else deleted. Puts it
    /// back instead if its last cached copy goes, or at `until`.
    fn watch(
        self,
        store: &Objects,
        damaged: Option<&[u8]>,
        until: Instant,
    ) -> Result<Option<Rewritten>> {
        let is_lost = damaged.is_none();
        for round in 1.. {
            let is_over =
                wait::sleep_until(Instant::now() + WATCH_EVERY).is_err() || Instant::now() > until;
            let is_back = || round % ROUNDS_PER_READ == 0 && store.read(&self.key).is_some();
            if is_over || !self.cached.iter().any(|file| file.exists()) || (is_lost && is_back()) {
                break;
            }
        }
        if store.read(&self.key).is_some_and(|stored| Some(&*stored) != damaged) {
            return Ok(Some(Rewritten { key: self.key, before: self.sound }));
        }
        store.write(&self.key, &self.sound).map(|()| None)
    }
}

impl Cluster {
    /// Deletes, or else corrupts, every object in the store that an executor has a copy of.
    ///
    /// An executor may be about to drop a copy, having just had the store's verified, and the copy that
    /// the verifier keeps is not watched. So an object is put back if its last copy goes, and at `until`
    /// if the cluster has not done so. Returns those that the cluster wrote again.
    pub fn damage_store(&self, is_lost: bool, until: Instant) -> Result<Vec<Rewritten>> {
        let _alone = self.damaging.lock();
        self.expect_damage(Damage::Store);
        let (store, cached) = (&Objects::of(self)?, self.cached_files()?);
        // Store nodes take seconds over all objects, so each is watched from the moment of its damage.
        thread::scope(|scope| {
            let damage = |(key, files): &(String, Vec<PathBuf>)| {
                let Some(copies) = Copies::find(store, key, files) else { return Ok(None) };
                let damaged = (!is_lost).then(|| corrupted(&copies.sound));
                match &damaged {
                    None => store.delete(key)?,
                    Some(damaged) => store.write(key, damaged)?,
                }
                Ok(Some(scope.spawn(move || copies.watch(store, damaged.as_deref(), until))))
            };
            let watchers = wait::for_all(&cached, OBJECTS_AT_ONCE, damage)?.into_iter().flatten();
            watchers.filter_map(|it| it.join().expect("no panic").transpose()).collect()
        })
    }

    /// Corrupts, under a running executor, each of its files that the store has a copy of.
    /// Returns how many.
    pub fn damage_cache(&self, executor: &str) -> Result<usize> {
        let _alone = self.damaging.lock();
        self.expect_damage(Damage::DiskOf(executor.to_owned()));
        let (dir, store) = (self.node(executor)?.dir, Objects::of(self)?);
        let cached = self.cached_files()?;
        let copies = cached.iter().filter_map(|(key, files)| Copies::find(&store, key, files));
        let files = copies.flat_map(|copies| copies.cached);
        Ok(files.filter(|file| file.starts_with(&dir)).flat_map(|file| disk::corrupt(&file)).sum())
    }

    /// The executors' files of each key. They come and go, so each is checked when its turn comes.
    fn cached_files(&self) -> Result<Vec<(String, Vec<PathBuf>)>> {
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for node in self.nodes()? {
            for file in fs::read_dir(node.dir.join("cache")).into_iter().flatten().flatten() {
                let key = file.file_name().to_string_lossy().replace("%2F", "/");
                files.entry(key).or_default().push(file.path());
            }
        }
        Ok(files.into_iter().collect())
    }
}

/// A cached file ends with a checksum of the rest.
fn is_intact(key: &str, cached: &[u8]) -> bool {
    cached.split_last_chunk().is_some_and(|(rest, checksum)| {
        xxh3_64_with_seed(rest, xxh3_64(key.as_bytes())).to_le_bytes() == *checksum
    })
}

fn corrupted(sound: &[u8]) -> Vec<u8> {
    let mut bytes = sound.to_vec();
    if let Some(byte) = bytes.choose_mut(&mut rand::rng()) {
        *byte ^= rand::random_range(1..=u8::MAX);
    }
    bytes
}
