//! The executor's computer and its cables.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use async_trait::async_trait;
use driftwood_executor::Platform;
use driftwood_net::{Listener, Network, Pipes, Socket};
use driftwood_runtime::{Artifact, Engine, World};
use driftwood_worker::{Command, Connection, Event, InProcess, Launcher, Sample, Template};
use parking_lot::Mutex;
use tokio::io::{copy_bidirectional, duplex, join};
use tokio::task::JoinSet;
use tokio::time::Instant;

/// Each job takes a tenth of a virtual second, so a guest that computes sees minutes go by.
pub struct SlowMachine(Arc<()>, Instant);

pub const JOB_TIME: Duration = Duration::from_millis(100);

impl SlowMachine {
    /// No task runs while a guest does, so its slices are ended by a thread.
    pub fn new(engine: Engine) -> Self {
        let life = Arc::new(());
        let alive = Arc::downgrade(&life);
        std::thread::spawn(move || {
            while alive.strong_count() > 0 {
                std::thread::sleep(Duration::from_micros(200));
                engine.tick();
            }
        });
        Self(life, Instant::now())
    }
}

impl World for SlowMachine {
    fn uptime(&self) -> Duration {
        self.1.elapsed()
    }

    fn wall(&self) -> Duration {
        Duration::ZERO
    }

    fn entropy(&self, out: &mut [u8]) {
        rand::fill(out);
    }
}

impl Platform for SlowMachine {
    fn cores(&self) -> usize {
        1
    }

    fn is_short_of_memory(&self) -> bool {
        false
    }

    fn spawn_blocking(&self, _: bool, job: Box<dyn FnOnce() + Send>) {
        let life = self.0.clone();
        tokio::spawn(async move {
            tokio::time::sleep(JOB_TIME).await;
            job();
            drop(life);
        });
    }
}

/// A network whose connections to anchors can be broken.
#[derive(Default)]
pub struct Cables {
    pub pipes: Arc<Pipes>,
    links: Mutex<JoinSet<io::Result<(u64, u64)>>>,
    is_cut: AtomicBool,
    /// Each connection to this address passes its first milliseconds, and then nothing more.
    pub stifled: Mutex<String>,
}

impl Cables {
    pub const CONTROLLER: &str = "127.0.0.1:1";

    /// While they are cut, no link can be made.
    pub fn set_cut(&self, is_cut: bool) {
        self.is_cut.store(is_cut, Ordering::Relaxed);
        self.break_links();
    }

    pub fn break_links(&self) {
        self.links.lock().abort_all();
    }
}

#[async_trait]
impl Network for Cables {
    async fn connect(&self, address: &str) -> io::Result<Socket> {
        let socket = self.pipes.connect(address).await?;
        if address == Self::CONTROLLER {
            return Ok(socket);
        } else if self.is_cut.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::HostUnreachable.into());
        }
        let ((near, mut far), mut socket) = (duplex(1 << 16), join(socket.reader, socket.writer));
        let is_stifled = *self.stifled.lock() == address;
        self.links.lock().spawn(async move {
            let mut copy = std::pin::pin!(copy_bidirectional(&mut far, &mut socket));
            if is_stifled {
                _ = tokio::time::timeout(Duration::from_millis(1), &mut copy).await;
                tokio::time::sleep(Duration::from_secs(10)).await;
                return Ok((0, 0));
            }
            copy.await
        });
        Ok(Socket::new(near))
    }

    async fn listen(&self, address: &str) -> io::Result<Box<dyn Listener>> {
        self.pipes.listen(address).await
    }
}

/// Workers whose next event makes the task that reads it panic, or that cannot be started.
pub struct Treacherous<T>(pub T, pub Arc<Treachery>);

/// Each strikes once.
#[derive(Default)]
pub struct Treachery {
    pub panics: AtomicBool,
    pub fails_to_start: AtomicBool,
}

#[async_trait]
impl Launcher for Treacherous<InProcess> {
    async fn load(&self, artifact: Artifact) -> io::Result<Arc<dyn Template>> {
        Ok(Arc::new(Treacherous(self.0.load(artifact).await?, self.1.clone())))
    }
}

#[async_trait]
impl Template for Treacherous<Arc<dyn Template>> {
    async fn overlaid(&self, overlay: bytes::Bytes) -> io::Result<Arc<dyn Template>> {
        Ok(Arc::new(Self(self.0.overlaid(overlay).await?, self.1.clone())))
    }

    fn start(&self) -> io::Result<Box<dyn Connection>> {
        if self.1.fails_to_start.swap(false, Ordering::Relaxed) {
            return Err(io::ErrorKind::ConnectionReset.into());
        }
        Ok(Box::new(Treacherous(self.0.start()?, self.1.clone())))
    }

    fn is_usable(&self) -> bool {
        true
    }
}

impl Connection for Treacherous<Box<dyn Connection>> {
    fn push(&mut self, command: Command) {
        self.0.push(command);
    }

    fn push_arriving(
        &mut self,
        layer: driftwood_image::Source,
    ) -> io::Result<Box<dyn driftwood_worker::Line>> {
        self.0.push_arriving(layer)
    }

    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<Event>> {
        self.0.poll_event(cx).map_ok(|event| {
            assert!(!self.1.panics.swap(false, Ordering::Relaxed), "a bug");
            event
        })
    }

    fn sample(&self) -> Option<Sample> {
        self.0.sample()
    }

    fn kill(&self) {
        self.0.kill();
    }
}
