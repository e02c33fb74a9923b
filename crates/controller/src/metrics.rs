//! What a leader counts as it happens. Each controller keeps the counts of its own terms.

use std::sync::LazyLock;

use prometheus::core::Collector;
use prometheus::{Gauge, Histogram, IntCounter, IntCounterVec};
use prometheus::{register_gauge, register_histogram};
use prometheus::{register_int_counter, register_int_counter_vec};

const ONCE: &str = "each is registered once";

pub static EVICTIONS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!("driftwood_evictions_total", "Executors that were lost while it led.")
        .expect(ONCE)
});
pub static FAILOVERS: LazyLock<IntCounterVec> =
    LazyLock::new(|| by_app("driftwood_failovers_total", "Programs that lost their executor."));
pub static FAILURES: LazyLock<IntCounterVec> =
    LazyLock::new(|| by_app("driftwood_failures_total", "Programs that failed or diverged."));

pub static TICK_GAPS: LazyLock<Histogram> = LazyLock::new(|| {
    let (name, help) = (
        "driftwood_leader_tick_seconds",
        "A histogram of the leader's ticks, which take 50 ms unless it lacks CPU.",
    );
    let seconds = vec![0.055, 0.06, 0.075, 0.1, 0.15, 0.25, 0.5, 1., 2.5];
    register_histogram!(name, help, seconds).expect(ONCE)
});
pub static LISTS_WAITING: LazyLock<Gauge> = LazyLock::new(|| {
    let help = "Nodes' lists that the leader has not read yet.";
    register_gauge!("driftwood_leader_lists_waiting", help).expect(ONCE)
});
pub static LISTS_WAIT: LazyLock<Gauge> = LazyLock::new(|| {
    let help = "How long the next of those has waited. Sleepers' new users wait as long.";
    register_gauge!("driftwood_leader_lists_wait_seconds", help).expect(ONCE)
});

/// All that a controller counts, for the manual.
pub fn counted_metrics() -> Vec<&'static dyn Collector> {
    vec![&*EVICTIONS, &*FAILOVERS, &*FAILURES, &*TICK_GAPS, &*LISTS_WAITING, &*LISTS_WAIT]
}

fn by_app(name: &str, help: &str) -> IntCounterVec {
    register_int_counter_vec!(name, help, &["app"]).expect(ONCE)
}

/// Prometheus sees no increase in a counter that it first finds at one.
pub fn begin_at_zero(app: &str) {
    LazyLock::force(&EVICTIONS);
    [&FAILOVERS, &FAILURES].into_iter().for_each(|it| _ = it.with_label_values(&[app]));
}

pub fn forget(app: &str) {
    [&FAILOVERS, &FAILURES].into_iter().for_each(|it| _ = it.remove_label_values(&[app]));
}
