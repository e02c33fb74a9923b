//! Reads a program's [past](driftwood_protocol::past), from segments, from logs and from this executor's memory.

mod copying;
mod firings;
mod transcript;
mod turns;

use std::pin::pin;
use std::sync::Arc;

use bytes::Bytes;
use driftwood_checkpoint::Error;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::envelope::Unreadable;
use driftwood_protocol::past::{Past, Segment};
use driftwood_protocol::trace::Unread;
use driftwood_protocol::{Boot, Epoch, Lineage, Position, ProgramId, Span, Spec};
use futures::{Stream, StreamExt, stream};

pub use self::copying::Copier;
use super::Restorer;
use crate::history::block::{Block, GATHERED_BYTES_MAX, Gathering};
use crate::history::segment::Contents;
use crate::log::batch::Chunk;
use crate::log::demand::Demand;
use crate::log::tail::{ReadError, Stretch};
use crate::retry::retry;
use crate::scheduler::Work;

/// What chunks from a segment are replayed under. It has no log, and comes before every incarnation.
const STORED: Span =
    Span { epoch: Epoch(0), log: Boot(0), from: Position(0), to: Some(Position(0)) };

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

struct Found {
    /// They begin where they were wanted, and have no hole.
    blocks: Vec<Block>,
    /// Whether there are more.
    is_partial: bool,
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

    /// Chunks that no segment has yet, for somebody who waits. What has been written here is not read from the logs.
    async fn unstored(&self, wanted: Wanted<'_>) -> Result<Found, Unread> {
        let (here, until) = self.last_in_memory(&wanted, Work::Restore).await;
        let mut gathering = Gathering::of(wanted.from..until.unwrap_or(u64::MAX));
        let spans = wanted.spans.iter().filter(|it| it.to.is_some() && !it.range().is_empty());
        let spans = Vec::from_iter(spans.map(|it| (*it, it.range())));
        let stretches = self.tails.read_spans(wanted.program, spans, false, Demand::default());
        let mut stretches = pin!(stretches);
        while !gathering.is_complete() {
            if gathering.bytes() >= GATHERED_BYTES_MAX {
                return Ok(Found { blocks: gathering.finish(), is_partial: true });
            }
            let chunks = match stretches.next().await {
                Some((_, stretch)) => stretch.map_err(|it| Unread::Lost(it.to_string()))?.chunks,
                None if until.is_some() => return Err(gathering.lack()),
                None => break,
            };
            if !chunks.is_empty() {
                let pack = move || {
                    chunks.iter().try_for_each(|it| gathering.push(&it.1)).map(|()| gathering)
                };
                gathering = self.scheduler.run(Work::Restore, pack).await?;
            }
        }
        Ok(Found { blocks: [gathering.finish(), here].concat(), is_partial: false })
    }

    /// The last of the `wanted` chunks, as far back as they have been written here. With them, the number up to which
    /// the logs must be read, if that is known.
    async fn last_in_memory(&self, wanted: &Wanted<'_>, work: Work) -> (Vec<Block>, Option<u64>) {
        let &Wanted { spans, from, end, .. } = wanted;
        let (mut here, epoch, written) = self.in_memory(wanted, work).await;
        let is_last = end.is_none() && Some(epoch) >= spans.last().map(|it| it.epoch);
        if !is_last && here.last().map(|it| it.chunks.end) != end {
            here.clear();
        }
        if end.is_none() && !here.is_empty() {
            self.log.sync().await;
        }
        let has_none = is_last && written == from;
        let until = here.first().map(|it| it.chunks.start).or(end).or(has_none.then_some(from));
        (here, until)
    }

    /// As [`Recent::get`](crate::history::recent::Recent::get), with no chunk but those that are `wanted`.
    async fn in_memory(&self, wanted: &Wanted<'_>, work: Work) -> (Vec<Block>, Epoch, u64) {
        let (recent, program, uid) = (self.recent.clone(), wanted.program, wanted.uid.to_owned());
        let range = wanted.from..wanted.end.unwrap_or(u64::MAX);
        let look = move || {
            let (blocks, epoch, written) = recent.get(program, &uid, &range);
            (blocks.into_iter().filter_map(|it| it.within(&range)).collect(), epoch, written)
        };
        self.scheduler.run(work, look).await
    }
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
