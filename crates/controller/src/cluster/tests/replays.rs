use driftwood_protocol::control::Order;
use driftwood_protocol::rewind::Before;
use driftwood_protocol::turn::TurnNumber;

use super::world::{World, secs};
use crate::Command;
use crate::cluster::Input;
use crate::view::{Fork, Rewind};

#[test]
fn a_replay_is_wanted_for_as_long_as_its_caller_waits_and_no_longer() {
    let before = Some(Before::Turn(TurnNumber(1)));
    for command in [
        Command::Fork("p0".into(), Fork { name: "q".into(), before, ..Fork::default() }),
        Command::DryRun("p0".into()),
        Command::Rewind("p0".into(), Rewind { before, ..Rewind::default() }),
    ] {
        let mut world = World::with_programs(1, 1, 1);
        world.node("e0").ignores_reviews = true;
        // The caller of a rewind asks again, and joins it.
        let waits_s = if matches!(command, Command::Rewind(..)) { 10 } else { 300 };
        let is_wanted = |world: &mut World| {
            world.node("e0").received.clear();
            world.pass(secs(2));
            world.node("e0").received.iter().any(|it| matches!(it, Order::StillWanted(_)))
        };
        let request = world.ask(command);
        world.pass(secs(waits_s));
        assert!(is_wanted(&mut world) && !world.replies.contains_key(&request));
        world.input(Input::CallerLeft(request));
        world.pass(secs(6));
        assert!(!is_wanted(&mut world));
    }
}
