//! The leader's fenced writer for the metadata store.
//!
//! Every commit also rewrites the lease, by compare-and-swap, with a higher serial. That one write
//! fences a deposed leader, shows followers that this one is alive, and reveals afterwards whether
//! a commit whose answer was lost had been applied.
//!
//! The lease also has a checksum of all the records. A leader deletes whatever they do not name, so
//! it must know that the server from which it loaded them has not lost any.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_metadata::{Error, Metadata, Op, Version, Versioned};
use driftwood_protocol::timeouts::LEASE_RENEW_EVERY;
use driftwood_protocol::{FormatLevel, Term};
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::{sleep, timeout};

use crate::records::{DIRECTORIES, Key, LEASE_KEY, Lease, Write, checksum, encode, split_level};
use crate::{SecondCluster, Unreadable};

pub const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const FIRST_LIST_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_AFTER: Duration = Duration::from_millis(50);
const READS_AT_ONCE: usize = 64;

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
    /// The cluster's format level, as stored in the lease.
    format: FormatLevel,
    versions: BTreeMap<String, Version>,
    /// Of each record, as it was loaded or last written.
    checksums: BTreeMap<String, u64>,
}

impl MetadataWriter {
    pub fn new(
        metadata: Arc<dyn Metadata>,
        lease: Lease,
        format: FormatLevel,
        version: Version,
    ) -> Self {
        let versions = [(LEASE_KEY.to_owned(), version)].into();
        Self { metadata, lease, format, versions, checksums: BTreeMap::new() }
    }

    pub fn term(&self) -> Term {
        self.lease.term
    }

    pub fn format(&self) -> FormatLevel {
        self.format
    }

    /// Reads every record, and confirms that nobody else has written meanwhile.
    pub async fn load(&mut self) -> Result<BTreeMap<String, Bytes>, Deposed> {
        let metadata = &self.metadata.clone();
        let lists = DIRECTORIES.map(|directory| list(&**metadata, directory));
        let mut lists = std::pin::pin!(join_all(lists));
        let lists = loop {
            // A large fleet takes a while, which followers must not mistake for a pause.
            let lists = timeout(LEASE_RENEW_EVERY, &mut lists).await;
            self.commit(self.format, Vec::new()).await?;
            if let Ok(lists) = lists {
                break lists;
            }
        };
        let mut values = BTreeMap::new();
        for (path, found) in lists.into_iter().flatten() {
            self.versions.entry(path.clone()).or_insert(found.version);
            self.checksums.insert(path.clone(), checksum(&path, &found.value));
            values.insert(path, found.value);
        }
        if self.lease.checksum.is_none() {
            self.trust_records();
        }
        Ok(values)
    }

    /// Whether the records that were loaded are all those that earlier leaders left, and no others.
    pub fn has_all_records(&self) -> bool {
        self.lease.checksum == Some(self.sum())
    }

    /// Takes the records that were loaded for the right ones, from the next commit on.
    pub fn trust_records(&mut self) {
        self.lease.checksum = Some(self.sum());
    }

    fn sum(&self) -> u64 {
        self.checksums.values().fold(0, |sum, it| sum.wrapping_add(*it))
    }

    /// Applies `writes`, waiting out any outage. `format` becomes the cluster's level with them.
    pub async fn commit(
        &mut self,
        format: FormatLevel,
        mut writes: Vec<Write>,
    ) -> Result<(), Deposed> {
        let mut lease = Lease { serial: self.lease.serial + 1, ..self.lease.clone() };
        writes.retain(|write| write.value.is_some() || self.versions.contains_key(&write.path));
        // If the commit fails, this writer is not used again.
        for Write { path, value } in &writes {
            let new = value.as_ref().map(|value| checksum(path, value));
            let old = match new {
                Some(new) => self.checksums.insert(path.clone(), new),
                None => self.checksums.remove(path),
            };
            let change = new.unwrap_or(0).wrapping_sub(old.unwrap_or(0));
            lease.checksum = lease.checksum.map(|sum| sum.wrapping_add(change));
        }
        writes.push(Write { path: LEASE_KEY.to_owned(), value: Some(encode(format, &lease)) });
        let ops: Vec<_> = writes.iter().map(|write| self.op(write)).collect();

        let versions = loop {
            let error = match within(CALL_TIMEOUT, self.metadata.commit(ops.clone())).await {
                Ok(versions) => break versions,
                Err(error) => error,
            };
            // Even a conflict may be with our own earlier attempt.
            let found = retry(CALL_TIMEOUT, || self.metadata.get(LEASE_KEY)).await;
            let found = found.ok_or(Deposed::Replaced)?;
            if found.value == encode(format, &lease) {
                let mut versions = self.read_versions(&writes[..writes.len() - 1]).await;
                versions.push(found.version);
                break versions;
            } else if found.version != self.versions[LEASE_KEY] {
                return Err(Deposed::Replaced);
            } else if !matches!(error, Error::Unavailable(_)) {
                return Err(Deposed::Refused(error));
            }
            tracing::warn!(%error, "a commit has not been applied; trying again");
            sleep(RETRY_AFTER).await;
        };
        for (Write { path, value }, version) in writes.into_iter().zip(versions) {
            match value {
                Some(_) => self.versions.insert(path, version),
                None => self.versions.remove(&path),
            };
        }
        (self.lease, self.format) = (lease, format);
        Ok(())
    }

    fn op(&self, write: &Write) -> Op {
        let (key, expect) = (write.path.clone(), self.versions.get(&write.path).copied().into());
        match write.value.clone() {
            Some(value) => Op::Put { key, value, expect },
            None => Op::Delete { key, expect },
        }
    }

    async fn read_versions(&self, writes: &[Write]) -> Vec<Version> {
        let read = async |write: &Write| {
            let found = retry(CALL_TIMEOUT, || self.metadata.get(&write.path)).await;
            found.map_or(Version::NONE, |found| found.version)
        };
        let reads: Vec<_> = writes.iter().map(read).collect();
        stream::iter(reads).buffered(READS_AT_ONCE).collect().await
    }
}

/// The format level of the cluster whose metadata this is, unless there is none yet. It only reads,
/// and waits out any outage.
pub async fn cluster_format(metadata: &dyn Metadata) -> Result<Option<FormatLevel>, Unreadable> {
    // The settings are rewritten by every raise, and stand in for a lease that somebody has deleted.
    for path in [LEASE_KEY.to_owned(), Key::Settings.path()] {
        if let Some(found) = retry(CALL_TIMEOUT, || metadata.get(&path)).await {
            let level = split_level(&found.value).map(|(level, _)| Some(level));
            return level.map_err(|problem| Unreadable { path, problem });
        }
    }
    Ok(None)
}

/// Lists a directory, doubling the timeout whenever it expires. Any fixed timeout would be too
/// short for some number of programs, and then no controller could ever lead.
async fn list(metadata: &dyn Metadata, directory: &str) -> Vec<(String, Versioned)> {
    let mut limit = FIRST_LIST_TIMEOUT;
    loop {
        match timeout(limit, metadata.list(directory)).await {
            Ok(Ok(listing)) => return listing,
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
    use driftwood_metadata::{Expect, Memory};

    use super::*;
    use crate::records::Contact;

    /// A changed lease shows followers that the leader is alive, and the leader that its commit was
    /// applied.
    #[tokio::test]
    async fn every_commit_changes_the_lease() {
        let (metadata, format) = (Arc::new(Memory::new()), FormatLevel::V1);
        let [name, control_address, api_url] = Default::default();
        let holder = Contact { name, control_address, api_url };
        let lease = Lease { term: Term(1), holder, nonce: 1, serial: 0, checksum: None };
        let claim = Op::Put {
            key: LEASE_KEY.into(),
            value: encode(format, &lease),
            expect: Expect::Absent,
        };
        let version = metadata.commit(vec![claim]).await.unwrap()[0];
        let mut writer = MetadataWriter::new(metadata.clone(), lease.clone(), format, version);
        let mut seen = vec![encode(format, &lease)];
        for _ in 0..2 {
            writer.commit(format, Vec::new()).await.unwrap();
            let stored = metadata.get(LEASE_KEY).await.unwrap().unwrap().value;
            assert!(!seen.contains(&stored));
            seen.push(stored);
        }
    }
}
