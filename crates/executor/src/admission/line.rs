//! The order in which one app's waiting turns begin.
//!
//! While the line moves, the oldest goes first. Once it does not, that would make every turn late. So the newest
//! goes first, and every tenth place is kept for the oldest, so that none waits for ever.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::ProgramId;

/// The line does not move once its oldest turn has waited this long.
const STANDING_AFTER: Duration = Duration::from_secs(1);
const OLDEST_ONE_IN: u32 = 10;

/// Since when a program has waited.
pub type Ticket = (Duration, ProgramId);

#[derive(Default)]
pub struct Line {
    /// Requests that their anchors can no longer refuse. They were on their way when the line began.
    announced: BTreeSet<Ticket>,
    others: BTreeSet<Ticket>,
    served: u32,
}

impl Line {
    pub fn len(&self) -> usize {
        self.announced.len() + self.others.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn push(&mut self, ticket: Ticket, is_announced: bool) {
        if is_announced { &mut self.announced } else { &mut self.others }.insert(ticket);
    }

    pub fn remove(&mut self, ticket: &Ticket) {
        _ = self.announced.remove(ticket) || self.others.remove(ticket);
    }

    pub fn tickets(&self) -> impl Iterator<Item = &Ticket> {
        self.announced.iter().chain(&self.others)
    }

    /// Whose turn it is, among those that `may_go`.
    pub fn next(&self, now: Duration, may_go: impl Fn(ProgramId) -> bool) -> Option<Ticket> {
        let is_standing =
            self.others.first().is_some_and(|(since, _)| now >= *since + STANDING_AFTER);
        let (mut others, may_go) = (self.others.iter(), |it: &&Ticket| may_go(it.1));
        let takes_newest = is_standing && !(self.served + 1).is_multiple_of(OLDEST_ONE_IN);
        let other = || if takes_newest { others.rfind(may_go) } else { others.find(may_go) };
        self.announced.iter().find(may_go).or_else(other).copied()
    }

    pub fn handle_served(&mut self) {
        self.served = self.served.wrapping_add(1);
    }
}
