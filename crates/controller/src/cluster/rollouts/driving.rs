//! Tells each [`Roll`] what has become of its programs, and carries out its tries.

use std::time::Duration;

use driftwood_protocol::control::{Order, Outcome, millis};
use driftwood_protocol::rewind::{Before, Turns};
use driftwood_protocol::stream::Summary;
use driftwood_protocol::{ProgramId, Spec};

use super::comparison::Comparison;
use super::due::{Aim, Due};
use super::pace::Pace;
use super::roll::{LOOKS_PER_TICK, Roll, Try};
use crate::cluster::Cluster;
use crate::cluster::fleet::{Health, Program};
use crate::cluster::rewinding::Rewinder;
use crate::cluster::upgrades::Wanted;
use crate::records::{Key, Rollout};
use crate::view::RefusalKind::{Conflict, NoHandler, NotFound, Pending, Unavailable};
use crate::view::{Hitch, Refusal, Rewind, RolloutKind, Stop};

/// A program that cannot be asked for so long, as while it waits for an executor, makes way for the next.
const UNAVAILABLE_MAX: Duration = Duration::from_secs(20);
/// The code that a rollback takes away may fail again before it has handed over.
const REWINDS_MAX: u32 = 3;

/// Questions about a program on probation have a number that no command's has.
fn look_number(id: ProgramId) -> u64 {
    !id.0
}

/// What the rest of the leader tells it.
impl Cluster {
    pub(in crate::cluster) fn tick_rollouts(&mut self) {
        let is_ready = self.settings.restoring().is_none() && self.knows_node_states();
        if !is_ready || self.metadata_outage().is_some() {
            return;
        }
        let aims = self.apps.all_revisions().filter_map(|(app, it)| Some((app, Aim::of(it)?)));
        let mut unfinished = Vec::new();
        for (app, aim) in aims {
            if !self.rolls.contains_key(app) && !self.unsaved.contains(&Key::App(app.clone())) {
                self.rolls.insert(app.clone(), Roll::new(app, aim, &self.fleet));
            }
            unfinished
                .extend(self.rolls.get(app).filter(|it| !it.is_finished()).map(|_| app.clone()));
        }
        unfinished.iter().for_each(|app| self.advance_roll(app));
    }

    /// The app's revisions have been replaced, and its rollout may have been too.
    pub(in crate::cluster) fn review_roll(&mut self, app: &str) {
        let id = self.aim(app).map(|it| it.rollout.id);
        if self.rolls.get(app).is_some_and(|it| Some(it.id) != id) {
            self.call_off_tries(app);
            self.rolls.remove(app);
        }
    }

    /// The program has woken, or something else may be due of it now.
    pub(in crate::cluster) fn sort_in_roll(&mut self, id: ProgramId) {
        if let Some(program) = self.fleet.program(id)
            && let Some(roll) = self.rolls.get_mut(&program.spec.app)
            && let Some(aim) = self.apps.revisions(&program.spec.app).ok().and_then(Aim::of)
        {
            roll.sort(program, aim, self.now);
        }
    }

    pub(in crate::cluster) fn handle_turn_ended(&mut self, id: ProgramId) {
        // The report may come in the same tick as the refusal, which the roll must see first.
        if let Some(app) = self.fleet.program(id).map(|it| it.spec.app.clone()) {
            self.advance_try(&app, id);
        }
        let now = self.now;
        self.roll_of(id).into_iter().for_each(|roll| roll.waiting.handle_turn_ended(id, now));
    }

    pub(in crate::cluster) fn handle_look(&mut self, number: u64, streams: &[Summary]) {
        let id = ProgramId(!number);
        let calls = streams.iter().filter(|it| !it.is_held).filter_map(|it| it.key.clone());
        self.roll_of(id)
            .into_iter()
            .for_each(|it| it.probations.handle_look(id, calls.clone().collect()));
    }

    /// The program has just ended, in whatever way.
    pub(in crate::cluster) fn handle_end_in_roll(&mut self, id: ProgramId) {
        let Some(program) = self.fleet.program(id) else { return };
        let app = program.spec.app.clone();
        let Some(aim) = self.apps.revisions(&app).ok().and_then(Aim::of) else { return };
        let (is_new, has_failed) =
            (aim.is_met_by(&program.spec), program.health() == Some(Health::Failed));
        let (roll, error) = (self.rolls.get_mut(&app), why_ended(program));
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
        }
        self.sort_in_roll(id);
        if has_failed && is_counted {
            self.change_rollout(&app, |Rollout { failures, .. }| {
                *(if is_new { &mut failures.new } else { &mut failures.rest }) += 1;
            });
        }
        self.judge_rollout(&app, has_failed && is_counted);
    }

    /// The same commit has the rewind.
    pub(in crate::cluster) fn count_rewind(&mut self, spec: &Spec, turns: Option<Turns>) {
        self.change_rollout(&spec.app, |it| {
            it.rewound += 1;
            it.turns_left_behind += turns.map_or(0, Turns::count);
        });
        let tried = self.roll_of(spec.id).and_then(|it| it.tries.get_mut(&spec.id));
        tried.into_iter().for_each(|it| it.rewinds += 1);
    }

    fn roll_of(&mut self, id: ProgramId) -> Option<&mut Roll> {
        self.rolls.get_mut(&self.fleet.program(id)?.spec.app)
    }
}

/// Its own steps.
impl Cluster {
    fn advance_roll(&mut self, app: &str) {
        let tries = self.rolls.get(app).into_iter().flat_map(|it| it.tries.keys().copied());
        Vec::from_iter(tries).into_iter().for_each(|id| self.advance_try(app, id));
        let Self { now, ref apps, ref fleet, ref mut rolls, .. } = *self;
        let aim = apps.revisions(app).ok().and_then(Aim::of);
        let Some((aim, roll)) = aim.zip(rolls.get_mut(app)) else { return };
        for _ in 0..LOOKS_PER_TICK {
            let Some(id) = roll.poll_unsorted() else { break };
            fleet.program(id).into_iter().for_each(|it| roll.sort(it, aim, now));
        }
        let looks = roll.probations.poll_looks(now);
        if aim.rollout.stopped.is_none() {
            for id in roll.begin_tries(Pace::new(fleet, aim.rollout), fleet, now) {
                self.advance_try(app, id);
            }
        }
        for program in looks {
            let live = self.fleet.programs().get(&program).filter(|it| it.is_live());
            if let Some(owner) = live.and_then(|it| it.record.owner()) {
                self.order(owner, Order::ListStreams { request: look_number(program), program });
            }
        }
        self.judge_rollout(app, false);
    }

    fn advance_try(&mut self, app: &str, id: ProgramId) {
        let Some(&tried) = self.rolls.get(app).and_then(|it| it.tries.get(&id)) else { return };
        let due = self.aim(app).zip(self.fleet.program(id)).map(|(aim, it)| aim.due_of(it));
        let due = due.unwrap_or(Due::Nothing);
        let outcome = self.take_step(app, id, due, tried);
        let is_rewind = matches!(due, Due::RewindFailure | Due::RewindUpgrade);
        let is_overdue = self.now >= tried.since + UNAVAILABLE_MAX && !is_rewind;
        let Self { now, ref fleet, ref mut rolls, .. } = *self;
        let Some(roll) = rolls.get_mut(app) else { return };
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
                if tried.rewinds > 0 && program.record.hold.is_held() {
                    roll.note(id, Hitch::Held, String::new());
                }
                return;
            }
            Ok(()) => return,
            Err(refusal) => refusal,
        };
        match refusal.kind {
            Pending | Unavailable if !is_overdue || program.has_rollouts_order() => {}
            Pending | Unavailable => roll.handle_busy(program, refusal.error, now),
            NotFound => _ = roll.end_risk(id),
            NoHandler => roll.note(id, Hitch::NoHandler, refusal.error),
            _ => match program.why_busy().filter(|_| due == Due::Upgrade) {
                Some(why) => roll.handle_busy(program, why.to_owned(), now),
                None => {
                    roll.note(id, Hitch::Failed, refusal.error);
                    roll.probations.handle_refusal();
                    // A later leader must not take hours of turns from it unasked.
                    if due == Due::RewindUpgrade {
                        self.excuse_from_rollout(id);
                    }
                }
            },
        }
    }

    /// It says `Pending` until what is `due` has been done.
    fn take_step(&mut self, app: &str, id: ProgramId, due: Due, tried: Try) -> Result<(), Refusal> {
        let program = self.surviving(id)?;
        let aim = self.aim(app).ok_or_else(|| NotFound.because("the app has no rollout"))?;
        let cannot =
            |why| Conflict.because(format!("cannot roll `{}` back: {why}", program.spec.name));
        let before = match due {
            Due::Nothing => {
                let is_saved = !program.is_spec_dirty && program.saving.is_none();
                let is_there = program.is_settled() || program.record.outcome.is_some();
                return (is_saved && is_there).then_some(()).ok_or_else(|| Pending.because(""));
            }
            Due::Impossible(why) => return Err(cannot(why)),
            Due::RewindFailure if tried.rewinds >= REWINDS_MAX => {
                return Err(cannot("it fails again before it can give its state; try `--rewind`"));
            }
            Due::RewindFailure => None,
            Due::RewindUpgrade => Some(Before::Upgrade),
            Due::Upgrade | Due::Limits | Due::LimitsOfFailed => {
                let plan = match aim.left_by(&program.spec) {
                    Some(left) => left.app.manifest.upgrade.clone().map(|it| it.reversed()),
                    None => aim.target.app.manifest.upgrade.clone(),
                };
                let wanted = Wanted {
                    spec: program.spec_for(&aim.target.app, due != Due::Upgrade)?,
                    plan,
                    wait_ms: millis(tried.wait),
                    drop_files: aim.rollout.drop_files,
                    is_rollouts: true,
                };
                return self.advance_to(id, wanted, tried.since);
            }
        };
        // Each rewind gives the program a new uid.
        let request = Some(format!("rollback-{:x}-{}", aim.rollout.id, program.spec.uid));
        let rewinder = Rewinder::Rollback { to: aim.target.number };
        self.advance_rewind(id, &Rewind { before, paused: false, request }, rewinder)
    }

    /// Stops the rollout if the new code fails. A canary goes on if the old code turns out to fail as often.
    fn judge_rollout(&mut self, app: &str, has_new_count: bool) {
        let Some(aim) = self.aim(app).filter(|it| !it.rollout.is_rollback()) else { return };
        let (was, is_canary) = (aim.rollout.stopped, aim.rollout.is_canary());
        let is_open = was.is_none() || is_canary && was == Some(Stop::FailsMoreOften);
        let by_count = match has_new_count {
            true => Comparison::of(aim, app, &self.fleet).calls_for_stop(is_canary),
            false => was.is_some(),
        };
        let stop = self.rolls.get(app).and_then(Roll::why_stop);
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
        self.record_event(app.to_owned(), text);
        self.change_rollout(app, |it| it.stopped = stop);
        self.call_off_tries(app);
    }

    fn call_off_tries(&mut self, app: &str) {
        for id in self.rolls.get_mut(app).map(Roll::call_off_tries).unwrap_or_default() {
            self.withdraw_rollouts_order(id);
            self.rewinds.end_if(id, |request| request.starts_with("rollback-"));
        }
    }

    fn change_rollout(&mut self, app: &str, change: impl FnOnce(&mut Rollout)) {
        if let Some(rollout) = self.apps.rollout_mut(app) {
            change(rollout);
            self.unsaved.urgently(Key::App(app.to_owned()));
        }
    }
}

fn why_ended(program: &Program) -> Option<String> {
    let name = &program.spec.name;
    Some(match program.record.outcome.as_ref()? {
        Outcome::Failed(why) => format!("`{name}` has failed: {why}"),
        Outcome::Diverged(why) => format!("`{name}` has diverged: {why}"),
        Outcome::Exited(_) => format!(
            "`{name}` has exited just after its upgrade; `driftwood fork` can rescue it for a day"
        ),
        Outcome::Stopped => return None,
    })
}
