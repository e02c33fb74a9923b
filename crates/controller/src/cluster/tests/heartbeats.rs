use driftwood_protocol::Position;
use driftwood_protocol::control::{Report, Secret};
use driftwood_protocol::heartbeat::{Heartbeat, LogProgress};

use super::world::*;
use crate::cluster::{Input, TICK};

fn heartbeat(world: &World, name: &str, serial: u64) -> Heartbeat {
    let node = &world.nodes[name];
    let key = &node.heartbeat_path.as_ref().unwrap().key;
    Heartbeat::sign(key, node.hello.boot, serial, node.vitals.log_progress())
}

/// Whether `e0` outlives a second in which nothing but these arrives from it.
fn lives_on(heartbeat: impl Fn(&World, u64) -> Heartbeat) -> bool {
    let mut world = World::with_programs(3, 3, 3);
    world.node("e0").is_paused = true;
    for serial in 0..20 {
        world.input(Input::Heartbeat(heartbeat(&world, serial), ms(0)));
        world.pass(TICK);
    }
    world.evictions().is_empty()
}

#[test]
fn only_fresh_heartbeats_under_its_own_key_keep_an_executor_alive() {
    assert!(lives_on(|world, serial| heartbeat(world, "e0", serial)));
    assert!(!lives_on(|world, _| heartbeat(world, "e0", 1)));

    let signed_with = |key: &Secret, world: &World, serial| {
        Heartbeat::sign(key, world.nodes["e0"].hello.boot, serial, LogProgress::default())
    };
    assert!(!lives_on(|world, serial| signed_with(&Secret::default(), world, serial)));
    assert!(!lives_on(|world, serial| {
        signed_with(&world.nodes["e1"].heartbeat_path.as_ref().unwrap().key, world, serial)
    }));
}

fn are_arriving(world: &World) -> bool {
    world.nodes["e0"].heartbeat_path.as_ref().unwrap().are_arriving
}

#[test]
fn an_executor_is_told_whether_its_heartbeats_arrive() {
    let mut world = World::new(1, 1);
    assert!(!are_arriving(&world));
    world.input(Input::Heartbeat(heartbeat(&world, "e0", 1), ms(0)));
    world.pass(TICK);
    assert!(are_arriving(&world));

    let backlog = vec![Report::Vitals(world.node("e0").vitals.clone()); 10];
    backlog.into_iter().for_each(|vitals| world.report("e0", vitals));
    assert!(are_arriving(&world), "a leader that is behind must not ask for more vitals");
    world.input(Input::Heartbeat(heartbeat(&world, "e0", 2), ms(0)));
    world.pass(TICK);
    assert!(are_arriving(&world));
    world.pass(TICK);
    assert!(!are_arriving(&world));
}

#[test]
fn a_heartbeat_for_one_leader_cannot_be_replayed_to_the_next() {
    let mut world = World::new(1, 1);
    let recorded = heartbeat(&world, "e0", 1);
    world.elect();
    world.input(Input::Heartbeat(recorded, ms(0)));
    world.pass(TICK);
    assert!(!are_arriving(&world));
}

#[test]
fn vitals_that_a_heartbeat_has_overtaken_do_not_take_the_log_back() {
    let mut world = World::new(1, 1);
    let (boot, mut late) = (world.node("e0").hello.boot, world.node("e0").vitals.clone());
    late.stalled_ms = 9_000;
    world.node("e0").vitals.durable = Position(1_000);
    world.input(Input::Heartbeat(heartbeat(&world, "e0", 1), ms(0)));
    world.report("e0", Report::Vitals(late));
    let known = world.cluster.fleet.executors()[&boot].vitals.log_progress();
    assert_eq!(known, LogProgress { durable: Position(1_000), ..LogProgress::default() });
}
