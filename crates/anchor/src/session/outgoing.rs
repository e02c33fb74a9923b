//! A connection that a program has made, whose bytes pass as they are.
//!
//! If it becomes a WebSocket, the anchor answers the server's pings, which a stalled program cannot.
//! The program still gets every ping, since it may count on them to know that the server lives. Its
//! own pongs to them are dropped, so the server gets one for each.

use std::collections::VecDeque;

use driftwood_http::{Body, Malformed, Request, Response, ResponseReader, may_have_ended};
use ring::rand::SystemRandom;
use serde::{Deserialize, Serialize};

use super::frame::{self, PONG};
use super::framer::Framer;
use super::pings::{Piece, PingFilter};

/// The pongs to earlier pings than these reach the server twice, which the RFC allows.
const ANSWERED_MAX: usize = 64;
/// A connection is no longer followed once more than this is pipelined behind an unanswered request.
const PIPELINED_BYTES_MAX: usize = 64 << 10;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Outgoing {
    /// So far it has been HTTP/1.1, and any request may upgrade.
    Http(Box<Exchange>),
    WebSocket(Box<Client>),
    Opaque,
}

impl Default for Outgoing {
    fn default() -> Self {
        Self::Http(Box::default())
    }
}

impl Outgoing {
    /// Takes bytes from the program, and gives the server its share of them.
    pub fn handle_output(&mut self, bytes: &[u8], outbox: &mut Vec<u8>) {
        match self {
            Self::WebSocket(client) => return client.handle_output(bytes, outbox),
            Self::Http(exchange) => {
                if exchange.follow_request(bytes).is_err() {
                    *self = Self::Opaque;
                }
            }
            Self::Opaque => {}
        }
        outbox.extend_from_slice(bytes);
    }

    /// Looks at bytes from the server, all of which the program gets.
    pub fn handle_input(&mut self, bytes: &[u8], outbox: &mut Vec<u8>) {
        match self {
            Self::WebSocket(client) => client.handle_input(bytes, outbox),
            Self::Http(exchange) => match exchange.follow_answer(bytes) {
                Ok(None) => {}
                Ok(Some(mut client)) => {
                    client.handle_input(exchange.answer.rest(), outbox);
                    *self = Self::WebSocket(client);
                }
                Err(_) => *self = Self::Opaque,
            },
            Self::Opaque => {}
        }
    }

    /// Lets out the bytes held back when the program stopped short.
    pub fn flush(&mut self, outbox: &mut Vec<u8>) {
        if let Self::WebSocket(client) = self {
            client.framer.push(client.pongs.remainder(), outbox);
            client.framer.flush(outbox);
        }
    }

    pub fn framer(&mut self) -> Option<&mut Framer> {
        if let Self::WebSocket(client) = self { Some(&mut client.framer) } else { None }
    }
}

/// One request and its answer.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Exchange {
    /// The start of the request's head. Once that is whole, the requests that are pipelined behind this one.
    head: Vec<u8>,
    asked: Option<Asked>,
    answer: ResponseReader,
    answer_body: Option<Body>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Asked {
    body: Body,
    /// A tunnel through a proxy counts as such, and the exchanges inside it follow.
    expects_no_body: bool,
    wants_websocket: bool,
}

const OUT_OF_TURN: Malformed = Malformed("these bytes belong to no exchange");

impl Exchange {
    fn follow_request(&mut self, bytes: &[u8]) -> Result<(), Malformed> {
        if let Some(asked) = &mut self.asked {
            self.head.extend_from_slice(&bytes[asked.body.advance(bytes)?..]);
        } else {
            self.head.extend_from_slice(bytes);
            self.read_request(self.head.len() - bytes.len())?;
        }
        (self.head.len() <= PIPELINED_BYTES_MAX).then_some(()).ok_or(OUT_OF_TURN)
    }

    fn read_request(&mut self, seen_bytes: usize) -> Result<(), Malformed> {
        if may_have_ended(&self.head, seen_bytes)
            && let Some((request, length)) = Request::parse(&self.head)?
        {
            let mut body = request.body()?;
            self.head = self.head[length + body.advance(&self.head[length..])?..].to_vec();
            let expects_no_body = ["HEAD", "CONNECT"].contains(&request.method.as_str());
            let wants_websocket = request.headers.lists("upgrade", "websocket");
            self.asked = Some(Asked { body, expects_no_body, wants_websocket });
        }
        Ok(())
    }

    /// Gives the WebSocket, if these bytes accept one.
    fn follow_answer(&mut self, bytes: &[u8]) -> Result<Option<Box<Client>>, Malformed> {
        let mut after_head;
        let mut bytes = bytes;
        while !bytes.is_empty() {
            let asked = self.asked.ok_or(OUT_OF_TURN)?;
            let mut body = match self.answer_body {
                Some(body) => body,
                None => {
                    self.answer.push(bytes);
                    let Some(head) = self.poll_final_head()? else { break };
                    if head.status == 101 {
                        let is_websocket = asked.wants_websocket
                            && asked.body.is_complete()
                            && self.head.is_empty()
                            && head.headers.lists("upgrade", "websocket");
                        let extended = head.headers.contains("sec-websocket-extensions");
                        return is_websocket
                            .then(|| Some(Client::new(extended)))
                            .ok_or(OUT_OF_TURN);
                    }
                    after_head = std::mem::take(&mut self.answer);
                    bytes = after_head.rest();
                    head.body(asked.expects_no_body)?
                }
            };
            bytes = &bytes[body.advance(bytes)?..];
            self.answer_body = Some(body).filter(|it| !it.is_complete());
            if body.is_complete() {
                self.asked = asked.body.is_complete().then_some(None).ok_or(OUT_OF_TURN)?;
                self.read_request(0)?;
            }
        }
        Ok(None)
    }

    fn poll_final_head(&mut self) -> Result<Option<Response>, Malformed> {
        loop {
            match self.answer.poll_head()? {
                Some(head) if head.status != 101 && head.is_interim() => {}
                head => return Ok(head),
            }
        }
    }
}

/// The anchor's part in a WebSocket whose client is the program.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Client {
    pings: PingFilter,
    pongs: PingFilter,
    framer: Framer,
    /// The payloads of the pings that the anchor has answered and the program has not, oldest first.
    answered: VecDeque<Vec<u8>>,
}

impl Client {
    fn new(extended: bool) -> Box<Self> {
        Box::new(Self {
            pings: PingFilter::of_server(extended),
            pongs: PingFilter::of_pongs(extended),
            framer: Framer::default(),
            answered: VecDeque::new(),
        })
    }

    fn handle_input(&mut self, bytes: &[u8], outbox: &mut Vec<u8>) {
        self.pings.push(bytes, |piece| {
            // The mask decides nothing, so a simulation need not be able to repeat it.
            if let Piece::Taken { payload, .. } = piece
                && let Ok(mask) = ring::rand::generate(&SystemRandom::new())
                && self.framer.insert(frame::masked_control(PONG, payload, mask.expose()), outbox)
            {
                if self.answered.len() == ANSWERED_MAX {
                    self.answered.pop_front();
                }
                self.answered.push_back(payload.to_vec());
            }
        });
    }

    fn handle_output(&mut self, bytes: &[u8], outbox: &mut Vec<u8>) {
        self.pongs.push(bytes, |piece| match piece {
            Piece::Bytes(bytes) | Piece::Text(bytes) => self.framer.push(bytes, outbox),
            Piece::Taken { payload, frame } => {
                match self.answered.iter().position(|answered| answered == payload) {
                    Some(at) => _ = self.answered.drain(..=at),
                    None => self.framer.push(frame, outbox),
                }
            }
        });
    }
}
