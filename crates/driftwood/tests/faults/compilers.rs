//! Modules that are made to break the compiler, or to keep it busy.

use std::fs;

use anyhow::Result;
use driftwood_lab::{Cluster, Role, tree, wait};
use rustix::process::Signal;

use crate::{cluster, deploy_wasm, signal};

const TINY: &str = r#"(module (memory (export "memory") 1) (func (export "_start")))"#;

/// One function with so many calls, each of which is a place where its stack may be saved.
fn many_calls(calls: usize) -> Result<Vec<u8>> {
    let calls = "(drop (call $random (i32.const 0) (i32.const 1)))".repeat(calls);
    Ok(wat::parse_str(format!(
        r#"(module
            (import "wasi_snapshot_preview1" "random_get" (func $random (param i32 i32) (result i32)))
            (memory (export "memory") 1)
            (func (export "_start") {calls}))"#
    ))?)
}

/// A component whose one type is an instance that declares an instance, and so on.
fn deeply_nested() -> Vec<u8> {
    let types = [&b"\x01"[..], &b"\x42\x01\x01".repeat(200_000), b"\x42\x00"].concat();
    let digit = |shift: u32| u8::try_from(types.len() >> shift & 0x7F).expect("it has 7 bits");
    let length = [digit(0) | 0x80, digit(7) | 0x80, digit(14)];
    [&b"\0asm\x0d\0\x01\0\x07"[..], &length, &types].concat()
}

fn controller(cluster: &Cluster) -> Result<i32> {
    Ok(cluster.node(&cluster.names(Role::Controller)?[0])?.pid)
}

fn refusal(cluster: &Cluster, wasm: &[u8]) -> String {
    format!("{:#}", deploy_wasm(cluster, "hostile", wasm, "").expect_err("it was deployed"))
}

/// Stops one of `parent`'s compilers once that has confined itself.
fn stop_compiler(parent: i32) -> Result<i32> {
    let read = |pid, file| fs::read_to_string(format!("/proc/{pid}/{file}")).unwrap_or_default();
    let mut stopped = None;
    wait::until("a confined compiler to stop", || {
        let mut children = tree::children(parent).into_iter();
        stopped = children.find(|&pid| {
            read(pid, "status").contains("Seccomp:\t2")
                && signal(pid, Signal::STOP).is_ok()
                && read(pid, "stat").contains(") T ")
        });
        Ok(stopped.is_some())
    })?;
    Ok(stopped.expect("it was waited for"))
}

#[test]
fn an_upload_with_an_absurd_path_is_refused() -> Result<()> {
    let cluster = cluster().executors(1).up()?;
    let files = [("a/".repeat(100_000) + "file", "x".into())].into();
    let section = driftwood_protocol::overlay::project_section(&files);
    let error = refusal(&cluster, &[wat::parse_str(TINY)?, section].concat());
    assert!(error.contains("the path `a/a/") && error.len() < 2_000, "{error:.300}");
    Ok(())
}

#[test]
fn a_module_that_exhausts_the_compilers_stack_or_memory_is_refused_and_the_controller_lives()
-> Result<()> {
    let cluster = cluster().executors(1).set("DRIFTWOOD_COMPILE_MEMORY_MIB", "128").up()?;
    let error = refusal(&cluster, &deeply_nested());
    assert!(error.contains("the compiler overflowed its stack"), "{error}");
    let error = refusal(&cluster, &many_calls(50_000)?);
    assert!(error.contains("MiB of memory") && error.contains("--compile-memory-mib"), "{error}");
    deploy_wasm(&cluster, "tiny", &wat::parse_str(TINY)?, "")
}

#[test]
fn a_module_that_keeps_the_compiler_busy_holds_up_no_other_and_runs_out_of_time() -> Result<()> {
    let cluster = cluster().executors(1).set("DRIFTWOOD_COMPILE_CPU_S", "2").up()?;
    let (slow, tiny) = (many_calls(10_000)?, wat::parse_str(TINY)?);
    std::thread::scope(|scope| {
        let refused = scope.spawn(|| refusal(&cluster, &slow));
        let compiler = stop_compiler(controller(&cluster)?)?;
        let deployed = deploy_wasm(&cluster, "tiny", &tiny, "");
        signal(compiler, Signal::CONT)?;
        let error = refused.join().expect("it was refused");
        assert!(error.contains("s of CPU time") && error.contains("--compile-cpu-s"), "{error}");
        deployed
    })
}
