//! The messages that the leader exchanges with executors.

use driftwood_protocol::clip::Clip;
use driftwood_protocol::control::{
    ASSIGNMENTS_MAX, ClusterInfo, Incarnation, LIST_ITEMS_MAX, Order, Report,
};
use driftwood_protocol::{Boot, Page};

use super::fleet::{Deferred, Departure, Executor, is_log_moving};
use super::{Answer, Cluster, Output, RequestId, SessionId};

impl Cluster {
    /// For boots from the indexes, which hold only executors that exist.
    pub(super) fn executor(&mut self, boot: Boot) -> &mut Executor {
        self.fleet.executor_mut(boot).expect("an index named an executor that is gone")
    }

    /// An order to an executor that is not connected is dropped, because `Sync` will restate it.
    pub(super) fn order(&mut self, boot: Boot, order: Order) {
        if let Some(session) = self.fleet.executor(boot).and_then(|it| it.presence.session) {
            self.outputs.push_back(Output::Order(session, order));
        }
    }

    pub(super) fn handle_report(&mut self, session: SessionId, report: Report) {
        let Some(boot) = self.admitted_boot(session) else {
            // A zombie whose boot record has been deleted is recognised by its stalled log.
            if let Report::Vitals(vitals) = report
                && let Some(boot) = self.admit(session, is_log_moving(&vitals))
            {
                self.handle_vitals(boot, vitals);
                self.sync(boot);
            }
            return;
        };
        // A relayed list may have waited for so long that its executor has died since.
        if !matches!(report, Report::Awaited(..)) {
            self.detector.handle_report(boot);
            self.handle_sign_of_life(boot);
        }
        match report.clipped() {
            Report::Vitals(vitals) => self.handle_vitals(boot, vitals),
            Report::Status(incarnation, status) if self.fleet.is_current(boot, incarnation) => {
                self.handle_status(boot, incarnation.program, status);
            }
            Report::Checkpointed { incarnation, checkpoint, from }
                if self.fleet.is_current(boot, incarnation) =>
            {
                let checkpoint = Some((checkpoint, from));
                self.program(incarnation.program).deferred =
                    Deferred { checkpoint, ..Deferred::default() };
                self.advance_history(incarnation.program);
            }
            Report::Adopted(incarnation, shift) if self.fleet.is_current(boot, incarnation) => {
                self.program(incarnation.program).deferred.adoption = Some(shift);
                self.advance_history(incarnation.program);
            }
            Report::DropFallback(incarnation) if self.fleet.is_current(boot, incarnation) => {
                self.handle_drop_fallback(incarnation);
            }
            Report::LongComputation(incarnation, at)
                if self.fleet.is_current(boot, incarnation) =>
            {
                self.split_span(incarnation.program, boot, at);
            }
            Report::WroteNothing(incarnation) if self.fleet.is_current(boot, incarnation) => {
                self.program(incarnation.program).wrote_nothing = true;
            }
            Report::NotUpgraded(incarnation, uid, why)
                if self.fleet.is_current(boot, incarnation) =>
            {
                self.handle_not_upgraded(boot, incarnation, &uid, &why);
            }
            Report::Awaited(anchor, programs) => self.note_inquiry(anchor, &programs),
            Report::AccessKnown(id, version) => self.handle_access_known(boot, id, version),
            Report::Located(question, durable) => self.handle_located(boot, question, durable),
            Report::Rescued(question, rescued) => self.handle_rescued(question, rescued),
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
            Report::ReplicaStalled(incarnation) => {
                self.fleet.change(incarnation.program, |program| {
                    let replica = program.replica.iter_mut().filter(|it| it.host == boot);
                    replica.for_each(|it| it.has_stalled = true);
                });
            }
            Report::Diverged(Incarnation { program, epoch }, text) => {
                let name = self.fleet.program(program).map(|it| it.spec.name.clone());
                let executor = &self.fleet.executors()[&boot].name;
                let text = format!("had a replay revoked in epoch {epoch} on {executor}: {text}");
                self.record_event(name.unwrap_or_else(|| program.to_string()), text);
            }
            Report::RefusedCode(module, why) => {
                let text = format!("refused machine code for module {:.12}: {why}", module.0);
                self.record_event(self.fleet.executors()[&boot].name.clone(), text);
            }
            Report::Warmed(id, is_warm) => self.handle_warmed(boot, id, is_warm),
            Report::Damaged(object) => self.handle_damaged(&[object]),
            Report::Audited(subject, findings) => self.handle_audited(boot, subject, findings),
            Report::Leftovers(programs) => self.handle_leftovers(boot, programs),
            Report::Modules(page) => self.progressed |= self.executor(boot).handle_modules(page),
            Report::Console { request, from, bytes } => {
                self.handle_reading(RequestId(request), Answer::Console(from, bytes));
            }
            Report::Streams { request, streams } => {
                let streams = streams.into_iter().map(|it| self.stream(it)).collect();
                self.handle_reading(RequestId(request), Answer::Streams(streams));
            }
            Report::Leaving => {
                self.executor(boot).departure = Departure::Leaving;
                self.record_event(self.fleet.executors()[&boot].name.clone(), "is shutting down");
            }
        }
    }

    /// States all that a newly connected executor should be doing.
    fn sync(&mut self, boot: Boot) {
        self.send_heartbeat_path(boot);
        self.audit.handle_hang_up(boot, self.now);
        for id in self.fleet.executors()[&boot].replicas().clone() {
            self.abandon_replica(id);
        }
        let mut assignments = Vec::new();
        let mut orders = Vec::new();
        for id in self.fleet.executors()[&boot].assigned() {
            let program = &self.fleet.programs()[id];
            let saved = program.saved.as_ref().expect("what is assigned has been saved");
            assignments.push(self.assignment(program, saved));
            if saved.stopping {
                orders.push(Order::Stop(saved.incarnation(*id)));
            } else if program.releasing.is_some() {
                orders.push(Order::Release(saved.incarnation(*id)));
            } else {
                orders.extend(program.upgrade_order());
            }
        }
        self.order(boot, Order::ClusterInfo(self.cluster_info()));
        self.module_list().into_iter().for_each(|order| self.order(boot, order));
        for page in Page::split(&assignments, ASSIGNMENTS_MAX) {
            self.order(boot, Order::Sync(page));
        }
        orders.into_iter().for_each(|order| self.order(boot, order));
        self.forget_candidate(boot);
        for id in self.fleet.executors()[&boot].standing_by().clone() {
            self.warm(id);
        }
        for id in
            self.fleet.executors()[&boot].standing_by() | self.fleet.executors()[&boot].assigned()
        {
            self.send_standby_address(id);
        }
        if self.fleet.executors()[&boot].departure == Departure::Dismissed {
            self.order(boot, Order::Dismissed);
        }
    }

    fn cluster_info(&self) -> ClusterInfo {
        ClusterInfo {
            anchors: self.anchor_contacts(),
            code_key: self.leader.vault.code_key().clone(),
            keys: self.rotation.saved.clone(),
            format: self.saved_format,
        }
    }

    fn module_list(&self) -> Vec<Order> {
        let modules: Vec<_> = self.module_users.keys().cloned().collect();
        Page::split(&modules, LIST_ITEMS_MAX).map(Order::Modules).collect()
    }

    pub(super) fn send_cluster_info(&mut self) {
        self.order_all(&[Order::ClusterInfo(self.cluster_info())]);
    }

    pub(super) fn send_modules(&mut self) {
        // A new leader comes here once for each module, before any node has connected.
        if !self.sessions.is_empty() {
            self.order_all(&self.module_list());
        }
    }

    fn order_all(&mut self, orders: &[Order]) {
        for session in self.fleet.executors().values().filter_map(|it| it.presence.session) {
            self.outputs.extend(orders.iter().map(|order| Output::Order(session, order.clone())));
        }
    }
}
