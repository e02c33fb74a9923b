//! Empties executors that are drained, leaving or cut off.

use std::time::Duration;

use driftwood_protocol::Boot;

use super::Proposal;
use crate::cluster::fleet::{Activity, Executor, Fitness, Fleet, Program};
use crate::cluster::placer::{Duty, Needs, Wish};
use crate::view::Ending;

/// A restore on an executor that is cut off may well succeed, and is left alone for this long.
const RESTORE_TRIED_FOR: Duration = Duration::from_secs(2);

pub fn sources(fleet: &Fleet) -> Vec<Boot> {
    let unwanted = fleet.executors().values().filter(|it| it.is_retiring() || it.is_cut_off);
    unwanted.map(|it| it.boot).collect()
}

pub fn moves(source: &Executor, fleet: &Fleet, now: Duration) -> Proposal {
    let free = fleet.each(source.owned()).filter(|it| source.is_healthy() && it.may_move(now));
    Proposal::some_of(free.map(wish), usize::MAX)
}

/// It waits for its standby, since any other executor would have to download its checkpoint.
pub fn wish(program: &Program) -> Wish {
    let needs = Needs { may_wait: true, ..Needs::at_worst(Fitness::Cordoned) };
    Wish::to_move(program, Ending::Evacuated, needs)
}

/// The programs that an executor is restoring while it is cut off, to be taken back if these wishes can
/// be granted. They would have to leave it anyway, and may be waiting for something else that it cannot reach.
pub fn blocked_restores(source: &Executor, fleet: &Fleet, now: Duration) -> Vec<Wish> {
    if !source.is_cut_off {
        return Vec::new();
    }
    let blocked = fleet.each(source.owned().intersection(source.assigned())).filter(|program| {
        let is_blocked = program.activity == Activity::NotLive && program.releasing.is_none();
        // The executor would ignore a release that came ahead of the assignment.
        let is_told = program.saved.as_ref().is_some_and(|it| it.epoch == program.record.epoch);
        is_blocked && is_told && now > program.assigned_at + RESTORE_TRIED_FOR
    });
    blocked.map(|it| Wish::new(it, Duty::Own, Needs::at_worst(Fitness::Cordoned))).collect()
}
