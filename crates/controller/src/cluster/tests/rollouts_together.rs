//! Commands that meet an earlier rollout, and must not undo it or be undone by it.

use driftwood_protocol::control::Report;

use super::rollback_steps::app;
use super::rollbacks::{KEEP_STATE, after_bad_release, roll_back};
use super::rollouts::busy;
use super::world::*;
use crate::cluster::{Command, Steer};
use crate::view::{Promote, Rewind, Upgrade, UpgradeApp};

const NAMES: [&str; 4] = ["p0", "p1", "p2", "p3"];

fn set_busy(world: &mut World, is_busy: bool) {
    for name in NAMES {
        world.call_upgrades_off(name, busy().filter(|_| is_busy));
        world.report(&world.owner(name), Report::TurnEnded(world.incarnation(name).program));
    }
    world.pass(secs(if is_busy { 0 } else { 40 }));
}

/// Every program still has "bad", and takes "one" when its turn ends.
fn in_rollback() -> World {
    let (mut world, _) = after_bad_release(4);
    set_busy(&mut world, true);
    roll_back(&mut world, KEEP_STATE).unwrap();
    assert_eq!(world.settled().waiting, 4);
    world
}

fn counts<const N: usize>(world: &World, modules: [&str; N]) -> [usize; N] {
    modules.map(|it| world.running(it).len())
}

#[test]
fn a_rollback_goes_on_beneath_a_canary_and_after_it() {
    for is_ended in [false, true] {
        let mut world = in_rollback();
        world.deploy_canary("fix", "50%");
        if is_ended {
            world.deploy("fix");
        }
        world.elect();
        set_busy(&mut world, false);
        assert_eq!(counts(&world, ["one", "fix"]), if is_ended { [4, 0] } else { [2, 2] });
    }
}

#[test]
fn an_upgrade_goes_on_beneath_a_canary_and_neither_takes_its_programs_nor_ends_with_its_rollback() {
    for is_rolled_back in [false, true] {
        let mut world = World::with_programs(2, 2, 4);
        set_busy(&mut world, true);
        world.release("two", "");
        world.deploy_canary("three", "50%");
        if is_rolled_back {
            roll_back(&mut world, KEEP_STATE).unwrap();
        }
        set_busy(&mut world, false);
        world.deploy("four");
        world.elect();
        world.pass(secs(20));
        assert_eq!(counts(&world, ["two", "three"]), if is_rolled_back { [4, 0] } else { [2, 2] });
    }
}

#[test]
fn new_limits_reach_busy_programs_at_once_and_do_not_end_their_rollback() {
    let mut world = in_rollback();
    world.deploy_with("one", "memory = '77MiB'");
    world.steer(Steer::Upgrade(UpgradeApp { keep_code: true, ..UpgradeApp::default() })).unwrap();
    assert_eq!((world.settled().up_to_date, counts(&world, ["bad"])), (4, [4]));
    world.take_assignments();
    set_busy(&mut world, false);
    assert_eq!(counts(&world, ["one"]), [4]);
    assert!(world.take_assignments().iter().all(|it| it.spec.memory_bytes == 77 << 20));
}

#[test]
fn a_program_stays_in_its_rollback_unless_it_has_really_been_given_other_code_by_hand() {
    let mut world = in_rollback();
    world.deploy_with("fix", "memory = '77MiB'");
    let upgrade = |name: &str, keep_code| {
        Command::Upgrade(name.into(), Upgrade { keep_code, ..Upgrade::default() })
    };
    world.command(upgrade("p0", false)).unwrap_err();
    world.command(upgrade("p1", true)).unwrap();
    world.command(Command::Rewind("p2".into(), Rewind::default())).unwrap();
    world.call_upgrades_off("p3", None);
    world.command(upgrade("p3", false)).unwrap();
    set_busy(&mut world, false);
    assert_eq!((world.running("fix"), counts(&world, ["one"])), (vec!["p3".into()], [3]));
    assert_eq!(NAMES.map(|it| world.memory_mib(it) == 77), [false, true, false, true]);
}

#[test]
fn memory_that_a_retry_has_raised_stays_until_the_next_rollout() {
    for has_the_code in [true, false] {
        let mut world = World::with_programs(1, 1, 1);
        if !has_the_code {
            world.fail("p0");
        }
        world.release("two", "memory = '64MiB'");
        if has_the_code {
            world.fail("p0");
        }
        world.deploy_with("two", "memory = '512MiB'");
        world.command(Command::Retry("p0".into(), Default::default())).unwrap();
        world.elect();
        world.pass(secs(10));
        assert_eq!((counts(&world, ["two"]), world.memory_mib("p0")), ([1], 512));
        world.release("two", "memory = '128MiB'");
        assert_eq!(world.memory_mib("p0"), 128);
    }
}

#[test]
fn a_canary_never_brings_back_the_settings_or_the_code_of_a_release_that_is_over() {
    for (plan, is_rolled_out) in
        [("upgrade.keep = ['x']", true), ("upgrade.keep = ['x']", false), ("", false)]
    {
        let mut world = World::with_programs(1, 1, 1);
        world.release("old", "lifetime.ended = '5s'");
        world.deploy_with("new", "");
        if is_rolled_out {
            world.release("new", "");
        }
        world.command(Command::DeployCanary(app("new", plan), "1%".parse().unwrap())).unwrap();
        world.elect();
        world.start("spared").unwrap();
        assert_eq!(world.cluster.apps.deployed()["chat"].manifest.lifetime.ended_ms, None);
        let expected = if is_rolled_out { "new" } else { "old" };
        assert_eq!(counts(&world, [expected]), [2]);
        roll_back(&mut world, KEEP_STATE).unwrap();
        assert_eq!(world.settled().up_to_date, 2);
        assert_eq!(counts(&world, [expected]), [2]);
    }
}

#[test]
fn a_promotion_is_refused_if_the_canary_is_not_the_one_that_was_seen() {
    let mut world = World::with_programs(1, 1, 4);
    ["seen", "unseen"].iter().for_each(|it| world.deploy_canary(it, "50%"));
    let promote = |revision| Steer::Promote(Promote { force: true, revision: Some(revision) });
    assert!(world.steer(promote(2)).unwrap_err().error.contains("revision 3, and not 2"));
    assert_eq!(world.settled().up_to_date, 2);
    (0..2).for_each(|_| _ = world.steer(promote(3)).unwrap());
    assert_eq!(world.settled().up_to_date, 4);
}

#[test]
fn a_rollback_still_reaches_a_program_whose_turn_has_outlasted_ten_deploys() {
    let mut world = in_rollback();
    (0..12).for_each(|number| world.deploy(&format!("v{number}")));
    set_busy(&mut world, false);
    assert_eq!(counts(&world, ["one"]), [4]);
}
