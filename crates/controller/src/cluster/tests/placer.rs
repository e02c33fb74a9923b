//! What holds for every reason to place a program, since one placer decides.

use std::collections::BTreeSet;

use driftwood_protocol::control::{Report, Status};

use super::world::*;
use crate::cluster::Command;
use crate::view::{Drain, RefusalKind};

fn drain(name: &str) -> Command {
    Command::Drain(name.into(), Drain::default())
}

/// Executors `e0`, `e1`… at these sites.
fn at_sites(sites: &[&str]) -> World {
    let mut world = World::new(0, 1);
    sites.iter().enumerate().for_each(|(index, site)| world.boot(&format!("e{index}"), site));
    world.pass(secs(1));
    world
}

fn start_all(world: &mut World, count: usize) -> Vec<String> {
    let names = Vec::from_iter((0..count).map(|index| format!("p{index}")));
    names.iter().for_each(|name| _ = world.start(name).unwrap());
    world.pass(secs(1));
    names
}

/// Has the program's owner find that it cannot read it, and another executor take it.
fn refuse(world: &mut World, name: &str) {
    let (id, owner) = (world.incarnation(name), world.owner(name));
    let status = Status::Unreadable(world.node(&owner).vitals.durable, "it is newer".into());
    world.node(&owner).conclude(id, status.clone());
    world.report(&owner, Report::Status(id, status));
}

#[test]
fn programs_are_spread_over_zones_before_racks_and_each_has_holders_in_three_racks_of_two_zones() {
    let mut world =
        at_sites(&["z0/r0", "z0/r1", "z1/r0", "z1/r1", "z0/r0", "z0/r1", "z1/r0", "z1/r1"]);
    let names = start_all(&mut world, 16);
    let rack = |executor: String| executor[1..].parse::<u8>().unwrap() % 4;
    let zone = |executor| rack(executor) / 2;
    assert_ne!(zone(world.owner("p0")), zone(world.owner("p1")));
    for name in &names {
        let holders = || world.inspect(name).standbys.into_iter().chain([world.owner(name)]);
        assert_eq!(BTreeSet::from_iter(holders().map(rack)).len(), 3, "{name}");
        assert_eq!(BTreeSet::from_iter(holders().map(zone)).len(), 2, "{name}");
    }
}

#[test]
fn the_first_standby_is_in_another_zone_and_the_second_in_the_owners_also_after_a_failover() {
    let sites = ["z0/r0", "z1/r0", "z2/r0", "z0/r1", "z1/r1", "z2/r1", "z0/r2", "z1/r2", "z2/r2"];
    let mut world = at_sites(&sites);
    let names = start_all(&mut world, 18);
    let zone = |executor: &str| executor[1..].parse::<u8>().unwrap() % 3;
    for lost in [&[][..], &["e0"], &["e1", "e4", "e7"]] {
        world.kill(lost);
        world.pass(secs(2));
        for name in &names {
            let (home, standbys) = (zone(&world.owner(name)), world.inspect(name).standbys);
            let are_at_home = Vec::from_iter(standbys.iter().map(|it| zone(it) == home));
            assert_eq!(are_at_home, [false, true], "{name} without {lost:?}");
        }
    }
}

#[test]
fn a_standby_moves_to_another_zone_once_there_is_one_and_back_to_another_rack_when_that_is_lost() {
    let mut world = at_sites(&["z0/r0", "z0/r0", "z0/r1"]);
    start_all(&mut world, 1);
    assert_eq!((world.owner("p0"), world.inspect("p0").standby), ("e0".into(), Some("e2".into())));
    world.boot("e3", "z1/r0");
    world.pass(secs(1));
    assert_eq!(world.inspect("p0").standbys, ["e3", "e2"]);
    world.kill(&["e3"]);
    world.pass(secs(1));
    assert_eq!(world.inspect("p0").standbys, ["e2", "e1"]);
}

#[test]
fn a_start_that_is_refused_says_what_rules_each_executor_out() {
    let mut world = World::new(4, 4);
    world.command(drain("e0")).unwrap();
    world.node("e1").vitals.pressure.shortage = Some(Shortage::Memory);
    world.node("e2").vitals.pressure.shortage = Some(Shortage::Memory);
    world.node("e3").vitals.disk_hangs = true;
    world.pass(secs(16));
    let refusal = world.start("p").unwrap_err();
    assert_eq!(refusal.kind, RefusalKind::Overloaded);
    assert_eq!(
        refusal.error,
        "no executor can take it: e1 and e2 are overloaded; e3 is cut off from an anchor, a store \
         or a disk; e0 is drained"
    );
}

#[test]
fn status_says_why_a_program_has_no_executor() {
    let mut world = World::with_programs(2, 2, 1);
    world.command(drain("e1")).unwrap();
    refuse(&mut world, "p0");
    assert!(
        world.has_problem("for p0, e1 is drained; e0 is too small for it, or of another version")
    );
}

#[test]
fn a_program_with_nowhere_to_go_keeps_no_other_on_a_drained_executor_and_the_drain_says_why() {
    let mut world = World::with_programs(2, 2, 6);
    assert_eq!(world.owner("p0"), "e0");
    refuse(&mut world, "p0");
    let refusal = world.command(drain("e1")).unwrap_err();
    assert_eq!(
        refusal.error,
        "`e1` still has 1 programs; e0 is too small for it, or of another version"
    );
}

#[test]
fn rebalancing_sends_no_program_to_an_executor_that_has_refused_it() {
    let mut world = World::with_programs(2, 2, 16);
    let names = Vec::from_iter((0..16).map(|index| format!("p{index}")));
    let refused = BTreeSet::from_iter(names.iter().filter(|name| world.owner(name) == "e0"));
    refused.iter().for_each(|name| refuse(&mut world, name));
    world.pass(secs(120));
    assert!(world.load("e0") >= 7);
    assert!(refused.iter().all(|name| world.owner(name) == "e1"));
}

#[test]
fn operators_moves_share_the_limit_with_all_others_and_wait_their_turn() {
    let mut world = World::with_programs(2, 2, 12);
    world.node("e1").defers_orders = true;
    let names = (0..12).map(|index| format!("p{index}")).filter(|it| world.owner(it) == "e0");
    let requests =
        Vec::from_iter(Vec::from_iter(names).iter().map(|it| world.ask(migrate(it, "e1"))));
    assert_eq!((requests.len(), world.node("e1").unread.len()), (6, 4));
    world.node("e1").defers_orders = false;
    requests.into_iter().for_each(|request| _ = world.wait(request).unwrap());
    assert_eq!(world.load("e1"), 12);
}

#[test]
fn programs_that_lose_every_holder_are_not_all_fetched_by_the_emptiest_executor() {
    let mut world = World::with_programs(3, 3, 12);
    let heirs = ["e3", "e4", "e5", "e6"];
    for name in heirs {
        world.boot(name, name);
        let memory = &mut world.node(name).vitals.memory;
        (memory.capacity_bytes, memory.used_bytes) = (100, if name == "e3" { 0 } else { 65 });
        world.node(name).vitals.programs = 100;
    }
    world.pass(secs(1));
    heirs.iter().for_each(|name| world.node(name).defers_orders = true);
    world.is_journal_down = true;
    world.kill(&["e0", "e1", "e2"]);
    world.is_journal_down = false;
    world.pass(ms(100));
    let owners = Vec::from_iter((0..12).map(|index| world.owner(&format!("p{index}"))));
    assert_eq!(heirs.map(|name| owners.iter().filter(|it| *it == name).count()), [3; 4]);
}
