//! Runs the client's repair beside each bookie, so that it speeds up with the number of bookies and
//! a restarted one is checked without crossing the network.

use std::convert::Infallible;
use std::future::ready;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::{debug, info, warn};

use super::NamedLedgers;
use super::index::ID_BUCKETS;
use super::progress::fingerprint;
use crate::proto::ledger::Ledger;
use crate::repair::members_in_doubt;
use crate::{Address, Bookie, BookieState, Catalog, Error, LedgerId};

/// Bookies tend to start and stop together, so the list is read more often after a change.
const UNSETTLED_PERIOD: Duration = Duration::from_secs(10);
const UNSETTLED_POLL: Duration = Duration::from_millis(100);
const SETTLED_POLL: Duration = Duration::from_secs(2);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const REPORT_PERIOD: Duration = Duration::from_secs(1);
/// How long a bookie may be unregistered before its copies are made again elsewhere. A restart or a
/// ZooKeeper election should not set a whole disk moving.
const ABSENCE_GRACE: Duration = Duration::from_secs(20);
const BUCKETS_IN_FLIGHT: usize = 8;
const REPAIRS_IN_FLIGHT: usize = 4;
const SCRUB_BYTES_PER_MS: u64 = 8 << 10;

/// One member's copy of one ledger.
type Replica = (LedgerId, Address);

impl NamedLedgers {
    /// Repairs, for ever, the copies that the bookie at `address` answers for. While none is in
    /// doubt it slowly reads its own for corruption, with `scrub_pause` before each pass.
    pub async fn keep_repaired(&self, address: &str, scrub_pause: Duration) -> Infallible {
        let mut bookie_list = self.next_change(&[]).await;
        loop {
            let work = async {
                let is_up = |it: &Bookie| it.address == address && is_registered(it);
                if bookie_list.iter().any(is_up) {
                    self.catch_up(address, &bookie_list).await;
                    loop {
                        sleep(scrub_pause).await;
                        self.scrub(address).await;
                    }
                }
            };
            let next = tokio::select! {
                next = self.next_change(&bookie_list) => next,
                () = work => self.next_change(&bookie_list).await,
            };
            bookie_list = next;
        }
    }

    async fn next_change(&self, known: &[Bookie]) -> Vec<Bookie> {
        let began = Instant::now();
        loop {
            match self.catalog.bookies().await {
                Ok(bookie_list) if fingerprint(&bookie_list) != fingerprint(known) => {
                    return bookie_list;
                }
                Ok(_) => {}
                Err(error) => debug!(%error, "cannot list the bookies"),
            }
            let is_settled = began.elapsed() > UNSETTLED_PERIOD;
            sleep(if is_settled { SETTLED_POLL } else { UNSETTLED_POLL }).await;
        }
    }

    /// Returns once it has reported that none of its copies is in doubt.
    async fn catch_up(&self, address: &str, bookie_list: &[Bookie]) {
        let grace_ends = Instant::now() + ABSENCE_GRACE;
        let mut left = retry(|| self.find_work(address, bookie_list)).await;
        if !left.is_empty() {
            info!(copies = left.len(), "checking the copies that are in doubt");
        }
        loop {
            retry(|| self.catalog.report(address, bookie_list, left.len())).await;
            if left.is_empty() {
                return;
            }
            let is_due =
                |(_, member): &mut Replica| member == address || Instant::now() >= grace_ends;
            let due: Vec<_> = left.extract_if(.., is_due).collect();
            if due.is_empty() {
                sleep_until(grace_ends).await;
                continue;
            }
            let failed = self.repair_all(due, left.len(), address, bookie_list).await;
            if !failed.is_empty() {
                sleep(RETRY_PAUSE).await;
            }
            left.extend(failed);
        }
    }

    async fn find_work(
        &self,
        address: &str,
        bookie_list: &[Bookie],
    ) -> Result<Vec<Replica>, Error> {
        let buckets = stream::iter(0..ID_BUCKETS).map(|bucket| self.catalog.ledgers_in(bucket));
        let (mut buckets, mut work) = (buckets.buffer_unordered(BUCKETS_IN_FLIGHT), Vec::new());
        while let Some(ledgers) = buckets.next().await {
            for (id, ledger) in ledgers? {
                let duties = duties(address, &ledger, bookie_list);
                work.extend(duties.into_iter().map(|member| (id, member)));
            }
        }
        // After a power cut, two bookies that took a ledger at once would spoil each other's record.
        work.shuffle(&mut rand::rng());
        Ok(work)
    }

    /// Returns the copies that are still in doubt. `waiting` more count as left in the reports.
    async fn repair_all(
        &self,
        due: Vec<Replica>,
        waiting: usize,
        address: &str,
        bookie_list: &[Bookie],
    ) -> Vec<Replica> {
        // Which bookies have room may have changed, though no copy's standing has.
        let Ok(targets) = self.catalog.bookies().await else { return due };
        let left = AtomicUsize::new(waiting + due.len());
        let repair = async |(id, member): Replica| {
            let outcome = self.client.repair_copy(id, &member, &targets).await;
            match self.conclude(id, outcome).await {
                Ok(true) => {
                    left.fetch_sub(1, Ordering::Relaxed);
                    return None;
                }
                Ok(false) => {}
                Err(error) => debug!(ledger = %id, %error, "cannot repair a copy yet"),
            }
            Some((id, member))
        };
        let repairs = stream::iter(due).map(repair).buffer_unordered(REPAIRS_IN_FLIGHT);
        let keep_reporting = async {
            loop {
                sleep(REPORT_PERIOD).await;
                _ = self.catalog.report(address, bookie_list, left.load(Ordering::Relaxed)).await;
            }
        };
        tokio::select! {
            failed = repairs.filter_map(ready).collect() => failed,
            never = keep_reporting => never,
        }
    }

    async fn scrub(&self, address: &str) {
        // A pass is cut short whenever a bookie changes, so it does not always start at one end.
        let first = rand::random_range(0..ID_BUCKETS);
        for bucket in (first..ID_BUCKETS).chain(0..first) {
            for (id, ledger) in retry(|| self.catalog.ledgers_in(bucket)).await {
                if ledger.last_ensemble().1.iter().any(|member| member == address) {
                    let outcome = self.client.fill(id, &ledger, address).await;
                    if self.conclude(id, outcome).await != Ok(true) {
                        warn!(ledger = %id, "cannot check or repair this bookie's copy");
                    }
                    sleep(Duration::from_millis(ledger.length() / SCRUB_BYTES_PER_MS)).await;
                }
            }
        }
    }

    /// Notes whether a ledger is lost, given how its repair went. Returns whether that is done with.
    async fn conclude(&self, id: LedgerId, outcome: Result<bool, Error>) -> Result<bool, Error> {
        let ledger = match self.client.ledger(id).await {
            Err(Error::NoLedger(_)) => return Ok(true),
            lookup => lookup?.0,
        };
        let is_lost = match outcome {
            Ok(false) => return Ok(false),
            Ok(true) => false,
            Err(error) if !self.is_lost(id, &ledger).await => return Err(error),
            Err(_) => true,
        };
        let name = ledger.label().unwrap_or_default();
        if is_lost {
            warn!(name, "every copy is lost");
        }
        self.catalog.set_lost(name, id, is_lost).await.map(|()| true)
    }

    async fn is_lost(&self, id: LedgerId, ledger: &Ledger) -> bool {
        for entry in 0..ledger.closed_at().unwrap_or(0) {
            if let Err(error) = self.read_entry(id, ledger, entry).await {
                return error == Error::Lost(id);
            }
        }
        false
    }
}

/// The members whose copies of `ledger` are in doubt, and for the bookie at `address` to repair.
///
/// A bookie answers for its own copy. That of an absent one falls to the first member that is
/// present, and failing that to the first bookie of all, so that somebody always counts it.
fn duties(address: &str, ledger: &Ledger, bookie_list: &[Bookie]) -> Vec<Address> {
    let members = ledger.last_ensemble().1;
    let present = bookie_list.iter().filter(|it| is_registered(it)).map(|it| &it.address);
    let present: Vec<_> = present.collect();
    let deputy = members.iter().find(|it| present.contains(it)).or(present.first().copied());
    let doubted = members_in_doubt(ledger, bookie_list).into_iter().map(|member| &members[member]);
    let ours = doubted.filter(|member| {
        let repairer = if present.contains(member) { Some(*member) } else { deputy };
        repairer.is_some_and(|repairer| repairer == address)
    });
    ours.cloned().collect()
}

fn is_registered(bookie: &Bookie) -> bool {
    bookie.state != BookieState::Unregistered
}

async fn retry<T, F: Future<Output = Result<T, Error>>>(request: impl Fn() -> F) -> T {
    loop {
        match request().await {
            Ok(answer) => return answer,
            Err(error) => debug!(%error, "repair waits for ZooKeeper"),
        }
        sleep(RETRY_PAUSE).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::BootCount;
    use crate::proto::ledger::CopyState::IntactDuring;

    /// Who repairs whose copy of a ledger on `b` and `c`. Each of `a`, `b` and `c` is as it was
    /// (`.`), has restarted (`r`) or is absent (`x`).
    fn assignments(states: &str) -> String {
        let bookie = |(address, state): (char, char)| Bookie {
            address: address.into(),
            rack: address.into(),
            boot: BootCount((state == 'r').into()),
            state: if state == 'x' { BookieState::Unregistered } else { BookieState::Writable },
        };
        let bookie_list: Vec<_> = "abc".chars().zip(states.chars()).map(bookie).collect();
        let ledger =
            Ledger::new("", vec!["b".into(), "c".into()], &[IntactDuring(BootCount(0)); 2]);
        let of =
            |it| duties(it, &ledger, &bookie_list).into_iter().map(move |m| format!("{it}{m}"));
        ["a", "b", "c"].into_iter().flat_map(of).collect::<Vec<_>>().join(" ")
    }

    #[test]
    fn every_copy_in_doubt_is_the_duty_of_exactly_one_bookie_that_is_present() {
        assert_eq!(assignments("r.."), "");
        assert_eq!(assignments(".rr"), "bb cc");
        assert_eq!(assignments(".x."), "cb");
        assert_eq!(assignments(".rx"), "bb bc");
        assert_eq!(assignments(".xx"), "ab ac");
    }
}
