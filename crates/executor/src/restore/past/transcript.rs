//! Reads one turn, by replaying it in a replica that sends nothing.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::past::Past;
use driftwood_protocol::trace::{Entry, TRANSCRIPT_BYTES_MAX, Transcript, Unread};
use driftwood_protocol::{Lineage, Spec};
use driftwood_worker::{Command, Event};
use tokio::time::Instant;

use super::{STORED, Wanted};
use crate::history::block::Block;
use crate::restore::{Failed, Replica, RestoreError, Restorer};
use crate::scheduler::Work;

/// A turn that has computed for longer is shown as far as it can be replayed in this time.
const TURN_REPLAYED_FOR: Duration = Duration::from_secs(8);
/// The clock is looked at after so many chunks of the turn.
const CHUNKS_AT_ONCE: usize = 16;
/// Progress is told after so many chunks before it. A guest that only computes has many seconds in one block.
const EARLIER_CHUNKS_AT_ONCE: usize = 64;

/// A replay on its way through a turn.
struct Reading<'a> {
    replica: Replica,
    turn: Range<u64>,
    from: u64,
    began_at: Option<Instant>,
    is_out_of_time: bool,
    tell: &'a (dyn Fn(u64, u64) + Sync),
}

impl Restorer {
    /// `tell` hears how many chunks have been replayed, and of how many.
    pub async fn transcript(
        &self,
        past: &Past,
        turn: &Entry,
        tell: &(dyn Fn(u64, u64) + Sync),
    ) -> Result<Transcript, Unread> {
        let lineage = past.lineage_through(&turn.uid, turn.chunks.clone());
        let lineage = lineage.ok_or(Unread::Lost("no checkpoint from before it is kept".into()))?;
        let spec = self.spec_of(past, &turn.uid).await?;
        let replica = self.load_before(&spec, &lineage, turn.chunks.start).await.map_err(cannot)?;
        let (from, turn) = (replica.restored.chunks, turn.chunks.clone());
        let mut reading =
            Reading { replica, turn, from, began_at: None, is_out_of_time: false, tell };

        for segment in &lineage.segments {
            if reading.rest().is_some_and(|it| it.start < segment.chunks.end) {
                let contents = self.get_segment(spec.id, segment, Work::Restore).await?;
                self.replay_blocks(&spec, &mut reading, contents.blocks).await?;
            }
        }
        while let Some(Range { start: from, end }) = reading.rest() {
            let (uid, spans) = (&spec.uid, &lineage.spans);
            let wanted = Wanted { program: spec.id, uid, spans, from, end: Some(end) };
            let found = self.unstored(wanted).await?;
            self.replay_blocks(&spec, &mut reading, found.blocks).await?;
        }

        reading.replica.send(Command::EndTranscript);
        let mut encoded = Vec::new();
        while encoded.len() <= 4 * TRANSCRIPT_BYTES_MAX {
            match reading.replica.recv().await.map_err(|it| cannot(it.into()))? {
                Event::Transcript(piece) if piece.is_empty() => break,
                Event::Transcript(piece) => encoded.extend(piece),
                _ => {}
            }
        }
        let transcript: Transcript = postcard::from_bytes(&encoded)
            .map_err(|_| Unread::Lost("its worker's transcript is malformed".into()))?;
        Ok(Transcript { is_cut: transcript.is_cut || reading.is_out_of_time, ..transcript })
    }

    /// The last capture that this executor can reach from before so many `chunks`.
    async fn load_before(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        chunks: u64,
    ) -> Result<Replica, Failed> {
        if let Some(draft) = self.holders.newest(spec.id, lineage, |it| it.resume.chunks <= chunks)
            && let Ok(replica) = self.open(spec, &lineage.checkpoint, Some(draft)).await?
        {
            return self.load(replica).await;
        }
        match &lineage.parent {
            Some(parent) => self.inherit_boxed(spec, parent).await,
            None => self.load(self.open(spec, &lineage.checkpoint, None).await??).await,
        }
    }

    async fn replay_blocks(
        &self,
        spec: &Spec,
        reading: &mut Reading<'_>,
        blocks: Vec<Block>,
    ) -> Result<(), Unread> {
        for block in blocks {
            let Some(rest) = reading.rest().filter(|it| it.start < block.chunks.end) else {
                continue;
            };
            let mut chunks = self.unpack(spec.id, vec![block]).await?;
            chunks.retain(|it| rest.contains(&it.1.sequence));
            let own =
                chunks.split_off(chunks.partition_point(|it| it.1.sequence < reading.turn.start));
            for some in chunks.chunks(EARLIER_CHUNKS_AT_ONCE) {
                self.replay(spec, &mut reading.replica, STORED, some.to_vec())
                    .await
                    .map_err(cannot)?;
                reading.tell_progress();
            }
            for some in own.chunks(CHUNKS_AT_ONCE) {
                if reading.may_go_on() {
                    self.replay(spec, &mut reading.replica, STORED, some.to_vec())
                        .await
                        .map_err(cannot)?;
                }
            }
            reading.tell_progress();
        }
        Ok(())
    }
}

impl Reading<'_> {
    /// The chunks that are still to be replayed.
    fn rest(&self) -> Option<Range<u64>> {
        Some(self.replica.restored.chunks..self.turn.end)
            .filter(|it| !it.is_empty() && !self.is_out_of_time)
    }

    fn tell_progress(&self) {
        (self.tell)(self.replica.restored.chunks - self.from, self.turn.end - self.from);
    }

    /// More of the turn is about to be replayed.
    fn may_go_on(&mut self) -> bool {
        if self.began_at.is_none() {
            self.replica.send(Command::BeginTranscript);
        }
        self.is_out_of_time |=
            self.began_at.get_or_insert_with(Instant::now).elapsed() > TURN_REPLAYED_FOR;
        !self.is_out_of_time
    }
}

fn cannot(failed: Failed) -> Unread {
    let why = format!("it cannot be replayed: {}", failed.error);
    match failed.error {
        RestoreError::Diverged { .. } => Unread::Diverged(why),
        error if error.may_pass() => Unread::Unavailable(why),
        _ => Unread::Lost(why),
    }
}
