//! Cuts the bytes that a guest writes to an HTTP server into whole requests.
//!
//! This only finds where each one ends. What it means is for the anchor and the server to judge.

use bytes::{Bytes, BytesMut};
use driftwood_http::{Body, Malformed, Notice, REQUEST_BYTES_MAX, StatusCode};

use crate::format::{self, convert, require, stored};

#[derive(Debug, PartialEq, Eq)]
pub(super) struct Request {
    pub bytes: Bytes,
    pub flags: RequestFlags,
}

impl Request {
    pub fn drop_body(&mut self) {
        if let Ok(Some((_, length))) = driftwood_http::Request::parse(&self.bytes) {
            self.bytes = Bytes::copy_from_slice(&self.bytes[..length]);
        }
    }
}

/// What a request asks of the connection that carries it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RequestFlags {
    /// The method is `HEAD`, so the answer has no body.
    pub bodiless_answer: bool,
    /// The connection closes after the answer.
    pub last: bool,
    expects_continue: bool,
}

#[derive(Default)]
pub(super) struct Splitter {
    buffer: BytesMut,
    /// How much of the buffer is known to belong to the first request.
    cursor: usize,
    /// What is left of that request beyond the cursor, once its head is whole.
    body: Option<Body>,
    flags: RequestFlags,
}

impl Splitter {
    pub fn push(&mut self, bytes: &[u8]) {
        self.buffer.extend_from_slice(bytes);
    }

    pub fn buffered_bytes(&self) -> usize {
        self.buffer.len()
    }

    /// As much as a head may take of the request being written, if `bytes` came next.
    pub fn start_with(&self, bytes: &[u8]) -> Vec<u8> {
        self.buffer.iter().chain(bytes).take(driftwood_http::HEAD_BYTES_MAX).copied().collect()
    }

    /// Whether that would still be only part of a head.
    pub fn lacks_head_with(&self, bytes: &[u8]) -> bool {
        self.body.is_none()
            && self.buffer.len() + bytes.len() < driftwood_http::HEAD_BYTES_MAX
            && matches!(driftwood_http::Request::parse(&self.start_with(bytes)), Ok(None))
    }

    /// Whether the request being written waits for `100 Continue`. True only once.
    pub fn take_expectation(&mut self) -> bool {
        std::mem::take(&mut self.flags.expects_continue)
    }

    pub fn poll_request(&mut self) -> Result<Option<Request>, Notice> {
        if self.body.is_none() {
            self.read_head().map_err(explain)?;
        }
        let Some(body) = &mut self.body else { return Ok(None) };
        self.cursor += body.advance(&self.buffer[self.cursor..]).map_err(explain)?;
        let promised = if let Body::Sized(left) = *body { left } else { 0 };
        if promised.saturating_add(self.cursor as u64) > REQUEST_BYTES_MAX as u64 {
            return Err(Notice::too_large());
        }
        Ok(body.is_complete().then(|| self.finish()))
    }

    fn read_head(&mut self) -> Result<(), Malformed> {
        if let Some((head, length)) = driftwood_http::Request::parse(&self.buffer)? {
            (self.cursor, self.body) = (length, Some(head.body()?));
            self.flags = RequestFlags {
                bodiless_answer: head.method == "HEAD",
                last: head.headers.lists("connection", "close") || head.minor_version == 0,
                expects_continue: head.headers.lists("expect", "100-continue"),
            };
        }
        Ok(())
    }

    fn finish(&mut self) -> Request {
        let Self { mut buffer, cursor, flags, .. } = std::mem::take(self);
        // Start a new buffer if nothing is left. Splitting this one would make an idle connection
        // keep the whole allocation of its last request alive.
        if cursor < buffer.len() {
            self.buffer = buffer.split_off(cursor);
        }
        Request { bytes: buffer.freeze(), flags }
    }
}

fn explain(problem: Malformed) -> Notice {
    if problem == Malformed::LONG_HEAD {
        return Notice::too_large();
    }
    let help =
        "write plaintext, as the anchor adds TLS; other protocols need a tcp:// or tls:// rule";
    Notice::new(StatusCode::BAD_REQUEST, format!("{problem} ({help})"))
}

convert!(struct Request as stored::Request { bytes, flags });
convert!(struct RequestFlags as stored::RequestFlags { bodiless_answer, last, expects_continue });
convert!(struct Splitter as stored::Splitter { buffer, cursor, body, flags } then Self::checked);

impl Splitter {
    fn checked(self) -> Result<Self, format::Malformed> {
        require(self.cursor <= self.buffer.len(), "a request lacks bytes that it has read")
            .map(|()| self)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const REQUESTS: [&str; 4] = [
        "GET / HTTP/1.1\r\nHost: a\r\n\r\n",
        "POST / HTTP/1.1\r\nContent-Length: 18\r\n\r\nGET / HTTP/1.1\r\n\r\n",
        "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n5;x=y\r\n0\r\n\r\n\r\n0\r\n\r\n",
        "PUT / HTTP/1.1\r\ntransfer-encoding: Chunked\r\n\r\n1\r\na\r\n0\r\nSum: 1\r\n\r\n",
    ];

    fn split(bytes: &[u8], piece: usize) -> Result<Vec<Bytes>, Notice> {
        let (mut splitter, mut requests) = (Splitter::default(), Vec::new());
        for bytes in bytes.chunks(piece) {
            splitter.push(bytes);
            while let Some(request) = splitter.poll_request()? {
                requests.push(request.bytes);
            }
        }
        Ok(requests)
    }

    proptest! {
        #[test]
        fn requests_come_out_whole_however_they_were_written(
            requests in prop::collection::vec(prop::sample::select(&REQUESTS[..]), 0..6),
            piece in 1..200usize,
        ) {
            prop_assert_eq!(split(requests.concat().as_bytes(), piece).unwrap(), requests);
        }

        #[test]
        fn a_damaged_request_never_yields_bytes_that_were_not_written(at in 0..200usize, byte: u8) {
            let mut bytes = REQUESTS.concat().into_bytes();
            bytes[at] = byte;
            prop_assert!(bytes.starts_with(&split(&bytes, 7).unwrap_or_default().concat()));
        }
    }

    #[test]
    fn ambiguous_or_oversized_framing_is_refused() {
        let endless = "a".repeat(REQUEST_BYTES_MAX);
        for (headers, refusal) in [
            ("Content-Length: 1\r\nContent-Length: 2", 400),
            ("Content-Length: 1\r\nTransfer-Encoding: chunked", 400),
            ("Content-Length: +1", 400),
            ("Transfer-Encoding: gzip", 400),
            ("Content-Length: 18446744073709551615", 413),
            (&format!("Transfer-Encoding: chunked\r\n\r\nffffffffffffffff\r\n{endless}"), 413),
            (&format!("Long: {}", "a".repeat(driftwood_http::HEAD_BYTES_MAX)), 413),
        ] {
            let request = format!("POST / HTTP/1.1\r\n{headers}\r\n\r\n");
            assert_eq!(split(request.as_bytes(), 4096).unwrap_err().status, refusal);
        }
    }
}
