//! What a leader keeps and hands out for a backup, and what it makes of one.

use driftwood_protocol::control::{Binding, Outcome, Secret};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::rewind::Found;
use driftwood_protocol::upgrade::NotUpgraded;
use driftwood_protocol::{Position, ProgramId};

use super::rollbacks::{KEEP_STATE, after_bad_release, roll_back};
use super::world::*;
use crate::backup::{Catalog, RestoreStage, SavedProgram};
use crate::cluster::{Answer, BackupStep, Command, Job, RestoreStep};
use crate::records::{ChildName, ChildOf, Pinned};
use crate::view::RefusalKind::{self, Conflict, Pending};
use crate::view::{Hitch, ProgramState, Quota, Release, Rewind};

const ID: &str = "b";

impl World {
    fn backup_step(&mut self, step: BackupStep) -> Result<Answer, RefusalKind> {
        self.command(Command::Backup(step)).map_err(|it| it.kind)
    }

    pub fn restore_step(&mut self, step: RestoreStep) -> Result<Answer, RefusalKind> {
        self.command(Command::Restore(ID.into(), step)).map_err(|it| it.kind)
    }

    pub fn back_up(&mut self) -> (Vec<SavedProgram>, Box<Catalog>) {
        self.backup_step(BackupStep::Begin(ID.into())).unwrap();
        let mut programs = self.cluster.backup_page(ID, ProgramId(0)).unwrap().programs;
        for it in &mut programs {
            it.record.history.close(Position(0)..Position(1), Default::default());
        }
        (programs, Box::new(self.cluster.backup_catalog(ID).unwrap()))
    }

    pub fn restoring() -> Self {
        let mut world = Self::unused(2, 2);
        world.restore_step(RestoreStep::Begin).unwrap();
        world
    }

    pub fn finish_restore(&mut self, catalog: Box<Catalog>) {
        self.restore_step(RestoreStep::Catalog(catalog)).unwrap();
        self.restore_step(RestoreStep::Finish).unwrap();
        self.pass(secs(3));
    }

    /// Whether it has deleted from the checkpoint store, and from the journal, within the next 70 s.
    fn deletions(&mut self) -> [bool; 2] {
        self.pass(secs(70));
        let jobs = std::mem::take(&mut self.jobs);
        [
            jobs.iter()
                .any(|it| matches!(it, Job::Collect(..) | Job::Purge(_) | Job::DeleteModule(_))),
            jobs.iter().any(|it| matches!(it, Job::Trim(..) | Job::DeleteLog(_))),
        ]
    }

    fn get_rid_of(&mut self, name: &str) {
        self.command(Command::Stop(name.into())).unwrap();
        self.command(Command::Remove(name.into())).unwrap();
    }
}

#[test]
fn no_leader_deletes_what_a_backup_has_yet_to_copy() {
    let mut world = World::with_programs(3, 3, 1);
    world.backup_step(BackupStep::Begin(ID.into())).unwrap();
    world.jobs.clear();
    world.get_rid_of("p0");
    world.deploy("two");
    world.kill(&["e0"]);
    assert_eq!(world.deletions(), [false, false]);
    world.elect();
    world.start("p1").unwrap();
    world.get_rid_of("p1");
    assert_eq!(world.deletions(), [false, false]);

    world.backup_step(BackupStep::Renew(ID.into(), Pinned::Store)).unwrap();
    world.backup_step(BackupStep::Renew(ID.into(), Pinned::StoreAndJournal)).unwrap();
    assert_eq!(world.deletions(), [false, true]);
    world.backup_step(BackupStep::End(ID.into())).unwrap();
    world.pass(secs(1));
    assert!(world.jobs.contains(&Job::Purge(ProgramId(2))));
}

#[test]
fn a_backup_whose_command_is_silent_is_given_up_and_cannot_go_on() {
    let mut world = World::with_programs(1, 1, 1);
    world.backup_step(BackupStep::Begin(ID.into())).unwrap();
    world.get_rid_of("p0");
    assert_eq!([world.deletions()[0], world.deletions()[0]], [false, true]);
    assert_eq!(world.backup_step(BackupStep::Renew(ID.into(), Pinned::Store)), Err(Conflict));
    assert!(world.cluster.backup_page(ID, ProgramId(0)).is_err());
}

#[test]
fn a_restore_tells_the_programs_that_were_held_in_the_original_from_the_rest() {
    let mut original = World::with_programs(1, 1, 1);
    let fork = crate::view::Fork { name: "f".into(), ..Default::default() };
    original.command(Command::Fork("p0".into(), fork)).unwrap();
    let ((programs, catalog), mut world) = (original.back_up(), World::restoring());
    world.restore_step(RestoreStep::Programs(programs)).unwrap();
    world.finish_restore(catalog);
    let views = ["p0", "f"].map(|name| world.inspect(name).program);
    assert_eq!(views.map(|it| (it.held, it.held_in_original)), [(true, false), (true, true)]);
}

fn restored(original: &mut World) -> World {
    let ((programs, catalog), mut world) = (original.back_up(), World::restoring());
    world.restore_step(RestoreStep::Programs(programs)).unwrap();
    world.finish_restore(catalog);
    world
}

#[test]
fn a_rollout_reaches_a_restored_program_only_once_that_is_released() {
    let mut original = World::with_programs(1, 1, 2);
    ["p0", "p1"].iter().for_each(|it| original.call_upgrades_off(it, super::rollouts::busy()));
    original.release("new", "");
    let mut world = restored(&mut original);
    world.elect();
    world.pass(secs(40));
    assert_eq!((world.running("one").len(), world.stragglers(Hitch::FromBackup).len()), (2, 2));
    world.command(Command::Release("p1".into(), Release::default())).unwrap();
    world.settled();
    assert_eq!([world.running("new"), world.stragglers(Hitch::FromBackup)], [["p1"], ["p0"]]);
}

#[test]
fn a_program_that_a_backup_has_caught_in_its_rollback_is_held_until_it_is_released() {
    let (mut original, _) = after_bad_release(1);
    let found = Found { chunks: 1, has_timers_turn: true, ..Found::default() };
    original.nodes.values_mut().for_each(|it| it.finds = Ok(found.clone()));
    original.fail("p0");
    original.call_upgrades_off("p0", Some(NotUpgraded::Interrupted("the store is down".into())));
    roll_back(&mut original, KEEP_STATE).unwrap();
    original.settled();
    let mut world = restored(&mut original);
    world.pass(secs(20));
    assert!(world.take_assignments().iter().all(|it| it.permit.hold.holds_alarms()));
    let program = world.inspect("p0").program;
    assert!(program.held && !program.held_in_original);

    world.command(Command::Release("p0".into(), Release::default())).unwrap();
    world.settled();
    assert!(world.running("one") == ["p0"] && !world.inspect("p0").program.held);
}

#[test]
fn a_restored_program_that_is_paused_and_then_upgraded_still_has_its_alarms_held() {
    let mut world = restored(&mut World::with_programs(1, 1, 1));
    let rewind = Rewind { paused: true, ..Rewind::default() };
    world.command(Command::Rewind("p0".into(), rewind)).unwrap();
    world.deploy("new");
    world.command(Command::Upgrade("p0".into(), Default::default())).unwrap();
    assert_eq!(world.take_assignments().pop().unwrap().permit.hold, Hold::Restored);
}

#[test]
fn a_backup_is_given_only_what_is_saved() {
    let mut world = World::with_programs(1, 1, 2);
    world.backup_step(BackupStep::Begin(ID.into())).unwrap();
    world.is_metadata_down = true;
    world.cluster.fleet.change(ProgramId(2), |it| it.is_spec_dirty = true);
    world.ask(Command::Stop("p1".into()));
    world.ask(start("p2"));
    let page = |from| {
        let page = world.cluster.backup_page(ID, ProgramId(from));
        page.map(|it| (it.programs.len(), it.next)).map_err(|it| it.kind)
    };
    assert_eq!([1, 2, 3].map(page), [Ok((1, Some(ProgramId(2)))), Err(Pending), Ok((0, None))]);
}

#[test]
fn a_backup_waits_for_no_commit_that_leaves_the_spec_as_it_is() {
    let mut world = World::with_programs(1, 1, 1);
    world.backup_step(BackupStep::Begin(ID.into())).unwrap();
    world.is_metadata_down = true;
    world.ask(Command::Stop("p0".into()));
    assert!(!world.cluster.backup_page(ID, ProgramId(1)).unwrap().programs[0].record.stopping);
}

#[test]
fn a_logs_end_is_asked_of_its_executor_for_as_long_as_that_lives() {
    let mut world = World::with_programs(2, 2, 2);
    let locate = BackupStep::Locate(world.node("e0").hello.boot);
    world.node("e0").vitals.durable.0 += 1_000;
    let durable = world.node("e0").vitals.durable;
    assert_eq!(world.backup_step(locate.clone()), Ok(Answer::Located(durable)));
    world.kill(&["e0"]);
    world.pass(secs(1));
    assert_eq!(world.backup_step(locate), Ok(Answer::Done));
}

#[test]
fn a_restore_that_has_finished_can_be_run_again_until_something_is_changed() {
    let mut world = restored(&mut World::with_programs(1, 1, 1));
    world.elect();
    assert_eq!(world.cluster.check_may_restore(ID), Ok(RestoreStage::Finished));
    assert!(world.cluster.check_may_restore("another").is_err());
    assert_eq!(world.restore_step(RestoreStep::Begin), Err(Conflict));
    world.restore_step(RestoreStep::Finish).unwrap();
    world.command(Command::Release("p0".into(), Release::default())).unwrap();
    assert!(world.cluster.check_may_restore(ID).is_err());
}

#[test]
fn only_a_cluster_that_has_never_been_used_takes_a_backup() {
    let mut world = World::with_programs(1, 1, 1);
    assert_eq!(world.restore_step(RestoreStep::Begin), Err(Conflict));
    let (programs, catalog) = world.back_up();
    assert_eq!(world.restore_step(RestoreStep::Programs(programs)), Err(Conflict));
    assert_eq!(world.restore_step(RestoreStep::Catalog(catalog)), Err(Conflict));
    world.get_rid_of("p0");
    world.command(Command::RemoveApp("chat".into())).unwrap();
    assert_eq!(world.restore_step(RestoreStep::Begin), Err(Conflict));

    for step in [RestoreStep::Begin, RestoreStep::Finish] {
        let refusal = World::restoring().command(Command::Restore("another".into(), step));
        assert_eq!(refusal.unwrap_err().kind, Conflict);
    }
}

#[test]
fn nothing_runs_until_a_restore_is_over_and_any_step_may_be_repeated_under_another_leader() {
    let mut original = World::with_programs(2, 2, 4);
    original.put_away("p1", None);
    original.end("p2", Outcome::Failed("a trap".into()));
    original.end("p3", Outcome::Exited(0));
    let (programs, catalog) = original.back_up();

    assert_eq!(catalog.secrets.url_key, Default::default());
    let mut world = World::restoring();
    for count in [2, 4, 4] {
        world.restore_step(RestoreStep::Begin).unwrap();
        world.restore_step(RestoreStep::Programs(programs[..count].into())).unwrap();
        world.elect();
    }
    world.restore_step(RestoreStep::Catalog(catalog.clone())).unwrap();
    assert_eq!((world.deletions(), world.load("e0") + world.load("e1")), ([false, false], 0));
    for command in [start("new"), deployment("two"), Command::Remove("p3".into())] {
        assert_eq!(world.command(command).unwrap_err().kind, Conflict);
    }
    assert!(world.has_problem("run it again"));

    world.finish_restore(catalog);
    let stands = |name| (world.state(name), world.inspect(name).program.held);
    use ProgramState::{Exited, Failed, Running, Sleeping};
    let expected = [(Running, true), (Sleeping, true), (Failed, true), (Exited, false)];
    assert_eq!(["p0", "p1", "p2", "p3"].map(stands), expected);
    let record = &world.cluster.fleet.named("p0").unwrap().record;
    let restored_after = Some(original.incarnation("p0").epoch);
    assert_eq!(
        (&record.hold, record.history.latest.restored_after),
        (&Hold::Restored, restored_after)
    );
    assert_ne!(world.cluster.secrets.record().url_key, Default::default());
    world.start("new").unwrap();
    assert_eq!(world.incarnation("new").program, ProgramId(5));
}

#[test]
fn a_restore_succeeds_only_once_executors_have_loaded_its_modules() {
    let (programs, catalog) = World::with_programs(2, 2, 1).back_up();
    let mut world = World::restoring();
    world.node("e1").defers_orders = true;
    world.restore_step(RestoreStep::Programs(programs)).unwrap();
    world.restore_step(RestoreStep::Catalog(catalog)).unwrap();
    let requests = [(); 2].map(|()| world.ask(Command::Restore(ID.into(), RestoreStep::Finish)));
    world.pass(ms(500));
    assert!(requests.iter().all(|it| !world.replies.contains_key(it)));
    world.handle_deferred_orders("e1");
    assert!(requests.iter().all(|it| world.replies[it].is_ok()));
}

#[test]
fn a_restored_long_sleepers_timer_is_not_early_and_its_alarm_wakes_it_only_after_the_release() {
    let mut original = World::with_programs(2, 2, 2);
    original.put_away_until("p0", u64::try_from((original.now + secs(5)).as_millis()).unwrap());
    original.put_away("p1", Some(20));
    let (programs, catalog) = original.back_up();

    let mut world = World::restoring();
    world.pass(secs(60));
    world.restore_step(RestoreStep::Programs(programs)).unwrap();
    world.finish_restore(catalog);
    assert!(world.is_away("p1"));
    world.pass(secs(20));
    assert_eq!(["p0", "p1"].map(|it| world.is_away(it)), [true, false]);
    world.command(Command::Release("p0".into(), Release::default())).unwrap();
    world.pass(secs(1));
    assert!(!world.is_away("p0"));
}

#[test]
fn a_name_that_changed_hands_during_a_backup_is_the_later_programs() {
    let mut original = World::with_programs(1, 1, 1);
    let (mut programs, _) = original.back_up();
    original.get_rid_of("p0");
    original.start("p0").unwrap();
    let (later, catalog) = original.back_up();
    programs.extend(later);

    let mut world = World::restoring();
    assert_eq!(world.restore_step(RestoreStep::Programs(programs.clone())), Err(Pending));
    world.restore_step(RestoreStep::Programs(programs)).unwrap();
    world.finish_restore(catalog);
    world.elect();
    assert_eq!(world.incarnation("p0").program, ProgramId(2));
    assert!(!world.cluster.fleet.contains(ProgramId(1)));
}

#[test]
fn a_child_that_is_restored_before_its_parent_is_an_orphan_only_if_that_never_comes() {
    let mut original = World::with_programs(1, 1, 3);
    let binding = Binding { hosts: ["bank".parse().unwrap()].into(), ..Binding::default() };
    let secret = Command::SetProgramSecret("p2".into(), "K".into(), Secret("v".into()), binding);
    original.command(secret).unwrap();
    let (mut programs, catalog) = original.back_up();
    for (child, parent) in programs.iter_mut().zip([3, 9].map(ProgramId)) {
        let name = ChildName { app: "chat".into(), name: "child".into() };
        child.record.child_of = Some(ChildOf { parent, name });
    }

    let mut world = World::restoring();
    world.restore_step(RestoreStep::Programs(programs[..2].into())).unwrap();
    world.elect();
    world.restore_step(RestoreStep::Programs(programs)).unwrap();
    world.finish_restore(catalog);
    let parents = [1, 2].map(|id| world.cluster.families.parent(ProgramId(id)));
    assert_eq!(parents, [Some(ProgramId(3)), None]);
    assert_eq!(world.cluster.accesses.saved()[&ProgramId(1)].secrets["K"].value.0, "v");
}

#[test]
fn a_program_that_had_been_woken_is_restored_without_the_idle_time_from_before() {
    let mut original = World::with_programs(2, 2, 1);
    original.put_away("p0", None);
    original.command(migrate("p0", "e1")).unwrap();
    original.pass(secs(60));
    let (programs, catalog) = original.back_up();
    assert!(programs[0].record.unused_since_ms.is_some());

    let mut world = World::restoring();
    world.restore_step(RestoreStep::Programs(programs)).unwrap();
    world.finish_restore(catalog);
    assert_eq!(world.cluster.fleet.named("p0").unwrap().record.unused_since_ms, None);
}

#[test]
fn a_restore_keeps_the_quotas_that_the_new_cluster_was_given() {
    let quota = |programs| crate::view::Quota { programs: Some(programs), ..Default::default() };
    let (mut original, mut world) = (World::with_programs(2, 2, 1), World::restoring());
    for (world, app, programs) in [(&mut original, "old", 1), (&mut world, "new", 2)] {
        for app in [app, "both"] {
            world.command(Command::SetQuota(app.into(), quota(programs))).unwrap();
        }
    }
    world.finish_restore(original.back_up().1);
    let expected = [("both", 2), ("new", 2), ("old", 1)].map(|(app, it)| (app.into(), quota(it)));
    assert_eq!(world.cluster.settings.record().quotas, expected.into());
}

#[test]
fn a_restore_is_refused_while_the_clusters_own_quotas_do_not_fit_beside_the_backups() {
    let quota = Quota { programs: Some(1), memory_bytes: None, turns: None };
    let (_, mut catalog) = World::new(1, 1).back_up();
    catalog.quotas.extend((0..7_000).map(|index| (format!("app{index}"), quota)));
    let mut world = World::restoring();
    world.command(Command::SetQuota("own".into(), quota)).unwrap();
    assert_eq!(world.restore_step(RestoreStep::Catalog(catalog.clone())), Err(Conflict));
    assert_eq!(world.cluster.quotas().len(), 1);

    world.command(Command::SetQuota("own".into(), Quota::default())).unwrap();
    world.finish_restore(catalog);
    assert_eq!(world.cluster.quotas().len(), 7_000);
}
