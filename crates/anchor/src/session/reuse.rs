//! Whether a user's connection can carry another request once it has had this answer.
//!
//! A load balancer sends many users' requests down one connection, for any programs. If it could
//! find an answer's end anywhere but where we do, a program could answer somebody else's user.

use driftwood_http::{Body, Response};

/// Whether every reader of `head` must agree that the body is as `body` says.
pub fn is_unambiguous(head: &Response, body: Body, asks_for_head: bool) -> bool {
    let values = |name| head.headers.values(name).collect::<Vec<_>>();
    match (body, &values("content-length")[..], &values("transfer-encoding")[..]) {
        (Body::Sized(0), _, _) if asks_for_head => true,
        (Body::Sized(0), [], []) => true,
        (Body::Sized(length), [written], []) => *written == length.to_string().as_bytes(),
        (Body::Chunked(_), [], [coding]) => coding.eq_ignore_ascii_case(b"chunked"),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_one_plain_statement_of_a_bodys_length_will_do() {
        for (head, is_plain) in [
            ("200 OK\r\nContent-Length: 5", true),
            ("200 OK\r\nTransfer-Encoding: chunked", true),
            ("204 No Content", true),
            ("200 OK", false),
            ("204 No Content\r\nContent-Length: 5", false),
            ("304 Not Modified\r\nTransfer-Encoding: chunked", false),
            ("200 OK\r\nContent-Length: 5, 5", false),
            ("200 OK\r\nContent-Length: 5\r\nTransfer-Encoding: chunked", false),
            ("200 OK\r\nTransfer-Encoding: gzip, chunked", false),
        ] {
            let text = format!("HTTP/1.1 {head}\r\n\r\n");
            let (parsed, _) = Response::parse(text.as_bytes()).unwrap().unwrap();
            let body = parsed.body(false).unwrap();
            assert_eq!(is_unambiguous(&parsed, body, false), is_plain, "{head}");
        }
    }
}
