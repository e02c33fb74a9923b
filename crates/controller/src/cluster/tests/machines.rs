use driftwood_protocol::control::{Memory, Report};
use driftwood_protocol::machine::Machine;
use driftwood_protocol::usage::Share;

use super::anchors::{cut_link, inquiry};
use super::node::Node;
use super::world::*;
use crate::cluster::Command;
use crate::view::{Drain, NodeState, ProgramState, RefusalKind};

const MIB: u64 = 1 << 20;

fn join(world: &mut World, name: &str, rack: &str, machine: Machine) {
    let boot = driftwood_protocol::Boot(5_000 + world.nodes.len() as u64);
    let mut node = Node::new(name, rack, boot);
    node.hello.machine = machine;
    world.nodes.insert(name.into(), node);
    world.connect(name);
    pass(world, 1);
}

fn costing(cost_micros: u64) -> Machine {
    Machine { cost_micros, ..Machine::default() }
}

/// Executors have 1,000 MiB, and programs 50.
fn pass(world: &mut World, seconds: u64) {
    for _ in 0..seconds {
        for node in world.nodes.values_mut() {
            node.vitals.programs = node.running().count();
            let used_bytes = node.vitals.programs as u64 * 50 * MIB;
            node.vitals.memory = Memory { capacity_bytes: 1_000 * MIB, used_bytes };
        }
        world.pass(secs(1));
    }
}

fn start_all(world: &mut World, range: std::ops::Range<usize>) {
    for index in range {
        world.start(&format!("p{index}")).unwrap();
        pass(world, 1);
    }
}

fn epochs(world: &World, count: usize) -> u64 {
    (0..count).map(|it| world.incarnation(&format!("p{it}")).epoch.0).sum()
}

#[test]
fn a_cordoned_executor_keeps_its_programs_and_gets_only_those_with_nowhere_else_to_go() {
    let mut world = World::with_programs(3, 3, 6);
    world.command(Command::Cordon("e0".into())).unwrap();
    world.elect();
    start_all(&mut world, 6..12);
    world.command(Command::Drain("e1".into(), Drain::default())).unwrap();
    pass(&mut world, 120);
    assert_eq!([world.load("e0"), world.load("e2")], [2, 10]);

    world.kill(&["e2"]);
    pass(&mut world, 5);
    assert_eq!((world.load("e0"), world.state("p11")), (12, ProgramState::Running));
    assert!(world.start("new").unwrap_err().error.contains("e0 is cordoned"));
    world.command(Command::Uncordon("e0".into())).unwrap();
    world.start("new").unwrap();
    assert_eq!(world.command(Command::Cordon("x".into())).unwrap_err().kind, RefusalKind::NotFound);
}

#[test]
fn programs_go_to_cheap_executors_as_far_as_there_is_room_and_then_stay() {
    let mut world = World::new(0, 1);
    join(&mut world, "e-dear", "r0", costing(900_000));
    world.deploy("one");
    start_all(&mut world, 0..20 - 5);
    join(&mut world, "e-similar", "r1", costing(850_000));
    pass(&mut world, 120);
    assert_eq!(world.load("e-dear"), 15);
    start_all(&mut world, 15..20);
    assert_eq!(world.load("e-similar"), 5);

    join(&mut world, "e-cheap", "r2", costing(300_000));
    pass(&mut world, 120);
    let loads = |world: &World| ["e-dear", "e-similar", "e-cheap"].map(|it| world.load(it));
    let moved = epochs(&world, 20);
    pass(&mut world, 700);
    assert_eq!((loads(&world), moved, epochs(&world, 20)), ([1, 5, 14], 34, 34));

    join(&mut world, "e-cheap-too", "r0", costing(300_000));
    pass(&mut world, 200);
    assert_eq!((loads(&world), world.load("e-cheap-too")), ([0, 0, 10], 10));
}

#[test]
fn only_an_ephemeral_executor_is_forgotten_and_only_once_its_programs_have_failed_over() {
    let mut world = World::with_programs(3, 3, 0);
    join(&mut world, "e-spot", "r0", Machine { is_ephemeral: true, ..Machine::default() });
    start_all(&mut world, 0..4);
    world.command(Command::Cordon("e-spot".into())).unwrap();
    world.is_journal_down = true;
    world.kill(&["e-spot", "e0"]);
    pass(&mut world, 30);
    assert_eq!(world.node_state("e-spot"), NodeState::Down);

    world.is_journal_down = false;
    world.elect();
    pass(&mut world, 30);
    assert!(world.cluster.nodes().iter().all(|it| it.name != "e-spot"));
    assert!(world.has_problem("e0") && !world.has_problem("e-spot"));
    assert!(world.cluster.settings.record().cordoned.is_empty());
    assert_eq!(world.load("e1") + world.load("e2"), 4);
}

#[test]
fn a_drain_leaves_room_for_sleepers_and_for_the_loss_of_a_zone_unless_it_is_forced() {
    let mut world = World::new(0, 1);
    for (name, rack) in [("e0", "a/r"), ("e1", "a/r"), ("e2", "b/r"), ("e3", "b/r")] {
        join(&mut world, name, rack, Machine::default());
    }
    world.deploy("one");
    start_all(&mut world, 0..8);
    let headroom = |world: &World| world.cluster.capacity().headroom_bytes >> 20;
    assert_eq!(headroom(&world), 3_200 - 1_600 - 400);

    // One is awake, and the other seven are taken to be like it.
    let share = Share { cpu_millicores: 1, memory_bytes: 100 * MIB };
    let awake = [(world.incarnation("p0").program, share)].into();
    let (app, owner) = (world.inspect("p0").program.app, world.owner("p0"));
    world.report(&owner, Report::Usage([(app, awake)].into()));
    assert_eq!(headroom(&world), 1_200 - 700);
    let refusal = world.command(Command::Drain("e3".into(), Drain::default())).unwrap_err();
    assert!(refusal.error.contains("would lack 300 MiB"), "{refusal}");
    assert_eq!(world.node_state("e3"), NodeState::Up);

    world.command(Command::Drain("e3".into(), Drain { force: true, ..Drain::default() })).unwrap();
    world.command(Command::Drain("e3".into(), Drain::default())).unwrap();
    assert!(headroom(&world) < 0);
}

#[test]
fn a_cordon_keeps_no_program_on_an_executor_that_is_cut_off_or_drained() {
    for is_drained in [false, true] {
        let mut world = World::with_programs(2, 2, 4);
        world.command(Command::Cordon("e1".into())).unwrap();
        if is_drained {
            let forced = Drain { force: true, ..Drain::default() };
            world.command(Command::Drain("e0".into(), forced)).unwrap();
        } else {
            cut_link(&mut world, "e0", "a0");
        }
        world.pass(secs(60));
        assert_eq!(world.load("e1"), 4);
    }
}

/// Only e0 reaches a1, where somebody waits for p0.
fn wait_at_a_remote_anchor(world: &mut World, seconds: u64) {
    let anchor = world.node("a1").hello.boot;
    for _ in 0..seconds * 2 {
        let program = world.incarnation("p0").program;
        world.report("e0", Report::Inquire(anchor, vec![inquiry(program)]));
        world.pass(ms(500));
    }
}

fn p0_on_a_cheap_executor_that_lacks_an_anchor() -> World {
    let mut world = World::new(0, 2);
    for (name, cost) in [("e0", 900_000), ("e1", 300_000), ("e2", 300_000)] {
        join(&mut world, name, name, costing(cost));
    }
    world.deploy("one");
    start_all(&mut world, 0..1);
    assert_ne!(world.owner("p0"), "e0");
    ["e1", "e2"].iter().for_each(|executor| cut_link(&mut world, executor, "a1"));
    world
}

#[test]
fn a_cordon_keeps_no_program_from_the_only_executor_that_reaches_its_users() {
    let mut world = p0_on_a_cheap_executor_that_lacks_an_anchor();
    world.command(Command::Cordon("e0".into())).unwrap();
    wait_at_a_remote_anchor(&mut world, 60);
    assert_eq!(world.owner("p0"), "e0");
}

#[test]
fn a_low_price_draws_no_program_back_to_where_its_users_cannot_reach_it() {
    let mut world = p0_on_a_cheap_executor_that_lacks_an_anchor();
    wait_at_a_remote_anchor(&mut world, 60);
    assert_eq!((&*world.owner("p0"), epochs(&world, 1)), ("e0", 2));
}

#[test]
fn the_last_executor_of_one_zone_in_two_is_drained_only_by_force() {
    let mut world = World::new(0, 1);
    join(&mut world, "e0", "a/r", Machine::default());
    join(&mut world, "e1", "b/r", Machine::default());
    world.deploy("one");
    start_all(&mut world, 0..2);
    let refusal = world.command(Command::Drain("e0".into(), Drain::default())).unwrap_err();
    assert!(refusal.error.contains("a zone were lost"), "{refusal}");
    world.command(Command::Drain("e0".into(), Drain { force: true, ..Drain::default() })).unwrap();
    assert_eq!(world.load("e1"), 2);
}

#[test]
fn a_long_sleeper_stays_for_an_hour_on_the_dear_executor_that_it_was_migrated_to() {
    let mut world = World::with_programs(2, 2, 1);
    join(&mut world, "e-dear", "r0", costing(1_000_000));
    world.put_away("p0", None);
    world.command(migrate("p0", "e-dear")).unwrap();
    world.elect();
    pass(&mut world, 3_500);
    assert_eq!(world.owner("p0"), "e-dear");
    pass(&mut world, 200);
    assert_ne!(world.owner("p0"), "e-dear");
}

#[test]
fn a_move_that_only_cordons_are_in_the_way_of_is_refused_at_once() {
    let mut world = World::with_programs(3, 3, 1);
    for name in ["e1", "e2"] {
        world.command(Command::Cordon(name.into())).unwrap();
    }
    let refusal = world.command(Command::Migrate("p0".into(), Default::default())).unwrap_err();
    assert!(
        refusal.kind == RefusalKind::Conflict && refusal.error.contains("cordoned"),
        "{refusal}"
    );
}
