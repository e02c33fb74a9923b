//! What the loss of a rack asks of the journal's servers, on simulated bookies in virtual time.

use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use driftwood_bookkeeper::simulated::Simulated;
use driftwood_bookkeeper::{Event, LedgerId};
use driftwood_encryption::Keys;
use driftwood_journal::contract::{assert_holds, commit, entry, positions};
use driftwood_journal::{BookKeeper, Journal, LogWriter};
use driftwood_metadata::Memory;
use driftwood_protocol::Boot;
use futures::future::join_all;
use tokio::time::sleep;

const ENTRIES: u64 = 10;

struct Rack {
    cluster: Arc<Simulated>,
    metadata: Arc<Memory>,
    writers: Vec<LogWriter>,
}

fn logs() -> impl Iterator<Item = Boot> {
    (1..=20).map(Boot)
}

impl Rack {
    async fn new(seed: u64) -> Self {
        let (cluster, metadata) = (Simulated::new(3, seed), Arc::new(Memory::new()));
        let mut rack = Self { cluster, metadata, writers: Vec::new() };
        for log in logs() {
            let mut writer = rack.client().create(log).await.unwrap();
            commit(&mut writer, 0..ENTRIES).await;
            rack.writers.push(writer);
        }
        // The clock is paused, so this ends once every writer has its spare.
        sleep(Duration::from_secs(5)).await;
        rack
    }

    fn client(&self) -> Journal {
        let ledgers = Arc::new(BookKeeper::new(self.cluster.client()));
        Journal::new(ledgers, self.metadata.clone(), Keys::for_tests())
    }

    /// How often `work` dials a bookie.
    async fn dials_of(&self, work: impl Future) -> u64 {
        let before = self.cluster.dial_count();
        work.await;
        self.cluster.dial_count() - before
    }
}

/// The simulated catalog loses some answers.
async fn seal(journal: &Journal, log: Boot) {
    loop {
        if let Ok(sealed) = journal.seal(log).await {
            return assert_eq!(sealed, positions(0..ENTRIES));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn twenty_seals_and_their_reads_dial_each_bookie_once() {
    for seed in 0..10 {
        let rack = Rack::new(seed).await;
        let (leader, heir) = (rack.client(), rack.client());
        assert_eq!(rack.dials_of(join_all(logs().map(|log| seal(&leader, log)))).await, 3);
        let reads = logs().map(|log| assert_holds(&heir, log, 0..ENTRIES));
        assert!(rack.dials_of(join_all(reads)).await <= 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_client_that_stays_connected_seals_with_no_dial_even_after_a_bookie_has_restarted() {
    let rack = Rack::new(0).await;
    let follower = rack.client();
    tokio::spawn(follower.clone().stay_connected());
    sleep(Duration::from_secs(1)).await;
    rack.cluster.bookies()[0].kill();
    rack.cluster.bookies()[0].start();
    sleep(Duration::from_secs(60)).await;
    assert_eq!(rack.dials_of(join_all(logs().map(|log| seal(&follower, log)))).await, 0);
}

const LEDGER: LedgerId = LedgerId::new(1);

#[tokio::test(start_paused = true)]
async fn a_recovery_that_was_prepared_looks_nothing_up() {
    let cluster = Simulated::new(3, 0);
    let client = cluster.client();
    while client.create(LEDGER, "test").await.is_err() {}
    client.prepare_recovery(LEDGER).await.unwrap();
    let before = cluster.lookup_count();
    _ = client.recover(LEDGER).await;
    assert_eq!(cluster.lookup_count(), before);
    assert_eq!(client.recover(LEDGER).await, Ok(0));
}

/// One bookie lags, and one that has the entry comes back empty, though it was sound when it was looked up.
#[tokio::test(start_paused = true)]
async fn a_bookie_that_restarts_after_a_recovery_was_prepared_cannot_shorten_the_ledger() {
    for seed in 0..50 {
        let cluster = Simulated::new(3, seed);
        let (client, [lagging, wiped, whole]) = (cluster.client(), cluster.bookies()) else {
            unreachable!()
        };
        let Ok(mut writer) = client.create(LEDGER, "test").await else { continue };
        client.prepare_recovery(LEDGER).await.unwrap();
        lagging.set_full(true);
        writer.append(entry(0));
        while poll_fn(|cx| writer.poll_event(cx)).await != Event::Confirmed(1) {}
        sleep(Duration::from_millis(500)).await;
        drop(writer);
        wiped.restore();
        wiped.start();
        whole.set_paused(true);
        lagging.set_full(false);
        assert!(client.recover(LEDGER).await.is_err());
        whole.set_paused(false);
        while client.recover(LEDGER).await.map(|entries| assert_eq!(entries, 1)).is_err() {}
    }
}
