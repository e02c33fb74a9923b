//! Reads a program's [past](driftwood_protocol::past), from segments, from logs and from this executor's memory.

mod copying;
mod firings;
mod transcript;
mod turns;

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::Error;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::envelope::Unreadable;
use driftwood_protocol::past::{Past, Segment};
use driftwood_protocol::trace::Unread;
use driftwood_protocol::{Boot, Epoch, Lineage, Position, ProgramId, Span, Spec};
use futures::{Stream, StreamExt, stream};

pub use self::copying::CopyingLimits;
use super::Restorer;
use crate::history::block::{Block, Packer};
use crate::history::segment::Contents;
use crate::log::batch::Chunk;
use crate::log::demand::Demand;
use crate::log::tail::{ReadError, Stretch, Tails};
use crate::retry::retry;
use crate::scheduler::Work;

/// What chunks from a segment are replayed under. It has no log, and comes before every incarnation.
const STORED: Span =
    Span { epoch: Epoch(0), log: Boot(0), from: Position(0), to: Some(Position(0)) };
/// No more is read from logs at a time, compressed.
const BLOCKS_BYTES_MAX: usize = 64 << 20;

/// Some of one program's chunks.
struct Wanted<'a> {
    program: ProgramId,
    uid: &'a str,
    /// Closed spans that hold them.
    spans: &'a [Span],
    from: u64,
    /// With none, all that the spans hold.
    end: Option<u64>,
}

#[derive(Default)]
struct Found {
    /// They begin where they were wanted, and have no hole.
    blocks: Vec<Block>,
    /// Whether there are more.
    is_partial: bool,
    has_read_logs: bool,
}

impl Restorer {
    /// What the program ran as while it had this `uid`.
    pub async fn spec_of(&self, past: &Past, uid: &str) -> Result<Arc<Spec>, Unread> {
        if let Some(spec) = past.specs.iter().find(|it| it.uid == uid) {
            return Ok(spec.clone());
        }
        let points = past.points.iter().filter(|it| it.uid == uid);
        let mut segments = Vec::from_iter(points.flat_map(|it| &it.lineage.segments));
        segments.sort_by_key(|it| it.bytes);
        let mut why =
            Unread::Lost("the code and the settings that it had are no longer kept".into());
        for segment in segments {
            match self.get_segment(past.program_of(uid), segment, Work::Restore).await {
                Ok(Contents { spec: Some(spec), .. }) => return Ok(spec),
                Ok(_) => {}
                Err(error) => why = error,
            }
        }
        Err(why)
    }

    /// The chunks of a lineage's segments, for a restore. It waits out an outage of the store.
    pub(super) fn read_segments(
        &self,
        program: ProgramId,
        lineage: &Lineage,
    ) -> impl Stream<Item = (Span, Result<Stretch, ReadError>)> {
        stream::iter(&lineage.segments).then(move |segment| async move {
            let key = segment.key(program);
            let object = retry(&self.layers.meters, || self.layers.cache.store().get(&key)).await;
            let read = async {
                let contents =
                    self.open_segment(object.map_err(unread)?, segment, Work::Restore).await?;
                self.unpack(program, contents.blocks).await
            };
            let stretch =
                read.await.map(|chunks| Stretch { chunks, end: Position(0), written_at: None });
            let stretch = stretch.inspect_err(|why| self.report_if_lost(program, segment, why));
            (STORED, stretch.map_err(|why| ReadError::Lost(why.to_string())))
        })
    }

    async fn get_segment(
        &self,
        program: ProgramId,
        segment: &Segment,
        work: Work,
    ) -> Result<Contents, Unread> {
        self.layers.meters.store_requests.add(1);
        let object = self.layers.cache.store().get(&segment.key(program)).await;
        let contents = async { self.open_segment(object.map_err(unread)?, segment, work).await };
        contents.await.inspect_err(|why| self.report_if_lost(program, segment, why))
    }

    fn report_if_lost(&self, program: ProgramId, segment: &Segment, why: &Unread) {
        if matches!(why, Unread::Lost(_)) {
            self.layers.auditor.report(segment.object(program));
        }
    }

    async fn open_segment(
        &self,
        object: Bytes,
        of: &Segment,
        work: Work,
    ) -> Result<Contents, Unread> {
        let index_bytes = usize::try_from(of.index_bytes).unwrap_or(usize::MAX);
        self.scheduler
            .run(work, move || Contents::decode(&object, index_bytes))
            .await
            .map_err(damaged)
    }

    async fn unpack(
        &self,
        program: ProgramId,
        blocks: Vec<Block>,
    ) -> Result<Vec<(Position, Chunk)>, Unread> {
        let incarnation = Incarnation { program, epoch: STORED.epoch };
        let unpack = move || {
            let blocks = blocks.iter().map(Block::unpack).collect::<Option<Vec<_>>>()?;
            let chunk =
                |(sequence, records)| (Position(0), Chunk { incarnation, sequence, records });
            Some(blocks.into_iter().flatten().map(chunk).collect())
        };
        self.scheduler.run(Work::Restore, unpack).await.ok_or(damaged(Unreadable::Damaged))
    }

    /// Chunks that no segment has yet. What has been written here is not read from the logs.
    async fn unstored(&self, wanted: Wanted<'_>, tails: &Tails) -> Result<Found, Unread> {
        let Wanted { program, uid, spans, from, end } = wanted;
        let (recent, range) = (self.recent.clone(), from..end.unwrap_or(u64::MAX));
        let (uid, last_epoch) = (uid.to_owned(), spans.last().map(|it| it.epoch));
        let look = move || {
            let (blocks, epoch, written) = recent.get(program, &uid, &range);
            let mut blocks = Vec::from_iter(blocks.into_iter().filter_map(|it| it.within(&range)));
            let is_last = end.is_none() && Some(epoch) >= last_epoch;
            if !is_last && blocks.last().map(|it| it.chunks.end) != end {
                blocks.clear();
            }
            (blocks, is_last && written == from)
        };
        let (here, has_none) = self.scheduler.run(tails.work(), look).await;
        if end.is_none() && !here.is_empty() {
            self.log.sync().await;
        }
        let until = here.first().map(|it| it.chunks.start).or(end).or(has_none.then_some(from));
        let mut found =
            self.read_blocks(program, spans, from..until.unwrap_or(u64::MAX), tails).await?;
        let reached = found.blocks.last().map_or(from, |it| it.chunks.end);
        if !found.is_partial && until.is_some_and(|it| reached < it) {
            return Err(Unread::Lost(format!("the journal no longer has chunk {reached}")));
        }
        found.blocks.extend(here.into_iter().filter(|_| !found.is_partial));
        Ok(found)
    }

    async fn read_blocks(
        &self,
        program: ProgramId,
        spans: &[Span],
        wanted: Range<u64>,
        tails: &Tails,
    ) -> Result<Found, Unread> {
        if wanted.is_empty() {
            return Ok(Found::default());
        }
        let is_background = tails.work() == Work::History;
        let _turn = if is_background { self.copying.log_reads.acquire().await.ok() } else { None };
        let spans = spans.iter().filter(|it| it.to.is_some() && !it.range().is_empty());
        let spans = Vec::from_iter(spans.map(|it| (*it, it.range())));
        let (mut found, mut packer, mut bytes) =
            (Found::default(), Packer::starting_at(wanted.start), 0);
        let mut stretches = pin!(tails.read_spans(program, spans, false, Demand::default()));
        while packer.chunks().end < wanted.end
            && !found.is_partial
            && let Some((_, stretch)) = stretches.next().await
        {
            let (chunks, wanted) =
                (stretch.map_err(|it| Unread::Lost(it.to_string()))?.chunks, wanted.clone());
            if chunks.is_empty() {
                continue;
            }
            let pack = move || pack(packer, &chunks, wanted.end);
            let blocks;
            (packer, blocks) = self.scheduler.run(tails.work(), pack).await?;
            bytes += blocks.iter().map(Block::bytes).sum::<usize>();
            found.blocks.extend(blocks);
            found.is_partial = bytes >= BLOCKS_BYTES_MAX && packer.chunks().end < wanted.end;
        }
        found.blocks.extend(packer.take());
        found.has_read_logs = !found.blocks.is_empty();
        Ok(found)
    }
}

/// Adds those of `chunks` that come next, up to `end`, and returns the blocks that they have filled.
fn pack(
    mut packer: Packer,
    chunks: &[(Position, Chunk)],
    end: u64,
) -> Result<(Packer, Vec<Block>), Unread> {
    let mut blocks = Vec::new();
    for (_, Chunk { sequence, records, .. }) in chunks {
        let due = packer.chunks().end;
        if due < end && *sequence > due {
            return Err(Unread::Lost(format!("the journal no longer has chunk {due}")));
        } else if due < end && *sequence == due {
            packer.push(records, Duration::ZERO);
            blocks.extend(packer.take_if_full());
        }
    }
    Ok((packer, blocks))
}

fn unread(error: Error) -> Unread {
    match error {
        Error::NotFound(_) | Error::Corrupt(_) => Unread::Lost(error.to_string()),
        _ => Unread::Unavailable(error.to_string()),
    }
}

fn damaged(why: Unreadable) -> Unread {
    Unread::Lost(format!("a segment cannot be read: {why}"))
}
