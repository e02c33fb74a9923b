//! The first entry of every ledger, which says where in the log the ledger starts.
//!
//! A spare ledger joins the chain before anyone knows where it will start, and the writer must be
//! able to switch to it while the metadata store is down. So the ledger itself has to say.
//!
//! ```text
//!   entry 0      start, as `format` lays it out
//!   entry 1 + n  the log's entry at position start + n, encrypted
//! ```

use std::future::ready;
use std::ops::Range;
use std::sync::Arc;

use driftwood_bookkeeper::Check;
use driftwood_protocol::Position;

use crate::{Error, Journal, LedgerId, ciphertext, format};

/// How many of a ledger's entries are not the log's.
pub const ENTRIES: u64 = 1;
pub const FIRST_ENTRY: Range<u64> = ENTRIES..ENTRIES + 1;

/// Where ledger `id` starts, or `None` if it is not seen to have been used.
///
/// Anybody can make a header, but the entry after it decrypts only at its true position. So a copy that this
/// entry contradicts gives way to one that it confirms.
pub async fn read(journal: &Journal, id: LedgerId) -> Result<Option<Position>, Error> {
    let Journal { ledgers, keys, .. } = journal;
    let (header, first) =
        futures::join!(ledgers.read(id, 0..ENTRIES), ledgers.peek(id, FIRST_ENTRY));
    let Some(mut header) = header?.pop() else { return Ok(None) };
    let is_plausible = match (format::decode_header(&header), first.unwrap_or_default().pop()) {
        (Ok(start), Some(first)) => {
            ciphertext::check(keys.clone(), id.log, ready(Some(start)))(ENTRIES, first).await
        }
        (start, _) => start.is_ok(),
    };
    if !is_plausible {
        match ledgers.read_checked(id, 0..ENTRIES, is_confirmed(journal.clone(), id)).await {
            // It is the entry that is bad on every node, which fails only those who need it.
            Err(Error::Corrupt(_)) => {}
            confirmed => header = confirmed?.pop().unwrap_or(header),
        }
    }
    let start = format::decode_header(&header).map(Some);
    start.map_err(|why| Error::unreadable(format!("the header of ledger {id}"), why))
}

/// Passes a header if some copy of the first entry is where it says.
fn is_confirmed(journal: Journal, id: LedgerId) -> Check {
    Arc::new(move |_, header| {
        let (ledgers, keys) = (journal.ledgers.clone(), journal.keys.clone());
        Box::pin(async move {
            let Ok(start) = format::decode_header(&header) else { return false };
            let check = ciphertext::check(keys, id.log, ready(Some(start)));
            ledgers.read_checked(id, FIRST_ENTRY, check).await.is_ok_and(|it| !it.is_empty())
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
        fn only_a_whole_header_is_read(start: u64, length in 0..20usize) {
            let mut entry = format::encode_header(Position(start)).to_vec();
            let is_whole = length == entry.len();
            entry.resize(length, 0);
            prop_assert_eq!(format::decode_header(&entry).ok(), is_whole.then_some(Position(start)));
        }
    }
}
