//! Guests that take more memory than they should, or than their executors have.

use std::fs;

use anyhow::Result;
use driftwood_controller::view::{Ending, NodeView};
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

mod as_shipped {
    use super::*;

    #[test]
    fn a_program_that_outgrows_every_executor_fails_alone_and_says_why() -> Result<()> {
        let cluster =
            cluster().as_shipped().executors(2).set("DRIFTWOOD_MEMORY_MIB", "800").up()?;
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
}

#[test]
fn programs_that_together_outgrow_an_executor_are_moved_off_it_and_none_is_blamed() -> Result<()> {
    let cluster = cluster().executors(2).set("DRIFTWOOD_MEMORY_MIB", "800").up()?;
    cluster.drain("executor-1")?;
    // After six seconds it takes 100 MiB. It never rests long enough to be put to sleep.
    let module = wat::parse_str(
        r#"(module
        (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
        (memory (export "memory") 1)
        (func (export "_start") (local $naps i32)
            (i32.store (i32.const 16) (i32.const 1))
            (i64.store (i32.const 24) (i64.const 200000000))
            (loop $again
                (drop (call $poll (i32.const 0) (i32.const 64) (i32.const 1) (i32.const 128)))
                (local.tee $naps (i32.add (local.get $naps) (i32.const 1)))
                (if (i32.eq (i32.const 30)) (then (memory.fill
                    (i32.shl (memory.grow (i32.const 1600)) (i32.const 16)) (i32.const 1) (i32.const 104857600))))
                (br $again))))"#,
    )?;
    deploy_wasm(&cluster, "grower", &module, "memory = '128MiB'")?;
    let names: Vec<_> = (0..8).map(|index| format!("p{index}")).collect();
    wait::for_all(&names, usize::MAX, |name| cluster.start("grower", name, &[]).map(drop))?;
    cluster.cli(&["undrain", "executor-1"])?;

    wait::until("both executors to be well within their memory, and all to run", || {
        let nodes: Vec<NodeView> = serde_json::from_str(&cluster.cli(&["nodes", "--json"])?)?;
        let vitals: Vec<_> = nodes.into_iter().filter_map(|it| it.vitals).collect();
        let is_running =
            |name: &String| cluster.program(name).is_ok_and(|it| it.state == "running");
        Ok(vitals.iter().map(|it| it.memory_bytes).sum::<u64>() >= 800 << 20
            && vitals.iter().all(|it| it.memory.percent_with(0) < 85)
            && names.iter().all(is_running))
    })?;
    for name in &names {
        assert!(inspect(&cluster, name)?.past.iter().all(|it| it.ending == Ending::Shed));
    }
    Ok(())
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

/// Deploys a guest that fills so many MiB with noise, and then does so `again` or naps, for ever.
fn deploy_noise(cluster: &Cluster, mib: u64, again: bool) -> Result<()> {
    let (pages, bytes, again) = (mib * 16 + 1, mib << 20, u8::from(again));
    let module = wat::parse_str(format!(
        r#"(module
        (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
        (memory (export "memory") {pages})
        (func (export "_start") (local $at i32) (local $noise i64)
            (i32.store (i32.const 16) (i32.const 1))
            (i64.store (i32.const 24) (i64.const 10000000))
            (loop $fill
                (local.set $at (i32.const 0))
                (loop $words
                    (local.set $noise (i64.add (i64.const 1)
                        (i64.mul (local.get $noise) (i64.const 6364136223846793005))))
                    (i64.store offset=65536 (local.get $at)
                        (i64.xor (local.get $noise) (i64.shr_u (local.get $noise) (i64.const 32))))
                    (local.tee $at (i32.add (local.get $at) (i32.const 8)))
                    (br_if $words (i32.ne (i32.const {bytes}))))
                (loop $nap
                    (drop (call $poll (i32.const 0) (i32.const 64) (i32.const 1) (i32.const 128)))
                    (br_if $fill (i32.const {again}))
                    (br $nap)))))"#
    ))?;
    deploy_wasm(cluster, "noise", &module, "")
}

/// A figure from the only executor's `/proc/PID/status`.
fn executors_mib(cluster: &Cluster, name: &str) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{}/status", cluster.node("executor-0")?.pid))?;
    let kib = status.lines().find_map(|line| line.strip_prefix(name)?.strip_suffix("kB"));
    Ok(kib.expect("Linux reports it").trim().parse::<u64>()? >> 10)
}

#[test]
fn saving_a_guest_that_fills_its_room_takes_the_executor_under_three_times_as_much() -> Result<()> {
    const MIB: u64 = 128;
    let cluster = (cluster().executors(1).set("DRIFTWOOD_MEMORY_MIB", (4 * MIB + 4).to_string()))
        .set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "500")
        .set("DRIFTWOOD_EVICT_ABOVE_PERCENT", "100")
        .up()?;
    deploy_noise(&cluster, MIB, true)?;
    let idle_mib = executors_mib(&cluster, "VmHWM:")?;
    cluster.start("noise", "p", &[])?;
    // The third layer brings on a merge.
    for layers in 1..=4 {
        wait::until("another layer of the whole heap", || {
            let nodes: Vec<NodeView> = serde_json::from_str(&cluster.cli(&["nodes", "--json"])?)?;
            let mut vitals = nodes.into_iter().filter_map(|it| it.vitals);
            Ok(vitals.any(|it| it.checkpoint_bytes >> 20 >= layers * MIB))
        })?;
    }
    let peak_mib = executors_mib(&cluster, "VmHWM:")? - idle_mib;
    assert!((MIB..3 * MIB).contains(&peak_mib), "the executor has taken {peak_mib} MiB");
    Ok(())
}

#[test]
fn heaps_that_wait_for_the_store_keep_no_other_from_being_captured() -> Result<()> {
    const MIB: u64 = 34;
    let cluster = cluster().executors(1).up()?;
    deploy_noise(&cluster, MIB, false)?;
    // No layer can be written under a file.
    fs::write(cluster.dir().join("embedded/store/programs"), "")?;
    for index in 0..5 {
        cluster.start("noise", &format!("p{index}"), &[])?;
    }
    wait::until("five heaps to be on its disk", || {
        let files = fs::read_dir(cluster.node("executor-0")?.dir.join("cache"))?.flatten();
        let parts = files.filter(|file| file.file_name().to_string_lossy().contains("part-"));
        Ok(parts.flat_map(|file| file.metadata()).map(|it| it.len()).sum::<u64>() >> 20 >= 5 * MIB)
    })
}
