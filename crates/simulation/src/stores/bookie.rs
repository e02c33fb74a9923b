//! A bookie, over a disk that takes a while to sync.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use driftwood_bookkeeper::simulated::{self, Operation, Request};
use driftwood_protocol::sabotage::Safeguard;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::Slowness;
use crate::world::moments::{self, Moment};
use crate::world::net::{self, Stream};
use crate::world::{Host, chance, now, sleep};

/// How soon the operating system writes what nobody has synced.
const WRITE_BACK: Duration = Duration::from_secs(5);

/// A bookie's disk, which outlives its processes.
#[derive(Clone, Default)]
pub struct Disk {
    ledgers: Arc<Mutex<simulated::Disk<Duration>>>,
    full_until: Arc<Mutex<Duration>>,
    pub slowness: Slowness,
    /// Otherwise each piece of a request is slowed, and a large entry takes several times as long.
    slows_whole_requests: Arc<Mutex<bool>>,
}

impl Disk {
    /// Forgets every write that was not on the disk at `time`: now, for a power cut.
    pub fn revert_to(&self, time: Duration) {
        self.ledgers.lock().revert_to(time);
    }

    /// Flips a bit in one entry of every four.
    pub fn corrupt_entries(&self) {
        for entry in self.ledgers.lock().entries_mut().filter(|_| chance::one_in(4)) {
            let mut damaged = entry.to_vec();
            damaged[chance::within(0..entry.len())] ^= 1;
            *entry = damaged.into();
        }
    }

    /// Slows each request once, however many pieces it arrives in.
    pub fn slow_each_request(&self, until: Duration) {
        *self.slows_whole_requests.lock() = true;
        self.slowness.begin(until);
    }

    pub fn fill(&self, until: Duration) {
        *self.full_until.lock() = until;
    }

    /// Serves the bookie protocol at `address`.
    pub async fn serve(self, address: String) {
        let mut listener = net::listen(&address);
        loop {
            tokio::spawn(self.clone().converse(listener.next().await));
        }
    }

    async fn converse(self, mut stream: Stream) -> io::Result<()> {
        let (mut received, mut responses) = (BytesMut::with_capacity(1024), Vec::new());
        while stream.read_buf(&mut received).await? > 0 {
            let sync = chance::millis(0..if chance::one_in(50) { 60 } else { 3 });
            let sync = sync + self.slowness.delay();
            let synced = now() + if Safeguard::Fsync.is_disabled() { WRITE_BACK } else { sync };
            while let Some(mut request) = Request::take(&mut received) {
                intercept(&mut request.operation, stream.peer().host);
                let mut ledgers = self.ledgers.lock();
                ledgers.is_full = *self.full_until.lock() > now();
                ledgers.answer(request, synced, &mut responses);
            }
            if responses.is_empty() && *self.slows_whole_requests.lock() {
                continue;
            }
            sleep(sync).await;
            stream.write_all(&responses).await?;
            responses.clear();
        }
        Ok(())
    }
}

fn intercept(operation: &mut Operation, client: Host) {
    match operation {
        Operation::Add { despite_fence, .. } => {
            *despite_fence |= Safeguard::LogFencing.is_disabled()
        }
        Operation::Fence => moments::announce(Moment::FencesLedger, client),
        Operation::Read { most, .. } => {
            if *most > 1 {
                moments::announce(Moment::ReadsLog, client);
            }
            // A bookie may cut a batch short.
            if chance::one_in(8) {
                *most = chance::within(1..=*most);
            }
        }
    }
}
