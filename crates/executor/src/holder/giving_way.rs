//! Drops chains while their disk is so full that the store or the journal may be next.
//!
//! Any copy may be the last good one, so a chain goes only as far as the store's has just been read and checked.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::Duration;

use driftwood_protocol::audit::Object;
use driftwood_protocol::disk_room::Use;
use driftwood_protocol::{Layer, ProgramId};
use tokio::time::sleep;

use super::held::{Duty, Held, Standby, Supplier};
use super::part::{self, total_bytes};
use super::{Entry, Holders, REVIEW_EVERY};

/// How often the controller is reminded of files that nobody wants, and stale ones make room.
const SWEEP_EVERY: Duration = Duration::from_secs(20);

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
                sleep(SWEEP_EVERY).await;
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
        if stored.is_empty() || files.is_empty() && !cache.has_any(&copies) {
            return None;
        }
        for layer in stored {
            self.layers.auditor.check_stored(&Object::Layer(program, layer)).await.ok()?;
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

/// The layers that the store must have before files go. Nothing if it is not known which a fork needs.
fn stand_ins(Held { chain, duty, .. }: &Held) -> Option<BTreeSet<Layer>> {
    let mut layers = BTreeSet::from_iter(chain.outline.stored.iter().copied());
    if let Duty::Standby(Standby { source: Supplier::Store(named, _), .. }) = duty {
        layers.extend(named.iter().flatten());
    }
    let paths = chain.paths(&[]);
    let mut forked = chain.outline.forked.iter().filter(|top| paths.contains(**top));
    forked.all(|top| layers.iter().any(|it| it.moment() == *top)).then_some(layers)
}

/// Whether its files take the room that its chain needs, and are no part of that chain any more.
fn is_stale(entry: &Entry) -> bool {
    let chain = &entry.held.chain;
    let path = || chain.paths(&chain.outline.stored).to(chain.stored_top()?);
    entry.is_out_of_room && path().is_some_and(|path| !path.iter().any(|part| part.is_on_disk()))
}
