//! How many programs may get a revision at a time. A rollout is background work, so it goes by the spare cores.
//!
//! A rollback does not, since users wait for it as for a failover, and the bad code may be what takes the cores or
//! the memory.

use std::collections::BTreeMap;

use driftwood_protocol::Boot;

use crate::cluster::fleet::{CRITICAL_PERCENT, Executor, Fleet};
use crate::records::Rollout;

/// For an executor with cores to spare. Much of an upgrade is waiting for the journal and for commits.
const PER_EXECUTOR: u16 = 4;

/// The places that are free in one tick.
pub struct Pace {
    by_executor: BTreeMap<Boot, usize>,
    in_all: usize,
    /// However full the cluster is, one program at a time goes ahead.
    is_idle: bool,
}

impl Pace {
    pub fn new(fleet: &Fleet, rollout: &Rollout) -> Self {
        let at_once = rollout.at_once;
        let most = f64::from(at_once.unwrap_or(PER_EXECUTOR));
        #[allow(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "it is small")]
        let places = |it: &Executor| match () {
            () if !it.is_healthy() => 0,
            // Each place takes a second worker for a moment.
            () if rollout.is_rollback() && it.has_room_for(0, CRITICAL_PERCENT) => most as usize,
            () if rollout.is_rollback() => 1,
            () if it.is_short_of_memory() => 0,
            () => (most * it.vitals.pressure.load.background_pace()).ceil() as usize,
        };
        let by_executor =
            BTreeMap::from_iter(fleet.executors().iter().map(|(boot, it)| (*boot, places(it))));
        let in_all =
            by_executor.values().sum::<usize>().min(at_once.map_or(usize::MAX, usize::from));
        Self { by_executor, in_all, is_idle: true }
    }

    /// A program of this owner, or of none, has a place.
    pub fn count(&mut self, owner: Option<Boot>) {
        let places = owner.and_then(|it| self.by_executor.get_mut(&it));
        places.into_iter().chain([&mut self.in_all]).for_each(|it| *it = it.saturating_sub(1));
        self.is_idle = false;
    }

    /// Gives it one, if there is one.
    pub fn admit(&mut self, owner: Option<Boot>) -> bool {
        let has_room = owner.is_none_or(|it| self.by_executor.get(&it) > Some(&0));
        let is_admitted = self.is_idle || has_room && self.in_all > 0;
        if is_admitted {
            self.count(owner);
        }
        is_admitted
    }
}
