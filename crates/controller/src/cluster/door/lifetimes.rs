//! Removes the programs whose app's `[lifetime]` has run out.
//!
//! Removal needs fresh proof of disuse. An idle program is removed only as a long sleeper, which no peer reaches
//! but through the leader, and only once every living anchor has been heard since its time ran out.
//! Time is the cluster's clock, which may run late and never runs early.

use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Order, Outcome, millis};
use driftwood_protocol::long_sleep::Disuse;
use driftwood_protocol::timeouts::INQUIRIES_SPAN;
use driftwood_protocol::{Boot, ProgramId};

use crate::cluster::Cluster;
use crate::cluster::fleet::Unused;
use crate::records::Key;

const REMOVED_PER_TICK: usize = 64;

/// From the first to the last tick of the leader's latest stretch without a [break](crate::records::Breaks).
#[derive(Default)]
pub struct Stretch(Option<Range<Duration>>);

impl Stretch {
    /// Returns the length of the break that this ends.
    fn handle_work(&mut self, now: Duration) -> Option<Duration> {
        let gap = self.0.as_ref().map(|it| now.saturating_sub(it.end));
        self.0 = Some(now - self.length(now)..now);
        gap.filter(|it| *it > INQUIRIES_SPAN)
    }

    fn length(&self, now: Duration) -> Duration {
        let unbroken = self.0.as_ref().filter(|it| now <= it.end + INQUIRIES_SPAN);
        unbroken.map_or(Duration::ZERO, |it| now.saturating_sub(it.start))
    }
}

impl Cluster {
    pub(in crate::cluster) fn handle_disuse(
        &mut self,
        owner: Boot,
        id: Incarnation,
        disuse: Disuse,
    ) {
        if self.fleet.is_current(owner, id) {
            self.fleet.change(id.program, |program| program.disuse = disuse);
        }
    }

    /// Call it as an incarnation ends. One that has said nothing of its disuse counts as used until now.
    pub(in crate::cluster) fn settle_idle_time(&mut self, id: ProgramId) {
        let clock = self.settings.clock(self.now);
        // An executor also counts the time without a leader.
        let idle_ms_max = millis(self.door.stretch.length(self.now).min(clock));
        self.fleet.change(id, |program| {
            let Disuse { idle_ms, is_throughout } = std::mem::take(&mut program.disuse);
            let own = (idle_ms > 0).then(|| millis(clock) - idle_ms.min(idle_ms_max));
            let since_ms = &mut program.record.unused_since_ms;
            *since_ms = since_ms.filter(|_| is_throughout).or(own);
        });
    }

    /// Must follow a program's `Assign`. Its new owner then offers it in time, however often it is moved.
    pub(in crate::cluster) fn pass_on_idle_time(&mut self, id: ProgramId, owner: Boot) {
        let Some(program) = self.fleet.program(id) else { return };
        if let Some(since_ms) = program.record.unused_since_ms {
            let idle_ms = millis(self.settings.clock(self.now)).saturating_sub(since_ms);
            self.order(owner, Order::WasIdle(program.incarnation(), idle_ms));
        }
    }

    /// Somebody wants the program. That is a use even if they give up before it has an executor.
    pub(in crate::cluster) fn note_use(&mut self, id: ProgramId) {
        let record = self.fleet.program(id).map(|it| &it.record);
        if record.is_some_and(|it| it.outcome.is_none() && it.unused_since_ms.is_some())
            && !self.policies.wakes.is_queued(id)
        {
            let clock_ms = millis(self.settings.clock(self.now));
            self.fleet.change(id, |program| {
                program.record.unused_since_ms = program.record.long_sleep.map(|_| clock_ms);
            });
            self.unsaved.urgently(Key::Program(id));
        }
    }

    pub(super) fn remove_expired(&mut self) {
        let clock = self.settings.clock(self.now);
        if let Some(length) = self.door.stretch.handle_work(self.now) {
            self.settings.handle_break(length, self.now, &mut self.unsaved);
        }
        let breaks = self.settings.record().breaks;
        let known_until = self.anchors.lag(self.now).map(|lag| clock.saturating_sub(lag));
        let (mut expired, mut is_any_counting) = (Vec::new(), false);
        for (name, app) in self.apps.deployed() {
            let lifetime = app.manifest.lifetime;
            for (how, for_ms, until) in [
                (Unused::Idle, lifetime.idle_ms, known_until.unwrap_or_default()),
                (Unused::Ended, lifetime.ended_ms, clock),
            ] {
                let Some(for_ms) = for_ms else { continue };
                let mut unused = self.fleet.unused(name, how).peekable();
                is_any_counting |= unused.peek().is_some();
                let due = unused
                    .take_while(|(since, _)| breaks.worked_ms(*since, millis(until)) >= for_ms);
                expired.extend(due.take(REMOVED_PER_TICK - expired.len()).map(|(_, id)| (id, how)));
            }
        }
        if is_any_counting {
            self.settings.save_clock(self.now, &mut self.unsaved);
        }
        for (id, how) in expired {
            match how {
                Unused::Idle if self.policies.wakes.is_queued(id) => continue,
                // In one commit with the removal, or a new leader could find the name taken for good.
                Unused::Idle => self.end_program(id, Outcome::Stopped),
                Unused::Ended => {}
            }
            self.delete_program(id);
        }
    }
}
