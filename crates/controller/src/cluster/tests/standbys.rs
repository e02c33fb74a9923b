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

/// Such an executor says at once that it has all that it should.
fn take_cache(world: &mut World, name: &str) {
    let node = world.node(name);
    (node.vitals.has_cache, node.is_cache_full) = (false, false);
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
fn a_standby_without_room_for_one_program_loses_it_to_whichever_executor_has_room() {
    for roomy in 0..3 {
        let (mut world, others) = world_with_full_caches();
        world.node(&others[roomy]).is_cache_full = false;
        world.pass(secs(70));
        assert_eq!(standby(&world), others[roomy]);
        assert!(!world.has_problem(WAITS));
    }
}

#[test]
fn a_program_that_fits_nowhere_keeps_its_standby_and_is_rarely_downloaded_until_one_has_room() {
    let (mut world, others) = world_with_full_caches();
    let first = standby(&world);
    world.pass(secs(600));
    assert!(standby(&world) == first && world.has_problem(WAITS));
    assert!(others.iter().all(|name| downloads(&world, name) == 1));

    world.node(&others[2]).is_cache_full = false;
    world.pass(secs(70));
    assert_eq!(standby(&world), others[2]);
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
    take_cache(&mut world, &others[0]);
    (world.is_store_down, world.node(&owner).vitals.store_down) = (true, true);
    world.pass(secs(120));
    assert_eq!(standby(&world), first);
}

#[test]
fn a_better_placed_executor_without_a_cache_takes_over_only_from_another_without_one() {
    for (has_cache, expected) in [(true, "e1"), (false, "e2")] {
        let mut world = World::with_programs(2, 1, 1);
        world.node("e1").vitals.has_cache = has_cache;
        world.checkpoint("p0", &[1]);
        world.boot("e2", "r9");
        take_cache(&mut world, "e2");
        world.pass(secs(60));
        assert_eq!(standby(&world), expected);
    }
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

#[test]
fn a_standby_that_lacks_one_checkpoint_does_not_lose_its_older_copies_to_one_without_a_cache() {
    let (mut world, others) = world_with_full_caches();
    let (first, id) = (standby(&world), world.incarnation("p0").program);
    let base = Object::Layer(id, world.nodes[&first].warm[&id][0]);
    world.node(&first).copies.insert(base.clone());
    world.checkpoint("p0", &[1, 2]);
    take_cache(&mut world, &others[0]);
    world.pass(secs(120));
    let has_copy = world.nodes.values().any(|node| node.copies.contains(&base));
    assert_eq!((has_copy, world.has_problem(WAITS)), (true, true));
}

/// Each of the two moves looks fairer by itself.
#[test]
fn two_programs_do_not_change_standbys_together_and_back_again() {
    let mut world = World::new(1, 1);
    let programs = ["p0", "p1"];
    programs.iter().for_each(|name| _ = world.start(name).unwrap());
    world.boot("e1", "r1");
    world.pass(secs(1));
    programs.iter().for_each(|name| _ = world.checkpoint(name, &[1]));
    world.boot("e2", "r2");
    for _ in 0..10 {
        for name in ["e1", "e2"] {
            world.node(name).defers_orders = true;
            world.pass(ms(200));
            world.handle_deferred_orders(name);
        }
    }
    let mut standbys = programs.map(|name| world.inspect(name).standby.unwrap());
    standbys.sort();
    // It is told once as the candidate, and once as the standby.
    assert_eq!((standbys, downloads(&world, "e2")), (["e1".into(), "e2".into()], 2));
}

#[test]
fn an_owner_that_becomes_the_standby_of_its_failed_program_keeps_the_fallback_too() {
    let mut world = World::with_programs(2, 2, 1);
    let fallback = world.checkpoint("p0", &[1]);
    world.pass(secs(1));
    let latest = world.checkpoint("p0", &[2]);
    world.pass(secs(1));
    let id = world.incarnation("p0").program;
    world.kill(&["e1"]);
    world.end("p0", driftwood_protocol::control::Outcome::Failed("trap".into()));
    world.pass(secs(1));
    assert_eq!(world.node("e0").warm[&id], [fallback, latest].concat());
}
