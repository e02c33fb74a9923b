//! An executor's workers, which faults can kill or stop one at a time.

use std::io;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use async_trait::async_trait;
use driftwood_protocol::ProgramId;
use driftwood_protocol::stream::Frame;
use driftwood_runtime::Artifact;
use driftwood_worker::{Command, Connection, Event, InProcess, Launcher, Sample, Template};
use parking_lot::Mutex;

use crate::guest;
use crate::history::Refusals;
use crate::world::moments::{Moment, announce, announce_drop};
use crate::world::{chance, current, now, tally};

/// All the workers of one machine.
#[derive(Clone, Default)]
pub struct Workers(Arc<Mutex<Vec<Weak<Mutex<Fate>>>>>, Refusals, Arc<Mutex<Duration>>);

#[derive(Default)]
struct Fate {
    is_killed: bool,
    stopped_until: Duration,
    /// How much of the core it needs before it has started.
    work_left: Duration,
    executor: Option<Waker>,
    program: Option<ProgramId>,
    is_live: bool,
    refusals: Refusals,
}

impl Drop for Fate {
    fn drop(&mut self) {
        announce_drop();
    }
}

impl Workers {
    pub fn new(refusals: Refusals) -> Self {
        Self(Arc::default(), refusals, Arc::default())
    }

    /// Launches as `launcher` does, where [`Self::harm`] can reach the workers.
    pub fn launcher(&self, launcher: InProcess, is_flawed: bool) -> Arc<dyn Launcher> {
        Arc::new(Harmable(Processor { launcher, is_flawed }, self.clone()))
    }

    /// Whether one of them has the program's memory.
    pub fn run(&self, program: ProgramId) -> bool {
        let runs = |fate: &Fate| fate.is_live && fate.program == Some(program);
        self.0.lock().iter().filter_map(Weak::upgrade).any(|fate| runs(&fate.lock()))
    }

    /// How many there are.
    pub fn count(&self) -> u64 {
        self.0.lock().iter().filter(|fate| fate.strong_count() > 0).count() as u64
    }

    /// Those that start from now on need so much of the machine's one core.
    pub fn set_restore_time(&self, time: Duration) {
        *self.2.lock() = time;
    }

    /// Shares so much of that core among all that need it.
    pub fn work_on_restores(&self, time: Duration) {
        let mut busy = Vec::from_iter(self.0.lock().iter().filter_map(Weak::upgrade));
        busy.retain(|fate| !fate.lock().work_left.is_zero());
        for fate in &busy {
            let fate = &mut *fate.lock();
            let share = time / u32::try_from(busy.len()).unwrap_or(u32::MAX);
            fate.work_left = fate.work_left.saturating_sub(share);
            if fate.work_left.is_zero() {
                tally("restores that took time");
                fate.executor.take().into_iter().for_each(Waker::wake);
            }
        }
    }

    /// Kills some of them, and stops some others `until` then.
    pub fn harm(&self, until: Duration) {
        for fate in self.0.lock().iter().filter_map(Weak::upgrade) {
            let fate = &mut *fate.lock();
            match chance::within(0..3) {
                0 => fate.is_killed = true,
                1 => fate.stopped_until = until,
                _ => continue,
            }
            tally("workers harmed");
            fate.executor.take().into_iter().for_each(Waker::wake);
        }
    }
}

struct Harmable<T, S = Workers>(T, S);

/// A flawed one runs other code than it is given. Its executor never sees that code, and so cannot pass it on.
struct Processor {
    launcher: InProcess,
    is_flawed: bool,
}

#[async_trait]
impl Launcher for Harmable<Processor> {
    async fn load(&self, artifact: Artifact) -> io::Result<Arc<dyn Template>> {
        let Processor { launcher, is_flawed } = &self.0;
        let artifact = if *is_flawed { guest::miscompiled(&artifact) } else { artifact };
        Ok(Arc::new(Harmable(launcher.load(artifact).await?, self.1.clone())))
    }
}

#[async_trait]
impl Template for Harmable<Arc<dyn Template>> {
    async fn overlaid(&self, overlay: bytes::Bytes) -> io::Result<Arc<dyn Template>> {
        Ok(Arc::new(Self(self.0.overlaid(overlay).await?, self.1.clone())))
    }

    fn start(&self) -> io::Result<Box<dyn Connection>> {
        let (fate, mut all) = (Arc::<Mutex<Fate>>::default(), self.1.0.lock());
        fate.lock().refusals = self.1.1.clone();
        fate.lock().work_left = *self.1.2.lock();
        all.retain(|fate| fate.strong_count() > 0);
        all.push(Arc::downgrade(&fate));
        Ok(Box::new(Harmable(self.0.start()?, fate)))
    }

    fn is_usable(&self) -> bool {
        true
    }
}

impl Connection for Harmable<Box<dyn Connection>, Arc<Mutex<Fate>>> {
    fn push(&mut self, command: Command) {
        match &command {
            Command::Start(spec) | Command::Fork(spec, _) => self.1.lock().program = Some(spec.id),
            Command::GoLive { .. } => self.1.lock().is_live = true,
            _ => {}
        }
        match command {
            Command::Try(_) => announce(Moment::StartsSuccessor, current().host),
            Command::HandOver(..) => announce(Moment::AsksForState, current().host),
            Command::TakeOver(_) => announce(Moment::GetsState, current().host),
            Command::Fork(..) => announce(Moment::Forks, current().host),
            Command::LookOut(..) => announce(Moment::Reviews, current().host),
            _ => {}
        }
        self.0.push(command);
    }

    fn push_arriving(
        &mut self,
        layer: driftwood_image::Source,
    ) -> io::Result<Box<dyn driftwood_worker::Line>> {
        crate::world::tally("layers paged in");
        self.0.push_arriving(layer)
    }

    /// A stopped worker's events wait. The executor's watchdog has this polled again.
    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Event>> {
        let fate = &mut *self.1.lock();
        fate.executor = Some(cx.waker().clone());
        match fate {
            Fate { is_killed: true, .. } => Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into())),
            Fate { stopped_until, .. } if now() < *stopped_until => Poll::Pending,
            Fate { work_left, .. } if !work_left.is_zero() => Poll::Pending,
            Fate { refusals, .. } => self.0.poll_event(cx).map_ok(|event| {
                if let Event::Frame(.., Frame::Data { bytes, .. }) = &event {
                    refusals.handle_output(bytes);
                }
                if matches!(event, Event::TookOver) {
                    announce(Moment::JournalsSuccessor, current().host);
                }
                event
            }),
        }
    }

    fn sample(&self) -> Option<Sample> {
        let is_stopped = now() < self.1.lock().stopped_until;
        Some(Sample { is_stopped, is_runnable: !is_stopped, cpu_ticks: 0 })
    }

    fn kill(&self) {
        self.0.kill();
    }
}
