//! What the leader knows of each executor, and the messages that it exchanges with it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::clip::Clip;
use driftwood_protocol::control::{
    ASSIGNMENTS_MAX, ClusterInfo, Hello, Incarnation, LIST_ITEMS_MAX, Order, Report, Vitals,
};
use driftwood_protocol::timeouts::{LOG_EVICT_AFTER, STALLED_AFTER};
use driftwood_protocol::{Boot, ModuleHash, Page, Pages, ProgramId};

use super::cut_off::Reachability;
use super::heartbeats::Heartbeats;
use super::presence::Presence;
use super::program::Deferred;
use super::strain::{FULL_PERCENT, Strain};
use super::{Answer, Cluster, Output, RequestId, SessionId};
use crate::view::Cause;

pub struct Executor {
    pub name: String,
    pub rack: String,
    pub presence: Presence,
    /// When this leader first knew of it.
    pub joined_at: Duration,
    pub heartbeats: Heartbeats,
    pub vitals: Vitals,
    pub modules: BTreeSet<ModuleHash>,
    module_pages: Pages<ModuleHash>,
    /// Whether the metadata store knows this boot. No span may name it before.
    pub is_saved: bool,
    pub is_suspect: bool,
    /// An operator wants it empty.
    pub is_drained: bool,
    /// It cannot reach an anchor or a store, while others can, or its disk hangs.
    pub is_cut_off: bool,
    /// The anchors that it has long been unable to reach, while some other executor can.
    pub lacked_anchors: BTreeSet<Boot>,
    pub store: Reachability,
    pub metadata: Reachability,
    pub strain: Strain,
    pub departure: Departure,
    /// Why it was evicted, and the event that tells of it.
    pub eviction: Option<(Cause, u64)>,
    /// What the last attempt to seal its log ran into.
    pub why_unsealed: Option<String>,

    /// Its programs according to the leader's latest decisions, which may not be saved yet.
    pub owned: BTreeSet<ProgramId>,
    /// Its programs according to the metadata store. It has been told only of these.
    pub assigned: BTreeSet<ProgramId>,
    /// Programs that were moved off it, and may not be live again yet.
    pub departed: BTreeSet<ProgramId>,
    /// Others' programs that it holds a replica of.
    pub replicas: BTreeSet<ProgramId>,
    /// Others' programs that it is the standby of.
    pub standing_by: BTreeSet<ProgramId>,
    /// Those of them whose checkpoints it has yet to download, is late with, or has failed to get, and since when.
    pub backlog: BTreeMap<ProgramId, Duration>,
    /// Programs whose checkpoints it failed to get as a candidate, and when it may be asked again.
    pub failed_candidacies: BTreeMap<ProgramId, Duration>,
    /// When one of its backlog was last given to another standby.
    pub relieved_at: Option<Duration>,
    /// How many of its programs each other executor is the standby of.
    pub standbys: BTreeMap<Boot, usize>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Departure {
    Staying,
    Leaving,
    Dismissed,
}

impl Executor {
    pub fn new(hello: &Hello, heartbeat_key: [u8; 32], now: Duration) -> Self {
        Self {
            name: hello.name.clone(),
            rack: hello.rack.clone(),
            presence: Presence::default(),
            joined_at: now,
            heartbeats: Heartbeats::new(heartbeat_key),
            vitals: Vitals::default(),
            modules: BTreeSet::new(),
            module_pages: Pages::default(),
            is_saved: false,
            is_suspect: false,
            is_drained: false,
            is_cut_off: false,
            lacked_anchors: BTreeSet::new(),
            store: Reachability::default(),
            metadata: Reachability::default(),
            strain: Strain::default(),
            departure: Departure::Staying,
            eviction: None,
            why_unsealed: None,
            owned: BTreeSet::new(),
            assigned: BTreeSet::new(),
            departed: BTreeSet::new(),
            replicas: BTreeSet::new(),
            standing_by: BTreeSet::new(),
            backlog: BTreeMap::new(),
            failed_candidacies: BTreeMap::new(),
            relieved_at: None,
            standbys: BTreeMap::new(),
        }
    }

    /// Whether its heartbeats arrive and its log grows.
    pub fn is_healthy(&self) -> bool {
        self.presence.is_responsive() && is_log_moving(&self.vitals) && !self.is_stuck()
    }

    /// Whether it has stopped following orders.
    pub fn is_stuck(&self) -> bool {
        Duration::from_millis(self.vitals.orders_stalled_ms) >= STALLED_AFTER
    }

    pub fn reaches(&self, anchor: Boot) -> bool {
        self.presence.is_responsive() && !self.lacks(anchor)
    }

    /// Whether it has no link to the anchor, or none that lasts.
    pub fn lacks(&self, anchor: Boot) -> bool {
        self.vitals.unreachable.contains_key(&anchor) || self.vitals.flapping.contains_key(&anchor)
    }

    /// Whether it has been, or is about to be, declared safe to kill.
    pub fn is_retiring(&self) -> bool {
        self.is_drained || self.departure != Departure::Staying
    }

    /// Whether a program that needs an owner may come here.
    pub fn is_eligible(&self) -> bool {
        self.is_saved && self.is_healthy() && !self.is_retiring()
    }

    /// Whether a program that could also stay where it is may come here.
    pub fn accepts_new_programs(&self) -> bool {
        self.is_eligible() && self.can_restore() && !self.is_overloaded()
    }

    pub fn is_overloaded(&self) -> bool {
        self.vitals.overloaded || self.memory_percent_with(0) >= FULL_PERCENT
    }

    /// One that lacks the metadata store is avoided at once, since it can read no log.
    pub fn can_restore(&self) -> bool {
        !self.is_cut_off && !self.vitals.metadata_down
    }

    /// Whether it can be the standby of others' programs.
    pub fn may_stand_by(&self) -> bool {
        self.is_eligible() && !self.is_cut_off
    }

    pub fn load(&self) -> usize {
        self.owned.len() + self.replicas.len()
    }

    /// By how many tenths its memory is more than half full. Up to half, only the number of programs
    /// matters.
    pub fn memory_pressure(&self) -> u64 {
        (self.memory_percent_with(0) / 10).saturating_sub(5)
    }

    /// How full its memory is about to be, with `more_bytes`. Programs that it has been given since
    /// it measured are taken to be like the others.
    pub fn memory_percent_with(&self, more_bytes: u64) -> u64 {
        let Vitals { memory, programs, .. } = self.vitals;
        let each = memory.used_bytes / programs.max(1) as u64;
        let unmeasured = each.saturating_mul(self.load().saturating_sub(programs.max(1)) as u64);
        memory.percent_with(unmeasured.saturating_add(more_bytes))
    }
}

fn is_log_moving(vitals: &Vitals) -> bool {
    Duration::from_millis(vitals.stalled_ms) <= LOG_EVICT_AFTER
}

impl Cluster {
    /// For boots from the indexes, which hold only executors that exist.
    pub(super) fn executor(&mut self, boot: Boot) -> &mut Executor {
        self.executors.get_mut(&boot).expect("an index named an executor that is gone")
    }

    /// An order to an executor that is not connected is dropped, because `Sync` will restate it.
    pub(super) fn order(&mut self, boot: Boot, order: Order) {
        if let Some(session) = self.executors.get(&boot).and_then(|it| it.presence.session) {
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
            Report::Status(incarnation, status) if self.is_current(boot, incarnation) => {
                self.handle_status(boot, incarnation.program, status);
            }
            Report::Checkpointed { incarnation, checkpoint, from }
                if self.is_current(boot, incarnation) =>
            {
                let checkpoint = Some((checkpoint, from));
                self.program(incarnation.program).deferred =
                    Deferred { checkpoint, ..Deferred::default() };
                self.advance_history(incarnation.program);
            }
            Report::Adopted(incarnation, shift) if self.is_current(boot, incarnation) => {
                self.program(incarnation.program).deferred.adoption = Some(shift);
                self.advance_history(incarnation.program);
            }
            Report::DropFallback(incarnation) if self.is_current(boot, incarnation) => {
                self.handle_drop_fallback(incarnation);
            }
            Report::LongComputation(incarnation, at) if self.is_current(boot, incarnation) => {
                self.split_span(incarnation.program, boot, at);
            }
            Report::WroteNothing(incarnation) if self.is_current(boot, incarnation) => {
                self.program(incarnation.program).wrote_nothing = true;
            }
            Report::NotUpgraded(incarnation, uid, why) if self.is_current(boot, incarnation) => {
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
                let program = self.programs.get_mut(&incarnation.program);
                let replica = program.and_then(|program| program.replica.as_mut());
                replica
                    .filter(|it| it.host == boot)
                    .into_iter()
                    .for_each(|it| it.has_stalled = true);
            }
            Report::Diverged(Incarnation { program, epoch }, text) => {
                let name = self.programs.get(&program).map(|it| it.spec.name.clone());
                let executor = &self.executors[&boot].name;
                let text = format!("had a replay revoked in epoch {epoch} on {executor}: {text}");
                self.record_event(name.unwrap_or_else(|| program.to_string()), text);
            }
            Report::RefusedCode(module, why) => {
                let text = format!("refused machine code for module {:.12}: {why}", module.0);
                self.record_event(self.executors[&boot].name.clone(), text);
            }
            Report::Warmed(id, is_warm) => self.handle_warmed(boot, id, is_warm),
            Report::Damaged(object) => self.handle_damaged(&[object]),
            Report::Audited(subject, findings) => self.handle_audited(boot, subject, findings),
            Report::Leftovers(programs) => self.handle_leftovers(boot, programs),
            Report::Modules(page) => {
                if let Some(modules) = self.executor(boot).module_pages.add(page) {
                    self.executor(boot).modules = modules.into_iter().collect();
                    self.progressed = true;
                }
            }
            Report::Console { request, from, bytes } => {
                self.handle_reading(RequestId(request), Answer::Console(from, bytes));
            }
            Report::Streams { request, streams } => {
                let streams = streams.into_iter().map(|it| self.stream(it)).collect();
                self.handle_reading(RequestId(request), Answer::Streams(streams));
            }
            Report::Leaving => {
                self.executor(boot).departure = Departure::Leaving;
                self.record_event(self.executors[&boot].name.clone(), "is shutting down");
            }
        }
    }

    /// States all that a newly connected executor should be doing.
    fn sync(&mut self, boot: Boot) {
        self.send_heartbeat_path(boot);
        self.audit.handle_hang_up(boot, self.now);
        for id in self.executors[&boot].replicas.clone() {
            self.abandon_replica(id);
        }
        let mut assignments = Vec::new();
        let mut orders = Vec::new();
        for id in &self.executors[&boot].assigned {
            let program = &self.programs[id];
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
        self.reviews.forget_candidate(boot);
        for id in self.executors[&boot].standing_by.clone() {
            self.warm(id);
        }
        for id in &self.executors[&boot].standing_by | &self.executors[&boot].assigned {
            self.send_standby_address(id);
        }
        if self.executors[&boot].departure == Departure::Dismissed {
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
        for session in self.executors.values().filter_map(|it| it.presence.session) {
            self.outputs.extend(orders.iter().map(|order| Output::Order(session, order.clone())));
        }
    }
}
