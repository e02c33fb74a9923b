//! Which parts of an owner's chain a standby is sent next, in each lane. It does no I/O.

use driftwood_protocol::feed::{Has, Outline};
use driftwood_protocol::holding::Moment;

use super::chain::{Chain, SETTLE_BYTES, first_few};
use super::part::{Part, total_bytes};

/// A standby that is only so far behind is sent what it lacks in order, and at once.
pub const ROUTINE_BYTES_MAX: u64 = 2 * SETTLE_BYTES;

/// What a standby lacks, by an outline that it is then sent. Each run is to be sent as one part.
pub struct Lack {
    pub outline: Outline,
    pub newest: Option<Vec<Part>>,
    /// Of the way to the stored checkpoint, if the newest parts are to go ahead of that.
    pub base: Option<Vec<Part>>,
}

impl Lack {
    pub fn of(chain: &Chain, has: &Has, is_base_under_way: bool) -> Self {
        let outline = chain.outline.clone();
        let path = outline.tip.and_then(|tip| chain.paths(&outline.stored).to(tip));
        let path = path.unwrap_or_default();
        let reach = |moments: &[Moment]| {
            path.iter().rposition(|it| moments.contains(&it.label.top)).map_or(0, |it| it + 1)
        };
        let (had, with_store) = (reach(&has.moments), reach(&has.on_the_store));
        let stored = reach(chain.stored_top().as_slice());
        let gap = &path[had..stored.max(had)];
        let is_base = had == 0
            || with_store > had
            || is_base_under_way
            || total_bytes(gap) > ROUTINE_BYTES_MAX
            // Drafts must not wait for a store that may be down.
            || gap.iter().any(|part| part.stored_layer().is_some());
        let base = first_run(chain, gap).filter(|_| is_base);
        let newest_from = if base.is_some() { stored.max(with_store) } else { had };
        Self { newest: first_run(chain, &path[newest_from..]), base, outline }
    }
}

/// A standby that is being seeded does without the fallback, which would make its chain much longer.
fn first_run(chain: &Chain, lacking: &[Part]) -> Option<Vec<Part>> {
    let mut runs = lacking.chunk_by(|below, _| {
        let top = below.label.top;
        let ends = [chain.stored_top(), chain.outline.storing, chain.outline.settled];
        !ends.contains(&Some(top)) && chain.required().all(|it| it.top() != Some(top))
    });
    let run = first_few(runs.next()?);
    // Merging a little into much would cost more than sending it.
    let is_most = |part: &Part| part.label.bytes > (total_bytes(run) / 3 * 2).max(1 << 20);
    Some(run[..run.iter().position(is_most).map_or(run.len(), |index| index.max(1))].into())
}
