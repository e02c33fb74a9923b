//! What a rollback does to one program: which moment it goes back to, and what may run meanwhile.

use std::sync::Arc;

use driftwood_protocol::control::{Assignment, Order, Outcome};
use driftwood_protocol::upgrade::NotUpgraded;
use driftwood_protocol::{Layer, ModuleHash, ProgramId};

use super::rollbacks::{KEEP_STATE, REWIND, after_bad_release, roll_back};
use super::rollouts::busy;
use super::world::*;
use crate::cluster::{Command, Steer};
use crate::records::{App, Key, Rollout};
use crate::view::{Hitch, ProgramState, Rewind, Rollback, RolloutKind, Upgrade, UpgradeApp};

pub fn app(module: &str, more: &str) -> App {
    let manifest =
        format!("name = 'chat'\nmodule = 'chat.wasm'\nenv = {{ A = 'app', B = 'app' }}\n{more}");
    App { manifest: manifest.parse().unwrap(), module: ModuleHash(module.into()) }
}

impl World {
    pub fn reserve(&mut self, app: App) -> App {
        self.command(Command::Reserve(app.module.clone(), self.cluster.edition().0)).unwrap();
        app
    }

    pub fn deploy_with(&mut self, module: &str, more: &str) {
        let app = self.reserve(app(module, more));
        self.command(Command::Deploy(app)).unwrap();
    }

    pub fn release(&mut self, module: &str, more: &str) {
        self.deploy_with(module, more);
        self.upgrade_app();
        self.settled();
    }

    pub fn memory_mib(&self, name: &str) -> u64 {
        self.cluster.named_program(name).unwrap().spec.memory_bytes >> 20
    }

    /// Those since the last call, in order.
    pub fn take_assignments(&mut self) -> Vec<Assignment> {
        let orders = self.nodes.values_mut().flat_map(|it| std::mem::take(&mut it.received));
        let mut all = Vec::from_iter(orders.flat_map(|it| match it {
            Order::Assign(it) => vec![it],
            Order::Sync(page) => page.items,
            _ => Vec::new(),
        }));
        all.sort_by_key(|it| it.epoch);
        all
    }
}

fn rewound_to(world: &World) -> (String, Vec<Layer>) {
    let program = world.inspect("p0");
    (program.module.0, program.history.parent().expect("it was rewound").checkpoint.layers.clone())
}

#[test]
fn failed_code_that_is_rewound_to_give_its_state_takes_no_input_under_any_leader() {
    let (mut world, _) = after_bad_release(1);
    world.fail("p0");
    world.call_upgrades_off("p0", Some(NotUpgraded::Interrupted("the store is down".into())));
    world.take_assignments();
    roll_back(&mut world, KEEP_STATE).unwrap();
    world.pass(secs(3));
    world.elect();
    assert!(!world.inspect("p0").program.held, "there is nothing to release");
    world.call_upgrades_off("p0", None);
    assert_eq!(world.settled().rewound, 1);

    let all = world.take_assignments();
    let (bad, good): (Vec<_>, Vec<_>) = all.iter().partition(|it| it.spec.module.0 == "bad");
    assert!(!bad.is_empty() && bad.iter().all(|it| it.permit.hold.is_handing_back()));
    assert!(!good.is_empty() && good.iter().all(|it| !it.permit.hold.is_held()));
}

#[test]
fn a_rewound_program_whose_state_is_not_taken_is_failed_again_and_keeps_every_way_back() {
    for why in [busy(), Some(NotUpgraded::Refused("no".into()))] {
        let (mut world, layers) = after_bad_release(1);
        world.fail("p0");
        world.call_upgrades_off("p0", why);
        for _ in 0..20 {
            roll_back(&mut world, KEEP_STATE).unwrap();
            world.settled();
            world.elect();
            assert_eq!((world.settled().rewound, world.stragglers(Hitch::Failed).len()), (1, 1));
            world.pass(secs(1));
            assert_eq!(world.state("p0"), ProgramState::Failed);
        }
        roll_back(&mut world, REWIND).unwrap();
        assert_eq!((world.settled().up_to_date, rewound_to(&world)), (1, ("one".into(), layers)));
        assert!(!world.inspect("p0").program.held);
    }
}

#[test]
fn a_program_that_waits_to_give_its_state_is_failed_again_if_its_rollback_is_replaced() {
    let (mut world, _) = after_bad_release(1);
    world.fail("p0");
    world.call_upgrades_off("p0", Some(NotUpgraded::Interrupted("the store is down".into())));
    roll_back(&mut world, KEEP_STATE).unwrap();
    world.settled();
    world.release("bad", "");
    world.pass(secs(2));
    assert_eq!(world.state("p0"), ProgramState::Failed);
    world.command(Command::Retry("p0".into(), Default::default())).unwrap();
    assert!(!world.take_assignments().pop().unwrap().permit.hold.is_held());
}

#[test]
fn the_moment_of_the_upgrade_is_reached_after_any_number_of_rewinds_that_have_failed_at_once() {
    let (mut world, layers) = after_bad_release(1);
    for _ in 0..20 {
        if world.state("p0") != ProgramState::Failed {
            world.fail("p0");
        }
        _ = world.command(Command::Rewind("p0".into(), Rewind::default()));
    }
    let rewind = Rewind { before: "upgrade".parse().ok(), ..Rewind::default() };
    world.command(Command::Rewind("p0".into(), rewind)).unwrap();
    assert_eq!(rewound_to(&world), ("one".into(), layers));
}

#[test]
fn old_code_never_runs_under_the_limits_of_the_release_that_is_withdrawn() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy_with("two", "memory = '200MiB'");
    world.start("later").unwrap();
    let before = ["p0", "later"].map(|it| world.memory_mib(it));
    world.release("bad", "memory = '5MiB'");
    world.take_assignments();
    roll_back(&mut world, REWIND).unwrap();
    assert_eq!(world.settled().rewound, 2);
    assert_eq!(["p0", "later"].map(|it| world.memory_mib(it)), before);
    assert!(world.take_assignments().iter().all(|it| it.spec.memory_bytes > 5 << 20));
}

#[test]
fn older_code_gets_back_the_limits_that_it_had_at_its_upgrade_and_not_its_revisions() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy_with("two", "memory = '200MiB'");
    world.steer(Steer::Upgrade(UpgradeApp { keep_code: true, ..UpgradeApp::default() })).unwrap();
    world.settled();
    world.deploy_with("three", "memory = '300MiB'");
    world.release("bad", "memory = '5MiB'");
    roll_back(&mut world, Rollback { to: Some(3), ..REWIND }).unwrap();
    assert_eq!((world.settled().rewound, world.memory_mib("p0")), (1, 200));
}

#[test]
fn a_rollback_brings_back_a_program_that_only_a_revisions_limits_have_killed() {
    for how in [Rollback::default(), KEEP_STATE, REWIND] {
        let mut world = World::with_programs(1, 1, 1);
        let before = world.memory_mib("p0");
        world.release("one", "memory = '5MiB'");
        world.fail("p0");
        roll_back(&mut world, how).unwrap();
        assert_eq!(world.settled().up_to_date, 1);
        assert_eq!((world.state("p0"), world.memory_mib("p0")), (ProgramState::Running, before));
    }
}

#[test]
fn a_rollback_leaves_failed_a_program_that_the_release_has_not_killed() {
    for (how, is_rolled_out) in [(KEEP_STATE, true), (REWIND, true), (KEEP_STATE, false)] {
        let mut world = World::with_programs(1, 1, 1);
        world.fail("p0");
        world.deploy_with("one", "memory = '64MiB'");
        world.deploy_with("bad", "memory = '5MiB'");
        if is_rolled_out {
            world.upgrade_app();
            world.settled();
        }
        roll_back(&mut world, Rollback { to: Some(2), ..how }).unwrap();
        assert_eq!(world.settled().rewound, 0);
        assert_eq!((world.state("p0"), world.memory_mib("p0")), (ProgramState::Failed, 64));
        assert_eq!(world.stragglers(Hitch::HadFailed), ["p0"]);
    }
}

#[test]
fn a_rewinding_rollback_stops_at_the_good_code_whichever_revisions_have_that() {
    for (more, is_rolled_back) in [("memory = '2GiB'", true), ("upgrade.keep = ['x']", false)] {
        let mut world = World::with_programs(1, 1, 1);
        world.checkpoint("p0", &[1]);
        world.release("good", "");
        world.deploy_with("good", more);
        if is_rolled_back {
            roll_back(&mut world, Rollback::default()).unwrap();
        }
        let layers = world.checkpoint("p0", &[1]);
        world.release("bad", "");
        for rewound in [1, 0] {
            roll_back(&mut world, Rollback { to: Some(2), ..REWIND }).unwrap();
            assert_eq!(world.settled().rewound, rewound);
            assert_eq!(rewound_to(&world), ("good".into(), layers.clone()));
        }
    }
}

#[test]
fn a_rewinding_rollback_reaches_the_state_from_before_a_release_that_was_reverted() {
    let (mut world, layers) = after_bad_release(1);
    world.release("one", "");
    for (to, rewound) in [(3, 0), (1, 1), (1, 0)] {
        roll_back(&mut world, Rollback { to: Some(to), ..REWIND }).unwrap();
        assert_eq!(world.settled().rewound, rewound);
    }
    assert_eq!(rewound_to(&world), ("one".into(), layers));
}

#[test]
fn a_rewinding_rollback_keeps_the_turns_since_an_earlier_rollback() {
    for module in ["bad", "worse"] {
        let (mut world, _) = after_bad_release(1);
        roll_back(&mut world, KEEP_STATE).unwrap();
        world.settled();
        let layers = world.checkpoint("p0", &[1]);
        world.release(module, "");
        for rewound in [1, 0] {
            roll_back(&mut world, REWIND).unwrap();
            assert_eq!(world.settled().rewound, rewound);
            assert_eq!(rewound_to(&world), ("one".into(), layers.clone()));
        }
    }
}

#[test]
fn a_rewinding_rollback_undoes_no_upgrade_whose_code_a_later_revision_only_repeats() {
    for has_target in [true, false] {
        let mut world = World::with_programs(1, 1, 1);
        world.release("two", "");
        world.deploy("three");
        if has_target {
            world.release("three", "");
        }
        world.deploy_with("two", "");
        roll_back(&mut world, Rollback { to: Some(3), ..REWIND }).unwrap();
        assert_eq!(world.settled().rewound, 0);
    }
}

#[test]
fn a_later_deploy_gives_a_finished_rollback_nothing_to_do() {
    let mut world = World::with_programs(1, 1, 1);
    ["two", "three"].iter().for_each(|it| world.deploy_with(it, "upgrade.keep = ['x']"));
    roll_back(&mut world, Rollback { to: Some(2), ..KEEP_STATE }).unwrap();
    world.deploy("one");
    world.elect();
    world.settled();
    assert_eq!(world.running("one"), ["p0"]);
}

#[test]
fn a_rollback_goes_at_full_pace_on_executors_that_the_bad_code_has_filled() {
    let (mut world, _) = after_bad_release(20);
    for node in world.nodes.values_mut() {
        node.vitals.memory.capacity_bytes = 100 << 30;
        (node.vitals.memory.used_bytes, node.vitals.programs) = (82 << 30, 10);
    }
    world.pass(ms(100));
    world.nodes.values_mut().for_each(|it| it.defers_orders = true);
    world.ask(Command::Steer("chat".into(), Steer::Rollback(KEEP_STATE), None));
    world.pass(ms(500));
    assert_eq!(world.cluster.rollout("chat").unwrap().under_way, 8);
}

#[test]
fn a_program_is_rolled_back_by_the_revision_that_gave_it_its_code_whatever_its_limits() {
    for (has_come_back, expected) in [(false, "same"), (true, "between")] {
        let mut world = World::with_programs(2, 2, 1);
        world.release("same", "memory = '64MiB'");
        world.deploy_with("between", "");
        if has_come_back {
            world.upgrade_app();
            world.settled();
        }
        world.release("same", "memory = '256MiB'");
        if has_come_back {
            // These are the limits of the first revision with its code.
            world.deploy_with("last", "memory = '64MiB'");
            let keep_code = Upgrade { keep_code: true, ..Upgrade::default() };
            world.command(Command::Upgrade("p0".into(), keep_code)).unwrap();
        }
        roll_back(&mut world, Rollback { to: Some(3), ..KEEP_STATE }).unwrap();
        world.settled();
        assert_eq!(world.inspect("p0").module.0, expected);
        assert_ne!(world.memory_mib("p0"), 256, "only a withdrawn revision has that");
    }
}

#[test]
fn a_program_of_level_4_is_named_and_left_alone_if_revisions_on_both_sides_have_its_code() {
    for how in [KEEP_STATE, REWIND] {
        let mut world = World::with_programs(1, 1, 1);
        let id = world.incarnation("p0").program;
        world.cluster.fleet.change(id, |it| Arc::make_mut(&mut it.spec).code_revision = None);
        world.deploy("between");
        world.deploy("one");
        roll_back(&mut world, Rollback { to: Some(2), ..how }).unwrap();
        world.settled();
        assert_eq!([world.running("one"), world.stragglers(Hitch::Failed)], [["p0"]; 2]);
    }
}

#[test]
fn a_rollback_that_level_4_stored_does_nothing_that_it_would_not_have_done_then() {
    for (from, expected) in [(1, 0), (2, 1)] {
        let (mut world, _) = after_bad_release(2);
        world.end("p1", Outcome::Exited(0));
        roll_back(&mut world, KEEP_STATE).unwrap();
        world.settled();
        let mut revisions = world.cluster.apps.revisions("chat").unwrap().clone();
        let rollout = revisions.rollouts_mut().next().unwrap();
        (rollout.serial, rollout.kind) = (1, RolloutKind::Rollback { from, rewinds: true });
        // Level 4 had no overrides.
        for name in ["p0", "p1"] {
            let id = world.incarnation(name).program;
            world.cluster.fleet.change(id, |it| it.record.overrides = Default::default());
            world.cluster.unsaved.urgently(Key::Program(id));
        }
        world.cluster.set_revisions("chat", Some(revisions));
        world.pass(secs(1));
        world.elect();
        assert_eq!((world.settled().rewound, world.state("p1")), (expected, ProgramState::Exited));
    }
}

#[test]
fn a_rollback_that_level_4_stored_takes_no_limits_from_older_code() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy_with("two", "memory = '64MiB'");
    world.deploy_with("three", "memory = '256MiB'");
    let id = world.incarnation("p0").program;
    let keep_code = Upgrade { keep_code: true, ..Upgrade::default() };
    world.command(Command::Upgrade("p0".into(), keep_code)).unwrap();
    let mut revisions = world.cluster.apps.revisions("chat").unwrap().clone();
    let kind = RolloutKind::Rollback { from: 3, rewinds: false };
    revisions.set_rollout(Rollout::new(7, 2, kind, ProgramId(id.0 + 1)));
    revisions.rollouts_mut().for_each(|it| it.serial = 1);
    revisions.go_back(2);
    world.cluster.set_revisions("chat", Some(revisions));
    world.settled();
    assert_eq!(world.memory_mib("p0"), 256);

    roll_back(&mut world, KEEP_STATE).unwrap();
    world.settled();
    assert_eq!(world.memory_mib("p0"), 64);
}
