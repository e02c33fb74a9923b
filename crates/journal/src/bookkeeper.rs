//! Ledgers on Apache BookKeeper: three copies or five, in different zones and racks, acknowledged once
//! most of them are synced.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll};

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_bookkeeper::{
    self as bookkeeper, Check, Client, Copies, Event, Repairs, Writer, ZooKeeper,
};
use driftwood_tls::Credentials;
use tracing::debug;
use xxhash_rust::xxh3::xxh3_64;

use crate::ledgers::MAX_LEDGER_ENTRY_BYTES;
use crate::{Error, LedgerEvent, LedgerId, LedgerWriter, Ledgers, Redundancy};

const _: () = assert!(MAX_LEDGER_ENTRY_BYTES <= bookkeeper::MAX_PAYLOAD_BYTES);

/// Ledgers on a BookKeeper cluster.
pub struct BookKeeper(Client);

impl BookKeeper {
    /// Ledgers on the cluster that `client` reaches.
    pub fn new(client: Client) -> Self {
        Self(client)
    }
}

/// Where the journal nodes are listed, and how many copies new ledgers must get, if `url` is
/// `bk://HOST:PORT,...[?copies=N]`.
pub fn journal_nodes(url: &str, tls: Option<&Credentials>) -> Option<(ZooKeeper, Option<Copies>)> {
    let rest = url.strip_prefix("bk://")?;
    let (servers, copies) = match rest.split_once('?') {
        None => (rest, None),
        Some((servers, "copies=3")) => (servers, Some(Copies::Three)),
        Some((servers, "copies=5")) => (servers, Some(Copies::Five)),
        Some(_) => return None,
    };
    Some((ZooKeeper::new(servers)?.with_tls(tls), copies))
}

/// BookKeeper's name for a ledger. With 63 bits and ten thousand ledgers at a time, one creation
/// in 10^15 collides, and is then refused because the labels differ.
fn number(id: LedgerId) -> bookkeeper::LedgerId {
    bookkeeper::LedgerId::new(xxh3_64(id.to_string().as_bytes()))
}

/// A ledger that does not exist has no entries.
fn found(read: Result<Vec<Bytes>, bookkeeper::Error>) -> Result<Vec<Bytes>, Error> {
    match read {
        Err(bookkeeper::Error::NoLedger(_)) => Ok(Vec::new()),
        outcome => Ok(outcome?),
    }
}

#[async_trait]
impl Ledgers for BookKeeper {
    async fn create(&self, id: LedgerId) -> Result<Box<dyn LedgerWriter>, Error> {
        Ok(Box::new(self.0.create(number(id), &id.to_string()).await?))
    }

    async fn prepare_fence(&self, id: LedgerId) {
        // The fence will look it up itself, and say what is wrong.
        _ = self.0.prepare_recovery(number(id)).await;
    }

    async fn fence(&self, id: LedgerId) -> Result<u64, Error> {
        Ok(self.0.recover(number(id)).await?)
    }

    async fn fence_checked(&self, id: LedgerId, check: Check) -> Result<u64, Error> {
        Self(self.0.clone().with_check(check)).fence(id).await
    }

    async fn fence_unwanted(&self, id: LedgerId) -> Result<u64, Error> {
        match self.fence(id).await {
            Err(_) if self.0.has_lost_its_disks(number(id)).await == Ok(true) => Ok(0),
            outcome => outcome,
        }
    }

    async fn read(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error> {
        found(self.0.read(number(id), entries).await)
    }

    async fn read_urgently(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error> {
        found(self.0.read_urgently(number(id), entries).await)
    }

    async fn peek(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error> {
        found(self.0.peek(number(id), entries).await)
    }

    async fn read_checked(
        &self,
        id: LedgerId,
        entries: Range<u64>,
        check: Check,
    ) -> Result<Vec<Bytes>, Error> {
        Self(self.0.clone().with_check(check)).read(id, entries).await
    }

    async fn delete(&self, id: LedgerId) -> Result<(), Error> {
        Ok(self.0.delete(number(id)).await?)
    }

    async fn repair(&self, ids: &[LedgerId]) -> Result<Redundancy, Error> {
        let numbers: Vec<_> = ids.iter().copied().map(number).collect();
        self.0.scrub(&numbers).await;
        let Repairs { repaired, degraded } = self.0.repair(&numbers).await?;
        Ok(Redundancy { repaired, degraded })
    }

    async fn missing_copies(&self, ids: &[LedgerId]) -> Result<BTreeMap<String, usize>, Error> {
        let numbers: Vec<_> = ids.iter().copied().map(number).collect();
        Ok(self.0.missing_copies(&numbers).await?)
    }

    async fn reaches(&self, servers: &[String]) -> bool {
        self.0.reaches(servers).await
    }

    async fn is_in_reach(&self, enough: fn(usize) -> usize) -> bool {
        self.0.reach(enough).await.is_ok()
    }

    async fn stay_connected(&self) {
        match self.0.stay_connected().await {}
    }

    async fn warm_up(&self, nonce: u64) {
        match self.0.warm_up(nonce).await {}
    }
}

impl LedgerWriter for Writer {
    fn append(&mut self, entry: Bytes) {
        Writer::append(self, entry);
    }

    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<LedgerEvent> {
        Writer::poll_event(self, cx).map(|event| match event {
            Event::Confirmed(entries) => LedgerEvent::Durable(entries),
            Event::NeedsRollover => LedgerEvent::NeedsRollover,
            Event::Broken => LedgerEvent::Broken,
            Event::Fenced => LedgerEvent::Fenced,
        })
    }

    fn servers(&self) -> Arc<[String]> {
        self.ensemble().into()
    }

    fn set_has_spare(&mut self, has_spare: bool) {
        self.set_patient(!has_spare);
    }

    fn close(self: Box<Self>) {
        tokio::spawn(async move {
            if let Err(error) = Writer::close(*self).await {
                debug!(%error, "a ledger is left for repair to close");
            }
        });
    }
}

impl From<bookkeeper::Error> for Error {
    fn from(error: bookkeeper::Error) -> Self {
        match error {
            bookkeeper::Error::Unusable { .. } => Self::Corrupt(error.to_string()),
            _ => Self::Unavailable(error.to_string()),
        }
    }
}
