//! Long sleepers that need an executor: first those whose peers wait, and then those whose timers or alarms are due.
//!
//! Nothing here is saved. Anchors ask again, and timers are in the records.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use driftwood_protocol::timeouts::INQUIRY_PERIOD;
use driftwood_protocol::{Boot, ProgramId};

use crate::cluster::fleet::{Activity, Fitness, Fleet, Program, SHED_PERCENT};
use crate::cluster::placer::{Duty, Needs, Room, Wish};

#[derive(Default)]
pub struct Wakes {
    /// Those that were asked for and since when, oldest first. Each is here once.
    queue: VecDeque<(Duration, ProgramId)>,
    queued: BTreeSet<ProgramId>,
    /// Sleepers that were asked for while they had an owner, which may just have put them away. They
    /// are kept for one or two inquiry periods.
    lately: [BTreeSet<ProgramId>; 2],
    period_ends_at: Duration,
}

impl Wakes {
    /// Somebody waits for the program.
    pub fn handle_demand(&mut self, program: &Program, now: Duration) {
        let id = program.id();
        if program.long_sleep().is_some() {
            self.queue.extend(self.queued.insert(id).then_some((now, id)));
        } else if matches!(program.activity, Activity::Sleeping | Activity::Unknown) {
            self.lately[1].insert(id);
        }
    }

    /// It runs, so whoever asked for it has been heard, or will ask again.
    pub fn handle_running(&mut self, id: ProgramId) {
        self.lately.iter_mut().for_each(|period| _ = period.remove(&id));
    }

    /// Whether a peer waits for this long sleeper.
    pub fn is_queued(&self, id: ProgramId) -> bool {
        self.queued.contains(&id)
    }

    pub fn was_asked_for(&self, id: ProgramId) -> bool {
        self.lately.iter().any(|period| period.contains(&id))
    }

    pub fn handle_tick(&mut self, now: Duration) {
        if now >= self.period_ends_at {
            self.period_ends_at = now + INQUIRY_PERIOD;
            self.lately = [std::mem::take(&mut self.lately[1]), BTreeSet::new()];
        }
    }

    /// The next to wake, and how long it has waited. `clock` is long sleepers'.
    pub fn next<'a>(
        &self,
        fleet: &'a Fleet,
        now: Duration,
        clock: Duration,
    ) -> Option<(&'a Program, Duration)> {
        let asked = self.queue.iter().map(|&(since, id)| (id, now.saturating_sub(since)));
        let due = fleet.timers().map_while(|&(at, id)| Some((id, clock.checked_sub(at)?)));
        let date = Duration::from_millis(fleet.wall.date_ms(now));
        let alarms = fleet.alarms().map_while(|&(at, id)| Some((id, date.checked_sub(at)?)));
        asked
            .chain(due)
            .chain(alarms)
            .find_map(|(id, waited)| Some((fleet.long_sleeper(id)?, waited)))
    }

    /// Drops from the front of the queue those that have been woken or stopped.
    pub fn forget_woken(&mut self, fleet: &Fleet) {
        while let Some((_, id)) = self.queue.pop_front_if(|it| fleet.long_sleeper(it.1).is_none()) {
            self.queued.remove(&id);
        }
    }
}

/// A start needs an executor that is neither full nor overloaded, so wakes go on after starts are refused.
pub fn wish(program: &Program, only: Option<Boot>) -> Wish {
    let room = Some(Room::measured(SHED_PERCENT));
    Wish::new(program, Duty::Wake, Needs { only, room, ..Needs::at_worst(Fitness::CutOff) })
}

/// What a wake asks for, best first: room for the program beside all that is on its way there, then any room
/// beside that, and then any room that is really left. A guest may
/// load little of its memory, so no estimate keeps its user waiting.
pub fn wishes(program: &Program, only: Option<Boot>) -> impl Iterator<Item = Wish> {
    let reserving = [program.stored_bytes(), 0].map(|bytes| {
        let mut wish = wish(program, only);
        wish.needs.room = Some(Room::new(bytes, SHED_PERCENT));
        wish
    });
    reserving.into_iter().chain([wish(program, only)])
}
