//! Programs that have no owner, or are about to lose theirs.

use std::time::Duration;

use driftwood_protocol::{Boot, ProgramId};

use crate::cluster::fleet::{Activity, Executor, Fitness, Fleet, Program, Purpose, SHED_PERCENT};
use crate::cluster::placer::{Duty, Needs, Room, Wish};

/// When a whole fleet restarts together, the first executor back must not be given all that is quick to restore.
const AWAIT_EXECUTORS_FOR: Duration = Duration::from_millis(500);
/// A sleeper is taken over in no time, and costs its executor only when it wakes. So for this long, executors that are
/// down are expected back, and no other gets over twice its share,
const SHARES_KEPT_FOR: Duration = Duration::from_secs(15);
/// unless that is under this.
const SHARE_MIN: usize = 1_000;
/// A program that none of the executors with room will do for lets those behind it pass for this long.
pub const PASSED_OVER_FOR: Duration = Duration::from_millis(200);
/// Each costs a walk over all executors, and tens of thousands may be too large for the room that is left.
const PASSED_OVER_PER_TICK_MAX: usize = 16;

#[derive(Default)]
pub struct Recovery {
    /// Until then, more executors are expected to join.
    await_executors_until: Duration,
    /// Since when programs have waited for an owner while there was an executor.
    line_began_at: Option<Duration>,
    /// In this tick.
    passed_over: usize,
}

impl Recovery {
    /// Call it before the executor is in the fleet.
    pub fn handle_executor_joining(&mut self, fleet: &Fleet, now: Duration) {
        if !fleet.executors().values().any(Executor::is_healthy) {
            self.await_executors_until = now + AWAIT_EXECUTORS_FOR;
        }
    }

    pub fn awaits_executors(&self, now: Duration) -> bool {
        now < self.await_executors_until
    }

    /// Returns how many programs one executor may come to own just now. `known` counts them with those that are down.
    pub fn handle_tick(
        &mut self,
        fleet: &Fleet,
        known: impl FnOnce() -> usize,
        now: Duration,
    ) -> Option<usize> {
        self.passed_over = 0;
        if fleet.unassigned().is_empty() || !fleet.executors().values().any(Executor::is_healthy) {
            self.line_began_at = None;
            return None;
        }
        let began_at = *self.line_began_at.get_or_insert(now);
        (now < began_at + SHARES_KEPT_FOR)
            .then(|| (2 * fleet.programs().len() / known().max(1)).max(SHARE_MIN))
    }

    pub fn handle_passed_over(&mut self) {
        self.passed_over += 1;
    }

    /// Whose turn it is, if some executor has room. Of those that are equally urgent, one goes first whose files
    /// such an executor has.
    pub fn next_in_line(&self, fleet: &Fleet, now: Duration) -> Option<ProgramId> {
        let head = fleet.line().first()?;
        // Those that are asked for and fit nowhere leave half of a tick's turns to the rest.
        let yields = head.0.was_sent_back() && self.passed_over >= PASSED_OVER_PER_TICK_MAX / 2;
        let &(rank, first) = fleet.first_unasked_in_line().filter(|_| yields).unwrap_or(head);
        let able = fleet.executors().values().filter(|it| it.has_memory_to_restore(0));
        let class = |it: &Executor| it.fitness().max(Fitness::Overloaded);
        let fittest = able.clone().map(class).min().filter(|it| *it <= Fitness::Draining)?;
        let may_take = |it: &&Executor| {
            class(it) == fittest && (it.has_time_to_restore(now) || it.waits_for_store_with_files())
        };
        let mut takers = able.filter(may_take).peekable();
        takers.peek().filter(|_| self.passed_over < PASSED_OVER_PER_TICK_MAX)?;
        let with_files = takers.filter_map(|it| {
            let (its, id) = it.first_in_line_with_files()?;
            (its.urgency == rank.urgency || it.vitals.store_down)
                .then_some((it.restores().len(), id))
        });
        Some(with_files.min().map_or(first, |(_, id)| id))
    }
}

/// The programs whose next try is due, and that are not in line yet.
pub fn due(fleet: &Fleet, now: Duration) -> Vec<ProgramId> {
    if !fleet.executors().values().any(Executor::is_healthy) {
        return Vec::new();
    }
    fleet.out_of_line().filter(|it| it.needs_owner_at <= Some(now)).map(Program::id).collect()
}

/// Whether the program is tried before it joins the line, since an executor may have a copy, or it never joins.
pub fn may_skip_line(program: &Program) -> bool {
    let may_have_copy = program.replica.is_some() || !program.standbys().is_empty();
    program.place_in_line().is_none() && (may_have_copy || program.record.stopping)
}

/// An executor that is being drained cannot leave until another is eligible for its programs, so until
/// then it may as well run one more.
pub fn owner(program: &Program, avoid: Option<Boot>) -> Wish {
    // One that was stopped to save an executor would be stopped again on another that is as full.
    let room = program.shed_bytes.map(|bytes| Room::new(bytes, SHED_PERCENT));
    let needs = Needs { avoid, room, is_restore: true, ..Needs::at_worst(Fitness::Draining) };
    Wish::new(program, Duty::Own, needs)
}

/// Somebody to replay a program that has no owner, in order to find a moment of its past.
pub fn rescuer(program: &Program) -> Wish {
    Wish::new(program, Duty::Own, Needs::at_worst(Fitness::CutOff))
}

/// Somebody to get the stdout and stderr of a program that has no owner out of its history.
pub fn reader(program: &Program, avoid: Option<Boot>) -> Wish {
    Wish::new(program, Duty::Own, Needs { avoid, ..Needs::at_worst(Fitness::Draining) })
}

/// Has the slow part of recovery begin now, so that it overlaps the timeout and the seal.
pub fn on_suspicion(suspect: &Executor, fleet: &Fleet) -> Vec<Wish> {
    // Nobody is waiting for a sleeper, and most suspicions come to nothing.
    let running = fleet.each(suspect.owned()).filter(|it| it.activity == Activity::Running);
    running.map(head_start).collect()
}

/// The same for one program.
pub fn head_start(program: &Program) -> Wish {
    let needs = Needs { is_restore: true, ..Needs::at_worst(Fitness::CutOff) };
    Wish::new(program, Duty::Replica(Purpose::Suspicion), needs)
}

/// Head starts for those of an evicted executor's programs that were on their way to where they have no copy, and
/// have a standby that can take over. Suspicion leaves moves alone, since most comes to nothing.
pub fn on_eviction(evicted: &Executor, fleet: &Fleet, now: Duration) -> Vec<Wish> {
    let has_better_heir = |it: &&Program| {
        let heirs = || {
            fleet.standbys_of(it).filter(|(host, it)| it.can_take_over(now) && host.is_eligible())
        };
        it.has_doubtful_replica()
            && heirs().next().is_some()
            && !heirs().any(|(host, _)| it.replica.as_ref().is_some_and(|it| it.host == host.boot))
    };
    fleet.each(evicted.moving()).filter(has_better_heir).map(head_start).collect()
}

/// Executors that fail together fall silent a heartbeat apart, so the later may have been asked to take over from the
/// earlier. These of its replicas have another usable standby to go to.
pub fn on_suspect_heir(suspect: &Executor, fleet: &Fleet) -> Vec<(ProgramId, Wish)> {
    let hosted = fleet.each(suspect.replicas()).filter(|it| {
        it.replica.as_ref().is_some_and(|it| it.purpose == Purpose::Suspicion)
            && fleet.standbys_of(it).any(|(host, it)| it.is_usable() && host.is_eligible())
    });
    hosted.map(|it| (it.id(), head_start(it))).collect()
}
