//! Cookies, for a program that has an origin of its own.
//!
//! Taking `Domain` out of `Set-Cookie` is not enough. A page's script can also set a cookie for the
//! whole domain, and a request does not say who set each of its cookies. So every cookie from the
//! program gets a second cookie that holds its signature, and only cookies that come back with
//! theirs are passed on.
//!
//! A browser knows a cookie by its name and path. Two that are the same to the program must be the
//! same to the browser, however the program spelled them, or one could not replace or delete the other.

use std::collections::BTreeSet;

use driftwood_http::Headers;
use driftwood_protocol::control::{UrlId, UrlKey};
use url::Url;

/// A suffix, so that prefixes with a meaning, such as `__Host-`, hold for the signature cookie too.
const SIGNATURE_SUFFIX: &[u8] = b".driftwood";

/// A name and a value, of a cookie or of an attribute. Neither need be UTF-8.
type Pair<'a> = (&'a [u8], &'a [u8]);

/// `requested` is the URL as the program knows it.
pub fn sanitize_answer(headers: &mut Headers, requested: &Url, key: &UrlKey, id: UrlId) {
    for line in take(headers, "set-cookie") {
        let mut parts = parts(&line);
        let (name, value) = cookie(parts.next().unwrap_or_default());
        let (mut attributes, mut path) = (Vec::new(), None);
        for part in parts {
            let (name, value) = split(part).unwrap_or((part, b""));
            match &name.to_ascii_lowercase()[..] {
                b"domain" | b"" => {}
                b"path" => path = Some(value).filter(|path| path.starts_with(b"/")),
                _ => attributes.extend([b"; ", part].concat()),
            }
        }
        let path = path.unwrap_or_else(|| default_path(requested).as_bytes());
        // `/` covers the program as it is, and `__Host-` cookies must have it.
        let prefix = if path == b"/" { String::new() } else { format!("/{}", key.credential(id)) };
        let attributes = [b"; Path=", prefix.as_bytes(), path, &attributes].concat();
        let tag = tag((name, value), key, id);
        headers.add("Set-Cookie", [name, b"=", value, &attributes].concat());
        let signature = [name, SIGNATURE_SUFFIX, b"=", &tag, &attributes, b"; HttpOnly"];
        headers.add("Set-Cookie", signature.concat());
    }
}

pub fn sanitize_request(headers: &mut Headers, key: &UrlKey, id: UrlId) {
    let lines = take(headers, "cookie");
    let cookies = Vec::from_iter(lines.iter().flat_map(|line| parts(line)));
    let tags: BTreeSet<_> = (cookies.iter().map(|it| cookie(it)))
        .filter_map(|(name, tag)| Some((name.strip_suffix(SIGNATURE_SUFFIX)?, tag)))
        .collect();
    let is_own = |pair: Pair<'_>| tags.contains(&(pair.0, &tag(pair, key, id)[..]));
    let own = Vec::from_iter(cookies.into_iter().filter(|it| is_own(cookie(it))));
    if !own.is_empty() {
        headers.add("Cookie", own.join(&b"; "[..]));
    }
}

/// What a browser would choose if the program were at `/` (RFC 6265, section 5.1.4).
fn default_path(requested: &Url) -> &str {
    match requested.path().rsplit_once('/') {
        // A path with `;` cannot be written as an attribute, so the nearest one above it stands in.
        Some((directory, _)) if !directory.is_empty() => match directory.split_once(';') {
            Some((start, _)) => &start[..=start.rfind('/').unwrap_or(0)],
            None => directory,
        },
        _ => "/",
    }
}

fn tag((name, value): Pair<'_>, key: &UrlKey, id: UrlId) -> Vec<u8> {
    key.cookie_tag(id.program, &[name, b"=", value].concat()).into()
}

fn take(headers: &mut Headers, name: &str) -> Vec<Vec<u8>> {
    let values = headers.values(name).map(Vec::from).collect();
    headers.remove(name);
    values
}

/// The parts of `a=b; c`.
fn parts(line: &[u8]) -> impl Iterator<Item = &[u8]> {
    line.split(|byte| *byte == b';').map(<[u8]>::trim_ascii)
}

/// A cookie with no `=` is a value with no name.
fn cookie(part: &[u8]) -> Pair<'_> {
    split(part).unwrap_or((b"", part))
}

fn split(part: &[u8]) -> Option<Pair<'_>> {
    let at = memchr::memchr(b'=', part)?;
    Some((part[..at].trim_ascii(), part[at + 1..].trim_ascii()))
}
