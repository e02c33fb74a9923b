//! The way back from each upgrade is kept for its day, and each kept point is whole in itself.

use driftwood_protocol::audit::Object;
use driftwood_protocol::control::{Outcome, Report};
use driftwood_protocol::inquiry::Fate;
use driftwood_protocol::rewind::Before;
use driftwood_protocol::trace::Unread;
use driftwood_protocol::turn::TurnNumber;
use driftwood_protocol::{Checkpoint, Layer, Position, Tag};

use super::archiving::{answer, checkpoint, deploy, world};
use super::rollbacks::{KEEP_STATE, REWIND, after_bad_release, outlive_refuge, roll_back};
use super::world::*;
use crate::cluster::{Command, Steer, keep};
use crate::records::Archive;
use crate::view::{ProgramState, Rewind, Rollback, Upgrade};

fn upgrade(world: &mut World, module: &str) {
    deploy(world, module, "1m");
    world.command(Command::Upgrade("p".into(), Upgrade::default())).unwrap();
}

pub fn copy_all(world: &mut World) {
    while {
        world.pass(secs(1));
        !answer(world, None).is_empty()
    } {}
}

fn archive(world: &World) -> &Archive {
    &world.cluster.named_program("p").unwrap().record.archive
}

#[test]
fn no_later_upgrade_and_no_stop_ends_a_way_back_and_each_has_a_segment_for_its_spec() {
    let mut world = world("1m");
    for number in 0..12 {
        upgrade(&mut world, &format!("code{number}"));
        copy_all(&mut world);
    }
    world.command(Command::Stop("p".into())).unwrap();
    copy_all(&mut world);
    world.pass(secs(120));
    assert_eq!(archive(&world).hand_overs().count(), 12);
    assert!(archive(&world).points().all(|it| !it.0.lineage.segments.is_empty()));
}

#[test]
fn an_upgrade_is_refused_once_the_ways_back_are_too_large_and_a_rollback_is_not() {
    let mut world = world("1m");
    let (incarnation, owner) = (world.incarnation("p"), world.owner("p"));
    let layer = Layer { epoch: incarnation.epoch, serial: 1, tag: Tag::NONE, bytes: 16 << 30 };
    let (checkpoint, from) = (Checkpoint { layers: vec![layer], chunks: 1 }, Position(0));
    world.report(
        &owner,
        Report::Checkpointed { shift: None, waited_after: None, incarnation, checkpoint, from },
    );
    upgrade(&mut world, "new");
    deploy(&mut world, "newer", "1m");
    let refusal = world.command(Command::Upgrade("p".into(), Upgrade::default())).unwrap_err();
    assert!(refusal.error.contains("ways back"), "{refusal}");

    world
        .steer(Steer::Rollback(Rollback {
            rewind: false,
            keep_state: true,
            to: Some(2),
            revision: None,
        }))
        .unwrap();
    world.pass(secs(5));
    assert_eq!(world.inspect("p").module.0, "old");
}

#[test]
fn a_way_back_waits_out_an_outage_of_the_store() {
    let mut world = world("1m");
    world.pass(secs(1));
    upgrade(&mut world, "new");
    for _ in 0..100 {
        answer(&mut world, Some(Unread::Unavailable("it is down".into())));
        world.pass(secs(10));
    }
    assert!(archive(&world).spans().next().is_some());
}

#[test]
fn a_way_back_from_before_a_first_checkpoint_keeps_the_past_that_it_needs_and_none_of_the_journal()
{
    let mut world = world("1m");
    let layer = checkpoint(&mut world, 1);
    let before = Some(Before::Turn(TurnNumber(1)));
    world.nodes.values_mut().for_each(|it| it.finds.as_mut().unwrap().chunks = 15);
    world.command(Command::Rewind("p".into(), Rewind { before, ..Rewind::default() })).unwrap();
    world.pass(secs(1));
    upgrade(&mut world, "new");
    (2..=4).for_each(|serial| _ = checkpoint(&mut world, serial));
    copy_all(&mut world);
    world.pass(secs(120));

    let [parent] = Vec::from_iter(archive(&world).parents())[..] else { panic!("it is not kept") };
    assert_eq!((&parent.checkpoint.layers, &parent.segments[0].chunks), (&vec![layer], &(10..15)));
    assert_eq!(archive(&world).spans().count(), 0);
    let program = world.cluster.named_program("p").unwrap();
    let list = keep::list(program.id(), &world.cluster.fleet, &world.cluster.forks);
    assert!(list.objects(program.id()).is_superset(&program.record.objects(program.id())));
}

/// Whether executors are told to keep the layer.
fn is_held(world: &World, layer: Layer) -> bool {
    let id = world.incarnation("p").program;
    world.cluster.holders_list(id).objects(id).contains(&Object::Layer(id, layer))
}

/// The store's copy of the old code's checkpoint is corrupt, which nobody can find until recovery has done with that.
fn upgraded_beside_damage(keep: &str, has_copy: bool) -> (World, Layer) {
    let mut world = world(keep);
    checkpoint(&mut world, 1);
    let layer = checkpoint(&mut world, 2);
    let object = Object::Layer(world.incarnation("p").program, layer);
    (world.damaged, world.is_damage_silent) = ([object.clone()].into(), true);
    for node in world.nodes.values_mut() {
        node.ignores_audits = true;
        node.copies.extend(has_copy.then(|| object.clone()));
    }
    upgrade(&mut world, "new");
    (3..=4).for_each(|serial| _ = checkpoint(&mut world, serial));
    copy_all(&mut world);
    assert_eq!(world.inspect("p").history.refuge, None);
    assert!(is_held(&world, layer));
    world.nodes.values_mut().for_each(|it| it.ignores_audits = false);
    world.elect();
    world.pass(secs(70));
    (world, layer)
}

#[test]
fn executors_keep_a_way_back_until_it_has_been_read_in_the_store_and_mend_it_there() {
    for keep in ["1s", "1h"] {
        let (world, old) = upgraded_beside_damage(keep, true);
        let layers = archive(&world).checkpoints().flat_map(|it| &it.layers);
        let [&new] = Vec::from_iter(layers.filter(|it| it.moment() == old.moment()))[..] else {
            panic!("it is not kept")
        };
        assert!(new.is_rewrite_of(&old) && !is_held(&world, new));
        assert!(!world.has_problem("checkpoint store"));
    }
}

#[test]
fn a_way_back_of_which_nobody_has_a_good_copy_is_reported_as_lost() {
    let (world, layer) = upgraded_beside_damage("1s", false);
    assert!(!is_held(&world, layer) && world.has_problem("lost a part of the history"));
}

#[test]
fn a_program_that_has_exited_comes_back_held_by_a_rewinding_rollback_and_only_within_the_day() {
    for (is_established, is_late) in [(false, false), (true, false), (true, true)] {
        let (mut world, _) = after_bad_release(1);
        if is_established {
            outlive_refuge(&mut world, "p0");
        }
        let id = world.incarnation("p0").program;
        world.end("p0", Outcome::Exited(0));
        copy_all(&mut world);
        assert!(matches!(world.node("a0").fates[..], [(_, Fate::Failed { .. })]));
        world.elect();
        roll_back(&mut world, KEEP_STATE).unwrap();
        assert_eq!((world.settled().rewound, world.state("p0")), (0, ProgramState::Exited));
        if is_late {
            let over = world.cluster.clock_ms() + 24 * 3_600_000;
            world.cluster.change_archive(id, |it, _| it.trim(None, &Default::default(), over));
            assert!(!world.cluster.named_program("p0").unwrap().record.archive.has_points());
        }
        roll_back(&mut world, REWIND).unwrap();
        assert_eq!(world.settled().rewound, u64::from(!is_late));
        let back = world.inspect("p0");
        assert_eq!(back.program.state == ProgramState::Running && back.program.held, !is_late);
        assert_eq!((back.program.id, back.module.0 == "one"), (id, !is_late));
    }
}

#[test]
fn a_way_back_is_read_in_the_store_only_when_executors_are_about_to_give_it_up() {
    let mut world = world("1s");
    let old = checkpoint(&mut world, 1);
    upgrade(&mut world, "new");
    copy_all(&mut world);
    let object = Object::Layer(world.incarnation("p").program, old);
    (world.damaged, world.is_damage_silent) = ([object.clone()].into(), true);
    for node in world.nodes.values_mut() {
        node.ignores_audits = true;
        node.copies.insert(object.clone());
    }
    (2..=3).for_each(|serial| _ = checkpoint(&mut world, serial));
    assert!(world.inspect("p").history.refuge.is_none() && is_held(&world, old));
}
