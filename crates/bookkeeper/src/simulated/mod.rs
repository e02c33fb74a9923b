//! Bookies and their catalog in memory, for running the real client in virtual time.
//!
//! Every delay comes from one seed, so on a single thread with Tokio's clock paused, a run repeats
//! exactly. A simulation with a network and a clock of its own needs only [`Disk`].

mod bookie;
mod catalog;
mod disk;

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub use self::bookie::SimulatedBookie;
pub use self::disk::{Disk, Operation, Request};
use crate::{Client, LedgerId, Rack, Stream, Transport, Version};

/// A simulated cluster.
pub struct Simulated {
    bookies: Vec<Arc<SimulatedBookie>>,
    ledgers: Mutex<BTreeMap<LedgerId, (Bytes, Version)>>,
    random: Arc<Randomness>,
    dials: AtomicU64,
    lookups: AtomicU64,
}

impl Simulated {
    /// A cluster of running bookies, dealt over three racks.
    pub fn new(bookies: usize, seed: u64) -> Arc<Self> {
        let rack = |n| Rack { zone: None, name: format!("rack-{}", n % 3) };
        Self::in_racks((0..bookies).map(rack), seed)
    }

    /// A cluster with a running bookie for each of `racks`.
    pub fn in_racks(racks: impl Iterator<Item = Rack>, seed: u64) -> Arc<Self> {
        let random = Arc::new(Randomness { seed, draws: AtomicU64::new(0) });
        let bookies = racks
            .enumerate()
            .map(|(n, rack)| Arc::new(SimulatedBookie::new(n, rack, random.clone())))
            .collect();
        let (ledgers, dials, lookups) = Default::default();
        Arc::new(Self { bookies, ledgers, random, dials, lookups })
    }

    /// A new client of this cluster.
    pub fn client(self: &Arc<Self>) -> Client {
        Client::new(self.clone(), self.clone())
    }

    /// The bookies, to which faults can be dealt.
    pub fn bookies(&self) -> &[Arc<SimulatedBookie>] {
        &self.bookies
    }

    /// How many ledgers exist.
    pub fn ledger_count(&self) -> usize {
        self.ledgers.lock().len()
    }

    /// How often clients have dialled a bookie.
    pub fn dial_count(&self) -> u64 {
        self.dials.load(Ordering::Relaxed)
    }

    /// How often clients have asked the catalog for one ledger's metadata, or for boot counts.
    pub fn lookup_count(&self) -> u64 {
        self.lookups.load(Ordering::Relaxed)
    }

    fn bookie(&self, address: &str) -> Option<&Arc<SimulatedBookie>> {
        self.bookies.iter().find(|bookie| bookie.describe().address == address)
    }
}

#[async_trait]
impl Transport for Simulated {
    async fn connect(&self, address: &str) -> io::Result<Box<dyn Stream>> {
        self.dials.fetch_add(1, Ordering::Relaxed);
        self.random.delay().await;
        self.bookie(address)
            .and_then(|bookie| bookie.accept())
            .ok_or(io::ErrorKind::ConnectionRefused.into())
    }
}

struct Randomness {
    seed: u64,
    draws: AtomicU64,
}

impl Randomness {
    fn below(&self, bound: u64) -> u64 {
        let draw = self.draws.fetch_add(1, Ordering::Relaxed);
        xxh3_64_with_seed(&draw.to_le_bytes(), self.seed) % bound
    }

    /// Usually a millisecond or so, but now and then long enough for much else to happen.
    fn latency(&self) -> Duration {
        let most_ms = if self.below(50) == 0 { 100 } else { 2 };
        Duration::from_millis(self.below(most_ms))
    }

    async fn delay(&self) {
        tokio::time::sleep(self.latency()).await;
    }
}
