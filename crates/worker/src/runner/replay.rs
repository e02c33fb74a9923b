//! Replays a batch of chunks, one time slice after another.
//!
//! A replay is never cut short for being slow, but only once it has done more work than its recording.
//! One that has long made no host call is reported.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::Position;
use driftwood_protocol::copy::Encoded;
use driftwood_runtime::{Fault, Program, World};

use super::Outbox;
use crate::{Event, Failure};

/// How long a replay may go without a host call before it is reported as slow.
const SLOW_AFTER: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Replay {
    /// The chunks that are left of a batch, while there is one.
    batch: Option<VecDeque<(Position, Bytes)>>,
    has_begun_first: bool,
    /// The guest's count of host calls when a slice last ran out, and since when it has stood there.
    calls: Option<(u64, Duration)>,
}

impl Replay {
    pub fn begin(&mut self, chunks: Vec<(Position, Bytes)>) {
        assert!(self.batch.replace(chunks.into()).is_none(), "a replay is under way");
    }

    pub fn is_under_way(&self) -> bool {
        self.batch.is_some()
    }

    pub fn run(
        &mut self,
        program: &mut Program,
        world: &dyn World,
        outbox: &mut Outbox,
    ) -> Result<(), Failure> {
        let Some(batch) = &mut self.batch else { return Ok(()) };
        while let Some(&(position, ref chunk)) = batch.front() {
            let failed = |fault: Fault| Failure { position: Some(position), ..fault.into() };
            if !std::mem::replace(&mut self.has_begun_first, true) {
                program.begin_replay(chunk).map_err(failed)?;
            }
            if program.replay_slice().map_err(failed)?.is_pending() {
                let calls = program.calls();
                if self.is_slow(calls, world.uptime()) {
                    outbox.events.push_back(Event::SlowReplay { position, calls });
                }
                return Ok(());
            }
            batch.pop_front();
            self.has_begun_first = false;
        }
        *self = Self::default();
        outbox.events.push_back(Event::Replayed);
        Ok(())
    }

    /// Says so once in every [`SLOW_AFTER`].
    fn is_slow(&mut self, calls: u64, now: Duration) -> bool {
        let since = self.calls.filter(|(before, _)| *before == calls).map_or(now, |(_, at)| at);
        let is_slow = now >= since + SLOW_AFTER;
        self.calls = Some((calls, if is_slow { now } else { since }));
        is_slow
    }
}

/// Sends the transcript of the replay.
pub fn tell(program: &mut Program, outbox: &mut Outbox) {
    let Encoded(whole) = Encoded::new(&program.end_transcript());
    let pieces = whole.chunks(crate::EVENT_BYTES_MAX / 4).chain([&[][..]]);
    outbox.events.extend(pieces.map(|it| Event::Transcript(whole.slice_ref(it))));
}
