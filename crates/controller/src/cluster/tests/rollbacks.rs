//! Rollbacks, and the way back from an upgrade that is kept for them.

use driftwood_protocol::control::{Order, Outcome};
use driftwood_protocol::rewind::{Found, Turns};
use driftwood_protocol::turn::TurnNumber;
use driftwood_protocol::{Layer, ModuleHash};

use super::rollouts::busy;
use super::world::*;
use crate::cluster::{Answer, Command, Steer, keep};
use crate::records::App;
use crate::view::{Hitch, ProgramState, Refusal, Rollback};

pub const KEEP_STATE: Rollback =
    Rollback { rewind: false, keep_state: true, to: None, revision: None };
pub const REWIND: Rollback = Rollback { rewind: true, keep_state: false, to: None, revision: None };

pub fn roll_back(world: &mut World, how: Rollback) -> Result<Answer, Refusal> {
    world.steer(Steer::Rollback(how))
}

/// Its programs have a checkpoint of the old code, and have been upgraded. Each review leaves two turns behind.
pub fn after_bad_release(programs: usize) -> (World, Vec<Layer>) {
    let mut world = World::with_programs(2, 2, programs);
    let layers =
        Vec::from_iter((0..programs).map(|it| world.checkpoint(&format!("p{it}"), &[1])[0]));
    world.deploy("bad");
    world.upgrade_app();
    world.settled();
    find(&mut world, Found::default());
    (world, layers)
}

fn find(world: &mut World, found: Found) {
    let turns = Some(Turns { first: TurnNumber(4), last: TurnNumber(5) });
    world
        .nodes
        .values_mut()
        .for_each(|it| it.finds = Ok(Found { chunks: 1, turns, ..found.clone() }));
}

/// Recovery no longer has the old code's past after this.
pub fn outlive_refuge(world: &mut World, name: &str) {
    for serial in 1..=2 {
        world.checkpoint(name, &[serial]);
        world.pass(secs(6));
    }
    assert_eq!(world.inspect(name).history.refuge, None);
}

#[test]
fn a_rollback_brings_back_failed_programs_under_their_ids_and_a_repeat_goes_no_further() {
    let (mut world, _) = after_bad_release(30);
    let ids = Vec::from_iter(world.cluster.programs().into_iter().map(|it| it.id));
    (0..20).for_each(|it| world.fail(&format!("p{it}")));
    assert!(
        roll_back(&mut world, Rollback::default())
            .unwrap_err()
            .help
            .unwrap()
            .contains("--keep-state")
    );
    assert_eq!(world.cluster.apps()[0].revision, 2);

    roll_back(&mut world, KEEP_STATE).unwrap();
    world.pass(ms(100));
    world.elect();
    let rollout = world.settled();
    assert_eq!((rollout.up_to_date, rollout.rewound, rollout.turns_left_behind), (30, 20, 40));
    roll_back(&mut world, Rollback::default()).unwrap();
    assert_eq!((world.settled().revision, world.cluster.programs().len()), (1, 50));
    let back = world.running("one").into_iter().map(|it| world.inspect(&it).program);
    assert!(back.filter(|it| it.state == ProgramState::Running).map(|it| it.id).eq(ids));
    assert!(!world.has_problem("failed"), "the forks that keep their last turns are no problem");
}

#[test]
fn a_rollback_needs_no_flag_with_a_plan_and_reverses_that() {
    let mut world = World::with_programs(1, 1, 1);
    let manifest =
        "name = 'chat'\nmodule = 'chat.wasm'\nupgrade.keep = ['new=old']".parse().unwrap();
    let app = App { manifest, module: ModuleHash("one".into()) };
    let plan = app.manifest.upgrade.clone().unwrap();
    world.command(Command::Deploy(app)).unwrap();
    world.upgrade_app();
    world.settled();
    roll_back(&mut world, Rollback::default()).unwrap();
    world.settled();
    let plans = world.nodes["e0"].received.iter().filter_map(|it| match it {
        Order::Upgrade { plan, .. } => plan.clone(),
        _ => None,
    });
    assert_eq!(Vec::from_iter(plans), [plan.clone(), plan.reversed()]);
}

#[test]
fn a_program_that_the_new_code_kills_while_it_waits_for_its_rollback_comes_back_too() {
    let (mut world, _) = after_bad_release(1);
    world.call_upgrades_off("p0", busy());
    roll_back(&mut world, KEEP_STATE).unwrap();
    assert_eq!(world.settled().waiting, 1);
    world.call_upgrades_off("p0", None);
    world.fail("p0");
    assert_eq!((world.settled().up_to_date, world.state("p0")), (1, ProgramState::Running));
}

#[test]
fn a_rollback_goes_at_full_pace_with_no_cores_to_spare() {
    let (mut world, _) = after_bad_release(20);
    world.nodes.values_mut().for_each(|it| it.set_load(110));
    world.pass(ms(100));
    world.nodes.values_mut().for_each(|it| it.defers_orders = true);
    world.ask(Command::Steer("chat".into(), Steer::Rollback(KEEP_STATE), None));
    world.pass(ms(500));
    assert_eq!(world.cluster.rollout("chat").unwrap().under_way, 8);
}

#[test]
fn a_rollback_leaves_alone_programs_that_are_older_than_its_revision() {
    let mut world = World::with_programs(1, 1, 1);
    assert!(roll_back(&mut world, KEEP_STATE).unwrap_err().error.contains("no earlier revision"));
    world.deploy("two");
    world.start("middle").unwrap();
    world.deploy("three");
    world.start("new").unwrap();
    roll_back(&mut world, KEEP_STATE).unwrap();
    world.settled();
    assert_eq!(world.running("one"), ["p0"]);
    assert_eq!(world.running("two"), ["middle", "new"]);
}

#[test]
fn a_rollback_passes_over_a_revision_that_no_program_has_run() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy("two");
    world.deploy("three");
    world.upgrade_app();
    world.settled();
    roll_back(&mut world, KEEP_STATE).unwrap();
    assert_eq!((world.settled().revision, world.running("one").len()), (1, 1));
}

#[test]
fn a_rollback_stops_at_a_revision_whose_programs_have_all_finished() {
    let mut world = World::with_programs(1, 1, 1);
    world.fail("p0");
    world.deploy("two");
    world.start("job").unwrap();
    world.end("job", Outcome::Exited(0));
    world.elect();
    world.deploy("three");
    world.start("next").unwrap();
    roll_back(&mut world, KEEP_STATE).unwrap();
    assert_eq!(
        (world.settled().revision, world.running("two").last().unwrap().as_str()),
        (2, "next")
    );
}

#[test]
fn a_rollback_passes_over_a_revision_that_differs_only_in_its_plan() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy("two");
    world.start("between").unwrap();
    let mut app = world.cluster.sound_app("chat").unwrap();
    app.manifest.upgrade = Some(Default::default());
    world.command(Command::Deploy(app)).unwrap();
    world.upgrade_app();
    world.settled();
    roll_back(&mut world, Rollback::default()).unwrap();
    assert_eq!((world.settled().revision, world.running("one").len()), (1, 2));
}

/// `p0` has run "one", and only `later` has run "two". Both have been upgraded to "three".
fn after_release_from_two_revisions() -> World {
    let mut world = World::with_programs(1, 1, 1);
    world.checkpoint("p0", &[1]);
    world.deploy("two");
    world.start("later").unwrap();
    world.deploy("three");
    world.upgrade_app();
    world.settled();
    find(&mut world, Found::default());
    world
}

#[test]
fn a_rollback_gives_no_program_code_that_it_has_never_run_unless_that_is_named() {
    for (to, module) in [(1, "one"), (2, "two")] {
        let mut world = after_release_from_two_revisions();
        outlive_refuge(&mut world, "p0");
        world.elect();
        let refusal = roll_back(&mut world, KEEP_STATE).unwrap_err();
        assert!(
            refusal.error.contains("before is 2, but programs have been upgraded from revision 1,")
        );
        assert_eq!((world.cluster.apps()[0].revision, world.running("three").len()), (3, 2));

        // Once it has been named, a repeat need not name it.
        for to in [Some(to), None] {
            roll_back(&mut world, Rollback { to, ..KEEP_STATE }).unwrap();
            assert_eq!((world.settled().up_to_date, world.running(module).len()), (2, 2));
        }
    }
}

#[test]
fn a_rewinding_rollback_takes_each_program_to_the_revision_that_it_has_left() {
    let mut world = after_release_from_two_revisions();
    world.start("youngest").unwrap();
    roll_back(&mut world, REWIND).unwrap();
    assert_eq!(world.settled().rewound, 2);
    assert_eq!([world.running("one"), world.running("two")], [["p0"], ["later"]]);
    assert!(roll_back(&mut world, KEEP_STATE).unwrap_err().error.contains("ambiguous"));
}

#[test]
fn a_rollback_sees_where_programs_were_before_a_canary_and_an_upgrade_by_name() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy("two");
    world.start("later").unwrap();
    world.deploy_canary("three", "100%");
    world.settled();
    world.deploy("four");
    for name in ["p0", "later"] {
        world.command(Command::Upgrade(name.into(), Default::default())).unwrap();
    }
    assert!(roll_back(&mut world, KEEP_STATE).unwrap_err().error.contains("from revision 1,"));
}

#[test]
fn a_rollback_gives_no_new_code_to_a_program_whose_own_has_been_deployed_again() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy("two");
    world.upgrade_app();
    world.settled();
    world.deploy("three");
    world.start("later").unwrap();
    world.deploy("two");
    world.upgrade_app();
    world.settled();
    roll_back(&mut world, KEEP_STATE).unwrap();
    assert_eq!(world.settled().revision, 3);
    assert_eq!([world.running("two"), world.running("three")], [["p0"], ["later"]]);
}

#[test]
fn an_ambiguous_release_that_was_rolled_back_does_not_make_the_next_ambiguous() {
    let mut world = after_release_from_two_revisions();
    roll_back(&mut world, Rollback { to: Some(2), ..KEEP_STATE }).unwrap();
    world.settled();
    world.deploy("four");
    world.upgrade_app();
    world.settled();
    roll_back(&mut world, KEEP_STATE).unwrap();
    assert_eq!((world.settled().revision, world.running("two").len()), (2, 2));
}

#[test]
fn a_rollout_counts_each_program_once_at_every_moment() {
    let (mut world, _) = after_bad_release(6);
    for how in [KEEP_STATE, REWIND, REWIND] {
        world.ask(Command::Steer("chat".into(), Steer::Rollback(how), None));
        for _ in 0..1_000 {
            world.pass(ms(5));
            let it = world.cluster.rollout("chat").unwrap();
            assert!(it.up_to_date + it.under_way + it.waiting + it.not_tried <= 6, "{it:?}");
        }
        assert_eq!(world.settled().up_to_date, 6);
    }
}

#[test]
fn a_rollback_that_names_its_revision_reaches_the_state_from_before_a_failed_fix() {
    for has_taken_fix in [false, true] {
        let (mut world, layers) = after_bad_release(1);
        outlive_refuge(&mut world, "p0");
        world.deploy("fix");
        if has_taken_fix {
            world.upgrade_app();
            world.settled();
        }
        let refusal = roll_back(&mut world, Rollback { to: Some(4), ..REWIND }).unwrap_err();
        assert!(refusal.error.contains("no earlier revision 4"), "{}", refusal.error);
        for rewound in [1, 0] {
            roll_back(&mut world, Rollback { to: Some(1), ..REWIND }).unwrap();
            let rollout = world.settled();
            assert_eq!((rollout.revision, rollout.rewound), (1, rewound));
        }
        let program = world.inspect("p0");
        assert_eq!(
            (&*program.module.0, &program.history.parent().unwrap().checkpoint.layers),
            ("one", &layers)
        );
    }
}

#[test]
fn a_program_that_a_timer_has_killed_is_held_afterwards_only_if_that_turn_made_calls() {
    for calls in [0, 1] {
        let (mut world, _) = after_bad_release(1);
        find(
            &mut world,
            Found { has_timers_turn: true, unlisted_effects: calls, ..Found::default() },
        );
        world.fail("p0");
        roll_back(&mut world, KEEP_STATE).unwrap();
        assert_eq!(world.settled().up_to_date, 1);
        let program = world.inspect("p0").program;
        assert_eq!((program.paused, program.held), (false, calls > 0));
        assert_eq!(world.stragglers(Hitch::Held).len() as u64, calls);
    }
}

#[test]
fn the_checkpoint_from_before_an_upgrade_is_kept_for_a_day_without_a_history() {
    let (mut world, layers) = after_bad_release(1);
    outlive_refuge(&mut world, "p0");
    world.elect();
    let id = world.incarnation("p0").program;
    let list = keep::list(id, &world.cluster.fleet, &world.cluster.forks);
    assert!(list.iter().any(|it| it.layers == layers));

    let program = world.cluster.fleet.program(id).unwrap();
    for (hours, is_kept) in [(23, true), (25, false)] {
        let mut archive = program.record.archive.clone();
        archive.trim(None, &program.record.history, hours * 3_600_000);
        assert_eq!(archive.checkpoints().count(), usize::from(is_kept));
    }
}

#[test]
fn a_rewinding_rollback_goes_back_to_the_upgrade_even_after_one_that_kept_the_state_and_only_once()
{
    for has_kept_state in [false, true] {
        let (mut world, layers) = after_bad_release(1);
        world.start("younger").unwrap();
        outlive_refuge(&mut world, "p0");
        if has_kept_state {
            roll_back(&mut world, KEEP_STATE).unwrap();
            world.settled();
        }
        for rewound in [1, 0] {
            roll_back(&mut world, REWIND).unwrap();
            let rollout = world.settled();
            assert_eq!((rollout.rewound, rollout.turns_left_behind), (rewound, 2 * rewound));
            assert_eq!(world.stragglers(Hitch::Failed).len(), usize::from(!has_kept_state));
        }
        let program = world.inspect("p0");
        assert_eq!(
            (&*program.module.0, &program.history.parent().unwrap().checkpoint.layers),
            ("one", &layers)
        );
    }
}

#[test]
fn a_rewind_that_was_refused_is_not_made_by_a_later_leader() {
    let (mut world, _) = after_bad_release(1);
    let lost = driftwood_protocol::rewind::NotFound::Unreadable("the store is down".into());
    world.nodes.values_mut().for_each(|it| it.finds = Err(lost.clone()));
    roll_back(&mut world, REWIND).unwrap();
    world.settled();
    find(&mut world, Found::default());
    world.elect();
    assert_eq!((world.settled().rewound, world.stragglers(Hitch::Failed).len()), (0, 1));
    roll_back(&mut world, REWIND).unwrap();
    assert_eq!(world.settled().rewound, 1);
}

#[test]
fn a_rollback_of_a_canary_goes_to_the_revision_that_it_was_tried_against() {
    let mut world = World::with_programs(1, 1, 4);
    for module in ["two", "three"] {
        world.deploy_canary(module, "50%");
        world.settled();
    }
    roll_back(&mut world, KEEP_STATE).unwrap();
    assert_eq!((world.settled().revision, world.running("one").len()), (1, 4));
}
