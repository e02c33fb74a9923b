//! Moves programs from an executor that is near its limit to those with less load, and to one that has just joined,
//! until the loads are even.
//!
//! A move counts at both ends as soon as it is granted. So the next need not wait for a measurement, and as many
//! are under way as the placer allows. A program is taken to need the mean of its owner's that are awake, since
//! what it used a moment ago shows only whether it was in a turn.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::pressure::SPARE_LOAD;

use super::shedding::may_shed_for_cpu;
use crate::cluster::fleet::{Activity, Executor, Fitness, Fleet, ROOMY_PERCENT, SHED_PERCENT};
use crate::cluster::placer::{self, Needs, Room, Wish};
use crate::view::Ending;

/// No executor is filled beyond this, so a cluster that is overloaded all over moves nothing. At a load of 1,
/// a few of its turns wait briefly, and it can still serve more.
const FILLED_LOAD: f64 = 1.1;
/// An executor begins to give when another has under this share of its load, since a smaller gap is noise.
const BEGINS_UNDER: f64 = 0.9;
/// It goes on until none is under this.
const ENDS_AT: f64 = 0.95;
/// For this long, an executor that has joined gets programs even from those that have room to spare.
const NEW_FOR: Duration = Duration::from_secs(60);
/// Those that came within this of the first are not new, but began the cluster or this leader's term with it.
const TOGETHER_WITHIN: Duration = Duration::from_secs(5);
/// Under this load, a move gains nothing.
const IDLE_LOAD: f64 = 0.25;
/// By this long after its last move, an executor's mean load shows whether more are needed.
const GIVES_FOR: Duration = Duration::from_secs(10);
/// The placer is asked about no more of one executor's programs for each move.
const CANDIDATES_MAX: usize = 16;

#[derive(Default)]
pub struct LoadSharing {
    /// The executors that are giving programs away, and until when.
    givers: BTreeMap<Boot, Duration>,
}

impl LoadSharing {
    /// The fullest comes first, since all compete for the same takers' few places.
    pub fn givers(&mut self, fleet: &Fleet, now: Duration) -> Vec<Boot> {
        let first_at = fleet.executors().values().map(|it| it.joined_at).min().unwrap_or(now);
        let is_new = |it: &Executor| {
            it.joined_at > first_at + TOGETHER_WITHIN && now < it.joined_at + NEW_FOR
        };
        let least_load = |among: &dyn Fn(&Executor) -> bool| {
            let takers = fleet.executors().values().filter(|it| may_take(it) && among(it));
            takers.map(|it| it.history.load_with(0.0)).fold(f64::INFINITY, f64::min)
        };
        let (of_all, of_new) = (least_load(&|_| true), least_load(&|it| is_new(it)));
        let uneven = fleet.executors().values().filter(|it| {
            let least = if it.history.is_near_capacity() { of_all } else { of_new };
            let load = it.history.load_with(0.0);
            load >= IDLE_LOAD && least < load * BEGINS_UNDER
        });
        self.givers.extend(uneven.map(|it| (it.boot, now + GIVES_FOR)));
        self.givers.retain(|_, until| now < *until);
        let mut givers = Vec::from_iter(self.givers.keys().filter_map(|it| fleet.executor(*it)));
        givers.sort_by(|one, other| by_load(other, one, 0.0));
        givers.into_iter().map(|it| it.boot).collect()
    }

    pub fn handle_move(&mut self, giver: Boot, now: Duration) {
        self.givers.insert(giver, now + GIVES_FOR);
    }
}

/// The giver's next move, and how many millicores go with it.
pub fn next_move(giver: &Executor, fleet: &Fleet, now: Duration) -> Option<(Wish, f64)> {
    // One that is short of memory must give its largest programs first.
    if !giver.is_healthy() || giver.vitals.memory.percent_with(0) >= SHED_PERCENT {
        return None;
    }
    let (load, millicores) = (giver.history.load_with(0.0), giver.history.millicores_per_program());
    let takers = fleet.executors().values().filter(|it| {
        it.history.load_with(millicores) < FILLED_LOAD.min(load * ENDS_AT)
            // A dearer one takes only what a cheap one has no room for.
            && (load >= SPARE_LOAD || it.price() <= giver.price())
            && may_take(it)
    });
    let mut takers = Vec::from_iter(takers);
    takers.sort_by(|one, other| by_load(one, other, millicores));

    let running = || fleet.each(giver.owned()).filter(|it| it.activity == Activity::Running);
    let bytes = giver.vitals.memory_bytes / giver.awake().max(1) as u64;
    let room = Room::new(bytes, ROOMY_PERCENT);
    let has_place = |it: &&Executor| placer::has_place_for_shed(it) && room.is_on(it);
    let taker = takers.into_iter().find(has_place)?.boot;
    let free = || running().filter(|it| may_shed_for_cpu(it, fleet, now));
    // A program whose copy is there already costs the giver least.
    let candidates = free().filter(|it| it.has_copy_on(taker)).chain(free());
    let needs = || Needs { only: Some(taker), room: Some(room), ..Needs::at_worst(Fitness::Good) };
    let mut wishes =
        candidates.take(CANDIDATES_MAX).map(|it| Wish::to_move(it, Ending::Shed, needs()));
    Some((wishes.find(|it| placer::place(it, fleet, now).is_ok())?, millicores))
}

fn may_take(it: &Executor) -> bool {
    it.fitness() == Fitness::Good && !it.history.loses_time() && it.lacked_anchors.is_empty()
}

fn by_load(one: &Executor, other: &Executor, with_millicores: f64) -> Ordering {
    one.history.load_with(with_millicores).total_cmp(&other.history.load_with(with_millicores))
}
