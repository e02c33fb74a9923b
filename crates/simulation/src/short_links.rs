//! An anchor whose first two links to each executor break early, and whose third lasts.
//!
//! ```text
//!  link 1 ──────x        link 2 ──x        link 3 ──────────────────────
//!  ├───────────────────── AWAY_AFTER ──────────────────┤ window ├─ it has lasted
//! ```
//!
//! The anchor is absent too briefly for effects to leave it. An executor that counted from when the
//! first link was made would take them away during the window.

use std::time::Duration;

use driftwood_controller::Handle;
use driftwood_protocol::timeouts::{AWAY_AFTER, KEEPALIVE, LINK_STEADY_AFTER};

use crate::nemesis::Nemesis;
use crate::operator::Operator;
use crate::world::{Host, now, sleep, tally};

const ANCHOR: Host = Host::Anchor(0);
/// These count from the cluster's start, when the first links are made.
const FIRST_CUT_AT: Duration = Duration::from_millis(900);
const SECOND_LINK_AT: Duration = Duration::from_secs(7);
/// Any later, and the history would excuse a repeat for the length of the absence.
const THIRD_LINK_AT: Duration = Duration::from_millis(13_300);

pub async fn play(operator: &Operator) {
    sleep(FIRST_CUT_AT.saturating_sub(now())).await;
    let has_first_broken = cut_until(operator, Duration::ZERO, SECOND_LINK_AT).await;
    sleep(KEEPALIVE).await;
    let was_second_made = !is_missed(operator).await;
    let has_second_broken = cut_until(operator, SECOND_LINK_AT, THIRD_LINK_AT).await;
    let window = AWAY_AFTER + KEEPALIVE / 4..THIRD_LINK_AT + LINK_STEADY_AFTER;
    sleep(window.end - now()).await;
    let had_effect = operator.cluster.history().had_effect_through(ANCHOR, &window);
    if has_first_broken && was_second_made && has_second_broken && had_effect {
        tally("effects on a third link that had yet to last");
    }
    sleep(LINK_STEADY_AFTER).await;
}

/// Returns whether that broke the link of `made_at` before it had lasted.
async fn cut_until(operator: &Operator, made_at: Duration, until: Duration) -> bool {
    let nemesis = Nemesis::new(operator.cluster.clone());
    for executor in operator.cluster.all(Host::Executor) {
        nemesis.block(ANCHOR, executor, [true, true], until.saturating_sub(now()));
    }
    sleep((made_at + LINK_STEADY_AFTER - KEEPALIVE / 4).saturating_sub(now())).await;
    let has_broken = is_missed(operator).await;
    sleep(until.saturating_sub(now())).await;
    has_broken
}

/// Whether some executor says that it has no link to an anchor.
async fn is_missed(operator: &Operator) -> bool {
    let nodes = operator.retry("list nodes", async |leader: Handle| leader.nodes().await).await;
    nodes.iter().filter_map(|it| it.vitals.as_ref()).any(|it| !it.unreachable.is_empty())
}
