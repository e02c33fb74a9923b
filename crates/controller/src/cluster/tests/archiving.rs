use driftwood_protocol::audit::{Condition, Object};
use driftwood_protocol::control::{Order, Report, Status};
use driftwood_protocol::past::{Copied, Copying, Segment};
use driftwood_protocol::rewind::{Before, NotFound};
use driftwood_protocol::trace::{Poll, Question, Reader, Unread};
use driftwood_protocol::turn::TurnNumber;
use driftwood_protocol::{Boot, Checkpoint, Layer, ModuleHash, Tag, is_superseded};

use super::world::*;
use crate::cluster::{Command, Job, Layers};
use crate::records::App;
use crate::view::{Fork, RefusalKind, Upgrade};

pub fn deploy(world: &mut World, module: &str, keep: &str) {
    let manifest =
        format!("name = 'chat'\nmodule = 'chat.wasm'\nhistory.keep = '{keep}'").parse().unwrap();
    let (module, edition) = (ModuleHash(module.into()), world.cluster.edition().0);
    world.command(Command::Reserve(module.clone(), edition)).unwrap();
    world.command(Command::Deploy(App { manifest, module })).unwrap();
}

pub fn world(keep: &str) -> World {
    let mut world = World::new(2, 2);
    deploy(&mut world, "old", keep);
    world.start("p").unwrap();
    world
}

/// Checkpoint `serial` is one layer, after ten times as many chunks.
pub fn checkpoint(world: &mut World, serial: u64) -> Layer {
    world.pass(secs(1));
    let (incarnation, owner) = (world.incarnation("p"), world.owner("p"));
    let layer = Layer { epoch: incarnation.epoch, serial, tag: Tag::NONE, bytes: 1 };
    let checkpoint = Checkpoint { layers: vec![layer], chunks: 10 * serial };
    let from = world.nodes[&owner].vitals.durable;
    world.report(
        &owner,
        Report::Checkpointed { waited_after: None, shift: None, incarnation, checkpoint, from },
    );
    world.pass(secs(1));
    layer
}

/// Answers the orders to copy that have come, and returns them.
pub fn answer(world: &mut World, failure: Option<Unread>) -> Vec<Copying> {
    answer_after(world, failure, 20_000)
}

/// The same, with records that take so long to replay.
pub fn answer_after(world: &mut World, failure: Option<Unread>, ran_ms: u64) -> Vec<Copying> {
    let mut orders = Vec::new();
    for (name, node) in &mut world.nodes {
        for order in node.received.extract_if(.., |it| matches!(it, Order::CopyRecords(_))) {
            orders.extend(if let Order::CopyRecords(it) = order {
                Some((name.clone(), *it))
            } else {
                None
            });
        }
    }
    for (name, order) in &orders {
        let segment = Segment {
            serial: order.serial,
            tag: Tag(0),
            chunks: order.merged.first().map_or(order.from, |it| it.chunks.start)
                ..order.end.unwrap_or(999),
            turns: 0..0,
            last_turn_ms: 0,
            bytes: 1,
            index_bytes: 1,
            key_id: world.nodes[name].vitals.keys.writes,
            under: Some(order.program).filter(|it| *it != order.author()),
        };
        let copied = Copied { segment: Some(segment), ran_ms, rest: None };
        let outcome = failure.clone().map_or(Ok(copied), Err);
        world.report(name, Report::RecordsCopied(order.program, order.ticket, outcome));
    }
    orders.into_iter().map(|it| it.1).collect()
}

fn last_collection(world: &World) -> Layers {
    let mut all = world
        .jobs
        .iter()
        .filter_map(|it| if let Job::Collect(_, which) = it { Some(which) } else { None });
    all.next_back().unwrap().clone()
}

#[test]
fn a_lost_log_stays_until_it_is_copied_by_any_leader_or_the_copy_is_given_up() {
    for is_copied in [true, false] {
        let mut world = world("7d");
        let owner = world.owner("p");
        let deletion = Job::DeleteLog(world.node(&owner).hello.boot);
        world.kill(&[&owner]);
        (1..=2).for_each(|serial| _ = checkpoint(&mut world, serial));
        world.elect();
        for _ in 0..60 {
            answer(&mut world, Some(Unread::Unavailable("the store is full".into())));
            world.pass(secs(1));
        }
        assert!(world.has_problem(
            "the history of p is not being kept, and may get a gap: the store is full"
        ));
        assert!(!world.jobs.contains(&deletion));

        for _ in 0..if is_copied { 6 } else { 90 } {
            answer(&mut world, (!is_copied).then(|| Unread::Unavailable("still full".into())));
            world.pass(secs(10));
        }
        assert!(world.jobs.contains(&deletion) && !world.has_problem("is not being kept"));
        let events = world.cluster.events_after(0);
        assert_eq!(events.iter().any(|it| it.text.contains("has a gap")), !is_copied);
    }
}

#[test]
fn a_point_keeps_its_layer_its_segment_and_its_spec_until_it_is_too_old() {
    let mut world = world("10m");
    let layers = Vec::from_iter((1..=4).map(|serial| {
        let layer = checkpoint(&mut world, serial);
        answer(&mut world, None);
        layer
    }));
    world.pass(secs(10));
    let Layers::AndSegments { layers: spared, segments, below } = last_collection(&world) else {
        panic!()
    };
    assert_eq!((Vec::from_iter(spared), segments.len(), below), (layers, 4, 4));

    deploy(&mut world, "new", "10m");
    world.command(Command::Upgrade("p".into(), Upgrade::default())).unwrap();
    world.pass(secs(1));
    let [order] = &answer(&mut world, None)[..] else {
        panic!("the old code's last records are not copied")
    };
    assert_eq!((order.from, order.end, &*order.spec.as_ref().unwrap().module.0), (40, None, "old"));
    // The app forgets that revision.
    (0..10).for_each(|number| deploy(&mut world, &format!("later{number}"), "10m"));
    world.elect();
    let deletion = Job::DeleteModule(ModuleHash("old".into()));
    world.pass(secs(500));
    assert!(!world.jobs.contains(&deletion));

    world.pass(secs(200));
    assert!(!world.jobs.contains(&deletion), "the way back needs it");
    assert!(
        matches!(last_collection(&world), Layers::AndSegments { segments, .. } if segments.len() == 1)
    );
    world
        .cluster
        .change_archive(order.program, |it, of| it.trim(None, &of.record.history, u64::MAX));
    world.pass(secs(700));
    assert!(world.jobs.contains(&deletion));
}

#[test]
fn a_layer_that_only_a_point_names_holds_no_fallback_up_and_is_a_problem_once_it_is_lost() {
    let mut world = world("10m");
    let pinned = Object::Layer(world.incarnation("p").program, checkpoint(&mut world, 1));
    for serial in 2..=4 {
        answer(&mut world, None);
        checkpoint(&mut world, serial);
    }
    answer(&mut world, None);
    world.nodes.values_mut().for_each(|it| it.received.clear());
    let owner = world.owner("p");
    world.report(&owner, Report::DropFallback(world.incarnation("p")));
    world.pass(ms(200));
    let checks = world.nodes.values().flat_map(|it| &it.received);
    let checks =
        checks.filter_map(|it| if let Order::Check(check) = it { Some(check) } else { None });
    assert_eq!(checks.map(|it| it.objects.contains(&pinned)).next(), Some(false));

    world.damaged.insert(pinned.clone());
    world.report(&owner, Report::Damaged(pinned));
    world.pass(secs(10));
    assert!(world.has_problem("lost a part of the history of p"));
    assert_eq!(world.cluster.status().problems.len(), 1);
    assert!(
        world
            .cluster
            .events_after(0)
            .iter()
            .any(|it| it.text.contains("lost a checkpoint of its history"))
    );
}

#[test]
fn code_of_a_forgotten_revision_is_known_to_every_leader_until_its_records_are_copied() {
    let mut world = world("7d");
    (0..12).for_each(|it| deploy(&mut world, &format!("later{it}"), "7d"));
    for module in ["new", "newer"] {
        world.pass(secs(1));
        deploy(&mut world, module, "7d");
        world.command(Command::Upgrade("p".into(), Upgrade::default())).unwrap();
    }
    world.nodes.values_mut().for_each(|it| it.received.clear());
    world.elect();
    let mut modules = Vec::new();
    for _ in 0..5 {
        world.pass(secs(1));
        let orders = answer(&mut world, None).into_iter();
        modules.extend(orders.map(|it| it.spec.map(|it| it.module.0.clone())));
    }
    assert_eq!(modules, [Some("old".to_owned()), Some("new".to_owned())]);
    assert!(world.cluster.named_program("p").unwrap().former_specs.is_empty());
}

#[test]
fn a_past_is_left_open_for_its_writer_and_has_no_known_end_for_any_other_reader() {
    let mut world = world("1d");
    checkpoint(&mut world, 1);
    let owner = world.owner("p");
    let boot = world.node(&owner).hello.boot;
    for (diverged_on, is_owner) in [(None, true), (Some(boot), false)] {
        let reader = Reader { begun_on: None, diverged_on };
        let poll = Poll { reading: 1, question: Question::Turn(TurnNumber(1)), offset: 0 };
        world.ask(Command::ReadPast("p".into(), poll, reader));
        let mut orders = world.nodes.values_mut().flat_map(|it| it.received.drain(..));
        let past =
            orders.find_map(|it| if let Order::ReadPast(.., it) = it { Some(it) } else { None });
        let past = past.unwrap();
        let is_open = past.points.last().unwrap().lineage.open_span().is_some();
        assert_eq!((is_open, past.is_end_unknown), (is_owner, !is_owner));
    }
}

#[test]
fn a_reading_that_has_diverged_goes_to_another_executor_even_one_that_gave_the_program_up() {
    let mut world = world("1d");
    let (other, id) = (world.owner("p"), world.incarnation("p"));
    let status = Status::GivenUp(world.node(&other).vitals.durable, "no worker".into());
    let last = world.node(&other).conclude(id, status);
    last.into_iter().for_each(|report| world.report(&other, report));
    world.pass(secs(1));
    let owner = world.owner("p");
    assert_ne!(owner, other);
    let diverged_on = Some(world.node(&owner).hello.boot);
    // The executor that had begun the second try may have gone.
    for begun_on in [None, Some(Boot(u64::MAX))] {
        let poll = Poll { reading: 1, question: Question::Turn(TurnNumber(1)), offset: 0 };
        world.ask(Command::ReadPast("p".into(), poll, Reader { begun_on, diverged_on }));
        let mut orders = world.node(&other).received.drain(..);
        assert!(orders.any(|it| matches!(it, Order::ReadPast(..))), "after {begun_on:?}");
    }
}

fn first_segment(world: &mut World) -> Object {
    checkpoint(world, 1);
    answer(world, None);
    world.pass(secs(1));
    let program = world.cluster.named_program("p").unwrap();
    program.record.segments(program.id()).next().unwrap()
}

#[test]
fn a_segment_that_the_store_loses_is_found_unasked_and_is_a_problem_until_it_is_put_back() {
    let mut world = world("7d");
    let segment = first_segment(&mut world);
    world.damaged.insert(segment.clone());
    world.pass(secs(300));
    world.elect();
    world.pass(secs(5));
    assert!(world.has_problem("lost a part of the history of p"));

    world.damaged.remove(&segment);
    world.pass(secs(700));
    assert!(!world.has_problem("history"));
}

#[test]
fn a_segment_that_is_under_an_older_key_than_its_record_says_is_written_again() {
    let mut world = world("7d");
    let segment = first_segment(&mut world);
    let conditions = [(segment.clone(), Condition::UnderOldKey)];
    world.cluster.handle_segments_read(world.incarnation("p").program, &conditions);
    world.pass(secs(1));
    let [order] = &answer(&mut world, None)[..] else { panic!("it is not written again") };
    assert_eq!(order.merged[0].object(order.program), segment);
}

#[test]
fn a_stopped_program_keeps_only_the_layers_that_its_points_name() {
    let mut world = world("7d");
    let id = world.incarnation("p").program;
    let layers = [1, 2].map(|serial| {
        let layer = checkpoint(&mut world, serial);
        answer(&mut world, None);
        layer
    });
    let unreported = Layer { serial: 3, ..layers[1] };
    world.command(Command::Stop("p".into())).unwrap();
    for _ in 0..20 {
        world.pass(secs(1));
        answer(&mut world, None);
    }
    let Layers::AndSegments { layers: spared, .. } = last_collection(&world) else { panic!() };
    let goes = |it: Layer| is_superseded(&it.key(id), id, &spared);
    assert_eq!([layers[0], layers[1], unreported].map(goes), [false, false, true]);
}

#[test]
fn a_fork_that_misses_a_segment_is_asked_for_again_only_if_that_may_have_been_replaced() {
    let mut world = world("1d");
    world.nodes.values_mut().for_each(|it| it.ignores_reviews = true);
    for (serial, kind) in [(Some(1), RefusalKind::Unavailable), (None, RefusalKind::Conflict)] {
        let before = Some(Before::Turn(TurnNumber(1)));
        let fork = Fork { name: "q".into(), before, ..Fork::default() };
        let request = world.ask(Command::Fork("p".into(), fork));
        if let Some(serial) = serial {
            checkpoint(&mut world, serial);
            checkpoint(&mut world, serial + 1);
            assert!(!answer(&mut world, None).is_empty());
        }
        let owner = world.owner("p");
        let mut orders = world.nodes[&owner].received.iter().rev();
        let question =
            orders.find_map(|it| if let Order::Review(it, _) = it { Some(*it) } else { None });
        let missed = NotFound::Unreadable("the checkpoint store has no such segment".into());
        world.report(&owner, Report::Reviewed(question.unwrap(), Err(missed)));
        assert_eq!(world.wait(request).unwrap_err().kind, kind);
    }
}
