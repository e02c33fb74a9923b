//! What a program has done since the moment that a [review](super::review) has found: its calls, its alarms,
//! and the files that it has been given.

use driftwood_protocol::alarms::{Doubts, Watched};
use driftwood_protocol::fork::{EFFECTS_LISTED_MAX, SentEffect};
use driftwood_protocol::past::Place;
use driftwood_protocol::rewind::{Found, NotFound, Period, Review, Sighting};
use driftwood_protocol::trace::{Call, Listing};
use driftwood_protocol::turn::TurnNumber;

use super::Restorer;

impl Restorer {
    /// Replays up to the moment, if the `end` has forgotten any firing, or may have files that the moment lacks.
    pub(super) async fn look_back(
        &self,
        review: &Review,
        period: &Period,
        found: &mut Found,
        end: &Sighting,
    ) -> Result<(), NotFound> {
        // A moment from before it was forked has its parent's alarms, which are dropped.
        let has_doubts = found.carried.firings.forgotten_ms > 0 && period.spec.id == review.spec.id;
        let next = TurnNumber(end.carried.last_turn.saturating_add(1));
        // A life that was left behind may lack files of any age.
        let first = if found.is_left_behind {
            TurnNumber(0)
        } else {
            found.skipped.map_or(next, |it| it.first)
        };
        if !has_doubts && !end.placed.may_follow(first) {
            return Ok(());
        }
        let then = self.sight(&Period { until: found.chunks, ..period.clone() }, None).await?;
        found.files = end.placed.since(&then.placed);
        if has_doubts { self.settle_alarms(review, &then, found, end).await } else { Ok(()) }
    }

    /// Finds out which of the alarms that were pending `then` have not fired.
    async fn settle_alarms(
        &self,
        review: &Review,
        then: &Sighting,
        found: &mut Found,
        end: &Sighting,
    ) -> Result<(), NotFound> {
        // Earlier levels have no records of firings, and what a rewind has left behind was not watched to its end.
        let (is_noted, nothing) = (then.unmarked.is_none(), Watched::default());
        let watched = if is_noted && !found.is_left_behind { &end.watched } else { &nothing };
        let mut doubts = Doubts::new(then, &found.carried.firings, watched);
        if is_noted && !doubts.are_settled() {
            let place = |uid: &str, chunks| Place { uid: uid.into(), chunks };
            let moment = (place(&found.uid, found.chunks), then.carried.last_turn);
            let end = (place(&review.spec.uid, end.chunks), end.carried.last_turn);
            let settled = self.settle(&mut doubts, &review.past, moment, end).await;
            settled.map_err(|why| NotFound::Interrupted(why.to_string()))?;
        }
        (found.carried.unfired, found.alarms_in_doubt) = doubts.finish();
        Ok(())
    }
}

/// The calls in a `listing`, but for those of the turns that `have_led` to the moment, and how many those are.
pub fn calls_in(
    listing: &Listing,
    have_led: impl Fn(TurnNumber) -> bool,
) -> (Vec<SentEffect>, u64) {
    let left = listing.turns.iter().filter(|it| !have_led(it.number));
    let count = left.clone().map(|it| it.calls.len() as u64 + it.unlisted_calls).sum();
    let calls = left.flat_map(|it| &it.calls).take(EFFECTS_LISTED_MAX).cloned();
    let sent = |Call { key, method, url, .. }| SentEffect { key, method, url };
    (calls.map(sent).collect(), count)
}

/// Another source names some of the same calls, and knows that there have been at least so many.
pub fn add_calls(found: &mut Found, (calls, count): (Vec<SentEffect>, u64)) {
    let count = count.max(found.unlisted_effects.saturating_add(found.effects.len() as u64));
    let is_new = |call: &SentEffect| found.effects.iter().all(|it| it.key != call.key);
    found.effects.extend(Vec::from_iter(calls.into_iter().filter(is_new)));
    let count = count.max(found.effects.len() as u64);
    found.effects.truncate(EFFECTS_LISTED_MAX);
    found.unlisted_effects = count - found.effects.len() as u64;
}
