//! Answers under a rule with `resume`: what a program gets of each series of streams. In virtual time.

use std::time::Duration;

use driftwood_http::{Body, Response};
use driftwood_protocol::Resume::{self, GeminiInteractions, LastEventId, OpenaiResponses};
use driftwood_protocol::answer_pieces::{FollowUp, Piece};
use driftwood_protocol::stream::{Ending, Failure, Opening};
use driftwood_protocol::{EgressRule, FormatLevel, Serial};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, timeout};

use crate::effects::HTTP;
use crate::executor::Executor;
use crate::rig::{Rig, Server};

pub const HEAD: &str = "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\n\r\n";
pub const NOT_FOUND: &str = "HTTP/1.1 404 Not Found\r\n\r\n";
pub const NO_CONTENT: &str = "HTTP/1.1 204 No Content\r\n\r\n";
pub const BODY: &str =
    r#"{"id":1,"background":true,"include":["reasoning.encrypted_content","new"]}"#;
pub const HOUR: Duration = Duration::from_secs(3600);

/// Gives each connection the next of `streams`. `~` is a pause of 100 ms, `^` one of 20 s, and `$` one of two
/// hours. A stream that begins `?TEXT?` must have been asked for with that text in the request's head.
pub async fn serve(mut server: Server, streams: Vec<String>) {
    for mut stream in streams {
        let mut peer = server.accept().await;
        let head = peer.read_head().await;
        if let Some((wanted, rest)) = stream.strip_prefix('?').and_then(|it| it.split_once('?')) {
            assert!(head.contains(wanted), "{head}");
            stream = rest.into();
        }
        if head.starts_with("POST") {
            assert!(head.contains("Accept-Encoding: gzip\r\n"), "{head}");
            peer.read(BODY.len()).await;
        }
        tokio::spawn(async move {
            peer.write(if stream.starts_with("HTTP") { "" } else { HEAD }).await;
            for part in stream.split_inclusive(['~', '^', '$']) {
                if peer
                    .0
                    .writer
                    .write_all(part.trim_end_matches(['~', '^', '$']).as_bytes())
                    .await
                    .is_err()
                {
                    return;
                }
                sleep(match part.chars().last() {
                    Some('$') => 2 * HOUR,
                    Some('^') => Duration::from_secs(20),
                    _ => Duration::from_millis(100),
                })
                .await;
            }
        });
    }
}

/// Does what a program's host does. Returns what the guest reads, and whether that ends cleanly.
async fn follow(executor: Executor, rule: EgressRule, path: &str) -> (Vec<u8>, bool) {
    follow_with(executor, rule, path, Executor::read_bytes_to_end).await
}

/// The same, with another way to `read` each stream to its end.
pub async fn follow_with(
    mut executor: Executor,
    rule: EgressRule,
    path: &str,
    mut read: impl AsyncFnMut(&mut Executor, Serial) -> (Vec<u8>, Ending),
) -> (Vec<u8>, bool) {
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
        let mcp = if path == "/mcp" { "Mcp-Protocol-Version: 2025-11-25\r\n" } else { "" };
        let headers = format!("{mcp}Accept-Encoding: gzip, br\r\nContent-Length: {length}");
        executor.write(serial, format!("POST {path} HTTP/1.1\r\n{headers}\r\n\r\n{body}"));
        executor.end(serial);
        let (pieces, ending) = read(&mut executor, serial).await;
        if pieces.starts_with(b"HTTP") {
            return (pieces, false);
        }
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
        let is_final = matches!(ending, Ending::Broken(Failure::Unreachable | Failure::Aborted));
        if follow_up.is_none() || attempt > 8 || is_final {
            return (shown, false);
        }
    }
}

async fn answer(dialect: Resume, streams: &[&str]) -> (String, bool) {
    let path = if dialect == GeminiInteractions { "/interactions" } else { "/responses" };
    answer_at(path, dialect, streams).await
}

pub async fn answer_at(path: &str, dialect: Resume, streams: &[&str]) -> (String, bool) {
    let rig = Rig::on_pipes().await;
    let (executor, (server, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
    rule.resume = Some(dialect);
    tokio::spawn(serve(server, streams.iter().map(ToString::to_string).collect()));
    let (shown, is_whole) = timeout(HOUR, follow(executor, rule, path)).await.expect("it hangs");
    (body_of(&shown), is_whole)
}

pub fn body_of(shown: &[u8]) -> String {
    let (mut text, (_, length)) = (Vec::new(), Response::parse(shown).unwrap().expect("no head"));
    Body::chunked().decode(&shown[length..], usize::MAX, |it| text.extend(it)).unwrap();
    String::from_utf8(text).unwrap()
}

/// An event for each word, with that as its id.
pub fn ids(names: &str) -> String {
    let event =
        |it: &str| if it.starts_with('~') { it.into() } else { format!("id: {it}\ndata: x\n\n") };
    names.split(' ').map(event).collect()
}

/// A body that says how long it is, and lacks `missing_bytes` of that.
pub fn sized(body: &str, missing_bytes: usize) -> String {
    let length = body.replace(['~', '^'], "").len() + missing_bytes;
    format!("{}\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}", HEAD.trim_end())
}

fn gemini(kind: &str, id: &str) -> String {
    let fields = format!(r#""event_type":"{kind}","event_id":"{id}","interaction":{{"id":"i"}}"#);
    format!("data: {{{fields}}}\n\n")
}

pub fn openai(kind: &str, number: usize) -> String {
    let fields = format!(r#""type":"{kind}","sequence_number":{number},"response":{{"id":"r"}}"#);
    format!("data: {{{fields}}}\n\n")
}

#[tokio::test(start_paused = true)]
async fn an_answer_that_ends_with_its_connection_is_whole_only_after_a_204() {
    let (start, rest, torn) = (ids("1 2"), ids("3"), ids("1 2") + "id: 3\nda");
    for (streams, text, is_whole) in [
        (&[&*torn, &rest, NO_CONTENT][..], "1 2 3", true),
        (&[&sized(&torn, 0), &sized(&rest, 0)], "1 2 3", true),
        (&[&start, &rest, &rest, NO_CONTENT], "1 2 3", true),
        (&[&start, &rest, &rest, ""], "1 2 3", false),
        (&[&start, &rest, NO_CONTENT], "1 2", false),
        (&[&torn, NO_CONTENT], "1 2", false),
        (&[&start, "HTTP/1.1 502 Bad Gateway\r\n\r\n", NO_CONTENT], "1 2", true),
        (&[&start, NOT_FOUND], "1 2", false),
    ] {
        assert_eq!(answer(LastEventId, streams).await, (ids(text), is_whole), "{streams:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_that_begins_each_stream_with_a_fresh_empty_event_is_resumed() {
    let priming = |id: &str| format!("id: {id}\ndata: \n\n");
    let rest = |id| sized(&(priming(id) + "^" + &ids("z")), 0);
    let got =
        answer(LastEventId, &[&sized(&priming("a"), 1), &rest("b"), &rest("c"), &rest("d")]).await;
    assert_eq!(got, (priming("a") + &ids("z"), true));

    // One that has forgotten the answer begins another each time, or has no more to say.
    for is_talkative in [true, false] {
        let more = |n| if is_talkative { ids(&format!("{n}y")) } else { String::new() };
        let later = (1..20).map(|n| sized(&(priming(&format!("{n}x")) + &more(n)), 0));
        let streams = Vec::from_iter([sized(&ids("a"), 1)].into_iter().chain(later));
        let streams = Vec::from_iter(streams.iter().map(String::as_str));
        assert_eq!(answer(LastEventId, &streams).await, (ids("a"), false));
    }
}

/// What an end shows, or what a server's way with the requests after it does.
#[derive(Clone, Copy, Debug)]
enum Shows {
    Whole,
    /// There is more.
    More,
    Nothing,
    /// Nothing, and the server cannot be asked either.
    NoCursor,
}

/// How a server may take the requests that follow the events `start`. `rest` is what it has left, if anything.
fn reactions(start: &str, rest: &str) -> Vec<(Vec<String>, Shows)> {
    let status = |code: u16| format!("HTTP/1.1 {code} X\r\nContent-Length: 0\r\n\r\n");
    let always = |stream: &str| vec![stream.to_owned(); 80];
    let after = |first: &str, then: &str| [vec![first.to_owned()], always(then)].concat();
    let each = |stream: fn(usize) -> String| Vec::from_iter((1..80).map(stream));
    let more = sized(rest, 0);
    let mut all = vec![
        (always(NO_CONTENT), Shows::Whole),
        (always(&more), Shows::More),
        (always(&sized(&format!("^{rest}"), 0)), Shows::More),
        (always(&sized(&format!(":\n\n^{rest}"), 0)), Shows::More),
        (after("HTTP", &more), Shows::More),
    ];
    let mut fruitless = vec![
        always(""),
        always(&sized("", 0)),
        always(&sized("", 1)),
        always("HTTP"),
        always("HTTP/1.1 what\r\n\r\n"),
        always(start),
        always(&format!("data: hello\n\n{start}")),
        each(|n| ids(&format!("{n}x {n}y"))),
        each(|n| format!("id: {n}x\ndata:\n\n")),
        Vec::new(),
        after(&ids("z"), NOT_FOUND),
        after(&ids("z"), NO_CONTENT),
    ];
    let codes = [200, 301, 307, 400, 401, 403, 404, 405, 407, 408, 409, 429, 500, 501, 502, 503];
    fruitless.extend(codes.map(|it| always(&status(it))));
    for first in [409, 429, 500, 502].map(status) {
        all.push((after(&first, &more), Shows::More));
        fruitless.extend([NOT_FOUND, "", start].map(|then| after(&first, then)));
    }
    all.extend(fruitless.into_iter().map(|it| (it, Shows::Nothing)));
    all
}

#[tokio::test(start_paused = true)]
async fn an_answer_is_whole_only_if_its_protocol_says_so_however_it_ends_and_whatever_follows() {
    for (start, rest) in [("1 2", "3"), ("b a", "c")].map(|(start, rest)| (ids(start), ids(rest))) {
        let with = |tail: &str| start.clone() + tail;
        let mut ends = vec![
            (start.clone(), "", Shows::Nothing),
            (sized(&start, 1), "", Shows::Nothing),
            (with("data: [DONE]"), "data: [DONE]\n\n", Shows::Whole),
            (sized(&with("data: [DONE]\n\n"), 1), "data: [DONE]\n\n", Shows::Whole),
            (with("data: bye\n\n"), "data: bye\n\n", Shows::NoCursor),
            (with("id: 3\nda"), "", Shows::More),
            (sized(&with("id: 3\nda"), 1), "", Shows::More),
            (sized(&with("data: {\"a\":"), 0), "", Shows::More),
        ];
        ends.push((sized(&start, 0), "", Shows::Whole));
        ends.push((sized(&with("data: [DONE]"), 0), "data: [DONE]\n\n", Shows::Whole));
        let tails = ["data: {}", "id: 3\ndata: bye\n"];
        ends.extend(tails.map(|tail| (sized(&with(tail), 0), "", Shows::More)));
        for (first, tail, end) in ends {
            for (next, reaction) in reactions(&start, &rest) {
                let expected = match (end, reaction) {
                    (Shows::Whole, _) | (Shows::Nothing, Shows::Whole) => (with(tail), true),
                    (Shows::Nothing | Shows::More, Shows::More) => (with(&rest), true),
                    _ => (with(tail), false),
                };
                let streams = Vec::from_iter([&first].into_iter().chain(&next).map(String::as_str));
                let (text, is_whole) = answer(LastEventId, &streams).await;
                let case = &streams[..streams.len().min(3)];
                assert_eq!((text.replace(":\n\n", ""), is_whole), expected, "{case:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_models_answer_is_not_whole_without_its_last_event_whatever_follows() {
    let done = "data: [DONE]\n\n";
    for (dialect, start) in [
        (OpenaiResponses, openai("response.created", 0)),
        (GeminiInteractions, gemini("interaction.created", "a")),
    ] {
        for first in [start.clone(), sized(&start, 0), sized(&(start.clone() + done), 0)] {
            for next in [NO_CONTENT, NOT_FOUND, done, &sized("", 0)] {
                let streams = [vec![&*first], vec![next; 9]].concat();
                assert_eq!(answer(dialect, &streams).await, (start.clone(), false), "{streams:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_close_neither_silence_nor_the_next_number_proves_anything() {
    let start = ids("1 2");
    for next in ["$", "HTTP$"] {
        assert_eq!(answer(LastEventId, &[&start, next]).await, (start.clone(), false), "{next}");
    }
    assert_eq!(answer(LastEventId, &[&start, &ids("3 4"), &ids("5 6")]).await, (start, false));
}

#[tokio::test(start_paused = true)]
async fn a_rest_without_ids_cannot_end_an_answer_unless_it_is_done() {
    for start in [ids("1 2"), sized(&ids("1 2"), 1)] {
        for (rest, is_whole) in [("data: no such id\n\n", false), ("data: [DONE]\n\n", true)] {
            let got = answer(LastEventId, &[&start, &sized(rest, 0)]).await;
            assert_eq!(got, (ids("1 2") + rest, is_whole));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_response_goes_on_after_keepalives_whether_or_not_its_provider_stores_them() {
    let idle = |number| openai("keepalive", number);
    let start = openai("response.created", 0) + &idle(1) + &idle(2);
    let end = |number| openai("response.completed", number);
    for (replayed, rest, is_whole) in [
        (idle(1) + &idle(2), end(3), true),
        (idle(1) + &idle(2), idle(3) + &end(4), true),
        (String::new(), end(3), true),
        // Its keepalives have used up no number.
        (String::new(), openai("response.delta", 1) + &end(2), true),
        (idle(1) + &idle(2), end(4), false),
    ] {
        let next = format!("?starting_after=0?{replayed}{rest}");
        let expected = start.clone() + if is_whole { &rest } else { "" };
        assert_eq!(answer(OpenaiResponses, &[&start, &next]).await, (expected, is_whole), "{next}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_for_the_rest_includes_what_the_first_did() {
    let (start, end) = (openai("response.created", 0), openai("response.completed", 1));
    let query = "starting_after=0&include%5B%5D=reasoning.encrypted_content&include%5B%5D=new ";
    let got = answer(OpenaiResponses, &[&start, &format!("?{query}?{end}")]).await;
    assert_eq!(got, (start + &end, true));
}

#[tokio::test(start_paused = true)]
async fn a_model_may_be_silent_for_half_an_hour_and_think_for_as_long_as_it_numbers_keepalives() {
    let (start, end) = (openai("response.created", 0), openai("response.completed", 1));
    for (silences, is_whole) in [(50, true), (70, false)] {
        let streams = [vec![&*start], vec!["$"; silences], vec![&*end]].concat();
        assert_eq!(answer(OpenaiResponses, &streams).await.1, is_whole);
    }
    let rest = String::from_iter((1..150).map(|n| openai("keepalive", n) + "^"));
    assert!(
        answer(OpenaiResponses, &[&start, &(rest + &openai("response.completed", 150))]).await.1
    );
}

#[tokio::test(start_paused = true)]
async fn an_interaction_goes_on_after_events_without_ids_if_they_come_again_as_they_were() {
    let [created, step, other, end] =
        ["interaction.created", "step", "other", "interaction.completed"]
            .map(|kind| gemini(kind, ""));
    for (named, asked, unnamed) in [
        (String::new(), "stream=true ", created + &step),
        (gemini("interaction.created", "a"), "last_event_id=a ", step.repeat(2)),
    ] {
        let start = named + &unnamed;
        let replay = format!("?{asked}?{unnamed}");
        let streams = [&*start, &(replay.clone() + &other), &(replay + &other + &end)];
        assert_eq!(
            answer(GeminiInteractions, &streams).await,
            (start.clone() + &other + &end, true)
        );
        for stray in [end.clone(), other.repeat(2) + &end] {
            assert_eq!(answer(GeminiInteractions, &[&start, &stray]).await, (start.clone(), false));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn the_time_to_wait_that_a_server_names_holds_for_every_later_break() {
    let first = sized(&("retry: 20000\n".to_owned() + &ids("1")), 1);
    let [second, third, last] =
        [("2", 1), ("3", 1), ("4", 0)].map(|(id, cut)| sized(&ids(id), cut));
    let began_at = Instant::now();
    assert!(answer(LastEventId, &[&first, &second, "HTTP", &third, &last]).await.1);
    assert_eq!(began_at.elapsed().as_secs(), 80);
}

#[tokio::test(start_paused = true)]
async fn a_server_that_greets_or_puts_the_rest_off_confirms_no_close() {
    let greeted = |id| sized(&format!("id: {id}\nevent: connected\ndata:\n\n{}", ids("z")), 0);
    for start in [ids("a"), sized(&ids("a"), 1)] {
        let got = answer(LastEventId, &[&start, &greeted("b"), &greeted("c"), &greeted("d")]).await;
        assert_eq!(got, (ids("a z"), true));
    }
    let (later, rest) = (|id| format!("id: {id}\nretry: 500\ndata:\n\n"), sized(&ids("z"), 0));
    let streams = [&*ids("a"), &later("b"), &later("c"), &rest, &rest];
    assert_eq!(answer(LastEventId, &streams).await, (ids("a z"), true));
}

#[tokio::test(start_paused = true)]
async fn an_empty_event_that_comes_twice_is_kept_though_the_server_has_primed_before() {
    let empty = |id| format!("id: {id}\ndata:\n\n");
    let rest = empty("m") + &ids("z");
    let [p, q, whole] = [&empty("p"), &empty("q"), &rest].map(|it| sized(it, 0));
    let got = answer(LastEventId, &[&sized(&ids("a"), 1), &p, &q, &whole, &whole]).await;
    assert_eq!(got, (ids("a") + &rest, true));
}

#[tokio::test(start_paused = true)]
async fn a_close_is_an_end_after_a_last_word_and_a_cut_before_it() {
    let done = ids("1") + "id: 2\ndata: [DONE]\n\n";
    assert_eq!(answer(LastEventId, &[&done, "$"]).await, (done, true));

    let (start, response) = (ids("1"), "id: 2\ndata: {\"id\":1,\"result\":{}}\n\n");
    let (all, slow) = (start.clone() + response, "^".repeat(9) + response);
    for streams in [&[&*all, "$"][..], &[&start, "", &slow, "$"]] {
        assert_eq!(answer_at("/mcp", LastEventId, streams).await, (all.clone(), true));
    }
    assert_eq!(answer_at("/mcp", LastEventId, &[&start, NOT_FOUND]).await, (start, false));
    for next in [NO_CONTENT, NOT_FOUND] {
        let got = answer_at("/mcp", LastEventId, &[&sized(&ids("1"), 0), next]).await;
        assert_eq!(got, (ids("1"), false));
    }
    let logged = all.clone() + &ids("3");
    assert_eq!(answer_at("/mcp", LastEventId, &[&logged]).await, (logged, true));
    // Other protocols send many results.
    assert_eq!(answer(LastEventId, &[&all]).await, (all, false));
}

#[tokio::test(start_paused = true)]
async fn a_resumed_call_of_mcp_ends_with_its_response_wherever_its_stream_ends() {
    let (start, response) = (ids("a"), "id: z\ndata: {\"id\":1,\"result\":{}}\n\n");
    let (rest, so_far) = (ids("m") + response, sized(&ids("m"), 0));
    let got = answer_at("/mcp", LastEventId, &[&start, &so_far, &so_far, response]).await;
    assert_eq!(got, (start.clone() + &rest, true));
    for open in [rest.clone() + "$", rest.clone() + "id: p\ndata:\n\n$"] {
        let got = answer_at("/mcp", LastEventId, &[&start, &open, &open]).await;
        assert_eq!(got, (start.clone() + &rest, true));
    }
}

#[tokio::test(start_paused = true)]
async fn an_event_may_come_in_place_of_the_fresh_empty_one_that_the_request_before_had() {
    let (priming, rest) = ("id: p\ndata:\n\n$", sized(&ids("m z"), 0));
    for start in [ids("a"), sized(&ids("a"), 1)] {
        let got = answer(LastEventId, &[&start, priming, &rest, &rest]).await;
        assert_eq!(got, (ids("a m z"), true));
    }
    let streams = [&sized(&ids("a"), 1), priming, &rest, &ids("n y"), &ids("n y")];
    assert_eq!(answer(LastEventId, &streams).await, (ids("a"), false));
}

#[tokio::test(start_paused = true)]
async fn a_server_that_has_nothing_yet_is_polled_for_long_but_not_for_ever() {
    let (start, rest) = (sized(&ids("a"), 1), sized(&ids("z"), 0));
    for (retry, polls, is_whole) in [
        ("", 100, true),
        ("", 200, false),
        ("retry: 10000\n", 170, true),
        ("retry: 10000\n", 230, false),
    ] {
        let empty = (0..polls).map(|n| sized(&format!("id: {n}x\n{retry}data:\n\n"), n % 2));
        let streams = [vec![start.clone()], empty.collect(), vec![rest.clone(); 2]].concat();
        let got = answer(LastEventId, &Vec::from_iter(streams.iter().map(String::as_str))).await;
        assert_eq!(got, (ids(if is_whole { "a z" } else { "a" }), is_whole), "{polls}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_empty_event_that_every_request_brings_is_part_of_the_answer() {
    for start in [ids("a"), sized(&ids("a"), 1)] {
        for empty in ["id: m\ndata:\n\n", "id: m\nevent: reset\ndata:\n\n"] {
            for rest in [empty.to_owned(), empty.to_owned() + &ids("z")] {
                let got = answer(LastEventId, &[&start, &sized(&rest, 0), &sized(&rest, 0)]).await;
                assert_eq!(got, (ids("a") + &rest, true));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic = "a known issue"]
async fn an_answer_breaks_if_its_server_skips_an_event_and_numbers_none() {
    // The event `m` was on its way at the cut.
    let (cut, rest) = (sized(&ids("a"), ids("m z").len()), sized(&ids("z"), 0));
    assert_ne!(
        answer(LastEventId, &[&cut, &rest, &rest]).await,
        (ids("a z"), true),
        "a known issue"
    );
}

#[tokio::test(start_paused = true)]
async fn a_last_event_with_no_data_is_not_taken_for_priming() {
    let streams = [&*ids("a"), "id: p\ndata:\n\n", "id: z\nevent: error\ndata:\n\n"];
    assert_ne!(answer(LastEventId, &streams).await, (ids("a"), true), "it ended cleanly");
}

#[tokio::test(start_paused = true)]
async fn an_empty_event_is_kept_if_one_without_an_id_follows_it() {
    let (start, rest) = (ids("a"), "id: z\nevent: error\ndata:\n\ndata: [DONE]\n\n");
    let streams = [&*sized(&start, 1), "id: p\ndata:\n\n", &sized(rest, 0)];
    assert_eq!(answer(LastEventId, &streams).await, (start + rest, true));
}

#[tokio::test(start_paused = true)]
async fn a_resumed_call_of_mcp_needs_its_response_though_its_last_event_has_no_id() {
    let rest = ids("m") + "data: log\n\n";
    let (_, is_whole) = answer_at("/mcp", LastEventId, &[&ids("a"), &rest, &rest]).await;
    assert!(!is_whole, "it ended cleanly");
}

#[tokio::test(start_paused = true)]
async fn fresh_empty_events_do_not_confirm_a_close() {
    let rest = |id| sized(&format!("id: {id}\ndata:\n\n^{}", ids("z")), 0);
    assert_eq!(
        answer(LastEventId, &[&ids("a"), &rest("b"), &rest("c"), &rest("d")]).await,
        (ids("a z"), true)
    );
}

#[tokio::test(start_paused = true)]
async fn nothing_breaks_an_answer_whose_last_event_has_come() {
    let all = openai("response.created", 0) + &openai("response.completed", 1);
    for next in [None, Some("HTTP"), Some("$"), Some("HTTP/1.1 503 Busy\r\n\r\n")] {
        let first = sized(&all, 1);
        let streams = Vec::from_iter([&*first].into_iter().chain(next));
        assert_eq!(answer(OpenaiResponses, &streams).await, (all.clone(), true), "{next:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_event_that_is_too_long_to_hold_may_end_an_answer_or_be_the_first_of_its_rest() {
    let image = format!(r#","image":"{}"}}}}"#, "x".repeat(5 << 20));
    let long = |kind| openai(kind, 1).replace("}}", &image);
    let (start, end) = (openai("response.created", 0), long("response.completed"));
    let all = start.clone() + &end;
    for streams in [&[&*all][..], &[&start, &end]] {
        assert!(answer(OpenaiResponses, streams).await == (all.clone(), true));
    }
    for cut in [&all[..all.len() - 9], &(start + &long("response.delta"))] {
        assert!(!answer(OpenaiResponses, &[cut]).await.1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_last_event_that_is_too_long_to_hold_may_give_its_type_last() {
    let response = format!(r#""response":{{"image":"{}"}}"#, "x".repeat(5 << 20));
    for (kind, is_whole) in [("response.completed", true), ("response.delta", false)] {
        let end = format!("event: {kind}\ndata: {{{response},\"type\":\"{kind}\"}}\n\n");
        let all = openai("response.created", 0) + &end;
        assert!(answer(OpenaiResponses, &[&all]).await == (all, is_whole), "{kind}");
    }
}

/// Only at the start of a stream does a parser skip one. Anywhere else it spoils a field's name.
#[tokio::test(start_paused = true)]
async fn the_byte_order_mark_with_which_a_rest_begins_is_left_out() {
    let marked = |text: &str, missing_bytes| sized(&format!("\u{feff}{text}"), missing_bytes);
    for (dialect, start, rest) in [
        (OpenaiResponses, openai("response.created", 0), openai("response.completed", 1)),
        (LastEventId, ids("1"), "data: \u{feff}\nid: 2\n\n".into()),
    ] {
        let got = answer(dialect, &[&marked(&start, 1), &marked(&rest, 0)]).await;
        assert_eq!(got, (format!("\u{feff}{start}{rest}"), true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_may_leave_out_its_last_empty_line() {
    let (last, all) = ("data: bye\n", ids("1") + "data: bye\n");
    assert_eq!(answer(LastEventId, &[&sized(&all, 0), &sized(last, 0)]).await, (all + "\n", true));
    let all = openai("response.created", 0) + openai("response.completed", 1).trim_end();
    assert_eq!(answer(OpenaiResponses, &[&all]).await, (all + "\n\n", true));
}

#[tokio::test(start_paused = true)]
async fn a_feed_that_goes_on_after_its_last_word_is_not_whole_when_it_is_cut() {
    let first = "data: yes\n\ndata: [DONE]\n\n";
    for rest in ["data: do not\n\n", "data: do n"] {
        assert!(!answer(LastEventId, &[&sized(&format!("{first}{rest}"), 9)]).await.1, "{rest}");
    }
}

#[tokio::test(start_paused = true)]
async fn half_an_event_rules_out_a_204_though_its_stream_brought_nothing_else() {
    let streams = [&*ids("1 2"), "id: 3\ndata: wo", NO_CONTENT];
    assert_eq!(answer(LastEventId, &streams).await, (ids("1 2"), false));
}

#[tokio::test(start_paused = true)]
async fn a_replay_of_opaque_ids_that_is_itself_cut_ends_in_an_error() {
    let (replay, whole) = (ids("b c"), sized(&ids("b c d e"), 0));
    let (_, is_whole) =
        answer(LastEventId, &[&ids("a b c d"), &replay, &replay, &whole, &whole]).await;
    assert!(!is_whole, "it has had `b` and `c` twice");

    // The same server is believed if no event had been passed on twice.
    let (rest, whole) = (ids("c d"), sized(&ids("b c d e"), 0));
    let streams = [&*ids("a b"), &rest, &rest, &whole, &whole];
    assert_eq!(answer(LastEventId, &streams).await, (ids("a b c d e"), true));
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
        let again = sized(&ids(rest), 0);
        let got = answer(LastEventId, &[&sized(&ids(start), 1), &again, &again]).await;
        assert_eq!(got, (ids(text), is_whole), "{rest}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_provider_that_agrees_to_go_on_and_does_not_is_asked_again() {
    let (start, end) = (openai("response.created", 0), openai("response.completed", 1));
    let idle = openai("keepalive", 9);
    let got = answer(OpenaiResponses, &[&start, &format!("{idle}$"), "HTTP$", &end]).await;
    assert_eq!(got, (format!("{start}{idle}{end}"), true));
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

#[tokio::test(start_paused = true)]
async fn a_background_answer_that_breaks_before_its_first_event_is_not_asked_for_again() {
    let rig = Rig::on_pipes().await;
    let (executor, (server, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
    rule.resume = Some(OpenaiResponses);
    tokio::spawn(serve(server, vec![sized("", 1), openai("response.completed", 0)]));
    assert!(follow(executor, rule, "/responses").await.0.starts_with(b"HTTP/1.1 424"));
}

#[tokio::test(start_paused = true)]
async fn a_failed_resumption_says_whether_the_server_may_have_accepted_it() {
    for (streams, failure) in [
        (vec![NOT_FOUND.to_owned()], Failure::Unreachable),
        (vec![ids("z"), NOT_FOUND.to_owned()], Failure::Aborted),
    ] {
        let rig = Rig::on_pipes().await;
        let (mut executor, (server, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
        rule.resume = Some(LastEventId);
        tokio::spawn(serve(server, streams));
        let serial = executor.open(Opening::Effect {
            rule,
            key: "key-1".into(),
            attempt: 1,
            is_only_attempt: false,
            interface: FormatLevel::V2,
            follow_up: Some(FollowUp::Resume { id: "a".into(), cursor: "rb".into() }),
        });
        executor.write(serial, "GET / HTTP/1.1\r\n\r\n");
        executor.end(serial);
        assert_eq!(executor.read_bytes_to_end(serial).await.1, Ending::Broken(failure));
    }
}
