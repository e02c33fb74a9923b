//! Cookies, for a program that has an origin of its own.
//!
//! Taking `Domain` out of `Set-Cookie` is not enough. A page's script can also set a cookie for the
//! whole domain, and a request does not say who set each of its cookies. So every cookie from the
//! program gets a second cookie that holds its signature, and only cookies that come back with
//! theirs are passed on.

use std::collections::BTreeSet;

use driftwood_http::Headers;
use driftwood_protocol::control::{UrlId, UrlKey};

/// A suffix, so that prefixes with a meaning, such as `__Host-`, hold for the signature cookie too.
const SIGNATURE_SUFFIX: &str = ".driftwood";

pub fn sanitize_answer(headers: &mut Headers, key: &UrlKey, id: UrlId) {
    let written = take(headers, "set-cookie");
    for mut parts in written.iter().map(|line| pairs(line)) {
        let Some((name, Some(value))) = parts.next().filter(|(name, _)| !name.is_empty()) else {
            continue;
        };
        let attributes: String = parts.filter_map(|it| attribute(it, key, id)).collect();
        headers.add("Set-Cookie", format!("{name}={value}{attributes}"));
        let tag = tag(name, value, key, id);
        headers.add("Set-Cookie", format!("{name}{SIGNATURE_SUFFIX}={tag}{attributes}; HttpOnly"));
    }
}

pub fn sanitize_request(headers: &mut Headers, key: &UrlKey, id: UrlId) {
    let lines = take(headers, "cookie");
    let cookies = lines.iter().flat_map(|line| pairs(line));
    let cookies: Vec<_> = cookies.filter_map(|(name, value)| Some((name, value?))).collect();
    let tags: BTreeSet<_> = cookies
        .iter()
        .filter_map(|(name, tag)| Some((name.strip_suffix(SIGNATURE_SUFFIX)?, *tag)))
        .collect();
    let own =
        cookies.iter().filter(|(name, value)| tags.contains(&(*name, &tag(name, value, key, id))));
    let own: Vec<_> = own.map(|(name, value)| format!("{name}={value}")).collect();
    if !own.is_empty() {
        headers.add("Cookie", own.join("; "));
    }
}

fn tag(name: &str, value: &str, key: &UrlKey, id: UrlId) -> String {
    key.cookie_tag(id.program, format!("{name}={value}").as_bytes())
}

/// An attribute as the browser is to see it, if at all.
fn attribute((name, value): (&str, Option<&str>), key: &UrlKey, id: UrlId) -> Option<String> {
    match (name.to_ascii_lowercase().as_str(), value) {
        ("domain" | "", _) => None,
        // `/` covers the program as it is, and `__Host-` cookies must have it.
        ("path", Some(path)) if path.starts_with('/') && path != "/" => {
            Some(format!("; {name}=/{}{path}", key.credential(id)))
        }
        (_, Some(value)) => Some(format!("; {name}={value}")),
        (_, None) => Some(format!("; {name}")),
    }
}

fn take(headers: &mut Headers, name: &str) -> Vec<String> {
    let values = headers.values(name).map(|it| String::from_utf8_lossy(it).into_owned()).collect();
    headers.remove(name);
    values
}

/// The parts of `a=b; c`.
fn pairs(line: &str) -> impl Iterator<Item = (&str, Option<&str>)> {
    line.split(';').map(|part| match part.split_once('=') {
        Some((name, value)) => (name.trim_ascii(), Some(value.trim_ascii())),
        None => (part.trim_ascii(), None),
    })
}
