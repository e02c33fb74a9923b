//! The order in which guests are given their events while the cores are full.
//!
//! The kernel gives each of two hundred runnable guests an even share. One that needs a few milliseconds more than
//! the others then waits a second for them. So only a few guests for each core are woken at a time, in the order
//! in which their events came, and all wait about as long. `journal/a-queue-for-guests.md` has the measurements.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use driftwood_protocol::pressure::Load;
use parking_lot::Mutex;

/// With fewer, captures get too much of the cores. With more, the kernel's tail comes back.
const WOKEN_PER_CORE: usize = 6;
/// Below this load the kernel's order does no harm, and is quicker.
const QUEUEING_LOAD: f64 = 0.87;
const QUEUEING_LASTS: Duration = Duration::from_secs(1);

/// One executor's. Times are the machine's uptime.
pub struct GuestQueue {
    is_in_use: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    woken_max: usize,
    used_until: Duration,
    last_number: u64,
    waiting: BTreeMap<u64, Option<Waker>>,
    woken: BTreeSet<u64>,
    /// The last that had been woken at the last sample.
    sampled_number: u64,
}

/// A place in the queue, and then among the guests that have been woken. Dropping it gives up either.
pub struct Pass {
    queue: Arc<GuestQueue>,
    number: u64,
}

impl State {
    fn wake(&mut self, most: usize) {
        while self.woken.len() < most
            && let Some((number, waker)) = self.waiting.pop_first()
        {
            self.woken.insert(number);
            waker.into_iter().for_each(Waker::wake);
        }
    }
}

impl GuestQueue {
    pub fn new(cores: usize) -> Self {
        let state = State { woken_max: WOKEN_PER_CORE * cores.max(1), ..State::default() };
        Self { is_in_use: false.into(), state: state.into() }
    }

    /// Whether the cores are full.
    pub fn is_in_use(&self) -> bool {
        self.is_in_use.load(Ordering::Relaxed)
    }

    /// Gives nothing while there are cores to spare.
    pub fn join(self: &Arc<Self>) -> Option<Pass> {
        let state = &mut *self.is_in_use().then(|| self.state.lock())?;
        state.last_number += 1;
        state.waiting.insert(state.last_number, None);
        state.wake(state.woken_max);
        Some(Pass { queue: self.clone(), number: state.last_number })
    }

    /// A guest that has not answered from one sample to the next loses its place. It may be waiting for a page.
    pub fn handle_sample(&self, now: Duration, load: Load) {
        let state = &mut *self.state.lock();
        if load.ratio() >= QUEUEING_LOAD {
            state.used_until = now + QUEUEING_LASTS;
        }
        let is_in_use = now < state.used_until;
        self.is_in_use.store(is_in_use, Ordering::Relaxed);
        state.woken = state.woken.split_off(&(state.sampled_number + 1));
        state.wake(if is_in_use { state.woken_max } else { usize::MAX });
        state.sampled_number = state.woken.last().copied().unwrap_or_default();
    }
}

impl Pass {
    /// Ready once its guest may be woken.
    pub fn poll_turn(&self, cx: &Context<'_>) -> Poll<()> {
        let state = &mut *self.queue.state.lock();
        let Some(waker) = state.waiting.get_mut(&self.number) else { return Poll::Ready(()) };
        *waker = Some(cx.waker().clone());
        Poll::Pending
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let state = &mut *self.queue.state.lock();
        state.waiting.remove(&self.number);
        state.woken.remove(&self.number);
        state.wake(state.woken_max);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FULL: Load = Load { demand_millicores: 1_000, supply_millicores: 1_000 };

    fn full_queue(guests: usize) -> (Arc<GuestQueue>, Vec<Pass>) {
        let queue = Arc::new(GuestQueue::new(1));
        assert!(queue.join().is_none());
        queue.handle_sample(Duration::ZERO, FULL);
        let passes = (0..guests).map(|_| queue.join().unwrap()).collect();
        (queue, passes)
    }

    fn woken(passes: &[Pass]) -> usize {
        let cx = Context::from_waker(Waker::noop());
        passes.iter().take_while(|it| it.poll_turn(&cx).is_ready()).count()
    }

    #[test]
    fn a_guest_that_has_answered_makes_way_for_the_one_that_has_waited_longest() {
        let (_, mut passes) = full_queue(20);
        assert_eq!(woken(&passes), WOKEN_PER_CORE);
        passes.remove(10);
        assert_eq!(woken(&passes), WOKEN_PER_CORE);
        passes.drain(2..5);
        assert_eq!(woken(&passes), WOKEN_PER_CORE);
    }

    #[test]
    fn guests_that_never_answer_hold_others_up_for_two_samples_and_none_waits_once_it_is_calm() {
        let (queue, passes) = full_queue(40);
        for places in [1, 2, 3] {
            queue.handle_sample(Duration::ZERO, FULL);
            assert_eq!(woken(&passes), places * WOKEN_PER_CORE);
        }
        queue.handle_sample(QUEUEING_LASTS, Load::default());
        assert!(woken(&passes) == passes.len() && queue.join().is_none());
    }
}
