use std::io::{self, Write};

use driftwood_protocol::control::{AnchorReport, ChildAction, ChildAnswer, ChildRequest};
use driftwood_protocol::{ModuleHash, ProgramId};

use super::world::*;
use crate::cluster::{Command, Input};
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
    let (mut world, start) = (with_parent(), || ChildAction::Start(Default::default()));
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
fn expected_failure_a_late_start_revives_no_child_however_many_others_were_removed_since() {
    let (mut world, start) = (with_parent(), || ChildAction::Start(Default::default()));
    for child in 0..40 {
        for (number, action) in (2 * child..).zip([start(), ChildAction::Remove]) {
            let key = key(&world, number);
            ask_about(&mut world, &format!("k{child}"), key, action);
        }
    }
    let key = key(&world, 0);
    let answer = ask_about(&mut world, "k0", key, start());
    assert!(matches!(answer, ChildAnswer::Is(_)), "it is fixed: make this an ordinary test");
    // Unlike `eprintln`, this is shown although the test passes.
    writeln!(io::stderr(), "EXPECTED FAILURE, a very late `PUT` starts a removed child again")
        .unwrap();
}
