use driftwood_protocol::control::{LIST_ITEMS_MAX, Order};

use super::world::*;
use crate::cluster::Command;
use crate::records::{Key, encrypt};
use crate::view::{RefusalKind, Start};

const MANY: usize = 2 * LIST_ITEMS_MAX + 1;

#[test]
fn any_number_of_modules_reaches_an_executor_in_pages_and_a_deploy_still_ends() {
    let mut world = World::new(1, 1);
    for index in 0..MANY {
        let Command::Deploy(app) = deployment(&index.to_string()) else { unreachable!() };
        let record = encrypt(
            &crate::records::Revisions::first(app, Some(world.cluster.now_ms())),
            &world.vault,
            [0; 12],
        );
        world.metadata.insert(Key::App(index.to_string()).path(), record);
    }
    world.elect();
    world.deploy("another");

    let node = world.node("e0");
    assert_eq!(node.modules.len(), MANY + 1);
    let is_long = |it: &Order| matches!(it, Order::Modules(it) if it.items.len() > LIST_ITEMS_MAX);
    assert!(!node.received.iter().any(is_long));
}

#[test]
fn a_spec_that_is_too_large_is_refused_with_advice() {
    let mut world = World::new(1, 1);
    let env = [("PROMPT".to_owned(), "x".repeat(128 << 10))].into();
    let start = Start { app: "chat".into(), name: "p".into(), env, ..Start::default() };
    let refusal = world.command(Command::Start(start)).unwrap_err();
    assert!(refusal.kind == RefusalKind::Invalid && refusal.help.is_some());
}
