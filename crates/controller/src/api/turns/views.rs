//! Makes the API's views of what an executor has read.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use driftwood_protocol::trace::{
    Content, Entry, Exchange, Gap, Listing, Message, MessageKind, Transcript,
};

use super::masking::Mask;
use crate::api::logs::TIME_MS_MAX;
use crate::view::{Bodies, CallView, MessageView, MissingTurns, Said, Text, TracedTurn, TurnList};

pub fn list(Listing { turns, gaps, has_more }: Listing, mask: &Mask) -> TurnList {
    let missing = gaps.into_iter().map(|Gap { first, last, why }| MissingTurns {
        first,
        last,
        why: why.to_string(),
    });
    let missing = Vec::from_iter(missing);
    let turns = turns.into_iter().map(|entry| {
        let before =
            missing.iter().find(|it| it.last.map(|it| it.0) == entry.number.0.checked_sub(1));
        TracedTurn { missing_before: before.cloned(), ..listed(entry, BTreeMap::new(), mask) }
    });
    TurnList { turns: turns.collect(), missing, more: has_more }
}

pub fn turn(entry: Entry, transcript: Transcript, mask: &Mask) -> TracedTurn {
    let Transcript { messages, exchanges, logs, is_clipped } = transcript;
    let joined = |is_input: bool| {
        let is_its = |it: &&Message| it.is_input == is_input && it.kind != MessageKind::Raw;
        let parts = messages.iter().filter(is_its).map(|it| match &it.content {
            Content { head, body } if is_input && body.is_empty() => {
                head.split(|it| *it == b'\r').next().unwrap_or_default()
            }
            Content { body, .. } => body,
        });
        Text::from(mask.body(Vec::from_iter(parts).concat()))
    };
    let (input, output, logs) = (joined(true), joined(false), mask.body(logs).into());
    let messages = messages.into_iter().map(|Message { is_input, connection, kind, content }| {
        // A raw connection may open a WebSocket, with credentials in its handshake.
        let body = if kind == MessageKind::Raw {
            mask.head(&content.body)
        } else {
            mask.body(content.body)
        };
        let head = (!content.head.is_empty()).then(|| mask.head(&content.head).into());
        MessageView { incoming: is_input, connection, kind, head, body: body.into() }
    });
    let said = Some(Said { input, output, logs, messages: messages.collect() });
    let turn = listed(entry, exchanges.into_iter().map(|it| (it.call, it)).collect(), mask);
    TracedTurn { said, incomplete: turn.incomplete || is_clipped, ..turn }
}

fn listed(entry: Entry, mut exchanges: BTreeMap<u64, Exchange>, mask: &Mask) -> TracedTurn {
    let calls = entry.calls.into_iter().map(|call| CallView {
        method: call.method,
        url: mask.text(call.url),
        key: call.key,
        status: call.status,
        start_ms: call.at_ms.saturating_sub(entry.at_ms),
        ms: call.took_ms,
        bodies: exchanges.remove(&call.call).map(|Exchange { request, response, .. }| Bodies {
            request_head: mask.head(&request.head).into(),
            request: mask.body(request.body).into(),
            response_head: mask.head(&response.head).into(),
            response: mask.body(response.body).into(),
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
