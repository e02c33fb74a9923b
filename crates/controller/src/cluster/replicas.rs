//! Has executors build replicas of programs that others run.
//!
//! A planned move is made of a replica's rounds:
//!
//! ```text
//!   destination:  Prepare ▶ Prepared ▶ Prepare ▶ Prepared (quick)                   Assign
//!   source:                                               Release ▶ Released ▶ commit ▲
//!                                                         └────── the program stalls ─┘
//! ```
//!
//! A move is not saved until it has happened. If the leader dies first, the program either runs on
//! where it is, or its `Released` reaches the next leader, which finds it an owner.

use driftwood_protocol::control::{Incarnation, Occasion, Order};
use driftwood_protocol::{Boot, ProgramId};

use super::Cluster;
use super::fleet::{
    Executor, Fitness, NextStep, PlacementFailure, Program, Purpose, ROUND_TIMEOUT, Replica,
    Standby,
};
use crate::view::Ending;

impl Cluster {
    /// Takes away an executor's replicas of others' programs.
    pub(super) fn relieve(&mut self, boot: Boot) {
        for id in self.fleet.duties(boot, Executor::replicas) {
            self.abandon_replica(id);
        }
    }

    /// Called before `owner` gets the program. It goes on from its replica, and keeps what it held as a standby.
    pub(super) fn hand_over(&mut self, id: ProgramId, owner: Boot) {
        if let Some(host) = self.take_replica(id).filter(|&host| host != owner) {
            self.order(host, Order::Abandon(id));
        }
        self.fleet.change(id, |program| program.dismiss(owner));
    }

    /// Only [`Self::grant`] calls this, with the placer's choice.
    pub(super) fn build_replica(&mut self, id: ProgramId, host: Boot, purpose: Purpose) {
        self.fleet.note_size(id);
        self.fleet.change(id, |program| program.replica = Some(Replica::new(host, purpose)));
        self.note_restore(id, host);
        self.begin_round(id, host);
    }

    fn begin_round(&mut self, id: ProgramId, host: Boot) {
        self.fleet.change(id, |it| it.replica.iter_mut().for_each(|it| it.begin_round(self.now)));
        self.note_reading_of_log(id);
        let Some(program) = self.fleet.program(id) else { return };
        let mut past = self.durable_past(program);
        // The source of a move may be busy, or about to go, so it lends its chain only if no standby can.
        let is_move = program.replica.as_ref().is_some_and(Replica::is_move);
        let is_needed =
            is_move && !program.standbys().iter().any(|it| program.has_copy_on(it.host));
        let source = self.fleet.owner_of(program).filter(|_| is_needed);
        past.holders.extend(source.and_then(|it| it.vitals.address.clone()));
        let occasion = if is_move { Occasion::Move } else { Occasion::Failure };
        self.order(host, Order::Prepare(past, occasion));
    }

    pub(super) fn handle_prepared(
        &mut self,
        host: Boot,
        incarnation: Incarnation,
        result: Result<(), String>,
    ) {
        let id = incarnation.program;
        let is_its = |it: &&Program| {
            it.incarnation() == incarnation && it.replica.as_ref().is_some_and(|it| it.host == host)
        };
        let Some(owner) = self.fleet.program(id).filter(is_its).and_then(|it| it.record.owner())
        else {
            return;
        };
        if let Err(why) = result {
            return self.fail_replica(id, host, &why);
        }
        let step = self.fleet.change(id, |it| it.replica.as_mut()?.handle_prepared(self.now));
        let Some(NextStep { is_outrun, release }) = step.flatten() else { return };
        if is_outrun {
            self.apply_deferred(id, owner);
        }
        match release {
            Some(why) => self.order_release_to_replica(id, why),
            None => self.begin_round(id, host),
        }
    }

    /// Call it for each new checkpoint.
    pub(super) fn release_if_outrun(&mut self, id: ProgramId, owner: Boot) {
        let replica = self.fleet.program(id).and_then(|it| it.replica.as_ref());
        if replica.and_then(|it| self.fleet.executor(it.host)).is_some_and(Executor::is_healthy)
            && let Some(Some(why)) =
                self.fleet.change(id, |it| it.replica.as_mut()?.handle_checkpoint(self.now))
        {
            self.apply_deferred(id, owner);
            self.order_release_to_replica(id, why);
        }
    }

    /// While the store is out no checkpoint can overtake a round, but a standby's drafts do.
    fn release_if_outrun_by_drafts(&mut self) {
        let outrun = self.fleet.each(self.fleet.preparing()).filter_map(|program| {
            let replica = program.replica.as_ref()?;
            let why = replica.long_move(self.now)?;
            let is_better_start = self.fleet.owner_of(program)?.vitals.store_down
                && program.standbys().iter().any(Standby::is_ready)
                && self.fleet.executor(replica.host)?.is_healthy();
            is_better_start.then_some((program.id(), replica.host, why))
        });
        for (id, host, why) in Vec::from_iter(outrun) {
            self.fleet.change(id, |it| it.replica.iter_mut().for_each(Replica::stop_rounds));
            // Its assignment has the same checkpoint, and would wait for the round.
            self.order(host, Order::Abandon(id));
            self.order_release(id, why);
        }
    }

    pub(super) fn handle_replica_stalled(&mut self, host: Boot, id: ProgramId) {
        self.fleet.change(id, |program| {
            let replica = program.replica.iter_mut().filter(|it| it.host == host);
            replica.for_each(|it| it.has_stalled = true);
        });
    }

    pub(super) fn time_out_moves(&mut self) {
        self.note_downloads();
        self.release_if_outrun_by_drafts();
        let overdue = self.fleet.each(self.fleet.preparing()).filter_map(|program| {
            let replica = program.replica.as_ref().filter(|it| it.is_overdue(self.now))?;
            let is_awaited =
                replica.has_slow_link(self.now) && !self.may_do_better(program, replica);
            (!is_awaited).then_some((program.id(), replica.host))
        });
        for (id, host) in Vec::from_iter(overdue) {
            self.fail_replica(id, host, &format!("it was not ready after {ROUND_TIMEOUT:?}"));
        }
        let stalled = self.fleet.each(self.fleet.preparing());
        let stalled = stalled.filter_map(|it| Some((it.id(), self.hopeless_destination(it)?)));
        for (id, host) in Vec::from_iter(stalled) {
            self.fail_replica(id, host, "it made no progress");
        }
    }

    fn note_downloads(&mut self) {
        let downloading = self.fleet.each(self.fleet.preparing()).filter(|program| {
            let host = program.replica.as_ref().and_then(|it| self.fleet.executor(it.host));
            // The vitals of any other may be stale.
            host.is_some_and(|it| it.is_eligible() && it.vitals.downloading.contains(&program.id()))
        });
        for id in Vec::from_iter(downloading.map(Program::id)) {
            self.fleet.change(id, |it| it.replica.iter_mut().for_each(Replica::handle_downloading));
        }
    }

    /// The destination of a move that has stalled there, if another is likely to do better.
    fn hopeless_destination(&self, program: &Program) -> Option<Boot> {
        let replica = program.replica.as_ref().filter(|it| it.is_move() && it.has_stalled)?;
        self.may_do_better(program, replica).then_some(replica.host)
    }

    /// Whether a slow move should be tried elsewhere. A step may only be long, so a move that an operator asked
    /// for, or that has failed before, leaves only an unfit destination. One that is silent or waits for the
    /// journal will be back or be evicted in a moment.
    fn may_do_better(&self, program: &Program, replica: &Replica) -> bool {
        let is_patient =
            replica.purpose == Purpose::Move(Ending::Migrated) || program.failed_on().is_some();
        let is_unfit = self.fleet.executor(replica.host).map(Executor::fitness).is_some_and(|it| {
            it >= Fitness::LacksMetadata
                && !matches!(it, Fitness::Silent | Fitness::WaitsForJournal)
        });
        let is_other = |it: &Executor| {
            it.fitness() <= Fitness::Overloaded
                && ![Some(replica.host), program.record.owner()].contains(&Some(it.boot))
        };
        (is_unfit || !is_patient) && self.fleet.executors().values().any(is_other)
    }

    fn fail_replica(&mut self, id: ProgramId, host: Boot, why: &str) {
        let text = format!("{} could not take it over: {why}", self.name_of(host));
        self.record_event_of(id, text.clone());
        let failure = PlacementFailure { at: self.now, executor: host, text };
        self.fleet.change(id, |program| program.placement_failure = Some(failure));
        self.abandon_replica(id);
    }

    /// Drops the replica, if there is one, and with it a move that has not come to `Release`.
    pub(super) fn abandon_replica(&mut self, id: ProgramId) {
        let purpose = self.fleet.program(id).and_then(|it| Some(it.replica.as_ref()?.purpose));
        if let Some(Purpose::Move(why)) = purpose {
            self.call_off_pending_release(id, why);
        }
        if let Some(host) = self.take_replica(id) {
            self.order(host, Order::Abandon(id));
            self.advance_history(id);
        }
    }

    fn take_replica(&mut self, id: ProgramId) -> Option<Boot> {
        let host = self.fleet.change(id, |program| program.replica.take())??.host;
        self.progressed = true;
        Some(host)
    }
}
