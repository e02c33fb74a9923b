//! Replay: a chunk's records at their calls, and the checks that the guest did as it did before.

use driftwood_protocol::sabotage::Safeguard;

use super::{Mode, Pause, Recorder};
use crate::Fault;
use crate::chunk::{Reader, Summary};
use crate::host::Key;
use crate::record::Record;

impl Recorder {
    pub fn load_chunk(&mut self, chunk: &[u8]) -> Result<(), Fault> {
        let Mode::Replay { reader, .. } = &mut self.mode else {
            panic!("a live program cannot replay")
        };
        reader.load(&mut self.state.boundary, chunk)?;
        self.apply_due();
        Ok(())
    }

    /// Whether the guest has got as far as the chunk can take it.
    pub fn is_replayed(&self) -> bool {
        if let Some((cut, true)) = self.cut {
            return self.pause == Some(Pause::Blocked)
                || self.state.steps >= cut.steps_max
                || self.state.host.exit_code().is_some();
        }
        matches!(&self.mode, Mode::Replay { reader, has_invalid_record } if *has_invalid_record || self.state.calls >= reader.summary.calls)
    }

    /// Fails if the guest, short of the chunk's end, can never get there.
    ///
    /// There is no time limit. A correct replay can be any number of times slower than its
    /// recording was, for example when each page that it touches comes from a cold disk. But it takes
    /// exactly as many steps.
    pub fn check_progress(&self) -> Result<(), Fault> {
        match self.state.host.exit_code() {
            Some(code) => Err(self.stopped_early(&format!("exited with code {code}"))),
            None if self.pause == Some(Pause::Blocked) => {
                Err(self.stopped_early(&format!("blocked in `{}`", self.last_import)))
            }
            None if self.is_cut() => Ok(()),
            None => match &self.mode {
                Mode::Replay { reader, .. } if self.steps_so_far > reader.summary.steps => {
                    self.check_steps(reader.summary, self.steps_so_far)
                }
                _ => Ok(()),
            },
        }
    }

    fn check_steps(&self, Summary { calls, steps, .. }: Summary, taken: u64) -> Result<(), Fault> {
        if taken == steps || !self.compares_steps || Safeguard::DivergenceCheck.is_disabled() {
            return Ok(());
        }
        let expected = format!("{steps} steps of computation up to call {calls}");
        Err(self.diverged(expected, format!("the guest has taken {taken}")))
    }

    /// The guest did `what` instead of making the calls that the chunk still has.
    pub fn stopped_early(&self, what: &str) -> Fault {
        self.diverged(
            format!("calls up to {}", self.state.boundary.calls),
            format!("the guest {what}"),
        )
    }

    /// Checks that the chunk led where it did the first time.
    pub fn finish_chunk(&mut self) -> Result<(), Fault> {
        self.state.host.net.streams.discard_output();
        self.state.handle_chunk_end();
        self.lookout.iter_mut().for_each(|it| it.handle_chunk_end(&mut self.state.host));
        self.state.host.pass_logs_to_tap();
        if self.is_cut() {
            self.state.boundary.move_to(self.state.calls, self.state.steps);
            return Ok(());
        }
        let Mode::Replay { reader, has_invalid_record } = &self.mode else { return Ok(()) };
        let (expected, actual) = (reader.summary, self.state.host.digest());
        if *has_invalid_record || !reader.is_exhausted() || self.state.calls != expected.calls {
            let expected = format!("every record up to call {} to find its place", expected.calls);
            return Err(
                self.diverged(expected, format!("one did not, after `{}`", self.last_import))
            );
        }
        if actual != expected.digest && !Safeguard::DivergenceCheck.is_disabled() {
            let actual = format!("calls and output up to `{}` give {actual:08x}", self.last_import);
            return Err(self.diverged(format!("digest {:08x}", expected.digest), actual));
        }
        self.check_steps(expected, self.state.steps)
    }

    pub fn diverged(&self, expected: String, actual: String) -> Fault {
        Fault::Diverged { call: self.state.calls, expected, actual }
    }

    pub(super) fn apply_due(&mut self) {
        let Mode::Replay { reader, has_invalid_record } = &mut self.mode else { return };
        while let Some(record) = reader.poll_due(self.state.calls) {
            // Another module has other frames, and may be one that cannot be unwound.
            self.must_empty_stack |= self.compares_steps && matches!(record, Record::EmptyStack);
            self.lookout.iter_mut().for_each(|it| it.handle_record(record, &self.state.host));
            *has_invalid_record |= self.state.host.apply(record).is_err();
        }
    }

    /// Whether the guest has left its journal, and runs on with what it has been given.
    pub fn is_cut(&self) -> bool {
        matches!(self.cut, Some((_, true)))
    }

    pub(super) fn cut_if_due(&mut self) {
        if let Some((cut, is_made @ false)) = &mut self.cut
            && cut.calls == self.state.calls
        {
            *is_made = true;
            let bytes = usize::try_from(cut.bytes).unwrap_or(usize::MAX);
            self.state.host.net.streams.cut_input(Key(cut.stream), bytes, cut.spares_others);
            self.mode = Mode::Replay { reader: Reader::default(), has_invalid_record: false };
        }
    }
}
