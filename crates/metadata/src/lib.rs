//! A small linearizable key-value store, on which the cluster settles who owns what.
//!
//! This crate owns the [`Metadata`] contract and its backends. It must not know what the keys and
//! values mean.

#[cfg(feature = "contract")]
pub mod contract;
mod files;
mod memory;
mod op;
mod table;
mod zookeeper;

use std::sync::Arc;

use async_trait::async_trait;
use driftwood_tls::Credentials;

pub use files::{Files, KnownDir, directory_id};
pub use memory::Memory;
pub use op::{Expect, MAX_COMMIT_BYTES, Op, Version, Versioned};
pub use zookeeper::ZooKeeper;

/// A key-value store with atomic, conditional writes.
///
/// A key is a path such as `programs/17`: segments of ASCII letters, digits, `-`, `_` and `.`,
/// none of which starts with a dot. Directories need no creating.
///
/// ```text
///   commit ──► Ok            applied and durable; every later read, by any client, sees it
///          ├─► Conflict      not applied
///          ├─► Invalid       not applied
///          └─► Unavailable   unknown: it may have been applied, or may yet be
/// ```
///
/// Every write names the version that it replaces, so a write of unknown fate is settled by
/// reading the key and writing again: at most one of the two is applied.
#[async_trait]
pub trait Metadata: Send + Sync + 'static {
    /// The value of `key` at some moment during the call.
    async fn get(&self, key: &str) -> Result<Option<Versioned>, Error>;

    /// Like [`Self::get`], but it may be out of date, and so need not wait for a quorum's disks.
    /// That is enough for the first attempt at a compare-and-swap.
    async fn peek(&self, key: &str) -> Result<Option<Versioned>, Error> {
        self.get(key).await
    }

    /// The keys directly under `dir` (`programs`, with no trailing slash), in full and in order.
    ///
    /// It reflects every commit that returned before the call. It is not a snapshot: of a commit
    /// that runs meanwhile, it may show a part.
    async fn list(&self, dir: &str) -> Result<Vec<(String, Versioned)>, Error>;

    /// Like [`Self::list`], without the values.
    async fn list_keys(&self, dir: &str) -> Result<Vec<String>, Error> {
        Ok(self.list(dir).await?.into_iter().map(|(key, _)| key).collect())
    }

    /// The value of each key, in order, each at some moment during the call.
    async fn get_many(&self, keys: &[String]) -> Result<Vec<Option<Versioned>>, Error> {
        futures::future::try_join_all(keys.iter().map(|key| self.get(key))).await
    }

    /// Applies all of `ops` or none. A key may appear once, and the sum of [`Op::size`] is at most
    /// [`MAX_COMMIT_BYTES`].
    ///
    /// Returns one version per op: for a put the key's new one, otherwise [`Version::NONE`].
    async fn commit(&self, ops: Vec<Op>) -> Result<Vec<Version>, Error>;
}

/// Why a call failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// An expectation did not hold. Nothing was applied.
    #[error("another writer changed the metadata first")]
    Conflict,
    /// The store did not answer. A commit may or may not have been applied.
    #[error("the metadata store is unavailable: {0}")]
    Unavailable(String),
    /// The request can never succeed. Nothing was applied.
    #[error("the metadata store cannot take this request: {0}")]
    Invalid(String),
}

/// Opens the store at `file:///DIR` or `zk://HOST:PORT,HOST:PORT,...`. It does not wait for the
/// store to be reachable.
pub fn open(url: &str, tls: Option<&Credentials>) -> Result<Arc<dyn Metadata>, Error> {
    match url.split_once("://") {
        Some(("file", dir)) if dir.starts_with('/') => {
            Ok(Arc::new(Files::open(dir.as_ref())?.verified()?))
        }
        Some(("zk", servers)) => Ok(Arc::new(ZooKeeper::new(servers.split(','))?.with_tls(tls))),
        _ => Err(Error::Invalid(format!("`{url}` is neither file:///DIR nor zk://HOST:PORT,..."))),
    }
}
