//! What becomes of a program's [`Hold`] as other things happen to it. Nothing here frees one that has come from a backup.

use driftwood_protocol::permit::Hold;

use super::ProgramRecord;

impl ProgramRecord {
    /// Whether it acts on the world only once somebody has released it.
    pub fn awaits_release(&self) -> bool {
        match self.hold {
            Hold::HandingBack { stays_held } => stays_held || self.is_from_backup,
            _ => self.hold.is_held(),
        }
    }

    /// Level 4 said these two things in other ways.
    pub fn migrate_hold(&mut self) {
        self.is_from_backup |= self.was_held || self.hold == Hold::Restored;
        let resumes = self.rewound.as_mut().is_some_and(|it| std::mem::take(&mut it.resumes));
        if resumes && self.hold == Hold::Paused {
            self.hold = Hold::HandingBack { stays_held: false };
        }
    }

    /// It has been taken from a backup into another cluster.
    pub fn hold_restored(&mut self) {
        self.migrate_hold();
        self.was_held |=
            matches!(self.hold, Hold::Held | Hold::Paused | Hold::HandingBack { stays_held: true });
        self.is_from_backup = true;
        if !self.hold.is_paused() {
            self.hold = Hold::Restored;
        }
    }

    /// It has got new code, for which no clock need stand still.
    pub fn end_pause(&mut self) {
        if self.hold.is_paused() {
            self.hold = match self.awaits_release() {
                _ if self.is_from_backup => Hold::Restored,
                true => Hold::Held,
                false => Hold::default(),
            };
        }
    }

    /// The one that it has if it runs again, and not only to give its state.
    pub fn hold_to_run(&self) -> Hold {
        match self.hold {
            Hold::HandingBack { .. } if self.awaits_release() => Hold::Paused,
            Hold::HandingBack { .. } => Hold::Resumed { refused: Vec::new() },
            _ => self.hold.clone(),
        }
    }
}
