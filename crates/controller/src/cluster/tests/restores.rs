//! Executors are given only the restores that they can finish soon, and have memory for.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{
    AnchorReport, Incarnation, Memory, Outcome, Recovery, Report, Status,
};
use driftwood_protocol::inquiry::Inquiry;

use super::world::*;
use crate::cluster::{Command, Input, TICK};

/// Of each of [`Node::set_load`](super::node::Node::set_load)'s executors.
const CORES: u32 = 4;

impl World {
    pub fn executor_names(&self) -> Vec<String> {
        self.nodes.keys().filter(|it| it.starts_with('e')).cloned().collect()
    }

    /// What a node that [restores slowly](super::node::Node::restores_slowly) has under way.
    pub fn restores_on(&self, name: &str) -> Vec<Incarnation> {
        let all = self.nodes[name].programs.iter();
        all.filter(|(_, it)| **it == Status::Restoring).map(|(id, _)| *id).collect()
    }

    pub fn go_live(&mut self, name: &str, id: Incarnation) {
        let status = Status::Running(Recovery::default());
        self.node(name).programs.insert(id, status.clone());
        self.report(name, Report::Status(id, status));
    }

    pub fn lose_all_executors(&mut self) {
        let names = self.executor_names();
        self.kill(&Vec::from_iter(names.iter().map(String::as_str)));
        self.pass(secs(1));
    }

    pub fn boot_slow(&mut self, name: &str) {
        // It is given nothing until its boot has been saved.
        self.is_metadata_down = true;
        self.boot(name, name);
        self.node(name).restores_slowly = true;
        self.node(name).set_load(0);
        self.is_metadata_down = false;
    }

    fn running_count(&self) -> usize {
        self.nodes.values().filter(|it| !it.is_paused).map(|it| it.running().count()).sum()
    }
}

/// Executors whose restores share their cores, and take a hundredth of their memory each.
struct Cores {
    each_takes: Duration,
    done: BTreeMap<Incarnation, Duration>,
    fullest_percent: u64,
}

impl Cores {
    fn new(each_takes: Duration) -> Self {
        Self { each_takes, done: BTreeMap::new(), fullest_percent: 0 }
    }

    fn pass(&mut self, world: &mut World, time: Duration) {
        for tick in 0..time.as_millis() / TICK.as_millis() {
            for name in world.executor_names() {
                let all = world.restores_on(&name);
                let share = TICK * CORES / u32::try_from(all.len()).unwrap().max(CORES);
                for id in all {
                    let done = self.done.entry(id).or_default();
                    *done += share;
                    if *done >= self.each_takes {
                        world.go_live(&name, id);
                    }
                }
                let percent = (world.load(&name) + world.restores_on(&name).len()) as u64;
                self.fullest_percent = self.fullest_percent.max(percent);
                if tick % 20 == 0 {
                    measure_memory(world, &name);
                }
            }
            world.pass(TICK);
        }
    }
}

fn measure_memory(world: &mut World, name: &str) {
    let programs = world.load(name);
    let (vitals, used_bytes) = (&mut world.node(name).vitals, 1_000 * programs as u64);
    vitals.memory = Memory { capacity_bytes: 100_000, used_bytes };
    (vitals.memory_bytes, vitals.programs) = (used_bytes, programs);
}

fn ask_for(world: &mut World, programs: &[ProgramId]) {
    let inquiry = |&program| Inquiry { program, url_generation: 0, has_peers: true, last_user: 0 };
    let inquiries = AnchorReport::Inquire(programs.iter().map(inquiry).collect());
    let session = world.node("a0").session.unwrap();
    world.input(Input::AnchorReport(session, inquiries));
}

#[test]
fn thirty_executors_that_return_one_by_one_share_the_restores_whoever_leads() {
    for (one_is_left, elects) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut world = World::with_programs(30, 30, 450);
        (0..450).for_each(|index| _ = world.checkpoint_of(&format!("p{index}"), &[1], 1_000));
        let mut cores = Cores::new(secs(3));
        cores.pass(&mut world, secs(1));
        if one_is_left {
            world.node("e0").restores_slowly = true;
            world.node("e0").set_load(0);
            let others = Vec::from_iter((1..30).map(|index| format!("e{index}")));
            others.iter().for_each(|name| world.node(name).is_paused = true);
            cores.pass(&mut world, secs(12));
            others.iter().for_each(|name| _ = world.nodes.remove(name));
        } else {
            world.lose_all_executors();
            world.boot_slow("e0");
        }
        assert_eq!(world.sealed.len(), 30 - usize::from(one_is_left));
        for index in 1..30 {
            cores.pass(&mut world, secs(1));
            if elects && index % 5 == 0 {
                world.elect();
            }
            world.boot_slow(&format!("e{index}"));
            assert!(index == 1 || world.restores_on(&format!("e{}", index - 1)).len() <= 9);
        }
        cores.pass(&mut world, secs(10));
        assert_eq!(world.running_count(), 450);
        assert!(cores.fullest_percent < 95, "{}", cores.fullest_percent);
        assert_eq!(world.sealed.len(), 30 - usize::from(one_is_left));
        world.cluster.fleet.check_indexes();
    }
}

#[test]
fn a_new_leader_gives_no_more_to_an_executor_that_has_its_share_of_restores() {
    let mut world = World::with_programs(3, 3, 60);
    world.lose_all_executors();
    world.boot_slow("e0");
    world.pass(secs(1));
    assert_eq!(world.restores_on("e0").len(), 8);
    assert!(world.has_problem("52 programs wait") && world.has_problem("busy with other restores"));
    world.elect();
    world.pass(secs(1));
    assert!(world.restores_on("e0").len() <= 9, "{}", world.restores_on("e0").len());
}

#[test]
fn programs_with_no_checkpoint_are_reserved_for_by_what_their_owners_measured() {
    let mut world = World::with_programs(3, 3, 150);
    let mut cores = Cores::new(TICK);
    cores.pass(&mut world, secs(2));
    world.lose_all_executors();
    world.boot_slow("e0");
    cores.pass(&mut world, secs(10));
    assert!((80..95).contains(&cores.fullest_percent), "{}", cores.fullest_percent);
}

#[test]
fn programs_that_users_wait_for_are_restored_first() {
    let mut world = World::with_programs(3, 3, 60);
    world.lose_all_executors();
    let wanted = Vec::from_iter((44..60).map(|it| world.incarnation(&format!("p{it}")).program));
    ask_for(&mut world, &wanted[8..]);
    for (name, wanted) in [("e0", &wanted[8..]), ("e1", &wanted[..8])] {
        world.boot_slow(name);
        world.pass(secs(1));
        assert!(world.restores_on(name).iter().map(|it| &it.program).eq(wanted));
        let rest = (44..52).map(|it| world.incarnation(&format!("p{it}")).program);
        let rest = Vec::from_iter(rest);
        ask_for(&mut world, &rest);
    }
}

#[test]
fn an_executor_that_has_restarted_first_restores_the_programs_whose_files_it_has() {
    let mut world = World::with_programs(3, 3, 60);
    let drafts = (0..60).map(|index| format!("p{index}"));
    let drafts =
        Vec::from_iter(drafts.map(|it| (world.incarnation(&it).program, world.draft(&it, 1))));
    world.lose_all_executors();
    let shares = [("e0", &drafts[50..58]), ("e1", &drafts[30..38])];
    for (name, drafts) in shares {
        world.boot_slow(name);
        drafts.iter().for_each(|&(id, end)| world.report(name, leftover_chain(id, end)));
    }
    world.pass(secs(1));
    for (name, drafts) in shares {
        assert!(
            world.restores_on(name).iter().map(|it| it.program).eq(drafts.iter().map(|it| it.0))
        );
    }
}

#[test]
fn a_lone_executor_soon_has_hundreds_of_small_programs_under_way() {
    let mut world = World::with_programs(3, 3, 600);
    world.lose_all_executors();
    world.boot_slow("e0");
    world.pass(secs(1));
    let mut rounds = Vec::new();
    while world.load("e0") < 600 && rounds.len() < 100 {
        let all = world.restores_on("e0");
        rounds.push(all.len());
        all.into_iter().for_each(|id| world.go_live("e0", id));
    }
    assert_eq!(rounds, [8, 24, 72, 216, 264, 16]);
}

#[test]
fn thousands_that_are_quick_to_take_over_wait_a_while_for_the_executors_that_are_down() {
    let mut world = World::with_programs(5, 5, 1_500);
    world.lose_all_executors();
    world.boot("e0", "r0");
    world.pass(secs(3));
    assert_eq!(world.load("e0"), 1_000);
    world.pass(secs(13));
    assert_eq!(world.load("e0"), 1_500);
}

#[test]
fn standbys_take_any_number_of_programs_over_at_once() {
    let mut world = World::with_programs(3, 3, 300);
    (0..300).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[1]));
    world.nodes.values_mut().for_each(|it| it.restores_slowly = true);
    world.kill(&["e0"]);
    assert_eq!(world.restores_on("e1").len() + world.restores_on("e2").len(), 100);
}

#[test]
fn programs_that_would_not_fit_wait_for_an_executor_with_memory_and_stop_none_that_runs() {
    let mut world = World::with_programs(2, 2, 140);
    (0..140).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[1]));
    let mut cores = Cores::new(ms(50));
    cores.pass(&mut world, secs(2));
    world.node("e1").restores_slowly = true;
    world.kill(&["e0"]);
    cores.pass(&mut world, secs(20));
    assert_eq!((world.load("e1"), cores.fullest_percent), (94, 94));
    world.boot_slow("e2");
    cores.pass(&mut world, secs(3));
    assert_eq!(world.running_count(), 140);
}

#[test]
fn restores_that_never_end_hold_the_others_up_only_for_a_moment() {
    let mut world = World::with_programs(3, 3, 100);
    world.lose_all_executors();
    world.boot_slow("e0");
    world.pass(secs(1));
    world.node("e0").restores_slowly = false;
    world.pass(secs(4));
    assert_eq!((world.restores_on("e0").len(), world.load("e0")), (8, 92));
}

#[test]
fn a_stop_of_a_program_that_waits_for_room_ends_once_no_anchor_is_owed_its_output() {
    let mut world = World::with_programs(3, 3, 60);
    world.lose_all_executors();
    world.boot_slow("e0");
    world.pass(secs(1));
    let id = world.cluster.fleet.line().last().unwrap().1;
    let name = world.cluster.fleet.program(id).unwrap().spec.name.clone();
    ask_for(&mut world, &[id]);
    world.node("e0").vitals.memory = Memory { capacity_bytes: 100, used_bytes: 99 };
    world.ask(Command::Stop(name.clone()));
    world.pass(secs(1));
    let anchors = ["a0", "a1"].map(|name| world.node(name).hello.boot);
    world.kill(&["a0", "a1"]);
    for it in anchors {
        world.node("e0").vitals.unreachable.insert(it, 0);
    }
    world.pass(secs(40));

    assert_eq!(world.inspect(&name).program.outcome, Some(Outcome::Stopped));
}

#[test]
fn hundreds_of_programs_that_fit_nowhere_keep_no_small_one_waiting() {
    let mut world = World::with_programs(3, 3, 208);
    let large = Vec::from_iter((0..200).map(|it| world.incarnation(&format!("p{it}")).program));
    world.lose_all_executors();
    ask_for(&mut world, &large);
    world.boot("e0", "r0");
    let boot = world.node("e0").hello.boot;
    large.iter().for_each(|id| world.cluster.fleet.handle_too_large(*id, boot, 1, String::new()));
    world.pass(secs(5));
    assert_eq!(world.load("e0"), 8);
}

#[test]
fn a_program_that_was_sent_back_goes_first_if_it_is_asked_for() {
    let mut world = World::with_programs(3, 3, 60);
    let id = world.incarnation("p59").program;
    world.lose_all_executors();
    for _ in 0..3 {
        world.cluster.fleet.change(id, |it| it.waiting.handle_passed_over(secs(1)));
    }
    ask_for(&mut world, &[id]);
    world.boot_slow("e0");
    world.pass(secs(1));
    let restores = world.restores_on("e0");
    assert!(restores.len() < 60 && restores.iter().any(|it| it.program == id), "{restores:?}");
}

#[test]
fn programs_whose_users_have_gone_no_longer_go_before_one_whose_user_waits() {
    let mut world = World::with_programs(3, 3, 60);
    let all = Vec::from_iter((0..60).map(|index| world.incarnation(&format!("p{index}")).program));
    let last = *all
        .iter()
        .max_by_key(|it| world.cluster.fleet.program(**it).unwrap().record.owner())
        .unwrap();
    world.lose_all_executors();
    ask_for(&mut world, &all);
    for _ in 0..30 {
        ask_for(&mut world, &[last]);
        world.pass(secs(1));
    }
    world.boot_slow("e0");
    world.pass(secs(1));
    let restores = world.restores_on("e0");
    assert!(restores.len() < 20 && restores.iter().any(|it| it.program == last), "{restores:?}");
}

#[test]
fn restores_that_wait_for_the_store_hold_up_no_program_whose_files_are_at_hand() {
    let mut world = World::with_programs(3, 3, 60);
    let ids = Vec::from_iter((0..60).map(|it| world.incarnation(&format!("p{it}")).program));
    let draft = world.draft("p59", 1);
    world.lose_all_executors();
    ask_for(&mut world, &ids[..59]);
    world.boot_slow("e0");
    world.report("e0", leftover_chain(ids[59], draft));
    world.pass(secs(1));
    world.node("e0").vitals.store_down = true;
    world.pass(secs(1));
    let restores = world.restores_on("e0");
    assert_eq!((restores.len(), restores[8].program), (9, ids[59]));
}

#[test]
fn stalled_restores_are_raced_at_once_where_their_files_are_whoever_else_is_trying() {
    let mut world = World::with_programs(3, 3, 6);
    let names = Vec::from_iter((0..6).map(|it| format!("p{it}")));
    let drafts = Vec::from_iter(names.iter().map(|it| world.draft(it, 1)));
    world.lose_all_executors();
    for name in ["e0", "e1", "e2", "e3", "e4", "e5", "e6", "e7"] {
        world.boot_slow(name);
        (world.node(name).is_seeded_slowly, world.node(name).never_finishes_replicas) =
            (true, true);
        world.pass(secs(if name == "e0" { 30 } else { 0 }));
    }
    for id in world.restores_on("e0") {
        world.report("e0", Report::Status(id, Status::Stalled("the checkpoint store".into())));
    }
    world.pass(secs(1));
    assert!(names.iter().all(|it| world.owner(it) == "e0"));

    world.boot("e8", "r0");
    for (name, draft) in names.iter().zip(drafts) {
        world.report("e8", leftover_chain(world.incarnation(name).program, draft));
    }
    world.pass(secs(1));
    assert_eq!(world.load("e8"), 6);
}
