//! Programs that run before all of their pages have arrived.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::FileExt;
use std::thread;

use anyhow::{Context, Result, ensure};
use driftwood_lab::{Cluster, Damage, Load, Range, Role, Workload, wait};

use crate::{cluster, deploy_wasm, idle, inspect};

/// Once the program's heap is stored, its only executor loses its disk, and the store a bit of each large layer.
/// Those stay open, since a new checkpoint may replace them before the bit is flipped back.
fn restart_with_a_bad_page(cluster: &Cluster, name: &str) -> Result<Vec<File>> {
    let large_layers = || -> Result<Vec<_>> {
        let (it, store) = (inspect(cluster, name)?, cluster.dir().join("embedded/store"));
        let large = it.history.latest.checkpoint.layers.iter().filter(|it| it.bytes > 4 << 20);
        Ok(large.map(|layer| store.join(layer.key(it.program.id))).collect())
    };
    wait::until("its heap to be stored", || Ok(!large_layers()?.is_empty()))?;

    let executors = cluster.names(Role::Executor)?;
    cluster.kill_all(&executors)?;
    cluster.wipe(&executors[0])?;
    cluster.expect_damage(Damage::Store);
    let open = |path| File::options().read(true).write(true).open(path);
    let files = large_layers()?.into_iter().map(open).collect::<Result<Vec<_>, _>>()?;
    flip_a_bit(&files)?;
    cluster.restart(&executors[0])?;
    Ok(files)
}

fn flip_a_bit(files: &[File]) -> io::Result<()> {
    files.iter().try_for_each(|file| {
        let (middle, mut byte) = (file.metadata()?.len() / 2, [0]);
        file.read_exact_at(&mut byte, middle)?;
        file.write_all_at(&[byte[0] ^ 1], middle)
    })
}

#[test]
fn a_live_program_that_needs_a_bad_page_is_restored_again_and_its_heap_is_whole() -> Result<()> {
    let cluster = cluster().executors(1).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "500");
    let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "3600000").up()?;
    deploy_wasm(&cluster, "noise", &wat::parse_str(include_str!("noise.wat"))?, "")?;
    let program = cluster.start("noise", "a", &[])?;
    let layers = restart_with_a_bad_page(&cluster, "a")?;

    // Only a live program is given a user, and only a user has this one read its heap.
    let url = program.urls["anchor-0"].split_once("://").and_then(|(_, it)| it.split_once('/'));
    let (address, path) = url.context("it has a host and a path")?;
    let mut user = TcpStream::connect(address)?;
    user.set_read_timeout(Some(wait::TIMEOUT))?;
    user.write_all(format!("GET /{path}/ HTTP/1.1\r\nHost: x\r\n\r\n").as_bytes())?;
    wait::until("it to be given up for that page", || {
        Ok(cluster.cli(&["events"])?.contains("a page of its memory could not be fetched"))
    })?;
    flip_a_bit(&layers)?;
    let mut status = [0; 12];
    user.read_exact(&mut status)?;
    println!("{}", cluster.cli(&["events"])?);
    assert_eq!(String::from_utf8_lossy(&status), "HTTP/1.1 200");
    Ok(())
}

#[test]
fn a_sleeper_with_a_bad_page_wakes_with_a_whole_heap_whoever_finds_the_damage() -> Result<()> {
    let cluster = cluster().executors(1).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "500");
    let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "1000").up()?;
    let load = Load::start(&cluster, Workload { heap_mb: Range(32, 32), ..idle(1) })?;
    let name = load.program(0);
    let is_asleep = || Ok(cluster.program(&name)?.state == "sleeping");
    wait::until("it to sleep", is_asleep)?;
    let layers = restart_with_a_bad_page(&cluster, &name)?;

    thread::scope(|scope| {
        // This has the program read all of its heap.
        let finished = scope.spawn(|| load.finish());
        let waited = wait::until("it to be given up for that page", || {
            let program = cluster.program(&name)?;
            ensure!(!["failed", "diverged"].contains(&&*program.state), "it is {}", program.state);
            // If the damage is found before it runs, it goes on from its fallback, or waits if that has
            // the same layer.
            let is_given_up = program.epoch == 2 && program.executor.is_none();
            Ok(program.epoch > 2 || is_given_up || finished.is_finished())
        });
        flip_a_bit(&layers)?;
        finished.join().expect("no panic").and(waited)
    })
}
