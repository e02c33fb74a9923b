use std::ops::Range;

use driftwood_protocol::control::{Order, Outcome, Report};
use driftwood_protocol::{Boot, ModuleHash, Position, ProgramId, Watermarks};

use super::world::*;
use crate::cluster::{Command, Finding, Input, Job, Layers};

const END: Position = Position(u64::MAX);

fn last_trim(world: &World, log: Boot) -> Vec<Range<Position>> {
    let mut trims = world.jobs.iter().filter_map(|job| match job {
        Job::Trim(trimmed, keep) if *trimmed == log => Some(keep.clone()),
        _ => None,
    });
    trims.next_back().unwrap()
}

fn raise_watermarks(world: &mut World, name: &str) -> Position {
    let vitals = &mut world.node(name).vitals;
    vitals.watermarks = Watermarks { latest: vitals.durable, fallback: vitals.durable };
    vitals.durable
}

/// An executor raises its watermarks, and drops its copies of old layers, by what it hears is saved.
#[test]
fn an_owner_hears_of_a_new_history_once_it_is_saved_and_not_before() {
    let mut world = World::with_programs(1, 1, 1);
    let has_received = |world: &World| {
        let saved = Order::Saved(world.incarnation("p0"), world.inspect("p0").history);
        world.nodes["e0"].received.contains(&saved)
    };
    world.is_metadata_down = true;
    world.checkpoint("p0", &[1]);
    world.pass(secs(1));
    assert!(!has_received(&world));
    world.is_metadata_down = false;
    world.pass(secs(1));
    assert!(has_received(&world));
}

#[test]
fn a_live_log_keeps_closed_spans_and_all_from_its_watermark() {
    let mut world = World::with_programs(2, 2, 1);
    let log = world.node("e0").hello.boot;
    world.command(migrate("p0", "e1")).unwrap();
    let span = world.inspect("p0").history.latest.spans[0].range();
    world.pass(secs(1));
    let watermark = raise_watermarks(&mut world, "e0");
    world.pass(secs(11));
    assert_eq!(last_trim(&world, log), [span, Position(watermark.0 - 1)..END]);
}

#[test]
fn a_live_log_keeps_what_only_a_fallback_needs() {
    let mut world = World::with_programs(1, 1, 1);
    let log = world.node("e0").hello.boot;
    let fallback = world.node("e0").vitals.durable;
    world.pass(secs(1));
    let vitals = &mut world.node("e0").vitals;
    vitals.watermarks = Watermarks { latest: vitals.durable, fallback };
    world.pass(secs(11));
    assert_eq!(last_trim(&world, log), [Position(fallback.0 - 1)..END]);
}

#[test]
fn a_new_leader_closes_no_span_over_what_the_last_may_have_trimmed() {
    let mut world = World::with_programs(2, 2, 1);
    let log = world.node("e0").hello.boot;
    raise_watermarks(&mut world, "e0");
    world.pass(secs(11));
    let kept_from = last_trim(&world, log)[0].start;
    assert!(kept_from > world.inspect("p0").history.latest.spans[0].from);

    world.nodes.remove("e0");
    world.elect();
    world.pass(secs(3));
    assert!(world.inspect("p0").history.latest.spans[0].from >= kept_from);
}

#[test]
fn a_sealed_log_is_deleted_only_when_not_even_a_fallback_names_it() {
    let mut world = World::with_programs(2, 2, 1);
    let log = world.node("e0").hello.boot;
    world.kill(&["e0"]);
    world.checkpoint("p0", &[1]);
    world.pass(secs(30));
    assert_eq!(
        last_trim(&world, log),
        [world.inspect("p0").history.fallback.unwrap().spans[0].range()]
    );
    assert!(!world.jobs.contains(&Job::DeleteLog(log)));

    world.report("e1", Report::DropFallback(world.incarnation("p0")));
    world.pass(secs(6));
    assert!(world.jobs.contains(&Job::DeleteLog(log)));
}

#[test]
fn a_dead_executors_log_is_left_whole_until_its_spans_are_closed() {
    let mut world = World::with_programs(2, 2, 1);
    let log = world.node("e0").hello.boot;
    world.is_journal_down = true;
    world.kill(&["e0"]);
    world.jobs.clear();
    world.pass(secs(30));
    let is_harmed = |it: &Job| matches!(it, Job::DeleteLog(of) | Job::Trim(of, _) if *of == log);
    assert!(!world.jobs.iter().any(is_harmed), "{:?}", world.jobs);
}

#[test]
fn a_failed_program_keeps_its_layers_for_a_retry() {
    let mut world = World::with_programs(1, 1, 1);
    let named = world.checkpoint("p0", &[1]).into_iter().collect();
    world.end("p0", Outcome::Failed("trap".into()));
    world.pass(secs(6));
    world.jobs.retain(|job| matches!(job, Job::Collect(..)));
    assert_eq!(world.jobs, [Job::Collect(ProgramId(1), Layers::Superseded(named))]);
}

#[test]
fn a_dead_executors_log_is_swept_for_a_while_in_case_it_was_only_asleep() {
    let mut world = World::new(2, 2);
    let sweep = Job::SweepLog(world.node("e0").hello.boot);
    world.kill(&["e0"]);
    world.pass(secs(620));
    assert!(world.jobs.iter().filter(|job| **job == sweep).count() >= 2);

    world.jobs.clear();
    world.now += secs(86_400);
    world.pass(secs(310));
    assert!(!world.jobs.contains(&sweep));
}

#[test]
fn a_log_that_nobody_claims_is_barred_for_good_before_it_is_deleted() {
    let mut world = World::new(1, 1);
    let orphan = Boot(777);
    world.unlisted_logs.push(orphan);
    world.pass(secs(100));
    assert!(!world.metadata.contains_key(&format!("boots/{orphan}")));
    while !world.jobs.contains(&Job::DeleteLog(orphan)) {
        assert!(world.cluster.since(world.cluster.elected_at) < secs(200));
        world.pass(ms(50));
    }
    world.elect();
    world.disconnect("e0", crate::cluster::DisconnectReason::Deliberate);
    world.node("e0").hello.boot = orphan;
    world.connect("e0");
    assert!(world.node("e0").is_evicted);
}

#[test]
fn layers_are_collected_a_while_after_the_last_history_that_names_them() {
    let mut world = World::with_programs(1, 1, 1);
    let collections = |world: &World| {
        let jobs = world.jobs.iter().filter(|job| matches!(job, Job::Collect(..)));
        jobs.cloned().collect::<Vec<_>>()
    };
    world.checkpoint("p0", &[1]);
    world.checkpoint("p0", &[2]);
    world.pass(secs(10));
    let named = world.checkpoint("p0", &[2, 3]).into_iter().collect();
    world.pass(secs(4));
    assert_eq!(collections(&world), []);
    world.pass(secs(2));
    assert_eq!(collections(&world), [Job::Collect(ProgramId(1), Layers::Superseded(named))]);

    world.end("p0", Outcome::Exited(0));
    world.pass(secs(6));
    assert_eq!(collections(&world)[1], Job::Collect(ProgramId(1), Layers::All));
}

#[test]
fn layers_that_a_lost_incarnation_may_have_left_are_collected_once_the_next_has_a_checkpoint() {
    let mut world = World::with_programs(2, 2, 1);
    let collections =
        |world: &World| world.jobs.iter().filter(|it| matches!(it, Job::Collect(..))).count();
    world.kill(&["e0"]);
    world.pass(secs(10));
    assert_eq!(collections(&world), 0);
    world.checkpoint("p0", &[1]);
    world.pass(secs(10));
    assert_eq!(collections(&world), 1);
    world.checkpoint("p0", &[1, 2]);
    world.pass(secs(10));
    assert_eq!(collections(&world), 1, "no layer has been dropped");
}

#[test]
fn a_trim_or_a_deletion_that_has_succeeded_is_not_repeated_and_one_that_has_failed_is_made_up_for()
{
    let mut world = World::with_programs(2, 2, 1);
    let [live, dead] = ["e0", "e1"].map(|name| world.node(name).hello.boot);
    world.kill(&["e1"]);
    world.pass(secs(20));
    let count = |world: &World, is_it: &dyn Fn(&Job) -> bool| {
        world.jobs.iter().filter(|job| is_it(job)).count()
    };
    assert_eq!(count(&world, &|it| matches!(it, Job::Trim(log, _) if *log == live)), 1);
    assert_eq!(count(&world, &|it| *it == Job::DeleteLog(dead)), 1);

    world.jobs.clear();
    world.input(Input::JobDone(Job::Purge(ProgramId(9)), Err("no answer".into())));
    world.pass(secs(20));
    assert_eq!(count(&world, &|it| *it == Job::ScanStore), 0);
    world.pass(secs(20));
    assert_eq!(count(&world, &|it| *it == Job::ScanStore), 1);
}

#[test]
fn a_scan_has_layers_collected_only_if_more_are_stored_than_are_named() {
    let mut world = World::with_programs(1, 1, 3);
    (0..3).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[1, 2]));
    world.pass(secs(10));
    world.jobs.clear();
    let stored = [(ProgramId(1), 1), (ProgramId(2), 2), (ProgramId(3), 3)].into();
    world.input(Input::JobDone(Job::ScanStore, Ok(Finding::Objects(stored, [].into()))));
    world.pass(secs(6));
    world.jobs.retain(|job| matches!(job, Job::Collect(..)));
    assert!(matches!(world.jobs[..], [Job::Collect(ProgramId(3), _)]), "{:?}", world.jobs);
}

#[test]
fn a_journal_that_is_short_of_copies_is_reported() {
    let mut world = World::new(1, 1);
    world.input(Input::JobDone(Job::Repair, Ok(Finding::Degraded(3))));
    assert!(world.has_problem("3 "), "{:?}", world.cluster.status().problems);
}

#[test]
fn executors_that_come_and_go_leave_nothing_but_the_latest_record_of_each_name() {
    let mut world = World::new(2, 2);
    let mut boots = Vec::new();
    for name in ["e1", "a1"].repeat(5) {
        boots.push(world.node(name).hello.boot);
        world.kill(&[name]);
        world.pass(secs(1));
        world.boot(name, "r1");
    }
    let last = world.node("e1").hello.boot;
    world.kill(&["e1"]);
    world.pass(secs(1_000));
    let is_kept = |boot: &Boot| world.metadata.contains_key(&format!("boots/{boot}"));
    assert_eq!(Vec::from_iter(boots.iter().map(is_kept)), [false, true].repeat(5));
    assert!(world.jobs.contains(&Job::ForgetLog(boots[0])) && is_kept(&last));
}

/// The record of a boot's end is what bars it, and what lets its log be trimmed and deleted.
#[test]
fn the_oldest_ended_boots_are_forgotten_but_not_one_whose_log_is_still_needed() {
    let mut world = World::with_programs(2, 2, 1);
    let needed = world.node("e0").hello.boot;
    world.kill(&["e0"]);
    world.pass(secs(1));
    let boot_and_die = |_| {
        world.now += ms(1);
        world.boot("e2", "r0");
        let boot = world.node("e2").hello.boot;
        world.kill(&["e2"]);
        boot
    };
    let ended: Vec<_> = (0..2_001).map(boot_and_die).collect();
    world.pass(secs(11));
    let is_kept = |boot: Boot| world.metadata.contains_key(&format!("boots/{boot}"));
    assert_eq!([needed, ended[0], ended[1]].map(is_kept), [true, false, true]);
}

#[test]
fn an_anchor_that_keeps_rebooting_pushes_out_no_other_nodes_record() {
    let mut world = World::new(2, 2);
    let other = world.node("a0").hello.boot;
    for name in std::iter::once("a0").chain(["a1"; 2_001]) {
        world.now += ms(1);
        world.kill(&[name]);
        world.boot(name, "r0");
    }
    world.pass(secs(41));
    assert!(world.metadata.contains_key(&format!("boots/{other}")));
}

#[test]
fn a_slow_store_is_asked_for_many_collections_at_once_and_holds_up_no_trimming() {
    let mut world = World::with_programs(1, 1, 200);
    world.is_store_stuck = true;
    for serial in 1..=5 {
        (0..200).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[serial]));
        world.pass(ms(100));
    }
    world.pass(secs(6));
    let collections = |world: &World| -> Vec<_> {
        world.jobs.iter().filter(|job| matches!(job, Job::Collect(..))).cloned().collect()
    };
    assert_eq!(collections(&world).len(), 128);

    let (log, watermark) = (world.node("e0").hello.boot, raise_watermarks(&mut world, "e0"));
    world.pass(secs(11));
    assert_eq!(last_trim(&world, log), [Position(watermark.0 - 1)..END]);

    world.is_store_stuck = false;
    for job in collections(&world) {
        world.input(Input::JobDone(job, Ok(Finding::Nothing)));
    }
    assert_eq!(collections(&world).len(), 200, "one for each program, whatever it has left");
}

#[test]
fn a_removed_program_is_purged_again_and_a_scan_finds_what_is_left() {
    let mut world = World::with_programs(1, 1, 2);
    world.command(Command::Stop("p0".into())).unwrap();
    world.pass(secs(10));
    world.command(Command::Remove("p0".into())).unwrap();
    world.pass(secs(31));
    let purge = Job::Purge(ProgramId(1));
    assert_eq!(world.jobs.iter().filter(|job| **job == purge).count(), 2);

    world.elect();
    world.jobs.clear();
    let objects = [1, 2, 3].map(|id| (ProgramId(id), 0)).into();
    world.input(Input::JobDone(Job::ScanStore, Ok(Finding::Objects(objects, [].into()))));
    world.pass(secs(6));
    world.jobs.retain(|job| matches!(job, Job::Purge(_)));
    assert_eq!(world.jobs, [purge], "2 runs, and 3 may be a successor's");
}

impl World {
    fn deleted_modules(&self) -> Vec<&str> {
        let jobs = self.jobs.iter();
        jobs.filter_map(|it| if let Job::DeleteModule(it) = it { Some(&*it.0) } else { None })
            .collect()
    }

    fn find_modules(&mut self, names: &[&str]) {
        let modules = names.iter().map(|it| ModuleHash((*it).into())).collect();
        self.input(Input::JobDone(Job::ScanStore, Ok(Finding::Objects([].into(), modules))));
    }
}

#[test]
fn a_module_is_deleted_once_nothing_uses_it_and_no_deploy_is_under_way() {
    let mut world = World::with_programs(1, 1, 1);
    world.deploy("two");
    world.command(Command::Reserve(ModuleHash("new".into()), Default::default())).unwrap();
    world.pass(secs(1));
    world.find_modules(&["one", "two", "new"]);
    world.pass(secs(100));
    assert_eq!(world.deleted_modules(), [""; 0]);
    world.pass(secs(810));
    world.find_modules(&["one", "two", "new"]);
    world.pass(secs(40));
    assert!(world.deleted_modules().iter().all(|it| *it == "new"));
    assert!(!world.deleted_modules().is_empty());
}

#[test]
fn a_deploy_that_is_under_way_keeps_only_its_own_module() {
    let mut world = World::new(1, 1);
    world.command(Command::Reserve(ModuleHash("new".into()), Default::default())).unwrap();
    world.command(Command::RemoveApp("chat".into())).unwrap();
    world.find_modules(&["one", "new"]);
    world.pass(secs(70));
    assert_eq!(world.deleted_modules(), ["one"]);
    world.command(deployment("new")).unwrap();
    world.pass(secs(1000));
    assert!(!world.deleted_modules().contains(&"new"));
}

#[test]
fn a_base_is_kept_for_as_long_as_an_overlay_of_it_is_in_use_or_being_deployed() {
    let mut world = World::new(1, 1);
    let reserve = |world: &mut World, name: &str| {
        let edition = world.cluster.edition().0;
        world.command(Command::Reserve(ModuleHash(name.into()), edition)).unwrap();
    };
    reserve(&mut world, "base");
    world.deploy("a-base");
    world.deploy("b-base");
    world.find_modules(&["base", "a-base", "b-base"]);
    world.pass(secs(1000));
    assert_eq!(world.deleted_modules(), [""; 0]);
    world.elect();
    world.find_modules(&["base", "a-base", "b-base"]);
    world.pass(secs(100));
    assert_eq!(world.deleted_modules(), [""; 0]);

    reserve(&mut world, "c-base");
    world.command(Command::RemoveApp("chat".into())).unwrap();
    world.pass(secs(100));
    assert_eq!(world.deleted_modules(), ["a-base", "b-base", "one"]);
    // A key that the base is under may have been retired meanwhile.
    assert!(world.command(deployment("c-base")).is_err());
    world.pass(secs(900));
    assert!(world.deleted_modules().contains(&"base"));
}

#[test]
fn an_apps_metrics_go_with_it() {
    let mut world = World::new(1, 1);
    let Command::Deploy(mut app) = deployment("one") else { unreachable!() };
    app.manifest.name = "short-lived".into();
    let is_shown = || format!("{:?}", prometheus::gather()).contains("short-lived");
    world.command(Command::Deploy(app)).unwrap();
    assert!(is_shown());
    world.command(Command::RemoveApp("short-lived".into())).unwrap();
    assert!(!is_shown());
}

/// A deposed leader's deletion may arrive at any time.
#[test]
fn no_leader_lets_a_module_be_used_again_that_one_has_decided_to_delete() {
    let mut world = World::new(1, 1);
    let before = world.cluster.edition().0;
    world.command(Command::RemoveApp("chat".into())).unwrap();
    world.pass(secs(70));
    assert_eq!(world.deleted_modules(), ["one"]);
    for _ in 0..2 {
        assert!(world.command(Command::Reserve(ModuleHash("one".into()), before)).is_err());
        assert!(world.command(deployment("one")).is_err() && world.cluster.apps().is_empty());
        world.elect();
    }
}

#[test]
fn a_stray_path_or_a_damaged_record_of_any_kind_is_named_and_stops_all_deleting() {
    for path in ["boots/x", "programs/x", "boots/99", "apps/a", "specs/1"] {
        let mut world = World::with_programs(1, 1, 2);
        world.metadata.insert(path.into(), "{garbage".into());
        world.elect();
        world.jobs.clear();
        world.pass(secs(60));
        let record = path.replace("specs/", "programs/");
        assert!(world.has_problem(&format!("`{record}`")) && world.jobs.is_empty(), "{path}");
    }
}

#[test]
fn an_unreadable_record_is_reported_and_stops_all_deleting() {
    let mut world = World::with_programs(1, 1, 2);
    world.metadata.insert("programs/1".into(), "{garbage".into());
    world.elect();
    world.jobs.clear();
    world.pass(secs(60));
    assert!(world.has_problem("`programs/1`") && world.jobs.is_empty());
    assert_eq!(world.load("e0"), 2);
}

#[test]
fn the_owner_of_a_program_with_an_unreadable_record_is_not_called_drained() {
    let mut world = World::with_programs(2, 2, 1);
    let owner = world.owner("p0");
    world.node(&owner).vitals.programs = 1;
    world.metadata.insert("programs/1".into(), "{garbage".into());
    world.elect();
    world.pass(secs(5));
    let drain = crate::view::Drain { force: true, ..Default::default() };
    let refusal = world.command(Command::Drain(owner.clone(), drain)).unwrap_err();
    assert!(refusal.error.contains("unreadable"), "{refusal:?}");
    assert_ne!(world.node_state(&owner), crate::view::NodeState::Drained);
}
