//! A bookie that is as forgetful as the client must allow for: it serves entries before they are
//! synced, and keeps its fences only in memory.

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::{Disk, Luck, Request};
use crate::{Bookie, BookieState, BootCount, Stream};

const SOCKET_BYTES: usize = 64 << 10;

/// One simulated bookie.
pub struct SimulatedBookie {
    number: usize,
    machine: Mutex<Machine>,
    /// Not a `watch`, which wakes its waiters in a random order.
    resumed: Notify,
    luck: Arc<Luck>,
}

#[derive(Default)]
struct Machine {
    boot: i32,
    disk: Disk<Instant>,
    backup: Disk<Instant>,
    process: Option<Process>,
}

#[derive(Default)]
struct Process {
    is_paused: bool,
    connections: JoinSet<io::Result<()>>,
}

impl SimulatedBookie {
    pub(super) fn new(number: usize, luck: Arc<Luck>) -> Self {
        let machine = Machine { process: Some(Process::default()), ..Machine::default() };
        Self { number, machine: machine.into(), resumed: Notify::new(), luck }
    }

    /// Cuts the power: connections end, and what was not synced is lost.
    pub fn kill(&self) {
        let mut machine = self.machine.lock();
        machine.process = None;
        machine.disk.revert_to(Instant::now());
        machine.disk.forget_fences();
    }

    /// Starts the bookie unless it runs.
    pub fn start(&self) {
        let mut machine = self.machine.lock();
        if machine.process.is_none() {
            machine.boot += 1;
            machine.process = Some(Process::default());
        }
    }

    /// Stops the bookie in its tracks, or lets it go on.
    pub fn set_paused(&self, paused: bool) {
        if let Some(process) = &mut self.machine.lock().process {
            process.is_paused = paused;
        }
        self.resumed.notify_waiters();
    }

    /// Copies the disk.
    pub fn back_up(&self) {
        let mut machine = self.machine.lock();
        machine.backup = machine.disk.clone();
        machine.backup.revert_to(Instant::now());
        machine.backup.forget_fences();
    }

    /// Kills the bookie, and gives it the last copy of its disk: an empty one if there is none.
    pub fn restore(&self) {
        self.kill();
        let mut machine = self.machine.lock();
        machine.disk = std::mem::take(&mut machine.backup);
    }

    pub(super) fn describe(&self) -> Bookie {
        let machine = self.machine.lock();
        Bookie {
            address: format!("bookie-{}:3181", self.number),
            rack: format!("rack-{}", self.number % 3),
            boot: BootCount(machine.boot),
            state: if machine.process.is_some() {
                BookieState::Writable
            } else {
                BookieState::Unregistered
            },
        }
    }

    pub(super) fn accept(self: &Arc<Self>) -> Option<Box<dyn Stream>> {
        let (near, far) = duplex(SOCKET_BYTES);
        let mut machine = self.machine.lock();
        let connections = &mut machine.process.as_mut()?.connections;
        while connections.try_join_next().is_some() {}
        connections.spawn(self.clone().serve(far));
        Some(Box::new(near))
    }

    async fn serve(self: Arc<Self>, mut stream: DuplexStream) -> io::Result<()> {
        let mut received = BytesMut::new();
        while stream.read_buf(&mut received).await? > 0 {
            while let Some(request) = Request::take(&mut received) {
                self.dawdle_until(Instant::now() + self.luck.latency()).await;
                let (synced, mut response) = (Instant::now() + self.luck.latency(), Vec::new());
                self.machine.lock().disk.answer(request, synced, &mut response);
                self.dawdle_until(synced).await;
                stream.write_all(&response).await?;
            }
        }
        Ok(())
    }

    async fn dawdle_until(&self, time: Instant) {
        sleep_until(time).await;
        while self.machine.lock().process.as_ref().is_some_and(|process| process.is_paused) {
            self.resumed.notified().await;
        }
    }
}
