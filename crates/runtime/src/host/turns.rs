//! What the journal has said of a program's turns. The guest can see none of it.

use driftwood_protocol::turn::{Cause, Turn, TurnNumber};

use crate::format::{convert, stored};

/// A record about turns. The live [recorder](crate::recorder) decides on each, and a replay only
/// repeats it. So the rules may change, and no stored turn does.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Mark {
    /// This is the last turn now. It has just begun, or else it was the old code's last.
    Turn(Turn),
    /// It is finished, and the guest waits after so many host calls.
    Finish { calls: u64, took_ms: u64 },
    /// The guest waits after so many host calls, and what it last did was no turn.
    Rest { calls: u64 },
}

#[derive(Default)]
pub(crate) struct Turns {
    pub last: Option<Turn>,
    /// How many host calls the guest had finished when it last waited outside a turn. Journals of
    /// levels 1 to 3 do not say.
    pub rested_at: Option<u64>,
}

impl Turns {
    pub fn under_way(&self) -> Option<&Turn> {
        self.last.as_ref().filter(|turn| turn.is_under_way())
    }

    pub fn next_number(&self) -> TurnNumber {
        TurnNumber(self.last.map_or(1, |turn| turn.number.0.saturating_add(1)))
    }

    pub(super) fn apply(&mut self, mark: Mark) {
        match mark {
            Mark::Turn(turn) => self.last = Some(turn),
            Mark::Finish { calls, took_ms } => {
                self.last.iter_mut().for_each(|turn| turn.took_ms = Some(took_ms));
                self.rested_at = Some(calls);
            }
            Mark::Rest { calls } => self.rested_at = Some(calls),
        }
    }
}

convert!(struct Turns as stored::Turns { last, rested_at });
convert!(struct Turn as stored::Turn { number, cause, at_ms, calls, took_ms });
convert!(struct TurnNumber(u64));
convert!(enum Cause as stored::Cause { Request, Message, Parent, Alarm, Timer, Stream, Start });
