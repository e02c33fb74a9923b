//! Programs that have left memory: what wakes them, and what can happen to them meanwhile.

use std::time::{Duration, Instant};

use anyhow::Result;
use driftwood_lab::{Cluster, Load, Range, Workload, wait};

use crate::{idle, inspect};

/// Prints `tick`, waits ten seconds, and prints `tock`.
const ALARM_CLOCK: &str = r#"(module
    (import "wasi_snapshot_preview1" "fd_write" (func $write (param i32 i32 i32 i32) (result i32)))
    (import "wasi_snapshot_preview1" "poll_oneoff" (func $poll (param i32 i32 i32 i32) (result i32)))
    (memory (export "memory") 1)
    (data (i32.const 256) "tick\ntock\n")
    (func $print (param $text i32)
        (i32.store (i32.const 128) (local.get $text))
        (i32.store (i32.const 132) (i32.const 5))
        (drop (call $write (i32.const 1) (i32.const 128) (i32.const 1) (i32.const 136))))
    (func (export "_start")
        (call $print (i32.const 256))
        (i32.store (i32.const 16) (i32.const 1))
        (i64.store (i32.const 24) (i64.const 10_000_000_000))
        (drop (call $poll (i32.const 0) (i32.const 64) (i32.const 1) (i32.const 136)))
        (call $print (i32.const 261))))"#;

fn quick_to_sleep() -> Result<Cluster> {
    let cluster = crate::cluster().executors(3);
    cluster.set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "200").set("DRIFTWOOD_SLEEP_AFTER_MS", "400").up()
}

fn wait_until_asleep(cluster: &Cluster, name: &str, epoch: u64) -> Result<()> {
    wait::until(&format!("{name} to sleep in epoch {epoch}"), || {
        let program = cluster.program(name)?;
        Ok(program.state == "sleeping" && program.epoch >= epoch)
    })
}

#[test]
fn a_program_sleeps_between_turns_and_its_users_next_question_wakes_it() -> Result<()> {
    let cluster = quick_to_sleep()?;
    let load = Load::start(&cluster, Workload { think_ms: Range(3000, 3000), ..idle(1) })?;
    for _ in 0..3 {
        wait_until_asleep(&cluster, &load.program(0), 1)?;
        let turns = load.counts().turns;
        load.wait_until("another turn", |counts| counts.turns > turns)?;
    }
    assert_eq!(load.finish()?.reconnects, 0);
    Ok(())
}

#[test]
fn a_sleepers_console_can_be_read_and_its_timer_wakes_it_once_and_not_early() -> Result<()> {
    let cluster = quick_to_sleep()?;
    let module = cluster.dir().join("alarm.wasm");
    std::fs::write(&module, wat::parse_str(ALARM_CLOCK)?)?;
    cluster.deploy(&format!("name = \"alarm\"\nmodule = {module:?}"))?;
    let started = Instant::now();
    cluster.start("alarm", "clock", &[])?;

    wait_until_asleep(&cluster, "clock", 1)?;
    assert!(cluster.cli(&["logs", "clock"])?.starts_with("tick\n"));
    assert_eq!(cluster.cli(&["logs", "--follow", "clock"])?, "tick\ntock\n");
    assert!(started.elapsed() >= Duration::from_secs(10));
    Ok(())
}

#[test]
fn a_sleeper_keeps_its_connection_through_a_failover_and_a_move() -> Result<()> {
    let cluster = quick_to_sleep()?;
    let load = Load::start(&cluster, idle(1))?;
    let name = load.program(0);
    wait_until_asleep(&cluster, &name, 1)?;

    let before = cluster.program(&name)?.epoch;
    cluster.kill(&cluster.executor_of(&name)?)?;
    wait_until_asleep(&cluster, &name, before + 1)?;
    cluster.migrate(&name, None)?;
    wait_until_asleep(&cluster, &name, before + 2)?;
    assert_eq!(load.finish()?.reconnects, 0);
    Ok(())
}

#[test]
fn a_sleeper_changes_owner_without_waking_and_its_timer_is_not_early() -> Result<()> {
    let cluster = quick_to_sleep()?;
    let module = cluster.dir().join("alarm.wasm");
    std::fs::write(
        &module,
        wat::parse_str(ALARM_CLOCK.replace("10_000_000_000", "30_000_000_000"))?,
    )?;
    cluster.deploy(&format!("name = \"alarm\"\nmodule = {module:?}"))?;
    let started = Instant::now();
    cluster.start("alarm", "clock", &[])?;
    wait_until_asleep(&cluster, "clock", 1)?;

    // It may have fallen asleep on a draft, which only its next owner stores.
    let mut asleep = None;
    for epoch in 2..=4 {
        match cluster.executor_of("clock")? {
            owner if epoch == 3 => cluster.kill(&owner)?,
            _ => cluster.migrate("clock", None)?,
        }
        wait::until("the last owner's log to be let go of", || {
            let history = inspect(&cluster, "clock")?.history;
            Ok(history.latest.spans.iter().all(|span| span.epoch.0 >= epoch))
        })?;
        // A program that has been live has made a record, and needs a new checkpoint.
        let checkpoint = inspect(&cluster, "clock")?.history.latest.checkpoint;
        assert_eq!(checkpoint.layers.last().map(|top| top.epoch.0), Some(1));
        assert_eq!(asleep.get_or_insert(checkpoint.clone()), &checkpoint);
    }
    assert_eq!(cluster.cli(&["logs", "--follow", "clock"])?, "tick\ntock\n");
    assert!(started.elapsed() >= Duration::from_secs(30));
    Ok(())
}

#[test]
fn a_sleeper_is_woken_to_learn_that_its_anchor_has_died() -> Result<()> {
    let cluster = quick_to_sleep()?;
    let load = Load::start(&cluster, idle(1))?;
    wait_until_asleep(&cluster, &load.program(0), 1)?;

    load.expect_death_of("anchor-0", Duration::ZERO);
    cluster.kill("anchor-0")?;
    load.wait_until("the user to be back, and the guest to know", |counts| {
        counts.reconnects == 1 && counts.guest_errors == 1
    })?;
    load.finish().map(drop)
}

#[test]
fn a_long_sleepers_timer_fires_once_and_not_early_though_its_leader_dies() -> Result<()> {
    let cluster = crate::cluster().set("DRIFTWOOD_SLEEP_AFTER_MS", "400");
    let cluster = cluster.set("DRIFTWOOD_STORE_ONLY_AFTER_MS", "400").up()?;
    let wasm = wat::parse_str(ALARM_CLOCK.replace("10_000_000_000", "30_000_000_000"))?;
    crate::deploy_wasm(&cluster, "alarm", &wasm, "")?;
    let started = Instant::now();
    cluster.start("alarm", "clock", &[])?;
    wait::until("it to be put away", || Ok(cluster.program("clock")?.executor.is_none()))?;
    cluster.kill("controller-0")?;
    cluster.restart("controller-0")?;
    assert_eq!(cluster.cli(&["logs", "--follow", "clock"])?, "tick\ntock\n");
    assert!(started.elapsed() >= Duration::from_secs(30));
    Ok(())
}
