//! Slowly reading every copy of closed ledgers, so that a bad one is found before it is needed.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use tracing::{debug, warn};

use crate::bookies::is_disk_error;
use crate::proto::ledger::Ledger;
use crate::proto::recovery::ReadOutcome;
use crate::proto::wire::Priority;
use crate::{Client, Error, LedgerId};

/// Most ledgers are deleted sooner than this, and are never scrubbed.
const FIRST_AFTER: Duration = Duration::from_secs(120);
const EVERY: Duration = Duration::from_secs(3600);
/// Of each copy.
const BYTES_PER_MS: u64 = 1 << 10;
/// No ledger is begun after this, since repair waits meanwhile.
const ROUND: Duration = Duration::from_secs(1);

/// When each ledger is to be read.
#[derive(Default)]
pub struct Schedule {
    due_at: BTreeMap<LedgerId, Instant>,
    paused_until: Option<Instant>,
}

impl Schedule {
    /// Keeps only `ids`, and returns those that are due, the most overdue first.
    fn begin_round(&mut self, ids: &[LedgerId], now: Instant) -> Vec<LedgerId> {
        let due_at = |id| self.due_at.get(id).copied().unwrap_or(now + FIRST_AFTER);
        self.due_at = ids.iter().map(|id| (*id, due_at(id))).collect();
        if self.paused_until.is_some_and(|until| now < until) {
            return Vec::new();
        }
        let mut due = Vec::from_iter(ids.iter().copied().filter(|id| self.due_at[id] <= now));
        // All are due together under a new leader, and leaders that do not last must not each read the same
        // few. The set of ledgers keeps changing, so it serves to choose where to begin.
        let sum = ids.iter().fold(0, |sum: u64, id| sum.wrapping_add(id.bits()));
        let first = sum.checked_rem(due.len() as u64).and_then(|it| usize::try_from(it).ok());
        due.rotate_left(first.unwrap_or(0));
        due.sort_by_key(|id| self.due_at[id]);
        due
    }
}

impl Client {
    /// Reads some of these ledgers, and puts each bad copy in doubt, for [`repair`](Self::repair) to
    /// replace. It should be called every few seconds, with all ledgers that are closed.
    pub async fn scrub(&self, ids: &[LedgerId]) {
        let (began_at, mut spent) = (Instant::now(), Duration::ZERO);
        let due = self.scrubs.lock().begin_round(ids, began_at);
        for id in due {
            let outcome = self.scrub_ledger(id, &mut spent).await;
            let outcome = outcome.inspect_err(|error| debug!(%error, "cannot scrub a ledger yet"));
            let mut schedule = self.scrubs.lock();
            let pause = if outcome.is_ok() { EVERY } else { FIRST_AFTER };
            schedule.due_at.insert(id, Instant::now() + pause);
            schedule.paused_until = Some(began_at + spent);
            if spent.max(began_at.elapsed()) >= ROUND {
                break;
            }
        }
    }

    /// Adds to `spent` the time that the ledger would take at the scrub's pace.
    async fn scrub_ledger(&self, id: LedgerId, spent: &mut Duration) -> Result<(), Error> {
        let (before, version) = self.ledger(id).await?;
        if before.copy_states().is_none() {
            return Ok(());
        }
        *spent += Duration::from_millis(before.length() / BYTES_PER_MS);
        let (mut ledger, mut outcome) = (before.clone(), Ok(()));
        for (member, bookie) in before.last_ensemble().1.iter().enumerate() {
            match self.has_sound_copy(id, &before, bookie).await {
                Ok(true) => {}
                Ok(false) => ledger.doubt_copy(member),
                Err(error) => outcome = Err(error),
            }
        }
        if ledger != before {
            let put = self.catalog.put(id, ledger.encode(), Some(version), &[]).await?;
            put.ok_or_else(|| Error::Unavailable(format!("ledger {id} changed as it was read")))?;
            warn!(ledger = before.label(), "a copy is bad, and will be replaced");
        }
        outcome
    }

    async fn has_sound_copy(
        &self,
        id: LedgerId,
        ledger: &Ledger,
        bookie: &str,
    ) -> Result<bool, Error> {
        let (mut next, entries) = (0, ledger.closed_at().unwrap_or(0));
        while next < entries {
            match self.bookies.read(bookie, id, next..entries, Priority::Bulk).await {
                Ok(ReadOutcome::Found(batch)) => next += batch.len() as u64,
                Err(error) if !is_disk_error(&error) => {
                    return Err(Error::Unavailable(format!("{bookie}: {error}")));
                }
                Ok(ReadOutcome::Missing | ReadOutcome::Damaged) | Err(_) => return Ok(false),
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn leaders_that_each_read_only_one_ledger_get_round_to_all_that_stay() {
        let (now, lasting) = (Instant::now(), [1, 2, 3, 4].map(LedgerId::new));
        let first_read = |passing| {
            let (mut schedule, ids) =
                (Schedule::default(), [&lasting[..], &[LedgerId::new(passing)]].concat());
            assert_eq!(schedule.begin_round(&ids, now), []);
            schedule.begin_round(&ids, now + FIRST_AFTER)[0]
        };
        assert!(BTreeSet::from_iter((10..30).map(first_read)).is_superset(&lasting.into()));
    }
}
