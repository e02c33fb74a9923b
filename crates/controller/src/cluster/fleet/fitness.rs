//! How fit an executor is for new duties, on one scale.

use std::time::Duration;

use super::{Departure, Executor, is_log_moving};

/// Programs that build their heaps keep an executor busy for minutes. A command waits longer than this.
const LAG_PASSES_WITHIN: Duration = Duration::from_mins(4);
/// By then new programs have been measured, and captures have left memory.
const FULLNESS_PASSES_WITHIN: Duration = Duration::from_secs(15);

/// Best first. An executor has the worst that applies, and a wish names the worst that will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fitness {
    Good,
    Overloaded,
    /// It gets only programs that cannot go on where they are, and have nowhere better to go.
    Cordoned,
    /// It can read no log, but that may pass, or be so for all.
    LacksMetadata,
    /// It has long lacked an anchor or a store that others have, or its disk hangs.
    CutOff,
    /// It is to be emptied, but cannot be until another executor is eligible for its programs.
    Draining,
    /// It has been, or is about to be, declared safe to kill. Nothing goes to this or any worse.
    Drained,
    Joining,
    WaitsForJournal,
    Stuck,
    Silent,
}

impl Executor {
    pub fn fitness(&self) -> Fitness {
        match () {
            () if !self.presence.is_responsive() => Fitness::Silent,
            () if self.is_stuck() => Fitness::Stuck,
            () if !is_log_moving(&self.vitals) => Fitness::WaitsForJournal,
            () if !self.is_saved => Fitness::Joining,
            () if self.departure == Departure::Dismissed => Fitness::Drained,
            () if self.is_drained && self.is_empty() => Fitness::Drained,
            () if self.is_retiring() => Fitness::Draining,
            () if self.is_cut_off => Fitness::CutOff,
            () if self.vitals.metadata_down => Fitness::LacksMetadata,
            () if self.is_cordoned => Fitness::Cordoned,
            () if self.is_overloaded() => Fitness::Overloaded,
            () => Fitness::Good,
        }
    }

    /// Call it in every tick.
    pub fn note_fitness(&mut self, now: Duration) {
        if self.fitness() == Fitness::Good {
            self.good_at = now;
        }
        if !self.is_short_of_memory() {
            self.had_room_at = now;
        }
    }

    /// Whether all that keeps new programs away from it tends to pass by itself, and has not lasted.
    pub fn may_soon_be_good(&self, now: Duration) -> bool {
        let is_barred = self.is_cordoned || self.is_retiring() || self.eviction.is_some();
        !(is_barred || self.is_cut_off || self.vitals.is_short_of_disk)
            && now < self.good_at + LAG_PASSES_WITHIN
            && now < self.had_room_at + FULLNESS_PASSES_WITHIN
    }

    /// Whether it is in working order, and is not being emptied.
    pub fn is_eligible(&self) -> bool {
        self.fitness() <= Fitness::CutOff
    }

    pub fn may_stand_by(&self) -> bool {
        self.fitness() <= Fitness::LacksMetadata
    }
}
