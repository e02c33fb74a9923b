//! Threads that finish loading memories, so that a later garbage collection does not pay for it,
//! and so that the layers can be let go.
//!
//! Memories take turns, and each is loaded from its newest layer down. That is where the garbage is,
//! which a collector touches, so all are soon safe from it.

use std::collections::VecDeque;
use std::sync::{Once, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};

use crate::block::Inflater;
use crate::pager::Pager;

/// Long enough for a failover's other restores to have finished first.
const DELAY: Duration = Duration::from_secs(1);

const CORES_PER_THREAD: usize = 32;

/// Nobody waits for a filler, and the survivors of a failover are short of time as it is. Being nice
/// is not enough: it does not share out memory bandwidth, or the kernel's locks.
const REST_PER_WORK: u32 = 3;
const REST_MAX: Duration = Duration::from_millis(100);

/// Not the idle class: a filler holds locks that others wait for, so it must not be starved.
const NICENESS: libc::c_int = 10;

/// When each memory is due. It holds at most one entry for each memory that is being loaded.
static QUEUE: Mutex<VecDeque<(Instant, Weak<Pager>)>> = Mutex::new(VecDeque::new());
static ARRIVAL: Condvar = Condvar::new();
static THREADS: Once = Once::new();

pub(crate) fn enqueue(pager: Weak<Pager>) {
    THREADS.call_once(spawn_threads);
    let mut queue = QUEUE.lock();
    queue.retain(|(_, pager)| pager.strong_count() > 0);
    queue.push_back((Instant::now() + DELAY, pager));
    ARRIVAL.notify_one();
}

fn spawn_threads() {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    for _ in 0..cores.div_ceil(CORES_PER_THREAD) {
        if let Err(error) = std::thread::Builder::new().name("image-filler".into()).spawn(run) {
            tracing::warn!(%error, "cannot start a thread to load memories in the background");
        }
    }
}

fn run() {
    // SAFETY: takes no pointers. On Linux it affects only this thread.
    unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, NICENESS) };
    let mut inflater = Inflater::new();
    loop {
        let (due, pager) = next();
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        let began = Instant::now();
        // Giving up is harmless: the memory is either gone, or goes on loading as it is touched.
        if pager.upgrade().is_some_and(|it| it.fill_some(&mut inflater).unwrap_or(false)) {
            QUEUE.lock().push_back((began, pager));
        }
        std::thread::sleep(REST_MAX.min(began.elapsed() * REST_PER_WORK));
    }
}

fn next() -> (Instant, Weak<Pager>) {
    let mut queue = QUEUE.lock();
    loop {
        match queue.pop_front() {
            Some(entry) => return entry,
            None => ARRIVAL.wait(&mut queue),
        }
    }
}
