//! Answers under a rule with `resume`: what a program gets of each series of streams. In virtual time.

use std::time::Duration;

use driftwood_http::{Body, Response};
use driftwood_protocol::Resume::{self, GeminiInteractions, LastEventId, OpenaiResponses};
use driftwood_protocol::answer_pieces::{FollowUp, Piece};
use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::{EgressRule, FormatLevel};
use tokio::time::{Instant, sleep, timeout};

use crate::effects::HTTP;
use crate::executor::Executor;
use crate::rig::{Rig, Server};

const HEAD: &str = "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n";
const NOT_FOUND: &str = "HTTP/1.1 404 Not Found\r\n\r\n";
const BODY: &str = r#"{"background":true}"#;
const HOUR: Duration = Duration::from_secs(3600);

/// Gives each connection the next of `streams`. `~` is a pause of 100 ms, and `$` one of two hours.
async fn serve(mut server: Server, streams: Vec<String>) {
    for stream in streams {
        let mut peer = server.accept().await;
        let head = peer.read_head().await;
        if head.starts_with("POST") {
            assert!(head.contains("Accept-Encoding: gzip\r\n"), "{head}");
            peer.read(BODY.len()).await;
        }
        tokio::spawn(async move {
            peer.write(if stream.starts_with("HTTP") { "" } else { HEAD }).await;
            for part in stream.split_inclusive(['~', '$']) {
                peer.write(part.trim_end_matches(['~', '$'])).await;
                sleep(if part.ends_with('$') { 2 * HOUR } else { Duration::from_millis(100) })
                    .await;
            }
        });
    }
}

/// Does what a program's host does. Returns what the guest reads, and whether that ends cleanly.
async fn follow(mut executor: Executor, rule: EgressRule, path: &str) -> (Vec<u8>, bool) {
    let (mut shown, mut id, mut cursor) = (Vec::new(), None::<String>, None::<String>);
    let (mut follow_up, mut attempt) = (None, 1);
    loop {
        let (body, length) = (if follow_up.is_none() { BODY } else { "" }, BODY.len());
        let serial = executor.open(Opening::Effect {
            rule: rule.clone(),
            key: "key-1".into(),
            attempt,
            is_only_attempt: false,
            interface: FormatLevel::V2,
            follow_up,
        });
        let headers = format!("Accept-Encoding: gzip, br\r\nContent-Length: {length}");
        executor.write(serial, format!("POST {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}"));
        executor.end(serial);
        let (pieces, ending) = executor.read_bytes_to_end(serial).await;
        let (mut rest, before) = (&pieces[..], cursor.clone());
        while let Some((piece, length)) = Piece::decode(rest).unwrap() {
            rest = &rest[length..];
            match piece {
                Piece::Id(it) => id = Some(it.into()),
                Piece::Events { cursor: it, content } => {
                    cursor = it.map(Into::into);
                    shown.extend(content);
                }
                Piece::Last(content) => return ([&shown, content].concat(), true),
            }
        }
        attempt = if cursor == before { attempt + 1 } else { 1 };
        follow_up =
            id.clone().zip(cursor.clone()).map(|(id, cursor)| FollowUp::Resume { id, cursor });
        if follow_up.is_none() || attempt > 8 || ending == Ending::Broken(Failure::Unreachable) {
            return (shown, false);
        }
    }
}

async fn answer(dialect: Resume, streams: &[&str]) -> (String, bool) {
    let rig = Rig::on_pipes().await;
    let (executor, (server, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
    rule.resume = Some(dialect);
    tokio::spawn(serve(server, streams.iter().map(ToString::to_string).collect()));
    let path = if dialect == GeminiInteractions { "/interactions" } else { "/responses" };
    let (shown, is_whole) = timeout(HOUR, follow(executor, rule, path)).await.expect("it hangs");
    let (mut text, (_, length)) = (Vec::new(), Response::parse(&shown).unwrap().expect("no head"));
    Body::chunked().decode(&shown[length..], usize::MAX, |it| text.extend(it)).unwrap();
    (String::from_utf8(text).unwrap(), is_whole)
}

/// An event for each word, with that as its id.
fn ids(names: &str) -> String {
    let event =
        |it: &str| if it.starts_with('~') { it.into() } else { format!("id: {it}\ndata: x\n\n") };
    names.split(' ').map(event).collect()
}

/// A body that says how long it is, and lacks `missing_bytes` of that.
fn sized(body: &str, missing_bytes: usize) -> String {
    let length = body.replace('~', "").len() + missing_bytes;
    format!("{}\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}", HEAD.trim_end())
}

fn gemini(kind: &str, id: &str) -> String {
    let fields = format!(r#""event_type":"{kind}","event_id":"{id}","interaction":{{"id":"i"}}"#);
    format!("data: {{{fields}}}\n\n")
}

fn openai(kind: &str, number: usize) -> String {
    let fields = format!(r#""type":"{kind}","sequence_number":{number},"response":{{"id":"r"}}"#);
    format!("data: {{{fields}}}\n\n")
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_ends_with_its_connection_is_whole_only_if_its_server_has_no_more() {
    let (start, rest, torn) = (ids("1 2"), ids("3"), ids("1 2") + "id: 3\nda");
    for (streams, text, is_whole) in [
        (&[&*torn, &rest, ""][..], "1 2 3", true),
        (&[&sized(&torn, 0), &sized(&rest, 0)], "1 2 3", true),
        (&[&start, &rest, ""], "1 2 3", true),
        (&[&torn, NOT_FOUND], "1 2", false),
        (&[&start], "1 2", false),
        (&[&start, "HTTP/1.1 502 Bad Gateway\r\n\r\n", NOT_FOUND], "1 2", false),
        (&[&start, NOT_FOUND], "1 2", true),
        (&[&start, &start], "1 2", true),
        (&[&start, "$"], "1 2", true),
    ] {
        assert_eq!(answer(LastEventId, streams).await, (ids(text), is_whole), "{streams:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_may_leave_out_its_last_empty_line() {
    let (last, all) = ("data: bye\n", ids("1") + "data: bye\n");
    assert_eq!(answer(LastEventId, &[&sized(&all, 0), &sized(last, 0)]).await, (all, true));
    let all = openai("response.created", 0) + openai("response.completed", 1).trim_end();
    assert_eq!(answer(OpenaiResponses, &[&all]).await, (all, true));
}

#[tokio::test(start_paused = true)]
async fn an_interaction_is_whole_only_after_the_event_that_says_so() {
    let (start, end) = (gemini("interaction.created", "a"), gemini("interaction.completed", ""));
    let unnamed = start.clone() + &gemini("step.delta", "");
    let cut = unnamed.clone() + "[{}]";
    assert_eq!(answer(GeminiInteractions, &[&cut]).await, (unnamed.clone(), false));
    let all = unnamed + &end;
    assert_eq!(answer(GeminiInteractions, &[&all]).await, (all, true));
    let hiccup = start + &gemini("error", "b");
    assert_eq!(answer(GeminiInteractions, &[&hiccup, &end]).await, (hiccup.clone() + &end, true));
    let failed = hiccup.replace(r#""b","#, r#""b","error":{"message":"no"},"#);
    assert_eq!(answer(GeminiInteractions, &[&failed]).await, (failed, true));
}

#[tokio::test(start_paused = true)]
async fn events_that_a_server_replays_are_dropped_or_else_end_in_an_error() {
    for (start, rest, text, is_whole) in [
        ("1 2 3 4", "2 ~~~~~~~~~ 3 4 5", "1 2 3 4 5", true),
        ("a b c d", "b ~ c ~ d e", "a b c d e", true),
        ("a b", "c ~~~~~~~~~ d", "a b c d", true),
        ("1 2 3 4", "2 3", "1 2 3 4", false),
        ("a b c", "b ~~~~~~~~~ c d", "a b c b", false),
    ] {
        let got = answer(LastEventId, &[&sized(&ids(start), 1), &sized(&ids(rest), 0)]).await;
        assert_eq!(got, (ids(text), is_whole), "{rest}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_provider_that_agrees_to_go_on_and_does_not_is_asked_again_and_then_given_up() {
    let (start, end) = (openai("response.created", 0), openai("response.completed", 1));
    let idle = openai("keepalive", 9);
    let got = answer(OpenaiResponses, &[&start, &format!("{idle}$"), "HTTP$", &end]).await;
    assert_eq!(got, (format!("{start}{idle}{end}"), true));
    let streams = [&[&*start][..], &["$"; 8]].concat();
    assert_eq!(answer(OpenaiResponses, &streams).await, (start, false));
}

#[tokio::test(start_paused = true)]
async fn a_server_is_left_alone_for_as_long_as_it_asks_up_to_a_minute() {
    let busy =
        |headers| format!("HTTP/1.1 429 Too Many Requests\r\nRetry-After: {headers}\r\n\r\n");
    for (stream, seconds) in [
        (busy("10"), 10),
        (busy("Sun, 06 Nov 1994 08:49:37 GMT\r\nDate: Sun, 06 Nov 1994 08:49:17 GMT"), 20),
        (busy("99999999999"), 60),
        ("retry: 5000\n\n".into(), 5),
    ] {
        let began_at = Instant::now();
        assert!(
            answer(LastEventId, &[&sized(&ids("1"), 1), &stream, &sized(&ids("2"), 0)]).await.1
        );
        assert_eq!(began_at.elapsed().as_secs(), seconds, "{stream}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_subscription_gets_its_head_though_no_event_comes() {
    assert_eq!(answer(LastEventId, &[&sized("~~~~~~~~~", 1)]).await, (String::new(), false));
}
