//! Reading a range of positions from whichever ledgers hold them.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use driftwood_protocol::{Boot, Position};
use futures::{StreamExt, TryStreamExt, stream};

use crate::chain::{Chain, Segment};
use crate::{Error, Journal, LedgerId, ciphertext, header};

const LEDGERS_IN_FLIGHT: usize = 4;

/// Which copy of an entry is taken.
#[derive(Clone, Copy)]
pub enum Choice {
    Quickest,
    /// The same, ahead of other readers.
    Urgent,
    /// The quickest that can be decrypted, at the price of doing that twice.
    Genuine,
}

pub async fn read(
    journal: &Journal,
    log: Boot,
    range: Range<Position>,
    choice: Choice,
) -> Result<Vec<Bytes>, Error> {
    if range.is_empty() {
        return Ok(Vec::new());
    }
    // A position holds the same bytes in every ledger, so an old chain can only fail to find it.
    let recent = recent_chain(journal, log).await?;
    let failure = match read_chain(journal, log, &recent, range.clone(), choice).await {
        Ok(entries) => return Ok(entries),
        Err(failure) => failure,
    };
    let latest = journal.recent_chains.put(log, journal.chains.get(log).await?);
    let outcome = match latest == recent {
        true => Err(failure),
        false => read_chain(journal, log, &latest, range.clone(), choice).await,
    };
    match outcome {
        Err(Error::Unavailable(_)) if latest.is_unsettled() => {
            let settled = journal.settled(log, Chain::clone(&latest)).await;
            read_chain(journal, log, &settled, range.clone(), choice).await
        }
        outcome => outcome,
    }
}

/// What the ledger that is being written has of `range`.
pub async fn read_unconfirmed(
    journal: &Journal,
    log: Boot,
    range: Range<Position>,
) -> Result<Vec<Bytes>, Error> {
    let chain = recent_chain(journal, log).await?;
    let Some(&index) = chain.open().first() else { return Ok(Vec::new()) };
    let id = LedgerId { log, index };
    match start_of(journal, id).await?.filter(|start| *start <= range.start) {
        Some(start) => journal.ledgers.peek(id, entries_of(start, range)).await,
        None => Ok(Vec::new()),
    }
}

/// It costs no write, where the latest chain would cost each of a rack's hundreds of heirs one.
async fn recent_chain(journal: &Journal, log: Boot) -> Result<Arc<Chain>, Error> {
    let peek = async { Ok(journal.chains.peek(log).await?.map(|it| it.0).unwrap_or_default()) };
    journal.recent_chains.get(log, peek).await
}

/// Where a ledger starts, or `None` if it is not seen to have been used. That may change, and so is not remembered.
async fn start_of(journal: &Journal, id: LedgerId) -> Result<Option<Position>, Error> {
    let read = async { Ok(header::read(journal, id).await.map_err(Some)?.ok_or(None)?.start) };
    match journal.recent_starts.get(id, read).await {
        Ok(start) => Ok(Some(*start)),
        Err(None) => Ok(None),
        Err(Some(error)) => Err(error),
    }
}

async fn read_chain(
    journal: &Journal,
    log: Boot,
    chain: &Chain,
    range: Range<Position>,
    choice: Choice,
) -> Result<Vec<Bytes>, Error> {
    let mut reader =
        Reader { source: Source { journal, log, choice }, wanted: range, entries: Vec::new() };
    reader.read_finished(chain).await?;
    if reader.wanted.start >= chain.frontier() {
        // Whether a sealed log goes on into a second ledger is known only once it is settled.
        let most = if chain.is_unsettled() { 1 } else { usize::MAX };
        for &index in chain.open().iter().take(most) {
            reader.read_open(index).await?;
        }
    }
    match reader.wanted {
        range if range.is_empty() => Ok(reader.entries),
        // Callers give up on what is missing, so only the chain may say so: an old disk and a
        // lagging node can make an entry look absent for as long as the third node is away.
        Range { start, .. } if chain.may_hold(start) => Err(Error::Unavailable(format!(
            "no node that answers has position {start} of log {log}"
        ))),
        range => Err(Error::Missing { log, range }),
    }
}

#[derive(Clone, Copy)]
struct Source<'a> {
    journal: &'a Journal,
    log: Boot,
    choice: Choice,
}

impl Source<'_> {
    /// Reads `positions` from the ledger with this `index`, which begins at `start`.
    async fn read(
        self,
        index: u64,
        start: Position,
        positions: Range<Position>,
    ) -> Result<Vec<Bytes>, Error> {
        let Self { journal: Journal { ledgers, keys, .. }, log, choice } = self;
        let (id, entries) = (LedgerId { log, index }, entries_of(start, positions));
        match choice {
            Choice::Quickest => ledgers.read(id, entries).await,
            Choice::Urgent => ledgers.read_urgently(id, entries).await,
            Choice::Genuine => {
                ledgers.read_checked(id, entries, ciphertext::check(keys.clone(), log, start)).await
            }
        }
    }
}

struct Reader<'a> {
    source: Source<'a>,
    /// What has not been read yet.
    wanted: Range<Position>,
    entries: Vec<Bytes>,
}

impl Reader<'_> {
    /// Reads from finished ledgers, several at a time, up to the first entry that is missing.
    async fn read_finished(&mut self, chain: &Chain) -> Result<(), Error> {
        let source = self.source;
        let mut pieces = stream::iter(plan(chain.finished(), self.wanted.clone()))
            .map(|(index, start, positions)| async move {
                let found = source.read(index, start, positions.clone()).await?;
                Ok::<_, Error>((found.len() as u64 == positions.end.0 - positions.start.0, found))
            })
            .buffered(LEDGERS_IN_FLIGHT);
        while let Some((is_whole, found)) = pieces.try_next().await? {
            self.keep(found);
            if !is_whole {
                break;
            }
        }
        Ok(())
    }

    /// Reads whatever an open ledger has of what is wanted next.
    async fn read_open(&mut self, index: u64) -> Result<(), Error> {
        if self.wanted.is_empty() {
            return Ok(());
        }
        let id = LedgerId { log: self.source.log, index };
        // The copy of the header may be what made the first try fail.
        if matches!(self.source.choice, Choice::Genuine) {
            self.source.journal.recent_starts.forget(id);
        }
        if let Some(start) = start_of(self.source.journal, id).await?
            && start <= self.wanted.start
        {
            self.keep(self.source.read(index, start, self.wanted.clone()).await?);
        }
        Ok(())
    }

    fn keep(&mut self, found: Vec<Bytes>) {
        self.wanted.start.0 += found.len() as u64;
        self.entries.extend(found);
    }
}

/// The ledgers that cover `wanted` up to the first gap: the index of each, its start, and its share.
fn plan(
    finished: &[Segment],
    mut wanted: Range<Position>,
) -> Vec<(u64, Position, Range<Position>)> {
    let mut pieces = Vec::new();
    for Segment { index, range } in finished {
        if !wanted.is_empty() && range.contains(&wanted.start) {
            let end = range.end.min(wanted.end);
            pieces.push((*index, range.start, wanted.start..end));
            wanted.start = end;
        }
    }
    pieces
}

/// The numbers that `positions` have in a ledger that starts at `start`.
fn entries_of(start: Position, positions: Range<Position>) -> Range<u64> {
    let entry = |position: Position| (position.0 - start.0).saturating_add(header::ENTRIES);
    entry(positions.start)..entry(positions.end)
}
