//! Chooses the sleepers to offer to the leader as [long sleepers](driftwood_protocol::long_sleep).
//!
//! Those that have slept longest go first: once they have slept long enough, or else for as long as the
//! executor is short of room.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Memory};
use driftwood_protocol::long_sleep::STEP_HOLDS_FOR;

/// Each is a victim if the executor dies.
const SLEEPERS_MAX: usize = 10_000;
/// While memory is this full, sleepers may have one part in a hundred of it, at about so many bytes each.
const MEMORY_TIGHT_PERCENT: u64 = 75;
const SLEEPER_BYTES: u64 = 32 << 10;
/// An absence shorter than this is not worth its commits and its download.
const SHORT_SLEEP: Duration = Duration::from_secs(30);
const OFFERS_MAX: usize = 256;

/// How full the executor is.
#[derive(Clone, Copy, Default)]
pub struct Pressure {
    pub memory: Memory,
    pub is_disk_tight: bool,
}

/// The sleepers that have no stream. Times are the executor's uptime.
pub struct Idlers {
    store_only_after: Duration,
    all: BTreeMap<Incarnation, Idler>,
    /// Those that are not on offer, by `since`.
    queue: BTreeSet<(Duration, Incarnation)>,
    /// The others, and until when.
    offers: BTreeMap<Incarnation, Duration>,
}

struct Idler {
    since: Duration,
    timer: Option<Duration>,
}

impl Idlers {
    pub fn new(store_only_after: Duration) -> Self {
        let (all, queue, offers) = Default::default();
        Self { store_only_after, all, queue, offers }
    }

    pub fn handle_idle(&mut self, now: Duration, id: Incarnation, timer: Option<Duration>) {
        self.forget(id);
        self.all.insert(id, Idler { since: now, timer });
        self.queue.insert((now, id));
    }

    /// It has woken or ended.
    pub fn forget(&mut self, id: Incarnation) {
        if let Some(Idler { since, .. }) = self.all.remove(&id) {
            self.queue.remove(&(since, id));
            self.offers.remove(&id);
        }
    }

    pub fn poll_offers(&mut self, now: Duration, pressure: Pressure) -> Vec<Incarnation> {
        // They go behind all that are due, so that those which are never taken hold up no other.
        for (id, _) in self.offers.extract_if(.., |_, until| *until <= now) {
            let Idler { since, .. } = self.all.get_mut(&id).expect("only idlers are offered");
            *since = now.saturating_sub(self.store_only_after).max(*since);
            self.queue.insert((*since, id));
        }
        let mut offered = Vec::new();
        while self.offers.len() < OFFERS_MAX
            && let Some(&(since, id)) = self.queue.first()
            && now.saturating_sub(since) >= self.least_sleep(pressure)
        {
            self.queue.pop_first();
            let soon = now + self.store_only_after.min(SHORT_SLEEP);
            if self.all[&id].timer.is_none_or(|timer| timer >= soon) {
                self.offers.insert(id, now + STEP_HOLDS_FOR);
                offered.push(id);
            }
        }
        offered
    }

    fn least_sleep(&self, Pressure { memory, is_disk_tight }: Pressure) -> Duration {
        let crowd_memory = memory.percent_with(0) >= MEMORY_TIGHT_PERCENT
            && self.queue.len() as u64 * SLEEPER_BYTES > memory.capacity_bytes / 100;
        match () {
            () if crowd_memory || self.queue.len() > SLEEPERS_MAX => Duration::ZERO,
            () if is_disk_tight => self.store_only_after.min(SHORT_SLEEP),
            () => self.store_only_after,
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::{Epoch, ProgramId};

    use super::*;

    const HOUR: Duration = Duration::from_hours(1);

    fn id(program: u64) -> Incarnation {
        Incarnation { program: ProgramId(program), epoch: Epoch(1) }
    }

    /// Each has fallen asleep a millisecond after the one before.
    fn idlers(count: usize) -> Idlers {
        let mut idlers = Idlers::new(HOUR);
        (0..count as u64)
            .for_each(|it| idlers.handle_idle(Duration::from_millis(it), id(it), None));
        idlers
    }

    #[test]
    fn a_sleeper_is_offered_after_an_unbroken_hour_unless_its_timer_is_near() {
        let (mut idlers, calm) = (idlers(3), Pressure::default());
        idlers.handle_idle(Duration::ZERO, id(3), Some(HOUR + SHORT_SLEEP / 2));
        idlers.handle_idle(Duration::ZERO, id(4), Some(HOUR * 2));
        idlers.handle_idle(HOUR / 2, id(1), None);
        idlers.forget(id(2));
        assert_eq!(idlers.poll_offers(HOUR - Duration::from_millis(1), calm), []);
        assert_eq!(idlers.poll_offers(HOUR + Duration::from_secs(1), calm), [id(0), id(4)]);
    }

    #[test]
    fn only_as_many_go_early_as_the_executor_must_be_rid_of() {
        let (now, calm) = (SHORT_SLEEP / 2, Pressure::default());
        assert_eq!(idlers(SLEEPERS_MAX + 2).poll_offers(now, calm), [id(0), id(1)]);

        let capacity_bytes = 100 * 9 * SLEEPER_BYTES;
        let using = |used_bytes| Pressure { memory: Memory { capacity_bytes, used_bytes }, ..calm };
        assert_eq!(idlers(10).poll_offers(now, using(capacity_bytes / 2)), []);
        assert_eq!(idlers(10).poll_offers(now, using(capacity_bytes)), [id(0)]);

        let full_disk = Pressure { is_disk_tight: true, ..calm };
        assert_eq!(idlers(10).poll_offers(SHORT_SLEEP, full_disk), [id(0)]);
    }

    #[test]
    fn offers_that_are_not_taken_are_repeated_and_hold_up_no_other() {
        let (mut idlers, calm) = (idlers(OFFERS_MAX + 1), Pressure::default());
        assert_eq!(idlers.poll_offers(HOUR * 2, calm).len(), OFFERS_MAX);
        assert_eq!(idlers.poll_offers(HOUR * 2, calm), []);
        let again = idlers.poll_offers(HOUR * 2 + STEP_HOLDS_FOR, calm);
        assert_eq!(again[..2], [id(OFFERS_MAX as u64), id(0)]);
    }
}
