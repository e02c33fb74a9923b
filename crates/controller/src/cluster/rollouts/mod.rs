//! The revision that an app's programs should run is a level, which the leader keeps bringing them to.
//!
//! ```text
//!   upgrade --app, deploy --canary,  ─▶ Rollout, saved ─▶ what is due of ─▶ Roll: which ─▶ one upgrade, or
//!   promote, rollback                   with the app      each program      go next        one rewind
//! ```
//!
//! This file has the commands that set it. Each program's change is still one commit of its own.

mod comparison;
mod driving;
mod due;
mod handing_back;
mod pace;
mod probation;
mod roll;
mod rolls;
mod views;
mod waiting;
mod way_back;

use std::collections::BTreeSet;

use driftwood_protocol::refuge::OldCode;
use driftwood_protocol::{ProgramId, Spec};
use rand::Rng;

use self::comparison::Comparison;
use self::due::{Aim, Due, missed_limits, next_step};
pub use self::rolls::Rolls;
use self::way_back::WayBack;
use super::Cluster;
use super::fleet::Program;
use super::goals::Goal;
use super::rewinding::Comeback;
use crate::records::{Baseline, Key, Overrides, Revision, Revisions, Rollout};
use crate::view::RefusalKind::{Conflict, Invalid};
use crate::view::{Promote, Refusal, Rollback, RolloutKind, Share, Stop, UpgradeApp};

/// A command that says which revision an app's programs should run.
#[derive(Clone, Debug)]
pub enum Steer {
    /// The latest.
    Upgrade(UpgradeApp),
    /// The canary's.
    Promote(Promote),
    /// The one before.
    Rollback(Rollback),
}

impl Cluster {
    /// `call` is the same for all tries of one command.
    pub(super) fn steer(
        &mut self,
        app: String,
        steer: Steer,
        call: Option<u64>,
    ) -> Result<Goal, Refusal> {
        let id = call.unwrap_or_else(|| self.leader.rng.random());
        let mut revisions = self.apps.revisions(&app)?.clone();
        if revisions.rollouts().any(|it| it.id == id) {
            return Ok(Goal::Deployed(app));
        }
        let current = revisions.current().number;
        check_expected(&app, &revisions, &steer)?;
        let to_all = Rollout::new(id, current, RolloutKind::Upgrade, self.fleet.next_id());
        let rollout = match steer {
            Steer::Upgrade(UpgradeApp { at_once: Some(0), .. }) => {
                return Err(Invalid.because("`at_once` must be at least 1"));
            }
            Steer::Upgrade(UpgradeApp { keep_code: true, .. }) if revisions.canary().is_some() => {
                return Err(Conflict
                    .because(format!("`{app}` has a canary, whose limits and rules are on trial"))
                    .help(format!("first run `driftwood promote {app}` or `rollback {app}`")));
            }
            Steer::Upgrade(UpgradeApp { at_once, keep_code, drop_files, .. }) => {
                self.check_canary(&app, &revisions)?;
                let kind = if keep_code { RolloutKind::KeepCode } else { RolloutKind::Upgrade };
                Rollout { kind, at_once, drop_files, ..to_all }
            }
            Steer::Promote(Promote { force, .. }) => match revisions.rollout() {
                Some(it) if it.is_canary() && force => to_all,
                Some(it) if it.is_canary() => {
                    self.check_canary(&app, &revisions).map(|()| to_all)?
                }
                Some(it) if (it.revision, it.kind) == (current, RolloutKind::Upgrade) => {
                    match it.stopped.filter(|_| force) {
                        Some(_) => to_all,
                        None => return Ok(Goal::Deployed(app)),
                    }
                }
                _ => {
                    return Err(Conflict.because(format!("`{app}` has no canary")).help(format!(
                        "`driftwood upgrade --app {app}` gives its programs revision {current}"
                    )));
                }
            },
            Steer::Rollback(how) => self.roll_back(&app, &mut revisions, &how, to_all)?,
        };
        let text = match rollout.kind {
            RolloutKind::Rollback { .. } => "is being rolled back to",
            RolloutKind::KeepCode => "is being given the limits and rules of",
            _ => "is being upgraded to",
        };
        self.record_event(app.clone(), format!("{text} revision {}", rollout.revision));
        revisions.set_rollout(rollout);
        self.set_revisions(&app, Some(revisions));
        Ok(Goal::Deployed(app))
    }

    /// Makes the current revision a canary, or changes the share of the one that it is. There is nothing to try it
    /// against if the app has no other, or if all its programs have been told to take it.
    pub(super) fn make_canary(
        &mut self,
        revisions: &mut Revisions,
        share: Share,
        baseline: Baseline,
    ) {
        let (number, kind) = (revisions.current().number, RolloutKind::Canary { share });
        let mut rollout =
            Rollout::new(self.leader.rng.random(), number, kind, self.fleet.next_id());
        rollout.baseline = Some(baseline);
        match revisions
            .rollouts()
            .find(|it| it.revision == number && it.kind != RolloutKind::KeepCode)
        {
            _ if revisions.before().is_none_or(|it| it.number == number) => return,
            Some(it) if it.kind == kind && it.stopped != Some(Stop::FailedInARow) => return,
            Some(it) if it.is_canary() => {
                rollout.failures = it.failures;
                rollout.stopped = it.stopped.filter(|it| *it == Stop::FailsMoreOften);
            }
            Some(_) => return,
            None => {}
        }
        let app = revisions.current().app.manifest.name.clone();
        self.record_event(app, format!("is trying revision {number} on {share} of its programs"));
        revisions.set_rollout(rollout);
    }

    /// The serial that an override needs, to hold against all of the program's rollouts so far.
    pub(super) fn last_rollout_of(&self, program: &Program) -> u64 {
        let revisions = self.apps.revisions(&program.spec.app).ok();
        revisions.and_then(Revisions::rollout).map_or(0, |it| it.serial)
    }

    pub(super) fn add_overrides(&mut self, id: ProgramId, more: Overrides) {
        let Some(old) = self.fleet.program(id).map(|it| it.record.overrides) else { return };
        if old.and(more) != old {
            self.fleet.change(id, |it| it.record.overrides = old.and(more));
            self.unsaved.urgently(Key::Program(id));
            self.sort_in_roll(id);
        }
    }

    /// What a fork or an operator's rewind makes of a program that was `then`.
    pub(super) fn with_missed_limits(&self, program: &Program, then: &Spec) -> Spec {
        let revisions = self.apps.revisions(&then.app).ok();
        then.with_limits(
            revisions.and_then(|it| missed_limits(it, program)).unwrap_or(then.limits()),
        )
    }

    /// The `uid` of the code to whose hand-over a rollback rewinds the program.
    pub(super) fn rollbacks_hand_over(&self, program: &Program) -> Option<String> {
        let (aim, _) = self.rollback_of(program)?;
        let way_back = aim.way_back(program, aim.standing_of(&program.spec)?);
        let WayBack::HandOver(uid) = way_back else { return None };
        Some(uid.clone())
    }

    /// What a rollback makes of a program that it rewinds to a moment at which that was `then`.
    pub(super) fn rolled_back(&self, program: &Program, then: &Spec) -> Option<Comeback> {
        let (aim, due) = self.rollback_of(program)?;
        // A spec of level 4 lacks that, and its hand-over will not stay.
        let source = program.old_code_of(&then.uid).flatten().map(OldCode::source);
        let then = &Spec { code_revision: then.code_revision.or(source), ..then.clone() };
        let hands_back = aim.left_by(then).is_some() && aim.takes_state_of(program);
        let mut overrides = aim.overrides(due == Due::RewindUpgrade);
        // Older code keeps the limits of its hand-over, even if a withdrawn revision repeats those.
        if due == Due::RewindUpgrade && !aim.target.app.has_code_of(then) {
            overrides.limits = aim.rollout.serial;
        }
        let spec = aim.spec_after_rewind(program, then, hands_back);
        Some(Comeback { spec, overrides, hands_back })
    }

    fn rollback_of(&self, program: &Program) -> Option<(Aim<'_>, Due)> {
        let step = next_step(self.apps.revisions(&program.spec.app).ok()?, program);
        step.filter(|(aim, _)| aim.rollout.is_rollback())
    }

    fn check_canary(&self, app: &str, revisions: &Revisions) -> Result<(), Refusal> {
        let Some(aim) = Aim::all(revisions).find(|it| it.rollout.is_canary()) else {
            return Ok(());
        };
        let comparison = Comparison::of(aim, app, &self.fleet);
        let why = match aim.rollout.stopped {
            _ if comparison.is_worse() => {
                format!("has failed more often than the rest: {}", comparison.describe())
            }
            None | Some(Stop::FailsMoreOften) => return Ok(()),
            Some(stop) => format!("has stopped {stop}"),
        };
        Err(Conflict.because(format!("the canary of `{app}` {why}")).help(format!(
            "`driftwood rollback {app}` ends it, and `driftwood promote {app} --force` overrules this"
        )))
    }

    /// Makes an earlier revision current. A repeat goes no further back.
    fn roll_back(
        &mut self,
        app: &str,
        revisions: &mut Revisions,
        &Rollback { rewind, keep_state, to, .. }: &Rollback,
        to_all: Rollout,
    ) -> Result<Rollout, Refusal> {
        if rewind && keep_state {
            return Err(Invalid.because("a rollback cannot both rewind and keep the state"));
        }
        let target = revisions.way_back(to).cloned().ok_or_else(|| {
            let number = to.map(|it| format!(" {it}")).unwrap_or_default();
            Conflict
                .because(format!("`{app}` has no earlier revision{number} to go back to"))
                .help(format!("see `driftwood history {app}`"))
        })?;
        let is_repeated = |it: &&Rollout| [it.revision, target.number] == [to_all.revision; 2];
        let last = revisions.rollouts().find(|it| it.is_rollback());
        let (from, was_chosen) = match last.filter(is_repeated).map(|it| it.kind) {
            Some(RolloutKind::Rollback { from, rewinds }) => (from, !rewinds),
            _ => (to_all.revision, false),
        };
        let kind = RolloutKind::Rollback { from, rewinds: rewind };
        let rollout = Rollout { revision: target.number, kind, ..to_all };
        let aim = Aim::new(revisions, &rollout, &target);
        let specs = self.fleet.cohorts(app).filter(|it| !it.has_only_exited()).map(|it| &*it.spec);
        let left = Vec::from_iter(specs.filter_map(|it| Some((it, aim.left_by(it)?))));
        // A rewind takes each program to the code that it has left itself.
        if to.is_none() && !rewind && !was_chosen {
            let origins = left.iter().flat_map(|it| revisions.origins_besides(&target, it.0));
            check_one_way_back(app, &target, &origins.collect())?;
        }
        let with_handlers = left.iter().map(|it| it.1).find(|it| it.app.manifest.upgrade.is_none());
        if let Some(left) = with_handlers.filter(|_| !rewind && !keep_state) {
            let (new, old) = (left.number, target.number);
            return Err(Conflict
                .because(format!(
                    "revision {new} of `{app}` has no `[upgrade]`, and the handlers of revision {old} may misread its state"
                ))
                .help(
                    "use `--keep-state` if they can read it, or `--rewind` to take each program back to the moment of its upgrade",
                ));
        }
        self.bind_secrets(&target.app.manifest)?;
        revisions.go_back(target.number);
        Ok(rollout)
    }
}

/// A page may have shown a revision for minutes before its user agrees to it.
fn check_expected(app: &str, revisions: &Revisions, steer: &Steer) -> Result<(), Refusal> {
    let (expected, due) = match *steer {
        Steer::Upgrade(UpgradeApp { revision, .. }) | Steer::Promote(Promote { revision, .. }) => {
            (revision, Some(revisions.current()))
        }
        Steer::Rollback(Rollback { revision, to, .. }) => (revision, revisions.way_back(to)),
    };
    match expected.zip(due.map(|it| it.number)) {
        Some((expected, due)) if expected != due => Err(Conflict
            .because(format!("`{app}` has changed meanwhile: this would give its programs revision {due}, and not {expected}"))
            .help("look at its revisions again")),
        _ => Ok(()),
    }
}

/// Only the operator can say that a program's state may go to code which it has never run.
fn check_one_way_back(
    app: &str,
    target: &Revision,
    other_origins: &BTreeSet<Option<u64>>,
) -> Result<(), Refusal> {
    if other_origins.is_empty() {
        return Ok(());
    }
    let name =
        |it: &Option<u64>| it.map_or("code that is not kept".into(), |it| format!("revision {it}"));
    let (origins, before) = (Vec::from_iter(other_origins.iter().map(name)), target.number);
    Err(Conflict
        .because(format!(
            "the way back of `{app}` is ambiguous: the revision before is {before}, but programs have been upgraded \
             from {}, and have never run it",
            origins.join(" and ")
        ))
        .help(format!(
            "name the revision for all with `--to`, from `driftwood history {app}`; \
             or `--rewind` takes each program back to the moment of its own upgrade"
        )))
}
