//! The ways in which a well-framed request can still make a server do what the rule does not allow.
//!
//! The guest writes everything but the `Host` and the credentials. It must not be able to override
//! the `Host`, or to make the server echo the credentials.

use driftwood_http::{Headers, Request};
use serde::{Deserialize, Serialize};

/// The first would tunnel past the rule, and the others would echo the credentials into the heap.
const FORBIDDEN_METHODS: [&str; 3] = ["CONNECT", "TRACE", "TRACK"];
/// Web frameworks believe these rather than the request line.
const METHOD_OVERRIDES: [&str; 3] =
    ["x-http-method-override", "x-http-method", "x-method-override"];
const PATH_OVERRIDES: [&str; 2] = ["x-original-url", "x-rewrite-url"];
/// A server behind a proxy believes these rather than `Host`.
const HOST_OVERRIDES: [&str; 6] = [
    "forwarded",
    "x-forwarded-host",
    "x-forwarded-server",
    "x-host",
    "x-http-host-override",
    "x-original-host",
];

/// The method that the request may not have, if it appears in the request line or in an override
/// header.
pub fn forbidden_method(request: &Request) -> Option<&'static str> {
    let overrides = request.headers.iter().filter(|(name, _)| is_among(name, METHOD_OVERRIDES));
    let named = overrides.flat_map(|(_, list)| list.split(|byte| *byte == b','));
    named.map(<[u8]>::trim_ascii).chain([request.method.as_bytes()]).find_map(|method| {
        FORBIDDEN_METHODS.into_iter().find(|known| method.eq_ignore_ascii_case(known.as_bytes()))
    })
}

/// Whether a server could take the request for one with another method or path than it shows.
pub fn has_override(request: &Request) -> bool {
    let query = request.target.split_once('?').map_or("", |(_, query)| query);
    // PHP reads a dot or a space in a name as an underscore, and skips spaces before it.
    let is_override = |name: &str| name.trim_start().replace(['.', ' '], "_") == "_method";
    let mut names = request.headers.iter().map(|(name, _)| name);
    names.any(|name| is_among(name, METHOD_OVERRIDES.into_iter().chain(PATH_OVERRIDES)))
        || url::form_urlencoded::parse(query.as_bytes()).any(|(name, _)| is_override(&name))
}

/// Removes the headers that could stand in for `Host`, or be mistaken for one of `ours`.
pub fn remove_overrides<'a>(headers: &mut Headers, ours: impl Iterator<Item = &'a str> + Clone) {
    headers.retain(|name, _| {
        let is_alias = name.contains('_') && is_among(name, ours.clone());
        !is_alias && !is_among(name, HOST_OVERRIDES)
    });
}

/// CGI, and the frameworks that descend from it, cannot tell `_` from `-`.
fn is_among<'a>(name: &str, names: impl IntoIterator<Item = &'a str>) -> bool {
    let fold = |byte: u8| if byte == b'_' { b'-' } else { byte.to_ascii_lowercase() };
    names.into_iter().any(|known| known.bytes().map(fold).eq(name.bytes().map(fold)))
}

/// Looks through a body, as it arrives, for a line that could begin another request.
///
/// A server that answers without reading all of a body, as Python's own does, takes the rest for the
/// next request. That one has a `Host` of the guest's choosing, and its body can swallow the real
/// next request, credentials included. Nothing shows how much a server has read, so any part of the
/// body may be where it starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct BodyScan {
    scanned: usize,
    line_start: usize,
    has_request_line: bool,
}

impl BodyScan {
    /// Takes the whole of the body so far, and looks at what is new.
    pub fn advance(&mut self, body: &[u8]) {
        for end in memchr::memchr_iter(b'\n', &body[self.scanned..]) {
            let end = self.scanned + end;
            self.has_request_line |= may_hold_request_line(&body[self.line_start..end]);
            self.line_start = end + 1;
        }
        self.scanned = body.len();
    }

    /// Whether the request must be the only one on its connection, once the body is whole.
    pub fn needs_isolation(&self, method: &str, body: &[u8]) -> bool {
        match method {
            "POST" | "PUT" | "PATCH" => {
                self.has_request_line || may_hold_request_line(&body[self.line_start..])
            }
            // Few handlers of these read a body at all.
            "GET" | "HEAD" | "DELETE" | "OPTIONS" => !body.is_empty(),
            // An unknown method could join with the unread body of the previous request: `TRAC`
            // followed by the method `E` reads as `TRACE`.
            _ => true,
        }
    }
}

/// Some servers take a bare CR for the end of a line and others for a space, so any might hide one.
fn may_hold_request_line(line: &[u8]) -> bool {
    line.strip_suffix(b"\r").unwrap_or(line).contains(&b'\r') || ends_like_request_line(line)
}

/// As loosely as any server: it ends in `HTTP/1.1` or the like, or in HTTP/0.9's `GET /path`.
fn ends_like_request_line(line: &[u8]) -> bool {
    let last_letter = line.iter().rposition(u8::is_ascii_alphabetic).map_or(0, |at| at + 1);
    let (letters, version) = line.split_at(last_letter);
    // Python decodes the line as Latin-1, which has two more spaces.
    let is_space = |byte: &u8| matches!(byte, 0..=b' ' | 0x85 | 0xa0);
    let method = line.rsplit(is_space).filter(|word| !word.is_empty()).nth(1);
    ends_with(letters, b"HTTP") && version.starts_with(b"/")
        || method.is_some_and(|method| method.ends_with(b"GET"))
}

fn ends_with(bytes: &[u8], word: &[u8; 4]) -> bool {
    bytes.last_chunk::<4>().is_some_and(|end| end.eq_ignore_ascii_case(word))
}
