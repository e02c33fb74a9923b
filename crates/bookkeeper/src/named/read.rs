//! Reading a named ledger, and telling a lost one from one that cannot be reached.

use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt, stream};
use tokio::time::timeout;

use super::{ENTRY_BYTES, NamedLedgers};
use crate::bookies::{REQUEST_TIMEOUT, is_disk_error};
use crate::proto::entry::Entry;
use crate::proto::ledger::Ledger;
use crate::proto::recovery::ReadOutcome;
use crate::proto::wire::Priority;
use crate::{Bookie, BookieState, Error, LedgerId};

/// For a bookie that is neither registered nor meant to have a copy. Its address may be long dead.
const OUTSIDER_TIMEOUT: Duration = Duration::from_secs(1);
/// A member that sends nothing for this long is left for the next. Two are never asked at once, which
/// would double the traffic just when the links are full.
const NEXT_MEMBER_AFTER: Duration = Duration::from_secs(1);

/// What a name meant when it was looked up.
#[derive(Clone)]
pub struct NamedLedger {
    owner: NamedLedgers,
    id: LedgerId,
    ledger: Ledger,
    priority: Priority,
}

impl NamedLedgers {
    /// Looks a name up. No bookie is asked.
    pub async fn open(&self, name: &str) -> Result<Option<NamedLedger>, Error> {
        let Some((id, metadata)) = self.index.resolve(name).await? else { return Ok(None) };
        let unusable = |reason| Error::Unusable { ledger: id, reason };
        let ledger = Ledger::decode(&metadata).map_err(unusable)?;
        Ok(Some(NamedLedger { owner: self.clone(), id, ledger, priority: Priority::Bulk }))
    }

    /// Whether `bookie` gives an entry that matches its checksum.
    pub(super) async fn has_entry(
        &self,
        bookie: &str,
        id: LedgerId,
        entry: u64,
    ) -> io::Result<bool> {
        let outcome =
            self.client.bookies.read(bookie, id, entry..entry + 1, Priority::Bulk).await?;
        Ok(matches!(outcome, ReadOutcome::Found(_)))
    }

    async fn read_from_members(
        &self,
        id: LedgerId,
        ledger: &Ledger,
        entry: u64,
        priority: Priority,
    ) -> Result<Entry, Error> {
        let (client, mut failures) = (&self.client, Vec::new());
        let order = client.hedging.lock().order(ledger, entry);
        for bookie in &order {
            let silence =
                if Some(bookie) == order.last() { REQUEST_TIMEOUT } else { NEXT_MEMBER_AFTER };
            let read =
                client.bookies.read_unless_silent(bookie, id, entry..entry + 1, priority, silence);
            failures.push(match read.await {
                Ok(ReadOutcome::Found(mut found)) => return found.pop().ok_or(Error::NoLedger(id)),
                Ok(ReadOutcome::Missing) => format!("{bookie} lacks it"),
                Ok(ReadOutcome::Damaged) => format!("it is damaged on {bookie}"),
                Err(error) => {
                    client.hedging.lock().suspect(bookie);
                    format!("{bookie}: {error}")
                }
            });
        }
        let failures = failures.join("; ");
        Err(Error::Unavailable(format!("cannot read entry {entry} of ledger {id}: {failures}")))
    }

    /// One entry, from a member or else from any bookie that has kept a copy since it was one.
    ///
    /// Only a checksum or an answer that there is no such entry proves a copy bad.
    pub(super) async fn read_entry(
        &self,
        id: LedgerId,
        ledger: &Ledger,
        entry: u64,
        priority: Priority,
    ) -> Result<Entry, Error> {
        let (client, wanted) = (&self.client, || entry..entry + 1);
        let failure = match self.read_from_members(id, ledger, entry, priority).await {
            Ok(found) => return Ok(found),
            Err(failure) => failure,
        };
        let bookie_list = client.catalog.bookies().await?;
        let must_answer = |bookie: &Bookie| {
            bookie.state != BookieState::Unregistered
                || ledger.last_ensemble().1.contains(&bookie.address)
        };
        let mut answers = FuturesUnordered::new();
        for bookie in &bookie_list {
            let read = client.bookies.read(&bookie.address, id, wanted(), Priority::Bulk);
            answers.push(async move {
                if must_answer(bookie) {
                    return (bookie, read.await);
                }
                let answer = timeout(OUTSIDER_TIMEOUT, read).await;
                (bookie, answer.map_err(io::Error::from).flatten())
            });
        }
        let (mut verdict, mut is_certain) = (Error::Lost(id), true);
        while let Some((bookie, answer)) = answers.next().await {
            match answer {
                Ok(ReadOutcome::Found(mut found)) => return found.pop().ok_or(failure),
                Ok(ReadOutcome::Missing | ReadOutcome::Damaged) => {}
                Err(error) if is_disk_error(&error) => verdict = Error::Stranded(id),
                Err(_) if bookie.is_in_service() => is_certain = false,
                Err(_) if must_answer(bookie) => verdict = Error::Stranded(id),
                Err(_) => {}
            }
        }
        // Bookies are right to lack a ledger that has been deleted, and repair may have moved it.
        Err(if is_certain && client.ledger(id).await?.0 == *ledger { verdict } else { failure })
    }
}

impl NamedLedger {
    /// Whether repair has given up on finding a copy, for now.
    pub fn is_lost(&self) -> bool {
        self.ledger.has_no_known_copy()
    }

    /// It differs for every write.
    pub fn id(&self) -> LedgerId {
        self.id
    }

    /// The size of its contents.
    pub fn length(&self) -> u64 {
        self.ledger.length()
    }

    /// The same, with reads that bookies serve before others, if a user waits for them.
    #[must_use]
    pub fn urgent(self, is_urgent: bool) -> Self {
        Self { priority: if is_urgent { Priority::High } else { Priority::Bulk }, ..self }
    }

    /// Those of the bytes in `range` that exist, an entry at a time as the stream is polled.
    pub fn read(self, range: Range<u64>) -> impl Stream<Item = Result<Bytes, Error>> + Send {
        let stride = ENTRY_BYTES as u64;
        let (start, end) = (range.start, range.end.min(self.length()));
        stream::iter(start / stride..end.div_ceil(stride)).then(move |entry| {
            let Self { owner, id, ledger, priority } = self.clone();
            async move {
                let payload = owner.read_entry(id, &ledger, entry, priority).await?.payload;
                let within = |offset: u64| {
                    let offset = usize::try_from(offset.saturating_sub(entry * stride));
                    offset.map_or(payload.len(), |offset| offset.min(payload.len()))
                };
                Ok(payload.slice(within(start.min(end))..within(end)))
            }
        })
    }
}
