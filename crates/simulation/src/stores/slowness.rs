//! A disk that is slow for a while.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

use crate::world::{chance, now};

/// Until when, and by how many milliseconds at most.
#[derive(Clone, Debug, Default)]
pub struct Slowness(Arc<Mutex<(Duration, u64)>>);

impl Slowness {
    pub fn begin(&self, until: Duration) {
        *self.0.lock() = (until, chance::pick(&[50, 500, 3_000]));
    }

    /// How much longer than usual a request that is made now takes.
    pub fn delay(&self) -> Duration {
        let (until, longest_ms) = *self.0.lock();
        if now() < until {
            chance::millis(0..longest_ms).min(until - now())
        } else {
            Duration::ZERO
        }
    }
}
