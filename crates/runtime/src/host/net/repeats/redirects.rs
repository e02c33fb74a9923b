//! Recognises the request by which a library follows the answer to a change.
//!
//! Libraries return the last answer of such a chain as that of its first request. So `not-sent` would deny a change
//! that has been made. Only paths are compared, since a wrong match merely puts a refusal in doubt.

use driftwood_http::{Request, Response};
use xxhash_rust::xxh3::xxh3_64;

/// A hash of the path of `request`, if that may follow a redirect. Libraries turn a `POST` into a `GET`, but after a
/// 301 or a 302 they may keep any other method.
pub(super) fn path_of_follower(request: &Request) -> Option<u64> {
    (request.method != "POST").then(|| resolve("/", &request.target))
}

/// The same for the request that follows `answer`, if there is one and it stands for a change.
pub(super) fn path_after(
    request: &Request,
    answer: &Response,
    stands_for_change: bool,
) -> Option<u64> {
    let is_followed = match answer.status {
        301..=303 => stands_for_change || !only_reads(request),
        // After a change these say that it has not been made.
        307 | 308 => stands_for_change,
        _ => false,
    };
    let location = answer.headers.values("location").next().filter(|_| is_followed)?;
    Some(resolve(&request.target, &String::from_utf8_lossy(location)))
}

fn only_reads(request: &Request) -> bool {
    matches!(&*request.method, "GET" | "HEAD")
}

/// What libraries escape differently is left out.
fn resolve(base: &str, reference: &str) -> u64 {
    let (base, path) = (path_of(base), path_of(reference.trim()));
    let folder = match path {
        "" => base,
        _ if path.starts_with('/') => "",
        _ => &base[..base.rfind('/').unwrap_or(0)],
    };
    let mut steps = Vec::new();
    for step in folder.split('/').chain(path.split('/')) {
        match step {
            "" | "." => {}
            ".." => _ = steps.pop(),
            _ => steps.push(plain(step)),
        }
    }
    xxh3_64(&steps.join(&b'/'))
}

fn path_of(url: &str) -> &str {
    let url = url.split(['?', '#']).next().unwrap_or_default();
    match url.split_once("//").filter(|(scheme, _)| !scheme.contains('/')) {
        Some((_, rest)) => rest.find('/').map_or("/", |at| &rest[at..]),
        None => url,
    }
}

/// Its letters and digits, whether or not they are escaped.
fn plain(step: &str) -> Vec<u8> {
    let mut pieces = step.split('%');
    let mut bytes = Vec::from(pieces.next().unwrap_or_default());
    for piece in pieces {
        match piece.get(..2).and_then(|it| u8::from_str_radix(it, 16).ok()) {
            Some(byte) => bytes.extend([byte].into_iter().chain(piece[2..].bytes())),
            None => bytes.extend(piece.bytes()),
        }
    }
    bytes.retain(u8::is_ascii_alphanumeric);
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_location_matches_the_path_that_a_library_makes_of_it() {
        for (location, asked) in [
            ("https://other:8443/orders/1?x=/y#z", "/orders/1?x=/y"),
            ("//other", "/"),
            ("1", "/shop/1"),
            ("../a/./b", "/a/b"),
            ("?done", "/shop/orders?done"),
            ("/caf\u{e9} %41", "/caf%C3%A9%20A"),
        ] {
            assert_eq!(resolve("/shop/orders?new", location), resolve("/", asked), "{location}");
        }
        assert_ne!(resolve("/", "/orders/1"), resolve("/", "/orders/2"));
    }
}
