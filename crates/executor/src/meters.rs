//! Figures that tasks keep up to date for the heartbeat to report.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use driftwood_protocol::holding::Standbys;
use parking_lot::Mutex;

/// A number that any task may change.
#[derive(Default)]
pub struct Meter(AtomicU64);

impl Meter {
    pub fn add(&self, amount: impl TryInto<u64>) {
        self.0.fetch_add(amount.try_into().unwrap_or(0), Ordering::Relaxed);
    }

    pub fn get(&self) -> u64 {
        self.0.load(Ordering::Acquire)
    }
}

/// One boot's figures. [`Vitals`](driftwood_protocol::control::Vitals) explains each.
#[derive(Default)]
pub struct Meters {
    pub commit_us: Meter,
    pub journal_bytes: Meter,
    pub checkpoint_bytes: Meter,
    pub store_requests: Meter,
    pub fed_bytes: Meter,
    pub held_bytes: Meter,
    pub cross_zone_bytes: Meter,
    /// The addresses of the standbys that count for that. It has one for each executor at most.
    other_zones: Mutex<BTreeSet<String>>,
    /// Shared with every call that waits for the store. A flag would outlast one that is cancelled.
    store_outage: Arc<()>,
    /// Likewise with those of them that wait for one object, while the store answers.
    bad_objects: Arc<()>,
}

impl Meters {
    /// Learns which of these are in other zones.
    pub fn handle_standbys(&self, Standbys { addresses, in_other_zones }: &Standbys) {
        let mut known = self.other_zones.lock();
        addresses.iter().flatten().for_each(|it| _ = known.remove(it));
        known.extend(in_other_zones.iter().cloned());
    }

    /// So many bytes are being sent to the standby at `address`.
    pub fn count_sent(&self, address: &str, bytes: usize) {
        if self.other_zones.lock().contains(address) {
            self.cross_zone_bytes.add(bytes);
        }
    }

    /// The store counts as down until the result is dropped.
    pub fn wait_for_store(&self) -> Arc<()> {
        self.store_outage.clone()
    }

    /// One of those waits is not the fault of the whole store, until the result is dropped.
    pub fn blame_object(&self) -> Arc<()> {
        self.bad_objects.clone()
    }

    /// Whether it is down for more than single objects, which no other executor could read either.
    pub fn is_whole_store_down(&self) -> bool {
        Arc::strong_count(&self.store_outage) > Arc::strong_count(&self.bad_objects)
    }

    pub fn is_store_down(&self) -> bool {
        Arc::strong_count(&self.store_outage) > 1
    }
}
