//! One incarnation, from its assignment to its last report, as a state machine with no I/O.
//!
//! ```text
//!                     ┌─ another way ─┐
//!                     ▼               │
//!   assigned ─▶ Restoring ─▶ Agreeing ┴─▶ Live ─▶ Ending ─▶ Ended
//!                 │   ▲                    │        ▲
//!                 ▼   │ woken              │        └── from any state: a release, a stop,
//!                Asleep ◀──────── idle ────┘            a failure, or the loss of its worker
//! ```
//!
//! Dropping it at any point is as safe as a crash: whatever it has let out was durable.

mod attaching;
mod ending;
mod entry;
mod events;
mod lodging;
mod long_sleep;
mod permit;
mod releasing;
mod restoring;
mod upgrading;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::{self, Assignment, Memory, Recovery, Report};
use driftwood_protocol::link::{Seen, Serials, ToAnchor};
use driftwood_protocol::permit::Permit;
use driftwood_protocol::turn::Turn;
use driftwood_protocol::{Boot, ClockShift, Frame, Layer, Position, Span, Spec, StreamId};
use driftwood_worker::{Activity, Anchors, Command, LinkId};

use self::attaching::Contacts;
use self::ending::{Parting, Step, Stop};
use self::entry::Entry;
use self::releasing::Release;
use self::upgrading::Upgrade;
use super::action::{Action, Awaiting, End, Input};
use super::asleep::Asleep;
use super::attempts::Attempts;
use super::checkpointer::Checkpointer;
use super::computation::Computation;
use super::core_wait::{CoreWait, Waits};
use super::limits::CheckpointLimits;
use super::policy::{Conditions, Guest};
use super::rate_limiter::RateLimiter;
use crate::admission::{Claimant, Rest};
use crate::holder::Standing;
use crate::layers::LayerError;
use crate::mail::{Mail, News, Query, Urgency};

const QUERIES_BEFORE_COPY_MAX: usize = 16;

enum State {
    /// The driver is rebuilding the program.
    Restoring(Origin),
    /// Its worker is checking the replay against what peers saw, before it can add to the journal.
    Agreeing(Box<Agreeing>),
    Live(Live),
    Asleep(Asleep),
    Ending(End, Step),
    Ended,
}

/// Why a program is being rebuilt.
enum Origin {
    Assignment(Box<Attempts>),
    /// It slept here, with its clock this far from ours. See [`Asleep::attempts`].
    Sleep(ClockShift, Option<Box<Attempts>>),
}

struct Agreeing {
    origin: Origin,
    began_at: Duration,
    stopped_at: Option<Duration>,
    is_from_backup: bool,
    has_drafts: bool,
    recovery: Recovery,
}

struct Live {
    activity: Activity,
    /// The worker's CPU time at its last status.
    cpu: Option<Duration>,
    /// Taken when the worker has gone live, and that has been reported.
    recovery: Option<Box<Recovery>>,
    parting: Option<Box<Parting>>,
    core_wait: CoreWait,
    /// As its worker has told it. Its chunk may not be durable yet.
    last_turn: Option<Turn>,
    computation: Computation,
}

/// What an incarnation adds to its executor's figures.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Usage {
    /// The sequence number of the program's next chunk, or zero until it has been restored.
    pub chunks: u64,
    pub memory_bytes: u64,
    /// Whether its guest computes, and gets hardly any CPU time for that.
    pub is_stuck: bool,
    /// Whether it has computed for long while a user waits.
    pub is_hung: bool,
    /// Set while nothing but the time keeps it from sleeping.
    pub rest: Option<Rest>,
    /// The rest count up from the start.
    pub busy: Duration,
    pub events: u64,
    /// How many streams its peers have begun.
    pub opened: u64,
    pub waits: Waits,
}

/// Times are the machine's uptime.
pub struct Incarnation {
    id: control::Incarnation,
    spec: Arc<Spec>,
    permit: Permit,
    /// The links on which anchors have yet to answer the latest version of its access.
    uninformed: BTreeMap<Boot, LinkId>,
    limits: CheckpointLimits,
    state: State,
    anchors: Anchors,
    contacts: Contacts,
    /// Each anchor's first answer since the program last ran. An anchor drops a stream that the program
    /// cannot go on with, so later attempts would not hear what its peer had seen.
    first_seen: BTreeMap<Boot, Vec<Seen>>,
    around: Conditions,
    /// What the wall clock read at an uptime of zero, as it is set now.
    booted_at: Duration,
    /// Its own, as it was assigned.
    span: Span,
    /// That of the lineage which it was assigned.
    restored_after: Option<driftwood_protocol::Epoch>,
    /// There is one from the first restore on.
    checkpointer: Option<Box<Checkpointer>>,
    /// The newest layer that nobody has a good copy of.
    lost_layer: Option<Layer>,
    upgrade: Option<Box<Upgrade>>,
    /// Set if an upgrade has found it busy, to the number of the first turn of whose end the leader should hear.
    awaited_turn: Option<u64>,
    stop: Option<Stop>,
    release: Option<Release>,
    limiter: RateLimiter,
    entry: Entry,
    /// Who waits for its wake, while that waits for memory.
    claimant: Option<Claimant>,
    /// Operators' questions that have no answer yet, oldest first.
    queries: VecDeque<(u64, Query)>,
    usage: Usage,
    /// Whether it has added a chunk to the log.
    has_written: bool,
    /// How soon an answer is wanted, if the worker has been given input that it has not answered.
    asked: Option<Urgency>,
    actions: VecDeque<Action>,
}

impl Incarnation {
    pub fn new(assignment: Assignment, limits: CheckpointLimits, anchors: Anchors) -> Self {
        let id = assignment.incarnation();
        let unopened = Span { epoch: id.epoch, log: Boot::default(), from: Position(0), to: None };
        let span = assignment.history.latest.open_span().copied().unwrap_or(unopened);
        let restored_after = assignment.history.latest.restored_after;
        let contacts = Contacts::new(&assignment);
        let attempts = Box::new(Attempts::new(assignment.history));
        Self {
            id,
            spec: assignment.spec,
            permit: assignment.permit,
            uninformed: BTreeMap::new(),
            limits,
            actions: [Action::Restore(attempts.source())].into(),
            state: State::Restoring(Origin::Assignment(attempts)),
            anchors,
            contacts,
            first_seen: BTreeMap::new(),
            around: Conditions::default(),
            booted_at: Duration::ZERO,
            span,
            restored_after,
            checkpointer: None,
            lost_layer: None,
            upgrade: None,
            awaited_turn: None,
            stop: None,
            release: None,
            limiter: RateLimiter::default(),
            entry: Entry::default(),
            claimant: None,
            queries: VecDeque::new(),
            usage: Usage::default(),
            has_written: false,
            asked: None,
        }
    }

    pub fn handle(&mut self, now: Duration, input: Input) {
        match input {
            Input::Mail(mail) => self.handle_mail(now, mail),
            Input::Restored(restored) => self.handle_restored(now, *restored),
            Input::Event(event) => self.handle_event(now, event),
            Input::WorkerLost(why) => self.handle_worker_lost(now, why),
            Input::Synced(awaiting, entry) => self.handle_synced(now, awaiting, entry),
            Input::Layer(layer) => {
                self.checkpointing(|it, actions| it.handle_compressed(layer, actions));
            }
            Input::Backlog(backlog) => {
                self.around.backlog = backlog;
                if backlog.is_broken {
                    self.keeping(|it, _| it.handle_broken_chain(&LayerError::NotHeld));
                }
            }
            Input::Stored(top, stored) => self.handle_stored(now, top, stored),
            Input::Secured(sleeper) => self.handle_secured(now, sleeper),
            Input::ReadBack(top, is_sound) => self.handle_read_back(now, top, is_sound),
            Input::LogRead(read) => self.handle_log_read(now, read),
            Input::ConsoleSaved => self.flush(),
            Input::Successor(outcome) => self.handle_successor(now, outcome),
        }
        self.advance_entry(now);
    }

    /// Says who would take the program over just now, and how full the executor is.
    pub fn set_conditions(&mut self, standing: Standing, memory: Memory, are_cores_short: bool) {
        self.around = Conditions { standing, memory, are_cores_short, ..self.around };
    }

    /// Says what the wall clock reads, for a sleeper's alarm.
    pub fn set_wall(&mut self, now: Duration, wall: Duration) {
        self.booted_at = wall.saturating_sub(now);
    }

    /// When to call [`Self::handle_timeout`].
    pub fn deadline(&self) -> Option<Duration> {
        self.state_deadline()
            .into_iter()
            .chain(self.stop_deadline())
            .chain(self.entry_deadline())
            .min()
    }

    fn state_deadline(&self) -> Option<Duration> {
        match &self.state {
            State::Agreeing(agreeing) => Some(agreeing.deadline()),
            State::Live(live) => {
                let checkpointer = self.checkpointer.as_ref().filter(|_| live.parting.is_none());
                let guest = live.guest(self.upgrade.is_some() || self.entry.keeps_awake());
                let deadlines = [
                    live.timer(),
                    checkpointer.and_then(|it| it.deadline(&self.around, guest)),
                    self.limiter.deadline(),
                    self.upgrade.as_ref().and_then(|it| it.deadline()),
                ];
                deadlines.into_iter().flatten().min()
            }
            State::Asleep(asleep) => {
                let store_at = self
                    .checkpointer
                    .as_ref()
                    .and_then(|it| it.deadline(&self.around, Guest::Asleep));
                self.wake_at(asleep).into_iter().chain(store_at).min()
            }
            State::Ending(_, Step::ReadingConsole { until }) => *until,
            State::Restoring(_) | State::Ending(..) | State::Ended => None,
        }
    }

    /// The deadline has come.
    pub fn handle_timeout(&mut self, now: Duration) {
        if self.state_deadline().into_iter().chain(self.stop_deadline()).any(|at| at <= now) {
            self.handle_state_timeout(now);
        }
        self.advance_entry(now);
    }

    fn handle_state_timeout(&mut self, now: Duration) {
        if self.stop_deadline().is_some_and(|at| at <= now) {
            return self.handle_stop_timeout(now);
        }
        self.handle_upgrade_timeout(now);
        let live = match &mut self.state {
            State::Live(live) => live,
            State::Agreeing(_) => return self.go_live(now),
            State::Asleep(asleep)
                if asleep
                    .deadline(self.booted_at, &self.permit.hold)
                    .is_some_and(|at| at <= now) =>
            {
                return self.wake_for(Claimant::Nobody);
            }
            State::Asleep(_) => {
                let (around, chunks) = (self.around, self.usage.chunks);
                return self.keeping(|it, actions| {
                    actions.extend(it.handle_timeout(now, &around, Guest::Asleep, chunks))
                });
            }
            State::Ending(..) => return self.flush(),
            State::Restoring(_) | State::Ended => return,
        };
        self.limiter.handle_timeout(now);
        if live.timer().is_some_and(|timer| timer <= now) {
            live.activity = Activity::Busy;
            self.actions.push_back(Action::Command(Command::Run));
            live.handle_work(now, &self.limiter);
        }
        let guest = live.guest(self.upgrade.is_some() || self.entry.keeps_awake());
        let chunks = self.usage.chunks;
        if let Some(it) = self.checkpointer.as_mut().filter(|_| live.parting.is_none()) {
            self.actions.extend(it.handle_timeout(now, &self.around, guest, chunks));
        }
    }

    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    /// Whether the worker's events must be left unread for now.
    pub fn is_throttled(&self) -> bool {
        matches!(self.state, State::Live(_)) && self.limiter.is_paused() && self.stop.is_none()
    }

    /// Whether the worker owes an answer, and only to events that have gathered.
    pub fn awaits_gathered_answer(&self) -> bool {
        self.asked == Some(Urgency::Gathered)
    }

    pub fn has_ended(&self) -> bool {
        matches!(self.state, State::Ended)
    }

    pub fn usage(&self) -> Usage {
        let is_stuck = matches!(&self.state, State::Live(live) if live.core_wait.is_stuck());
        let is_hung = matches!(&self.state, State::Live(live) if live.computation.is_hung());
        Usage { is_stuck, is_hung, rest: self.rest(), ..self.usage }
    }

    fn handle_mail(&mut self, now: Duration, mail: Mail) {
        match mail {
            Mail::Frame(stream, frame, urgency) => self.handle_frame(now, stream, frame, urgency),
            Mail::Probe(probe) => self.command(Command::Probe(probe)),
            Mail::Attached { anchor, epoch, seen, used } if epoch == self.id.epoch => {
                self.handle_attached(anchor, seen, used);
                self.dismiss_latecomer(anchor);
            }
            // It was meant for an earlier incarnation.
            Mail::Attached { .. } => {}
            Mail::Anchors(anchors) => self.handle_anchors(anchors),
            Mail::Sought(anchor) => {
                self.handle_sought(anchor);
                self.dismiss_latecomer(anchor);
            }
            Mail::Waiting(anchor, waits) => self.handle_anchor_waiting(anchor, waits),
            Mail::LetIn => self.entry.handle_let_in(now),
            Mail::Lodged => self.handle_lodged(),
            Mail::Sleep(rest) => self.handle_short_memory(rest),
            Mail::Limited(is_limited) => self.handle_limited(is_limited),
            Mail::Precedence(precedence) => self.handle_precedence(precedence),
            Mail::Permit(permit) => self.handle_permit(permit),
            Mail::AccessKnown(anchor, version) => self.handle_access_known(anchor, version),
            Mail::WallClockSet => self.handle_wall_clock_set(),
            Mail::Query(request, query) => self.ask(request, query),
            // The driver has taken it.
            Mail::Feed(_) => {}
            Mail::Base(base) => self.keeping(|it, actions| it.handle_base(base, actions)),
            Mail::LayerLost(layer) => {
                self.lost_layer = self.lost_layer.max(Some(layer));
                self.keeping(|it, _| it.handle_loss(layer));
            }
            Mail::Upgrade(spec, terms, _) => self.handle_upgrade(spec, terms),
            Mail::WithdrawUpgrade => self.withdraw_upgrade(),
            Mail::Release(unread_from) => self.handle_release(now, unread_from),
            Mail::Offer => self.handle_offer(now),
            Mail::PutAway(checkpoint) => self.handle_put_away(now, checkpoint),
            Mail::Stop => self.handle_stop(now),
            Mail::ForceStop => self.conclude(now),
        }
    }

    /// A frame that finds no worker is dropped. It comes again after the next attach.
    fn handle_frame(&mut self, now: Duration, stream: StreamId, frame: Frame, urgency: Urgency) {
        match &self.state {
            State::Agreeing(_) | State::Live(_) => {
                self.handle_sought(stream.anchor);
                self.usage.events += u64::from(matches!(frame, Frame::Data { .. }));
                if let State::Live(live) = &mut self.state {
                    live.computation.handle_frame(stream, &frame);
                }
                self.usage.opened += u64::from(matches!(frame, Frame::Open(_)));
                // An acknowledgement must not hurry the answer to events that came with it.
                if !matches!(frame, Frame::Ack(_)) {
                    self.asked = self.asked.max(Some(urgency));
                }
                self.handle_work(now);
                self.actions.push_back(Action::Command(Command::Frame(stream, frame)));
            }
            State::Asleep(asleep) if !asleep.is_woken_by(stream, &frame) => {}
            _ => {
                self.contacts.activate(stream.anchor);
                if !self.sleeps_through(now, stream, &frame) {
                    self.wake();
                }
            }
        }
    }

    fn handle_work(&mut self, now: Duration) {
        if let State::Live(live) = &mut self.state {
            live.handle_work(now, &self.limiter);
        }
    }

    fn handle_attached(&mut self, anchor: Boot, seen: Vec<Seen>, used: Serials) {
        let frames = match &mut self.state {
            State::Asleep(asleep) => asleep.handle_attached(anchor, &seen, used),
            _ => None,
        };
        let Some(frames) = frames else {
            if !matches!(self.state, State::Live(_)) {
                self.first_seen.entry(anchor).or_insert_with(|| seen.clone());
            }
            self.command(Command::Attached { anchor, seen, used });
            if self.contacts.activate(anchor) {
                self.command(Command::Sought(anchor));
            }
            return self.wake();
        };
        let Some(link) = self.anchors.get(&anchor).and_then(|anchor| anchor.link) else { return };
        self.actions.extend(frames.into_iter().map(|(stream, frame)| {
            let frame = ToAnchor::Frame(self.id.program, stream.serial, frame);
            Action::Send(anchor, link, frame, Urgency::AtOnce)
        }));
    }

    fn handle_anchors(&mut self, anchors: Anchors) {
        self.contacts.forget_dead(&anchors);
        self.anchors = anchors;
        self.forget_broken_links();
        match &mut self.state {
            State::Asleep(asleep) if asleep.is_affected_by(&self.anchors) => self.wake(),
            State::Asleep(asleep) => {
                asleep.attach(
                    (&self.spec, self.id.epoch, &self.permit.access),
                    &self.anchors,
                    &mut self.actions,
                );
            }
            _ => self.command(Command::Anchors(self.anchors.clone())),
        }
    }

    fn handle_synced(&mut self, now: Duration, awaiting: Awaiting, entry: Position) {
        match awaiting {
            Awaiting::StrictGuest => {
                self.handle_work(now);
                self.command(Command::Synced);
            }
            Awaiting::RateLimiter => {
                self.limiter.handle_synced();
                self.around.held_up_since.take_if(|_| !self.limiter.awaits_journal());
            }
            Awaiting::Draft => {
                self.checkpointing(|it, actions| it.handle_draft_synced(entry, actions));
            }
            Awaiting::Split(chunks) => {
                let is_due = self.checkpointing(|it, _| it.may_split()) == Some(true);
                if is_due && chunks == self.usage.chunks {
                    self.tell(News::LongComputation(self.id, entry.next(), chunks));
                }
            }
            Awaiting::Dismissal => self.dismiss_others(),
            Awaiting::End => self.handle_flushed(entry.next()),
        }
    }

    /// Answers a question, or has the worker do so. While there is neither it nor a sleeper, it waits.
    fn ask(&mut self, request: u64, query: Query) {
        if let Query::Copy(_) = query {
            // Its caller sends it again if it must, so one need not wait behind many.
            if self.queries.len() >= QUERIES_BEFORE_COPY_MAX {
                return self.actions.push_back(Action::Answer(Report::Copied(request, None)));
            }
            self.wake();
        }
        if let State::Asleep(Asleep { sleeper, .. }) = &self.state {
            return self.actions.push_back(Action::Answer(match query {
                Query::Console(from) => Report::Console { request, excerpt: sleeper.console(from) },
                Query::Copy(_) => unreachable!("it has been woken"),
                Query::Streams => Report::Streams {
                    request,
                    streams: sleeper.streams(),
                    last_turn: sleeper.last_turn(),
                },
            }));
        }
        if !matches!(self.state, State::Ending(..)) {
            self.queries.push_back((request, query.clone()));
        }
        if let State::Live(_) = self.state {
            self.command(match query {
                Query::Console(from) => Command::ReadConsole(from),
                Query::Streams => Command::ListStreams,
                Query::Copy(work) => Command::Copy(work),
            });
        }
    }

    /// Asks again whatever was asked of a worker that has gone, or when there was none.
    fn repeat_queries(&mut self) {
        for (request, query) in std::mem::take(&mut self.queries) {
            self.ask(request, query);
        }
    }

    /// Uses the checkpointer for what goes on during sleep too, and wakes the program if it must be captured.
    fn keeping(&mut self, step: impl FnOnce(&mut Checkpointer, &mut VecDeque<Action>)) {
        let is_ending = matches!(self.state, State::Ending(..) | State::Ended);
        let Some(checkpointer) = self.checkpointer.as_mut().filter(|_| !is_ending) else { return };
        step(checkpointer, &mut self.actions);
        if checkpointer.needs_worker() {
            self.wake_for(Claimant::Nobody);
        }
    }

    /// Uses the checkpointer, unless the program is no longer live.
    fn checkpointing<T>(
        &mut self,
        step: impl FnOnce(&mut Checkpointer, &mut VecDeque<Action>) -> T,
    ) -> Option<T> {
        let checkpointer =
            self.checkpointer.as_mut().filter(|_| matches!(self.state, State::Live(_)));
        checkpointer.map(|checkpointer| step(checkpointer, &mut self.actions))
    }

    /// Sends a command to the worker, if there is one that has been restored and may still run.
    /// Only its host can tell when a guest is due now. A sleeper's deadline follows from `booted_at`.
    fn handle_wall_clock_set(&mut self) {
        if let State::Live(live) = &mut self.state
            && live.timer().is_some()
        {
            live.activity = Activity::Busy;
            self.actions.push_back(Action::Command(Command::Run));
        }
    }

    fn command(&mut self, command: Command) {
        if matches!(self.state, State::Agreeing(_) | State::Live(_)) {
            self.actions.push_back(Action::Command(command));
        }
    }

    fn tell(&mut self, news: News) {
        self.actions.push_back(Action::Tell(news));
    }
}

impl Live {
    /// A guest that is held back for flooding the journal does not wait for a core.
    fn handle_work(&mut self, now: Duration, limiter: &RateLimiter) {
        if !limiter.is_paused() {
            self.core_wait.handle_work(now);
        }
    }

    fn timer(&self) -> Option<Duration> {
        match self.activity {
            Activity::Blocked { until } | Activity::Parting { until } => until,
            Activity::Busy | Activity::AwaitingSync => None,
        }
    }

    /// A program that is being upgraded, or waits for a turn, must not fall asleep.
    fn guest(&self, stays_awake: bool) -> Guest {
        match self.activity {
            Activity::Blocked { until } if !stays_awake => {
                Guest::Idle(until.unwrap_or(Duration::MAX))
            }
            _ => Guest::Busy,
        }
    }
}
