//! Tells a journal that is slow from one that is out of reach.
//!
//! A commit that does not come looks the same in both cases, but only in the second would another
//! executor do better. So while entries wait, the writer keeps opening connections to its ledger's
//! servers. The kernel accepts those however slow the disk is.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::timeouts::{LOG_EVICT_AFTER, LOG_PROBE_EVERY};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

use crate::Ledgers;

/// When a waiting writer last reached a quorum of its servers. Cheap to clone, and to read from any
/// thread.
#[derive(Clone, Default)]
pub struct Contact(Arc<Mutex<Option<Instant>>>);

impl Contact {
    /// How long ago that was.
    pub fn age(&self) -> Duration {
        self.0.lock().map_or(Duration::MAX, |at| at.elapsed())
    }

    /// Probes overlap, so one whose packet is lost holds up no other.
    pub(super) async fn maintain(
        self,
        ledgers: Arc<dyn Ledgers>,
        servers: Arc<[String]>,
    ) -> Infallible {
        let mut ticks = interval(LOG_PROBE_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut probes = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(outcome) = probes.next() => if outcome == Ok(true) {
                    *self.0.lock() = Some(Instant::now());
                },
                _ = ticks.tick() => probes.push(timeout(LOG_EVICT_AFTER, ledgers.reaches(&servers))),
            }
        }
    }
}
