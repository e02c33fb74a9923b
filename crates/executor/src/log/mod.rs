//! This boot's log, which all its programs share, and the gate that all their output passes.

pub mod batch;
mod commit;
mod gate;
pub mod tail;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use driftwood_journal::{LogWriter, Sealed};
use driftwood_protocol::Position;
use driftwood_protocol::control::{Incarnation, Report};
use driftwood_protocol::link::ToAnchor;
use driftwood_runtime::World;
use parking_lot::Mutex;
use tokio::sync::{Notify, mpsc, oneshot};
use tokio::time::sleep;

use self::batch::Encoder;
use self::commit::GroupCommit;
use crate::link::Link;
use crate::machine::Clock;
use crate::meters::Meters;

/// Something that must not happen until the records before it are durable.
pub enum Output {
    Anchor(Link, ToAnchor),
    Controller(mpsc::UnboundedSender<Report>, Box<Report>),
    Wake(oneshot::Sender<()>),
}

impl Output {
    /// Whoever is no longer listening has a way to catch up: a new attach, or a new sync.
    fn release(self) {
        match self {
            Self::Anchor(link, message) => link.send(message),
            Self::Controller(reports, report) => _ = reports.send(*report),
            Self::Wake(waiter) => _ = waiter.send(()),
        }
    }
}

/// The writing end of the log. Its queues are bounded by each program's
/// [`Allowance`](crate::incarnation::Allowance) and by the streams' windows.
pub struct Log {
    commit: Mutex<GroupCommit<Output>>,
    /// How far it is durable, and since when. The heart reads this, and must wait for no program.
    committed: Mutex<(Position, Duration)>,
    work: Notify,
    clock: Arc<Clock>,
}

impl Log {
    pub fn new(clock: Arc<Clock>) -> Self {
        let committed = Mutex::new((Position::default(), clock.uptime()));
        Self { commit: Mutex::default(), committed, work: Notify::new(), clock }
    }

    /// Appends a chunk, given with its sequence number, and holds `outputs` until it is durable.
    pub fn submit(
        &self,
        chunk: Option<(Incarnation, u64, &[u8])>,
        outputs: impl IntoIterator<Item = Output>,
    ) {
        self.update(|commit| {
            if let Some((incarnation, sequence, records)) = chunk {
                commit.record(incarnation, sequence, records);
            }
            outputs.into_iter().for_each(|output| commit.hold(output));
        });
    }

    /// Waits until everything submitted so far is durable and released. Returns the position after
    /// an entry that was written since the call.
    pub async fn sync(&self) -> Position {
        let (wake, woken) = oneshot::channel();
        let position = self.update(|commit| commit.hold_for_new_entry(Output::Wake(wake)));
        woken.await.expect("the gate outlives those who wait at it");
        position
    }

    /// No record submitted from now on lies before this.
    pub fn next(&self) -> Position {
        self.commit.lock().next()
    }

    pub fn durable(&self) -> Position {
        self.committed.lock().0
    }

    /// How long ago [`Self::durable`] last rose.
    pub fn stalled_for(&self) -> Duration {
        self.clock.uptime().saturating_sub(self.committed.lock().1)
    }

    /// Moves batches to the journal and outputs to the world, until the log is sealed.
    pub async fn write(&self, mut writer: LogWriter, meters: &Meters) -> Sealed {
        let mut encoder = Encoder::default();
        let (mut batches, mut outputs) = (Vec::new(), Vec::new());
        let mut in_flight = VecDeque::new();
        let mut timeout = std::pin::pin!(sleep(Duration::ZERO));
        loop {
            tokio::select! {
                biased;
                committed = writer.committed() => match committed {
                    Ok(upto) => {
                        self.commit.lock().handle_commit(upto);
                        let now = self.clock.uptime();
                        *self.committed.lock() = (upto, now);
                        while let Some((_, since)) = in_flight.pop_front_if(|(at, _)| *at < upto) {
                            meters.commit_us.add(now.saturating_sub(since).as_micros());
                        }
                    }
                    Err(sealed) => return sealed,
                },
                () = self.work.notified() => {}
                () = &mut timeout => {}
            }

            let (now, poll_at) = {
                let mut commit = self.commit.lock();
                // Read under the lock, so that no record in a batch is younger than its stamp.
                let now = self.clock.uptime();
                batches.extend(std::iter::from_fn(|| commit.poll_batch(now)));
                outputs.extend(std::iter::from_fn(|| commit.poll_release()));
                (now, commit.poll_timeout(now))
            };
            timeout.as_mut().reset(self.clock.instant(poll_at));
            outputs.drain(..).for_each(Output::release);
            for batch in batches.drain(..) {
                let entry = encoder.encode(batch, now, self.clock.format_level());
                meters.journal_bytes.add(entry.len());
                in_flight.push_back((writer.append(entry), now));
            }
        }
    }

    fn update<T>(&self, change: impl FnOnce(&mut GroupCommit<Output>) -> T) -> T {
        let now = self.clock.uptime();
        let mut commit = self.commit.lock();
        let result = change(&mut commit);
        let has_work = commit.has_work(now);
        drop(commit);
        if has_work {
            self.work.notify_one();
        }
        result
    }
}
