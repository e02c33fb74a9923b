use driftwood_protocol::control::{
    AnchorReport, ChildAction, ChildAnswer, ChildRequest, Order, Report,
};
use driftwood_protocol::errand::{Errand, ErrandDone};
use driftwood_protocol::{Boot, ModuleHash, ProgramId};

use super::world::*;
use crate::cluster::{BackupStep, Command, Input, RestoreStep};
use crate::records::App;

/// `p0` may have children of its own app.
fn with_parent() -> World {
    let mut world = World::new(1, 1);
    let manifest =
        "name = 'chat'\nmodule = 'chat.wasm'\n[[egress]]\nto = 'http://chat.app.driftwood'";
    let app = App { manifest: manifest.parse().unwrap(), module: ModuleHash("parent".into()) };
    world.command(Command::Deploy(app)).unwrap();
    world.start("p0").unwrap();
    world
}

/// Repeats the parent's effect of that number, about its child `k`, until it is answered.
fn ask(world: &mut World, number: u64, action: ChildAction) -> ChildAnswer {
    let key = key(world, number);
    ask_about(world, "k", key, action)
}

fn key(world: &World, number: u64) -> String {
    format!("{}-{number}", world.cluster.past("p0").unwrap().spec.uid)
}

fn ask_about(world: &mut World, name: &str, key: String, action: ChildAction) -> ChildAnswer {
    let (app, name) = ("chat".into(), name.into());
    let request = ChildRequest { id: 1, parent: ProgramId(1), app, name, key, action };
    for _ in 0..100 {
        let session = world.node("a0").session.unwrap();
        world.input(Input::AnchorReport(session, AnchorReport::Child(request.clone())));
        if let Some(answer) = world.node("a0").child_answer.take() {
            return answer;
        }
        world.pass(ms(100));
    }
    panic!("{request:?} is never answered")
}

#[test]
fn a_late_copy_of_a_request_neither_removes_nor_reaches_a_later_child_nor_revives_an_earlier() {
    let mut world = with_parent();
    assert_eq!(ask(&mut world, 7, start()), ChildAnswer::Is(ProgramId(2)));
    assert_eq!(ask(&mut world, 9, ChildAction::Remove), ChildAnswer::Removed);
    world.elect();
    assert_eq!(ask(&mut world, 7, start()), ChildAnswer::Removed);

    let later = ChildAnswer::Is(ProgramId(3));
    assert_eq!(ask(&mut world, 10, start()), later);
    world.elect();
    ask(&mut world, 9, ChildAction::Remove);
    ask_about(&mut world, "k", "before an upgrade-99".into(), ChildAction::Remove);
    let call = ask(&mut world, 8, ChildAction::Find);
    assert!(matches!(call, ChildAnswer::Refused { status: 404, .. }), "{call:?}");
    assert_eq!(ask(&mut world, 11, ChildAction::Find), later);

    ask(&mut world, 12, ChildAction::Remove);
    assert_ne!(ask(&mut world, 13, ChildAction::Find), later);
}

#[test]
fn a_frozen_family_gains_and_loses_no_child_until_its_backup_thaws_it_or_falls_silent() {
    let mut world = with_parent();
    let step = |world: &mut World, step| world.command(Command::Backup(step)).unwrap();
    let freeze =
        |ids: &[u64]| BackupStep::Freeze("b".into(), ids.iter().map(|it| ProgramId(*it)).collect());
    let waits = |world: &mut World, number, action| {
        let began = world.cluster.now;
        ask(world, number, action);
        world.cluster.now > began + secs(5)
    };
    step(&mut world, BackupStep::Begin("b".into()));
    for (number, action) in [(1, start()), (3, ChildAction::Remove)] {
        step(&mut world, freeze(&[1]));
        world.pass(secs(2));
        assert!(!waits(&mut world, number - 1, ChildAction::Find));
        assert!(waits(&mut world, number, action));
    }
    step(&mut world, freeze(&[1]));
    step(&mut world, freeze(&[77]));
    assert!(!waits(&mut world, 4, start()));
}

fn start() -> ChildAction {
    ChildAction::Start(Default::default())
}

/// Starts and removes so many other children, with effects from number `first` on.
fn churn(world: &mut World, first: u64, children: u64) {
    for child in 0..children {
        for (number, action) in (first + 2 * child..).zip([start(), ChildAction::Remove]) {
            let key = key(world, number);
            ask_about(world, &format!("k{child}"), key, action);
        }
    }
}

#[test]
fn a_late_start_revives_no_child_however_many_others_were_removed_since() {
    let mut world = with_parent();
    ask(&mut world, 1, start());
    ask(&mut world, 2, ChildAction::Remove);
    churn(&mut world, 10, 300);
    world.elect();
    let answer = ask(&mut world, 1, start());
    assert!(matches!(answer, ChildAnswer::Refused { status: 409, .. }), "{answer:?}");
    assert!(matches!(ask(&mut world, 1000, start()), ChildAnswer::Is(_)));
}

#[test]
fn a_start_may_be_overtaken_by_all_the_removals_that_can_be_under_way_beside_it() {
    let mut world = with_parent();
    churn(&mut world, 10, 255);
    assert!(matches!(ask(&mut world, 1, start()), ChildAnswer::Is(_)));
}

#[test]
fn a_start_that_arrives_only_after_its_removal_starts_nothing() {
    let mut world = with_parent();
    assert_eq!(ask(&mut world, 2, ChildAction::Remove), ChildAnswer::Removed);
    world.elect();
    assert_eq!(ask(&mut world, 1, start()), ChildAnswer::Removed);
}

#[test]
fn a_removal_that_arrives_only_after_the_next_start_spares_the_child() {
    let mut world = with_parent();
    let child = ask(&mut world, 1, start());
    assert_eq!(ask(&mut world, 4, start()), child);
    world.elect();
    ask(&mut world, 3, ChildAction::Remove);
    assert_eq!([2, 5].map(|it| ask(&mut world, it, ChildAction::Find)), [child.clone(), child]);
}

#[test]
fn a_start_finishes_a_removal_that_was_left_half_done() {
    let mut world = with_parent();
    let child = ask(&mut world, 1, start());
    let (app, name, key) = ("chat".into(), "k".into(), key(&world, 2));
    let removal =
        ChildRequest { id: 1, parent: ProgramId(1), app, name, key, action: ChildAction::Remove };
    let session = world.node("a0").session.unwrap();
    world.input(Input::AnchorReport(session, AnchorReport::Child(removal)));
    world.pass(secs(1));
    let next = ask(&mut world, 3, start());
    assert!(matches!(next, ChildAnswer::Is(_)) && next != child, "{next:?}");
}

#[test]
fn a_removal_from_two_upgrades_ago_spares_a_child_from_one_ago() {
    let mut world = with_parent();
    let child = ask_about(&mut world, "k", "second-1".into(), start());
    ask_about(&mut world, "k", "first-9".into(), ChildAction::Remove);
    assert_eq!(ask(&mut world, 1, ChildAction::Find), child);
}

#[test]
fn long_sleepers_stay_each_others_parent_and_child() {
    let mut world = with_parent();
    ask(&mut world, 1, start());
    ["p0", "p0.k"].into_iter().for_each(|name| world.put_away(name, None));
    world.elect();
    world.pass(secs(1));
    assert_eq!(ask(&mut world, 2, ChildAction::Find), ChildAnswer::Is(ProgramId(2)));
    assert_eq!(ask(&mut world, 3, start()), ChildAnswer::Is(ProgramId(2)));
    assert_eq!(ask(&mut world, 4, ChildAction::Remove), ChildAnswer::Removed);
    assert!(world.cluster.inspect("p0.k").is_err());
}

#[test]
fn a_restored_parent_that_counts_its_effects_again_reaches_starts_and_removes_its_child() {
    let mut original = with_parent();
    ask(&mut original, 20, ChildAction::Remove);
    let child = ask(&mut original, 21, start());
    let (programs, catalog) = original.back_up();
    let mut world = World::restoring();
    world.restore_step(RestoreStep::Programs(programs)).unwrap();
    world.finish_restore(catalog);

    assert_eq!(ask(&mut world, 1, start()), child);
    assert_eq!(ask(&mut world, 2, ChildAction::Find), child);
    assert_eq!(ask(&mut world, 3, ChildAction::Remove), ChildAnswer::Removed);
    assert_eq!(ask(&mut world, 4, start()), ChildAnswer::Is(ProgramId(3)));
}

#[test]
fn a_page_of_a_backup_brings_the_children_that_later_pages_would_have() {
    let mut world = with_parent();
    (1..600).for_each(|index| _ = world.start(&format!("p{index}")).unwrap());
    ask(&mut world, 1, start());
    world.back_up();
    let page = world.cluster.backup_page("b", ProgramId(0)).unwrap();
    assert_eq!(Vec::from_iter(page.relatives.iter().map(|it| &it.spec.name)), ["p0.k"]);
}

#[test]
fn a_living_anchor_may_ask_through_an_executor() {
    let mut world = with_parent();
    let (app, name, key) = ("chat".into(), "k".into(), key(&world, 1));
    let request = ChildRequest { id: 1, parent: ProgramId(1), app, name, key, action: start() };
    for (anchor, is_living) in [(Boot(999), false), (world.node("a0").hello.boot, true)] {
        for _ in 0..10 {
            world.report("e0", Report::Errand(anchor, Errand::Child(request.clone()).into()));
            world.pass(ms(100));
        }
        let done = ErrandDone::Child(request.clone(), ChildAnswer::Is(ProgramId(2)));
        let answer = Order::ErrandDone(anchor, done.into());
        assert_eq!(world.node("e0").received.contains(&answer), is_living);
    }
}

#[test]
fn a_childs_name_may_be_as_long_as_any_other() {
    let mut world = with_parent();
    for number in [2, 3] {
        let key = key(&world, number);
        let answer = ask_about(&mut world, &format!("{number:k>100}"), key, start());
        assert_eq!(answer, ChildAnswer::Is(ProgramId(number)));
    }
}

#[test]
fn a_call_that_its_childs_removal_has_overtaken_is_told_so() {
    let mut world = with_parent();
    ask(&mut world, 1, start());
    ask(&mut world, 3, ChildAction::Remove);
    for (number, why) in [(2, "was removed after this call"), (4, "has not been started")] {
        let answer = ask(&mut world, number, ChildAction::Find);
        assert!(
            matches!(&answer, ChildAnswer::Refused { status: 404, message } if message.contains(why))
        );
    }
}

#[test]
fn a_rewound_parent_gets_its_children_back_from_a_fork_that_has_been_stopped() {
    let mut world = with_parent();
    let child = ask(&mut world, 1, start());
    world.end("p0", driftwood_protocol::control::Outcome::Failed("trap".into()));
    let fork = crate::view::Fork { name: "files".into(), ..Default::default() };
    world.command(Command::Fork("p0".into(), fork)).unwrap();
    world.command(Command::Rewind("p0".into(), Default::default())).unwrap();
    assert!(matches!(ask(&mut world, 2, start()), ChildAnswer::Refused { status: 409, .. }));
    world.command(Command::Stop("files".into())).unwrap();
    assert_eq!(ask(&mut world, 3, start()), child);
}
