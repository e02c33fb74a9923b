//! Checkpoints of a program.

use driftwood_image::{Backing, Precopy, Prefetch, Snapshot};

use super::Program;
use crate::Fault;
use crate::checkpoint;
use crate::recorder::Interrupt;

impl Program {
    /// Most of the next checkpoint's work, if it can be done while the guest runs.
    pub fn precopy(&mut self) -> Option<Precopy> {
        let memory_bytes = self.memory_bytes();
        self.guest.tracker().precopy(memory_bytes)
    }

    /// Whether [`Self::checkpoint`] would succeed. A guest that is in mid-computation will now yield
    /// at its next host call: ask again then.
    pub fn prepare_checkpoint(&mut self) -> bool {
        let mut recorder = self.recorder.lock();
        if !recorder.is_covered() {
            return false;
        }
        let is_computing = !self.guest.is_parked() && recorder.pause.is_none();
        if is_computing {
            recorder.interrupt = Some(Interrupt::Pause);
        }
        !is_computing
    }

    /// The next layer of this program's image. It covers exactly the chunks taken or replayed so far.
    ///
    /// `None` if the guest is in mid-computation, in which case it yields at its next host call:
    /// ask again then. Also `None` while there is a chunk to take.
    pub fn checkpoint(&mut self) -> Result<Option<Snapshot>, Fault> {
        self.check()?;
        self.capture().map_err(|fault| self.fail(fault))
    }

    /// Makes the next checkpoint a whole image, which builds on no earlier layer.
    pub fn rebase(&mut self) {
        self.guest.tracker().rebase();
    }

    /// Work that fetches the pages that are left to be loaded when they are touched, if there are any.
    pub fn prefetch(&mut self) -> Option<Prefetch> {
        self.guest.tracker().prefetch()
    }

    /// Loads such pages from `backing` from now on. With `evict`, cold pages are to join them.
    pub fn back_with(&mut self, backing: Backing, evict: bool) {
        self.guest.tracker().back_with(backing, evict);
    }

    /// Whether [`Self::evict`] has anything to do.
    pub fn is_evicting(&self) -> bool {
        self.guest.is_evicting()
    }

    /// Drops a few cold pages from memory.
    pub fn evict(&mut self) {
        self.guest.evict();
    }

    fn capture(&mut self) -> Result<Option<Snapshot>, Fault> {
        if !self.prepare_checkpoint() {
            return Ok(None);
        }
        if !self.guest.is_parked() {
            self.recorder.lock().interrupt = Some(Interrupt::Unwind);
            while !self.guest.is_parked() {
                self.guest.run()?;
            }
        }
        let recorder = self.recorder.lock();
        let snapshot =
            self.guest.capture(|guest| checkpoint::encode(&self.owner, guest, &recorder))?;
        Ok(Some(snapshot.at_level(recorder.format_level())))
    }
}
