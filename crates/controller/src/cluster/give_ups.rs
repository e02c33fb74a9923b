//! Programs that an executor could not run, because of its disk, its memory, the module or a worker.
//!
//! That is evidence against machines only, and the same fault may be on all of them. So however often
//! it happens, the program does not fail: it is offered to each executor in turn, ever more slowly, and
//! `status` says why.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::{Boot, Position, ProgramId};

use super::Cluster;
use super::moves::{BACK_OFF, PlacementFailure};
use super::problems::Names;
use super::program::Program;
use crate::view::Ending;

const BACK_OFF_MAX: Duration = Duration::from_secs(8);
/// One or two workers may have been killed by an operator, or for a neighbour's sake.
const REPORTED_FROM: u32 = 3;

/// What executors have made of a program since it last stored a checkpoint or slept.
#[derive(Default)]
pub struct GiveUps {
    /// Who has given it up. This begins afresh once everybody has.
    by: BTreeSet<Boot>,
    count: u32,
    /// How many of those were since it last ran for a while.
    in_a_row: u32,
    last_reason: String,
}

impl Program {
    pub fn was_given_up_by(&self, executor: Boot) -> bool {
        self.give_ups.as_ref().is_some_and(|it| it.by.contains(&executor))
    }

    /// Why it was last given up, if that keeps happening.
    pub fn why_given_up(&self) -> Option<&str> {
        self.give_ups.as_ref().filter(|it| it.count >= REPORTED_FROM).map(|it| &*it.last_reason)
    }
}

impl Cluster {
    pub(super) fn handle_given_up(&mut self, owner: Boot, id: ProgramId, at: Position, why: &str) {
        let (now, program) = (self.now, &self.programs[&id]);
        let has_failed_just_now = program.placement_failure.iter().any(|it| it.is_fresh(now));
        let has_run = program.is_live() && !has_failed_just_now;
        let (name, is_stopping) = (program.spec.name.clone(), program.record.stopping);
        self.close_released(owner, id, at, Ending::GivenUp);
        // The audit reports that, and the program should go on as soon as the module is back.
        if self.audit.lacks_module(&self.programs[&id].spec.module) && !is_stopping {
            return self.reassign_after(id, BACK_OFF);
        }

        let mut give_ups = self.program(id).give_ups.take().unwrap_or_default();
        give_ups.in_a_row = if has_run { 1 } else { give_ups.in_a_row.saturating_add(1) };
        give_ups.by.insert(owner);
        if self.executors.iter().all(|(boot, it)| !it.is_eligible() || give_ups.by.contains(boot)) {
            give_ups.by.clear();
        }
        let delay = BACK_OFF_MAX.min(BACK_OFF * (give_ups.in_a_row - 1));
        let why = why.lines().next().unwrap_or_default();
        let text = format!("{} could not run it: {why}", self.executors[&owner].name);
        (give_ups.count, give_ups.last_reason) = (give_ups.count.saturating_add(1), text.clone());
        self.record_event(name, text.clone());
        let program = self.program(id);
        program.give_ups = Some(give_ups);
        program.placement_failure = Some(PlacementFailure { at: now, executor: owner, text });
        if delay.is_zero() || is_stopping {
            self.reassign(id, Some(owner));
        } else {
            self.reassign_after(id, delay);
        }
    }

    pub(super) fn give_up_problem(&self) -> Option<String> {
        let programs = self.programs.values();
        let mut given_up = programs.filter_map(|it| Some((&it.spec.name, it.why_given_up()?)));
        let (name, why) = given_up.next()?;
        let others = Names::from_iter(given_up.map(|(name, _)| name)).list();
        Some(format!(
            "{name} keeps losing its worker or failing to get one, and last {why}; see that \
             executor's log, or `driftwood stop {name}`{}",
            others.map(|names| format!("; the same goes for {names}")).unwrap_or_default()
        ))
    }
}
