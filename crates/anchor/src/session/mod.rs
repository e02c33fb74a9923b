//! What the bytes between a peer and a stream mean. No sockets and no clock.
//!
//! ```text
//!                    ┌── 101, if asked for ──▶ WebSocket
//!   a user: Asking ──┤                                        a tcp:// or tls:// peer: Raw
//!                    └── any other answer ───▶ Answering
//!
//!   a user who can resume: Tunnel
//! ```
//!
//! Clients accept malformed HTTP, each in its own way. So a user is sent only heads that were
//! parsed, [sanitized](Site) and written anew, and nothing beyond the one answer's body.

mod framer;
mod outgoing;
mod pings;
mod reuse;
pub mod tunnel;

use driftwood_http::websocket::{self, frame};
use driftwood_http::{Body, Malformed, Notice, Request, ResponseReader, StatusCode};
use driftwood_protocol::stream::{Ending, Failure, WINDOW_BYTES, WINDOW_BYTES_MIN};
use driftwood_protocol::upgrade::STATE_HEADER;
use driftwood_resuming::message::{INPUT_WINDOW_BYTES, LEAVING_WINDOW_BYTES};
use framer::Framer;
use outgoing::Outgoing;
use pings::{Piece, PingFilter};
use serde::{Deserialize, Serialize};
use tunnel::Tunnel;

use crate::site::Site;
use crate::switchboard::{Demand, Output, Stream};

const INPUT_BYTES_MAX: usize = 2 * WINDOW_BYTES;
/// A ping can be found only by reading all that a stalled program has left before it.
const WEBSOCKET_INPUT_BYTES_MAX: usize = 64 << 20;
/// Bounds what a client may send before its upgrade is answered, and the pongs that it leaves unread.
const UNASKED_BYTES_MAX: usize = 64 << 10;
const PULL_BYTES: usize = 64 << 10;
const IDLE_OUTBOX_BYTES_MAX: usize = 512;

const CONTINUE: &[u8] = b"HTTP/1.1 100 Continue\r\n\r\n";

pub const POLICY_VIOLATION: u16 = 1008;
const INTERNAL_ERROR: u16 = 1011;
const SERVICE_RESTART: u16 = 1012;

/// How the peer is to learn that no more is coming, once the outbox is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Shutdown {
    /// All output was sent, or the outbox ends with an explicit error.
    Close,
    /// Only a reset can tell it that something is missing.
    Reset,
    /// The answer's own framing tells it, and the connection can carry another request.
    Reuse,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Stage {
    Raw(Outgoing),
    Asking {
        site: Box<Site>,
        request: Body,
        asks_for_head: bool,
        /// What the client sent after asking for a WebSocket, if it did ask.
        early_frames: Option<Vec<u8>>,
        answer: Box<ResponseReader>,
        next: Next,
    },
    Answering {
        request: Body,
        answer: Body,
        next: Next,
    },
    WebSocket(PingFilter, Framer),
    Tunnel(Box<Tunnel>),
}

/// What the user has sent after its request, for as long as the connection may be used again.
type Next = Option<Vec<u8>>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Session {
    stage: Stage,
    outbox: Vec<u8>,
    written: usize,
    pong_bytes: usize,
    shutdown: Option<Shutdown>,
    /// Whether the answer's chunks are taken apart, for a user of HTTP/1.0. Only a reset then shows that it is cut.
    unchunks: bool,
}

impl Session {
    pub fn raw() -> Self {
        let stage = Stage::Raw(Outgoing::default());
        Self {
            stage,
            outbox: Vec::new(),
            written: 0,
            pong_bytes: 0,
            shutdown: None,
            unchunks: false,
        }
    }

    pub fn tunnel(tunnel: Tunnel) -> Self {
        Self { stage: Stage::Tunnel(Box::new(tunnel)), ..Self::raw() }
    }

    /// A user whose request's head has been passed on.
    pub fn user(
        site: Site,
        head: &Request,
        request: Body,
        wants_websocket: bool,
        wants_reuse: bool,
    ) -> Self {
        let next = (wants_reuse && !wants_websocket).then(Vec::new);
        let early_frames = wants_websocket.then(Vec::new);
        let (site, asks_for_head, answer) = (Box::new(site), head.method == "HEAD", Box::default());
        let stage = Stage::Asking { site, request, asks_for_head, early_frames, answer, next };
        Self { stage, unchunks: head.minor_version == 0, ..Self::raw() }
    }

    /// Whether to read from the peer. Input that nobody wants is read and dropped.
    pub fn wants_input(&self, stream: &Stream) -> bool {
        let unasked_bytes = match &self.stage {
            Stage::Asking { early_frames: Some(frames), .. } => frames.len(),
            Stage::Asking { next: Some(next), .. } | Stage::Answering { next: Some(next), .. } => {
                next.len()
            }
            _ => self.pong_bytes,
        };
        let limit_bytes = match self.stage {
            Stage::WebSocket(..) | Stage::Raw(Outgoing::WebSocket(_)) => WEBSOCKET_INPUT_BYTES_MAX,
            Stage::Tunnel(ref tunnel) if tunnel.held_bytes() > INPUT_WINDOW_BYTES => return false,
            Stage::Tunnel(_) => LEAVING_WINDOW_BYTES + 1,
            _ => INPUT_BYTES_MAX,
        };
        unasked_bytes < UNASKED_BYTES_MAX && stream.demand(limit_bytes) != Demand::Full
    }

    /// Whether its user can resume, and so loses nothing if it is wrongly taken for absent.
    pub fn checks_silence(&self) -> bool {
        matches!(&self.stage, Stage::Tunnel(tunnel) if !tunnel.is_closed())
    }

    /// See [`Tunnel::check_silence`].
    pub fn check_silence(&mut self, is_cut_off: bool) -> bool {
        let Stage::Tunnel(tunnel) = &mut self.stage else { return false };
        tunnel.check_silence(is_cut_off, &mut self.outbox)
    }

    /// See [`Tunnel::probe`].
    pub fn probe(&mut self) {
        if let Stage::Tunnel(tunnel) = &self.stage {
            tunnel.probe(&mut self.outbox);
        }
    }

    pub fn is_tunnel(&self) -> bool {
        matches!(self.stage, Stage::Tunnel(_))
    }

    /// See [`Tunnel::handle_socket_end`]. No other session holds input back.
    pub fn handle_socket_end(&mut self, stream: &mut Stream) -> bool {
        let Stage::Tunnel(tunnel) = &mut self.stage else { return true };
        tunnel.handle_socket_end(stream)
    }

    pub fn handle_input(&mut self, bytes: &[u8], stream: &mut Stream) {
        match &mut self.stage {
            Stage::Raw(outgoing) => {
                let before = self.outbox.len();
                outgoing.handle_input(bytes, &mut self.outbox);
                self.pong_bytes += self.outbox.len() - before;
                stream.write(bytes);
            }
            Stage::Asking { early_frames: Some(frames), .. } => frames.extend_from_slice(bytes),
            // Whatever follows the one request has not been routed, so the program never sees it.
            Stage::Asking { request, next, .. } | Stage::Answering { request, next, .. } => {
                // Some servers add trailers to the headers, of which a user may not set all.
                match request.advance_without_trailers(bytes, |it| stream.write(it)) {
                    Ok(count) => {
                        next.iter_mut().for_each(|next| next.extend_from_slice(&bytes[count..]));
                    }
                    Err(_) => stream.end(Ending::Broken(Failure::PeerLost)),
                }
            }
            Stage::Tunnel(tunnel) => {
                let before = self.outbox.len();
                tunnel.handle_input(bytes, stream, &mut self.outbox);
                self.pong_bytes += self.outbox.len() - before;
            }
            Stage::WebSocket(filter, framer) => {
                let before = self.outbox.len();
                filter.push(bytes, |piece| match piece {
                    Piece::Bytes(bytes) => stream.write(bytes),
                    Piece::Text(_) => stream.end(Ending::Broken(Failure::PeerLost)),
                    Piece::Taken { payload, .. } => framer.pong(payload, &mut self.outbox),
                });
                self.pong_bytes += self.outbox.len() - before;
            }
        }
    }

    pub fn handle_input_end(&mut self, ending: Ending, stream: &mut Stream) {
        if let Stage::WebSocket(filter, _) = &self.stage {
            stream.write(filter.remainder());
        }
        if self.is_tunnel() {
            self.handle_socket_end(stream);
        } else {
            stream.end(ending);
        }
    }

    /// Fills an empty outbox from the stream. Returns whether to call it again once that is written.
    ///
    /// It takes one slice at most, even if none of that is for the peer: the anchor's lock is held.
    pub fn pull(&mut self, stream: &mut Stream) -> bool {
        let has_more = self.pull_slice(stream);
        let mut gathered_bytes = 0;
        let framer = match &mut self.stage {
            Stage::WebSocket(_, framer) => Some(framer),
            Stage::Raw(outgoing) => {
                stream.handle_dialled();
                outgoing.framer()
            }
            Stage::Tunnel(tunnel) => {
                gathered_bytes = tunnel.held_bytes();
                None
            }
            Stage::Asking { .. } | Stage::Answering { .. } => None,
        };
        if let Some(framer) = framer {
            if !stream.may_hold(framer.gathered_bytes()) {
                framer.stop_gathering(&mut self.outbox);
            }
            gathered_bytes = framer.gathered_bytes();
        }
        stream.set_unwritten_bytes(self.outbox.len() + gathered_bytes);
        has_more || self.outbox.len() >= WINDOW_BYTES_MIN
    }

    fn pull_slice(&mut self, stream: &mut Stream) -> bool {
        if let Stage::Tunnel(tunnel) = &mut self.stage {
            let has_more = tunnel.pull(stream, &mut self.outbox);
            self.shutdown = tunnel.is_closed().then_some(Shutdown::Close);
            return has_more;
        }
        let mut has_pulled = false;
        while self.shutdown.is_none() {
            if let Stage::Answering { answer, next: Some(_), .. } = &self.stage
                && answer.is_complete()
            {
                stream.end(Ending::Clean);
                self.shutdown = Some(Shutdown::Reuse);
                break;
            }
            match stream.output() {
                Output::Pending => return false,
                Output::Ended(ending) => self.shutdown = Some(self.finish(ending, stream)),
                Output::Bytes(_) if has_pulled || !self.outbox.is_empty() => return true,
                Output::Bytes(bytes) => {
                    has_pulled = true;
                    let count = bytes.len().min(PULL_BYTES);
                    let handled = self.handle_output(&bytes[..count]);
                    stream.consume(count);
                    match handled {
                        Ok(early_frames) if early_frames.is_empty() => {}
                        Ok(early_frames) => self.handle_input(&early_frames, stream),
                        Err(problem) => {
                            stream.refuse_output();
                            self.shutdown = Some(self.refuse_answer(problem));
                        }
                    }
                }
            }
        }
        false
    }

    /// What to write to the peer.
    pub fn outbox(&self) -> &[u8] {
        &self.outbox[self.written..]
    }

    pub fn handle_written(&mut self, count: usize) {
        self.written += count;
        if self.written == self.outbox.len() {
            (self.written, self.pong_bytes) = (0, 0);
            self.outbox.clear();
            self.outbox.shrink_to(IDLE_OUTBOX_BYTES_MAX);
        }
    }

    pub fn shutdown(&self) -> Option<Shutdown> {
        self.shutdown
    }

    /// What has come of the request that follows a [`Shutdown::Reuse`].
    pub fn next_request(&self) -> &[u8] {
        match &self.stage {
            Stage::Answering { next: Some(next), .. } => next,
            _ => &[],
        }
    }

    /// Returns the frames that the client sent early, once this output has accepted its upgrade.
    fn handle_output(&mut self, bytes: &[u8]) -> Result<Vec<u8>, Malformed> {
        match &mut self.stage {
            Stage::Raw(outgoing) => outgoing.handle_output(bytes, &mut self.outbox),
            Stage::Answering { answer, .. } if self.unchunks => {
                answer.decode(bytes, usize::MAX, |it| self.outbox.extend_from_slice(it))?;
            }
            Stage::Answering { answer, .. } => {
                self.outbox.extend_from_slice(&bytes[..answer.advance(bytes)?]);
            }
            Stage::WebSocket(_, framer) => framer.push(bytes, &mut self.outbox),
            Stage::Tunnel(_) => unreachable!("a tunnel pulls its own output"),
            Stage::Asking { answer, .. } => {
                answer.push(bytes);
                return self.read_answer();
            }
        }
        Ok(Vec::new())
    }

    fn read_answer(&mut self) -> Result<Vec<u8>, Malformed> {
        while let Stage::Asking { site, request, asks_for_head, early_frames, answer, next } =
            &mut self.stage
            && let Some(mut head) = answer.poll_head()?
        {
            let (stage, early_frames) = match head.status {
                100 => {
                    self.outbox.extend_from_slice(CONTINUE);
                    continue;
                }
                // They are only hints, and their headers would take effect outside the sandbox.
                102..200 => continue,
                101 => {
                    let early_frames =
                        early_frames.take().ok_or(Malformed("nobody asked to switch protocols"))?;
                    site.sanitize_upgrade(&mut head.headers);
                    websocket::forbid_client_context(&mut head.headers);
                    let filter = PingFilter::new(head.headers.contains("sec-websocket-extensions"));
                    (Stage::WebSocket(filter, Framer::default()), early_frames)
                }
                200.. if head.headers.contains(STATE_HEADER) => {
                    return Err(Malformed("it has `Driftwood-State`, which is not for users"));
                }
                200.. => {
                    let body = head.body(*asks_for_head)?;
                    site.sanitize_answer(&mut head);
                    let is_plain = reuse::is_unambiguous(&head, body, *asks_for_head);
                    self.unchunks &= is_plain && matches!(body, Body::Chunked(_));
                    if self.unchunks {
                        head.headers.remove("transfer-encoding");
                    }
                    let may_reuse = request.is_complete() && is_plain && !self.unchunks;
                    let next = next.take().filter(|_| may_reuse);
                    match next {
                        Some(_) => head.minor_version = 1,
                        None => head.headers.add("Connection", "close"),
                    }
                    (Stage::Answering { request: *request, answer: body, next }, Vec::new())
                }
                _ => return Err(Malformed("its status is below 100")),
            };
            let answer = std::mem::take(answer);
            self.outbox.extend(head.encode());
            self.stage = stage;
            self.handle_output(answer.rest())?;
            return Ok(early_frames);
        }
        Ok(Vec::new())
    }

    fn refuse_answer(&mut self, problem: Malformed) -> Shutdown {
        let Stage::Asking { site, .. } = &self.stage else { return Shutdown::Reset };
        let message = format!("the program's answer cannot be passed on: {problem}");
        self.outbox.extend(site.refuse(&Notice::new(StatusCode::BAD_GATEWAY, message)));
        Shutdown::Close
    }

    fn finish(&mut self, ending: Ending, stream: &Stream) -> Shutdown {
        if let Stage::Raw(outgoing) = &mut self.stage {
            outgoing.flush(&mut self.outbox);
        }
        let Ending::Broken(failure) = ending else {
            match &mut self.stage {
                Stage::Asking { answer, .. } if !answer.rest().is_empty() => {
                    return self.refuse_answer(Malformed("its head is cut short"));
                }
                Stage::Answering { answer, .. } if self.unchunks && !answer.is_complete() => {
                    return Shutdown::Reset;
                }
                Stage::WebSocket(_, framer) => framer.flush(&mut self.outbox),
                _ => {}
            }
            return Shutdown::Close;
        };
        let (code, status, reason) = explain(failure, stream);
        let explained = match &mut self.stage {
            Stage::Raw(_) | Stage::Answering { .. } | Stage::Tunnel(_) => false,
            Stage::WebSocket(_, framer) => framer.close(code, reason, &mut self.outbox),
            Stage::Asking { site, .. } => {
                let notice = Notice::new(status, reason);
                let notice = if stream.is_undone() { notice } else { notice.in_doubt() };
                self.outbox.extend(site.refuse(&notice));
                true
            }
        };
        if explained { Shutdown::Close } else { Shutdown::Reset }
    }
}

/// What a user is told of a broken stream: a close code, the status if nothing was done, and a reason.
fn explain(failure: Failure, stream: &Stream) -> (u16, StatusCode, &'static str) {
    match failure {
        _ if stream.is_login_revoked() && stream.is_announced() => {
            (INTERNAL_ERROR, StatusCode::SERVICE_UNAVAILABLE, "the app's `auth` has changed")
        }
        _ if stream.is_login_revoked() => {
            (SERVICE_RESTART, StatusCode::SERVICE_UNAVAILABLE, crate::door::Login::WITHDRAWN)
        }
        _ if stream.is_url_revoked() => {
            (POLICY_VIOLATION, StatusCode::NOT_FOUND, "this URL has been replaced")
        }
        _ if stream.is_refused() => {
            let reason = "there is no room for another turn just now; try again later";
            (INTERNAL_ERROR, StatusCode::SERVICE_UNAVAILABLE, reason)
        }
        Failure::AnchorLost => {
            (SERVICE_RESTART, StatusCode::SERVICE_UNAVAILABLE, "this anchor is restarting")
        }
        Failure::Unreachable if stream.is_announced() => {
            let reason = "the program takes no more requests just now; try again later";
            (INTERNAL_ERROR, StatusCode::SERVICE_UNAVAILABLE, reason)
        }
        Failure::Unreachable => {
            (INTERNAL_ERROR, StatusCode::SERVICE_UNAVAILABLE, "the program cannot be reached")
        }
        _ if !stream.is_announced() => (INTERNAL_ERROR, StatusCode::GONE, "the program has ended"),
        _ => (INTERNAL_ERROR, StatusCode::BAD_GATEWAY, "the program broke off"),
    }
}

#[cfg(test)]
mod tests;
