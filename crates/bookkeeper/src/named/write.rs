//! Writing a named ledger: all its entries to each of its bookies, and then its name.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use std::{io, mem};

use bytes::Bytes;
use futures::stream::{self, FuturesUnordered};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use super::duties::crowded_member;
use super::index::Marks;
use super::{ENTRY_BYTES, NamedLedgers};
use crate::proto::entry::Entry;
use crate::proto::ledger::{CopyState, Ledger};
use crate::proto::placement;
use crate::{Address, Bookie, BookieState, Error, LedgerId, ZooKeeper};

/// An old list of bookies costs a second attempt at worst, because publishing checks it.
const BOOKIE_LIST_TTL: Duration = Duration::from_secs(5);
/// One entry travels while the one before is synced.
const ENTRIES_IN_FLIGHT: usize = 2;

impl NamedLedgers {
    /// Makes `name` mean `contents`. On success every copy is synced, each on a bookie of its own,
    /// and in a rack of its own unless too few racks take writes, in which case it is moved later.
    pub async fn write(&self, name: &str, contents: Bytes) -> Result<(), Error> {
        let (entries, spare_id) = (split(contents), self.spare_ids.lock().pop());
        let spare = spare_id.map(|id| self.reservation(id));
        if self.try_write(name, &entries, spare, BOOKIE_LIST_TTL).await.is_ok() {
            return Ok(());
        }
        // Spare ids lapse together, with the session.
        let spare_ids = mem::take(&mut *self.spare_ids.lock());
        spare_ids.into_iter().for_each(|id| drop(self.reservation(id)));
        self.try_write(name, &entries, None, Duration::ZERO).await
    }

    async fn try_write(
        &self,
        name: &str,
        entries: &[Entry],
        spare: Option<Reservation>,
        list_age: Duration,
    ) -> Result<(), Error> {
        let bookie_list = self.client.bookie_list_within(list_age).await?;
        let writable: Vec<_> = bookie_list.iter().filter(|it| it.is_writable()).collect();
        if writable.len() < self.copies {
            let full = bookie_list.iter().filter(|it| it.state == BookieState::ReadOnly).count();
            return Err(
                self.too_few(&format!("{} take writes and {full} are full", writable.len()))
            );
        }

        let reservation = match spare {
            Some(spare) => spare,
            None => self.reserve().await?,
        };
        let members = self.write_copies(reservation.id, entries, writable).await?;

        let addresses = members.iter().map(|member| member.address.clone()).collect();
        let states: Vec<_> = members.iter().map(|it| CopyState::IntactDuring(it.boot)).collect();
        let mut ledger = Ledger::new(name, addresses, &states);
        ledger.close(entries.len() as u64, entries.last().map_or(0, |last| last.length), |_| true);
        let is_crowded = crowded_member(&ledger, &bookie_list).is_some();
        let marks = Marks { is_crowded, ..Marks::default() };
        let next = self.reservation(LedgerId::new(rand::random()));
        if !self.catalog.publish(reservation.id, &ledger, &members, marks, next.id).await? {
            let why = "a bookie restarted, or a ZooKeeper session ended, during the write";
            return Err(Error::Unavailable(why.into()));
        }
        reservation.keep();
        self.spare_ids.lock().push(next.keep());
        Ok(())
    }

    async fn reserve(&self) -> Result<Reservation, Error> {
        let reservation = self.reservation(LedgerId::new(rand::random()));
        self.catalog.reserve(reservation.id).await.map(|()| reservation)
    }

    fn reservation(&self, id: LedgerId) -> Reservation {
        Reservation { catalog: Some(self.catalog.clone()), id }
    }

    /// Returns the bookies that have synced every entry. Each that fails is replaced by another.
    async fn write_copies<'a>(
        &self,
        id: LedgerId,
        entries: &[Entry],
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
                    (next, self.write_copy(id, entries, next).await)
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

    /// A rack of its own comes first. Then it avoids the bookies that failed a moment ago, and those
    /// at which our writes are queueing, or the slowest would set the pace for all.
    fn choose<'a>(
        &self,
        id: LedgerId,
        members: &[&'a Bookie],
        untried: &[&'a Bookie],
    ) -> Option<&'a Bookie> {
        let hedging = self.client.hedging.lock();
        placement::rank(id, members, untried.iter().copied()).min_by_key(|bookie| {
            let rack_use = members.iter().filter(|member| member.rack == bookie.rack).count();
            (rack_use, hedging.is_suspected(&bookie.address), self.in_flight.count(&bookie.address))
        })
    }

    async fn write_copy(&self, id: LedgerId, entries: &[Entry], to: &Bookie) -> io::Result<()> {
        let write = |entry| self.client.bookies.restore(&to.address, id, entry);
        let writes: Vec<_> = entries.chunks(1).map(write).collect();
        stream::iter(writes).buffer_unordered(ENTRIES_IN_FLIGHT).try_collect().await
    }

    fn too_few(&self, why: &str) -> Error {
        let copies = self.copies;
        Error::Unavailable(format!("{copies} bookies must each take a copy, but {why}"))
    }
}

fn split(mut contents: Bytes) -> Vec<Entry> {
    let (mut entries, mut length) = (Vec::new(), 0);
    while !contents.is_empty() {
        let (id, payload) =
            (entries.len() as u64, contents.split_to(contents.len().min(ENTRY_BYTES)));
        length += payload.len() as u64;
        entries.push(Entry { id, confirmed: id, length, payload });
    }
    entries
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
    catalog: Option<Arc<ZooKeeper>>,
    id: LedgerId,
}

impl Reservation {
    /// Leaves the id as it is in the catalog.
    fn keep(mut self) -> LedgerId {
        self.catalog = None;
        self.id
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        if let (Some(catalog), Ok(runtime)) = (self.catalog.take(), Handle::try_current()) {
            let id = self.id;
            // If this fails, the session has been given up, which releases it as well.
            runtime.spawn(async move { catalog.release(id).await });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BootCount, Tcp};

    #[test]
    fn a_busy_or_failing_bookie_is_avoided_but_never_for_one_that_shares_a_rack() {
        let ledgers = NamedLedgers::new(ZooKeeper::new("unused:1").unwrap(), Arc::new(Tcp));
        let [first, neighbour, failing, busy, idle] =
            ["a1", "a2", "b1", "b2", "b3"].map(|name| Bookie {
                address: name.into(),
                rack: name[..1].into(),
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
