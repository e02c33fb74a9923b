//! The anchor's end of one stream.
//!
//! A stream has two owners: the program, over a link, and the task that holds its socket. Either
//! may leave first, and what it has sent is still delivered to the other.

use std::task::Waker;
use std::time::Duration;

use driftwood_protocol::link::Pace;
use driftwood_protocol::stream::{
    ACK_BYTES, Ending, Failure, LAST_WINDOW_BYTES, Opening, Progress, Receiver, Sender, Violation,
    WINDOW_BYTES, WINDOW_BYTES_MIN,
};
use driftwood_protocol::{Frame, Offset, ProgramId, Serial};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::LinkId;
use super::claim::Age;
use super::gathering::{Gathering, Reading};
use crate::door::Login;

/// What the program has for the peer.
#[derive(Debug, PartialEq, Eq)]
pub enum Output<'a> {
    Bytes(&'a [u8]),
    Pending,
    Ended(Ending),
}

/// Whether to read from the peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    More,
    /// Not until the program has caught up.
    Full,
    /// The program will never see another byte.
    Gone,
}

/// How far a child's host has got with its parent's call.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// It has journaled all that it wants of the request up to here.
    Journaled(Offset),
    /// It had no room, and its guest has seen nothing.
    TurnedAway,
}

/// How a guest has closed an effect. Its host then waits only to hear that the peer has the request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Close {
    /// The request must arrive.
    Sent,
    /// It gets no second try to connect.
    GivenUp,
}

/// What becomes of a user's connection when its socket is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Continuity {
    Ends,
    Resumable,
    /// It has been lost, and the program is to wait for the user.
    Suspended,
}

/// How a new request stands with an executor that has little room.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Queueing {
    No,
    Waiting,
    Refused,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stream {
    pub(super) program: ProgramId,
    pub(super) serial: Serial,
    /// What it is announced as, if it is a parent's call or a user who can resume.
    pub(super) opening: Option<Box<Opening>>,
    /// The link on which it was last announced or resumed.
    pub(super) link: Option<LinkId>,
    /// Whether it stands in that link's queue.
    #[serde(skip)]
    pub(super) queued: bool,
    /// Whether it is listed for that link's next tick.
    #[serde(skip)]
    pub(super) awaits_tick: bool,
    /// Its share of the budget for buffered requests.
    pub(super) charged_bytes: usize,
    /// Its share of the budget for buffers, and if it has any, what is left of its program's.
    #[serde(skip)]
    pub(super) counted_bytes: usize,
    #[serde(skip)]
    pub(super) room_bytes: Option<usize>,
    /// Output that has been consumed, and that the socket has yet to take.
    #[serde(skip)]
    unwritten_bytes: usize,
    input: Sender,
    input_changed: bool,
    gathering: Gathering,
    output: Receiver,
    /// The latest `Ack` or `Stop`, which makes earlier ones pointless.
    receipt: Option<Frame>,
    /// Whether it is a program's raw connection, and has been made.
    #[serde(skip)]
    is_dialled: bool,
    cut: Option<Failure>,
    pub(super) came_by_url: bool,
    is_url_revoked: bool,
    /// What its user's JWT was checked against, and whether that is why it has been revoked.
    #[serde(skip)]
    pub login: Option<Box<Login>>,
    #[serde(skip)]
    is_login_revoked: bool,
    continuity: Continuity,
    /// Whether the program has been told, since it last attached, that the stream is suspended.
    #[serde(skip)]
    pub(super) has_told_loss: bool,
    queueing: Queueing,
    /// After a handover, its executor says so again.
    #[serde(skip)]
    patience: Duration,
    /// Whether its socket was dropped for its user's silence.
    #[serde(skip)]
    is_silent: bool,
    /// The earliest that its user may have first asked for the connection, if it can resume.
    pub(super) first_asked: Option<Age>,
    /// Whether the program is known to have taken it.
    pub(super) is_admitted: bool,
    /// Whether its host has said that the guest has seen none of it, and never will.
    is_turned_away: bool,
    /// Only one task waits for this, so the order in which Tokio wakes them does not matter.
    #[serde(skip)]
    admission: Option<watch::Sender<Admission>>,
    close: Option<Close>,
    is_draining: bool,
    pub(super) orphaned: bool,
    pub(super) hung_up: bool,
    /// Whether the peer has acknowledged all the output that there will ever be.
    pub(super) delivered: bool,
    /// When input arrived whose delay is to be [timed](super::timing).
    #[serde(skip)]
    pub(super) probe: Option<Duration>,
    #[serde(skip)]
    waker: Option<Waker>,
}

/// The socket's side.
impl Stream {
    pub fn program(&self) -> ProgramId {
        self.program
    }

    pub fn serial(&self) -> Serial {
        self.serial
    }

    /// Wakes `waker` at the next frame from the program.
    pub fn watch(&mut self, waker: &Waker) {
        if !self.waker.as_ref().is_some_and(|known| known.will_wake(waker)) {
            self.waker = Some(waker.clone());
        }
    }

    /// For a parent's call, of which this much is known `so_far`.
    pub fn watch_admission(&mut self, so_far: Admission) -> watch::Receiver<Admission> {
        self.admission.insert(watch::channel(so_far).0).subscribe()
    }

    /// Whether there is room for input, if `limit_bytes` may await acknowledgement.
    pub fn demand(&self, limit_bytes: usize) -> Demand {
        match self.input.kept_bytes() {
            _ if !self.input.is_open() => Demand::Gone,
            kept if kept < limit_bytes && self.may_hold(kept) => Demand::More,
            _ => Demand::Full,
        }
    }

    /// Whether a buffer of `bytes` may grow. It must leave as much for the program's other streams.
    pub fn may_hold(&self, bytes: usize) -> bool {
        bytes < WINDOW_BYTES_MIN || self.room_bytes.is_none_or(|room| bytes < room)
    }

    pub fn handle_dialled(&mut self) {
        if !std::mem::replace(&mut self.is_dialled, true) {
            self.confirm_dial();
        }
    }

    pub fn set_unwritten_bytes(&mut self, bytes: usize) {
        self.unwritten_bytes = bytes;
    }

    pub fn write(&mut self, bytes: &[u8]) {
        self.input.write(bytes);
        self.gathering.handle_write(bytes.len());
        self.input_changed = true;
    }

    /// When its socket should be read.
    pub fn reading(&self) -> Reading {
        self.gathering.reading()
    }

    /// Its task has read all that there is, and could leave the socket unwatched until the next tick.
    pub fn handle_drained(&mut self) {
        self.gathering.handle_drained(self.awaits_tick);
    }

    /// Its socket must be watched.
    pub fn read_as_it_comes(&mut self) {
        if self.gathering.read_as_it_comes() {
            self.wake();
        }
    }

    pub fn end(&mut self, ending: Ending) {
        self.input.end(ending);
        self.hurry_input();
    }

    pub fn output(&self) -> Output<'_> {
        self.output_after(0)
    }

    /// What follows the first `count` bytes, which have been looked at and not consumed.
    pub fn output_after(&self, count: usize) -> Output<'_> {
        match (
            self.cut,
            self.output.unread().get(count..).unwrap_or_default(),
            self.output.ending(),
        ) {
            (Some(failure), ..) => Output::Ended(Ending::Broken(failure)),
            (None, [], Some(ending)) => Output::Ended(ending),
            (None, [], None) if self.orphaned => Output::Ended(Ending::Broken(Failure::Aborted)),
            (None, [], None) => Output::Pending,
            (None, bytes, _) => Output::Bytes(bytes),
        }
    }

    pub fn consume(&mut self, count: usize) {
        self.output.consume(count);
        self.note_receipt();
    }

    /// Makes the program's writes fail.
    pub fn refuse_output(&mut self) {
        if self.output.ending().is_none() || !self.output.unread().is_empty() {
            self.output.stop();
            self.note_receipt();
        }
    }

    /// Breaks both directions. A program that has been told of it still gets the input that came before.
    /// Any other never hears of it, since its user may now be told that nothing was done.
    pub fn cut(&mut self, failure: Failure) {
        self.cut.get_or_insert(failure);
        self.end(Ending::Broken(failure));
        self.refuse_output();
        if !self.is_announced() {
            self.orphan();
        }
    }

    /// Whether no guest has seen any of it, or ever will. Only then may its user be told that nothing was done.
    pub fn is_undone(&self) -> bool {
        self.orphaned && (!self.is_announced() || self.is_turned_away)
    }

    /// The socket is lost. Returns false unless its user may take the connection up through another.
    pub fn suspend(&mut self) -> bool {
        if self.continuity == Continuity::Resumable && self.cut.is_none() {
            self.continuity = Continuity::Suspended;
            self.cut(Failure::AnchorLost);
        }
        self.is_suspended()
    }

    /// Sees to it that its claim begins no connection. Returns false if it is too late for that.
    pub fn withdraw(&mut self) -> bool {
        if !self.is_announced() {
            self.cut(Failure::AnchorLost);
        }
        !self.is_announced()
    }

    /// Whether its user would give a request up by moving. That may have reached the program, so it cannot be
    /// withdrawn, and it may wait here for longer than a repeat of it would be taken.
    pub fn must_stay(&self) -> bool {
        let Some(Opening::Resumable { claim, .. }) = self.opening.as_deref() else { return false };
        let is_first = self.first_asked.is_some_and(|it| it.stated.is_zero());
        let is_in_doubt = claim.is_new && is_first && self.is_announced() && !self.is_admitted;
        is_in_doubt && Duration::from_millis(claim.window_ms) < crate::relay::ATTACH_TIMEOUT
    }

    /// The user will not come back.
    pub fn handle_goodbye(&mut self) {
        if !self.is_suspended() {
            self.continuity = Continuity::Ends;
        }
    }

    /// Only for a user who can resume.
    pub fn has_had_goodbye(&self) -> bool {
        self.continuity == Continuity::Ends
    }

    pub fn handle_silence(&mut self) {
        self.is_silent = true;
    }

    /// Whether it carries a connection that an earlier stream began.
    pub fn is_taken_up(&self) -> bool {
        matches!(self.opening.as_deref(), Some(Opening::Resumable { claim, .. }) if !claim.is_new)
    }

    /// Whether the program will neither send nor receive anything more.
    pub fn is_orphaned(&self) -> bool {
        self.orphaned
    }

    pub fn is_input_open(&self) -> bool {
        self.input.is_open()
    }

    /// Whether the input's end is in the journal, or the program reads no more.
    pub fn is_input_finished(&self) -> bool {
        self.input.is_finished()
    }

    /// How long the program would wait for a user who can resume, once it has taken the stream.
    pub fn granted_window_ms(&self) -> Option<u64> {
        match self.opening.as_deref() {
            Some(Opening::Resumable { claim, .. }) if self.is_admitted => Some(claim.window_ms),
            _ => None,
        }
    }

    /// How much input the program has acknowledged.
    pub fn acknowledged_bytes(&self) -> u64 {
        self.input.acknowledged().0
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    pub fn handle_delivered(&mut self) {
        self.delivered = true;
    }

    pub fn is_cut(&self) -> bool {
        self.cut.is_some()
    }

    pub fn is_login_revoked(&self) -> bool {
        self.is_login_revoked
    }

    pub fn is_url_revoked(&self) -> bool {
        self.is_url_revoked
    }

    /// Whether the program has closed both directions, or is gone.
    pub fn is_closed_by_program(&self) -> bool {
        let output_ended = self.output.ending().is_some() || self.output.is_stopped();
        // With the window full, an ending that follows could not reach us.
        let output_may_have_ended = self.output.unread().len() >= WINDOW_BYTES - ACK_BYTES;
        self.orphaned || (self.input.is_stopped() && (output_ended || output_may_have_ended))
    }

    pub fn close(&self) -> Option<Close> {
        self.close
    }

    /// Whether it waits for its executor to have room for a turn.
    pub fn is_waiting(&self) -> bool {
        self.queueing == Queueing::Waiting
    }

    /// How long in all it may wait for that.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// Ends that wait, if it is not over. No program will hear of the stream.
    pub fn refuse(&mut self) {
        if self.is_waiting() && !self.is_cut() {
            self.queueing = Queueing::Refused;
            self.cut(Failure::Unreachable);
        }
    }

    pub fn is_refused(&self) -> bool {
        self.queueing == Queueing::Refused
    }

    /// Whether any incarnation may have been told of it.
    pub fn is_announced(&self) -> bool {
        self.link.is_some()
    }
}

/// The program's side.
impl Stream {
    pub(super) fn new(program: ProgramId, serial: Serial, period: Duration) -> Self {
        Self {
            program,
            serial,
            opening: None,
            link: None,
            queued: false,
            awaits_tick: false,
            charged_bytes: 0,
            counted_bytes: 0,
            room_bytes: None,
            unwritten_bytes: 0,
            input: Sender::default(),
            input_changed: false,
            gathering: Gathering::new(period),
            output: Receiver::default(),
            receipt: None,
            is_dialled: false,
            cut: None,
            came_by_url: false,
            is_url_revoked: false,
            login: None,
            is_login_revoked: false,
            continuity: Continuity::Ends,
            has_told_loss: false,
            queueing: Queueing::No,
            patience: Duration::ZERO,
            is_silent: false,
            first_asked: None,
            is_admitted: false,
            is_turned_away: false,
            admission: None,
            close: None,
            is_draining: false,
            orphaned: false,
            hung_up: false,
            delivered: false,
            probe: None,
            waker: None,
        }
    }

    pub(super) fn set_opening(&mut self, opening: Option<Opening>) {
        if let Some(Opening::Resumable { .. }) = opening {
            self.continuity = Continuity::Resumable;
        }
        self.opening = opening.map(Box::new);
    }

    /// Whether it is a user's request that no program can have had, on this stream or on another.
    pub(super) fn may_be_refused(&self) -> bool {
        let is_first = self.first_asked.map_or(self.is_waiting(), |it| it.stated.is_zero());
        let is_new = match self.opening.as_deref() {
            Some(Opening::Resumable { claim, .. }) => claim.is_new && is_first,
            opening => opening.is_none() && self.came_by_url,
        };
        is_new && !self.is_announced()
    }

    pub(super) fn set_waiting(&mut self, patience: Option<Duration>) {
        self.queueing = if patience.is_some() { Queueing::Waiting } else { Queueing::No };
        self.patience = patience.unwrap_or_default();
        self.wake();
    }

    pub(super) fn is_suspended(&self) -> bool {
        self.continuity == Continuity::Suspended
    }

    /// Whether its program may lack some input. That may wait for admission, and a sleep or a move drops it.
    pub(super) fn owes_input(&self) -> bool {
        self.is_admitted && !self.orphaned && self.input.kept_bytes() > 0
    }

    /// What a suspended stream has left to say: the rest of its input, and then its loss.
    pub(super) fn poll_last_frame(&mut self) -> Option<Frame> {
        if self.has_told_loss {
            return None;
        }
        let data = self.input.poll_frame().filter(|it| matches!(it, Frame::Data { .. }));
        self.has_told_loss = data.is_none();
        data.or(Some(Frame::Reset(self.loss())))
    }

    /// What the program is told when the anchor gives the stream up. A resuming user who was heard until
    /// just now may be at another anchor already, so it is not known to be absent.
    pub(super) fn loss(&self) -> Failure {
        match self.opening.as_deref() {
            Some(Opening::Resumable { .. }) if !self.is_silent => Failure::Unknown,
            _ => Failure::AnchorLost,
        }
    }

    pub(super) fn set_draining(&mut self, is_draining: bool) {
        if self.continuity == Continuity::Resumable {
            self.is_draining = is_draining;
            self.wake();
        }
    }

    pub(super) fn handle_frame(&mut self, frame: Frame) -> Result<(), Violation> {
        self.is_admitted |= !matches!(frame, Frame::Reset(_) | Frame::Release);
        match frame {
            Frame::Journaled(offset) => self.note_admission(Admission::Journaled(offset)),
            Frame::Stop => self.note_admission(Admission::Journaled(Offset(u64::MAX))),
            Frame::Reset(Failure::Unreachable) => self.note_admission(Admission::TurnedAway),
            _ => {}
        }
        match frame {
            Frame::Data { offset, bytes } => {
                let window_bytes = match self.opening.as_deref() {
                    Some(Opening::Resumable { .. }) => LAST_WINDOW_BYTES,
                    _ => WINDOW_BYTES,
                };
                self.output.handle_data_within(window_bytes, offset, &bytes)?;
                self.gathering.handle_question();
            }
            Frame::End { offset, ending } => {
                self.output.handle_end(offset, ending)?;
                self.note_receipt();
            }
            Frame::Ack(offset) => {
                self.input.handle_ack(offset)?;
                self.hurry_input();
            }
            Frame::Stop => self.input.handle_stop(),
            Frame::Reset(failure) => {
                self.is_turned_away = failure == Failure::Unreachable;
                self.cut(failure);
                self.orphan();
            }
            Frame::Release => self.orphan(),
            Frame::Closed { is_given_up } => {
                self.close = Some(if is_given_up { Close::GivenUp } else { Close::Sent });
            }
            Frame::Open(_) | Frame::Journaled(_) => {}
        }
        self.wake();
        Ok(())
    }

    /// Goes on over `link`, from where the program is.
    pub(super) fn resume(&mut self, link: LinkId, theirs: Progress) -> Result<(), Violation> {
        self.input.rewind(theirs)?;
        self.note_admission(Admission::Journaled(theirs.offset));
        // That wait counts as a stall.
        self.probe = None;
        self.has_told_loss = false;
        self.hurry_input();
        self.output.repeat();
        self.note_receipt();
        self.confirm_dial();
        (self.link, self.queued, self.awaits_tick) = (Some(link), false, false);
        self.gathering.read_as_it_comes();
        self.wake();
        Ok(())
    }

    pub(super) fn unacknowledged_bytes(&self) -> usize {
        self.input.kept_bytes()
    }

    /// How much of the program's output has arrived.
    pub(super) fn progress(&self) -> Progress {
        self.output.progress()
    }

    /// What it holds beyond the little that every stream may.
    pub(super) fn excess_bytes(&self) -> usize {
        let bytes = self.input.kept_bytes() + self.output.unread().len() + self.unwritten_bytes;
        bytes.saturating_sub(WINDOW_BYTES_MIN - 1)
    }

    /// The program will neither send nor receive anything more.
    pub(super) fn orphan(&mut self) {
        self.orphaned = true;
        self.input.handle_stop();
        self.wake();
    }

    fn note_admission(&self, admission: Admission) {
        self.admission.iter().for_each(|it| _ = it.send_replace(admission));
    }

    pub(super) fn has_pending_frames(&self) -> bool {
        !self.orphaned && !self.is_suspended() && (self.input_changed || self.receipt.is_some())
    }

    /// How long those may wait, if at all.
    pub(super) fn may_wait(&self) -> Option<Duration> {
        self.gathering.may_wait().filter(|_| self.receipt.is_none())
    }

    /// Whether they wait for a tick that has yet to come.
    pub(super) fn gathers(&self) -> bool {
        self.may_wait().is_some() && !self.gathering.is_released()
    }

    /// How often a link at that pace must tick for this stream, unless it never waits there.
    pub(super) fn period_at(&self, pace: Pace) -> Option<Duration> {
        Some(self.gathering.period().min(pace.period)).filter(|it| !it.is_zero())
    }

    pub(super) fn handle_tick(&mut self) {
        self.awaits_tick = false;
        if self.gathering.handle_tick() {
            self.wake();
        }
    }

    pub(super) fn poll_frame(&mut self) -> Option<Frame> {
        if self.is_suspended() {
            return None;
        }
        // An acknowledgement must not wait for a long answer, or the other direction would stall.
        if let Some(ack) = self.receipt.take_if(|receipt| matches!(receipt, Frame::Ack(_))) {
            return Some(ack);
        }
        let frame = self.input.poll_frame();
        self.input_changed = frame.is_some();
        if frame.is_none() {
            self.gathering.handle_sent();
        }
        // `Stop` comes last, so that the program can read why its writes have begun to fail.
        frame.or_else(|| self.receipt.take())
    }

    pub(super) fn wake(&self) {
        if let Some(waker) = &self.waker {
            waker.wake_by_ref();
        }
    }

    pub(super) fn revoke_login(&mut self) {
        self.is_login_revoked = true;
        self.revoke_url();
    }

    pub(super) fn revoke_url(&mut self) {
        if self.came_by_url {
            self.is_url_revoked = true;
            self.cut(Failure::PeerLost);
            self.wake();
        }
    }

    pub(super) fn hang_up(&mut self) {
        (self.hung_up, self.waker, self.unwritten_bytes) = (true, None, 0);
        self.suspend();
        self.cut(Failure::PeerLost);
    }

    fn hurry_input(&mut self) {
        self.input_changed = true;
        self.gathering.hurry();
    }

    /// An acknowledgement of nothing says that the connection is made. A program that does not wait for that ignores it.
    fn confirm_dial(&mut self) {
        if self.is_dialled && self.progress().offset == Offset(0) {
            self.receipt.get_or_insert(Frame::Ack(Offset(0)));
        }
    }

    fn note_receipt(&mut self) {
        if let Some(receipt) = self.output.poll_frame() {
            self.receipt = Some(receipt);
        }
    }
}
