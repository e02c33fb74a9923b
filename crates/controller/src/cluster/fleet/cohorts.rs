//! Each app's programs by what they run, so that neither `apps` nor a rollout looks at those that need nothing.
//!
//! A **cohort** is the programs whose specs are alike in all that a revision decides, so one of them stands for all.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use driftwood_protocol::permit::Hold;
use driftwood_protocol::{ProgramId, Spec};
use xxhash_rust::xxh3::xxh3_128;

use super::{Fleet, Program};
use crate::records::to_json;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Health {
    Well,
    Paused,
    HandingBack,
    Failed,
    /// With code 0, and within the day of an upgrade.
    Exited,
}

/// All of a program that the index depends on. One that will never run again is in no cohort.
pub type Entry = Option<(Arc<Spec>, Health)>;

#[derive(Debug)]
pub struct Cohort {
    /// That of some program which is or was a member.
    pub spec: Arc<Spec>,
    members: [BTreeSet<ProgramId>; 5],
}

impl Cohort {
    pub fn those(&self, health: Health) -> &BTreeSet<ProgramId> {
        &self.members[health as usize]
    }

    pub fn all(&self) -> impl Iterator<Item = ProgramId> {
        self.members.iter().flatten().copied()
    }

    /// How many have neither failed nor exited.
    pub fn living(&self) -> usize {
        [Health::Well, Health::Paused, Health::HandingBack]
            .map(|it| self.those(it).len())
            .iter()
            .sum()
    }

    pub fn has_only_exited(&self) -> bool {
        self.living() + self.those(Health::Failed).len() == 0
    }
}

impl PartialEq for Cohort {
    fn eq(&self, other: &Self) -> bool {
        self.members == other.members
    }
}

/// No cohort is empty.
#[derive(Debug, Default, PartialEq)]
pub struct Cohorts(BTreeMap<String, BTreeMap<u128, Cohort>>);

impl Program {
    /// A fork that keeps what a rewind has left behind stays as it is, until somebody releases it.
    pub fn health(&self) -> Option<Health> {
        let record = &self.record;
        let has_exited = record.has_exited_with_way_back();
        let may_run = has_exited || self.needs_module() && !record.stopping;
        (may_run && !self.removed && !record.is_left()).then_some(match () {
            () if has_exited => Health::Exited,
            () if record.outcome.is_some() => Health::Failed,
            () if record.hold == Hold::Paused => Health::Paused,
            () if record.hold.is_handing_back() => Health::HandingBack,
            () => Health::Well,
        })
    }

    pub(super) fn cohort(&self) -> Entry {
        self.health().map(|health| (self.spec.clone(), health))
    }
}

impl Cohorts {
    pub fn replace(&mut self, old: Entry, new: Entry) {
        if old
            .as_ref()
            .zip(new.as_ref())
            .is_some_and(|(a, b)| Arc::ptr_eq(&a.0, &b.0) && a.1 == b.1)
        {
            return;
        }
        if let Some((spec, health)) = old
            && let Some(cohorts) = self.0.get_mut(&spec.app)
        {
            let key = digest(&spec);
            cohorts.entry(key).and_modify(|it| _ = it.members[health as usize].remove(&spec.id));
            if cohorts.get(&key).is_some_and(|it| it.all().next().is_none()) {
                cohorts.remove(&key);
            }
            if cohorts.is_empty() {
                self.0.remove(&spec.app);
            }
        }
        if let Some((spec, health)) = new {
            let (id, cohorts) = (spec.id, self.0.entry(spec.app.clone()).or_default());
            let cohort = cohorts
                .entry(digest(&spec))
                .or_insert(Cohort { spec, members: Default::default() });
            cohort.members[health as usize].insert(id);
        }
    }
}

fn digest(spec: &Spec) -> u128 {
    xxh3_128(&to_json(&(spec.code(), spec.code_revision, &spec.own_env, spec.limits())))
}

impl Fleet {
    pub fn cohorts(&self, app: &str) -> impl Iterator<Item = &Cohort> {
        self.cohorts.0.get(app).into_iter().flat_map(BTreeMap::values)
    }
}
