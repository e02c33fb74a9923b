//! The task that turns one incarnation's state machine, and does what it asks.
//!
//! This file has the loop and the path of an event. [`restores`], [`captures`] and [`upgrades`] each
//! own their state, and are only lent the worker and the [`jobs`].

mod captures;
mod jobs;
mod last_entries;
mod restores;
mod upgrades;

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::{self, Assignment, Status};
use driftwood_protocol::link::ToAnchor;
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Position, Spec};
use driftwood_tasks::yield_turn;
use driftwood_worker::{Anchors, Depth, Event};
use futures::FutureExt;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Sleep, sleep};

use self::captures::Captures;
use self::jobs::{Done, Jobs};
use self::restores::Restores;
use self::upgrades::Upgrades;
use super::action::{Action, Awaiting, Input};
use super::gauges::Gauges;
use super::limits::CheckpointLimits;
use super::machine::Incarnation;
use crate::admission::{SharedAdmission, Stage};
use crate::history::recent::Appender;
use crate::holder::Peers;
use crate::link::Links;
use crate::log::forwarding::Route;
use crate::log::{Log, Output, Tick};
use crate::mail::{Mail, News, Outbox, Urgency};
use crate::platform::{Clock, Platform};
use crate::restore::{Preparation, Replica, Restored, Restorer};
use crate::scheduled_worker::ScheduledWorker;

/// How long the end of a program waits for its console to be stored. After that, the leader has it rebuilt.
const CONSOLE_TIMEOUT: Duration = Duration::from_secs(3);

/// After this many inputs in a row, other programs get the thread.
const INPUTS_PER_TURN: usize = 32;

/// The parts of an executor that its incarnations act through.
pub struct Ports {
    pub platform: Arc<dyn Platform>,
    pub clock: Arc<Clock>,
    pub log: Arc<Log>,
    pub links: Arc<Links>,
    pub admission: Arc<SharedAdmission>,
    pub restorer: Arc<Restorer>,
    pub peers: Peers,
    pub outbox: Outbox,
    /// Where work goes that is too long for the I/O runtime.
    pub jobs: Handle,
}

pub struct Driver {
    incarnation: Incarnation,
    id: control::Incarnation,
    spec: Arc<Spec>,
    ports: Arc<Ports>,
    gauges: Arc<Gauges>,
    mail: mpsc::UnboundedReceiver<Mail>,
    /// Syncs that have ended, in order.
    synced: (mpsc::UnboundedSender<Input>, mpsc::UnboundedReceiver<Input>),
    restores: Restores,
    worker: Option<Box<ScheduledWorker>>,
    upgrades: Upgrades,
    jobs: Jobs,
    captures: Captures,
    route: Route,
    /// Set if the program keeps a history.
    recent: Option<Appender>,
    /// The tick that waits for the worker's answer.
    tick: Option<Tick>,
    alarm: Pin<Box<Sleep>>,
    /// The uptime for which the alarm is set.
    alarm_at: Duration,
}

/// Takes the program out of the executor's admission, however its task ends.
struct Seat(Arc<Ports>, Arc<Spec>);

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.admission.with(|it, now| {
            it.handle_stage(now, self.1.id, &self.1.app, Stage::Idle);
            it.lodging.handle_gone(now, self.1.id);
        });
    }
}

impl Driver {
    /// `preparation` is a replica that may have been begun before the assignment.
    pub fn new(
        assignment: Assignment,
        preparation: Option<Preparation>,
        limits: CheckpointLimits,
        anchors: Anchors,
        ports: Arc<Ports>,
        gauges: Arc<Gauges>,
        mail: mpsc::UnboundedReceiver<Mail>,
    ) -> Self {
        let (id, spec) = (assignment.incarnation(), assignment.spec.clone());
        let synced = mpsc::unbounded_channel();
        let (percent, inputs) = (limits.evict_above_percent, synced.0.clone());
        Self {
            captures: Captures::new(id, spec.clone(), ports.clone(), percent, inputs),
            restores: Restores::new(id, spec.clone(), ports.clone(), preparation),
            upgrades: Upgrades::new(id, ports.clone()),
            jobs: Jobs::new(ports.jobs.clone()),
            recent: ports.restorer.recent.appender(id, &spec),
            route: ports.log.forwarder.route(id),
            incarnation: Incarnation::new(assignment, limits, anchors),
            id,
            spec,
            ports,
            gauges,
            mail,
            synced,
            tick: None,
            worker: None,
            alarm: Box::pin(sleep(Duration::ZERO)),
            alarm_at: Duration::ZERO,
        }
    }

    pub async fn run(mut self) {
        let _seat = Seat(self.ports.clone(), self.spec.clone());
        if let Err(panic) = AssertUnwindSafe(self.run_until_ended()).catch_unwind().await {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref().copied()).unwrap_or_default();
            self.give_up(format!("its task panicked: {text}"));
        }
    }

    /// A bug that one program provokes must cost its neighbours nothing. Stopping is as safe as a crash,
    /// so the program can go on elsewhere once all that it has appended is durable.
    fn give_up(self, why: String) {
        tracing::error!(why, "giving the program up");
        let (id, ports, needs_seal) = (self.id, self.ports.clone(), self.upgrades.has_journaled());
        drop(self);
        let outbox = ports.outbox.clone();
        if needs_seal {
            return outbox.tell(News::Unaccounted);
        }
        let report =
            move |at: Position| outbox.tell(News::Status(id, Status::GivenUp(at.next(), why)));
        ports.log.when_synced(report, Urgency::AtOnce);
    }

    async fn run_until_ended(&mut self) {
        let (mut now, mut inputs) = (self.ports.clock.uptime(), 0);
        while !self.incarnation.has_ended() {
            let standing = self.captures.standing(self.incarnation.usage().busy);
            let are_cores_short = self.ports.restorer.scheduler.guests.is_in_use();
            self.incarnation.set_conditions(
                standing,
                self.ports.platform.memory(),
                are_cores_short,
            );
            while self.incarnation.deadline().is_some_and(|deadline| deadline <= now) {
                let meters = &self.ports.restorer.layers.meters;
                self.incarnation.set_store_down(meters.is_whole_store_down());
                self.incarnation.handle_timeout(now);
            }
            self.act();
            if let Some(span) = self.incarnation.halted_for() {
                // The entry that it waits for must not wait for its worker.
                self.tick = None;
                let read =
                    Box::pin(last_entries::read(self.ports.clone(), self.id.program, span)).await;
                now = self.ports.clock.uptime();
                self.incarnation.handle(now, Input::LogRead(read));
                continue;
            }
            self.set_alarm(now);
            if inputs >= INPUTS_PER_TURN {
                inputs = 0;
                yield_turn().await;
            }
            now = poll_fn(|cx| self.poll_inputs(cx, &mut inputs)).await;
        }
        self.act();
        // In case a copy that has gone bad is why it ended.
        self.ports.restorer.layers.distrust(self.id.program);
    }

    /// Ringing early costs one idle round. Setting the alarm for every event would cost more.
    fn set_alarm(&mut self, now: Duration) {
        let deadline = self.incarnation.deadline().unwrap_or(Duration::MAX);
        if deadline < self.alarm_at || self.alarm_at <= now || self.alarm.is_elapsed() {
            self.alarm_at = deadline;
            self.alarm.as_mut().reset(self.ports.clock.instant(deadline));
        }
    }

    /// Handles one input, or all that a worker says of one time slice, and returns the time.
    /// `in_a_row` counts them since the task last waited.
    fn poll_inputs(&mut self, cx: &mut Context<'_>, in_a_row: &mut usize) -> Poll<Duration> {
        let Poll::Ready(mut input) = self.poll_input(cx) else {
            *in_a_row = 0;
            return Poll::Pending;
        };
        let now = self.ports.clock.uptime();
        self.incarnation.set_wall(now, self.ports.platform.wall());
        loop {
            *in_a_row += 1;
            let has_more = matches!(
                input,
                Some(Input::Event(Event::Chunk(_) | Event::Turn(_) | Event::Frame(..)))
            );
            input.into_iter().for_each(|input| self.incarnation.handle(now, input));
            match (has_more && *in_a_row < INPUTS_PER_TURN).then(|| self.poll_worker(cx)) {
                Some(Poll::Ready(next)) => input = next,
                _ => return Poll::Ready(now),
            }
        }
    }

    /// Mail comes first, so that all that has arrived goes to the worker in one write.
    fn poll_input(&mut self, cx: &mut Context<'_>) -> Poll<Option<Input>> {
        if let Poll::Ready(Some(mut mail)) = self.mail.poll_recv(cx) {
            match &mut mail {
                Mail::Feed(standbys) => {
                    let addresses = standbys.addresses.iter().filter_map(Option::as_deref);
                    self.route.lead_to(&Vec::from_iter(addresses));
                    self.captures.set_standbys(std::mem::take(standbys));
                }
                Mail::Frame(.., Urgency::Gathered) if self.tick.is_none() => {
                    self.tick = self.ports.log.join_tick();
                }
                Mail::Upgrade(.., bequest) => self.upgrades.set_bequest(bequest.take()),
                _ => {}
            }
            return Poll::Ready(Some(Input::Mail(mail)));
        }
        if let Poll::Ready(input) = self.synced.1.poll_recv(cx) {
            return Poll::Ready(match input {
                Some(Input::Backlog(_)) => {
                    let (bytes, worker) =
                        (self.incarnation.usage().memory_bytes, self.worker.as_deref());
                    Some(Input::Backlog(self.captures.handle_change(bytes, worker, &mut self.jobs)))
                }
                input => input,
            });
        }
        if let Poll::Ready(done) = self.jobs.poll_done(cx) {
            return Poll::Ready(self.handle_done(done));
        }
        if let Poll::Ready(built) = self.restores.poll_built(cx) {
            return Poll::Ready(Some(Input::Restored(Box::new(built.map(|it| self.adopt(it))))));
        }
        if let Poll::Ready(input) = self.poll_worker(cx) {
            return Poll::Ready(input);
        }
        // Only now has all that the worker said reached the log.
        self.tick.take_if(|_| !self.incarnation.awaits_gathered_answer());
        self.alarm.as_mut().poll(cx).map(|()| None)
    }

    fn handle_done(&mut self, done: Done) -> Option<Input> {
        match (done, &mut self.worker) {
            (Done::Input(input), _) => return Some(input),
            (Done::Backing(Some(files), evict), Some(worker)) => worker.back_with(files, evict),
            (Done::Backing(..), _) => {}
            (Done::Upgrade(step), _) => return Some(self.upgrades.handle_step(step)),
        }
        None
    }

    fn adopt(&mut self, replica: Replica) -> Restored {
        let (restored, worker, chain) = replica.into_parts();
        self.captures.handle_restored(chain);
        self.worker = worker;
        restored
    }

    fn poll_worker(&mut self, cx: &mut Context<'_>) -> Poll<Option<Input>> {
        let worker = self.worker.as_mut().filter(|_| !self.incarnation.is_throttled());
        Poll::Ready(match ready!(worker.map_or(Poll::Pending, |worker| worker.poll_recv(cx))) {
            Ok(Event::Layer(layer)) => self.captures.handle_layer(layer, &mut self.jobs),
            Ok(event) => Some(Input::Event(event)),
            Err(lost) => Some(Input::WorkerLost(lost.to_string())),
        })
    }

    fn act(&mut self) {
        // Before any append, so that the log's watermarks never pass a chunk that is not counted.
        self.gauges.set(self.incarnation.usage());
        while let Some(action) = self.incarnation.poll_action() {
            self.perform(action);
        }
    }

    fn perform(&mut self, action: Action) {
        let (ports, jobs, worker) = (&*self.ports, &mut self.jobs, self.worker.as_deref_mut());
        match action {
            Action::Command(command) => {
                if let Some(worker) = worker {
                    worker.send(command);
                }
            }
            Action::Append(sequence, records) => {
                ports.log.append(self.id, sequence, &records);
                if let Some(recent) = &mut self.recent {
                    recent.append(sequence, &records, self.incarnation.usage().busy);
                }
            }
            Action::Send(anchor, link, message, urgency) => {
                if let Some(link) = ports.links.get(anchor, link) {
                    ports.log.hold(Output::Anchor(link, message), urgency);
                }
            }
            Action::Answer(report) => {
                let outbox = ports.outbox.clone();
                ports
                    .log
                    .hold(Output::Call(Box::new(move || outbox.report(report))), Urgency::AtOnce);
            }
            Action::Sync(awaiting) => self.sync(awaiting),
            Action::ReadLog(span) => {
                let read = last_entries::read(self.ports.clone(), self.id.program, span);
                jobs.spawn(read.map(|it| Done::Input(Input::LogRead(it))));
            }
            Action::SaveConsole(excerpt) => self.save_console(excerpt),
            Action::Revoke(why) => ports.outbox.report_revocation(&self.spec, self.id.epoch, &why),
            Action::Stage(stage) => ports.admission.with(|it, now| {
                it.handle_stage(now, self.id.program, &self.spec.app, stage);
            }),
            Action::Asleep(bytes) => ports.admission.with(|it, now| {
                it.handle_asleep(now, self.id.program, &self.spec.app, bytes);
            }),
            Action::Claim(claimant) => {
                if ports.admission.with(|it, now| it.lodging.claim(now, self.id.program, claimant))
                {
                    self.incarnation.handle_lodged();
                }
            }
            Action::LeaveInTurn => {
                ports.admission.with(|it, now| it.handle_departure(now, &self.spec.app, self.id));
            }
            Action::LetIn(anchor, link) => {
                let link = ports.links.get(anchor, link);
                link.iter().for_each(|link| link.send(ToAnchor::LetIn(self.id.program)));
            }
            Action::Tell(news) => ports.outbox.tell(news),

            Action::Restore(source) => self.restores.start(source),
            Action::Prefetch => worker.into_iter().for_each(|it| _ = it.prefetch(Depth::Cache)),
            Action::DropWorker => {
                self.worker = None;
                self.restores.cancel();
            }

            Action::Arrived(tip, stored) => self.captures.begin(tip, stored),
            Action::Capture { work, is_base } => self.captures.capture(work, is_base, worker),
            Action::Hold(label, object) => {
                self.captures.hold(label, object, self.incarnation.usage().memory_bytes, worker);
            }
            Action::Store { below, top, is_urgent } => {
                self.captures.store(below, top, is_urgent, jobs)
            }
            Action::BuildOn(stored) => self.captures.build_on(stored, worker),
            Action::Secure(tip) => self.captures.secure(tip, jobs),
            Action::ReadBack(top, stored) => self.captures.read_back(top, stored, jobs),

            Action::Successor(action) => {
                let bytes = self.incarnation.usage().memory_bytes;
                ports.admission.with(|it, now| it.lodging.expect(now, self.id.program, bytes));
                self.upgrades.perform(action, jobs);
            }
        }
    }

    fn save_console(&mut self, excerpt: Excerpt) {
        let (layers, log) = (self.ports.restorer.layers.clone(), self.ports.log.clone());
        let (spec, epoch) = (self.spec.clone(), self.id.epoch);
        self.jobs.spawn(async move {
            log.sync().await;
            let save = layers.save_console(&spec, epoch, excerpt);
            _ = tokio::time::timeout(CONSOLE_TIMEOUT, save).await;
            Done::Input(Input::ConsoleSaved)
        });
    }

    fn sync(&self, awaiting: Awaiting) {
        let synced = self.synced.0.clone();
        let report = move |entry| _ = synced.send(Input::Synced(awaiting, entry));
        if awaiting == Awaiting::Draft && Safeguard::DraftGate.is_disabled() {
            report(self.ports.log.next());
        } else {
            let urgency =
                if awaiting == Awaiting::Draft { Urgency::Whenever } else { Urgency::AtOnce };
            self.ports.log.when_synced(report, urgency);
        }
    }
}
