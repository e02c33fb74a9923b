//! The first entry of every ledger, which says where in the log the ledger starts.
//!
//! A spare ledger joins the chain before anyone knows where it will start, and the writer must be
//! able to switch to it while the metadata store is down. So the ledger itself has to say.
//!
//! ```text
//!   entry 0      start, as `format` lays it out
//!   entry 1 + n  the log's entry at position start + n, encrypted
//! ```

use driftwood_protocol::Position;

use crate::{Error, LedgerId, Ledgers, format};

/// How many of a ledger's entries are not the log's.
pub const ENTRIES: u64 = 1;

/// Where ledger `id` starts, or `None` if it is not seen to have been used.
pub async fn read(ledgers: &dyn Ledgers, id: LedgerId) -> Result<Option<Position>, Error> {
    let entries = ledgers.read(id, 0..ENTRIES).await?;
    let start = entries.first().map(|entry| format::decode_header(entry)).transpose();
    start.map_err(|why| Error::unreadable(format!("the header of ledger {id}"), why))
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
            let mut entry = format::encode_header(Default::default(), Position(start)).to_vec();
            let is_whole = length == entry.len();
            entry.resize(length, 0);
            prop_assert_eq!(format::decode_header(&entry).ok(), is_whole.then_some(Position(start)));
        }
    }
}
