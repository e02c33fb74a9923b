//! A leader that lacks a record, or custody, takes nothing for absent.

use driftwood_protocol::control::Order;

use super::audit::checkpoint;
use super::world::*;
use crate::cluster::Command;
use crate::custody::{Custody, Doubt};
use crate::view::{Fork, ProgramState, RefusalKind};

/// Elects a leader that cannot read `path`, and after `meanwhile` one that can.
fn while_unreadable(world: &mut World, path: &str, meanwhile: impl FnOnce(&mut World)) {
    world.pass(secs(1));
    let sound = world.metadata.insert(path.into(), "{garbage".into());
    world.elect();
    world.pass(secs(3));
    meanwhile(world);
    match sound {
        Some(sound) => world.metadata.insert(path.into(), sound),
        None => world.metadata.remove(path),
    };
    world.elect();
    world.pass(secs(3));
}

#[test]
fn a_program_runs_on_undisturbed_and_keeps_its_name_while_any_of_its_records_is_unreadable() {
    for path in ["programs/1", "specs/1", "access/1"] {
        let mut world = World::with_programs(3, 3, 2);
        let (id, owner) = (world.incarnation("p0"), world.owner("p0"));
        let standby = world.inspect("p0").standby.unwrap();
        while_unreadable(&mut world, path, |world| {
            assert!(world.nodes[&owner].running().any(|it| it == id), "{path}");
            world.report(&standby, world.nodes[&standby].holding(id.program));
            assert!(!world.nodes[&standby].received.contains(&Order::StandDown(id.program)));
            let fork = Command::Fork("p1".into(), Fork { name: "p0".into(), ..Fork::default() });
            for command in [start("p0"), fork] {
                assert_eq!(world.command(command).unwrap_err().kind, RefusalKind::Unavailable);
            }
            assert_eq!(world.state("p1"), ProgramState::Running);
        });
        assert_eq!((world.incarnation("p0"), world.state("p0")), (id, ProgramState::Running));
    }
}

/// The record that it lacks may be that of a fork of any other program.
#[test]
fn no_leftovers_go_on_the_word_of_a_leader_that_lacks_a_record_or_custody() {
    for lacks_custody in [false, true] {
        let mut world = World::with_programs(3, 3, 2);
        let layers = ["p0", "p1"].map(|name| checkpoint(&mut world, name, &[1]));
        let ids = ["p0", "p1"].map(|name| world.incarnation(name).program);
        world.boot("e3", "r0");
        world.node("e3").copies = layers.into();
        let copies_left = |world: &mut World| {
            for name in ["e0", "e1", "e2"] {
                world.report(name, leftovers(Vec::new()));
            }
            world.report("e3", leftovers(ids.into()));
            world.pass(secs(3));
            world.nodes["e3"].copies.len()
        };
        if lacks_custody {
            let held = std::mem::replace(&mut world.custody, Custody::InDoubt(Doubt::Copied));
            world.elect();
            assert_eq!(copies_left(&mut world), 2);
            world.custody = held;
            world.pass(secs(10));
        } else {
            while_unreadable(&mut world, "programs/1", |world| assert_eq!(copies_left(world), 2));
        }
        assert_eq!(copies_left(&mut world), 0);
    }
}
