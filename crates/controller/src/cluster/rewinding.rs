//! Carries out the steps of [rewinds](super::rewinds).

use std::sync::Arc;

use driftwood_protocol::fork::{Parent, Rescue};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::rewind::{Found, Period};
use driftwood_protocol::{History, Lineage, ProgramId, Spec};

use super::Cluster;
use super::commands::check_request;
use super::fleet::Program;
use super::goals::{Goal, require};
use super::reviews::{check_depth, rescue_at};
use super::rewinds::Step;
use crate::records::{LastRewind, Overrides};
use crate::view::RefusalKind::{Conflict, Pending};
use crate::view::{Ending, Refusal, Rewind, Rewound};

/// Who has asked for a rewind.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Rewinder {
    Operator,
    Rollback,
}

/// How a program comes back from a rewind.
pub struct Comeback {
    pub spec: Spec,
    pub overrides: Overrides,
    /// Whether it runs only to give its state to other code.
    pub hands_back: bool,
}

impl Cluster {
    pub(super) fn rewind(&mut self, name: &str, mut how: Rewind) -> Result<Goal, Refusal> {
        check_request(how.request.as_ref())?;
        how.request.get_or_insert_with(|| self.leader.random_uid());
        Ok(Goal::Rewound(self.program_named(name)?, how))
    }

    /// Whether this very request has been carried out, or is being.
    pub(super) fn knows_rewind(&self, name: &str, how: &Rewind) -> bool {
        let known = self.fleet.named(name).zip(how.request.as_deref());
        known.is_some_and(|(it, request)| {
            it.was_rewound_by(request) || self.rewinds.is_pending(it.id(), request)
        })
    }

    /// Call it until it says anything but `Pending`. The rewind is called off if that stops for a few seconds.
    pub(super) fn advance_rewind(
        &mut self,
        id: ProgramId,
        how: &Rewind,
        by: Rewinder,
    ) -> Result<(), Refusal> {
        let request = how.request.as_deref().unwrap_or_default();
        self.surviving(id)?;
        let program = self.fleet.program(id).expect("it survives");
        if program.was_rewound_by(request) {
            let is_saved =
                program.saved.as_ref().is_some_and(|it| it.rewound == program.record.rewound);
            let is_done = is_saved && (program.is_settled() || program.has_ended());
            return require(is_done, || self.describe(program));
        }
        let why = match self.rewinds.poll(program, request, &self.fleet, self.now)? {
            Step::Wait(why) => why,
            Step::Review(_) if !program.has_past() && self.history_to_end(program).is_none() => {
                let name = &program.spec.name;
                return Err(Conflict
                    .because(format!("cannot rewind `{name}`: its last records are not kept"))
                    .help(format!(
                        "`driftwood fork {name} --before upgrade` does not need those"
                    )));
            }
            Step::Review(purpose) => {
                let asked = self.ask_for_review(program.incarnation(), how.before, purpose, by);
                self.rewinds.handle_asked(id, asked.map_err(|it| Pending.because(it.error))?);
                "its past is being replayed"
            }
            Step::Release => {
                self.abandon_replica(id);
                self.order_release(id, Ending::Rewound);
                "it is being stopped"
            }
            Step::Commit(found) => {
                self.rewinds.end(id);
                self.commit_rewind(id, how, &found, by)?;
                "the metadata store has not confirmed it"
            }
        };
        Err(Pending.because(why))
    }

    /// The calls are listed for as long as its history names the moment, and are then only counted.
    pub(super) fn rewound(&self, id: ProgramId) -> Result<Rewound, Refusal> {
        let Program { spec, record, .. } = self.surviving(id)?;
        let last = record.rewound.as_ref();
        let last = last.map(|it| (it.fork.clone(), it.turns, it.effects, it.is_before_upgrade));
        let (fork, turns, count, before_upgrade) = last.unwrap_or_default();
        let rescue = record.history.parent().and_then(Parent::last_rescue);
        let effects = rescue.map(|it| it.effects.clone()).unwrap_or_default();
        let unlisted_effects = count.saturating_sub(effects.len() as u64);
        let files = rescue.map(|it| it.files.paths.clone()).unwrap_or_default();
        let count = record.rewound.as_ref().map_or(0, |it| it.files);
        let unlisted_files = count.saturating_sub(files.len() as u64);
        let children =
            self.families.children(id).filter_map(|(_, child)| self.fleet.program(child));
        let children = children.map(|it| it.spec.name.clone()).collect();
        let program = self.inspect(&spec.name)?.program;
        let alarms_in_doubt = record.rewound.as_ref().map_or(0, |it| it.alarms_in_doubt);
        Ok(Rewound {
            program,
            turns,
            effects,
            unlisted_effects,
            files,
            unlisted_files,
            alarms_in_doubt,
            children,
            fork,
            before_upgrade,
        })
    }

    /// The program has no owner, and has done nothing since `found` was.
    fn commit_rewind(
        &mut self,
        id: ProgramId,
        how: &Rewind,
        found: &Found,
        by: Rewinder,
    ) -> Result<(), Refusal> {
        let program = self.surviving(id)?;
        let period = self.period_of(program, found);
        let period = period.ok_or_else(|| Pending.because("its history has changed meanwhile"))?;
        let Comeback { spec, overrides, hands_back } = match by {
            Rewinder::Operator => {
                check_depth(&period)?;
                // A rollout would give it the code again, or take it further back.
                let has_crossed_upgrade =
                    period.is_old_code || period.spec.predecessor != program.spec.predecessor;
                let serial = if has_crossed_upgrade { self.last_rollout_of(program) } else { 0 };
                let spec = self.with_missed_limits(program, &period.spec);
                Comeback { spec, overrides: Overrides::all(serial), hands_back: false }
            }
            Rewinder::Rollback => self
                .rolled_back(program, &period.spec)
                .ok_or_else(|| Pending.because("its rollback is over"))?,
        };
        if program.record.outcome.is_some() {
            self.check_quota(&spec.app, 1, spec.memory_bytes)?;
        }
        let mut hold = program.hold_after_rewind(how, &period, found, hands_back);
        // Nothing says that its exit was a fault, so it must not do its job again unasked.
        if by == Rewinder::Rollback && !program.needs_module() && !hold.is_held() {
            hold = Hold::Held;
        }
        let unused_module = (!program.keeps_history()).then(|| program.spec.module.clone());
        let is_paused = hold.is_paused();
        let carried = Some(Box::new(found.carried.clone()));
        let rescue = Rescue { carried, ..rescue_at(found, &period, is_paused) };
        let history = history_from(program, &period, rescue);
        let name = program.spec.name.clone();
        let spec = spec.for_program(id, self.leader.random_uid(), name.clone());

        let (kept, fork) = self.keep_what_is_left(id, &period, found, by != Rewinder::Operator)?;
        let (request, clock) = (how.request.clone().unwrap_or_default(), self.sleep_clock());
        let rewound = LastRewind {
            request,
            fork,
            turns: found.turns,
            at_ms: self.now_ms(),
            resumes: false,
            effects: found.unlisted_effects.saturating_add(found.effects.len() as u64),
            files: found.files.count(),
            is_before_upgrade: period.is_old_code,
            alarms_in_doubt: found.alarms_in_doubt,
        };
        unused_module.inspect(|it| self.use_module(it));
        self.close_history(id, found.skipped);
        self.abandon_replica(id);
        self.sleeper_copies.handle_wake(id);
        self.fleet.change(id, |program| {
            program.end_long_sleep(clock);
            program.forget_give_ups();
            let record = &mut program.record;
            (record.history, record.rewound) = (history, Some(Box::new(rewound)));
            (record.outcome, record.has_console, record.unused_since_ms) = (None, false, None);
            (record.is_left_behind, record.stopping) = (false, false);
            record.hold = hold;
        });
        self.forks.add(id, &self.fleet.program(id).expect("it survives").record);
        self.replace_spec(id, Arc::new(spec));
        self.add_overrides(id, overrides);
        if by == Rewinder::Rollback {
            self.count_rewind(id, found.turns);
        }
        self.rewinds.handle_decided(id, kept);
        let left = found.turns.map(|it| format!(", and left {it} behind")).unwrap_or_default();
        self.record_event(name, format!("was rewound{left}"));
        if let count @ 1.. = found.alarms_in_doubt {
            self.record_event_of(
                id,
                format!("lacks alarms that may or may not have fired: {count}"),
            );
        }
        if let count @ 1.. = found.files.count() {
            self.record_event_of(id, format!("lacks files that `cp` had written since: {count}"));
        }
        self.reassign(id, None);
        Ok(())
    }
}

impl Program {
    /// Code that `hands_back` has failed, and is about to be replaced. Nothing may reach it that could kill it again.
    fn hold_after_rewind(
        &self,
        how: &Rewind,
        period: &Period,
        found: &Found,
        hands_back: bool,
    ) -> Hold {
        if hands_back {
            let has_left_calls = !found.effects.is_empty() || found.unlisted_effects > 0;
            let may_repeat_call = has_left_calls && (found.may_recur || found.has_timers_turn);
            return Hold::HandingBack {
                stays_held: may_repeat_call || self.record.awaits_release(),
            };
        }
        match how.paused || found.has_timers_turn || self.was_paused_in(period) {
            true => Hold::Paused,
            false => self.record.hold_to_run(),
        }
    }

    fn was_rewound_by(&self, request: &str) -> bool {
        self.record.rewound.as_ref().is_some_and(|it| it.request == request)
    }
}

/// The way back to the old code stays open, unless that would name a second program's layers.
fn history_from(program: &Program, period: &Period, rescue: Rescue) -> History {
    let parent = Parent::new(&period.spec, period.lineage.clone(), Some(rescue));
    let follows_it = !period.is_old_code && period.spec.predecessor == program.spec.predecessor;
    let refuge = program.record.history.refuge.clone();
    let refuge =
        refuge.filter(|it| it.old_code.is_some() && it.lineage.parent.is_none() && follows_it);
    let latest = Lineage { parent: Some(Box::new(parent)), ..Lineage::default() };
    History { latest, refuge, ..History::default() }
}
