//! How damage is found: by listings, by the scrub, by the store, and by executors that fail to read an object.

use std::iter::successors;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use driftwood_protocol::audit::{Object, Subject};

use super::schedule::Listing;
use crate::cluster::{Cluster, Output};

/// A module's size is not recorded. This is about that of an interpreter.
const MODULE_BYTES: u64 = 16 << 20;
const EXECUTORS_PER_SCRUB: usize = 16;
/// An object may stay unreadable for good. Its audit goes on, and so does the scrub.
const SCRUB_WAIT_MAX: Duration = Duration::from_secs(60);

impl Cluster {
    /// Every subject after `cursor`, in order.
    pub(in crate::cluster) fn subjects_after(
        &self,
        cursor: Option<&Subject>,
    ) -> impl Iterator<Item = Subject> {
        let (modules, programs) = match cursor {
            None => (Some(Unbounded), Unbounded),
            Some(Subject::Module(module)) => (Some(Excluded(module.clone())), Unbounded),
            Some(Subject::Program(id)) => (None, Excluded(*id)),
        };
        let modules =
            modules.into_iter().flat_map(|from| self.apps.modules().range((from, Unbounded)));
        let first_with_layers = |from| {
            let mut ids =
                successors(self.fleet.first_from(from), |id| self.fleet.first_from(Excluded(*id)));
            ids.find(|id| self.fleet.program(*id).is_some_and(|it| it.has_layers()))
                .into_iter()
                .chain(self.forks.first_parent((from, Unbounded)))
                .min()
        };
        let programs =
            successors(first_with_layers(programs), move |&id| first_with_layers(Excluded(id)));
        let modules = modules.map(|(module, _)| Subject::Module(module.clone()));
        modules.chain(programs.map(Subject::Program))
    }

    /// What to look for is fixed before the listing begins. It was all stored by then, so whatever
    /// is missing, and still named afterwards, has been lost.
    pub(super) fn list_store(&mut self) {
        let subjects: Vec<_> = match self.audit.schedule.poll_listing(self.now) {
            None => return,
            Some(Listing::All) => self.subjects_after(None).collect(),
            Some(Listing::Sample) => {
                let rest = self.subjects_after(self.audit.schedule.sampled.as_ref());
                let next = rest.chain(self.subjects_after(None)).next();
                self.audit.schedule.sampled = next.clone();
                next.into_iter().collect()
            }
        };
        let objects = subjects.iter().flat_map(|subject| self.named(subject)).collect();
        self.outputs.push_back(Output::FindMissing(objects));
    }

    pub(in crate::cluster) fn handle_missing(&mut self, missing: Option<Vec<Object>>) {
        self.audit.schedule.handle_listed(missing.is_some());
        for objects in missing.unwrap_or_default().chunk_by(|a, b| a.subject() == b.subject()) {
            self.handle_damaged(objects);
        }
    }

    pub(in crate::cluster) fn handle_lost(&mut self, key: &str) {
        let Some(subject) = Subject::of_key(key) else { return };
        // Any other key of a module's is that of machine code, which goes back with the module.
        let is_affected = |it: &Object| matches!(it, Object::Module(_)) || it.key() == key;
        self.handle_damaged(&Vec::from_iter(self.named(&subject).into_iter().filter(is_affected)));
    }

    /// `objects` belong to one subject. Some may have been deleted because nothing names them now.
    pub(in crate::cluster) fn handle_damaged(&mut self, objects: &[Object]) {
        let Some(subject) = objects.first().map(Object::subject) else { return };
        let named = self.named(&subject);
        for object in objects.iter().filter(|object| named.contains(object)) {
            let task = self.audit.tasks.entry(subject.clone()).or_default();
            if task.states.handle_damage(object.clone()) {
                self.audit.open(subject.clone(), self.now);
                self.notice_damage();
            }
        }
    }

    pub(super) fn scrub_store(&mut self) {
        let super::Audit { schedule, scrubbing, tasks, .. } = &mut self.audit;
        scrubbing.retain(|subject, until| {
            self.now < *until && tasks.get(subject).is_some_and(|it| !it.states.is_verified())
        });
        let is_behind = scrubbing.len() > self.fleet.executors().len() / EXECUTORS_PER_SCRUB;
        if is_behind || !schedule.is_scrub_due(self.now) {
            return;
        }
        let Some(subject) = self.subjects_after(self.audit.schedule.scrubbed.as_ref()).next()
        else {
            return self.audit.schedule.handle_end_of_pass(self.now);
        };
        let (named, holders) = (self.named(&subject), self.holders(&subject));
        let sizes = named.iter().map(|object| match object {
            Object::Layer(_, layer) => layer.bytes,
            Object::Module(_) => MODULE_BYTES,
        });
        let bytes = sizes.fold(0, u64::saturating_add);
        self.audit.schedule.handle_scrub(
            self.now,
            subject.clone(),
            bytes,
            self.fleet.executors().len(),
        );
        self.audit.scrubbing.insert(subject.clone(), self.now + SCRUB_WAIT_MAX);
        // Whoever reads the store's copy reads its own too, so the holders take turns.
        let turn = self.audit.schedule.passes.checked_rem(holders.len());
        let task = self.audit.open(subject, self.now);
        task.first = turn.map(|turn| holders[turn]);
        task.states.verify(named);
    }
}
