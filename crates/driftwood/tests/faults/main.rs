//! Clusters of real processes, harmed with real signals while the lab checks every byte.
//!
//! Each test ends with `load.finish()`, which fails on any fork, gap, duplicate, reset, changed
//! effect, second model request or stall of over 30 s, and has every harness verify its heap. The
//! assertions here mostly make sure that the fault really struck where it was meant to.

mod anchors;
mod audits;
mod cold_pages;
mod compilers;
mod crashes;
mod disks;
mod effects;
mod gate;
mod memory;
mod misbehaviour;
mod mistakes;
mod mounts;
mod moves;
mod paging;
mod partitions;
mod replacements;
mod restores;
mod resumed_answers;
mod resuming_users;
mod shared_disk;
mod sleep;
mod smoke;
mod standbys;
mod stores;
mod upgrades;
mod workers;
mod zombies;

use driftwood_controller::view::Inspection;
use driftwood_lab::{Cluster, ClusterBuilder, Range, Workload};
use rustix::process::{Pid, Signal, kill_process};

const DRIFTWOOD: &str = env!("CARGO_BIN_EXE_driftwood");

/// Replicated stores have no TLS, which doubles the CPU that they take to restart, while a test may have
/// less than one core. The smoke test and `security` have it.
fn cluster() -> ClusterBuilder {
    Cluster::builder(DRIFTWOOD).insecure(true)
}

fn inspect(cluster: &Cluster, program: &str) -> anyhow::Result<Inspection> {
    Ok(serde_json::from_str(&cluster.cli(&["inspect", program, "--json"])?)?)
}

fn signal(pid: i32, signal: Signal) -> anyhow::Result<()> {
    Ok(kill_process(Pid::from_raw(pid).expect("it is a process"), signal)?)
}

/// Deploys `wasm` as `app`, with `settings` added to its manifest.
fn deploy_wasm(cluster: &Cluster, app: &str, wasm: &[u8], settings: &str) -> anyhow::Result<()> {
    let path = cluster.dir().join(format!("{app}.wasm"));
    std::fs::write(&path, wasm)?;
    cluster.deploy(&format!("name = {app:?}\nmodule = {path:?}\n{settings}")).map(drop)
}

/// One harness that rewrites much of its heap in every turn. Its tail is slow to replay, so its
/// checkpoints are both large and frequent.
fn write_heavy() -> Workload {
    Workload { heap_mb: Range(32, 32), churn_kb_per_turn: 8192, ..Workload::light(1) }
}

/// Its users send nothing until `finish`, which has to wake each harness to have its heap verified.
fn idle(programs: usize) -> Workload {
    Workload { think_ms: Range(u32::MAX, u32::MAX), ..Workload::light(programs) }
}

/// The names in a directory that nodes are changing meanwhile.
fn listing(dir: &std::path::Path) -> Vec<String> {
    let entries = std::fs::read_dir(dir).into_iter().flatten().flatten();
    entries.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect()
}
