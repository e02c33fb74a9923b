//! Appending to a ledger's file from a thread of its own: two syncs for all that has queued up.

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::mpsc;
use std::task::{Context, Poll};
use std::thread;

use bytes::Bytes;
use tokio::sync::mpsc as async_mpsc;
use tracing::warn;

use super::acknowledged::Acknowledged;
use super::{
    ACKNOWLEDGED, ENTRIES, OFFSETS, OPEN, SIZE_STEP_BYTES, create_dir_durably, record, sync_dir,
};
use crate::{LedgerEvent, LedgerId, LedgerWriter};

/// A group stops taking entries at this size.
const GROUP_BYTES: usize = 1 << 20;
const EVENTS_QUEUED: usize = 16;

pub struct Writer {
    /// Shares its entries with the log's writer, and so its bound.
    entries: mpsc::Sender<Bytes>,
    events: async_mpsc::Receiver<LedgerEvent>,
}

impl Writer {
    pub fn create(
        dir: &Path,
        id: LedgerId,
        is_open: impl Fn() -> io::Result<bool> + Send + 'static,
    ) -> io::Result<Self> {
        create_dir_durably(dir)?;
        let create =
            |name| File::options().write(true).create(true).truncate(false).open(dir.join(name));
        let appender = Appender {
            entries: create(ENTRIES)?,
            acknowledged: Acknowledged(create(ACKNOWLEDGED)?),
            offsets: create(OFFSETS)?,
            id,
            is_open: create(OPEN).map(|_| Box::new(is_open))?,
            count: 0,
            end: 0,
            zeroed_to: 0,
        };
        if appender.entries.metadata()?.len() == 0 {
            appender.entries.set_len(SIZE_STEP_BYTES)?;
        }
        appender.entries.sync_data()?;
        sync_dir(dir)?;

        let (entries, queue) = mpsc::channel();
        let (report, events) = async_mpsc::channel(EVENTS_QUEUED);
        thread::Builder::new()
            .name("ledger".into())
            .spawn(move || appender.run(&queue, &report))?;
        Ok(Self { entries, events })
    }
}

impl LedgerWriter for Writer {
    fn append(&mut self, entry: Bytes) {
        // If the thread has ended, its last event says why.
        self.entries.send(entry).ok();
    }

    fn poll_event(&mut self, cx: &mut Context<'_>) -> Poll<LedgerEvent> {
        self.events.poll_recv(cx).map(|event| event.unwrap_or(LedgerEvent::Broken))
    }
}

struct Appender {
    entries: File,
    acknowledged: Acknowledged,
    offsets: File,
    id: LedgerId,
    is_open: Box<dyn Fn() -> io::Result<bool> + Send>,
    count: u64,
    end: u64,
    zeroed_to: u64,
}

impl Appender {
    fn run(mut self, queue: &mpsc::Receiver<Bytes>, report: &async_mpsc::Sender<LedgerEvent>) {
        let (mut records, mut offsets) = (Vec::new(), Vec::new());
        while let Ok(first) = queue.recv() {
            records.clear();
            offsets.clear();
            let synced = self.count;
            let header = (synced == 0).then(|| first.clone());
            for entry in std::iter::once(first).chain(queue.try_iter()) {
                offsets.extend((self.end + records.len() as u64).to_le_bytes());
                record::encode(self.count, synced, &entry, &mut records);
                self.count += 1;
                if records.len() >= GROUP_BYTES {
                    break;
                }
            }
            // After a failed sync nothing is known about the file, so it is never tried again.
            let event =
                self.commit(&mut records, &offsets, header.as_deref()).unwrap_or_else(|error| {
                    warn!(ledger = %self.id, %error, "cannot append");
                    LedgerEvent::Broken
                });
            if report.blocking_send(event).is_err() || event != LedgerEvent::Durable(self.count) {
                return;
            }
        }
    }

    fn commit(
        &mut self,
        records: &mut Vec<u8>,
        offsets: &[u8],
        header: Option<&[u8]>,
    ) -> io::Result<LedgerEvent> {
        let start = self.end;
        self.end += records.len() as u64;
        // A sync that gives a file more blocks must also commit the file system's own journal. Writing
        // zeros ahead spares most syncs that; `fallocate` would not, as it leaves blocks unwritten.
        if self.end > self.zeroed_to {
            self.zeroed_to = self.end.next_multiple_of(SIZE_STEP_BYTES);
            self.entries.set_len(self.zeroed_to)?;
            records.resize(usize::try_from(self.zeroed_to - start).map_err(io::Error::other)?, 0);
        }
        self.entries.write_all_at(records, start)?;
        self.entries.sync_data()?;
        if !(self.is_open)()? {
            return Ok(LedgerEvent::Fenced);
        }
        self.acknowledged.save(self.count, header)?;
        self.offsets.write_all(offsets)?;
        Ok(LedgerEvent::Durable(self.count))
    }
}
