//! Replicas, and the planned moves that are made of them.
//!
//! ```text
//!   destination:  Prepare ▶ Prepared ▶ Prepare ▶ Prepared (quick)                   Assign
//!   source:                                               Release ▶ Released ▶ commit ▲
//!                                                         └────── the program stalls ─┘
//! ```
//!
//! A move is not saved until it has happened. If the leader dies first, the program either runs on
//! where it is, or its `Released` reaches the next leader, which finds it an owner.

use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Order};
use driftwood_protocol::{Boot, Position, ProgramId};

use super::Cluster;
use crate::view::Ending;

/// A round this short leaves next to nothing to replay during the stall.
const QUICK_ROUND: Duration = Duration::from_millis(40);
/// A round this long, and no shorter than the one before, shows that the program outruns its replica.
/// More rounds would only lengthen the stall. Loading the memory, in the second, takes less.
const SLOW_ROUND: Duration = Duration::from_secs(5);
/// The first round restores lazily, and the second loads the rest of the memory.
const ROUNDS_MIN: u32 = 2;
const ROUNDS_MAX: u32 = 6;
const ROUND_TIMEOUT: Duration = Duration::from_secs(60);
pub const BACK_OFF: Duration = Duration::from_secs(1);

/// A copy of a running incarnation on another executor.
pub struct Replica {
    pub host: Boot,
    pub purpose: Purpose,
    pub has_stalled: bool,
    /// Whether its next `Prepared` takes a move or a race a step further.
    pub is_in_round: bool,
    rounds: u32,
    round_began_at: Duration,
    /// How long the round before this one took.
    previous_round: Option<Duration>,
}

impl Replica {
    /// Whether there is nothing to gain from another round, after one that `took` so long.
    fn is_ready_after(&self, took: Duration) -> bool {
        let is_close = took <= QUICK_ROUND && self.rounds >= ROUNDS_MIN;
        is_close || self.is_outrun(took) || self.rounds >= ROUNDS_MAX
    }

    fn is_outrun(&self, took: Duration) -> bool {
        self.previous_round.is_some_and(|previous| took >= previous.max(SLOW_ROUND))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    Suspicion,
    /// The owner's restore has [stalled](super::stalls).
    Race,
    Move(Ending),
}

/// The last time that an executor could not take or keep the program.
pub struct PlacementFailure {
    pub at: Duration,
    pub executor: Boot,
    pub text: String,
}

impl PlacementFailure {
    pub fn is_fresh(&self, now: Duration) -> bool {
        now < self.at + BACK_OFF
    }
}

impl Cluster {
    pub(super) fn build_replica(&mut self, id: ProgramId, host: Boot, purpose: Purpose) {
        let replica = Replica {
            host,
            purpose,
            has_stalled: false,
            is_in_round: false,
            rounds: 0,
            round_began_at: self.now,
            previous_round: None,
        };
        self.program(id).replica = Some(replica);
        self.begin_round(id);
    }

    fn begin_round(&mut self, id: ProgramId) {
        let Some(program) = self.fleet.program(id).filter(|it| it.record.owner().is_some()) else {
            return;
        };
        let assignment = self.durable_past(program);
        let Some(mut program) = self.fleet.program_mut(id) else { return };
        let Some(replica) = &mut program.replica else { return };
        replica.previous_round =
            (replica.rounds > 0).then(|| self.now.saturating_sub(replica.round_began_at));
        replica.rounds += 1;
        replica.round_began_at = self.now;
        replica.is_in_round = replica.purpose != Purpose::Suspicion;
        let host = replica.host;
        drop(program);
        self.order(host, Order::Prepare(assignment));
    }

    pub(super) fn handle_prepared(
        &mut self,
        host: Boot,
        incarnation: Incarnation,
        result: Result<(), String>,
    ) {
        let id = incarnation.program;
        let Some(program) = self.fleet.program(id) else { return };
        let (Some(owner), Some(replica)) = (program.record.owner(), &program.replica) else {
            return;
        };
        if replica.host != host || program.incarnation() != incarnation {
            return;
        }
        let took = self.since(replica.round_began_at);
        let (is_last, is_outrun) = (replica.is_ready_after(took), replica.is_outrun(took));
        match (result, replica.purpose) {
            (Err(text), _) => self.fail_replica(id, &text),
            (Ok(()), Purpose::Move(why)) if self.program(id).pause_replica() => {
                // The newest checkpoint is then a better start for the destination than its replica.
                if is_outrun {
                    self.apply_deferred(id, owner);
                }
                if is_last {
                    self.program(id).releasing = Some(why);
                    self.order(owner, Order::Release(incarnation));
                } else {
                    self.begin_round(id);
                }
            }
            (Ok(()), Purpose::Race) if self.program(id).pause_replica() => {
                self.program(id).releasing.get_or_insert(Ending::Stalled);
                self.order(owner, Order::Release(incarnation));
            }
            (Ok(()), _) => {}
        }
    }

    /// A release that this leader did not ask for was an earlier leader's order.
    pub(super) fn handle_released(&mut self, owner: Boot, id: ProgramId, at: Position) {
        let asked = self.fleet.programs()[&id].releasing;
        self.close_released(owner, id, at, asked.unwrap_or(Ending::GivenUp));
        self.program(id).placement_failure = None;
        self.reassign(id, Some(owner));
    }

    /// Ends an incarnation that its owner has let go of, with all its records before `at`.
    pub(super) fn close_released(
        &mut self,
        owner: Boot,
        id: ProgramId,
        at: Position,
        ending: Ending,
    ) {
        self.end_incarnation(id, Position(0)..at, ending);
        let executor = self.executor(owner);
        if executor.is_retiring() {
            executor.departed.insert(id);
        }
    }

    /// A race has no limit, since the program waits for as long as neither side has finished.
    pub(super) fn time_out_moves(&mut self) {
        let is_overdue = |id: &ProgramId| {
            let replica = self.fleet.programs()[id].replica.as_ref();
            replica.is_some_and(|replica| self.since(replica.round_began_at) > ROUND_TIMEOUT)
                && !self.is_raced(*id)
        };
        for id in self.fleet.preparing().iter().copied().filter(is_overdue).collect::<Vec<_>>() {
            self.fail_replica(id, &format!("it was not ready after {ROUND_TIMEOUT:?}"));
        }
    }

    fn fail_replica(&mut self, id: ProgramId, why: &str) {
        let Some(host) = self.fleet.programs()[&id].replica.as_ref().map(|it| it.host) else {
            return;
        };
        let text = format!("{} could not take it over: {why}", self.fleet.executors()[&host].name);
        self.record_event(self.fleet.programs()[&id].spec.name.clone(), text.clone());
        self.program(id).placement_failure =
            Some(PlacementFailure { at: self.now, executor: host, text });
        self.abandon_replica(id);
    }

    /// Drops the replica, if there is one, and with it a move that has not come to `Release`.
    pub(super) fn abandon_replica(&mut self, id: ProgramId) {
        if let Some(host) = self.unlink_replica(id) {
            self.order(host, Order::Abandon(id));
            self.advance_history(id);
        }
    }

    /// Called before `owner` gets the program. If it has the replica, it goes on from that.
    pub(super) fn hand_over_replica(&mut self, id: ProgramId, owner: Boot) {
        if let Some(host) = self.unlink_replica(id).filter(|&host| host != owner) {
            self.order(host, Order::Abandon(id));
        }
    }

    fn unlink_replica(&mut self, id: ProgramId) -> Option<Boot> {
        let host = self.program(id).replica.take()?.host;
        self.progressed = true;
        Some(host)
    }

    /// Where a program should go if it may go anywhere. Its standby has a head start.
    pub(super) fn destination(&self, id: ProgramId) -> Option<Boot> {
        let program = &self.fleet.programs()[&id];
        let avoid = program.placement_failure.as_ref().map(|failure| failure.executor);
        let owner = program.record.owner();
        let is_warm = |boot: &Boot| {
            Some(*boot) != avoid
                && !program.is_refused_by(*boot)
                && self.fleet.executors()[boot].accepts_new_programs()
        };
        program.record.standby.filter(is_warm).or_else(|| {
            self.best_executor(&program.spec.module, avoid, |boot, it| {
                Some(boot) != owner
                    && it.is_eligible()
                    && it.can_restore()
                    && !program.is_refused_by(boot)
            })
        })
    }
}
