//! Copies a program's own records to a segment, as the leader has ordered.

use std::time::Duration;

use driftwood_protocol::control::millis;
use driftwood_protocol::past::{COPY_TIMEOUT, Copied, Copying, Segment};
use driftwood_protocol::trace::{Note, Unread};
use driftwood_protocol::{Epoch, Position, Tag};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::{Wanted, unread};
use crate::history::block::{Block, Gathering};
use crate::history::segment::Contents;
use crate::history::sweep::{Sweeper, Swept};
use crate::restore::Restorer;
use crate::scheduler::Work;

/// Logs do not say how long a guest ran. It has been checkpointed after this long at the latest.
const RAN_AT_MOST: Duration = Duration::from_secs(4);

/// So many segments are being written at once, which bounds their memory.
const WRITES_MAX: usize = 4;

/// What all of an executor's copies share.
pub struct Copier {
    sweeper: Sweeper,
    writes: Semaphore,
}

impl Copier {
    pub fn new(sweeper: Sweeper) -> Self {
        Self { sweeper, writes: Semaphore::new(WRITES_MAX) }
    }
}

/// The first of an order's chunks, or all.
struct Part {
    blocks: Vec<Block>,
    /// See [`Copied::rest`].
    rest: Option<(Epoch, Position)>,
    has_read_logs: bool,
}

impl Restorer {
    /// It tries once. `tag` is random.
    pub async fn copy_records(&self, order: &Copying, tag: Tag) -> Result<Copied, Unread> {
        let &Copying { serial, ref uid, ref spans, from, .. } = order;
        let (program, found) = (order.author(), self.first_part(order).await?);
        let measured: Duration = found.blocks.iter().map(|it| it.ran).sum();
        let ran_ms = millis(if found.has_read_logs { measured + RAN_AT_MOST } else { measured });
        let mut copied = Copied { segment: None, ran_ms, rest: found.rest };
        if found.blocks.is_empty() && found.rest.is_some() {
            return Ok(copied);
        }

        let _turn = self.copier.writes.acquire().await;
        for segment in &order.checked {
            self.layers.meters.store_requests.add(1);
            let first_byte = self.layers.cache.store().get_part(&segment.key(program), 0..1).await;
            first_byte.err().map(unread).inspect(|why| self.report_if_lost(program, segment, why));
        }
        let (mut contents, is_last_lost) = self.merge(order).await?;
        for mut block in found.blocks {
            contents.notes.append(&mut block.notes);
            contents.blocks.push(block);
        }
        let chunks = match contents.blocks.first().zip(contents.blocks.last()) {
            Some((first, last)) => first.chunks.start..last.chunks.end,
            None if spans.is_empty() && !is_last_lost => from..from,
            None => return Ok(copied),
        };
        let mut turns = contents.notes.iter().filter_map(|(_, note)| match *note {
            Note::Began { number, at_ms, .. } => Some((number.0, at_ms)),
            _ => None,
        });
        let (first_turn, last_turn) = (turns.clone().next(), turns.next_back());
        let store = self.layers.cache.store();
        let mut segment = Segment {
            serial,
            tag,
            chunks,
            turns: first_turn.map_or(0, |it| it.0)
                ..last_turn.map_or(0, |it| it.0.saturating_add(1)),
            last_turn_ms: last_turn.map_or(0, |it| it.1),
            bytes: 0,
            index_bytes: 0,
            key_id: store.keys().progress().writes,
            under: Some(order.program).filter(|it| *it != program),
        };
        let (object, index_bytes) =
            self.scheduler.run(Work::History, move || contents.encode()).await;
        (segment.bytes, segment.index_bytes) = (object.len() as u64, index_bytes as u64);

        let call = self.scheduler.admit(Work::StoreCall).await;
        self.layers.meters.store_requests.add(1);
        self.layers.meters.checkpoint_bytes.add(object.len());
        store.put(&segment.key(program), object).await.map_err(unread)?;
        drop(call);
        // The leader lets the journal go on this word, and deletes the segments that this one replaces.
        self.layers.meters.store_requests.add(1);
        let stored = self.layers.auditor.read_stored(&segment.object(program)).await;
        stored.map_err(|why| Unread::Unavailable(format!("it cannot be read back: {why}")))?;
        if order.inherited_from.is_none() {
            self.recent.forget_before(program, uid, segment.chunks.end);
        }
        copied.segment = Some(segment);
        Ok(copied)
    }

    /// What this executor's memory has, or else the first of the logs. Any other log is read more cheaply elsewhere:
    /// by its writer, or together with its other programs.
    async fn first_part(&self, order: &Copying) -> Result<Part, Unread> {
        let &Copying { ref uid, ref spans, from, end, .. } = order;
        let wanted = Wanted { program: order.author(), uid, spans, from, end };
        // A fork's parent goes on under its uid, and only the spans say where the fork has left it.
        if order.inherited_from.is_some() && end.is_none() {
            return self.sweep(&wanted, Vec::new(), None).await;
        }
        let (last, until) = self.last_in_memory(&wanted, Work::History).await;
        if until.is_none_or(|it| from < it) {
            let (blocks, epoch, written) = self.in_memory(&wanted, Work::History).await;
            let has_all = blocks.first().map_or(written <= from, |it| it.chunks.start == from);
            // The program has moved on, so that incarnation's chunks are all there, and durable.
            let mut later = spans.iter().skip_while(|it| it.epoch != epoch);
            if let Some(next) = later.find(|it| it.epoch > epoch).filter(|_| has_all) {
                return Ok(Part {
                    blocks,
                    rest: Some((next.epoch, next.from)),
                    has_read_logs: false,
                });
            }
        }
        self.sweep(&wanted, last, until).await
    }

    /// Reads the first log for the chunks `until` the `last`, and adds those if it gets that far.
    async fn sweep(
        &self,
        wanted: &Wanted<'_>,
        last: Vec<Block>,
        until: Option<u64>,
    ) -> Result<Part, Unread> {
        let mut gathering = Gathering::of(wanted.from..until.unwrap_or(u64::MAX));
        let (deadline, mut rest) = (Instant::now() + COPY_TIMEOUT / 2, None);
        for span in wanted.spans {
            let mut next = span.from;
            if span.log == wanted.spans[0].log && !gathering.is_complete() {
                Swept { gathering, next } =
                    self.copier.sweeper.read(wanted.program, span, gathering, deadline).await?;
            }
            if next < span.range().end && !gathering.is_complete() {
                rest = Some((span.epoch, next));
                break;
            }
        }
        if rest.is_none() && until.is_some() && !gathering.is_complete() {
            return Err(gathering.lack());
        }
        let mut blocks = self.scheduler.run(Work::History, || gathering.finish()).await;
        let has_read_logs = !blocks.is_empty();
        blocks.extend(last.into_iter().filter(|_| rest.is_none()));
        Ok(Part { blocks, rest, has_read_logs })
    }

    /// What the order's earlier segments have, as far back as none is lost, and whether the last is.
    async fn merge(&self, order: &Copying) -> Result<(Contents, bool), Unread> {
        let (mut all, mut is_lost) = (Contents::default(), false);
        for segment in &order.merged {
            let read = self.get_segment(order.author(), segment, Work::History).await;
            is_lost = read.is_err();
            match read {
                Ok(Contents { mut notes, spec, mut blocks }) => {
                    all.notes.append(&mut notes);
                    all.blocks.append(&mut blocks);
                    all.spec = spec.or(all.spec);
                }
                Err(Unread::Lost(_)) => (all.notes, all.blocks) = Default::default(),
                Err(error) => return Err(error),
            }
        }
        Ok((Contents { spec: order.spec.clone().or(all.spec), ..all }, is_lost))
    }
}
