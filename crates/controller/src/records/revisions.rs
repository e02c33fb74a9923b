//! An app's last few deployments, which of them new programs get, and which its programs are being given.

use std::collections::BTreeSet;

use driftwood_protocol::{ModuleHash, ProgramId, Spec};
use serde::{Deserialize, Serialize};

use super::compression::compress;
use super::{App, Rollout, to_json};

const REVISIONS_MAX: usize = 10;
/// Compressed, as it is stored. That is within one commit, and more than ten manifests can hold.
const BYTES_MAX: usize = 704 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions {
    current: Revision,
    /// Oldest first. After a rollback, some are newer than the current one.
    others: Vec<Revision>,
    /// Where a rollback goes: the revision that the last deploy replaced, or that the last rollback went to.
    /// So a rollback that is repeated goes no further.
    back_to: Option<u64>,
    /// From level 4 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rollout: Option<Rollout>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// From one.
    pub number: u64,
    /// Level 1 kept no such time.
    pub deployed_at_ms: Option<u64>,
    pub app: App,
    /// From level 4 on: the revisions from which programs have been upgraded to it. None stands for code that no kept
    /// revision had.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    upgraded_from: BTreeSet<Option<u64>>,
}

impl Revision {
    fn new(number: u64, deployed_at_ms: Option<u64>, app: App) -> Self {
        Self { number, deployed_at_ms, app, upgraded_from: BTreeSet::new() }
    }
}

impl Revisions {
    pub fn first(app: App, deployed_at_ms: Option<u64>) -> Self {
        let current = Revision::new(1, deployed_at_ms, app);
        Self { current, others: Vec::new(), back_to: None, rollout: None }
    }

    pub fn current(&self) -> &Revision {
        &self.current
    }

    /// Where a rollback goes, if that is kept.
    pub fn before(&self) -> Option<&Revision> {
        self.get(self.back_to?)
    }

    /// Where a rollback goes that may name its revision.
    pub fn way_back(&self, to: Option<u64>) -> Option<&Revision> {
        to.map_or(self.before(), |it| self.get(it).filter(|_| it <= self.current.number))
    }

    /// What the app as a whole goes by. That is not yet the current one, while that is a canary.
    pub fn standard(&self) -> &Revision {
        self.canary().and(self.before()).unwrap_or(&self.current)
    }

    /// The modules that new programs may get.
    pub fn modules_in_use(&self) -> impl Iterator<Item = &ModuleHash> {
        let spared = self.canary().and(self.before());
        std::iter::once(&self.current).chain(spared).map(|it| &it.app.module)
    }

    pub fn for_new_program(&self, id: ProgramId) -> &Revision {
        match self.canary() {
            Some(canary) if canary.spares(id) || canary.stopped.is_some() => self.standard(),
            _ => &self.current,
        }
    }

    pub fn rollout(&self) -> Option<&Rollout> {
        self.rollout.as_ref()
    }

    pub fn rollout_mut(&mut self) -> Option<&mut Rollout> {
        self.rollout.as_mut()
    }

    /// It is always of the current revision.
    pub fn canary(&self) -> Option<&Rollout> {
        self.rollout().filter(|it| it.is_canary())
    }

    pub fn set_rollout(&mut self, rollout: Rollout) {
        self.rollout = Some(rollout);
    }

    /// The programs that have its revision keep that.
    pub fn end_canary(&mut self) {
        self.rollout.take_if(|it| it.is_canary());
    }

    /// Makes this revision current.
    pub fn go_back(&mut self, to: u64) {
        self.back_to = Some(to);
        if let Some(index) = self.others.iter().position(|it| it.number == to) {
            let before = self.others.remove(index);
            self.make_current(before);
        }
    }

    /// The current one, and then the others, newest first.
    pub fn iter(&self) -> impl Iterator<Item = &Revision> {
        std::iter::once(&self.current).chain(self.others.iter().rev())
    }

    pub fn get(&self, number: u64) -> Option<&Revision> {
        self.iter().find(|it| it.number == number)
    }

    pub fn modules(&self) -> impl Iterator<Item = &ModuleHash> {
        self.iter().map(|it| &it.app.module)
    }

    /// The first that would give a program this spec. A deploy thus changes no program's record.
    pub fn of(&self, spec: &Spec) -> Option<&Revision> {
        self.iter().find(|it| it.app.specifies(spec))
    }

    /// The same, or else the first that has its code.
    pub fn with_code_of(&self, spec: &Spec) -> Option<&Revision> {
        self.of(spec).or_else(|| self.iter().find(|it| it.app.has_code_of(spec)))
    }

    /// A program has handed its state over. Returns whether it is the first to go this way.
    pub fn note_upgrade(&mut self, old: &Spec, new: &Spec) -> bool {
        // A fork's edits are no other code.
        let old = Spec { edits: Default::default(), ..old.clone() };
        let [from, to] = [&old, new].map(|it| self.with_code_of(it).map(|it| it.number));
        let mut all = std::iter::once(&mut self.current).chain(&mut self.others);
        all.find(|it| Some(it.number) == to).is_some_and(|it| it.upgraded_from.insert(from))
    }

    /// Where programs were before they came to the code of `left`, if that was neither `target`'s nor any later code.
    pub fn origins_besides(&self, target: &Revision, left: &Revision) -> BTreeSet<Option<u64>> {
        let is_later = |it: &Revision| it.number > target.number;
        // Programs may have come to that code under an earlier number, if it has been deployed again.
        let alike = self.iter().filter(|it| it.app.has_same_code(&left.app));
        let mut unread = Vec::from_iter(alike);
        let (mut seen, mut origins) = (BTreeSet::new(), BTreeSet::new());
        while let Some(revision) = unread.pop() {
            for from in revision.upgraded_from.iter().filter(|it| seen.insert(**it)) {
                match from.and_then(|it| self.get(it)) {
                    Some(it) if it.app.has_same_code(&target.app) => {}
                    Some(it) if is_later(it) => unread.push(it),
                    other => _ = origins.insert(other.map(|it| it.number)),
                }
            }
        }
        origins
    }

    /// It replaces a canary, and not the revision that the canary was tried against.
    pub fn deploy(&mut self, app: App, at_ms: u64, keeps_way_back: bool) {
        let number = self.iter().map(|it| it.number).fold(0, u64::max) + 1;
        if !keeps_way_back {
            self.back_to = Some(self.standard().number);
        }
        self.end_canary();
        self.make_current(Revision::new(number, Some(at_ms), app));
        while (self.others.len() >= REVISIONS_MAX || compress(&to_json(self)).len() > BYTES_MAX)
            && !self.others.is_empty()
        {
            let needed = [self.back_to, self.rollout().map(|it| it.revision)];
            let oldest = self.others.iter().position(|it| !needed.contains(&Some(it.number)));
            self.others.remove(oldest.unwrap_or(0));
        }
    }

    /// Drops those with this module, except the current one.
    pub fn forget(&mut self, module: &ModuleHash) {
        self.others.retain(|it| it.app.module != *module);
    }

    fn make_current(&mut self, revision: Revision) {
        self.others.push(std::mem::replace(&mut self.current, revision));
        self.others.sort_by_key(|it| it.number);
    }
}
