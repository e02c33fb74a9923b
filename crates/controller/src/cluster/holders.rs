//! Tells executors to hold a program that another runs: as its standby, or with a replica.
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

use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::control::{Incarnation, Order, Standby};
use driftwood_protocol::{Boot, ProgramId};

use super::Cluster;
use super::fleet::{
    Executor, NextStep, PlacementFailure, Program, Purpose, ROUND_TIMEOUT, Replica,
};
use crate::records::Key;
use crate::view::Ending;

/// Both kinds.
impl Cluster {
    /// Takes away all that an executor holds of others' programs.
    pub(super) fn relieve(&mut self, boot: Boot) {
        for id in self.fleet.duties(boot, Executor::replicas) {
            self.abandon_replica(id);
        }
        for id in self.fleet.duties(boot, Executor::standing_by) {
            self.set_standby(id, None);
            self.policies.standbys.request(id);
        }
    }

    /// Called before `owner` gets the program. It goes on from its replica, and keeps the layers that it
    /// had as the standby. Any other standby stays, until it is reviewed.
    pub(super) fn hand_over(&mut self, id: ProgramId, owner: Boot) {
        if let Some(host) = self.take_replica(id).filter(|&host| host != owner) {
            self.order(host, Order::Abandon(id));
        }
        self.dismiss_candidate(id);
        if let Some(mut program) =
            self.fleet.program_mut(id).filter(|it| it.record.standby == Some(owner))
        {
            program.replace_standby(None, self.now);
        }
    }
}

/// Replicas.
impl Cluster {
    /// Only [`Self::grant`] calls this, with the placer's choice.
    pub(super) fn build_replica(&mut self, id: ProgramId, host: Boot, purpose: Purpose) {
        self.fleet.change(id, |program| program.replica = Some(Replica::new(host, purpose)));
        self.begin_round(id, host);
    }

    fn begin_round(&mut self, id: ProgramId, host: Boot) {
        self.fleet.change(id, |it| it.replica.iter_mut().for_each(|it| it.begin_round(self.now)));
        if let Some(program) = self.fleet.program(id) {
            self.order(host, Order::Prepare(self.durable_past(program)));
        }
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
            Some(why) => self.order_release(id, why),
            None => self.begin_round(id, host),
        }
    }

    pub(super) fn handle_replica_stalled(&mut self, host: Boot, id: ProgramId) {
        self.fleet.change(id, |program| {
            let replica = program.replica.iter_mut().filter(|it| it.host == host);
            replica.for_each(|it| it.has_stalled = true);
        });
    }

    /// Tells the owner to let the program go. That cannot be taken back, so the first reason stands.
    pub(super) fn order_release(&mut self, id: ProgramId, why: Ending) {
        let released = self.fleet.change(id, |program| {
            program.releasing.get_or_insert(why);
            Some((program.record.owner()?, program.incarnation()))
        });
        if let Some((owner, incarnation)) = released.flatten() {
            self.order(owner, Order::Release(incarnation));
        }
    }

    pub(super) fn time_out_moves(&mut self) {
        let overdue = self.fleet.each(self.fleet.preparing()).filter_map(|program| {
            let replica = program.replica.as_ref().filter(|it| it.is_overdue(self.now))?;
            Some((program.id(), replica.host))
        });
        for (id, host) in Vec::from_iter(overdue) {
            self.fail_replica(id, host, &format!("it was not ready after {ROUND_TIMEOUT:?}"));
        }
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

/// Standbys.
impl Cluster {
    pub(super) fn set_standby(&mut self, id: ProgramId, standby: Option<Boot>) {
        self.dismiss_candidate(id);
        let Some(old) = self.fleet.change(id, |it| it.replace_standby(standby, self.now)) else {
            return;
        };
        if let Some(old) = old {
            self.order(old, Order::Warm(id, Vec::new()));
            self.discard_once_verified(old, Subject::Program(id));
        }
        self.warm(id);
        if old != standby {
            // Saved so that a new leader does not shuffle the whole fleet's disks.
            self.unsaved.routinely(Key::Program(id));
            self.send_standby_address(id);
        }
    }

    /// Has `candidate` download the layers.
    pub(super) fn nominate(&mut self, id: ProgramId, candidate: Boot) {
        self.fleet.change(id, |program| program.candidate = Some(candidate));
        self.warm(id);
    }

    fn dismiss_candidate(&mut self, id: ProgramId) {
        if let Some(candidate) = self.fleet.change(id, |it| it.candidate.take()).flatten() {
            self.order(candidate, Order::Warm(id, Vec::new()));
        }
    }

    pub(super) fn handle_warmed(&mut self, boot: Boot, id: ProgramId, is_warm: bool) {
        let Some(program) = self.fleet.program(id) else { return };
        let (standby, was_cold) = (program.record.standby, program.standby_cold_since.is_some());
        if program.candidate == Some(boot) {
            if !is_warm {
                self.policies.standbys.handle_failed_candidacy(id, boot, self.now);
            }
            if !is_warm || !self.fleet.executor(boot).is_some_and(Executor::may_stand_by) {
                return self.dismiss_candidate(id);
            }
            if let Some(loser) =
                standby.filter(|_| was_cold).and_then(|it| self.fleet.executor_mut(it))
            {
                loser.relieved_at = Some(self.now);
            }
            self.fleet.change(id, |program| program.candidate = None);
            self.set_standby(id, Some(boot));
            self.fleet.change(id, |program| program.standby_cold_since = None);
        } else if standby == Some(boot) && is_warm == was_cold {
            self.fleet.change(id, |it| it.standby_cold_since = (!is_warm).then_some(self.now));
            if is_warm {
                self.dismiss_candidate(id);
            }
        }
    }

    /// Tells the owner where to send drafts.
    pub(super) fn send_standby_address(&mut self, id: ProgramId) {
        let Some(program) = self.fleet.program(id) else { return };
        let owner = self.fleet.owner_of(program).filter(|it| it.vitals.address.is_some());
        let standby = self.fleet.standby_of(program).map_or(Standby::Nobody, |it| {
            it.vitals.address.clone().map_or(Standby::Unreachable, Standby::At)
        });
        if let Some(owner) = owner {
            self.order(owner.boot, Order::Standby(id, standby));
        }
    }

    /// Tells the standby, and any candidate, which layers a failover would start from. It does not wait for them to be
    /// saved: in a large fleet, a checkpoint is often superseded before its record is committed.
    ///
    /// A next leader would start from the saved layers, or from those in the commit in flight, so the
    /// standby keeps those too until then. So it does those that only a fork names, unless they are lost.
    /// And so it does the fallback of a program that has failed, since no owner keeps that any more.
    pub(super) fn warm(&mut self, id: ProgramId) {
        let Some(program @ Program { record, .. }) = self.fleet.program(id) else { return };
        let latest = &record.history.latest.checkpoint.layers;
        let Some(standby) = record.standby.filter(|_| !latest.is_empty()) else { return };
        let named = program.records().flat_map(|it| &it.history.latest.checkpoint.layers);
        let mut older = self.forks.inherited_layers(id, &self.fleet).unwrap_or_default();
        let fallback = record.history.fallback.iter().filter(|_| record.outcome.is_some());
        older.extend(fallback.flat_map(|it| &it.checkpoint.layers));
        older.retain(|layer| !self.audit.is_lacked_by(standby, &Object::Layer(id, *layer)));
        older.extend(named);
        older.retain(|layer| !latest.contains(layer));
        let base_again = latest.iter().filter(|_| latest.len() == 1 && !older.is_empty());
        let order =
            Order::Warm(id, older.iter().chain(base_again).chain(latest).copied().collect());
        if let Some(candidate) = program.candidate {
            self.order(candidate, order.clone());
        }
        self.order(standby, order);
    }
}
