//! Copies a program's own records to a segment, as the leader has ordered.

use std::time::Duration;

use driftwood_protocol::Tag;
use driftwood_protocol::control::millis;
use driftwood_protocol::past::{Copied, Copying, Segment};
use driftwood_protocol::trace::{Note, Unread};
use tokio::sync::Semaphore;

use super::{Wanted, unread};
use crate::history::segment::Contents;
use crate::restore::Restorer;
use crate::scheduler::Work;

/// Logs do not say how long a guest ran. It has been checkpointed after this long at the latest.
const RAN_AT_MOST: Duration = Duration::from_secs(4);

/// Bound the memory that copies take. Those from this executor's memory do not wait behind readings of logs.
pub struct CopyingLimits {
    pub(super) log_reads: Semaphore,
    writes: Semaphore,
}

impl Default for CopyingLimits {
    fn default() -> Self {
        Self { log_reads: Semaphore::new(8), writes: Semaphore::new(4) }
    }
}

impl Restorer {
    /// It tries once. `tag` is random.
    pub async fn copy_records(&self, order: &Copying, tag: Tag) -> Result<Copied, Unread> {
        let &Copying { serial, ref uid, ref spans, from, end, .. } = order;
        let (program, tails) = (order.author(), &self.background_tails);
        let found = match (order.inherited_from, end) {
            // A fork's parent goes on under its uid, and only the spans say where the fork has left it.
            (Some(_), None) => self.read_blocks(program, spans, from..u64::MAX, tails).await?,
            _ => self.unstored(Wanted { program, uid, spans, from, end }, tails).await?,
        };
        let measured: Duration = found.blocks.iter().map(|it| it.ran).sum();
        let ran_ms = millis(if found.has_read_logs { measured + RAN_AT_MOST } else { measured });

        let _turn = self.copying.writes.acquire().await;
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
        let mut copied = Copied { segment: None, ran_ms, is_partial: found.is_partial };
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
