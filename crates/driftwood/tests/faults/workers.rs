//! Workers and zygotes that are killed or stopped by themselves, and what a worker cannot do.

use std::fs;

use anyhow::Result;
use driftwood_lab::{Cluster, Load, Workload, tree, wait};
use rustix::process::Signal;

use crate::{cluster, deploy_wasm, signal};

/// The zygote and the worker of a cluster's only program.
fn processes(cluster: &Cluster, program: &str) -> Result<(i32, i32)> {
    let mut found = None;
    wait::until("the program to have a worker", || {
        let Some(owner) = cluster.program(program)?.executor else { return Ok(false) };
        let zygotes = tree::children(cluster.node(&owner)?.pid).into_iter();
        found = zygotes.filter_map(|it| Some((it, *tree::children(it).last()?))).next();
        Ok(found.is_some())
    })?;
    Ok(found.expect("it was waited for"))
}

fn survives(executors: usize, harm: impl Fn(i32, i32) -> Result<()>) -> Result<()> {
    let cluster = cluster().executors(executors).up()?;
    let load = Load::start(&cluster, Workload::light(1))?;
    let name = load.program(0);
    for _ in 0..7 {
        load.wait_until_served()?;
        let (epoch, (zygote, worker)) =
            (cluster.program(&name)?.epoch, processes(&cluster, &name)?);
        harm(zygote, worker)?;
        wait::until("a new incarnation", || Ok(cluster.program(&name)?.epoch > epoch))?;
    }
    load.wait_until_served()?;
    assert_eq!(load.finish()?.reconnects, 0);
    Ok(())
}

#[test]
fn a_program_outlives_its_worker_however_often_that_is_killed() -> Result<()> {
    survives(2, |_, worker| signal(worker, Signal::KILL))
}

#[test]
fn a_program_that_keeps_losing_its_worker_shows_in_the_status() -> Result<()> {
    let cluster = cluster().executors(1).up()?;
    // It makes no host call, so it is never checkpointed.
    let spin = r#"(module (memory (export "memory") 1) (func (export "_start") (loop (br 0))))"#;
    deploy_wasm(&cluster, "spin", &wat::parse_str(spin)?, "")?;
    cluster.start("spin", "a", &[])?;
    for epoch in 1..=3 {
        signal(processes(&cluster, "a")?.1, Signal::ABORT)?;
        wait::until("a new incarnation", || Ok(cluster.program("a")?.epoch > epoch))?;
    }
    let status = String::from_utf8(cluster.command().arg("status").output()?.stdout)?;
    assert!(status.contains("a keeps losing its worker") && status.contains("crashed"), "{status}");
    Ok(())
}

#[test]
fn a_stopped_worker_is_replaced_though_its_executors_heartbeat_is_healthy() -> Result<()> {
    survives(2, |_, worker| signal(worker, Signal::STOP))
}

#[test]
fn the_only_executor_replaces_a_zygote_that_is_killed() -> Result<()> {
    survives(1, |zygote, _| signal(zygote, Signal::KILL))
}

#[test]
fn the_only_executor_replaces_a_zygote_that_is_stopped() -> Result<()> {
    survives(1, |zygote, worker| signal(zygote, Signal::STOP).and(signal(worker, Signal::KILL)))
}

#[test]
fn a_worker_is_confined_has_no_credentials_and_dies_with_its_executor() -> Result<()> {
    let cluster = cluster().executors(1).tls(true).set("AWS_SECRET_ACCESS_KEY", "hush").up()?;
    let load = Load::start(&cluster, Workload::light(1))?;
    load.wait_until_served()?;
    let (zygote, worker) = processes(&cluster, &load.program(0))?;

    let status = fs::read_to_string(format!("/proc/{worker}/status"))?;
    assert!(status.contains("Seccomp:\t2") && status.contains("NoNewPrivs:\t1"), "{status}");
    let oom_score = |pid| -> Result<i32> {
        Ok(fs::read_to_string(format!("/proc/{pid}/oom_score_adj"))?.trim().parse()?)
    };
    assert!(oom_score(worker)? > oom_score(zygote)?, "the kernel would not kill it first");
    let file_limit = |pid| -> Result<Option<u64>> {
        let limits = fs::read_to_string(format!("/proc/{pid}/limits"))?;
        let line = limits.lines().find_map(|line| line.strip_prefix("Max open files"));
        Ok(line.and_then(|line| line.split_whitespace().next()?.parse().ok()))
    };
    assert!(file_limit(worker)? >= file_limit(zygote)?, "its neighbours could use its limit up");
    // The worker is its copy, and only root may look inside that.
    assert!(fs::read(format!("/proc/{zygote}/environ"))?.is_empty());
    let files = fs::read_dir(format!("/proc/{zygote}/fd"))?.flatten();
    let files: Vec<_> = files.filter_map(|file| fs::read_link(file.path()).ok()).collect();
    let sockets = files.iter().filter(|it| it.to_string_lossy().starts_with("socket:"));
    assert_eq!(sockets.count(), 1, "{files:?}");

    signal(cluster.node("executor-0")?.pid, Signal::KILL)?;
    let has_ended = |pid| {
        fs::read_to_string(format!("/proc/{pid}/stat")).map_or(true, |stat| stat.contains(") Z "))
    };
    wait::until("the zygote and the worker to end", || Ok(has_ended(zygote) && has_ended(worker)))?;
    cluster.restart("executor-0")?;
    load.finish().map(drop)
}

#[test]
fn the_systemd_unit_leaves_workers_to_their_executor() {
    let unit = include_str!("../../../../deploy/driftwood@.service");
    for setting in ["KillMode=mixed", "OOMPolicy=continue", "TasksMax=infinity"] {
        assert!(unit.lines().any(|line| line == setting), "{setting}");
    }
}

mod as_shipped {
    use super::*;

    /// Recurses, and then computes for hours on the way back, where Wasmtime never checks the time.
    #[test]
    fn a_guest_that_cannot_be_interrupted_holds_up_no_neighbour_and_can_be_stopped() -> Result<()> {
        let roots = "f64.sqrt ".repeat(40_000);
        let module = wat::parse_str(format!(
            r#"(module (memory (export "memory") 1)
            (func $down (param i32)
                (if (local.get 0) (then (call $down (i32.sub (local.get 0) (i32.const 1)))))
                i32.const 0 i32.const 0 f64.load {roots} f64.store)
            (func (export "_start")
                (f64.store (i32.const 0) (f64.const 3))
                (loop $again (call $down (i32.const 50_000)) (br $again))))"#
        ))?;
        let cluster = cluster().as_shipped().executors(1).up()?;
        deploy_wasm(&cluster, "stuck", &module, "")?;
        let names = ["a", "b", "c"];
        names.iter().try_for_each(|name| cluster.start("stuck", name, &[]).map(drop))?;

        let load = Load::start(&cluster, Workload::light(2))?;
        load.wait_until("a few turns", |counts| counts.turns >= 4)?;
        for name in names {
            cluster.cli(&["stop", name])?;
            assert_eq!(cluster.program(name)?.state, "exited");
        }
        load.finish().map(drop)
    }
}
