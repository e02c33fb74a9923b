//! Between a log's entries and what its ledgers hold.
//!
//! An entry is encrypted once, for its log and position, so it has the same bytes in every ledger
//! that it is sent to.

use std::sync::Arc;

use bytes::Bytes;
use driftwood_bookkeeper::Check;
use driftwood_encryption::{self as encryption, Keys, Place};
use driftwood_protocol::{Boot, KeyId, Position};
use tokio::task::coop::consume_budget;

use crate::{Error, Journal, LedgerId, header};

/// Encrypts one log's entries, in order.
pub struct Encryptor {
    keys: Keys,
    log: Boot,
    next: Position,
}

impl Encryptor {
    pub fn new(keys: Keys, log: Boot) -> Self {
        Self { keys, log, next: Position(0) }
    }

    /// Waits if this node has no key yet.
    pub async fn encrypt(&mut self, entry: &[u8]) -> Bytes {
        let place = Place::Entry(self.log, self.next);
        self.next = self.next.next();
        self.keys.wait_for_writing().await.encrypt_to_vec(place, entry).await.into()
    }
}

/// Decrypts consecutive entries, of which the first is at `start`.
pub async fn decrypt(
    keys: &Keys,
    log: Boot,
    start: Position,
    mut entries: Vec<Bytes>,
) -> Result<Vec<Bytes>, Error> {
    for (position, entry) in (start.0..).map(Position).zip(&mut entries) {
        let mut message = Vec::from(std::mem::take(entry));
        let decrypted = keys.decrypt(Place::Entry(log, position), &mut message).await;
        let what = || format!("entry {position} of log {log}");
        message.truncate(decrypted.map_err(|why| error(what(), why))?.0);
        *entry = message.into();
        consume_budget().await;
    }
    Ok(entries)
}

/// Refuses what the cluster has not written after the header of the ledger of `log` that begins at `start`.
pub fn check(keys: Keys, log: Boot, start: Position) -> Check {
    Arc::new(move |number, entry| {
        let keys = keys.clone();
        Box::pin(async move {
            let decrypted = decrypt(&keys, log, header::end(start, number), vec![entry]).await;
            !matches!(decrypted, Err(Error::Corrupt(_)))
        })
    })
}

/// A writer never goes back to an older key, so the first entry that is left tells.
pub async fn oldest_key(journal: &Journal, log: Boot) -> Result<Option<KeyId>, Error> {
    let first_entry = async |index| {
        let found = journal.ledgers.read(LedgerId { log, index }, header::FIRST_ENTRY).await;
        found.map(|mut found| found.pop())
    };
    let what = || format!("the first entry of log {log}");
    let key_of = |entry: Bytes| journal.keys.key_of(&entry).map_err(|why| error(what(), why));
    let chain = journal.chains.get(log).await?;
    if let Some(oldest) = chain.finished().iter().find(|segment| !segment.range.is_empty()) {
        let trimmed = || Error::Unavailable(format!("{} was not found", what()));
        return key_of(first_entry(oldest.index).await?.ok_or_else(trimmed)?).map(Some);
    }
    for &index in chain.open() {
        if let Some(entry) = first_entry(index).await? {
            return key_of(entry).map(Some);
        }
    }
    Ok(None)
}

fn error(what: String, why: encryption::Error) -> Error {
    match why {
        encryption::Error::Corrupt => Error::Corrupt(format!("{what}: {why}")),
        encryption::Error::Unsupported(format) => Error::Unsupported(what, format),
        encryption::Error::NoKeys | encryption::Error::KeyNotReceived(_) => {
            Error::Unavailable(format!("{what}: {why}"))
        }
    }
}
