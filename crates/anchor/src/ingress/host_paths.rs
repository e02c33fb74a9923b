//! Keeps users away from `/.driftwood/`, where a program gives out and takes in all of its state.

use driftwood_http::{Notice, Request, StatusCode};
use percent_encoding::percent_decode;

/// More than any stack of middleware decodes a path.
const DECODINGS: usize = 4;

/// Servers differ in how they decode a path, resolve its dots and fold its case, and some parse it
/// together with `Host`. So that may hold only a host and a port, and the name is refused in any
/// segment, however it is spelt.
pub fn refuse(request: &Request) -> Result<(), Notice> {
    let is_plain = |byte: &u8| byte.is_ascii_alphanumeric() || b"-._~:[]".contains(byte);
    if !request.headers.values("host").flatten().all(is_plain) {
        return Err(Notice::new(StatusCode::BAD_REQUEST, "`Host` must be a host and a port"));
    }
    let path = request.target.split('?').next().unwrap_or_default();
    if request.headers.values("host").chain([path.as_bytes()]).any(names_host_path) {
        let message = "paths under /.driftwood/ are not for users";
        return Err(Notice::new(StatusCode::NOT_FOUND, message));
    }
    Ok(())
}

fn names_host_path(text: &[u8]) -> bool {
    let mut text = text.to_vec();
    for _ in 0..DECODINGS {
        // URL parsers drop tabs and line ends, and others trim what they take for spaces.
        text.retain(|byte| *byte > b' ');
        text = percent_decode(&text).collect();
    }
    // By way of capitals, since a dotless `ı` has `I` for one.
    let mut text = String::from_utf8_lossy(&text).to_uppercase().replace('\\', "/");
    text.retain(|it| it.is_ascii_graphic());
    // Where a route is a regular expression, its dot matches anything.
    text.split('/').any(|segment| segment.starts_with(".DRIFTWOOD"))
        || text.get(2..).is_some_and(|rest| rest.starts_with("DRIFTWOOD/STATE"))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_refused(target: &str, host: &str) -> bool {
        let text = format!("GET {target} HTTP/1.1\r\nHost: {host}\r\n\r\n");
        refuse(&Request::parse(text.as_bytes()).unwrap().unwrap().0).is_err()
    }

    #[test]
    fn no_spelling_of_the_path_passes_and_its_neighbours_do() {
        let spellings = "/.driftwood/state //.driftwood/state /a/../.driftwood/state /.DriftWood/state \
                         /%2edriftwood/state /%252Edriftwood/state /a%2f..%5c.driftwood/state";
        for target in spellings.split(' ') {
            assert!(is_refused(target, "a"), "{target}");
        }
        assert!(is_refused("/", "a/.driftwood/state?"));
        assert!(!is_refused("/driftwood/a.driftwood?next=/.driftwood/", "a.driftwood.example"));
    }

    #[test]
    fn nothing_that_a_parser_drops_folds_or_takes_for_a_wildcard_hides_the_name() {
        let spellings = "/.drift%09wood/state /.drift%0D%0Awood/state /%20.driftwood/state \
                         /%2%09edriftwood/state /%25252edriftwood/state /.dr%C4%B1ftwood/state \
                         /%EF%BB%BF.driftwood/state /xdriftwood/state //driftwood/state";
        for target in spellings.split(' ') {
            assert!(is_refused(target, "a"), "{target}");
        }
        for host in ["localhost/.drift\twood", "a/b", "a\\b", "a?", "a#", "a@b", "a b", "a%2f"] {
            assert!(is_refused("/state", host), "{host}");
        }
        for host in ["", "A-b_c.example.:80", "127.0.0.1:7001", "[::1]:7001"] {
            assert!(!is_refused("/repos/driftwood/state", host), "{host}");
        }
    }
}
