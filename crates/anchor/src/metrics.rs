//! What an anchor counts as it happens, by app.

use std::sync::LazyLock;

use prometheus::core::Collector;
use prometheus::{HistogramVec, IntCounterVec, register_histogram_vec, register_int_counter_vec};

const ONCE: &str = "each is registered once";
const SECONDS: [f64; 17] =
    [0.001, 0.003, 0.005, 0.01, 0.015, 0.02, 0.03, 0.05, 0.1, 0.25, 0.5, 1., 2., 5., 10., 30., 60.];

pub static STALLS: LazyLock<HistogramVec> = LazyLock::new(|| {
    histogram("stall_seconds", "A histogram of users' waits for a wake, a move or a failover.")
});
pub static ADDED_DELAY: LazyLock<HistogramVec> = LazyLock::new(|| {
    histogram(
        "added_delay_seconds",
        "A histogram of the time from an input until its output may leave, for one input in 23.",
    )
});
pub static RESETS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    counter("resets", "Users' connections that were broken off or turned away.", &["app"])
});
pub static REFUSALS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    counter("refused_requests", "Requests that got a 503 for lack of room for a turn.", &["app"])
});
pub static EFFECTS: LazyLock<IntCounterVec> =
    LazyLock::new(|| counter("effects", "Effects begun.", &["app"]));
pub static REPEATS: LazyLock<IntCounterVec> =
    LazyLock::new(|| counter("effect_repeats", "Further attempts at effects.", &["app"]));
pub static FAILED_EFFECTS: LazyLock<IntCounterVec> = LazyLock::new(|| {
    counter("failed_effects", "Effects that ended as `not-sent` or `unknown`.", &["app", "outcome"])
});

/// All that an anchor counts, for the manual.
pub fn counted_metrics() -> Vec<&'static dyn Collector> {
    vec![&*STALLS, &*ADDED_DELAY, &*RESETS, &*REFUSALS, &*EFFECTS, &*REPEATS, &*FAILED_EFFECTS]
}

fn histogram(name: &str, help: &str) -> HistogramVec {
    register_histogram_vec!(format!("driftwood_anchor_{name}"), help, &["app"], SECONDS.into())
        .expect(ONCE)
}

fn counter(name: &str, help: &str, labels: &[&str]) -> IntCounterVec {
    register_int_counter_vec!(format!("driftwood_anchor_{name}_total"), help, labels).expect(ONCE)
}

/// Prometheus sees no increase in a counter that it first finds at one.
pub fn begin_at_zero(app: &str) {
    [&STALLS, &ADDED_DELAY].into_iter().for_each(|it| _ = it.with_label_values(&[app]));
    [&RESETS, &REFUSALS, &EFFECTS, &REPEATS]
        .into_iter()
        .for_each(|it| _ = it.with_label_values(&[app]));
}

pub fn forget(app: &str) {
    [&STALLS, &ADDED_DELAY].into_iter().for_each(|it| _ = it.remove_label_values(&[app]));
    [&RESETS, &REFUSALS, &EFFECTS, &REPEATS]
        .into_iter()
        .for_each(|it| _ = it.remove_label_values(&[app]));
    for family in FAILED_EFFECTS.collect() {
        for label in family.get_metric().iter().flat_map(|it| it.get_label()) {
            if label.name() == "outcome" {
                _ = FAILED_EFFECTS.remove_label_values(&[app, label.value()]);
            }
        }
    }
}
