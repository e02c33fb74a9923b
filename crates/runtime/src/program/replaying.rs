//! Replay of a chunk, one time slice after another.

use std::task::Poll;

use driftwood_protocol::fork::Cut;
use driftwood_protocol::rewind::Sighting;
use driftwood_protocol::turn::TurnNumber;

use super::Program;
use crate::Fault;
use crate::recorder::Lookout;

/// About how much more native stack a replay may take than its recording did, if that is of level 3 or earlier.
const DEEP_STACK_BYTES: usize = 1 << 20;

impl Program {
    /// Runs the guest through the next chunk, and checks that it does what it did the first time.
    /// Its output stays in its streams until [`Self::resync`] finds out who lacks it.
    ///
    /// This takes as long as the guest computes. An embedder that has
    /// other work uses [`Self::begin_replay`] and [`Self::replay_slice`] instead.
    ///
    /// # Panics
    ///
    /// If the program is live.
    pub fn replay(&mut self, chunk: &[u8]) -> Result<(), Fault> {
        self.begin_replay(chunk)?;
        while self.replay_slice()?.is_pending() {}
        Ok(())
    }

    /// Has replay compare only host calls and output, because another module made the recording.
    pub fn ignore_steps(&mut self) {
        self.recorder.lock().compares_steps = false;
    }

    /// Has the replay leave the journal at `cut`. No chunk may follow the one in which that lies.
    pub fn cut_replay(&mut self, cut: Cut) {
        self.recorder.lock().cut = Some((cut, false));
    }

    /// Watches the replay from here on, where the program has so many `chunks` behind it, for a turn or else its last.
    pub fn look_out_for(&mut self, turn: Option<TurnNumber>, chunks: u64) {
        let recorder = &mut *self.recorder.lock();
        recorder.lookout = Some(Box::new(Lookout::new(turn, chunks, &mut recorder.state.host)));
    }

    /// What that has shown.
    pub fn take_sighting(&mut self) -> Sighting {
        let mut recorder = self.recorder.lock();
        recorder.lookout.take().map(|it| it.finish(&recorder.state.host)).unwrap_or_default()
    }

    /// Verifies the next chunk, and makes it the one that [`Self::replay_slice`] works through.
    ///
    /// # Panics
    ///
    /// If the program is live.
    pub fn begin_replay(&mut self, chunk: &[u8]) -> Result<(), Fault> {
        self.unless_faulted(|program| {
            // Such a journal does not say where its run was saved, and so had all of the stack again.
            if program.is_stopped_deep() {
                program.unwind()?;
            }
            let mut recorder = program.recorder.lock();
            recorder.interrupt = None;
            recorder.load_chunk(chunk)
        })
    }

    /// Runs the guest for at most one time slice. Ready once the chunk is replayed and checked.
    pub fn replay_slice(&mut self) -> Result<Poll<()>, Fault> {
        self.unless_faulted(|program| {
            if !program.is_replayed()?
                && let Err(fault @ (Fault::Host(_) | Fault::NoRoom(_) | Fault::Corrupt(_))) =
                    program.run_guest()
            {
                return Err(fault);
            }
            if program.is_replayed()? {
                program.recorder.lock().finish_chunk().map(Poll::Ready)
            } else {
                Ok(Poll::Pending)
            }
        })
    }

    fn is_stopped_deep(&self) -> bool {
        let recorder = self.recorder.lock();
        let (highest, latest) = recorder.native_stack;
        self.fault.is_none() && recorder.pause.is_some() && highest - latest > DEEP_STACK_BYTES
    }

    /// Whether the guest is at the end of the chunk. Fails if it has stopped short of that.
    fn is_replayed(&self) -> Result<bool, Fault> {
        let recorder = self.recorder.lock();
        match &self.fault {
            _ if recorder.is_replayed() => Ok(true),
            Some(Fault::Trap { .. }) if recorder.is_cut() => Ok(true),
            Some(Fault::Trap { reason, .. }) => {
                Err(recorder.stopped_early(&format!("trapped: {reason}")))
            }
            _ => recorder.check_progress().map(|()| false),
        }
    }

    /// Every fault ends replay for good, except a trap. The recorded guest may have trapped just
    /// there, so that is a divergence only if the journal has more calls.
    fn unless_faulted<T>(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        match &self.fault {
            None | Some(Fault::Trap { .. }) => step(self).map_err(|fault| self.fail(fault)),
            Some(fault) => Err(fault.clone()),
        }
    }
}
