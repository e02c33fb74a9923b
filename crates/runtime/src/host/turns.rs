//! What the journal has said of a program's turns. The guest can see none of it.

use driftwood_protocol::rewind::Carried;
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
    /// The turn has had a second input. Later ones are not marked.
    Join,
    /// A strict guest is about to be woken, by a chunk in which it makes no call.
    Wake,
    /// What else the old code knew of its turns.
    Count { used: u64, last_of_timer: u64 },
    /// And how many effects there had been.
    Effects(u64),
    /// A timer from before the turn may have made an effect within it.
    Timer,
}

#[derive(Default)]
pub(crate) struct Turns {
    pub last: Option<Turn>,
    /// How many host calls the guest had finished when it last waited outside a turn. Journals of
    /// levels 1 to 3 do not say.
    pub rested_at: Option<u64>,
    /// No number up to this one is free, since a rewind has left those turns behind.
    pub used: u64,
    /// The number of the last turn in which a timer has acted, or 0.
    pub last_of_timer: u64,
    /// How many effects the program has made under its earlier uids, also in turns that were left behind.
    pub earlier_effects: u64,
    /// Whether the last turn has had more than one input.
    pub is_joined: bool,
    pub is_waking: bool,
    /// Whether `driftwood cp` has put anything in place since the guest was last at rest.
    pub has_copy_since_rest: bool,
    /// How many chunks have followed the last one that ended with the guest at rest.
    pub chunks_since_rest: u64,
    /// How many have followed the rest before the last turn. Nothing, if that was another program's or code's.
    pub chunks_since_turn: Option<u64>,
}

impl Turns {
    pub fn under_way(&self) -> Option<&Turn> {
        self.last.as_ref().filter(|turn| turn.is_under_way())
    }

    pub fn next_number(&self) -> TurnNumber {
        TurnNumber(self.last.map_or(0, |turn| turn.number.0).max(self.used).saturating_add(1))
    }

    /// A chunk has ended after so many `calls`, live or in a replay.
    pub fn handle_chunk_end(&mut self, calls: u64, has_exited: bool) {
        let is_stirring = self.under_way().is_some() || self.is_waking || has_exited;
        self.chunks_since_rest = match self.rested_at {
            Some(rested_at) if rested_at != calls || is_stirring => {
                self.chunks_since_rest.saturating_add(1)
            }
            _ => 0,
        };
        self.has_copy_since_rest &= self.chunks_since_rest > 0;
        self.chunks_since_turn.iter_mut().for_each(|it| *it = it.saturating_add(1));
    }

    /// The chunks so far are another program's or another code's.
    pub(super) fn inherit(&mut self) {
        (self.chunks_since_rest, self.chunks_since_turn) = (0, None);
    }

    pub(super) fn handle_rewind(&mut self, carried: &Carried) {
        self.used = carried.last_turn;
        self.last_of_timer = self.last_of_timer.max(carried.last_timers_turn);
        self.earlier_effects = self.earlier_effects.max(carried.effects);
    }

    pub(super) fn apply(&mut self, mark: Mark) {
        match mark {
            Mark::Turn(turn) => {
                (self.last, self.is_joined) = (Some(turn), false);
                self.chunks_since_turn = Some(self.chunks_since_rest);
                if turn.cause == Cause::Timer {
                    self.last_of_timer = turn.number.0;
                }
            }
            Mark::Finish { calls, took_ms } => {
                self.last.iter_mut().for_each(|turn| turn.took_ms = Some(took_ms));
                (self.rested_at, self.is_waking) = (Some(calls), false);
            }
            Mark::Rest { calls } => (self.rested_at, self.is_waking) = (Some(calls), false),
            Mark::Join => self.is_joined = true,
            Mark::Wake => self.is_waking = true,
            Mark::Effects(count) => self.earlier_effects = count,
            Mark::Timer => self.last_of_timer = self.last.map_or(0, |turn| turn.number.0),
            Mark::Count { used, last_of_timer } => {
                (self.used, self.last_of_timer, self.chunks_since_turn) =
                    (used, last_of_timer, None);
            }
        }
    }
}

convert!(struct Turns as stored::Turns {
    last, rested_at, used, last_of_timer, is_joined, is_waking, chunks_since_rest, chunks_since_turn,
} without { earlier_effects, has_copy_since_rest });
convert!(struct Turn as stored::Turn { number, cause, at_ms, calls, took_ms });
convert!(struct TurnNumber(u64));
convert!(enum Cause as stored::Cause { Request, Message, Parent, Alarm, Timer, Stream, Start });
