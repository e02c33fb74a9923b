//! The messages that the leader exchanges with executors.

use std::time::Duration;

use driftwood_protocol::clip::Clip;
use driftwood_protocol::control::{
    ASSIGNMENTS_MAX, ClusterInfo, Incarnation, LIST_ITEMS_MAX, Order, Report, Vitals,
};
use driftwood_protocol::heartbeat::{Heartbeat, LogProgress};
use driftwood_protocol::stream::Summary;
use driftwood_protocol::turn::Turn;
use driftwood_protocol::{Boot, ModuleHash, Page, ProgramId};

use super::door::Asker;
use super::fleet::{Deferred, Departure, Executor, is_log_moving};
use super::restatements::Restate;
use super::{Answer, Cluster, Output, RequestId, SessionId};

impl Cluster {
    /// An order to an executor that is not connected is dropped, because `Sync` will restate it.
    pub(super) fn order(&mut self, boot: Boot, order: Order) {
        match self.fleet.executor(boot).and_then(|it| it.presence.session) {
            Some(session) => self.outputs.push_back(Output::Order(session, order)),
            None => self.restatements.handle_missed_order(boot),
        }
    }

    pub(super) fn handle_heartbeat(&mut self, heartbeat: &Heartbeat, age: Duration) {
        let executor = self.fleet.executor_mut(heartbeat.boot()).filter(|it| it.eviction.is_none());
        if let Some(progress) = executor.and_then(|it| it.heartbeats.handle_heartbeat(heartbeat)) {
            self.handle_log_progress(heartbeat.boot(), progress, age);
        }
    }

    fn handle_vitals(&mut self, boot: Boot, vitals: Vitals) {
        vitals.earlier_logs.iter().for_each(|&(log, durable)| self.handle_mark(log, durable));
        self.settings.handle_room(vitals.memory.room_bytes(), &mut self.unsaved);
        self.detector.handle_orders_stall(boot, Duration::from_millis(vitals.orders_stalled_ms));
        if let Some(earlier) = self.fleet.handle_vitals(boot, vitals, self.now) {
            self.handle_log_progress(boot, earlier.log_progress(), Duration::ZERO);
        }
    }

    /// Heartbeats and vitals overtake each other, so the later of their two accounts is kept.
    fn handle_log_progress(&mut self, boot: Boot, progress: LogProgress, age: Duration) {
        let Some(Executor { vitals, .. }) = self.fleet.executor_mut(boot) else { return };
        let latest = progress.max(vitals.log_progress());
        vitals.set_log_progress(latest);
        self.detector.handle_heartbeat(boot, latest, age);
        self.handle_sign_of_life(boot);
    }

    pub(super) fn review_executors(&mut self) {
        for executor in self.fleet.executors_mut() {
            let paused_percent = self.detector.paused_percent(executor.boot);
            executor.history.handle_tick(&executor.vitals, executor.awake(), paused_percent);
            executor.arrivals.handle_tick(self.now);
            executor.note_fitness(self.now);
            executor.history.was_slow =
                self.policies.slow_machines.is_avoided(&executor.name, self.now);
            if let Some((path, session)) =
                executor.review_heartbeats().zip(executor.presence.session)
            {
                self.outputs.push_back(Output::HeartbeatPath(session, path));
            }
        }
    }

    /// A zombie whose boot record has been deleted is recognised by its stalled log.
    fn handle_newcomers_report(&mut self, session: SessionId, report: Report) {
        if let Report::Vitals(vitals) = report
            && let Some(boot) = self.admit(session, is_log_moving(&vitals))
        {
            self.handle_vitals(boot, vitals);
            self.welcome(boot);
            self.handle_heir_connected();
        }
    }

    fn handle_streams(&mut self, request: u64, streams: Vec<Summary>, last_turn: Option<Turn>) {
        self.handle_look(request, &streams);
        let views = streams.into_iter().map(|it| self.stream(it)).collect();
        self.handle_reading(RequestId(request), Answer::Streams(views, last_turn));
    }

    pub(super) fn handle_report(&mut self, session: SessionId, report: Report) {
        let Some(boot) = self.membership.admitted_boot(session) else {
            return self.handle_newcomers_report(session, report);
        };
        if shows_life(&report) {
            self.detector.handle_report(boot);
            self.handle_sign_of_life(boot);
        }
        match report.clipped() {
            Report::Vitals(vitals) => self.handle_vitals(boot, vitals),
            Report::TimeKept(time) => self.handle_time_kept(time),
            Report::Status(incarnation, status) if self.fleet.is_current(boot, incarnation) => {
                self.handle_status(boot, incarnation.program, status);
            }
            Report::Checkpointed { incarnation, checkpoint, from, waited_after, shift }
                if self.fleet.is_current(boot, incarnation) =>
            {
                let checkpoint = Some((checkpoint, from));
                let deferred = Deferred { checkpoint, waited_after, shift, ..Deferred::default() };
                self.handle_checkpointed(boot, incarnation.program, deferred);
            }
            Report::Adopted(incarnation, shift) if self.fleet.is_current(boot, incarnation) => {
                self.handle_adopted(incarnation.program, shift);
            }
            Report::DropFallback(incarnation) if self.fleet.is_current(boot, incarnation) => {
                self.handle_drop_fallback(incarnation.program);
            }
            Report::LongComputation(incarnation, at)
                if self.fleet.is_current(boot, incarnation) =>
            {
                self.split_span(incarnation.program, boot, at);
            }
            Report::Unused(incarnation, disuse) => self.handle_disuse(boot, incarnation, disuse),
            Report::Storable(incarnation) => self.handle_storable(boot, incarnation),
            Report::ConsoleSaved(id) => self.handle_console_saved(id),
            Report::WroteNothing(incarnation) if self.fleet.is_current(boot, incarnation) => {
                self.fleet.change(incarnation.program, |it| it.wrote_nothing = true);
            }
            Report::NotUpgraded(incarnation, uid, why)
                if self.fleet.is_current(boot, incarnation) =>
            {
                self.handle_not_upgraded(boot, incarnation, &uid, &why);
            }
            Report::NotReleased(incarnation) => self.handle_not_released(boot, incarnation),
            Report::TurnEnded(id) => self.handle_turn_ended(id),
            Report::LookUp(anchor, number, it) => {
                self.handle_lookup(Asker::Through(boot, anchor), number, it)
            }
            Report::Inquire(anchor, inquiries) => {
                self.handle_relayed_inquiries(boot, anchor, inquiries)
            }
            Report::Errand(anchor, errand) => self.handle_errand(boot, anchor, *errand),
            Report::CredentialsPassed(version) => self.handle_credentials_passed(session, version),
            Report::AccessKnown(id, version) => self.handle_access_known(boot, id, version),
            Report::Located(question, durable) => self.handle_located(boot, question, durable),
            Report::Reviewed(question, answer) => self.handle_reviewed(question, answer),
            Report::Status(..)
            | Report::NotUpgraded(..)
            | Report::Checkpointed { .. }
            | Report::Adopted(..)
            | Report::WroteNothing(_)
            | Report::DropFallback(_)
            | Report::LongComputation(..) => {}
            Report::Prepared(incarnation, result) => {
                self.handle_prepared(boot, incarnation, result)
            }
            Report::Forwarded(incarnations) => self.handle_forwarded(&incarnations),
            Report::ReplicaStalled(id) => self.handle_replica_stalled(boot, id.program),
            Report::Diverged(Incarnation { program, epoch }, text) => {
                let executor = self.name_of(boot);
                let text = format!("had a replay revoked in epoch {epoch} on {executor}: {text}");
                self.record_event_of(program, text);
            }
            Report::RefusedCode(module, why) => self.handle_refused_code(boot, &module, &why),
            Report::Holding(all) => {
                all.into_iter().for_each(|(id, holding)| self.handle_holding(boot, id, holding))
            }
            Report::Damaged(object) => {
                self.run_audit(|audit, facts| audit.handle_failed_read(object, facts));
            }
            Report::Checked(findings) => self.handle_checked(boot, &findings),
            Report::Leftovers(programs) => self.handle_leftovers(boot, programs),
            Report::Modules(page) => {
                self.progressed |=
                    self.fleet.executor_mut(boot).is_some_and(|it| it.handle_modules(page))
            }
            Report::Console { request, excerpt } => {
                self.handle_reading(RequestId(request), Answer::Console(excerpt));
            }
            Report::Streams { request, streams, last_turn } => {
                self.handle_streams(request, streams, last_turn)
            }
            Report::Usage(usage) => _ = self.fleet.executor_mut(boot).map(|it| it.usage = usage),
            Report::Copied(request, reply) => self.handle_copied(request, reply),
            Report::RecordsCopied(id, ticket, it) => self.handle_records_copied(id, ticket, it),
            Report::Tried(request, findings) => self.handle_tried(request, findings),
            Report::PastRead(request, polled) => self.handle_past_read(boot, request, polled),
            Report::TurnUse(used) => self.handle_turn_use(boot, used),
            Report::UnsavedAnchor(anchor) => self.handle_unsaved_anchor(&anchor),
            Report::Leaving => self.handle_leaving(boot),
        }
    }

    fn handle_adopted(&mut self, id: ProgramId, shift: driftwood_protocol::ClockShift) {
        self.fleet.change(id, |it| it.deferred.adoption = Some(shift));
        self.advance_history(id);
    }

    fn handle_checkpointed(&mut self, owner: Boot, id: ProgramId, deferred: Deferred) {
        self.fleet.change(id, |it| it.deferred = deferred);
        self.release_if_outrun(id, owner);
        self.advance_history(id);
        self.tell_what_to_keep(id);
    }

    fn handle_refused_code(&mut self, boot: Boot, module: &ModuleHash, why: &str) {
        let text = format!("refused machine code for module {:.12}: {why}", module.0);
        self.record_event(self.name_of(boot), text);
    }

    fn handle_leaving(&mut self, boot: Boot) {
        if let Some(executor) = self.fleet.executor_mut(boot) {
            executor.departure = Departure::Leaving;
        }
        self.fleet.recall_departures(|it| it.boot == boot);
        self.record_event(self.name_of(boot), "is shutting down");
    }

    /// Tells a newly connected executor what it needs in order to take orders.
    fn welcome(&mut self, boot: Boot) {
        self.ask_again_for_copies(boot);
        let Some(executor) = self.fleet.executor(boot) else { return };
        let (path, restate) =
            (executor.heartbeats.path(), self.restatements.handle_connected(executor));
        self.outputs.extend(executor.presence.session.map(|it| Output::HeartbeatPath(it, path)));
        self.order(boot, Order::ClusterInfo(self.cluster_info()));
        self.restate_turn_quotas(boot);
        self.module_list().into_iter().for_each(|order| self.order(boot, order));
        let Restate::Only(recent) = restate else { return self.sync(boot) };
        let assignments = self.fleet.each(&recent).filter_map(|program| {
            let saved = program.saved.as_ref().filter(|it| it.owner() == Some(boot))?;
            Some(self.assignment(program, saved))
        });
        for assignment in Vec::from_iter(assignments) {
            let id = assignment.spec.id;
            self.order(boot, Order::Assign(assignment));
            self.tell_what_to_keep(id);
        }
    }

    pub(super) fn restate_some(&mut self) {
        self.restatements.poll_tick(&self.fleet, self.now).into_iter().for_each(|it| self.sync(it));
    }

    /// States all that an executor should be doing.
    fn sync(&mut self, boot: Boot) {
        let Some(executor) = self.fleet.executor(boot) else { return };
        let departure = executor.departure;
        let (assigned, standing_by) = (executor.assigned().clone(), executor.standing_by().clone());
        self.audit.handle_hang_up(boot, self.now);
        for id in self.fleet.duties(boot, Executor::replicas) {
            self.abandon_replica(id);
        }
        let mut assignments = Vec::new();
        let mut orders = Vec::new();
        for program in self.fleet.each(&assigned) {
            let (id, Some(saved)) = (&program.spec.id, &program.saved) else { continue };
            assignments.push(self.assignment(program, saved));
            if self.has_ordered_release(program) {
                orders.push(self.release_order(program, saved.incarnation(*id)));
            } else if saved.stopping {
                orders.push(Order::Stop(saved.incarnation(*id)));
                orders.extend(
                    program.is_stop_forced.then(|| Order::ForceStop(saved.incarnation(*id))),
                );
            } else {
                orders.extend(program.upgrade_order());
            }
        }
        for stop in orders.iter().filter(|it| matches!(it, Order::Stop(_))) {
            self.order(boot, stop.clone());
        }
        if self.unreadable.programs().next().is_none() {
            for page in Page::split(&assignments, ASSIGNMENTS_MAX) {
                self.order(boot, Order::Sync(page));
            }
        } else {
            // `Sync` would have it forget those programs, and let its watermarks pass their records.
            assignments.into_iter().for_each(|it| self.order(boot, Order::Assign(it)));
        }
        orders.into_iter().for_each(|order| self.order(boot, order));
        standing_by.iter().for_each(|&id| self.tell_standby(id, boot));
        assigned.iter().for_each(|&id| self.tell_owner(id));
        if departure == Departure::Dismissed {
            self.order(boot, Order::Dismissed);
        }
    }

    fn cluster_info(&self) -> ClusterInfo {
        ClusterInfo {
            idle_ms: self.idle_lifetimes_ms(),
            anchors: self.anchor_contacts(),
            joining: self.membership.joining_anchors(&self.anchors),
            code_key: self.leader.vault.code_key().clone(),
            keys: self.keys.saved().cloned(),
            is_custody_in_doubt: !self.knows_all_that_is_named(),
        }
    }

    fn module_list(&self) -> Vec<Order> {
        let modules = self.apps.modules().keys();
        let modules = Vec::from_iter(
            modules.map(|it| (it.clone(), self.idle_modules.use_of(it, &self.apps))),
        );
        Page::split(&modules, LIST_ITEMS_MAX).map(Order::Modules).collect()
    }

    pub(super) fn send_cluster_info(&mut self) {
        self.order_all(&[Order::ClusterInfo(self.cluster_info())]);
    }

    pub(super) fn send_modules(&mut self) {
        // A new leader comes here once for each module, before any node has connected.
        if self.membership.has_sessions() {
            self.order_all(&self.module_list());
        }
    }

    pub(super) fn order_all(&mut self, orders: &[Order]) {
        for session in self.fleet.executors().values().filter_map(|it| it.presence.session) {
            self.outputs.extend(orders.iter().map(|order| Output::Order(session, order.clone())));
        }
    }
}

/// A list may have waited for so long that its executor has died since.
fn shows_life(report: &Report) -> bool {
    !matches!(
        report,
        Report::Inquire(..) | Report::LookUp(..) | Report::Errand(..) | Report::Leftovers(_)
    )
}
