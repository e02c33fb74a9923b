//! The parts that a holder has of one program, and what to merge, write and drop. It does no I/O.
//!
//! Each part leads from one moment to a later one, and a chain is a path through them:
//!
//! ```text
//!            fallback      latest       settled             tip
//!   ───base────▶●──────────▶●─────▶●─────▶●──▶●──▶●──▶●──▶●──▶●
//!               └─────── on disk ─────────┘└─ drafts, in memory ┘
//! ```
//!
//! A merge adds a part beside those that it was made of, which makes a shorter path. Only parts on no
//! path that is needed are dropped, so the chain is whole at every moment. Files go only on [proof](super::spare).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use driftwood_protocol::Layer;
use driftwood_protocol::feed::{Label, Outline};
use driftwood_protocol::holding::{Moment, is_mostly_obsolete};
use driftwood_protocol::keep::{KeepList, Kept, Reason};

use super::part::{Part, Place, Point, total_bytes};

/// Drafts go to disk, as one, once they are this heavy or this old. Less of either would write the pages
/// that always change more often. More would take memory on every holder.
pub const SETTLE_BYTES: u64 = 8 << 20;
pub const SETTLE_AFTER: Duration = Duration::from_secs(30);
/// Parts are gathered into one only up to this size, unless that frees much.
pub const RUN_BYTES_MAX: u64 = 64 << 20;
/// Drafts that cannot go to disk are merged in memory once there are this many, or this much.
pub const DRAFTS_MAX: usize = 128;
pub const IN_MEMORY_BYTES_MAX: u64 = 32 << 20;
/// If the merge that is due does not fit on the disk, the newest parts that do are merged once there are so many.
const PARTIAL_MERGE_PARTS_MIN: usize = 16;

#[derive(Default)]
pub struct Chain {
    /// In the order of their tops.
    parts: Vec<Part>,
    pub outline: Outline,
    /// The top of the part that the owner sent last, on which its next will build.
    pub received: Option<Moment>,
    /// The same in the base's lane, until the chain is whole.
    pub received_base: Option<Moment>,
    /// Where transfers to standbys will end, and where replicas began. Were those merged away, the work
    /// would have to start again.
    pins: Vec<Weak<Moment>>,
    /// Files that cannot be read just now, and that the owner is to send again. They may yet be good.
    set_aside: Vec<Label>,
}

/// Something to do with some parts in a row.
#[derive(Debug)]
pub enum Job {
    /// Put them on disk, as one.
    Write(Vec<Part>),
    /// Make one of them, in memory.
    Shrink(Vec<Part>),
}

/// A chain's files, by whether anything that is to be kept needs them.
#[derive(Default)]
pub struct Files {
    pub needed: Vec<Label>,
    pub unneeded: Vec<Label>,
}

/// The best way to each moment that can be restored.
pub struct Paths(BTreeMap<Moment, (Cost, Part)>);

/// The fields are in the order in which they count.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Cost {
    stored_bytes: u64,
    in_memory: usize,
    parts: usize,
}

impl Paths {
    /// The chain that ends in `top`, base first.
    pub fn to(&self, top: Moment) -> Option<Vec<Part>> {
        let mut path = Vec::from_iter(self.back_from(top).cloned());
        path.reverse();
        Some(path).filter(|path| !path.is_empty())
    }

    pub fn moments(&self) -> impl DoubleEndedIterator<Item = Moment> {
        self.0.keys().copied()
    }

    pub fn contains(&self, moment: Moment) -> bool {
        self.0.contains_key(&moment)
    }

    /// The captures that say where replay goes on, newest first.
    pub fn points(&self) -> impl Iterator<Item = Point> {
        let labels = self.0.values().rev().map(|(_, part)| part.label);
        labels.filter_map(|it| Some(Point { moment: it.top, resume: it.resume? }))
    }

    /// The newest of those that `is_wanted`.
    pub fn newest(&self, is_wanted: impl Fn(&Point) -> bool) -> Option<Point> {
        self.points().find(is_wanted)
    }

    /// The captures on which no other builds, newest first.
    pub fn ends(&self) -> impl Iterator<Item = Moment> {
        let inner = BTreeSet::from_iter(self.0.values().filter_map(|(_, part)| part.label.after));
        self.moments().rev().filter(move |it| !inner.contains(it))
    }

    /// Whether the chain that ends there needs nothing of the store.
    pub fn is_here(&self, moment: Moment) -> bool {
        self.0.get(&moment).is_some_and(|(cost, _)| cost.stored_bytes == 0)
    }

    /// Whether the holder has that capture, but needs the store for some of what lies below.
    pub fn rests_on_store(&self, moment: Moment) -> bool {
        self.0
            .get(&moment)
            .is_some_and(|(cost, part)| cost.stored_bytes > 0 && part.stored_layer().is_none())
    }

    pub fn is_on_disk(&self, moment: Moment) -> bool {
        self.is_here(moment) && self.0[&moment].0.in_memory == 0
    }

    fn back_from(&self, top: Moment) -> impl Iterator<Item = &Part> {
        let part = |moment: Option<Moment>| Some(&self.0.get(&moment?)?.1);
        std::iter::successors(part(Some(top)), move |it| part(it.label.after))
    }
}

impl Chain {
    pub fn parts(&self) -> &[Part] {
        &self.parts
    }

    /// Over its parts, and the layers of a `stored` checkpoint.
    pub fn paths(&self, stored: &[Layer]) -> Paths {
        Self::paths_over(self.parts.iter(), stored)
    }

    /// The same without those that are in memory.
    pub fn lasting_paths(&self, stored: &[Layer]) -> Paths {
        Self::paths_over(self.parts.iter().filter(|part| part.is_on_disk()), stored)
    }

    fn paths_over<'a>(parts: impl Iterator<Item = &'a Part>, stored: &[Layer]) -> Paths {
        let mut all = Vec::from_iter(parts.cloned().chain(Part::stored(stored)));
        all.sort_by_key(|part| part.label.top);
        let mut best = BTreeMap::<_, (Cost, _)>::new();
        for part in all {
            let below = part.label.after.map(|after| best.get(&after).map(|(cost, _)| *cost));
            let Some(mut cost) = below.unwrap_or(Some(Cost::default())) else { continue };
            cost.parts += 1;
            match part.place {
                Place::Disk => {}
                Place::Memory(_) => cost.in_memory += 1,
                Place::Store(layer) => cost.stored_bytes += layer.bytes.max(1),
            }
            if best.get(&part.label.top).is_none_or(|(known, _)| cost < *known) {
                best.insert(part.label.top, (cost, part));
            }
        }
        Paths(best)
    }

    pub fn add(&mut self, part: Part) {
        if part.is_on_disk() {
            self.remove_file(&part.label);
        }
        let index = self.parts.partition_point(|it| it.label.top <= part.label.top);
        self.parts.insert(index, part);
    }

    /// Forgets the part whose file has the name that goes with `label`.
    pub fn remove_file(&mut self, label: &Label) {
        let is_other = |it: &Label| Label { bytes: label.bytes, ..*it } != *label;
        self.parts.retain(|it| !it.is_on_disk() || is_other(&it.label));
        self.set_aside.retain(is_other);
    }

    /// Remembers a file that has been removed, and keeps all others, until the chain is whole without it.
    pub fn set_aside(&mut self, label: Label) {
        self.set_aside.push(label);
    }

    /// Counts on those files again.
    pub fn put_back(&mut self) {
        for label in std::mem::take(&mut self.set_aside) {
            self.add(Part { label, place: Place::Disk });
        }
    }

    /// Keeps the way to `moment`, and merges of files from going across it, until the result is dropped.
    pub fn pin(&mut self, moment: Moment) -> Arc<Moment> {
        let pin = Arc::new(moment);
        self.pins.retain(|pin| pin.strong_count() > 0);
        self.pins.push(Arc::downgrade(&pin));
        pin
    }

    /// Whether it has all that the outline says, each part where that belongs.
    pub fn is_whole(&self, paths: &Paths) -> bool {
        let Outline { tip, settled, .. } = self.outline;
        tip.is_none_or(|tip| paths.is_here(tip)) && self.unsettled_bytes(paths, settled) == 0
    }

    /// How much it has yet to put on its disk, as far as it knows.
    pub fn lacking_bytes(&self, paths: &Paths) -> u64 {
        self.unsettled_bytes(paths, self.outline.settled.max(self.stored_top()))
    }

    /// Drops from memory the parts that are not needed, and sorts the files. Unless the outline `is_final`,
    /// which it is once a chain that is whole has replaced them, the newest chains are needed too.
    pub fn prune(&mut self, paths: &Paths, is_final: bool) -> Files {
        let newest = [Paths::is_here, Paths::is_on_disk]
            .map(|is_fit| paths.moments().rfind(|it| !is_final && is_fit(paths, *it)));
        let tops = newest
            .into_iter()
            .chain([self.outline.tip, self.received, self.received_base])
            .flatten();
        let mut needed = BTreeSet::new();
        let pinned = self.pins.iter().filter_map(Weak::upgrade).map(|pin| *pin);
        for top in tops.chain(self.kept_tops()).chain(pinned) {
            _ = paths.back_from(top).all(|part| needed.insert(part.label.top));
        }
        let mut files = Files::default();
        self.parts.retain(|part| {
            let is_best = paths.0.get(&part.label.top).is_some_and(|(_, best)| {
                best.label == part.label && best.is_on_disk() == part.is_on_disk()
            });
            let is_needed = is_best && needed.remove(&part.label.top);
            if part.is_on_disk() {
                if is_needed { &mut files.needed } else { &mut files.unneeded }.push(part.label);
            }
            is_needed || part.is_on_disk()
        });
        self.parts.shrink_to(2 * self.parts.len());
        if is_final {
            files.unneeded.extend(&self.set_aside);
        } else if !self.set_aside.is_empty() {
            files.needed.append(&mut files.unneeded);
        }
        self.need_what_builds_on_the_store(paths, &mut files);
        files
    }

    /// Files that lead nowhere by themselves may still mend a checkpoint, together with its other layers.
    fn need_what_builds_on_the_store(&self, paths: &Paths, files: &mut Files) {
        for (kept, top) in self.kept().filter_map(|it| Some((it, it.top()?))) {
            if !files.unneeded.is_empty() && !paths.is_here(top) {
                let path = self.lasting_paths(&kept.layers).to(top).unwrap_or_default();
                let is_on_it = |file: &mut Label| path.iter().any(|it| it.label == *file);
                files.needed.extend(files.unneeded.extract_if(.., is_on_it));
            }
        }
    }

    /// Takes a leader's list.
    pub fn handle_list(&mut self, leaders: KeepList) {
        let list = self.outline.keep.get_or_insert_default();
        list.replace_with(leaders);
        self.outline.storing.take_if(|top| Some(*top) < list.newest());
    }

    /// Forgets all but its files.
    pub fn leave_memory(&mut self) {
        self.parts.retain(Part::is_on_disk);
        (self.outline, self.received, self.received_base) = Default::default();
    }

    /// Drops from memory what the store has too.
    pub fn shed(&mut self) {
        let stored = self.stored_top();
        let leads_on =
            self.outline.tip == stored || self.parts.iter().any(|it| it.label.after == stored);
        self.parts.retain(|it| !(leads_on && it.is_in_memory() && Some(it.label.top) <= stored));
    }

    /// What to do next with a disk that has `room_bytes`.
    pub fn next_job(&self, paths: &Paths, room_bytes: u64, may_download: bool) -> Option<Job> {
        let has_room = self.lacking_bytes(paths) <= room_bytes;
        [self.received, self.outline.tip, self.received_base].into_iter().flatten().find_map(
            |top| {
                let path = paths.to(top)?;
                let write = self.unsettled(&path, may_download);
                let write = write.or_else(|| self.obsolete(&path, room_bytes));
                let write =
                    write.or_else(|| self.compactable(&path, room_bytes)).filter(|_| has_room);
                let shrink = || self.shrinkable(&path).map(|run| Job::Shrink(run.into()));
                write.map(|run| Job::Write(run.into())).or_else(shrink)
            },
        )
    }

    fn unsettled_bytes(&self, paths: &Paths, settled: Option<Moment>) -> u64 {
        let tops = [self.outline.tip, self.received, self.stored_top()].into_iter().flatten();
        let top = tops.filter(|top| paths.contains(*top)).max();
        let path = top.into_iter().flat_map(|top| paths.back_from(top));
        total_bytes(path.filter(|part| !part.is_on_disk() && Some(part.label.top) <= settled))
    }

    fn unsettled<'a>(&'a self, path: &'a [Part], may_download: bool) -> Option<&'a [Part]> {
        let due = &path[..path.partition_point(|it| Some(it.label.top) <= self.outline.settled)];
        let is_wanted = |part: &Part| part.is_in_memory() || may_download && !part.is_on_disk();
        let run = self.runs(due, Part::is_in_memory).find(|run| is_wanted(&run[0]))?;
        // An outline comes before the draft that it settles, which would then need a file of its own.
        let top = run[run.len() - 1].label.top;
        let is_unfinished = top == path[path.len() - 1].label.top
            && Some(top) < self.outline.settled
            && !self.is_kept(top)
            && run[0].is_in_memory()
            && run[0].label.after.is_some();
        (!is_unfinished || total_bytes(run) >= SETTLE_BYTES).then(|| first_few(run))
    }

    /// The whole chain of a program that rests on its saved checkpoint, if the store's copy of that is far
    /// smaller. No later capture may come to have it compacted. An older checkpoint keeps its own parts.
    fn obsolete<'a>(&self, path: &'a [Part], room_bytes: u64) -> Option<&'a [Part]> {
        let (Outline { stored, tip, .. }, top) = (&self.outline, self.stored_top()?);
        let is_at_rest = path.last()?.label.top == top
            && *tip == Some(top)
            && self.kept().any(|it| it.reason == Reason::Latest && it.top() == Some(top));
        let is_worth_it = path.len() > 1 && is_mostly_obsolete(total_bytes(path), stored);
        let fits = || stored.iter().map(|layer| layer.bytes).sum::<u64>() <= room_bytes;
        (is_at_rest && is_worth_it && path.iter().all(Part::is_on_disk) && fits()).then_some(path)
    }

    /// The last part on disk is left out, since a standby may have yet to get what follows the one before.
    fn compactable<'a>(&'a self, path: &'a [Part], room_bytes: u64) -> Option<&'a [Part]> {
        let memory_bytes = usize::try_from(self.outline.memory_bytes).unwrap_or(usize::MAX);
        let older = &path[..path.iter().rposition(Part::is_on_disk)?];
        self.runs(older, Part::is_on_disk).find_map(|run| {
            let sizes = Vec::from_iter(run.iter().map(|part| part.label.bytes));
            let run = &run[driftwood_image::compaction(&sizes, memory_bytes)?..];
            let fits = |run: &&[Part]| {
                let largest_bytes = run.iter().map(|part| part.label.bytes).max().unwrap_or(0);
                total_bytes(*run).min(self.outline.memory_bytes).max(largest_bytes) <= room_bytes
            };
            let fitting = (0..run.len() - 1).map(|first| &run[first..]).find(fits)?;
            (fitting.len() >= run.len().min(PARTIAL_MERGE_PARTS_MIN)).then_some(fitting)
        })
    }

    /// Waiting until they have doubled keeps the work of merging in proportion to that of capturing.
    fn shrinkable<'a>(&'a self, path: &'a [Part]) -> Option<&'a [Part]> {
        self.runs(path, Part::is_in_memory).find(|run| {
            let limit_bytes = IN_MEMORY_BYTES_MAX.max(2 * run[0].label.bytes);
            run.len() >= DRAFTS_MAX || total_bytes(*run) >= limit_bytes
        })
    }

    /// Splits a path into the runs of one kind of part that may be merged. Other parts stand alone.
    fn runs<'a>(
        &'a self,
        path: &'a [Part],
        is_of_kind: fn(&Part) -> bool,
    ) -> impl Iterator<Item = &'a [Part]> {
        path.chunk_by(move |below, above| {
            let is_pinned =
                || self.pins.iter().filter_map(Weak::upgrade).any(|it| *it == below.label.top);
            is_of_kind(below)
                && is_of_kind(above)
                && !self.is_kept(below.label.top)
                && (below.is_in_memory() || !is_pinned())
        })
    }

    fn is_kept(&self, moment: Moment) -> bool {
        self.kept_tops().any(|top| top == moment)
    }

    /// Those of the list, and those that are on their way into it.
    fn kept_tops(&self) -> impl Iterator<Item = Moment> {
        self.kept().filter_map(Kept::top).chain(self.outline.storing).chain(self.stored_top())
    }

    pub fn kept(&self) -> impl Iterator<Item = &Kept> {
        self.outline.keep.iter().flat_map(KeepList::iter)
    }

    pub fn required(&self) -> impl Iterator<Item = &Kept> {
        self.outline.keep.iter().flat_map(KeepList::required)
    }

    pub fn stored_top(&self) -> Option<Moment> {
        self.outline.stored.last().map(Layer::moment)
    }
}

/// As many as are worth merging at once, and at least one.
pub fn first_few(run: &[Part]) -> &[Part] {
    let fitting = (1..=run.len()).take_while(|count| total_bytes(&run[..*count]) <= RUN_BYTES_MAX);
    &run[..fitting.last().unwrap_or(1)]
}
