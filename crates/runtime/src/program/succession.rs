//! A program that becomes another: new code at the end of its trial, or a fork.

use std::time::Duration;

use driftwood_protocol::fork::ForkTerms;
use driftwood_protocol::stream::Failure;
use driftwood_protocol::{FormatLevel, Spec};

use super::Program;
use crate::host::{Arrival, Inode};
use crate::record::Record;
use crate::recorder::{Pause, next_time};

/// How much of `/tmp` goes into one chunk.
const FILES_PIECE_BYTES: usize = 512 << 10;

impl Program {
    /// What the guest's monotonic clock reads at `uptime`. A program that has never run starts its own
    /// from there, if it [goes live](Self::go_live) with that as `stopped_at`.
    pub fn clock_at(&self, uptime: Duration) -> Duration {
        let uptime_ns = u64::try_from(uptime.as_nanos()).unwrap_or(u64::MAX);
        Duration::from_nanos(self.recorder.lock().state.host.clock.at(uptime_ns))
    }

    /// Whether it has files that new code must [restore](Self::restore) from its last checkpoint.
    pub fn has_paged_files(&self) -> bool {
        self.recorder.lock().state.host.fs.has_paged_files()
    }

    /// Whether 0.3.0 built it from TypeScript. The `node:fs` of that release keeps files in the heap.
    pub fn hides_files(&self) -> bool {
        let host = &self.recorder.lock().state.host;
        host.interface == FormatLevel::V1
            && host.fs.lookup(Inode::ROOT, "driftwood-script.json", false).is_ok()
    }

    /// If 0.3.0 started it, its `/tmp`, for new code to [inherit](Self::inherit_files).
    pub fn export_files(&self) -> Vec<u8> {
        self.recorder.lock().state.host.fs.export()
    }

    /// Gives a live program that has not run yet a copy of the old code's `/tmp`. Returns the chunks
    /// that this makes, or `None` if `files` is no export.
    pub fn inherit_files(&mut self, files: &[u8]) -> Option<Vec<Vec<u8>>> {
        let (mut recorder, mut chunks) = (self.recorder.lock(), Vec::new());
        let mut pieces = files.chunks(FILES_PIECE_BYTES).peekable();
        while let Some(piece) = pieces.next() {
            recorder.admit(Record::Files { piece, more: pieces.peek().is_some() }).ok()?;
            chunks.extend(recorder.take_chunk());
        }
        Some(chunks)
    }

    /// Makes a live program what a replay of its chunks would be, so that it can go live again.
    ///
    /// # Panics
    ///
    /// If there is a chunk to take.
    pub fn end_live(&mut self) {
        let mut recorder = self.recorder.lock();
        recorder.end_live();
        recorder.state.host.net.streams.discard_output();
    }

    /// Turns a program that is being replayed into its fork, `child`. It loses every connection and effect,
    /// and its next checkpoint is a whole one.
    ///
    /// This makes no record. It must be repeated after the same chunk whenever the fork is replayed.
    pub fn fork(&mut self, child: &Spec, terms: &ForkTerms) {
        let (mut recorder, is_paused) = (self.recorder.lock(), terms.is_paused);
        let host = &mut recorder.state.host;
        match &terms.carried {
            Some(carried) => {
                host.rewind(child, is_paused, carried, |cron, ms| next_time(cron, ms).ok())
            }
            None => host.fork(child, is_paused),
        }
        if terms.breaks_effects {
            host.net.break_effects();
        }
        (recorder.cut, recorder.pause) = (None, recorder.pause.and(Some(Pause::Yielded)));
        drop(recorder);
        (self.id, self.owner.uid) = (child.id, child.uid.clone());
        self.rebase();
    }

    /// Tells a program that has just gone live that its past is a backup's. The original may since have sent
    /// what was waiting for an anchor, so that fares as if its anchor had died. It may also have told its users
    /// more, so none of them can take its connection up.
    pub fn doubt_unsent(&mut self) {
        let mut recorder = self.recorder.lock();
        for stream in recorder.state.host.net.streams.unrouted() {
            recorder.admit_own(Record::Network(Arrival::Reset(stream, Failure::Unknown)));
        }
        for arrival in recorder.state.host.net.streams.dismissals() {
            recorder.admit_own(Record::Network(arrival));
        }
        recorder.state.host.net.streams.discard_output();
    }

    /// While it is paused, its clock stands still, so no timer is ever due.
    pub fn set_paused(&mut self, is_paused: bool) {
        self.recorder.lock().is_paused = is_paused;
    }
}
