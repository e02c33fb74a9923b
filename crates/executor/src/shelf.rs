//! Which layers stay on this executor's disk.
//!
//! A standby keeps its programs' layers so that a failover need not fetch them. Whatever a
//! program that runs here has on disk stays too, for as long as its history names it.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use driftwood_checkpoint::{Cache, Error};
use driftwood_protocol::{Layer, ProgramId};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, interval_at, sleep};

use crate::layers::is_sound;

const DOWNLOADS_MAX: usize = 4;
const EMPTY_BIN_EVERY: Duration = Duration::from_secs(1);
const SWEEP: Duration = Duration::from_secs(20);

#[derive(Default)]
struct Wanted {
    fetched: BTreeMap<ProgramId, Vec<Layer>>,
    kept: BTreeMap<ProgramId, Vec<Layer>>,
    changed: BTreeSet<ProgramId>,
}

impl Wanted {
    fn keys(&self, program: ProgramId) -> impl Iterator<Item = String> {
        let layers = self.fetched.get(&program).into_iter().chain(self.kept.get(&program));
        layers.flatten().map(move |layer| layer.key(program))
    }
}

/// Makes the cache follow the controller's wishes.
pub struct Shelf {
    cache: Cache,
    wanted: Mutex<Wanted>,
    changed: Notify,
}

impl Shelf {
    pub fn new(cache: Cache) -> Self {
        Self { cache, wanted: Mutex::default(), changed: Notify::new() }
    }

    /// Downloads these, as the program's standby.
    pub fn fetch(&self, program: ProgramId, layers: Vec<Layer>) {
        self.set(program, layers, |wanted| &mut wanted.fetched);
    }

    /// Spares these, as the program's owner.
    pub fn keep(&self, program: ProgramId, layers: Vec<Layer>) {
        self.set(program, layers, |wanted| &mut wanted.kept);
    }

    /// Is nobody's standby. The layers stay until the next sweep, as most will be asked for again.
    pub fn stand_down(&self) {
        self.wanted.lock().fetched.clear();
    }

    pub async fn run(&self) -> Infallible {
        let clear_up = async {
            loop {
                sleep(EMPTY_BIN_EVERY).await;
                self.cache.empty_bin().await;
            }
        };
        tokio::join!(self.follow(), clear_up).0
    }

    async fn follow(&self) -> Infallible {
        let mut sweeps = interval_at(Instant::now() + SWEEP, SWEEP);
        loop {
            tokio::select! {
                biased;
                _ = sweeps.tick() => self.sweep(),
                () = self.changed.notified() => {}
            }
            let changed = std::mem::take(&mut self.wanted.lock().changed);
            stream::iter(changed).for_each_concurrent(DOWNLOADS_MAX, |id| self.stock(id)).await;
        }
    }

    fn set(
        &self,
        program: ProgramId,
        layers: Vec<Layer>,
        list: impl FnOnce(&mut Wanted) -> &mut BTreeMap<ProgramId, Vec<Layer>>,
    ) {
        let mut wanted = self.wanted.lock();
        if layers.is_empty() {
            list(&mut wanted).remove(&program);
        } else {
            list(&mut wanted).insert(program, layers);
        }
        wanted.changed.insert(program);
        self.changed.notify_one();
    }

    async fn stock(&self, program: ProgramId) {
        let layers = self.wanted.lock().fetched.get(&program).cloned().unwrap_or_default();
        for key in layers.iter().map(|layer| layer.key(program)) {
            if !self.cache.contains(&key)
                && matches!(self.cache.warm(&key, is_sound).await, Err(Error::Unavailable { .. }))
            {
                // What is on disk may be the fallback, and the only copy within reach.
                return;
            }
        }
        let keys: Vec<_> = self.wanted.lock().keys(program).collect();
        self.cache.retain(&program.prefix(), &keys);
    }

    /// Drops what earlier boots left, and tries again whatever could not be fetched.
    fn sweep(&self) {
        let keys: Vec<_> = {
            let wanted = &mut *self.wanted.lock();
            wanted.changed.extend(wanted.fetched.keys());
            let programs = wanted.fetched.keys().chain(wanted.kept.keys());
            programs.flat_map(|program| wanted.keys(*program)).collect()
        };
        self.cache.retain("", &keys);
    }
}
