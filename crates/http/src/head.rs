//! The head of a request or a response, and the framing of the body that follows.

use std::mem::MaybeUninit;

use httparse::{Header, ParserConfig, Status};
use serde::{Deserialize, Serialize};

use crate::{Body, Headers, Malformed};

/// The only limit on a head. It may have any number of headers.
pub const HEAD_BYTES_MAX: usize = 64 << 10;

/// The head of a request.
#[allow(missing_docs, reason = "the fields are those of RFC 9112")]
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub method: String,
    pub target: String,
    pub minor_version: u8,
    pub headers: Headers,
}

impl Request {
    /// The head at the start of `bytes` and its length, once it is all there.
    pub fn parse(bytes: &[u8]) -> Result<Option<(Self, usize)>, Malformed> {
        parse_bounded(bytes, |bytes, room| {
            let mut parsed = httparse::Request::new(&mut []);
            let Status::Complete(length) = parsed.parse_with_uninit_headers(bytes, room)? else {
                return Ok(Status::Partial);
            };
            let request = Self {
                method: parsed.method.unwrap_or_default().into(),
                target: parsed.path.unwrap_or_default().into(),
                minor_version: parsed.version.unwrap_or_default(),
                headers: Headers::copy(parsed.headers),
            };
            Ok(Status::Complete((request, length)))
        })
    }

    /// Refuses framing that two servers could read differently, which is how requests are smuggled.
    pub fn body(&self) -> Result<Body, Malformed> {
        let codings: Vec<_> = self.headers.tokens("transfer-encoding").collect();
        match (&codings[..], self.headers.content_length()?) {
            ([], length) => Ok(Body::Sized(length.unwrap_or(0))),
            ([coding], None)
                if coding.eq_ignore_ascii_case(b"chunked") && self.minor_version > 0 =>
            {
                Ok(Body::chunked())
            }
            _ => Err(Malformed("the body's length is ambiguous")),
        }
    }

    /// The target's path and query, whether or not it was written as a whole URL.
    pub fn path_and_query(&self) -> Result<String, Malformed> {
        if self.target.starts_with('/') {
            return Ok(self.target.clone());
        }
        let (_, rest) = self.target.split_once("://").ok_or(Malformed("the target is no path"))?;
        let rest = rest.find(['/', '?']).map_or("", |start| &rest[start..]);
        Ok(format!("/{}", rest.strip_prefix('/').unwrap_or(rest)))
    }

    /// The head as it is sent, up to and including the empty line.
    pub fn encode(&self) -> Vec<u8> {
        let Self { method, target, minor_version, headers } = self;
        headers.encode_after(format!("{method} {target} HTTP/1.{minor_version}"))
    }
}

/// The head of a response.
#[allow(missing_docs, reason = "the fields are those of RFC 9112")]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Response {
    pub minor_version: u8,
    pub status: u16,
    pub reason: String,
    pub headers: Headers,
}

impl Response {
    /// The head at the start of `bytes` and its length, once it is all there.
    pub fn parse(bytes: &[u8]) -> Result<Option<(Self, usize)>, Malformed> {
        parse_bounded(bytes, |bytes, room| {
            let (config, mut parsed) = (ParserConfig::default(), httparse::Response::new(&mut []));
            let status = config.parse_response_with_uninit_headers(&mut parsed, bytes, room)?;
            let Status::Complete(length) = status else { return Ok(Status::Partial) };
            let response = Self {
                minor_version: parsed.version.unwrap_or_default(),
                status: parsed.code.unwrap_or_default(),
                reason: parsed.reason.unwrap_or_default().into(),
                headers: Headers::copy(parsed.headers),
            };
            Ok(Status::Complete((response, length)))
        })
    }

    /// Whether the real answer is still to come.
    pub fn is_interim(&self) -> bool {
        self.status < 200
    }

    /// How the body ends. The answer to a `HEAD` request has none, whatever its headers say.
    pub fn body(&self, answers_head: bool) -> Result<Body, Malformed> {
        if answers_head || matches!(self.status, 204 | 304) {
            return Ok(Body::Sized(0));
        }
        Ok(match self.headers.tokens("transfer-encoding").last() {
            Some(coding) if coding.eq_ignore_ascii_case(b"chunked") => Body::chunked(),
            Some(_) => Body::UntilClose,
            None => self.headers.content_length()?.map_or(Body::UntilClose, Body::Sized),
        })
    }

    /// The head as it is sent, up to and including the empty line.
    pub fn encode(&self) -> Vec<u8> {
        let Self { minor_version, status, reason, headers } = self;
        headers.encode_after(format!("HTTP/1.{minor_version} {status:03} {reason}"))
    }
}

/// Whether to parse `bytes` again, if their first `seen_bytes` were not a whole head. Without this, a
/// head that comes byte by byte costs the square of its length.
pub fn may_have_ended(bytes: &[u8], seen_bytes: usize) -> bool {
    /// What is not HTTP is refused at once, although it may have no empty line.
    const ALWAYS_PARSED_BYTES: usize = 1024;
    if seen_bytes < ALWAYS_PARSED_BYTES || bytes.len() >= HEAD_BYTES_MAX {
        return true;
    }
    // Empty lines may come before a head. One that ends it follows a line that has something.
    let new = &bytes[seen_bytes - "\r\n\r\n".len()..];
    let new = &new[new.iter().take_while(|byte| b"\r\n".contains(byte)).count()..];
    new.windows(2).any(|it| it == b"\n\n") || new.windows(3).any(|it| it == b"\n\r\n")
}

/// Gives `parse` the bytes that a head may take up, and room for headers until it has enough. What
/// follows the head is never looked at.
fn parse_bounded<'a, T>(
    bytes: &'a [u8],
    parse: impl Fn(&'a [u8], &mut [MaybeUninit<Header<'a>>]) -> httparse::Result<T>,
) -> Result<Option<T>, Malformed> {
    let bytes = &bytes[..bytes.len().min(HEAD_BYTES_MAX)];
    let mut room = Vec::with_capacity(32);
    loop {
        return match parse(bytes, room.spare_capacity_mut()) {
            Ok(Status::Complete(head)) => Ok(Some(head)),
            Ok(Status::Partial) if bytes.len() < HEAD_BYTES_MAX => Ok(None),
            Ok(Status::Partial) => Err(Malformed::LONG_HEAD),
            Err(httparse::Error::TooManyHeaders) => {
                room = Vec::with_capacity(room.capacity() * 8);
                continue;
            }
            Err(_) => Err(Malformed("this is not HTTP/1.1")),
        };
    }
}
