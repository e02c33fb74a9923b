//! Removes the programs whose app's `[lifetime]` has run out.
//!
//! Removal needs fresh proof of disuse. An idle program is removed only as a long sleeper, which no peer reaches
//! but through the leader, and only once every living anchor has been heard since its time ran out.
//! Time is the cluster's clock, which may run late and never runs early.

use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Order, Outcome, millis};
use driftwood_protocol::long_sleep::Disuse;
use driftwood_protocol::timeouts::INQUIRIES_SPAN;
use driftwood_protocol::{Boot, FormatLevel, ProgramId};

use crate::cluster::Cluster;
use crate::cluster::fleet::Unused;
use crate::records::Key;

const REMOVED_PER_TICK: usize = 64;

/// When this leader was paused or could save nothing. The cluster's clock runs on then, and users cannot get in.
#[derive(Default)]
pub struct Breaks {
    worked_at: Option<Duration>,
    /// When the last one ended, or else when this term began.
    ended_at: Duration,
    total: Duration,
}

impl Breaks {
    fn handle_work(&mut self, clock: Duration) {
        let gap = self.worked_at.replace(clock).map(|at| clock.saturating_sub(at));
        if gap.is_none_or(|it| it > INQUIRIES_SPAN) {
            (self.ended_at, self.total) = (clock, self.total + gap.unwrap_or_default());
        }
    }

    /// For how long it has worked without one.
    fn unbroken(&self, clock: Duration) -> Duration {
        let is_working = self.worked_at.is_some_and(|at| clock <= at + INQUIRIES_SPAN);
        if is_working { clock.saturating_sub(self.ended_at) } else { Duration::ZERO }
    }

    /// For how long it has worked since `since_ms`, at the least.
    fn worked_ms(&self, since_ms: u64, clock_ms: u64) -> u64 {
        let after_the_last = clock_ms.saturating_sub(since_ms.max(millis(self.ended_at)));
        after_the_last.max(clock_ms.saturating_sub(since_ms).saturating_sub(millis(self.total)))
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
        let idle_ms_max = millis(self.door.breaks.unbroken(clock));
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
        if let Some(since_ms) = program.record.unused_since_ms
            && self.settings.format() >= FormatLevel::V3
        {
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
        self.door.breaks.handle_work(clock);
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
                let due = unused.take_while(|(since, _)| {
                    self.door.breaks.worked_ms(*since, millis(until)) >= for_ms
                });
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
