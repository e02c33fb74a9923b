//! Carries out the controller's orders: starts and ends incarnations, replicas and links.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use driftwood_net::Network;
use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::control::{
    AnchorContact, Assignment, Incarnation, LIST_ITEMS_MAX, Order, Report, Vitals, millis,
};
use driftwood_protocol::link::{Retirement, ToAnchor};
use driftwood_protocol::{Boot, History, ModuleHash, Offset, Page, Pages, ProgramId};
use futures::FutureExt;
use futures::future::RemoteHandle;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use crate::incarnation::{Anchor, Anchors, Halt, Life, Mail, Mailbox, Preparation};
use crate::link::{Dialler, Directory};
use crate::meters::Gauges;
use crate::roster::Roster;
use crate::services::{News, Services};

pub const TICK: Duration = Duration::from_millis(250);
const PRELOAD_RETRY: Duration = Duration::from_secs(10);
/// With the time that it takes to miss a link, this is as long as the controller waits for a silent
/// anchor. By then our programs would have been moved, if another executor could do better.
const AWAY_AFTER: Duration = Duration::from_secs(17);

/// An incarnation's task, kept after it has ended until the controller says to forget it.
struct Slot {
    id: Incarnation,
    mailbox: Mailbox,
    gauges: Arc<Gauges>,
    _task: RemoteHandle<()>,
}

struct Connection {
    anchor: Anchor,
    /// The uptime at which `anchor.link` last changed.
    since: Duration,
    /// How long there has been none, counted in ticks so that our own pauses are left out.
    missed_for: Duration,
    _task: AbortOnDropHandle<()>,
}

/// Owns every task of one boot, so dropping it ends them all.
pub struct Supervisor {
    boot: Boot,
    services: Arc<Services>,
    network: Arc<dyn Network>,
    directory: Arc<Directory>,
    roster: Roster,
    slots: BTreeMap<ProgramId, Slot>,
    preparations: BTreeMap<ProgramId, Preparation>,
    preloads: BTreeMap<ModuleHash, AbortOnDropHandle<()>>,
    /// The controller asks for a few at a time.
    audits: JoinSet<()>,
    connections: BTreeMap<Boot, Connection>,
    anchors: Anchors,
    assignment_pages: Pages<Assignment>,
    module_pages: Pages<ModuleHash>,
}

impl Supervisor {
    pub fn new(boot: Boot, services: Arc<Services>, network: Arc<dyn Network>) -> Self {
        Self {
            boot,
            services,
            network,
            directory: Arc::default(),
            roster: Roster::default(),
            slots: BTreeMap::new(),
            preparations: BTreeMap::new(),
            preloads: BTreeMap::new(),
            audits: JoinSet::new(),
            connections: BTreeMap::new(),
            anchors: Anchors::default(),
            assignment_pages: Pages::default(),
            module_pages: Pages::default(),
        }
    }

    pub fn handle_order(&mut self, order: Order) {
        match order {
            Order::Sync(page) => self.sync(page),
            Order::ClusterInfo(cluster_info) => {
                self.services.clock.set_format_level(cluster_info.format);
                self.services.journal.set_format_level(cluster_info.format);
                self.connect(cluster_info.anchors);
                self.services.modules.trust(cluster_info.code_key);
            }
            Order::Modules(page) => self.preload(page),
            Order::Relay(anchor, ended) => self.relay(anchor, ended),
            Order::Assign(assignment) => self.assign(assignment),
            Order::Saved(id, history) => {
                self.keep_layers(id, &history);
                self.roster.handle_saved(self.now(), id, history);
            }
            Order::Release(id) => self.halt(id, Halt::Release),
            Order::Stop(id) => self.halt(id, Halt::Stop),
            Order::Forget(id) => self.forget(id),
            Order::Warm(program, layers) => {
                self.services.tray.handle_checkpoint(program, &layers);
                self.services.shelf.fetch(program, layers);
            }
            Order::Discard(program) => self.services.shelf.discard(program),
            Order::Audit(subject, objects) => self.audit(subject, objects),
            Order::Rebase(program, layer) => self.post(program, Mail::Rebase(layer)),
            Order::Standby(program, standby) => self.post(program, Mail::Standby(standby)),
            Order::Prepare(assignment) => self.prepare(assignment),
            Order::Abandon(program) => _ = self.preparations.remove(&program),
            Order::ReadConsole { request, program, from } => {
                self.read_console(request, program, from)
            }
            Order::ListStreams { request, program } => {
                self.post(program, Mail::ListStreams { request });
            }
            // These end the boot, which is our owner's business.
            Order::Evicted | Order::Dismissed => {}
        }
    }

    pub fn handle_news(&mut self, news: News) {
        let now = self.now();
        let report = match news {
            News::Status(id, status) => self.roster.handle_status(id, status),
            News::Checkpointed(id, checkpoint, from) => {
                self.roster.handle_checkpoint(now, id, checkpoint, from)
            }
            News::Absorbed(id, at, chunks) => {
                return self.roster.handle_absorbed(now, id, at, chunks);
            }
            News::SlowReplay(program, place) => self.roster.handle_slow_replay(program, place),
            News::ModuleLoaded => return self.report_modules(),
            News::Link(anchor, link) => {
                if let Some(connection) = self.connections.get_mut(&anchor) {
                    (connection.anchor.link, connection.since) = (link, now);
                    (connection.anchor.is_away, connection.missed_for) = (false, Duration::ZERO);
                    self.announce_anchors();
                }
                None
            }
        };
        self.report(report);
    }

    /// Repeats what went unanswered, and brings `vitals` up to date.
    pub fn handle_tick(&mut self, vitals: &mut Vitals) {
        let now = self.now();
        let durable = self.services.log.durable();
        let chunks = |id: Incarnation| self.slots[&id.program].gauges.chunks.get();
        vitals.watermarks = self.roster.watermarks(durable, chunks);
        let reports = self.roster.poll_reports(now, chunks);
        self.report(reports);
        self.services.tails.expire();
        self.miss_anchors();
        self.services.tray.expire();

        vitals.unreachable = self.unreachable();
        vitals.memory_bytes = 0;
        for Slot { gauges, .. } in self.slots.values() {
            vitals.memory_bytes += gauges.memory_bytes.get();
            vitals.busy_us += gauges.busy_us.take();
            vitals.events += gauges.events.take();
        }
    }

    /// The anchors that have no link, and for how many milliseconds.
    pub fn unreachable(&self) -> BTreeMap<Boot, u64> {
        let down = self.connections.iter().filter(|(_, it)| it.anchor.link.is_none());
        down.map(|(boot, down)| (*boot, millis(self.now() - down.since))).collect()
    }

    fn miss_anchors(&mut self) {
        for connection in self.connections.values_mut().filter(|it| it.anchor.link.is_none()) {
            connection.missed_for += TICK;
            connection.anchor.is_away = connection.missed_for >= AWAY_AFTER;
        }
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
        self.audits = JoinSet::new();
        self.services.shelf.stand_down();
        self.services.shelf.report_leftovers();
    }

    fn assign(&mut self, assignment: Assignment) {
        let id = assignment.incarnation();
        match self.slots.get(&id.program).map(|slot| slot.id) {
            Some(known) if known > id => return,
            Some(known) if known < id => self.forget(known),
            _ => {}
        }
        let reports = self.roster.handle_assign(self.now(), id, assignment.history.clone());
        self.report(reports);
        self.services.shelf.keep(id.program, assignment.history.layers().copied().collect());
        // An incarnation is started once: a second start would not know what the first has written.
        if self.slots.contains_key(&id.program) {
            return;
        }

        let gauges = Arc::<Gauges>::default();
        let life = Life::new(
            self.services.clone(),
            id,
            assignment.spec.app.clone(),
            gauges.clone(),
            self.anchors.clone(),
        );
        let mailbox = life.mailbox();
        self.directory.write().insert(id.program, mailbox.clone());
        let span = tracing::info_span!("program", name = assignment.spec.name, epoch = id.epoch.0);
        let (life, task) = life
            .run(assignment, self.preparations.remove(&id.program))
            .instrument(span)
            .remote_handle();
        self.services.machine.spawn_program(Box::pin(life));
        self.slots.insert(id.program, Slot { id, mailbox, gauges, _task: task });
    }

    fn keep_layers(&self, id: Incarnation, history: &History) {
        if self.slots.get(&id.program).is_some_and(|slot| slot.id == id) {
            self.services.shelf.keep(id.program, history.layers().copied().collect());
        }
    }

    fn audit(&mut self, subject: Subject, objects: Vec<Object>) {
        while self.audits.try_join_next().is_some() {}
        let auditor = self.services.auditor.clone();
        self.audits.spawn(async move {
            let findings = auditor.audit_all(objects).await;
            _ = auditor.reports.send(Report::Audited(subject, findings));
        });
    }

    fn post(&self, program: ProgramId, mail: Mail) {
        if let Some(slot) = self.slots.get(&program) {
            slot.mailbox.post(mail);
        }
    }

    fn halt(&self, id: Incarnation, halt: Halt) {
        if let Some(slot) = self.slots.get(&id.program).filter(|slot| slot.id == id) {
            slot.mailbox.halt(halt);
        }
    }

    fn forget(&mut self, id: Incarnation) {
        if self.slots.get(&id.program).is_some_and(|slot| slot.id == id) {
            self.slots.remove(&id.program);
            self.directory.write().remove(&id.program);
            self.roster.handle_forget(id);
            self.services.shelf.disown(id.program);
        }
    }

    fn prepare(&mut self, assignment: Assignment) {
        let program = assignment.spec.id;
        let earlier = self.preparations.remove(&program);
        let round = Preparation::start(self.services.clone(), assignment, earlier);
        self.preparations.insert(program, round);
    }

    fn read_console(&self, request: u64, program: ProgramId, from: Offset) {
        match self.slots.get(&program).filter(|slot| self.roster.is_live(slot.id)) {
            Some(slot) => slot.mailbox.post(Mail::ReadConsole { request, from }),
            None => self.report([Report::Console { request, from, bytes: Vec::new() }]),
        }
    }

    fn connect(&mut self, contacts: BTreeMap<Boot, AnchorContact>) {
        let now = self.now();
        let carrier = self.services.machine.carrier();
        self.connections.retain(|anchor, _| contacts.contains_key(anchor));
        for (anchor, AnchorContact { link_address, draining }) in contacts {
            let connection = self.connections.entry(anchor).or_insert_with(|| {
                let dialler = Dialler {
                    network: self.network.clone(),
                    executor: self.boot,
                    anchor,
                    address: link_address,
                    directory: self.directory.clone(),
                };
                let news = self.services.news.clone();
                let run = dialler.run(move |link| _ = news.send(News::Link(anchor, link)));
                let task = AbortOnDropHandle::new(carrier.spawn(run));
                let (anchor, missed_for) = Default::default();
                Connection { anchor, since: now, missed_for, _task: task }
            });
            connection.anchor.draining = draining;
        }
        self.announce_anchors();
    }

    /// These need not wait at the gate, as the metadata store holds them.
    fn relay(&self, anchor: Boot, ended: Vec<Retirement>) {
        if let Some(link) = self.anchors.get(&anchor).and_then(|anchor| anchor.link.as_ref()) {
            ended.into_iter().for_each(|ended| link.send(ToAnchor::Retire(ended)));
        }
    }

    fn announce_anchors(&mut self) {
        let anchors =
            self.connections.iter().map(|(boot, connection)| (*boot, connection.anchor.clone()));
        let anchors = Arc::new(anchors.collect());
        if anchors != self.anchors {
            self.anchors = anchors;
            self.slots
                .values()
                .for_each(|slot| slot.mailbox.post(Mail::Anchors(self.anchors.clone())));
        }
    }

    fn preload(&mut self, page: Page<ModuleHash>) {
        let Some(modules) = self.module_pages.add(page) else { return };
        self.services.modules.retain(&modules);
        self.services.shelf.keep_modules(&modules);
        self.preloads.retain(|hash, _| modules.contains(hash));
        for hash in modules {
            let services = self.services.clone();
            self.preloads.entry(hash.clone()).or_insert_with(|| {
                spawn(async move {
                    while let Err(error) = services.code(&hash).await {
                        tracing::error!(%error, "a module is not ready for failovers");
                        tokio::time::sleep(PRELOAD_RETRY).await;
                    }
                })
            });
        }
        self.report_modules();
    }

    fn report_modules(&self) {
        let loaded = self.services.modules.loaded();
        self.report(Page::split(&loaded, LIST_ITEMS_MAX).map(Report::Modules));
    }

    fn report(&self, reports: impl IntoIterator<Item = Report>) {
        reports.into_iter().for_each(|report| _ = self.services.reports.send(report));
    }

    fn now(&self) -> Duration {
        self.services.clock.uptime()
    }
}

fn spawn<T: Send + 'static>(
    task: impl Future<Output = T> + Send + 'static,
) -> AbortOnDropHandle<T> {
    AbortOnDropHandle::new(tokio::spawn(task))
}
