//! Replay: a chunk's records at their calls, and the checks that the guest did as it did before.

use driftwood_protocol::sabotage::Safeguard;

use super::{Machine, Mode, Pause};
use crate::Fault;

/// Replay may compute between two calls for this many times as long as the recording did, plus
/// [`SPIN_GRACE_TICKS`], before it is taken to be spinning.
const SPIN_FACTOR: u64 = 16;
const SPIN_GRACE_TICKS: u64 = 2000;

impl Machine {
    pub fn load_chunk(&mut self, chunk: &[u8]) -> Result<(), Fault> {
        let Mode::Replay { reader, .. } = &mut self.mode else {
            panic!("a live program cannot replay")
        };
        reader.load(&mut self.state.seam, chunk)?;
        self.apply_due();
        Ok(())
    }

    /// Whether the guest has got as far as the chunk can take it.
    pub fn is_replayed(&self) -> bool {
        matches!(&self.mode, Mode::Replay { reader, misfit } if *misfit || self.state.calls >= reader.summary.calls)
    }

    /// Fails if the guest, short of the chunk's end, shows no sign of getting there.
    pub fn check_progress(&self) -> Result<(), Fault> {
        let Mode::Replay { reader, .. } = &self.mode else { return Ok(()) };
        let allowance =
            reader.summary.ticks.saturating_mul(SPIN_FACTOR).saturating_add(SPIN_GRACE_TICKS);
        let (import, ticks) = (self.last_import, self.state.ticks);
        match self.state.host.exit_code() {
            Some(code) => Err(self.fell_short(&format!("exited with code {code}"))),
            None if self.pause == Some(Pause::Blocked) => {
                Err(self.fell_short(&format!("blocked in `{import}`")))
            }
            None if ticks > allowance => {
                Err(self.fell_short(&format!("spun for {ticks} slices after `{import}`")))
            }
            None => Ok(()),
        }
    }

    /// The guest did `what` instead of making the calls that the chunk still has.
    pub fn fell_short(&self, what: &str) -> Fault {
        self.diverged(format!("calls up to {}", self.state.seam.calls), format!("the guest {what}"))
    }

    /// Checks that the chunk led where it did the first time.
    pub fn finish_chunk(&mut self) -> Result<(), Fault> {
        self.state.host.net.streams.discard_output();
        self.state.most_ticks = 0;
        let Mode::Replay { reader, misfit } = &self.mode else { return Ok(()) };
        let (expected, actual) = (reader.summary, self.state.host.digest());
        if *misfit || !reader.is_exhausted() || self.state.calls != expected.calls {
            let expected = format!("every record up to call {} to find its place", expected.calls);
            return Err(
                self.diverged(expected, format!("one did not, after `{}`", self.last_import))
            );
        }
        if actual != expected.digest && !Safeguard::DivergenceCheck.is_disabled() {
            let actual = format!("calls and output up to `{}` give {actual:08x}", self.last_import);
            return Err(self.diverged(format!("digest {:08x}", expected.digest), actual));
        }
        Ok(())
    }

    pub fn diverged(&self, expected: String, actual: String) -> Fault {
        Fault::Diverged { call: self.state.calls, expected, actual }
    }

    pub(super) fn apply_due(&mut self) {
        let Mode::Replay { reader, misfit } = &mut self.mode else { return };
        while let Some(record) = reader.poll_due(self.state.calls) {
            *misfit |= self.state.host.apply(record).is_err();
        }
    }
}
