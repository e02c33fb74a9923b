//! What a parent's request about a child calls for.
//!
//! An anchor repeats its request until it is answered, so each is taken one step at a time. An anchor
//! that was paused or cut off repeats it long after another has carried the effect out, when the name
//! may be a later child's. So a request never undoes, or reaches the child of, one that the parent made
//! after it. A child's record therefore has the keys of its starts, and a parent's those of its last
//! removals.

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{ChildAction, ChildAnswer};
use driftwood_protocol::egress::{is_earlier_key, split_key};

use crate::records::{ChildName, ProgramRecord, Removal};
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, NotFound, Pending};

/// As many as a program can have requests under way.
const REMOVALS_MAX: usize = 256;

/// One of a parent's effects.
pub struct Request<'a> {
    pub child: &'a ChildName,
    pub action: &'a ChildAction,
    pub key: &'a str,
    /// That of the parent's present code.
    pub uid: &'a str,
}

/// What the name stands for, to the program that asks.
#[derive(Clone, Copy)]
pub enum Standing<'a> {
    Vacant,
    Own(ProgramId, &'a ProgramRecord),
    /// It remembers this child, whose parent has been removed.
    Orphan(ProgramId),
    /// It remembers a child that another program owns, or has removed.
    Anothers,
}

/// The next thing to do. After any but the last, the request is decided again.
#[derive(Debug, PartialEq)]
pub enum Step {
    Start,
    /// Note that a later start has found the child running.
    Keep(ProgramId),
    Adopt(ProgramId),
    /// [Note](Request::note_removal) the removal, and dismiss the child if there is one.
    Remove(Option<ProgramId>),
    Answer(ChildAnswer),
}

impl Request<'_> {
    pub fn decide(&self, parent: &ProgramRecord, standing: Standing) -> Result<Step, Refusal> {
        let name = &self.child.name;
        let forgotten = parent.forgotten_removal.as_deref();
        match (standing, self.action) {
            (Standing::Own(id, child), _) => self.decide_for_own(id, child),
            // The start that it is meant to undo may be yet to come.
            (Standing::Vacant, ChildAction::Remove) if self.is_noted_in(parent) => {
                Ok(Step::Answer(ChildAnswer::Removed))
            }
            (_, ChildAction::Remove) => Ok(Step::Remove(None)),
            (Standing::Orphan(id), _) => Ok(Step::Adopt(id)),
            (Standing::Anothers, _) => Err(Conflict.because(format!(
                "since a fork, the child `{name}` that this program remembers is another's; \
                 `DELETE /{name}` frees the name for a new child, and leaves that one alone"
            ))),
            (Standing::Vacant, ChildAction::Find) if self.precedes(self.last_removal(parent)) => {
                Err(NotFound.because(format!("`{name}` was removed after this call was made")))
            }
            (Standing::Vacant, ChildAction::Find) => {
                Err(NotFound.because(format!("`{name}` has not been started")))
            }
            (Standing::Vacant, _) if self.precedes(self.last_removal(parent)) => {
                Ok(Step::Answer(ChildAnswer::Removed))
            }
            (Standing::Vacant, _) if self.precedes(forgotten) => Err(Conflict.because(format!(
                "over {REMOVALS_MAX} removals have overtaken this request, and one may have been \
                 meant to undo it; make it again if `{name}` is still wanted"
            ))),
            (Standing::Vacant, ChildAction::Start(_)) => Ok(Step::Start),
        }
    }

    fn decide_for_own(&self, id: ProgramId, child: &ProgramRecord) -> Result<Step, Refusal> {
        let name = &self.child.name;
        let last_start = child.kept_by.as_deref().or(child.started_by.as_deref());
        let is_late = self.precedes(child.started_by.as_deref());
        let is_overtaken = self.precedes(last_start);
        match self.action {
            _ if child.is_dismissed => Err(Pending.because(format!("`{name}` is being removed"))),
            ChildAction::Remove if !is_overtaken => Ok(Step::Remove(Some(id))),
            ChildAction::Start(_) if !is_overtaken && last_start != Some(self.key) => {
                Ok(Step::Keep(id))
            }
            ChildAction::Find if is_late => {
                Err(NotFound.because(format!("`{name}` was started after this call was made")))
            }
            ChildAction::Find | ChildAction::Start(_) if !is_late => {
                Ok(Step::Answer(ChildAnswer::Is(id)))
            }
            _ => Ok(Step::Answer(ChildAnswer::Removed)),
        }
    }

    /// Has `parent` forget the child, and turn away any start that came before this removal.
    pub fn note_removal(&self, parent: &mut ProgramRecord) {
        parent.remembered.retain(|(name, _)| name != self.child);
        if self.is_noted_in(parent) {
            return;
        }
        let ProgramRecord { removals, forgotten_removal, .. } = parent;
        removals.retain(|it| !it.is_of(self.child));
        let place = removals.partition_point(|it| !self.precedes(Some(&it.key)));
        let ChildName { app, name } = self.child.clone();
        removals.insert(place, Removal { name, key: self.key.to_owned(), app: Some(app) });
        if removals.len() > REMOVALS_MAX {
            *forgotten_removal = Some(removals.remove(0).key);
        }
    }

    /// Whether no start that came before this removal would get past the parent's record.
    fn is_noted_in(&self, parent: &ProgramRecord) -> bool {
        let noted = [self.last_removal(parent), parent.forgotten_removal.as_deref()];
        noted.into_iter().any(|key| key == Some(self.key) || self.precedes(key))
    }

    fn last_removal<'a>(&self, parent: &'a ProgramRecord) -> Option<&'a str> {
        parent.removals.iter().find(|it| it.is_of(self.child)).map(|it| &*it.key)
    }

    /// Keys from before two different upgrades have no order. Each then counts as the earlier, and so
    /// undoes nothing.
    fn precedes(&self, other: Option<&str>) -> bool {
        other.is_some_and(|other| {
            let [ours, theirs] = [self.key, other].map(|key| split_key(key).map(|(uid, _)| uid));
            is_earlier_key(self.key, other) || ours != theirs && ours != Some(self.uid)
        })
    }
}
