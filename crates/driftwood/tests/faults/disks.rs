//! Disks that are full, and stored bytes that have changed.

use anyhow::Result;
use driftwood_lab::{Cluster, Damage, Load, Role, Workload, corrupt, wait};
use driftwood_protocol::History;

use crate::{cluster, inspect, write_heavy};

fn history(cluster: &Cluster, program: &str) -> Result<History> {
    Ok(inspect(cluster, program)?.history)
}

mod replicated {
    use super::*;

    #[test]
    fn a_full_or_corrupt_disk_on_any_one_node_loses_nothing() -> Result<()> {
        let cluster = cluster().replicated(true).up()?;
        let load = Load::start(&cluster, Workload::light(3))?;
        let roles = [
            Role::Executor,
            Role::Anchor,
            Role::Controller,
            Role::Journal,
            Role::Metadata,
            Role::Store,
        ];
        let nodes = roles.iter().map(|role| Ok(cluster.names(*role)?.remove(0)));
        let nodes = nodes.collect::<Result<Vec<_>>>()?;
        nodes.iter().try_for_each(|node| cluster.fill_disk(node))?;
        cluster.drain("executor-1")?;
        cluster.undrain("executor-1")?;
        load.wait_until_served()?;
        nodes.iter().try_for_each(|node| cluster.free_disk(node))?;

        // The journal and store nodes that were full are needed from here on.
        let corrupted = ["journal-1", "store-1", "executor-0", "executor-1"];
        cluster.kill_all(&corrupted)?;
        for node in corrupted {
            assert!(cluster.corrupt(node)? > 0);
        }
        corrupted.iter().try_for_each(|node| cluster.restart_or_replace(node))?;
        load.wait_until_served()?;
        load.finish().map(drop)
    }
}

#[test]
fn a_program_whose_newest_layer_is_corrupt_goes_on_from_the_checkpoint_before() -> Result<()> {
    fail_over_to_a_corrupt_layer(Damage::StateOf)
}

#[test]
#[should_panic = "no fault explains why a replay of lab-0 was revoked"]
fn the_lab_fails_on_a_revoked_replay_that_it_did_not_cause_though_the_next_try_succeeds() {
    fail_over_to_a_corrupt_layer(|_| Damage::StateOf("another".into())).unwrap();
}

/// `admitted` is what the lab is told was done to the program of that name.
fn fail_over_to_a_corrupt_layer(admitted: fn(String) -> Damage) -> Result<()> {
    let cluster = cluster().up()?;
    let load = Load::start(&cluster, write_heavy())?;
    let program = load.program(0);
    let executors = cluster.names(Role::Executor)?;
    wait::until("two checkpoints", || {
        let fallback = history(&cluster, &program)?.fallback;
        Ok(fallback.is_some_and(|fallback| !fallback.checkpoint.layers.is_empty()))
    })?;
    cluster.kill(&cluster.halt_a_failover(&program)?)?;

    let layers = history(&cluster, &program)?.latest.checkpoint.layers;
    let key = layers.last().expect("there is a checkpoint").key(driftwood_protocol::ProgramId(1));
    cluster.expect_damage(admitted(program));
    assert_eq!(corrupt(&cluster.dir().join("embedded/store").join(key))?, 1);
    for executor in &executors {
        cluster.wipe(executor)?;
        cluster.restart(executor)?;
    }
    load.wait_until_served()?;
    load.finish().map(drop)
}
