//! An incarnation's part in making a [long sleeper](driftwood_protocol::long_sleep) of its program.
//!
//! Until the last step it is an ordinary sleeper, which any peer wakes. That step is a release, so a peer
//! that comes later waits at its anchor for the next incarnation.

use std::time::Duration;

use driftwood_protocol::Offset;
use driftwood_protocol::long_sleep::Resting;
use driftwood_protocol::stop_point::StopPoint;

use super::{Incarnation, State};
use crate::incarnation::action::End;
use crate::incarnation::asleep::Asleep;
use crate::mail::News;

impl Incarnation {
    /// Call it as the program falls asleep.
    pub(super) fn tell_if_idle(&mut self) {
        if let Some(asleep) = self.idle() {
            self.tell(News::Idle(self.id, asleep.deadline()));
        }
    }

    pub(super) fn handle_offer(&mut self) {
        if self.storable().is_some() {
            StopPoint::Storable.reach("");
            self.tell(News::Storable(self.id));
        }
    }

    /// The leader has had the checkpoint with so many `chunks` read back.
    pub(super) fn handle_put_away(&mut self, now: Duration, chunks: u64) {
        let Some(asleep) = self.storable().filter(|_| chunks == self.usage.chunks) else { return };
        let nanos = |time: Duration| u64::try_from(time.as_nanos()).unwrap_or(u64::MAX);
        let resting = Resting {
            chunks,
            uptime_ns: nanos(asleep.shift.apply(now)),
            timer_ns: asleep.sleeper.timer().map(nanos),
            console_end: asleep.sleeper.console(Offset(u64::MAX)).0,
        };
        self.begin_end(now, End::PutAway(resting));
    }

    /// The program, if it sleeps with no stream.
    fn idle(&self) -> Option<&Asleep> {
        let State::Asleep(asleep) = &self.state else { return None };
        (!asleep.sleeper.has_streams()).then_some(asleep)
    }

    /// The same, if its stored checkpoint holds all that it has done.
    fn storable(&self) -> Option<&Asleep> {
        let stored_chunks = self.checkpointer.as_ref()?.checkpoint().chunks;
        self.idle().filter(|_| stored_chunks == self.usage.chunks)
    }
}
