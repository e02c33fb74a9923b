//! Carries out what [`Consoles`](super::consoles::Consoles) wants, and drops a history once its console is stored.

use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Order};
use driftwood_protocol::{Boot, Epoch, ProgramId};

use super::fleet::{PAST_INCARNATIONS_MAX, Program};
use super::names::Names;
use super::policies::recovery;
use super::{Answer, Cluster, Finding, Job, Output};
use crate::records::Key;
use crate::view::RefusalKind::{Conflict, Pending};
use crate::view::{Ending, Problem, ProblemKind, Refusal};

const REPORT_AFTER: Duration = Duration::from_secs(10);

impl Cluster {
    /// Call it for each record that has been found or saved.
    pub(super) fn review_console(&mut self, id: ProgramId) {
        let saved = self.fleet.programs().get(&id).and_then(|it| Some((it, it.saved.as_ref()?)));
        match saved.filter(|(_, saved)| saved.outcome.is_some()) {
            Some((_, saved)) if saved.has_console => self.consoles.add_to_scrub(id),
            Some((program, _)) if program.keeps_history() => self.consoles.look_for(id, self.now),
            _ => self.consoles.forget(id),
        }
    }

    pub(super) fn tick_consoles(&mut self) {
        let is_up = |it| self.fleet.executor(it).is_some_and(|it| it.eviction.is_none());
        self.consoles.handle_tick(self.now, self.leader.store_pace.scrub_pass_min, is_up);
    }

    pub(super) fn advance_consoles(&mut self) {
        if self.settings.restoring().is_some() {
            return;
        }
        while let Some(id) = self.consoles.poll_read(self.now) {
            let Some(program) = self.fleet.program(id) else {
                self.consoles.forget(id);
                continue;
            };
            let job = Job::ReadConsole(program.incarnation(), program.spec.uid.clone());
            self.outputs.push_back(Output::Job(job));
        }
        while let Some((id, avoid)) = self.consoles.poll_rebuild() {
            if self.ask_for_console(id, avoid).is_none() {
                self.consoles.put_off(id, self.now);
            }
        }
    }

    fn ask_for_console(&mut self, id: ProgramId, avoid: Option<Boot>) -> Option<()> {
        let program = self.fleet.program(id).filter(|it| it.has_ended() && !it.removed)?;
        let executor = self.place(&recovery::reader(program, avoid)).ok()?;
        let past = self.durable_past(program);
        self.order(executor, Order::SaveConsole(past));
        self.consoles.handle_asked(id, executor, self.now);
        Some(())
    }

    pub(super) fn handle_console_saved(&mut self, id: ProgramId) {
        self.consoles.handle_answer(id);
        self.progressed = true;
    }

    pub(super) fn handle_console_read(&mut self, of: Incarnation, finding: Option<Finding>) {
        let id = of.program;
        self.progressed = true;
        let Some(program) = self.fleet.program(id).filter(|_| self.consoles.handle_read(id)) else {
            return;
        };
        let is_same_end =
            program.incarnation() == of && program.record.outcome.is_some() && !program.removed;
        match finding.filter(|_| is_same_end) {
            // Nobody has asked for such a fork, so it must not keep a key from being retired.
            Some(Finding::OldConsole(_))
                if program.record.is_only_kept() && program.keeps_history() =>
            {
                self.consoles.handle_missing(id, true, self.now);
            }
            Some(Finding::Console(epoch) | Finding::OldConsole(epoch))
                if self.is_last_console(program, epoch) =>
            {
                self.handle_console_found(id);
            }
            Some(_) => self.consoles.handle_missing(id, program.keeps_history(), self.now),
            None if program.keeps_history() || self.consoles.is_sought_in_vain(id) => {
                self.consoles.put_off(id, self.now);
            }
            None => self.consoles.close(id),
        }
    }

    /// A program that was retried has stored a console before, which names no epoch if 0.4.0 stored it.
    fn is_last_console(&self, program: &Program, epoch: Option<Epoch>) -> bool {
        let mut earlier = program.record.past.iter().rev().skip(1);
        let was_retried = earlier.any(|it| matches!(it.ending, Ending::Failed | Ending::Diverged));
        match epoch {
            Some(epoch) => epoch == program.record.epoch || !program.keeps_history(),
            None if self.consoles.has_answer(program.id()) => true,
            None if program.record.has_console || !program.keeps_history() => true,
            None => !was_retried && program.record.past.len() < PAST_INCARNATIONS_MAX,
        }
    }

    fn handle_console_found(&mut self, id: ProgramId) {
        self.consoles.close(id);
        let clock = self.settings.clock(self.now);
        let Some(program) = self.fleet.program(id) else { return };
        let unneeded = program.awaits_only_console(clock).then(|| program.spec.module.clone());
        if program.has_exited_since_upgrade() {
            // The scrub comes back to it, and so drops its history in time.
            self.consoles.add_to_scrub(id);
        }
        if unneeded.is_some() || !program.record.has_console {
            unneeded.iter().for_each(|_| self.archive_end(id));
            self.fleet.change(id, |it| it.handle_console_stored(clock));
            self.review_standbys(id);
            self.unsaved.urgently(Key::Program(id));
        }
        unneeded.inspect(|module| self.release_module(module, Key::Program(id)));
    }

    /// Whether `logs` may read the store. Call it once the program has ended.
    pub(super) fn check_console_stored(&self, program: &Program) -> Result<(), Refusal> {
        let (id, name) = (program.id(), &program.spec.name);
        if !program.keeps_history() || !self.consoles.is_sought(id) {
            Ok(())
        } else if self.consoles.is_sought_in_vain(id) {
            Err(Conflict
                .because(format!("the output of `{name}` is not stored, and cannot be rebuilt"))
                .help("the cluster goes on trying; see `driftwood status`"))
        } else {
            Err(Pending.because(format!("the output of `{name}` is still being stored")))
        }
    }

    /// Somebody wants the console, and there may still be a history to mend it from.
    pub(super) fn doubt_console(&mut self, id: ProgramId) {
        if self.fleet.program(id).is_some_and(|it| it.has_ended() && it.keeps_history()) {
            self.consoles.look_for(id, self.now);
        }
    }

    /// A program that has failed is a problem already.
    pub(super) fn console_problems(&self) -> Vec<Problem> {
        let (mut owed, mut lost) = (Names::default(), Names::default());
        for program in self.fleet.each(self.consoles.overdue(self.now.saturating_sub(REPORT_AFTER)))
        {
            if program.record.stopping {
                owed.push(&program.spec.name);
            } else if !program.keeps_history() && self.consoles.is_sought_in_vain(program.id()) {
                lost.push(&program.spec.name);
            }
        }
        let owed = owed.list().map(|names| {
            format!(
                "the last output of {names} is not stored yet, so checkpoints and journal are \
                 kept: that needs the checkpoint store and an executor; to give up, `driftwood rm NAME`"
            )
        });
        let lost = lost.list().map(|names| {
            format!(
                "the checkpoint store has lost the last output of {names}: put the objects \
                 `programs/ID/console*` back, or `driftwood rm NAME`"
            )
        });
        [ProblemKind::Program.of(owed), ProblemKind::DataLoss.of(lost)].concat()
    }
}

/// Where the output of a program that has ended is.
pub(super) fn stored_console(program: &Program) -> Answer {
    let (id, uid) = (program.id(), program.spec.uid.clone());
    let was_away = program.record.past.last().is_some_and(|it| it.ending == Ending::PutAway);
    match was_away && !program.record.has_console && !program.keeps_history() {
        true => Answer::ConsoleStoredIfAny(id, uid),
        false => Answer::ConsoleStored(id, uid),
    }
}
