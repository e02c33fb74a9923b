//! Giving closed ledgers all their copies back.
//!
//! A closed ledger names the boot during which each bookie was known to have all of it. A copy is
//! in doubt if that boot is over, or there never was one. It is then checked entry by entry and
//! filled in, or, if its bookie is gone and another is to be had, made afresh there. A copy that
//! shares a zone or a rack with another is moved once one that has fewer takes writes.
//!
//! This takes the place of BookKeeper's autorecovery, which must be off: it would believe an old
//! disk when it closes a ledger.

use std::collections::{BTreeMap, BTreeSet};

use futures::{Stream, StreamExt, stream};
use tracing::warn;

use crate::client::decode;
use crate::proto::ensemble::Survey;
use crate::proto::ledger::{CopyState, Ledger};
use crate::proto::placement;
use crate::proto::recovery::ReadOutcome;
use crate::proto::wire::Priority;
use crate::{Address, Bookie, BookieState, BootCount, Client, Error, LedgerId};

/// A full fleet has over ten thousand ledgers. Seals use the same session, and wait behind these answers.
const LEDGERS_PER_LOOKUP: usize = 128;
const LOOKUPS_IN_FLIGHT: usize = 4;

/// What a round of repair came to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Repairs {
    /// Ledgers that had a copy in doubt, and no longer do.
    pub repaired: usize,
    /// Ledgers that still have one.
    pub degraded: usize,
}

impl Client {
    /// Repairs ledgers whose writers are done with them, closing any that were left open. Ledgers
    /// that do not exist, or that another kind of client wrote, are skipped.
    ///
    /// It copies one batch at a time, so as to leave the bookies to those who are waiting for them.
    pub async fn repair(&self, ids: &[LedgerId]) -> Result<Repairs, Error> {
        let bookie_list = self.catalog.bookies().await?;
        let mut in_doubt = Vec::new();
        let mut lookups = self.look_up(ids);
        while let Some((id, lookup)) = lookups.next().await {
            match lookup {
                Ok(ledger) if needs_nothing(id, &ledger, &bookie_list) => {}
                Ok(ledger) if self.is_as_good_as_it_gets(id, &ledger, &bookie_list) => {}
                Err(Error::NoLedger(_)) => {}
                Err(error @ Error::Unavailable(_)) => return Err(error),
                _ => in_doubt.push(id),
            }
        }

        let mut round = Round { client: self, bookie_list: &bookie_list, failed: BTreeSet::new() };
        let mut repairs = Repairs::default();
        for id in in_doubt {
            match round.repair(id).await {
                Ok(true) => repairs.repaired += 1,
                Ok(false) => repairs.degraded += 1,
                Err(Error::NoLedger(_)) => {}
                // A ledger is often deleted during its repair, which shows as missing entries.
                Err(_) if self.catalog.get(id).await?.is_none() => {}
                Err(error) => {
                    warn!(ledger = %id, %error, "cannot repair a ledger");
                    repairs.degraded += 1;
                }
            }
        }
        Ok(repairs)
    }

    /// For each bookie, how many of these ledgers, open or closed, have a copy in doubt there, or
    /// have two in another rack and none in its own.
    pub async fn missing_copies(
        &self,
        ids: &[LedgerId],
    ) -> Result<BTreeMap<Address, usize>, Error> {
        let (bookie_list, mut missing) = (self.catalog.bookies().await?, BTreeMap::new());
        let mut lookups = self.look_up(ids);
        while let Some((id, lookup)) = lookups.next().await {
            let ledger = match lookup {
                Ok(ledger) => ledger,
                Err(error @ Error::Unavailable(_)) => return Err(error),
                Err(_) => continue,
            };
            for bookie in self.missed_on(id, &ledger, &bookie_list) {
                *missing.entry(bookie.clone()).or_default() += 1;
            }
        }
        Ok(missing)
    }

    /// The bookies that lack a copy of the ledger and should have one. `status` reports these, and a
    /// writer leaves its ledger to be rid of them.
    pub(crate) fn missed_on<'a>(
        &self,
        id: LedgerId,
        ledger: &'a Ledger,
        bookie_list: &'a [Bookie],
    ) -> Vec<&'a Address> {
        let (_, members) = ledger.last_ensemble();
        let doubted = members_in_doubt(ledger, bookie_list).into_iter().map(|it| &members[it]);
        let crowded = placement::crowded(id, members, bookie_list);
        let mut missed = Vec::from_iter(doubted.chain(crowded.iter().map(|(_, to)| &to.address)));
        if self.has_enough_copies(id, ledger, bookie_list) {
            missed.retain(|&at| bookie_list.iter().any(|it| it.address == *at && it.is_writable()));
        }
        // It may have got three copies only because a bookie was down, and its seal would bear one fault less.
        let most = self.most_copies(bookie_list);
        if self.copies.is_none() && ledger.closed_at().is_none() && members.len() < most {
            let now = Survey::by_list(id, bookie_list, most).choose_safest();
            let more = now.filter(|it| it.len() == most).into_iter().flatten();
            missed.extend(more.map(|it| &it.address).filter(|it| !members.contains(it)));
        }
        missed
    }

    /// Whether nobody has asked for five copies, and the ledger is as safe as a whole one of three. What it
    /// lacks on bookies that are gone is then not missed, since those may have been retired.
    fn has_enough_copies(&self, id: LedgerId, ledger: &Ledger, bookie_list: &[Bookie]) -> bool {
        let (members, fewest) = (ledger.last_ensemble().1, self.fewest_copies());
        if self.copies.is_some() || members.len() <= fewest {
            return false;
        }
        let doubted = members_in_doubt(ledger, bookie_list);
        let intact = bookie_list.iter().filter(|bookie| {
            members
                .iter()
                .position(|it| *it == bookie.address)
                .is_some_and(|it| !doubted.contains(&it))
        });
        let best = placement::rank(id, &[], intact.clone()).take(fewest);
        let best = Vec::from_iter(best.map(|it| it.address.clone()));
        let needed = if ledger.closed_at().is_some() { fewest } else { ledger.acks() + 1 };
        intact.count() >= needed && placement::crowded(id, &best, bookie_list).is_empty()
    }

    /// Whether it is closed, has enough copies, and has one on every bookie that would take it.
    fn is_as_good_as_it_gets(&self, id: LedgerId, ledger: &Ledger, bookie_list: &[Bookie]) -> bool {
        let (members, doubted) = (ledger.last_ensemble().1, members_in_doubt(ledger, bookie_list));
        let mut places = (bookie_list.iter().filter(|it| it.is_writable()))
            .map(|bookie| members.iter().position(|it| *it == bookie.address));
        ledger.closed_at().is_some()
            && places.all(|place| place.is_some_and(|it| !doubted.contains(&it)))
            && self.has_enough_copies(id, ledger, bookie_list)
    }

    /// Gives `target` every entry that it lacks. Returns `false` if it would not take them.
    async fn fill(&self, id: LedgerId, ledger: &Ledger, target: &str) -> Result<bool, Error> {
        let (mut next, entries) = (0, ledger.closed_at().unwrap_or(0));
        while next < entries {
            let batch = match self.bookies.read(target, id, next..entries, Priority::Bulk).await {
                Ok(ReadOutcome::Found(present)) => present,
                _ => {
                    let batch = self.read_batch(id, ledger, next..entries).await?;
                    if batch.is_empty() || self.bookies.restore(target, id, &batch).await.is_err() {
                        return Ok(false);
                    }
                    batch
                }
            };
            next += batch.len() as u64;
        }
        Ok(true)
    }

    fn look_up(&self, ids: &[LedgerId]) -> impl Stream<Item = (LedgerId, Result<Ledger, Error>)> {
        let look_up = move |ids: Vec<LedgerId>| async move {
            let found = self.catalog.get_many(&ids).await;
            stream::iter(ids.into_iter().enumerate().map(move |(place, id)| {
                let stored = found.as_ref().map_err(Clone::clone).map(|found| &found[place]);
                (id, stored.and_then(|stored| decode(id, stored.as_ref())))
            }))
        };
        let batches = Vec::from_iter(ids.chunks(LEDGERS_PER_LOOKUP).map(<[_]>::to_vec));
        stream::iter(batches).map(look_up).buffered(LOOKUPS_IN_FLIGHT).flatten()
    }
}

struct Round<'a> {
    client: &'a Client,
    bookie_list: &'a [Bookie],
    /// Bookies that are not tried again in this round, as each try could cost a time limit.
    failed: BTreeSet<&'a Address>,
}

impl<'a> Round<'a> {
    /// Whether the ledger's copies are now all good.
    async fn repair(&mut self, id: LedgerId) -> Result<bool, Error> {
        let (mut before, mut version) = self.client.ledger(id).await?;
        if before.closed_at().is_none() {
            self.client.recover(id).await?;
            (before, version) = self.client.ledger(id).await?;
        }
        let (mut ledger, mut boots, mut is_good) = (before.clone(), Vec::new(), true);
        for member in members_in_doubt(&before, self.bookie_list) {
            is_good &= match self.target(id, &ledger, member) {
                Some(to) => self.copy(id, &mut ledger, member, to, &mut boots).await?,
                None => false,
            };
        }
        for (member, to) in moves(id, &ledger, self.bookie_list) {
            is_good &= self.copy(id, &mut ledger, member, to, &mut boots).await?;
        }
        let is_recorded = ledger == before
            || self.client.catalog.put(id, ledger.encode(), Some(version), &boots).await?.is_some();
        Ok(is_recorded && is_good)
    }

    /// Gives `to` a whole copy, and the place of `member`. Returns `false` if it would not take it.
    async fn copy(
        &mut self,
        id: LedgerId,
        ledger: &mut Ledger,
        member: usize,
        to: &'a Bookie,
        boots: &mut Vec<(Address, BootCount)>,
    ) -> Result<bool, Error> {
        if self.failed.contains(&to.address) || !self.client.fill(id, ledger, &to.address).await? {
            self.failed.insert(&to.address);
            return Ok(false);
        }
        // The boot was read before the copy was made, so a restart meanwhile voids the claim.
        ledger.record_complete_copy(member, to.address.clone(), to.boot);
        boots.push((to.address.clone(), to.boot));
        Ok(true)
    }

    /// The member itself if it takes writes, or else the best bookie outside the ensemble.
    fn target(&self, id: LedgerId, ledger: &Ledger, member: usize) -> Option<&'a Bookie> {
        let (_, members) = ledger.last_ensemble();
        let is_usable = |bookie: &&Bookie| {
            bookie.state == BookieState::Writable && !self.failed.contains(&bookie.address)
        };
        let is_peer = |b: &&Bookie| members.contains(&b.address) && b.address != members[member];
        let peers: Vec<_> = self.bookie_list.iter().filter(is_peer).collect();
        let usable = self.bookie_list.iter().filter(is_usable);
        let itself = usable.clone().find(|bookie| bookie.address == members[member]);
        itself.or_else(|| placement::rank(id, &peers, usable).next())
    }
}

fn needs_nothing(id: LedgerId, ledger: &Ledger, bookie_list: &[Bookie]) -> bool {
    ledger.copy_states().is_none()
        || (ledger.closed_at().is_some()
            && members_in_doubt(ledger, bookie_list).is_empty()
            && moves(id, ledger, bookie_list).is_empty())
}

/// The members that share a rack and can leave it now, each with where to.
fn moves<'a>(id: LedgerId, ledger: &Ledger, bookie_list: &'a [Bookie]) -> Vec<(usize, &'a Bookie)> {
    let mut moves = placement::crowded(id, ledger.last_ensemble().1, bookie_list);
    moves.retain(|(_, to)| to.is_writable());
    moves
}

/// The members of a ledger that cannot be counted on to serve all of it.
pub fn members_in_doubt(ledger: &Ledger, bookie_list: &[Bookie]) -> Vec<usize> {
    let (_, members) = ledger.last_ensemble();
    let copy_states = ledger.copy_states().unwrap_or_default();
    let has_intact_copy = |bookie: &Bookie, member: usize| {
        bookie.address == members[member]
            && bookie.is_in_service()
            && copy_states[member] == CopyState::IntactDuring(bookie.boot)
    };
    (0..copy_states.len())
        .filter(|&member| !bookie_list.iter().any(|b| has_intact_copy(b, member)))
        .collect()
}
