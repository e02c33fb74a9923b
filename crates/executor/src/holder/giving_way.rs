//! Drops chains while their disk is so full that the store or the journal may be next.
//!
//! Any copy may be the last good one, so a chain goes only on [proof](Spare::stored) that the store has
//! all that is to be kept.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::Report;
use driftwood_protocol::disk_room::Use;
use driftwood_protocol::holding::Leftover;
use driftwood_protocol::timeouts::LEFTOVERS_EVERY;
use tokio::time::{Instant, sleep};

use super::held::Duty;
use super::part::total_bytes;
use super::{Entry, Holders, REVIEW_EVERY, Spare};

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
        // By itself, since a sweep reads whole checkpoints, and waits out an outage of the store.
        let report = async {
            loop {
                sleep(LEFTOVERS_EVERY).await;
                self.report_leftovers();
            }
        };
        let sweep = async {
            loop {
                sleep(LEFTOVERS_EVERY).await;
                for program in self.least_needed_first(is_stale) {
                    self.give_way(program).await;
                }
            }
        };
        tokio::join!(delete, give_way, report, sweep).0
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

    async fn give_way(&self, program: ProgramId) {
        match Spare::stored(self, program).await {
            Ok(Some(spare)) => {
                tracing::warn!(%program, "the disk is nearly full, so a copy that the store has is dropped");
                let is_leftover = self.look(program, |held| matches!(held.duty, Duty::None));
                spare.delete();
                // The leader may be counting on this copy of a long sleeper.
                if is_leftover {
                    let nothing = vec![Leftover { program, ends: Vec::new() }];
                    self.layers.auditor.outbox.report(Report::Leftovers(nothing));
                }
            }
            Ok(None) => {}
            Err(error) => {
                if let Some(entry) = self.shared.book.lock().entries.get_mut(&program) {
                    entry.gives_way_from =
                        error.is_damage().then(|| Instant::now() + REPAIR_AWAITED_FOR);
                }
            }
        }
    }
}

/// Whether its files take the room that its chain needs, and are no part of that chain any more.
fn is_stale(entry: &Entry) -> bool {
    let chain = &entry.held.chain;
    let path = || chain.paths(&chain.outline.stored).to(chain.stored_top()?);
    entry.is_out_of_room && path().is_some_and(|path| !path.iter().any(|part| part.is_on_disk()))
}
