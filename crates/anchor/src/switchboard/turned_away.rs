//! Which programs turn users away because they have no room for another connection.
//!
//! The host refuses such a user before the guest hears of it, so this holds for every language. So does the
//! anchor's own limit.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::control::LIST_ITEMS_MAX;
use driftwood_protocol::stream::Failure;
use driftwood_protocol::timeouts::INQUIRY_PERIOD;
use driftwood_protocol::{Frame, ProgramId, Serial};

/// Its connections may be at other anchors, so we may never see it make room.
const REPORTED_FOR: Duration = Duration::from_secs(60);
/// A program that stays full frees a connection now and then, and must not come and go in `status`.
const REPORTED_AFTER_ROOM_FOR: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, Default)]
pub struct TurnedAway(BTreeMap<ProgramId, Refusal>);

/// A program's last.
#[derive(Clone, Debug)]
struct Refusal {
    /// The number of the last user who had come by then.
    last_user: u64,
    /// For how much longer it is reported.
    left: Duration,
}

impl TurnedAway {
    /// The anchor itself has had no room for one more than the `last_user`.
    pub fn handle_refusal(&mut self, program: ProgramId, last_user: u64) {
        if self.0.len() < LIST_ITEMS_MAX || self.0.contains_key(&program) {
            self.0.insert(program, Refusal { last_user, left: REPORTED_FOR });
        }
    }

    /// Takes each frame that a program sends on a stream.
    pub fn handle_frame(&mut self, program: ProgramId, serial: Serial, frame: &Frame) {
        if let (Serial::Ingress(user), Frame::Reset(Failure::Unreachable)) = (serial, frame) {
            return self.handle_refusal(program, user);
        }
        let Some(refusal) = self.0.get_mut(&program) else { return };
        // It has let go of a connection, or has taken a later user.
        let has_room = matches!(frame, Frame::Release | Frame::Reset(_))
            || matches!(serial, Serial::Ingress(user) if user > refusal.last_user);
        if has_room {
            refusal.left = refusal.left.min(REPORTED_AFTER_ROOM_FOR);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The programs to report. Call it once in each inquiry period.
    pub fn poll_report(&mut self) -> Vec<ProgramId> {
        self.0.retain(|_, it| !it.left.is_zero());
        self.0.values_mut().for_each(|it| it.left = it.left.saturating_sub(INQUIRY_PERIOD));
        self.0.keys().copied().collect()
    }
}
