//! The metrics and health of each role. `docs/reference/metrics.md` lists the same figures.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use driftwood_controller::view::{Event, NodeRole, NodeState, NodeView, ProblemKind, StatusView};
use driftwood_controller::{Handle, Leadership};

use super::{Monitored, Page};
use crate::node::store_health::StoreNodes;

/// An idle executor appends twice a second.
const STALLED_AFTER_MS: u64 = 2_000;
/// Scrapes are unauthenticated, so results are cached to keep them from loading the stores.
const STORES_FRESH_FOR: Duration = Duration::from_secs(5);
const LOAD_HELP: &str = "Demand for cores over their supply. Past 1, programs fall behind.";

impl Monitored for driftwood_executor::Monitor {
    async fn problem(&self) -> Option<&'static str> {
        let is_stalled = self.vitals().is_none_or(|it| it.stalled_ms >= STALLED_AFTER_MS);
        is_stalled.then_some("it is waiting for the journal")
    }

    async fn measure(&self, page: &mut Page) {
        let Some(it) = self.vitals() else { return };
        let (busy, commit) = (it.busy_us as f64 / 1e6, it.commit_us as f64 / 1e6);
        page.counter("executor_events", "Data frames delivered to programs.", it.events);
        page.counter("executor_busy_seconds", "Time spent running programs.", busy);
        page.counter("executor_journal_entries", "Entries made durable.", it.durable.0);
        page.counter("executor_journal_bytes", "Bytes appended to the log.", it.journal_bytes);
        page.counter("executor_commit_seconds", "Time that entries took to be durable.", commit);
        page.counter("executor_checkpoint_bytes", "Bytes of layers stored.", it.checkpoint_bytes);
        page.counter("executor_store_requests", "Calls to save or restore.", it.store_requests);
        page.counter("executor_fed_bytes", "Bytes of chains sent to standbys.", it.fed_bytes);
        page.counter("executor_held_bytes", "Bytes of chains put on its disk.", it.held_bytes);
        let help = "Bytes of chains and chunks sent to standbys in other zones.";
        page.counter("executor_cross_zone_bytes", help, it.cross_zone_bytes);

        let (stalled, unlinked) = (it.stalled_ms as f64 / 1e3, it.unreachable.len());
        page.gauge("executor_memory_bytes", "Linear memory of waking programs.", it.memory_bytes);
        let memory = it.memory;
        page.gauge("executor_memory_used_bytes", "Of all its processes.", memory.used_bytes);
        page.gauge("executor_memory_capacity_bytes", "What they may use.", memory.capacity_bytes);
        page.gauge("executor_stalled_seconds", "Time since an entry was durable.", stalled);
        page.gauge("executor_unreachable_anchors", "Anchors that it has no link to.", unlinked);
        page.flag("executor_store_down", "Whether it waits for the store.", it.store_down);
        page.flag("executor_metadata_down", "Whether it lacks metadata.", it.metadata_down);
        let (pressure, help) = (it.pressure, "A guest's wait for a turn on a core.");
        page.gauge("load", LOAD_HELP, pressure.load.ratio());
        page.gauge("executor_core_wait_seconds", help, pressure.wait().as_secs_f64());
        page.gauge("executor_waiting_turns", "Turns that wait for room.", it.queue.turns);
        let longest_wait = it.queue.longest_wait_ms as f64 / 1e3;
        page.gauge(
            "executor_longest_turn_wait_seconds",
            "That of the oldest of those.",
            longest_wait,
        );
        let is_overloaded = pressure.shortage.is_some();
        page.flag("executor_overloaded", "Whether it refuses new programs.", is_overloaded);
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
        page.gauge("anchor_connections", "Connections and effects held.", it.connections);
        page.gauge("anchor_awaited_programs", "Programs that peers wait for.", it.awaited_programs);
        page.gauge("anchor_longest_wait_seconds", "For those.", it.longest_wait.as_secs_f64());
        page.gauge("anchor_known_programs", "Programs that it has a record of.", it.known_programs);
        page.flag("anchor_draining", "Whether it turns new users away.", it.is_draining);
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
        page.flag("controller_leading", "Whether this controller leads.", answers.is_ok());
        if let Ok((status, nodes, events)) = answers {
            let status =
                status.caused_by(store_nodes.report_within(STORES_FRESH_FOR).await.problems);
            measure_status(page, &status);
            measure_nodes(page, &nodes);
            measure_last_failover(page, &events);
            if let Ok(it) = handle.capacity().await {
                let help = "Memory left if sleepers woke and a zone were lost.";
                page.gauge("capacity_headroom_bytes", help, it.headroom_bytes);
                page.gauge("capacity_usable_bytes", "What programs may fill.", it.usable_bytes);
                page.gauge("load", LOAD_HELP, it.load);
                let [headroom, usable] =
                    [it.headroom_millicores as f64, it.usable_millicores as f64];
                page.gauge("capacity_headroom_cores", "Left if a zone were lost.", headroom / 1e3);
                page.gauge("capacity_usable_cores", "What programs may use.", usable / 1e3);
                page.gauge("capacity_busy_executors", "With no CPU to spare.", it.busy_executors);
            }
        }
    }
}

fn measure_status(page: &mut Page, status: &StatusView) {
    page.gauge("controller_term", "Rises with each change of leader.", status.term.0);
    let problems = ProblemKind::ALL.iter().map(|kind| {
        let count = status.problem_details.iter().filter(|it| it.kind == *kind).count();
        ([("kind", kind.to_string()), ("severity", kind.severity().to_string())], count)
    });
    page.gauges("problems", "Problems that `driftwood status` lists.", problems);
    page.gauge("failing_deletions", "Deletions that keep failing.", status.failing_deletions);
    let programs = status.programs.iter().map(|(state, count)| ([("state", state)], *count));
    page.gauges("programs", "Programs in each state.", programs);
}

fn measure_nodes(page: &mut Page, nodes: &[NodeView]) {
    let mut counts = BTreeMap::<_, usize>::new();
    for node in nodes {
        *counts
            .entry([("role", node.role.to_string()), ("state", node.state.to_string())])
            .or_default() += 1;
    }
    page.gauges("nodes", "Nodes of each role in each state.", counts);

    let executors =
        nodes.iter().filter(|it| it.role == NodeRole::Executor && it.state != NodeState::Down);
    let owned = executors.map(|it| ([("executor", &it.name)], it.programs));
    page.gauges("owned_programs", "Programs on each executor.", owned);
}

fn measure_last_failover(page: &mut Page, events: &[Event]) {
    let mut failovers = events.iter().rev().filter_map(|event| event.failover.as_ref());
    let last =
        failovers.find_map(|it| Some((it.last_heard_at_ms, it.recovered.last()?.running_ms)));
    if let Some((began_ms, took_ms)) = last {
        let (began, took) = (began_ms as f64 / 1e3, took_ms as f64 / 1e3);
        page.gauge("last_failover_timestamp_seconds", "When an executor was last lost.", began);
        page.gauge("last_failover_duration_seconds", "Until its last program was live.", took);
    }
}
