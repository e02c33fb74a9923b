//! Rollouts of a revision to all of an app's programs, and canaries.

use driftwood_protocol::ModuleHash;
use driftwood_protocol::control::{Order, Outcome, Report, Status};
use driftwood_protocol::upgrade::NotUpgraded;

use super::world::*;
use crate::cluster::{Answer, Command, Steer};
use crate::view::{Hitch, Promote, Refusal, Rewind, RolloutView, Stop, Upgrade, UpgradeApp};

impl World {
    pub fn steer(&mut self, steer: Steer) -> Result<Answer, Refusal> {
        self.command(Command::Steer("chat".into(), steer, None))
    }

    pub fn upgrade_app(&mut self) {
        self.steer(Steer::Upgrade(UpgradeApp::default())).unwrap();
    }

    pub fn settled(&mut self) -> RolloutView {
        for _ in 0..600 {
            self.pass(ms(200));
            if let Some(rollout) = self.cluster.rollout("chat").ok().filter(|it| it.is_settled) {
                return rollout;
            }
        }
        panic!("{:?} does not settle", self.cluster.rollout("chat"));
    }

    /// Those that run this module, of the ones that the test has started.
    pub fn running(&self, module: &str) -> Vec<String> {
        let names = self.cluster.programs().into_iter().map(|it| it.name);
        names.filter(|it| !it.contains("-left-") && self.inspect(it).module.0 == module).collect()
    }

    pub fn stragglers(&self, hitch: Hitch) -> Vec<String> {
        let all = self.cluster.stragglers("chat", Default::default()).unwrap().into_iter();
        all.filter(|it| it.hitch == hitch).map(|it| it.name).collect()
    }

    pub fn call_upgrades_off(&mut self, name: &str, why: Option<NotUpgraded>) {
        let id = self.incarnation(name).program;
        for node in self.nodes.values_mut() {
            node.not_upgraded.remove(&id);
            node.not_upgraded.extend(why.clone().map(|why| (id, why)));
        }
    }

    pub fn fail(&mut self, name: &str) {
        self.end(name, Outcome::Failed("trap".into()));
    }

    pub fn deploy_canary(&mut self, module: &str, share: &str) {
        let edition = self.cluster.edition().0;
        self.command(Command::Reserve(ModuleHash(module.into()), edition)).unwrap();
        let Command::Deploy(app) = deployment(module) else { unreachable!() };
        self.command(Command::DeployCanary(app, share.parse().unwrap())).unwrap();
    }

    fn promote(&mut self, force: bool) -> Result<Answer, Refusal> {
        self.steer(Steer::Promote(Promote { force, ..Promote::default() }))
    }

    fn upgrade_orders(&self) -> usize {
        let orders = self.nodes.values().flat_map(|it| &it.received);
        orders.filter(|it| matches!(it, Order::Upgrade { .. })).count()
    }

    fn counts(&self) -> Vec<(Option<u64>, usize, usize)> {
        let counts = self.cluster.apps().remove(0).revisions.into_iter();
        counts.map(|it| (it.revision, it.programs, it.failed)).collect()
    }
}

pub fn busy() -> Option<NotUpgraded> {
    Some(NotUpgraded::Busy("it answers 503".into()))
}

#[test]
fn a_rollout_passes_busy_programs_and_each_takes_the_revision_when_its_turn_ends() {
    let mut world = World::with_programs(2, 2, 12);
    ["p0", "p1", "p2"].iter().for_each(|it| world.call_upgrades_off(it, busy()));
    world.deploy("new");
    world.upgrade_app();
    assert_eq!(
        (world.settled().up_to_date, world.running("one")),
        (9, world.stragglers(Hitch::Waiting))
    );

    let orders = world.upgrade_orders();
    world.pass(secs(300));
    assert!(world.upgrade_orders() <= orders + 3 * 5, "they are asked ever more rarely");
    world.call_upgrades_off("p1", None);
    world.report(&world.owner("p1"), Report::TurnEnded(world.incarnation("p1").program));
    world.pass(ms(200));
    assert_eq!(world.running("one"), ["p0", "p2"]);

    // A timer may end the wait with no turn.
    world.call_upgrades_off("p0", None);
    world.pass(secs(300));
    assert_eq!(world.running("one"), ["p2"]);
}

#[test]
fn an_outage_that_keeps_interrupting_upgrades_does_not_stop_their_rollout() {
    let mut world = World::with_programs(2, 2, 5);
    let outage = Some(NotUpgraded::Interrupted("the store is down".into()));
    (0..5).for_each(|it| world.call_upgrades_off(&format!("p{it}"), outage.clone()));
    world.deploy("new");
    world.upgrade_app();
    assert_eq!(world.settled().waiting, 5);
    (0..5).for_each(|it| world.call_upgrades_off(&format!("p{it}"), None));
    world.pass(secs(40));
    assert_eq!(world.settled().up_to_date, 5);

    // Or no command would ever return for an app whose programs keep waking.
    let running = Status::Running(Default::default());
    world.report(&world.owner("p0"), Report::Status(world.incarnation("p0"), running));
    assert!(world.cluster.rollout("chat").unwrap().is_settled);
}

#[test]
fn a_rollout_outlasts_its_leader_and_wakes_sleepers_only_for_code_that_has_passed() {
    let mut world = World::with_programs(2, 2, 40);
    (4..40).for_each(|it| world.put_away(&format!("p{it}"), None));
    world.deploy("new");
    world.upgrade_app();
    world.pass(secs(5));
    assert_eq!(world.running("new"), ["p0", "p1", "p2"]);
    world.elect();
    assert_eq!((world.settled().up_to_date, world.counts()), (40, vec![(Some(2), 40, 0)]));
}

#[test]
fn a_plain_deploy_changes_only_later_programs_and_nor_does_an_earlier_rollout_touch_those() {
    let mut world = World::with_programs(1, 1, 3);
    ["p0", "p1"].iter().for_each(|it| world.call_upgrades_off(it, busy()));
    world.deploy("two");
    world.upgrade_app();
    world.settled();
    world.deploy("three");
    world.start("later").unwrap();
    ["p0", "p1"].iter().for_each(|it| world.call_upgrades_off(it, None));
    world.command(Command::Upgrade("p1".into(), Upgrade::default())).unwrap();
    world.elect();
    world.pass(secs(60));
    assert_eq!([world.running("two"), world.running("three")], [["p0", "p2"], ["later", "p1"]]);
}

#[test]
fn a_program_that_was_rewound_by_hand_is_left_alone_until_the_next_rollout() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy("new");
    world.upgrade_app();
    world.settled();
    let rewind = Rewind { before: "upgrade".parse().ok(), ..Rewind::default() };
    world.command(Command::Rewind("p0".into(), rewind)).unwrap();
    world.elect();
    world.pass(secs(60));
    assert_eq!(world.running("one"), ["p0"]);
    world.upgrade_app();
    assert_eq!(world.settled().up_to_date, 1);
}

#[test]
fn a_rollout_stops_for_good_after_three_failures_and_the_next_begins_with_other_programs() {
    for is_refused in [true, false] {
        let mut world = World::with_programs(2, 2, 10);
        let why = is_refused.then(|| NotUpgraded::Refused("not today".into()));
        ["p0", "p1", "p2"].iter().for_each(|it| world.call_upgrades_off(it, why.clone()));
        world.deploy("new");
        world.upgrade_app();
        world.pass(ms(500));
        world.running("new").iter().for_each(|it| world.fail(it));
        let rollout = world.settled();
        assert_eq!((rollout.stopped, rollout.not_tried), (Some(Stop::FailedInARow), 7));
        assert_eq!(world.stragglers(Hitch::Failed), ["p0", "p1", "p2"]);
        if !is_refused {
            world.elect();
        }
        world.pass(secs(30));
        assert_eq!(world.upgrade_orders(), 3);

        world.upgrade_app();
        assert_eq!(world.settled().up_to_date, 7);
    }
}

#[test]
fn a_rollout_stops_at_code_that_kills_one_program_in_ten_long_after_its_probation() {
    let mut world = World::with_programs(2, 2, 200);
    world.deploy("new");
    world.steer(Steer::Upgrade(UpgradeApp { at_once: Some(1), ..UpgradeApp::default() })).unwrap();
    for victim in ["p0", "p10", "p20"] {
        while world.running("new").len() < 30 {
            world.pass(ms(200));
        }
        world.fail(victim);
    }
    assert_eq!(world.settled().stopped, Some(Stop::FailsMoreOften));
    assert!(world.running("one").len() > 150);
}

#[test]
fn a_rollout_that_is_replaced_withdraws_the_orders_that_wait() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy("bad");
    world.node("e0").defers_orders = true;
    world.upgrade_app();
    world.pass(ms(200));
    world.ask(deployment("one"));
    world.ask(Command::Steer("chat".into(), Steer::Upgrade(UpgradeApp::default()), None));
    world.node("e0").defers_orders = false;
    world.pass(secs(2));
    assert_eq!((world.upgrade_orders(), world.running("one")), (1, vec!["p0".to_owned()]));
}

#[test]
fn held_programs_wait_for_the_others_and_get_no_code_that_has_only_failed() {
    for fails in [false, true] {
        let mut world = World::with_programs(1, 1, 1);
        let fork = crate::view::Fork { name: "held".into(), ..Default::default() };
        world.command(Command::Fork("p0".into(), fork)).unwrap();
        world.deploy("new");
        world.upgrade_app();
        world.pass(secs(1));
        assert_eq!(world.running("new"), ["p0"]);
        if fails {
            world.fail("p0");
        }
        assert_eq!(world.settled().stopped, fails.then_some(Stop::OnlyFailed));
        assert_eq!(world.running("one").len(), usize::from(fails));
    }
}

#[test]
fn a_failed_program_gets_the_revision_once_it_is_retried() {
    let mut world = World::with_programs(1, 1, 1);
    world.fail("p0");
    world.deploy("new");
    world.upgrade_app();
    world.settled();
    assert_eq!(
        (world.stragglers(Hitch::HadFailed).len(), world.counts()),
        (1, vec![(Some(1), 1, 1)])
    );
    world.command(Command::Retry("p0".into(), Default::default())).unwrap();
    assert_eq!((world.settled().up_to_date, world.stragglers(Hitch::HadFailed).len()), (1, 0));
}

#[test]
fn an_executor_takes_fewer_upgrades_at_a_time_the_fewer_cores_it_has_to_spare() {
    for (load_percent, at_once) in [(50, 4), (90, 2), (110, 1)] {
        let mut world = World::with_programs(1, 1, 200);
        world.deploy("new");
        world.upgrade_app();
        while world.running("new").len() < 100 {
            world.pass(ms(50));
        }
        world.node("e0").set_load(load_percent);
        world.pass(ms(100));
        world.node("e0").defers_orders = true;
        world.pass(secs(4));
        let orders = world.nodes["e0"].unread.iter();
        assert_eq!(orders.filter(|it| matches!(it, Order::Upgrade { .. })).count(), at_once);
    }
}

#[test]
fn a_canary_gets_its_share_of_old_and_new_programs_and_all_get_it_once_it_is_promoted() {
    let mut world = World::with_programs(2, 2, 40);
    assert!(world.promote(false).unwrap_err().error.contains("no canary"));
    world.deploy_canary("new", "10%");
    assert_eq!(world.settled().up_to_date, 4);
    world.elect();
    (0..40).for_each(|it| _ = world.start(&format!("q{it}")).unwrap());
    assert_eq!(world.counts(), [(Some(2), 7, 0), (Some(1), 73, 0)]);

    world.deploy_canary("new", "25%");
    assert_eq!(world.settled().up_to_date, 20);
    for _ in 0..2 {
        world.promote(false).unwrap();
        assert_eq!(world.settled().up_to_date, 80);
        world.deploy_canary("new", "10%");
    }
    world.start("last").unwrap();
    assert_eq!(world.counts(), [(Some(2), 81, 0)]);
}

#[test]
fn a_canary_that_fails_gets_no_more_programs_unless_the_old_code_turns_out_to_fail_as_often() {
    let mut world = World::with_programs(2, 2, 120);
    world.deploy_canary("new", "25%");
    world.settled();
    world.running("new")[..3].iter().for_each(|it| world.fail(it));
    world.elect();
    (0..10).for_each(|it| _ = world.start(&format!("q{it}")).unwrap());
    assert_eq!(world.counts(), [(Some(2), 31, 3), (Some(1), 99, 0)]);
    assert!(
        world.promote(false).unwrap_err().error.contains("3 failures in 31 programs, against 0")
    );
    assert!(world.steer(Steer::Upgrade(UpgradeApp::default())).is_err());

    world.running("one")[..8].iter().for_each(|it| world.fail(it));
    assert_eq!(world.settled().stopped, None);
    world.promote(false).unwrap();
    assert_eq!(world.settled().up_to_date, 119);
}

#[test]
fn a_deploy_ends_a_canary_and_the_app_goes_by_the_revision_before_until_then() {
    let mut world = World::with_programs(1, 1, 0);
    world.deploy_canary("two", "1%");
    world.deploy_canary("three", "1%");
    world.elect();
    world.start("spared").unwrap();
    assert_eq!(world.cluster.apps.deployed()["chat"].module.0, "one");
    world.deploy("three");
    world.start("later").unwrap();
    assert_eq!([world.running("one"), world.running("three")], [["spared"], ["later"]]);
    assert_eq!(world.nodes["e0"].modules.len(), 2);
}
