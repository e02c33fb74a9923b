//! Which spec a program should have, and its next step there. It follows from saved records alone, so every leader
//! finds the same.
//!
//! ```text
//!   the program's own overrides     `upgrade NAME`, `rewind`, `retry`
//!   a canary, for its share         `deploy --canary`
//!   limits and rules for all        `upgrade --app --keep-code`
//!   the standing target             `upgrade --app`, `promote`, `rollback`
//! ```
//!
//! Each lies over those below it, and ends none of them.

use driftwood_protocol::Spec;
use driftwood_protocol::code::Limits;

use super::way_back::{Standing, WayBack};
use crate::cluster::apps::respecify;
use crate::cluster::fleet::{Health, Program};
use crate::records::{Overrides, Revision, Revisions, Rollout};
use crate::view::{Refusal, RolloutKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Due {
    Nothing,
    Upgrade,
    /// It has failed, and so cannot give its state. It gets the limits and rules, in case it is retried.
    LimitsOfFailed,
    Limits,
    /// It goes back to just before the turn in which it failed. If its code is to go, it then only hands its state over.
    RewindFailure,
    /// It goes back to the moment of its upgrade.
    RewindUpgrade,
    /// It has come from a backup, and nothing is done to it until it is released.
    AfterRelease,
    /// The journal has lost records of it. To bring it back would accept that, which only a command that names it does.
    AfterRetry,
    /// It would have to go back, and cannot.
    Impossible(&'static str),
}

/// A rollout, and the revisions that it names.
#[derive(Clone, Copy)]
pub struct Aim<'a> {
    pub rollout: &'a Rollout,
    pub target: &'a Revision,
    pub revisions: &'a Revisions,
    /// The same, unless a later rollout of limits and rules lies over it.
    limits_from: (&'a Rollout, &'a Revision),
}

/// The rollout that acts on a program next, and what that does.
pub fn next_step<'a>(revisions: &'a Revisions, program: &Program) -> Option<(Aim<'a>, Due)> {
    let health = program.health()?;
    let is_in_canary = Aim::all(revisions).any(|it| {
        let is_open = it.rollout.stopped.is_none() || it.is_met_by(&program.spec);
        it.rollout.is_canary() && it.covers(program) && is_open
    });
    let may_act = |it: &Aim| match health {
        Health::HandingBack => it.rollout.is_rollback(),
        _ => !is_in_canary || it.rollout.is_canary() || it.rollout.is_rollback(),
    };
    let aims = || Aim::all(revisions).filter(|it| it.covers(program));
    // No earlier rollout takes away the code that a rollback has gone back to.
    let met =
        aims().find(|it| it.rollout.is_rollback() && it.target.app.has_code_of(&program.spec));
    let first_serial = met.map_or(0, |it| it.rollout.serial);
    let aims = aims().filter(|it| it.rollout.serial >= first_serial).filter(may_act);
    let steps = aims.map(|it| (it, it.asks_of(program, health))).filter(|it| it.1 != Due::Nothing);
    // A canary waits for a rollback, or it would be given the state that the bad code has spoilt.
    let (aim, due) = steps.min_by_key(|(aim, due)| {
        let is_stuck = aim.rollout.stopped.is_some() || matches!(due, Due::Impossible(_));
        (is_stuck, aim.rollout.is_canary())
    })?;
    let due = match due {
        _ if program.record.is_from_backup => Due::AfterRelease,
        Due::RewindFailure | Due::RewindUpgrade if program.has_lost_records() => Due::AfterRetry,
        due => due,
    };
    Some((aim, due))
}

/// No rollout acts on a program that has ended, has been left behind or has come from a backup. What is made of its
/// past has the limits and rules that they would have given it.
pub fn missed_limits<'a>(revisions: &'a Revisions, program: &'a Program) -> Option<Limits<'a>> {
    let is_passed_over =
        program.health().is_none_or(|it| it == Health::Exited) || program.record.is_from_backup;
    let gives_limits = |it: &Aim| match it.rollout.kind {
        RolloutKind::Canary { .. } => false,
        RolloutKind::Rollback { .. } => it.takes_limits_back(program, Health::Well) == Due::Limits,
        _ => it.rollout.stopped.is_none(),
    };
    let mut aims = Aim::all(revisions).filter(|it| is_passed_over && it.covers(program));
    aims.find(gives_limits).map(|it| it.limits_for(program))
}

impl<'a> Aim<'a> {
    pub fn new(revisions: &'a Revisions, rollout: &'a Rollout, target: &'a Revision) -> Self {
        Self { rollout, target, revisions, limits_from: (rollout, target) }
    }

    /// Those that are in force, newest first.
    pub fn all(revisions: &'a Revisions) -> impl Iterator<Item = Self> {
        let known = revisions.rollouts().filter_map(|it| Some((it, revisions.get(it.revision)?)));
        known.scan(None, move |later_limits, own @ (rollout, target)| {
            let limits_from = later_limits.unwrap_or(own);
            if rollout.kind == RolloutKind::KeepCode && rollout.stopped.is_none() {
                *later_limits = Some(limits_from);
            }
            Some(Self { limits_from, ..Self::new(revisions, rollout, target) })
        })
    }

    /// Whether a program with this spec has all that the rollout gives.
    pub fn is_met_by(self, spec: &Spec) -> bool {
        (self.rollout.kind == RolloutKind::KeepCode || self.target.app.has_code_of(spec))
            && self.limits_from.1.app.limits() == spec.limits()
    }

    /// Whether anything can be due of a program with this spec.
    pub fn concerns(self, spec: &Spec) -> bool {
        !self.is_met_by(spec)
            || matches!(self.rollout.kind, RolloutKind::Rollback { rewinds: true, .. })
    }

    /// If a rollback takes a program's code away, the last revision with that code, whose `[upgrade]` counts.
    pub fn left_by(self, spec: &Spec) -> Option<&'a Revision> {
        let withdrawn = self.revisions.iter().filter(|it| self.withdraws(it.number));
        let last = withdrawn.filter(|it| it.app.has_code_of(spec)).max_by_key(|it| it.number);
        last.filter(|_| self.standing_of(spec) == Some(Standing::Withdrawn))
    }

    /// Nothing, unless this is the rollout that acts on the program next.
    pub fn due_of(self, program: &Program) -> Due {
        let step = next_step(self.revisions, program);
        step.filter(|it| it.0.rollout.serial == self.rollout.serial).map_or(Due::Nothing, |it| it.1)
    }

    /// What the program is to become, with the rollout's code or with its own.
    pub fn spec_for(self, program: &Program, takes_code: bool) -> Result<Spec, Refusal> {
        let limits = self.limits_for(program);
        Ok(match takes_code {
            true => respecify(self.target, &program.spec)?.with_limits(limits),
            false => program.spec.with_limits(limits),
        })
    }

    /// What a rollback makes of a program that it rewinds to a moment at which that was `then`.
    pub fn spec_after_rewind(self, program: &Program, then: &Spec, hands_back: bool) -> Spec {
        let limits = self.limits_for(program);
        // That code only gives its state, and may be short of memory for it.
        if hands_back {
            let memory_bytes = then.memory_bytes.max(limits.memory_bytes);
            return Spec { memory_bytes, ..then.clone() };
        }
        // Code that is older than the target has those of its hand-over again, unless they are withdrawn.
        let has_later_limits = self.limits_from.0.serial != self.rollout.serial;
        let own = program.old_code_of(&then.uid).flatten().and_then(|it| it.limits_revision);
        let own = own.filter(|it| *it <= self.target.number).and_then(|it| self.revisions.get(it));
        let own = own.filter(|_| !has_later_limits && !self.target.app.has_code_of(then));
        then.with_limits(own.map_or(limits, |it| it.app.limits()))
    }

    /// What keeps the rollouts beneath this one from undoing its step.
    pub fn overrides(self, takes_code: bool) -> Overrides {
        let beneath = self.revisions.rollouts().find(|it| it.serial < self.rollout.serial);
        let serial = beneath.map_or(0, |it| it.serial);
        if takes_code { Overrides::all(serial) } else { Overrides::limits(serial) }
    }

    /// Whether this rollback has the program give its state to other code.
    pub fn takes_state_of(self, program: &Program) -> bool {
        matches!(self.rollout.kind, RolloutKind::Rollback { rewinds, .. }
            if self.takes_code_back(program, rewinds) == Some(Due::Upgrade))
    }

    fn covers(self, program: &Program) -> bool {
        program.id() < self.rollout.programs_before && !self.rollout.spares(program.id())
    }

    pub(super) fn withdraws(self, revision: u64) -> bool {
        self.rollout.is_rollback() && revision > self.target.number && self.rollout.knows(revision)
    }

    fn limits_for<'p>(self, program: &'p Program) -> Limits<'p>
    where
        'a: 'p,
    {
        let (rollout, revision) = self.limits_from;
        let (own, limits) = (program.overrides_of(rollout), revision.app.limits());
        if own.limits >= rollout.serial {
            program.spec.limits()
        } else if own.memory >= rollout.serial {
            Limits { memory_bytes: limits.memory_bytes.max(program.spec.memory_bytes), ..limits }
        } else {
            limits
        }
    }

    /// As if it were the only rollout.
    fn asks_of(self, program: &Program, health: Health) -> Due {
        let has_own_code = program.overrides_of(self.rollout).code >= self.rollout.serial;
        let lacks_limits = self.limits_for(program) != program.spec.limits();
        let lacks_code = self.rollout.kind != RolloutKind::KeepCode
            && !has_own_code
            && !self.target.app.has_code_of(&program.spec);
        match self.rollout.kind {
            RolloutKind::Rollback { rewinds: true, .. } if health == Health::Exited => {
                let may_revive = !has_own_code && !self.rollout.is_of_level_4();
                let due = self.takes_code_back(program, true).filter(|_| may_revive);
                due.filter(|it| *it == Due::RewindUpgrade).unwrap_or(Due::Nothing)
            }
            _ if health == Health::Exited => Due::Nothing,
            RolloutKind::Rollback { rewinds, .. } => match self.takes_code_back(program, rewinds) {
                Some(_) if has_own_code => {
                    Due::Impossible("it was changed by hand, or has refused this rollback")
                }
                Some(Due::Upgrade) if health == Health::Failed => Due::RewindFailure,
                Some(due) => due,
                None if lacks_limits => self.takes_limits_back(program, health),
                None => Due::Nothing,
            },
            _ if !lacks_code && !lacks_limits => Due::Nothing,
            RolloutKind::Canary { .. } if health == Health::Failed => Due::Nothing,
            _ if health == Health::Failed => Due::LimitsOfFailed,
            _ if lacks_code => Due::Upgrade,
            _ => Due::Limits,
        }
    }

    fn takes_code_back(self, program: &Program, rewinds: bool) -> Option<Due> {
        let Some(standing) = self.standing_of(&program.spec) else {
            return Some(Due::Impossible(
                "revisions both before and after this one have its code, and an earlier release has not noted \
                 which it runs; `driftwood upgrade` or `rewind --before upgrade` can take it back by name",
            ));
        };
        let left = self.left_by(&program.spec);
        if !rewinds {
            return left.map(|_| Due::Upgrade);
        }
        Some(match self.way_back(program, standing) {
            WayBack::Here => return None,
            WayBack::HandOver(_) => Due::RewindUpgrade,
            WayBack::Lost => Due::Impossible("what it was before its upgrade is not kept"),
            WayBack::Never if left.is_some_and(|it| it.app.manifest.upgrade.is_some()) => {
                Due::Upgrade
            }
            WayBack::Never => Due::Impossible(
                "it has never had the old code, so only `--keep-state` can take it there",
            ),
        })
    }

    /// A program that is older than the target keeps its limits, unless a withdrawn revision has given it those. One
    /// that has failed comes back only if that was under such limits.
    fn takes_limits_back(self, Program { spec, record, .. }: &Program, health: Health) -> Due {
        let (withdrawn, others): (Vec<&Revision>, _) =
            self.revisions.iter().partition(|it| self.withdraws(it.number));
        let are_withdrawn = !self.rollout.is_of_level_4()
            && !others.iter().any(|it| it.app.specifies(spec))
            && withdrawn.iter().any(|it| it.app.limits() == spec.limits());
        match health {
            _ if !are_withdrawn && !self.target.app.has_code_of(spec) => Due::Nothing,
            Health::Failed if are_withdrawn && record.has_failed_under_limits => Due::RewindFailure,
            Health::Failed => Due::LimitsOfFailed,
            _ => Due::Limits,
        }
    }
}

impl Program {
    fn overrides_of(&self, rollout: &Rollout) -> Overrides {
        let was_excused = self.record.excused_from == Some(rollout.id);
        self.record.overrides.and(Overrides::all(if was_excused { rollout.serial } else { 0 }))
    }
}
