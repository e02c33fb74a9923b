use std::collections::BTreeMap;

use driftwood_protocol::control::{Memory, Report, Status};
use driftwood_protocol::usage::Share;

use super::world::*;
use crate::view::{ProgramState, RefusalKind};

const MIB: u64 = 1 << 20;

/// Executors of 1,000 MiB each, which measure their memory every second.
struct Fleet {
    world: World,
    sizes_mib: BTreeMap<String, u64>,
}

impl Fleet {
    fn new(executors: usize, programs: usize) -> Self {
        let sizes_mib = (0..programs).map(|index| (format!("p{index}"), 10)).collect();
        Self { world: World::with_programs(executors, executors, programs), sizes_mib }
    }

    fn grow(&mut self, executor: &str, each_mib: u64) {
        let here = self.sizes_mib.iter_mut().filter(|(it, _)| self.world.owner(it) == executor);
        here.for_each(|(_, size)| *size = each_mib);
    }

    fn pass(&mut self, seconds: u64) {
        for _ in 0..seconds {
            let ids =
                |(name, mib): (&String, &u64)| (self.world.incarnation(name).program, mib * MIB);
            let sizes: BTreeMap<_, _> = self.sizes_mib.iter().map(ids).collect();
            for node in self.world.nodes.values_mut() {
                let mut largest: Vec<_> =
                    node.running().map(|it| (it.program, sizes[&it.program])).collect();
                largest.sort_by_key(|(_, bytes)| u64::MAX - bytes);
                let used_bytes = largest.iter().map(|(_, bytes)| bytes).sum();
                node.vitals.memory = Memory { capacity_bytes: 1_000 * MIB, used_bytes };
                (node.vitals.programs, node.vitals.largest) = (largest.len(), largest);
            }
            self.world.pass(secs(1));
        }
    }

    fn used_mib(&mut self, executor: &str) -> u64 {
        self.world.node(executor).vitals.memory.used_bytes / MIB
    }

    fn moves(&self) -> u64 {
        self.sizes_mib.keys().map(|it| self.world.incarnation(it).epoch.0 - 1).sum()
    }

    fn running(&self) -> usize {
        self.sizes_mib.keys().filter(|it| self.world.state(it) == ProgramState::Running).count()
    }
}

#[test]
fn programs_that_together_outgrow_an_executor_leave_it_until_the_rest_fit_and_do_not_return() {
    let mut fleet = Fleet::new(2, 20);
    fleet.grow("e0", 90);
    fleet.pass(300);
    assert_eq!((fleet.used_mib("e0"), fleet.moves(), fleet.running()), (720, 2, 20));
}

#[test]
fn a_cluster_whose_memory_is_evenly_full_moves_nothing_and_refuses_starts() {
    let mut fleet = Fleet::new(2, 20);
    fleet.grow("e0", 90);
    fleet.grow("e1", 81);
    fleet.pass(120);
    assert_eq!((fleet.moves(), fleet.running()), (0, 20));
    assert_eq!(fleet.world.start("more").unwrap_err().kind, RefusalKind::Overloaded);
    assert!(fleet.world.has_problem("every executor is overloaded"));
}

#[test]
fn with_no_room_anywhere_the_largest_programs_wait_unharmed_until_there_is() {
    let mut fleet = Fleet::new(2, 20);
    fleet.grow("e0", 98);
    fleet.grow("e1", 81);
    fleet.pass(120);
    assert_eq!((fleet.used_mib("e0"), fleet.running()), (784, 18));
    assert!(fleet.world.has_problem("2 programs wait for an executor with room"));
    fleet.world.boot("e2", "r2");
    fleet.pass(5);
    assert_eq!((fleet.moves(), fleet.running()), (2, 20));
}

#[test]
fn programs_leave_a_host_that_loses_its_cpu_but_only_until_it_no_longer_does() {
    let mut fleet = Fleet::new(3, 60);
    fleet.world.node("e0").paused_percent = 30;
    fleet.pass(60);
    assert_eq!(fleet.moves(), 0, "it was keeping up");
    fleet.world.node("e0").vitals.pressure.wait_us = 15_000;
    fleet.world.node("e0").paused_percent = 20;
    fleet.pass(60);
    assert_eq!(fleet.moves(), 0, "many machines lose as much");
    for _ in 0..400 {
        let load = fleet.world.load("e0") as u64;
        fleet.world.node("e0").paused_percent = load + 12;
        fleet.pass(1);
    }
    let left = fleet.world.load("e0");
    assert!((14..19).contains(&left) && fleet.moves() == 20 - left as u64, "{left} are left");
}

#[test]
fn a_burst_of_lag_or_a_cluster_that_lags_everywhere_moves_nothing() {
    let mut fleet = Fleet::new(3, 30);
    for percent in [130, 0].repeat(10) {
        fleet.world.node("e0").set_load(percent);
        fleet.pass(4);
    }
    for (name, percent) in [("e0", 130), ("e1", 110), ("e2", 90)] {
        fleet.world.node(name).set_load(percent);
    }
    fleet.pass(120);
    assert_eq!(fleet.moves(), 0);
}

#[test]
fn a_program_that_overloads_whichever_executor_it_is_on_does_not_wander() {
    let mut fleet = Fleet::new(3, 12);
    let hog = fleet.world.incarnation("p0").program;
    for _ in 0..300 {
        fleet.world.measure_loads(|id| if id == hog { 1_300 } else { 10 });
        fleet.pass(1);
    }
    let (hogs_moves, owner) = (fleet.world.incarnation("p0").epoch.0 - 1, fleet.world.owner("p0"));
    assert_eq!(hogs_moves, 1);
    assert!(fleet.world.load(&owner) <= 2, "its neighbours have not left");
    assert!(fleet.moves() < 12, "{}", fleet.moves());
}

#[test]
fn a_program_in_use_is_not_stopped_to_make_room_for_idle_ones() {
    let mut fleet = Fleet::new(2, 40);
    fleet.grow("e0", 46);
    fleet.grow("e1", 41);
    fleet.sizes_mib.insert("p0".into(), 100);
    let (in_use, owner) = (fleet.world.incarnation("p0").program, fleet.world.owner("p0"));
    assert_eq!(owner, "e0");
    for _ in 0..35 {
        let awake = BTreeMap::from([(in_use, Share { cpu_millicores: 50, ..Share::default() })]);
        fleet.world.report(&owner, Report::Usage([("chat".to_owned(), awake)].into()));
        fleet.pass(1);
    }
    assert_eq!(fleet.world.state("p0"), ProgramState::Running);
}

#[test]
fn nothing_is_stopped_or_moved_while_idle_programs_make_room() {
    let mut fleet = Fleet::new(2, 20);
    fleet.grow("e0", 98);
    fleet.world.node("e0").vitals.memory_claims.leaving_bytes = 300 * MIB;
    fleet.pass(10);
    assert_eq!((fleet.moves(), fleet.running()), (0, 20));
}

#[test]
fn sleepers_that_wait_for_memory_move_to_an_executor_with_room_unless_its_own_wait_too() {
    for (is_other_short, moves) in [(false, 3), (true, 0)] {
        let mut fleet = Fleet::new(2, 20);
        fleet.grow("e0", 65);
        let waiting = Vec::from_iter(fleet.world.node("e0").running().take(3));
        for it in &waiting {
            fleet.world.report("e0", Report::Status(*it, Status::Sleeping));
        }
        fleet.world.node("e0").vitals.crowded_out =
            waiting.iter().map(|it| (it.program, 65 * MIB)).collect();
        fleet.world.node("e1").vitals.pressure.shortage =
            is_other_short.then_some(Shortage::Memory);
        fleet.pass(10);
        assert_eq!(fleet.moves(), moves);
    }
}
