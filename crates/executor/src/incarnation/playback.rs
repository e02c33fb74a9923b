//! Replays chunks on other threads, in jobs of bounded length.
//!
//! Nothing tells a replay that has diverged into an endless loop from one that is slow, so neither
//! is ever cut short. Instead a replay can be dropped between any two jobs, and one that has long
//! made no host call steps aside for its neighbours and is reported to the operator.

use std::collections::VecDeque;

use driftwood_protocol::{Position, ProgramId, Span};
use driftwood_runtime::{Fault, Program};

use super::guest::Guest;
use super::replica::Setback;
use crate::log::batch::Chunk;
use crate::machine::Urgency;
use crate::services::{News, Services};

/// How many time slices a guest may use up before its thread is given to the next job.
const JOB_SLICES: u32 = 20;
/// After this many jobs without a host call, which take about a second, a replay is a slow one.
const SLOW_AFTER_JOBS: u64 = 25;

/// The chunks that are left. The first is the one being replayed.
struct Playback {
    chunks: VecDeque<(Position, Chunk)>,
    has_begun_first: bool,
}

impl Playback {
    fn advance(&mut self, program: &mut Program) -> Result<(), Fault> {
        let mut slices = 0;
        while let Some((_, chunk)) = self.chunks.front().filter(|_| slices < JOB_SLICES) {
            if !std::mem::replace(&mut self.has_begun_first, true) {
                program.begin_replay(&chunk.records)?;
            }
            if program.replay_slice()?.is_ready() {
                self.chunks.pop_front();
                self.has_begun_first = false;
            } else {
                slices += 1;
            }
        }
        Ok(())
    }
}

/// Replays `chunks`, which are from `span` of `program`'s past.
pub async fn replay(
    services: &Services,
    program: ProgramId,
    guest: &mut Guest,
    span: Span,
    chunks: Vec<(Position, Chunk)>,
) -> Result<(), Setback> {
    let mut playback = Playback { chunks: chunks.into(), has_begun_first: false };
    let (mut turn, mut jobs_without_call) = (None, 0);
    let _slicing = services.slicer.begin();
    loop {
        let urgency = if jobs_without_call < SLOW_AFTER_JOBS {
            if turn.is_none() {
                turn = Some(services.restores.acquire().await);
            }
            Urgency::Stalling
        } else {
            turn = None;
            Urgency::Background
        };
        let calls_before = guest.calls();
        let job = move |program: &mut Program| (playback.advance(program), playback);
        let outcome;
        (outcome, playback) = guest.offload(urgency, job).await;

        let Some(&(position, _)) = playback.chunks.front() else { return Ok(()) };
        outcome.map_err(|fault| Setback::new(&fault, place(span, position)))?;
        let calls = guest.calls();
        jobs_without_call = if calls == calls_before { jobs_without_call + 1 } else { 0 };
        if jobs_without_call > 0 && jobs_without_call.is_multiple_of(SLOW_AFTER_JOBS) {
            let place = format!("{}, after host call {calls}", place(span, position));
            services.tell(News::SlowReplay(program, place));
        }
    }
}

/// Where a chunk is, as an operator is told.
pub fn place(span: Span, position: Position) -> String {
    format!("epoch {}, log {}, position {position}", span.epoch, span.log)
}
