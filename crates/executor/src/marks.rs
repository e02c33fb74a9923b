//! How far this executor's last logs were durable, kept where the journal's disks cannot take it back with them.
//!
//! The file has a few marks, oldest first, each in an [`envelope`] of its own:
//!
//! ```text
//!   version: u8 │ log: u64 │ position: u64 │ CRC-32      (big-endian)
//! ```
//!
//! A mark that is old, damaged or missing only proves less. So nothing waits for this disk, and its errors stop nothing.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::Duration;

use driftwood_protocol::{Boot, FormatLevel, Position, envelope};
use parking_lot::Mutex;

/// An executor may boot several times before a leader has heard from it. So many marks fit in one sector.
const MARKS_MAX: usize = 8;
const MARK_BYTES: usize = 21;
const SYNC_EVERY: Duration = Duration::from_secs(1);

type Mark = (Boot, Position);

/// For each of an executor's last logs, the position after the last durable entry that has records.
///
/// The default lasts only as long as the process.
#[derive(Clone, Default)]
pub struct Marks {
    all: Arc<Mutex<Vec<Mark>>>,
    writer: Option<SyncSender<()>>,
}

impl Marks {
    /// Begins with what the file at `path` has, and keeps that up to date from threads of its own.
    pub fn open(path: PathBuf) -> io::Result<Self> {
        let all = Arc::new(Mutex::new(decode(&fs::read(&path).unwrap_or_default())));
        // A sync takes milliseconds, in which later marks must still reach the kernel.
        let (to_sync, latest) = (path.clone(), all.clone());
        let syncer = on_demand("sync-marks", SYNC_EVERY, move || sync(&to_sync))?;
        let writer = on_demand("write-marks", Duration::ZERO, move || {
            let bytes = encode(&latest.lock());
            File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(&path)?
                .write_all(&bytes)?;
            _ = syncer.try_send(());
            Ok(())
        })?;
        Ok(Self { all, writer: Some(writer) })
    }

    pub(crate) fn all(&self) -> Vec<Mark> {
        self.all.lock().clone()
    }

    /// It never blocks on the disk.
    pub(crate) fn raise(&self, log: Boot, to: Position) {
        let mut all = self.all.lock();
        all.retain(|(known, _)| *known != log);
        all.push((log, to));
        let surplus = all.len().saturating_sub(MARKS_MAX);
        all.drain(..surplus);
        drop(all);
        self.writer.iter().for_each(|it| _ = it.try_send(()));
    }
}

/// A thread that does `work` after each signal, and then rests. It ends with the last sender.
fn on_demand(
    name: &str,
    rest: Duration,
    work: impl Fn() -> io::Result<()> + Send + 'static,
) -> io::Result<SyncSender<()>> {
    let (signal, signals) = sync_channel(1);
    std::thread::Builder::new().name(name.into()).spawn(move || {
        let mut has_complained = false;
        for () in signals {
            if let Err(error) = work()
                && !std::mem::replace(&mut has_complained, true)
            {
                tracing::warn!(%error, "cannot note on this disk how far the log is durable");
            }
            std::thread::sleep(rest);
        }
    })?;
    Ok(signal)
}

fn sync(path: &Path) -> io::Result<()> {
    path.ancestors().take(2).try_for_each(|it| File::open(it)?.sync_data())
}

fn encode(marks: &[Mark]) -> Vec<u8> {
    let wrap = |(log, position): &Mark| {
        envelope::wrap(
            FormatLevel::CURRENT,
            [log.0, position.0].map(u64::to_be_bytes).as_flattened(),
        )
    };
    marks.iter().flat_map(wrap).collect()
}

fn decode(file: &[u8]) -> Vec<Mark> {
    let open = |stored: &[u8]| {
        let &[log, position] = envelope::open(stored).ok()?.1.as_chunks().0 else { return None };
        Some((Boot(u64::from_be_bytes(log)), Position(u64::from_be_bytes(position))))
    };
    file.chunks_exact(MARK_BYTES).take(MARKS_MAX).filter_map(open).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_flipped_bit_costs_one_mark_and_changes_none() {
        let marks = [1, 2, 3].map(|it| (Boot(it), Position(it * 10)));
        for bit in 0..marks.len() * MARK_BYTES * 8 {
            let (mut file, mut others) = (encode(&marks), marks.to_vec());
            file[bit / 8] ^= 1 << (bit % 8);
            others.remove(bit / 8 / MARK_BYTES);
            assert_eq!(decode(&file), others);
        }
    }

    #[test]
    fn a_mark_is_stored_as_it_was_at_level_5() {
        let body = b"\0\0\0\0\0\0\0\x07\0\0\0\0\0\0\x01\x2c";
        assert_eq!(decode(&envelope::wrap(FormatLevel::V5, body)), [(Boot(7), Position(300))]);
    }

    #[test]
    fn the_next_process_finds_the_marks_of_the_last_logs() {
        let dir = tempfile::tempdir().unwrap();
        let open = || Marks::open(dir.path().join("marks")).unwrap();
        let marks = open();
        (0..100).for_each(|it| marks.raise(Boot(it / 10), Position(it)));
        let last = Vec::from_iter((2..10).map(|it| (Boot(it), Position(it * 10 + 9))));
        assert_eq!(marks.all(), last);
        while open().all() != last {
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}
