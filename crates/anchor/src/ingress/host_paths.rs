//! Keeps users away from `/.driftwood/`, where a program gives out and takes in all of its state.

use driftwood_http::{Notice, Request, StatusCode};
use percent_encoding::percent_decode;

/// Servers differ in how they decode a path, resolve its dots and fold its case, and some parse it
/// together with `Host`. So the name is refused in any segment of either, however it is spelt.
pub fn refuse(request: &Request) -> Result<(), Notice> {
    let path = request.target.split('?').next().unwrap_or_default();
    if request.headers.values("host").chain([path.as_bytes()]).any(names_host_path) {
        let message = "paths under /.driftwood/ are not for users";
        return Err(Notice::new(StatusCode::NOT_FOUND, message));
    }
    Ok(())
}

fn names_host_path(text: &[u8]) -> bool {
    let decode = |text: &[u8]| Vec::from_iter(percent_decode(text));
    let text = decode(&decode(text)).to_ascii_lowercase();
    text.split(|byte| b"/\\".contains(byte)).any(|segment| segment.starts_with(b".driftwood"))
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
}
