//! Tells each [`Roll`] what has become of its programs, and carries out its tries.

use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::control::{Order, Outcome, millis};
use driftwood_protocol::rewind::{Before, Turns};
use driftwood_protocol::stream::Summary;

use super::comparison::Comparison;
use super::due::{Aim, Due};
use super::pace::Pace;
use super::roll::{LOOKS_PER_TICK, Roll, Try};
use super::rolls::RollId;
use crate::cluster::Cluster;
use crate::cluster::apps::Apps;
use crate::cluster::fleet::{Health, Program};
use crate::cluster::rewinding::Rewinder;
use crate::cluster::upgrades::Wanted;
use crate::records::{Key, Overrides, Rollout};
use crate::view::RefusalKind::{Conflict, NoHandler, NotFound, Pending, Unavailable};
use crate::view::{Hitch, Refusal, Rewind, RolloutKind, Stop};

/// A program that cannot be asked for so long, as while it waits for an executor, makes way for the next.
const UNAVAILABLE_MAX: Duration = Duration::from_secs(20);
/// A program that takes no input will have no better moment, so it is asked only once, for this long.
const HANDING_BACK_WAIT: Duration = Duration::from_secs(10);

/// Questions about a program on probation have a number that no command's has.
fn look_number(id: ProgramId) -> u64 {
    !id.0
}

fn aim_of<'a>(apps: &'a Apps, RollId { app, serial }: RollId) -> Option<Aim<'a>> {
    Aim::all(apps.revisions(app).ok()?).find(|it| it.rollout.serial == serial)
}

/// What the rest of the leader tells it.
impl Cluster {
    pub(in crate::cluster) fn tick_rollouts(&mut self) {
        let is_ready = self.settings.restoring().is_none() && self.knows_node_states();
        if !is_ready || self.metadata_outage().is_some() {
            return;
        }
        let (mut unfinished, mut apps) = (Vec::new(), Vec::new());
        for (app, revisions) in self.apps.all_revisions() {
            for aim in Aim::all(revisions) {
                let of = RollId { app, serial: aim.rollout.serial };
                if self.rolls.get(of).is_none() && !self.unsaved.contains(&Key::App(app.clone())) {
                    self.rolls.insert(of, Roll::new(app, aim, &self.fleet));
                }
                let roll = self.rolls.get(of).filter(|it| !it.is_finished());
                unfinished.extend(roll.map(|_| (app.clone(), of.serial)));
            }
            let mut cohorts = self.fleet.cohorts(app);
            let is_handing_back = cohorts.any(|it| !it.those(Health::HandingBack).is_empty());
            apps.extend(is_handing_back.then(|| app.clone()));
        }
        unfinished.iter().for_each(|&(ref app, serial)| self.advance_roll(RollId { app, serial }));
        apps.iter().for_each(|app| self.call_off_hand_backs(app));
    }

    /// The app's revisions have been replaced, and its rollouts may have been too.
    pub(in crate::cluster) fn review_rolls(&mut self, app: &str) {
        if self.rolls.serials(app) != self.serials_in_force(app) {
            self.restart_rolls(app, u64::MAX);
        }
    }

    /// The program has woken, or something else may be due of it now.
    pub(in crate::cluster) fn sort_in_roll(&mut self, id: ProgramId) {
        let Some(program) = self.fleet.program(id) else { return };
        let app = &program.spec.app;
        for aim in self.apps.revisions(app).into_iter().flat_map(Aim::all) {
            let roll = self.rolls.get_mut(RollId { app, serial: aim.rollout.serial });
            roll.into_iter().for_each(|it| it.sort(program, aim, self.now));
        }
    }

    pub(in crate::cluster) fn handle_turn_ended(&mut self, id: ProgramId) {
        let Some(app) = &self.fleet.program(id).map(|it| it.spec.app.clone()) else { return };
        // The report may come in the same tick as the refusal, which the roll must see first.
        for serial in self.rolls.serials(app) {
            self.advance_try(RollId { app, serial }, id);
        }
        self.rolls.of_app(app).for_each(|roll| roll.waiting.handle_turn_ended(id, self.now));
    }

    pub(in crate::cluster) fn handle_look(&mut self, number: u64, streams: &[Summary]) {
        let Some(program) = self.fleet.program(ProgramId(!number)) else { return };
        let calls = streams.iter().filter(|it| !it.is_held).filter_map(|it| it.key.clone());
        for roll in self.rolls.of_app(&program.spec.app) {
            roll.probations.handle_look(program.id(), calls.clone().collect());
        }
    }

    /// The program has just ended, in whatever way.
    pub(in crate::cluster) fn handle_end_in_roll(&mut self, id: ProgramId) {
        let Some(app) = &self.fleet.program(id).map(|it| it.spec.app.clone()) else { return };
        for serial in self.serials_in_force(app) {
            self.count_end(RollId { app, serial }, id);
        }
        self.sort_in_roll(id);
    }

    /// The same commit has the rewind.
    pub(in crate::cluster) fn count_rewind(&mut self, id: ProgramId, turns: Option<Turns>) {
        let Some(app) = &self.fleet.program(id).map(|it| it.spec.app.clone()) else { return };
        for serial in self.rolls.serials(app) {
            let of = RollId { app, serial };
            if let Some(tried) = self.rolls.get_mut(of).and_then(|it| it.tries.get_mut(&id)) {
                tried.has_rewound = true;
                self.change_rollout(of, |it| {
                    it.rewound += 1;
                    it.turns_left_behind += turns.map_or(0, Turns::count);
                });
            }
        }
    }
}

/// Its own steps.
impl Cluster {
    /// Newest first.
    fn serials_in_force(&self, app: &str) -> Vec<u64> {
        self.apps
            .revisions(app)
            .into_iter()
            .flat_map(Aim::all)
            .map(|it| it.rollout.serial)
            .collect()
    }

    fn count_end(&mut self, of: RollId, id: ProgramId) {
        let Some((aim, program)) = aim_of(&self.apps, of).zip(self.fleet.program(id)) else {
            return;
        };
        let (is_new, has_failed) =
            (aim.is_met_by(&program.spec), program.health() == Some(Health::Failed));
        let (roll, error) = (self.rolls.get_mut(of), why_ended(program));
        let is_counted =
            aim.rollout.is_canary() || roll.as_ref().is_none_or(|it| !it.is_finished());
        if let Some(roll) = roll {
            if aim.rollout.is_rollback() && !is_new {
                roll.waiting.forget(id);
            } else {
                // If the old code fails as it is asked for its state, it would do so in every program.
                let was_at_risk = roll.end_risk(id) && (is_new || has_failed);
                if let Some(error) =
                    error.filter(|_| was_at_risk || is_new && has_failed && is_counted)
                {
                    roll.note(id, Hitch::Failed, error);
                    was_at_risk.then(|| roll.probations.handle_loss());
                }
            }
            roll.sort(program, aim, self.now);
        }
        if has_failed && is_counted {
            self.change_rollout(of, |Rollout { failures, .. }| {
                *(if is_new { &mut failures.new } else { &mut failures.rest }) += 1;
            });
        }
        self.judge_rollout(of, has_failed && is_counted);
    }

    fn advance_roll(&mut self, of: RollId) {
        let tries = self.rolls.get(of).into_iter().flat_map(|it| it.tries.keys().copied());
        Vec::from_iter(tries).into_iter().for_each(|id| self.advance_try(of, id));
        let Self { now, ref apps, ref fleet, ref mut rolls, .. } = *self;
        let Some((aim, roll)) = aim_of(apps, of).zip(rolls.get_mut(of)) else { return };
        for _ in 0..LOOKS_PER_TICK {
            let Some(id) = roll.poll_unsorted() else { break };
            fleet.program(id).into_iter().for_each(|it| roll.sort(it, aim, now));
        }
        let looks = roll.probations.poll_looks(now);
        if aim.rollout.stopped.is_none() {
            for id in roll.begin_tries(Pace::new(fleet, aim.rollout), fleet, now) {
                self.advance_try(of, id);
            }
        }
        for program in looks {
            let live = self.fleet.programs().get(&program).filter(|it| it.is_live());
            if let Some(owner) = live.and_then(|it| it.record.owner()) {
                self.order(owner, Order::ListStreams { request: look_number(program), program });
            }
        }
        self.judge_rollout(of, false);
    }

    fn advance_try(&mut self, of: RollId, id: ProgramId) {
        let Some(&tried) = self.rolls.get(of).and_then(|it| it.tries.get(&id)) else { return };
        let due = aim_of(&self.apps, of).zip(self.fleet.program(id));
        let due = due.map_or(Due::Nothing, |(aim, it)| aim.due_of(it));
        let outcome = self.take_step(of, id, due, tried);
        let is_rewind = matches!(due, Due::RewindFailure | Due::RewindUpgrade);
        let is_overdue = self.now >= tried.since + UNAVAILABLE_MAX && !is_rewind;
        let Self { now, ref fleet, ref mut rolls, .. } = *self;
        let Some(roll) = rolls.get_mut(of) else { return };
        let Some(program) = fleet.program(id) else {
            roll.end_risk(id);
            return;
        };
        let refusal = match outcome {
            Ok(()) if due == Due::LimitsOfFailed => {
                return roll.note(id, Hitch::HadFailed, String::new());
            }
            // The next tick sees what else is due.
            Ok(()) if due != Due::Nothing => return,
            Err(_) if due == Due::Nothing && !is_overdue => return,
            _ if due == Due::Nothing => {
                let has_run_anew = program.record.epoch != tried.epoch && program.is_live();
                roll.handle_done(id, has_run_anew, now);
                if tried.has_rewound && program.record.hold.is_held() {
                    roll.note(id, Hitch::Held, String::new());
                } else if program.record.epoch == tried.epoch
                    && program.health() == Some(Health::Failed)
                {
                    roll.note(id, Hitch::HadFailed, String::new());
                }
                // Another of its app's rollouts may have waited for this one.
                return self.sort_in_roll(id);
            }
            Ok(()) => return,
            Err(refusal) => refusal,
        };
        let why_busy = program.why_busy().filter(|_| due == Due::Upgrade);
        match (refusal.kind, why_busy) {
            (Pending | Unavailable, _) if !is_overdue || program.has_rollouts_order() => return,
            (Pending | Unavailable, _) => return roll.handle_busy(program, refusal.error, now),
            (NotFound, _) => _ = roll.end_risk(id),
            (NoHandler, _) => roll.note(id, Hitch::NoHandler, refusal.error),
            (_, Some(why)) => return roll.handle_busy(program, why.to_owned(), now),
            (_, None) => {
                roll.note(id, Hitch::Failed, refusal.error);
                roll.probations.handle_refusal();
            }
        }
        // A later leader must not take hours of turns from it unasked, nor rewind it once more for nothing.
        if due == Due::RewindUpgrade || program.record.hold.is_handing_back() {
            self.add_overrides(id, Overrides { code: of.serial, ..Overrides::default() });
        }
    }

    /// It says `Pending` until what is `due` has been done.
    fn take_step(
        &mut self,
        of: RollId,
        id: ProgramId,
        due: Due,
        tried: Try,
    ) -> Result<(), Refusal> {
        let program = self.surviving(id)?;
        let aim = aim_of(&self.apps, of).ok_or_else(|| NotFound.because("its rollout is over"))?;
        let cannot =
            |why| Conflict.because(format!("cannot roll `{}` back: {why}", program.spec.name));
        let before = match due {
            Due::Nothing => {
                let is_saved = !program.is_spec_dirty && program.saving.is_none();
                let is_there = program.is_settled() || program.record.outcome.is_some();
                return (is_saved && is_there).then_some(()).ok_or_else(|| Pending.because(""));
            }
            Due::AfterRelease => return Err(cannot("it has come from a backup")),
            Due::AfterRetry => return Err(program.refusal_until_retry()),
            Due::Impossible(why) => return Err(cannot(why)),
            Due::RewindFailure if tried.has_rewound => {
                return Err(cannot("it fails as it gives its state"));
            }
            Due::RewindFailure => None,
            Due::RewindUpgrade => Some(Before::Upgrade),
            Due::Upgrade | Due::Limits | Due::LimitsOfFailed => {
                let plan = match aim.left_by(&program.spec) {
                    Some(left) => left.app.manifest.upgrade.clone().map(|it| it.reversed()),
                    None => aim.target.app.manifest.upgrade.clone(),
                };
                let is_handing_back = program.record.hold.is_handing_back();
                let wanted = Wanted {
                    spec: aim.spec_for(program, due == Due::Upgrade)?,
                    plan,
                    wait_ms: millis(if is_handing_back { HANDING_BACK_WAIT } else { tried.wait }),
                    drop_files: aim.rollout.drop_files,
                    overrides: aim.overrides(due == Due::Upgrade),
                    is_rollouts: true,
                };
                return self.advance_to(id, wanted, tried.since);
            }
        };
        // Each rewind gives the program a new uid.
        let request = Some(format!("rollback-{:x}-{}", aim.rollout.id, program.spec.uid));
        self.advance_rewind(id, &Rewind { before, paused: false, request }, Rewinder::Rollback)
    }

    /// Stops the rollout if the new code fails. A canary goes on if the old code turns out to fail as often.
    fn judge_rollout(&mut self, of: RollId, has_new_count: bool) {
        let Some(aim) = aim_of(&self.apps, of).filter(|it| !it.rollout.is_rollback()) else {
            return;
        };
        let (was, is_canary) = (aim.rollout.stopped, aim.rollout.is_canary());
        let is_open = was.is_none() || is_canary && was == Some(Stop::FailsMoreOften);
        let by_count = match has_new_count {
            true => Comparison::of(aim, of.app, &self.fleet).calls_for_stop(is_canary),
            false => was.is_some(),
        };
        let stop = self.rolls.get(of).and_then(Roll::why_stop);
        let stop = stop.or(by_count.then_some(Stop::FailsMoreOften));
        if !is_open || stop == was {
            return;
        }
        let what = match aim.rollout.kind {
            RolloutKind::Canary { .. } => "its canary of",
            _ => "its upgrade to",
        };
        let text = match stop {
            Some(why) => format!("has stopped {what} revision {} {why}", aim.rollout.revision),
            None => "goes on with its canary, since the old code fails as often".to_owned(),
        };
        self.record_event(of.app.to_owned(), text);
        self.change_rollout(of, |it| it.stopped = stop);
        self.call_off_tries(of);
        self.restart_rolls(of.app, if stop.is_some() { of.serial } else { u64::MAX });
    }

    /// Those `beneath` this serial are made again, as by a new leader, since other programs may be theirs now.
    fn restart_rolls(&mut self, app: &str, beneath: u64) {
        for serial in self.rolls.serials(app).into_iter().filter(|it| *it < beneath) {
            self.call_off_tries(RollId { app, serial });
            self.rolls.remove(RollId { app, serial });
        }
    }

    fn call_off_tries(&mut self, of: RollId) {
        for id in self.rolls.get_mut(of).map(Roll::call_off_tries).unwrap_or_default() {
            self.withdraw_rollouts_order(id);
            self.rewinds.end_if(id, |request| request.starts_with("rollback-"));
        }
    }

    fn change_rollout(&mut self, of: RollId, change: impl FnOnce(&mut Rollout)) {
        if let Some(rollout) = self.apps.rollout_mut(of.app, of.serial) {
            change(rollout);
            self.unsaved.urgently(Key::App(of.app.to_owned()));
        }
    }
}

fn why_ended(program: &Program) -> Option<String> {
    let name = &program.spec.name;
    Some(match program.record.outcome.as_ref()? {
        Outcome::Failed(why) => format!("`{name}` has failed: {why}"),
        Outcome::Diverged(why) => format!("`{name}` has diverged: {why}"),
        Outcome::Exited(_) => format!(
            "`{name}` has exited just after its upgrade; `driftwood rewind` can bring it back for a day"
        ),
        Outcome::Stopped => return None,
    })
}
