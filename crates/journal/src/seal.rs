//! Ending a log. Users wait for this, so it has only one write to the metadata store in a row.
//!
//! ```text
//!                      ┌─▶ freeze the chain ─────────────────┐
//!   peek at the chain ─┼─▶ fence and close each open ledger ─┼─▶ the end ┈┈▶ settle
//!                      └─▶ read where each one starts ───────┘
//! ```
//!
//! The end is fixed once the chain is frozen and all its open ledgers are fenced, in whichever order:
//! every sealer then works out the same one. If the writer links a ledger before the freeze, the
//! freeze shows that, and the new one is fenced too. Settling only copies the ledgers' ends into the
//! chain, for repair and trimming, which do it themselves.
//!
//! The peek, and the lookups that a fence begins with, may be [made ahead](prepare). The writes check them.
//!
//! Each step is idempotent, so any number of sealers may race, and any may die half way.

use std::ops::Range;

use driftwood_protocol::{Boot, Position};
use futures::FutureExt;
use futures::future::{join_all, try_join_all};

use crate::chain::{Chain, Segment};
use crate::{Error, Journal, LedgerId, header};

/// What becomes of the log's entries.
#[derive(Clone, Copy)]
pub enum Entries {
    Kept,
    /// They are about to be deleted, so it does not matter if some cannot be found.
    Unwanted,
}

pub async fn seal(journal: &Journal, log: Boot) -> Result<Range<Position>, Error> {
    let (mut chain, fenced) = freeze_and_fence(journal, log, Entries::Kept).await?;
    chain.finish_fenced(&fenced);
    Ok(chain.sealed_range().expect("every open ledger was fenced"))
}

pub async fn prepare(journal: &Journal, log: Boot) {
    let Ok(Some(peeked)) = journal.chains.peek(log).await else { return };
    let open = peeked.0.open().to_vec();
    journal.suspects_chains.put(log, peeked);
    join_all(open.into_iter().map(|index| journal.ledgers.prepare_fence(LedgerId { log, index })))
        .await;
}

/// Seals a log, and returns its chain once that says where each ledger ends.
pub async fn settle(journal: &Journal, log: Boot, fate: Entries) -> Result<Chain, Error> {
    let (chain, fenced) = freeze_and_fence(journal, log, fate).await?;
    if fenced.is_empty() {
        return Ok(chain);
    }
    let settled = journal.chains.update(log, |chain| {
        // It has been forgotten meanwhile, if it is not frozen.
        if !chain.is_frozen() {
            return Err(Error::Absent(log));
        }
        chain.finish_fenced(&fenced);
        let changed = || Error::Corrupt(format!("log {log} gained a ledger after it was frozen"));
        chain.sealed_range().map(drop).ok_or_else(changed)
    });
    settled.await
}

/// Returns the frozen chain, and what each of its open ledgers holds.
async fn freeze_and_fence(
    journal: &Journal,
    log: Boot,
    fate: Entries,
) -> Result<(Chain, Vec<Segment>), Error> {
    let fence_all = |open: &[u64]| {
        let fence = |&index| fence(journal, LedgerId { log, index }, fate);
        try_join_all(open.iter().map(fence))
    };
    let peeked = match journal.suspects_chains.take(log) {
        None => journal.chains.peek(log).await?,
        prepared => prepared,
    };
    let expected = peeked.as_ref().map_or(Vec::new(), |(chain, _)| chain.open().to_vec());
    let (frozen, fenced) = futures::join!(journal.chains.freeze(log, peeked), fence_all(&expected));
    let chain = frozen?;
    match if chain.open() == expected { fenced } else { fence_all(chain.open()).await } {
        Ok(fenced) => Ok((chain, fenced)),
        // A faster sealer may have finished, and the ledgers been trimmed, in the meantime.
        Err(error) => {
            let chain = journal.chains.get(log).await?;
            chain.sealed_range().map(|_| (chain, Vec::new())).ok_or(error)
        }
    }
}

/// Fences a ledger and returns the positions that it holds.
async fn fence(journal: &Journal, id: LedgerId, fate: Entries) -> Result<Segment, Error> {
    let (ledgers, owned) = (&*journal.ledgers, journal.clone());
    // A spare has no header, and finding that out can take longer than its fence.
    let early = async move { header::read(&owned, id).await.ok().flatten() }.boxed().shared();
    let mut fencing = match fate {
        Entries::Kept => {
            ledgers.fence_checked(id, header::check(journal.keys.clone(), id.log, early.clone()))
        }
        Entries::Unwanted => ledgers.fence_unwanted(id),
    };
    let entries = tokio::select! {
        biased;
        entries = &mut fencing => entries?,
        _ = early.clone() => fencing.await?,
    };
    if entries <= header::ENTRIES {
        return Ok(Segment::empty(id.index));
    }
    let found = match early.await {
        Some(found) => Some(found),
        // The writer may have begun the ledger between that read and the fence.
        None => header::read(journal, id).await?,
    };
    let lost = || Error::Unavailable(format!("the header of ledger {id} was not found"));
    let start = found.ok_or_else(lost)?.start;
    Ok(Segment { index: id.index, range: start..header::end(start, entries) })
}
