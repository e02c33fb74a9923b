//! Silent damage to the copies of checkpoints and modules, in the store or on an executor's disk.
//!
//! An object is harmed only while the other place has it too, and no other damage is going on. So
//! there is always a good copy, and the checker excuses nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::Result;
use rand::seq::IndexedMutRandom;
use serde_json::Value;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::cluster::Cluster;
use crate::objects::Objects;
use crate::revocations::Damage;
use crate::{disk, wait};

const WATCH_EVERY: Duration = Duration::from_millis(20);
/// Asking store nodes costs much more than looking for a file.
const ROUNDS_PER_READ: u64 = 10;
const ROUNDS_PER_INSPECTION: u64 = 100;
const OBJECTS_AT_ONCE: usize = 8;

/// An object, and the executors' intact files from which it can be made again.
struct Copies {
    key: String,
    cached: Vec<PathBuf>,
    sound: Vec<u8>,
}

impl Copies {
    /// Nothing if the store lacks it.
    fn find(store: &Objects, key: &str, files: &[PathBuf]) -> Option<Self> {
        let sound = store.read(key)?;
        Some(Self { key: key.to_owned(), cached: files.to_vec(), sound })
    }

    /// Waits until the cluster has rewritten or replaced the object, which is `damaged` or else deleted.
    /// Puts it back instead if its last cached copy goes, or at `until`.
    fn watch(
        self,
        (cluster, store): (&Cluster, &Objects),
        damaged: Option<&[u8]>,
        until: Instant,
    ) -> Result<Option<String>> {
        let is_lost = damaged.is_none();
        for round in 1.. {
            let is_over =
                wait::sleep_until(Instant::now() + WATCH_EVERY).is_err() || Instant::now() > until;
            let is_back = || round % ROUNDS_PER_READ == 0 && store.read(&self.key).is_some();
            if (is_over || round % ROUNDS_PER_INSPECTION == 0) && cluster.is_replaced(&self.key) {
                return Ok(Some(self.key));
            }
            if is_over || !self.cached.iter().any(|file| file.exists()) || (is_lost && is_back()) {
                break;
            }
        }
        if store.read(&self.key).is_some_and(|stored| Some(&*stored) != damaged) {
            return Ok(Some(self.key));
        }
        store.write(&self.key, &self.sound).map(|()| None)
    }
}

impl Cluster {
    /// Deletes, or else corrupts, every object in the store that an executor has a copy of.
    ///
    /// An executor may be about to drop a copy, having just had the store's verified, and the copy that
    /// the verifier keeps is not watched. So an object is put back if its last copy goes, and at `until`
    /// if the cluster has not done so. Returns the keys of those that the cluster wrote again, or replaced.
    pub fn damage_store(&self, is_lost: bool, until: Instant) -> Result<Vec<String>> {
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
                Ok(Some(
                    scope.spawn(move || copies.watch((self, store), damaged.as_deref(), until)),
                ))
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
        let files = BTreeSet::from_iter(copies.flat_map(|copies| copies.cached)).into_iter();
        Ok(files.filter(|file| file.starts_with(&dir)).flat_map(|file| disk::corrupt(&file)).sum())
    }

    /// For each module, the executors' intact files of it. For each layer of a program's latest checkpoint,
    /// those that make up a whole chain to that checkpoint.
    fn cached_files(&self) -> Result<Vec<(String, Vec<PathBuf>)>> {
        let programs = self.ps().unwrap_or_default();
        let checkpoints =
            Vec::from_iter(programs.iter().filter_map(|it| self.layers(&it.name, &["latest"])));
        let mut files = BTreeMap::<_, Vec<_>>::new();
        for node in self.nodes()? {
            let listed = fs::read_dir(node.dir.join("cache")).into_iter().flatten().flatten();
            let mut intact = BTreeMap::from_iter(listed.map(|it| {
                (
                    it.file_name().to_string_lossy().replace("%2F", "/").replace("%2E", "."),
                    it.path(),
                )
            }));
            intact.retain(|key, file| fs::read(file).is_ok_and(|it| is_intact(key, &it)));
            for (key, file) in intact.iter().filter(|(key, _)| key.starts_with("modules/")) {
                files.entry(key.clone()).or_default().push(file.clone());
            }
            for layers in &checkpoints {
                if let Some(chain) = layers.last().and_then(|top| chain_to(top, &intact)) {
                    layers
                        .iter()
                        .for_each(|it| files.entry(it.clone()).or_default().extend(chain.clone()));
                }
            }
        }
        Ok(files.into_iter().collect())
    }

    /// The keys of the layers in these `lineages` of a program.
    fn layers(&self, program: &str, lineages: &[&str]) -> Option<Vec<String>> {
        let it: Value =
            serde_json::from_str(&self.cli(&["inspect", program, "--json"]).ok()?).ok()?;
        let layers = lineages
            .iter()
            .filter_map(|name| it["history"][name]["checkpoint"]["layers"].as_array());
        let key = |layer: &Value| {
            let [epoch, serial, tag] =
                ["epoch", "serial", "tag"].map(|field| layer[field].as_u64());
            Some(format!("programs/{}/layer-{:08}-{:010}-{:016x}", it["id"], epoch?, serial?, tag?))
        };
        layers.flatten().map(key).collect()
    }

    /// Whether it is a layer that no program is known to name any more.
    fn is_replaced(&self, key: &str) -> bool {
        let lacks_it = |name: &str| {
            self.layers(name, &["latest", "fallback"])
                .is_some_and(|all| all.iter().all(|it| it != key))
        };
        let is_its = |it: &&Value| key.starts_with(&format!("programs/{}/", it["id"]));
        let listed = || serde_json::from_str::<Vec<Value>>(&self.cli(&["ps", "--json"]).ok()?).ok();
        key.starts_with("programs/")
            && listed().is_some_and(|all| {
                all.iter().filter(is_its).all(|it| it["name"].as_str().is_some_and(lacks_it))
            })
    }
}

/// The files, among one executor's, that lead from a base to the capture of the stored layer `top`.
/// A part's name is `part-TOP_AFTER_…`, where each of those begins with an epoch and a serial.
fn chain_to(top: &str, files: &BTreeMap<String, PathBuf>) -> Option<Vec<PathBuf>> {
    let (prefix, age) = top.split_once("layer-")?;
    let mut numbers = age.split('-').map(|it| it.parse::<u64>().ok());
    let mut wanted = format!("{}.{}.", numbers.next()??, numbers.next()??);
    let mut chain = Vec::new();
    while wanted != "_" {
        let (key, file) =
            files.iter().find(|(key, _)| key.starts_with(&format!("{prefix}part-{wanted}")))?;
        wanted = format!("{}_", key.split('_').nth(1)?);
        chain.push(file.clone());
    }
    Some(chain)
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
