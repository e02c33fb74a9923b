//! The order of a seal's steps, on a metadata store whose quick reads can be out of date.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use driftwood_encryption::Keys;
use driftwood_journal::contract::{append, assert_holds, commit, positions};
use driftwood_journal::{Journal, Memory, Rolling};
use driftwood_metadata::{Error, Metadata, Op, Version, Versioned};
use driftwood_protocol::Boot;
use parking_lot::Mutex;

const LOG: Boot = Boot(1);

#[derive(Default)]
struct Lagging {
    latest: driftwood_metadata::Memory,
    stale: Mutex<Option<Versioned>>,
    /// Calls that wait for a quorum's disks.
    slow_calls: AtomicUsize,
}

#[async_trait]
impl Metadata for Lagging {
    async fn get(&self, key: &str) -> Result<Option<Versioned>, Error> {
        self.slow_calls.fetch_add(1, Relaxed);
        self.latest.get(key).await
    }

    async fn peek(&self, _key: &str) -> Result<Option<Versioned>, Error> {
        Ok(self.stale.lock().clone())
    }

    async fn list(&self, dir: &str) -> Result<Vec<(String, Versioned)>, Error> {
        self.latest.list(dir).await
    }

    async fn commit(&self, ops: Vec<Op>) -> Result<Vec<Version>, Error> {
        self.slow_calls.fetch_add(1, Relaxed);
        self.latest.commit(ops).await
    }
}

impl Lagging {
    async fn catch_up(&self) {
        // The clock is paused, so this ends once the writer has linked its spare.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        *self.stale.lock() = self.latest.get(&format!("logs/{LOG}")).await.unwrap();
    }
}

fn journal() -> (Journal, Arc<Lagging>) {
    let metadata = Arc::new(Lagging::default());
    let journal = Journal::new(Arc::new(Memory::new()), metadata.clone(), Keys::for_tests());
    (journal.with_rolling(Rolling { full_bytes: 500, ..Rolling::default() }), metadata)
}

#[tokio::test(start_paused = true)]
async fn a_seal_waits_for_the_metadata_stores_disks_once() {
    let (journal, metadata) = journal();
    commit(&mut journal.create(LOG).await.unwrap(), 0..3).await;
    metadata.catch_up().await;
    metadata.slow_calls.store(0, Relaxed);
    assert_eq!(journal.seal(LOG).await, Ok(positions(0..3)));
    assert_eq!(metadata.slow_calls.load(Relaxed), 1);
}

#[tokio::test(start_paused = true)]
async fn a_sealer_that_began_with_an_old_chain_or_none_still_fences_every_ledger() {
    for seen_at in 0..=30 {
        let (journal, metadata) = journal();
        let mut writer = journal.create(LOG).await.unwrap();
        for next in 0..30 {
            if next == seen_at {
                metadata.catch_up().await;
            }
            commit(&mut writer, next..next + 1).await;
        }
        journal.trim(LOG, &[positions(20..u64::MAX)]).await.unwrap();
        let sealed = journal.seal(LOG).await.unwrap();
        assert_eq!(sealed.end.0, 30);
        append(&mut writer, 30..31);
        assert!(writer.committed().await.is_err());
        assert_eq!(journal.seal(LOG).await, Ok(sealed));
        assert_holds(&journal, LOG, 20..30).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_waits_for_no_disk_of_the_metadata_store_unless_the_chain_that_it_finds_is_too_old()
{
    let (journal, metadata) = journal();
    let mut writer = journal.create(LOG).await.unwrap();
    commit(&mut writer, 0..3).await;
    metadata.catch_up().await;
    metadata.slow_calls.store(0, Relaxed);
    assert_holds(&journal, LOG, 0..3).await;
    assert_eq!(metadata.slow_calls.load(Relaxed), 0);

    for next in 3..30 {
        commit(&mut writer, next..next + 1).await;
    }
    assert_holds(&journal, LOG, 0..30).await;
}

#[tokio::test(start_paused = true)]
async fn a_seal_that_was_prepared_before_the_writer_went_on_still_fences_every_ledger() {
    for prepared_at in 0..30 {
        let (journal, metadata) = journal();
        let mut writer = journal.create(LOG).await.unwrap();
        for next in 0..30 {
            if next == prepared_at {
                metadata.catch_up().await;
                journal.prepare_seal(LOG).await;
            }
            commit(&mut writer, next..next + 1).await;
        }
        assert_eq!(journal.seal(LOG).await, Ok(positions(0..30)));
        append(&mut writer, 30..31);
        assert!(writer.committed().await.is_err());
    }
}
