//! The one list of a program's checkpoints that must be kept, each with its reason.
//!
//! ```text
//!   the program's records, and its forks' ─▶ the leader's list ─┬─▶ what the store may delete, and what is audited
//!                                                               ├─▶ a standby that no owner feeds
//!                  what the owner has reported since ───────────┴─▶ the owner ─▶ the standbys that it feeds
//! ```
//!
//! Nothing else names a checkpoint to keep. A new kind of kept point is a new entry in the leader's list.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::audit::Object;
use crate::holding::Moment;
use crate::{Epoch, History, Layer, ProgramId, Tag};

/// Why a checkpoint is kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Reason {
    /// The next owner would start from it, by the saved record.
    Latest,
    /// The leader has put it in a record that is not saved yet.
    Pending,
    /// The owner has reported it, so a leader may yet put it in a record.
    Reported,
    /// The saved record names it in case the latest cannot be replayed.
    Fallback,
    /// A fork begins with it.
    Forked,
    /// A rewind may have to begin here: it is the refuge, or the fallback of a program that has ended.
    Rescue,
    /// It is the way back from an upgrade, and nobody has read the store's copy since.
    Unread,
    /// The saved record names it for later, and no restore needs it. Only the store keeps these, so there may be many.
    Pinned,
}

/// One entry of a [`KeepList`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Kept {
    /// Why.
    pub reason: Reason,
    /// The checkpoint. With none, it is the module's initial state.
    pub layers: Vec<Layer>,
}

impl Kept {
    /// The capture that it holds.
    pub fn top(&self) -> Option<Moment> {
        self.layers.last().map(Layer::moment)
    }
}

/// The checkpoints to keep that are made of one program's layers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeepList {
    entries: BTreeSet<Kept>,
    /// The program's [segments](crate::past::Segment) that kept points and forks name.
    segments: BTreeSet<Object>,
    /// Set for a fork that has no checkpoint of its own saved. Only its drafts are apart from its parent.
    keeps_drafts: bool,
}

impl KeepList {
    /// What a program's saved `history` names of its own layers.
    pub fn of_saved(history: &History, has_ended: bool) -> Self {
        let keeps_drafts = history.latest.parent.is_some();
        let mut list = Self { keeps_drafts, ..Self::default() };
        let restorable = history.lineages().count();
        for (index, lineage) in history.kept().enumerate().filter(|it| it.1.parent.is_none()) {
            let reason = match index {
                0 => Reason::Latest,
                _ if index < restorable && !has_ended => Reason::Fallback,
                _ => Reason::Rescue,
            };
            list.add(reason, &lineage.checkpoint.layers);
        }
        list
    }

    /// Adds what a later `history` of the program names besides.
    pub fn add_pending(&mut self, history: &History) {
        for lineage in history.kept().filter(|it| it.parent.is_none()) {
            let layers = &lineage.checkpoint.layers;
            if self.iter().all(|it| it.layers != *layers) {
                self.add(Reason::Pending, layers);
            }
        }
    }

    /// Adds one entry.
    pub fn add(&mut self, reason: Reason, layers: &[Layer]) {
        self.entries.insert(Kept { reason, layers: layers.to_vec() });
    }

    /// Adds the checkpoint of a [kept point](crate::past). Call it last, since what the saved record has decides
    /// whether one that is not `is_saved` may count as such.
    pub fn pin(&mut self, layers: &[Layer], is_saved: bool) {
        let may_condemn = is_saved || layers.last().is_none_or(|top| !self.is_after_saved(top));
        self.add(if may_condemn { Reason::Pinned } else { Reason::Pending }, layers);
    }

    /// Adds a segment.
    pub fn add_segment(&mut self, segment: Object) {
        self.segments.insert(segment);
    }

    /// The keys of those.
    pub fn segments(&self) -> BTreeSet<String> {
        self.segments.iter().map(Object::key).collect()
    }

    /// All that a record names, or is about to, if it is the list of this `program`.
    pub fn objects(&self, program: ProgramId) -> BTreeSet<Object> {
        let layers = self.recorded().flat_map(|it| &it.layers);
        layers.map(|it| Object::Layer(program, *it)).chain(self.segments.iter().cloned()).collect()
    }

    /// Every entry, in the order of their reasons.
    pub fn iter(&self) -> impl Iterator<Item = &Kept> + Clone {
        self.entries.iter()
    }

    /// The entries that have one of these `reasons`.
    pub fn kept_for(&self, reasons: &'static [Reason]) -> impl Iterator<Item = &Kept> + Clone {
        self.iter().filter(|it| reasons.contains(&it.reason))
    }

    /// Those that a record names, or is about to.
    pub fn recorded(&self) -> impl Iterator<Item = &Kept> + Clone {
        self.iter().filter(|it| it.reason != Reason::Reported)
    }

    /// Those for which no other can stand in.
    pub fn required(&self) -> impl Iterator<Item = &Kept> + Clone {
        self.iter().filter(|it| it.reason != Reason::Fallback)
    }

    /// Whether the program is a fork that goes on from its drafts, for which the store has no stand-in.
    pub fn keeps_drafts(&self) -> bool {
        self.keeps_drafts
    }

    /// Whether nothing at all is needed of the program.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty() && self.segments.is_empty() && !self.keeps_drafts
    }

    /// The newest capture in it.
    pub fn newest(&self) -> Option<Moment> {
        self.iter().filter_map(Kept::top).max()
    }

    /// The part that executors keep too.
    #[must_use]
    pub fn for_holders(mut self) -> Self {
        self.entries.retain(|it| it.reason != Reason::Pinned);
        self.segments.clear();
        self
    }

    /// Takes a leader's list. Reports reach a leader in order, so that answers each report up to its newest
    /// entry: it names those that may still be saved. A later report may be on its way, and stays.
    pub fn replace_with(&mut self, leaders: Self) {
        let (heard, old) = (leaders.newest(), std::mem::replace(self, leaders).entries);
        let unanswered = |it: &Kept| it.reason == Reason::Reported && it.top() > heard;
        self.entries.extend(old.into_iter().filter(unanswered));
    }

    /// The layers to name to [`is_superseded`](crate::is_superseded). Only a saved layer can condemn older ones,
    /// so those that are newer than all saved ones are left out. They are spared anyway.
    pub fn layers_to_spare(&self) -> BTreeSet<Layer> {
        let newest = self.newest_saved();
        let is_at_risk = |it: &&Layer| newest.is_some_and(|newest| !it.is_newer_than(newest));
        self.iter().flat_map(|it| &it.layers).filter(is_at_risk).copied().collect()
    }

    /// The same for a program that has ended for good in this epoch, and so will never name another capture.
    pub fn layers_to_spare_after(&self, last: Epoch) -> BTreeSet<Layer> {
        let beyond_all = Layer { epoch: last.next(), serial: 0, tag: Tag::NONE, bytes: 0 };
        self.iter().flat_map(|it| &it.layers).copied().chain([beyond_all]).collect()
    }

    fn newest_saved(&self) -> Option<&Layer> {
        use Reason::{Fallback, Latest, Pinned, Rescue};
        self.kept_for(&[Latest, Fallback, Rescue, Pinned]).flat_map(|it| &it.layers).max()
    }

    fn is_after_saved(&self, layer: &Layer) -> bool {
        self.newest_saved().is_none_or(|newest| layer.is_newer_than(newest))
    }
}

#[cfg(test)]
mod tests {
    use super::Reason::*;
    use super::*;
    use crate::refuge::Refuge;
    use crate::{Checkpoint, Lineage, is_superseded};

    fn layer(serial: u64) -> Layer {
        Layer { epoch: Epoch(1), serial, tag: Tag(1 << 48), bytes: 1 }
    }

    fn list(entries: &[(Reason, u64)]) -> KeepList {
        let mut list = KeepList::default();
        entries.iter().for_each(|&(reason, serial)| list.add(reason, &[layer(serial)]));
        list
    }

    #[test]
    fn a_report_stays_until_a_leader_has_heard_it_or_a_later_one() {
        let mut kept = list(&[(Latest, 2), (Reported, 4), (Reported, 5), (Reported, 7)]);
        kept.replace_with(list(&[(Latest, 2), (Pending, 4)]));
        assert_eq!(kept, list(&[(Latest, 2), (Pending, 4), (Reported, 5), (Reported, 7)]));
        kept.replace_with(list(&[(Latest, 2), (Pending, 4), (Reported, 7)]));
        assert_eq!(kept, list(&[(Latest, 2), (Pending, 4), (Reported, 7)]));
        kept.replace_with(list(&[(Latest, 7), (Fallback, 4)]));
        assert_eq!(kept, list(&[(Latest, 7), (Fallback, 4)]));
    }

    #[test]
    fn holders_keep_the_refuge_of_a_program_that_has_yet_to_fail() {
        let lineage = |serial| Lineage {
            checkpoint: Checkpoint { layers: vec![layer(serial)], chunks: 0 },
            ..Lineage::default()
        };
        let refuge = Some(Box::new(Refuge { lineage: lineage(1), old_code: None, age: 0 }));
        let history = History {
            latest: lineage(3),
            fallback: Some(lineage(2)),
            refuge,
            ..History::default()
        };
        let held = |has_ended| KeepList::of_saved(&history, has_ended).for_holders();
        assert_eq!(held(false), list(&[(Latest, 3), (Fallback, 2), (Rescue, 1)]));
        assert_eq!(held(true), list(&[(Latest, 3), (Rescue, 2), (Rescue, 1)]));
    }

    #[test]
    fn the_store_keeps_every_entry_and_whatever_is_newer_than_the_saved_ones() {
        let kept = list(&[(Pinned, 1), (Forked, 3), (Fallback, 5), (Latest, 7), (Pending, 9)]);
        let (program, named) = (ProgramId(1), kept.layers_to_spare());
        let goes = |serial: &u64| is_superseded(&layer(*serial).key(program), program, &named);
        assert_eq!(Vec::from_iter((1..=10).filter(goes)), [2, 4, 6]);
        assert_eq!(kept.for_holders().iter().count(), 4);
    }
}
