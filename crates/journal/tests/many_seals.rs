//! What the loss of a rack asks of the journal's servers, on simulated bookies in virtual time.

use std::sync::Arc;
use std::time::Duration;

use driftwood_bookkeeper::simulated::Simulated;
use driftwood_encryption::Keys;
use driftwood_journal::contract::{assert_holds, commit, positions};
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
