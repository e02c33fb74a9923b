//! Carries entries from the journal to the sweeps, one read at a time.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_journal::{Error, Journal};
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::trace::Unread;
use driftwood_protocol::{Boot, ProgramId, Span};
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;

use super::{Reader, Sweep, Swept};
use crate::history::block::{GATHERED_BYTES_MAX, Gathering};
use crate::scheduler::{Scheduler, Work};

/// All readers together may gather one part in so many of the executor's memory.
const MEMORY_PER_GATHERED: u64 = 32;
const GATHERED_BYTES_MIN: u64 = 32 << 20;
const RETRY: Duration = Duration::from_millis(100);
/// A read gives way to this executor's restores, for so many pauses at most.
const YIELDS_MAX: usize = 10;
const YIELD: Duration = Duration::from_millis(20);

/// One executor's.
pub struct Sweeper {
    arrivals: mpsc::UnboundedSender<(Boot, Reader)>,
    _task: AbortOnDropHandle<()>,
}

struct Task {
    journal: Journal,
    scheduler: Scheduler,
    bytes_max: usize,
    /// Each with the time of its next read.
    sweeps: BTreeMap<Boot, (Instant, Sweep)>,
}

impl Sweeper {
    /// For an executor with so much memory.
    pub fn new(journal: Journal, scheduler: Scheduler, capacity_bytes: u64) -> Self {
        let bytes_max = GATHERED_BYTES_MIN.max(capacity_bytes / MEMORY_PER_GATHERED);
        let bytes_max = bytes_max.try_into().unwrap_or(usize::MAX);
        // The leader orders one copy at a time for each program.
        let (arrivals, arrived) = mpsc::unbounded_channel();
        let task = Task { journal, scheduler, bytes_max, sweeps: BTreeMap::new() };
        Self { arrivals, _task: AbortOnDropHandle::new(tokio::spawn(task.run(arrived))) }
    }

    /// Adds what `program` wrote to a closed `span`. It may stop short of that at the `deadline`, or for lack of
    /// memory.
    pub async fn read(
        &self,
        program: ProgramId,
        span: &Span,
        gathering: Gathering,
        deadline: Instant,
    ) -> Result<Swept, Unread> {
        let (answer, answered) = oneshot::channel();
        let reader = Reader {
            incarnation: Incarnation { program, epoch: span.epoch },
            positions: span.range(),
            gathering,
            deadline,
            has_seen_progress: false,
            failure: None,
            answer,
        };
        _ = self.arrivals.send((span.log, reader));
        answered.await.unwrap_or_else(|_| Err(Unread::Unavailable("its executor is ending".into())))
    }
}

impl Task {
    async fn run(mut self, mut arrived: mpsc::UnboundedReceiver<(Boot, Reader)>) {
        loop {
            self.answer();
            let next = self.sweeps.iter().map(|(log, (at, _))| (*at, *log)).min();
            tokio::select! {
                biased;
                arrival = arrived.recv() => {
                    let Some(first) = arrival else { return };
                    let others = std::iter::from_fn(|| arrived.try_recv().ok());
                    for (log, reader) in std::iter::once(first).chain(others) {
                        let new = || (Instant::now(), Sweep::new(log));
                        self.sweeps.entry(log).or_insert_with(new).1.readers.push(reader);
                    }
                }
                Some(log) = async { sleep_until(next?.0).await; Some(next?.1) } => self.advance(log).await,
            }
        }
    }

    fn answer(&mut self) {
        let (now, mut bytes_max) = (Instant::now(), GATHERED_BYTES_MAX);
        loop {
            self.sweeps.values_mut().for_each(|(_, it)| it.answer(now, bytes_max));
            self.sweeps.retain(|_, (_, it)| !it.readers.is_empty());
            if self.sweeps.values().map(|(_, it)| it.bytes()).sum::<usize>() < self.bytes_max {
                return;
            }
            // The largest go first.
            bytes_max /= 2;
        }
    }

    async fn advance(&mut self, log: Boot) {
        for _ in 0..YIELDS_MAX {
            if self.scheduler.running(Work::Restore) > 0 {
                sleep(YIELD).await;
            }
        }
        let Some((_, mut sweep)) = self.sweeps.remove(&log) else { return };
        let Some(range) = sweep.next_read() else { return };
        let began = Instant::now();
        let due = match self.journal.read(log, range.clone()).await {
            Ok(entries) => {
                let split = move || (sweep.handle_entries(range.start, &entries), sweep);
                let pace;
                (pace, sweep) = self.scheduler.run(Work::History, split).await;
                began + pace
            }
            Err(error @ Error::Unavailable(_)) => {
                sweep.handle_failure(&range, &Unread::Unavailable(error.to_string()));
                Instant::now() + RETRY
            }
            Err(error) => {
                let why = Unread::Lost(format!("log {log} cannot be read: {error}"));
                sweep.handle_failure(&range, &why);
                began
            }
        };
        // Other logs have their turn first.
        self.sweeps.insert(log, (due.max(Instant::now()), sweep));
    }
}
