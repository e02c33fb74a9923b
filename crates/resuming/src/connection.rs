//! A client's side of one connection, over one socket after another. No sockets and no clock.

use std::time::Duration;

use bytes::{Buf, BytesMut};
use driftwood_http::Malformed;
use driftwood_http::websocket::frame::{BINARY, CLOSE, PING, PONG, TEXT};

use crate::frames::{Decoder, encode, encode_json};
use crate::message::{
    CONFIRM_BYTES, FromClient, INPUT_WINDOW_BYTES, NORMAL_CLOSURE, Open, PIECE_BYTES, Request,
    ToClient,
};

/// A head of 64 KiB is several times that as JSON.
const ANCHORS_MESSAGE_BYTES_MAX: usize = 1 << 20;
/// Masks keep a web page from choosing the bytes on a socket. Our caller could write those anyway.
const MASK: Option<[u8; 4]> = Some([0; 4]);

/// Why a connection has ended badly.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages explain the fields")]
pub enum Error {
    #[error("{message} (status {status}, close code {code})")]
    Refused { status: u16, code: u16, message: String },
    #[error("no anchor took the connection for {waited:?}: {last}")]
    Unreachable { waited: Duration, last: String },
    #[error(transparent)]
    Malformed(#[from] Malformed),
}

/// The head of the program's answer.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "they are an HTTP answer's")]
pub struct Head {
    pub status: u16,
    pub reason: String,
    pub headers: Vec<(String, String)>,
}

/// Keeps its input until that is journaled, and confirms the program's bytes as they are consumed.
#[derive(Debug)]
pub struct Connection {
    /// Its `sent` is where `unacknowledged` begins, and its `received` where `unread` ends.
    open: Open,
    unacknowledged: BytesMut,
    unread: BytesMut,
    head: Option<Head>,
    window: Option<Duration>,
    outcome: Option<Result<(), Error>>,
    goodbye: Goodbye,
    socket: Socket,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Goodbye {
    Unsaid,
    /// It is repeated on each socket.
    Said,
    Confirmed,
}

/// What concerns only the present socket.
#[derive(Debug)]
struct Socket {
    decoder: Decoder,
    outbox: Vec<u8>,
    /// How much of the unacknowledged input it has carried.
    sent_bytes: usize,
    confirmed: u64,
    is_accepted: bool,
    is_draining: bool,
    withdrawal: Withdrawal,
}

/// A request that is told to move first asks for the anchor's word that its next `open` will be no repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Withdrawal {
    Unasked,
    /// An anchor that withdraws nothing does not say so, but answers the ping that follows.
    Asked,
    Denied,
    Granted,
}

impl Socket {
    fn new(confirmed: u64) -> Self {
        let (decoder, outbox) = (Decoder::new(ANCHORS_MESSAGE_BYTES_MAX), Vec::new());
        Self {
            decoder,
            outbox,
            sent_bytes: 0,
            confirmed,
            is_accepted: false,
            is_draining: false,
            withdrawal: Withdrawal::Unasked,
        }
    }
}

/// The user's side.
impl Connection {
    /// `secret` must have 32 to 128 characters, and at least 128 random bits.
    pub fn new(secret: String, request: Request) -> Self {
        let open =
            Open { secret, attempt: 0, is_new: true, age_ms: 0, sent: 0, received: 0, request };
        let (unacknowledged, unread, head, window, outcome) = Default::default();
        let (goodbye, socket) = (Goodbye::Unsaid, Socket::new(0));
        Self { open, unacknowledged, unread, head, window, outcome, goodbye, socket }
    }

    /// How much may be [written](Self::write) now.
    pub fn room(&self) -> usize {
        if self.has_said_goodbye() { 0 } else { INPUT_WINDOW_BYTES - self.unacknowledged.len() }
    }

    /// Adds to the request's body, or to the WebSocket's frames.
    pub fn write(&mut self, bytes: &[u8]) {
        assert!(bytes.len() <= self.room(), "there is no room for so much input");
        self.unacknowledged.extend_from_slice(bytes);
    }

    /// The answer's head, once that has come.
    pub fn head(&self) -> Option<&Head> {
        self.head.as_ref()
    }

    /// The program's bytes that have not been consumed.
    pub fn unread(&self) -> &[u8] {
        &self.unread
    }

    /// Lets the program send more.
    pub fn consume(&mut self, count: usize) {
        self.unread.advance(count);
        let received = self.open.received - self.unread.len() as u64;
        if received >= self.socket.confirmed + CONFIRM_BYTES {
            self.socket.confirmed = received;
            self.say(&FromClient::Confirm { received });
        }
    }

    /// How it ends after the unread bytes, once that is known.
    pub fn outcome(&self) -> Option<&Result<(), Error>> {
        self.outcome.as_ref()
    }

    /// Ends the input. The connection needs sockets until it [is over](Self::is_over).
    pub fn say_goodbye(&mut self) {
        if !self.has_said_goodbye() {
            self.goodbye = Goodbye::Said;
            self.send_goodbye();
        }
    }

    /// Whether the input has been ended.
    pub fn has_said_goodbye(&self) -> bool {
        self.goodbye != Goodbye::Unsaid
    }

    /// Whether the goodbye is confirmed, or the connection has failed.
    pub fn is_over(&self) -> bool {
        self.goodbye == Goodbye::Confirmed || matches!(self.outcome, Some(Err(_)))
    }
}

/// The socket's side.
impl Connection {
    /// A new socket has finished its handshake, `age` after the first. Nothing more may be passed on from the last.
    pub fn handle_socket(&mut self, age: Duration) {
        self.open.attempt = if self.is_withdrawn() { 1 } else { self.open.attempt + 1 };
        self.socket = Socket::new(self.open.received);
        self.open.age_ms = age.as_millis().try_into().unwrap_or(u64::MAX);
        self.open.is_new &= !self.has_said_goodbye();
        self.say(&FromClient::Open(self.open.clone()));
        if self.has_said_goodbye() {
            self.send_goodbye();
        }
    }

    /// Takes what the socket has received.
    pub fn handle_input(&mut self, bytes: &[u8]) {
        self.socket.decoder.push(bytes);
        while !self.is_over() {
            match self.handle_next_message() {
                Ok(true) => {}
                Ok(false) => break,
                Err(problem) => self.outcome = Some(Err(problem.into())),
            }
        }
    }

    /// What to write to the socket.
    pub fn poll_output(&mut self) -> Vec<u8> {
        self.send_input();
        std::mem::take(&mut self.socket.outbox)
    }

    /// Asks the anchor for a sign of life.
    pub fn ping(&mut self) {
        self.say(&FromClient::Ping);
    }

    /// How long the program will wait for another socket, if it has accepted this one.
    pub fn window(&self) -> Option<Duration> {
        self.window.filter(|_| self.socket.is_accepted)
    }

    /// Whether it has neither been accepted nor given up.
    pub fn is_new(&self) -> bool {
        self.open.is_new && !self.has_said_goodbye()
    }

    /// Whether the anchor has asked for another to be used.
    pub fn should_move(&self) -> bool {
        self.socket.is_draining
            && matches!(self.socket.withdrawal, Withdrawal::Unasked | Withdrawal::Denied)
    }

    /// Whether no program has heard of it or ever will, so that its age begins with the next socket.
    pub fn is_withdrawn(&self) -> bool {
        self.socket.withdrawal == Withdrawal::Granted
    }

    fn handle_next_message(&mut self) -> Result<bool, Malformed> {
        let Some((opcode, payload)) = self.socket.decoder.poll()? else { return Ok(false) };
        match opcode {
            BINARY => {
                self.open.received += payload.len() as u64;
                self.unread.extend_from_slice(&payload);
            }
            TEXT => {
                let message = serde_json::from_slice(&payload);
                self.handle_message(
                    message.map_err(|_| Malformed("an anchor's message is invalid"))?,
                )?;
            }
            PING => encode(PONG, &payload, MASK, &mut self.socket.outbox),
            CLOSE
                if self.has_said_goodbye()
                    && payload.starts_with(&NORMAL_CLOSURE.to_be_bytes()) =>
            {
                self.goodbye = Goodbye::Confirmed;
            }
            _ => {}
        }
        Ok(true)
    }

    fn handle_message(&mut self, message: ToClient) -> Result<(), Malformed> {
        match message {
            ToClient::Accepted { window_ms, .. } => {
                (self.open.is_new, self.socket.is_accepted) = (false, true);
                self.window = Some(Duration::from_millis(window_ms));
            }
            ToClient::Head { status, reason, headers } => {
                self.head.get_or_insert(Head { status, reason, headers });
            }
            ToClient::Ack { sent } => {
                let count =
                    sent.checked_sub(self.open.sent).and_then(|it| usize::try_from(it).ok());
                let count = count.filter(|count| *count <= self.socket.sent_bytes);
                let count = count.ok_or(Malformed("an anchor acknowledged what was never sent"))?;
                self.unacknowledged.advance(count);
                (self.open.sent, self.socket.sent_bytes) = (sent, self.socket.sent_bytes - count);
            }
            ToClient::End { is_reading: false } => self.outcome = Some(Ok(())),
            // The goodbye had arrived through an earlier socket, or nobody is left to hear it.
            ToClient::Error { .. } if self.has_said_goodbye() => self.goodbye = Goodbye::Confirmed,
            ToClient::Error { status, code, message, .. } => {
                self.outcome = Some(Err(Error::Refused { status, code, message }));
            }
            ToClient::Move => {
                let is_only_open = self.open.is_new && self.open.age_ms == 0;
                if !std::mem::replace(&mut self.socket.is_draining, true) && is_only_open {
                    self.socket.withdrawal = Withdrawal::Asked;
                    self.say(&FromClient::Withdraw);
                    self.ping();
                }
            }
            ToClient::Withdrawn => self.socket.withdrawal = Withdrawal::Granted,
            ToClient::Pong if self.socket.withdrawal == Withdrawal::Asked => {
                self.socket.withdrawal = Withdrawal::Denied;
            }
            ToClient::End { is_reading: true } | ToClient::Pong | ToClient::Unknown => {}
        }
        Ok(())
    }

    fn send_input(&mut self) {
        let sent_bytes = std::mem::replace(&mut self.socket.sent_bytes, self.unacknowledged.len());
        for piece in self.unacknowledged[sent_bytes..].chunks(PIECE_BYTES) {
            encode(BINARY, piece, MASK, &mut self.socket.outbox);
            // On a slow line, a ping behind all the input would be answered too late.
            if piece.len() == PIECE_BYTES {
                encode_json(&FromClient::Ping, MASK, &mut self.socket.outbox);
            }
        }
    }

    fn send_goodbye(&mut self) {
        self.send_input();
        self.say(&FromClient::Bye);
    }

    fn say(&mut self, message: &FromClient) {
        encode_json(message, MASK, &mut self.socket.outbox);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_request_that_is_told_to_move_first_asks_to_be_withdrawn() {
        for reply in [ToClient::Withdrawn, ToClient::Pong] {
            let mut connection = Connection::new("s".repeat(32), Request::default());
            connection.handle_socket(Duration::ZERO);
            connection.handle_message(ToClient::Move).unwrap();
            assert!(String::from_utf8_lossy(&connection.poll_output()).contains("withdraw"));
            assert!(!connection.should_move());
            connection.handle_message(reply.clone()).unwrap();
            assert_eq!(connection.should_move(), reply == ToClient::Pong);
            assert_eq!(connection.is_withdrawn(), reply == ToClient::Withdrawn);
        }
    }

    #[test]
    fn the_last_input_and_the_goodbye_go_on_each_socket_until_one_confirms_them() {
        let mut connection = Connection::new("s".repeat(32), Request::default());
        connection.handle_socket(Duration::ZERO);
        connection.write(b"good night");
        connection.say_goodbye();
        for (code, is_over) in [(1012, false), (NORMAL_CLOSURE, true)] {
            connection.handle_socket(Duration::from_secs(1));
            let output = String::from_utf8_lossy(&connection.poll_output()).into_owned();
            assert!(output.contains("good night") && output.ends_with(r#"{"type":"bye"}"#));
            connection.handle_input(&[[0x88, 2], code.to_be_bytes()].concat());
            assert_eq!(connection.is_over(), is_over);
        }
    }
}
