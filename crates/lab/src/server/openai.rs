//! OpenAI's format for a streamed chat completion. No other file of the lab spells it out.

use std::fmt::{Arguments, Write};

use serde_json::json;

/// Appends the event that names the speaker, without which SDKs cannot assemble a message.
pub fn write_start(out: &mut String, id: &str) {
    write_chunk(out, id, format_args!(r#"{{"role":"assistant"}}"#), "null");
}

/// Appends an event that carries part of the answer.
pub fn write_text(out: &mut String, id: &str, text: &str) {
    write_chunk(out, id, format_args!(r#"{{"content":{}}}"#, json!(text)), "null");
}

/// Appends the end of the answer, with a call to a tool (its name and arguments) or without.
pub fn write_end(out: &mut String, id: &str, call: Option<(&str, &str)>) {
    let mut reason = r#""stop""#;
    if let Some((name, arguments)) = call {
        let delta = json!({"tool_calls": [{
            "index": 0,
            "id": call_id(id),
            "type": "function",
            "function": {"name": name, "arguments": arguments},
        }]});
        write_chunk(out, id, format_args!("{delta}"), "null");
        reason = r#""tool_calls""#;
    }
    write_chunk(out, id, format_args!("{{}}"), reason);
    out.push_str("data: [DONE]\n\n");
}

/// Names the tool call of an answer.
pub fn call_id(id: &str) -> String {
    format!("call-{id}")
}

fn write_chunk(out: &mut String, id: &str, delta: Arguments, finish_reason: &str) {
    const FIXED: &str = r#""object":"chat.completion.chunk","created":1798761600,"model":"lab""#;
    let choice = format_args!(r#"{{"index":0,"delta":{delta},"finish_reason":{finish_reason}}}"#);
    _ = writeln!(out, r#"data: {{"id":"{id}",{FIXED},"choices":[{choice}]}}"#);
    out.push('\n');
}
