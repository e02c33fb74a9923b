//! Tells a journal that is slow from one that is out of reach.
//!
//! A commit that does not come looks the same in both cases, but only in the second would another
//! executor do better. So while entries wait, the writer keeps opening connections to its ledger's
//! servers. The kernel accepts those however slow the disk is.
//!
//! Only tries that get no answer count against the network. A writer whose thread gets no turn has not tried.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::timeouts::{LOG_EVICT_AFTER, LOG_PROBE_EVERY};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, MissedTickBehavior, interval, timeout};

/// When a waiting writer last reached a quorum of its servers. Cheap to clone, and to read from any
/// thread.
#[derive(Clone, Default)]
pub struct Contact(Arc<Mutex<Probes>>);

#[derive(Default)]
struct Probes {
    answered_at: Option<Instant>,
    /// How many have been sent since then, in this wait.
    unanswered: u32,
}

impl Contact {
    /// For how long it has tried in vain since.
    pub fn age(&self) -> Duration {
        let Probes { answered_at, unanswered } = *self.0.lock();
        let tried_for = LOG_PROBE_EVERY.saturating_mul(unanswered.saturating_add(1));
        answered_at.map_or(tried_for, |at| at.elapsed().min(tried_for))
    }

    pub(super) fn end_wait(&self) {
        self.0.lock().unanswered = 0;
    }

    /// Probes overlap, so one whose packet is lost holds up no other.
    pub(super) async fn maintain<F: Future<Output = bool>>(
        self,
        probe: impl Fn() -> F,
    ) -> Infallible {
        let mut ticks = interval(LOG_PROBE_EVERY);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut probes = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(outcome) = probes.next() => if outcome == Ok(true) {
                    *self.0.lock() = Probes { answered_at: Some(Instant::now()), unanswered: 0 };
                },
                _ = ticks.tick() => {
                    self.0.lock().unanswered += 1;
                    probes.push(timeout(LOG_EVICT_AFTER, probe()));
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn time_without_a_turn_is_not_held_against_the_network_but_tries_in_vain_are() {
        let contact = Contact::default();
        tokio::spawn(contact.clone().maintain(std::future::pending));
        for _ in 0..2 {
            advance(LOG_EVICT_AFTER).await;
            assert!(contact.age() < LOG_EVICT_AFTER);
        }
        sleep(LOG_EVICT_AFTER).await;
        assert!(contact.age() > LOG_EVICT_AFTER);
    }
}
