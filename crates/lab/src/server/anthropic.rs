//! Anthropic's format for a streamed message. No other file of the lab spells it out.

use std::fmt::Write;

use serde_json::{Value, json};

/// Appends the events that come before any text.
pub fn write_start(out: &mut String, id: &str) {
    let message = json!({
        "id": id,
        "type": "message",
        "role": "assistant",
        "model": "lab",
        "content": [],
        "usage": {"input_tokens": 1, "output_tokens": 0},
    });
    write_event(out, "message_start", json!({"message": message}));
    let block = json!({"type": "text", "text": ""});
    write_event(out, "content_block_start", json!({"index": 0, "content_block": block}));
}

/// Appends an event that carries part of the answer.
pub fn write_text(out: &mut String, text: &str) {
    let delta = json!({"type": "text_delta", "text": text});
    write_event(out, "content_block_delta", json!({"index": 0, "delta": delta}));
}

/// Appends the end of the answer.
pub fn write_end(out: &mut String) {
    write_event(out, "content_block_stop", json!({"index": 0}));
    let ending = json!({"delta": {"stop_reason": "end_turn"}, "usage": {"output_tokens": 1}});
    write_event(out, "message_delta", ending);
    write_event(out, "message_stop", json!({}));
}

fn write_event(out: &mut String, kind: &str, mut data: Value) {
    data["type"] = kind.into();
    _ = write!(out, "event: {kind}\ndata: {data}\n\n");
}
