use std::collections::BTreeMap;

use driftwood_http::{
    HEAD_BYTES_MAX, Malformed, Notice, Outcome, REQUEST_BYTES_MAX, Request, Response,
};
use driftwood_protocol::control::{Binding, BoundSecret, Secret};
use driftwood_protocol::{EgressRule, Resume, Retry};
use proptest::prelude::*;

use driftwood_http::ResponseReader;

use super::answer::{Answer, RequestInfo};
use super::request::{Grant, Outgoing};
use super::secrets::Secrets;

fn prepare<'a>(
    header: (&str, &str),
    pieces: impl IntoIterator<Item = &'a [u8]>,
) -> Result<String, Notice> {
    let headers = BTreeMap::from([(header.0.into(), header.1.into())]);
    let rule = EgressRule {
        retry: Retry::Never,
        resume: Some(Resume::OpenaiResponses),
        headers,
        ..EgressRule::new("https://api.test".parse().unwrap())
    };
    let secrets = [("KEY", "k-${secret.KEY}"), ("EVIL", "a\r\nb: c")];
    let binding = Binding { apps: ["app".into()].into(), hosts: [(&rule.to).into()].into() };
    let bind = |value: &str| BoundSecret { value: Secret(value.into()), binding: binding.clone() };
    let all = &secrets.map(|(name, value)| (name.into(), bind(value))).into();
    let grant = Grant {
        follow_up: None,
        rule: &rule,
        key: "key-1",
        secrets: Secrets { all, own: Some(&[].into()), app: "app".into() },
    };
    let mut outgoing = Outgoing::default();
    pieces.into_iter().for_each(|piece| outgoing.push(piece, &grant));
    Ok(String::from_utf8_lossy(&outgoing.finish()?.0).into())
}

const BEARER: (&str, &str) = ("Authorization", "Bearer ${secret.KEY}");

#[test]
fn the_rule_decides_the_host_and_the_credentials_whatever_the_guest_wrote() {
    let written = "POST http://evil.test/v1?a HTTP/1.1\r\nhost: evil.test\r\nauthorization: x\r\n\
        Connection: close\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n{}";
    let sent = "POST /v1?a HTTP/1.1\r\nHost: api.test\r\n\
        Idempotency-Key: key-1\r\nAuthorization: Bearer k-${secret.KEY}\r\nContent-Length: 2\r\n\r\n{}";
    assert_eq!(prepare(BEARER, written.as_bytes().chunks(1)).unwrap(), sent);
}

#[test]
fn a_guest_keeps_its_own_idempotency_key() {
    let sent = prepare(BEARER, [&b"GET / HTTP/1.1\r\nidempotency-key: mine\r\n\r\n"[..]]).unwrap();
    assert!(sent.contains("mine") && !sent.contains("key-1"), "{sent}");
}

#[test]
fn a_request_for_an_answer_that_could_be_taken_up_again_is_not_changed() {
    for body in [r#"{"background": true}"#, "{}"] {
        let bytes = body.len();
        let written = format!(
            "POST /responses HTTP/1.1\r\nAccept-Encoding: gzip\r\nContent-Length: {bytes}\r\n\r\n{body}"
        );
        let sent = prepare(BEARER, [written.as_bytes()]).unwrap();
        assert!(sent.contains("Accept-Encoding: gzip\r\n"), "{sent}");
    }
}

#[test]
fn a_rule_that_cannot_be_applied_says_why_without_showing_a_secret() {
    for (header, why) in [
        (("X", "${secret.ABSENT}"), "`driftwood secret set ABSENT`"),
        (("X", "${secret.EVIL}"), "line break"),
        (("X", "${secret.KEY"), "no `}`"),
        (("Content-Length", "0"), "may not set"),
    ] {
        let message = prepare(header, [&b"GET / HTTP/1.1\r\n\r\n"[..]]).unwrap_err().message;
        assert!(message.contains(why) && !message.contains("b: c"), "{message}");
    }
}

#[test]
fn anything_but_one_whole_harmless_request_is_refused() {
    let huge = format!("PUT / HTTP/1.1\r\nContent-Length: {REQUEST_BYTES_MAX}\r\n\r\n");
    for (written, status) in [
        ("GET / HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\nHost: evil.test\r\n\r\n", 400),
        ("POST / HTTP/1.1\r\nContent-Length: 2\r\n\r\n{", 400),
        ("TRACE / HTTP/1.1\r\n\r\n", 405),
        ("track / HTTP/1.1\r\n\r\n", 405),
        ("POST / HTTP/1.1\r\nX-HTTP-Method-Override: GET, trace\r\n\r\n", 405),
        ("POST / HTTP/1.1\r\nx_method_override: TRACK\r\n\r\n", 405),
        ("CONNECT evil.test:22 HTTP/1.1\r\n\r\n", 405),
        (&(huge + &"x".repeat(REQUEST_BYTES_MAX)), 413),
    ] {
        let pieces = written.as_bytes().chunks(1 << 16);
        assert_eq!(prepare(BEARER, pieces).unwrap_err().status, status);
    }
}

#[test]
fn no_header_of_the_guests_can_pass_for_the_host_the_framing_or_a_credential() {
    let written = "GET / HTTP/1.1\r\nX-Forwarded-Host: evil\r\nforwarded: host=evil\r\nX_Host: evil\r\n\
        Content_Length: 9\r\nTransfer_Encoding: chunked\r\nx_api_key: mine\r\nmy_own: kept\r\n\r\n";
    let sent = "GET / HTTP/1.1\r\nmy_own: kept\r\nHost: api.test\r\nIdempotency-Key: key-1\r\n\
        X-Api-Key: k\r\n\r\n";
    assert_eq!(prepare(("X-Api-Key", "k"), [written.as_bytes()]).unwrap(), sent);
}

#[test]
fn a_body_is_sent_with_one_plain_length_however_it_was_framed() {
    for rest in [
        "Transfer-Encoding: chunked\r\n\r\n1;a\r\n{\r\n1\r\n}\r\n0\r\nHost: evil\r\n\r\n",
        "Content-Length: 02, 02\r\n\r\n{}",
    ] {
        let sent = prepare(("A", "b"), [b"POST / HTTP/1.1\r\n", rest.as_bytes()]).unwrap();
        let head = "POST / HTTP/1.1\r\nHost: api.test\r\nIdempotency-Key: key-1\r\nA: b\r\n";
        assert_eq!(sent, format!("{head}Content-Length: 2\r\n\r\n{{}}"));
    }
}

#[test]
fn a_request_is_isolated_if_its_unread_body_could_pass_for_another_and_a_prompt_is_not() {
    for (method, body, isolated) in [
        ("GET", &b""[..], false),
        ("POST", b"{\"prompt\":\"GET / HTTP/1.1\\r\\nHost: a\\r\\n\\r\\n fails\"}\n", false),
        ("POST", b"{\n  \"prompt\": \"we get it over HTTP\"\n}", false),
        ("GET", b"x", true),
        ("E", b"", true),
        ("POST", b"{}POST /notes HTTP/1.1\r\nContent-Length: 190\r\n\r\n", true),
        ("PUT", b"a\nTRACE / http/01.1 \t\xa0\nX: ", true),
        ("POST", b"{}GET\x85/old\r\nHost: evil\r\n\r\n", true),
        ("POST", b"DELETE / HTTP/1.1", true),
        ("POST", b"GET\r/admin\nHost: other.internal\nX: ", true),
        ("POST", b"PUT / HTTP/1.1\rHost: other.internal\rX: ", true),
        ("POST", b"--a\r\nContent-Type: text/plain\r\n\r\nhi\r\n--a--\r\n", false),
    ] {
        let head = format!("{method} / HTTP/1.1\r\nContent-Length: {}\r\n\r\n", body.len());
        for cut in [1, 7, 1000] {
            let sent = prepare(BEARER, [head.as_bytes(), body].concat().chunks(cut)).unwrap();
            assert_eq!(sent.contains("\r\nConnection: close\r\n"), isolated, "{sent}");
        }
    }
}

#[test]
fn a_head_that_outgrows_the_limit_on_its_way_is_not_passed_on() {
    let mut upstream = ResponseReader::default();
    upstream.push(format!("HTTP/1.1 204 OK\n{}\n", "a:\n".repeat(HEAD_BYTES_MAX / 4)).as_bytes());
    let begun = Answer::begin(&mut upstream, RequestInfo::default(), Outcome::NotSent, None);
    assert_eq!(begun.err(), Some(Malformed::LONG_HEAD));
}

/// What the guest reads if the server sends this and closes, and whether the connection was
/// reusable.
fn relay(response: &str, answers_head: bool, cut: usize) -> Option<(String, bool)> {
    let mut received = ResponseReader::default();
    received.push(response.as_bytes());
    let info = RequestInfo { for_head: answers_head, ..RequestInfo::default() };
    let (mut answer, mut read) =
        Answer::begin(&mut received, info, Outcome::NotSent, None).ok()??;
    for piece in received.rest().chunks(cut) {
        answer.push(piece, |bytes| read.extend(bytes)).ok()?;
    }
    let reusable = answer.leaves_connection_reusable();
    if !answer.is_complete() {
        answer.handle_close(|bytes| read.extend(bytes)).ok()?;
    }
    Some((String::from_utf8_lossy(&read).into(), reusable))
}

#[test]
fn an_answer_reaches_the_guest_final_self_delimited_and_kept_alive() {
    let sized = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nhi";
    let chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n";
    for (upstream, read, reusable) in [
        (sized, sized, true),
        (chunked, chunked, true),
        (&format!("HTTP/1.1 103 Early Hints\r\n\r\n{sized}"), sized, true),
        (&format!("{sized}!"), sized, false),
        (&sized.replace("OK", "OK\r\nConnection: close"), sized, false),
        (&chunked.replace("OK", "OK\r\nContent-Length: 2"), chunked, false),
        ("HTTP/1.0 200 OK\r\n\r\nhi", chunked, false),
    ] {
        assert_eq!(relay(upstream, false, 100), Some((read.into(), reusable)), "{upstream}");
    }
    let bodiless = sized.strip_suffix("hi").unwrap();
    assert_eq!(relay(bodiless, true, 100), Some((bodiless.into(), true)));
    assert_eq!(relay(bodiless, false, 100), None);
}

proptest! {
    #[test]
    fn whatever_is_sent_is_one_request_for_the_rules_host(
        written in "(GET|POST) (/|http://x)[a/?]{0,3} HTTP/1\\.[01]\r\n\
            ((Host|Content-Length|Transfer-Encoding): (0|2|chunked)\r\n){0,3}\r\n\
            (|ab|0\r\n\r\n|.{0,4})",
        cut in 1..80usize,
    ) {
        if let Ok(sent) = prepare(BEARER, written.as_bytes().chunks(cut)) {
            let (request, length) = Request::parse(sent.as_bytes()).unwrap().unwrap();
            prop_assert_eq!(request.headers.values("host").collect::<Vec<_>>(), [b"api.test"]);
            let mut body = request.body().unwrap();
            prop_assert_eq!(body.advance(&sent.as_bytes()[length..]), Ok(sent.len() - length));
            prop_assert!(body.is_complete());
        }
    }

    #[test]
    fn whatever_the_guest_reads_whole_says_where_it_ends(
        upstream in "HTTP/1\\.[01] (100|200|204|500) X\r\n\
            ((Connection|Content-Length|Transfer-Encoding): (0|2|chunked|close|gzip)\r\n){0,3}\r\n\
            (|ab|0\r\n\r\n|[ -~]{0,9})",
        cut in 1..9usize,
    ) {
        if let Some((read, _)) = relay(&upstream, false, cut) {
            let (response, length) = Response::parse(read.as_bytes()).unwrap().unwrap();
            let mut body = response.body(false).unwrap();
            prop_assert_eq!(body.advance(&read.as_bytes()[length..]), Ok(read.len() - length));
            prop_assert!(body.is_complete());
        }
    }
}

/// The key is one that another program's anchor has added to a call of this program's URL.
#[test]
#[should_panic = "a known issue"]
fn expected_failure_two_calls_that_forward_their_callers_key_do_not_share_it() {
    let key_of = |path| {
        let written =
            format!("POST {path} HTTP/1.1\r\nIdempotency-Key: uid-0123456789abcdef-7\r\n\r\n");
        let sent = prepare(BEARER, [written.as_bytes()]).unwrap();
        sent.lines().find(|it| it.starts_with("Idempotency-Key")).unwrap().to_owned()
    };
    assert_ne!(key_of("/pay/rent"), key_of("/pay/tax"), "a known issue");
}
