//! Restores after a failover that do make progress, and are late all the same.
//!
//! Each is [raced](super::races) once, and only by an executor that is likely to win: its other standby, or one
//! with time to spare if its owner has far too many. See `journal/racing-stragglers.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::ProgramId;

use crate::cluster::fleet::{Executor, Fitness, Fleet, Program, Purpose};
use crate::cluster::placer::{Duty, Needs, Wish};
use crate::view::Ending;

/// In times the silence that gets an executor evicted, which says how patient the operator is. By default that is half
/// a second, of which an heir usually needs a fifth.
const LATE_AFTER_SILENCES: u32 = 2;
/// An executor without a copy needs seconds itself.
const CROWDED_AFTER: Duration = Duration::from_secs(4);
/// If more are late, the cause is one that they share, and more restores would only add to it. This is a twentieth
/// of a full rack's programs.
const RACES_MAX: usize = 128;
/// Each may cost a walk over all executors.
const WISHES_PER_TICK_MAX: usize = 2 * RACES_MAX;

#[derive(Default)]
pub struct Stragglers {
    /// When each one's owner was told to restore it.
    watched: BTreeMap<ProgramId, Duration>,
    raced: Vec<ProgramId>,
}

impl Stragglers {
    /// Its owner has been sent `Assign`.
    pub fn handle_assigned(&mut self, program: &Program, now: Duration) {
        // A race that has been won is not run again.
        let ending = program.record.past.last().map(|it| it.ending);
        if matches!(ending, Some(Ending::Lost(_) | Ending::Shed))
            && program.failover.is_some()
            && !program.waiting.was_asleep()
        {
            self.watched.insert(program.id(), now);
        }
    }

    /// A wish for a rival has been granted.
    pub fn handle_raced(&mut self, id: ProgramId) {
        self.watched.remove(&id);
        self.raced.push(id);
    }

    pub fn may_race(&self) -> bool {
        self.raced.len() < RACES_MAX
    }

    /// Those whose owners lose the most time come first.
    pub fn wishes(&mut self, fleet: &Fleet, evict_after: Duration, now: Duration) -> Vec<Wish> {
        let patience = evict_after * LATE_AFTER_SILENCES;
        let restored = |id| {
            fleet.program(id).filter(|it| it.is_being_restored() && it.record.owner().is_some())
        };
        self.watched.retain(|id, _| restored(*id).is_some());
        self.raced.retain(|id| restored(*id).is_some_and(|it| it.replica.is_some()));
        let late = self.watched.iter().filter(|(_, at)| now >= **at + patience && self.may_race());
        let mut wishes = Vec::from_iter(late.filter_map(|(&id, &at)| {
            let program = fleet.program(id).filter(|it| it.is_left_alone())?;
            let owner = fleet.owner_of(program).filter(|it| it.is_healthy())?;
            let wish = by_standby(program, owner, fleet).or_else(|| {
                by_anybody(program, owner, fleet).filter(|_| now >= at + CROWDED_AFTER)
            })?;
            Some((owner.history.slowness(), wish))
        }));
        wishes.sort_by_key(|(slowness, _)| std::cmp::Reverse(*slowness));
        wishes.into_iter().map(|(_, wish)| wish).take(WISHES_PER_TICK_MAX).collect()
    }
}

/// One that is late with restores of its own would only be later with all.
fn by_standby(program: &Program, owner: &Executor, fleet: &Fleet) -> Option<Wish> {
    let mut able = fleet.standbys_of(program).map(|(host, _)| host).filter(|it| {
        program.has_copy_on(it.boot)
            && it.history.slowness() <= owner.history.slowness()
            && !it.is_restoring_its_own()
    });
    Some(wish(program, Needs { only: Some(able.next()?.boot), ..Needs::at_worst(Fitness::Good) }))
}

/// An executor that has earned many restores with quick ones may then have been given slow ones.
fn by_anybody(program: &Program, owner: &Executor, fleet: &Fleet) -> Option<Wish> {
    (owner.has_too_many_restores() && fleet.line().is_empty())
        .then(|| wish(program, Needs::at_worst(Fitness::Overloaded)))
}

fn wish(program: &Program, needs: Needs) -> Wish {
    Wish::new(program, Duty::Replica(Purpose::Race), Needs { is_restore: true, ..needs })
}
