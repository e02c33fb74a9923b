//! A program that is not live, and how far it has been rebuilt.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::Recovery;
use driftwood_protocol::{Checkpoint, Epoch, Position, Spec};
use driftwood_runtime::Sleeper;
use driftwood_worker::{Command, Depth, Event, Lost};
use tokio::time::timeout;

use crate::holder::{Holders, Opened, Point};
use crate::progress::{PROBE_EVERY, Progress, Wait, waiting_for};
use crate::scheduled_worker::ScheduledWorker;

/// What replaying some records costs.
#[derive(Clone, Copy, Debug, Default)]
pub struct Cost {
    pub time: Duration,
    pub bytes: usize,
}

impl std::ops::Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { time: self.time + other.time, bytes: self.bytes + other.bytes }
    }
}

/// What an incarnation needs to know of the program that it is given.
#[derive(Default)]
pub struct Restored {
    pub checkpoint: Checkpoint,
    /// The capture after that which was restored, if there was one.
    pub draft: Option<Point>,
    /// Whether some of its tail came from its last owner, and not from the journal.
    pub has_forwarded_chunks: bool,
    /// The sequence number of the next chunk.
    pub chunks: u64,
    /// What was replayed on top of the drafts.
    pub tail: Cost,
    /// When the program's last owner was last heard of, by the uptime of the last one that ran it.
    pub stopped_at: Option<Duration>,
    pub recovery: Recovery,
    /// The program, if it has been idle since its checkpoint. It then has no worker.
    pub sleeper: Option<Box<Sleeper>>,
    /// Whether it is awake and its lineage names its parent's past, which is kept until it has a checkpoint.
    pub is_fresh_fork: bool,
    /// The last incarnation that ran it.
    pub last_live: Epoch,
}

pub struct Replica {
    pub(super) spec: Arc<Spec>,
    pub(super) restored: Restored,
    pub(super) worker: Option<Box<ScheduledWorker>>,
    /// What it was begun from. A sleeper keeps the layers, in case the log shows that it has run since.
    pub(super) chain: Opened,
    /// Everything before this position in this epoch's span has been replayed.
    pub(super) cursor: (Epoch, Position),
}

impl Replica {
    /// A replica of `checkpoint`, or of a `draft` after it, with nothing loaded yet.
    pub(super) fn new(spec: &Arc<Spec>, checkpoint: Checkpoint, draft: Option<Point>) -> Self {
        let epoch = draft.map(|it| it.moment.epoch).or(checkpoint.layers.last().map(|it| it.epoch));
        Self {
            spec: spec.clone(),
            cursor: cursor_after(draft),
            worker: None,
            chain: Opened::default(),
            restored: Restored {
                chunks: draft.map_or(checkpoint.chunks, |it| it.resume.chunks),
                checkpoint,
                draft,
                last_live: epoch.unwrap_or_default(),
                ..Restored::default()
            },
        }
    }

    pub fn into_parts(self) -> (Restored, Option<Box<ScheduledWorker>>, Opened) {
        (self.restored, self.worker, self.chain)
    }

    pub(super) fn send(&mut self, command: Command) {
        self.worker.as_mut().expect("it has been loaded").send(command);
    }

    pub(super) async fn recv(&mut self) -> Result<Event, Lost> {
        self.worker.as_mut().expect("it has been loaded").recv().await
    }

    /// Fetches what its first user would otherwise wait for. A sleeper has no worker to load it.
    pub(super) async fn load_heap(&mut self, holders: &Holders) {
        if let Some(worker) = &mut self.worker {
            let prefetch =
                async { while worker.prefetch(Depth::Heap) && worker.recv().await.is_ok() {} };
            return waiting_for(Wait::Worker, prefetch).await;
        }
        let mut bring = pin!(holders.bring(self.spec.id, &self.restored.checkpoint.layers));
        let progress = Progress::current();
        while timeout(PROBE_EVERY, &mut bring).await.is_err() {
            if progress.is_downloading() {
                progress.advance();
            }
        }
    }

    /// How many chunks were before the moment that was restored.
    pub(super) fn restored_chunks(&self) -> u64 {
        let Restored { checkpoint, draft, .. } = &self.restored;
        draft.map_or(checkpoint.chunks, |it| it.resume.chunks)
    }

    /// How long replaying up to so many `chunks` would take, at its pace so far.
    pub(super) fn time_to_reach(&self, chunks: u64) -> Duration {
        let count = |chunks: u64| u32::try_from(chunks).unwrap_or(u32::MAX);
        let replayed = count(self.restored.chunks - self.restored_chunks());
        let pace = self.restored.tail.time.checked_div(replayed).unwrap_or_default();
        pace.saturating_mul(count(chunks.saturating_sub(self.restored.chunks)))
    }

    /// Whether it rests on anything but what is saved.
    pub(super) fn has_drafts(&self) -> bool {
        self.restored.draft.is_some() || self.restored.has_forwarded_chunks
    }
}

/// Where replay begins after `draft`.
pub(super) fn cursor_after(draft: Option<Point>) -> (Epoch, Position) {
    draft.map(|it| (it.moment.epoch, it.resume.from)).unwrap_or_default()
}
