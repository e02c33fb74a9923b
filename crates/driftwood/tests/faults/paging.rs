//! Programs that run before all of their pages have arrived.

use std::os::unix::fs::FileExt;
use std::{fs, thread};

use anyhow::{Result, ensure};
use driftwood_lab::{Damage, Load, Range, Role, Workload, wait};

use crate::{cluster, idle, inspect};

#[test]
fn a_live_program_that_needs_a_bad_page_is_restored_again_and_its_heap_is_whole() -> Result<()> {
    let cluster = cluster().executors(1).set("DRIFTWOOD_CHECKPOINT_AFTER_MS", "500");
    let cluster = cluster.set("DRIFTWOOD_SLEEP_AFTER_MS", "1000").up()?;
    let load = Load::start(&cluster, Workload { heap_mb: Range(32, 32), ..idle(1) })?;
    let name = load.program(0);
    let is_asleep = || Ok(cluster.program(&name)?.state == "sleeping");
    wait::until("it to sleep", is_asleep)?;
    let large_layers = || -> Result<Vec<_>> {
        let (it, store) = (inspect(&cluster, &name)?, cluster.dir().join("embedded/store"));
        let large = it.history.latest.checkpoint.layers.iter().filter(|it| it.bytes > 4 << 20);
        Ok(large.map(|layer| store.join(layer.key(it.program.id))).collect())
    };
    wait::until("its heap to be stored", || Ok(!large_layers()?.is_empty()))?;

    let executors = cluster.names(Role::Executor)?;
    cluster.kill_all(&executors)?;
    cluster.wipe(&executors[0])?;
    cluster.expect_damage(Damage::Store);
    // They stay open, since a new checkpoint may replace them before the bit is flipped back.
    let open = |path| fs::File::options().read(true).write(true).open(path);
    let files = large_layers()?.into_iter().map(open).collect::<Result<Vec<_>, _>>()?;
    let flip_a_bit = || {
        files.iter().try_for_each(|file| {
            let (middle, mut byte) = (file.metadata()?.len() / 2, [0]);
            file.read_exact_at(&mut byte, middle)?;
            file.write_all_at(&[byte[0] ^ 1], middle)
        })
    };
    flip_a_bit()?;
    cluster.restart(&executors[0])?;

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
        flip_a_bit()?;
        finished.join().expect("no panic").and(waited)
    })
}
