//! A running program's memory goes only on proof of another copy.

use driftwood_protocol::audit::Object;
use driftwood_protocol::control::{Memory, Order};

use super::audit::{checkpoint, standby};
use super::world::*;
use crate::cluster::Command;
use crate::view::{Drain, Fork, ProgramState, Upgrade};

/// The store's copy of `p0` is corrupt, and nobody knows.
fn with_silent_damage() -> (World, Object) {
    let mut world = World::with_programs(3, 3, 1);
    world.pass(secs(2));
    let layer = checkpoint(&mut world, "p0", &[1]);
    (world.damaged, world.is_damage_silent) = ([layer.clone()].into(), true);
    (world, layer)
}

fn was_released(world: &World) -> bool {
    world.nodes.values().flat_map(|it| &it.received).any(|it| matches!(it, Order::Release(..)))
}

#[test]
fn a_move_or_new_limits_are_refused_until_a_damaged_checkpoint_has_been_replaced() {
    for is_move in [true, false] {
        let (mut world, _) = with_silent_damage();
        let Command::Deploy(mut app) = deployment(&world.inspect("p0").module.0) else { panic!() };
        app.manifest.memory_bytes *= 2;
        world.command(Command::Deploy(app)).unwrap();
        let command = match is_move {
            true => migrate("p0", &standby(&world)),
            false => Command::Upgrade("p0".into(), Upgrade::default()),
        };
        let refusal = world.command(command.clone()).unwrap_err();
        assert!(refusal.error.contains("its checkpoint is damaged"), "{refusal}");
        assert!(!was_released(&world) && world.state("p0") == ProgramState::Running);

        checkpoint(&mut world, "p0", &[2]);
        world.command(command).unwrap();
        assert!(was_released(&world));
    }
}

#[test]
fn a_drain_or_a_full_memory_waits_for_that_and_then_goes_on_by_itself() {
    for is_drain in [true, false] {
        let (mut world, _) = with_silent_damage();
        let (owner, id) = (world.owner("p0"), world.incarnation("p0").program);
        if is_drain {
            world.ask(Command::Drain(owner.clone(), Drain::default()));
        } else {
            let vitals = &mut world.node(&owner).vitals;
            vitals.memory = Memory { capacity_bytes: 1 << 30, used_bytes: 1 << 30 };
            vitals.largest = vec![(id, 1 << 29)];
        }
        world.pass(secs(30));
        assert!(!was_released(&world));
        checkpoint(&mut world, "p0", &[2]);
        world.pass(secs(5));
        assert_ne!(world.owner("p0"), owner);
    }
}

#[test]
fn a_holders_files_are_proof_enough_and_so_is_another_executors_reading_of_the_store() {
    for has_files in [true, false] {
        let (mut world, layer) = with_silent_damage();
        let (owner, heir) = (world.owner("p0"), standby(&world));
        world.node(&owner).ignores_audits = true;
        if has_files {
            world.node(&heir).copies.insert(layer);
            world.is_store_down = true;
        } else {
            world.damaged.clear();
        }
        world.command(migrate("p0", &heir)).unwrap();
    }
}

#[test]
fn a_release_is_called_off_if_nobody_answers_or_its_destination_goes() {
    for loses_destination in [false, true] {
        let (mut world, _) = with_silent_damage();
        let (owner, heir) = (world.owner("p0"), standby(&world));
        world.nodes.values_mut().for_each(|it| it.ignores_audits = true);
        let request = world.ask(migrate("p0", &heir));
        world.pass(secs(1));
        world.connect(&owner);
        if loses_destination {
            world.kill(&[&heir]);
        }
        let refusal = world.wait(request).unwrap_err();
        assert!(refusal.error.starts_with("cannot move"), "{refusal}");
        assert!(!was_released(&world) && world.state("p0") == ProgramState::Running);
    }
}

#[test]
fn no_fork_is_made_until_a_damaged_checkpoint_has_been_replaced() {
    let (mut world, _) = with_silent_damage();
    let fork = Command::Fork("p0".into(), Fork { name: "f".into(), ..Fork::default() });
    // The second time, the damage is known.
    for _ in 0..2 {
        let refusal = world.command(fork.clone()).unwrap_err();
        assert!(refusal.error.contains("its checkpoint is damaged"), "{refusal}");
        assert!(world.cluster.inspect("f").is_err());
    }
    checkpoint(&mut world, "p0", &[2]);
    world.command(fork).unwrap();
    let inherited = world.inspect("f").history.parent().unwrap().checkpoint.clone();
    assert_eq!(inherited, world.inspect("p0").history.latest.checkpoint);
}

#[test]
fn memory_that_no_replica_has_rebuilt_stays_until_somebody_has_read_the_journal() {
    for has_checkpoint in [true, false] {
        let mut world = World::with_programs(3, 3, 1);
        world.pass(secs(2));
        has_checkpoint.then(|| checkpoint(&mut world, "p0", &[1]));
        world.nodes.values_mut().for_each(|it| it.lacks_records = true);
        let Command::Deploy(mut app) = deployment(&world.inspect("p0").module.0) else { panic!() };
        app.manifest.memory_bytes *= 2;
        world.command(Command::Deploy(app)).unwrap();
        let upgrade = Command::Upgrade("p0".into(), Upgrade::default());
        let refusal = world.command(upgrade.clone()).unwrap_err();
        assert!(refusal.error.contains("journal cannot be read"), "{refusal}");
        assert!(!was_released(&world) && world.state("p0") == ProgramState::Running);

        world.pass(secs(1));
        world.node(&standby(&world)).lacks_records = false;
        world.command(upgrade).unwrap();
        assert!(was_released(&world));
    }
}

#[test]
fn an_owner_is_told_what_nobody_has_read_and_a_loss_there_calls_a_move_or_new_limits_off() {
    for is_move in [true, false] {
        let mut world = World::with_programs(3, 3, 1);
        world.pass(secs(2));
        let Command::Deploy(mut app) = deployment(&world.inspect("p0").module.0) else { panic!() };
        app.manifest.memory_bytes *= 2;
        world.command(Command::Deploy(app)).unwrap();
        let command = match is_move {
            true => migrate("p0", &standby(&world)),
            false => Command::Upgrade("p0".into(), Upgrade::default()),
        };
        let (owner, incarnation) = (world.owner("p0"), world.incarnation("p0"));
        let durable = world.nodes[&owner].vitals.durable;
        world.node(&owner).has_lost_last_entries = true;
        let refusal = world.command(command.clone()).unwrap_err();
        assert!(refusal.error.contains("part of its journal cannot be read"), "{refusal}");
        assert!(world.nodes[&owner].received.contains(&Order::Release(incarnation, durable)));
        assert_eq!(
            (world.incarnation("p0"), world.state("p0")),
            (incarnation, ProgramState::Running)
        );

        world.node(&owner).has_lost_last_entries = false;
        world.pass(secs(1));
        world.command(command).unwrap();
        assert_ne!(world.incarnation("p0"), incarnation);
    }
}
