//! The objects that a program's record names. The deleter, the audit, a key's census and backups all go by this.

use std::collections::BTreeSet;

use driftwood_protocol::audit::Object;
use driftwood_protocol::fork::Parent;
use driftwood_protocol::{Checkpoint, ProgramId};

use super::ProgramRecord;

/// `own` is the id of the program whose record it is.
impl ProgramRecord {
    /// Whether it has been left behind and has never run, so that its history is only kept, as a point is.
    pub fn is_only_kept(&self) -> bool {
        self.is_left() && self.outcome.is_some() && self.history.latest.parent.is_some()
    }

    /// Whether that is so, and no executor needs to keep its layers any more.
    pub fn is_in_store_alone(&self) -> bool {
        self.is_only_kept() && self.is_proved
    }

    /// Whether it has anything that the leader must copy, move to a new key, or let expire.
    pub fn keeps_past(&self) -> bool {
        self.archive.has_points() || self.is_only_kept()
    }

    /// The pasts that its lineages and its kept points begin with.
    pub fn parents(&self) -> impl Iterator<Item = &Parent> {
        self.history.parents().chain(self.archive.parents())
    }

    /// Those of them that are to leave the journal.
    pub fn kept_parents(&self) -> impl Iterator<Item = &Parent> {
        self.history.parents().filter(|_| self.is_only_kept()).chain(self.archive.parents())
    }

    /// Those whose layers executors keep too. No copy is given up before another has been read.
    pub fn needed_parents(&self) -> impl Iterator<Item = &Parent> {
        self.history.parents().filter(|_| !self.is_in_store_alone())
    }

    /// The checkpoints that only the store has to keep, each with whose layers it is made of.
    pub fn pinned(&self, own: ProgramId) -> impl Iterator<Item = (ProgramId, &Checkpoint)> {
        let inherited = self.kept_parents().map(|it| (it.id, &it.checkpoint));
        self.archive.checkpoints().map(move |it| (own, it)).chain(inherited)
    }

    /// Some may come twice.
    pub fn segments(&self, own: ProgramId) -> impl Iterator<Item = Object> {
        let own = self.archive.segments().map(move |it| it.object(own));
        own.chain(self.parents().flat_map(segments_of))
    }

    /// What a restore of the program may read.
    pub fn needed_objects(&self, own: ProgramId) -> BTreeSet<Object> {
        let inherited = self.needed_parents().flat_map(|it| {
            it.checkpoint
                .layers
                .iter()
                .map(|layer| Object::Layer(it.id, *layer))
                .chain(segments_of(it))
        });
        self.history.layers().map(|it| Object::Layer(own, *it)).chain(inherited).collect()
    }

    /// Those, and all that it names for later.
    pub fn objects(&self, own: ProgramId) -> BTreeSet<Object> {
        let pinned = self.pinned(own).flat_map(|(of, checkpoint)| {
            checkpoint.layers.iter().map(move |it| Object::Layer(of, *it))
        });
        pinned.chain(self.segments(own)).chain(self.needed_objects(own)).collect()
    }

    /// The programs whose objects it names by way of a parent. After a rewind, that may be the program itself.
    pub fn lenders(&self) -> BTreeSet<ProgramId> {
        let stretches = self.parents().flat_map(Parent::stretches);
        let of_segments =
            stretches.flat_map(|it| it.segments.iter().map(move |one| one.under.unwrap_or(it.id)));
        self.parents().map(|it| it.id).chain(of_segments).collect()
    }

    /// The parents in its history, to change them, if it [is only kept](Self::is_only_kept).
    pub fn kept_history_mut(&mut self) -> impl Iterator<Item = &mut Parent> {
        let is_only_kept = self.is_only_kept();
        let parents = self.history.kept_mut().filter_map(|it| it.parent.as_deref_mut());
        parents.filter(move |_| is_only_kept)
    }
}

fn segments_of(parent: &Parent) -> impl Iterator<Item = Object> {
    parent.stretches().flat_map(|it| it.segments.iter().map(move |one| one.object(it.id)))
}
