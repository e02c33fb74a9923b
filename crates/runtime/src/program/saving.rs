//! Checkpoints of a program.

use driftwood_image::{Backing, OwnedMemory, Precopy, Prefetch, Snapshot};
use parking_lot::{MappedMutexGuard, MutexGuard};

use super::Program;
use crate::Fault;
use crate::checkpoint;
use crate::host::Pages;
use crate::recorder::Interrupt;

impl Program {
    /// Most of the next checkpoint's work, if it can be done while the guest runs.
    pub fn precopy(&mut self) -> Vec<Precopy> {
        let memory_bytes = self.memory_bytes();
        // The heap changes faster, so it comes last.
        let files = self.files(Pages::cleared_memory).and_then(|files| files.precopy());
        files.into_iter().chain(self.guest.tracker().precopy(memory_bytes)).collect()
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
        self.files(Pages::memory).iter_mut().for_each(|files| files.rebase());
    }

    /// Work that fetches the pages that are left to be loaded when they are touched.
    pub fn prefetch(&mut self, with_files: bool) -> Vec<Prefetch> {
        let files =
            self.files(Pages::memory).filter(|_| with_files).and_then(|mut it| it.prefetch());
        self.guest.tracker().prefetch().into_iter().chain(files).collect()
    }

    /// Loads such pages from each memory's backing from now on. With `evict`, cold pages are to join them.
    pub fn back_with(&mut self, backings: Vec<Backing>, evict: bool) {
        let mut backings = backings.into_iter();
        if let Some(heap) = backings.next() {
            self.guest.tracker().back_with(heap, evict);
        }
        if let Some((mut files, backing)) = self.files(Pages::memory).zip(backings.next()) {
            files.back_with(backing, evict);
        }
    }

    /// Whether [`Self::evict`] has anything to do.
    pub fn is_evicting(&self) -> bool {
        self.guest.is_evicting() || self.files(Pages::memory).is_some_and(|it| it.is_evicting())
    }

    /// Drops a few cold pages from memory.
    pub fn evict(&mut self) {
        if self.guest.is_evicting() {
            self.guest.evict();
        } else if let Some(mut files) = self.files(Pages::memory) {
            files.evict();
        }
    }

    /// Fails if a page of its files could not be loaded, or if they have outgrown this machine. What
    /// the guest has done since the last check must then not count.
    pub(super) fn check_files(&self) -> Result<(), Fault> {
        let Some(checked) = self.files(Pages::memory).map(|files| files.check()) else {
            return Ok(());
        };
        checked?;
        let bytes = self.paged_bytes() as u64;
        if bytes <= self.room_bytes { Ok(()) } else { Err(Fault::NoRoom(bytes)) }
    }

    /// The memory of its files, if it has ever written one.
    fn files(
        &self,
        memory: fn(&mut Pages) -> Option<&mut OwnedMemory>,
    ) -> Option<MappedMutexGuard<'_, OwnedMemory>> {
        MutexGuard::try_map(self.recorder.lock(), |it| memory(it.state.host.fs.pages()?)).ok()
    }

    /// Moves the frames of a guest that is stopped at a host call off the native stack. It cannot tell.
    pub(super) fn unwind(&mut self) -> Result<(), Fault> {
        if !self.guest.is_parked() {
            self.recorder.lock().interrupt = Some(Interrupt::Unwind);
            while !self.guest.is_parked() {
                self.guest.run()?;
            }
        }
        self.recorder.lock().native_stack = (0, 0);
        Ok(())
    }

    fn capture(&mut self) -> Result<Option<Snapshot>, Fault> {
        if !self.prepare_checkpoint() {
            return Ok(None);
        }
        self.unwind()?;
        let mut recorder = self.recorder.lock();
        let files = recorder.state.host.fs.pages().map_or(Ok(None), Pages::capture)?;
        let heap = self.guest.capture(|guest| checkpoint::encode(&self.owner, guest, &recorder))?;
        Ok(Some(files.into_iter().fold(heap, Snapshot::and)))
    }
}
