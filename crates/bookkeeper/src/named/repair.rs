//! Doing one duty to one named ledger, and noting in the index what came of it.

use tracing::{debug, warn};

use super::NamedLedgers;
use super::duties::{Duty, Urgency, targets};
use super::index::Mark;
use crate::bookies::is_disk_error;
use crate::proto::ledger::Ledger;
use crate::proto::wire::Priority;
use crate::{Bookie, Error, LedgerId};

/// How a repair ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// There is a good copy, or the ledger has been deleted.
    Done,
    /// It is marked as lost or as crowded, and nothing more can be done for now.
    Marked,
    /// It should be tried again.
    Failed,
}

impl NamedLedgers {
    pub(super) async fn repair(&self, id: LedgerId, duty: &Duty, urgency: Urgency) -> Outcome {
        match self.try_repair(id, duty, urgency).await {
            Ok(outcome) => outcome,
            Err(Error::NoLedger(_)) => Outcome::Done,
            Err(error) => {
                debug!(ledger = %id, ?duty, %error, "cannot repair a ledger yet");
                Outcome::Failed
            }
        }
    }

    async fn try_repair(
        &self,
        id: LedgerId,
        duty: &Duty,
        urgency: Urgency,
    ) -> Result<Outcome, Error> {
        // The boots are read before a copy is checked, so a restart meanwhile voids the claim.
        let bookie_list = self.client.catalog.bookies().await?;
        let before = self.client.ledger(id).await?;
        let update = async |after: &Ledger, checked: Option<&Bookie>, outcome: Outcome| {
            let mark = Mark::of(after, &bookie_list);
            let is_updated = self.index.update(id, &before, after, checked, mark).await?;
            Ok(if is_updated { outcome } else { Outcome::Failed })
        };

        let mut ledger = before.0.clone();
        let Some((member, targets)) = targets(id, &ledger, duty, urgency, &bookie_list) else {
            return update(&ledger, None, Outcome::Done).await;
        };
        // Hiding a name helps only if it can be written again.
        let can_rewrite = bookie_list.iter().filter(|it| it.is_writable()).count() >= self.copies;
        let is_marked = ledger.has_no_known_copy();
        let gives_up = is_marked || (urgency == Urgency::Overdue && can_rewrite);
        for target in targets {
            match self.fill(id, &ledger, &target.address).await {
                Ok(true) => {
                    ledger.record_complete_copy(member, target.address.clone(), target.boot);
                    return update(&ledger, Some(target), Outcome::Done).await;
                }
                Ok(false) => {}
                Err(error @ Error::Stranded(_)) if !gives_up => return Err(error),
                Err(error @ (Error::Lost(_) | Error::Stranded(_))) => {
                    if !is_marked {
                        warn!(name = ledger.label(), %error, "an object is lost");
                    }
                    ledger.doubt_all_copies();
                    return update(&ledger, None, Outcome::Marked).await;
                }
                Err(error) => return Err(error),
            }
        }
        match duty {
            Duty::Restore(_) if !is_marked => Ok(Outcome::Failed),
            _ => update(&ledger, None, Outcome::Marked).await,
        }
    }

    /// Gives `target` every entry that it lacks. Returns `false` unless it then gives each back.
    async fn fill(&self, id: LedgerId, ledger: &Ledger, target: &str) -> Result<bool, Error> {
        for entry in 0..ledger.closed_at().unwrap_or(0) {
            let is_there = async || self.has_entry(target, id, entry).await.unwrap_or(false);
            if !is_there().await {
                let entry = [self.read_entry(id, ledger, entry, Priority::Bulk).await?];
                if self.client.bookies.restore(target, id, &entry).await.is_err()
                    || !is_there().await
                {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Reads the copy at `address`. If it is bad or unreadable, marks it so and returns `false`.
    pub(super) async fn scrub(&self, id: LedgerId, address: &str) -> Result<bool, Error> {
        let before = self.client.ledger(id).await?;
        let members = before.0.last_ensemble().1;
        let Some(member) = members.iter().position(|it| it == address) else { return Ok(true) };
        for entry in 0..before.0.closed_at().unwrap_or(0) {
            match self.has_entry(address, id, entry).await {
                Ok(true) => continue,
                Err(error) if !is_disk_error(&error) => {
                    return Err(Error::Unavailable(format!("{address}: {error}")));
                }
                Ok(false) | Err(_) => {}
            }
            let mut after = before.0.clone();
            after.doubt_copy(member);
            // Only repair calls a ledger lost, having asked every bookie. It is at work on this one.
            let is_last = after.has_no_known_copy();
            if is_last || self.index.update(id, &before, &after, None, Some(Mark::Damaged)).await? {
                return Ok(false);
            }
            return Err(Error::Unavailable("the ledger changed while it was being read".into()));
        }
        Ok(true)
    }
}
