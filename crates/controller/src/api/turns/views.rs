//! Makes the API's views of what an executor has read.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use driftwood_protocol::trace::{
    Content, Cut, Entry, Exchange, Gap, Listing, Message, MessageKind, NOTED_CHARS_MAX, Transcript,
};

use crate::api::logs::TIME_MS_MAX;
use crate::masking::{COMPRESSED, Mask, without_credentials};
use crate::view::{Bodies, CallView, MessageView, MissingTurns, Said, Text, TracedTurn, TurnList};

const WITHHELD: &[u8] = b"[withheld: it cannot be decoded, and so cannot be checked for secrets]";

pub fn list(Listing { turns, gaps, has_more }: Listing, mask: &Mask) -> TurnList {
    let missing = gaps.into_iter().map(|Gap { first, last, why }| MissingTurns {
        first,
        last,
        why: why.to_string(),
    });
    let missing = Vec::from_iter(missing);
    let by_last = BTreeMap::from_iter(missing.iter().filter_map(|it| Some((it.last?.0, it))));
    let turns = turns.into_iter().map(|entry| {
        let before = entry.number.0.checked_sub(1).and_then(|it| by_last.get(&it).copied());
        TracedTurn { missing_before: before.cloned(), ..listed(entry, BTreeMap::new(), mask) }
    });
    TurnList { turns: turns.collect(), missing, more: has_more }
}

pub fn turn(entry: Entry, transcript: Transcript, mask: &Mask) -> TracedTurn {
    let Transcript { mut messages, mut exchanges, logs, is_cut, goes_on } = transcript;
    let is_cut = is_cut || entry.is_cut_short;
    if mask.has_secrets() {
        withhold_what_may_be_compressed(&mut messages, &mut exchanges);
    }
    let contents = exchanges.iter().flat_map(|it| [&it.request, &it.response]);
    let lacks_any = contents.chain(messages.iter().map(|it| &it.content)).any(|it| it.is_withheld);
    mask_messages(&mut messages, is_cut, mask);
    let joined = |is_input: bool| {
        let is_its = |it: &&Message| it.is_input == is_input && it.kind != MessageKind::Raw;
        let parts = messages.iter().filter(is_its).map(|it| match &it.content {
            Content { head, body, .. } if is_input && body.is_empty() => {
                head.split(|it| *it == b'\r').next().unwrap_or_default()
            }
            Content { body, .. } => body,
        });
        Text::from(Vec::from_iter(parts).concat())
    };
    let (input, output) = (joined(true), joined(false));
    let logs = mask.body(&logs, Cut { at_start: false, at_end: is_cut }).into();
    let messages = messages.into_iter().map(|Message { is_input, connection, kind, content }| {
        let head = (!content.head.is_empty()).then(|| content.head.into());
        MessageView { incoming: is_input, connection, kind, head, body: content.body.into() }
    });
    let said = Some(Said { input, output, logs, messages: messages.collect() });
    let turn = listed(entry, exchanges.into_iter().map(|it| (it.call, it)).collect(), mask);
    TracedTurn { said, incomplete: turn.incomplete || is_cut || goes_on || lacks_any, ..turn }
}

/// That is a compressed file, wherever the program passes it on, and the rest of a body whose head came in an earlier turn.
fn withhold_what_may_be_compressed(messages: &mut [Message], exchanges: &mut [Exchange]) {
    let is_file = |it: &Content| COMPRESSED.iter().any(|start| it.body.starts_with(start));
    let both = exchanges.iter_mut().flat_map(|it| [&mut it.request, &mut it.response]);
    let files = both.filter(|it| is_file(it));
    let is_rest = |it: &&mut Message| {
        let is_headless = it.kind == MessageKind::Http && it.content.head.is_empty();
        it.content.cut.at_start || is_headless || is_file(&it.content)
    };
    for content in files.chain(messages.iter_mut().filter(is_rest).map(|it| &mut it.content)) {
        // A character may be cut at either end.
        let from = content.body.iter().take(3).take_while(|it| **it >> 6 == 2).count();
        if str::from_utf8(&content.body[from..]).is_err_and(|it| it.error_len().is_some()) {
            (content.body, content.is_withheld) = (Vec::new(), true);
        }
    }
}

/// A secret may run through all that a connection has carried in one direction.
fn mask_messages(messages: &mut [Message], is_cut: bool, mask: &Mask) {
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    messages
        .iter_mut()
        .for_each(|it| streams.entry((it.connection, it.is_input)).or_default().push(it));
    for stream in streams.into_values() {
        let at_start = stream.iter().any(|it| it.content.cut.at_start);
        let at_end = is_cut || stream.iter().any(|it| it.content.cut.at_end);
        let bodies = Vec::from_iter(stream.iter().map(|it| &it.content.body[..]));
        let bodies = mask.stream(&bodies, Cut { at_start, at_end });
        for (Message { kind, content, .. }, body) in stream.into_iter().zip(bodies) {
            content.head = mask.head(&content.head);
            content.body = match kind {
                _ if content.is_withheld => WITHHELD.to_vec(),
                // A raw connection may open a WebSocket, with credentials in its handshake.
                MessageKind::Raw => without_credentials(&body),
                _ => body,
            };
        }
    }
}

fn body_of(content: &Content, mask: &Mask) -> Text {
    Text::from(match mask.body(&content.body, content.cut) {
        _ if content.is_withheld => WITHHELD.to_vec(),
        // It is the start of a head.
        body if content.head.is_empty() => without_credentials(&body),
        body => body,
    })
}

/// A note may have cut it short. Where a URL goes is shown all the same.
fn noted(text: &str, mask: &Mask) -> String {
    let masked = mask.text(text, Cut::default());
    if text.chars().count() < NOTED_CHARS_MAX {
        return masked;
    }
    let origin = || masked.match_indices('/').nth(2).map(|it| it.0);
    let shown = masked.find('?').or_else(origin).filter(|_| masked.contains("://"));
    let (start, rest) = masked.split_at(shown.map_or(0, |it| it + 1));
    start.to_owned() + &mask.text(rest, Cut::END)
}

fn listed(entry: Entry, mut exchanges: BTreeMap<u64, Exchange>, mask: &Mask) -> TracedTurn {
    let calls = entry.calls.into_iter().map(|call| CallView {
        method: noted(&call.method, mask),
        url: noted(&call.url, mask),
        key: noted(&call.key, mask),
        status: call.status,
        start_ms: call.at_ms.saturating_sub(entry.at_ms),
        ms: call.took_ms,
        bodies: exchanges.remove(&call.call).map(|Exchange { request, response, .. }| Bodies {
            request_head: mask.head(&request.head).into(),
            request: body_of(&request, mask),
            response_head: mask.head(&response.head).into(),
            response: body_of(&response, mask),
        }),
    });
    let at = SystemTime::UNIX_EPOCH + Duration::from_millis(entry.at_ms.min(TIME_MS_MAX));
    TracedTurn {
        turn: entry.number,
        at: humantime::format_rfc3339_millis(at).to_string(),
        cause: entry.cause,
        ms: entry.took_ms,
        revision: entry.revision,
        missing_before: None,
        incomplete: entry.is_cut_short || entry.unlisted_calls > 0,
        left_behind: entry.is_left_behind,
        said: None,
        calls: calls.collect(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_compressed_file_is_withheld_also_where_the_program_passes_it_on() {
        let (head, body) = ("HTTP/1.1 200 OK\r\n\r\n".into(), b"\x1f\x8b\x08\0\xff\xfe!".into());
        let content = Content { head, body, ..Content::default() };
        let mut output =
            [Message { is_input: false, connection: 1, kind: MessageKind::Http, content }];
        withhold_what_may_be_compressed(&mut output, &mut []);
        assert!(output[0].content.is_withheld && output[0].content.body.is_empty());
    }
}
