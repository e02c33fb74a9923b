//! A bookie that is as forgetful as the client must allow for: it serves entries before they are
//! synced, and keeps its fences only in memory.

use std::io;
use std::sync::Arc;

use bytes::BytesMut;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
use tokio::sync::Notify;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::{Disk, Operation, Randomness, Request};
use crate::{Bookie, BookieState, BootCount, Rack, Stream};

const SOCKET_BYTES: usize = 64 << 10;

/// One simulated bookie.
pub struct SimulatedBookie {
    number: usize,
    rack: Rack,
    host: Mutex<Host>,
    /// Not a `watch`, which wakes its waiters in a random order.
    resumed: Notify,
    random: Arc<Randomness>,
}

#[derive(Default)]
struct Host {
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
    pub(super) fn new(number: usize, rack: Rack, random: Arc<Randomness>) -> Self {
        let host = Host { process: Some(Process::default()), ..Host::default() };
        Self { number, rack, host: host.into(), resumed: Notify::new(), random }
    }

    /// Cuts the power: connections end, and what was not synced is lost.
    pub fn kill(&self) {
        let mut host = self.host.lock();
        host.process = None;
        host.disk.revert_to(Instant::now());
        host.disk.forget_fences();
    }

    /// Starts the bookie unless it runs.
    pub fn start(&self) {
        let mut host = self.host.lock();
        if host.process.is_none() {
            host.boot += 1;
            host.process = Some(Process::default());
        }
    }

    /// Pauses or resumes the bookie.
    pub fn set_paused(&self, paused: bool) {
        if let Some(process) = &mut self.host.lock().process {
            process.is_paused = paused;
        }
        self.resumed.notify_waiters();
    }

    /// Has it refuse entries, or take them again.
    pub fn set_full(&self, is_full: bool) {
        self.host.lock().disk.is_full = is_full;
    }

    /// Flips a bit in every entry, without the bookie's knowing.
    pub fn corrupt(&self) {
        self.corrupt_from(0);
    }

    /// The same for every ledger's entries from the number `first` on.
    pub fn corrupt_from(&self, first: u64) {
        let is_chosen = |it: &&mut bytes::Bytes| bytes::Buf::get_u64(&mut it.slice(8..)) >= first;
        for entry in self.host.lock().disk.entries_mut().filter(is_chosen) {
            let mut bytes = entry.to_vec();
            bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
            *entry = bytes.into();
        }
    }

    /// Changes the payloads of every ledger's entries from the number `first` on, and their checksums to match.
    pub fn forge(&self, first: u64) {
        self.forge_with(first..u64::MAX, |payload| payload.iter().map(|byte| !byte).collect());
    }

    /// The same for the entries with these numbers, and with any change.
    pub fn forge_with(&self, entries: std::ops::Range<u64>, change: impl Fn(&[u8]) -> Vec<u8>) {
        for stored in self.host.lock().disk.entries_mut() {
            let ledger = crate::LedgerId::new(bytes::Buf::get_u64(&mut stored.clone()));
            let entry = crate::proto::entry::Entry::decode(ledger, stored.clone());
            if let Some(mut entry) = entry.filter(|it| entries.contains(&it.id)) {
                entry.payload = change(&entry.payload).into();
                let mut header = Vec::new();
                entry.encode_header(ledger, &mut header);
                *stored = [&header[..], &entry.payload].concat().into();
            }
        }
    }

    /// Copies the disk.
    pub fn back_up(&self) {
        let mut host = self.host.lock();
        host.backup = host.disk.clone();
        host.backup.revert_to(Instant::now());
        host.backup.forget_fences();
    }

    /// Kills the bookie, and gives it the last copy of its disk: an empty one if there is none.
    pub fn restore(&self) {
        self.kill();
        let mut host = self.host.lock();
        host.disk = std::mem::take(&mut host.backup);
    }

    pub(super) fn describe(&self) -> Bookie {
        let host = self.host.lock();
        Bookie {
            address: format!("bookie-{}:3181", self.number),
            rack: self.rack.clone(),
            boot: BootCount(host.boot),
            state: if host.process.is_some() {
                BookieState::Writable
            } else {
                BookieState::Unregistered
            },
        }
    }

    pub(super) fn accept(self: &Arc<Self>) -> Option<Box<dyn Stream>> {
        let (near, far) = duplex(SOCKET_BYTES);
        let mut host = self.host.lock();
        let connections = &mut host.process.as_mut()?.connections;
        while connections.try_join_next().is_some() {}
        connections.spawn(self.clone().serve(far));
        Some(Box::new(near))
    }

    /// A writer's entries are answered in order, and all else in any.
    async fn serve(self: Arc<Self>, mut stream: DuplexStream) -> io::Result<()> {
        let (mut received, mut answers) = (BytesMut::new(), FuturesUnordered::new());
        loop {
            while let Some(request) = Request::take(&mut received) {
                if matches!(request.operation, Operation::Add { despite_fence: false, .. }) {
                    stream.write_all(&self.answer(request).await).await?;
                } else {
                    answers.push(self.answer(request));
                }
            }
            tokio::select! {
                biased;
                Some(answer) = answers.next() => stream.write_all(&answer).await?,
                read = stream.read_buf(&mut received) => if read? == 0 {
                    // What was sent is carried out, though nobody listens.
                    answers.count().await;
                    return Ok(());
                },
            }
        }
    }

    async fn answer(&self, request: Request) -> Vec<u8> {
        self.wait_until(Instant::now() + self.random.latency()).await;
        let (synced, mut response) = (Instant::now() + self.random.latency(), Vec::new());
        self.host.lock().disk.answer(request, synced, &mut response);
        self.wait_until(synced).await;
        response
    }

    async fn wait_until(&self, time: Instant) {
        sleep_until(time).await;
        while self.host.lock().process.as_ref().is_some_and(|process| process.is_paused) {
            self.resumed.notified().await;
        }
    }
}
