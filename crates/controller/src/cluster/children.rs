//! Starts, hands over and removes the programs that other programs own.
//!
//! [`Families`](super::families::Families) says who owns what, and a [`Request`] decides what is to be
//! done. This file changes the records.

use std::collections::BTreeMap;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{ChildAction, ChildAnswer, ChildRequest, Outcome};

use super::Cluster;
use super::child_requests::{Request, Standing, Step};
use super::fleet::Program;
use crate::manifest::check_name;
use crate::records::{ChildName, ChildOf, Key, ProgramRecord};
use crate::view::RefusalKind::{Conflict, Invalid, Overloaded, Pending, Unavailable};
use crate::view::{Refusal, Start};

/// Children, their children and so on, so that no program can fill the cluster.
const DESCENDANTS_MAX: usize = 256;
const KEY_BYTES_MAX: usize = 128;

impl Cluster {
    /// Gives no answer until there is a final one. The anchor asks again.
    pub(super) fn answer_child_request(&mut self, request: &ChildRequest) -> Option<ChildAnswer> {
        Some(match self.advance_child(request) {
            Ok(answer) => answer,
            Err(refusal) if matches!(refusal.kind, Pending | Unavailable) => return None,
            Err(refusal) => ChildAnswer::Refused {
                status: refusal.kind.status().into(),
                message: refusal.error,
            },
        })
    }

    fn advance_child(&mut self, asked: &ChildRequest) -> Result<ChildAnswer, Refusal> {
        let ChildRequest { parent, key, action, .. } = asked;
        let (parent, child) = (*parent, self.authorize_child(asked)?);
        let uid = self.surviving(parent)?.spec.uid.clone();
        let request = Request { child: &child, action, key, uid: &uid };
        match (self.decide(parent, &request, |it| Some(&it.record))?, action) {
            (Step::Start | Step::Adopt(_) | Step::Remove(_), _)
                if self.settings.is_frozen(|| self.families.family(parent), self.now) => {}
            (Step::Start, ChildAction::Start(env)) => self.start_child(parent, &request, env)?,
            (Step::Start, _) => unreachable!("only a start is decided so"),
            (Step::Keep(id), _) => self.change_record(id, |it| it.kept_by = Some(key.clone())),
            (Step::Adopt(id), _) => {
                self.check_room_in_family(parent, self.families.subtree(id).len() - 1)?;
                self.adopt_child(parent, &child, id);
            }
            (Step::Remove(id), _) => {
                self.change_record(parent, |it| request.note_removal(it));
                if let Some(id) = id {
                    self.change_record(id, |it| it.is_dismissed = true);
                    self.families.handle_dismissal(id);
                    self.remove_dismissed();
                }
            }
            // It is given only once the next leader would give it too.
            (Step::Answer(answer), _) => {
                let saved = self.decide(parent, &request, |it| it.saved.as_ref());
                if saved.is_ok_and(|step| step == Step::Answer(answer.clone())) {
                    return Ok(answer);
                }
            }
        }
        Err(unconfirmed())
    }

    /// Decides by either the latest records or the saved ones.
    fn decide(
        &self,
        parent: ProgramId,
        request: &Request,
        record: fn(&Program) -> Option<&ProgramRecord>,
    ) -> Result<Step, Refusal> {
        let asker = record(self.surviving(parent)?).ok_or_else(unconfirmed)?;
        let remembered = asker.remembered.iter().find(|(name, _)| name == request.child);
        let standing = match (self.families.child(parent, request.child), remembered) {
            (Some(id), _) => {
                let child = self.fleet.program(id).ok_or_else(unconfirmed)?;
                let is_ours = |it: &&ProgramRecord| it.child_of == child.record.child_of;
                let child = record(child).filter(is_ours).filter(|_| !child.removed);
                Standing::Own(id, child.ok_or_else(unconfirmed)?)
            }
            (None, Some(&(_, id))) if self.may_adopt(id, None) => Standing::Orphan(id),
            (None, Some(_)) => Standing::Anothers,
            (None, None) => Standing::Vacant,
        };
        request.decide(asker, standing)
    }

    fn authorize_child(&self, request: &ChildRequest) -> Result<ChildName, Refusal> {
        let ChildRequest { parent, app, name, key, .. } = request;
        check_name("a program", name)?;
        if name.contains('.') {
            return Err(Invalid.because("a child's name cannot have a dot"));
        }
        if key.len() > KEY_BYTES_MAX {
            return Err(Invalid.because("the effect's key is too long"));
        }
        let parent = self.fleet.program(*parent).filter(|it| !it.removed);
        if !parent.is_some_and(|it| it.spec.egress.iter().any(|rule| rule.to.app() == Some(app))) {
            return Err(Conflict.because(format!("no rule names app `{app}`")));
        }
        Ok(ChildName { app: app.clone(), name: name.clone() })
    }

    fn start_child(
        &mut self,
        parent: ProgramId,
        Request { child, key, .. }: &Request,
        env: &BTreeMap<String, String>,
    ) -> Result<(), Refusal> {
        self.check_room_in_family(parent, 1)?;
        let app = self.app_of_children(&child.app)?;
        // A child must not get a name in its parent's app's namespace, where users' JWTs would open it.
        let mut name = match &self.surviving(parent)?.spec {
            it if it.name.contains('/') => format!("{:.20}-{parent}.{}", it.app, child.name),
            it => format!("{}.{}", it.name, child.name),
        };
        if self.fleet.names().contains_key(&name) || check_name("a program", &name).is_err() {
            name = format!("{name:.79}-{}", self.fleet.next_id());
        }
        let labels = self.surviving(parent)?.record.labels.clone();
        let id = self.start(Start { app, name, env: env.clone(), labels, ..Start::default() })?;
        self.change_record(id, |it| it.started_by = Some((*key).to_owned()));
        self.adopt_child(parent, child, id);
        Ok(())
    }

    /// The children that a program only remembers count too, which bounds its record.
    fn check_room_in_family(&self, parent: ProgramId, more: usize) -> Result<(), Refusal> {
        let is_anothers = |(_, id): &&(_, ProgramId)| self.families.parent(*id) != Some(parent);
        let remembered = self.remembered(parent).filter(is_anothers).count();
        if self.families.size_of_family(parent) + remembered + more > DESCENDANTS_MAX {
            let error = format!("a program may have {DESCENDANTS_MAX} descendants; remove some");
            return Err(Overloaded.because(error));
        }
        Ok(())
    }

    /// Whether the child has no parent but one that has `failed`, or that has exited or been stopped.
    fn may_adopt(&self, id: ProgramId, failed: Option<ProgramId>) -> bool {
        self.fleet.program(id).is_some_and(|it| !it.removed && !it.record.is_dismissed)
            && self
                .families
                .parent(id)
                .is_none_or(|parent| Some(parent) == failed || self.has_ended_well(parent))
    }

    pub(super) fn has_ended_well(&self, id: ProgramId) -> bool {
        let outcome = self.fleet.program(id).and_then(|it| it.saved.as_ref()?.outcome.as_ref());
        outcome.is_some_and(|it| !matches!(it, Outcome::Failed(_) | Outcome::Diverged(_)))
    }

    /// The new parent goes on remembering the child. Records are saved in the order of their ids, and a
    /// leader may die between two, so no program may need a later record to keep a child that it loses.
    fn adopt_child(&mut self, parent: ProgramId, name: &ChildName, child: ProgramId) {
        if let Some(former) = self.families.parent(child)
            && !self.remembered(former).any(|(_, id)| *id == child)
        {
            self.change_record(former, |it| it.remembered.push((name.clone(), child)));
        }
        self.leave_secrets_to_parent(child);
        let of = ChildOf { parent, name: name.clone() };
        self.change_record(child, |it| it.child_of = Some(of.clone()));
        self.families.handle_parent(child, of);
        self.pass_secrets_down(child);
    }

    /// A fork remembers its parent's children. It takes them over only from a parent that has failed.
    pub(super) fn fork_children(&mut self, parent: ProgramId, fork: ProgramId, has_failed: bool) {
        let owned = self.families.children(parent).map(|(name, id)| (name.clone(), id));
        let owned = owned
            .filter(|(_, id)| self.fleet.program(*id).is_some_and(|it| !it.record.is_dismissed));
        let known = self.remembered(parent).cloned().chain(owned);
        let known = BTreeMap::from_iter(known);
        if has_failed && !known.is_empty() {
            let changed = self.accesses.handle_lost_children(parent);
            self.save_accesses(changed);
        }
        self.change_record(fork, |it| it.remembered = known.clone().into_iter().collect());
        for (name, id) in known {
            if has_failed && self.families.parent(id).is_some() && self.may_adopt(id, Some(parent))
            {
                self.adopt_child(fork, &name, id);
            }
        }
    }

    /// Children go before their parents, so that a change of leader leaves no orphan.
    pub(super) fn remove_dismissed(&mut self) {
        for id in self.families.doomed() {
            let Some(program) = self.fleet.program(id) else { continue };
            let name = program.spec.name.clone();
            if program.record.outcome.is_none() && !program.record.stopping {
                _ = self.stop(&name);
            } else if !program.removed && self.families.children(id).next().is_none() {
                // It is refused until the program has ended.
                _ = self.remove(&name);
            }
        }
    }

    /// Called as a child is deleted, so that its name is free for its parent.
    pub(super) fn forget_child(&mut self, child: ProgramId) {
        if let Some(parent) = self.families.parent(child)
            && self.remembered(parent).any(|(_, id)| *id == child)
        {
            self.change_record(parent, |it| it.remembered.retain(|(_, id)| *id != child));
        }
    }

    fn remembered(&self, parent: ProgramId) -> impl Iterator<Item = &(ChildName, ProgramId)> {
        self.fleet.program(parent).into_iter().flat_map(|it| &it.record.remembered)
    }

    fn change_record(&mut self, id: ProgramId, change: impl FnOnce(&mut ProgramRecord)) {
        self.fleet.change(id, |program| change(&mut program.record));
        self.unsaved.urgently(Key::Program(id));
    }
}

fn unconfirmed() -> Refusal {
    Pending.because("the metadata store has not confirmed it")
}
