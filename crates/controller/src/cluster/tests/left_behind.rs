//! What a rewind leaves belongs to its program.

use driftwood_protocol::control::{Order, Outcome};
use driftwood_protocol::rewind::Before;
use driftwood_protocol::turn::TurnNumber;
use driftwood_protocol::{KeyId, Layer};

use super::archiving::{checkpoint, world};
use super::ways_back::copy_all;
use super::world::*;
use crate::cluster::{Command, Finding, Job, Layers, Steer, keep};
use crate::records::{Key, ProgramRecord};
use crate::view::{Fork, ProgramState, Release, Rewind, Upgrade, UpgradeApp};

const LEFT: &str = "p-left-2";

/// The fork of a program that `has_failed` never runs. Returns the layer that it begins with.
fn rewound(has_failed: bool) -> (World, Layer) {
    let mut world = world("1s");
    let layer = checkpoint(&mut world, 1);
    if has_failed {
        world.end("p", Outcome::Failed("trap".into()));
    }
    let before = Some(Before::Turn(TurnNumber(1)));
    world.command(Command::Rewind("p".into(), Rewind { before, ..Rewind::default() })).unwrap();
    (world, layer)
}

fn record(world: &World) -> &ProgramRecord {
    &world.cluster.named_program(LEFT).unwrap().record
}

fn names(world: &World) -> Vec<String> {
    world.cluster.programs().into_iter().map(|it| it.name).collect()
}

fn remove(world: &mut World) {
    world.command(Command::Stop("p".into())).unwrap();
    world.command(Command::Remove("p".into())).unwrap();
}

#[test]
fn it_is_removed_with_its_program_though_level_4_has_not_named_that() {
    for (has_failed, is_old) in [(true, false), (false, false), (true, true), (false, true)] {
        let (mut world, _) = rewound(has_failed);
        if !has_failed {
            (1..=2).for_each(|serial| _ = world.checkpoint(LEFT, &[serial]));
        }
        if is_old {
            let id = world.inspect(LEFT).program.id;
            world.cluster.fleet.change(id, |it| it.record.left_by = None);
            world.cluster.unsaved.urgently(Key::Program(id));
        }
        world.pass(secs(1));
        world.elect();
        world.pass(secs(1));
        remove(&mut world);
        assert_eq!(names(&world), [""; 0]);
    }
}

#[test]
fn it_is_ended_also_while_its_programs_removal_is_not_saved_yet() {
    let (mut world, _) = rewound(false);
    let [program, left] = ["p", LEFT].map(|name| world.inspect(name).program.id);
    world.cluster.fleet.change(program, |it| it.removed = true);
    world.cluster.forks.check_later(left);
    world.cluster.check_left_forks();
    assert!(record(&world).stopping || record(&world).outcome.is_some());
}

#[test]
fn the_next_leader_removes_it_if_only_its_programs_removal_was_saved() {
    let (mut world, _) = rewound(false);
    world.command(Command::Stop("p".into())).unwrap();
    world.pass(secs(1));
    world.node(&world.owner(LEFT)).defers_orders = true;
    world.ask(Command::Remove("p".into()));
    world.pass(secs(1));
    assert_eq!(names(&world), [LEFT]);
    world.nodes.values_mut().for_each(|it| it.defers_orders = false);
    world.elect();
    world.pass(secs(5));
    assert_eq!(names(&world), [""; 0]);
}

#[test]
fn once_it_is_released_it_outlives_its_program_of_which_only_its_own_past_stays() {
    let (mut world, layer) = rewound(false);
    (2..=4).for_each(|serial| _ = checkpoint(&mut world, serial));
    world.command(Command::Release(LEFT.into(), Release::default())).unwrap();
    remove(&mut world);
    world.jobs.clear();
    world.pass(secs(40));
    assert_eq!(names(&world), [LEFT]);
    let all_but = Layers::AllBut { layers: [layer].into(), segments: [].into() };
    assert!(world.jobs.iter().any(|it| matches!(it, Job::Collect(_, it) if *it == all_but)));
}

#[test]
fn an_upgrade_by_name_makes_it_an_ordinary_fork_even_with_no_new_code() {
    for (has_failed, keep_code) in [(false, false), (false, true), (true, true)] {
        let (mut world, _) = rewound(has_failed);
        let upgrade = Upgrade { keep_code, ..Upgrade::default() };
        world.command(Command::Upgrade(LEFT.into(), upgrade)).unwrap();
        world.elect();
        remove(&mut world);
        world.pass(secs(5));
        assert_eq!(names(&world), [LEFT]);
    }
}

#[test]
fn what_is_made_of_it_has_the_limits_that_rollouts_have_given_to_all_others() {
    let (mut world, _) = rewound(true);
    let app = world.cluster.named_program("p").unwrap().spec.app.clone();
    let mut lower = world.cluster.sound_app(&app).unwrap();
    lower.manifest.memory_bytes = 5 << 20;
    world.command(Command::Deploy(lower)).unwrap();
    let keep_code = UpgradeApp { keep_code: true, ..UpgradeApp::default() };
    world.command(Command::Steer(app, Steer::Upgrade(keep_code), None)).unwrap();
    world.pass(secs(5));

    let before = Some(Before::Turn(TurnNumber(1)));
    let fork = Fork { name: "copy".into(), before, ..Fork::default() };
    world.command(Command::Fork(LEFT.into(), fork)).unwrap();
    world.take_assignments();
    world.command(Command::Rewind(LEFT.into(), Rewind { before, ..Rewind::default() })).unwrap();
    assert!(world.take_assignments().iter().all(|it| it.spec.memory_bytes == 5 << 20));
    assert_eq!(["p", "copy", LEFT].map(|it| world.memory_mib(it)), [5; 3]);
}

#[test]
fn it_is_no_failure_lives_in_the_store_alone_and_moves_to_a_new_key() {
    let (mut world, layer) = rewound(true);
    assert_eq!(world.cluster.status().programs.get(&ProgramState::Failed), None);
    (2..=4).for_each(|serial| _ = checkpoint(&mut world, serial));
    copy_all(&mut world);
    let id = world.incarnation("p").program;
    assert_eq!(record(&world).spans().count(), 0);
    assert!(world.cluster.holders_list(id).iter().all(|it| it.layers != [layer]));

    world.command(Command::RotateKey).unwrap();
    copy_all(&mut world);
    assert_eq!(record(&world).history.parent().unwrap().segments[0].key_id, KeyId(2));
    let fork = world.incarnation(LEFT);
    world.cluster.consoles.look_for(fork.program, world.cluster.now);
    world.cluster.consoles.poll_read(world.cluster.now);
    world.nodes.values_mut().for_each(|it| it.received.clear());
    world.cluster.handle_console_read(fork, Some(Finding::OldConsole(Some(fork.epoch))));
    checkpoint(&mut world, 5);
    let mut orders = world.nodes.values().flat_map(|it| &it.received);
    assert!(orders.any(|it| matches!(it, Order::SaveConsole(_))));
    world.pass(secs(10));
    let list = keep::list(id, &world.cluster.fleet, &world.cluster.forks);
    assert!(list.layers_to_spare().contains(&layer));
}

#[test]
fn one_that_runs_keeps_the_discarded_turns_past_its_own_checkpoints() {
    let (mut world, layer) = rewound(false);
    let uid = record(&world).history.parent().unwrap().uid.clone();
    (1..=3).for_each(|serial| _ = world.checkpoint(LEFT, &[serial]));
    copy_all(&mut world);
    world.pass(secs(10));
    let past = world.cluster.past_of(world.cluster.named_program(LEFT).unwrap());
    let lineage = past.lineage_through(&uid, 10..999).unwrap();
    assert_eq!((lineage.checkpoint.layers, lineage.segments.len()), (vec![layer], 1));
}
