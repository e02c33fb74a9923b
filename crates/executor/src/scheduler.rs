//! Decides when each piece of heavy work may start, here or in a worker.
//!
//! Guests are not scheduled here: each is a process, and the kernel and the [`GuestQueue`] do that. This keeps all else
//! from crowding them out, and puts what a user is waiting for first.

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::Memory;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

use crate::guest_queue::GuestQueue;
use crate::huge_copies::{HugeCopies, Turn};
use crate::platform::Platform;

/// A layer of more than this is scheduled as a whole heap.
pub const LARGE_BYTES: u64 = 8 << 20;
/// Two being uploaded, and the next being compressed. More would only wait in memory, and are
/// [let in](Scheduler::admit_extra_heap) only slowly.
const HEAPS_MAX: usize = 3;
/// A layer of over one part in this many of the executor's memory is [huge](Scheduler::turn_for).
const MEMORY_PER_HUGE_LAYER: u64 = 16;
/// More calls than this would time out and be sent again when the store is slow.
const STORE_CALLS_MAX: usize = 8;
/// Each has one piece on its way. A few fill a link, and more would only queue in front of users' traffic.
const SEEDS_MAX: usize = 4;

/// The kinds of work, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    /// Loading code, opening layers and replaying. It never waits.
    Restore,
    /// Downloading a heap for a restore.
    Download,
    /// Capturing a few pages for a standby.
    Draft,
    /// Loading a restored memory.
    Prefetch,
    /// Capturing much of a heap, merging drafts, or checking a download.
    Bulk,
    /// Capturing a whole heap, and keeping it until it is on disk or in the store.
    Heap,
    /// Merging or verifying stored layers, which needs them in memory.
    Maintenance,
    /// Copying a program's records for its history.
    History,
    /// Uploading a small layer, or listing.
    StoreCall,
    /// Uploading a heap.
    Upload,
    /// Sending a standby what it needs to take over.
    Seed,
    /// Sending it what the store has too.
    Base,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Resource {
    Cpu,
    Memory,
    Store,
    Peers,
}

impl Work {
    const ALL: [Self; 12] = [
        Self::Restore,
        Self::Download,
        Self::Draft,
        Self::Prefetch,
        Self::Bulk,
        Self::Heap,
        Self::Maintenance,
        Self::History,
        Self::StoreCall,
        Self::Upload,
        Self::Seed,
        Self::Base,
    ];

    /// What it uses, and how many of its kind may run at once.
    fn limit(self, cores: usize) -> (Resource, usize) {
        match self {
            Self::Restore => (Resource::Cpu, usize::MAX),
            Self::Draft => (Resource::Cpu, cores),
            Self::Prefetch => (Resource::Cpu, cores / 4),
            Self::Bulk => (Resource::Cpu, cores / 2),
            Self::Heap => (Resource::Memory, HEAPS_MAX),
            Self::Maintenance => (Resource::Cpu, 2),
            Self::History => (Resource::Cpu, 1),
            Self::Download => (Resource::Store, 6),
            Self::StoreCall => (Resource::Store, STORE_CALLS_MAX),
            Self::Upload => (Resource::Store, 2),
            Self::Seed | Self::Base => (Resource::Peers, SEEDS_MAX),
        }
    }
}

/// The rule. Requests of one kind start in the order that they were made.
struct RunQueue {
    cores: usize,
    /// How much of them restores can count on.
    share: f64,
    last_number: u64,
    waiting: BTreeSet<(Work, u64)>,
    running: [usize; Work::ALL.len()],
}

impl RunQueue {
    fn new(cores: usize) -> Self {
        let (waiting, running) = Default::default();
        Self { cores, share: 1.0, last_number: 0, waiting, running }
    }

    fn has_core_for_restore(&self) -> bool {
        (self.running[Work::Restore as usize] as f64) < self.cores as f64 * self.share
    }

    fn request(&mut self, work: Work) -> u64 {
        self.last_number += 1;
        self.waiting.insert((work, self.last_number));
        self.last_number
    }

    /// The request is over, whether or not it was started.
    fn finish(&mut self, work: Work, number: u64) {
        if !self.waiting.remove(&(work, number)) {
            self.running[work as usize] -= 1;
        }
    }

    /// The next request that may start.
    fn poll_start(&mut self) -> Option<u64> {
        let is_ready = |work: &Work| self.has_room(*work) && self.first(*work).is_some();
        self.start(Work::ALL.into_iter().find(is_ready)?)
    }

    fn first(&self, work: Work) -> Option<u64> {
        self.waiting.range((work, 0)..=(work, u64::MAX)).next().map(|(_, number)| *number)
    }

    /// Starts the oldest request of this kind, whether or not there is room.
    fn start(&mut self, work: Work) -> Option<u64> {
        let number = self.first(work)?;
        self.waiting.remove(&(work, number));
        self.running[work as usize] += 1;
        Some(number)
    }

    /// One of each kind may always run, so that none starves.
    fn has_room(&self, work: Work) -> bool {
        let (resource, limit) = work.limit(self.cores);
        let sharing = Work::ALL.into_iter().filter(|other| other.limit(self.cores).0 == resource);
        let in_use: usize = sharing.map(|other| self.running[other as usize]).sum();
        let capacity = match resource {
            Resource::Cpu => self.cores,
            Resource::Memory => HEAPS_MAX,
            Resource::Store => STORE_CALLS_MAX,
            Resource::Peers => 2 * SEEDS_MAX,
        };
        let running = self.running[work as usize];
        work == Work::Restore || running == 0 || running < limit && in_use < capacity
    }
}

/// One executor's scheduler. Clones share it.
#[derive(Clone)]
pub struct Scheduler {
    state: Arc<Mutex<(RunQueue, BTreeMap<u64, Waker>)>>,
    huge_layer: Arc<Semaphore>,
    huge_copies: Arc<HugeCopies>,
    platform: Arc<dyn Platform>,
    pub guests: Arc<GuestQueue>,
}

/// A place in the queue, and then the right to run. Dropping it gives up either.
pub struct Ticket {
    scheduler: Scheduler,
    work: Work,
    number: u64,
}

impl Scheduler {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        let state = Arc::new(Mutex::new((RunQueue::new(platform.cores()), BTreeMap::new())));
        let guests = Arc::new(GuestQueue::new(platform.cores()));
        let (huge_layer, huge_copies) = (Arc::new(Semaphore::new(1)), Arc::default());
        Self { state, huge_layer, huge_copies, platform, guests }
    }

    /// The executor's.
    pub fn memory(&self) -> Memory {
        self.platform.memory()
    }

    /// How long a core takes over so many bytes of a chain.
    pub fn core_time(&self, bytes: usize) -> Duration {
        Duration::from_secs_f64(bytes as f64 / self.platform.bytes_per_core_second())
    }

    /// The reverse: how many it gets through in that `time`.
    pub fn bytes_in(&self, time: Duration) -> usize {
        let bytes = time.as_nanos() / self.core_time(1).as_nanos().max(1);
        usize::try_from(bytes).unwrap_or(usize::MAX).max(1)
    }

    /// How many of this kind have started, and have yet to end.
    pub fn running(&self, work: Work) -> usize {
        self.state.lock().0.running[work as usize]
    }

    /// See [`PressureGauge::share`](crate::pressure::PressureGauge::share).
    pub fn handle_share(&self, share: f64) {
        self.state.lock().0.share = share;
    }

    /// Whether restores leave any.
    pub fn has_core_for_restore(&self) -> bool {
        self.state.lock().0.has_core_for_restore()
    }

    pub fn request(&self, work: Work) -> Ticket {
        let number = self.update(|queue, _| queue.request(work));
        Ticket { scheduler: self.clone(), work, number }
    }

    /// Waits until `work` may start.
    pub async fn admit(&self, work: Work) -> Ticket {
        let ticket = self.request(work);
        poll_fn(|cx| ticket.poll_admitted(cx)).await;
        ticket
    }

    /// Waits until a layer of so many `bytes` may be copied to or from the store. Huge ones take turns.
    /// A turn must not be kept while waiting out an outage: the repair may need it.
    pub async fn turn_for(&self, bytes: u64) -> Option<SemaphorePermit<'_>> {
        if self.is_huge(bytes) { self.huge_layer.acquire().await.ok() } else { None }
    }

    /// Waits until `program` may have so many `bytes` in memory beside its drafts. See [`HugeCopies`].
    pub async fn room_for(&self, program: ProgramId, bytes: u64) -> Option<Turn> {
        if self.is_huge(bytes) { Some(self.huge_copies.turn(program).await) } else { None }
    }

    fn is_huge(&self, bytes: u64) -> bool {
        (1..bytes).contains(&(self.platform.memory().capacity_bytes / MEMORY_PER_HUGE_LAYER))
    }

    /// Lets one more heap be captured, if any waits. Those before it may be waiting for a store that
    /// is out, and its standby should get it all the same.
    pub fn admit_extra_heap(&self) {
        self.update(|queue, wakers| {
            let waker = queue.start(Work::Heap).and_then(|number| wakers.remove(&number));
            waker.into_iter().for_each(Waker::wake);
        });
    }

    /// Runs `job` on another thread, once `work` may start.
    pub async fn run<T: Send + 'static>(
        &self,
        work: Work,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        self.admit(work).await.run(job).await
    }

    fn update<T>(&self, change: impl FnOnce(&mut RunQueue, &mut BTreeMap<u64, Waker>) -> T) -> T {
        let (queue, wakers) = &mut *self.state.lock();
        let result = change(queue, wakers);
        while let Some(number) = queue.poll_start() {
            wakers.remove(&number).into_iter().for_each(Waker::wake);
        }
        result
    }
}

impl Ticket {
    pub fn work(&self) -> Work {
        self.work
    }

    pub fn poll_admitted(&self, cx: &Context<'_>) -> Poll<()> {
        let (queue, wakers) = &mut *self.scheduler.state.lock();
        if !queue.waiting.contains(&(self.work, self.number)) {
            return Poll::Ready(());
        }
        wakers.insert(self.number, cx.waker().clone());
        Poll::Pending
    }

    /// Runs `job` on another thread. The ticket lasts as long as the job, even if the caller gives up.
    pub async fn run<T: Send + 'static>(self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let (platform, (done, result)) = (self.scheduler.platform.clone(), oneshot::channel());
        platform.spawn_blocking(
            self.work == Work::Restore,
            Box::new(move || {
                let result = catch_unwind(AssertUnwindSafe(job));
                drop(self);
                _ = done.send(result);
            }),
        );
        match result.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            Err(_shutting_down) => std::future::pending().await,
        }
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        self.scheduler.update(|queue, wakers| {
            wakers.remove(&self.number);
            queue.finish(self.work, self.number);
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn queue_with(requests: &[(Work, usize)]) -> RunQueue {
        let mut queue = RunQueue::new(8);
        for &(work, count) in requests {
            (0..count).for_each(|_| _ = queue.request(work));
        }
        while queue.poll_start().is_some() {}
        queue
    }

    #[test]
    fn restores_count_only_on_their_executors_share_of_the_cores() {
        let has_core =
            |share| RunQueue { share, ..queue_with(&[(Work::Restore, 2)]) }.has_core_for_restore();
        assert_eq!([1.0, 0.5, 0.25].map(has_core), [true, true, false]);
    }

    #[test]
    fn first_checkpoints_leave_room_for_drafts() {
        let mut queue = queue_with(&[(Work::Bulk, 133)]);
        assert_eq!(queue.running[Work::Bulk as usize], 4);
        let drafts = [(); 3].map(|()| queue.request(Work::Draft));
        assert_eq!([(); 3].map(|()| queue.poll_start().unwrap()), drafts);
    }

    #[test]
    fn restores_never_wait_and_hold_all_else_to_one_at_a_time() {
        let queue = queue_with(&[(Work::Bulk, 9), (Work::Draft, 9), (Work::Restore, 30)]);
        let running = [Work::Restore, Work::Draft, Work::Bulk].map(|it| queue.running[it as usize]);
        assert_eq!(running, [30, 1, 1]);
    }

    #[test]
    fn a_free_place_goes_to_the_most_urgent_kind_and_then_to_the_oldest() {
        let mut queue = queue_with(&[(Work::Download, 1), (Work::StoreCall, 9)]);
        let downloads = [(); 2].map(|()| queue.request(Work::Download));
        assert_eq!(queue.poll_start(), None);
        queue.finish(Work::StoreCall, 2);
        assert_eq!([queue.poll_start(), queue.poll_start()], [Some(downloads[0]), None]);
    }

    #[test]
    fn a_request_that_is_given_up_while_it_waits_frees_no_place() {
        let mut queue = queue_with(&[(Work::Upload, 4)]);
        queue.finish(Work::Upload, 3);
        assert_eq!(queue.poll_start(), None);
        queue.finish(Work::Upload, 1);
        assert_eq!(queue.poll_start(), Some(4));
    }
}
