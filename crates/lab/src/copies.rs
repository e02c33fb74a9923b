//! Silent damage to the copies of checkpoints and modules, in the store or on an executor's disk.
//!
//! An object is harmed only while the other place has it too, and no other damage is going on. So
//! there is always a good copy, and the checker excuses nothing.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Result;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::cluster::{Cluster, Role};
use crate::revocations::Damage;
use crate::{disk, wait};

const WATCH_EVERY: Duration = Duration::from_millis(20);

/// An object, and the executors' intact files of it.
struct Copies {
    stored: PathBuf,
    cached: Vec<PathBuf>,
    sound: Vec<u8>,
    /// What the store's file held once it had been damaged.
    damaged: Option<Vec<u8>>,
}

impl Copies {
    /// An object that is written again has another ciphertext, which cannot be checked from here.
    fn is_stored(&self) -> bool {
        fs::read(&self.stored).is_ok_and(|stored| Some(stored) != self.damaged)
    }

    /// Like the store itself, this never shows half a file.
    fn put_back(&self, scratch: &Path) -> Result<()> {
        let file = tempfile::NamedTempFile::new_in(scratch)?;
        fs::write(&file, &self.sound)?;
        self.stored.parent().map_or(Ok(()), fs::create_dir_all)?;
        Ok(file.persist(&self.stored).map(drop)?)
    }
}

impl Cluster {
    /// Deletes, or else corrupts, every object in the store that an executor has a copy of.
    ///
    /// An executor may be about to drop a copy, having just had the store's verified, and no cluster
    /// survives damage in between. So an object is put back if its last copy goes, and at `until`
    /// if the cluster has not done so. Returns how many the cluster restored.
    pub fn damage_store(&self, is_lost: bool, until: Instant) -> Result<usize> {
        let Some(_alone) = self.damaging.try_lock() else { return Ok(0) };
        self.expect_damage(Damage::Store);
        let mut damaged = self.copies()?;
        for Copies { stored, damaged, .. } in &mut damaged {
            // It may have been collected since.
            _ = if is_lost {
                fs::remove_file(&stored).is_ok()
            } else {
                disk::corrupt(stored).is_ok()
            };
            *damaged = fs::read(stored).ok();
        }
        let mut restored = 0;
        while !damaged.is_empty() {
            let is_over =
                wait::sleep_until(Instant::now() + WATCH_EVERY).is_err() || Instant::now() > until;
            let is_due = |it: &mut Copies| {
                let is_back = is_lost && it.stored.exists();
                is_over || is_back || !it.cached.iter().any(|file| file.exists())
            };
            for copies in damaged.extract_if(.., is_due) {
                match copies.is_stored() {
                    true => restored += 1,
                    false => copies.put_back(self.dir())?,
                }
            }
        }
        Ok(restored)
    }

    /// Corrupts, under a running executor, each of its files that the store has a copy of.
    /// Returns how many.
    pub fn damage_cache(&self, executor: &str) -> Result<usize> {
        let Some(_alone) = self.damaging.try_lock() else { return Ok(0) };
        self.expect_damage(Damage::DiskOf(executor.to_owned()));
        let dir = self.node(executor)?.dir;
        let files = self.copies()?.into_iter().flat_map(|copies| copies.cached);
        Ok(files.filter(|file| file.starts_with(&dir)).flat_map(|file| disk::corrupt(&file)).sum())
    }

    fn copies(&self) -> Result<Vec<Copies>> {
        let nodes = self.nodes()?;
        let bucket = match nodes.iter().find(|node| node.role == Role::Store) {
            Some(store) => store.dir.join("buckets/driftwood"),
            None => self.dir().join("embedded/store"),
        };
        let caches = nodes.iter().flat_map(|node| fs::read_dir(node.dir.join("cache")));
        let mut all = Vec::<Copies>::new();
        for file in caches.flatten().flatten() {
            let key = file.file_name().to_string_lossy().replace("%2F", "/");
            let stored = bucket.join(&key);
            let (Ok(sound), Ok(cached)) = (fs::read(&stored), fs::read(file.path())) else {
                continue;
            };
            if is_intact(&key, &cached) {
                match all.iter_mut().find(|copies| copies.stored == stored) {
                    Some(copies) => copies.cached.push(file.path()),
                    None => {
                        all.push(Copies { stored, cached: vec![file.path()], sound, damaged: None })
                    }
                }
            }
        }
        Ok(all)
    }
}

/// A cached file is its object and then a checksum.
fn is_intact(key: &str, cached: &[u8]) -> bool {
    cached.split_last_chunk().is_some_and(|(object, checksum)| {
        xxh3_64_with_seed(object, xxh3_64(key.as_bytes())).to_le_bytes() == *checksum
    })
}
