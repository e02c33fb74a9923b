//! Connects each stream to whichever incarnation is its program now, and fences all others.
//!
//! No sockets and no clock: links and peers are tasks elsewhere, which are woken when there is
//! something for them.

mod access;
mod admitting;
mod attach;
mod claim;
mod crowd;
mod finding;
mod gathering;
mod handover;
mod links;
mod program;
mod search;
mod stream;
mod timing;
mod turned_away;
mod turns;
mod witness;

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use attach::Terms;
pub use claim::{Age, Resumption};
use crowd::Half;
use driftwood_protocol::control::UrlId;
use driftwood_protocol::link::{FromAnchor, Retirement, ToAnchor};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::stream::{Failure, Opening, Progress, Violation, WINDOW_BYTES};
use driftwood_protocol::{Boot, Frame, ProgramId, Serial};
pub use gathering::{GATHERED_BYTES_MAX, Reading};
pub use handover::SavedSwitchboard;
pub use links::LinkId;
use links::Links;
use program::{Program, Standing};
use search::Search;
use serde::{Deserialize, Serialize};
use slab::Slab;
pub use stream::{Admission, Close, Demand, Output, Stream};
use turned_away::TurnedAway;
use witness::Unreported;

use crate::budget::{Budget, DESCRIPTORS_DEFAULT, REQUEST_BYTES_DEFAULT};
use crate::overload::Overload;
use crate::rhythm::period_within;

/// The most users, and the most egress streams, that one program may have here.
pub const STREAMS_PER_PROGRAM_MAX: usize = 4096;
/// Minutes of a model's stream, so that the provider never notices a failover.
const READ_AHEAD_BYTES_MAX: usize = 8 << 20;

/// The index of a socket's stream, valid until it [hangs up](Switchboard::hang_up).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slot(usize);

/// A stream that the program has opened, and that needs a socket.
#[derive(Debug)]
pub struct Dial {
    pub slot: Slot,
    pub opening: Opening,
}

/// How far the anchor is from being safe to kill.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    #[default]
    Serving,
    /// No new users. Programs may still dial, as they learn of the drain later.
    Draining,
    /// The deadline has passed.
    Closed,
}

/// Why a user is turned away.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    Draining,
    Ended,
    UrlRotated,
    TooManyConnections,
    Overloaded,
}

#[derive(Clone, Debug)]
pub struct Switchboard {
    links: Links,
    programs: BTreeMap<ProgramId, Program>,
    /// The highest serial that any forgotten program's user had. A program takes a lower one for a repeat.
    ingress_floor: u64,
    search: Search,
    unreported: Unreported,
    streams: Slab<Stream>,
    phase: Phase,
    sockets: usize,
    requests: Budget,
    /// Apart from `requests`, so that input which piles up in a stall gets no effect refused.
    buffers: Budget,
    /// One for each stream that has not hung up.
    descriptors: Budget,
    /// Those of them that were dialled. Room in either will do, so that users get no effect refused.
    dialled: Budget,
    turned_away: TurnedAway,
    pub overload: Overload,
    timing: Option<timing::Timing>,
}

impl Switchboard {
    /// Its programs share `request_bytes` for their requests, and as much for their streams' buffers.
    pub fn new(request_bytes: usize, descriptors: usize) -> Self {
        let [requests, buffers] = [request_bytes; 2].map(Budget::of_memory);
        let dialled = Budget::of_spare_descriptors(descriptors);
        let descriptors = Budget::of_descriptors(descriptors);
        let (links, programs, streams, phase, sockets, turned_away) = Default::default();
        Self {
            links,
            programs,
            ingress_floor: 0,
            search: Search::default(),
            unreported: Unreported::default(),
            streams,
            phase,
            sockets,
            requests,
            buffers,
            descriptors,
            dialled,
            turned_away,
            overload: Overload::default(),
            timing: None,
        }
    }
}

impl Default for Switchboard {
    fn default() -> Self {
        Self::new(REQUEST_BYTES_DEFAULT, DESCRIPTORS_DEFAULT)
    }
}

/// The controller's side.
impl Switchboard {
    /// Closes and refuses the links of every executor but these.
    pub fn allow(&mut self, executors: &[Boot]) {
        self.links.allow(executors);
        self.seek_lost();
    }

    /// Until the next [`Self::allow`], also takes links from executors that the controller has not
    /// listed.
    pub fn allow_unlisted(&mut self) {
        self.links.allow_unlisted();
    }

    pub fn phase(&self) -> Phase {
        self.phase
    }

    pub fn set_phase(&mut self, phase: Phase) {
        if std::mem::replace(&mut self.phase, phase) == phase {
            return;
        }
        if phase != Phase::Closed {
            let is_draining = phase == Phase::Draining;
            return self.streams.iter_mut().for_each(|(_, it)| it.set_draining(is_draining));
        }
        let slots: Vec<_> = self.streams.iter().map(|(index, _)| Slot(index)).collect();
        for slot in slots {
            self.give_up_stream(slot);
            self.with(slot, |stream| {
                stream.cut(Failure::AnchorLost);
                stream.wake();
            });
        }
    }

    /// A child takes a stream that ends for its parent's hang-up. After a reset it waits for the call's
    /// next attempt, as it does if the anchor dies. So does any program for a user who can resume.
    fn give_up_stream(&mut self, slot: Slot) {
        let stream = &mut self.streams[slot.0];
        if stream.opening.is_some() && !stream.orphaned {
            stream.orphan();
            if let Some(link) = stream.link.filter(|_| !stream.has_told_loss) {
                let reset = Frame::Reset(stream.loss());
                self.links.notify(link, FromAnchor::Frame(stream.program, stream.serial, reset));
            }
        }
    }

    /// A resuming user may never come back, so its last input is kept until the program releases the stream.
    fn wind_up(&mut self, slot: Slot) {
        let stream = &mut self.streams[slot.0];
        let Some(link) = stream.link.filter(|_| stream.owes_input()) else {
            return self.give_up_stream(slot);
        };
        while let Some(frame) = stream.poll_last_frame() {
            self.links.notify(link, FromAnchor::Frame(stream.program, stream.serial, frame));
        }
    }

    /// How many streams would suffer if the anchor died now.
    pub fn connections(&self) -> usize {
        // An answer that its program has yet to read counts too, but only until the deadline.
        if self.phase == Phase::Closed { self.sockets } else { self.streams.len() }
    }

    /// How many peers may still be owed output.
    pub fn undelivered(&self) -> usize {
        self.streams.iter().filter(|(_, stream)| !stream.delivered && !stream.hung_up).count()
    }

    /// The programs that have lately had no room for a user. Call it once in each inquiry period.
    pub fn poll_turning_away(&mut self) -> Vec<ProgramId> {
        self.turned_away.poll_report()
    }
}

/// The executors' side.
impl Switchboard {
    /// Whether the executor may connect. A link that it made earlier is closed.
    pub fn open_link(&mut self, link: LinkId, executor: Boot) -> bool {
        let is_open = self.links.open(link, executor);
        self.seek_lost();
        is_open
    }

    pub fn close_link(&mut self, link: LinkId) {
        self.links.close(link);
        self.seek_lost();
    }

    pub fn misses_all_executors(&self) -> bool {
        self.links.are_all_missing()
    }

    /// How many notices wait to be sent on a link, or nothing once it is closed.
    pub fn backlog(&mut self, link: LinkId) -> Option<usize> {
        self.links.get(link).map(|link| link.notices.len())
    }

    /// Wakes `waker` when the link next has something to send, or is closed.
    pub fn watch_link(&mut self, link: LinkId, waker: &Waker) {
        if let Some(link) = self.links.get(link) {
            link.waker.get_or_insert_with(|| waker.clone());
        }
    }

    pub fn handle_message(&mut self, link: LinkId, message: ToAnchor) -> Option<Dial> {
        if !self.links.is_open(link) {
            return None;
        }
        self.time_message(link);
        match message {
            ToAnchor::Frame(id, serial, frame) => {
                return self.handle_frame(link, id, serial, frame);
            }
            ToAnchor::Attach { program, epoch, app, max_delay_ms, resume_ms, access, holdings } => {
                self.record(program);
                if !Safeguard::AccessInAttach.is_disabled() {
                    self.set_access(program, access);
                }
                let period = period_within(Duration::from_millis(max_delay_ms));
                self.attach(link, program, epoch, Terms { app, period, resume_ms }, &holdings);
            }
            ToAnchor::Probe(id, at) => self.handle_probe(id, at),
            ToAnchor::Absent(id, epoch) => self.detach(link, id, epoch, Standing::Absent(link)),
            ToAnchor::Left(id, epoch) => {
                self.detach(link, id, epoch, Standing::Unknown);
                self.search.hurry(id);
            }
            ToAnchor::Access(program, access) => {
                let known = FromAnchor::AccessKnown(program, access.version);
                self.set_access(program, access);
                self.links.notify(link, known);
            }
            ToAnchor::Retire(Retirement { program, epoch }) => {
                // A program that is still ending answers each inquiry with another of these.
                let is_news = self.programs.get(&program).is_some_and(|it| !it.fences(epoch));
                self.end(program, epoch, Standing::Ended);
                if is_news {
                    self.search.hurry(program);
                }
            }
            ToAnchor::Dismiss(Retirement { program, epoch }) => self.dismiss_users(program, epoch),
            ToAnchor::Fates(fates) => {
                fates.into_iter().for_each(|(id, it)| self.handle_fate(id, it))
            }
            ToAnchor::AskFirst(patience) => self.links.get(link)?.patience = patience,
            ToAnchor::LetIn(id) => self.handle_let_in(link, id),
            ToAnchor::Ping { echo, has_leader } => self.links.handle_ping(link, echo, has_leader),
            ToAnchor::Pace(pace) => self.links.get(link)?.pace = pace,
            // The link gives these to the directory.
            ToAnchor::Named(..)
            | ToAnchor::LookedUp(..)
            | ToAnchor::ErrandDone(_)
            | ToAnchor::Credentials(_) => {}
            ToAnchor::Hello { .. } | ToAnchor::Lifeline(_) => self.close_link(link),
        }
        None
    }

    /// How often the link must tick, if anything waits for that.
    pub fn period(&mut self, link: LinkId) -> Option<Duration> {
        self.links.get(link)?.crowd.period()
    }

    /// Lets go of what has gathered on the link, or of [half](crowd) of it.
    pub fn handle_tick(&mut self, id: LinkId) {
        let Some(link) = self.links.get(id) else { return };
        let (gathered, staying) = link.crowd.handle_tick();
        for slot in gathered {
            // The stream may have ended or moved to another link while it waited.
            if let Some(stream) = self.streams.get_mut(slot.0).filter(|s| s.link == Some(id)) {
                let stays = staying == Some(Half::of(stream.program));
                if let Some(period) = stream.period_at(link.pace).filter(|_| stays) {
                    link.gather(slot, period);
                    continue;
                }
                stream.handle_tick();
                if stream.has_pending_frames() && !std::mem::replace(&mut stream.queued, true) {
                    link.turns.push(stream.program, slot);
                }
            }
        }
    }

    pub fn poll_message(&mut self, id: LinkId) -> Option<FromAnchor> {
        let link = self.links.get(id)?;
        if let Some(notice) = link.notices.pop_front() {
            return Some(notice);
        }
        while let Some(slot) = link.turns.pop() {
            // The stream may have ended or moved to another link while it waited.
            let stream = self.streams.get_mut(slot.0);
            let Some(stream) = stream.filter(|s| s.link == Some(id) && !s.orphaned) else {
                continue;
            };
            let message =
                if stream.may_wait().is_some() { FromAnchor::Gathered } else { FromAnchor::Frame };
            let frame = stream.poll_frame();
            stream.queued = frame.is_some();
            if let Some(frame) = frame {
                link.turns.push(stream.program, slot);
                let (program, serial) = (stream.program, stream.serial);
                self.probe(id, slot, &frame);
                return Some(message(program, serial, frame));
            }
        }
        None
    }

    fn handle_frame(
        &mut self,
        link: LinkId,
        id: ProgramId,
        serial: Serial,
        frame: Frame,
    ) -> Option<Dial> {
        let program = self.programs.get_mut(&id).filter(|program| program.link() == Some(link))?;
        program.unanswered_since = None;
        if std::mem::replace(&mut program.last_heard, program.epoch) != program.epoch {
            self.unreported.handle_first_output(id);
        }
        if let Serial::Ingress(number) = serial {
            program.used.ingress = program.used.ingress.max(number);
        }
        match (program.streams.get(&serial).copied(), serial, frame) {
            (Some(slot), _, mut frame) => {
                let stream = &self.streams[slot.0];
                if frame == Frame::Release && stream.is_taken_up() && !stream.is_admitted {
                    program.had_no_resumables_at = stream.first_asked.map(|it| it.at);
                    frame = Frame::Reset(Failure::Aborted);
                }
                self.turned_away.handle_frame(id, serial, &frame);
                if let Err(violation) = self.streams[slot.0].handle_frame(frame) {
                    self.reset_on_violation(link, slot, &violation);
                }
                self.after_change(slot);
                None
            }
            (None, Serial::Egress(number), Frame::Open(opening)) => {
                self.open_egress(link, id, number, *opening)
            }
            // The stream is gone. The executor sent this frame before it got our `Reset`.
            (None, ..) => None,
        }
    }

    fn open_egress(
        &mut self,
        link: LinkId,
        id: ProgramId,
        number: u64,
        opening: Opening,
    ) -> Option<Dial> {
        let program = self.programs.get_mut(&id)?;
        let refusal = if number <= program.used.egress {
            Some(Failure::Unknown)
        } else if self.phase == Phase::Closed {
            Some(Failure::AnchorLost)
        } else {
            let budgets = [&self.descriptors, &self.dialled];
            let has_room = budgets.iter().any(|it| it.room(id, &program.app) > 0);
            (program.dials >= STREAMS_PER_PROGRAM_MAX || !has_room).then_some(Failure::Unreachable)
        };
        program.used.egress = program.used.egress.max(number);

        let serial = Serial::Egress(number);
        if let Some(failure) = refusal {
            self.links.notify(link, FromAnchor::Frame(id, serial, Frame::Reset(failure)));
            return None;
        }
        let slot = self.insert(id, serial);
        self.streams[slot.0].link = Some(link);
        self.count_dial(slot, &opening);
        Some(Dial { slot, opening })
    }

    /// Resets a stream whose two ends disagree on what was sent, before the peer can get wrong
    /// bytes.
    fn reset_on_violation(&mut self, link: LinkId, slot: Slot, violation: &Violation) {
        let stream = &mut self.streams[slot.0];
        let (program, serial) = (stream.program, stream.serial);
        tracing::error!(%program, ?serial, %violation, "resetting a stream");
        stream.cut(Failure::Aborted);
        stream.orphan();
        self.links.notify(link, FromAnchor::Frame(program, serial, Frame::Reset(Failure::Aborted)));
    }
}

/// The sockets' side.
impl Switchboard {
    /// Gives a user a stream, which opens as soon as the program is attached.
    pub fn admit_as(&mut self, url: UrlId, user: Option<Resumption>) -> Result<Slot, Refusal> {
        let UrlId { program: id, generation } = url;
        // Only the controller makes a URL, so a newer one works before its order has come.
        self.record(id);
        self.revoke_urls_before(id, generation);
        self.review(id);
        if generation < self.programs[&id].url_generation {
            return Err(Refusal::UrlRotated);
        }
        if self.phase != Phase::Serving {
            return Err(Refusal::Draining);
        }
        // A user who has been here before is part of a turn that is under way.
        if user.as_ref().is_none_or(|it| it.age.stated.is_zero()) && !self.overload.handle_request()
        {
            crate::metrics::REFUSALS.with_label_values(&[&self.programs[&id].app]).inc();
            return Err(Refusal::Overloaded);
        }
        let (opening, age) = user.map(|it| (it.opening, it.age)).unzip();
        self.open_ingress(id, opening, age, true)
    }

    /// The same for a parent's call. That is an effect, which a draining anchor still carries out.
    pub fn connect(&mut self, id: ProgramId, opening: Option<Opening>) -> Result<Slot, Refusal> {
        self.open_ingress(id, opening, None, false)
    }

    fn open_ingress(
        &mut self,
        id: ProgramId,
        opening: Option<Opening>,
        age: Option<Age>,
        came_by_url: bool,
    ) -> Result<Slot, Refusal> {
        if self.phase == Phase::Closed {
            return Err(Refusal::Draining);
        }
        self.record(id);
        self.review(id);
        let program = self.programs.get_mut(&id).expect("it has just been made");
        if program.takes_no_users() {
            return Err(Refusal::Ended);
        }
        if program.users >= STREAMS_PER_PROGRAM_MAX || self.descriptors.room(id, &program.app) == 0
        {
            self.turned_away.handle_refusal(id, program.last_ingress);
            crate::metrics::RESETS.with_label_values(&[&program.app]).inc();
            return Err(Refusal::TooManyConnections);
        }
        program.last_ingress += 1;
        let (serial, link) = (Serial::Ingress(program.last_ingress), program.link());
        if link.is_none() && program.streams.is_empty() {
            self.search.hurry(id);
        }
        let slot = self.insert(id, serial);
        self.streams[slot.0].set_opening(opening);
        self.streams[slot.0].first_asked = age;
        self.streams[slot.0].came_by_url = came_by_url;
        if let Some(link) = link {
            self.offer(link, slot);
        }
        Ok(slot)
    }

    pub fn with<T>(&mut self, slot: Slot, act: impl FnOnce(&mut Stream) -> T) -> T {
        let stream = &mut self.streams[slot.0];
        // While a program holds anything, the budget knows its app.
        stream.room_bytes =
            (stream.counted_bytes > 0).then(|| self.buffers.room(stream.program, ""));
        let before = stream.unacknowledged_bytes();
        let result = act(stream);
        if stream.unacknowledged_bytes() > before {
            self.time_input(slot);
        }
        self.after_change(slot);
        result
    }

    /// Acts on another task's stream, unless its program is done with it.
    pub fn with_serial<T>(
        &mut self,
        (id, serial): (ProgramId, Serial),
        act: impl FnOnce(&mut Stream) -> T,
    ) -> Option<T> {
        let slot = *self.programs.get(&id)?.streams.get(&serial)?;
        Some(self.with(slot, act))
    }

    /// How many streams of its own the program that has this one has here.
    pub fn dials(&self, slot: Slot) -> usize {
        self.programs.get(&self.streams[slot.0].program).map_or(0, |program| program.dials)
    }

    /// Sets how many bytes of a request the slot's owner holds, unless that is more than its share.
    pub fn charge(&mut self, slot: Slot, bytes: usize) -> bool {
        let stream = &mut self.streams[slot.0];
        let app = self.programs.get(&stream.program).map_or("", |program| &program.app);
        if bytes <= stream.charged_bytes {
            self.requests.give_back(stream.program, stream.charged_bytes - bytes);
        } else if !self.requests.take(stream.program, app, bytes - stream.charged_bytes) {
            return false;
        }
        stream.charged_bytes = bytes;
        true
    }

    /// The app of the program that has the stream.
    pub fn app(&self, slot: Slot) -> &str {
        self.programs.get(&self.streams[slot.0].program).map_or("", |program| &program.app)
    }

    /// How often the program that has the stream has ended.
    pub fn endings(&self, slot: Slot) -> u64 {
        self.programs.get(&self.streams[slot.0].program).map_or(0, |program| program.endings)
    }

    /// The version of its secrets.
    pub fn secrets_version(&self, slot: Slot) -> u64 {
        self.programs.get(&self.streams[slot.0].program).map_or(0, |it| it.access.version.secrets)
    }

    pub fn count_refusal(&mut self, slot: Slot) -> u64 {
        let program = self.record(self.streams[slot.0].program);
        program.refusals += 1;
        program.refusals
    }

    /// How far ahead of its program an answer may be read. One that asks much at once gets less.
    pub fn read_ahead_bytes(&self, slot: Slot) -> usize {
        let share = 8 * READ_AHEAD_BYTES_MAX / self.dials(slot).max(1);
        share.clamp(WINDOW_BYTES, READ_AHEAD_BYTES_MAX)
    }

    /// The socket is closed. Directions that had not ended are broken.
    pub fn hang_up(&mut self, slot: Slot) {
        self.count_hang_up(slot);
        self.charge(slot, 0);
        self.sockets -= 1;
        let Stream { program, serial, .. } = self.streams[slot.0];
        self.descriptors.give_back(program, 1);
        if let Serial::Egress(_) = serial {
            self.dialled.give_back(program, 1);
        }
        self.with(slot, Stream::hang_up);
    }

    fn insert(&mut self, id: ProgramId, serial: Serial) -> Slot {
        let program = self.programs.get_mut(&id).expect("the caller has looked at it");
        let period = match serial {
            Serial::Ingress(_) => Duration::ZERO,
            Serial::Egress(_) => program.period,
        };
        let slot = Slot(self.streams.insert(Stream::new(id, serial, period)));
        program.streams.insert(serial, slot);
        *program.stream_count(serial) += 1;
        self.sockets += 1;
        self.descriptors.hold(id, &program.app, 1);
        if let Serial::Egress(_) = serial {
            self.dialled.hold(id, &program.app, 1);
        }
        self.review(id);
        slot
    }

    /// Opens a user's stream towards a program that has admitted none of it.
    fn announce(&mut self, link: LinkId, slot: Slot) {
        let stream = &mut self.streams[slot.0];
        stream.set_waiting(None);
        if let Some(Opening::Resumable { claim, .. }) = stream.opening.as_deref_mut()
            && let Some(age) = stream.first_asked
        {
            claim::complete(claim, age, self.programs[&stream.program].resume_ms);
        }
        match stream.resume(link, Progress::default()) {
            Ok(()) => {
                let open =
                    Frame::Open(stream.opening.clone().unwrap_or(Box::new(Opening::Ingress)));
                self.links.notify(link, FromAnchor::Frame(stream.program, stream.serial, open));
            }
            Err(violation) => self.reset_on_violation(link, slot, &violation),
        }
        self.after_change(slot);
    }

    fn count_buffers(&mut self, slot: Slot) {
        let stream = &mut self.streams[slot.0];
        let bytes = stream.excess_bytes();
        let before = std::mem::replace(&mut stream.counted_bytes, bytes);
        if bytes < before {
            self.buffers.give_back(stream.program, before - bytes);
        } else if bytes > before {
            let app = self.programs.get(&stream.program).map_or("", |program| &program.app);
            self.buffers.hold(stream.program, app, bytes - before);
        }
    }

    /// Must follow every change to a stream. Queues it on its link if it has frames to send, and
    /// frees it once both the program and the socket are done with it.
    fn after_change(&mut self, slot: Slot) {
        if self.streams[slot.0].is_suspended() {
            self.wind_up(slot);
        }
        self.count_buffers(slot);
        let stream = &mut self.streams[slot.0];
        if stream.orphaned {
            let (id, serial) = (stream.program, stream.serial);
            let program = self.programs.get_mut(&id).expect("a record outlives its streams");
            program.streams.remove(&serial);
            if stream.hung_up {
                *program.stream_count(stream.serial) -= 1;
                self.streams.remove(slot.0);
            }
            self.end_wait(id, serial);
            self.review(id);
        } else if let Some(link) = stream.link.and_then(|link| self.links.get(link)) {
            let period = stream.period_at(link.pace);
            let has_frames = stream.has_pending_frames() && !stream.queued;
            let is_sent = has_frames && (period.is_none() || !stream.gathers());
            if is_sent {
                stream.queued = true;
                link.turns.push(stream.program, slot);
                link.wake();
            }
            match period {
                Some(period) if has_frames && !is_sent || stream.reading() == Reading::AtTick => {
                    if !std::mem::replace(&mut stream.awaits_tick, true) {
                        link.gather(slot, period);
                    }
                }
                Some(_) => {}
                None => stream.read_as_it_comes(),
            }
        }
    }
}

#[cfg(test)]
mod tests;
