use std::time::Duration;

use driftwood_protocol::control::{Memory, millis};
use driftwood_protocol::pressure::Queue;

use super::world::*;
use crate::cluster::{Command, TICK};
use crate::view::Drain;

const SOON: Duration = Duration::from_millis(700);

fn evictions(world: &World) -> usize {
    world.sealed.len()
}

#[test]
fn an_executor_with_a_quarter_of_its_time_is_sealed_and_one_with_three_quarters_is_not() {
    let mut world = World::with_programs(4, 4, 20);
    world.node("e1").paused_percent = 25;
    world.pass(secs(60));
    assert_eq!(evictions(&world), 0);
    world.node("e0").paused_percent = 75;
    world.pass(SOON);
    assert_eq!(evictions(&world), 1);
    assert!((0..20).all(|index| world.owner(&format!("p{index}")) != "e0"));
}

#[test]
fn an_executor_that_loses_time_is_sealed_once_only_its_turns_wait_long_and_a_new_leader_knows_that()
{
    let waiting = |longest_wait_ms| Queue { turns: 40, longest_wait_ms };
    for (paused_percent, waited_ms, shortage, do_all_wait, is_evicted) in [
        (35, 11_000, None, false, true),
        (35, 5_000, None, false, false),
        (10, 11_000, None, false, false),
        (35, 11_000, Some(Shortage::Memory), false, false),
        (35, 11_000, None, true, false),
    ] {
        let mut world = World::with_programs(4, 4, 20);
        world.elect();
        for it in world.nodes.values_mut().filter(|_| do_all_wait) {
            it.vitals.queue = waiting(waited_ms);
        }
        let slow = world.node("e0");
        (slow.paused_percent, slow.vitals.queue) = (paused_percent, waiting(waited_ms));
        slow.vitals.pressure.shortage = shortage;
        world.pass(secs(3));
        assert_eq!(evictions(&world), usize::from(is_evicted));
    }
}

#[test]
fn pauses_that_are_far_apart_do_not_add_up_however_long_they_were() {
    let mut world = World::with_programs(4, 4, 20);
    for _ in 0..60 {
        world.node("e0").vitals.paused_ms += 5_000;
        world.pass(secs(1));
    }
    assert_eq!(evictions(&world), 0);
}

#[test]
fn a_slow_executor_keeps_its_programs_unless_they_would_be_better_off() {
    let troubles: [fn(&mut World, &str); 3] = [
        |world, name| world.node(name).paused_percent = 60,
        |world, name| world.node(name).vitals.pressure.shortage = Some(Shortage::Memory),
        |world, name| world.node(name).vitals.memory.used_bytes = 790,
    ];
    for trouble in troubles {
        let mut world = World::with_programs(4, 4, 20);
        for node in world.nodes.values_mut() {
            node.vitals.memory = Memory { capacity_bytes: 1_000, used_bytes: 500 };
            node.vitals.programs = 5;
        }
        ["e1", "e2"].into_iter().for_each(|name| trouble(&mut world, name));
        world.node("e0").paused_percent = 75;
        world.pass(secs(60));
        assert!(world.has_problem("losing CPU time"));
        world.nodes.values_mut().for_each(|node| node.paused_percent = 0);
        world.pass(secs(10));
        assert_eq!(evictions(&world), 0);
    }
}

#[test]
fn a_program_that_uses_up_any_executors_quota_gets_one_evicted_and_no_more() {
    let mut world = World::with_programs(6, 6, 30);
    for _ in 0..120 {
        let host = world.owner("p0");
        world
            .nodes
            .iter_mut()
            .for_each(|(name, it)| it.paused_percent = 75 * u64::from(*name == host));
        world.pass(secs(1));
    }
    assert_eq!(evictions(&world), 1);
}

#[test]
fn a_machine_that_was_slow_is_left_empty_for_twice_as_long_each_time() {
    let mut world = World::with_programs(4, 4, 40);
    for minutes in [10, 20] {
        world.node("e0").paused_percent = 75;
        world.pass(SOON);
        world.boot("e0", "r0");
        world.start(&format!("new-{minutes}")).unwrap();
        world.pass(secs(60 * minutes - 5));
        assert_eq!(world.load("e0"), 0);
        world.pass(secs(60));
        assert!(world.load("e0") > 0);
    }
    assert_eq!(evictions(&world), 2);
}

#[test]
fn while_all_are_starved_a_silent_executor_is_given_long_but_not_for_ever() {
    let mut world = World::with_programs(2, 2, 4);
    world.nodes.values_mut().for_each(|node| node.paused_percent = 80);
    world.pass(secs(1));
    world.node("e0").is_paused = true;
    world.pass(secs(19));
    assert_eq!(evictions(&world), 0);
    world.pass(secs(2));
    assert_eq!(evictions(&world), 1);
}

#[test]
fn a_leader_whose_own_ticks_are_late_does_not_take_a_tenth_of_the_time_for_most_of_it() {
    let mut world = World::with_programs(4, 4, 20);
    for _ in 0..100 {
        world.now += 7 * TICK;
        world.node("e0").vitals.paused_ms += millis(8 * TICK) / 10;
        world.pass(TICK);
    }
    assert_eq!(evictions(&world), 0);
    assert!(!world.has_problem("losing CPU time"));
}

/// Its programs could be given to nobody, so they would go from slow to stopped.
#[test]
fn a_slow_executor_keeps_its_programs_while_the_metadata_store_is_down() {
    let mut world = World::with_programs(4, 4, 20);
    world.is_metadata_down = true;
    world.pass(secs(1));
    world.node("e0").paused_percent = 75;
    world.pass(secs(10));
    assert_eq!((evictions(&world), world.load("e0")), (0, 5));
    world.is_metadata_down = false;
    world.pass(SOON);
    assert_eq!(evictions(&world), 1);
}

#[test]
fn a_machine_that_was_slow_still_takes_programs_that_have_nowhere_else_to_go() {
    for is_drained in [true, false] {
        let mut world = World::with_programs(2, 2, 4);
        world.node("e0").paused_percent = 75;
        world.pass(SOON);
        world.boot("e0", "r0");
        world.pass(secs(5));
        assert_eq!((world.load("e0"), world.cluster.status().problems), (0, Vec::new()));
        if is_drained {
            world.command(Command::Drain("e1".into(), Drain::default())).unwrap();
        } else {
            world.kill(&["e1"]);
        }
        assert_eq!(world.load("e0"), 4);
    }
}

#[test]
fn an_executor_that_has_been_given_programs_for_load_is_still_evicted_when_it_is_slow() {
    let mut world = World::with_programs(4, 4, 40);
    let dear = Vec::from_iter(world.node("e0").running().map(|it| it.program));
    for _ in 0..30 {
        world.measure_loads(|id| if dear.contains(&id) { 95 } else { 10 });
        world.pass(secs(1));
    }
    let taker = ["e1", "e2", "e3"].into_iter().find(|name| world.load(name) > 10).unwrap();
    world.node(taker).paused_percent = 75;
    world.pass(SOON);
    assert_eq!(world.evictions(), [taker]);
}
