//! Ends guests' time slices, and is still while none is running.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use driftwood_runtime::Engine;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::machine::Machine;

const TICK: Duration = Duration::from_millis(2);
/// Waking the ticker costs about as much as a tick, so it lingers between bursts of events.
const IDLE_TICKS_MAX: u32 = 8;

#[derive(Default)]
pub struct Slicer {
    running: AtomicUsize,
    /// Whether a slice has begun since the last tick.
    begun: AtomicBool,
    needed: Notify,
}

/// Keeps the ticks coming until it is dropped.
pub struct Slicing<'a>(&'a Slicer);

impl Slicer {
    pub fn begin(&self) -> Slicing<'_> {
        self.running.fetch_add(1, SeqCst);
        if !self.begun.swap(true, SeqCst) {
            self.needed.notify_one();
        }
        Slicing(self)
    }

    pub async fn run(&self, engine: &Engine, machine: &dyn Machine) {
        let mut idle_ticks = 0;
        loop {
            if idle_ticks >= IDLE_TICKS_MAX {
                self.needed.notified().await;
            }
            sleep(TICK).await;
            engine.tick();
            machine.handle_tick();
            let is_busy = self.begun.swap(false, SeqCst) || self.running.load(SeqCst) > 0;
            idle_ticks = if is_busy { 0 } else { idle_ticks + 1 };
        }
    }
}

impl Drop for Slicing<'_> {
    fn drop(&mut self) {
        self.0.running.fetch_sub(1, SeqCst);
    }
}
