use driftwood_protocol::audit::Object;
use driftwood_protocol::control::Order;

use super::world::*;

const WAITS: &str = "for a standby to download";

fn standby(world: &World) -> String {
    world.inspect("p0").standby.unwrap()
}

/// How often the executor has been told to get a program's layers.
fn downloads(world: &World, name: &str) -> usize {
    let is_download = |it: &&Order| matches!(it, Order::Warm(_, layers) if !layers.is_empty());
    world.nodes[name].received.iter().filter(is_download).count()
}

/// `p0` has a checkpoint that no executor has room for. Also returns those that are neither its owner
/// nor its standby.
fn world_with_full_caches() -> (World, Vec<String>) {
    let mut world = World::with_programs(5, 5, 1);
    world.nodes.values_mut().for_each(|node| node.is_cache_full = true);
    world.checkpoint("p0", &[1]);
    let busy = [world.owner("p0"), standby(&world)];
    let others = (0..5).map(|index| format!("e{index}")).filter(|it| !busy.contains(it)).collect();
    (world, others)
}

#[test]
fn expected_failure_a_standby_without_room_for_one_program_loses_it_to_one_that_has_room() {
    let (mut world, others) = world_with_full_caches();
    others.iter().for_each(|name| world.node(name).is_cache_full = false);
    world.pass(secs(600));
    let verdict = match world.has_problem(WAITS) {
        true => "ten minutes later, the program still has no copy on a standby",
        false => "it may have been fixed",
    };
    // Unlike `eprintln!`, this is shown for a test that passes.
    let line = format!("EXPECTED FAILURE, a standby keeps what it has no room for: {verdict}\n");
    _ = std::io::Write::write_all(&mut std::io::stderr(), line.as_bytes());
}

#[test]
fn candidates_without_room_take_turns_and_are_asked_again_after_ten_minutes() {
    let (mut world, others) = (World::with_programs(2, 1, 1), ["e2", "e3", "e4"]);
    world.checkpoint("p0", &[1]);
    for name in others {
        world.boot(name, "r9");
        world.node(name).is_cache_full = true;
    }
    world.pass(secs(590));
    assert!(standby(&world) == "e1" && others.iter().all(|name| downloads(&world, name) == 1));

    world.node("e4").is_cache_full = false;
    world.pass(secs(70));
    assert_eq!(standby(&world), "e4");
}

/// A candidate without a cache would win at once, though only the standby has an older checkpoint.
#[test]
fn a_standby_that_lacks_one_checkpoint_stays_while_the_store_is_out() {
    let (mut world, others) = world_with_full_caches();
    let (owner, first) = (world.owner("p0"), standby(&world));
    world.node(&others[0]).is_cache_full = false;
    (world.is_store_down, world.node(&owner).vitals.store_down) = (true, true);
    world.pass(secs(120));
    assert_eq!(standby(&world), first);
}

#[test]
fn a_better_placed_executor_without_room_does_not_download_the_layers_again_and_again() {
    let mut world = World::with_programs(2, 1, 1);
    world.checkpoint("p0", &[1]);
    world.boot("e2", "r9");
    world.node("e2").is_cache_full = true;
    world.pass(secs(60));
    assert_eq!((standby(&world).as_str(), downloads(&world, "e2")), ("e1", 1));
}

/// An executor without a cache says at once that it has all that it should, as the others do here.
#[test]
fn a_standby_that_lacks_one_checkpoint_does_not_lose_its_older_copies_to_one_without_a_cache() {
    let (mut world, others) = world_with_full_caches();
    let (first, id) = (standby(&world), world.incarnation("p0").program);
    let base = Object::Layer(id, world.nodes[&first].warm[&id][0]);
    world.node(&first).copies.insert(base.clone());
    world.checkpoint("p0", &[1, 2]);
    world.node(&others[0]).is_cache_full = false;
    world.pass(secs(120));
    let has_copy = world.nodes.values().any(|node| node.copies.contains(&base));
    assert_eq!((has_copy, world.has_problem(WAITS)), (true, true));
}
