//! A victim goes to the standby that will have it live soonest.

use std::collections::BTreeSet;

use driftwood_protocol::control::{Order, Report};

use super::world::*;
use crate::cluster::TICK;

/// With `p0` on `e0`, and its standbys on `e1` and `e2`.
fn one_program(executors: usize) -> World {
    let mut world = World::with_programs(executors, executors, 1);
    world.checkpoint("p0", &[1]);
    assert_eq!(
        (world.owner("p0"), world.inspect("p0").standbys),
        ("e0".into(), vec!["e1".into(), "e2".into()])
    );
    world
}

#[test]
fn of_two_standbys_that_lose_time_the_one_that_loses_far_less_inherits() {
    for (percents, heir) in [([32, 13], "e2"), ([25, 13], "e2"), ([17, 13], "e1"), ([13, 32], "e1")]
    {
        let mut world = one_program(4);
        [world.node("e1").paused_percent, world.node("e2").paused_percent] = percents;
        world.pass(secs(15));
        world.kill(&["e0"]);
        assert_eq!(world.owner("p0"), heir, "with {percents:?}");
    }
}

#[test]
fn one_of_two_standbys_that_stay_slow_is_replaced_and_a_lone_slow_one_is_not() {
    let kept = |slow: &[&str], seconds| {
        let mut world = one_program(5);
        slow.iter().for_each(|name| world.node(name).paused_percent = 32);
        world.pass(secs(seconds));
        world.nodes.values_mut().for_each(|it| it.paused_percent = 0);
        world.pass(secs(120));
        let appointments: usize = world.nodes.values().map(|it| it.appointments).sum();
        let standbys = BTreeSet::from_iter(world.inspect("p0").standbys);
        (["e1", "e2"].iter().filter(|it| standbys.contains(**it)).count(), appointments)
    };
    assert_eq!(kept(&["e1", "e2"], 600), (1, 3));
    assert_eq!(kept(&["e1", "e2"], 20), (2, 2));
    assert_eq!(kept(&["e1"], 600), (2, 2));
    assert_eq!(kept(&["e1", "e2", "e3", "e4"], 600), (2, 2));
}

#[test]
fn a_victim_in_the_middle_of_a_move_goes_to_its_standby_unless_the_move_has_caught_up() {
    for (rounds, heir) in [(0, "e1"), (1, "e1"), (2, "e3")] {
        let mut world = one_program(4);
        world.node("e3").never_finishes_replicas = true;
        world.ask(migrate("p0", "e3"));
        for _ in 0..rounds {
            world.pass(TICK);
            world.report("e3", Report::Prepared(world.incarnation("p0"), Ok(())));
        }
        world.is_journal_down = true;
        world.kill(&["e0"]);
        let has_begun = world.node("e1").received.iter().any(|it| matches!(it, Order::Prepare(..)));
        world.is_journal_down = false;
        world.run_until_idle();
        assert_eq!((&*world.owner("p0"), has_begun), (heir, heir == "e1"));
    }
}
