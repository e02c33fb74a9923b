//! What a leader counts as it happens. Each controller keeps the counts of its own terms.

use std::sync::LazyLock;

use prometheus::core::Collector;
use prometheus::{IntCounter, IntCounterVec, register_int_counter, register_int_counter_vec};

const ONCE: &str = "each is registered once";

pub static EVICTIONS: LazyLock<IntCounter> = LazyLock::new(|| {
    register_int_counter!("driftwood_evictions_total", "Executors that were lost while it led.")
        .expect(ONCE)
});
pub static FAILOVERS: LazyLock<IntCounterVec> =
    LazyLock::new(|| by_app("driftwood_failovers_total", "Programs that lost their executor."));
pub static FAILURES: LazyLock<IntCounterVec> =
    LazyLock::new(|| by_app("driftwood_failures_total", "Programs that failed or diverged."));

/// All that a controller counts, for the manual.
pub fn counted_metrics() -> Vec<&'static dyn Collector> {
    vec![&*EVICTIONS, &*FAILOVERS, &*FAILURES]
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
