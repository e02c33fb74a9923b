//! Moves programs from an executor that is near its limit until it has room again, and to one that has just joined
//! until the loads are even.
//!
//! Most trouble passes, as when a host takes a part of a machine for some seconds. So an executor gives no more than
//! it must, and to the programs' standbys, which read neither the store nor the log. See `journal/calming-the-moves.md`.
//!
//! A move counts at both ends as soon as it is granted. So the next need not wait for a measurement, and as many
//! are under way as the placer allows. A program is taken to need the mean of its owner's that are awake, since
//! what it used a moment ago shows only whether it was in a turn.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::Boot;
use driftwood_protocol::pressure::SPARE_LOAD;

use super::shedding::may_shed_for_cpu;
use crate::cluster::fleet::{
    Activity, Executor, Fitness, Fleet, Program, ROOMY_PERCENT, SHED_PERCENT,
};
use crate::cluster::placer::{self, Needs, Room, Wish};
use crate::view::Ending;

/// No executor is filled beyond this, so a cluster that is overloaded all over moves nothing. At a load of 1,
/// a few of its turns wait briefly, and it can still serve more.
const FILLED_LOAD: f64 = 1.1;
/// An executor begins to give when another has under this share of its load, since a smaller gap is noise.
const BEGINS_UNDER: f64 = 0.9;
/// It goes on until none is under this, or until it has room again.
const ENDS_AT: f64 = 0.95;
/// An overloaded executor gives at once, but only until it keeps up.
const KEEPING_UP_LOAD: f64 = 0.9;
/// One that stays near its limit gives until it has cores to spare.
const RELIEVED_LOAD: f64 = 0.75;
/// For this long, an executor that has joined gets programs even from those that have room to spare.
const NEW_FOR: Duration = Duration::from_secs(60);
/// Those that came within this of the first are not new, but began the cluster or this leader's term with it.
const TOGETHER_WITHIN: Duration = Duration::from_secs(5);
/// Under this load, a move gains nothing.
const IDLE_LOAD: f64 = 0.25;
/// By this long after its last move, an executor's mean load shows whether more are needed.
const GIVES_FOR: Duration = Duration::from_secs(10);
/// An executor that is evicted twice for silence within this time takes nothing for as long. It is empty each time
/// that it joins again, and would look like the best place for a program.
const SILENCE_REMEMBERED_FOR: Duration = Duration::from_mins(10);
/// The placer is asked about no more of one executor's programs for each move.
const CANDIDATES_MAX: usize = 16;
/// Among so many awake programs, having been moved lately is no sign that one has brought the overload with it.
const CROWD_MIN: usize = 32;
/// Such a program may move again after this long, if its executor is past its capacity and no other can go.
const STAYS_IN_CROWD_FOR: Duration = GIVES_FOR;

#[derive(Default)]
pub struct LoadSharing {
    givers: BTreeMap<Boot, Giving>,
    /// The executors that have just joined, and may take programs.
    newcomers: Vec<Boot>,
    /// By name, until when an executor's last eviction for silence is remembered, and whether that was a repeat.
    silences: BTreeMap<String, (Duration, bool)>,
    /// The present boots of those for which it was.
    unsteady: Vec<Boot>,
}

/// An executor is giving programs away.
#[derive(Default)]
struct Giving {
    until: Duration,
    /// The load at which it has room again, if it has lacked that. Any other gives only to newcomers, or one of
    /// those would set a whole fleet moving.
    down_to: Option<f64>,
}

impl LoadSharing {
    /// This executor has been evicted for silence.
    pub fn handle_silence(&mut self, name: &str, now: Duration) {
        self.silences.retain(|_, (until, _)| now < *until);
        let is_repeat = self.silences.contains_key(name);
        self.silences.insert(name.into(), (now + SILENCE_REMEMBERED_FOR, is_repeat));
    }

    /// The fullest comes first, since all compete for the same takers' few places.
    pub fn givers(&mut self, fleet: &Fleet, now: Duration) -> Vec<Boot> {
        let first_at = fleet.executors().values().map(|it| it.joined_at).min().unwrap_or(now);
        let is_new = |it: &&Executor| {
            it.joined_at > first_at + TOGETHER_WITHIN && now < it.joined_at + NEW_FOR
        };
        let is_unsteady = |it: &&Executor| {
            self.silences.get(&it.name).is_some_and(|&(until, is_repeat)| is_repeat && now < until)
        };
        let (unsteady, takers): (Vec<_>, Vec<_>) =
            fleet.executors().values().filter(|it| may_take(it)).partition(is_unsteady);
        self.unsteady = unsteady.into_iter().map(|it| it.boot).collect();
        let newcomers = Vec::from_iter(takers.iter().copied().filter(is_new));
        let [of_all, of_new] = [&takers, &newcomers].map(|all| {
            all.iter().map(|it| it.history.load_with(0.0)).fold(f64::INFINITY, f64::min)
        });
        self.newcomers = newcomers.into_iter().map(|it| it.boot).collect();
        for it in fleet.executors().values() {
            let lasting = it.history.is_near_capacity().then_some(RELIEVED_LOAD);
            let down_to = lasting.or(is_overloaded(it).then_some(KEEPING_UP_LOAD));
            let (load, least) = match down_to {
                Some(_) => (it.history.load_to_relieve(), of_all),
                None => (it.history.load_with(0.0), of_new),
            };
            if load >= IDLE_LOAD && least < load * BEGINS_UNDER {
                let giving = self.givers.entry(it.boot).or_default();
                giving.until = now + GIVES_FOR;
                giving.down_to = giving.down_to.into_iter().chain(down_to).reduce(f64::min);
            }
        }
        self.givers.retain(|_, giving| now < giving.until);
        let mut givers = Vec::from_iter(self.givers.keys().filter_map(|it| fleet.executor(*it)));
        givers.sort_by(|one, other| by_load(other, one, 0.0));
        givers.into_iter().map(|it| it.boot).collect()
    }

    pub fn handle_move(&mut self, giver: Boot, now: Duration) {
        self.givers.entry(giver).and_modify(|it| it.until = now + GIVES_FOR);
    }

    /// The giver's next move, and how many millicores go with it.
    pub fn next_move(&self, giver: &Executor, fleet: &Fleet, now: Duration) -> Option<(Wish, f64)> {
        // One that is short of memory must give its largest programs first.
        if !giver.is_healthy() || giver.vitals.memory.percent_with(0) >= SHED_PERCENT {
            return None;
        }
        let millicores = giver.history.millicores_per_program();
        let room =
            Room::new(giver.vitals.memory_bytes / giver.awake().max(1) as u64, ROOMY_PERCENT);
        let taker = self.taker(giver, room, fleet, now)?;
        Some((wish(giver, taker, room, fleet, now)?, millicores))
    }

    fn needs_relief(&self, giver: &Executor) -> bool {
        let down_to = self.givers.get(&giver.boot).and_then(|it| it.down_to);
        down_to.is_some_and(|it| giver.history.load_to_relieve() > it)
    }

    fn taker(&self, giver: &Executor, room: Room, fleet: &Fleet, now: Duration) -> Option<Boot> {
        let (needs_relief, history) = (self.needs_relief(giver), &giver.history);
        let load = if needs_relief { history.load_to_relieve() } else { history.load_with(0.0) };
        let millicores = history.millicores_per_program();
        let has_room = |it: &&Executor| {
            it.history.load_with(millicores) < FILLED_LOAD.min(load * ENDS_AT)
                // A dearer one takes only what a cheap one has no room for.
                && (load >= SPARE_LOAD || it.price() <= giver.price())
                && placer::has_place_for_shed(it)
                && may_take(it)
                && room.is_on(it)
        };
        if !needs_relief {
            let newcomers = self.newcomers.iter().filter_map(|it| fleet.executor(*it));
            let best = newcomers.filter(has_room).min_by(|a, b| by_load(a, b, millicores));
            return Some(best?.boot);
        }
        let standbys = free_programs(giver, fleet, now).flat_map(|it| {
            it.standbys().iter().map(|it| it.host).filter(|host| it.has_copy_on(*host))
        });
        let standbys = BTreeSet::from_iter(standbys);
        let is_far =
            |it: &Executor| !standbys.contains(&it.boot) && !self.newcomers.contains(&it.boot);
        let is_full = |it: &Executor| it.history.load_with(millicores) > RELIEVED_LOAD;
        let takers = fleet.executors().values().filter(|it| {
            !self.unsteady.contains(&it.boot) && (is_overloaded(giver) || !is_far(it))
        });
        let best = takers.filter(has_room).min_by(|one, other| {
            let rank = |it| (is_full(it), !is_full(it) && is_far(it));
            rank(one).cmp(&rank(other)).then(by_load(one, other, millicores))
        });
        Some(best?.boot)
    }
}

fn is_overloaded(it: &Executor) -> bool {
    it.history.is_past_capacity() || it.history.has_waiting_turns()
}

fn running<'a>(giver: &'a Executor, fleet: &'a Fleet) -> impl Iterator<Item = &'a Program> {
    fleet.each(giver.owned()).filter(|it| it.activity == Activity::Running)
}

fn free_programs<'a>(
    giver: &'a Executor,
    fleet: &'a Fleet,
    now: Duration,
) -> impl Iterator<Item = &'a Program> {
    running(giver, fleet).filter(move |it| may_shed_for_cpu(it, fleet, now))
}

fn wish(giver: &Executor, taker: Boot, room: Room, fleet: &Fleet, now: Duration) -> Option<Wish> {
    let free = || free_programs(giver, fleet, now);
    // A program whose copy is there already costs the giver least.
    let candidates = free().filter(|it| it.has_copy_on(taker)).chain(free());
    // One that was filled by moves, and has slowed down since, would otherwise have nothing to give for minutes.
    let is_crowded = is_overloaded(giver) && giver.awake() >= CROWD_MIN;
    let recent = running(giver, fleet).take_while(|_| is_crowded).filter(|it| {
        it.may_move(now) && !it.came_here_within(STAYS_IN_CROWD_FOR, Ending::Shed, &fleet.wall, now)
    });
    let candidates = candidates.chain(recent);
    let needs = || Needs { only: Some(taker), room: Some(room), ..Needs::at_worst(Fitness::Good) };
    let mut wishes =
        candidates.take(CANDIDATES_MAX).map(|it| Wish::to_move(it, Ending::Shed, needs()));
    wishes.find(|it| placer::place(it, fleet, now).is_ok())
}

fn may_take(it: &Executor) -> bool {
    it.fitness() == Fitness::Good && !it.history.loses_time() && it.lacked_anchors.is_empty()
}

fn by_load(one: &Executor, other: &Executor, with_millicores: f64) -> Ordering {
    one.history.load_with(with_millicores).total_cmp(&other.history.load_with(with_millicores))
}
