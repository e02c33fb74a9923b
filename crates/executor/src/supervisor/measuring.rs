//! The supervisor's tick, and its samples of what incarnations use.

use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Incarnation, Memory, Report, Vitals, micros};

use super::{Slot, Supervisor, TICK};
use crate::admission::Resident;
use crate::idlers;
use crate::incarnation::Usage;
use crate::mail::Mail;
use crate::sampler::Use;

/// Memory is measured at least this often, so the last heap shows there before the next is let in.
const EXTRA_HEAP_EVERY: Duration = Duration::from_secs(1);
/// As many as the controller moves off an executor at a time.
const LARGEST_MAX: usize = 8;

impl Supervisor {
    /// Repeats what went unanswered, and brings `vitals` up to date.
    pub fn handle_tick(&mut self, vitals: &mut Vitals) {
        let (wall, now) = (self.ports.platform.wall(), self.now());
        if self.wall.handle_reading(wall, now).is_some_and(i64::is_positive) {
            self.post_to_all(|| Mail::WallClockSet);
        }
        self.sample();
        let durable = self.ports.log.durable();
        // After `durable`, so that no chunk before that is of a program which is passed over.
        self.active.extend(self.stirred.lock().drain(..));
        self.active
            .iter()
            .filter_map(|it| self.slots.get(it))
            .for_each(|it| self.roster.handle_activity(it.id));
        let chunks = |id: Incarnation| self.slots[&id.program].gauges.get().chunks;
        vitals.watermarks = self.roster.watermarks(durable, chunks);
        let reports = self.roster.poll_reports(now, self.ports.log.stalled_for(), chunks);
        self.report(reports);
        self.ports.restorer.tails.expire();
        self.ports.restorer.recent.expire();
        let lapsed = self.replays.handle_tick();
        self.report(lapsed);
        self.connections.handle_tick(now, TICK);
        self.announce_anchors();

        vitals.unreachable = self.unreachable();
        vitals.lifelines = self.connections.lifelines();
        vitals.flapping = self.connections.flapping(now);
        vitals.unsteady = self.connections.unsteady(now);
        vitals.memory = self.ports.platform.memory();
        (vitals.memory_claims, vitals.crowded_out) =
            self.ports.admission.with(|it, now| (it.lodging.claims(), it.lodging.crowded_out(now)));
        vitals.programs = self.slots.len() + self.preparations.len();
        let downloading = self.preparations.iter().filter(|(_, it)| it.progress().is_downloading());
        vitals.downloading = downloading.map(|(program, _)| *program).collect();
        vitals.memory_bytes = 0;
        self.active.retain(|program| {
            let Some(Slot { gauges, counted, peak_bytes, .. }) = self.slots.get_mut(program) else {
                return false;
            };
            let before = std::mem::replace(counted, gauges.get());
            *peak_bytes = counted.memory_bytes.max(*peak_bytes);
            // These two are a worker's word, and a guest may have taken that over.
            vitals.memory_bytes = vitals.memory_bytes.saturating_add(counted.memory_bytes);
            vitals.busy_us = vitals.busy_us.saturating_add(micros(counted.busy - before.busy));
            self.usage.add(*program, counted.busy - before.busy, counted.memory_bytes);
            vitals.events += counted.events - before.events;
            counted.memory_bytes > 0
                || counted.is_stuck
                || *counted != before
                || !gauges.stop_reading(before)
        });
        if let stuck @ 1.. = self.active_slots().filter(|slot| slot.counted.is_stuck).count() {
            self.ports.restorer.layers.cache.suspect_slowness(stuck);
        }
        (vitals.pressure, vitals.queue) = self.sampler.report(&self.ports);
        self.holders.handle_load(vitals.pressure.load);
        let pressure = self.ports.platform.pretended_pressure().unwrap_or(vitals.pressure);
        self.ports.log.set_pace(self.ports.links.follow(now, pressure, self.sampler.shared_load()));
        let usage = self.usage.poll_report(now, |id| Some(&*self.slots.get(&id)?.app));
        self.report(usage.map(Report::Usage));
        self.offer_idlers(now, vitals.memory);
        self.admit_extra_heap(now, vitals.memory);
        let hung = self.active_slots().filter(|slot| slot.counted.is_hung);
        vitals.hung = hung.map(|slot| slot.id.program).take(LARGEST_MAX).collect();
        vitals.largest =
            if vitals.memory.percent_with(0) > 50 { self.largest() } else { Vec::new() };
    }

    fn offer_idlers(&mut self, now: Duration, memory: Memory) {
        let is_disk_tight = self.ports.restorer.layers.cache.is_nearly_full();
        let offers = self.idlers.poll_offers(now, idlers::Pressure { memory, is_disk_tight });
        for id in offers.into_iter().chain(self.idle_times.poll_offers(now)) {
            self.post_to(id, Mail::Offer);
        }
    }

    fn admit_extra_heap(&mut self, now: Duration, memory: Memory) {
        let largest = self.active_slots().map(|slot| slot.counted.memory_bytes).max().unwrap_or(0);
        if now >= self.next_extra_heap_at && memory.can_spare(largest.saturating_mul(2)) {
            self.next_extra_heap_at = now + EXTRA_HEAP_EVERY;
            self.ports.restorer.scheduler.admit_extra_heap();
        }
    }

    /// Waits until it is time for [`Self::sample`], between two ticks. Cancel safe.
    pub fn sample_due(&self) -> impl Future<Output = ()> + use<> {
        let (ports, at) = (self.ports.clone(), self.sampler.next_at());
        async move { ports.admission.until_busy_after(at).await }
    }

    pub fn sample(&mut self) {
        self.active.extend(self.stirred.lock().drain(..));
        let (mut uses, mut residents) = (Vec::new(), Vec::new());
        for program in &self.active {
            let Some(Slot { gauges, sampled, app, .. }) = self.slots.get_mut(program) else {
                continue;
            };
            let Usage { busy, waits, memory_bytes: bytes, rest, .. } = gauges.get();
            if bytes > 0 {
                residents.push(Resident { program: *program, app: app.clone(), bytes, rest });
            }
            let before = std::mem::replace(sampled, (busy, waits));
            if before != *sampled {
                let (cpu, waits) = (busy - before.0, waits - before.1);
                uses.push(Use { program: *program, app: app.clone(), cpu, waits });
            }
        }
        self.sampler.sample(&self.ports, &uses, residents);
        // A guest that does not run needs no weight, and hears of it once it has.
        let precedences = self
            .ports
            .admission
            .with(|it, now| Vec::from_iter(uses.iter().map(|used| it.precedence(now, &used.app))));
        for (Use { program, .. }, precedence) in uses.iter().zip(precedences) {
            let slot = self.slots.get_mut(program).expect("it has just been sampled");
            if std::mem::replace(&mut slot.precedence, precedence) != precedence {
                _ = slot.mailbox.send(Mail::Precedence(precedence));
            }
        }
        self.report_turn_use();
    }

    fn largest(&self) -> Vec<(ProgramId, u64)> {
        let sizes = self.active_slots().map(|slot| (slot.id.program, slot.counted.memory_bytes));
        let mut sizes: Vec<_> = sizes.filter(|(_, bytes)| *bytes > 0).collect();
        self.ports
            .admission
            .with(|it, now| sizes.retain(|(id, _)| !it.lodging.is_leaving(now, *id)));
        sizes.sort_by_key(|(_, bytes)| std::cmp::Reverse(*bytes));
        sizes.truncate(LARGEST_MAX);
        sizes
    }

    fn active_slots(&self) -> impl Iterator<Item = &Slot> {
        self.active.iter().filter_map(|program| self.slots.get(program))
    }
}
