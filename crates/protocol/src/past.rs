//! A program's past: the points from which it can be replayed, and its own records after each.
//!
//! ```text
//!   point ─ segments ─▶ point ─ segments ─ spans ─▶ fallback ─ spans ─▶ latest ─ spans ─▶ now
//!   └──────────── kept because of `[history]` ───┘  └────── kept for recovery ──────┘
//! ```
//!
//! Readers treat both parts alike. New code counts its chunks from zero, under a new `uid`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::audit::Object;
use crate::rewind::Turns;
use crate::turn::TurnNumber;
use crate::{Epoch, KeyId, Lineage, ModuleHash, Position, ProgramId, Span, Spec, Tag};

/// An executor gives a [`Copying`] up after this long, and the leader asks again.
pub const COPY_TIMEOUT: Duration = Duration::from_mins(2);

/// The `[history]` table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Retention {
    /// For how long a turn is kept.
    pub keep_ms: u64,
    /// The most that one program's history may take in the store, beyond what recovery keeps.
    pub size_bytes: u64,
}

/// An object in the store that has a run of one program's chunks, their index and their spec.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Segment {
    /// Counts the program's segments. A record takes on none whose number it has passed.
    pub serial: u64,
    /// Random, so that two tries overwrite nothing.
    pub tag: Tag,
    /// Their sequence numbers.
    pub chunks: Range<u64>,
    /// The numbers of the turns that begin in it.
    pub turns: Range<u64>,
    /// When the last of those began, in milliseconds since 1970.
    pub last_turn_ms: u64,
    /// Its size.
    pub bytes: u64,
    /// How many of those bytes, at its start, are its index.
    pub index_bytes: u64,
    /// It is encrypted with this key, or with a later one.
    pub key_id: KeyId,
    /// Set if it is among the objects of another program than the one that wrote its chunks: a fork of that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub under: Option<ProgramId>,
}

/// What it takes to find a [`Segment`] among a program's objects, and to check it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are those of `Segment`")]
pub struct StoredSegment {
    pub serial: u64,
    pub tag: Tag,
    pub bytes: u64,
    pub index_bytes: u64,
}

impl StoredSegment {
    /// Its key in the store, which sorts after those of all layers.
    pub fn key(&self, program: ProgramId) -> String {
        format!("{}records-{:010}-{}", program.prefix(), self.serial, self.tag)
    }
}

impl Segment {
    /// What the store has, if its chunks are this `program`'s.
    pub fn object(&self, program: ProgramId) -> Object {
        let Self { serial, tag, bytes, index_bytes, .. } = *self;
        let stored = StoredSegment { serial, tag, bytes, index_bytes };
        Object::Segment(self.under.unwrap_or(program), stored)
    }

    /// The key of that.
    pub fn key(&self, program: ProgramId) -> String {
        self.object(program).key()
    }

    /// The serial in `key`, if that is a segment's.
    pub fn serial_in(key: &str) -> Option<u64> {
        key.split_once("/records-")?.1.split('-').next()?.parse().ok()
    }
}

/// A checkpoint, and the records that follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    /// From the spec that the program had.
    pub uid: String,
    /// Likewise.
    pub module: ModuleHash,
    /// The revision of its app that the spec came from, if that is known.
    pub revision: Option<u64>,
    /// Its spans may go on beyond `end`. Only a [`Past`] that is sent to their writer has an open one.
    pub lineage: Lineage,
    /// How many chunks the program had journaled at its end. With none, it has all that its spans hold.
    pub end: Option<u64>,
    /// Whether its checkpoint is gone. Its turns can then be listed, but only an earlier point leads to them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_checkpoint: bool,
    /// The lowest turn that any rewind of level 4 has gone back to since. Later ones are in [`Past::rewinds`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub left_behind_from: Option<TurnNumber>,
}

impl Point {
    /// The sequence number of its first chunk.
    pub fn start(&self) -> u64 {
        self.lineage.checkpoint.chunks
    }

    /// That of the first which its segments lack.
    pub fn stored_until(&self) -> u64 {
        self.lineage.segments.last().map_or(self.start(), |it| it.chunks.end)
    }

    /// The number of the last turn that begins in its segments.
    fn last_stored_turn(&self) -> Option<TurnNumber> {
        let turns = self.lineage.segments.iter().map(|it| &it.turns).rfind(|it| !it.is_empty());
        turns.map(|it| TurnNumber(it.end - 1))
    }

    /// How far its records lead, if that is known without reading them.
    fn reach(&self) -> Option<u64> {
        if self.lineage.spans.is_empty() { Some(self.stored_until()) } else { self.end }
    }
}

/// The revision whose limits and rules a program had, before it got those of another and kept its code.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlierRevision {
    /// From its spec. If it is empty, it stands for any.
    pub uid: String,
    /// The date of the change, at which the program was not running.
    pub until_ms: u64,
    /// Its number, if that is known.
    pub revision: Option<u64>,
}

/// The moment between two chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    /// From the spec that the program had.
    pub uid: String,
    /// How many chunks lie before it.
    pub chunks: u64,
}

/// All that is kept of one program, as the leader knows it at some moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// The program, or the one that a rewind has left it of.
    pub program: ProgramId,
    /// Oldest first. They may overlap, and may have gaps between them.
    pub points: Vec<Point>,
    /// Those that the leader knows. Any other is in its points' segments.
    pub specs: Vec<Arc<Spec>>,
    /// For each rewind, oldest first: the turn that it went back to before, and the last that there had been.
    pub rewinds: Vec<Turns>,
    /// Oldest first. They overrule what its points say.
    pub earlier_revisions: Vec<EarlierRevision>,
    /// Whether its records may go on beyond its spans, in a log whose writer cannot be asked.
    pub is_end_unknown: bool,
}

impl Past {
    /// Who has written the chunks of this `uid`.
    pub fn program_of(&self, uid: &str) -> ProgramId {
        self.specs.iter().find(|it| it.uid == uid).map_or(self.program, |it| it.id)
    }

    /// Ends the open spans where the reader's own log is `durable`.
    pub fn close(&mut self, durable: Position) {
        for span in self.points.iter_mut().flat_map(|it| &mut it.lineage.spans) {
            span.to.get_or_insert(durable.max(span.from));
        }
    }

    /// The numbers of the turns that have led to `turn`, in ascending runs.
    pub fn turns_before(&self, TurnNumber(mut end): TurnNumber) -> Vec<Range<u64>> {
        let mut runs = Vec::new();
        for Turns { first, last } in self.marked_rewinds().iter().chain(&self.rewinds).rev() {
            if last.0 < end {
                runs.push(last.0 + 1..std::mem::replace(&mut end, first.0));
            }
        }
        runs.push(1..end);
        runs.reverse();
        runs
    }

    /// What a program gives up that goes back to before the turn `to`. It has had the number `highest`, and `last`
    /// is the last turn that it has now.
    pub fn parting(&self, to: TurnNumber, last: Option<TurnNumber>, highest: u64) -> Parting {
        let (led, present) =
            (self.turns_before(to), self.turns_before(TurnNumber(highest.saturating_add(1))));
        let has = |runs: &[Range<u64>], turn: u64| runs.iter().any(|it| it.contains(&turn));
        let bounds = led.iter().map(|it| it.end).chain(present.iter().map(|it| it.start));
        let first = bounds.filter(|it| has(&present, *it) && !has(&led, *it)).min().map(TurnNumber);
        let turns = first.zip(last).map(|(first, last)| Turns { first, last });
        Parting {
            turns: turns.filter(|it| it.first <= it.last),
            skipped: (to.0 <= highest).then_some(Turns { first: to, last: TurnNumber(highest) }),
            is_left_behind: to.0 <= highest && !has(&present, to.0),
            led,
        }
    }

    /// Those of level 4, as far as its points' marks tell. A later one that went further back hides an earlier one.
    fn marked_rewinds(&self) -> Vec<Turns> {
        let turns =
            |it: &Point| Some(Turns { first: it.left_behind_from?, last: it.last_stored_turn()? });
        let mut all = Vec::from_iter(self.points.iter().filter_map(turns));
        all.retain(|it| it.first <= it.last);
        all.dedup_by(|next, known| {
            let is_same = next.first == known.first;
            known.last = if is_same { known.last.max(next.last) } else { known.last };
            is_same
        });
        all
    }

    /// If level 4 has left this `turn` of this `uid` behind, the uids up to that one between which a rewind may be
    /// hidden. Nothing, while any marked point has turns whose numbers only the journal knows.
    pub fn lives_left_with(&self, uid: &str, turn: TurnNumber) -> Option<Vec<&str>> {
        let own = self.points.iter().rposition(|it| it.uid == uid)?;
        let mark = self.points[own].left_behind_from.filter(|it| *it <= turn);
        let mut marked = self.points.iter().filter(|it| mark.and(it.left_behind_from).is_some());
        let left =
            self.points[..=own].iter().filter(|it| mark.is_some() && it.left_behind_from == mark);
        let mut uids =
            Vec::from_iter(left.skip_while(|it| it.last_stored_turn() < mark).map(|it| &*it.uid));
        uids.dedup();
        marked.all(|it| it.lineage.spans.is_empty()).then_some(uids)
    }

    /// What to restore, and the records that lead from there to `place`. Replay them up to its count of chunks.
    ///
    /// Segments are merged and points are dropped as time passes, so a record must take this from the leader's present state.
    pub fn lineage_to(&self, place: &Place) -> Option<Lineage> {
        self.lineage_through(&place.uid, place.chunks..place.chunks)
    }

    /// The same for the start of `chunks`, with as many of their own records as are kept.
    pub fn lineage_through(&self, uid: &str, chunks: Range<u64>) -> Option<Lineage> {
        let points = Vec::from_iter(self.points.iter().filter(|it| it.uid == uid));
        let first =
            points.iter().rposition(|it| !it.lacks_checkpoint && it.start() <= chunks.start)?;
        let (mut lineage, mut reach) = (points[first].lineage.clone(), points[first].reach());
        for next in &points[first + 1..] {
            let Some(reached) = reach.filter(|it| (next.start()..chunks.end).contains(it)) else {
                continue;
            };
            if next.reach().is_some_and(|it| it <= reached) {
                continue;
            }
            let segments = next.lineage.segments.iter().filter(|it| it.chunks.end > reached);
            if segments.clone().next().is_some() && !lineage.spans.is_empty() {
                break;
            }
            lineage.segments.extend(segments.cloned());
            join_spans(&mut lineage.spans, &next.lineage.spans);
            reach = next.reach();
        }
        reach.is_none_or(|it| it >= chunks.start).then_some(lineage)
    }
}

/// Where the line of turns that leads to a moment parts from the one that leads to the present.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Parting {
    /// From the first to the last of those that the present has and the moment lacks.
    pub turns: Option<Turns>,
    /// What a rewind to the moment adds to [`Past::rewinds`].
    pub skipped: Option<Turns>,
    /// Whether an earlier rewind has left the moment's own turn behind.
    pub is_left_behind: bool,
    led: Vec<Range<u64>>,
}

impl Parting {
    /// Whether the moment has this turn.
    pub fn has_led(&self, turn: TurnNumber) -> bool {
        self.led.iter().any(|it| it.contains(&turn.0))
    }

    /// The first turn that the moment lacks, in any life.
    pub fn first_lacking(&self) -> TurnNumber {
        TurnNumber(self.led.first().map_or(1, |it| it.end))
    }
}

/// An order to write one segment: some that exist, and then the chunks that follow those in the logs. With neither,
/// it is to have only the spec.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copying {
    /// Random, and repeated in the report.
    pub ticket: u64,
    /// Among whose objects it is to be.
    pub program: ProgramId,
    /// Whose records they are, if they are a part of a [past that it began with](crate::fork::Parent).
    pub inherited_from: Option<ProgramId>,
    /// The new segment's.
    pub serial: u64,
    /// From the spec that wrote them.
    pub uid: String,
    /// That spec, if the leader knows it.
    pub spec: Option<Arc<Spec>>,
    /// The segments that it is to replace, in order.
    pub merged: Vec<Segment>,
    /// The earlier ones of its point. Like those, each is reported if it turns out to be lost.
    pub checked: Vec<Segment>,
    /// Closed spans that hold the new chunks.
    pub spans: Vec<Span>,
    /// The first of those.
    pub from: u64,
    /// The one after the last. With none, it is to have all that the spans hold.
    pub end: Option<u64>,
}

impl Copying {
    /// Whose records they are.
    pub fn author(&self) -> ProgramId {
        self.inherited_from.unwrap_or(self.program)
    }
}

/// What has come of a [`Copying`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Copied {
    /// Nothing, if there was no chunk. It leaves out a merged segment that was lost, and those before that.
    pub segment: Option<Segment>,
    /// About how long the new chunks take to replay.
    pub ran_ms: u64,
    /// Set if it has left some for another order: the incarnation and the entry at which those begin.
    pub rest: Option<(Epoch, Position)>,
}

impl Copied {
    /// Puts its segment among those of the lineage that the `order` was for. If it has left a rest, it takes what lies
    /// before that out of the `spans`. `current` is the cluster's key.
    pub fn apply(
        &self,
        order: &Copying,
        segments: &mut Vec<Segment>,
        spans: &mut Vec<Span>,
        current: KeyId,
    ) {
        if let Some((epoch, next)) = self.rest {
            spans.retain(|it| (it.epoch, it.range().end) >= (epoch, next));
            spans
                .iter_mut()
                .filter(|it| it.epoch == epoch)
                .for_each(|it| it.from = it.from.max(next));
        }
        if let Some(new) = self.segment.clone() {
            segments.retain(|it| !order.merged.contains(it) || it.chunks.start < new.chunks.start);
            segments.insert(segments.partition_point(|it| it.chunks.end <= new.chunks.start), new);
        } else if self.rest.is_some() {
            return;
        }
        // Those that it has left are lost, and so need no key.
        let left = segments.iter_mut().filter(|it| order.merged.contains(it));
        left.for_each(|it| it.key_id = current);
    }
}

/// Adds closed spans to others, such that no entry is in two.
pub fn join_spans(spans: &mut Vec<Span>, more: &[Span]) {
    spans.extend(more);
    spans.sort_by_key(|it| (it.epoch, it.from));
    spans.dedup_by(|next, last| {
        let touches = next.epoch == last.epoch && next.from <= last.range().end;
        if touches {
            last.to = last.to.max(next.to);
        }
        touches
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Boot, Checkpoint};

    /// Chunk `n` is in entry `n`.
    fn point(start: u64, stored: u64, end: Option<u64>) -> Point {
        let segment = Segment {
            serial: start,
            tag: Tag(0),
            chunks: start..stored,
            turns: 0..0,
            last_turn_ms: 0,
            bytes: 1,
            index_bytes: 1,
            key_id: KeyId(1),
            under: None,
        };
        let to = Some(Position(end.unwrap_or(99) + 1));
        let span = Span { epoch: Epoch(1), log: Boot(1), from: Position(stored), to };
        let lineage = Lineage {
            checkpoint: Checkpoint { layers: Vec::new(), chunks: start },
            segments: Vec::from_iter((stored > start).then_some(segment)),
            spans: Vec::from_iter((Some(stored) != end).then_some(span)),
            ..Lineage::default()
        };
        Point { uid: "u".into(), lineage, end, ..Point::default() }
    }

    fn parts(past: &Past, chunks: Range<u64>) -> Option<(u64, Vec<u64>, Vec<Range<u64>>)> {
        let Lineage { checkpoint, segments, spans, .. } = past.lineage_through("u", chunks)?;
        let spans = spans.iter().map(|it| it.from.0..it.range().end.0);
        Some((checkpoint.chunks, segments.iter().map(|it| it.serial).collect(), spans.collect()))
    }

    #[test]
    #[allow(clippy::single_range_in_vec_init, reason = "they are lists of ranges")]
    fn a_lineage_begins_at_the_last_point_before_and_has_each_record_once() {
        let points = [(0, 10, Some(10)), (10, 20, Some(30)), (25, 25, Some(30)), (30, 30, None)];
        let points = points.map(|(start, stored, end)| point(start, stored, end)).to_vec();
        let mut past = Past { points, ..Past::default() };
        assert_eq!(parts(&past, 5..5), Some((0, vec![0], vec![])));
        assert_eq!(parts(&past, 5..40), Some((0, vec![0, 10], vec![20..100])));
        assert_eq!(parts(&past, 26..27), Some((25, vec![], vec![25..31])));
        assert_eq!(past.lineage_through("other", 5..5), None);

        past.points[1].lacks_checkpoint = true;
        assert_eq!(parts(&past, 15..15), Some((0, vec![0, 10], vec![20..31])));
    }

    #[test]
    fn every_sequence_of_turns_and_rewinds_names_what_it_drops_and_knows_what_it_has() {
        fn play(past: &Past, lines: &[Vec<u64>], has: &[u64], steps: u32) {
            let highest = lines.len() as u64;
            let known = past.turns_before(TurnNumber(highest + 1)).into_iter().flatten();
            assert_eq!(Vec::from_iter(known), has, "{:?}", past.rewinds);
            let Some(steps) = steps.checked_sub(1) else { return };
            let longer = [lines, &[has.to_vec()]].concat();
            play(past, &longer, &[has, &[highest + 1]].concat(), steps);
            for (to, line) in (1..).zip(lines) {
                let last = has.last().copied().map(TurnNumber);
                let parting = past.parting(TurnNumber(to), last, highest);
                let dropped = || has.iter().copied().filter(|it| !line.contains(it));
                let named = parting.turns.map(|it| (it.first.0, it.last.0));
                assert_eq!(named, dropped().min().zip(dropped().max()), "{:?}", past.rewinds);
                assert_eq!(parting.is_left_behind, !has.contains(&to));
                let mut past = past.clone();
                past.rewinds.extend(parting.skipped);
                play(&past, lines, line, steps);
            }
        }
        play(&Past::default(), &[], &[], 9);
    }

    #[test]
    fn the_marks_of_level_4_tell_its_rewinds_and_where_one_may_be_hidden() {
        let life = |(uid, turns, mark): (&str, Range<u64>, Option<u64>)| {
            let mut point = point(0, 10, Some(10));
            point.lineage.segments[0].turns = turns;
            Point { uid: uid.into(), left_behind_from: mark.map(TurnNumber), ..point }
        };
        let lives = [
            ("a", 1..4, Some(5)),
            ("b", 4..11, Some(5)),
            ("c", 11..16, Some(5)),
            ("d", 16..21, Some(18)),
            ("e", 21..31, None),
        ];
        let mut past = Past { points: lives.map(life).to_vec(), ..Past::default() };
        assert_eq!(past.turns_before(TurnNumber(25)), [1..5, 16..18, 21..25]);
        assert_eq!(past.turns_before(TurnNumber(20)), [1..5, 16..20]);
        for (uid, turn, lives) in
            [("b", 9, &["b"][..]), ("c", 12, &["b", "c"]), ("d", 17, &[]), ("d", 20, &["d"])]
        {
            assert_eq!(past.lives_left_with(uid, TurnNumber(turn)).unwrap(), lives);
        }
        past.rewinds.push(Turns { first: TurnNumber(20), last: TurnNumber(30) });
        assert_eq!(past.turns_before(TurnNumber(35)), [1..5, 16..20, 31..35]);
    }

    #[test]
    fn a_rewind_to_a_turn_that_was_left_behind_brings_back_the_turns_that_led_to_it() {
        let turns = |(first, last)| Turns { first: TurnNumber(first), last: TurnNumber(last) };
        let rewinds = [(5, 10), (3, 20), (8, 30), (15, 40)].map(turns).to_vec();
        let past = Past { rewinds, ..Past::default() };
        assert_eq!(past.turns_before(TurnNumber(25)), [1..3, 21..25]);
        assert_eq!(past.turns_before(TurnNumber(35)), [1..8, 31..35]);
        assert_eq!(past.turns_before(TurnNumber(45)), [1..5, 11..15, 41..45]);
    }

    #[test]
    fn no_lineage_leads_across_a_gap() {
        let mut points = vec![point(0, 10, Some(10)), point(20, 30, Some(30))];
        points[1].lacks_checkpoint = true;
        let past = Past { points, ..Past::default() };
        assert_eq!(parts(&past, 25..25), None);
        assert_eq!(parts(&past, 5..25), Some((0, vec![0], vec![])));
    }
}
