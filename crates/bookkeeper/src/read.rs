//! Reading entries: several batches at a time, each from whichever bookie is quick to answer.

use std::collections::BTreeMap;
use std::future::ready;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep};

use crate::bookies::BATCH_ENTRIES;
use crate::proto::entry::Entry;
use crate::proto::ledger::{CopyState, Ledger};
use crate::proto::recovery::ReadOutcome;
use crate::proto::wire::Priority;
use crate::{Address, Client, Error, LedgerId};

/// Per ledger, across all readers. More would only queue at the bookies and trigger hedged reads.
const BATCHES_IN_FLIGHT: usize = 6;
const MAX_EXPRESS_ENTRIES: u64 = 32;
const SHORTEST_HEDGE: Duration = Duration::from_millis(10);
/// Other readers' batches may be ahead, and a bookie finishes even those that were cancelled.
const SHORTEST_BULK_HEDGE: Duration = Duration::from_millis(80);
const LONGEST_HEDGE: Duration = Duration::from_millis(500);
/// How long the last bookie is awaited once the others say that an open ledger ends. It can know
/// better only if one of them lost its disk.
const LAST_BOOKIE_TIMEOUT: Duration = Duration::from_millis(40);
/// How long a bookie that failed or was overtaken is asked last.
const SUSPECT_PERIOD: Duration = Duration::from_secs(10);

/// Whether a payload can be that of the entry with a given number. A bookie can forge a checksum.
pub type Check = Arc<dyn Fn(u64, Bytes) -> BoxFuture<'static, bool> + Send + Sync>;

/// A ledger that is being read.
pub struct Source {
    ledger: Ledger,
    turns: Semaphore,
}

impl Source {
    pub(crate) fn new(ledger: Ledger) -> Self {
        Self { ledger, turns: Semaphore::new(BATCHES_IN_FLIGHT) }
    }
}

/// What recent reads have taught about whom to ask, and how soon to ask another.
#[derive(Default)]
pub struct Hedging {
    suspected: BTreeMap<Address, Instant>,
    /// A moving average for each lane. A fixed delay would triple the traffic just when the bookies
    /// are busiest.
    usual_latency: [Duration; 2],
}

impl Hedging {
    fn delay(&self, priority: Priority) -> Duration {
        let shortest =
            if priority == Priority::Bulk { SHORTEST_BULK_HEDGE } else { SHORTEST_HEDGE };
        (self.usual_latency[priority as usize] * 3).clamp(shortest, LONGEST_HEDGE)
    }

    /// The bookies that hold `entry`, in the order to ask them. Successive batches take turns.
    pub fn order<'a>(&mut self, ledger: &'a Ledger, entry: u64) -> Vec<&'a Address> {
        self.suspected.retain(|_, since| since.elapsed() < SUSPECT_PERIOD);
        let (members, _) = ledger.members_at(entry);
        let copy_states = ledger.copy_states().unwrap_or_default();
        let turn = entry / u64::from(BATCH_ENTRIES);
        let mut order: Vec<_> = members.iter().enumerate().collect();
        order.sort_by_key(|&(member, bookie)| {
            let is_absent = copy_states.get(member) == Some(&CopyState::Absent);
            let turn = (member as u64 + turn) % members.len() as u64;
            (self.suspected.contains_key(bookie), is_absent, turn)
        });
        order.into_iter().map(|(_, bookie)| bookie).collect()
    }

    fn handle_win(&mut self, bookie: &str, priority: Priority, latency: Duration) {
        self.suspected.remove(bookie);
        let usual = &mut self.usual_latency[priority as usize];
        *usual = (*usual * 7 + latency) / 8;
    }

    pub fn is_suspected(&self, bookie: &str) -> bool {
        self.suspected.get(bookie).is_some_and(|since| since.elapsed() < SUSPECT_PERIOD)
    }

    pub fn suspect(&mut self, bookie: &str) {
        self.suspected.insert(bookie.to_owned(), Instant::now());
    }
}

impl Client {
    /// The payloads of `entries`, up to the first that is not found. The ledger is not fenced, and
    /// if it is open, or was a moment ago, this may return entries that are not confirmed.
    pub async fn read(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error> {
        let look_up = || async { Ok(Source::new(self.ledger(id).await?.0)) };
        let read = |source| self.read_from(id, source, entries.clone());
        let is_whole = |found: &Vec<_>| entries.start + found.len() as u64 == entries.end;
        self.sources.with(id, look_up, read, |found| self.peeks || is_whole(found)).await
    }

    /// The same for entries that may well not exist. It waits for no other bookie once so many lack
    /// one that it cannot have been confirmed, and so may miss it if one of those has lost its disk.
    pub async fn peek(&self, id: LedgerId, entries: Range<u64>) -> Result<Vec<Bytes>, Error> {
        let mut peeking = self.clone();
        peeking.peeks = true;
        peeking.read(id, entries).await
    }

    /// Like [`read`](Self::read), but ahead of bulk reads at the bookies. Seals share that lane, so ask for little.
    pub async fn read_urgently(
        &self,
        id: LedgerId,
        entries: Range<u64>,
    ) -> Result<Vec<Bytes>, Error> {
        let mut urgent = self.clone();
        urgent.is_urgent = true;
        urgent.read(id, entries).await
    }

    fn priority(&self, wanted: &Range<u64>) -> Priority {
        match self.is_urgent || wanted.end - wanted.start <= MAX_EXPRESS_ENTRIES {
            true => Priority::High,
            false => Priority::Bulk,
        }
    }

    async fn read_from(
        &self,
        id: LedgerId,
        source: Arc<Source>,
        entries: Range<u64>,
    ) -> Result<Vec<Bytes>, Error> {
        let end = entries.end.min(source.ledger.closed_at().unwrap_or(i64::MAX.cast_unsigned()));
        let mut stretches = stream::iter((entries.start..end).step_by(BATCH_ENTRIES as usize))
            .map(|first| {
                self.read_all(id, &source, first..end.min(first + u64::from(BATCH_ENTRIES)))
            })
            .buffered(BATCHES_IN_FLIGHT);
        let mut payloads = Vec::new();
        while let Some(found) = stretches.try_next().await? {
            let is_last = found.len() < BATCH_ENTRIES as usize;
            payloads.extend(found.into_iter().map(|entry| entry.payload));
            if is_last {
                break;
            }
        }
        Ok(payloads)
    }

    /// A batch falls short if its entries are large, or its bookie lacks some.
    async fn read_all(
        &self,
        id: LedgerId,
        Source { ledger, turns }: &Source,
        mut wanted: Range<u64>,
    ) -> Result<Vec<Entry>, Error> {
        let _turn = if self.priority(&wanted) == Priority::Bulk {
            turns.acquire().await.ok()
        } else {
            None
        };
        let mut found = Vec::new();
        while !wanted.is_empty() {
            let batch = self.read_batch(id, ledger, wanted.clone()).await?;
            if batch.is_empty() {
                break;
            }
            wanted.start += batch.len() as u64;
            found.extend(batch);
        }
        Ok(found)
    }

    /// One bookie's entries up to the first that fails the check, or `None` if the very first does.
    pub(crate) async fn read_copy(
        &self,
        bookie: &str,
        id: LedgerId,
        wanted: Range<u64>,
        priority: Priority,
    ) -> io::Result<Option<ReadOutcome>> {
        let outcome = self.bookies.read(bookie, id, wanted, priority).await?;
        let (Some(check), ReadOutcome::Found(entries)) = (&self.check, &outcome) else {
            return Ok(Some(outcome));
        };
        let mut genuine = Vec::new();
        for entry in entries {
            if !check(entry.id, entry.payload.clone()).await {
                break;
            }
            genuine.push(entry.clone());
        }
        Ok((!genuine.is_empty()).then_some(ReadOutcome::Found(genuine)))
    }

    /// Some entries from the start of `wanted`. None only if the ledger is open and seems to end.
    pub(crate) async fn read_batch(
        &self,
        id: LedgerId,
        ledger: &Ledger,
        wanted: Range<u64>,
    ) -> Result<Vec<Entry>, Error> {
        let priority = self.priority(&wanted);
        let first = wanted.start;
        let end = wanted.end.min(ledger.members_at(first).1);
        let (order, delay) = {
            let mut hedging = self.hedging.lock();
            (hedging.order(ledger, first), hedging.delay(priority))
        };
        let ask = |bookie| async move {
            let (asked_at, bookie): (_, &Address) = (Instant::now(), bookie);
            (bookie, self.read_copy(bookie, id, first..end, priority).await, asked_at.elapsed())
        };
        let (mut unasked, mut asked) = (order.iter().copied(), FuturesUnordered::new());
        let (mut silent, mut misses, mut failures) = (Vec::new(), 0, Vec::new());
        let (mut is_forged, mut have_all_answered) = (false, true);
        let seems_to_end =
            |misses| ledger.closed_at().is_none() && misses > order.len() - ledger.acks();
        loop {
            if let Some(bookie) = unasked.next() {
                silent.push(bookie);
                asked.push(ask(bookie));
            }
            let answer = tokio::select! {
                biased;
                answer = asked.next() => answer,
                () = ready(()), if self.peeks && seems_to_end(misses) => None,
                () = ready(()), if self.peeks && misses > 0 && unasked.len() > 0 => continue,
                () = sleep(delay), if unasked.len() > 0 => continue,
                () = sleep(LAST_BOOKIE_TIMEOUT), if seems_to_end(misses) => None,
            };
            let Some((bookie, outcome, latency)) = answer else { break };
            let place = silent.iter().position(|&other| other == bookie).expect("it was asked");
            silent.remove(place);
            let mut hedging = self.hedging.lock();
            match outcome {
                Ok(None) => {
                    is_forged = true;
                    hedging.suspect(bookie);
                    failures.push(format!("{bookie} has what this cluster did not write"));
                }
                Ok(Some(ReadOutcome::Found(entries))) => {
                    silent[..place].iter().for_each(|overtaken| hedging.suspect(overtaken));
                    hedging.handle_win(bookie, priority, latency);
                    return Ok(entries);
                }
                Ok(Some(ReadOutcome::Missing)) => {
                    misses += 1;
                    failures.push(format!("{bookie} lacks it"));
                }
                Ok(Some(ReadOutcome::Damaged)) => {
                    failures.push(format!("it is damaged on {bookie}"))
                }
                Err(error) => {
                    have_all_answered = false;
                    hedging.suspect(bookie);
                    failures.push(format!("{bookie}: {error}"));
                }
            }
        }
        if is_forged && have_all_answered && silent.is_empty() {
            let reason = "an entry is damaged on every bookie, or was not written by this cluster";
            return Err(Error::Unusable { ledger: id, reason });
        }
        if seems_to_end(misses) {
            return Ok(Vec::new());
        }
        let failures = failures.join("; ");
        Err(Error::Unavailable(format!("cannot read entry {first} of ledger {id}: {failures}")))
    }
}
