//! Chains in the metadata store.
//!
//! ```text
//!   logs/<boot>           format: u8 = 1 │ the chain, in postcard
//!   deleted-logs/<boot>   the same, with no ledgers left
//! ```
//!
//! The second key is a few bytes that stay for ever. Without it, a process that slept through its
//! own eviction could wake, find no chain, and create its log afresh.

use std::sync::Arc;

use bytes::Bytes;
use driftwood_metadata::{self as metadata, Expect, Metadata, Op, Version};
use driftwood_protocol::Boot;

use crate::Error;
use crate::chain::Chain;

const LIVE: &str = "logs";
const DELETED: &str = "deleted-logs";
const FORMAT: u8 = 1;

#[derive(Clone)]
pub struct Chains(pub Arc<dyn Metadata>);

impl Chains {
    pub async fn get(&self, log: Boot) -> Result<Chain, Error> {
        Ok(self.load(log).await?.0)
    }

    /// The chains of all logs that have not been deleted.
    pub async fn list(&self) -> Result<Vec<(Boot, Chain)>, Error> {
        let parse = |(key, stored): (String, metadata::Versioned)| {
            let name = key.rsplit('/').next().unwrap_or_default();
            let boot = u64::from_str_radix(name, 16)
                .map_err(|_| Error::Corrupt(format!("`{key}` does not name a log")))?;
            Ok((Boot(boot), decode(&key, &stored.value)?))
        };
        self.0.list(LIVE).await?.into_iter().map(parse).collect()
    }

    /// Applies `change` to the latest chain by compare-and-swap, and returns the result.
    pub async fn update(
        &self,
        log: Boot,
        change: impl Fn(&mut Chain) -> Result<(), Error>,
    ) -> Result<Chain, Error> {
        loop {
            let (before, version) = self.load(log).await?;
            let mut chain = before.clone();
            change(&mut chain)?;
            if chain == before {
                return Ok(chain);
            }
            let ops = vec![
                Op::Put { key: key(LIVE, log), value: encode(&chain), expect: version.into() },
                Op::Check { key: key(DELETED, log), expect: Expect::Absent },
            ];
            if self.swap(ops).await? {
                return Ok(chain);
            }
        }
    }

    /// Puts a log on the list, unless it has ever been there, and returns its chain.
    pub async fn enlist(&self, log: Boot) -> Result<Chain, Error> {
        let chain = Chain::default();
        let ops = vec![
            Op::Put { key: key(LIVE, log), value: encode(&chain), expect: Expect::Absent },
            Op::Check { key: key(DELETED, log), expect: Expect::Absent },
        ];
        if self.swap(ops).await? { Ok(chain) } else { self.get(log).await }
    }

    /// Takes a sealed log, whose ledgers have been deleted, off the list.
    pub async fn bury(&self, log: Boot) -> Result<(), Error> {
        while let (mut chain, Some(version)) = self.load(log).await? {
            chain.forget(&chain.unneeded(&[]));
            let ops = vec![
                Op::Delete { key: key(LIVE, log), expect: Expect::Version(version) },
                Op::Put { key: key(DELETED, log), value: encode(&chain), expect: Expect::Absent },
            ];
            if self.swap(ops).await? {
                break;
            }
        }
        Ok(())
    }

    /// The chain, and the version of its live key if it has one.
    async fn load(&self, log: Boot) -> Result<(Chain, Option<Version>), Error> {
        let (live, deleted) = (key(LIVE, log), key(DELETED, log));
        if let Some(stored) = self.0.get(&live).await? {
            return Ok((decode(&live, &stored.value)?, Some(stored.version)));
        }
        let buried = self.0.get(&deleted).await?.map(|stored| decode(&deleted, &stored.value));
        Ok((buried.transpose()?.unwrap_or_default(), None))
    }

    /// Whether `ops` were applied, rather than beaten to it.
    async fn swap(&self, ops: Vec<Op>) -> Result<bool, Error> {
        match self.0.commit(ops).await {
            Ok(_) => Ok(true),
            Err(metadata::Error::Conflict) => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

fn key(dir: &str, log: Boot) -> String {
    format!("{dir}/{log}")
}

fn encode(chain: &Chain) -> Bytes {
    postcard::to_extend(chain, vec![FORMAT]).expect("a chain is plain data").into()
}

fn decode(key: &str, value: &[u8]) -> Result<Chain, Error> {
    value
        .strip_prefix(&[FORMAT])
        .and_then(|value| postcard::from_bytes(value).ok())
        .ok_or_else(|| Error::Corrupt(format!("`{key}` is not a chain in format {FORMAT}")))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn any_bytes_are_refused_or_make_a_usable_chain(
            bytes in prop::collection::vec(prop_oneof![0..3_u8, any::<u8>()], 0..40),
        ) {
            if let Ok(chain) = decode("key", &[&[FORMAT], &bytes[..]].concat()) {
                prop_assert!(chain.sealed_range().is_none_or(|range| range.start <= range.end));
                prop_assert_eq!(decode("key", &encode(&chain)), Ok(chain));
            }
        }
    }
}
