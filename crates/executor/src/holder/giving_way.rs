//! Drops chains while their disk is so full that the store or the journal may be next.
//!
//! Any copy may be the last good one, so a chain goes only on [proof](super::proof) that the store has it, and
//! has the saved checkpoint too. A newer one is of no use until the metadata store names it.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use driftwood_protocol::disk_room::Use;
use driftwood_protocol::holding::Moment;
use driftwood_protocol::timeouts::LEFTOVERS_EVERY;
use driftwood_protocol::{Layer, ProgramId};
use tokio::time::{Instant, sleep};

use super::held::{Duty, Held, Standby, Supplier};
use super::part::{self, total_bytes};
use super::{Entry, Holders, REVIEW_EVERY, RelyOn};

/// Each try downloads the damaged layer again.
const REPAIR_AWAITED_FOR: Duration = Duration::from_secs(20);

impl Holders {
    pub(super) async fn tend_disk(&self) -> Infallible {
        let cache = &self.layers.cache;
        let delete = async {
            loop {
                sleep(REVIEW_EVERY).await;
                cache.delete_discarded().await;
            }
        };
        let give_way = async {
            loop {
                sleep(REVIEW_EVERY).await;
                if cache.space().is_short_for(Use::KeptCopies) {
                    self.drop_copies().await;
                }
            }
        };
        let sweep = async {
            loop {
                sleep(LEFTOVERS_EVERY).await;
                self.report_leftovers();
                for (program, entry) in &self.shared.book.lock().entries {
                    self.drop_old_copies(*program, &entry.held.chain);
                }
                for program in self.least_needed_first(is_stale) {
                    self.give_way(program).await;
                }
            }
        };
        tokio::join!(delete, give_way, sweep).0
    }

    pub(super) async fn drop_copies(&self) {
        for program in self.least_needed_first(|_| true) {
            if !self.layers.cache.measure().await.is_short_for(Use::KeptCopies) {
                return;
            }
            self.give_way(program).await;
            self.layers.cache.delete_discarded().await;
        }
    }

    /// A standby's chain only makes a failover quicker, while an owner's is needed for every wake. The
    /// largest free the most for what they cost.
    fn least_needed_first(&self, is_wanted: fn(&Entry) -> bool) -> Vec<ProgramId> {
        let book = self.shared.book.lock();
        let mut all = Vec::from_iter(book.entries.iter().filter(|(_, entry)| is_wanted(entry)));
        all.retain(|(_, entry)| entry.gives_way_from <= Some(Instant::now()));
        all.sort_by_cached_key(|(_, entry)| {
            (
                matches!(entry.held.duty, Duty::Owner(_)),
                Reverse(total_bytes(entry.held.chain.parts())),
            )
        });
        all.into_iter().map(|(program, _)| *program).collect()
    }

    async fn give_way(&self, program: ProgramId) -> Option<()> {
        let (stored, files) = self.look(program, |held| {
            let stored = stand_ins(held)?;
            let files = held.chain.parts().iter().filter(|part| part.is_on_disk());
            let files =
                files.map(|part| part.label).filter(|it| Some(it.top) <= held.chain.stored_top());
            Some((stored, Vec::from_iter(files)))
        })?;
        let (cache, copies) = (&self.layers.cache, format!("{}layer-", program.prefix()));
        if stored.iter().all(Vec::is_empty) || files.is_empty() && !cache.has_any(&copies) {
            return None;
        }
        let mut proof = self.proof(program);
        for layers in stored {
            if let Err(error) = proof.cover_checkpoint(&layers, RelyOn::Store).await {
                let from = error.is_damage().then(|| Instant::now() + REPAIR_AWAITED_FOR);
                self.shared.book.lock().entries.get_mut(&program)?.gives_way_from = from;
                return None;
            }
        }
        tracing::warn!(%program, "the disk is nearly full, so a copy that the store has is dropped");
        cache.retain(&copies, |_| false);
        for label in files {
            let key = part::key(program, &label);
            self.forget_file(program, &label);
            cache.retain(&key, |other| other != key);
        }
        Some(())
    }
}

/// The checkpoints that the store must have before files go. Nothing if a file may be needed for one whose
/// layers are not known here.
fn stand_ins(Held { chain, duty, .. }: &Held) -> Option<Vec<Vec<Layer>>> {
    let named = match duty {
        Duty::Standby(Standby { source: Supplier::Store(named, _), .. }) => &named[..],
        Duty::Owner(owner) => owner.saved.get(..1)?,
        Duty::Standby(_) => &[],
        // Its outline is no longer kept up, so the controller decides.
        Duty::None => return None,
    };
    let all = Vec::from_iter(named.iter().chain([&chain.outline.stored]).cloned());
    let is_covered = |top: &Moment| {
        all.iter().flatten().any(|layer| layer.moment() == *top)
            || !chain.parts().iter().any(|part| part.is_on_disk() && part.label.top <= *top)
    };
    chain.outline.required.iter().all(is_covered).then_some(all)
}

/// Whether its files take the room that its chain needs, and are no part of that chain any more.
fn is_stale(entry: &Entry) -> bool {
    let chain = &entry.held.chain;
    let path = || chain.paths(&chain.outline.stored).to(chain.stored_top()?);
    entry.is_out_of_room && path().is_some_and(|path| !path.iter().any(|part| part.is_on_disk()))
}
