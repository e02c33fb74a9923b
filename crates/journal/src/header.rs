//! The first entry of every ledger, which says where in the log the ledger starts.
//!
//! A spare ledger joins the chain before anyone knows where it will start, and the writer must be
//! able to switch to it while the metadata store is down. So the ledger itself has to say.
//!
//! ```text
//!   entry 0      start, signed together with the ledger's id, as `format` lays it out
//!   entry 1 + n  the log's entry at position start + n, encrypted
//! ```

use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use driftwood_bookkeeper::Check;
use driftwood_encryption::{Keys, Signature};
use driftwood_protocol::{Boot, Position};

use crate::{Error, Journal, LedgerId, ciphertext, format};

/// How many of a ledger's entries are not the log's.
pub const ENTRIES: u64 = 1;
pub const FIRST_ENTRY: Range<u64> = ENTRIES..ENTRIES + 1;

/// A header that has been believed.
#[derive(Clone)]
pub struct Header {
    pub start: Position,
    pub bytes: Bytes,
}

/// # Panics
///
/// If there are no keys yet.
pub fn make(keys: &Keys, id: LedgerId, start: Position) -> Bytes {
    format::encode_header(
        start,
        &keys.sign(&signed(id, start)).expect("a writer waits for the keys"),
    )
}

fn signed(id: LedgerId, start: Position) -> Vec<u8> {
    [b"ledger header", [id.log.0, id.index, start.0].map(u64::to_be_bytes).as_flattened()].concat()
}

/// The header of ledger `id`, or `None` if that is not seen to have been used.
///
/// A header without a signature is taken on the word of the entry after it, which decrypts only at its true position,
/// and says whether its writer signed. A copy that is contradicted gives way to one that is proved.
pub async fn read(journal: &Journal, id: LedgerId) -> Result<Option<Header>, Error> {
    let Journal { ledgers, keys, .. } = journal;
    let (header, first) =
        futures::join!(ledgers.read(id, 0..ENTRIES), ledgers.peek(id, FIRST_ENTRY));
    let Some(mut header) = header?.pop() else { return Ok(None) };
    let is_plausible = match (format::decode_header(&header), first.unwrap_or_default().pop()) {
        (Ok((start, Some(signature))), _) => is_signed(keys, id, start, &signature),
        (Ok((start, None)), Some(first)) => {
            confirms_unsigned(keys.clone(), id, start)(ENTRIES, first).await
        }
        (start, _) => start.is_ok(),
    };
    if !is_plausible {
        match ledgers.read_checked(id, 0..ENTRIES, is_proved(journal.clone(), id)).await {
            // It is the entry that is bad on every node, which fails only those who need it.
            Err(Error::Corrupt(_)) => {}
            proved => header = proved?.pop().unwrap_or(header),
        }
    }
    let (start, _) = format::decode_header(&header)
        .map_err(|why| Error::unreadable(format!("the header of ledger {id}"), why))?;
    Ok(Some(Header { start, bytes: header }))
}

/// Without keys nothing can be told, as with an entry.
fn is_signed(keys: &Keys, id: LedgerId, start: Position, signature: &Signature) -> bool {
    keys.has_signed(&signed(id, start), signature).unwrap_or(true)
}

/// Passes a first entry that is at `start`, and whose writer signed no headers.
fn confirms_unsigned(keys: Keys, id: LedgerId, start: Position) -> Check {
    let is_in_place = ciphertext::check(keys, id.log, start);
    Arc::new(move |number, entry| match Keys::is_older(&entry, format::SIGNED_FROM) {
        true => is_in_place(number, entry),
        false => Box::pin(ready(false)),
    })
}

/// Passes a header that is signed, or that some copy of the first entry confirms.
fn is_proved(journal: Journal, id: LedgerId) -> Check {
    Arc::new(move |_, header| {
        let (ledgers, keys) = (journal.ledgers.clone(), journal.keys.clone());
        Box::pin(async move {
            match format::decode_header(&header) {
                Ok((start, Some(signature))) => is_signed(&keys, id, start, &signature),
                Ok((start, None)) => {
                    let check = confirms_unsigned(keys, id, start);
                    ledgers
                        .read_checked(id, FIRST_ENTRY, check)
                        .await
                        .is_ok_and(|it| !it.is_empty())
                }
                Err(_) => false,
            }
        })
    })
}

/// Refuses what the cluster has not written to the ledger of `log` with this header, if that is known.
pub fn check(
    keys: Keys,
    log: Boot,
    header: impl Future<Output = Option<Header>> + Clone + Send + Sync + 'static,
) -> Check {
    Arc::new(move |number, entry| {
        let (keys, header) = (keys.clone(), header.clone());
        Box::pin(async move {
            match header.await {
                None => true,
                Some(header) if number < ENTRIES => entry == header.bytes,
                Some(header) => ciphertext::check(keys, log, header.start)(number, entry).await,
            }
        })
    })
}

/// The position after the last entry of a ledger that holds `entries`, its header included.
pub fn end(start: Position, entries: u64) -> Position {
    Position(start.0.saturating_add(entries.saturating_sub(ENTRIES)))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn only_a_whole_header_is_read(start: u64, length in 0..60usize) {
            let mut entry = format::encode_header(Position(start), &[1; 32]).to_vec();
            let is_whole = length == entry.len();
            entry.resize(length, 0);
            prop_assert_eq!(format::decode_header(&entry).ok(), is_whole.then_some((Position(start), Some([1; 32]))));
        }
    }
}
