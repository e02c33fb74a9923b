//! Users who can resume. The checker excuses no lost connection of theirs, whatever dies.

use std::time::Duration;

use anyhow::Result;
use driftwood_lab::{Load, Range, Workload};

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
