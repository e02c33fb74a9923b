//! Warms up each new bookie's JVM with fences and reads, before a failover needs them.
//!
//! In normal operation a bookie only appends. The first fence and the first reads make its JVM load
//! and compile their code, which takes longer than all the rest of a seal.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::bookies::BATCH_ENTRIES;
use crate::proto::entry::Entry;
use crate::proto::wire::Priority;
use crate::{Bookie, BookieState, Client, LedgerId};

const POLL_PERIOD: Duration = Duration::from_secs(10);
/// A JVM compiles what has run some hundreds of times.
const ROUNDS: u64 = 300;
const ENTRIES: u64 = 600;
/// Longer than a bookie keeps entries in memory, as reading them from disk is other code.
const FLUSHED_AFTER: Duration = Duration::from_millis(1_500);

impl Client {
    /// Warms up every bookie, once for each of its boots. `nonce` must differ between calls.
    pub async fn warm_up(&self, nonce: u64) -> Infallible {
        let mut done = BTreeSet::new();
        loop {
            let bookies = self.catalog.bookies().await.unwrap_or_default().into_iter();
            let new = bookies.filter(|it| it.state == BookieState::Writable);
            let new = new.filter(|it| !done.contains(&(it.address.clone(), it.boot.0)));
            let warm_ups = new.map(|Bookie { address, boot, .. }| async move {
                let ledger = xxh3_64(format!("rehearsal {nonce} {address} {}", boot.0).as_bytes());
                let outcome = self.warm_up_bookie(&address, LedgerId::new(ledger)).await;
                // The catalog never knew it. If this fails, the bookie collects it as an orphan.
                self.catalog.delete(LedgerId::new(ledger)).await.ok();
                outcome.is_ok().then_some((address, boot.0))
            });
            let warmed: Vec<_> = join_all(warm_ups).await;
            done.extend(warmed.into_iter().flatten());
            sleep(POLL_PERIOD).await;
        }
    }

    async fn warm_up_bookie(&self, bookie: &str, ledger: LedgerId) -> io::Result<()> {
        let payload = Bytes::from_static(&[0; 200]);
        let entry = |id| Entry { id, confirmed: id, length: 0, payload: payload.clone() };
        let entries: Vec<_> = (0..ENTRIES).map(entry).collect();
        self.bookies.restore(bookie, ledger, &entries).await?;
        for pause in [FLUSHED_AFTER, Duration::ZERO] {
            for round in 0..ROUNDS {
                self.bookies.fence(bookie, ledger).await?;
                // The end of a ledger is found by reading past it.
                self.bookies
                    .read(bookie, ledger, ENTRIES - round % 4..u64::MAX, Priority::High)
                    .await?;
                let batch = round..round + u64::from(BATCH_ENTRIES) / 16;
                self.bookies.read(bookie, ledger, batch, Priority::Bulk).await?;
            }
            sleep(pause).await;
        }
        Ok(())
    }
}
