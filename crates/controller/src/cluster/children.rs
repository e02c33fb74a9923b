//! Programs that other programs have started.
//!
//! A child is named after its parent, and its `start` request names the parent's id. So starting it
//! again finds the same one, and no other program can reach it, not even a later one of that name.
//!
//! An anchor repeats its request until it is answered, and so nothing here waits. One that was paused
//! or cut off does that long after another has carried the effect out, when the name may be a later
//! child's. So a request never undoes, or reaches the child of, one that the parent made after it.

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{AnchorOrder, ChildAction, ChildAnswer, ChildRequest};
use driftwood_protocol::egress::{is_earlier_key, split_key};

use super::program::Program;
use super::{Cluster, Output, SessionId};
use crate::manifest::check_name;
use crate::records::Key;
use crate::view::RefusalKind::{Conflict, Invalid, NotFound, Overloaded, Pending, Unavailable};
use crate::view::{Refusal, Start};

/// Children, their children and so on, so that no program can fill the cluster.
const DESCENDANTS_MAX: usize = 256;
const REMOVALS_MAX: usize = 32;
const KEY_BYTES_MAX: usize = 128;
const REQUEST_PREFIX: &str = "child of ";

impl Cluster {
    pub(super) fn handle_child_request(&mut self, session: SessionId, request: ChildRequest) {
        let id = request.id;
        let answer = match self.advance_child(request) {
            Ok(answer) => answer,
            Err(refusal) if matches!(refusal.kind, Pending | Unavailable) => return,
            Err(refusal) => ChildAnswer::Refused {
                status: refusal.kind.status().into(),
                message: refusal.error,
            },
        };
        self.outputs.push_back(Output::AnchorOrder(session, AnchorOrder::Child(id, answer)));
    }

    fn advance_child(&mut self, request: ChildRequest) -> Result<ChildAnswer, Refusal> {
        let ChildRequest { parent, app, name: own_name, key, action, id: _ } = request;
        let (name, app) = self.authorize_child(parent, &app, &own_name)?;
        if key.len() > KEY_BYTES_MAX {
            return Err(Invalid.because("the effect's key is too long"));
        }
        let mark = Some(format!("{REQUEST_PREFIX}{parent}"));
        let is_theirs = |id: &ProgramId| {
            self.programs[id].record.request == mark && self.programs[id].spec.app == app
        };
        let pending = || Pending.because("the metadata store has not confirmed it");
        let Program { spec, record, .. } = &self.programs[&parent];
        let is_current = |key| split_key(key).is_some_and(|(uid, _)| uid == spec.uid);
        let is_before =
            |other| is_earlier_key(&key, other) || is_current(other) && !is_current(&key);
        let is_undone = record.removals.iter().any(|(it, by)| *it == own_name && is_before(by));
        let is_later =
            |id: &ProgramId| self.programs[id].record.started_by.as_deref().is_some_and(is_before);
        let child = self.names.get(&name).copied().filter(is_theirs);
        let is_late = child.as_ref().is_some_and(is_later);
        match (child, action) {
            (None, ChildAction::Start(_)) if is_undone => Ok(ChildAnswer::Removed),
            (_, ChildAction::Remove) if is_late => Ok(ChildAnswer::Removed),
            (_, ChildAction::Find) if is_late => {
                Err(NotFound.because(format!("`{name}` was started after this call was made")))
            }
            (None, ChildAction::Remove) => Ok(ChildAnswer::Removed),
            (None, ChildAction::Find) => {
                Err(NotFound.because(format!("`{name}` has not been started")))
            }
            (None, ChildAction::Start(_)) if self.names.contains_key(&name) => {
                Err(Conflict.because(format!("there is already another program `{name}`")))
            }
            (None, ChildAction::Start(env)) => {
                self.check_room_in_family(&name)?;
                let child =
                    self.start(Start { app, name, env, request: mark, ..Start::default() })?;
                self.program(child).record.started_by = Some(key);
                Err(pending())
            }
            (Some(child), ChildAction::Remove) => {
                self.note_removal(parent, (own_name, key));
                let program = &self.programs[&child];
                if program.record.outcome.is_none() {
                    self.stop(&name)?;
                } else if !program.removed {
                    self.remove(&name)?;
                }
                Err(pending())
            }
            (Some(child), ChildAction::Find | ChildAction::Start(_)) => {
                let program = &self.programs[&child];
                let is_settled = program.saved.is_some() && !program.removed;
                is_settled.then_some(ChildAnswer::Is(child)).ok_or_else(pending)
            }
        }
    }

    /// It is saved no later than the removal itself.
    fn note_removal(&mut self, parent: ProgramId, removal: (String, String)) {
        let removals = &mut self.program(parent).record.removals;
        if !removals.contains(&removal) {
            removals.retain(|(name, key)| *name != removal.0 || !is_earlier_key(key, &removal.1));
            removals.push(removal);
            removals.drain(..removals.len().saturating_sub(REMOVALS_MAX));
            self.unsaved.urgently(Key::Program(parent));
        }
    }

    /// Returns the child's full name, and its app's as that was deployed. A host name has no case.
    fn authorize_child(
        &self,
        parent: ProgramId,
        app: &str,
        name: &str,
    ) -> Result<(String, String), Refusal> {
        check_name("a program", name)?;
        if name.contains('.') {
            return Err(Invalid.because("a child's name cannot have a dot"));
        }
        let parent = self.programs.get(&parent).map(|parent| &parent.spec);
        let parent = parent.filter(|it| it.egress.iter().any(|rule| rule.to.app() == Some(app)));
        let parent =
            parent.ok_or_else(|| Conflict.because(format!("no rule names app `{app}`")))?;
        let other_case = || self.apps.keys().find(|known| known.eq_ignore_ascii_case(app));
        let deployed = self.apps.get_key_value(app).map(|(name, _)| name).or_else(other_case);
        Ok((format!("{}.{name}", parent.name), deployed.map_or(app, |it| it).to_owned()))
    }

    fn check_room_in_family(&self, name: &str) -> Result<(), Refusal> {
        let is_child = |id: &ProgramId| {
            self.programs[id]
                .record
                .request
                .as_ref()
                .is_some_and(|it| it.starts_with(REQUEST_PREFIX))
        };
        // The nearest ancestor that an operator started. Operators' own names may have dots too.
        let mut ancestors = name.rmatch_indices('.').map(|(end, _)| &name[..end]);
        let founder = ancestors.find(|it| self.names.get(*it).is_some_and(|id| !is_child(id)));
        let prefix = format!("{}.", founder.or(name.split('.').next()).unwrap_or_default());
        let family =
            self.names.range(prefix.clone()..).take_while(|(it, _)| it.starts_with(&prefix));
        if family.filter(|(_, id)| is_child(id)).count() >= DESCENDANTS_MAX {
            let error = format!("a program may have {DESCENDANTS_MAX} descendants; remove some");
            return Err(Overloaded.because(error));
        }
        Ok(())
    }
}
