//! The time for which a run is measured, which a signal can cut short.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use signal_hook::consts::SIGUSR1;

use crate::wait;

const GLANCE_EVERY: Duration = Duration::from_millis(200);

static STOPPED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Makes `SIGUSR1` end a run early, with its checks and its report. Labs on several machines begin
/// at different times, and this lets them end together.
pub fn stop_clock_on_signal() -> Result<()> {
    signal_hook::flag::register(SIGUSR1, STOPPED.clone())?;
    Ok(())
}

pub struct Clock {
    end: Instant,
}

impl Clock {
    pub fn until(end: Instant) -> Self {
        Self { end }
    }

    pub fn is_running(&self) -> bool {
        Instant::now() < self.end && !STOPPED.load(Ordering::Relaxed)
    }

    /// Sleeps for `time`, or until the clock stops. Returns whether it is still running.
    pub fn rest(&self, time: Duration) -> bool {
        let until = self.end.min(Instant::now() + time);
        while Instant::now() < until {
            let slept = wait::sleep_until(until.min(Instant::now() + GLANCE_EVERY));
            if slept.is_err() || STOPPED.load(Ordering::Relaxed) {
                return false;
            }
        }
        until < self.end
    }
}
