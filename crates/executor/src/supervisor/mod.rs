//! Carries out the controller's orders: starts and ends incarnations, replicas and links.

mod measuring;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use driftwood_encryption::Keys;
use driftwood_protocol::audit::Check;
use driftwood_protocol::control::{
    Assignment, ClusterInfo, Incarnation, JoiningAnchor, LIST_ITEMS_MAX, Occasion, Order, Report,
    Status, millis,
};
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::long_sleep::SleepTime;
use driftwood_protocol::past::{COPY_TIMEOUT, Copying, Past};
use driftwood_protocol::trace::Poll;
use driftwood_protocol::turn_quota::TurnShares;
use driftwood_protocol::upgrade::Terms;
use driftwood_protocol::wall_clock::WallClock;
use driftwood_protocol::{Boot, History, Page, Pages, ProgramId, Spec, Tag};
use driftwood_worker::Anchors;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tracing::Instrument;

use crate::Executor;
use crate::connections::Connections;
use crate::consoles::Consoles;
use crate::disuse::IdleTimes;
use crate::forgotten::Forgotten;
use crate::holder::Holders;
use crate::idlers::Idlers;
use crate::incarnation::{CheckpointLimits, Driver, Gauges, Ports, Stirred, Usage, Waits};
use crate::mail::{Mail, Mailbox, News, Query};
use crate::preloads::Preloads;
use crate::repair::Repairer;
use crate::replays::Replays;
use crate::restore::Preparation;
use crate::roster::Roster;
use crate::sampler::Sampler;
use crate::succession::Succession;
use crate::usage::UsageMeter;

pub const TICK: Duration = Duration::from_millis(250);

/// An incarnation's task, kept after it has ended until the controller says to forget it.
struct Slot {
    id: Incarnation,
    app: Arc<str>,
    mailbox: Mailbox,
    gauges: Arc<Gauges>,
    /// What the gauges showed at the last tick.
    counted: Usage,
    /// The same at the last sample.
    sampled: (Duration, Waits),
    /// The most memory that they have shown.
    peak_bytes: u64,
    precedence: driftwood_worker::Precedence,
    _task: Box<dyn Send + Sync>,
}

/// Owns every task of one boot, so dropping it ends them all.
pub struct Supervisor {
    ports: Arc<Ports>,
    keys: Keys,
    limits: CheckpointLimits,
    holders: Holders,
    connections: Connections,
    anchors: Anchors,
    joining: Vec<JoiningAnchor>,
    roster: Roster,
    idlers: Idlers,
    idle_times: IdleTimes,
    slots: BTreeMap<ProgramId, Slot>,
    /// Stops that have come ahead of their assignments, on the present connection.
    early_stops: BTreeSet<Incarnation>,
    /// Those whose gauges are read in each tick.
    active: BTreeSet<ProgramId>,
    stirred: Stirred,
    usage: UsageMeter,
    sampler: Sampler,
    forgotten: Forgotten,
    wall: WallClock,
    /// What a leader last said of long sleepers' clock, and when.
    sleep_time: Option<(SleepTime, Duration)>,
    has_leader: bool,
    needs_seal: bool,
    next_extra_heap_at: Duration,
    drivers: Succession<ProgramId>,
    preparations: BTreeMap<ProgramId, Preparation>,
    preloads: Preloads,
    /// The controller asks for a few at a time.
    checks: JoinSet<()>,
    repairer: Repairer,
    consoles: Consoles,
    replays: Replays,
    /// An operator is waiting for each.
    errands: JoinSet<()>,
    assignment_pages: Pages<Assignment>,
}

impl Supervisor {
    pub fn new(ports: Arc<Ports>, executor: &Executor, connections: Connections) -> Self {
        Self {
            repairer: Repairer::new(ports.restorer.clone()),
            consoles: Consoles::new(ports.restorer.clone()),
            replays: Replays::new(ports.clone()),
            holders: ports.restorer.holders.clone(),
            ports,
            keys: executor.keys.clone(),
            limits: executor.limits,
            connections,
            anchors: Anchors::default(),
            joining: Vec::new(),
            roster: Roster::default(),
            idlers: Idlers::new(executor.limits.store_only_after),
            idle_times: IdleTimes::default(),
            slots: BTreeMap::new(),
            early_stops: BTreeSet::new(),
            active: BTreeSet::new(),
            stirred: Stirred::default(),
            usage: UsageMeter::default(),
            sampler: Sampler::default(),
            forgotten: Forgotten::default(),
            wall: WallClock::default(),
            sleep_time: None,
            has_leader: false,
            needs_seal: false,
            next_extra_heap_at: Duration::ZERO,
            drivers: Succession::new(),
            preparations: BTreeMap::new(),
            preloads: Preloads::default(),
            checks: JoinSet::new(),
            errands: JoinSet::new(),
            assignment_pages: Pages::default(),
        }
    }

    pub fn handle_order(&mut self, order: Order) {
        match order {
            Order::Sync(page) => self.sync(page),
            Order::ClusterInfo(cluster_info) => self.handle_cluster_info(cluster_info),
            Order::Modules(page) => {
                if self.preloads.handle_page(page, &self.ports.restorer) {
                    self.report_modules();
                }
            }
            Order::Credentials(credentials) => {
                let version = credentials.version;
                self.ports.links.set_credentials(credentials);
                self.report([Report::CredentialsPassed(version)]);
            }
            Order::Relay(anchor, fates) => self.relay(anchor, ToAnchor::Fates(fates)),
            Order::LookedUp(anchor, it) => self.relay(anchor, ToAnchor::LookedUp(it)),
            Order::ErrandDone(anchor, it) => self.relay(anchor, ToAnchor::ErrandDone(it)),
            Order::Sought(anchor, programs) => {
                programs.into_iter().for_each(|program| self.post(program, Mail::Sought(anchor)));
            }
            Order::Assign(assignment) => self.assign(assignment),
            Order::Saved(id, history) => self.handle_saved(id, history),
            Order::Permit(id, permit) => {
                self.ports.links.names.lock().handle_permit(id.program, &permit);
                self.post_to(id, Mail::Permit(permit));
            }
            Order::Release(id, unread_from) => self.post_to(id, Mail::Release(unread_from)),
            Order::PutAway(id, checkpoint) => self.post_to(id, Mail::PutAway(checkpoint)),
            Order::ReadStoredConsole(request, past, from) => {
                let claim = self.replays.claim_for_console(&past);
                let read = self.consoles.read(request, past, from, claim);
                self.run_errand(read);
            }
            Order::SaveConsole(past) => {
                let save = self.consoles.save(past);
                self.run_errand(save);
            }
            Order::Upgrade { incarnation, spec, wait_ms, drop_files, plan } => {
                self.upgrade(
                    incarnation,
                    spec,
                    Terms { wait: Duration::from_millis(wait_ms), drop_files, plan },
                );
            }
            Order::Locate(request) => {
                self.report([Report::Located(request, self.ports.log.durable())]);
            }
            Order::DryRun(request, order) => {
                self.replays.dry_run(request, self.peak_bytes(order.spec.id), *order)
            }
            Order::Review(question, review) => {
                self.replays.review(question, self.peak_bytes(review.spec.id), *review)
            }
            Order::StillWanted(numbers) => self.replays.handle_wanted(&numbers),
            Order::Stop(id) if self.slot(id).is_none() => _ = self.early_stops.insert(id),
            Order::Stop(id) => self.post_to(id, Mail::Stop),
            Order::ForceStop(id) => self.post_to(id, Mail::ForceStop),
            Order::Forget(id) => self.forget(id),
            Order::Keep(id, list) => self.holders.keep(id, list),
            Order::Hold(program, list) => self.holders.hold(program, list),
            Order::StandDown(program) => self.holders.stand_down(program),
            Order::Feed(program, standbys) => self.post(program, Mail::Feed(standbys)),
            Order::Discard(program) => self.holders.discard(program),
            Order::Check(check) => self.check(check),
            Order::Rebase(program, layer) => self.post(program, Mail::LayerLost(layer)),
            Order::Prepare(assignment, occasion) => self.prepare(assignment, occasion),
            Order::Suspected(owner) => self.report_forwarded(owner),
            Order::Abandon(program) => {
                self.preparations.remove(&program);
                self.post(program, Mail::WithdrawUpgrade);
            }
            Order::ReadConsole { request, program, from } => {
                self.post(program, Mail::Query(request, Query::Console(from)));
            }
            Order::CopyRecords(order) => self.copy_records(order),
            Order::ReadPast(request, poll, past) => self.read_past(request, poll, *past),
            Order::TurnShares(shares) => self.limit_turns(shares),
            Order::KeepTime(time) => self.sleep_time = Some((time, self.now())),
            Order::WasIdle(id, idle_ms) => self.idle_times.handle_inherited(id, idle_ms),
            Order::Copy { request, program, work } => {
                if let Some(slot) = self.slots.get(&program) {
                    self.idle_times.handle_use(self.now(), slot.id);
                }
                self.post(program, Mail::Query(request, Query::Copy(work)));
            }
            Order::ListStreams { request, program } => {
                self.post(program, Mail::Query(request, Query::Streams));
            }
            // These end the boot, which is our owner's business.
            Order::Evicted | Order::Dismissed => {}
        }
    }

    /// A new leader may not ask about every program for some seconds.
    pub fn handle_connected(&mut self) {
        self.early_stops.clear();
        self.report(self.sleep_time.map(|(SleepTime { tag, ms }, heard_at)| {
            Report::TimeKept(SleepTime {
                tag,
                ms: ms.saturating_add(millis(self.now() - heard_at)),
            })
        }));
        self.report_modules();
        self.report(self.roster.urgent_reports());
    }

    /// Whether it has lost track of what an incarnation has written, as when it is assigned one that it
    /// had forgotten. The boot must then end, so that its log is sealed and replayed.
    pub fn needs_seal(&self) -> bool {
        self.needs_seal
    }

    pub fn set_has_leader(&mut self, has_leader: bool) {
        self.has_leader = has_leader;
        self.ports.links.set_has_leader(has_leader);
        if !has_leader {
            self.preparations.keys().for_each(|&it| self.post(it, Mail::WithdrawUpgrade));
        }
    }

    pub fn handle_news(&mut self, news: News) {
        let now = self.now();
        let report = match news {
            News::Status(id, status) => {
                self.idlers.forget(id);
                self.report_disuse(now, id, &status);
                self.roster.handle_status(id, status)
            }
            News::Idle(id, timer) if self.slot(id).is_some() => {
                self.count_what_was_heard(now, id);
                self.idle_times.handle_idle(now, id, timer.is_some());
                return self.idlers.handle_idle(now, id, timer);
            }
            News::Idle(..) => return,
            News::Storable(id) => Some(Report::Storable(id)),
            News::Checkpointed(id, checkpoint, from, waited_after, shift) => {
                self.roster.handle_checkpoint(now, id, checkpoint, from, waited_after, shift)
            }
            News::LongComputation(id, at, chunks) => {
                return self.roster.handle_long_computation(now, id, at, chunks);
            }
            News::Adopted(id, shift) => self.roster.handle_adoption(now, id, shift),
            News::WroteNothing(id) => self.roster.handle_wrote_nothing(id),
            News::SlowReplay(program, place) => self.roster.handle_slow_replay(program, place),
            News::Unaccounted => return self.needs_seal = true,
            News::ModuleLoaded => return self.report_modules(),
            News::Link(anchor, is_open) => {
                self.connections.handle_link(now, anchor, is_open);
                return self.announce_anchors();
            }
        };
        self.report(report);
    }

    fn report_disuse(&mut self, now: Duration, id: Incarnation, status: &Status) {
        self.count_what_was_heard(now, id);
        let disuse = self.idle_times.handle_status(now, id);
        if matches!(status, Status::PutAway(..) | Status::Released(_) | Status::Upgraded(..))
            && self.slot(id).is_some()
        {
            self.report(disuse.map(|it| Report::Unused(id, it)));
        }
    }

    fn count_what_was_heard(&mut self, now: Duration, id: Incarnation) {
        if let Some(usage) = self.slot(id).map(|it| it.gauges.get()) {
            self.idle_times.handle_heard(now, id, usage.opened + usage.events);
        }
    }

    fn limit_turns(&mut self, shares: TurnShares) {
        let changed =
            BTreeMap::from_iter(self.ports.admission.with(|it, now| it.handle_shares(now, shares)));
        for slot in self.slots.values().take_while(|_| !changed.is_empty()) {
            if let Some(&is_limited) = changed.get(&*slot.app) {
                _ = slot.mailbox.send(Mail::Limited(is_limited));
            }
        }
        self.report_turn_use();
    }

    fn report_turn_use(&self) {
        self.report(self.ports.admission.with(|it, _| it.poll_turn_use()).map(Report::TurnUse));
    }

    /// The anchors that have no link, and for how many milliseconds.
    pub fn unreachable(&self) -> BTreeMap<Boot, u64> {
        self.connections.unreachable(self.now())
    }

    fn handle_cluster_info(&mut self, cluster_info: ClusterInfo) {
        if let Some(ring) = &cluster_info.keys {
            self.keys.set(ring);
            self.ports.log.start();
        }
        self.ports.restorer.layers.cache.store().set_custody(!cluster_info.is_custody_in_doubt);
        self.idle_times.handle_lifetimes(cluster_info.idle_ms);
        self.ports.restorer.modules.trust(cluster_info.code_key);
        for anchor in std::mem::replace(&mut self.joining, cluster_info.joining) {
            let is_known = cluster_info.anchors.contains_key(&anchor.hello.boot)
                || self.joining.contains(&anchor);
            self.report((!is_known).then(|| Report::UnsavedAnchor(Box::new(anchor))));
        }
        self.connections.handle_contacts(self.now(), cluster_info.anchors);
        self.announce_anchors();
    }

    fn sync(&mut self, page: Page<Assignment>) {
        let Some(assignments) = self.assignment_pages.add(page) else { return };
        let owned: BTreeSet<_> = assignments.iter().map(Assignment::incarnation).collect();
        let ids = self.slots.values().map(|slot| slot.id);
        for id in ids.filter(|id| !owned.contains(id)).collect::<Vec<_>>() {
            self.forget(id);
        }
        assignments.into_iter().for_each(|assignment| self.assign(assignment));
        self.preparations.clear();
        self.checks = JoinSet::new();
        self.holders.report_all();
    }

    fn assign(&mut self, assignment: Assignment) {
        let id = assignment.incarnation();
        match self.slots.get(&id.program).map(|slot| slot.id) {
            Some(known) if known > id => return,
            Some(known) if known < id => self.forget(known),
            _ => {}
        }
        let from = assignment.history.latest.open_span().map(|it| it.from).unwrap_or_default();
        if !self.slots.contains_key(&id.program) && self.forgotten.may_have_run(id, from) {
            tracing::error!(?id, "told to start an incarnation that has already run here");
            self.needs_seal = true;
            return;
        }
        let reports = self.roster.handle_assign(self.now(), id, assignment.history.clone());
        self.report(reports);
        self.holders.own(id, &assignment.history);
        self.holders.set_lenders(id.program, assignment.holders.clone());
        self.ports.links.names.lock().handle_assign(&assignment.spec, &assignment.permit);
        // An incarnation is started once: a second start would not know what the first has written.
        if self.slots.contains_key(&id.program) {
            assignment.history.bases().for_each(|base| self.post(id.program, Mail::Base(base)));
            return self.post_to(id, Mail::Permit(assignment.permit));
        }

        let ((mailbox, mail), gauges) =
            (mpsc::unbounded_channel(), Arc::new(Gauges::new(id.program, self.stirred.clone())));
        if self.early_stops.remove(&id) {
            _ = mailbox.send(Mail::Stop);
        }
        if self.ports.admission.with(|it, _| it.has_limit(&assignment.spec.app)) {
            _ = mailbox.send(Mail::Limited(true));
        }
        self.ports.links.register(id.program, mailbox.clone());
        self.idle_times.handle_start(id, &assignment.spec.app);
        let span = tracing::info_span!("program", name = assignment.spec.name, epoch = id.epoch.0);
        let app = assignment.spec.app.as_str().into();
        let preparation = self.preparations.remove(&id.program);
        let limits = self.limits.with_jitter(self.ports.platform.random());
        let (anchors, ports, shared) = (self.anchors.clone(), self.ports.clone(), gauges.clone());
        // It is made on the I/O runtime, which its timer then belongs to.
        let run = async move {
            Driver::new(assignment, preparation, limits, anchors, ports, shared, mail).run().await;
        };
        let run = self.drivers.follow(id.program, run.instrument(span));
        let task = self.ports.platform.spawn_incarnation(Box::pin(run));
        let slot = Slot {
            id,
            app,
            mailbox,
            gauges,
            precedence: Default::default(),
            counted: Usage::default(),
            sampled: Default::default(),
            peak_bytes: 0,
            _task: task,
        };
        self.slots.insert(id.program, slot);
    }

    fn handle_saved(&mut self, id: Incarnation, history: History) {
        if self.slot(id).is_some() {
            history.bases().for_each(|base| self.post(id.program, Mail::Base(base)));
        }
        self.roster.handle_saved(self.now(), id, history);
    }

    fn forget(&mut self, id: Incarnation) {
        if self.slot(id).is_some() {
            self.slots.remove(&id.program);
            self.forgotten.handle_forget(self.now(), id, self.ports.log.next().next());
            self.ports.links.unregister(id.program);
            self.roster.handle_forget(id);
            self.idlers.forget(id);
            self.idle_times.forget(id);
            self.holders.release(id.program);
        }
    }

    fn prepare(&mut self, assignment: Assignment, occasion: Occasion) {
        let program = assignment.spec.id;
        self.holders.hush();
        let earlier = self.preparations.remove(&program);
        self.preparations
            .insert(program, self.ports.restorer.clone().prepare(assignment, occasion, earlier));
    }

    fn report_forwarded(&self, owner: Boot) {
        let writers = self.ports.restorer.tails.forwarded.writers_to(owner);
        self.holders.report(writers.iter().map(|it| it.program));
        self.report(writers.chunks(LIST_ITEMS_MAX).map(|it| Report::Forwarded(it.to_vec())));
    }

    /// The new code's worker waits as a replica for the assignment that follows the upgrade's commit.
    fn upgrade(&mut self, id: Incarnation, spec: Arc<Spec>, terms: Terms) {
        if self.slot(id).is_some() {
            let (preparation, bequest) = Preparation::for_successor();
            self.preparations.insert(id.program, preparation);
            self.post(id.program, Mail::Upgrade(spec, terms, Some(bequest)));
        }
    }

    fn copy_records(&mut self, order: Box<Copying>) {
        let (restorer, tag) = (self.ports.restorer.clone(), Tag(self.ports.platform.random()));
        self.run_errand(async move {
            let copied =
                tokio::time::timeout(COPY_TIMEOUT, restorer.copy_records(&order, tag)).await;
            Some(Report::RecordsCopied(order.program, order.ticket, copied.ok()?))
        });
    }

    /// The leader's word of how far our log is durable may be older than the turn that a user has just seen.
    fn read_past(&mut self, request: u64, poll: Poll, mut past: Past) {
        past.close(self.ports.log.durable());
        let polled = self.replays.read(poll, self.peak_bytes(past.program), past);
        self.run_errand(async move { Some(Report::PastRead(request, polled.await)) });
    }

    fn run_errand(&mut self, errand: impl Future<Output = Option<Report>> + Send + 'static) {
        while self.errands.try_join_next().is_some() {}
        let outbox = self.ports.outbox.clone();
        self.errands
            .spawn(async move { errand.await.into_iter().for_each(|it| outbox.report(it)) });
    }

    fn check(&mut self, check: Check) {
        while self.checks.try_join_next().is_some() {}
        let (repairer, ports) = (self.repairer.clone(), self.ports.clone());
        self.checks.spawn(async move {
            ports
                .outbox
                .report(Report::Checked(repairer.check(check, ports.platform.random()).await));
        });
    }

    /// These need not wait at the gate, as the metadata store holds them.
    fn relay(&self, anchor: Boot, answer: ToAnchor) {
        if let Some((_, link)) = self.ports.links.current(anchor) {
            link.send(answer);
        }
    }

    fn announce_anchors(&mut self) {
        let anchors = self.connections.anchors();
        if anchors != self.anchors {
            self.post_to_all(|| Mail::Anchors(anchors.clone()));
            self.anchors = anchors;
        }
    }

    fn peak_bytes(&self, program: ProgramId) -> u64 {
        self.slots.get(&program).map_or(0, |it| it.peak_bytes)
    }

    fn slot(&self, id: Incarnation) -> Option<&Slot> {
        self.slots.get(&id.program).filter(|slot| slot.id == id)
    }

    fn post(&self, program: ProgramId, mail: Mail) {
        if let Some(slot) = self.slots.get(&program) {
            _ = slot.mailbox.send(mail);
        }
    }

    fn post_to(&self, id: Incarnation, mail: Mail) {
        if let Some(slot) = self.slot(id) {
            _ = slot.mailbox.send(mail);
        }
    }

    fn post_to_all(&self, mail: impl Fn() -> Mail) {
        self.slots.values().for_each(|slot| _ = slot.mailbox.send(mail()));
    }

    fn report_modules(&self) {
        let loaded = self.ports.restorer.modules.loaded();
        self.report(Page::split(&loaded, LIST_ITEMS_MAX).map(Report::Modules));
    }

    fn report(&self, reports: impl IntoIterator<Item = Report>) {
        let reports = reports.into_iter().filter(|report| self.may_report(report));
        reports.for_each(|report| self.ports.outbox.report(report));
    }

    /// A checkpoint that is reported stays until a leader answers. So none is reported to no leader, or they
    /// would pile up. The roster repeats the newest.
    fn may_report(&self, report: &Report) -> bool {
        let Report::Checkpointed { incarnation, checkpoint, .. } = report else { return true };
        self.has_leader && self.holders.keep_for_report(*incarnation, &checkpoint.layers)
    }

    fn now(&self) -> Duration {
        self.ports.clock.uptime()
    }
}
