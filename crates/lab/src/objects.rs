//! A local cluster's checkpoint store, reached behind the cluster's back in order to damage it.

use std::fs;
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, Result};
use bytes::Bytes;
use driftwood_bookkeeper::{NamedLedgers, ZooKeeper, transport};
use futures::TryStreamExt;
use tokio::runtime::Runtime;

use crate::cluster::{Cluster, Role};
use crate::wait;

/// Objects as the store has them. On store nodes, a change is made to all copies at once.
pub enum Objects {
    Embedded { dir: PathBuf, scratch: PathBuf },
    Replicated { ledgers: NamedLedgers, runtime: Runtime },
}

impl Objects {
    pub fn of(cluster: &Cluster) -> Result<Self> {
        if !cluster.is_replicated() {
            let scratch = cluster.dir().to_owned();
            return Ok(Self::Embedded { dir: scratch.join("embedded/store"), scratch });
        }
        let tls = cluster.store_credentials()?;
        let metadata = cluster.nodes()?.into_iter().filter(|node| node.role == Role::Metadata);
        let servers: Vec<_> = metadata.map(|node| format!("127.0.0.1:{}", node.ports[0])).collect();
        let catalog = ZooKeeper::new(&servers.join(",")).context("no metadata nodes")?;
        let ledgers = NamedLedgers::new(catalog.with_tls(tls.as_ref()), transport(tls.as_ref()));
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(Self::Replicated { ledgers, runtime })
    }

    /// `None` also if the store does not answer.
    pub fn read(&self, key: &str) -> Option<Vec<u8>> {
        match self {
            Self::Embedded { dir, .. } => fs::read(dir.join(key)).ok(),
            Self::Replicated { ledgers, runtime } => runtime.block_on(async {
                let ledger = ledgers.open(key).await.ok()??;
                let parts: Vec<Bytes> = ledger.read(0..u64::MAX).try_collect().await.ok()?;
                Some(parts.concat())
            }),
        }
    }

    /// Like the cluster's own writes, this never shows half an object.
    pub fn write(&self, key: &str, contents: &[u8]) -> Result<()> {
        match self {
            Self::Embedded { dir, scratch } => {
                let (file, path) = (tempfile::NamedTempFile::new_in(scratch)?, dir.join(key));
                fs::write(&file, contents)?;
                path.parent().map_or(Ok(()), fs::create_dir_all)?;
                Ok(file.persist(path).map(drop)?)
            }
            Self::Replicated { ledgers, runtime } => {
                wait::until("the store to take a write", || {
                    Ok(runtime
                        .block_on(ledgers.write(key, Bytes::copy_from_slice(contents)))
                        .is_ok())
                })
            }
        }
    }

    pub fn delete(&self, key: &str) -> Result<()> {
        match self {
            Self::Embedded { dir, .. } => match fs::remove_file(dir.join(key)) {
                Err(error) if error.kind() != ErrorKind::NotFound => Err(error.into()),
                _ => Ok(()),
            },
            Self::Replicated { ledgers, runtime } => wait::until("the store to delete", || {
                Ok(runtime.block_on(ledgers.delete(&[key.to_owned()])).is_ok())
            }),
        }
    }
}
