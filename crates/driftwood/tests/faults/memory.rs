//! Guests that take more memory than they should, or than their executors have.

use std::fs;

use anyhow::Result;
use driftwood_lab::{Cluster, Load, Workload, tree, wait};

use crate::{cluster, deploy_wasm, inspect};

/// Starts the program `hostile`, whose module has these `fields` and can call `$yield`.
fn start_hostile(cluster: &Cluster, memory: &str, fields: &str) -> Result<()> {
    let module = wat::parse_str(format!(
        r#"(module (import "wasi_snapshot_preview1" "sched_yield" (func $yield (result i32)))
            (memory (export "memory") 1) {fields})"#
    ))?;
    deploy_wasm(cluster, "hostile", &module, &format!("memory = {memory:?}"))?;
    // `start` may report the failure of one that fails at once.
    let started = cluster.start("hostile", "hostile", &[]);
    started.or_else(|error| cluster.program("hostile").map_err(|_| error)).map(drop)
}

fn reason_for_failure(cluster: &Cluster) -> Result<String> {
    wait::until("it to fail", || Ok(cluster.program("hostile")?.state == "failed"))?;
    cluster.cli(&["inspect", "hostile"])
}

#[test]
fn a_program_that_outgrows_every_executor_fails_alone_and_says_why() -> Result<()> {
    let cluster = cluster().executors(2).set("DRIFTWOOD_MEMORY_MIB", "800").up()?;
    let load = Load::start(&cluster, Workload::light(2))?;
    let grow_to_900_mib = r#"(func (export "_start") (loop $again
        (if (i32.lt_u (memory.size) (i32.const 14400)) (then (memory.fill
            (i32.shl (memory.grow (i32.const 16)) (i32.const 16)) (i32.const 1) (i32.const 1048576))))
        (drop (call $yield))
        (br $again)))"#;
    start_hostile(&cluster, "1GiB", grow_to_900_mib)?;
    let reason = reason_for_failure(&cluster)?;
    assert!(reason.contains("no executor has room for more than 200 MiB"), "{reason}");
    assert_eq!(cluster.program("hostile")?.epoch, 1);

    _ = cluster.cli(&["retry", "hostile"]);
    reason_for_failure(&cluster)?;
    assert_eq!(cluster.program("hostile")?.epoch, 2);
    for name in load.programs() {
        assert_eq!(inspect(&cluster, &name)?.program.epoch.0, 1);
    }
    load.finish().map(drop)
}

#[test]
fn tables_count_against_a_programs_memory() -> Result<()> {
    let cluster = cluster().executors(1).up()?;
    let tables = "(table 0 funcref)".repeat(4);
    let grow = |table| format!("(drop (table.grow {table} (ref.func $f) (i32.const 60000)))");
    let growth: String = (0..4).map(grow).collect();
    let fields = format!(
        r#"{tables} (func $f) (elem declare func $f)
        (func (export "_start") {growth} (loop (drop (call $yield)) (br 0)))"#
    );
    start_hostile(&cluster, "64KiB", &fields)?;
    let reason = reason_for_failure(&cluster)?;
    assert!(reason.contains("a table would grow") && reason.contains("raise `memory`"), "{reason}");
    Ok(())
}

#[test]
fn a_guest_that_rewrites_its_memory_for_ever_costs_its_worker_at_most_three_times_that()
-> Result<()> {
    const MIB: u64 = 64;
    let cluster = cluster().executors(1).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "500").up()?;
    let rewrite = r#"(func (export "_start") (local $page i32) (local $round i32)
        (drop (memory.grow (i32.const 1023)))
        (loop $again
            (local.set $round (i32.add (local.get $round) (i32.const 1)))
            (local.set $page (i32.const 0))
            (loop $pages
                (i32.store (local.get $page) (local.get $round))
                (local.tee $page (i32.add (local.get $page) (i32.const 4096)))
                (br_if $pages (i32.ne (i32.const 0x4000000))))
            (drop (call $yield))
            (br $again)))"#;
    start_hostile(&cluster, "64MiB", rewrite)?;
    let executor = cluster.node("executor-0")?;
    let page = || cluster.cli(&["nodes", "--json"]);
    let figure = |pointer: &str| {
        let nodes: Vec<serde_json::Value> = serde_json::from_str(&page()?)?;
        anyhow::Ok(nodes.iter().find_map(|it| it.pointer(pointer)?.as_u64()).unwrap_or(0))
    };
    for _ in 0..4 {
        let before = figure("/vitals/checkpoint_bytes")?;
        wait::until("a checkpoint", || Ok(figure("/vitals/checkpoint_bytes")? > before))?;
    }
    let mut workers = tree::children(executor.pid).into_iter().flat_map(tree::children);
    let worker = workers.next().expect("it has a worker");
    let status = fs::read_to_string(format!("/proc/{worker}/status"))?;
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.strip_suffix("kB"));
    let peak_mib = peak.expect("Linux reports it").trim().parse::<u64>()? >> 10;
    assert!((MIB..=3 * MIB).contains(&peak_mib), "the worker has taken {peak_mib} MiB");
    assert!(figure("/vitals/memory/used_bytes")? >= MIB << 20, "its executor does not count it");
    Ok(())
}
