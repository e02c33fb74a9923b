//! An anchor's death is loud and local. A short pause is not a death.

use std::time::{Duration, Instant};

use anyhow::Result;
use driftwood_lab::{Load, Workload, wait};

use crate::cluster;

/// The checker refuses a normal close on either side, and any close on the other anchor.
#[test]
fn a_dead_anchors_users_and_guests_see_errors_and_the_conversations_go_on() -> Result<()> {
    let cluster = cluster().up()?;
    let load = Load::start(&cluster, Workload::light(6))?;
    load.wait_until("a few turns", |counts| counts.turns >= 6)?;

    load.expect_death_of("anchor-0", Duration::ZERO);
    cluster.kill("anchor-0")?;
    load.wait_until("half of the users to be back, and their guests to know", |counts| {
        counts.reconnects == 3 && counts.guest_errors == 3
    })?;
    load.wait_until_served()?;

    // With the other one dead too, everything has to go through the restarted anchor.
    cluster.restart("anchor-0")?;
    load.expect_death_of("anchor-1", Duration::ZERO);
    cluster.kill("anchor-1")?;
    load.wait_until("every user to be back", |counts| {
        counts.reconnects == 9 && counts.guest_errors == 9
    })?;
    let events = load.counts().events;
    load.wait_until("whole answers", |counts| counts.events > events + 2000)?;
    load.finish().map(drop)
}

mod as_shipped {
    use super::*;

    #[test]
    fn an_anchor_that_is_only_paused_closes_nothing() -> Result<()> {
        let cluster = cluster().as_shipped().up()?;
        let load = Load::start(&cluster, Workload::light(4))?;
        load.wait_until_served()?;
        cluster.pause("anchor-0")?;
        // Longer than the silence for which an executor would be evicted.
        wait::sleep_until(Instant::now() + Duration::from_secs(3))?;
        cluster.resume("anchor-0")?;
        load.wait_until_served()?;
        let counts = load.finish()?;
        assert_eq!((counts.reconnects, counts.guest_errors, counts.failed_turns), (0, 0, 0));
        Ok(())
    }
}
