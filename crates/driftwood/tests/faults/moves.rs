//! Planned moves in the middle of a stream.

use anyhow::Result;
use driftwood_lab::{Load, Role, Workload, wait};

use crate::cluster;

mod long {
    use super::*;

    #[test]
    fn a_program_moved_back_and_forth_200_times_misses_no_event() -> Result<()> {
        let cluster = cluster().up()?;
        let load = Load::start(&cluster, Workload::light(1))?;
        let program = load.program(0);
        load.wait_until_served()?;
        let before = cluster.program(&program)?;
        let mut executors = cluster.names(Role::Executor)?;
        executors.sort_by_key(|name| Some(name) == before.executor.as_ref());

        for destination in executors.iter().cycle().take(200) {
            cluster.migrate(&program, Some(destination))?;
            assert_eq!(cluster.executor_of(&program)?, *destination);
            load.wait_until_served()?;
        }
        assert!(cluster.program(&program)?.epoch >= before.epoch + 200);
        load.finish().map(drop)
    }
}

mod as_shipped {
    use super::*;

    #[test]
    fn killing_a_drained_executor_moves_nobody() -> Result<()> {
        let cluster = cluster().as_shipped().executors(3).up()?;
        let load = Load::start(&cluster, Workload::light(6))?;
        load.wait_until_served()?;
        let executor = cluster.executor_of(&load.program(0))?;
        cluster.drain(&executor)?;
        let drained = cluster.ps()?;
        assert!(drained.iter().all(|program| program.executor.as_ref() != Some(&executor)));

        cluster.kill(&executor)?;
        load.wait_until_served()?;
        for (before, after) in drained.iter().zip(cluster.ps()?) {
            assert_eq!((&before.name, before.epoch), (&after.name, after.epoch));
        }
        load.finish().map(drop)
    }

    #[test]
    fn an_executor_that_is_told_to_end_hands_its_programs_over_first() -> Result<()> {
        let cluster = cluster().as_shipped().up()?;
        let load = Load::start(&cluster, Workload::light(6))?;
        load.wait_until_served()?;
        let executor = cluster.executor_of(&load.program(0))?;
        cluster.terminate(&executor)?;

        load.wait_until_served()?;
        let events: Vec<serde_json::Value> =
            serde_json::from_str(&cluster.cli(&["events", "--json"])?)?;
        let failovers = events.iter().filter(|event| event["subject"] == executor);
        let failed_over: u64 =
            failovers.filter_map(|event| event["failover"]["programs"].as_u64()).sum();
        assert_eq!(failed_over, 0);
        assert_ne!(cluster.executor_of(&load.program(0))?, executor);
        load.finish().map(drop)
    }

    #[test]
    fn an_executor_that_comes_back_empty_is_given_its_share() -> Result<()> {
        let cluster = cluster().as_shipped().up()?;
        cluster.terminate("executor-0")?;
        let load = Load::start(&cluster, Workload { events_per_s: 20.0, ..Workload::light(6) })?;
        cluster.restart("executor-0")?;
        wait::until("half of the programs to have moved", || {
            let owners = cluster.ps()?.into_iter().filter_map(|program| program.executor);
            Ok(owners.filter(|owner| owner == "executor-0").count() == 3)
        })?;
        load.wait_until_served()?;
        load.finish().map(drop)
    }
}
