use driftwood_http::{Body, Request};
use driftwood_protocol::Resume::{GeminiInteractions, LastEventId, OpenaiResponses};
use proptest::prelude::*;

use super::*;

const GEMINI_START: &str =
    "data: {\"event_type\":\"interaction.created\",\"interaction\":{\"id\":\"r1\"}}\n\n";

/// What a program's host makes of the pieces.
#[derive(Debug, Default)]
struct Seen {
    id: Option<String>,
    cursor: Option<String>,
    content: Vec<u8>,
    is_whole: bool,
}

impl Seen {
    fn feed(&mut self, events: &mut Events, bytes: &[u8], has_ended: bool) -> Result<(), Break> {
        let mut pieces = Vec::new();
        events.push(bytes);
        let polled = events.poll(has_ended.then_some(End::Framed), true, &mut pieces);
        if polled == Err(Break::Cut) && events.has_news() {
            events.handle_cut(&mut pieces);
        }
        let mut rest = &pieces[..];
        while let Some((piece, length)) = Piece::decode(rest).unwrap() {
            match piece {
                Piece::Id(id) => self.id = Some(id.into()),
                Piece::Events { cursor, content } => {
                    self.cursor = cursor.map(Into::into);
                    self.content.extend(content);
                }
                Piece::Last(content) => {
                    self.is_whole = true;
                    self.content.extend(content);
                }
            }
            rest = &rest[length..];
        }
        polled
    }

    fn after(dialect: Resume, text: &str) -> Self {
        let mut seen = Self::default();
        seen.feed(&mut begin(dialect), text.as_bytes(), false).unwrap();
        seen
    }

    fn resume(&self, dialect: Resume) -> Option<Events> {
        let cursor = Cursor::parse(dialect, self.cursor.as_ref()?)?;
        let (id, retries) = (self.id.as_ref()?, Retries::default());
        Some(Events::resume(dialect, protocol(dialect), id, cursor, &retries))
    }

    fn text(&self) -> String {
        let (mut text, mut body) = (Vec::new(), Body::chunked());
        let chunks = self.content.strip_prefix(b"HEAD").unwrap();
        assert_eq!(body.decode(chunks, usize::MAX, |it| text.extend(it)), Ok(chunks.len()));
        assert_eq!(body.is_complete(), self.is_whole);
        String::from_utf8(text).unwrap()
    }
}

fn protocol(dialect: Resume) -> Protocol {
    if dialect == LastEventId { Protocol::Plain } else { Protocol::Model }
}

fn begin(dialect: Resume) -> Events {
    Events::begin(dialect, protocol(dialect), Includes::default(), b"HEAD".into())
}

fn openai(kind: &str, number: usize) -> String {
    let response = if kind == "delta" { "" } else { r#","response":{"id":"r1"}"# };
    format!("data: {{\"type\":\"response.{kind}\",\"sequence_number\":{number}{response}}}\n\n")
}

fn event(dialect: Resume, number: usize, is_last: bool) -> String {
    let kind = if is_last {
        "completed"
    } else if number == 0 {
        "created"
    } else {
        "in_progress"
    };
    match dialect {
        OpenaiResponses => openai(kind, number),
        GeminiInteractions => format!(
            "data: {{\"event_type\":\"interaction.{kind}\",\ndata: \"event_id\":\"{number}\",\
             \"interaction\":{{\"id\":\"r1\"}}}}\n\n"
        ),
        LastEventId => format!(": hello\nid:{number}\ndata\n\n"),
    }
}

proptest! {
    #[test]
    fn every_event_comes_once_wherever_the_answer_is_cut(
        dialect in prop::sample::select(vec![OpenaiResponses, GeminiInteractions, LastEventId]),
        line_end in prop::sample::select(vec!["\n", "\r\n", "\r"]),
        cuts in prop::collection::vec(0..200usize, 0..8),
        read_bytes in 1..150usize,
    ) {
        let all = Vec::from_iter((0..6).map(|n| event(dialect, n, n == 5).replace('\n', line_end)));
        let mut seen = Seen::default();
        for cut in cuts.into_iter().map(Some).chain([None]) {
            let mut events = seen.resume(dialect).unwrap_or_else(|| begin(dialect));
            let next = events.cursor.event.parse::<usize>().map_or(0, |it| it + 1);
            // Nothing tells such an answer from one that the server has forgotten.
            prop_assume!(dialect != LastEventId || next < all.len());
            let rest = all[next..].concat().into_bytes();
            for read in rest[..cut.map_or(rest.len(), |it| it.min(rest.len()))].chunks(read_bytes) {
                seen.feed(&mut events, read, false).unwrap();
            }
            seen.feed(&mut events, &[], cut.is_none()).unwrap();
        }
        prop_assert_eq!((seen.text(), seen.is_whole), (all.concat(), true));
    }
}

/// The data of the events that a client dispatches, which are those that end with their empty line.
fn dispatched(text: &str) -> Vec<Vec<u8>> {
    let mut splitter = Splitter::default();
    splitter.push(text.as_bytes());
    let events =
        std::iter::from_fn(|| splitter.poll_event().map(|it| sse::data(it).map(Vec::from)));
    events.flatten().collect()
}

#[test]
fn a_client_gets_every_event_or_an_error_wherever_a_proxy_ends_an_answer_and_then_its_rest() {
    let dialects = [OpenaiResponses, GeminiInteractions, LastEventId];
    for (dialect, line_end) in dialects.into_iter().flat_map(|it| [(it, "\n"), (it, "\r\n")]) {
        let plain = |n| format!("id: {n}\ndata: {}\n\n", if n == 2 { "[DONE]" } else { "{}" });
        let event = |n| if dialect == LastEventId { plain(n) } else { event(dialect, n, n == 2) };
        let all = [0, 1, 2].map(|n| event(n).replace('\n', line_end));
        let (whole, mut wholes) = (all.concat(), 0);
        let places = || 1..=whole.len();
        for cuts in places().flat_map(|first| places().map(move |then| [first, then, usize::MAX])) {
            let (mut seen, mut events) = (Seen::default(), Some(begin(dialect)));
            for cut in cuts {
                let Some(mut stream) = events else { break };
                let next = stream.cursor.event.parse::<usize>().map_or(0, |it| it + 1);
                let rest = all[next..].concat();
                let sent = &rest[..cut.min(rest.len())];
                // Framing is all that says that plain events are over, so there the cut is inside one.
                let is_between = all.iter().any(|it| sent.ends_with(it));
                let was_torn = stream.cursor.stage == Stage::Torn;
                let can_pass_for_end = dialect == LastEventId
                    && sent.len() < rest.len()
                    && (is_between || was_torn || next == 0 && !sent.contains("id"));
                _ = seen.feed(&mut stream, sent.as_bytes(), !can_pass_for_end);
                events = if seen.is_whole { None } else { seen.resume(dialect) };
            }
            if seen.is_whole {
                wholes += 1;
                assert_eq!(dispatched(&seen.text()), dispatched(&whole), "{dialect:?}, {cuts:?}");
            }
        }
        assert!(wholes > whole.len() * whole.len() / 2, "{dialect:?} was seldom taken up");
    }
}

#[test]
#[should_panic = "a known issue"]
fn expected_failure_an_event_that_is_cut_twice_at_the_same_line_is_not_taken_for_whole() {
    let (mut seen, half) = (Seen::default(), "id: 1\ndata: pay\n");
    let first = format!("id: 0\ndata: hello\n\n{half}");
    assert_eq!(seen.feed(&mut begin(LastEventId), first.as_bytes(), true), Err(Break::Cut));
    _ = seen.feed(&mut seen.resume(LastEventId).unwrap(), half.as_bytes(), true);
    assert_eq!(dispatched(&seen.text()), [b"hello"], "a known issue");
}

#[test]
fn a_sign_of_life_neither_shows_the_head_nor_moves_the_cursor() {
    let idle = ": ping\n\ndata: {\"type\":\"keepalive\",\"sequence_number\":9}\n\n";
    assert_eq!(Seen::after(OpenaiResponses, idle).content, b"");
    let text = format!("{idle}{}{idle}", openai("created", 0));
    let seen = Seen::after(OpenaiResponses, &text);
    assert_eq!((seen.text(), seen.cursor.as_deref()), (text, Some("r0")));
}

#[test]
fn a_provider_that_goes_on_elsewhere_is_not_passed_on() {
    let start = openai("created", 0) + &openai("delta", 1);
    let ids = "id: 0\ndata: a\n\nid: 1\ndata: b\n\n";
    let first = event(GeminiInteractions, 0, false);
    let both = first.clone() + &event(GeminiInteractions, 1, false);
    for (dialect, start, stray) in [
        (OpenaiResponses, &*start, openai("delta", 3)),
        (OpenaiResponses, &start, openai("created", 0).replace("r1", "r2")),
        (OpenaiResponses, &start, "data: what\n\n".into()),
        (GeminiInteractions, &first, event(GeminiInteractions, 1, true).replace("r1", "r2")),
        (GeminiInteractions, &both, both.clone()),
        (GeminiInteractions, &both, GEMINI_START.into()),
        (LastEventId, ids, ids.into()),
        (LastEventId, ids, format!("data: hello\n\n{ids}")),
        (LastEventId, ids, "data: again\n\nid: 1\ndata: b\n\n".into()),
    ] {
        let mut seen = Seen::after(dialect, start);
        let mut events = seen.resume(dialect).unwrap();
        assert_eq!(seen.feed(&mut events, stray.as_bytes(), true), Err(Break::Splice), "{stray}");
        assert_eq!((&*seen.text(), seen.is_whole), (start, false));
    }
}

#[test]
fn an_interaction_goes_on_though_its_first_and_last_events_have_no_names() {
    let start = GEMINI_START.to_owned() + "data: {\"event_type\":\"delta\",\"event_id\":\"1\"}\n\n";
    let rest = GEMINI_START.replace("created", "completed") + "data: [DONE]\n\n";
    let mut seen = Seen::after(GeminiInteractions, &start);
    seen.feed(&mut seen.resume(GeminiInteractions).unwrap(), rest.as_bytes(), true).unwrap();
    assert_eq!((seen.text(), seen.is_whole), (start + &rest, true));
}

#[test]
fn numbered_events_that_come_again_are_dropped() {
    let start = openai("created", 0) + &openai("delta", 1);
    let all = start.clone() + &openai("completed", 2);
    let mut seen = Seen::after(OpenaiResponses, &start);
    seen.feed(&mut seen.resume(OpenaiResponses).unwrap(), all.as_bytes(), true).unwrap();
    assert_eq!((seen.text(), seen.is_whole), (all, true));
}

#[test]
fn a_clean_end_is_a_cut_unless_the_answer_is_known_to_be_over() {
    let (mut seen, start) = (Seen::default(), openai("created", 0));
    assert_eq!(seen.feed(&mut begin(OpenaiResponses), start.as_bytes(), true), Err(Break::Cut));
    assert_eq!((seen.text(), seen.is_whole), (start, false));
    for (dialect, is_last) in [(LastEventId, false), (OpenaiResponses, true)] {
        let mut seen = Seen::after(dialect, &event(dialect, 0, is_last));
        let ended = seen.feed(&mut seen.resume(dialect).unwrap(), &[], true);
        assert_eq!((ended.is_ok(), seen.is_whole), (is_last, is_last));
    }
}

#[test]
fn after_an_event_without_a_name_of_its_own_there_is_no_cursor_until_the_next() {
    let long = format!("id: 1\ndata: {}", "x".repeat(EVENT_BYTES_MAX));
    for (doubtful, rest) in [("data: b\n\n", ""), ("id: 0\ndata: b\n\n", ""), (&long, "\n\n")] {
        let (mut seen, mut events, mut cursors) = (Seen::default(), begin(LastEventId), Vec::new());
        let texts = ["id: 0\ndata: a\n\n", doubtful, rest, "id: 2\ndata: c\n\n"];
        for text in texts {
            seen.feed(&mut events, text.as_bytes(), false).unwrap();
            cursors.push(seen.cursor.clone().unwrap_or_default());
        }
        assert_eq!(cursors, ["r0", "", "", "r2"]);
        assert!(seen.text() == texts.concat() && events.held_bytes() == 0);
    }
}

#[test]
fn a_response_is_recognised_wherever_the_anchor_runs_out_of_room() {
    let text = "x".repeat(2 * START_BYTES_MIN);
    let response = format!("id: 1\ndata: {{\"id\":1,\"result\":\"{text}\"}}\n\n");
    for at in [0, 3, 20, START_BYTES_MIN, response.len() - 1] {
        let mut seen = Seen::after(LastEventId, "id: 0\ndata: a\n\n");
        let mut events =
            Events { protocol: Protocol::McpCall, ..seen.resume(LastEventId).unwrap() };
        let (start, rest) = response.as_bytes().split_at(at);
        events.push(start);
        events.poll(None, false, &mut Vec::new()).unwrap();
        assert!(!events.is_over() && events.held_bytes() < START_BYTES_MIN, "{at}");
        seen.feed(&mut events, rest, false).unwrap();
        assert!(seen.is_whole, "{at}");
    }
}

#[test]
fn a_follow_up_reaches_only_its_own_answer() {
    let redirected = |dialect, line: &str, id: &str, cursor: Option<&str>| {
        let head =
            format!("{line} HTTP/1.1\r\nContent-Length: 9\r\nIdempotency-Key: k\r\nA: b\r\n\r\n");
        let (mut request, _) = Request::parse(head.as_bytes()).unwrap().unwrap();
        let follow_up = match cursor {
            Some(cursor) => FollowUp::Resume { id: id.into(), cursor: cursor.into() },
            None => FollowUp::Cancel { id: id.into(), cursor: None },
        };
        redirect(dialect, &mut request, &follow_up).ok()?;
        Some(String::from_utf8(request.encode()).unwrap().trim_end().replace("\r\n", "|"))
    };
    assert_eq!(
        [
            redirected(OpenaiResponses, "POST /v1/responses", "r_1", Some("r7")),
            redirected(GeminiInteractions, "POST /v1/interactions?key=k", "i", Some("ra&b c")),
            redirected(GeminiInteractions, "POST /interactions", "i", Some("0,1,9;r")),
            redirected(LastEventId, "POST /mcp", "0", Some("r7")),
            redirected(OpenaiResponses, "POST /responses?v=1", "r_1 5", None),
        ]
        .map(Option::unwrap),
        [
            "GET /v1/responses/r_1?stream=true&starting_after=7 HTTP/1.1|A: b",
            "GET /v1/interactions/i?key=k&stream=true&last_event_id=a%26b%20c HTTP/1.1|A: b",
            "GET /interactions/i?stream=true HTTP/1.1|A: b",
            "GET /mcp HTTP/1.1|A: b|Last-Event-ID: 7",
            "POST /responses/r_1/cancel?v=1 HTTP/1.1|A: b|Accept: application/json|Content-Length: 0",
        ]
    );
    for id in ["", "..", "../files", "a?b", "a%2f"] {
        assert_eq!(redirected(OpenaiResponses, "POST /v1/responses", id, None), None, "{id}");
    }
    assert_eq!(redirected(OpenaiResponses, "POST /v1/batches", "b", None), None);
    assert_eq!(redirected(LastEventId, "GET /", "0", Some("r7\r\nA: c")), None);
}

#[test]
fn only_an_answer_in_the_background_can_be_taken_up() {
    let asks = |line: &str, body: &str| {
        let (request, _) =
            Request::parse(format!("{line} HTTP/1.1\r\n\r\n").as_bytes()).unwrap().unwrap();
        asks_for_resumable(OpenaiResponses, &request, body.as_bytes())
    };
    assert!(asks("POST /v1/responses?a", r#"{"input": [], "background": true}"#));
    assert!(!asks("POST /v1/responses", r#"{"input": {"background": true}}"#));
    assert!(!asks("POST /v1/chat/completions", r#"{"background": true}"#));
}
