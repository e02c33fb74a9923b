//! What checkpoints cost a running program, and the store.

use std::time::Instant;

use driftwood_image::{compaction, merge};

use crate::harness::Harness;
use crate::{Shape, spread, status};

#[derive(clap::Args)]
pub struct Args {
    /// Six of them stand for a minute.
    #[arg(long, default_value_t = 360)]
    checkpoints: usize,
    /// The share of pages rewritten between two of them.
    #[arg(long, default_value_t = 1)]
    percent: usize,
}

pub fn run(args: &Args, shape: Shape) {
    let mut harness = Harness::new(shape.memory_mb << 20, shape.mode);
    let started = Instant::now();
    let snapshot = harness.memory.capture(&[]);
    let pause = started.elapsed();
    let changed_bytes = snapshot.changed_bytes();
    let mut layers = vec![snapshot.encode()];
    println!(
        "base: pause {pause:.1?}, encode {:.1?}, {} KB, ratio {:.2}",
        started.elapsed() - pause,
        layers[0].len() / 1000,
        changed_bytes as f64 / layers[0].len() as f64,
    );
    println!("page tables, {}", status("VmPTE"));

    let (mut pauses, mut encodes) = (Vec::new(), Vec::new());
    let (mut layer_bytes, mut merged_bytes) = (0, 0);
    for _ in 0..args.checkpoints {
        harness.churn(args.percent, shape.run_pages);
        let started = Instant::now();
        let snapshot = harness.memory.capture(&[]);
        pauses.push(started.elapsed());
        let started = Instant::now();
        let memory_bytes = snapshot.memory_bytes();
        let layer = snapshot.encode();
        encodes.push(started.elapsed());
        layer_bytes += layer.len();
        layers.push(layer);

        let sizes: Vec<u64> = layers.iter().map(|layer| layer.len() as u64).collect();
        if let Some(from) = compaction(&sizes, memory_bytes) {
            let started = Instant::now();
            let merged = merge(&layers.split_off(from)).unwrap();
            println!("merge {from}..: {} KB in {:.1?}", merged.len() / 1000, started.elapsed());
            merged_bytes += merged.len();
            layers.push(merged);
        }
    }
    println!("pause: {}\nencode: {}", spread(pauses), spread(encodes));
    let per_minute = |bytes: usize| bytes * 6 / args.checkpoints / 1000;
    println!(
        "KB a minute: {} in layers, {} in merges",
        per_minute(layer_bytes),
        per_minute(merged_bytes)
    );
}
