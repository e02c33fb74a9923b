//! Giving closed ledgers all their copies back.
//!
//! A closed ledger names the boot during which each bookie was known to have all of it. A copy is
//! in doubt if that boot is over, or there never was one. It is then checked entry by entry and
//! filled in, or, if its bookie is gone and another is to be had, made afresh there.
//!
//! This takes the place of BookKeeper's autorecovery, which must be off: it would believe an old
//! disk when it closes a ledger.

use std::collections::{BTreeMap, BTreeSet};

use futures::{Stream, StreamExt, stream};
use tracing::warn;

use crate::proto::ledger::{CopyState, Ledger};
use crate::proto::placement;
use crate::proto::recovery::ReadOutcome;
use crate::proto::wire::Priority;
use crate::{Address, Bookie, BookieState, Client, Error, LedgerId};

const LOOKUPS_IN_FLIGHT: usize = 32;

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
                Ok(ledger) if is_fully_replicated(&ledger, &bookie_list) => {}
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

    /// For each bookie, how many of these ledgers, open or closed, have a copy in doubt there.
    pub async fn missing_copies(
        &self,
        ids: &[LedgerId],
    ) -> Result<BTreeMap<Address, usize>, Error> {
        let (bookie_list, mut missing) = (self.catalog.bookies().await?, BTreeMap::new());
        let mut lookups = self.look_up(ids);
        while let Some((_, lookup)) = lookups.next().await {
            let ledger = match lookup {
                Ok(ledger) => ledger,
                Err(error @ Error::Unavailable(_)) => return Err(error),
                Err(_) => continue,
            };
            for member in members_in_doubt(&ledger, &bookie_list) {
                *missing.entry(ledger.last_ensemble().1[member].clone()).or_default() += 1;
            }
        }
        Ok(missing)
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
        stream::iter(ids.to_vec())
            .map(move |id| async move { (id, self.ledger(id).await.map(|(ledger, _)| ledger)) })
            .buffered(LOOKUPS_IN_FLIGHT)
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
        let doubted = members_in_doubt(&before, self.bookie_list);
        let (mut ledger, mut boots) = (before.clone(), Vec::new());
        for &member in &doubted {
            let Some(target) = self.target(id, &ledger, member) else { continue };
            // The boot was read before the copy is made, so a restart meanwhile voids the claim.
            if self.client.fill(id, &before, &target.address).await? {
                ledger.record_complete_copy(member, target.address.clone(), target.boot);
                boots.push((target.address.clone(), target.boot));
            } else {
                self.failed.insert(&target.address);
            }
        }
        let is_recorded = ledger == before
            || self.client.catalog.put(id, ledger.encode(), Some(version), &boots).await?.is_some();
        Ok(is_recorded && boots.len() == doubted.len())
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

fn is_fully_replicated(ledger: &Ledger, bookie_list: &[Bookie]) -> bool {
    ledger.copy_states().is_none()
        || (ledger.closed_at().is_some() && members_in_doubt(ledger, bookie_list).is_empty())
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
