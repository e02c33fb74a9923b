//! Restores and wakes that make no progress, for whatever reason.
//!
//! The leader cannot tell a step that hangs from one that is only long, nor a sick executor from trouble
//! that all share. So it stops nothing. Another executor *races* the owner with a replica, and gets the
//! program only if that is ready first. A large restore is thus never begun again for ever, and no program
//! moves to where it would wait just the same.

use std::collections::BTreeSet;
use std::time::Duration;

use driftwood_protocol::timeouts::STALLED_AFTER;
use driftwood_protocol::{Boot, ProgramId};

use super::Cluster;
use super::evacuation::MOVES_PER_DESTINATION_MAX;
use super::fleet::Executor;
use super::moves::Purpose;
use super::problems::Names;

/// In an outage no race ends, and other moves must still find room.
const RACES_PER_DESTINATION_MAX: usize = MOVES_PER_DESTINATION_MAX / 2;
const PATIENCE_MIN: Duration = Duration::from_secs(2);

/// Lasts until the program is live, or its incarnation ends.
pub struct Stall {
    /// What it waits for, unless it has got going again.
    waits_for: Option<String>,
    since: Duration,
    /// Who has raced. This begins afresh once nobody else can.
    tried: BTreeSet<Boot>,
    /// The least time that the next rival gets. It doubles, so that it comes to be enough for any restore,
    /// and is never much more than the stall has lasted.
    patience: Duration,
    next_race_at: Duration,
}

impl Cluster {
    /// The owner says what the program's restore waits for, if that has stalled.
    pub(super) fn note_stall(&mut self, id: ProgramId, waits_for: Option<String>) {
        if let Some(stall) = self.stalls.get_mut(&id) {
            stall.waits_for = waits_for;
        } else if waits_for.is_some() {
            let (since, tried) = (self.now, BTreeSet::new());
            let stall =
                Stall { waits_for, since, tried, patience: PATIENCE_MIN, next_race_at: since };
            self.stalls.insert(id, stall);
            let why = self.why_stalled(id).expect("it has just stalled");
            self.record_event(self.fleet.programs()[&id].spec.name.clone(), why);
        }
    }

    /// The owner has won.
    pub(super) fn end_stall(&mut self, id: ProgramId) {
        let is_leaving = self.fleet.programs()[&id].releasing.is_some();
        if self.stalls.remove(&id).is_some() && self.is_raced(id) && !is_leaving {
            self.abandon_replica(id);
        }
    }

    pub(super) fn is_raced(&self, id: ProgramId) -> bool {
        self.fleet.programs()[&id].replica.as_ref().is_some_and(|it| it.purpose == Purpose::Race)
    }

    pub(super) fn race_stalled_restores(&mut self) {
        let due = self.stalls.iter().filter(|(_, it)| it.next_race_at <= self.now);
        let due = due.filter(|(_, it)| it.waits_for.is_some()).map(|(&id, _)| id);
        for id in Vec::from_iter(due) {
            let program = &self.fleet.programs()[&id];
            let owner = program.record.owner().map(|owner| &self.fleet.executors()[&owner]);
            if program.replica.as_ref().is_none_or(|replica| replica.has_stalled)
                && program.releasing.is_none()
                && !program.record.stopping
                && owner.is_some_and(Executor::is_healthy)
            {
                self.race(id);
            }
        }
    }

    /// Starts a rival, in place of one that has stalled too.
    fn race(&mut self, id: ProgramId) {
        let (rival, now) = (self.next_rival(id), self.now);
        let stall = self.stalls.get_mut(&id).expect("it has stalled");
        if let Some(rival) = rival {
            stall.tried.insert(rival);
            stall.next_race_at = now + stall.patience;
            stall.patience *= 2;
            self.abandon_replica(id);
            self.build_replica(id, rival, Purpose::Race);
        } else {
            stall.tried.clear();
        }
    }

    /// One that is overloaded or cut off itself is asked only if the stall goes on.
    fn next_rival(&self, id: ProgramId) -> Option<Boot> {
        let (program, stall) = (&self.fleet.programs()[&id], &self.stalls[&id]);
        let will_any_do = self.since(stall.since) >= STALLED_AFTER;
        let (owner, host) = (program.record.owner(), program.replica.as_ref().map(|it| it.host));
        let may_race = |boot: Boot, it: &Executor| {
            it.replicas().len() < RACES_PER_DESTINATION_MAX
                && ![owner, host].contains(&Some(boot))
                && (it.accepts_new_programs() || will_any_do && it.is_eligible())
                && !stall.tried.contains(&boot)
                && !program.is_refused_by(boot)
        };
        let standby =
            program.record.standby.filter(|it| may_race(*it, &self.fleet.executors()[it]));
        standby.or_else(|| self.best_executor(&program.spec.module, None, may_race))
    }

    pub(super) fn why_stalled(&self, id: ProgramId) -> Option<String> {
        let waits_for = self.stalls.get(&id)?.waits_for.as_ref()?;
        let owner = &self.fleet.executors()[&self.fleet.programs()[&id].record.owner()?].name;
        Some(format!("makes no progress on {owner}, where it waits for {waits_for}"))
    }

    pub(super) fn stall_problem(&self) -> Option<String> {
        let mut stalled = self.stalls.iter().filter(|(_, it)| it.waits_for.is_some());
        let name = |id| &self.fleet.programs()[id].spec.name;
        let (first, _) = stalled.next()?;
        let others = Names::from_iter(stalled.map(|(id, _)| name(id))).list();
        Some(format!(
            "the restore of {} {}: it moves as soon as another executor has it ready{}",
            name(first),
            self.why_stalled(*first)?,
            others.map(|names| format!("; also stalled: {names}")).unwrap_or_default()
        ))
    }
}
