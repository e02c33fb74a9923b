//! Runs new code with no anchors, to see how it does before anything depends on that.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::upgrade::{LEGACY_BYTES_MAX, NotUpgraded};
use driftwood_protocol::{Checkpoint, Layer, Position, Spec};
use driftwood_runtime::FILES_MEMORY;
use driftwood_worker::{Activity, Command, Event, FailureKind, Inheritance};
use tokio::time::{Instant, sleep_until, timeout};

use super::{Cost, Failed, Replica, Restorer};
use crate::log::Log;
use crate::platform::Clock;
use crate::scheduled_worker::ScheduledWorker;

/// Users are waiting meanwhile.
const TAKE_OVER_WITHIN: Duration = Duration::from_secs(10);
/// Its records stay in memory until it has passed. They hold the state, the streams and any exported files.
const RECORD_BYTES_MAX: usize = LEGACY_BYTES_MAX + (80 << 20);
/// The log's other programs wait behind at most this much of a large state.
const INSTALMENT_BYTES: usize = 2 << 20;

/// A program on trial, and the chunks that it has made.
pub struct Trial {
    replica: Replica,
    clock: Arc<Clock>,
    chunks: Vec<Bytes>,
    /// The uptime at which the guest wants to run.
    timer: Option<Duration>,
    /// The last that its SDK has sent in a dry run.
    pub(super) survey: Option<Bytes>,
}

/// What new code is started with.
#[derive(Debug)]
pub struct Start {
    pub spec: Arc<Spec>,
    pub inheritance: Inheritance,
    /// The old code's checkpoint, if that has files.
    pub layers: Vec<Layer>,
    /// How long it may take to listen.
    pub within: Duration,
}

/// New code that has been started, and how it has done so far.
pub struct Candidate {
    /// The files that it began with: those exported, and the id of those in a checkpoint.
    files: (Vec<Bytes>, Option<u128>),
    pub trial: Result<Trial, NotUpgraded>,
}

impl Restorer {
    /// Starts new code, and runs it until it waits for users, unless `earlier` had the same files.
    pub async fn start_successor(
        &self,
        start: Start,
        earlier: Option<Box<Candidate>>,
        clock: Arc<Clock>,
    ) -> Box<Candidate> {
        let Start { spec, inheritance, layers, within } = start;
        let checkpoint = Checkpoint { layers, chunks: 0 };
        let open = in_time(within, async { Ok(self.open(&spec, &checkpoint, None).await??) });
        let opened = self.holders.reopening(spec.id, open).await;
        let top = opened.as_ref().ok().and_then(|replica| replica.chain.layers.last());
        let files = (inheritance.files.clone(), top.and_then(|top| top.id_of(FILES_MEMORY)));
        if let Some(mut earlier) = earlier.filter(|it| it.files == files && opened.is_ok()) {
            if let Ok(trial) = &mut earlier.trial {
                trial.replica.restored.checkpoint = checkpoint;
            }
            return earlier;
        }
        let trial = async {
            let replica = in_time(within, self.load(opened?)).await?;
            Trial::begin(replica, inheritance, clock, within).await
        };
        Box::new(Candidate { files, trial: trial.await })
    }
}

pub(super) async fn in_time(
    within: Duration,
    step: impl Future<Output = Result<Replica, Failed>>,
) -> Result<Replica, NotUpgraded> {
    match timeout(within, step).await.map(|outcome| outcome.map_err(|failed| failed.error)) {
        Ok(Ok(replica)) => Ok(replica),
        Ok(Err(error)) if error.may_pass() => Err(NotUpgraded::Interrupted(error.to_string())),
        Ok(Err(error)) => {
            Err(NotUpgraded::Refused(format!("the new code cannot be started: {error}")))
        }
        Err(_) => Err(NotUpgraded::Interrupted("the new code was not loaded in time".into())),
    }
}

impl Candidate {
    /// Gives new code what the old has handed over.
    pub async fn take_over(mut self: Box<Self>, legacy: Vec<Bytes>) -> Box<Self> {
        if let Ok(trial) = self.trial {
            self.trial = trial.take_over(legacy).await;
        }
        self
    }
}

impl Trial {
    pub(super) fn of(replica: Replica, clock: Arc<Clock>) -> Self {
        Self { replica, clock, chunks: Vec::new(), timer: None, survey: None }
    }

    /// Runs new code until it waits for users.
    pub(super) async fn begin(
        replica: Replica,
        inheritance: Inheritance,
        clock: Arc<Clock>,
        within: Duration,
    ) -> Result<Self, NotUpgraded> {
        let mut trial = Self::of(replica, clock);
        trial.worker().send(Command::Try(inheritance));
        let late = "does not listen. It gets no network until it has taken over";
        trial.run_until(within, late, |event| matches!(event, Event::Listening)).await?;
        Ok(trial)
    }

    pub(super) async fn take_over(mut self, legacy: Vec<Bytes>) -> Result<Self, NotUpgraded> {
        self.worker().send(Command::TakeOver(legacy));
        let late = "does not answer. It gets no network until it has taken over";
        self.run_until(TAKE_OVER_WITHIN, late, |event| matches!(event, Event::TookOver)).await?;
        self.replica.restored.stopped_at = Some(self.clock.uptime());
        Ok(self)
    }

    /// Appends its chunks as those of `id`, and returns the replica that a replay of them would make.
    pub async fn journal(self, log: &Log, id: Incarnation) -> Replica {
        let (mut replica, mut unsynced_bytes) = (self.replica, 0);
        for chunk in self.chunks {
            if unsynced_bytes >= INSTALMENT_BYTES {
                log.sync().await;
                unsynced_bytes = 0;
            }
            log.append(id, replica.restored.chunks, &chunk);
            replica.restored.chunks += 1;
            unsynced_bytes += chunk.len();
        }
        (replica.restored.last_live, replica.cursor) = (id.epoch, (id.epoch, Position(u64::MAX)));
        replica
    }

    async fn run_until(
        &mut self,
        within: Duration,
        otherwise: &str,
        mut is_over: impl FnMut(&Event) -> bool,
    ) -> Result<(), NotUpgraded> {
        let began = Instant::now();
        let run = async {
            while !is_over(&self.next_event().await?) {}
            Ok(())
        };
        let late = |_| Err(NotUpgraded::Refused(format!("the new code {otherwise}")));
        let outcome = timeout(within, run).await.unwrap_or_else(late);
        let tail = &mut self.replica.restored.tail;
        *tail = *tail + Cost { time: began.elapsed(), bytes: 0 };
        outcome
    }

    /// A trap is the new code's refusal.
    async fn next_event(&mut self) -> Result<Event, NotUpgraded> {
        match self.next_event_or_trap().await? {
            Event::Failed(why) => {
                Err(NotUpgraded::Refused(format!("the new code has not taken over: {why}")))
            }
            event => Ok(event),
        }
    }

    pub(super) async fn next_event_or_trap(&mut self) -> Result<Event, NotUpgraded> {
        let alarm = self.timer.map(|at| self.clock.instant(at));
        let worker = self.replica.worker.as_mut().expect("it has been loaded");
        let event = tokio::select! {
            biased;
            event = worker.recv() => event,
            () = sleep_until(alarm.unwrap_or_else(Instant::now)), if alarm.is_some() => {
                self.timer = None;
                worker.send(Command::Run);
                worker.recv().await
            }
        };
        let event = event.map_err(|lost| NotUpgraded::Interrupted(lost.to_string()))?;
        match &event {
            Event::Status(status) => {
                self.timer =
                    if let Activity::Blocked { until } = status.activity { until } else { None };
            }
            Event::Chunk(chunk) => {
                self.replica.restored.tail.bytes += chunk.len();
                self.chunks.push(chunk.clone());
            }
            Event::Survey(survey) => self.survey = Some(survey.clone()),
            Event::Failed(why)
                if matches!(why.kind, FailureKind::Trap | FailureKind::NoRoom(_)) => {}
            Event::Failed(why) => return Err(NotUpgraded::Interrupted(why.to_string())),
            _ => {}
        }
        if self.replica.restored.tail.bytes > RECORD_BYTES_MAX {
            return Err(NotUpgraded::Refused("the new code makes too many records".into()));
        }
        Ok(event)
    }

    pub(super) fn worker(&mut self) -> &mut ScheduledWorker {
        self.replica.worker.as_mut().expect("it has been loaded")
    }
}
