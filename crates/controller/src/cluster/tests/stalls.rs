use driftwood_protocol::control::{Order, Report, Status};

use super::world::*;
use crate::view::ProgramState;

/// Has the owner of `p0` say this of it, and returns that owner.
fn say(world: &mut World, status: Status) -> String {
    let (id, owner) = (world.incarnation("p0"), world.owner("p0"));
    world.node(&owner).programs.insert(id, status.clone());
    world.report(&owner, Report::Status(id, status));
    owner
}

fn stall(world: &mut World) -> String {
    say(world, Status::Stalled("a pigeon".into()))
}

#[test]
fn a_stalled_restore_is_a_problem_and_goes_to_an_executor_that_can_finish_it() {
    let mut world = World::with_programs(3, 3, 1);
    let standby = world.inspect("p0").standby.unwrap();
    world.node(&standby).never_finishes_replicas = true;
    let owner = stall(&mut world);
    world.pass(secs(1));
    assert!(
        world.has_problem(&format!("p0 makes no progress on {owner}, where it waits for a pigeon"))
    );

    // A rival that makes progress gets its time.
    world.pass(secs(40));
    assert_eq!(world.owner("p0"), owner);
    world.report(&standby, Report::ReplicaStalled(world.incarnation("p0")));
    world.pass(secs(2));
    assert!(![owner, standby].contains(&world.owner("p0")));
    assert_eq!(world.cluster.status().problems, [""; 0]);
}

#[test]
fn a_restore_that_would_stall_anywhere_is_never_begun_again_and_its_rivals_ever_more_rarely() {
    for fails in [false, true] {
        let mut world = World::with_programs(3, 3, 1);
        for node in world.nodes.values_mut() {
            (node.fails_replicas, node.never_finishes_replicas) = (fails, !fails);
        }
        let incarnation = world.incarnation("p0");
        stall(&mut world);
        for _ in 0..600 {
            world.pass(secs(1));
            for host in ["e0", "e1", "e2"] {
                world.report(host, Report::ReplicaStalled(incarnation));
            }
        }
        let orders = world.nodes.values().flat_map(|node| &node.received);
        let races = orders.filter(|order| matches!(order, Order::Prepare(..))).count();
        assert!((4..30).contains(&races), "{races} races");

        say(&mut world, Status::Running(Default::default()));
        world.pass(secs(1));
        assert_eq!(world.incarnation("p0"), incarnation);
        assert!(world.nodes.values().all(|node| node.replicas.is_empty()));
        assert_eq!(world.cluster.status().problems, [""; 0]);
    }
}

#[test]
fn an_overloaded_executor_races_only_once_the_stall_has_gone_on_and_so_does_the_next_leader() {
    let mut world = World::with_programs(2, 2, 1);
    world
        .nodes
        .values_mut()
        .for_each(|node| node.vitals.pressure.shortage = Some(Shortage::Memory));
    let owner = stall(&mut world);
    world.elect();
    world.pass(secs(7));
    assert_eq!(world.owner("p0"), owner);
    world.pass(secs(2));
    assert_ne!(world.owner("p0"), owner);
    assert_eq!(world.state("p0"), ProgramState::Running);
}

#[test]
fn an_executor_whose_disk_hangs_is_a_problem_and_is_emptied() {
    let mut world = World::with_programs(2, 2, 4);
    world.node("e0").vitals.disk_hangs = true;
    world.pass(secs(2));
    assert_eq!(world.load("e1"), 4);
    assert!(world.has_problem("e0 is waiting for a disk that hangs"));
}

#[test]
fn a_rival_comes_to_get_as_long_as_its_restore_takes_even_if_one_step_looks_like_a_stall() {
    for looks_stalled in [false, true] {
        let mut world = World::with_programs(3, 3, 1);
        world.nodes.values_mut().for_each(|node| node.never_finishes_replicas = true);
        let (incarnation, owner) = (world.incarnation("p0"), stall(&mut world));
        let races = |world: &World| {
            let orders = world.nodes.values().flat_map(|node| &node.received);
            orders.filter(|order| matches!(order, Order::Prepare(..))).count()
        };
        let (mut begun, mut seconds_of_work) = (0, 0);
        for _ in 0..1_000 {
            world.pass(secs(1));
            let is_new = std::mem::replace(&mut begun, races(&world)) != begun;
            seconds_of_work = if is_new { 0 } else { seconds_of_work + 1 };
            for host in ["e0", "e1", "e2"] {
                match seconds_of_work {
                    8 if looks_stalled => world.report(host, Report::ReplicaStalled(incarnation)),
                    200 => world.report(host, Report::Prepared(incarnation, Ok(()))),
                    _ => {}
                }
            }
        }
        assert_ne!(world.owner("p0"), owner, "after {begun} races");
    }
}

#[test]
fn an_executor_that_follows_no_orders_loses_its_programs_once_another_can_take_them() {
    let mut world = World::with_programs(2, 2, 1);
    let owner = world.owner("p0");
    let other = world.inspect("p0").standby.unwrap();
    for name in [&other, &owner] {
        world.node(name).vitals.orders_stalled_ms = 8_000;
    }
    world.pass(secs(5));
    assert!(world.has_problem("not following orders") && !world.has_problem("the journal"));
    assert_eq!(world.owner("p0"), owner);

    world.boot("fresh", "r2");
    world.pass(secs(5));
    assert_eq!((world.state("p0"), &*world.owner("p0")), (ProgramState::Running, "fresh"));
}

#[test]
fn a_move_off_a_leaving_executor_goes_elsewhere_once_it_has_stalled() {
    let mut world = World::with_programs(4, 4, 1);
    let (owner, standby) = (world.owner("p0"), world.inspect("p0").standby.unwrap());
    world.node(&standby).never_finishes_replicas = true;
    world.report(&owner, Report::Leaving);
    world.pass(secs(8));
    assert_eq!(world.owner("p0"), owner);
    world.report(&standby, Report::ReplicaStalled(world.incarnation("p0")));
    world.pass(secs(10));
    assert!(![owner, standby].contains(&world.owner("p0")) && world.evictions().is_empty());
}

#[test]
fn a_migration_outlasts_a_long_step_and_a_passing_trouble_of_its_destination() {
    for has_step_ended in [false, true] {
        let mut world = World::with_programs(3, 3, 1);
        let incarnation = world.incarnation("p0");
        world.node("e1").defers_orders = true;
        let request = world.ask(migrate("p0", "e1"));
        world.report("e1", Report::ReplicaStalled(incarnation));
        if has_step_ended {
            world.handle_deferred_orders("e1");
        }
        let vitals = &mut world.node("e1").vitals;
        (vitals.metadata_down, vitals.stalled_ms) =
            if has_step_ended { (true, 0) } else { (false, 1_100) };
        world.pass(ms(200));
        let vitals = &mut world.node("e1").vitals;
        (vitals.metadata_down, vitals.stalled_ms) = (false, 0);
        world.node("e1").defers_orders = false;
        world.wait(request).unwrap();
        assert_eq!(world.owner("p0"), "e1");
    }
}

#[test]
fn where_every_disk_is_bad_that_is_a_problem_and_programs_still_start() {
    let mut world = World::new(2, 2);
    world.nodes.values_mut().for_each(|node| node.vitals.disk_hangs = true);
    world.pass(secs(2));
    world.start("p0").unwrap();
    assert!(world.has_problem("a disk that hangs"));
}
