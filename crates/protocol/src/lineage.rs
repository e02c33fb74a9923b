//! Where a program's past is kept.
//!
//! ```text
//!   checkpoint ──▶ span of epoch 3 ──▶ span of epoch 4 ──▶ open span of epoch 5
//!   (the store)    (log A, sealed)     (log B, released)   (log C, being written)
//! ```
//!
//! Nothing that a lineage names is ever deleted, and everything else may be.

use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::fork::Parent;
use crate::holding::Moment;
use crate::past::Segment;
use crate::refuge::Refuge;
use crate::{Boot, Epoch, Position, ProgramId, Tag};

impl ProgramId {
    /// The store prefix of everything that belongs to the program.
    pub fn prefix(self) -> String {
        format!("programs/{self}/")
    }

    /// The store key of the last of its stdout and stderr, [saved](crate::console::StoredConsole) when it ends.
    ///
    /// It has the spec's `uid`, since a cluster that is restored from a backup gives ids out again.
    pub fn console_key(self, uid: &str) -> String {
        format!("{}-{uid}", self.level_1_console_key())
    }

    /// Where format level 1 saved that.
    pub fn level_1_console_key(self) -> String {
        format!("{}console", self.prefix())
    }

    /// Whether `key` is one of those, for any uid.
    pub fn is_console_key(self, key: &str) -> bool {
        key.starts_with(&self.level_1_console_key())
    }
}

/// One object of a checkpoint. Layers are ordered by age.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Layer {
    /// The incarnation that wrote it, so that a zombie overwrites nothing.
    pub epoch: Epoch,
    /// The number of the last of that incarnation's captures that it holds.
    pub serial: u64,
    /// Who wrote it. A cluster that is restored from a backup counts to the same epochs and serials again.
    #[serde(default)]
    pub tag: Tag,
    /// Its size.
    pub bytes: u64,
}

/// A layer's tag is a count of 16 bits, and then 48 that are random. The count is 1. A layer that is written
/// again must take a higher one, and so sorts after the layer that it replaces, and before the next capture.
impl Tag {
    /// That of a draft, and of a layer that 0.3.0 stored.
    pub const NONE: Self = Self(0);

    /// That of the layers which an executor stores.
    pub fn of(writer: Boot) -> Self {
        Self(1 << 48 | writer.0 & ((1 << 48) - 1))
    }
}

impl Layer {
    /// Its key in the store. A program's keys sort by age.
    pub fn key(&self, program: ProgramId) -> String {
        let untagged = format!("{}layer-{:08}-{:010}", program.prefix(), self.epoch.0, self.serial);
        if self.tag == Tag::NONE { untagged } else { format!("{untagged}-{}", self.tag) }
    }

    /// Whether `key` is that of a layer with no tag.
    pub fn is_untagged_key(key: &str) -> bool {
        key.split_once("/layer-").is_some_and(|(_, numbers)| numbers.split('-').count() == 2)
    }
}

/// A program's whole state at one moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// Changes to the module's initial state, bottom first. A new program has none.
    pub layers: Vec<Layer>,
    /// How many chunks of records the program had journaled by then.
    pub chunks: u64,
}

/// The part of a log that may hold an incarnation's records.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// The incarnation.
    pub epoch: Epoch,
    /// The boot of the executor that ran it.
    pub log: Boot,
    /// No record that is needed lies before this.
    pub from: Position,
    /// Set only by a seal, a durable release or a [split](History::split), before the next begins.
    pub to: Option<Position>,
}

impl Span {
    /// Whether `moment` is one of its incarnation's captures.
    pub fn has_taken(&self, moment: Moment) -> bool {
        (self.epoch, Tag::of(self.log).capturer()) == (moment.epoch, moment.capturer)
    }

    /// Its positions, without limit while it is open.
    pub fn range(&self) -> Range<Position> {
        self.from..self.to.unwrap_or(Position(u64::MAX))
    }
}

/// One way to rebuild a program: restore the checkpoint, then replay the spans in order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// Where to start.
    pub checkpoint: Checkpoint,
    /// What happened first, if the checkpoint is a [kept point](crate::past) whose records the store has.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub segments: Vec<Segment>,
    /// What happened since. Only the last can be open.
    pub spans: Vec<Span>,
    /// Set if an incarnation has taken the program over without running it.
    pub clock_shift: Option<ClockShift>,
    /// Set if the program has been a long sleeper: when that ended, as an uptime of the incarnation
    /// that took the checkpoint.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slept_until_ns: Option<u64>,
    /// Set if it has come from a backup: the incarnations up to this one ran in another cluster.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restored_after: Option<Epoch>,
    /// Set in a fork, until it has a checkpoint.
    pub parent: Option<Box<Parent>>,
}

/// How far an incarnation's uptime is from that of the last one that ran the program.
///
/// A sleeper's clock and timers stay in the latter. This keeps the time that it sleeps on one
/// executor from being lost when it passes to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockShift {
    /// The incarnation that did not run it.
    pub epoch: Epoch,
    /// What to add to its uptime.
    pub ns: i64,
}

impl ClockShift {
    /// The shift for which `ours` and `theirs` are the same moment.
    pub fn between(epoch: Epoch, ours: Duration, theirs: Duration) -> Self {
        let [ours, theirs] =
            [ours, theirs].map(|it| i64::try_from(it.as_nanos()).unwrap_or(i64::MAX));
        Self { epoch, ns: theirs - ours }
    }

    /// Their uptime at `ours`.
    pub fn apply(self, ours: Duration) -> Duration {
        shifted(ours, self.ns)
    }

    /// Our uptime at `theirs`.
    pub fn reverse(self, theirs: Duration) -> Duration {
        shifted(theirs, self.ns.saturating_neg())
    }
}

fn shifted(time: Duration, ns: i64) -> Duration {
    let by = Duration::from_nanos(ns.unsigned_abs());
    if ns < 0 { time.saturating_sub(by) } else { time.saturating_add(by) }
}

impl Lineage {
    /// The span of the running incarnation, if there is one.
    pub fn open_span(&self) -> Option<&Span> {
        self.spans.last().filter(|span| span.to.is_none())
    }

    /// Where the last span was split from the one before, if it was.
    fn split_at(&self) -> Option<Position> {
        let [before, last] = self.spans.last_chunk()?;
        before.to.filter(|_| before.epoch == last.epoch)
    }

    fn open_span_mut(&mut self) -> Option<&mut Span> {
        self.spans.last_mut().filter(|span| span.to.is_none())
    }
}

/// The low watermarks of an executor's log: its open spans hold no records before these positions.
///
/// A program that is idle after its checkpoint would otherwise pin the log for ever. Watermarks
/// never fall, and they stay true as histories advance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermarks {
    /// For the latest lineages.
    pub latest: Position,
    /// For the fallbacks. Nothing before this is needed by any open span.
    pub fallback: Position,
}

/// A program's latest lineage, and the one before in case that cannot be replayed.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// From the newest checkpoint.
    pub latest: Lineage,
    /// From the checkpoint before it.
    pub fallback: Option<Lineage>,
    /// From level 3 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refuge: Option<Box<Refuge>>,
    /// Set if the latest checkpoint is from within the program's last turn: how many chunks came before that turn.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub turn_began_after: Option<u64>,
}

impl History {
    /// The lineages, in the order to try them.
    pub fn lineages(&self) -> impl Iterator<Item = &Lineage> {
        std::iter::once(&self.latest).chain(&self.fallback)
    }

    /// The same, to change them.
    pub fn lineages_mut(&mut self) -> impl Iterator<Item = &mut Lineage> {
        std::iter::once(&mut self.latest).chain(&mut self.fallback)
    }

    /// The lineages, and then that of the refuge.
    pub fn kept(&self) -> impl Iterator<Item = &Lineage> {
        self.lineages().chain(self.refuge.iter().map(|it| &it.lineage))
    }

    /// The same, to change them.
    pub fn kept_mut(&mut self) -> impl Iterator<Item = &mut Lineage> {
        let refuge = self.refuge.iter_mut().map(|it| &mut it.lineage);
        std::iter::once(&mut self.latest).chain(&mut self.fallback).chain(refuge)
    }

    /// Every layer that must be kept. Some come twice.
    pub fn layers(&self) -> impl Iterator<Item = &Layer> {
        self.kept().flat_map(|lineage| &lineage.checkpoint.layers)
    }

    /// The pasts that must be kept for it. Only the fork that a rewind has left can have two.
    pub fn parents(&self) -> impl Iterator<Item = &Parent> {
        self.kept().filter_map(|lineage| lineage.parent.as_deref())
    }

    /// The first of those.
    pub fn parent(&self) -> Option<&Parent> {
        self.parents().next()
    }

    /// Every span that must be kept, a parent's included.
    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        let inherited = self.parents().flat_map(Parent::all_spans);
        inherited.chain(self.kept().flat_map(|lineage| &lineage.spans))
    }

    /// Begins an incarnation on `log`, which is known to have reached `from`.
    pub fn open(&mut self, epoch: Epoch, log: Boot, from: Position) {
        assert!(self.latest.open_span().is_none(), "epoch {epoch} began before the last had ended");
        for lineage in self.lineages_mut() {
            lineage.spans.push(Span { epoch, log, from, to: None });
        }
    }

    /// Ends the running incarnation where `kept`, the untrimmed part of its log, ends.
    ///
    /// The last entry stays in the span whatever the watermarks say, because it tells the next
    /// incarnation when this one's clock stopped. But no entry is in two spans of one incarnation.
    pub fn close(&mut self, kept: Range<Position>, watermarks: Watermarks) {
        let last_entry = Position(kept.end.0.saturating_sub(1));
        for (lineage, watermark) in
            self.lineages_mut().zip([watermarks.latest, watermarks.fallback])
        {
            let split_at = lineage.split_at().unwrap_or_default();
            if let Some(span) = lineage.open_span_mut() {
                span.from = span.from.max(watermark).min(last_entry).max(kept.start).max(split_at);
                span.to = Some(kept.end.max(split_at));
            }
        }
    }

    /// Gives up what the closed spans name of `log` from `end` on, which the journal has lost.
    pub fn cut(&mut self, log: Boot, end: Position) {
        for span in self.kept_mut().flat_map(|it| &mut it.spans) {
            if let Some(to) = span.to.filter(|_| span.log == log) {
                (span.from, span.to) = (span.from.min(end), Some(to.min(end)));
            }
        }
    }

    /// Whether its next incarnation follows one whose records it replays.
    pub fn has_predecessor(&self) -> bool {
        self.latest.spans.iter().any(|span| span.to.is_some())
    }

    /// Has the open spans begin no earlier than their log's `watermarks`.
    pub fn narrow(&mut self, Watermarks { latest, fallback }: Watermarks) {
        for (lineage, watermark) in self.lineages_mut().zip([latest, fallback]) {
            lineage.open_span_mut().into_iter().for_each(|it| it.from = it.from.max(watermark));
        }
    }

    /// Ends the open spans at `at`, which is durable, and goes on from there in the same incarnation.
    ///
    /// Watermarks may then rise past records that no checkpoint covers, since a closed span names them.
    pub fn split(&mut self, at: Position, watermarks: Watermarks) {
        let Some(&open) = self.latest.open_span().filter(|span| span.from < at) else { return };
        self.close(Position(0)..at, watermarks);
        self.open(open.epoch, open.log, at);
    }

    /// Drops the spans of earlier incarnations, which the running one has found to hold no record
    /// after the latest checkpoint. Their logs can then be deleted.
    pub fn adopt(&mut self, shift: ClockShift) {
        if self.has_adopted(shift) {
            return;
        }
        let Lineage { checkpoint, spans, clock_shift, .. } = &mut self.latest;
        spans.retain(|span| span.epoch >= shift.epoch);
        *clock_shift = Some(shift);
        // The fallback needs the records that led to that checkpoint, and none that came after it.
        if let (Some(fallback), Some(top)) = (&mut self.fallback, checkpoint.layers.last()) {
            fallback.spans.retain(|span| span.epoch <= top.epoch || span.epoch >= shift.epoch);
            fallback.clock_shift = Some(shift);
        }
    }

    /// Whether that has been done, or need not be because the checkpoint is the running incarnation's own.
    pub fn has_adopted(&self, shift: ClockShift) -> bool {
        let Lineage { checkpoint, spans, clock_shift, .. } = &self.latest;
        let is_own = checkpoint.layers.last().is_none_or(|top| top.epoch >= shift.epoch);
        spans.iter().all(|span| span.epoch >= shift.epoch) && (is_own || clock_shift.is_some())
    }

    /// Drops the span of an incarnation that has ended without writing a record, unless the span
    /// tells for how long the program slept there.
    pub fn drop_empty_span(&mut self, epoch: Epoch) {
        for Lineage { spans, clock_shift, .. } in self.lineages_mut() {
            if clock_shift.is_none_or(|shift| shift.epoch != epoch) {
                spans.retain(|span| span.epoch != epoch);
            }
        }
    }

    /// Takes a checkpoint of the running incarnation, whose later records start at `from`.
    /// Returns whether it was newer than the latest.
    pub fn advance(&mut self, checkpoint: Checkpoint, from: Position) -> bool {
        let Some(&span) = self.latest.open_span() else { return false };
        if checkpoint.layers.iter().max() <= self.latest.checkpoint.layers.iter().max() {
            return false;
        }
        let latest =
            Lineage { checkpoint, spans: vec![Span { from, ..span }], ..Lineage::default() };
        self.fallback = Some(std::mem::replace(&mut self.latest, latest));
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checkpoint(epoch: u64, serial: u64) -> Checkpoint {
        Checkpoint {
            layers: vec![Layer { epoch: Epoch(epoch), serial, tag: Tag::NONE, bytes: 1 }],
            chunks: serial,
        }
    }

    fn ranges(lineage: &Lineage) -> Vec<(u64, Option<u64>)> {
        lineage.spans.iter().map(|span| (span.from.0, span.to.map(|to| to.0))).collect()
    }

    #[test]
    fn the_fallback_reaches_the_present_across_a_failover() {
        let mut history = History::default();
        history.open(Epoch(1), Boot(1), Position(10));
        assert!(history.advance(checkpoint(1, 1), Position(50)));
        history.close(
            Position(0)..Position(90),
            Watermarks { latest: Position(60), fallback: Position(5) },
        );
        history.open(Epoch(2), Boot(2), Position(7));

        assert_eq!(ranges(&history.latest), [(60, Some(90)), (7, None)]);
        assert_eq!(ranges(history.fallback.as_ref().unwrap()), [(10, Some(90)), (7, None)]);
    }

    #[test]
    fn a_history_names_the_layers_and_spans_of_its_fallback_too() {
        let mut history = History::default();
        history.open(Epoch(1), Boot(1), Position(0));
        history.advance(checkpoint(1, 1), Position(10));
        history.advance(checkpoint(1, 2), Position(20));
        assert_eq!(Vec::from_iter(history.layers().map(|layer| layer.serial)), [2, 1]);
        assert_eq!(Vec::from_iter(history.spans().map(|span| span.from.0)), [20, 10]);
    }

    /// A program is deleted by its prefix, so that must cover all its keys and no other program's.
    #[test]
    fn a_programs_keys_sort_by_age_and_lie_under_its_prefix_alone() {
        let (program, other) = (ProgramId(1), ProgramId(10));
        let layer = |(epoch, serial)| {
            Layer { epoch: Epoch(epoch), serial, tag: Tag::NONE, bytes: 1 }.key(program)
        };
        let layers = [(2, 9), (2, 10), (10, 1)].map(layer);
        assert!(layers.is_sorted_by(|older, newer| older < newer));
        let mut keys = layers.into_iter().chain([program.console_key("u")]);
        assert!(keys.all(|key| key.starts_with(&program.prefix())));
        assert!(!other.console_key("u").starts_with(&program.prefix()));
    }

    #[test]
    fn a_tag_tells_layers_of_one_age_apart_and_leaves_them_in_order() {
        let layer = |(serial, tag)| Layer { epoch: Epoch(1), serial, tag, bytes: 1 };
        let [low, high] = [Boot(0), Boot(u64::MAX)].map(Tag::of);
        let layers = [(1, Tag::NONE), (1, low), (1, high), (2, Tag::NONE), (2, low)].map(layer);
        let keys = layers.map(|it| it.key(ProgramId(7)));
        assert!(layers.is_sorted() && keys.is_sorted_by(|older, newer| older < newer));
        assert_eq!(keys[0], "programs/7/layer-00000001-0000000001");
        assert_eq!(keys[2], "programs/7/layer-00000001-0000000001-0001ffffffffffff");
    }

    #[test]
    fn a_repeated_or_late_checkpoint_changes_nothing() {
        let mut history = History::default();
        history.open(Epoch(1), Boot(1), Position(0));
        assert!(history.advance(checkpoint(1, 2), Position(50)));
        assert!(!history.advance(checkpoint(1, 2), Position(50)));
        assert!(!history.advance(checkpoint(1, 1), Position(20)));
        history.close(Position(0)..Position(60), Watermarks::default());
        assert!(!history.advance(checkpoint(1, 3), Position(55)));
    }

    #[test]
    fn what_lies_before_a_split_is_kept_however_far_the_watermarks_rise() {
        let mut history = History::default();
        history.open(Epoch(1), Boot(1), Position(10));
        history.advance(checkpoint(1, 1), Position(20));
        (0..2).for_each(|_| history.split(Position(30), Watermarks::default()));
        let watermarks = Watermarks { latest: Position(80), fallback: Position(80) };
        history.close(Position(70)..Position(90), watermarks);
        assert_eq!(ranges(&history.latest), [(20, Some(30)), (80, Some(90))]);
        assert_eq!(ranges(history.fallback.as_ref().unwrap()), [(10, Some(30)), (80, Some(90))]);
    }

    #[test]
    fn no_entry_is_replayed_twice_if_a_log_ends_where_it_was_split() {
        let mut history = History::default();
        history.open(Epoch(1), Boot(1), Position(10));
        history.split(Position(30), Watermarks::default());
        // The second is a replica's view, from a heartbeat that is older than the split.
        for end in [30, 28] {
            let mut history = history.clone();
            history.close(Position(0)..Position(end), Watermarks::default());
            assert_eq!(ranges(&history.latest), [(10, Some(30)), (30, Some(30))]);
        }
    }

    #[test]
    fn a_sleeper_that_goes_from_owner_to_owner_keeps_only_the_spans_with_records_or_its_clock() {
        let mut history = History::default();
        history.open(Epoch(1), Boot(1), Position(0));
        history.advance(checkpoint(1, 1), Position(10));
        history.close(Position(0)..Position(20), Watermarks::default());
        for epoch in (2..=9).map(Epoch) {
            history.open(epoch, Boot(2), Position(0));
            // The others fail before they have seen that it is asleep.
            if epoch.0 % 4 == 0 {
                history.adopt(ClockShift { epoch, ns: 5 });
            }
            history.close(Position(0)..Position(20), Watermarks::default());
            history.drop_empty_span(epoch);
        }
        let epochs = |it: &Lineage| Vec::from_iter(it.spans.iter().map(|span| span.epoch.0));
        assert_eq!(Vec::from_iter(history.lineages().map(epochs)), [vec![8], vec![1, 8]]);
        let shift = Some(ClockShift { epoch: Epoch(8), ns: 5 });
        assert!(history.lineages().all(|lineage| lineage.clock_shift == shift));
    }

    #[test]
    fn an_idle_programs_span_keeps_just_the_last_entry() {
        let mut history = History::default();
        history.open(Epoch(1), Boot(1), Position(0));
        history.close(
            Position(0)..Position(90),
            Watermarks { latest: Position(90), fallback: Position(90) },
        );
        assert_eq!(ranges(&history.latest), [(89, Some(90))]);
    }
}
