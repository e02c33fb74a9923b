//! Finds out that a cache's disk hangs, or is too [slow](crate::slowness).

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use super::{Cache, Local, PROBE_EVERY};
use crate::calls::Call;
use crate::slowness::{TRIAL_BYTES, TRIAL_PIECE_BYTES};

/// No small read from a working disk takes these ten seconds.
const UNANSWERED_PROBES_MAX: u32 = 10;

impl Cache {
    /// Whether the disk has stopped answering, as far as [`Self::watch_disk`] has seen.
    pub fn hangs(&self) -> bool {
        self.local.as_ref().is_some_and(|local| local.hangs.load(Ordering::Relaxed))
    }

    /// Whether it hangs, or is too slow to run programs from. A slow one still keeps copies.
    pub fn is_unfit(&self) -> bool {
        self.hangs() || self.local.as_ref().is_some_and(|local| local.slowness.lock().is_slow())
    }

    /// So many `guests` get nowhere, and may be waiting for pages from this disk. Say so every second while that lasts.
    pub fn suspect_slowness(&self, guests: usize) {
        let guests = u32::try_from(guests).unwrap_or(u32::MAX);
        self.local.iter().for_each(|local| local.slowness.lock().handle_suspicion(guests));
    }

    /// Looks out for a short call that never returns, and makes one whenever there is none. Probes are
    /// counted, and not timed, so a pause of this process is not held against the disk.
    pub async fn watch_disk(&self) -> Infallible {
        let Some(local) = &self.local else { return std::future::pending().await };
        let (mut watched, mut probes, mut round) = (None, 0, 0);
        loop {
            let oldest = local.calls.oldest();
            probes = if oldest.is_some() && oldest == watched { probes + 1 } else { 1 };
            watched = oldest;
            round += 1;
            local.hangs.store(probes >= UNANSWERED_PROBES_MAX, Ordering::Relaxed);
            if oldest.is_none() {
                let (call, shared) = (local.calls.begin(), local.clone());
                local.disk.run(Box::new(move || {
                    shared.measure();
                    shared.try_speed(round, call);
                }));
            }
            tokio::time::sleep(PROBE_EVERY).await;
        }
    }
}

impl Local {
    /// Each `round` reads another part, which the device is less likely to have at hand. Each piece is
    /// a `call` of its own, since a disk that answers those does not hang.
    fn try_speed(&self, round: u64, mut call: Call) {
        if self.slowness.lock().wants_trial() {
            let largest = self.inventory.lock().largest();
            let took = largest.and_then(|(key, bytes)| {
                let start = round.checked_rem(bytes / TRIAL_BYTES)? * TRIAL_BYTES;
                let mut took = Duration::ZERO;
                for piece in 0..TRIAL_BYTES / TRIAL_PIECE_BYTES {
                    drop(std::mem::replace(&mut call, self.calls.begin()));
                    let start = start + piece * TRIAL_PIECE_BYTES;
                    took += self.disk.time_read(&key, start..start + TRIAL_PIECE_BYTES)?;
                    if self.slowness.lock().is_over_time(took) {
                        break;
                    }
                }
                Some(took)
            });
            self.slowness.lock().handle_trial(took);
        }
    }
}
