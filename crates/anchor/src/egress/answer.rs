//! Rewrites a server's response so that its own framing marks its end.
//!
//! The guest's connection is local and kept alive, so closing it cannot mark the end of a body,
//! except in HTTP/1.0.

use driftwood_http::{Body, HEAD_BYTES_MAX, Malformed, Outcome, Response, ResponseReader};
use serde::{Deserialize, Serialize};

use super::children::Callee;
use super::resuming::{Coding, Inflater, Protocol};

/// What must be known of a request to read its answer.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct RequestInfo {
    /// The method is `HEAD`, so the answer has no body, whatever its headers say.
    pub for_head: bool,
    pub method: Method,
    pub with_body: bool,
    /// The guest wrote it in HTTP/1.0, which has no chunks, and its connection ends with the answer.
    pub in_http_1_0: bool,
    /// It must be the only request on its connection.
    pub in_isolation: bool,
    /// If its answer is a stream of events, that can be taken up again.
    pub is_resumable: bool,
    pub protocol: Protocol,
}

/// What a request's method means for a redirect.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub enum Method {
    #[default]
    Reading,
    Post,
    Other,
}

impl Method {
    pub fn of(name: &str) -> Self {
        match name {
            "GET" | "HEAD" | "OPTIONS" => Self::Reading,
            "POST" => Self::Post,
            _ => Self::Other,
        }
    }

    /// Whether a library that follows this answer makes the change again. After the other redirects it only reads.
    fn is_repeated_after(self, status: u16) -> bool {
        matches!((self, status), (Self::Post | Self::Other, 307 | 308) | (Self::Other, 301 | 302))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    body: Body,
    reusable: bool,
    status: u16,
    framing: Framing,
}

/// How the guest is given the body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Framing {
    AsItCame,
    /// In chunks, since it came with no end of its own.
    Chunks,
    /// Without chunks, up to the close, since the guest speaks HTTP/1.0.
    Bare,
    /// Without chunks, to be inflated and cut into events, which get chunks of their own.
    Events(Coding),
}

impl Answer {
    /// Takes the final head off `received` once it is there, and returns it as the guest sees it.
    pub fn begin(
        received: &mut ResponseReader,
        info: RequestInfo,
        earlier_attempts: Outcome,
        callee: Option<&Callee>,
    ) -> Result<Option<(Self, Vec<u8>)>, Malformed> {
        while let Some(mut head) = received.poll_head()? {
            if head.status == 101 {
                return Err(Malformed("the server switched protocols unasked"));
            }
            if head.is_interim() {
                continue;
            }
            let body = head.body(info.for_head)?;
            let (reusable, status) = (may_reuse(&head, info), head.status);
            Outcome::remove_denial(&mut head.headers);
            // This error describes only this attempt, so mark the outcome as unknown. "Busy, try
            // again" may even mean that an earlier attempt is still being carried out.
            // So does "send it there", except from a child, which takes one attempt only.
            let is_sent_on = callee.is_none() && info.method.is_repeated_after(status);
            if (status >= 400 || is_sent_on) && earlier_attempts != Outcome::NotSent {
                earlier_attempts.mark(&mut head);
            }
            if let Some(callee) = callee {
                callee.rewrite_urls(&mut head.headers);
            }
            head.minor_version = 1;
            head.headers.remove_hop_by_hop();
            let framing = reframe(&mut head, body, info)?;
            if !matches!(body, Body::Sized(_)) || matches!(framing, Framing::Events(_)) {
                head.headers.remove("content-length");
            }
            // Rewriting may have made the head longer, and the runtime reads it with the same
            // limit.
            let head = Some(head.encode()).filter(|head| head.len() <= HEAD_BYTES_MAX);
            return Ok(Some((
                Self { body, reusable, status, framing },
                head.ok_or(Malformed::LONG_HEAD)?,
            )));
        }
        Ok(None)
    }

    pub fn push(&mut self, bytes: &[u8], mut emit: impl FnMut(&[u8])) -> Result<(), Malformed> {
        let count = match self.framing {
            Framing::AsItCame => {
                self.body.advance(bytes).inspect(|count| emit(&bytes[..*count]))?
            }
            Framing::Bare | Framing::Events(_) => self.body.decode(bytes, usize::MAX, emit)?,
            Framing::Chunks if bytes.is_empty() => 0,
            Framing::Chunks => {
                let size = format!("{:x}\r\n", bytes.len());
                [size.as_bytes(), bytes, b"\r\n"].into_iter().for_each(emit);
                bytes.len()
            }
        };
        self.reusable &= count == bytes.len();
        Ok(())
    }

    /// The server has closed the connection cleanly.
    pub fn handle_close(&mut self, emit: impl FnOnce(&[u8])) -> Result<(), Malformed> {
        if self.body != Body::UntilClose {
            return Err(Malformed("the answer was cut short"));
        }
        (self.body, self.reusable) = (Body::Sized(0), false);
        if self.framing == Framing::Chunks {
            emit(b"0\r\n\r\n");
        }
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        self.body.is_complete()
    }

    /// Whether the guest will take it to mean that the server has accepted the request.
    pub fn is_success(&self) -> bool {
        self.status < 300
    }

    /// As the server gave it.
    pub fn status(&self) -> u16 {
        self.status
    }

    pub fn has_events(&self) -> bool {
        matches!(self.framing, Framing::Events(_))
    }

    /// What its events need, if they are compressed.
    pub fn inflater(&self) -> Option<Inflater> {
        if let Framing::Events(coding) = self.framing { Inflater::new(coding) } else { None }
    }

    /// Whether the connection can carry another request.
    pub fn leaves_connection_reusable(&self) -> bool {
        self.reusable && self.is_complete()
    }
}

/// Chooses how the guest is given the body, and has `head` say so.
fn reframe(head: &mut Response, body: Body, info: RequestInfo) -> Result<Framing, Malformed> {
    let is_coded =
        head.headers.values("transfer-encoding").any(|it| !it.eq_ignore_ascii_case(b"chunked"));
    if info.in_http_1_0 {
        if is_coded {
            return Err(Malformed("HTTP/1.0 cannot carry its transfer coding"));
        }
        head.headers.remove("transfer-encoding");
        head.headers.add("Connection", "close");
        Ok(Framing::Bare)
    } else if info.is_resumable
        && !is_coded
        && let Some(coding) = coding_of_events(head)
    {
        head.headers.remove("content-encoding");
        head.headers.set("Transfer-Encoding", "chunked");
        Ok(Framing::Events(coding))
    } else if body == Body::UntilClose {
        head.headers.add("Transfer-Encoding", "chunked");
        Ok(Framing::Chunks)
    } else {
        Ok(Framing::AsItCame)
    }
}

fn coding_of_events(Response { status, headers, .. }: &Response) -> Option<Coding> {
    Coding::of(headers).filter(|_| *status == 200 && headers.has_media_type("text/event-stream"))
}

/// Whether the server will take the next bytes for a new request, and answer that next.
fn may_reuse(head: &Response, info: RequestInfo) -> bool {
    let stays_open = head.minor_version > 0 && !head.headers.lists("connection", "close");
    let has_two_lengths =
        head.headers.contains("transfer-encoding") && head.headers.contains("content-length");
    // Servers often turn a request down before they have read its body.
    let may_have_left_body = info.with_body && head.status >= 300;
    stays_open && !has_two_lengths && !may_have_left_body && !info.in_isolation
}
