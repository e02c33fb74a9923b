//! Nothing leaves before its cause is durable.

use std::time::Instant;

use anyhow::Result;
use driftwood_lab::{Load, Role, Workload};

use crate::cluster;

#[test]
fn with_the_journal_blocked_nothing_caused_by_new_input_gets_out() -> Result<()> {
    let cluster = cluster().as_shipped().replicated(true).up()?;
    let load = Load::start(&cluster, Workload::light(4))?;
    load.wait_until("a few turns", |counts| counts.turns >= 4)?;

    // One copy is no quorum.
    let frozen = &cluster.names(Role::Journal)?[1..];
    frozen.iter().try_for_each(|node| cluster.pause(node))?;
    let (blocked, pongs) = (Instant::now(), load.counts().pongs);
    // Users ping every five seconds. All the while, they send notes and the model streams.
    load.wait_until("pings to be answered", |counts| counts.pongs > pongs + 4)?;
    assert_eq!(load.served_since(blocked), 0, "output got out ahead of the journal");

    frozen.iter().try_for_each(|node| cluster.resume(node))?;
    load.wait_until_served()?;
    load.finish().map(drop)
}
