//! Workers as Tokio tasks, so that a simulation runs the real [`Runner`] in virtual time.

use std::io;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use driftwood_image::Source;
use driftwood_runtime::{Artifact, Code, Engine, World};
use tokio::io::{DuplexStream, duplex};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use crate::asking::ask_ahead;
use crate::runner::Runner;
use crate::{Command, Connection, Event, Launcher, Line, Sample, Template};

/// Stands for a socket's buffer: a worker waits once its executor is this far behind.
const EVENTS_QUEUED_MAX: usize = 64;

/// Launches workers that are tasks on the current runtime. Nothing here ends a guest's time slice.
#[derive(Clone)]
pub struct InProcess {
    /// Runs their guests.
    pub engine: Engine,
    /// Their machine's clocks and entropy.
    pub world: Arc<dyn World>,
    /// Says how much virtual time the next job takes, or the next slice that a guest uses up.
    pub delay: Arc<dyn Fn() -> Duration + Send + Sync>,
}

struct Loaded(InProcess, Code);

struct Task {
    commands: mpsc::UnboundedSender<(Command, Option<DuplexStream>)>,
    events: mpsc::Receiver<Event>,
    task: AbortOnDropHandle<()>,
}

#[async_trait]
impl Launcher for InProcess {
    async fn load(&self, artifact: Artifact) -> io::Result<Arc<dyn Template>> {
        let code = self.engine.load_verified(&artifact).map_err(io::Error::other)?;
        Ok(Arc::new(Loaded(self.clone(), code)))
    }
}

#[async_trait]
impl Template for Loaded {
    async fn overlaid(&self, overlay: bytes::Bytes) -> io::Result<Arc<dyn Template>> {
        Ok(Arc::new(Self(self.0.clone(), self.1.overlaid(&overlay).map_err(io::Error::other)?)))
    }

    fn start(&self) -> io::Result<Box<dyn Connection>> {
        let Self(launcher, code) = self;
        let (commands, inbox) = mpsc::unbounded_channel();
        let (outbox, events) = mpsc::channel(EVENTS_QUEUED_MAX);
        let runner = Runner::new(code.clone(), launcher.world.clone());
        let task = tokio::spawn(launcher.clone().drive(runner, inbox, outbox));
        Ok(Box::new(Task { commands, events, task: AbortOnDropHandle::new(task) }))
    }

    fn is_usable(&self) -> bool {
        true
    }
}

impl InProcess {
    async fn drive(
        self,
        mut runner: Runner,
        mut commands: mpsc::UnboundedReceiver<(Command, Option<DuplexStream>)>,
        events: mpsc::Sender<Event>,
    ) {
        let mut jobs = JoinSet::new();
        loop {
            if runner.is_busy() {
                sleep((self.delay)()).await;
            } else {
                tokio::select! {
                    biased;
                    Some(Ok(done)) = jobs.join_next() => runner.handle_done(done),
                    Some(command) = commands.recv() => runner.handle_command(once_arrived(command).await),
                    else => return,
                }
            }
            while let Some(Ok(done)) = jobs.try_join_next() {
                runner.handle_done(done);
            }
            while let Ok(command) = commands.try_recv() {
                runner.handle_command(once_arrived(command).await);
            }
            runner.run(Duration::default);
            while let Some(job) = runner.poll_job() {
                let delay = sleep((self.delay)());
                jobs.spawn(async {
                    delay.await;
                    job.run()
                });
            }
            while let Some(event) = runner.poll_event() {
                _ = events.send(event).await;
            }
        }
    }
}

/// Asks for all of a layer that is still arriving, in an order that races its executor's own.
async fn once_arrived((command, line): (Command, Option<DuplexStream>)) -> Command {
    if let (Command::Layer(layer), Some(mut line)) = (&command, line) {
        let bytes = layer.size();
        for range in [bytes / 2..bytes, 0..bytes / 2] {
            if ask_ahead(&mut line, range).await.is_err() {
                return std::future::pending().await;
            }
        }
    }
    command
}

impl Connection for Task {
    fn push(&mut self, command: Command) {
        _ = self.commands.send((command, None));
    }

    fn push_arriving(&mut self, layer: Source) -> io::Result<Box<dyn Line>> {
        let (ours, theirs) = duplex(16);
        _ = self.commands.send((Command::Layer(layer), Some(theirs)));
        Ok(Box::new(ours))
    }

    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Event>> {
        self.events.poll_recv(cx).map(|event| event.ok_or(io::ErrorKind::UnexpectedEof.into()))
    }

    fn sample(&self) -> Option<Sample> {
        Some(Sample { is_runnable: true, ..Sample::default() })
    }

    fn kill(&self) {
        self.task.abort();
    }
}
