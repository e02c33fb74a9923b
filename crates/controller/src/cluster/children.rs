//! Programs that other programs have started.
//!
//! A child is named after its parent, and its `start` request names the parent's id. So starting it
//! again finds the same one, and no other program can reach it, not even a later one of that name.
//!
//! An anchor repeats its request until it is answered, and so nothing here waits. One that was paused
//! or cut off does that long after another has carried the effect out, when the name may be a later
//! child's. So a request never undoes, or reaches the child of, one that the parent made after it.
//! A child's record therefore has the keys of its starts, and a parent's those of its last removals.

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{AnchorOrder, ChildAction, ChildAnswer, ChildRequest};
use driftwood_protocol::egress::{is_earlier_key, split_key};

use super::{Cluster, Output, SessionId};
use crate::manifest::check_name;
use crate::records::{Key, ProgramRecord};
use crate::view::RefusalKind::{Conflict, Invalid, NotFound, Overloaded, Pending, Unavailable};
use crate::view::{Refusal, Start};

/// Children, their children and so on, so that no program can fill the cluster.
const DESCENDANTS_MAX: usize = 256;
/// As many as a program can have requests under way.
const REMOVALS_MAX: usize = 256;
const KEY_BYTES_MAX: usize = 128;
const REQUEST_PREFIX: &str = "child of ";

/// One of a parent's effects.
#[derive(Clone, Copy)]
struct Effect<'a> {
    key: &'a str,
    /// That of the parent's present code.
    uid: &'a str,
}

impl Effect<'_> {
    /// Keys from before two different upgrades have no order. Each then counts as the earlier, and so
    /// undoes nothing.
    fn is_before(self, other: &str) -> bool {
        let [ours, theirs] = [self.key, other].map(|key| split_key(key).map(|(uid, _)| uid));
        is_earlier_key(self.key, other) || ours != theirs && ours != Some(self.uid)
    }

    fn precedes(self, other: Option<&String>) -> bool {
        other.is_some_and(|other| self.is_before(other))
    }

    /// Whether no start that came before this removal would get past the parent's record.
    fn is_noted_in(self, parent: &ProgramRecord, name: &str) -> bool {
        let mut noted = last_removal(parent, name).into_iter().chain(&parent.forgotten_removal);
        noted.any(|key| key == self.key || self.is_before(key))
    }
}

fn last_removal<'a>(parent: &'a ProgramRecord, name: &str) -> Option<&'a String> {
    parent.removals.iter().find(|(it, _)| it == name).map(|(_, key)| key)
}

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
        let uid = self.programs[&parent].spec.uid.clone();
        let request = Effect { key: &key, uid: &uid };
        let Some(child) = self.names.get(&name).copied().filter(is_theirs) else {
            let record = &self.programs[&parent].record;
            return match action {
                ChildAction::Find => {
                    Err(NotFound.because(format!("`{name}` has not been started")))
                }
                // The start that it is meant to undo may be yet to come.
                ChildAction::Remove => {
                    self.note_removal(parent, &own_name, request);
                    let saved = self.programs[&parent].saved.as_ref();
                    let is_saved = saved.is_some_and(|it| request.is_noted_in(it, &own_name));
                    is_saved.then_some(ChildAnswer::Removed).ok_or_else(pending)
                }
                ChildAction::Start(_) if request.precedes(last_removal(record, &own_name)) => {
                    Ok(ChildAnswer::Removed)
                }
                ChildAction::Start(_) if request.precedes(record.forgotten_removal.as_ref()) => {
                    Err(Conflict.because(format!(
                        "over {REMOVALS_MAX} removals have overtaken this request, and one may have \
                         been meant to undo it; make it again if `{name}` is still wanted"
                    )))
                }
                ChildAction::Start(_) if self.names.contains_key(&name) => {
                    Err(Conflict.because(format!("there is already another program `{name}`")))
                }
                ChildAction::Start(env) => {
                    self.check_room_in_family(&name)?;
                    let child =
                        self.start(Start { app, name, env, request: mark, ..Start::default() })?;
                    self.program(child).record.started_by = Some(key);
                    Err(pending())
                }
            };
        };

        let ProgramRecord { started_by, kept_by, outcome, .. } = &self.programs[&child].record;
        let (is_late, has_ended) = (request.precedes(started_by.as_ref()), outcome.is_some());
        let last_start = kept_by.clone().or_else(|| started_by.clone());
        let is_overtaken = request.precedes(last_start.as_ref());
        let is_removal = action == ChildAction::Remove && !is_overtaken;
        if is_removal {
            self.note_removal(parent, &own_name, request);
        }
        // Any request finishes a removal, since the anchor that began it may have died.
        let is_undone = last_removal(&self.programs[&parent].record, &own_name)
            .is_some_and(|key| !Effect { key, ..request }.precedes(last_start.as_ref()));
        if is_removal || is_undone {
            if !has_ended {
                self.stop(&name)?;
            } else if !self.programs[&child].removed {
                self.remove(&name)?;
            }
            return Err(pending());
        }
        if matches!(action, ChildAction::Start(_))
            && !is_overtaken
            && last_start.as_ref() != Some(&key)
        {
            self.program(child).record.kept_by = Some(key);
            self.unsaved.urgently(Key::Program(child));
        }
        let program = &self.programs[&child];
        let is_saved = |saved: &ProgramRecord| saved.kept_by == program.record.kept_by;
        match action {
            _ if program.removed || !program.saved.as_ref().is_some_and(is_saved) => Err(pending()),
            ChildAction::Find if is_late => {
                Err(NotFound.because(format!("`{name}` was started after this call was made")))
            }
            ChildAction::Find | ChildAction::Start(_) if !is_late => Ok(ChildAnswer::Is(child)),
            _ => Ok(ChildAnswer::Removed),
        }
    }

    /// It is saved no later than the removal itself.
    fn note_removal(&mut self, parent: ProgramId, name: &str, removal: Effect) {
        let record = &mut self.program(parent).record;
        if removal.is_noted_in(record, name) {
            return;
        }
        let ProgramRecord { removals, forgotten_removal, .. } = record;
        removals.retain(|(it, _)| it != name);
        let place = removals.partition_point(|(_, key)| !removal.is_before(key));
        removals.insert(place, (name.to_owned(), removal.key.to_owned()));
        if removals.len() > REMOVALS_MAX {
            *forgotten_removal = Some(removals.remove(0).1);
        }
        self.unsaved.urgently(Key::Program(parent));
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
