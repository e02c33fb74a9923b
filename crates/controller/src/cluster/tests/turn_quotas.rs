use std::collections::{BTreeMap, BTreeSet, VecDeque};

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Incarnation, Report};
use rand::rngs::StdRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::world::*;
use crate::cluster::{Command, DisconnectReason, SessionId, TICK};
use crate::view::{Quota, QuotaChange};

fn limit(turns: Option<u32>) -> Command {
    Command::ChangeQuota("chat".into(), QuotaChange { turns: Some(turns), ..Default::default() })
}

/// Executors that begin a program's turn whenever they have a place for it.
struct Busy {
    world: World,
    rng: StdRng,
    /// The executors whose programs all want a turn, all the time.
    eager: BTreeSet<String>,
    /// The programs that have one under way.
    turns: BTreeSet<ProgramId>,
    begun: BTreeMap<String, usize>,
    /// On their way to the leader.
    reports: VecDeque<(String, Option<SessionId>, Report)>,
    most_at_once: usize,
}

impl Busy {
    fn new(turns: u32, seed: u64) -> Self {
        let mut world = World::with_programs(4, 4, 48);
        world.command(limit(Some(turns))).unwrap();
        let eager = ["e0", "e1", "e2", "e3"].map(String::from).into();
        let (turns, begun, reports) = Default::default();
        Self {
            world,
            rng: StdRng::seed_from_u64(seed),
            eager,
            turns,
            begun,
            reports,
            most_at_once: 0,
        }
    }

    /// A turn lasts for ten ticks on average, and a report takes up to one.
    fn tick(&mut self) {
        let late = std::mem::take(&mut self.reports);
        self.deliver(late);
        for (name, node) in self.world.nodes.iter_mut().filter(|(_, it)| it.is_executor()) {
            let running = BTreeMap::from_iter(node.running().map(|it| (it.program, it)));
            for left in node.released.drain(..).filter(|it| self.turns.contains(&it.program)) {
                node.turn_places.handle_departure("chat", left);
            }
            self.turns.retain(|id| !running.contains_key(id) || !self.rng.random_ratio(1, 10));

            let (busy, idle): (Vec<&Incarnation>, Vec<_>) =
                running.values().partition(|it| self.turns.contains(&it.program));
            let places = node.turn_places.limit("chat").map_or(usize::MAX, |it| it as usize);
            let wanting = if self.eager.contains(name) { idle.len() } else { 0 };
            let beginning = wanting.min(places.saturating_sub(busy.len()));
            self.turns.extend(idle.iter().take(beginning).map(|it| it.program));
            *self.begun.entry(name.clone()).or_default() += beginning;

            let count = |it: usize| u32::try_from(it).unwrap();
            node.turn_counts = (count(busy.len() + beginning), count(wanting - beginning));
            let report = node.turn_report().map(|it| (name.clone(), node.session, it));
            self.reports.extend(report);
        }
        self.most_at_once = self.most_at_once.max(self.turns.len());
        let prompt = self.rng.random_range(0..=self.reports.len());
        let prompt = self.reports.drain(..prompt).collect();
        self.deliver(prompt);
        // Later reports may not overtake those.
        for (name, node) in &mut self.world.nodes {
            node.defers_orders = self.reports.iter().any(|it| it.0 == *name);
        }
        self.world.pass(TICK);
    }

    fn deliver(&mut self, reports: VecDeque<(String, Option<SessionId>, Report)>) {
        for (name, session, report) in reports {
            if session.is_some()
                && self.world.nodes.get(&name).is_some_and(|it| it.session == session)
            {
                self.world.report(&name, report);
            }
        }
    }

    /// How many turns begin on each executor.
    fn pass(&mut self, seconds: u32) -> Vec<usize> {
        self.begun.clear();
        (0..secs(seconds.into()).as_millis() / TICK.as_millis()).for_each(|_| self.tick());
        self.begun.values().copied().collect()
    }

    fn any_executor(&mut self) -> String {
        let executors = self.world.nodes.iter().filter(|(_, it)| it.is_executor());
        executors.choose(&mut self.rng).unwrap().0.clone()
    }
}

#[test]
fn no_more_turns_than_the_quota_are_under_way_through_moves_failovers_and_changes_of_leader() {
    for seed in 0..12 {
        let quota = [1, 3, 20][seed % 3];
        let mut busy = Busy::new(quota, seed as u64);
        for step in 0..60 {
            let (executor, program) = (busy.any_executor(), busy.rng.random_range(0..48));
            match busy.rng.random_range(0..10) {
                0 => busy.world.elect(),
                1 => {
                    busy.world.kill(&[&executor]);
                    let name = format!("e{}", 10 + step);
                    busy.world.boot(&name, &name);
                    busy.eager.insert(name);
                }
                2 => {
                    busy.world.disconnect(&executor, DisconnectReason::Deliberate);
                    busy.world.connect(&executor);
                }
                3 | 4 => _ = busy.eager.remove(&executor) || busy.eager.insert(executor),
                _ => {
                    for offset in 0..6 {
                        busy.world
                            .ask(migrate(&format!("p{}", (program + offset) % 48), &executor));
                    }
                }
            }
            busy.pass(1);
            assert!(busy.most_at_once <= quota as usize, "seed {seed}, step {step}");
        }
        busy.eager.extend(busy.world.nodes.keys().cloned());
        busy.pass(5);
        busy.most_at_once = 0;
        busy.pass(10);
        assert_eq!(busy.most_at_once, quota as usize, "places were lost with seed {seed}");
    }
}

#[test]
fn one_place_goes_round_the_executors_that_have_turns_waiting() {
    let begun = Busy::new(1, 0).pass(60);
    assert!(begun.iter().all(|it| *it >= 15), "{begun:?}");
}

#[test]
fn places_go_to_the_executor_that_has_all_the_demand() {
    let mut busy = Busy::new(10, 0);
    busy.pass(5);
    busy.eager.retain(|it| it == "e2");
    busy.pass(5);
    assert_eq!(busy.world.node("e2").turn_places.limit("chat"), Some(10));
}

#[test]
fn a_quota_of_none_holds_once_the_command_has_returned_and_leaves_the_others_as_they_are() {
    let mut world = World::with_programs(2, 2, 2);
    let quota = Quota { programs: Some(5), memory_bytes: None, turns: Some(8) };
    world.command(Command::SetQuota("chat".into(), quota)).unwrap();
    world.pass(secs(3));
    let places =
        |world: &mut World| ["e0", "e1"].map(|name| world.node(name).turn_places.limit("chat"));
    assert_eq!(places(&mut world), [Some(4); 2]);

    world.node("e1").defers_orders = true;
    let request = world.ask(limit(Some(0)));
    world.pass(secs(1));
    assert!(!world.replies.contains_key(&request), "one executor has not heard");
    world.node("e1").defers_orders = false;
    world.wait(request).unwrap();
    assert_eq!(places(&mut world), [Some(0); 2]);
    assert_eq!(world.cluster.quotas()["chat"], Quota { turns: Some(0), ..quota });

    world.elect();
    world.boot("e2", "r2");
    world.pass(secs(3));
    assert_eq!(world.node("e2").turn_places.limit("chat"), Some(0));

    world.command(limit(None)).unwrap();
    world.pass(TICK);
    assert_eq!(places(&mut world), [None; 2]);
}
