//! Programs that are only a record and a checkpoint.

use driftwood_protocol::audit::Object;
use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::{AnchorReport, Memory, Order, Report, Status};
use driftwood_protocol::holding::{Holding, Moment, Supply};
use driftwood_protocol::inquiry::Inquiry;
use driftwood_protocol::long_sleep::Resting;
use driftwood_protocol::{Offset, ProgramId};

use super::world::*;
use crate::cluster::{Answer, Command, Input, Job, Layers};
use crate::view::{Drain, Fork, ProgramState, RefusalKind, Upgrade};

const SECOND_NS: u64 = 1_000_000_000;
const RESTING: Resting = Resting {
    chunks: 1,
    uptime_ns: 100 * SECOND_NS,
    timer_ns: None,
    alarm_ms: None,
    console_end: Offset(2),
};

impl World {
    fn fall_asleep(&mut self, name: &str) {
        self.checkpoint(name, &[1]);
        self.report(&self.owner(name), Report::Status(self.incarnation(name), Status::Sleeping));
    }

    /// Its owner ends it, as if it had been told to.
    fn conclude_sleep(&mut self, name: &str, resting: Resting) {
        let (incarnation, owner) = (self.incarnation(name), self.owner(name));
        let status = Status::PutAway(self.nodes[&owner].vitals.durable, resting);
        for report in self.node(&owner).conclude(incarnation, status) {
            self.report(&owner, report);
        }
    }

    pub fn put_away(&mut self, name: &str, timer_in_s: Option<u64>) {
        self.fall_asleep(name);
        let timer_ns = timer_in_s.map(|it| RESTING.uptime_ns + it * SECOND_NS);
        self.conclude_sleep(name, Resting { timer_ns, ..RESTING });
        assert!(self.is_away(name));
    }

    pub fn put_away_with_alarm(&mut self, name: &str) {
        self.put_away_until(name, 1 << 50);
    }

    pub fn put_away_until(&mut self, name: &str, alarm_ms: u64) {
        self.fall_asleep(name);
        self.conclude_sleep(name, Resting { alarm_ms: Some(alarm_ms), ..RESTING });
    }

    pub fn is_away(&self, name: &str) -> bool {
        let program = self.inspect(name).program;
        (program.state, program.executor) == (ProgramState::Sleeping, None)
    }

    pub fn ask_for(&mut self, name: &str) {
        let (session, id) = (self.node("a0").session.unwrap(), self.incarnation(name).program);
        let inquiry = Inquiry { program: id, url_generation: 0, has_peers: true, last_user: 1 };
        self.input(Input::AnchorReport(session, AnchorReport::Inquire(vec![inquiry])));
    }

    fn was_ordered(&self, is_it: fn(&Order) -> bool) -> bool {
        self.nodes.values().flat_map(|node| &node.received).any(is_it)
    }
}

fn with_long_sleeper() -> World {
    let mut world = World::with_programs(3, 3, 1);
    world.put_away("p0", None);
    world.pass(secs(1));
    assert_eq!(world.cluster.fleet.packed_count(), 1);
    world
}

#[test]
fn a_long_sleeper_has_no_holder_pins_no_log_and_outlives_every_node() {
    let mut world = World::with_programs(3, 3, 1);
    let (spec, log) =
        (world.cluster.past("p0").unwrap().spec, world.inspect("p0").history.latest.spans[0].log);
    world.nodes.values_mut().for_each(|it| it.vitals.has_spare_room = true);
    world.pass(secs(1));
    world.put_away("p0", None);
    world.deploy("two");
    world.pass(secs(1));
    assert!(world.cluster.nodes().iter().all(|it| it.programs + it.standby_for == 0));
    assert_eq!(world.cluster.status().problems, [""; 0]);

    world.kill(&["e0", "e1", "e2"]);
    world.elect();
    world.boot("e3", "r0");
    world.pass(secs(1_000));
    assert!(world.is_away("p0") && world.jobs.contains(&Job::DeleteLog(log)));
    assert_eq!(world.cluster.status().programs, [(ProgramState::Sleeping, 1)].into());
    assert_eq!(world.cluster.past("p0").unwrap().spec, spec);
    let harms = |job: &Job| {
        matches!(job, Job::Purge(_) | Job::Collect(_, Layers::All) | Job::DeleteModule(_))
    };
    assert!(!world.jobs.iter().any(harms));

    world.ask_for("p0");
    assert_eq!((world.state("p0"), &*world.owner("p0")), (ProgramState::Running, "e3"));
}

#[test]
fn a_program_with_records_after_its_checkpoint_is_not_left_to_the_store() {
    let mut world = World::with_programs(2, 2, 1);
    world.fall_asleep("p0");
    world.conclude_sleep("p0", Resting { chunks: 2, ..RESTING });
    assert_eq!(world.inspect("p0").history.latest.spans.len(), 2);
}

#[test]
fn a_user_whose_anchor_asks_just_before_the_program_is_put_away_need_not_ask_again() {
    let mut world = World::with_programs(2, 2, 1);
    world.fall_asleep("p0");
    world.ask_for("p0");
    world.conclude_sleep("p0", RESTING);
    assert_eq!(world.state("p0"), ProgramState::Running);
}

#[test]
fn a_user_who_has_been_served_does_not_wake_it_again() {
    let mut world = World::with_programs(2, 2, 1);
    world.fall_asleep("p0");
    world.ask_for("p0");
    let running = Report::Status(world.incarnation("p0"), Status::Running(Default::default()));
    world.report(&world.owner("p0"), running);
    world.put_away("p0", None);
}

#[test]
fn a_timer_wakes_it_on_time_and_its_clock_gains_nothing_from_a_leader_whose_date_is_wrong() {
    let mut world = World::with_programs(2, 2, 1);
    world.pass(secs(50));
    world.put_away("p0", Some(60));
    world.pass(secs(30));
    world.now += secs(86_400);
    world.elect();
    world.pass(ms(29_900));
    assert!(world.is_away("p0"));
    world.pass(secs(2));
    assert_eq!(world.state("p0"), ProgramState::Running);
    let slept_until_ns = world.inspect("p0").history.latest.slept_until_ns.unwrap();
    assert!((160 * SECOND_NS..161 * SECOND_NS).contains(&slept_until_ns));
}

#[test]
fn an_alarm_wakes_it_ahead_of_time_or_else_as_soon_as_an_outage_ends() {
    let mut world = World::with_programs(2, 2, 2);
    for (name, after_s) in [("p0", 160), ("p1", 50_000)] {
        world.fall_asleep(name);
        let alarm_ms = Some(driftwood_protocol::control::millis(world.now + secs(after_s)));
        world.conclude_sleep(name, Resting { alarm_ms, ..RESTING });
    }
    world.pass(secs(149));
    assert!(world.is_away("p0"));
    world.pass(secs(2));
    assert!(!world.is_away("p0") && world.is_away("p1"));
    world.now += secs(86_400);
    world.elect();
    world.pass(secs(1));
    assert!(!world.is_away("p1"));
}

#[test]
fn timers_take_turns_and_a_user_goes_ahead_of_them() {
    let mut world = World::with_programs(1, 1, 100);
    (0..100).for_each(|index| world.put_away(&format!("p{index}"), Some(1)));
    world.node("e0").restores_slowly = true;
    world.pass(secs(2));
    assert_eq!(world.nodes["e0"].programs.len(), 64);
    world.ask_for("p99");
    world.report("e0", Report::Status(world.incarnation("p0"), Status::Sleeping));
    assert!(world.is_away("p64") && !world.is_away("p99"));
}

#[test]
fn wakes_come_before_starts_when_there_is_no_room() {
    let mut world = World::with_programs(1, 1, 1);
    world.put_away("p0", Some(2));
    let fill = |world: &mut World, used_bytes| {
        world.node("e0").vitals.memory = Memory { capacity_bytes: 100, used_bytes };
        world.pass(secs(30));
    };
    fill(&mut world, 90);
    assert!(world.is_away("p0") && world.has_problem("long sleepers wait to be woken, p0"));
    fill(&mut world, 82);
    assert_eq!(world.start("new").unwrap_err().kind, RefusalKind::Overloaded);
    assert_eq!(world.state("p0"), ProgramState::Running);
}

#[test]
fn commands_that_need_no_executor_leave_it_asleep() {
    let mut world = with_long_sleeper();
    let name = || "p0".to_owned();
    for command in [
        Command::Upgrade(name(), Upgrade::default()),
        Command::Fork(name(), Fork { name: "fork".into(), ..Fork::default() }),
        Command::RotateUrl(name()),
        Command::Drain("e0".into(), Drain::default()),
    ] {
        assert_eq!(world.command(command), Ok(Answer::Done));
    }
    assert_eq!(world.command(Command::ListStreams(name())), Ok(Answer::Streams(Vec::new(), None)));
    for (from, text) in [(0, "stored"), (2, "")] {
        let answer = world.command(Command::ReadConsole(name(), Offset(from)));
        assert_eq!(
            answer,
            Ok(Answer::Console(Excerpt { bytes: text.into(), ..Excerpt::empty(Offset(from)) }))
        );
    }
    world.pass(secs(1));
    assert!(world.is_away("p0") && world.cluster.fleet.packed_count() == 1);
    assert!(world.inspect("fork").history.parent().unwrap().slept_until_ns.is_some());
}

#[test]
fn a_migration_and_new_code_wake_it() {
    let mut world = with_long_sleeper();
    world.command(migrate("p0", "e2")).unwrap();
    assert_eq!(world.owner("p0"), "e2");

    world.put_away("p0", None);
    world.deploy("two");
    world.command(Command::Upgrade("p0".into(), Upgrade::default())).unwrap();
    assert_eq!(world.inspect("p0").module.0, "two");
}

#[test]
fn a_stop_deletes_its_data_once_its_output_is_saved_and_rm_does_either_way() {
    for is_stuck in [false, true] {
        let mut world = with_long_sleeper();
        world.nodes.values_mut().for_each(|node| node.defers_orders = is_stuck);
        world.command(Command::Stop("p0".into())).unwrap();
        assert_eq!(world.was_ordered(|it| matches!(it, Order::SaveConsole(_))), !is_stuck);
        world.ask_for("p0");
        world.pass(secs(6));
        assert_eq!(world.state("p0"), ProgramState::Exited);
        assert_eq!(world.jobs.contains(&Job::Collect(ProgramId(1), Layers::All)), !is_stuck);
        world.command(Command::Remove("p0".into())).unwrap();
        world.pass(secs(1));
        assert!(world.jobs.contains(&Job::Purge(ProgramId(1))));
    }
}

#[test]
fn a_module_is_unloaded_while_only_long_sleepers_use_it_and_no_election_loads_it() {
    let mut world = World::with_programs(2, 2, 2);
    let loaded_after = |world: &mut World, seconds| {
        world.pass(secs(seconds));
        ["e0", "e1"].map(|it| world.nodes[it].modules.len())
    };
    world.put_away("p0", None);
    world.deploy("two");
    assert_eq!(loaded_after(&mut world, 700), [2, 2]);
    world.put_away("p1", None);
    assert_eq!(loaded_after(&mut world, 500), [2, 2]);
    assert_eq!(loaded_after(&mut world, 200), [1, 1]);
    world.command(Command::RotateUrl("p0".into())).unwrap();
    assert_eq!(loaded_after(&mut world, 0), [1, 1]);
    world.elect();
    assert_eq!(loaded_after(&mut world, 1), [1, 1]);
    world.ask_for("p1");
    assert_eq!(loaded_after(&mut world, 0), [2, 2]);
}

#[test]
fn a_long_sleepers_files_stay_while_there_is_room_mend_its_checkpoint_and_hold_up_no_drain() {
    let mut world = World::with_programs(6, 3, 1);
    world.nodes.values_mut().for_each(|it| it.vitals.has_spare_room = true);
    world.pass(secs(1));
    let (former, id) = (world.owner("p0"), world.incarnation("p0").program);
    world.put_away("p0", None);
    let layer = Object::Layer(id, world.inspect("p0").history.latest.checkpoint.layers[0]);
    world.node(&former).copies.insert(layer.clone());
    let is_discarded = |world: &mut World| {
        world.pass(secs(1));
        world.report(&former, leftovers(vec![id]));
        world.pass(secs(3));
        world.was_ordered(|it| matches!(it, Order::Discard(_)))
    };
    assert!(!is_discarded(&mut world));

    world.damaged.insert(layer.clone());
    world.input(Input::Lost(vec![layer.key()]));
    for _ in 0..30 {
        world.pass(ms(100));
        assert!(!world.has_problem("no good copy"));
    }
    assert_eq!(world.cluster.status().problems, [""; 0]);
    world.command(Command::Drain(former.clone(), Drain::default())).unwrap();
    assert!(!is_discarded(&mut world));

    world.node(&former).vitals.has_spare_room = false;
    assert!(is_discarded(&mut world));
}

/// Executors with spare room, none of which says that it has files of the long sleeper `p0`.
fn with_unheld_sleeper() -> (World, ProgramId) {
    let mut world = World::with_programs(3, 3, 1);
    world.nodes.values_mut().for_each(|it| it.vitals.has_spare_room = true);
    world.put_away("p0", None);
    world.pass(secs(1));
    world.elect();
    world.pass(secs(5));
    world.nodes.values_mut().for_each(|it| it.received.clear());
    let id = world.incarnation("p0").program;
    (world, id)
}

fn downloader(world: &World, id: ProgramId) -> Option<String> {
    world.nodes.iter().find(|(_, it)| it.warm.contains_key(&id)).map(|(name, _)| name.clone())
}

#[test]
fn a_long_sleeper_that_has_lost_its_holders_gets_a_copy_back_and_is_a_problem_meanwhile() {
    let (mut world, id) = with_unheld_sleeper();
    world.nodes.values_mut().for_each(|it| it.is_seeded_slowly = true);
    world.pass(secs(50));
    assert!(world.has_problem("only in the checkpoint store"));
    let stuck = downloader(&world, id).unwrap();
    world.pass(secs(100));
    let host = downloader(&world, id).filter(|it| *it != stuck).unwrap();

    world.node(&host).supplies.clear();
    world.report(&host, world.nodes[&host].holding(id));
    world.pass(secs(1));
    assert!(downloader(&world, id).is_none() && !world.has_problem("p0"));
    assert!(world.is_away("p0") && !world.was_ordered(|it| matches!(it, Order::Discard(_))));
}

#[test]
fn a_long_sleeper_is_not_copied_while_it_has_a_holder_nor_to_a_cache_at_its_limit() {
    for has_holder in [true, false] {
        let (mut world, id) = with_unheld_sleeper();
        for round in 0..20 {
            let held = has_holder.then(|| leftover_chain(id, top(&world)));
            world.report("e1", held.unwrap_or(leftovers(Vec::new())));
            let has_room = has_holder || round % 2 == 1;
            world.nodes.values_mut().for_each(|it| it.vitals.has_spare_room = has_room);
            world.pass(secs(20));
        }
        assert!(!world.was_ordered(|it| matches!(it, Order::Hold(..))));
        assert_eq!(world.has_problem("has the only copy of p0"), !has_holder);
    }
}

fn top(world: &World) -> Moment {
    world.inspect("p0").history.latest.checkpoint.layers.last().unwrap().moment()
}

#[test]
fn a_long_sleepers_files_count_only_if_they_reach_its_checkpoint_and_their_executor_is_up() {
    let (mut world, id) = with_unheld_sleeper();
    world.nodes.values_mut().for_each(|it| it.vitals.has_spare_room = false);
    world.nodes.values_mut().for_each(|it| it.ignores_audits = true);
    let older = Moment { epoch: Default::default(), ..top(&world) };
    for (report, counts) in [
        (leftovers(vec![id]), false),
        (leftover_chain(id, older), false),
        (leftover_chain(id, top(&world)), true),
    ] {
        world.report("e1", report);
        world.pass(secs(20));
        assert_eq!(world.has_problem("has the only copy of p0"), !counts);
    }
    world.kill(&["e1"]);
    world.pass(secs(5));
    assert!(world.has_problem("has the only copy of p0"));
}

#[test]
fn status_is_not_green_for_a_moment_while_a_long_sleeper_has_lost_its_last_holder() {
    let losses: [fn(&mut World, ProgramId); 3] = [
        |world, _| world.elect(),
        |world, _| world.kill(&["e1"]),
        |world, id| world.report("e1", leftovers(vec![id])),
    ];
    for (lose, delay) in losses.iter().flat_map(|it| [(it, 100), (it, 1_100)]) {
        let (mut world, id) = with_unheld_sleeper();
        world.nodes.values_mut().for_each(|it| it.is_seeded_slowly = true);
        world.nodes.values_mut().for_each(|it| it.ignores_audits = true);
        world.report("e1", leftover_chain(id, top(&world)));
        world.pass(ms(delay));
        assert!(!world.has_problem("only"));

        lose(&mut world, id);
        for _ in 0..300 {
            assert!(world.has_problem("only in the checkpoint store") || world.has_problem("e1"));
            world.pass(ms(100));
        }
        assert!(world.has_problem("p0 is only in the checkpoint store"));
    }
}

#[test]
fn a_sleeper_that_its_only_executor_has_no_room_for_is_a_problem() {
    let mut world = World::with_programs(1, 1, 1);
    world.fall_asleep("p0");
    let id = world.incarnation("p0");
    for (supply, is_problem) in [(Supply::NoRoom, true), (Supply::Current(id.epoch), false)] {
        let holding = Holding { supply, reach: None, on_disk: None };
        world.report("e0", Report::Holding(vec![(id.program, holding)]));
        assert_eq!(world.has_problem("has the only copy of p0"), is_problem);
    }
}

#[test]
fn a_long_sleeper_that_is_woken_while_it_is_copied_is_held_by_its_standbys_alone() {
    let (mut world, id) = with_unheld_sleeper();
    world.nodes.values_mut().for_each(|it| it.is_seeded_slowly = true);
    world.pass(secs(50));
    let host = downloader(&world, id).unwrap();
    world.command(migrate("p0", if host == "e0" { "e1" } else { "e0" })).unwrap();
    world.pass(secs(1));
    assert_eq!(world.nodes.values().filter(|it| it.warm.contains_key(&id)).count(), 2);
    assert!(!world.has_problem("only in the checkpoint store"));
}

#[test]
fn sleepers_that_no_cache_has_are_a_problem_for_which_nothing_waits() {
    let mut world = World::with_programs(3, 3, 2);
    world.nodes.values_mut().for_each(|it| it.vitals.has_cache = false);
    world.pass(secs(1));
    assert_eq!(world.cluster.status().problems, [""; 0]);
    world.fall_asleep("p0");
    world.put_away("p1", None);
    world.pass(secs(1));
    assert!(world.has_problem("only copy of 2 sleepers") && world.cluster.status().is_settled());

    world.node(&world.inspect("p0").standby.unwrap()).vitals.has_cache = true;
    world.pass(secs(1));
    assert!(!world.has_problem("only copy"));
}

#[test]
fn a_sleeper_is_put_away_only_once_its_holders_may_drop_a_fallback_that_is_mostly_deleted_files() {
    let mut world = World::with_programs(2, 2, 1);
    world.checkpoint_of("p0", &[1], 60 << 20);
    world.checkpoint("p0", &[2]);
    let (owner, id) = (world.owner("p0"), world.incarnation("p0"));
    world.report(&owner, Report::Status(id, Status::Sleeping));
    for is_put_away in [false, true] {
        world.pass(secs(5));
        assert_eq!(world.inspect("p0").history.fallback.is_none(), is_put_away);
        world.report(&owner, Report::Storable(id));
        assert_eq!(world.was_ordered(|it| matches!(it, Order::PutAway(..))), is_put_away);
    }
}

/// Long sleepers of 3 GiB each, and executors with so many GiB.
fn with_large_long_sleepers(count: usize, capacities_gib: &[u64]) -> World {
    let mut world = World::with_programs(capacities_gib.len(), 1, count);
    for name in (0..count).map(|n| format!("p{n}")) {
        world.checkpoint_of(&name, &[1], 3 << 30);
        world.put_away(&name, None);
    }
    for (index, gib) in capacities_gib.iter().enumerate() {
        world.node(&format!("e{index}")).vitals.memory.capacity_bytes = gib << 30;
    }
    world.pass(secs(1));
    (0..count).for_each(|n| world.ask_for(&format!("p{n}")));
    world
}

#[test]
fn long_sleepers_that_wake_together_go_where_their_memory_fits() {
    let world = with_large_long_sleepers(6, &[4, 32]);
    assert!(world.load("e0") <= 1 && world.load("e0") + world.load("e1") == 6);
}

#[test]
fn no_wake_waits_for_memory_that_is_only_reserved() {
    assert_eq!(with_large_long_sleepers(6, &[8]).load("e0"), 6);
}
