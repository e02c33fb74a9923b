//! Writing a named ledger: all its entries to each of its bookies, and then its name.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::time::Instant;

use super::index::{Index, Mark, Publication, Published};
use super::layout::id_for;
use super::{ENTRY_BYTES, NamedLedgers};
use crate::proto::entry::Entry;
use crate::proto::ledger::{CopyState, Ledger};
use crate::proto::placement;
use crate::{Address, Bookie, BookieState, Error, LedgerId};

/// An old list of bookies costs a second attempt at worst, because publishing checks it.
const BOOKIE_LIST_TTL: Duration = Duration::from_secs(5);
/// One entry travels while the one before is synced.
const ENTRIES_IN_FLIGHT: usize = 2;
/// So many failures in a row take a silence that no session outlasts.
const RELEASE_TRIES: usize = 4;

/// What a ledger is to hold. It is read an entry at a time, once for each copy.
#[async_trait]
pub trait Contents: Send + Sync {
    /// How many bytes there are.
    fn size(&self) -> usize;

    /// Some of them.
    async fn part(&self, range: Range<usize>) -> io::Result<Bytes>;
}

#[async_trait]
impl Contents for Bytes {
    fn size(&self) -> usize {
        self.len()
    }

    async fn part(&self, range: Range<usize>) -> io::Result<Bytes> {
        Ok(self.slice(range))
    }
}

impl NamedLedgers {
    /// Makes `name` mean `contents`. On success every copy is synced, each on a bookie of its own,
    /// and in a rack of its own unless too few racks take writes, in which case it is moved later.
    ///
    /// What the name meant before is deleted, but only once every new copy has been read back.
    pub async fn write(&self, name: &str, contents: Bytes) -> Result<(), Error> {
        self.write_from(name, &contents).await
    }

    /// The same, for contents that need not all be in memory.
    pub async fn write_from(&self, name: &str, contents: &dyn Contents) -> Result<(), Error> {
        let spare_id = self.spare_ids.lock().pop();
        let spare = spare_id.map(|id| self.reservation(id));
        if self.try_write(name, contents, spare, BOOKIE_LIST_TTL).await.is_ok() {
            return Ok(());
        }
        // Spare ids lapse together, with the session.
        let spare_ids = mem::take(&mut *self.spare_ids.lock());
        spare_ids.into_iter().for_each(|id| drop(self.reservation(id)));
        self.try_write(name, contents, None, Duration::ZERO).await
    }

    async fn try_write(
        &self,
        name: &str,
        contents: &dyn Contents,
        spare: Option<Reservation>,
        list_age: Duration,
    ) -> Result<(), Error> {
        let bookie_list = self.bookie_list(list_age).await?;
        // A leader writes an empty one before it deletes anything, and deleting is how room is made.
        let has_room = |it: &&Bookie| {
            it.is_writable() || contents.size() == 0 && it.state == BookieState::ReadOnly
        };
        let writable: Vec<_> = bookie_list.iter().filter(has_room).collect();
        if writable.len() < self.copies {
            let full = bookie_list.iter().filter(|it| it.state == BookieState::ReadOnly).count();
            return Err(
                self.too_few(&format!("{} take writes and {full} are full", writable.len()))
            );
        }

        let mut reservation = match spare {
            Some(spare) => spare,
            None => self.reserve().await?,
        };
        (reservation.id, reservation.is_used) = (id_for(name, reservation.id), true);
        let members = self.write_copies(reservation.id, contents, writable).await?;

        let addresses = members.iter().map(|member| member.address.clone()).collect();
        let states: Vec<_> = members.iter().map(|it| CopyState::IntactDuring(it.boot)).collect();
        let mut ledger = Ledger::new(name, addresses, &states);
        ledger.close(entries(contents) as u64, contents.size() as u64, |_| true);
        // The list may be older than the first bookie of another rack.
        let racks = BTreeSet::from_iter(members.iter().map(|it| &it.rack));
        let zones = Vec::from_iter(racks.iter().filter_map(|it| it.zone.as_ref()));
        let is_spread = racks.len() == self.copies && zones.is_sorted_by(|a, b| a < b);
        let mark =
            if is_spread { None } else { Mark::of(&ledger, &self.client.catalog.bookies().await?) };
        let (id, next) = (reservation.id, self.reservation(self.new_id()));
        let (ledger, members) = (&ledger, &members);
        let new = Publication { id, ledger, members, mark, may_replace: false, next: next.id };
        let mut published = self.index.publish(&new).await?;
        if published == Published::NameIsTaken {
            self.read_back(id, contents, members).await?;
            published = self.index.publish(&Publication { may_replace: true, ..new }).await?;
        }
        if published != Published::Yes {
            let why = "a bookie restarted, or a ZooKeeper session ended, during the write";
            return Err(Error::Unavailable(why.into()));
        }
        reservation.keep();
        self.spare_ids.lock().push(next.keep());
        Ok(())
    }

    /// Writes that need a new list share one request, and its failure. After an outage that is all of a node's.
    async fn bookie_list(&self, max_age: Duration) -> Result<Arc<[Bookie]>, Error> {
        let asked_at = Instant::now();
        let mut last_failure = self.listing.lock().await;
        if let Some((_, why)) = last_failure.as_ref().filter(|(at, _)| *at > asked_at) {
            return Err(why.clone());
        }
        let listed = self.client.bookie_list_within(max_age + asked_at.elapsed()).await;
        listed.inspect_err(|why| *last_failure = Some((Instant::now(), why.clone())))
    }

    async fn reserve(&self) -> Result<Reservation, Error> {
        let reservation = self.reservation(self.new_id());
        self.index.reserve(reservation.id).await.map(|()| reservation)
    }

    fn reservation(&self, id: LedgerId) -> Reservation {
        Reservation { index: Some(self.index.clone()), id, is_used: false }
    }

    /// Returns the bookies that have synced every entry. Each that fails is replaced by another.
    async fn write_copies<'a>(
        &self,
        id: LedgerId,
        contents: &dyn Contents,
        mut untried: Vec<&'a Bookie>,
    ) -> Result<Vec<&'a Bookie>, Error> {
        let (mut members, mut failures) = (Vec::new(), Vec::new());
        let mut writes = FuturesUnordered::new();
        loop {
            while members.len() < self.copies {
                let next = self.choose(id, &members, &untried);
                let next = next.ok_or_else(|| self.too_few(&failures.join("; ")))?;
                untried.retain(|bookie| *bookie != next);
                members.push(next);
                let counted = self.in_flight.add(&next.address);
                writes.push(async move {
                    let _counted = counted;
                    (next, self.write_copy(id, contents, next).await)
                });
            }
            match writes.next().await {
                None => return Ok(members),
                Some((_, Ok(()))) => {}
                Some((bookie, Err(error))) => {
                    self.client.hedging.lock().suspect(&bookie.address);
                    members.retain(|member| *member != bookie);
                    failures.push(format!("{}: {error}", bookie.address));
                }
            }
        }
    }

    /// A zone and a rack of its own come first. Then it avoids the bookies that failed a moment ago, and those
    /// at which our writes are queueing, or the slowest would set the pace for all.
    fn choose<'a>(
        &self,
        id: LedgerId,
        members: &[&'a Bookie],
        untried: &[&'a Bookie],
    ) -> Option<&'a Bookie> {
        let hedging = self.client.hedging.lock();
        placement::rank(id, members, untried.iter().copied()).min_by_key(|bookie| {
            let neighbours = placement::neighbours(bookie, members);
            (
                neighbours,
                hedging.is_suspected(&bookie.address),
                self.in_flight.count(&bookie.address),
            )
        })
    }

    async fn write_copy(
        &self,
        id: LedgerId,
        contents: &dyn Contents,
        to: &Bookie,
    ) -> io::Result<()> {
        let write = |index: usize| async move {
            let end = contents.size().min((index + 1) * ENTRY_BYTES);
            let (number, payload) = (index as u64, contents.part(index * ENTRY_BYTES..end).await?);
            let entry = Entry { id: number, confirmed: number, length: end as u64, payload };
            self.client.bookies.restore(&to.address, id, &[entry]).await
        };
        let writes: Vec<_> = (0..entries(contents)).map(write).collect();
        stream::iter(writes).buffer_unordered(ENTRIES_IN_FLIGHT).try_collect().await
    }

    async fn read_back(
        &self,
        id: LedgerId,
        contents: &dyn Contents,
        members: &[&Bookie],
    ) -> Result<(), Error> {
        for Bookie { address, .. } in members {
            for entry in 0..entries(contents) as u64 {
                if !self.has_entry(address, id, entry).await.unwrap_or(false) {
                    self.client.hedging.lock().suspect(address);
                    return Err(self.too_few(&format!("{address} does not give its copy back")));
                }
            }
        }
        Ok(())
    }

    fn too_few(&self, why: &str) -> Error {
        let copies = self.copies;
        Error::Unavailable(format!("{copies} bookies must each take a copy, but {why}"))
    }
}

fn entries(contents: &dyn Contents) -> usize {
    contents.size().div_ceil(ENTRY_BYTES)
}

/// How many copies this client is writing to each bookie.
#[derive(Default)]
pub struct InFlight(Mutex<BTreeMap<Address, Arc<()>>>);

impl InFlight {
    /// The copy counts until what this returns is dropped.
    fn add(&self, bookie: &str) -> Arc<()> {
        self.0.lock().entry(bookie.to_owned()).or_default().clone()
    }

    fn count(&self, bookie: &str) -> usize {
        self.0.lock().get(bookie).map_or(0, |counter| Arc::strong_count(counter) - 1)
    }
}

/// Lets bookies collect what a write left behind when it failed or was dropped.
struct Reservation {
    index: Option<Arc<dyn Index>>,
    id: LedgerId,
    /// Whether any bookie may have been sent an entry.
    is_used: bool,
}

impl Reservation {
    /// Leaves the id as it is in the index.
    fn keep(mut self) -> LedgerId {
        self.index = None;
        self.id
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let (Some(index), Ok(runtime)) = (self.index.take(), Handle::try_current()) {
            let Self { id, is_used, .. } = *self;
            // The session may outlast a failure, and the reservation with it.
            runtime.spawn(async move {
                for _ in 0..RELEASE_TRIES {
                    let release =
                        if is_used { index.release(id) } else { index.release_unused(id) };
                    if release.await.is_ok() {
                        break;
                    }
                }
            });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BootCount, Tcp, ZooKeeper};

    #[test]
    fn a_busy_or_failing_bookie_is_avoided_but_never_for_one_that_shares_a_rack() {
        let ledgers = NamedLedgers::new(ZooKeeper::new("unused:1").unwrap(), Arc::new(Tcp));
        let [first, neighbour, failing, busy, idle] =
            ["a1", "a2", "b1", "b2", "b3"].map(|name| Bookie {
                address: name.into(),
                rack: crate::Rack::decode(&name[..1]),
                boot: BootCount(0),
                state: BookieState::Writable,
            });
        ledgers.client.hedging.lock().suspect(&failing.address);
        let _counted = ledgers.in_flight.add(&busy.address);
        let worst_first = [&neighbour, &failing, &busy, &idle];
        for (id, last) in (0..20).map(LedgerId::new).zip((0..worst_first.len()).cycle()) {
            let chosen = ledgers.choose(id, &[&first], &worst_first[..=last]);
            assert_eq!(chosen, Some(worst_first[last]));
        }
    }
}
