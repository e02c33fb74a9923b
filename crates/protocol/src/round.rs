//! How an executor shows an anchor that its log was not sealed at some moment, with no clock.
//!
//! The anchor counts rounds, and names the present one in each `Pong`. The executor echoes a round once an
//! entry has become durable that it appended after hearing of it. A sealed log takes no entry, so an
//! executor that was sealed before a round began can never echo it.

use serde::{Deserialize, Serialize};

use crate::Position;

/// How many [`INQUIRY_PERIOD`](crate::timeouts::INQUIRY_PERIOD)s an anchor's process has counted.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Round(pub u64);

/// The executor's side, for one link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Echo {
    proven: Round,
    /// A later round, and the first entry that was appended after it.
    pending: Option<(Round, Position)>,
}

impl Echo {
    /// The anchor has named `round`, and the log's next entry will be at `next`.
    pub fn handle_round(&mut self, round: Round, next: Position) {
        self.pending.get_or_insert((round, next));
    }

    /// The round to echo, now that every entry before `durable` is durable.
    pub fn poll(&mut self, durable: Position) -> Round {
        if let Some((round, _)) = self.pending.take_if(|(_, entry)| *entry < durable) {
            self.proven = round;
        }
        self.proven
    }
}
