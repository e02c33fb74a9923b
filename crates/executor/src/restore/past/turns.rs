//! Lists a program's turns from the notes in its records. Nothing is replayed.

use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::past::{Past, Point, Segment};
use driftwood_protocol::trace::{Listing, Selection, Unread};
use driftwood_protocol::turn::TurnNumber;
use futures::{StreamExt, stream};
use tokio::time::{Instant, timeout, timeout_at};

use super::{Wanted, damaged, unread};
use crate::history::block::Notes;
use crate::history::listing::Lister;
use crate::history::segment::decode_index;
use crate::restore::Restorer;
use crate::scheduler::Work;

const READS_AT_ONCE: usize = 16;
/// What the store has not sent by then is listed as missing.
const STORE_TIMEOUT: Duration = Duration::from_secs(8);
/// Likewise. Minutes of a log that hundreds of programs share may have to be read.
const JOURNAL_TIMEOUT: Duration = Duration::from_secs(20);

/// Where some of a point's notes are.
#[derive(Clone, Copy)]
pub(super) enum Source<'a> {
    Segment(&'a Segment),
    /// In its spans, from this chunk on.
    Spans(u64),
    Nowhere,
}

impl Restorer {
    /// What cannot be read just now is among the listing's gaps.
    pub async fn list_turns(&self, past: &Past, selection: &Selection) -> Listing {
        let mut sources = sources(past);
        let (passed, first) = passed_over(&sources, selection);
        let (mut lister, deadline) =
            (Lister::new(selection, first), Instant::now() + STORE_TIMEOUT);
        let indexes = stream::iter(sources.drain(passed..)).map(|(point, source)| async move {
            let Source::Segment(segment) = source else { return (point, source, None) };
            let read =
                timeout_at(deadline, self.get_index(past.program_of(&point.uid), segment)).await;
            (point, source, Some(read.unwrap_or_else(|_| Err(late("the checkpoint store")))))
        });
        let mut indexes = indexes.buffered(READS_AT_ONCE).boxed();
        while !lister.is_done()
            && let Some((point, source, index)) = indexes.next().await
        {
            let (read, until) = match (source, index) {
                (Source::Segment(it), Some(notes)) => {
                    (notes.map(|notes| (it.chunks.clone(), notes)), Some(it.turns.end))
                }
                (Source::Spans(from), _) => {
                    let read = self.read_notes(past.program_of(&point.uid), point, from).await;
                    (
                        read.map_err(|why| if past.is_end_unknown { unknown_end() } else { why }),
                        None,
                    )
                }
                _ => (Err(Unread::Lost("they could not be copied from the journal".into())), None),
            };
            match read {
                Ok((chunks, notes)) => lister.handle_notes(point, chunks, notes),
                Err(why) => lister.handle_loss(why, until),
            }
        }
        if past.is_end_unknown {
            lister.handle_loss(unknown_end(), None);
        }
        let (mut listing, present) = (lister.finish(), past.turns_before(TurnNumber(u64::MAX)));
        for turn in &mut listing.turns {
            turn.is_left_behind |= !present.iter().any(|it| it.contains(&turn.number.0));
            let mut earlier = past.earlier_revisions.iter().filter(|it| turn.at_ms < it.until_ms);
            let earlier = earlier.find(|it| it.uid.is_empty() || it.uid == turn.uid);
            turn.revision = earlier.map_or(turn.revision, |it| it.revision);
        }
        let has_earlier = selection.prefers_newest
            && first > selection.numbers.start.max(1)
            && listing.turns.len() >= selection.limit;
        Listing { has_more: listing.has_more || has_earlier, ..listing }
    }

    async fn get_index(&self, program: ProgramId, segment: &Segment) -> Result<Notes, Unread> {
        let (key, bytes) = (segment.key(program), segment.index_bytes.try_into().unwrap_or(0));
        let read = async {
            let (_, index) =
                self.layers.cache.store().get_part(&key, 0..bytes).await.map_err(unread)?;
            self.scheduler.run(Work::Restore, move || decode_index(&index)).await.map_err(damaged)
        };
        read.await.inspect_err(|why| self.report_if_lost(program, segment, why))
    }

    async fn read_notes(
        &self,
        program: ProgramId,
        point: &Point,
        from: u64,
    ) -> Result<(Range<u64>, Notes), Unread> {
        let (mut chunks, mut notes) = (from..from, Notes::new());
        let read = async {
            loop {
                let (uid, spans) = (&point.uid, &point.lineage.spans);
                let wanted = Wanted { program, uid, spans, from: chunks.end, end: point.end };
                let found = self.unstored(wanted).await?;
                chunks.end = found.blocks.last().map_or(chunks.end, |it| it.chunks.end);
                notes.extend(found.blocks.into_iter().flat_map(|it| it.notes));
                if !found.is_partial {
                    return Ok(());
                }
            }
        };
        timeout(JOURNAL_TIMEOUT, read).await.unwrap_or_else(|_| Err(late("the journal")))?;
        Ok((chunks, notes))
    }
}

fn unknown_end() -> Unread {
    Unread::Unavailable("the executor that has its latest records cannot be asked just now".into())
}

fn late(what: &str) -> Unread {
    Unread::Unavailable(format!("{what} has not answered in time"))
}

/// In order, and without those that only repeat earlier ones.
pub(super) fn sources(past: &Past) -> Vec<(&Point, Source<'_>)> {
    let (mut sources, mut cursor) = (Vec::new(), ("", 0));
    for point in &past.points {
        let mut known = if cursor.0 == point.uid { cursor.1 } else { 0 };
        for segment in point.lineage.segments.iter().filter(move |it| it.chunks.end > known) {
            sources.push((point, Source::Segment(segment)));
        }
        known = known.max(point.stored_until());
        match (point.end, point.lineage.spans.is_empty()) {
            (Some(end), _) if end <= known => {}
            (Some(_), true) => sources.push((point, Source::Nowhere)),
            (end, _) => {
                sources.push((point, Source::Spans(known)));
                known = end.unwrap_or(known);
            }
        }
        cursor = (&point.uid, known);
    }
    sources
}

/// How many sources have only turns from before the selection, and the number of the next turn.
fn passed_over(sources: &[(&Point, Source<'_>)], selection: &Selection) -> (usize, u64) {
    let Selection { numbers, since_ms, limit, prefers_newest, .. } = selection;
    let mut later = 0;
    for (index, (_, source)) in sources.iter().enumerate().rev() {
        let Source::Segment(Segment { turns, last_turn_ms, .. }) = source else { continue };
        let has_enough = *prefers_newest && later >= *limit as u64;
        if !turns.is_empty()
            && (turns.end <= numbers.start || last_turn_ms < since_ms || has_enough)
        {
            return (index + 1, turns.end);
        }
        later += turns.end.min(numbers.end).saturating_sub(turns.start.max(numbers.start));
    }
    (0, 1)
}
