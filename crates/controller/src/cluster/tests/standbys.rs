use std::collections::BTreeSet;

use driftwood_protocol::control::{Order, Outcome, Recovery, Report, Status};
use driftwood_protocol::holding::{Standbys, Supply};

use super::world::*;
use crate::cluster::{Command, TICK};
use crate::records::{Key, ProgramRecord, decode, encode};
use crate::view::Drain;

const WAITS: &str = "for a standby to get a copy";

fn standbys(world: &World) -> Vec<String> {
    world.inspect("p0").standbys
}

/// How often the executor has become a standby.
fn appointments(world: &World, name: &str) -> usize {
    world.nodes[name].appointments
}

/// Such an executor says at once that it has all that it should.
fn take_cache(world: &mut World, name: &str) {
    let node = world.node(name);
    (node.vitals.has_cache, node.is_cache_full) = (false, false);
}

fn set_status(world: &mut World, status: Status) {
    let (id, owner) = (world.incarnation("p0"), world.owner("p0"));
    world.node(&owner).programs.insert(id, status.clone());
    world.report(&owner, Report::Status(id, status));
}

/// `p0` has a checkpoint that no executor has room for. Also returns those that do not hold it.
fn world_with_full_caches() -> (World, Vec<String>) {
    let (mut world, others) = (World::with_programs(3, 3, 1), ["e3", "e4", "e5"]);
    world.nodes.values_mut().for_each(|node| node.is_cache_full = true);
    world.checkpoint("p0", &[1]);
    for name in others {
        world.boot(name, name);
        world.node(name).is_cache_full = true;
    }
    (world, others.map(String::from).into())
}

fn has_first_two_standbys(world: &World) -> bool {
    standbys(world) == ["e1", "e2"] || standbys(world) == ["e2", "e1"]
}

#[test]
fn small_clusters_are_green_with_as_many_standbys_as_they_can_have() {
    for executors in 1..=4 {
        let mut world = World::with_programs(executors, 1, 1);
        world.checkpoint("p0", &[1]);
        assert_eq!(standbys(&world).len(), (executors - 1).min(2));
        assert_eq!(world.cluster.status().problems, [""; 0]);
    }
}

#[test]
fn the_commit_of_a_failover_names_the_next_standby() {
    let mut world = World::with_programs(4, 4, 1);
    world.checkpoint("p0", &[1]);
    world.pass(secs(1));
    world.commits.clear();
    world.kill(&["e0"]);
    let mut writes = world.commits.iter().flatten();
    let first = writes.find_map(|it| crate::records_in_failover(&it.path, it.value.as_ref()?));
    let record: ProgramRecord = decode(&first.unwrap()[0].1).unwrap();
    let boots = ["e1", "e2", "e3"].map(|name| world.nodes[name].hello.boot);
    assert_eq!(Vec::from_iter(record.holders()), boots);
}

/// Has a standby report that it has no base, with this supply.
fn lack_base(world: &mut World, standby: &str, supply: Supply) {
    let program = world.incarnation("p0").program;
    world.node(standby).supplies.insert(program, supply);
    world.report(standby, world.nodes[standby].holding(program));
}

#[test]
fn a_standby_with_no_base_inherits_before_one_with_nothing_but_after_one_that_is_ready() {
    let heir_after = |first: &[Supply], second: &[Supply]| {
        let mut world = World::with_programs(3, 3, 1);
        world.checkpoint("p0", &[1]);
        first.iter().for_each(|it| lack_base(&mut world, "e1", *it));
        second.iter().for_each(|it| lack_base(&mut world, "e2", *it));
        world.kill(&["e0"]);
        world.owner("p0")
    };
    let [seeding, usable] = [Supply::Seeding, Supply::Usable].map(|it| it(Default::default()));
    assert_eq!(heir_after(&[seeding], &[usable]), "e2");
    assert_eq!(heir_after(&[seeding], &[usable, Supply::Unfed]), "e2");
    assert_eq!(heir_after(&[seeding], &[usable, seeding]), "e1");
    assert_eq!(heir_after(&[usable], &[]), "e2");
}

#[test]
fn a_standby_with_no_base_ends_no_drain_and_no_warning_but_is_not_soon_replaced() {
    let mut world = World::with_programs(3, 3, 1);
    world.checkpoint("p0", &[1]);
    for name in ["e3", "e4"] {
        world.boot(name, name);
        world.node(name).defers_orders = true;
    }
    let drain = |world: &mut World| world.command(Command::Drain("e1".into(), Drain::default()));
    drain(&mut world).unwrap_err();
    world.pass(secs(1));
    let successor = standbys(&world).pop().unwrap();
    lack_base(&mut world, &successor, Supply::Usable(Default::default()));
    lack_base(&mut world, "e2", Supply::Usable(Default::default()));
    world.pass(secs(300));

    drain(&mut world).unwrap_err();
    let program = world.inspect("p0");
    assert_eq!(program.standbys, ["e1", "e2", &successor]);
    assert_eq!(
        (program.ready_standbys, program.usable_standbys),
        (vec!["e1".into()], program.standbys)
    );
    assert!(world.has_problem(&format!("{WAITS} (1 can fail over meanwhile")));
}

#[test]
fn the_readier_standby_inherits_and_of_two_that_are_ready_the_healthier() {
    let heir_after = |trouble: fn(&mut World)| {
        let mut world = World::with_programs(4, 4, 1);
        world.checkpoint("p0", &[1]);
        world.node("e3").defers_orders = true;
        trouble(&mut world);
        world.pass(TICK * 2);
        world.kill(&["e0"]);
        world.owner("p0")
    };
    assert_eq!(heir_after(|_| {}), "e1");
    assert_eq!(heir_after(|world| world.fall_behind("e1", "p0")), "e2");
    assert_eq!(
        heir_after(|world| world.node("e1").vitals.pressure.shortage = Some(Shortage::Memory)),
        "e2"
    );
    assert_eq!(heir_after(|world| world.node("e1").set_load(110)), "e2");
    assert_eq!(heir_after(|world| world.kill(&["e1"])), "e2");
    let robbed_by_its_host = |world: &mut World| {
        world.node("e1").paused_percent = 20;
        world.pass(secs(5));
    };
    assert_eq!(heir_after(robbed_by_its_host), "e2");
    assert_eq!(heir_after(|world| world.node("e1").paused_percent = 20), "e1");
    let busy_but_ready = |world: &mut World| {
        world.fall_behind("e1", "p0");
        world.node("e2").vitals.pressure.shortage = Some(Shortage::Memory);
    };
    assert_eq!(heir_after(busy_but_ready), "e2");
}

#[test]
fn a_program_keeps_its_second_standby_between_turns_and_gives_it_up_in_a_long_sleep() {
    let mut world = World::with_programs(4, 4, 1);
    world.checkpoint("p0", &[1]);
    for _ in 0..4 {
        set_status(&mut world, Status::Running(Recovery::default()));
        set_status(&mut world, Status::Sleeping);
        world.pass(secs(300));
        assert_eq!(standbys(&world), ["e1", "e2"]);
    }
    world.pass(secs(310));
    assert_eq!((standbys(&world).len(), appointments(&world, "e2")), (1, 1));
    world.elect();
    world.pass(secs(5));
    assert!(standbys(&world).len() == 1 && !world.has_problem("standby"));

    set_status(&mut world, Status::Running(Recovery::default()));
    world.pass(TICK);
    assert_eq!(standbys(&world).len(), 2);
}

#[test]
fn the_executor_that_a_program_has_left_becomes_its_standby() {
    let mut world = World::with_programs(6, 6, 1);
    world.checkpoint("p0", &[1]);
    world.command(migrate("p0", "e1")).unwrap();
    assert_eq!(standbys(&world), ["e2", "e0"]);
}

#[test]
fn a_drain_waits_until_the_standby_that_takes_over_is_ready() {
    let mut world = World::with_programs(4, 4, 1);
    world.checkpoint("p0", &[1]);
    world.node("e3").defers_orders = true;
    let drain = world.ask(Command::Drain("e1".into(), Drain::default()));
    world.pass(secs(2));
    assert_eq!(standbys(&world), ["e2", "e1", "e3"]);
    assert!(!world.replies.contains_key(&drain));
    world.node("e3").defers_orders = false;
    world.wait(drain).unwrap();
    assert_eq!(standbys(&world), ["e2", "e3"]);
}

#[test]
fn an_executor_that_is_alone_in_its_rack_holds_no_more_than_twice_its_share() {
    let mut world = World::new(9, 1);
    world.boot("e9", "r9");
    world.pass(secs(1));
    (0..200).for_each(|index| _ = world.start(&format!("p{index}")).unwrap());
    world.pass(secs(5));
    let lone = world.cluster.fleet.executor(world.nodes["e9"].hello.boot).unwrap();
    assert!((110..=120).contains(&lone.holdings()), "it holds {}", lone.holdings());
}

#[test]
fn a_standby_without_room_for_one_program_loses_it_to_whichever_executor_has_room() {
    for roomy in 0..3 {
        let (mut world, others) = world_with_full_caches();
        world.node(&others[roomy]).is_cache_full = false;
        world.pass(secs(70));
        assert_eq!(standbys(&world)[0], others[roomy]);
    }
}

#[test]
fn a_program_that_fits_nowhere_keeps_its_standbys_and_is_rarely_offered_until_others_have_room() {
    let (mut world, others) = world_with_full_caches();
    world.pass(secs(590));
    assert!(has_first_two_standbys(&world) && world.has_problem(WAITS));
    assert!(others.iter().all(|name| appointments(&world, name) == 1));

    others[1..].iter().for_each(|name| world.node(name).is_cache_full = false);
    world.pass(secs(70));
    assert!(standbys(&world) == others[1..] && !world.has_problem(WAITS));
}

#[test]
fn better_placed_executors_without_room_take_turns_and_are_asked_again_after_ten_minutes() {
    let (mut world, others) = (World::with_programs(3, 1, 1), ["e3", "e4", "e5"]);
    world.checkpoint("p0", &[1]);
    for name in others {
        world.boot(name, "r9");
        world.node(name).is_cache_full = true;
    }
    world.pass(secs(590));
    assert_eq!(standbys(&world), ["e1", "e2"]);
    assert!(others.iter().all(|name| appointments(&world, name) == 1));

    world.node("e5").is_cache_full = false;
    world.pass(secs(70));
    assert_eq!(standbys(&world), ["e5", "e1"]);
}

/// It would be ready at once, though only the others have an older checkpoint.
#[test]
fn standbys_that_lack_one_checkpoint_do_not_lose_their_older_copies_to_one_without_a_cache() {
    for is_store_down in [false, true] {
        let (mut world, others) = world_with_full_caches();
        take_cache(&mut world, &others[0]);
        (world.is_store_down, world.node("e0").vitals.store_down) = (is_store_down, is_store_down);
        world.pass(secs(120));
        assert!(has_first_two_standbys(&world) && world.has_problem(WAITS));
    }
}

#[test]
fn a_better_placed_executor_without_a_cache_takes_over_only_from_another_without_one() {
    for has_cache in [true, false] {
        let mut world = World::with_programs(3, 1, 1);
        ["e1", "e2"].into_iter().for_each(|name| world.node(name).vitals.has_cache = has_cache);
        world.checkpoint("p0", &[1]);
        world.boot("e3", "r9");
        take_cache(&mut world, "e3");
        world.pass(secs(60));
        assert_eq!(standbys(&world).contains(&"e3".into()), !has_cache);
    }
}

/// Each of the two changes looks fairer by itself.
#[test]
fn two_programs_do_not_change_their_first_standbys_together_and_back_again() {
    let (mut world, programs) = (World::with_programs(1, 1, 2), ["p0", "p1"]);
    world.boot("e1", "r1");
    world.pass(secs(1));
    programs.iter().for_each(|name| _ = world.checkpoint(name, &[1]));
    world.boot("e2", "r2");
    world.pass(secs(2));
    world.commits.clear();
    world.pass(secs(2));
    assert!(world.commits.iter().flatten().all(|it| !it.path.starts_with("programs/")));
    let mut firsts = programs.map(|name| world.inspect(name).standby.unwrap());
    firsts.sort();
    assert_eq!((firsts, appointments(&world, "e2")), (["e1".into(), "e2".into()], 2));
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
    world.end("p0", Outcome::Failed("trap".into()));
    world.pass(secs(1));
    assert_eq!(world.node("e0").warm[&id], [fallback, latest].concat());
}

#[test]
fn a_failed_program_can_be_removed_though_its_saved_record_names_a_standby_that_has_died() {
    let mut world = World::with_programs(3, 3, 1);
    world.pass(secs(1));
    let standby = world.nodes["e1"].hello.boot;
    let path = Key::Program(world.incarnation("p0").program).path();
    world.end("p0", Outcome::Failed("trap".into()));
    world.kill(&["e1"]);
    // A leader does not always dismiss standbys in the commit that saves the failure.
    let stored = world.metadata.get_mut(&path).unwrap();
    let record = ProgramRecord { standbys: vec![standby], ..decode(stored).unwrap() };
    *stored = encode(&record);
    world.elect();
    world.pass(secs(1));
    world.command(Command::Remove("p0".into())).unwrap();
}

#[test]
fn a_standby_hears_of_checkpoints_only_while_no_owner_feeds_it_and_is_replaced_if_that_lasts() {
    let mut world = World::new(4, 4);
    world.nodes.iter_mut().for_each(|(name, node)| node.vitals.address = Some(name.clone()));
    world.pass(TICK);
    world.start("p0").unwrap();
    let (id, layers) = (world.incarnation("p0").program, world.checkpoint("p0", &[1]));
    world.pass(secs(1));
    assert_eq!(world.nodes["e1"].warm[&id], []);

    world.node("e1").supplies.insert(id, Supply::Unfed);
    world.report("e1", world.nodes["e1"].holding(id));
    assert!(world.nodes["e1"].warm[&id] == layers && world.has_problem(WAITS));
    world.pass(secs(70));
    assert!(standbys(&world) == ["e2", "e3"] && !world.has_problem(WAITS));
    let addresses = standbys(&world).into_iter().map(Some).collect();
    let last_feed = world.nodes["e0"].received.iter().rfind(|it| matches!(it, Order::Feed(..)));
    assert_eq!(last_feed, Some(&Order::Feed(id, Standbys { addresses, ..Standbys::default() })));
}

#[test]
fn a_standby_whose_appointment_was_never_saved_is_told_to_stand_down() {
    let mut world = World::with_programs(4, 4, 1);
    let id = world.incarnation("p0").program;
    world.node("e3").warm.insert(id, Vec::new());
    world.report("e3", world.nodes["e3"].holding(id));
    assert!(world.nodes["e3"].warm.is_empty());
}

#[test]
fn a_new_leader_ends_no_feed_to_a_standby_that_has_yet_to_find_it() {
    let mut world = World::with_programs(3, 3, 1);
    world.nodes.iter_mut().for_each(|(name, node)| node.vitals.address = Some(name.clone()));
    world.node("e1").is_paused = true;
    world.node("e0").received.clear();
    world.elect();
    world.pass(ms(100));
    world.node("e1").is_paused = false;
    world.connect("e1");
    world.pass(secs(1));
    let feeds = world.nodes["e0"].received.iter().filter_map(|order| match order {
        Order::Feed(_, standbys) => Some(standbys.addresses.iter().flatten().count()),
        _ => None,
    });
    assert_eq!(feeds.min(), Some(2));
}

#[test]
fn the_second_standby_begins_to_restore_when_the_first_dies_just_after_the_owner() {
    let mut world = World::with_programs(8, 8, 1);
    let (id, [first, second]) =
        (world.incarnation("p0").program, standbys(&world).try_into().unwrap());
    world.is_journal_down = true;
    world.kill(&["e0"]);
    assert!(world.nodes[&first].replicas.contains(&id));
    world.kill(&[&first]);
    assert!(world.nodes[&second].replicas.contains(&id));
}

#[test]
fn a_ready_standby_inherits_though_another_executor_was_asked_while_it_was_unfit() {
    let mut world = World::with_programs(8, 8, 1);
    let (id, standbys) = (world.incarnation("p0").program, standbys(&world));
    let set_unfit = |world: &mut World, is_unfit| {
        standbys.iter().for_each(|name| world.node(name).vitals.metadata_down = is_unfit);
        world.pass(TICK);
    };
    set_unfit(&mut world, true);
    world.is_journal_down = true;
    world.kill(&["e0"]);
    assert!(
        world.nodes.iter().any(|(name, it)| it.replicas.contains(&id) && !standbys.contains(name))
    );
    set_unfit(&mut world, false);
    world.is_journal_down = false;
    world.pass(TICK);
    assert_eq!(world.owner("p0"), standbys[0]);
}

#[test]
fn copies_do_not_queue_for_the_last_executor_of_a_rack_but_move_there_later() {
    let mut world = World::with_programs(8, 4, 128);
    world.pass(secs(5));
    world.nodes.values_mut().for_each(|node| node.is_seeded_slowly = true);
    world.kill(&["e0", "e4"]);
    world.pass(secs(2));
    world.kill(&["e5"]);
    world.pass(secs(2));
    let executors = world.cluster.fleet.executors().values();
    let queues = Vec::from_iter(executors.map(|it| it.unready().len()));
    let mean = queues.iter().sum::<usize>() / 5;
    assert!(mean > 20 && queues.iter().all(|it| *it < mean * 4 / 3), "{queues:?}");
    let in_racks = |world: &World, count| {
        let racks = |name: &str| {
            let holders = world.inspect(name).standbys.into_iter().chain([world.owner(name)]);
            BTreeSet::from_iter(holders.map(|it| world.nodes[&it].hello.rack.clone())).len()
        };
        (0..128).filter(|index| racks(&format!("p{index}")) == count).count()
    };
    assert_eq!(in_racks(&world, 1), 0);

    for _ in 0..60 {
        for name in ["e1", "e2", "e3", "e6", "e7"] {
            for id in std::mem::take(&mut world.node(name).supplies).into_keys() {
                let report = world.nodes[name].holding(id);
                world.report(name, report);
            }
        }
        world.pass(secs(1));
        assert!(!world.has_problem(WAITS));
    }
    assert_eq!(in_racks(&world, 3), 128);
}

#[test]
fn a_rack_whose_executors_are_neighbours_in_the_ring_is_inherited_evenly() {
    let (mut world, rack) = (World::new(20, 1), Vec::from_iter((0..20).map(|it| format!("e{it}"))));
    let survivors = Vec::from_iter((20..80).map(|it| format!("e{it}")));
    for (index, name) in survivors.iter().enumerate() {
        world.boot(name, &format!("r{}", 1 + index % 3));
    }
    world.pass(secs(1));
    (0..80 * 30).for_each(|index| _ = world.start(&format!("p{index}")).unwrap());
    world.pass(secs(20));
    world.commits.clear();
    world.pass(secs(5));
    assert!(world.commits.iter().flatten().all(|it| !it.path.starts_with("programs/")));

    let fleet = &world.cluster.fleet;
    let owner = fleet.executor(world.nodes["e0"].hello.boot).unwrap();
    let as_second = fleet.executors().keys().map(|&it| fleet.rack_share(owner, it, false));
    assert!(as_second.clone().max() <= Some(26), "{:?}", Vec::from_iter(as_second));

    world.kill(&Vec::from_iter(rack.iter().map(String::as_str)));
    let loads = BTreeSet::from_iter(survivors.iter().map(|it| world.load(it)));
    assert!(loads.last() <= Some(&45), "{loads:?}");
}

#[test]
fn a_new_leader_has_the_standby_of_a_program_with_users_begin_before_the_seal_ends() {
    for asks_first in [true, false] {
        let mut world = World::with_programs(4, 4, 1);
        let (id, heir) = (world.incarnation("p0").program, standbys(&world).remove(0));
        world.nodes.remove("e0");
        world.elect();
        world.is_journal_down = true;
        while world.evictions().is_empty() {
            asks_first.then(|| world.ask_for("p0"));
            world.pass(TICK);
        }
        assert_eq!(world.nodes[&heir].replicas.contains(&id), asks_first);
        world.ask_for("p0");
        assert!(world.nodes[&heir].replicas.contains(&id));
    }
}
