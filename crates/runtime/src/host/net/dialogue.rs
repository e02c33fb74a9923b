//! What a user and the guest have said to each other, as far as new code needs to know.
//!
//! It only watches: nothing that the guest sees depends on it, unless its user is absent.

use driftwood_http::websocket::{self, FramePart, Messages};
use driftwood_http::{Malformed, Request, Response};

use crate::format::{convert, stored};

pub(super) enum Dialogue {
    /// The request's head, and then the answer's, are on their way. The parser bounds both.
    Opening { request: Vec<u8>, answer: Vec<u8> },
    WebSocket {
        /// The handshake to repeat to new code.
        resumption: Vec<u8>,
        input: Messages,
        output: Messages,
    },
    /// Anything else, which only the code that began it can finish.
    Plain,
}

impl Dialogue {
    pub fn new() -> Self {
        Self::Opening { request: Vec::new(), answer: Vec::new() }
    }

    pub fn handle_input(&mut self, bytes: &[u8]) {
        match self {
            Self::Opening { request, .. } => {
                request.extend_from_slice(bytes);
                // An anchor sends nothing after a WebSocket's handshake until that has been answered.
                let may_upgrade = match Request::parse(request) {
                    Ok(Some((head, length))) => {
                        head.headers.lists("upgrade", "websocket") && length == request.len()
                    }
                    parsed => parsed.is_ok(),
                };
                if !may_upgrade {
                    *self = Self::Plain;
                }
            }
            Self::WebSocket { input, .. } => input.push(bytes),
            Self::Plain => {}
        }
    }

    /// A WebSocket's frames are shown to `visit`.
    pub fn handle_output(&mut self, bytes: &[u8], visit: impl FnMut(FramePart<'_>)) {
        match self {
            Self::Opening { request, answer } => {
                answer.extend_from_slice(bytes);
                match (Request::parse(request), final_head(answer)) {
                    (Ok(Some((request, _))), Ok(Some((head, length)))) if head.status == 101 => {
                        let resumption = websocket::resumption(request, &head).encode();
                        let (input, mut output) = <(Messages, Messages)>::default();
                        output.inspect(&answer[length..], visit);
                        *self = Self::WebSocket { resumption, input, output };
                    }
                    (_, Ok(None)) => {}
                    _ => *self = Self::Plain,
                }
            }
            Self::WebSocket { output, .. } => output.inspect(bytes, visit),
            Self::Plain => {}
        }
    }
}

/// The head that follows any interim ones in `answer`, and where it ends.
pub(crate) fn final_head(answer: &[u8]) -> Result<Option<(Response, usize)>, Malformed> {
    let mut end = 0;
    while let Some((head, length)) = Response::parse(&answer[end..])? {
        end += length;
        if head.status == 101 || !head.is_interim() {
            return Ok(Some((head, end)));
        }
        if end > driftwood_http::HEAD_BYTES_MAX {
            return Err(Malformed::LONG_HEAD);
        }
    }
    Ok(None)
}

convert!(enum Dialogue as stored::Dialogue {
    Opening { request, answer }, WebSocket { resumption, input, output }, Plain,
});
