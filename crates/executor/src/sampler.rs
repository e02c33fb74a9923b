//! Reads the counts that the [pressure](crate::pressure) is made of, for the admission and for the leader.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::pressure::{Pressure, Queue, Shortage};

use crate::admission::{self, Commits, Conditions, Measurement, Resident};
use crate::incarnation::{Ports, Waits};
use crate::pressure::{PressureGauge, SLOW_COMMIT, Sample};

/// Placement should not follow one burst, and a scrape should see more than the last moment.
const REPORTED_WINDOW: Duration = Duration::from_secs(1);

/// What one guest has done since the last sample.
pub struct Use {
    pub program: ProgramId,
    pub app: Arc<str>,
    pub cpu: Duration,
    pub waits: Waits,
}

pub struct Sampler {
    /// Those of all guests of this boot.
    guests_cpu: Duration,
    waits: Waits,
    prompt: PressureGauge,
    reported: PressureGauge,
    sampled_at: Duration,
}

impl Default for Sampler {
    fn default() -> Self {
        let [prompt, reported] = [admission::WINDOW, REPORTED_WINDOW].map(PressureGauge::new);
        let (guests_cpu, waits, sampled_at) = Default::default();
        Self { guests_cpu, waits, prompt, reported, sampled_at }
    }
}

impl Sampler {
    /// When a busy admission wants its next sample.
    pub fn next_at(&self) -> Duration {
        self.sampled_at + admission::WINDOW / 2
    }

    pub fn sample(&mut self, ports: &Ports, uses: &[Use], residents: Vec<Resident>) {
        let Ports { platform, log, restorer, clock, admission, .. } = ports;
        for it in uses {
            // That is a worker's word, and a guest may have taken it over.
            self.guests_cpu = self.guests_cpu.saturating_add(it.cpu);
            self.waits += it.waits;
        }
        let sample = Sample {
            cpu: platform.cpu_times().unwrap_or_default(),
            guests_cpu: self.guests_cpu,
            waits: self.waits,
            commits: log.durable().0,
            commit_time: Duration::from_micros(restorer.layers.meters.commit_us.get()),
            is_short_of_memory: platform.is_short_of_memory(),
        };
        self.sampled_at = clock.uptime();
        self.prompt.handle_sample(self.sampled_at, sample);
        self.reported.handle_sample(self.sampled_at, sample);
        let Pressure { load, shortage, .. } = self.prompt.pressure();
        restorer.scheduler.guests.handle_sample(self.sampled_at, load);
        let commits = match () {
            () if shortage == Some(Shortage::Journal) => Commits::LastinglySlow,
            () if self.prompt.has_slow_commits() || log.stalled_for() >= SLOW_COMMIT => {
                Commits::Slow
            }
            () => Commits::Quick,
        };
        let conditions = Conditions {
            load,
            used_cores: self.prompt.used_cores(),
            commits,
            is_short_of_memory: sample.is_short_of_memory,
        };
        let (memory, at) = platform.measured_memory();
        admission.with(|admission, now| {
            let measured = Measurement { memory, at };
            admission.lodging.handle_sample(now, measured, sample.is_short_of_memory, residents);
            for Use { program, app, cpu, .. } in uses.iter().filter(|it| !it.cpu.is_zero()) {
                admission.handle_use(now, *program, app, (*cpu).min(REPORTED_WINDOW));
            }
            for Use { app, cpu, waits, .. } in uses {
                admission.handle_work(
                    now,
                    app,
                    cpu.saturating_add(waits.waited).min(REPORTED_WINDOW),
                );
            }
            admission.handle_sample(now, conditions);
        });
    }

    /// See [`PressureGauge::shared_load`].
    pub fn shared_load(&self) -> f64 {
        self.reported.shared_load()
    }

    /// A shortage that the admission keeps in check shows only there.
    pub fn report(&mut self, ports: &Ports) -> (Pressure, Queue) {
        let (unmet, shortage, queue) =
            ports.admission.with(|it, now| (it.unmet_cores(now), it.shortage(now), it.queue(now)));
        self.reported.set_unmet_cores(unmet);
        ports.restorer.holders.handle_idle_cores(self.reported.idle_cores());
        ports.restorer.scheduler.handle_share(self.reported.share());
        let pressure = self.reported.pressure();
        (Pressure { shortage: shortage.or(pressure.shortage), ..pressure }, queue)
    }
}
