//! What runs beside each bookie: it finds that bookie's duties and sees to them. So repair speeds up
//! with the number of bookies, and a restarted one is checked without crossing the network.

use std::convert::Infallible;
use std::future::ready;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::{StreamExt, stream};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until};
use tracing::{debug, info, warn};

use super::NamedLedgers;
use super::duties::{Duty, duties, is_spreader};
use super::index::ID_BUCKETS;
use super::progress::fingerprint;
use super::repair::{IfStranded, Outcome};
use crate::{Bookie, Catalog, Error, LedgerId};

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
/// How often crowded ledgers are looked for. Writers make them, with no change to any bookie.
const SPREAD_PERIOD: Duration = Duration::from_secs(5);

type Task = (LedgerId, Duty);

impl NamedLedgers {
    /// Does, for ever, the duties of the bookie at `address`. It also reads that bookie's copies
    /// slowly for corruption, with `scrub_pause` before each pass.
    pub async fn keep_repaired(&self, address: &str, scrub_pause: Duration) -> Infallible {
        tokio::select! {
            never = self.follow_changes(address) => never,
            never = self.keep_spread(address) => never,
            never = self.keep_scrubbed(address, scrub_pause) => never,
        }
    }

    /// Starts afresh whenever a bookie starts, leaves or returns.
    async fn follow_changes(&self, address: &str) -> Infallible {
        let mut bookie_list = self.next_change(&[]).await;
        loop {
            let work = async {
                if is_registered(address, &bookie_list) {
                    self.catch_up(address, &bookie_list).await;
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
            let is_grace_over = Instant::now() >= grace_ends;
            let is_due = |(_, duty): &mut Task| match duty {
                Duty::Restore(member) => is_grace_over || is_registered(member, bookie_list),
                Duty::Spread => true,
            };
            let due: Vec<_> = left.extract_if(.., is_due).collect();
            if due.is_empty() {
                sleep_until(grace_ends).await;
                continue;
            }
            let if_stranded = if is_grace_over { IfStranded::MarkLost } else { IfStranded::Wait };
            let count = AtomicUsize::new(left.len() + due.len());
            let failed = tokio::select! {
                failed = self.repair_all(due, if_stranded, &count) => failed,
                never = self.keep_reporting(address, bookie_list, &count) => match never {},
            };
            if !failed.is_empty() {
                sleep(RETRY_PAUSE).await;
            }
            left.extend(failed);
        }
    }

    async fn find_work(&self, address: &str, bookie_list: &[Bookie]) -> Result<Vec<Task>, Error> {
        let buckets = stream::iter(0..ID_BUCKETS).map(|bucket| self.catalog.ledgers_in(bucket));
        let (mut buckets, mut work) = (buckets.buffer_unordered(BUCKETS_IN_FLIGHT), Vec::new());
        while let Some(ledgers) = buckets.next().await {
            for (id, ledger) in ledgers? {
                let duties = duties(address, id, &ledger, bookie_list);
                work.extend(duties.into_iter().map(|duty| (id, duty)));
            }
        }
        // After a power cut, two bookies that took a ledger at once would spoil each other's record.
        work.shuffle(&mut rand::rng());
        Ok(work)
    }

    /// Counts `left` down, and returns the tasks that failed.
    async fn repair_all(
        &self,
        due: Vec<Task>,
        if_stranded: IfStranded,
        left: &AtomicUsize,
    ) -> Vec<Task> {
        let repair = async |(id, duty): Task| {
            if self.repair(id, &duty, if_stranded).await == Outcome::Failed {
                return Some((id, duty));
            }
            left.fetch_sub(1, Ordering::Relaxed);
            None
        };
        let repairs = stream::iter(due).map(repair).buffer_unordered(REPAIRS_IN_FLIGHT);
        repairs.filter_map(ready).collect().await
    }

    async fn keep_reporting(
        &self,
        address: &str,
        bookie_list: &[Bookie],
        left: &AtomicUsize,
    ) -> Infallible {
        loop {
            sleep(REPORT_PERIOD).await;
            _ = self.catalog.report(address, bookie_list, left.load(Ordering::Relaxed)).await;
        }
    }

    async fn keep_spread(&self, address: &str) -> Infallible {
        loop {
            sleep(SPREAD_PERIOD).await;
            for id in retry(|| self.catalog.crowded()).await {
                let bookie_list = retry(|| self.client.bookie_list()).await;
                if is_spreader(address, id, &bookie_list)
                    && self.repair(id, &Duty::Spread, IfStranded::Wait).await != Outcome::Done
                {
                    // Most likely a rack is down, and the rest would fare no better.
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn keep_scrubbed(&self, address: &str, pause: Duration) -> Infallible {
        let own_copy = Duty::Restore(address.to_owned());
        loop {
            sleep(pause).await;
            for bucket in 0..ID_BUCKETS {
                for (id, ledger) in retry(|| self.catalog.ledgers_in(bucket)).await {
                    // Finding a lost ledger is left to catching up, which also remakes its other copies.
                    let is_member = ledger.last_ensemble().1.iter().any(|it| it == address);
                    if !is_member || ledger.has_no_known_copy() {
                        continue;
                    }
                    if self.repair(id, &own_copy, IfStranded::Wait).await == Outcome::Failed {
                        warn!(ledger = %id, "cannot check or repair this bookie's copy");
                    }
                    sleep(Duration::from_millis(ledger.length() / SCRUB_BYTES_PER_MS)).await;
                }
            }
        }
    }
}

fn is_registered(address: &str, bookie_list: &[Bookie]) -> bool {
    bookie_list.iter().any(|bookie| bookie.address == address && bookie.is_registered())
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
