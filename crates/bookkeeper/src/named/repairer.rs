//! What runs beside each bookie: it finds that bookie's duties and sees to them. So repair speeds up
//! with the number of bookies, and a restarted one is checked without crossing the network.
//!
//! ```text
//!   a change to any bookie ─▶ a count ──┐
//!   the scrub, marked ledgers ──────────┴─▶ the agenda ─▶ repairs, and reports of what is left
//! ```
//!
//! No change cancels a count or a repair that is under way, so both end however often bookies change.

use std::convert::Infallible;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use rand::seq::SliceRandom;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout_at};
use tracing::{debug, info, warn};

use super::NamedLedgers;
use super::agenda::{Agenda, Count, Task};
use super::duties::{Duty, Urgency, duties, is_spreader};
use super::index::Mark;
use super::layout::ID_BUCKETS;
use super::progress::fingerprint;
use super::repair::Outcome;
use crate::{Bookie, Error};

/// Bookies tend to start and stop together, so the list is read more often after a change.
const UNSETTLED_PERIOD: Duration = Duration::from_secs(10);
const UNSETTLED_POLL: Duration = Duration::from_millis(100);
const SETTLED_POLL: Duration = Duration::from_secs(2);
/// Every repairer reads it then, so each pauses for this many times as long as its reading took.
const UNSETTLED_PAUSE_FACTOR: u32 = 10;
/// In a longer gap between two readings of the list, a bookie that is away may have come, taken copies and gone.
const LONGEST_POLL_GAP: Duration = Duration::from_secs(8);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
/// How long repairs go on before progress is reported, and newly due ones join them.
const ROUND: Duration = Duration::from_secs(5);
const BUCKETS_IN_FLIGHT: usize = 8;
/// Each repair takes one of these places, and another for each so many bytes, up to a quarter of them. A
/// small ledger's repair mostly waits for the metadata nodes, and a large one's for a disk.
const PLACES: u32 = 32;
const BYTES_PER_PLACE: u64 = 64 << 10;
const SCRUB_BYTES_PER_MS: u64 = 8 << 10;
/// How often marked ledgers are looked for. They come about with no change to any bookie.
const MARKS_PERIOD: Duration = Duration::from_secs(5);
/// The same for lost ones, for each of which every bookie is asked.
const LOST_PERIOD: Duration = Duration::from_secs(30);

impl NamedLedgers {
    /// Does, for ever, the duties of the bookie at `address`. It also reads that bookie's copies
    /// slowly for corruption, with `scrub_pause` before each pass.
    pub async fn keep_repaired(&self, address: &str, scrub_pause: Duration) -> Infallible {
        let (bookie_list, changed, agenda, has_work) = Default::default();
        let repairer = Repairer { ledgers: self, address, bookie_list, changed, agenda, has_work };
        tokio::select! {
            biased;
            never = self.keep_health_known(address) => never,
            never = repairer.watch_bookies() => never,
            never = repairer.keep_counting() => never,
            never = repairer.keep_working() => never,
            never = repairer.keep_spread() => never,
            never = repairer.look_after(Mark::Damaged, MARKS_PERIOD) => never,
            never = repairer.look_after(Mark::Lost, LOST_PERIOD) => never,
            never = repairer.keep_scrubbed(scrub_pause) => never,
        }
    }
}

struct Repairer<'a> {
    ledgers: &'a NamedLedgers,
    address: &'a str,
    bookie_list: Mutex<Vec<Bookie>>,
    /// A new count is needed.
    changed: Notify,
    agenda: Mutex<Agenda>,
    has_work: Notify,
}

impl Repairer<'_> {
    async fn watch_bookies(&self) -> Infallible {
        let (mut changed_at, mut read_at) = (Instant::now(), Instant::now());
        loop {
            let asked_at = Instant::now();
            let bookie_list = retry(|| self.ledgers.client.catalog.bookies()).await;
            let is_changed = fingerprint(&bookie_list) != fingerprint(&self.bookie_list.lock());
            let is_any_away = !bookie_list.iter().all(Bookie::is_in_service);
            *self.bookie_list.lock() = bookie_list;
            if is_changed || is_any_away && read_at.elapsed() > LONGEST_POLL_GAP {
                changed_at = Instant::now();
                self.changed.notify_one();
            }
            read_at = Instant::now();
            let is_settled = changed_at.elapsed() > UNSETTLED_PERIOD;
            let pause = (read_at - asked_at) * UNSETTLED_PAUSE_FACTOR;
            sleep(if is_settled {
                SETTLED_POLL
            } else {
                pause.clamp(UNSETTLED_POLL, SETTLED_POLL)
            })
            .await;
        }
    }

    async fn keep_counting(&self) -> Infallible {
        loop {
            self.changed.notified().await;
            let bookie_list = self.bookie_list.lock().clone();
            let mut count = Count::new(self.address, &bookie_list, Instant::now());
            if bookie_list.iter().any(|it| it.address == self.address && it.is_in_service()) {
                let read = |bucket| retry(move || self.ledgers.index.ledgers_in(bucket));
                let mut buckets = stream::iter(0..ID_BUCKETS).map(read).buffered(BUCKETS_IN_FLIGHT);
                while let Some(ledgers) = buckets.next().await {
                    ledgers.iter().for_each(|(id, ledger)| count.add(*id, ledger));
                }
            }
            self.agenda.lock().handle_count(count);
            self.has_work.notify_one();
        }
    }

    async fn keep_working(&self) -> Infallible {
        let mut reported = None;
        loop {
            let progress = self.agenda.lock().progress();
            if let Some((fingerprint, left)) = progress.filter(|_| progress != reported) {
                if left > 0 && reported.is_none_or(|(_, left)| left == 0) {
                    info!(copies = left, "checking the copies that are in doubt");
                }
                retry(|| self.ledgers.index.report(self.address, fingerprint, left)).await;
                reported = progress;
            }
            let next_due_at = self.agenda.lock().next_due_at();
            match next_due_at {
                Some(at) if at <= Instant::now() => self.work_for_a_round().await,
                Some(at) => _ = timeout_at(at, self.has_work.notified()).await,
                None => self.has_work.notified().await,
            }
        }
    }

    async fn work_for_a_round(&self) {
        let began_at = Instant::now();
        let mut due = self.agenda.lock().due(began_at);
        // After a power cut, two bookies that took a ledger at once would spoil each other's record.
        due.shuffle(&mut *self.ledgers.random.lock());
        let (mut free, mut running) = (PLACES, FuturesUnordered::new());
        for it in due {
            let wanted = it.bytes.and_then(|bytes| u32::try_from(1 + bytes / BYTES_PER_PLACE).ok());
            let wanted = wanted.unwrap_or(PLACES).min(PLACES / 4);
            while free < wanted
                && let Some(freed) = running.next().await
            {
                free += freed;
            }
            if began_at.elapsed() >= ROUND || !self.agenda.lock().is_current(&it) {
                break;
            }
            free -= wanted;
            running.push(async move {
                let outcome = self.ledgers.repair(it.task.0, &it.task.1, it.urgency).await;
                self.agenda.lock().handle_outcome(&it, outcome, Instant::now());
                wanted
            });
        }
        running.count().await;
    }

    fn add(&self, task: Task) {
        self.agenda.lock().handle_damage(task, Instant::now());
        self.has_work.notify_one();
    }

    async fn keep_spread(&self) -> Infallible {
        loop {
            sleep(MARKS_PERIOD).await;
            for id in retry(|| self.ledgers.index.marked(Mark::Crowded)).await {
                if is_spreader(self.address, id, &self.bookie_list.lock())
                    && self.ledgers.repair(id, &Duty::Spread, Urgency::Recent).await
                        != Outcome::Done
                {
                    // Most likely a rack is down, and the rest would fare no better.
                    sleep(RETRY_PAUSE).await;
                }
            }
        }
    }

    async fn look_after(&self, mark: Mark, period: Duration) -> Infallible {
        loop {
            sleep(period).await;
            for id in retry(|| self.ledgers.index.marked(mark)).await {
                // A lost ledger is everybody's duty, but one of them is enough to try again.
                if mark == Mark::Lost && !is_spreader(self.address, id, &self.bookie_list.lock()) {
                    continue;
                }
                if let Ok((ledger, _)) = self.ledgers.client.ledger(id).await {
                    let duties = duties(self.address, id, &ledger, &self.bookie_list.lock());
                    duties.into_iter().for_each(|duty| self.add((id, duty)));
                }
            }
        }
    }

    async fn keep_scrubbed(&self, pause: Duration) -> Infallible {
        loop {
            sleep(pause).await;
            for bucket in 0..ID_BUCKETS {
                for (id, ledger) in retry(|| self.ledgers.index.ledgers_in(bucket)).await {
                    if !ledger.last_ensemble().1.iter().any(|it| it == self.address) {
                        continue;
                    }
                    // It waits for a bookie that does not answer, and so keeps its place.
                    let scrub = async || match self.ledgers.scrub(id, self.address).await {
                        Err(error @ Error::Unavailable(_)) => Err(error),
                        outcome => Ok(outcome.unwrap_or(true)),
                    };
                    if !retry(scrub).await {
                        warn!(name = ledger.label(), "this node's copy is bad");
                        self.add((id, Duty::Restore(self.address.to_owned())));
                    }
                    sleep(Duration::from_millis(ledger.length() / SCRUB_BYTES_PER_MS)).await;
                }
            }
        }
    }
}

async fn retry<T, F: Future<Output = Result<T, Error>>>(request: impl Fn() -> F) -> T {
    loop {
        match request().await {
            Ok(answer) => return answer,
            Err(error) => debug!(%error, "repair has to wait"),
        }
        sleep(RETRY_PAUSE).await;
    }
}
