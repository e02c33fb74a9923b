//! The programs that were not between turns when they were asked, and when to ask each again.
//!
//! An order that stood for as long as a program awaits an approval would keep it awake for days, with a second
//! worker. So its executor says when its next turn ends. A timer may end the wait with no turn, and that report may
//! be lost, so it is also asked after pauses that double.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::{Epoch, ProgramId};

/// How long an order waits for a program of which nothing says that a turn has just ended.
pub const BRIEF_WAIT: Duration = Duration::from_secs(1);
/// After a turn the next may have begun, so the order outlasts ever longer ones.
const WAIT_MAX: Duration = Duration::from_secs(64);
const FIRST_PAUSE: Duration = Duration::from_secs(4);
const PAUSE_MAX: Duration = Duration::from_hours(6);

#[derive(Default)]
pub struct Waiting {
    programs: BTreeMap<ProgramId, Wait>,
    /// Those that are not being asked.
    due: BTreeSet<(Duration, ProgramId)>,
}

struct Wait {
    why: String,
    /// Only this incarnation would report the end of a turn.
    epoch: Epoch,
    ask_at: Duration,
    has_had_turn: bool,
    /// How often it has been asked after a turn, and how often after a pause.
    tries: [u32; 2],
}

impl Waiting {
    pub fn len(&self) -> usize {
        self.programs.len()
    }

    pub fn contains(&self, id: ProgramId) -> bool {
        self.programs.contains_key(&id)
    }

    pub fn reasons_from(&self, first: ProgramId) -> impl Iterator<Item = (ProgramId, &str)> {
        self.programs.range(first..).map(|(id, it)| (*id, &*it.why))
    }

    pub fn add(&mut self, id: ProgramId, epoch: Epoch, why: String, now: Duration) {
        let tries = self.remove(id).map_or([0; 2], |it| it.tries);
        let ask_at = now + doubled(FIRST_PAUSE, tries[1]).min(PAUSE_MAX);
        self.programs.insert(id, Wait { why, epoch, ask_at, has_had_turn: false, tries });
        self.due.insert((ask_at, id));
    }

    pub fn forget(&mut self, id: ProgramId) {
        self.remove(id);
    }

    pub fn handle_turn_ended(&mut self, id: ProgramId, now: Duration) {
        if let Some(wait) = self.programs.get_mut(&id)
            && self.due.remove(&(wait.ask_at, id))
        {
            (wait.ask_at, wait.has_had_turn) = (wait.ask_at.min(now), true);
            self.due.insert((wait.ask_at, id));
        }
    }

    /// It runs in this incarnation.
    pub fn handle_running(&mut self, id: ProgramId, epoch: Epoch, now: Duration) {
        if self.programs.get(&id).is_some_and(|it| it.epoch != epoch) {
            self.handle_turn_ended(id, now);
        }
    }

    /// Those that may be asked again, longest due first.
    pub fn due(&self, now: Duration) -> impl Iterator<Item = ProgramId> {
        self.due.iter().take_while(move |it| it.0 <= now).map(|it| it.1)
    }

    /// It is being asked, and still counts as waiting. Returns how long the order should wait.
    pub fn handle_asked(&mut self, id: ProgramId) -> Duration {
        let Some(wait) = self.programs.get_mut(&id) else { return BRIEF_WAIT };
        self.due.remove(&(wait.ask_at, id));
        let tries = &mut wait.tries[usize::from(!wait.has_had_turn)];
        *tries = tries.saturating_add(1);
        if wait.has_had_turn { doubled(BRIEF_WAIT, *tries).min(WAIT_MAX) } else { BRIEF_WAIT }
    }

    fn remove(&mut self, id: ProgramId) -> Option<Wait> {
        self.programs.remove(&id).inspect(|it| _ = self.due.remove(&(it.ask_at, id)))
    }
}

fn doubled(time: Duration, count: u32) -> Duration {
    time * (1 << count.min(16))
}
