//! Users who can resume. The checker excuses no lost connection of theirs, whatever dies.

use std::time::Duration;

use anyhow::Result;
use driftwood_lab::{Load, Range, Workload, wait};

use crate::cluster;

#[test]
fn resuming_users_keep_their_connections_as_sockets_anchors_and_executors_are_lost() -> Result<()> {
    let cluster = cluster().outside_tls(true).up()?;
    let workload = Workload { socket_life_ms: Some(Range(0, 1_000)), ..Workload::light(6) };
    let load = Load::start(&cluster, workload)?;
    load.wait_until("a few turns", |counts| counts.turns >= 6)?;
    for anchor in ["anchor-0", "anchor-1"] {
        let victims = [anchor, "executor-0"];
        load.expect_death_of(anchor, Duration::ZERO);
        cluster.kill_all(&victims)?;
        load.wait_until_served()?;
        victims.iter().try_for_each(|victim| cluster.restart(victim))?;
    }
    let counts = load.finish()?;
    assert_eq!((counts.reconnects, counts.guest_errors), (0, 0));
    Ok(())
}

#[test]
fn no_turn_breaks_when_anchors_are_drained_or_killed_if_the_model_resumes_too() -> Result<()> {
    let cluster = cluster().up()?;
    let (socket_life_ms, light) = (Some(Range(500, 5_000)), Workload::light(4));
    let workload = Workload { socket_life_ms, model_resumes: true, model_cut_share: 0.5, ..light };
    let load = Load::start(&cluster, workload)?;
    load.wait_until("an answer to be resumed", |counts| counts.resumed_answers > 0)?;
    load.expect_death_of("anchor-0", wait::TIMEOUT);
    cluster.drain("anchor-0")?;
    load.wait_until_served()?;
    cluster.undrain("anchor-0")?;
    load.expect_death_of("anchor-1", wait::TIMEOUT);
    cluster.kill_all(&["anchor-1", "executor-0"])?;
    load.wait_until_served()?;
    assert_eq!(load.finish()?.unbroken_share(), Some(1.0));
    Ok(())
}
