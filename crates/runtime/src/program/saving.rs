//! Checkpoints of a program, and sleep, which rests on them.

use driftwood_image::{Image, Precopy, Snapshot};

use super::Program;
use crate::Fault;
use crate::checkpoint;
use crate::guest::Guest;
use crate::recorder::Interrupt;

impl Program {
    /// Most of the next checkpoint's work, if it can be done while the guest runs.
    pub fn precopy(&self) -> Option<Precopy> {
        self.guest.as_ref()?.precopy(self.memory_bytes())
    }

    /// Whether [`Self::checkpoint`] would succeed. A guest that is in mid-computation will now yield
    /// at its next host call: ask again then.
    pub fn prepare_checkpoint(&mut self) -> bool {
        let mut recorder = self.recorder.lock();
        let Some(guest) = self.guest.as_ref().filter(|_| recorder.is_covered()) else {
            return false;
        };
        let is_computing = !guest.is_parked() && recorder.pause.is_none();
        if is_computing {
            recorder.interrupt = Some(Interrupt::Pause);
        }
        !is_computing
    }

    /// The next layer of this program's image. It covers exactly the chunks taken or replayed so far.
    ///
    /// `None` if the guest is in mid-computation, in which case it yields at its next host call:
    /// ask again then. Also `None` while there is a chunk to take, or the program is asleep.
    pub fn checkpoint(&mut self) -> Result<Option<Snapshot>, Fault> {
        self.check()?;
        self.capture().map_err(|fault| self.fail(fault))
    }

    /// Makes the next checkpoint a whole image, which builds on no earlier layer.
    ///
    /// # Panics
    ///
    /// If the program is asleep.
    pub fn rebase(&mut self) {
        self.guest.as_mut().expect("a sleeper has nothing but its layers").rebase();
        self.saved = false;
    }

    /// Loads some of what a restore has left to be loaded when it is touched. Returns whether there
    /// is more.
    pub fn load_some(&mut self) -> bool {
        self.guest.as_ref().is_some_and(Guest::load_some)
    }

    /// Drops the guest's memory and files, if it has not run since its last checkpoint. Everything but
    /// running the guest still works.
    pub fn sleep(&mut self) -> bool {
        if self.saved {
            self.guest = None;
            let mut recorder = self.recorder.lock();
            recorder.memory_bytes = 0;
            recorder.inbox.shrink_to_fit();
            recorder.state.host.sleep(self.code.bundle());
        }
        self.saved
    }

    /// Whether the guest's memory has been dropped.
    pub fn is_asleep(&self) -> bool {
        self.guest.is_none()
    }

    /// Brings the guest back from the image of its last checkpoint. If that fails, it sleeps on.
    pub fn wake(&mut self, image: Image) -> Result<(), Fault> {
        if self.is_asleep() {
            let (saved, state) = checkpoint::decode(&self.owner, image.state())?;
            let (theirs, ours) = (state.calls(), self.calls());
            if theirs != ours {
                return Err(Fault::Corrupt(format!(
                    "the image is of host call {theirs}, but the program slept at {ours}"
                )));
            }
            self.guest = Some(Guest::restore(&self.code, &self.recorder, &saved, &image)?);
            self.recorder.lock().state.host.wake(state.host, self.code.bundle());
        }
        Ok(())
    }

    fn capture(&mut self) -> Result<Option<Snapshot>, Fault> {
        let is_savable = self.prepare_checkpoint();
        let Some(guest) = self.guest.as_mut().filter(|_| is_savable) else { return Ok(None) };
        if !guest.is_parked() {
            self.recorder.lock().interrupt = Some(Interrupt::Unwind);
            while !guest.is_parked() {
                guest.run()?;
            }
        }
        let recorder = self.recorder.lock();
        let level = recorder.format_level();
        let encode = |saved: &_| checkpoint::encode(level, &self.owner, saved, &recorder.state);
        let snapshot = guest.capture(encode)?.at_level(level);
        self.saved = true;
        Ok(Some(snapshot))
    }
}
