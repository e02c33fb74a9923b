//! Puts sleepers [away](driftwood_protocol::long_sleep), and finds them an executor again.
//!
//! A wake only gives the program an owner, which takes it over as it would any sleeper. Whether the guest
//! then runs is the owner's decision, so a wake that comes too soon fires no timer.

use driftwood_protocol::control::{Incarnation, Order, millis};
use driftwood_protocol::holding::is_mostly_obsolete;
use driftwood_protocol::long_sleep::Resting;
use driftwood_protocol::stop_point::StopPoint;
use driftwood_protocol::timeouts::STALLED_AFTER;
use driftwood_protocol::{Boot, Offset, Position, ProgramId};

use super::fleet::{Activity, Program};
use super::placer::WhyNot;
use super::policies::{recovery, wakes};
use super::{Cluster, RequestId};
use crate::records::LongSleep;
use crate::view::Ending;

/// Putting away.
impl Cluster {
    pub(super) fn handle_storable(&mut self, owner: Boot, incarnation: Incarnation) {
        StopPoint::Storable.reach("");
        let id = incarnation.program;
        let is_ready = |it: &&Program| it.activity == Activity::Sleeping && it.is_left_alone();
        let Some(program) = self.fleet.program(id).filter(is_ready) else { return };
        let checkpoint = program.record.history.latest.checkpoint.clone();
        let could_be_woken = !self.unsaved.is_stuck(self.now)
            && !self.audit.is_damaged(id, &checkpoint)
            && !self.audit.lacks_module(&program.spec.module);
        if !could_be_woken || !self.fleet.is_current(owner, incarnation) {
            return;
        }
        // Its holders' files stay as they are from then on, so they first let go of a bulky fallback.
        let fallback = program
            .saved
            .iter()
            .flat_map(|it| &it.history.fallback)
            .flat_map(|it| &it.checkpoint.layers);
        let fallback_bytes = fallback.map(|layer| layer.bytes).fold(0, u64::saturating_add);
        if is_mostly_obsolete(fallback_bytes, &checkpoint.layers) {
            self.handle_drop_fallback(id);
        } else {
            self.order(owner, Order::PutAway(incarnation, checkpoint));
        }
    }

    /// The order may have been an earlier leader's. If the program is wanted by now, this is a release.
    pub(super) fn handle_put_away(
        &mut self,
        owner: Boot,
        id: ProgramId,
        at: Position,
        resting: Resting,
    ) {
        StopPoint::PutAway.reach("");
        let is_whole = |it: &Program| {
            let checkpoint = &it.record.history.latest.checkpoint;
            it.has_layers()
                && checkpoint.chunks == resting.chunks
                && !self.audit.is_damaged(id, checkpoint)
        };
        if !self.fleet.program(id).is_some_and(|it| is_whole(it) && it.is_left_alone()) {
            return self.handle_released(owner, id, at);
        }
        self.end_incarnation(id, Position(0)..at, Ending::PutAway);
        if self.policies.wakes.was_asked_for(id) {
            return self.reassign(id, None);
        }
        self.settings.save_clock(self.now, &mut self.unsaved);
        self.claim_sleep_clock();
        let clock_ms = millis(self.settings.clock(self.now)) + 1;
        let long_sleep = LongSleep::new(resting, self.sleep_clock(), self.now_ms());
        self.fleet.change(id, |program| {
            program.begin_long_sleep(long_sleep);
            program.note_idle_since(clock_ms);
        });
        if let Some(program) = self.fleet.program(id) {
            self.sleeper_copies.handle_put_away(program, owner, &self.fleet, self.now);
        }
        self.review_standbys(id);
        self.review_archive_soon(id);
    }

    /// Call it in each tick.
    pub(super) fn copy_long_sleepers(&mut self) {
        for (host, id) in self.sleeper_copies.poll_abandoned(&self.fleet, self.now) {
            if !self.has_duty(host, id) {
                self.order(host, Order::StandDown(id));
            }
        }
        let begun =
            self.sleeper_copies.poll_begun(&self.fleet, &self.audit, self.elected_at, self.now);
        for (host, id) in begun {
            self.tell_standby(id, host);
        }
    }
}

/// Waking.
impl Cluster {
    /// Peers wait for these programs at some anchor.
    pub(super) fn handle_demand(&mut self, programs: &[ProgramId]) {
        for &id in programs {
            self.move_up_in_line(id);
            self.hasten_failover(id);
            self.note_use(id);
        }
        for program in self.fleet.each(programs) {
            self.policies.wakes.handle_demand(program, self.now);
        }
        self.wake_those_due();
    }

    /// Call it whenever an executor may have room for another.
    pub(super) fn wake_those_due(&mut self) {
        let clock = self.sleep_clock();
        while !self.awaits_arrivals() {
            self.policies.wakes.forget_woken(&self.fleet);
            let next = self.policies.wakes.next(&self.fleet, self.now, clock);
            // In the end all ask the same of an executor, so the rest would fare no better.
            if next.map(|(it, _)| it.id()).is_none_or(|id| self.wake(id, None).is_err()) {
                break;
            }
        }
    }

    /// Gives a long sleeper an owner, which may have to be this one.
    pub(super) fn wake(&mut self, id: ProgramId, only: Option<Boot>) -> Result<(), WhyNot> {
        let program = self.fleet.long_sleeper(id).ok_or(WhyNot::NotFree)?;
        let place = |placed: Result<_, _>, wish| placed.or_else(|_| self.place(&wish));
        let owner = wakes::wishes(program, only).fold(Err(WhyNot::NotFree), place)?;
        let bytes = program.stored_bytes();
        if let Some(owner) = self.fleet.executor_mut(owner) {
            owner.arrivals.expect(bytes, self.now);
        }
        StopPoint::Waking.reach("");
        self.sleeper_copies.handle_wake(id);
        let clock = self.sleep_clock();
        let is_awaited = self.policies.wakes.is_queued(id);
        self.fleet.change(id, |program| {
            program.end_long_sleep(clock);
            program.record.unused_since_ms.take_if(|_| is_awaited);
        });
        self.begin_incarnation(id, owner);
        Ok(())
    }

    /// An operator has chosen the executor that it was woken on. No incarnation has ended to show that.
    pub(super) fn note_migration(&mut self, id: ProgramId) {
        let now_ms = self.now_ms();
        self.fleet.change(id, |it| it.record.migrated_asleep = Some((it.record.epoch, now_ms)));
    }

    pub(super) fn wake_problem(&self) -> Option<String> {
        let clock = self.sleep_clock();
        let next = self.policies.wakes.next(&self.fleet, self.now, clock);
        let (program, waited) = next.filter(|(_, waited)| *waited >= STALLED_AFTER)?;
        let why = self.place(&wakes::wish(program, None)).err()?;
        Some(format!(
            "long sleepers wait to be woken, {} for {} s, since {why}: add or undrain executors",
            program.spec.name,
            waited.as_secs()
        ))
    }
}

/// Their stdout and stderr are in their checkpoints, which any executor can read without running them.
impl Cluster {
    pub(super) fn read_stored_console(&mut self, id: ProgramId, request: RequestId, from: Offset) {
        let has_more =
            |it: &&Program| it.long_sleep().is_some_and(|it| from < it.resting.console_end);
        if let Some(program) = self.fleet.program(id).filter(has_more)
            && let Ok(reader) = self.place(&recovery::reader(program, None))
        {
            let past = self.durable_past(program);
            self.order(reader, Order::ReadStoredConsole(request.0, past, from));
        }
    }
}
