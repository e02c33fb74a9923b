//! Which programs turn users away because they have no room for another connection.
//!
//! The host refuses such a user before the guest hears of it, so this holds for every language. So does the
//! anchor's own limit.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::LIST_ITEMS_MAX;
use driftwood_protocol::timeouts::INQUIRY_PERIOD;

/// Its connections may be at other anchors, so we may never see it make room.
const REPORTED_FOR: Duration = Duration::from_secs(60);
/// A program that stays full frees a connection now and then, and must not come and go in `status`.
const REPORTED_AFTER_ROOM_FOR: Duration = Duration::from_secs(3);

/// For how much longer each is reported.
#[derive(Debug, Default)]
pub struct TurnedAway(BTreeMap<ProgramId, Duration>);

impl TurnedAway {
    pub fn handle_refusal(&mut self, program: ProgramId) {
        if self.0.len() < LIST_ITEMS_MAX || self.0.contains_key(&program) {
            self.0.insert(program, REPORTED_FOR);
        }
    }

    /// The program has let go of one of its connections.
    pub fn handle_room(&mut self, program: ProgramId) {
        if let Some(left) = self.0.get_mut(&program) {
            *left = REPORTED_AFTER_ROOM_FOR.min(*left);
        }
    }

    /// The programs to report. Call it once in each inquiry period.
    pub fn poll_report(&mut self) -> Vec<ProgramId> {
        self.0.retain(|_, left| !left.is_zero());
        self.0.values_mut().for_each(|left| *left = left.saturating_sub(INQUIRY_PERIOD));
        self.0.keys().copied().collect()
    }
}
