//! Takes an executor's programs from it.
//!
//! ```text
//!   silent ──▶ suspect: standbys build replicas ──▶ responds again: they drop them
//!                 │
//!   dropped ──▶ a commit lands ──▶ evicted ──▶ log sealed ──▶ spans closed and opened ──▶ commit ──▶ Assign
//! ```
//!
//! Every arrow is taken the moment that it can be, and executors do not wait for one another.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Order};
use driftwood_protocol::timeouts::TICK;
use driftwood_protocol::{Boot, Position, ProgramId};

use super::accusations::Charge;
use super::anchor_states::Finding;
use super::controllers::Standing;
use super::fleet::{Activity, Executor, Fitness, Program, Purpose, Readiness, Standby};
use super::policies::{recovery, slowness};
use super::{Cluster, DisconnectReason, Output, SessionId};
use crate::detector::Verdict;
use crate::records::Key;
use crate::view::{Cause, Ending};

/// Acting on the [failure detector](crate::detector)'s verdicts, where that would do any good.
impl Cluster {
    /// Call it after telling the detector of a message from this executor.
    pub(super) fn handle_sign_of_life(&mut self, boot: Boot) {
        let Some(executor) = self.fleet.executor_mut(boot) else { return };
        executor.presence.is_on_time = self.detector.is_responsive(boot);
        if self.detector.verdict(boot) == Verdict::Alive && std::mem::take(&mut executor.is_suspect)
        {
            self.clear_suspicion(boot);
        }
    }

    pub(super) fn handle_disconnected(&mut self, session: SessionId, reason: DisconnectReason) {
        let Some(boot) = self.membership.handle_disconnected(session) else { return };
        let Some(presence) = self.presence(boot) else { return };
        presence.session = None;
        self.detector.handle_disconnected(boot);
        self.restatements.handle_missed_order(boot);
        if reason == DisconnectReason::Deliberate || !self.detector.trusts_connection(boot) {
            return;
        }
        match self.anchors.handle_dropped(boot) {
            Some(address) => self.outputs.push_back(Output::Probe(boot, address)),
            None => {
                self.detector.handle_dropped(boot);
                let charge = Charge::Eviction(Ending::Lost(Cause::Dropped));
                self.accusations.accuse(boot, charge, &mut self.unsaved);
                // The standbys can restore while the log is being sealed.
                self.suspect(boot);
            }
        }
    }

    pub(super) fn detect_failures(&mut self) {
        self.detector.handle_tick();
        for executor in self.fleet.executors_mut() {
            executor.presence.is_on_time = self.detector.is_responsive(executor.boot);
        }
        let (hears_nobody, metadata_outage) =
            (self.detector.hears_nobody(), self.metadata_outage());
        let can_commit = metadata_outage.is_none();
        for (boot, finding) in
            self.anchors.handle_tick(&self.fleet, &self.detector, can_commit, self.now)
        {
            match finding {
                Finding::Missed(address) => self.outputs.push_back(Output::Probe(boot, address)),
                Finding::Dead(cause) => self.declare_anchor_dead(boot, cause),
            }
        }
        if !hears_nobody {
            // In a quiet cluster, no checkpoint would show that the store is up.
            if self.fleet.few_lack_store() || self.store_outage().is_some() {
                self.keep_house(|it, facts| it.try_store(facts.now));
            }
            let reached =
                self.anchors.all().iter().map(|(&boot, it)| (boot, TICK * it.reached_ticks));
            self.fleet.find_the_cut_off(self.unsaved.committed_at(), &reached.collect());
            if !self.awaits_heirs() {
                self.check_executors();
            }
        }
        let standing = Standing {
            hears_nobody,
            metadata_outage,
            lacks_store: self.store_outage().is_some(),
            known: self.settings.record().controllers.len(),
        };
        if self.controllers.handle_tick(standing, &self.fleet, self.now) {
            self.outputs.push_back(Output::Resign);
        }
    }

    /// When some suspect's time will be up, if that is before the next tick.
    pub fn verdict_due_at(&self) -> Option<Duration> {
        self.detector.verdict_due_at()
    }

    pub(super) fn handle_verdict_due(&mut self) {
        self.detector.handle_verdict_due();
        if !self.detector.hears_nobody() && !self.awaits_heirs() {
            self.check_executors();
        }
    }

    /// A new leader's verdicts wait for the last of the executors that it hears, and not also for a tick.
    pub(super) fn handle_heir_connected(&mut self) {
        if self.is_newly_elected() && !self.awaits_heirs() {
            self.handle_verdict_due();
        }
    }

    fn check_executors(&mut self) {
        let has_successor = self.fleet.executors().values().any(|it| match it.fitness() {
            Fitness::Draining => self.detector.verdict(it.boot) == Verdict::Alive,
            _ => it.is_eligible(),
        });
        let charge = |executor: &Executor| match self.detector.verdict(executor.boot) {
            Verdict::Alive => None,
            // With nowhere to go, its programs' best hope is that it comes back.
            Verdict::Failed(cause)
                if has_successor || executor.owned().is_empty() || cause == Cause::Dropped =>
            {
                Some((executor.boot, Charge::Eviction(Ending::Lost(cause))))
            }
            _ => Some((executor.boot, Charge::Suspicion)),
        };
        let mut charges = BTreeMap::from_iter(self.fleet.executors().values().filter_map(charge));
        let suspects = Vec::from_iter(charges.keys().copied());
        if let Some(slow) = self.slow_executor() {
            charges.insert(slow, Charge::Eviction(Ending::Shed));
        }
        self.accusations.handle_charges(charges, &mut self.unsaved);
        self.evict_the_accused();
        suspects.into_iter().for_each(|boot| self.suspect(boot));
    }

    /// One that has not failed, but whose programs would be better off if it had.
    fn slow_executor(&self) -> Option<Boot> {
        let mut slow = self.fleet.executors().values().filter(|it| {
            (self.detector.is_slow(it.boot) || slowness::keeps_turns_waiting(it, &self.fleet))
                && !matches!(self.detector.verdict(it.boot), Verdict::Failed(_))
        });
        Some(
            slow.find(|it| {
                slowness::is_worth_a_failover(
                    it,
                    &self.policies.slow_machines,
                    &self.fleet,
                    self.now,
                )
            })?
            .boot,
        )
    }

    pub(super) fn evict_the_accused(&mut self) {
        while let Some((boot, ending)) = self.accusations.poll_eviction(&self.unsaved) {
            if ending == Ending::Shed {
                self.policies.slow_machines.handle_eviction(&self.name_of(boot), self.now);
                self.suspect(boot);
            } else if ending == Ending::Lost(Cause::Silent) {
                self.policies.load_sharing.handle_silence(&self.name_of(boot), self.now);
                if let Some(executor) = self.fleet.executor(boot) {
                    self.policies.slow_machines.handle_silence(executor, self.now);
                }
            }
            self.evict_as(boot, ending);
        }
    }
}

impl Cluster {
    fn suspect(&mut self, boot: Boot) {
        match self.fleet.executor_mut(boot) {
            Some(it) if !it.is_suspect && it.eviction.is_none() => it.is_suspect = true,
            _ => return,
        }
        let Some(executor) = self.fleet.executor(boot) else { return };
        tracing::warn!(executor = executor.name, "suspected; preparing its programs elsewhere");
        self.outputs.push_back(Output::PrepareSeal(boot));
        for wish in recovery::on_suspicion(executor, &self.fleet) {
            _ = self.grant(&wish);
        }
        let hosted = self.fleet.executor(boot).map(|it| recovery::on_suspect_heir(it, &self.fleet));
        for (id, wish) in hosted.into_iter().flatten() {
            self.abandon_replica(id);
            _ = self.grant(&wish);
        }
        self.ask_standbys(boot);
    }

    /// A new leader knows neither which of a suspect's programs are awake, nor which standbys are ready. They do.
    fn ask_standbys(&mut self, suspect: Boot) {
        let unreported = self.fleet.executor(suspect).into_iter().flat_map(Executor::unreported);
        let hosts = self.fleet.each(unreported).flat_map(Program::standbys).map(|it| it.host);
        for host in BTreeSet::from_iter(hosts) {
            let session = self.fleet.executor(host).and_then(|it| it.presence.session);
            self.outputs.extend(session.map(|it| Output::Order(it, Order::Suspected(suspect))));
        }
    }

    /// A standby has answered that. Each heir is chosen once all have, or the quickest would inherit everything.
    pub(super) fn handle_forwarded(&mut self, incarnations: &[Incarnation]) {
        let is_awaited = |(host, it): (&Executor, &Standby)| {
            it.readiness == Readiness::Unknown && host.presence.is_responsive()
        };
        for &incarnation @ Incarnation { program: id, .. } in incarnations {
            let is_due = |it: &&Program| {
                it.incarnation() == incarnation && !self.fleet.standbys_of(it).any(is_awaited)
            };
            let Some(program) = self.fleet.program(id).filter(is_due) else { continue };
            self.policies.wakes.handle_demand(program, self.now);
            match self.fleet.owner_of(program) {
                Some(owner) if owner.is_suspect && owner.eviction.is_none() => {
                    self.prepare_victim(id)
                }
                _ => self.hasten_failover(id),
            }
        }
    }

    fn clear_suspicion(&mut self, boot: Boot) {
        if !self.detector.is_slow(boot) {
            self.accusations.forget(boot);
        }
        self.record_event(self.name_of(boot), "was silent or stalled for a moment");
        for id in self.fleet.duties(boot, Executor::owned) {
            let replica = self.fleet.program(id).and_then(|program| program.replica.as_ref());
            if replica.is_some_and(|replica| replica.purpose == Purpose::Suspicion) {
                self.abandon_replica(id);
            }
        }
    }

    /// For a boot that is known to be over, so that there is nothing to wait for.
    pub(super) fn evict(&mut self, boot: Boot, cause: Cause) {
        self.evict_as(boot, Ending::Lost(cause));
    }

    /// `ending` is what its programs' records will say.
    fn evict_as(&mut self, boot: Boot, ending: Ending) {
        let Some(executor) = self.fleet.executor(boot) else { return };
        // The seal does the fencing, so it need not wait for the eviction to be saved.
        self.outputs.push_back(Output::Seal(boot));
        let event = self.events.handle_eviction(executor, ending, &self.detector, self.now);
        // Those that have users, and of which a new leader has heard nothing else.
        let mut unprepared = Vec::new();
        for program in self.fleet.each(executor.owned()) {
            crate::metrics::FAILOVERS.with_label_values(&[&program.spec.app]).inc();
            let was_asked_for = self.policies.wakes.was_asked_for(program.id());
            self.policies.victims.handle_eviction(program, was_asked_for);
            if was_asked_for && program.activity == Activity::Unknown {
                unprepared.push(program.id());
            }
        }
        self.policies.victims.handle_seal_ordered(executor.owned().len(), self.now);
        self.handle_mark(boot, executor.vitals.durable);
        self.withhold_turns_of(boot);
        self.accusations.forget(boot);
        self.end_boot(boot);
        self.audit.handle_hang_up(boot, self.now);
        self.fleet.handle_eviction(boot, ending, event);
        self.lose_standby(boot);
        self.relieve(boot);
        self.policies.rebalancer.restart_wait(self.now);
        unprepared.into_iter().for_each(|id| self.prepare_victim(id));
        let moving =
            self.fleet.executor(boot).map(|it| recovery::on_eviction(it, &self.fleet, self.now));
        moving.into_iter().flatten().for_each(|wish| _ = self.grant(&wish));
    }

    /// Has a standby restore it while the log is being sealed, and the next owner saved.
    fn prepare_victim(&mut self, id: ProgramId) {
        if let Some(program) = self.fleet.program(id).filter(|it| it.is_left_alone()) {
            _ = self.grant(&recovery::head_start(program));
        }
    }

    pub(super) fn handle_sealed(&mut self, boot: Boot, kept: Range<Position>) {
        let eviction = self.fleet.executor(boot).and_then(|it| it.eviction);
        let (ending, event) = eviction.expect("only the evicted are sealed");
        self.events.handle_sealed(event, self.now);
        let is_short = self.note_seal(boot, kept.end);
        for id in self.fleet.duties(boot, Executor::owned) {
            self.end_incarnation(id, kept.clone(), ending);
            match self.policies.victims.handle_sealed(id, self.now) {
                _ if is_short => {}
                Duration::ZERO => self.reassign(id, None),
                delay => {
                    self.reassign_after(id, delay);
                    self.unsaved.postpone(Key::Program(id));
                }
            }
        }
        self.search_if_short(boot);
        self.fleet.remove_executor(boot);
        self.reject_sessions_of(boot);
    }

    /// Whether it is one of many victims, whose standbys are appointed and told only once all have owners.
    pub(super) fn do_standbys_wait(&self, id: ProgramId) -> bool {
        self.policies.victims.is_in_head_start(self.now)
            && self.fleet.program(id).is_some_and(|it| it.failover.is_some())
    }

    /// Peers wait for this program, so it must not wait for its turn in a failover.
    pub(super) fn hasten_failover(&mut self, id: ProgramId) {
        let Some(program) = self.fleet.programs().get(&id).filter(|it| it.failover.is_some())
        else {
            return;
        };
        match self.fleet.owner_of(program) {
            Some(owner) if owner.eviction.is_some() => {
                let is_news = self.policies.victims.handle_demand(id);
                if is_news {
                    self.prepare_victim(id);
                }
            }
            None if program
                .record
                .past
                .last()
                .is_some_and(|it| matches!(it.ending, Ending::Lost(_) | Ending::Shed)) =>
            {
                self.reassign(id, None)
            }
            _ => {}
        }
    }
}
