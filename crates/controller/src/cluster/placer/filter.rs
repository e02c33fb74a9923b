//! Which executors could take on a duty at all.

use driftwood_protocol::pressure::Shortage;

use super::why_not::Obstacle;
use super::{Case, Duty};
use crate::cluster::fleet::{Executor, Fitness, Program};

impl Case<'_> {
    /// The first thing that rules the executor out. What holds for any program comes first.
    pub(super) fn obstacle(&self, it: &Executor) -> Option<Obstacle> {
        let (needs, fitness) = (self.needs, it.fitness());
        // A standby that cannot run the program still keeps a copy of it.
        let is_refused = || self.program.is_some_and(|program| program.is_refused_by(it.boot));
        let is_standby_duty = matches!(self.duty, Duty::StandBy { .. });
        let stands_by = || self.program.is_some_and(|of| of.record.standbys.contains(&it.boot));
        let is_replacing = matches!(self.duty, Duty::StandBy { replaces: Some(_) });
        let has_failed =
            || self.program.is_some_and(|of| of.has_failed_as_standby(it.boot, self.now));
        // No saving is worth a move that another policy would undo.
        let is_too_dear = |most| {
            it.price() > most || it.history.is_recent(self.now) || !it.lacked_anchors.is_empty()
        };
        Some(match () {
            () if self.owner.is_some_and(|owner| owner.boot == it.boot) => Obstacle::IsOwner,
            () if is_standby_duty && stands_by() => Obstacle::IsStandby,
            () if is_replacing && has_failed() => Obstacle::Tried,
            () if fitness > needs.fitness => match fitness {
                Fitness::Overloaded if it.is_short_of(Shortage::Journal) => Obstacle::SlowJournal,
                _ => Obstacle::Unfit(fitness),
            },
            () if needs.spare_cpu && !it.history.has_cpu_to_spare() => Obstacle::NoCpu,
            () if needs.price_max.is_some_and(is_too_dear) => Obstacle::TooDear,
            () if self.program.is_none() && it.vitals.is_short_of_disk => Obstacle::NoDisk,
            () if needs.cache && !it.vitals.has_cache => Obstacle::NoCache,
            () if self.lacks_anchor(it) => Obstacle::LacksAnchor,
            () if !needs.may_wait && self.is_busy(it) => Obstacle::Busy,
            () if needs.is_paced && !it.starts.has_room(self.now) => Obstacle::Busy,
            () if needs.room.is_some_and(|room| !room.is_on(it)) => Obstacle::NoRoom,
            () if self.lacks_memory_to_restore(it) => Obstacle::NoRoom,
            () if !is_standby_duty && is_refused() => Obstacle::Refused,
            () if needs.not.contains(&it.boot) => Obstacle::Tried,
            () => return None,
        })
    }

    fn lacks_memory_to_restore(&self, it: &Executor) -> bool {
        self.to_restore_on(it).is_some() && !it.has_memory_to_restore(self.bytes)
    }

    /// This rules nobody out. It is better to wait for a fit executor than to go to an unfit one.
    pub(super) fn lacks_time_to_restore(&self, it: &Executor) -> bool {
        let needs_turn = |of: &Program| {
            !(of.is_at_hand_on(it.boot, self.now)
                || it.waits_for_store_with_files() && of.has_files_on(it.boot))
        };
        self.to_restore_on(it).is_some_and(needs_turn) && !it.has_time_to_restore(self.now)
    }

    /// The program, if the wish is for a restore that the executor has not begun already.
    fn to_restore_on(&self, it: &Executor) -> Option<&Program> {
        let has_begun = |of: &Program| of.replica.as_ref().is_some_and(|its| its.host == it.boot);
        self.program.filter(|of| self.needs.is_restore && !has_begun(of))
    }

    fn lacks_anchor(&self, it: &Executor) -> bool {
        let lacks_another = |owner: &Executor| {
            self.needs.owners_anchors && !it.lacked_anchors.is_subset(&owner.lacked_anchors)
        };
        let lacks = |anchor| !it.reaches(anchor) || self.owner.is_some_and(lacks_another);
        self.needs.anchor.is_some_and(lacks)
    }
}
