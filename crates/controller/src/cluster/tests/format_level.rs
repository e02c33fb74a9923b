use driftwood_protocol::{FormatLevel, FormatRange};

use super::world::*;
use crate::cluster::{Command, Input};
use crate::view::{NodeState, RefusalKind};

const NOW: FormatLevel = FormatLevel::CURRENT;
const NEXT: FormatLevel = FormatLevel(NOW.0 + 1);
const OLD: FormatRange = FormatRange::SUPPORTED;
const NEW: FormatRange = FormatRange { newest: NEXT, ..OLD };

fn restart_as(world: &mut World, name: &str, formats: FormatRange) {
    world.kill(&[name]);
    world.formats = formats;
    world.boot(name, name);
    world.pass(secs(1));
}

/// The leader `c1` and the nodes are of the next version, except those in `old`.
fn upgraded_except(old: &[&str]) -> World {
    let mut world = World::with_programs(3, 3, 3);
    for name in ["e0", "e1", "e2", "a0", "a1"].into_iter().filter(|name| !old.contains(name)) {
        restart_as(&mut world, name, NEW);
    }
    world.elect();
    world.elect();
    world.input(Input::Follower("c0".into(), if old.contains(&"c0") { OLD } else { NEW }));
    world
}

fn is_anything_at(world: &World, level: FormatLevel) -> bool {
    let is_told = world.nodes.values().any(|node| node.cluster_info.format == level);
    is_told || world.metadata.values().any(|it| it.starts_with(format!("v{level} ").as_bytes()))
}

#[test]
fn any_one_old_node_holds_the_level_back_even_while_it_is_down() {
    for old in ["e1", "a0", "c0"] {
        let mut world = upgraded_except(&[old]);
        if old != "c0" {
            world.kill(&[old]);
        }
        world.pass(secs(30));
        assert_ne!(world.node_state(old), NodeState::Up);

        assert_eq!(world.cluster.status().format.unwrap().held_back_by, [old]);
        let refusal = world.command(Command::RaiseFormat).unwrap_err();
        assert!(refusal.kind == RefusalKind::Conflict && refusal.error.contains(old));
        assert!(!is_anything_at(&world, NEXT));
    }
}

#[test]
fn the_level_rises_only_by_command_and_nobody_hears_of_it_before_it_is_saved() {
    let mut world = upgraded_except(&[]);
    world.pass(secs(60));
    world.is_metadata_down = true;
    let raise = world.ask(Command::RaiseFormat);
    world.connect("e0");
    assert!(!is_anything_at(&world, NEXT) && world.cluster.status().format.unwrap().level == NOW);

    world.is_metadata_down = false;
    world.wait(raise).unwrap();
    assert_eq!(world.cluster.status().format.unwrap().level, NEXT);
    assert!(["e0", "e1", "e2"].iter().all(|it| world.nodes[*it].cluster_info.format == NEXT));
    assert!(world.metadata["cluster/settings"].starts_with(format!("v{NEXT} ").as_bytes()));
}

#[test]
fn a_node_that_is_rolled_back_holds_the_level_back_again() {
    let mut world = upgraded_except(&[]);
    restart_as(&mut world, "e0", OLD);
    world.input(Input::Follower("c0".into(), OLD));
    assert_eq!(world.cluster.status().format.unwrap().held_back_by, ["c0", "e0"]);
}

#[test]
fn an_old_node_that_arrives_during_the_raise_does_not_join() {
    let mut world = upgraded_except(&[]);
    world.is_metadata_down = true;
    let raise = world.ask(Command::RaiseFormat);
    world.formats = OLD;
    world.boot("e9", "r9");
    world.input(Input::Follower("c9".into(), OLD));
    world.is_metadata_down = false;
    world.wait(raise).unwrap();
    assert!(world.cluster.nodes().iter().all(|node| node.formats == NEW));
}

#[test]
fn a_node_that_is_gone_for_good_can_be_forgotten_but_one_that_is_up_cannot() {
    let mut world = upgraded_except(&["e1", "c0"]);
    let forget = |world: &mut World, name: &str| world.command(Command::Forget(name.into()));
    for name in ["e1", "c0", "c1"] {
        assert_eq!(forget(&mut world, name).unwrap_err().kind, RefusalKind::Conflict);
    }
    world.kill(&["e1"]);
    world.pass(secs(2));
    for name in ["e1", "c0"] {
        forget(&mut world, name).unwrap();
    }
    assert!(!world.has_problem("is down"));

    world.elect();
    world.command(Command::RaiseFormat).unwrap();
    assert_eq!(world.cluster.status().format.unwrap().level, NEXT);
}
