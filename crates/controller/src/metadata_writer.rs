//! The leader's fenced writer for the metadata store.
//!
//! Every commit also rewrites the lease, by compare-and-swap, with a higher serial. That one write
//! fences a deposed leader, shows followers that this one is alive, and reveals afterwards whether
//! a commit whose answer was lost had been applied.
//!
//! The lease also has a checksum of all the records. A leader deletes whatever they do not name, so
//! it must know that the server from which it loaded them has not lost any.

use std::sync::Arc;
use std::time::Duration;

use driftwood_metadata::{Error, Expect, Metadata, Op, Version};
use driftwood_protocol::timeouts::LEASE_RENEW_EVERY;
use driftwood_protocol::{FormatLevel, Term};
use tokio::time::{sleep, timeout};

use crate::inventory::Inventory;
use crate::records::{
    Changes, Key, LEASE_KEY, Lease, Write, encode, encode_compactly, split_level,
};
use crate::{SecondCluster, Unreadable};

pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_AFTER: Duration = Duration::from_millis(50);

/// Why this leader may write no more.
#[derive(Debug, thiserror::Error)]
pub enum Deposed {
    #[error("another controller has taken over")]
    Replaced,
    #[error("this controller seems to be cut off")]
    Resigned,
    #[error("the metadata store refuses a commit for good: {0}")]
    Refused(Error),
    #[error(transparent)]
    SecondCluster(SecondCluster),
}

pub struct MetadataWriter {
    metadata: Arc<dyn Metadata>,
    lease: Lease,
    lease_version: Version,
    inventory: Inventory,
}

impl MetadataWriter {
    pub fn new(metadata: Arc<dyn Metadata>, lease: Lease, version: Version) -> Self {
        Self { metadata, lease, lease_version: version, inventory: Inventory::default() }
    }

    pub fn term(&self) -> Term {
        self.lease.term
    }

    /// The number of the latest list of changes.
    pub fn changes(&self) -> u64 {
        self.lease.changes
    }

    /// Renews the lease until `work` is done, so that followers do not mistake it for a pause.
    pub async fn keep_lease_during<T>(
        &mut self,
        work: impl Future<Output = T>,
    ) -> Result<T, Deposed> {
        let mut work = std::pin::pin!(work);
        loop {
            if let Ok(outcome) = timeout(LEASE_RENEW_EVERY, &mut work).await {
                return Ok(outcome);
            }
            // The work must go on meanwhile, since the renewal may queue behind its calls.
            let mut renewal = std::pin::pin!(self.commit(Vec::new()));
            tokio::select! {
                biased;
                renewed = &mut renewal => renewed?,
                outcome = &mut work => return renewal.await.map(|()| outcome),
            }
        }
    }

    /// Takes over what is known of the records. None may be written before.
    pub fn adopt(&mut self, inventory: Inventory) {
        self.inventory = inventory;
    }

    /// Whether those are all the records that earlier leaders left, and no others, if any has left its sum.
    pub fn has_all_records(&self) -> Option<bool> {
        self.lease.checksum.map(|sum| sum == self.inventory.sum())
    }

    /// Takes them for the right ones, from the next commit on.
    pub fn trust_records(&mut self) {
        self.lease.checksum = Some(self.inventory.sum());
    }

    /// Applies `writes`, waiting out any outage.
    /// If it fails, this writer must not be used again.
    pub async fn commit(&mut self, mut writes: Vec<Write>) -> Result<(), Deposed> {
        let mut lease = Lease { serial: self.lease.serial + 1, ..self.lease.clone() };
        writes.retain(|it| it.value.is_some() || self.inventory.expect(&it.path) != Expect::Absent);
        if !writes.is_empty() {
            lease.changes += 1;
            let paths = writes.iter().map(|it| &it.path).filter(|it| !it.starts_with("specs/"));
            let changes = Changes { number: lease.changes, paths: paths.cloned().collect() };
            let value = Some(encode_compactly(&changes));
            writes.push(Write { path: Changes::path(lease.changes), value });
        }
        let sum_before = self.inventory.sum();
        let mut ops = Vec::from_iter(writes.into_iter().map(|write| self.plan(write)));
        let change = self.inventory.sum().wrapping_sub(sum_before);
        lease.checksum = lease.checksum.map(|sum| sum.wrapping_add(change));
        let (value, expect) = (encode(&lease), Expect::Version(self.lease_version));
        ops.push(Op::Put { key: LEASE_KEY.to_owned(), value: value.clone(), expect });

        self.lease_version = loop {
            let error = match within(CALL_TIMEOUT, self.metadata.commit(ops.clone())).await {
                Ok(versions) => break versions[ops.len() - 1],
                Err(error) => error,
            };
            // Even a conflict may be with our own earlier attempt.
            let found = retry(CALL_TIMEOUT, || self.metadata.get(LEASE_KEY)).await;
            let found = found.ok_or(Deposed::Replaced)?;
            if found.value == value {
                break found.version;
            } else if found.version != self.lease_version {
                return Err(Deposed::Replaced);
            } else if !matches!(error, Error::Unavailable(_)) {
                return Err(Deposed::Refused(error));
            }
            tracing::warn!(%error, "a commit has not been applied; trying again");
            sleep(RETRY_AFTER).await;
        };
        self.lease = lease;
        Ok(())
    }

    /// The lease's version guards every other key.
    fn plan(&mut self, Write { path: key, value }: Write) -> Op {
        let expect = self.inventory.expect(&key);
        self.inventory.note(&key, value.as_deref().map(|value| (value, Version::GUARDED)));
        match value {
            Some(value) => Op::PutGuarded { key, value, expect },
            None => Op::Delete { key, expect },
        }
    }
}

/// The format level of the cluster whose metadata this is, unless there is none yet. It only reads,
/// and waits out any outage.
pub async fn cluster_format(metadata: &dyn Metadata) -> Result<Option<FormatLevel>, Unreadable> {
    // Every new leader rewrites the settings, which stand in for a lease that somebody has deleted.
    for path in [LEASE_KEY.to_owned(), Key::Settings.path()] {
        if let Some(found) = retry(CALL_TIMEOUT, || metadata.get(&path)).await {
            let level = split_level(&found.value).map(|(level, _)| Some(level));
            return level.map_err(|problem| Unreadable { path, problem });
        }
    }
    Ok(None)
}

/// Like [`retry`], doubling the limit whenever it expires. Any fixed one would be too short for some
/// number of programs, and then no controller could ever lead.
pub async fn retry_patiently<T, F>(call: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, Error>>,
{
    let mut limit = CALL_TIMEOUT;
    loop {
        match timeout(limit, call()).await {
            Ok(Ok(answer)) => return answer,
            Ok(Err(error)) => tracing::debug!(%error, "waiting for the metadata store"),
            Err(_) => limit = limit.saturating_mul(2),
        }
        sleep(RETRY_AFTER).await;
    }
}

pub async fn within<T>(
    limit: Duration,
    call: impl Future<Output = Result<T, Error>>,
) -> Result<T, Error> {
    let late = |_| Err(Error::Unavailable(format!("no answer within {limit:?}")));
    timeout(limit, call).await.unwrap_or_else(late)
}

pub async fn retry<T, F>(limit: Duration, call: impl Fn() -> F) -> T
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match within(limit, call()).await {
            Ok(answer) => return answer,
            Err(error) => tracing::debug!(%error, "waiting for the metadata store"),
        }
        sleep(RETRY_AFTER).await;
    }
}

#[cfg(test)]
mod tests {
    use driftwood_metadata::{Memory, Versioned};

    use super::*;
    use crate::records::Contact;

    /// Serves one call at a time, in order, as the embedded store does.
    #[derive(Default)]
    struct InTurn(Memory, tokio::sync::Mutex<()>);

    #[async_trait::async_trait]
    impl Metadata for InTurn {
        async fn get(&self, key: &str) -> Result<Option<Versioned>, Error> {
            let _turn = self.1.lock().await;
            self.0.get(key).await
        }

        async fn list(&self, dir: &str) -> Result<Vec<(String, Versioned)>, Error> {
            let _turn = self.1.lock().await;
            sleep(2 * LEASE_RENEW_EVERY).await;
            self.0.list(dir).await
        }

        async fn commit(&self, ops: Vec<Op>) -> Result<Vec<Version>, Error> {
            let _turn = self.1.lock().await;
            self.0.commit(ops).await
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_renewal_that_queues_behind_the_reading_of_records_does_not_stop_that_reading() {
        let metadata = Arc::new(InTurn::default());
        let mut writer = claim(metadata.clone()).await;
        let read = futures::future::try_join_all(["a", "b"].map(|dir| metadata.list(dir)));
        let read = timeout(Duration::from_secs(120), writer.keep_lease_during(read)).await;
        assert!(read.expect("each waits for the other").unwrap().is_ok());
        assert_eq!(writer.lease.serial, 1);
    }

    async fn claim(metadata: Arc<dyn Metadata>) -> MetadataWriter {
        let [name, control_address, api_url] = Default::default();
        let holder = Contact { name, control_address, api_url };
        let lease =
            Lease { term: Term(1), holder, nonce: 1, serial: 0, checksum: None, changes: 0 };
        let claim =
            Op::Put { key: LEASE_KEY.into(), value: encode(&lease), expect: Expect::Absent };
        let version = metadata.commit(vec![claim]).await.unwrap()[0];
        MetadataWriter::new(metadata, lease, version)
    }

    /// A changed lease shows followers that the leader is alive, and the leader that its commit was
    /// applied.
    #[tokio::test]
    async fn every_commit_changes_the_lease() {
        let metadata = Arc::new(Memory::new());
        let mut writer = claim(metadata.clone()).await;
        let mut seen = vec![encode(&writer.lease)];
        for _ in 0..2 {
            writer.commit(Vec::new()).await.unwrap();
            let stored = metadata.get(LEASE_KEY).await.unwrap().unwrap().value;
            assert!(!seen.contains(&stored));
            seen.push(stored);
        }
    }
}
