//! A program that has been replayed: it agrees with its anchors, goes live, and runs on their input.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::control::Outcome;
use driftwood_protocol::link::Serials;
use driftwood_protocol::permit::Hold;
use driftwood_protocol::stream::{Ending, Failure};
use driftwood_protocol::{Boot, Frame, Serial, StreamId};
use driftwood_runtime::{Fault, Handover, Input, Program, Step, World};

use super::Outbox;
use super::capture::Capture;
use super::entrance::Entrance;
use super::grace::Grace;
use super::parting::Parting;
use super::probes::Probes;
use crate::attachments::Attachments;
use crate::{Activity, Anchors, ClockReading, Command, Event};

/// An executor takes only so much in one event.
const LEGACY_PIECE_BYTES: usize = 1 << 20;

pub struct Live {
    attachments: Attachments,
    /// The highest serials at each anchor when the replay ended, and the anchors that have agreed to them.
    replayed: BTreeMap<Boot, Serials>,
    agreed: BTreeSet<Boot>,
    phase: Phase,
    /// A hold or a release that the program has not been told of.
    hold: Option<Hold>,
    /// Whether it runs only to give its state, so that all its users' input is for the next code.
    is_handing_back: bool,
    capture: Option<Capture>,
    handover: Option<Box<Handover>>,
    /// Input that waits for a deferred capture: the guest could not look at it before its next host
    /// call anyway. Or users' input that waits for an upgrade. The streams' windows bound it.
    withheld: Vec<(StreamId, Frame)>,
    entrance: Entrance,
    probes: Probes,
    /// Once it is set, the guest never runs again, whatever the phase.
    parting: Option<Box<Parting>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// It has yet to be told of the anchors.
    Replayed,
    /// The replay is being checked against what peers saw, before it can add to the journal.
    Agreeing,
    Agreed,
    /// Running the guest might do something.
    Runnable,
    /// It would not: its last slice ended like this.
    Resting(Step),
    /// It has handed over its state, and must not change unless the upgrade is called off.
    Frozen,
}

impl Live {
    pub fn new(program: &Program) -> Self {
        Self {
            attachments: Attachments::new(program.id().0),
            replayed: program.serials(),
            agreed: BTreeSet::new(),
            phase: Phase::Replayed,
            hold: None,
            is_handing_back: false,
            capture: None,
            handover: None,
            withheld: Vec::new(),
            entrance: Entrance::default(),
            probes: Probes::default(),
            parting: None,
        }
    }

    pub fn obey(
        &mut self,
        command: Command,
        program: &mut Program,
        world: Arc<dyn World>,
        outbox: &mut Outbox,
    ) -> Result<(), Fault> {
        match command {
            Command::Anchors(anchors) => self.handle_anchors(anchors, program, outbox),
            Command::Sought(anchor) => {
                self.attachments.want(anchor);
                self.attach(program, outbox);
            }
            Command::SeekWitnesses => {
                self.replayed.keys().for_each(|anchor| self.attachments.want(*anchor));
            }
            Command::Attached { anchor, seen, used } => {
                if self.attachments.handle_attached(anchor) {
                    self.check_used(anchor, used, program)?;
                    program.resync(anchor, &seen)?;
                }
            }
            // It was meant for an earlier link, or an earlier worker, and will come again.
            Command::Frame(stream, _) if self.attachments.link(stream.anchor).is_none() => {}
            Command::Frame(stream, frame) => {
                self.handle_frame(stream, frame, program, &*world);
                while let Some(StreamId { anchor, serial }) = self.entrance.poll_sent_back() {
                    let (link, again) =
                        (self.attachments.link(anchor), Frame::Reset(Failure::AnchorLost));
                    outbox
                        .events
                        .extend(link.map(|link| Event::Frame(anchor, link, serial, again)));
                }
            }
            Command::Probe(probe) => self.probes.push(probe),
            Command::GoLive { stopped_at, is_from_backup } => {
                program.go_live(world, stopped_at);
                // A paused program has sent nothing since, and a broken connection may be fatal to it.
                if is_from_backup && !self.hold.as_ref().is_some_and(Hold::is_paused) {
                    program.doubt_unsent();
                }
                self.phase = Phase::Runnable;
                outbox.events.push_back(Event::Live { has_failed: program.has_failed() });
                outbox.events.extend(program.take_turn().map(Event::Turn));
            }
            Command::Hold(hold) => {
                program.set_paused(hold.is_paused());
                self.is_handing_back = hold.is_handing_back();
                self.hold = Some(hold);
            }
            Command::Admission(asking) => self.entrance.set_asking(asking, program),
            Command::LetIn => self.let_in(program, &*world),
            Command::Synced => {
                self.parting.iter_mut().for_each(|it| it.handle_synced());
                self.phase = Phase::Runnable;
            }
            Command::Capture { is_base } => {
                if is_base {
                    program.rebase();
                }
                self.capture = Some(Capture::default());
            }
            Command::ReadClock => {
                let uptime = world.uptime();
                let guest = program.clock_at(uptime);
                send_files(program, outbox);
                outbox.events.push_back(Event::Clock(ClockReading { guest, uptime }));
            }
            Command::HandOver(until, plan) => {
                self.handover = Some(Box::new(Handover::new(until).by_plan(plan.as_deref())));
            }
            Command::GoOn => {
                self.handover.take().into_iter().for_each(|handover| handover.call_off(program));
                self.phase = Phase::Runnable;
                self.release_input(program);
            }
            Command::Part => self.begin_parting(program, program.check(), outbox).hurry(),
            Command::Run => {}
            _ => unreachable!("{command:?} came out of turn"),
        }
        if matches!(self.phase, Phase::Resting(step) if step != Step::AwaitingSync) {
            self.phase = Phase::Runnable;
        }
        Ok(())
    }

    pub fn is_runnable(&self) -> bool {
        self.phase == Phase::Runnable && self.is_serving()
    }

    fn is_serving(&self) -> bool {
        self.parting.as_deref().is_none_or(Parting::is_serving)
    }

    /// Whether a record may be made now, between two slices.
    pub fn may_record(&self) -> bool {
        matches!(self.phase, Phase::Runnable | Phase::Resting(_))
            && !self.is_withholding()
            && self.is_serving()
    }

    pub fn handle_precopied(&mut self) {
        self.capture.iter_mut().for_each(Capture::handle_precopied);
    }

    pub fn run(
        &mut self,
        program: &mut Program,
        world: &dyn World,
        outbox: &mut Outbox,
    ) -> Result<(), Fault> {
        if self.is_serving() {
            match self.advance(program, world, outbox) {
                trap @ Err(Fault::Trap { .. }) => self.begin_parting(program, trap, outbox).hurry(),
                advanced => advanced?,
            }
        }
        if let Phase::Resting(Step::Exited(_)) = self.phase {
            self.begin_parting(program, Ok(()), outbox);
            let parting = self.parting.as_mut().expect("it has begun");
            outbox.events.extend(parting.handle_rest(program, &self.attachments, world.uptime()));
        }
        self.deliver(program, world, outbox);
        Ok(())
    }

    /// A stop changes nothing of how a program ends that has exited or trapped already.
    fn begin_parting(
        &mut self,
        program: &Program,
        ran: Result<(), Fault>,
        outbox: &mut Outbox,
    ) -> &mut Parting {
        self.parting.get_or_insert_with(|| {
            outbox.events.push_back(Event::Parting(match (ran, program.exit_code()) {
                (Err(trap @ Fault::Trap { .. }), _) => {
                    Outcome::Failed(crate::Failure::from(trap).text)
                }
                (_, None) => Outcome::Stopped,
                (_, Some(0)) => Outcome::Exited(0),
                // Go's panics and Python's and JavaScript's uncaught exceptions are all exits with an error.
                (_, Some(code)) => Outcome::Failed(format!("the program exited with code {code}")),
            }));
            Box::new(program.exit_code().map(Grace::new).map_or(Parting::HURRIED, Parting::Serving))
        })
    }

    /// Goes on with the requests that the guest has closed, which only its host has.
    fn settle(&mut self, program: &mut Program, world: &dyn World) {
        if !self.parting.as_deref().is_some_and(Parting::is_settling) {
            return;
        }
        if program.closed_requests() > 0 {
            self.capture = None;
            self.release_input(program);
            self.deliver_routes(program, world.uptime());
            program.advance_closed_requests();
        }
        let parting = self.parting.as_mut().expect("it is settling");
        let has_only_copy = program.has_unsent_closed_requests();
        if parting.has_settled(program.closed_requests(), has_only_copy, world.uptime()) {
            program.log_unsettled_requests();
        }
    }

    fn deliver(&mut self, program: &mut Program, world: &dyn World, outbox: &mut Outbox) {
        let is_live = !matches!(self.phase, Phase::Replayed | Phase::Agreeing | Phase::Agreed);
        if is_live && !self.is_serving() {
            self.settle(program, world);
            self.pass_on(program, Program::poll_last_output, outbox);
            let Self { parting, attachments, .. } = self;
            let news =
                parting.as_mut().and_then(|it| it.poll(program, attachments, world.uptime()));
            self.attach(program, outbox);
            outbox.events.extend(news);
        }
    }

    fn advance(
        &mut self,
        program: &mut Program,
        world: &dyn World,
        outbox: &mut Outbox,
    ) -> Result<(), Fault> {
        if self.phase == Phase::Agreeing && self.has_heard_from_all(program) {
            self.phase = Phase::Agreed;
            outbox.events.push_back(Event::Agreed);
        }
        // Before the slice too, because a strict guest under load ends each by waiting for a sync.
        self.advance_capture(program, world, outbox)?;
        if self.phase == Phase::Runnable {
            self.run_slice(program, world, outbox)?;
            self.advance_capture(program, world, outbox)?;
            self.advance_handover(program, world, outbox);
        }
        Ok(())
    }

    pub fn activity(&self) -> Activity {
        let deadlines = self.parting.iter().flat_map(|it| {
            let has_routes = it.is_serving() || it.is_settling();
            [it.deadline(), self.attachments.deadline().filter(|_| has_routes)]
        });
        let parting = Activity::Parting { until: deadlines.flatten().min() };
        match self.phase {
            _ if !self.is_serving() => parting,
            Phase::Replayed | Phase::Agreeing | Phase::Agreed | Phase::Frozen => {
                Activity::default()
            }
            Phase::Resting(Step::Blocked { until }) => {
                let handover = self.handover.as_ref().map(|handover| handover.deadline());
                let deadlines = [until, self.attachments.deadline(), handover];
                Activity::Blocked { until: deadlines.into_iter().flatten().min() }
            }
            Phase::Resting(Step::AwaitingSync) => Activity::AwaitingSync,
            Phase::Resting(Step::Exited(_)) => parting,
            Phase::Runnable | Phase::Resting(Step::Yielded) => Activity::Busy,
        }
    }

    fn has_heard_from_all(&self, program: &Program) -> bool {
        let Self { attachments, .. } = self;
        // An anchor may also have served streams of which the replay knows nothing.
        !attachments.awaits_answer()
            && program.anchors().all(|it| attachments.is_dead(it) || attachments.link(it).is_some())
    }

    /// What the program has opened since its replay must not pass for what the anchor saw before.
    fn check_used(
        &mut self,
        anchor: Boot,
        theirs: Serials,
        program: &Program,
    ) -> Result<(), Fault> {
        let ours = match self.agreed.insert(anchor) {
            true => self.replayed.remove(&anchor).unwrap_or_default(),
            false => program.serials_at(anchor),
        };
        let actual = if ours.covers(theirs) {
            return Ok(());
        } else if theirs.egress > ours.egress {
            format!(
                "it has dialled {} streams, and only {} were opened",
                theirs.egress, ours.egress
            )
        } else {
            format!(
                "it has served user {}, and only {} were admitted",
                theirs.ingress, ours.ingress
            )
        };
        Err(Fault::Diverged {
            call: program.calls(),
            expected: format!("to agree with what anchor {anchor} saw"),
            actual,
        })
    }

    fn handle_anchors(&mut self, anchors: Anchors, program: &Program, outbox: &mut Outbox) {
        if self.phase == Phase::Replayed {
            self.phase = Phase::Agreeing;
        }
        self.attachments.handle_anchors(anchors);
        self.attach(program, outbox);
        // What came over a link that has gone will come again over the next.
        self.withheld.retain(|(stream, _)| self.attachments.link(stream.anchor).is_some());
        self.entrance.retain(|stream| self.attachments.link(stream.anchor).is_some());
    }

    /// Attaches wherever the program has a stream or is sought, unless it has on the present link.
    fn attach(&mut self, program: &Program, outbox: &mut Outbox) {
        program.anchors().for_each(|anchor| self.attachments.want(anchor));
        while let Some((anchor, link)) = self.attachments.poll_attach() {
            outbox.events.push_back(Event::Attach(anchor, link, program.attach(anchor)));
        }
    }

    fn handle_frame(
        &mut self,
        stream: StreamId,
        frame: Frame,
        program: &mut Program,
        world: &dyn World,
    ) {
        if let Frame::End { ending: Ending::Broken(failure), .. } | Frame::Reset(failure) = frame
            && matches!(failure, Failure::AnchorLost | Failure::Unreachable)
        {
            self.attachments.handle_turned_away(world.uptime());
        }
        if matches!(stream.serial, Serial::Egress(_)) {
            return self.pass_in(stream, frame, program);
        }
        for (stream, frame) in self.entrance.handle_frame(world.uptime(), (stream, frame), program)
        {
            self.pass_in(stream, frame, program);
        }
    }

    fn pass_in(&mut self, stream: StreamId, frame: Frame, program: &mut Program) {
        if self.must_wait(stream, &frame) {
            self.withheld.push((stream, frame));
        } else {
            program.deliver(Input::Frame(stream, frame));
        }
    }

    fn let_in(&mut self, program: &mut Program, world: &dyn World) {
        for (stream, frame) in self.entrance.open(world.uptime(), program) {
            self.pass_in(stream, frame, program);
        }
    }

    /// What waits joins a turn that has begun meanwhile, and a guest that has exited begins none.
    fn advance_entrance(&mut self, program: &mut Program, world: &dyn World, outbox: &mut Outbox) {
        let (has_waited, is_idle) = (!self.entrance.is_empty(), program.is_idle());
        if !has_waited && !is_idle {
            return;
        }
        let now = world.uptime();
        if self.entrance.poll_asking(now, program) {
            outbox.events.push_back(Event::Waiting { has_request: self.entrance.has_request() });
        } else if has_waited
            && (!is_idle || program.exit_code().is_some() || self.entrance.holds_up_exchange(now))
        {
            self.let_in(program, world);
            self.end_rest();
        }
        let is_asking = self.handover.as_ref().is_some_and(|it| it.is_asking());
        if !self.is_withholding() && !is_asking && self.entrance.answer_pings(program) {
            self.end_rest();
        }
    }

    fn end_rest(&mut self) {
        if matches!(self.phase, Phase::Resting(step) if step != Step::AwaitingSync) {
            self.phase = Phase::Runnable;
        }
    }

    fn must_wait(&self, stream: StreamId, frame: &Frame) -> bool {
        let is_from_user =
            matches!(stream.serial, Serial::Ingress(_)) && !matches!(frame, Frame::Ack(_));
        let is_asking = self.handover.as_ref().is_some_and(|it| it.is_asking());
        self.is_withholding() || is_from_user && (is_asking || self.is_handing_back)
    }

    /// Delivers whatever need wait no longer.
    fn release_input(&mut self, program: &mut Program) {
        for (stream, frame) in std::mem::take(&mut self.withheld) {
            if self.must_wait(stream, &frame) {
                self.withheld.push((stream, frame));
                continue;
            }
            program.deliver(Input::Frame(stream, frame));
            if self.phase != Phase::Frozen {
                self.phase = Phase::Runnable;
            }
        }
    }

    fn advance_handover(&mut self, program: &mut Program, world: &dyn World, outbox: &mut Outbox) {
        // It makes records, which must follow neither a deferred capture nor a request for a sync.
        if self.is_withholding() || self.phase == Phase::Resting(Step::AwaitingSync) {
            return;
        }
        let Some(handover) = &mut self.handover else { return };
        let is_blocked = matches!(self.phase, Phase::Resting(Step::Blocked { .. }));
        match handover.advance(program, is_blocked, world.uptime()) {
            Ok(None) => {}
            Ok(Some(legacy)) => {
                send_files(program, outbox);
                send_legacy(&legacy, outbox);
                outbox.events.push_back(Event::HandedOver(Ok(())));
                self.phase = Phase::Frozen;
                return;
            }
            Err(why) => {
                self.handover = None;
                outbox.events.push_back(Event::HandedOver(Err(why)));
            }
        }
        self.release_input(program);
        if program.has_records() {
            self.phase = Phase::Runnable;
        }
    }

    fn is_withholding(&self) -> bool {
        self.capture.as_ref().is_some_and(Capture::is_deferred)
    }

    /// Runs the guest for one time slice, and passes on its records and then its output.
    fn run_slice(
        &mut self,
        program: &mut Program,
        world: &dyn World,
        outbox: &mut Outbox,
    ) -> Result<(), Fault> {
        let began = world.uptime();
        if !self.is_withholding() {
            self.deliver_routes(program, began);
        }
        let step = program.run();
        if let Some(capture) = &mut self.capture {
            capture.handle_run(world.uptime() - began);
        }
        // After any other fault the guest may have run on damaged memory, so the slice must not count.
        if matches!(step, Ok(_) | Err(Fault::Trap { .. })) {
            self.pass_on(program, Program::poll_output, outbox);
        }
        self.phase = match step? {
            Step::Yielded => Phase::Runnable,
            // It has just closed one, or begun to wait on one, and nothing else may ever wake it for that.
            Step::Blocked { .. } | Step::Exited(_) if self.has_stream_to_withdraw(program) => {
                Phase::Runnable
            }
            step => Phase::Resting(step),
        };
        self.advance_entrance(program, world, outbox);
        self.answer_probes(program, outbox);
        if self.phase == Phase::Resting(Step::AwaitingSync) {
            outbox.events.push_back(Event::AwaitingSync);
        }
        Ok(())
    }

    fn answer_probes(&mut self, program: &Program, outbox: &mut Outbox) {
        let is_waiting = matches!(self.phase, Phase::Resting(step) if step != Step::AwaitingSync);
        for probe in self.probes.handle_slice(is_waiting, |it| program.has_read(it.stream, it.end))
        {
            let (anchor, link) = (probe.stream.anchor, self.attachments.link(probe.stream.anchor));
            outbox.events.extend(link.map(|link| Event::Probe(anchor, link, probe.at)));
        }
    }

    fn has_stream_to_withdraw(&self, program: &Program) -> bool {
        let is_in_doubt = |anchor| self.attachments.is_in_doubt(anchor);
        !self.is_withholding()
            && (program.anchors_of_movable_requests().into_iter().any(is_in_doubt)
                || self.attachments.has_any_to_give_up(program))
    }

    /// Passes on the program's records, and then its output.
    fn pass_on(
        &mut self,
        program: &mut Program,
        poll: fn(&mut Program) -> Option<(StreamId, Frame)>,
        outbox: &mut Outbox,
    ) {
        outbox.events.extend(program.take_chunk().map(|chunk| Event::Chunk(chunk.into())));
        outbox.events.extend(program.take_turn().map(Event::Turn));
        let mut is_attached = true;
        while let Some((StreamId { anchor, serial }, frame)) = poll(program) {
            let link = self.attachments.link(anchor);
            is_attached &= link.is_some();
            outbox.events.extend(link.map(|link| Event::Frame(anchor, link, serial, frame)));
        }
        if !is_attached {
            self.attach(program, outbox);
        }
    }

    /// Tells the program whether and where to open streams, and which of their anchors it should not wait for.
    fn deliver_routes(&mut self, program: &mut Program, now: Duration) {
        if let Some(anchor) = program.newest_users_anchor() {
            self.attachments.handle_user(anchor);
        }
        if let Some(route) = self.attachments.poll_route(now) {
            program.deliver(Input::Route(route));
        }
        for anchor in program.anchors() {
            if self.attachments.is_dead(anchor) {
                program.deliver(Input::AnchorLost(anchor));
            } else if self.attachments.is_away(anchor) {
                program.deliver(Input::AnchorAway(anchor));
            }
            if self.attachments.is_in_doubt(anchor) {
                program.deliver(Input::AnchorInDoubt(anchor));
            }
            if self.attachments.must_give_up(anchor, program) {
                program.deliver(Input::AnchorOverdue(anchor));
            }
        }
        // Last, or a sleeper would release its effects to the anchor that it knew of, which may be dead.
        if let Some(hold) = self.hold.take() {
            program.deliver(Input::Hold(hold));
        }
    }

    fn advance_capture(
        &mut self,
        program: &mut Program,
        world: &dyn World,
        outbox: &mut Outbox,
    ) -> Result<(), Fault> {
        let is_due = !matches!(self.phase, Phase::Resting(Step::AwaitingSync));
        let Some(capture) = self.capture.as_mut().filter(|_| is_due) else { return Ok(()) };
        // A retry must start from before the exit.
        if program.exit_code().is_some() || capture.advance(program, world, outbox)? {
            self.capture = None;
            self.release_input(program);
        }
        Ok(())
    }
}

pub fn send_files(program: &Program, outbox: &mut Outbox) {
    outbox.events.extend(program.has_paged_files().then_some(Event::PagedFiles));
    outbox.events.extend(program.hides_files().then_some(Event::HiddenFiles));
    let files = Bytes::from(program.export_files());
    let pieces = files.chunks(LEGACY_PIECE_BYTES).map(|piece| files.slice_ref(piece));
    outbox.events.extend(pieces.map(Event::Files));
}

pub fn send_legacy(legacy: &Bytes, outbox: &mut Outbox) {
    let pieces = legacy.chunks(LEGACY_PIECE_BYTES).map(|piece| legacy.slice_ref(piece));
    outbox.events.extend(pieces.map(Event::Legacy));
}
