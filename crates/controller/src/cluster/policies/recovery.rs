//! Programs that have no owner, or are about to lose theirs.

use std::time::Duration;

use driftwood_protocol::{Boot, ProgramId};

use crate::cluster::fleet::{Activity, Executor, Fitness, Fleet, Program, Purpose, SHED_PERCENT};
use crate::cluster::placer::{Duty, Needs, Room, Wish};

/// When a whole fleet restarts, the first executor back must not be given everything.
const AWAIT_EXECUTORS_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Recovery {
    /// Until then, more executors are expected to join.
    await_executors_until: Duration,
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
}

/// The programs whose next try is due, and where each last failed.
pub fn due(fleet: &Fleet, now: Duration) -> Vec<(ProgramId, Option<Boot>)> {
    if !fleet.executors().values().any(Executor::is_healthy) {
        return Vec::new();
    }
    let due = fleet.each(fleet.unassigned()).filter(|it| it.needs_owner_at <= Some(now));
    due.map(|it| (it.id(), it.failed_on())).collect()
}

/// An executor that is being drained cannot leave until another is eligible for its programs, so until
/// then it may as well run one more.
pub fn owner(program: &Program, avoid: Option<Boot>) -> Wish {
    // One that was stopped to save an executor would be stopped again on another that is as full.
    let room = program.shed_bytes.map(|bytes| Room::new(bytes, SHED_PERCENT));
    Wish::new(program, Duty::Own, Needs { avoid, room, ..Needs::at_worst(Fitness::Draining) })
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
    Wish::new(program, Duty::Replica(Purpose::Suspicion), Needs::at_worst(Fitness::CutOff))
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
