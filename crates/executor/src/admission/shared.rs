//! The one [`Admission`] of a boot, and the passing on of what it decides.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use parking_lot::Mutex;
use prometheus::{HistogramVec, register_histogram_vec};
use tokio::sync::Notify;
use tokio::time::sleep_until;

use super::{Admission, Admitted};
use crate::link::Links;
use crate::mail::Mail;
use crate::platform::Clock;

const SECONDS: [f64; 12] = [0.001, 0.01, 0.05, 0.1, 0.25, 0.5, 1., 2., 5., 10., 30., 60.];

static WAITS: LazyLock<HistogramVec> = LazyLock::new(|| {
    let (name, help) =
        ("driftwood_executor_turn_wait_seconds", "A histogram of how long turns waited for room.");
    register_histogram_vec!(name, help, &["app"], SECONDS.into()).expect("it is registered once")
});

/// All that an executor counts, for the manual.
pub fn counted_metrics() -> Vec<&'static dyn prometheus::core::Collector> {
    vec![&*WAITS]
}

pub struct SharedAdmission {
    admission: Mutex<Admission>,
    became_busy: Notify,
    clock: Arc<Clock>,
    links: Arc<Links>,
}

impl SharedAdmission {
    pub fn new(cores: usize, clock: Arc<Clock>, links: Arc<Links>) -> Self {
        Self { admission: Admission::new(cores).into(), became_busy: Notify::new(), clock, links }
    }

    /// Lends `act` the machine and the time. That is read under the lock, so it never goes back.
    pub fn with<T>(&self, act: impl FnOnce(&mut Admission, Duration) -> T) -> T {
        let mut admission = self.admission.lock();
        let (now, was_busy) = (self.clock.uptime(), admission.is_busy());
        let result = act(&mut admission, now);
        self.links.set_patience(admission.patience(now));
        while let Some(program) = admission.poll_lodged(now) {
            self.links.post(program, Mail::Lodged);
        }
        while let Some((program, rest)) = admission.lodging.poll_to_sleep() {
            self.links.post(program, Mail::Sleep(rest));
        }
        while let Some(Admitted { program, app, waited }) = admission.poll_admitted() {
            WAITS.with_label_values(&[&*app]).observe(waited.as_secs_f64());
            self.links.post(program, Mail::LetIn);
        }
        if admission.is_busy() && !was_busy {
            self.became_busy.notify_one();
        }
        result
    }

    /// Waits until it is busy, and the uptime is at least `at`. Cancel safe.
    pub async fn until_busy_after(&self, at: Duration) {
        while !self.admission.lock().is_busy() {
            self.became_busy.notified().await;
        }
        sleep_until(self.clock.instant(at)).await;
    }
}
