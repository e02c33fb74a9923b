use proptest::prelude::*;

use super::*;

fn framing(headers: &str) -> Result<Body, Malformed> {
    let head = format!("POST / HTTP/1.1\r\n{headers}\r\n\r\n");
    Request::parse(head.as_bytes())?.unwrap().0.body()
}

#[test]
fn a_request_that_servers_could_frame_differently_is_refused() {
    assert_eq!(framing("Content-Length: 5\r\ncontent-length: 5"), Ok(Body::Sized(5)));
    assert_eq!(framing("Transfer-Encoding: Chunked"), Ok(Body::chunked()));
    for headers in [
        "Content-Length: 5\r\nTransfer-Encoding: chunked",
        "Content-Length: 5\r\nContent-Length: 6",
        "Content-Length: +5",
        "Content-Length:",
        "Content-Length : 5",
        "Content-Length: 99999999999999999999",
        "Transfer-Encoding: chunked, identity",
        "Transfer-Encoding:\r\n chunked",
    ] {
        assert!(framing(headers).is_err(), "{headers}");
    }
}

#[test]
fn chunks_with_loose_line_ends_or_endless_sizes_are_refused() {
    for body in [
        "1\nx",
        "1;a\nx",
        "1\r\nxy",
        "\r\n",
        "-1\r\n",
        "10000000000000000\r\n",
        "0\r\n\n",
        "1 2\r\n",
        "1;\0\r\n",
        "1;a\rx",
    ] {
        assert!(Body::chunked().advance(body.as_bytes()).is_err(), "{body:?}");
    }
}

#[test]
fn a_head_that_never_ends_is_refused() {
    let head = format!("GET /{}", "a".repeat(HEAD_BYTES_MAX));
    assert_eq!(Request::parse(head.as_bytes()), Err(Malformed::LONG_HEAD));
}

#[test]
fn a_head_may_have_as_many_headers_as_fit() {
    let head = format!("HTTP/1.1 200 OK\n{}\n", "a:\n".repeat(20_000));
    let (response, _) = Response::parse(head.as_bytes()).unwrap().unwrap();
    assert_eq!(response.headers.values("a").count(), 20_000);
}

/// Replay makes these bytes again, so they may not change with a dependency.
#[test]
fn a_guest_is_invited_to_retry_only_what_was_not_sent_and_may_work_later() {
    let response = |status, outcome| {
        String::from_utf8(Notice::new(status, "\"a\"").to_guest(outcome, true)).unwrap()
    };
    assert_eq!(
        response(StatusCode::SERVICE_UNAVAILABLE, Outcome::Unknown(Doubt::BadGateway)),
        "HTTP/1.1 502 Bad Gateway\r\nx-should-retry: false\r\nDriftwood-Outcome: unknown\r\n\
         Content-Type: application/json\r\nContent-Length: 98\r\n\r\n{\"error\":{\"type\":\"driftwood\",\
         \"message\":\"the request may or may not have been carried out: \\\"a\\\"\"}}"
    );
    let [old, new] = [Doubt::BadGateway, Doubt::FailedDependency]
        .map(|doubt| response(StatusCode::SERVICE_UNAVAILABLE, Outcome::Unknown(doubt)));
    assert_eq!(new, old.replace("502 Bad Gateway", "424 Failed Dependency"));
    for (status, start) in [
        (400, "400 Bad Request\r\nx-should-retry: false"),
        (413, "413 Payload Too Large\r\nx-should-retry: false"),
        (503, "503 Service Unavailable\r\nx-should-retry: true"),
    ] {
        let response = response(StatusCode::from_u16(status).unwrap(), Outcome::NotSent);
        assert!(
            response.starts_with(&format!("HTTP/1.1 {start}\r\nDriftwood-Outcome: not-sent\r\n"))
        );
        assert!(response.contains("the request was not sent"), "{response}");
    }
}

/// Text that gets past the first line often enough to be worth parsing.
fn almost_http() -> impl Strategy<Value = String> {
    let first =
        "(GET|POST) (/|http://|\\*)[a-c/?é]{0,4} HTTP/1\\.[01]|HTTP/1\\.[01] [0-9]{3}( OK)?";
    let header = "(Content-Length|Transfer-Encoding|x|\\PC): ?(chunked|[0-9,]{0,3}|\\PC{0,3})\r?\n";
    prop::string::string_regex(&format!("({first})\r\n({header}){{0,3}}\r\n.{{0,3}}")).unwrap()
}

proptest! {
    #[test]
    fn a_head_means_the_same_once_encoded_again(text in almost_http()) {
        if let Ok(Some((request, _))) = Request::parse(text.as_bytes()) {
            _ = request.body();
            prop_assert!(request.path_and_query().ok().is_none_or(|path| path.starts_with('/')));
            let encoded = request.encode();
            prop_assert_eq!(Request::parse(&encoded), Ok(Some((request, encoded.len()))));
        }
        if let Ok(Some((response, _))) = Response::parse(text.as_bytes()) {
            _ = response.body(false);
            let encoded = response.encode();
            prop_assert_eq!(Response::parse(&encoded), Ok(Some((response, encoded.len()))));
        }
    }

    #[test]
    fn a_chunked_body_has_the_same_content_and_end_however_it_is_cut_and_read(
        chunks in prop::collection::vec(prop::collection::vec(any::<u8>(), 1..40), 0..5),
        extension in "(;[a-z=]{0,4})?",
        trailers in "([a-z]: [a-z]\r\n){0,2}",
        excess: Vec<u8>,
        cut in 1..50usize,
        limit in 1..50usize,
    ) {
        let mut bytes = Vec::new();
        for chunk in &chunks {
            bytes.extend([format!("{:x}{extension}\r\n", chunk.len()).as_bytes(), chunk, b"\r\n"].concat());
        }
        bytes.extend(format!("0\r\n{trailers}\r\n").bytes());
        let (length, mut body) = (bytes.len(), Body::chunked());
        bytes.extend(excess);
        let taken: usize = bytes.chunks(cut).map(|piece| body.advance(piece).unwrap()).sum();
        prop_assert_eq!((taken, body.is_complete()), (length, true));

        let (mut body, mut taken, mut content) = (Body::chunked(), 0, Vec::<u8>::new());
        while !body.is_complete() {
            let (piece, before) = (&bytes[taken..bytes.len().min(taken + cut)], content.len());
            taken += body.decode(piece, limit, |bytes| content.extend(bytes)).unwrap();
            prop_assert!(content.len() - before <= limit);
        }
        prop_assert_eq!((taken, content), (length, chunks.concat()));
    }

    #[test]
    fn garbage_chunks_are_refused_or_taken_whole(bytes in "[0-2fx;\r\n]{0,30}") {
        let mut body = Body::chunked();
        if let Ok(taken) = body.advance(bytes.as_bytes()) {
            prop_assert!(taken == bytes.len() || body.is_complete());
        }
    }
}
