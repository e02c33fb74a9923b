//! Rewinds.

use driftwood_protocol::control::{Order, Outcome};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::rewind::{Before, Found, NotFound};
use driftwood_protocol::turn::TurnNumber;

use super::world::*;
use crate::cluster::{Answer, Command, Job, Layers};
use crate::view::{ProgramState, RefusalKind, Release, Rewind, Rewound, Upgrade};

fn rewind(before: Option<Before>) -> Command {
    Command::Rewind("p0".into(), Rewind { before, paused: false, request: Some("once".into()) })
}

fn rewound(world: &mut World, before: Option<Before>) -> Rewound {
    let Ok(Answer::Rewound(rewound)) = world.command(rewind(before)) else { panic!("refused") };
    *rewound
}

fn find(world: &mut World, finds: Result<Found, NotFound>) {
    world.nodes.values_mut().for_each(|it| it.finds = finds.clone());
}

fn uid(world: &World) -> String {
    world.cluster.named_program("p0").unwrap().spec.uid.clone()
}

#[test]
fn a_failed_program_comes_back_under_its_id_and_a_repeat_does_nothing_more() {
    let mut world = World::with_programs(2, 2, 1);
    let layers = world.checkpoint("p0", &[1]);
    world.end("p0", Outcome::Failed("trap".into()));
    let (before, old_uid) = (world.inspect("p0").program, uid(&world));

    let first = rewound(&mut world, None);
    assert_eq!((first.program.id, &first.program.urls), (before.id, &before.urls));
    assert!(first.program.state == ProgramState::Running && !first.program.held);
    assert!(first.program.epoch > before.epoch && uid(&world) != old_uid);
    assert_eq!(world.inspect("p0").history.parent().unwrap().checkpoint.layers, layers);
    assert!(world.inspect(&first.fork).program.paused);
    world.pass(secs(20));
    assert_eq!(world.cluster.status().problems, [""; 0]);

    world.elect();
    let again = rewound(&mut world, None);
    assert_eq!((again.fork, again.program.epoch), (first.fork, first.program.epoch));
    assert_eq!(world.cluster.programs().len(), 2);
}

#[test]
fn a_repeat_that_comes_after_the_first_checkpoints_still_counts_the_calls() {
    let mut world = World::with_programs(2, 2, 1);
    find(&mut world, Ok(Found { unlisted_effects: 3, ..Found::default() }));
    assert_eq!(rewound(&mut world, None).unlisted_effects, 3);
    (1..=3).for_each(|serial| _ = world.checkpoint("p0", &[serial]));
    world.pass(secs(1));
    assert_eq!(world.inspect("p0").history.parent(), None);
    assert_eq!(rewound(&mut world, None).unlisted_effects, 3);
}

#[test]
fn a_rewind_that_is_refused_does_not_stop_its_program() {
    let mut world = World::with_programs(2, 2, 1);
    let choices = vec![(TurnNumber(7), "was finished".into())];
    find(&mut world, Err(NotFound::Refused { why: "it is well".into(), choices }));
    let before = world.incarnation("p0");
    let refusal = world.command(rewind(None)).unwrap_err();
    assert!(refusal.kind == RefusalKind::Conflict && refusal.help.unwrap().contains("--before 7"));
    assert_eq!(world.incarnation("p0"), before);
}

#[test]
fn a_program_and_the_fork_that_keeps_its_past_are_saved_together_or_not_at_all() {
    let mut outcomes = Vec::new();
    for commits in 0..6 {
        let mut world = World::with_programs(2, 2, 1);
        let old_uid = uid(&world);
        world.is_metadata_down = true;
        world.ask(rewind(Some(Before::Turn(TurnNumber(1)))));
        for _ in 0..commits {
            world.pass(ms(100));
            if world.held_commit.is_some() {
                world.commit_once();
            }
        }
        world.is_metadata_down = false;
        world.elect();
        world.pass(secs(2));
        assert_eq!(world.state("p0"), ProgramState::Running);
        outcomes.push((uid(&world) != old_uid, world.cluster.programs().len()));
    }
    outcomes.dedup();
    assert_eq!(outcomes, [(false, 1), (true, 2)]);
}

#[test]
fn a_program_goes_on_as_it_was_once_nobody_waits_for_its_rewind() {
    let mut world = World::with_programs(1, 1, 1);
    let old_uid = uid(&world);
    world.node("e0").defers_orders = true;
    world.ask(rewind(None));
    world.handle_deferred_orders("e0");
    (world.node("e0").ignores_reviews, world.node("e0").defers_orders) = (true, false);
    world.pass(secs(10));
    assert_eq!(world.state("p0"), ProgramState::Recovering);
    world.pass(secs(20));
    assert_eq!((world.state("p0"), uid(&world)), (ProgramState::Running, old_uid));
}

#[test]
fn the_moments_layers_stay_until_neither_the_program_nor_its_fork_names_them() {
    let mut world = World::with_programs(2, 2, 1);
    let (id, old) = (world.incarnation("p0").program, world.checkpoint("p0", &[1]));
    let fork = rewound(&mut world, None).fork;
    let drops_them = |world: &World| {
        world.jobs.iter().any(|job| match job {
            Job::Collect(of, Layers::Superseded(named)) => {
                *of == id && !named.is_empty() && !named.contains(&old[0])
            }
            _ => *job == Job::Collect(id, Layers::All) || *job == Job::Purge(id),
        })
    };
    world.command(Command::Stop(fork.clone())).unwrap();
    world.command(Command::Remove(fork)).unwrap();
    world.checkpoint("p0", &[1]);
    world.pass(secs(20));
    assert!(!drops_them(&world));
    world.checkpoint("p0", &[2]);
    world.pass(secs(20));
    assert!(drops_them(&world));
}

#[test]
fn a_program_that_leaves_a_timers_turn_behind_is_paused_until_it_is_released() {
    let mut world = World::with_programs(1, 1, 1);
    find(&mut world, Ok(Found { has_timers_turn: true, ..Found::default() }));
    assert!(rewound(&mut world, None).program.paused);
    world.command(Command::Release("p0".into(), Release::default())).unwrap();
    let resumes =
        |it: &Order| matches!(it, Order::Permit(_, it) if matches!(it.hold, Hold::Resumed { .. }));
    assert!(!world.inspect("p0").program.held && world.nodes["e0"].received.iter().any(resumes));
}

#[test]
fn a_rewind_across_an_upgrade_brings_back_the_old_code_and_its_fork_keeps_the_new() {
    let mut world = World::with_programs(2, 2, 1);
    let old = world.inspect("p0").module;
    world.deploy("new");
    world.command(Command::Upgrade("p0".into(), Upgrade::default())).unwrap();
    let new = world.inspect("p0").module;
    let rewound = rewound(&mut world, Some(Before::Upgrade));
    world.elect();
    assert!(rewound.before_upgrade && old != new);
    assert_eq!([world.inspect("p0").module, world.inspect(&rewound.fork).module], [old, new]);
}

#[test]
fn a_program_that_has_exited_is_not_rewound() {
    let mut world = World::with_programs(1, 1, 1);
    world.end("p0", Outcome::Exited(0));
    assert_eq!(world.command(rewind(None)).unwrap_err().kind, RefusalKind::Conflict);
}

#[test]
fn a_diverged_program_is_rewound_and_what_it_leaves_does_not_run() {
    let mut world = World::with_programs(1, 1, 1);
    world.end("p0", Outcome::Diverged("a bit flipped".into()));
    let rewound = rewound(&mut world, Some(Before::Turn(TurnNumber(1))));
    assert_eq!(rewound.program.state, ProgramState::Running);
    assert_eq!(world.state(&rewound.fork), ProgramState::Failed);
    assert_eq!(world.cluster.status().problems, [""; 0]);
}
