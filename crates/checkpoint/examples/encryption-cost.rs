//! Prints the CPU time that encryption costs, for objects and for journal entries of several sizes.
//!
//! The store is in memory and takes a `put` without copying it, so that is all encryption. A `get`
//! copies the object, as it did before there was any.

use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::Store;
use driftwood_encryption::{Keys, Place};
use driftwood_protocol::{Boot, Position};
use rustix::time::{ClockId, clock_gettime};

const RUNS: usize = 5;

/// The median and the worst CPU time of one call, in microseconds.
async fn measure(calls: u32, call: impl AsyncFn()) -> [f64; 2] {
    let cpu_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let mut runs = Vec::new();
    for _ in 0..RUNS {
        let began = cpu_time();
        for _ in 0..calls {
            call().await;
        }
        runs.push(cpu_time() - began);
    }
    runs.sort();
    [runs[RUNS / 2], runs[RUNS - 1]].map(|run| run.as_secs_f64() * 1e6 / f64::from(calls))
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let (store, keys) = (Store::memory(), Keys::for_tests());
    for kb in [200, 4_000, 100_000] {
        let (object, calls) = (Bytes::from(vec![7; kb as usize * 1_000]), 500_000 / kb);
        let put = measure(calls, async || store.put("key", object.clone()).await.unwrap()).await;
        let get = measure(calls, async || drop(store.get("key").await.unwrap())).await;
        let [put, get] = [put, get].map(|runs| runs.map(|us| us / f64::from(kb)));
        println!("object of {kb} kB: put {put:.2?}, get {get:.2?} CPU-s/GB");
    }
    for bytes in [16, 1_000, 16_000] {
        let (entry, place) = (vec![7; bytes], Place::Entry(Boot(1), Position(1)));
        let encrypt = async || keys.for_writing().unwrap().encrypt_to_vec(place, &entry).await;
        let stored = encrypt().await;
        let write = measure(50_000, async || drop(encrypt().await)).await;
        let decrypt = async || _ = keys.decrypt(place, &mut stored.clone()).await.unwrap();
        let read = measure(50_000, decrypt).await;
        println!("entry of {bytes} B: write {write:.2?}, read {read:.2?} µs");
    }
}
