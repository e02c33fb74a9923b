//! A bookie: version 2 of the wire protocol, over a disk that takes a while to sync.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, BufMut, Bytes, BytesMut};
use driftwood_protocol::sabotage::Safeguard;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::world::moments::{self, Moment};
use crate::world::net::{self, Stream};
use crate::world::{Host, chance, now, sleep};

const VERSION: u8 = 2;
const ADD: u8 = 1;
const FENCE: u8 = 2;
const READ: u8 = 7;
const DESPITE_FENCE: u16 = 2;
const KEY_BYTES: usize = 20;
const OK: u32 = 0;
const NO_ENTRY: u32 = 2;
const READ_ONLY: u32 = 105;
const FENCED: u32 = 104;
/// How soon the operating system writes what nobody has synced.
const WRITE_BACK: Duration = Duration::from_secs(5);

/// A bookie's disk, which outlives its processes.
#[derive(Clone, Default)]
pub struct Disk {
    ledgers: Arc<Mutex<BTreeMap<u64, Ledger>>>,
    full_until: Arc<Mutex<Duration>>,
}

/// Each write is visible at once, and comes with the time at which it is on the disk.
#[derive(Default)]
struct Ledger {
    entries: BTreeMap<u64, (Bytes, Duration)>,
    fenced: Option<Duration>,
}

impl Disk {
    /// Forgets every write that was not on the disk at `time`: now, for a power cut.
    pub fn revert_to(&self, time: Duration) {
        for ledger in self.ledgers.lock().values_mut() {
            ledger.entries.retain(|_, (_, synced)| *synced <= time);
            ledger.fenced.take_if(|synced| *synced > time);
        }
    }

    /// Flips a bit in one entry of every four.
    pub fn scratch(&self) {
        let mut ledgers = self.ledgers.lock();
        let entries = ledgers.values_mut().flat_map(|ledger| ledger.entries.values_mut());
        for (entry, _) in entries.filter(|_| chance::one_in(4)) {
            let mut damaged = entry.to_vec();
            damaged[chance::within(0..entry.len())] ^= 1;
            *entry = damaged.into();
        }
    }

    pub fn fill(&self, until: Duration) {
        *self.full_until.lock() = until;
    }

    /// Is a bookie.
    pub async fn serve(self, address: String) {
        let mut door = net::listen(&address);
        loop {
            tokio::spawn(self.clone().converse(door.next().await));
        }
    }

    async fn converse(self, mut stream: Stream) -> io::Result<()> {
        let (mut received, mut responses) = (BytesMut::with_capacity(1024), Vec::new());
        while stream.read_buf(&mut received).await? > 0 {
            let sync = chance::millis(0..if chance::one_in(50) { 60 } else { 3 });
            let synced = now() + if Safeguard::Fsync.is_disabled() { WRITE_BACK } else { sync };
            while let Some(size) = received.first_chunk().map(|it| u32::from_be_bytes(*it) as usize)
                && received.len() >= 4 + size
            {
                let request = Bytes::copy_from_slice(&received[4..4 + size]);
                received.advance(4 + size);
                frame(&mut responses, &self.answer(request, stream.peer().host, synced));
            }
            sleep(sync).await;
            stream.write_all(&responses).await?;
            responses.clear();
        }
        Ok(())
    }

    fn answer(&self, mut request: Bytes, client: Host, synced: Duration) -> Vec<u8> {
        let (_version, op, flags) = (request.get_u8(), request.get_u8(), request.get_u16());
        if op == ADD {
            request.advance(KEY_BYTES);
        }
        let entry = request.clone();
        let (id, first) = (request.get_u64(), request.get_u64());
        let mut ledgers = self.ledgers.lock();
        let ledger = ledgers.entry(id).or_default();
        let (status, body) = match op {
            ADD if *self.full_until.lock() > now() => (READ_ONLY, Vec::new()),
            ADD => (ledger.add(first, entry, flags, synced), Vec::new()),
            FENCE => {
                moments::announce(Moment::FencesLedger, client);
                ledger.fence(synced)
            }
            READ => {
                let (_tag, most) = (request.get_u64(), request.get_u32());
                if most > 1 {
                    moments::announce(Moment::ReadsLog, client);
                }
                ledger.read(first, most)
            }
            _ => panic!("a bookie was sent the unknown operation {op}"),
        };
        let mut response = vec![VERSION, op, 0, 0];
        response.put_u32(status);
        response.put_u64(id);
        response.put_u64(first);
        response.extend(body);
        response
    }
}

impl Ledger {
    fn add(&mut self, id: u64, entry: Bytes, flags: u16, synced: Duration) -> u32 {
        if self.fenced.is_some() && flags != DESPITE_FENCE && !Safeguard::LogFencing.is_disabled() {
            return FENCED;
        }
        let earlier = self.entries.get(&id).map_or(synced, |(_, time)| synced.min(*time));
        self.entries.insert(id, (entry, earlier));
        OK
    }

    fn fence(&mut self, synced: Duration) -> (u32, Vec<u8>) {
        self.fenced = Some(self.fenced.map_or(synced, |earlier| earlier.min(synced)));
        let last = self.entries.last_key_value();
        last.map_or((NO_ENTRY, Vec::new()), |(_, (entry, _))| (OK, entry.to_vec()))
    }

    fn read(&self, first: u64, most: u32) -> (u32, Vec<u8>) {
        let most = if chance::one_in(8) { chance::within(1..=most) } else { most };
        let mut batch = vec![0; 8];
        let entries = (first..first + u64::from(most)).map_while(|id| self.entries.get(&id));
        entries.for_each(|(entry, _)| frame(&mut batch, entry));
        (if self.entries.contains_key(&first) { OK } else { NO_ENTRY }, batch)
    }
}

fn frame(out: &mut Vec<u8>, bytes: &[u8]) {
    out.put_u32(u32::try_from(bytes.len()).expect("frames are small"));
    out.put_slice(bytes);
}
