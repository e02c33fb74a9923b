//! The streamed format of OpenAI's Responses API, which agent frameworks prefer to chat completions.

use std::fmt::Write;

use serde_json::{Value, json};

/// Writes the events of one response, which has one item: a message or a call to a tool.
pub struct Writer {
    id: String,
    sequence_number: usize,
    text: String,
}

impl Writer {
    pub fn new(id: &str) -> Self {
        Self { id: id.into(), sequence_number: 0, text: String::new() }
    }

    /// Appends a whole response that calls a tool.
    pub fn write_call(&mut self, out: &mut String, name: &str, arguments: &str) {
        let (id, call_id) = (self.item_id(), format!("call-{}", self.id));
        let item = |status, arguments| {
            json!({"type": "function_call", "id": id, "call_id": call_id, "name": name,
                "arguments": arguments, "status": status})
        };
        self.begin(out, item("in_progress", ""));
        self.write_part(out, "function_call_arguments.delta", json!({"delta": arguments}));
        let done = json!({"name": name, "arguments": arguments});
        self.write_part(out, "function_call_arguments.done", done);
        self.complete(out, item("completed", arguments));
    }

    /// Appends the start of a message.
    pub fn write_start(&mut self, out: &mut String) {
        self.begin(out, self.message("in_progress", json!([])));
        self.write_part(out, "content_part.added", json!({"part": self.content()}));
    }

    /// Appends an event that carries part of the message.
    pub fn write_text(&mut self, out: &mut String, text: &str) {
        self.text += text;
        self.write_part(out, "output_text.delta", json!({"delta": text, "logprobs": []}));
    }

    /// Appends the end of the message, which repeats all of its text.
    pub fn write_end(&mut self, out: &mut String) {
        self.write_part(out, "output_text.done", json!({"text": self.text, "logprobs": []}));
        self.write_part(out, "content_part.done", json!({"part": self.content()}));
        self.complete(out, self.message("completed", json!([self.content()])));
    }

    fn begin(&mut self, out: &mut String, item: Value) {
        self.write(out, "created", json!({"response": self.response("in_progress", json!([]))}));
        self.write(out, "output_item.added", json!({"output_index": 0, "item": item}));
    }

    fn complete(&mut self, out: &mut String, item: Value) {
        self.write(out, "output_item.done", json!({"output_index": 0, "item": item}));
        let mut response = self.response("completed", json!([item]));
        response["usage"] = json!({"input_tokens": 1, "output_tokens": 1, "total_tokens": 2,
            "input_tokens_details": {"cached_tokens": 0, "cache_write_tokens": 0},
            "output_tokens_details": {"reasoning_tokens": 0}});
        self.write(out, "completed", json!({"response": response}));
    }

    fn response(&self, status: &str, output: Value) -> Value {
        json!({"id": self.id, "object": "response", "created_at": 1_798_761_600, "model": "lab",
            "status": status, "output": output, "tools": [], "tool_choice": "auto",
            "parallel_tool_calls": true})
    }

    fn message(&self, status: &str, content: Value) -> Value {
        json!({"type": "message", "id": self.item_id(), "role": "assistant", "status": status,
            "content": content})
    }

    fn content(&self) -> Value {
        json!({"type": "output_text", "text": self.text, "annotations": []})
    }

    fn item_id(&self) -> String {
        format!("item-{}", self.id)
    }

    fn write_part(&mut self, out: &mut String, kind: &str, mut event: Value) {
        event["item_id"] = self.item_id().into();
        event["output_index"] = 0.into();
        event["content_index"] = 0.into();
        self.write(out, kind, event);
    }

    fn write(&mut self, out: &mut String, kind: &str, mut event: Value) {
        event["type"] = format!("response.{kind}").into();
        event["sequence_number"] = self.sequence_number.into();
        self.sequence_number += 1;
        _ = writeln!(out, "event: response.{kind}\ndata: {event}\n");
    }
}
