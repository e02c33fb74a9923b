//! What `status` says of turns that wait, and of anchors that refuse requests.

use driftwood_protocol::pressure::Shortage;

use super::Cluster;
use super::names::Names;
use crate::view::{Problem, ProblemKind as Kind};

/// Turns wait for less than this whenever several come at once. Under lasting overload, requests wait little longer.
const WAIT_SHOWN_FROM_MS: u64 = 1_200;

impl Cluster {
    /// How many turns wait for room in the whole cluster, and how long the oldest has.
    pub(super) fn waiting_turns(&self) -> (u64, u64) {
        let executors = self.fleet.executors().values().filter(|it| it.eviction.is_none());
        executors.map(|it| it.vitals.queue).fold((0, 0), |(turns, longest_ms), it| {
            (turns.saturating_add(it.turns), longest_ms.max(it.longest_wait_ms))
        })
    }

    pub(super) fn overload_problems(&self) -> Vec<Problem> {
        let anchors = |lacks_cores, what| {
            let all = self.anchors.all().values();
            let short = all.filter(|it| it.lacks_cores(self.now) == Some(lacks_cores));
            Kind::Capacity.of(Names::from_iter(short.map(|it| &it.name)).are(what))
        };
        [
            anchors(true, "short of cores, and refusing new requests: add anchors"),
            anchors(
                false,
                "full, and refusing new connections: add anchors, or raise the limit on open files",
            ),
            self.waiting_turns_problem(),
        ]
        .concat()
    }

    fn waiting_turns_problem(&self) -> Vec<Problem> {
        let executors = self.fleet.executors().values().filter(|it| it.eviction.is_none());
        let worst = executors.max_by_key(|it| it.vitals.queue.longest_wait_ms);
        let (turns, longest_ms) = self.waiting_turns();
        let Some(worst) = worst.filter(|_| longest_ms >= WAIT_SHOWN_FROM_MS) else {
            return Vec::new();
        };
        let (kind, lack) = match worst.vitals.pressure.shortage {
            Some(Shortage::Journal) => (Kind::Journal, "the journal"),
            Some(Shortage::Memory) => (Kind::Executor, "memory"),
            Some(Shortage::Cores) | None => (self.kind_of_core_shortage(), "cores"),
        };
        let who = if turns == 1 { "1 turn waits".into() } else { format!("{turns} turns wait") };
        kind.of(Some(format!(
            "{who} for {lack}, the longest for {} s on {}: turns under way go on, and new requests may be refused",
            longest_ms / 1000,
            worst.name
        )))
    }
}
