use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{AnchorReport, Report};
use driftwood_protocol::pressure::Queue;
use driftwood_protocol::usage::Share;

use super::world::*;
use crate::cluster::{Command, Input};
use crate::view::{Drain, ProblemKind, RefusalKind};

fn problems(world: &World) -> Vec<(ProblemKind, String)> {
    world.cluster.status().problem_details.into_iter().map(|it| (it.kind, it.text)).collect()
}

#[test]
fn status_and_a_refused_start_name_what_is_short_and_give_advice_that_fits() {
    for (cause, kind, advice) in [
        (Shortage::Cores, ProblemKind::Executor, "programs wait for cores; add executors"),
        (Shortage::Memory, ProblemKind::Executor, "memory is nearly full; add executors"),
        (Shortage::Journal, ProblemKind::Journal, "more executors would not help"),
    ] {
        let mut world = World::new(2, 2);
        world.nodes.values_mut().for_each(|it| it.vitals.pressure.shortage = Some(cause));
        world.pass(secs(300));
        let found = problems(&world);
        assert!(matches!(&found[..], [it] if it.0 == kind && it.1.contains(advice)), "{found:?}");

        let refusal = world.start("p0").unwrap_err();
        assert_eq!(refusal.kind, RefusalKind::Overloaded);
        assert_eq!(format!("{refusal:?}").contains("add executors"), cause != Shortage::Journal);
    }
}

#[test]
fn status_says_what_turns_wait_for_before_their_requests_are_refused() {
    for (cause, text) in [
        (None, "cores"),
        (Some(Shortage::Memory), "memory"),
        (Some(Shortage::Journal), "the journal"),
    ] {
        let mut world = World::new(2, 2);
        let vitals = &mut world.node("e1").vitals;
        (vitals.pressure.shortage, vitals.queue) =
            (cause, Queue { turns: 7, longest_wait_ms: 1_400 });
        world.pass(secs(1));
        assert!(world.has_problem(&format!("7 turns wait for {text}")), "{:?}", problems(&world));
    }
}

#[test]
fn status_names_an_anchor_that_refuses_users_and_what_it_lacks_until_that_is_over() {
    for (lacks_cores, text) in [(true, "a0 is short of cores"), (false, "a0 is full")] {
        let mut world = World::new(2, 2);
        let session = world.node("a0").session.unwrap();
        world.input(Input::AnchorReport(session, AnchorReport::Overloaded { lacks_cores }));
        assert!(world.has_problem(text), "{:?}", problems(&world));
        world.pass(secs(30));
        assert!(!world.has_problem(text));
    }
}

#[test]
fn a_load_over_one_is_a_problem_once_it_has_lasted_and_critical_if_it_is_the_whole_clusters() {
    let mut world = World::new(2, 2);
    let mut kinds_after = |loads: [u64; 2], seconds| {
        ["e0", "e1"].into_iter().zip(loads).for_each(|(name, it)| world.node(name).set_load(it));
        world.pass(secs(seconds));
        Vec::from_iter(problems(&world).into_iter().map(|(kind, _)| kind))
    };
    assert_eq!(kinds_after([99, 99], 60), []);
    assert_eq!(kinds_after([110, 50], 3), []);
    assert_eq!(kinds_after([110, 50], 3), [ProblemKind::Executor]);
    assert_eq!(kinds_after([110, 95], 1), [ProblemKind::Capacity]);
    assert_eq!(kinds_after([90, 90], 1), []);
}

#[test]
fn capacity_counts_cores_and_a_drain_that_would_leave_too_few_is_refused() {
    let mut world = World::new(3, 3);
    let drain = |world: &mut World, percent| {
        world.nodes.values_mut().for_each(|it| it.set_load(percent));
        world.pass(secs(1));
        world.command(Command::Drain("e0".into(), Drain::default()))
    };
    let refusal = drain(&mut world, 75).unwrap_err();
    assert!(refusal.error.contains("would lack 1.00 cores"), "{refusal}");
    let capacity = world.cluster.capacity();
    assert_eq!((capacity.headroom_millicores, capacity.load), (3_000, 0.75));

    drain(&mut world, 50).unwrap();
    assert_eq!(world.cluster.capacity().load, 0.75, "a drained executor supplies nothing");
}

#[test]
fn a_storm_of_starts_is_let_in_at_a_pace_that_grows_with_the_spare_cores() {
    let started_in_a_second = |(executors, load)| {
        let mut world = World::new(executors, executors);
        world.nodes.values_mut().for_each(|it| it.set_load(load));
        world.pass(secs(1));
        for tick in 0..20 {
            (0..60).for_each(|index| _ = world.ask(start(&format!("p{tick}-{index}"))));
            world.pass(ms(50));
        }
        let mut refusals = world.replies.values().filter_map(|it| it.as_ref().err());
        assert!(refusals.all(|it| it.is_awaiting_executor()));
        world.cluster.fleet.names().len()
    };
    assert_eq!([(1, 50), (3, 50), (1, 80)].map(started_in_a_second), [105, 315, 27]);
}

impl World {
    /// Each executor reports its programs as awake, and as taking so many thousandths of its cores.
    pub fn measure_loads(&mut self, permille: impl Fn(ProgramId) -> u64) {
        for name in Vec::from_iter(self.nodes.keys().filter(|it| it.starts_with('e')).cloned()) {
            let node = self.node(&name);
            let awake =
                BTreeMap::from_iter(node.running().map(|it| (it.program, Share::default())));
            node.vitals.programs = awake.len();
            node.set_load(awake.keys().map(|it| permille(*it)).sum::<u64>() / 10);
            self.report(&name, Report::Usage([("app".to_owned(), awake)].into()));
        }
    }
}

/// Each executor reports every second. Its programs are all awake, and each takes `permille` of its cores.
fn pass_with_demand(world: &mut World, permille: u64, seconds: u64) {
    for _ in 0..seconds {
        world.measure_loads(|_| permille);
        world.pass(secs(1));
    }
}

#[test]
fn a_new_executor_soon_carries_its_share_of_an_overload_and_then_nothing_moves() {
    let mut world = World::with_programs(1, 1, 200);
    pass_with_demand(&mut world, 7, 30);
    world.boot("e1", "r1");
    pass_with_demand(&mut world, 7, 20);
    let taken = world.load("e1");
    assert!((85..=105).contains(&taken), "{taken}");
    pass_with_demand(&mut world, 7, 300);
    assert_eq!(world.load("e1"), taken);
}

#[test]
fn an_executor_that_was_filled_by_moves_gives_programs_back_when_it_is_overloaded() {
    let mut world = World::with_programs(1, 1, 200);
    pass_with_demand(&mut world, 7, 30);
    world.boot("e1", "r1");
    pass_with_demand(&mut world, 7, 40);
    let moved = BTreeSet::from_iter(world.node("e1").running().map(|it| it.program));
    assert!(moved.len() >= 85, "{}", moved.len());
    for _ in 0..20 {
        world.measure_loads(|id| if moved.contains(&id) { 13 } else { 1 });
        world.pass(secs(1));
    }
    let load = world.node("e1").vitals.pressure.load.ratio();
    assert!(load <= 1.0, "{load}");
}

#[test]
fn a_new_executor_gets_its_share_of_a_cluster_with_room_to_spare_but_not_of_an_idle_one() {
    for (permille, share) in [(5, 58..=70), (1, 0..=0)] {
        let mut world = World::with_programs(2, 2, 200);
        pass_with_demand(&mut world, permille, 90);
        world.boot("e2", "r2");
        pass_with_demand(&mut world, permille, 30);
        assert!(share.contains(&world.load("e2")), "{}", world.load("e2"));
    }
}

#[test]
fn an_executor_gives_programs_only_once_it_is_near_its_limit_and_until_it_has_room() {
    let mut world = World::with_programs(2, 2, 200);
    pass_with_demand(&mut world, 1, 90);
    let dear = BTreeSet::from_iter(world.node("e0").running().map(|it| it.program));
    let mut loads_after = |permille| {
        for _ in 0..40 {
            world.measure_loads(|id| if dear.contains(&id) { permille } else { 3 });
            world.pass(secs(1));
        }
        ["e0", "e1"].map(|name| world.node(name).vitals.pressure.load.ratio())
    };
    assert_eq!(loads_after(7), [0.7, 0.3]);
    let [first, second] = loads_after(9);
    assert!((0.7..0.78).contains(&first), "{first} and {second}");
}

#[test]
fn a_new_executor_is_not_filled_until_it_is_short_of_cores_itself() {
    let mut world = World::with_programs(1, 1, 200);
    pass_with_demand(&mut world, 15, 30);
    world.boot("e1", "r1");
    pass_with_demand(&mut world, 15, 60);
    assert!((66..80).contains(&world.load("e1")), "{}", world.load("e1"));
}

#[test]
fn heirs_that_are_near_their_limit_share_a_lost_executors_programs_though_one_is_busier() {
    let mut world = World::with_programs(3, 3, 300);
    (0..300).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[1]));
    pass_with_demand(&mut world, 9, 30);
    world.node("e1").set_load(105);
    world.pass(secs(3));
    world.kill(&["e0"]);
    let loads = [world.load("e1"), world.load("e2")];
    assert!(loads[0] + loads[1] == 300 && (135..150).contains(&loads[0]), "{loads:?}");
}

#[test]
fn two_overloaded_executors_get_the_same_relief_from_one_that_joins() {
    let mut world = World::with_programs(2, 2, 200);
    pass_with_demand(&mut world, 15, 30);
    world.boot("e2", "r2");
    pass_with_demand(&mut world, 15, 60);
    let loads = ["e0", "e1", "e2"].map(|name| world.load(name));
    assert!(loads[0].abs_diff(loads[1]) <= 6 && loads[2] >= 50, "{loads:?}");
}

/// One that was evicted by mistake joins again at once, and must not set a whole fleet moving.
#[test]
fn executors_with_room_to_spare_give_only_to_the_one_that_has_joined() {
    let mut world = World::with_programs(4, 4, 400);
    pass_with_demand(&mut world, 1, 90);
    let mut running = |name| BTreeSet::from_iter(world.node(name).running().map(|it| it.program));
    let (dear, others) = (running("e0"), ["e1", "e2", "e3"].map(|it| (it, running(it))));
    for second in 0..60 {
        if second == 30 {
            world.boot("e4", "r4");
        }
        world.measure_loads(|id| if dear.contains(&id) { 7 } else { 3 });
        world.pass(secs(1));
    }
    assert!(world.load("e4") > 40, "{}", world.load("e4"));
    for (name, had) in others {
        let gained = world.node(name).running().filter(|it| !had.contains(&it.program)).count();
        assert_eq!(gained, 0, "on {name}");
    }
}

/// Each time it is empty, and so looks like the best place for a program.
#[test]
fn an_executor_that_keeps_falling_silent_is_not_filled_again_and_again() {
    let mut world = World::with_programs(3, 3, 180);
    (0..180).for_each(|index| _ = world.checkpoint(&format!("p{index}"), &[1]));
    pass_with_demand(&mut world, 6, 30);
    let mut load_after_a_silence = || {
        world.node("e0").is_paused = true;
        world.pass(secs(1));
        world.boot("e0", "r0");
        pass_with_demand(&mut world, 6, 30);
        world.load("e0")
    };
    let loads = [load_after_a_silence(), load_after_a_silence()];
    assert!(loads[0] > 40 && loads[1] == 0, "{loads:?}");
}

/// Programs that began on `e0` take so many thousandths of their executor's cores, and all others 3.
fn pass_with_dear_ones(world: &mut World, dear: &BTreeSet<ProgramId>, permille: u64, seconds: u64) {
    for _ in 0..seconds {
        world.measure_loads(|id| if dear.contains(&id) { permille } else { 3 });
        world.pass(secs(1));
    }
}

#[test]
fn an_executor_gives_nothing_for_a_passing_nearness_and_at_once_when_turns_wait() {
    let mut world = World::with_programs(2, 2, 200);
    let dear = BTreeSet::from_iter(world.node("e0").running().map(|it| it.program));
    for (permille, seconds) in [(3, 90), (9, 12), (3, 30)] {
        pass_with_dear_ones(&mut world, &dear, permille, seconds);
    }
    assert_eq!(world.load("e0"), 100);
    world.node("e0").vitals.queue = Queue { turns: 5, longest_wait_ms: 1_000 };
    pass_with_dear_ones(&mut world, &dear, 12, 1);
    assert!(world.load("e0") < 90, "{}", world.load("e0"));
}

#[test]
fn an_executor_near_its_limit_gives_programs_to_their_own_standbys() {
    let mut world = World::with_programs(30, 30, 600);
    let dear = BTreeSet::from_iter(world.node("e0").running().map(|it| it.program));
    let names = (0..600).map(|index| format!("p{index}"));
    let here = names.filter(|it| world.owner(it) == "e0");
    let standbys = Vec::from_iter(here.map(|it| (world.inspect(&it).standbys, it)));
    pass_with_dear_ones(&mut world, &dear, 45, 40);
    let moved = Vec::from_iter(standbys.iter().filter(|(_, name)| world.owner(name) != "e0"));
    assert!((3..=5).contains(&moved.len()), "{moved:?}");
    assert!(moved.iter().all(|(standbys, name)| standbys.contains(&world.owner(name))));
}

#[test]
fn an_executor_that_was_pausing_when_it_fell_silent_is_not_filled_again() {
    let mut world = World::with_programs(3, 3, 180);
    world.node("e0").paused_percent = 25;
    pass_with_demand(&mut world, 6, 30);
    world.node("e0").is_paused = true;
    world.pass(secs(1));
    world.boot("e0", "r0");
    pass_with_demand(&mut world, 6, 30);
    assert_eq!(world.load("e0"), 0);
}
