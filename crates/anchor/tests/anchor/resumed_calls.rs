//! What is known of an answer, above all of a call of MCP, outlives its streams, moves and handovers. In virtual time.

use std::time::Duration;

use driftwood_protocol::Resume::{LastEventId, OpenaiResponses};
use driftwood_protocol::stream::{Ending, Failure};
use tokio::time::{Instant, timeout, timeout_at};

use crate::effects::HTTP;
use crate::executor::Executor;
use crate::resumed_answers::{
    BODY, HEAD, HOUR, NOT_FOUND, answer_at, body_of, follow_with, ids, openai, serve, sized,
};
use crate::rig::Rig;

const RESPONSE: &str = "id: 3\ndata: {\"id\":1,\"result\":{}}\n\n";
/// In the middle of the server's first long pause.
const REPLACED_AFTER: Duration = Duration::from_secs(10);

/// What the guest reads, and whether that ends cleanly.
async fn call(streams: &[&str]) -> (String, bool) {
    answer_at("/mcp", LastEventId, streams).await
}

/// The same, and how each of the program's streams ends. The anchor may be replaced once.
async fn watch(path: &str, is_replaced: bool, streams: &[&str]) -> ((String, bool), Vec<Ending>) {
    let mut rig = Rig::on_pipes().await;
    let (executor, (server, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
    rule.resume = Some(if path == "/responses" { OpenaiResponses } else { LastEventId });
    tokio::spawn(serve(server, streams.iter().map(ToString::to_string).collect()));
    let (due, mut is_due, mut endings) = (Instant::now() + REPLACED_AFTER, is_replaced, Vec::new());
    let read = async |executor: &mut Executor, serial| {
        let read = loop {
            let reading = executor.read_bytes_to_end(serial);
            if !is_due {
                break reading.await;
            }
            if let Ok(read) = timeout_at(due, reading).await {
                break read;
            }
            is_due = false;
            rig.replace_anchor().await;
            executor.resume(rig.link().await).await;
        };
        endings.push(read.1);
        read
    };
    let following = follow_with(executor, rule, path, read);
    let (shown, is_whole) = timeout(HOUR, following).await.expect("it hangs");
    assert!(!is_due, "it ended before the handover");
    ((body_of(&shown), is_whole), endings)
}

/// An event that is too long to hold, whose object has this `key`.
fn long(key: &str) -> String {
    format!("id: 3\ndata: {{\"id\":1,\"{key}\":{{\"result\":\"{}\"}}}}\n\n", "x".repeat(5 << 20))
}

fn status(code: u16) -> String {
    format!("HTTP/1.1 {code} X\r\nContent-Length: 0\r\n\r\n")
}

#[tokio::test(start_paused = true)]
async fn a_cut_call_breaks_though_its_anchor_has_been_replaced() {
    let late_head = "HTTP/1.1 200 OK\r\n^Content-Type: text/event-stream\r\n\r\n".to_owned();
    for first in [ids("1 2") + "^", late_head.clone() + &ids("1 2")] {
        let (got, _) = watch("/mcp", true, &[&first, NOT_FOUND]).await;
        assert_eq!(got, (ids("1 2"), false));
        let (got, _) = watch("/mcp", true, &[&first, RESPONSE, RESPONSE]).await;
        assert_eq!(got, (ids("1 2") + RESPONSE, true));
    }
    let whole = sized(&(ids("1 2") + "^" + RESPONSE), 0);
    assert_eq!(watch("/mcp", true, &[&whole]).await.0, (ids("1 2") + RESPONSE, true));
}

#[tokio::test(start_paused = true)]
async fn a_call_ends_with_its_response_though_its_anchor_has_been_replaced() {
    let start = ids("1 2");
    for rest in [format!("^{RESPONSE}"), long("result").replace("}}", "^}}")] {
        let expected = (start.clone() + &rest.replace('^', ""), true);
        for streams in [&[&*(start.clone() + &rest)][..], &[&start, &(rest + "$")]] {
            assert!(watch("/mcp", true, streams).await.0 == expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_successor_knows_which_events_are_repeats_and_which_is_the_last() {
    let streams = [sized(&ids("1 2 3"), 1), sized(&(ids("2") + "^" + &ids("3 4")), 0)];
    let (got, _) = watch("/", true, &[&streams[0], &streams[1]]).await;
    assert_eq!(got, (ids("1 2 3 4"), true));

    let image = format!(r#","image":"{}"^}}}}"#, "x".repeat(5 << 20));
    let all =
        openai("response.created", 0) + &openai("response.completed", 1).replace("}}", &image);
    let (got, _) = watch("/responses", true, &[&all]).await;
    assert!(got == (all.replace('^', ""), true));
}

#[tokio::test(start_paused = true)]
async fn nothing_breaks_a_call_whose_response_has_passed() {
    for response in [RESPONSE, &RESPONSE.replace("id: 3\n", ""), &long("result")] {
        for log in ["", "id: 4\ndata: log\n\n", "data: log\n\n"] {
            let all = ids("1 2") + response + log;
            for first in [sized(&all, 1), all.clone() + "id: 5\nda"] {
                assert!(call(&[&first, NOT_FOUND]).await == (all.clone(), true), "{log}");
            }
        }
    }
    // Except half an event, which the guest has been shown.
    let all = ids("1 2") + RESPONSE + &long("params");
    assert!(!call(&[&all[..all.len() - 9]]).await.1);
}

#[tokio::test(start_paused = true)]
async fn a_call_that_ends_with_its_connection_needs_its_response_though_no_event_has_an_id() {
    let log = "data: log\n\n";
    assert_eq!(call(&[log]).await, (log.into(), false));
    for end in ["", "\n", "\n\n"] {
        let all = format!("{log}data: {{\"result\":1}}");
        assert_eq!(call(&[&(all.clone() + end)]).await, (all + "\n\n", true));
    }
}

#[tokio::test(start_paused = true)]
async fn a_resumed_call_ends_with_a_response_that_is_too_long_to_hold() {
    let start = ids("1 2");
    for rest in [long("result"), long("error"), long("params") + &RESPONSE.replace('3', "4")] {
        assert!(call(&[&start, &(rest.clone() + "$")]).await == (start.clone() + &rest, true));
    }
    let response = long("result");
    for rest in [&response[..response.len() - 9], &long("params")] {
        assert!(!call(&[&start, &sized(rest, 0)]).await.1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_call_outlasts_a_server_that_has_nothing_for_it_but_not_for_ever() {
    let (start, empty) = (ids("1 2"), sized("", 0));
    for (count, rest) in [(100, RESPONSE), (1000, "")] {
        let streams = [vec![&*start], vec![&*empty; count], vec![RESPONSE]].concat();
        assert_eq!(call(&streams).await, (start.clone() + rest, !rest.is_empty()));
    }
}

/// A host goes back to an answer's first stream only if the very next one ends as `Unreachable`.
#[tokio::test(start_paused = true)]
#[should_panic = "it cannot go back"]
async fn a_moved_answer_can_go_back_if_its_server_has_declined_every_request() {
    let (start, rest) = (sized(&ids("1"), 1), sized(&ids("2"), 0));
    for code in [409, 429, 503] {
        let declined = status(code);
        let streams = |count| [vec![&*start], vec![&*declined; count], vec![&*rest]].concat();
        let (got, endings) = watch("/", false, &streams(8)).await;
        assert!(!got.1);
        assert_eq!(endings[1..], [Ending::Broken(Failure::Unreachable)], "it cannot go back");
    }
}

#[tokio::test(start_paused = true)]
async fn a_cut_answer_breaks_if_its_server_restarts_while_its_anchor_is_paused() {
    let rig = Rig::on_pipes().await;
    let (executor, (mut server, mut rule)) = (rig.executor().await, rig.server(HTTP).await);
    rule.resume = Some(LastEventId);
    tokio::spawn(async move {
        let mut peer = server.accept().await;
        peer.read_head().await;
        peer.read(BODY.len()).await;
        peer.write(HEAD.to_owned() + &ids("1 2 3")).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        drop(peer);
        // No task runs meanwhile.
        tokio::time::advance(Duration::from_secs(2)).await;
        serve(server, vec![NOT_FOUND.into()]).await;
    });
    let (_, is_whole) = follow_with(executor, rule, "/", Executor::read_bytes_to_end).await;
    assert!(!is_whole, "it ended cleanly");
}

#[tokio::test(start_paused = true)]
async fn a_declined_answer_is_asked_for_again_and_does_not_go_back() {
    let (start, rest) = (sized(&ids("1"), 1), sized(&ids("2"), 0));
    for code in [409, 429, 503] {
        let declined = status(code);
        let streams = |count| [vec![&*start], vec![&*declined; count], vec![&*rest]].concat();
        let (got, endings) = watch("/", false, &streams(8)).await;
        assert_eq!((got.1, endings[1]), (false, Ending::Broken(Failure::Unknown)));
        assert_eq!(watch("/", false, &streams(7)).await.0, (ids("1 2"), true));
    }
    // These may come after the server has acted on the request.
    for doubtful in [status(500), status(502), status(504), "HTTP".into()] {
        let (_, endings) = watch("/", false, &[&start, &status(409), &doubtful, NOT_FOUND]).await;
        assert!(!endings.contains(&Ending::Broken(Failure::Unreachable)), "{doubtful}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_204_ends_an_answer_though_its_anchor_was_replaced_while_it_asked() {
    let streams = [&*ids("1 2"), "HTTP/1.1 204 No Content\r\n^\r\n"];
    assert_eq!(watch("/", true, &streams).await.0, (ids("1 2"), true));
    assert_eq!(watch("/mcp", true, &streams).await.0, (ids("1 2"), false));
}

#[tokio::test(start_paused = true)]
async fn a_call_breaks_if_its_server_opens_the_sessions_own_stream_in_place_of_its_rest() {
    let [one, other] = ["p", "q"].map(|id| ids(id) + "$");
    assert_eq!(call(&[&ids("a"), &one, &other]).await, (ids("a"), false));
}

#[tokio::test(start_paused = true)]
async fn a_call_does_not_end_with_the_response_to_another() {
    let for_another = RESPONSE.replace("\"id\":1", "\"id\":2");
    assert!(!call(&[&ids("1 2"), &for_another]).await.1);
    assert!(!call(&[&ids("1 2"), &long("result").replace("\"id\":1", "\"id\":2")]).await.1);
    let respelt = RESPONSE.replace("\"id\":1", "\"id\":1.0");
    assert_eq!(call(&[&ids("1 2"), &respelt]).await, (ids("1 2") + &respelt, true));
}
