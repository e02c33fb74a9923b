//! How far each bookie's repairer has got, for whoever must know that every copy is good.
//!
//! ```text
//!   /named/progress/<address>     fingerprint of the bookie list: u64 │ copies left: u64
//! ```
//!
//! A report counts only while the bookies are as they were when it was made, so an old "nothing
//! left" cannot be mistaken for a new one.

use bytes::Buf;
use futures::future::try_join_all;
use xxhash_rust::xxh3::Xxh3;
use zookeeper_client::Client;

use crate::zookeeper::if_exists;
use crate::{Bookie, Catalog, Error, ZooKeeper};

pub const PROGRESS: &str = "/progress";

/// How many of the copies that one bookie's repairer answers for are in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Backlog {
    /// It has not counted them since a bookie last started, left or returned.
    Unknown,
    /// This many.
    Copies(u64),
}

impl ZooKeeper {
    /// Every bookie of named ledgers, and its backlog. All copies are good once that is zero for each one in service.
    pub async fn backlogs(&self) -> Result<Vec<(Bookie, Backlog)>, Error> {
        // A server that lags would show a bookie's last boot, and the reports that went with it.
        self.repeat(|zk| async move { zk.sync(PROGRESS).await }).await?;
        let bookie_list = &self.bookies().await?;
        let current = fingerprint(bookie_list);
        let backlog = |bookie: &Bookie| {
            let (bookie, path) = (bookie.clone(), format!("{PROGRESS}/{}", bookie.address));
            async move {
                let path = &path;
                let read = |zk: Client| async move { if_exists(zk.get_data(path).await) };
                let (report, _) = self.repeat(read).await?.unzip();
                Ok((bookie, decode(&report.unwrap_or_default(), current)))
            }
        };
        try_join_all(bookie_list.iter().map(backlog)).await
    }
}

/// Changes with all that can put a copy in doubt.
pub fn fingerprint(bookie_list: &[Bookie]) -> u64 {
    let mut hash = Xxh3::new();
    for bookie @ Bookie { address, boot, .. } in bookie_list {
        let is_in_service = bookie.is_in_service();
        hash.update(format!("{address} {} {is_in_service}\n", boot.0).as_bytes());
    }
    hash.digest()
}

fn decode(mut report: &[u8], current: u64) -> Backlog {
    match (report.try_get_u64(), report.try_get_u64()) {
        (Ok(made_for), Ok(copies)) if made_for == current => Backlog::Copies(copies),
        _ => Backlog::Unknown,
    }
}
