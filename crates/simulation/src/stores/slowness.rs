//! A disk that is slow for a while.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::world::{chance, now};

/// Until when, and by how many milliseconds.
#[derive(Clone, Debug, Default)]
pub struct Slowness(Arc<Mutex<(Duration, Range<u64>)>>);

impl Slowness {
    pub fn begin(&self, until: Duration) {
        self.begin_with(0..chance::pick(&[50, 500, 3_000]), until);
    }

    /// Holds every request up until then.
    pub fn hang(&self, until: Duration) {
        self.begin_with(3_600_000..3_600_001, until);
    }

    pub fn begin_with(&self, delay_ms: Range<u64>, until: Duration) {
        *self.0.lock() = (until, delay_ms);
    }

    /// How much longer than usual a request that is made now takes.
    pub fn delay(&self) -> Duration {
        let (until, delay_ms) = self.0.lock().clone();
        if now() < until { chance::millis(delay_ms).min(until - now()) } else { Duration::ZERO }
    }
}
