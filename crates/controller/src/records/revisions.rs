//! An app's last few deployments, which of them new programs get, and which its programs are being given.

use std::collections::BTreeSet;

use driftwood_protocol::refuge::OldCode;
use driftwood_protocol::{ModuleHash, ProgramId, Spec};
use serde::{Deserialize, Serialize};

use super::compression::compress;
use super::rollout::FIRST_SERIAL;
use super::{App, Baseline, Rollout, to_json};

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
    /// The last of those that are in force. From level 4 on.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    rollout: Option<Rollout>,
    /// The earlier ones that it has not [replaced](Rollout::replaces), oldest first. From level 5 on, like the next.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    beneath: Vec<Rollout>,
    #[serde(default)]
    last_serial: u64,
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
    /// From level 5 on: the one that was current when it was deployed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    deployed_over: Option<u64>,
    /// From level 5 on: no program has been started on its code, or upgraded to that.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_untried: bool,
}

impl Revision {
    fn new(number: u64, deployed_at_ms: Option<u64>, app: App) -> Self {
        let (upgraded_from, deployed_over, is_untried) = Default::default();
        Self { number, deployed_at_ms, app, upgraded_from, deployed_over, is_untried }
    }
}

impl Revisions {
    pub fn first(app: App, deployed_at_ms: Option<u64>) -> Self {
        let current = Revision::new(1, deployed_at_ms, app);
        let (others, beneath) = Default::default();
        Self { current, others, back_to: None, rollout: None, beneath, last_serial: 0 }
    }

    pub fn current(&self) -> &Revision {
        &self.current
    }

    /// Where a rollback goes, if that is kept.
    pub fn before(&self) -> Option<&Revision> {
        self.get(self.back_to?)
    }

    /// Where a rollback goes that may name its revision. That of a canary goes to what it is tried against.
    pub fn way_back(&self, to: Option<u64>) -> Option<&Revision> {
        let spared = self.spared().filter(|it| it.number != self.current.number);
        to.map_or(spared.or(self.before()), |it| self.get(it).filter(|_| it <= self.current.number))
    }

    /// Set while the current revision is a canary. Level 4 tried each against the revision before.
    pub fn baseline(&self) -> Option<Baseline> {
        self.canary()?.baseline.or(self.back_to.map(|it| Baseline { standard: it, spared: it }))
    }

    /// What the app as a whole goes by.
    pub fn standard(&self) -> &Revision {
        self.baseline().and_then(|it| self.get(it.standard)).unwrap_or(&self.current)
    }

    fn spared(&self) -> Option<&Revision> {
        self.get(self.baseline()?.spared)
    }

    /// The modules that new programs may get.
    pub fn modules_in_use(&self) -> impl Iterator<Item = &ModuleHash> {
        std::iter::once(&self.current).chain(self.spared()).map(|it| &it.app.module)
    }

    pub fn for_new_program(&self, id: ProgramId) -> &Revision {
        let is_spared = self.canary().is_some_and(|it| it.spares(id) || it.stopped.is_some());
        self.spared().filter(|_| is_spared).unwrap_or(&self.current)
    }

    /// The last.
    pub fn rollout(&self) -> Option<&Rollout> {
        self.rollout.as_ref()
    }

    /// All that are in force, newest first.
    pub fn rollouts(&self) -> impl Iterator<Item = &Rollout> {
        self.rollout.iter().chain(self.beneath.iter().rev())
    }

    pub fn rollouts_mut(&mut self) -> impl Iterator<Item = &mut Rollout> {
        self.rollout.iter_mut().chain(&mut self.beneath)
    }

    /// It is always of the current revision.
    pub fn canary(&self) -> Option<&Rollout> {
        self.rollout().filter(|it| it.is_canary())
    }

    pub fn set_rollout(&mut self, rollout: Rollout) {
        self.last_serial = self.last_serial.max(FIRST_SERIAL) + 1;
        self.retain_rollouts(|it| !rollout.replaces(it));
        self.beneath.extend(self.rollout.replace(Rollout { serial: self.last_serial, ..rollout }));
    }

    /// The programs that have its revision keep that.
    pub fn end_canary(&mut self) {
        self.retain_rollouts(|it| !it.is_canary());
    }

    fn retain_rollouts(&mut self, stays: impl Fn(&Rollout) -> bool) {
        self.beneath.extend(self.rollout.take());
        self.beneath.retain(stays);
        self.rollout = self.beneath.pop();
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

    /// What people are told that a program runs: one that would give it this spec.
    pub fn of(&self, spec: &Spec) -> Option<&Revision> {
        self.with_code_of(spec).filter(|it| it.app.specifies(spec))
    }

    /// The same, or else one that has its code. Of several, it is the current one, or else the program's own.
    pub fn with_code_of(&self, spec: &Spec) -> Option<&Revision> {
        self.iter().filter(|it| it.app.has_code_of(spec)).max_by_key(|it| {
            let (is_current, number) = (it.number == self.current.number, Some(it.number));
            (it.app.limits() == spec.limits(), is_current, number == spec.code_revision, number)
        })
    }

    /// The number of the one that gave a program its code. If its spec does not say, any with that code may have.
    pub fn sources_of(&self, spec: &Spec) -> impl Iterator<Item = u64> {
        let alike =
            self.iter().filter(|it| spec.code_revision.is_none() && it.app.has_code_of(spec));
        spec.code_revision.into_iter().chain(alike.map(|it| it.number))
    }

    /// The revision that was deployed last, or else that with this `number`, and each that it was deployed over. One
    /// that was rolled back before the next deploy is not among them.
    pub fn line(&self, number: Option<u64>) -> impl Iterator<Item = &Revision> {
        let first = self.get(number.unwrap_or(self.newest_number()));
        std::iter::successors(first, |it| self.get(it.deployed_over?))
    }

    /// Names the code that a program is about to leave. Its earliest source makes a rollback drop the fewest turns.
    pub fn old_code(&self, old: &Spec, was_paused: bool) -> Option<OldCode> {
        let last = self.line(None).chain(self.iter()).find(|it| it.app.has_code_of(old))?;
        let alike = self.iter().filter(|it| it.app.limits() == old.limits());
        Some(OldCode {
            limits_revision: alike.map(|it| it.number).min(),
            revision: last.number,
            digest: Some(old.code().digest()),
            code_revision: self.sources_of(old).min(),
            predecessor: old.predecessor.clone(),
            was_paused,
        })
    }

    /// One that has the code which this `program` has left.
    pub fn of_old_code(&self, old: &OldCode, program: &Spec) -> Option<&Revision> {
        let has_it = |it: &&Revision| Some(it.app.code_for(program).digest()) == old.digest;
        self.get(old.revision).or_else(|| self.iter().find(has_it))
    }

    fn newest_number(&self) -> u64 {
        self.iter().map(|it| it.number).fold(0, u64::max)
    }

    /// A program has this spec. Returns whether it is the first with that code.
    pub fn note_run(&mut self, spec: &Spec) -> bool {
        let all = std::iter::once(&mut self.current).chain(&mut self.others);
        let untried = all.filter(|it| it.is_untried && it.app.has_code_of(spec));
        untried.map(|it| it.is_untried = false).count() > 0
    }

    /// A program has handed its state over. Returns whether it is the first to go this way.
    pub fn note_upgrade(&mut self, old: &Spec, new: &Spec) -> bool {
        // A fork's edits are no other code.
        let old = Spec { edits: Default::default(), ..old.clone() };
        let [from, to] = [&old, new].map(|spec| {
            let own = spec.code_revision.and_then(|it| self.get(it));
            own.or_else(|| self.with_code_of(spec)).map(|it| it.number)
        });
        let mut all = std::iter::once(&mut self.current).chain(&mut self.others);
        all.find(|it| Some(it.number) == to).is_some_and(|it| it.upgraded_from.insert(from))
    }

    /// Where programs were before they came to the code of `left`, if that was neither `target`'s nor any later code.
    pub fn origins_besides(&self, target: &Revision, left: &Spec) -> BTreeSet<Option<u64>> {
        let is_later = |it: &Revision| it.number > target.number;
        let mut unread = Vec::from_iter(self.sources_of(left).filter_map(|it| self.get(it)));
        let (mut seen, mut origins) = (BTreeSet::new(), BTreeSet::new());
        while let Some(revision) = unread.pop() {
            for from in revision.upgraded_from.iter().filter(|it| seen.insert(**it)) {
                match from.and_then(|it| self.get(it)) {
                    Some(it) if it.app.code() == target.app.code() => {}
                    Some(it) if is_later(it) => unread.push(it),
                    other => _ = origins.insert(other.map(|it| it.number)),
                }
            }
        }
        origins
    }

    /// It ends a canary. The revisions that are `needed` are the last to make room.
    pub fn deploy(&mut self, app: App, at_ms: u64, keeps_way_back: bool, needed: &BTreeSet<u64>) {
        let newest = self.newest_number();
        if !keeps_way_back {
            self.back_to = Some(self.spared().unwrap_or(&self.current).number);
        }
        self.end_canary();
        self.rollouts_mut().for_each(|it| _ = it.newest_revision.get_or_insert(newest));
        let deployed_over = Some(self.current.number);
        let is_untried = self.iter().all(|it| it.is_untried || it.app.code() != app.code());
        self.make_current(Revision {
            deployed_over,
            is_untried,
            ..Revision::new(newest + 1, Some(at_ms), app)
        });
        while self.others.len() >= REVISIONS_MAX || compress(&to_json(self)).len() > BYTES_MAX {
            let need = |it: &u64| {
                let is_target = self.rollouts().any(|rollout| rollout.revision == *it);
                (self.back_to == Some(*it), needed.contains(it), is_target)
            };
            let Some(spare) = self.others.iter().map(|it| it.number).min_by_key(need) else {
                break;
            };
            self.retain(|it| it.number != spare);
        }
    }

    /// Drops those with this module, except the current one.
    pub fn forget(&mut self, module: &ModuleHash) {
        self.retain(|it| it.app.module != *module);
    }

    fn retain(&mut self, stays: impl Fn(&Revision) -> bool) {
        self.others.retain(stays);
        let kept = BTreeSet::from_iter(self.iter().map(|it| it.number));
        self.retain_rollouts(|it| kept.contains(&it.revision));
    }

    fn make_current(&mut self, revision: Revision) {
        self.others.push(std::mem::replace(&mut self.current, revision));
        self.others.sort_by_key(|it| it.number);
    }
}
