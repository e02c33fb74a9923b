//! Restores and wakes that make no progress, for whatever reason.
//!
//! The leader cannot tell a step that hangs from one that is only long, nor a sick executor from trouble
//! that all share. So it stops nothing. Another executor *races* the owner with a replica, and gets the
//! program only if that is ready first. A large restore is thus never begun again for ever, and no program
//! moves to where it would wait just the same.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::timeouts::STALLED_AFTER;
use driftwood_protocol::{Boot, ProgramId};

use crate::cluster::fleet::{Executor, Fitness, Fleet, Program, Purpose};
use crate::cluster::names::Names;
use crate::cluster::placer::{Duty, Needs, Wish, place};

const PATIENCE_MIN: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Races(BTreeMap<ProgramId, Stall>);

/// Lasts until the program is live, or its incarnation ends.
struct Stall {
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

impl Races {
    /// The owner says what the program's restore waits for, if that has stalled. Returns whether a stall begins.
    pub fn handle_restoring(
        &mut self,
        id: ProgramId,
        waits_for: Option<String>,
        now: Duration,
    ) -> bool {
        if let Some(stall) = self.0.get_mut(&id) {
            stall.waits_for = waits_for;
            return false;
        }
        let is_stalled = waits_for.is_some();
        let tried = BTreeSet::new();
        let stall =
            Stall { waits_for, since: now, tried, patience: PATIENCE_MIN, next_race_at: now };
        self.0.extend(is_stalled.then_some((id, stall)));
        is_stalled
    }

    /// The restore is over, one way or another.
    pub fn handle_end(&mut self, id: ProgramId) {
        self.0.remove(&id);
    }

    /// Rivals for restores that have none, or only one that has stalled too. One that has the files need not wait for that.
    pub fn wishes(&self, fleet: &Fleet, now: Duration) -> Vec<Wish> {
        let stalled = self.0.iter().filter(|(_, it)| it.waits_for.is_some());
        stalled.filter_map(|(&id, stall)| stall.wish(fleet.program(id)?, fleet, now)).collect()
    }

    /// What has come of a wish.
    pub fn handle_rival(&mut self, id: ProgramId, rival: Option<Boot>, now: Duration) {
        let Some(stall) = self.0.get_mut(&id) else { return };
        let Some(rival) = rival else { return stall.tried.clear() };
        stall.tried.insert(rival);
        stall.next_race_at = now + stall.patience;
        stall.patience *= 2;
    }

    pub fn why_stalled(&self, id: ProgramId, fleet: &Fleet) -> Option<String> {
        let waits_for = self.0.get(&id)?.waits_for.as_ref()?;
        let owner = &fleet.owner_of(fleet.program(id)?)?.name;
        Some(format!("makes no progress on {owner}, where it waits for {waits_for}"))
    }

    pub fn problem(&self, fleet: &Fleet) -> Option<String> {
        let stalled = self.0.iter().filter(|(_, it)| it.waits_for.is_some());
        let mut stalled = fleet.each(stalled.map(|(id, _)| id));
        let first = stalled.next()?;
        let others = Names::from_iter(stalled.map(|it| &it.spec.name)).list();
        Some(format!(
            "the restore of {} {}: it moves as soon as another executor has it ready{}",
            first.spec.name,
            self.why_stalled(first.id(), fleet)?,
            others.map(|names| format!("; also stalled: {names}")).unwrap_or_default()
        ))
    }
}

impl Stall {
    /// An executor that is overloaded or cut off itself is asked only if the stall goes on.
    fn wish(&self, program: &Program, fleet: &Fleet, now: Duration) -> Option<Wish> {
        let may_race = program.releasing.is_none()
            && !program.record.stopping
            && fleet.owner_of(program).is_some_and(Executor::is_healthy);
        let rival = program.replica.as_ref();
        let wish = |only| {
            let fitness =
                if now >= self.since + STALLED_AFTER { Fitness::CutOff } else { Fitness::Good };
            let not = self.tried.iter().copied().chain(rival.map(|it| it.host)).collect();
            let needs = Needs { not, only, ..Needs::at_worst(fitness) };
            Wish::new(program, Duty::Replica(Purpose::Race), needs)
        };
        let is_hopeful = |host| program.has_files_on(host) || program.is_at_hand_on(host, now);
        if !may_race || rival.is_some_and(|it| !it.has_stalled && is_hopeful(it.host)) {
            return None;
        }
        // Nobody else could win while the store is out. A standby that can take over has later drafts.
        let is_better =
            |host: &Boot| program.is_at_hand_on(*host, now) && !self.tried.contains(host);
        let holders = program.files_on().filter(|_| !program.record.standbys.iter().any(is_better));
        let at_holder = holders.map(|it| wish(Some(it))).find(|it| place(it, fleet, now).is_ok());
        let is_due = self.next_race_at <= now && rival.is_none_or(|it| it.has_stalled);
        at_holder.or_else(|| is_due.then(|| wish(None)))
    }
}
