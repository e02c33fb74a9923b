//! Doing one duty to one named ledger, and noting in the index what came of it.

use tracing::{debug, warn};

use super::NamedLedgers;
use super::duties::{Duty, crowded_member, targets};
use super::index::Marks;
use crate::proto::ledger::Ledger;
use crate::proto::recovery::ReadOutcome;
use crate::proto::wire::Priority;
use crate::{Bookie, Catalog, Error, LedgerId};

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

/// What to make of a ledger that only absent bookies can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfStranded {
    /// They may be about to return.
    Wait,
    /// It counts as lost until they do, so that whoever has its contents writes them again.
    MarkLost,
}

impl NamedLedgers {
    pub(super) async fn repair(
        &self,
        id: LedgerId,
        duty: &Duty,
        if_stranded: IfStranded,
    ) -> Outcome {
        match self.try_repair(id, duty, if_stranded).await {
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
        if_stranded: IfStranded,
    ) -> Result<Outcome, Error> {
        // The boots are read before a copy is checked, so a restart meanwhile voids the claim.
        let bookie_list = self.catalog.bookies().await?;
        let before = self.client.ledger(id).await?;
        let update = async |after: &Ledger, checked: Option<&Bookie>, outcome: Outcome| {
            let is_lost = after.has_no_known_copy();
            let is_crowded = !is_lost && crowded_member(after, &bookie_list).is_some();
            let marks = Marks { is_lost, is_crowded };
            let is_updated = self.catalog.update(id, &before, after, checked, marks).await?;
            Ok(if is_updated { outcome } else { Outcome::Failed })
        };

        let mut ledger = before.0.clone();
        let Some((member, targets)) = targets(id, &ledger, duty, &bookie_list) else {
            return update(&ledger, None, Outcome::Done).await;
        };
        // Hiding a name helps only if it can be written again.
        let can_rewrite = bookie_list.iter().filter(|it| it.is_writable()).count() >= self.copies;
        let gives_up_on_absent = if_stranded == IfStranded::MarkLost && can_rewrite;
        for target in targets {
            match self.fill(id, &ledger, &target.address).await {
                Ok(true) => {
                    ledger.record_complete_copy(member, target.address.clone(), target.boot);
                    return update(&ledger, Some(target), Outcome::Done).await;
                }
                Ok(false) => {}
                Err(error @ Error::Stranded(_)) if !gives_up_on_absent => return Err(error),
                Err(error @ (Error::Lost(_) | Error::Stranded(_))) => {
                    warn!(name = ledger.label(), %error, "an object is lost");
                    ledger.doubt_all_copies();
                    return update(&ledger, None, Outcome::Marked).await;
                }
                Err(error) => return Err(error),
            }
        }
        match duty {
            Duty::Restore(_) => Ok(Outcome::Failed),
            Duty::Spread => update(&ledger, None, Outcome::Marked).await,
        }
    }

    /// Gives `target` every entry that it lacks. Returns `false` if it would not take one.
    async fn fill(&self, id: LedgerId, ledger: &Ledger, target: &str) -> Result<bool, Error> {
        let bookies = &self.client.bookies;
        for entry in 0..ledger.closed_at().unwrap_or(0) {
            let present = bookies.read(target, id, entry..entry + 1, Priority::Bulk).await;
            if !matches!(present, Ok(ReadOutcome::Found(_))) {
                let entry = self.read_entry(id, ledger, entry).await?;
                if bookies.restore(target, id, &[entry]).await.is_err() {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }
}
