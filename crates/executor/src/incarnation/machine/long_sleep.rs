//! An incarnation's part in making a [long sleeper](driftwood_protocol::long_sleep) of its program.
//!
//! Until the last step it is an ordinary sleeper, which any peer wakes. That step is a release, so a peer
//! that comes later waits at its anchor for the next incarnation.

use std::time::Duration;

use driftwood_protocol::control::millis;
use driftwood_protocol::holding::Moment;
use driftwood_protocol::long_sleep::{Resting, STEP_HOLDS_FOR};
use driftwood_protocol::stop_point::StopPoint;
use driftwood_protocol::{Checkpoint, Layer, Offset};

use super::{Incarnation, State};
use crate::incarnation::action::{Action, End};
use crate::incarnation::asleep::{Asleep, Departure};
use crate::mail::News;

impl Incarnation {
    /// Call it as the program falls asleep.
    pub(super) fn tell_if_idle(&mut self) {
        if let Some(asleep) = self.idle() {
            self.tell(News::Idle(self.id, self.wake_at(asleep)));
        }
    }

    pub(super) fn handle_offer(&mut self, now: Duration) {
        if self.idle().is_some_and(|asleep| asleep.departure != Departure::ReadingBack) {
            self.set_departure(Departure::Offered);
            self.keeping(|it, _| it.store_draft(now));
            self.tell_if_storable();
        }
    }

    /// Call it whenever it has stored a checkpoint.
    pub(super) fn tell_if_storable(&mut self) {
        if self.storable().is_some_and(|(asleep, _)| asleep.departure != Departure::Staying) {
            StopPoint::Storable.reach("");
            self.tell(News::Storable(self.id));
        }
    }

    /// It is the leader's `checkpoint` that is read, since only that one will be kept.
    pub(super) fn handle_put_away(
        &mut self,
        now: Duration,
        Checkpoint { layers, chunks }: Checkpoint,
    ) {
        let Some((asleep, tip)) = self.storable() else { return };
        let Some(&top) = layers.last().filter(|top| top.moment() == tip) else { return };
        match asleep.departure {
            Departure::Staying | Departure::ReadingBack => {}
            // Anchors forget a long sleeper, and with it what they have seen.
            _ if asleep.unanswered().next().is_some() => {}
            // They would fetch it back at once.
            _ if self.entry.has_waiting_requests() => {}
            Departure::ReadBackAt(at, read) if read == top && now < at + STEP_HOLDS_FOR => {
                let nanos = |time: Duration| u64::try_from(time.as_nanos()).unwrap_or(u64::MAX);
                let resting = Resting {
                    chunks,
                    uptime_ns: nanos(asleep.shift.apply(now)),
                    timer_ns: asleep.sleeper.timer().map(nanos),
                    alarm_ms: asleep.sleeper.alarm().map(millis),
                    console_end: asleep.sleeper.console(Offset(u64::MAX)).from,
                };
                self.begin_end(now, End::PutAway(resting));
            }
            Departure::Offered | Departure::ReadBackAt(..) => {
                self.set_departure(Departure::ReadingBack);
                self.actions.push_back(Action::ReadBack(top, layers));
            }
        }
    }

    pub(super) fn handle_read_back(&mut self, now: Duration, top: Layer, is_sound: bool) {
        if self.storable().is_some_and(|(it, ours)| {
            (it.departure, ours) == (Departure::ReadingBack, top.moment())
        }) {
            self.set_departure(if is_sound {
                Departure::ReadBackAt(now, top)
            } else {
                Departure::Staying
            });
            self.tell_if_storable();
        }
    }

    fn set_departure(&mut self, departure: Departure) {
        if let State::Asleep(asleep) = &mut self.state {
            asleep.departure = departure;
        }
    }

    /// The program, if it sleeps with no stream.
    fn idle(&self) -> Option<&Asleep> {
        let State::Asleep(asleep) = &self.state else { return None };
        (!asleep.sleeper.has_streams()).then_some(asleep)
    }

    /// The same, and the capture that it sleeps on, if that has been stored.
    fn storable(&self) -> Option<(&Asleep, Moment)> {
        let stored = self.checkpointer.as_ref().filter(|it| it.draft().is_none())?;
        self.idle().filter(|_| stored.checkpoint().chunks == self.usage.chunks).zip(stored.tip())
    }
}
