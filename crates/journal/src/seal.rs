//! Ending a log: freeze the chain, fence its open ledgers, record where they end.
//!
//! Each step is idempotent, so any number of sealers may race, and any may die half way.

use std::ops::Range;

use driftwood_protocol::{Boot, Position};
use futures::future::try_join_all;

use crate::chain::Segment;
use crate::{Error, Journal, LedgerId, Ledgers, header};

/// What becomes of the log's entries.
#[derive(Clone, Copy)]
pub enum Entries {
    Kept,
    /// They are about to be deleted, so it does not matter if some cannot be found.
    Unwanted,
}

pub async fn seal(journal: &Journal, log: Boot, fate: Entries) -> Result<Range<Position>, Error> {
    let chain = journal.chains.freeze(log).await?;
    if let Some(range) = chain.sealed_range() {
        return Ok(range);
    }

    let fences =
        chain.open().iter().map(|&index| fence(&*journal.ledgers, LedgerId { log, index }, fate));
    let fenced = match try_join_all(fences).await {
        Ok(fenced) => fenced,
        // A faster sealer may have finished, and the ledgers been trimmed, in the meantime.
        Err(error) => return journal.chains.get(log).await?.sealed_range().ok_or(error),
    };

    let settled = journal.chains.update(log, |chain| {
        // It has been forgotten meanwhile, if it is not frozen.
        if !chain.is_frozen() {
            return Err(Error::Absent(log));
        }
        chain.finish_fenced(&fenced);
        Ok(())
    });
    let changed = || Error::Corrupt(format!("log {log} gained a ledger after it was frozen"));
    settled.await?.sealed_range().ok_or_else(changed)
}

/// Fences a ledger and returns the positions that it holds.
async fn fence(ledgers: &dyn Ledgers, id: LedgerId, fate: Entries) -> Result<Segment, Error> {
    let entries = match fate {
        Entries::Kept => ledgers.fence(id).await?,
        Entries::Unwanted => ledgers.fence_unwanted(id).await?,
    };
    if entries <= header::ENTRIES {
        return Ok(Segment::empty(id.index));
    }
    let lost = || Error::Unavailable(format!("the header of ledger {id} was not found"));
    let start = header::read(ledgers, id).await?.ok_or_else(lost)?;
    Ok(Segment { index: id.index, range: start..header::end(start, entries) })
}
