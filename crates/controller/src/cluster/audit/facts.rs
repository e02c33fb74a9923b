//! What the audit reads of the rest of the leader: which objects are named, and by whom.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::holding::Moment;
use driftwood_protocol::{Boot, Checkpoint, Layer, ProgramId};

use crate::cluster::apps::Apps;
use crate::cluster::fleet::{Fleet, Program};
use crate::cluster::forks::Forks;
use crate::cluster::keep;

/// A module's size is not recorded. This is about that of an interpreter.
const MODULE_BYTES: u64 = 16 << 20;

pub struct Facts<'a> {
    pub now: Duration,
    pub fleet: &'a Fleet,
    pub forks: &'a Forks,
    pub apps: &'a Apps,
}

impl<'a> Facts<'a> {
    /// The objects of `subject` that the metadata store names, or is about to, even if only for a fork.
    pub fn named(&self, subject: &Subject) -> BTreeSet<Object> {
        match *subject {
            Subject::Module(ref module) => {
                let named = self.apps.modules().get_key_value(module);
                named.map(|(module, _)| Object::Module(module.clone())).into_iter().collect()
            }
            Subject::Program(id) => keep::list(id, self.fleet, self.forks).objects(id),
        }
    }

    /// The same, without those that only kept points name. Nothing waits for those but the scrub.
    pub(super) fn needed(&self, subject: &Subject) -> BTreeSet<Object> {
        let &Subject::Program(id) = subject else { return self.named(subject) };
        keep::holders_list(id, self.fleet, self.forks).objects(id)
    }

    /// Whether it is a segment whose loss has been told of.
    pub fn is_given_up(&self, object: &Object) -> bool {
        matches!(object, Object::Segment(id, _) if self.dependants(*id).any(|it| it.record.archive.has_lost(object)))
    }

    /// Whether the leader's latest decisions name `layer` for kept points, and nothing else does.
    pub fn is_only_pinned(&self, id: ProgramId, layer: Layer) -> bool {
        self.pinned(id).any(|it| it.contains(&layer))
            && !self.needed(&Subject::Program(id)).contains(&Object::Layer(id, layer))
    }

    /// The checkpoints that kept points make of the program's layers, by the leader's latest decisions.
    pub(super) fn pinned(&self, id: ProgramId) -> impl Iterator<Item = &'a Vec<Layer>> + use<'a> {
        let own = self.fleet.program(id).into_iter().flat_map(|it| it.record.archive.checkpoints());
        let parents = self.dependants(id).flat_map(|it| it.record.archive.parents());
        let all = own.chain(parents.filter(move |it| it.id == id).map(|it| &it.checkpoint));
        all.map(|it| &it.layers).filter(|it| !it.is_empty())
    }

    /// The checkpoints that the leader's latest decisions make of the program's layers, its own latest first.
    pub fn checkpoints(&self, id: ProgramId) -> Vec<Vec<Layer>> {
        let mut all = Vec::new();
        let unread = self.dependants(id).flat_map(|it| it.record.archive.unread_ways_back(it.id()));
        let needed =
            self.dependants(id).flat_map(|it| it.record.history.checkpoints_of(it.id(), id));
        for it in needed.chain(unread.filter(|it| it.0 == id).map(|it| it.1)) {
            if !it.layers.is_empty() && !all.contains(&it.layers) {
                all.push(it.layers.clone());
            }
        }
        all
    }

    /// That of the program's unread ways back which ends in `top`, with whose layers it is made of.
    pub(super) fn unread_way_back(
        &self,
        id: ProgramId,
        top: Moment,
    ) -> Option<(ProgramId, &'a Checkpoint)> {
        let mut unread = self.fleet.program(id)?.record.archive.unread_ways_back(id);
        unread.find(|it| it.1.layers.last().map(Layer::moment) == Some(top))
    }

    /// Whether no repair is due, since only kept points name it, or records that are about to be saved over.
    pub(super) fn is_replaced(&self, object: &Object) -> bool {
        match object {
            Object::Layer(id, layer) => !self.checkpoints(*id).iter().any(|it| it.contains(layer)),
            Object::Module(_) => false,
            Object::Segment(..) => true,
        }
    }

    /// The programs that may need the layers of `id`: itself if it still exists, and its fresh forks.
    pub fn dependants(&self, id: ProgramId) -> impl Iterator<Item = &'a Program> + use<'a> {
        self.fleet.program(id).into_iter().chain(self.fleet.each(self.forks.of(id)))
    }

    /// Whether a former holder keeps its files whatever a reading of the store shows. The store has nothing of a
    /// fresh fork's, and layers with no holder could not be mended if they went bad afterwards.
    pub fn keeps_files(&self, former: Boot, subject: &Subject) -> bool {
        let &Subject::Program(id) = subject else { return false };
        let has_room = self.fleet.executor(former).is_some_and(|it| it.vitals.has_spare_room);
        has_room && self.relies_on_former_holders(id)
            || self.fleet.programs().get(&id).is_some_and(Program::is_fresh_fork)
    }

    /// Whether the layers of `id` are needed for long, though no executor has the duty to hold them. They are a long
    /// sleeper's, or those of a failed fork's parent that has ended.
    pub(super) fn relies_on_former_holders(&self, id: ProgramId) -> bool {
        let awaits_rescue = |it: &Program| {
            let mut checkpoints = it.record.history.checkpoints_of(it.id(), id);
            it.record.outcome.is_some()
                && it.has_past()
                && !it.record.is_in_store_alone()
                && checkpoints.any(|it| !it.layers.is_empty())
        };
        self.fleet.is_long_sleeper(id)
            || self.fleet.program(id).is_none_or(|it| it.standbys_needed() == 0)
                && self.dependants(id).any(awaits_rescue)
    }

    /// The modules in order, and then the programs.
    pub fn subject_after(&self, cursor: Option<&Subject>) -> Option<Subject> {
        let (modules, programs) = match cursor {
            None => (Some(Unbounded), Unbounded),
            Some(Subject::Module(module)) => (Some(Excluded(module)), Unbounded),
            Some(Subject::Program(id)) => (None, Excluded(*id)),
        };
        let module = modules.and_then(|from| self.apps.modules().range((from, Unbounded)).next());
        module.map(|(module, _)| Subject::Module(module.clone())).or_else(|| {
            let own = self.fleet.first_from(programs);
            let parent = self.forks.first_parent((programs, Unbounded));
            own.into_iter().chain(parent).min().map(Subject::Program)
        })
    }

    pub(super) fn program(&self, subject: &Subject) -> Option<&'a Program> {
        if let Subject::Program(id) = subject { self.fleet.program(*id) } else { None }
    }

    pub(super) fn is_responsive(&self, executor: Boot) -> bool {
        self.fleet.executor(executor).is_some_and(|it| it.presence.is_responsive())
    }
}

pub fn total_bytes<'a>(objects: impl IntoIterator<Item = &'a Object>) -> u64 {
    let sizes = objects.into_iter().map(|it| it.bytes().unwrap_or(MODULE_BYTES));
    sizes.fold(0, u64::saturating_add)
}
