//! One socket of a user who can resume, from its `open` on. `sdk/client/PROTOCOL.md` defines the messages.
//!
//! Output is consumed, and so acknowledged to the program, only once the user has confirmed it. The program
//! repeats the answer's head on each stream, so every anchor checks that, and knows what may follow.

use driftwood_http::websocket::frame::{BINARY, CLOSE, PING, PONG, TEXT};
use driftwood_http::{Malformed, Notice, Response, ResponseReader, StatusCode};
use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::stream::{Ending, Failure, WINDOW_BYTES};
use driftwood_protocol::upgrade::STATE_HEADER;
use driftwood_resuming::frames::{Decoder, encode, encode_json};
use driftwood_resuming::message::{
    FromClient, INPUT_WINDOW_BYTES, LEAVING_WINDOW_BYTES, NORMAL_CLOSURE, Open, PIECE_BYTES,
    ToClient, header_text,
};
use serde::{Deserialize, Serialize};

use super::{INTERNAL_ERROR, POLICY_VIOLATION, PULL_BYTES, SERVICE_RESTART, explain};
use crate::site::Site;
use crate::switchboard::{Output, Stream};

const GOING_AWAY: u16 = 1001;

/// What is known of the user since the last check for silence.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
enum Presence {
    Heard,
    Quiet,
    Pinged,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Input {
    /// A request's body, of this length.
    Body(u64),
    /// A WebSocket's frames, which wait until the program has agreed to one.
    Early(Vec<u8>),
    Frames,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Phase {
    Claiming,
    Open,
    /// The user has been sent `end`.
    Ended,
    /// The socket's Close is in the outbox.
    Closed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tunnel {
    site: Site,
    decoder: Decoder,
    phase: Phase,
    /// Whether no other socket can have carried the request.
    is_first: bool,
    input: Input,
    /// Offsets of the user's bytes: the first on this socket, the next, and the last that was acknowledged.
    input_from: u64,
    sent: u64,
    acknowledged: u64,
    /// Until the answer's head is whole.
    answer: Option<ResponseReader>,
    /// How much output has been passed on, and not consumed.
    passed_bytes: usize,
    /// Offsets of the program's bytes: the next, and the first that the user has not confirmed.
    received: u64,
    confirmed: u64,
    has_said_move: bool,
    presence: Presence,
    /// The offset in the user's last `leaving`. Its socket ends within moments, so no successor is told.
    #[serde(skip)]
    leaving_at: Option<u64>,
    /// Whether it has said `end` with `is_reading`, which a successor may repeat.
    #[serde(skip)]
    has_said_early_end: bool,
    /// Whether no executor reached this anchor at the last check for silence.
    #[serde(skip)]
    is_cut_off: bool,
}

impl Tunnel {
    /// `decoder` has what followed `open`.
    pub fn new(site: Site, decoder: Decoder, open: &Open) -> Self {
        let Open { sent, received, ref request, .. } = *open;
        Self {
            site,
            decoder,
            phase: Phase::Claiming,
            is_first: open.is_first(),
            input: if request.websocket {
                Input::Early(Vec::new())
            } else {
                Input::Body(request.body_bytes)
            },
            input_from: sent,
            sent,
            acknowledged: sent,
            answer: Some(ResponseReader::default()),
            passed_bytes: 0,
            received,
            confirmed: received,
            has_said_move: false,
            presence: Presence::Heard,
            leaving_at: None,
            has_said_early_end: false,
            is_cut_off: false,
        }
    }

    pub fn is_closed(&self) -> bool {
        self.phase == Phase::Closed
    }

    pub fn held_bytes(&self) -> usize {
        if let Input::Early(frames) = &self.input { frames.len() } else { 0 }
    }

    /// Pings a user who has said nothing since the last call. Returns true if that has not helped.
    /// An anchor that `is_cut_off` also advises a move. It does so only here, so that users go round slowly
    /// while all anchors are.
    pub fn check_silence(&mut self, is_cut_off: bool, outbox: &mut Vec<u8>) -> bool {
        self.is_cut_off = is_cut_off;
        if is_cut_off {
            advise_move(outbox);
        }
        self.presence = match self.presence {
            Presence::Heard => Presence::Quiet,
            Presence::Quiet => {
                encode(PING, &[], None, outbox);
                Presence::Pinged
            }
            Presence::Pinged => return true,
        };
        false
    }

    /// For a socket that is not being read. Only a write can show that a page which was leaving has gone.
    pub fn probe(&self, outbox: &mut Vec<u8>) {
        if self.leaving_at.is_some() && outbox.is_empty() {
            encode(PING, &[], None, outbox);
        }
    }

    pub fn handle_input(&mut self, bytes: &[u8], stream: &mut Stream, outbox: &mut Vec<u8>) {
        self.presence = Presence::Heard;
        if !self.is_closed() {
            self.decoder.push(bytes);
        }
        // A user's mistake loses nothing: the connection can still be taken up.
        if let Err(Malformed(problem)) = self.read_messages(stream, outbox) {
            stream.suspend();
            self.fail((POLICY_VIOLATION, StatusCode::BAD_REQUEST, problem), stream, outbox);
        }
    }

    /// Takes one slice of output at most. Returns whether there is more.
    pub fn pull(&mut self, stream: &mut Stream, outbox: &mut Vec<u8>) -> bool {
        if !outbox.is_empty() || self.is_closed() {
            return !self.is_closed();
        }
        if stream.has_had_goodbye() {
            self.confirm_goodbye(stream, outbox);
            return false;
        }
        self.report_progress(stream, outbox);
        if let Err(problem) = self.pass_output(stream, outbox) {
            let message = format!("the program's answer cannot be passed on: {problem}");
            self.fail((INTERNAL_ERROR, StatusCode::BAD_GATEWAY, &message), stream, outbox);
            return false;
        }
        if Safeguard::Confirmation.is_disabled() && !stream.is_cut() {
            self.confirm(self.received, stream);
        }
        match stream.output_after(self.passed_bytes) {
            Output::Bytes(_) => return self.passed_bytes < WINDOW_BYTES,
            Output::Pending => {}
            Output::Ended(ending) => self.finish(ending, stream, outbox),
        }
        false
    }

    /// The socket carries no more input. Returns whether the program has been sent all that it did carry.
    /// Until then, call it again whenever the stream changes.
    pub fn handle_socket_end(&mut self, stream: &mut Stream) -> bool {
        if let Some(offset) = self.leaving_at
            && !stream.has_had_goodbye()
        {
            if offset == self.sent && !matches!(self.input, Input::Body(_)) {
                let mut close = Vec::new();
                encode(CLOSE, &GOING_AWAY.to_be_bytes(), Some([0; 4]), &mut close);
                _ = self.handle_bytes(&close, stream);
            }
            stream.handle_goodbye();
        }
        self.leaving_at = None;
        stream.suspend() || self.pass_goodbye_on(stream)
    }

    /// Ends the input behind the frames that wait for the answer's head. Returns whether that end is on its way.
    fn pass_goodbye_on(&mut self, stream: &mut Stream) -> bool {
        while self.held_bytes() > 0 && self.answer.is_some() && self.passed_bytes < WINDOW_BYTES {
            match stream.output_after(self.passed_bytes) {
                Output::Bytes(_) => _ = self.pass_output(stream, &mut Vec::new()),
                Output::Pending => return false,
                Output::Ended(_) => break,
            }
        }
        if stream.is_cut() {
            return true;
        }
        if stream.is_input_open() || self.passed_bytes > 0 {
            stream.consume(std::mem::take(&mut self.passed_bytes));
            stream.end(Ending::Clean);
        }
        stream.refuse_output();
        stream.is_announced() || stream.is_orphaned() || !stream.is_taken_up()
    }

    fn confirm_goodbye(&mut self, stream: &mut Stream, outbox: &mut Vec<u8>) {
        let is_passed_on = self.pass_goodbye_on(stream);
        if let (true, Output::Ended(ending)) = (stream.is_cut(), stream.output()) {
            self.finish(ending, stream, outbox);
        } else if is_passed_on && (stream.is_input_finished() || !stream.is_announced()) {
            self.close(NORMAL_CLOSURE, outbox);
        }
    }

    /// Takes one slice at most, and cuts the stream if that is malformed.
    fn pass_output(&mut self, stream: &mut Stream, outbox: &mut Vec<u8>) -> Result<(), Malformed> {
        let Output::Bytes(bytes) = stream.output_after(self.passed_bytes) else { return Ok(()) };
        let bytes = &bytes[..bytes.len().min(PULL_BYTES).min(WINDOW_BYTES - self.passed_bytes)];
        self.passed_bytes += bytes.len();
        let handled = self.handle_output(bytes, outbox);
        let early_frames = handled.inspect_err(|_| stream.cut(Failure::PeerLost))?;
        if !early_frames.is_empty() {
            stream.write(&early_frames);
        }
        Ok(())
    }

    fn read_messages(
        &mut self,
        stream: &mut Stream,
        outbox: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        while !self.is_closed()
            && let Some((opcode, payload)) = self.decoder.poll()?
        {
            match opcode {
                // Its buffers have been dropped, and the user is about to hear why.
                _ if stream.is_cut() => {}
                BINARY => self.handle_bytes(&payload, stream)?,
                TEXT => {
                    let message = serde_json::from_slice(&payload);
                    let message = message.map_err(|_| Malformed("a text message is invalid"))?;
                    self.handle_message(&message, stream, outbox)?;
                }
                PING => encode(PONG, &payload, None, outbox),
                CLOSE => {
                    self.handle_socket_end(stream);
                    self.close(NORMAL_CLOSURE, outbox);
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A server that still reads HTTP must get nothing that it could take for another request.
    fn handle_bytes(&mut self, bytes: &[u8], stream: &mut Stream) -> Result<(), Malformed> {
        let begins_frame = |first: &u8| [TEXT, BINARY, CLOSE, PING, PONG].contains(&(first ^ 0x80));
        let may_be_frames = self.sent > 0 || bytes.first().is_none_or(begins_frame);
        self.sent = self.sent.saturating_add(bytes.len() as u64);
        let (window_bytes, excess) = match self.leaving_at {
            None => (INPUT_WINDOW_BYTES, "more than 256 KiB were sent beyond the last `ack`"),
            Some(_) => {
                (LEAVING_WINDOW_BYTES, "more than `leaving_bytes` were sent beyond the last `ack`")
            }
        };
        match &mut self.input {
            _ if self.sent - self.acknowledged > window_bytes as u64 || self.sent == u64::MAX => {
                return Err(Malformed(excess));
            }
            Input::Body(length) if self.sent > *length => {
                return Err(Malformed("the body is longer than `body_bytes`"));
            }
            Input::Early(_) | Input::Frames if !may_be_frames => {
                return Err(Malformed(
                    "a WebSocket's bytes must begin with a frame that has FIN set",
                ));
            }
            Input::Early(frames) => frames.extend_from_slice(bytes),
            Input::Body(_) | Input::Frames => stream.write(bytes),
        }
        Ok(())
    }

    fn handle_message(
        &mut self,
        message: &FromClient,
        stream: &mut Stream,
        outbox: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        match *message {
            FromClient::Confirm { received } if received > self.received => {
                return Err(Malformed("`confirm` names bytes that were never sent"));
            }
            FromClient::Confirm { received } => self.confirm(received, stream),
            FromClient::Ping => encode_json(&ToClient::Pong, None, outbox),
            FromClient::Bye => {
                stream.handle_goodbye();
                self.pass_goodbye_on(stream);
            }
            FromClient::Leaving { sent } => self.leaving_at = Some(sent),
            FromClient::Open(_) => return Err(Malformed("a socket takes only one `open`")),
            // An anchor that only drains can still serve it, and may be the user's only one.
            FromClient::Withdraw if self.is_cut_off && stream.withdraw() => {
                encode_json(&ToClient::Withdrawn, None, outbox);
                self.close(SERVICE_RESTART, outbox);
            }
            FromClient::Withdraw | FromClient::Unknown => {}
        }
        Ok(())
    }

    fn confirm(&mut self, received: u64, stream: &mut Stream) {
        self.confirmed = self.confirmed.max(received);
        // Consuming the last byte would acknowledge an end that follows, which only `bye` confirms.
        let kept = usize::try_from(self.received - self.confirmed).unwrap_or(usize::MAX).max(1);
        let count = self.passed_bytes.saturating_sub(kept);
        self.passed_bytes -= count;
        if count > 0 {
            stream.consume(count);
        }
    }

    fn report_progress(&mut self, stream: &Stream, outbox: &mut Vec<u8>) {
        if let (Phase::Claiming, Some(window_ms)) = (self.phase, stream.granted_window_ms()) {
            self.phase = Phase::Open;
            let leaving_bytes = LEAVING_WINDOW_BYTES;
            encode_json(&ToClient::Accepted { window_ms, leaving_bytes }, None, outbox);
        }
        let sent = self.input_from.saturating_add(stream.acknowledged_bytes()).min(self.sent);
        if std::mem::replace(&mut self.acknowledged, sent) < sent {
            encode_json(&ToClient::Ack { sent }, None, outbox);
        }
        // Once the program has gone, the rest of its output is only here.
        let should_move = stream.is_draining() && !stream.is_orphaned();
        if !std::mem::replace(&mut self.has_said_move, should_move) && should_move {
            advise_move(outbox);
        }
    }

    /// Returns the frames that the user sent early, once this output has accepted its WebSocket.
    fn handle_output(&mut self, bytes: &[u8], outbox: &mut Vec<u8>) -> Result<Vec<u8>, Malformed> {
        let Some(answer) = &mut self.answer else {
            self.received = self.received.saturating_add(bytes.len() as u64);
            bytes.chunks(PIECE_BYTES).for_each(|piece| encode(BINARY, piece, None, outbox));
            return Ok(Vec::new());
        };
        answer.push(bytes);
        while let Some(head) = answer.poll_head()? {
            if head.status == 101 || !head.is_interim() {
                let (rest, early_frames) = (answer.rest().to_vec(), self.pass_head(head, outbox)?);
                self.answer = None;
                return self.handle_output(&rest, outbox).map(|_| early_frames);
            }
        }
        Ok(Vec::new())
    }

    fn pass_head(
        &mut self,
        mut head: Response,
        outbox: &mut Vec<u8>,
    ) -> Result<Vec<u8>, Malformed> {
        let mut early_frames = Vec::new();
        match (head.status, &mut self.input) {
            (101, Input::Early(frames)) => {
                (early_frames, self.input) = (std::mem::take(frames), Input::Frames);
                self.site.sanitize_upgrade(&mut head.headers);
            }
            (..200, _) => return Err(Malformed("its status does not fit the request")),
            _ if head.headers.contains(STATE_HEADER) => {
                return Err(Malformed("it has `Driftwood-State`, which is not for users"));
            }
            _ => self.site.sanitize_answer(&mut head),
        }
        // No browser would store it, and a script could read it.
        head.headers.remove("set-cookie");
        let headers =
            head.headers.iter().map(|(name, it)| (name.into(), header_text(it))).collect();
        let reason = header_text(head.reason.as_ref());
        encode_json(&ToClient::Head { status: head.status, reason, headers }, None, outbox);
        Ok(early_frames)
    }

    fn finish(&mut self, ending: Ending, stream: &mut Stream, outbox: &mut Vec<u8>) {
        match ending {
            Ending::Broken(_) if stream.is_refused() => {
                encode_json(&ToClient::Withdrawn, None, outbox);
                self.close(SERVICE_RESTART, outbox);
            }
            Ending::Broken(Failure::AnchorLost) => self.close(SERVICE_RESTART, outbox),
            Ending::Broken(Failure::Unreachable) if stream.is_taken_up() => {
                self.close(SERVICE_RESTART, outbox);
            }
            Ending::Broken(Failure::Aborted)
                if self.phase == Phase::Claiming && stream.is_cut() =>
            {
                let reason =
                    "this connection is over, has a later socket, or cannot go on from there";
                self.fail((POLICY_VIOLATION, StatusCode::CONFLICT, reason), stream, outbox);
            }
            Ending::Broken(failure) => self.fail(explain(failure, stream), stream, outbox),
            Ending::Clean if self.answer.is_some() => {
                stream.cut(Failure::PeerLost);
                self.fail(explain(Failure::Aborted, stream), stream, outbox);
            }
            Ending::Clean => {
                let is_reading = stream.is_input_open()
                    && matches!(self.input, Input::Body(length) if self.sent < length);
                let was_said = match is_reading {
                    true => std::mem::replace(&mut self.has_said_early_end, true),
                    false => std::mem::replace(&mut self.phase, Phase::Ended) == Phase::Ended,
                };
                if !was_said {
                    encode_json(&ToClient::End { is_reading }, None, outbox);
                }
            }
        }
    }

    fn fail(
        &mut self,
        (code, status, reason): (u16, StatusCode, &str),
        stream: &Stream,
        outbox: &mut Vec<u8>,
    ) {
        self.phase = Phase::Closed;
        let is_undone = self.is_first && stream.is_undone();
        outbox.extend(refusal(code, Notice::new(status, reason), is_undone));
    }

    fn close(&mut self, code: u16, outbox: &mut Vec<u8>) {
        self.phase = Phase::Closed;
        encode(CLOSE, &code.to_be_bytes(), None, outbox);
    }
}

/// The user keeps this socket until it has another.
fn advise_move(outbox: &mut Vec<u8>) {
    encode_json(&ToClient::Move, None, outbox);
}

/// An `error`, and the socket's Close. An anchor knows that a request `is_undone` only on its first socket.
pub fn refusal(code: u16, notice: Notice, is_undone: bool) -> Vec<u8> {
    let cause = (!is_undone && !notice.is_in_doubt()).then_some(notice.status.as_u16());
    let Notice { status, message } = if is_undone { notice } else { notice.in_doubt() };
    let (error, mut bytes) =
        (ToClient::Error { status: status.as_u16(), code, message, cause }, Vec::new());
    encode_json(&error, None, &mut bytes);
    encode(CLOSE, &code.to_be_bytes(), None, &mut bytes);
    bytes
}
