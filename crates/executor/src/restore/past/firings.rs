//! Reads the records after a moment for the firings of alarms. Nothing is replayed.

use driftwood_protocol::alarms::Doubts;
use driftwood_protocol::past::{Past, Place};
use driftwood_protocol::trace::{Note, Unread};
use driftwood_runtime::{firings_in, notes_in};

use super::Wanted;
use super::turns::{Source, sources};
use crate::history::block::Block;
use crate::restore::Restorer;
use crate::scheduler::Work;

/// A reading that has missed nothing since the moment.
struct Search<'a> {
    doubts: &'a mut Doubts,
    next: Place,
    last_turn: u64,
    /// It has passed every firing before this date.
    date_ms: u64,
}

impl Restorer {
    /// Reads from the `moment` towards the `end`, until the `doubts` are settled or records are missing. Each place
    /// comes with the number of the last turn before it. It fails only if another try may do better.
    pub async fn settle(
        &self,
        doubts: &mut Doubts,
        past: &Past,
        (moment, last_turn): (Place, u64),
        end: (Place, u64),
    ) -> Result<(), Unread> {
        let mut search = Search { doubts, next: moment, last_turn, date_ms: 0 };
        match self.search(&mut search, past).await {
            Err(Unread::Lost(_)) => {}
            searched => searched?,
        }
        if search.last_turn == end.1 && search.next == end.0 {
            search.doubts.handle_all_before(u64::MAX);
        }
        Ok(())
    }

    async fn search(&self, search: &mut Search<'_>, past: &Past) -> Result<(), Unread> {
        let moments_uid = search.next.uid.clone();
        for (point, source) in sources(past).into_iter().skip_while(|it| it.0.uid != moments_uid) {
            if point.uid != search.next.uid {
                search.next = Place { uid: point.uid.clone(), chunks: 0 };
            }
            let (program, due) = (past.program_of(&point.uid), search.next.chunks);
            match source {
                _ if search.doubts.are_settled() => break,
                _ if point.end.is_some_and(|it| it <= due) => {}
                Source::Segment(segment) if segment.chunks.end <= due => {}
                Source::Segment(segment) => {
                    let contents = self.get_segment(program, segment, Work::Restore).await?;
                    self.search_blocks(search, past, contents.blocks).await?;
                }
                Source::Spans(from) if from <= due => loop {
                    let (uid, spans, from) = (&point.uid, &point.lineage.spans, search.next.chunks);
                    let wanted = Wanted { program, uid, spans, from, end: point.end };
                    let found = self.unstored(wanted).await?;
                    self.search_blocks(search, past, found.blocks).await?;
                    if !found.is_partial {
                        break;
                    }
                },
                Source::Spans(_) | Source::Nowhere => return Err(gap()),
            }
        }
        Ok(())
    }

    async fn search_blocks(
        &self,
        search: &mut Search<'_>,
        past: &Past,
        blocks: Vec<Block>,
    ) -> Result<(), Unread> {
        for block in blocks {
            if block.chunks.end <= search.next.chunks || search.doubts.are_settled() {
                continue;
            }
            let chunks = self.unpack(past.program, vec![block]).await?;
            let read = chunks.iter().try_for_each(|(_, it)| search.read(it.sequence, &it.records));
            search.doubts.handle_all_before(search.date_ms);
            read?;
        }
        Ok(())
    }
}

impl Search<'_> {
    /// An alarm fires only within a turn, so a uid that is missing altogether shows in the turns' numbers.
    fn read(&mut self, sequence: u64, records: &[u8]) -> Result<(), Unread> {
        if sequence != self.next.chunks {
            return if sequence < self.next.chunks { Ok(()) } else { Err(gap()) };
        }
        let mut has_turn = false;
        for note in notes_in(records) {
            match note {
                Note::Began { number, .. } if number.0 != self.last_turn + 1 => return Err(gap()),
                Note::Began { number, .. } => (self.last_turn, has_turn) = (number.0, true),
                Note::Joined(_) => has_turn = true,
                _ => {}
            }
        }
        let firings = Vec::from_iter(firings_in(records));
        self.doubts.handle_firings(&firings);
        // Outside a turn, new code repeats the old code's firings, which may lie beyond a gap.
        self.date_ms = firings.last().filter(|_| has_turn).map_or(self.date_ms, |it| it.1);
        self.next.chunks += 1;
        Ok(())
    }
}

fn gap() -> Unread {
    Unread::Lost("some records are not kept".into())
}
