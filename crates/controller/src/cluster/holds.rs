//! Releases programs whose effects are [held](Hold).
//!
//! A hold is part of a program's record, so any program can have one, and it outlasts every
//! incarnation. Its executor is told what has been saved.

use driftwood_protocol::permit::{Hold, REFUSALS_MAX};

use super::Cluster;
use super::goals::Goal;
use crate::records::Key;
use crate::view::RefusalKind::{Conflict, Invalid};
use crate::view::{Refusal, Release};

const KEY_BYTES_MAX: usize = 128;

impl Cluster {
    pub(super) fn release_hold(&mut self, name: &str, release: Release) -> Result<Goal, Refusal> {
        let id = self.program_named(name)?;
        let record = &self.surviving(id)?.record;
        if let Some(hold) =
            released(&record.hold, name, release)?.filter(|_| record.awaits_release())
        {
            self.fleet.change(id, |program| {
                let record = &mut program.record;
                (record.hold, record.is_from_backup, record.was_held) = (hold, false, false);
            });
            self.sort_in_roll(id);
            self.unsaved.urgently(Key::Program(id));
            self.record_event(name.to_owned(), "was released");
        }
        Ok(Goal::Saved(Key::Program(id)))
    }
}

/// What becomes of `hold`, unless this release has nothing left to do.
fn released(hold: &Hold, name: &str, Release { refuse }: Release) -> Result<Option<Hold>, Refusal> {
    if refuse.len() > REFUSALS_MAX || refuse.iter().any(|key| key.len() > KEY_BYTES_MAX) {
        return Err(Invalid.because(format!(
            "a release may refuse {REFUSALS_MAX} keys, of up to {KEY_BYTES_MAX} bytes each"
        )));
    }
    // The calls that wait go with its code, and are never sent.
    if hold.is_handing_back() {
        return Ok(Some(Hold::HandingBack { stays_held: false }));
    }
    if *hold == Hold::Paused {
        return Ok(Some(Hold::Resumed { refused: refuse }));
    }
    let Some(refused) = hold.refused() else {
        return Ok(Some(Hold::Released { refused: refuse }));
    };
    match refuse.iter().find(|key| !refused.contains(key)) {
        Some(key) => {
            Err(Conflict.because(format!("`{name}` is not held, so {key:?} may have been sent")))
        }
        None => Ok(None),
    }
}
