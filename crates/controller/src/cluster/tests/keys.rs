use driftwood_protocol::audit::Object;
use driftwood_protocol::{KeyId, KeyRing, ModuleHash, Term};

use super::world::*;
use crate::Vault;
use crate::cluster::{Census, Command, Input, Output, RequestId};
use crate::records::decrypt;
use crate::view::{KeyState, RefusalKind};

/// The newest key that the executor has been sent, and the one that it has been told to write with.
fn told(world: &World, executor: &str) -> (u64, u64) {
    let ring = world.nodes[executor].cluster_info.keys.as_ref().unwrap();
    (ring.newest().0, ring.current.0)
}

fn saved(world: &World) -> KeyRing {
    decrypt(&world.metadata["cluster/keys"], &world.vault).unwrap()
}

/// Retires what can be, if the stores hold `census`, and returns the keys that are left.
fn retire(world: &mut World, census: Census) -> Vec<u64> {
    world.census = Some(census);
    world.command(Command::CountKeys).unwrap();
    world.command(Command::RetireKeys).unwrap();
    let ring = saved(world);
    assert_eq!(world.nodes["e0"].cluster_info.keys.as_ref(), Some(&ring));
    ring.keys.keys().map(|id| id.0).collect()
}

fn rotated_twice() -> World {
    let mut world = World::with_programs(3, 3, 3);
    (0..2).for_each(|_| _ = world.command(Command::RotateKey).unwrap());
    world
}

#[test]
fn nobody_is_sent_a_key_before_it_is_saved_or_writes_with_it_before_all_can_read_it() {
    let mut world = World::with_programs(3, 3, 3);
    world.is_metadata_down = true;
    world.node("e1").defers_orders = true;
    let rotate = world.ask(Command::RotateKey);
    world.connect("e0");
    world.pass(ms(500));
    assert_eq!(told(&world, "e0"), (1, 1));

    world.is_metadata_down = false;
    world.pass(secs(5));
    assert_eq!((told(&world, "e0"), told(&world, "e1")), ((2, 1), (1, 1)));
    assert!(!world.replies.contains_key(&rotate));

    world.node("e1").defers_orders = false;
    world.wait(rotate).unwrap();
    assert!(["e0", "e1", "e2"].iter().all(|executor| told(&world, executor) == (2, 2)));
}

#[test]
fn a_new_leader_finishes_a_rotation_and_asking_again_adds_no_other_key() {
    let mut world = World::with_programs(3, 3, 3);
    world.node("e1").defers_orders = true;
    let refusal = world.command(Command::RotateKey).unwrap_err();
    assert!(refusal.kind == RefusalKind::Pending && refusal.error.contains("e1"));
    let added = saved(&world).keys;

    world.elect();
    let again = world.ask(Command::RotateKey);
    world.kill(&["e1"]);
    world.wait(again).unwrap();
    assert_eq!((saved(&world).keys, told(&world, "e0")), (added, (2, 2)));
}

#[test]
fn an_executor_that_has_only_just_joined_does_not_turn_a_rotation_into_nothing() {
    let mut world = World::with_programs(3, 3, 3);
    world.boot("e3", "r0");
    world.command(Command::RotateKey).unwrap();
    assert_eq!(told(&world, "e3"), (2, 2));
}

#[test]
fn a_key_is_retired_only_once_no_object_and_no_log_needs_it() {
    let mut world = rotated_twice();
    let under = |key| [(KeyId(key), 1)].into();
    world.command(Command::RetireKeys).unwrap();
    assert_eq!(retire(&mut world, Census { logs: under(1), ..Census::default() }), [1, 2, 3]);

    world.census = Some(Census { objects: under(2), ..Census::default() });
    world.command(Command::CountKeys).unwrap();
    let states: Vec<_> = world.cluster.keys().keys.iter().map(|key| key.state).collect();
    assert_eq!(states, [KeyState::Unneeded, KeyState::Needed, KeyState::Current]);

    assert_eq!(retire(&mut world, Census { objects: under(2), ..Census::default() }), [2, 3]);
    assert_eq!(retire(&mut world, Census::default()), [3]);
}

#[test]
fn no_key_is_retired_while_an_executor_may_still_write_with_it() {
    let mut world = World::with_programs(3, 3, 3);
    world.command(Command::RotateKey).unwrap();
    world.node("e1").vitals.keys.writes = KeyId(1);
    world.pass(secs(1));
    assert_eq!(retire(&mut world, Census::default()), [1, 2]);
}

#[test]
fn no_key_is_retired_while_an_executor_is_down_whose_files_may_need_it() {
    let mut world = World::with_programs(3, 3, 3);
    world.kill(&["e1"]);
    world.command(Command::RotateKey).unwrap();
    world.elect();
    world.pass(secs(10));
    assert_eq!(retire(&mut world, Census::default()), [1, 2]);
    assert_eq!(world.cluster.keys().renewing, ["e1"]);

    world.command(Command::Forget("e1".into())).unwrap();
    assert_eq!(retire(&mut world, Census::default()), [2]);
}

#[test]
fn no_key_is_retired_while_a_layer_that_is_named_cannot_be_seen() {
    let mut world = rotated_twice();
    let program = world.incarnation("p0").program;
    let layer = Object::Layer(program, world.checkpoint("p0", &[1])[0]);
    let unseen = || Census { unseen: vec![layer.clone()], ..Census::default() };
    assert_eq!(retire(&mut world, unseen()), [1, 2, 3]);

    world.checkpoint("p0", &[2]);
    world.checkpoint("p0", &[3]);
    world.pass(secs(1));
    assert_eq!(retire(&mut world, unseen()), [3]);
}

#[test]
fn no_key_is_retired_while_the_audit_knows_of_damage_that_a_census_cannot_see() {
    for is_found_after_census in [false, true] {
        let mut world = rotated_twice();
        let layer = super::audit::checkpoint(&mut world, "p0", &[1]);
        world.census = Some(Census::default());
        world.command(Command::CountKeys).unwrap();
        world.damaged.insert(layer.clone());
        world.input(Input::Lost(vec![layer.key()]));
        if !is_found_after_census {
            world.census = Some(Census::default());
            world.command(Command::CountKeys).unwrap();
            assert_eq!(world.cluster.keys.view().keys[0].state, KeyState::Needed);
        }
        world.command(Command::RetireKeys).unwrap();
        assert_eq!(saved(&world).keys.len(), 3);
    }
}

#[test]
fn a_census_that_fails_is_reported_and_retires_nothing() {
    let mut world = rotated_twice();
    assert_eq!(world.command(Command::CountKeys).unwrap_err().kind, RefusalKind::Unavailable);
    world.command(Command::RetireKeys).unwrap();
    assert_eq!(saved(&world).keys.len(), 3);
}

#[test]
fn nobody_leads_a_cluster_that_has_lost_its_keys() {
    let mut world = World::with_programs(3, 3, 3);
    world.metadata.remove("cluster/keys");
    let refusal = world.follow(Term(2)).follower.check().unwrap_err().to_string();
    assert!(refusal.contains("`cluster/keys`") && refusal.contains("backup"), "{refusal}");
}

#[test]
fn every_record_is_moved_to_a_new_key_file_and_status_says_so_until_then() {
    let mut world = World::with_programs(3, 3, 300);
    let ring = saved(&world);
    world.vault = Vault::new(b"new").replacing(b"key");
    world.is_metadata_down = true;
    world.elect();
    assert!(world.has_problem("303 records"));

    world.is_metadata_down = false;
    world.pass(secs(1));
    assert!(!world.has_problem("records"));
    world.vault = Vault::new(b"new");
    world.elect();
    let read = (world.cluster.fleet.programs().len(), world.cluster.apps().len(), saved(&world));
    assert_eq!(read, (300, 1, ring));
}

#[test]
fn a_census_of_many_programs_is_prepared_over_several_ticks_and_expects_them_all() {
    let mut world = World::with_programs(3, 3, 1_500);
    (0..1_500).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[1]));
    world.command(Command::RotateKey).unwrap();
    let mut expected_after = |input| {
        world.cluster.handle(world.now, input);
        std::iter::from_fn(|| world.cluster.poll_output()).find_map(|output| match output {
            Output::TakeCensus(expected) => Some(expected.objects.len()),
            _ => None,
        })
    };
    assert_eq!(expected_after(Input::Command(RequestId(0), Command::CountKeys)), None);
    assert_eq!(expected_after(Input::Tick), Some(1 + 1_500));
}

#[test]
fn no_key_is_retired_under_a_module_that_is_stored_and_not_yet_named() {
    let (mut deploying, restoring) = (World::new(2, 2), World::restoring());
    deploying.command(Command::Reserve(ModuleHash("new".into()), Default::default())).unwrap();
    let [mut deploying, _] = [deploying, restoring].map(|mut world| {
        world.command(Command::RotateKey).unwrap();
        assert_eq!(retire(&mut world, Census::default()), [1, 2]);
        world
    });
    deploying.command(deployment("new")).unwrap();
    assert_eq!(retire(&mut deploying, Census::default()), [2]);
}

#[test]
fn a_console_needs_its_key_only_while_its_program_has_not_run_again() {
    let mut world = World::with_programs(1, 1, 3);
    let names = ["p0", "p1", "p2"];
    names.iter().for_each(|it| world.fail(it));
    let consoles = names.map(|name| {
        let spec = &world.cluster.named_program(name).unwrap().spec;
        spec.id.console_key(&spec.uid)
    });
    world.command(Command::Retry("p1".into(), Default::default())).unwrap();
    world.command(Command::Rewind("p2".into(), Default::default())).unwrap();
    world.fail("p2");
    world.command(Command::RotateKey).unwrap();
    world.ask(Command::CountKeys);
    assert_eq!(consoles.map(|it| world.expected.is_obsolete(&it)), [false, true, true]);
    assert!(!world.expected.is_obsolete("programs/2/layer-00000001-0000000001"));
}
