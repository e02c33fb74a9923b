//! Finds out when a run has settled: once every harness's heap is in a stored checkpoint.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde::Deserialize;

use crate::client::Client;
use crate::clock::Clock;
use crate::load::Load;

const ASK_EVERY: Duration = Duration::from_secs(1);
const ASK_LIMIT: Duration = Duration::from_secs(2);
/// A heap compresses less than this, so a smaller checkpoint was made while it was being built.
const COMPRESSION_MAX: u64 = 5;

/// What the watch has seen.
pub struct Settling {
    pub at: Instant,
    /// The largest layer of each first checkpoint, added up. Unknown for native processes.
    pub compressed_heaps_mb: Option<f64>,
    /// How many checkpoints the busiest harness has stored since.
    pub later_checkpoints: Option<usize>,
}

#[derive(Deserialize)]
struct Checkpoint {
    layers: Vec<Layer>,
    chunks: u64,
}

#[derive(Deserialize)]
struct Layer {
    bytes: u64,
}

/// Returns when the clock stops, with nothing if the run never settled.
pub fn watch(client: &Client, load: &Load, clock: &Clock) -> Option<Settling> {
    let client = client.clone().with_limit(ASK_LIMIT);
    let mut compressed_bytes = 0;
    for (harness, name) in load.programs().iter().enumerate() {
        let least_bytes = load.observer.workload.heap_kb(harness) * 1024 / COMPRESSION_MAX;
        let ask = || latest(&client, name).map(|it| it.layers).unwrap_or_default();
        compressed_bytes += largest_layer_once_stored(least_bytes, clock, ask)?;
    }
    let at = Instant::now();
    load.observer.meter.lock().handle_settled();

    let mut seen = Vec::new();
    loop {
        seen.extend(latest(&client, &load.program(0)).map(|it| it.chunks));
        seen.dedup();
        if !clock.rest(ASK_EVERY) {
            return Some(Settling {
                at,
                compressed_heaps_mb: Some(compressed_bytes as f64 / 1e6),
                later_checkpoints: Some(seen.len().saturating_sub(1)),
            });
        }
    }
}

/// Asks once a second until a harness's checkpoint has `least_bytes`, or the clock stops.
fn largest_layer_once_stored(
    least_bytes: u64,
    clock: &Clock,
    mut ask: impl FnMut() -> Vec<Layer>,
) -> Option<u64> {
    while clock.is_running() {
        let layers = ask();
        let sizes = || layers.iter().map(|layer| layer.bytes);
        match sizes().max() {
            Some(largest) if sizes().sum::<u64>() >= least_bytes => return Some(largest),
            _ => clock.rest(ASK_EVERY).then_some(())?,
        }
    }
    None
}

/// Native processes have no checkpoints, so the second half of their run counts as settled.
pub fn wait_for_half_time(load: &Load, clock: &Clock) -> Option<Settling> {
    clock.rest(Duration::from_secs_f64(load.observer.workload.duration_s / 2.0)).then(|| {
        load.observer.meter.lock().handle_settled();
        Settling { at: Instant::now(), compressed_heaps_mb: None, later_checkpoints: None }
    })
}

fn latest(client: &Client, program: &str) -> Result<Checkpoint> {
    let inspection: serde_json::Value =
        serde_json::from_str(&client.cli(&["inspect", program, "--json"])?)?;
    Checkpoint::deserialize(&inspection["history"]["latest"]["checkpoint"])
        .context("cannot read the output of `inspect`")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_is_asked_once_the_clock_has_stopped_though_every_answer_would_be_yes() {
        let stored = || vec![Layer { bytes: 7 }, Layer { bytes: 3 }];
        let running = Clock::until(Instant::now() + Duration::from_hours(1));
        assert_eq!(largest_layer_once_stored(10, &running, stored), Some(7));
        assert_eq!(largest_layer_once_stored(10, &Clock::until(Instant::now()), stored), None);
    }
}
