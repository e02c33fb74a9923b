//! The head of a request or a response, and the framing of the body that follows.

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
        let (bytes, mut room) = bounded(bytes);
        let mut parsed = httparse::Request::new(&mut []);
        let status = parsed.parse_with_uninit_headers(bytes, room.spare_capacity_mut());
        let Some(length) = length_of(status, bytes)? else { return Ok(None) };
        let request = Self {
            method: parsed.method.unwrap_or_default().into(),
            target: parsed.path.unwrap_or_default().into(),
            minor_version: parsed.version.unwrap_or_default(),
            headers: Headers::copy(parsed.headers),
        };
        Ok(Some((request, length)))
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
        let (bytes, mut room) = bounded(bytes);
        let (config, mut parsed) = (ParserConfig::default(), httparse::Response::new(&mut []));
        let status = config.parse_response_with_uninit_headers(
            &mut parsed,
            bytes,
            room.spare_capacity_mut(),
        );
        let Some(length) = length_of(status, bytes)? else { return Ok(None) };
        let response = Self {
            minor_version: parsed.version.unwrap_or_default(),
            status: parsed.code.unwrap_or_default(),
            reason: parsed.reason.unwrap_or_default().into(),
            headers: Headers::copy(parsed.headers),
        };
        Ok(Some((response, length)))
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

/// The bytes that a head may take up, and room for as many headers as they have lines.
fn bounded(bytes: &[u8]) -> (&[u8], Vec<Header<'_>>) {
    let bytes = &bytes[..bytes.len().min(HEAD_BYTES_MAX)];
    (bytes, Vec::with_capacity(bytes.iter().filter(|byte| **byte == b'\n').count()))
}

fn length_of(parsed: httparse::Result<usize>, bytes: &[u8]) -> Result<Option<usize>, Malformed> {
    match parsed {
        Ok(Status::Complete(length)) => Ok(Some(length)),
        Ok(Status::Partial) if bytes.len() < HEAD_BYTES_MAX => Ok(None),
        Ok(Status::Partial) => Err(Malformed::LONG_HEAD),
        Err(_) => Err(Malformed("this is not HTTP/1.1")),
    }
}
