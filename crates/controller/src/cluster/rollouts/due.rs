//! What a rollout asks of one program. It follows from saved records alone, so every leader finds the same.

use driftwood_protocol::Spec;

use crate::cluster::fleet::{Health, Program};
use crate::cluster::rewinding::Rewinder;
use crate::records::{Revision, Revisions, Rollout};
use crate::view::RolloutKind;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    Nothing,
    Upgrade,
    /// It has failed, and so cannot give its state. It gets the limits and rules, in case it is retried.
    LimitsOfFailed,
    Limits,
    /// It goes back to just before the turn in which it failed, and then hands its state over.
    RewindFailure,
    /// It goes back to the moment of its upgrade.
    RewindUpgrade,
    /// It would have to, and cannot.
    Impossible(&'static str),
}

/// A rollout, and the revisions that it names.
#[derive(Clone, Copy)]
pub struct Aim<'a> {
    pub rollout: &'a Rollout,
    pub target: &'a Revision,
    pub revisions: &'a Revisions,
}

impl<'a> Aim<'a> {
    pub fn of(revisions: &'a Revisions) -> Option<Self> {
        let rollout = revisions.rollout()?;
        Some(Self { rollout, target: revisions.get(rollout.revision)?, revisions })
    }

    /// Whether a program with this spec has all that the rollout gives.
    pub fn is_met_by(self, spec: &Spec) -> bool {
        match self.rollout.kind {
            RolloutKind::KeepCode => self.target.app.has_limits_of(spec),
            _ => self.target.app.specifies(spec),
        }
    }

    /// Whether anything can be due of a program with this spec.
    pub fn concerns(self, spec: &Spec) -> bool {
        !self.is_met_by(spec)
            || matches!(self.rollout.kind, RolloutKind::Rollback { rewinds: true, .. })
    }

    /// The revision whose code a rollback takes from a program with this spec, if it does.
    pub fn left_by(self, spec: &Spec) -> Option<&'a Revision> {
        let left = self.revisions.with_code_of(spec).filter(|it| it.number > self.target.number);
        left.filter(|_| self.rollout.is_rollback() && !self.target.app.has_code_of(spec))
    }

    pub fn due_of(self, program: &Program) -> Due {
        let (rollout, spec) = (self.rollout, &*program.spec);
        let is_its = spec.id < rollout.programs_before && !rollout.spares(spec.id);
        let Some(health) = program.health().filter(|_| is_its) else { return Due::Nothing };
        let is_excused = program.record.excused_from == Some(rollout.id);
        match rollout.kind {
            RolloutKind::Rollback { from, rewinds: true } if self.must_rewind(program, from) => {
                match self.left_by(spec).filter(|_| spec.predecessor.is_none()) {
                    _ if is_excused => {
                        Due::Impossible("it was changed by hand, or refused a rewind")
                    }
                    None => Due::RewindUpgrade,
                    Some(left) if left.app.manifest.upgrade.is_some() => handing_back(health),
                    Some(_) => Due::Impossible(
                        "it has never had the old code, so only `--keep-state` can take it there",
                    ),
                }
            }
            _ if is_excused || self.is_met_by(spec) => Due::Nothing,
            RolloutKind::Rollback { .. } if self.left_by(spec).is_some() => handing_back(health),
            RolloutKind::Rollback { .. } if self.target.app.has_code_of(spec) => Due::Limits,
            RolloutKind::Rollback { .. } => Due::Nothing,
            RolloutKind::Canary { .. } if health == Health::Failed => Due::Nothing,
            _ if health == Health::Failed => Due::LimitsOfFailed,
            RolloutKind::KeepCode => Due::Limits,
            RolloutKind::Upgrade | RolloutKind::Canary { .. } => Due::Upgrade,
        }
    }

    /// A program may have the old code already, from a rollback that kept the state which `from` had spoilt.
    fn must_rewind(self, program: &Program, from: u64) -> bool {
        let (spec, mut hand_overs) = (&program.spec, program.record.archive.hand_overs());
        let has_come_back = hand_overs.next().is_some_and(|(uid, code)| {
            spec.predecessor.as_ref() == Some(uid) && code.is_some_and(|it| it.revision == from)
        });
        let by = Rewinder::Rollback { to: self.target.number };
        self.left_by(spec).is_some()
            || has_come_back
                && from > self.target.number
                && self.target.app.has_code_of(spec)
                && hand_overs.any(|it| by.may_end_on(it.1))
    }
}

fn handing_back(health: Health) -> Due {
    if health == Health::Failed { Due::RewindFailure } else { Due::Upgrade }
}
