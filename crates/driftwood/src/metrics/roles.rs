//! The metrics and health of each role.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_controller::view::{Event, NodeRole, NodeState, NodeView, ProblemKind, StatusView};
use driftwood_controller::{Handle, Leadership};

use super::{Monitored, Page, catalog};
use crate::node::store_health::StoreNodes;

/// An idle executor appends twice a second.
const STALLED_AFTER_MS: u64 = 2_000;
/// Scrapes are unauthenticated, so results are cached to keep them from loading the stores.
const STORES_FRESH_FOR: Duration = Duration::from_secs(5);

impl Monitored for driftwood_executor::Monitor {
    async fn problem(&self) -> Option<&'static str> {
        let is_stalled = self.vitals().is_none_or(|it| it.stalled_ms >= STALLED_AFTER_MS);
        is_stalled.then_some("it is waiting for the journal")
    }

    async fn measure(&self, page: &mut Page) {
        let Some(it) = self.vitals() else { return };
        page.set(catalog::EVENTS, it.events);
        page.set(catalog::BUSY, it.busy_us as f64 / 1e6);
        page.set(catalog::JOURNAL_ENTRIES, it.durable.0);
        page.set(catalog::JOURNAL_BYTES, it.journal_bytes);
        page.set(catalog::COMMIT, it.commit_us as f64 / 1e6);
        page.set(catalog::CHECKPOINT_BYTES, it.checkpoint_bytes);
        page.set(catalog::STORE_REQUESTS, it.store_requests);
        page.set(catalog::FED_BYTES, it.fed_bytes);
        page.set(catalog::HELD_BYTES, it.held_bytes);
        page.set(catalog::CROSS_ZONE_BYTES, it.cross_zone_bytes);
        page.set(catalog::LINEAR_MEMORY, it.memory_bytes);
        page.set(catalog::MEMORY_USED, it.memory.used_bytes);
        page.set(catalog::MEMORY_CAPACITY, it.memory.capacity_bytes);
        page.set(catalog::STALLED, it.stalled_ms as f64 / 1e3);
        page.set(catalog::UNREACHABLE_ANCHORS, it.unreachable.len());
        page.flag(catalog::STORE_DOWN, it.store_down);
        page.flag(catalog::METADATA_DOWN, it.metadata_down);
        page.set(catalog::EXECUTOR_LOAD, it.pressure.load.ratio());
        page.set(catalog::CORE_WAIT, it.pressure.wait().as_secs_f64());
        page.set(catalog::WAITING_TURNS, it.queue.turns);
        page.set(catalog::LONGEST_TURN_WAIT, it.queue.longest_wait_ms as f64 / 1e3);
        page.flag(catalog::OVERLOADED, it.pressure.shortage.is_some());
    }
}

impl Monitored for driftwood_anchor::Monitor {
    fn begin(&self) {
        self.begin_timing();
    }

    async fn problem(&self) -> Option<&'static str> {
        Self::problem(self)
    }

    async fn measure(&self, page: &mut Page) {
        let it = self.read();
        page.set(catalog::CONNECTIONS, it.connections);
        page.set(catalog::AWAITED_PROGRAMS, it.awaited_programs);
        page.set(catalog::LONGEST_WAIT, it.longest_wait.as_secs_f64());
        page.set(catalog::KNOWN_PROGRAMS, it.known_programs);
        page.flag(catalog::DRAINING, it.is_draining);
    }
}

impl Monitored for (Handle, Arc<StoreNodes>) {
    async fn problem(&self) -> Option<&'static str> {
        matches!(*self.0.leadership().borrow(), Leadership::Unknown)
            .then_some("no controller leads")
    }

    /// Only the leader reports cluster-wide figures, so a sum over controllers counts nothing
    /// twice.
    async fn measure(&self, page: &mut Page) {
        let (handle, store_nodes) = self;
        let answers = handle.overview().await;
        page.flag(catalog::LEADING, answers.is_ok());
        if let Ok((status, nodes, events)) = answers {
            let status =
                status.caused_by(store_nodes.report_within(STORES_FRESH_FOR).await.problems);
            measure_status(page, &status);
            measure_nodes(page, &nodes);
            measure_last_failover(page, &events);
            if let Ok(it) = handle.capacity().await {
                page.set(catalog::CLUSTER_LOAD, it.load);
                page.set(catalog::HEADROOM_BYTES, it.headroom_bytes);
                page.set(catalog::USABLE_BYTES, it.usable_bytes);
                page.set(catalog::HEADROOM_CORES, it.headroom_millicores as f64 / 1e3);
                page.set(catalog::USABLE_CORES, it.usable_millicores as f64 / 1e3);
                page.set(catalog::BUSY_EXECUTORS, it.busy_executors);
            }
        }
    }
}

fn measure_status(page: &mut Page, status: &StatusView) {
    page.set(catalog::TERM, status.term.0);
    let problems = ProblemKind::ALL.iter().map(|kind| {
        let count = status.problem_details.iter().filter(|it| it.kind == *kind).count();
        ([kind.to_string(), kind.severity().to_string()], count)
    });
    page.set_each(catalog::PROBLEMS, problems);
    page.set(catalog::FAILING_DELETIONS, status.failing_deletions);
    let programs = status.programs.iter().map(|(state, count)| ([state], *count));
    page.set_each(catalog::PROGRAMS, programs);
}

fn measure_nodes(page: &mut Page, nodes: &[NodeView]) {
    let mut counts = BTreeMap::<_, usize>::new();
    for node in nodes {
        *counts.entry([node.role.to_string(), node.state.to_string()]).or_default() += 1;
    }
    page.set_each(catalog::NODES, counts);

    let executors =
        nodes.iter().filter(|it| it.role == NodeRole::Executor && it.state != NodeState::Down);
    let owned = executors.map(|it| ([&it.name], it.programs));
    page.set_each(catalog::OWNED_PROGRAMS, owned);
}

fn measure_last_failover(page: &mut Page, events: &[Event]) {
    let mut failovers = events.iter().rev().filter_map(|event| event.failover.as_ref());
    let last =
        failovers.find_map(|it| Some((it.last_heard_at_ms, it.recovered.last()?.running_ms)));
    if let Some((began_ms, took_ms)) = last {
        let (began, took) = (began_ms as f64 / 1e3, took_ms as f64 / 1e3);
        page.set(catalog::LAST_FAILOVER_AT, began);
        page.set(catalog::LAST_FAILOVER_TOOK, took);
    }
}
