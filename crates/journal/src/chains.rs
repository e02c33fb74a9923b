//! Chains in the metadata store.
//!
//! ```text
//!   logs/<boot>           the chain, as `format` lays it out
//!   deleted-logs/<boot>   the same, with no ledgers left
//! ```
//!
//! The second key names the ledger that a process which was paused through its own eviction may yet
//! create. It stays until the log is forgotten.

use std::sync::Arc;

use bytes::Bytes;
use driftwood_metadata::{self as metadata, Expect, Metadata, Op, Version};
use driftwood_protocol::Boot;

use crate::chain::Chain;
use crate::{Error, format};

const LIVE: &str = "logs";
const DELETED: &str = "deleted-logs";

#[derive(Clone)]
pub struct Chains {
    pub metadata: Arc<dyn Metadata>,
}

impl Chains {
    pub async fn get(&self, log: Boot) -> Result<Chain, Error> {
        Ok(self.load(log).await?.0)
    }

    /// Whether the log has been created, and not deleted.
    pub async fn is_live(&self, log: Boot) -> Result<bool, Error> {
        Ok(self.metadata.get(&key(LIVE, log)).await?.is_some())
    }

    /// The chain of a live log as it was lately, at the price of a read from one server.
    pub async fn peek(&self, log: Boot) -> Result<Option<(Chain, Version)>, Error> {
        let key = key(LIVE, log);
        let stored = self.metadata.peek(&key).await?;
        stored.map(|stored| Ok((decode(&key, &stored.value)?, stored.version))).transpose()
    }

    /// Keeps the writer of a log from linking any more ledgers, and returns its chain. That takes
    /// one write and no read if `peeked` is still the latest.
    pub async fn freeze(
        &self,
        log: Boot,
        peeked: Option<(Chain, Version)>,
    ) -> Result<Chain, Error> {
        if let Some((mut chain, version)) = peeked.filter(|(chain, _)| !chain.is_frozen()) {
            chain.freeze();
            if self.replace(log, &chain, Some(version)).await? {
                return Ok(chain);
            }
        }
        self.change(log, |chain, is_known| {
            chain.freeze();
            is_known.then_some(()).ok_or(Error::Absent(log))
        })
        .await
    }

    /// The chains of all logs that have not been deleted.
    pub async fn list(&self) -> Result<Vec<(Boot, Chain)>, Error> {
        let parse = |(key, stored): (String, metadata::Versioned)| {
            let name = key.rsplit('/').next().unwrap_or_default();
            let boot = u64::from_str_radix(name, 16)
                .map_err(|_| Error::Corrupt(format!("`{key}` does not name a log")))?;
            Ok((Boot(boot), decode(&key, &stored.value)?))
        };
        self.metadata.list(LIVE).await?.into_iter().map(parse).collect()
    }

    /// Applies `change` to the latest chain by compare-and-swap, and returns the result.
    pub async fn update(
        &self,
        log: Boot,
        change: impl Fn(&mut Chain) -> Result<(), Error>,
    ) -> Result<Chain, Error> {
        self.change(log, |chain, _| change(chain)).await
    }

    /// The same. `change` is also told whether the store knows the log at all.
    async fn change(
        &self,
        log: Boot,
        change: impl Fn(&mut Chain, bool) -> Result<(), Error>,
    ) -> Result<Chain, Error> {
        loop {
            let (before, version) = self.load(log).await?;
            let mut chain = before.clone();
            // A deleted log has no live key, but is frozen.
            change(&mut chain, version.is_some() || before.is_frozen())?;
            if chain == before {
                return Ok(chain);
            }
            if self.replace(log, &chain, version).await? {
                return Ok(chain);
            }
        }
    }

    /// Puts a log on the list, unless it is known, and returns its chain.
    pub async fn register(&self, log: Boot) -> Result<Chain, Error> {
        let chain = Chain::default();
        if self.replace(log, &chain, None).await? { Ok(chain) } else { self.get(log).await }
    }

    /// Returns `false` if the stored chain is not at `version`, or the log has been deleted.
    async fn replace(
        &self,
        log: Boot,
        chain: &Chain,
        version: Option<Version>,
    ) -> Result<bool, Error> {
        self.swap(vec![
            Op::Put { key: key(LIVE, log), value: self.encode(chain), expect: version.into() },
            Op::Check { key: key(DELETED, log), expect: Expect::Absent },
        ])
        .await
    }

    /// Takes a sealed log, whose ledgers have been deleted, off the list.
    pub async fn mark_deleted(&self, log: Boot) -> Result<(), Error> {
        while let (mut chain, Some(version)) = self.load(log).await? {
            chain.forget(&chain.unneeded(&[]));
            let ops = vec![
                Op::Delete { key: key(LIVE, log), expect: Expect::Version(version) },
                Op::Put {
                    key: key(DELETED, log),
                    value: self.encode(&chain),
                    expect: Expect::Absent,
                },
            ];
            if self.swap(ops).await? {
                break;
            }
        }
        Ok(())
    }

    /// Removes the last trace of a deleted log.
    pub async fn forget(&self, log: Boot) -> Result<(), Error> {
        let key = key(DELETED, log);
        while let Some(stored) = self.metadata.get(&key).await? {
            let expect = Expect::Version(stored.version);
            if self.swap(vec![Op::Delete { key: key.clone(), expect }]).await? {
                break;
            }
        }
        Ok(())
    }

    /// The chain, and the version of its live key if it has one.
    async fn load(&self, log: Boot) -> Result<(Chain, Option<Version>), Error> {
        let (live, deleted) = (key(LIVE, log), key(DELETED, log));
        if let Some(stored) = self.metadata.get(&live).await? {
            return Ok((decode(&live, &stored.value)?, Some(stored.version)));
        }
        let tombstone =
            self.metadata.get(&deleted).await?.map(|stored| decode(&deleted, &stored.value));
        Ok((tombstone.transpose()?.unwrap_or_default(), None))
    }

    fn encode(&self, chain: &Chain) -> Bytes {
        format::encode_chain(chain)
    }

    /// Whether `ops` were applied, rather than conflicting with another write.
    async fn swap(&self, ops: Vec<Op>) -> Result<bool, Error> {
        match self.metadata.commit(ops).await {
            Ok(_) => Ok(true),
            Err(metadata::Error::Conflict) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

fn key(dir: &str, log: Boot) -> String {
    format!("{dir}/{log}")
}

fn decode(key: &str, value: &[u8]) -> Result<Chain, Error> {
    format::decode_chain(value).map_err(|why| Error::unreadable(format!("the chain `{key}`"), why))
}
