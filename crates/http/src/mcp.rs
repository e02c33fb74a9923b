//! Recognises the Model Context Protocol, which has no idempotency key: a server runs each copy of a call.

use std::borrow::Cow;

use serde::Deserialize;

use crate::Request;

/// The first request of a session has none of these, and neither has any of the oldest versions.
const HEADERS: [&str; 3] = ["mcp-protocol-version", "mcp-session-id", "mcp-method"];
/// Its methods, up to their first `/`.
const METHODS: [&str; 12] = [
    "completion",
    "elicitation",
    "initialize",
    "logging",
    "notifications",
    "ping",
    "prompts",
    "resources",
    "server",
    "subscriptions",
    "tasks",
    "tools",
];

#[derive(Deserialize)]
struct Message<'a> {
    #[serde(borrow)]
    jsonrpc: Cow<'a, str>,
    #[serde(borrow)]
    method: Option<Cow<'a, str>>,
}

/// Whether `request`, which is whole, is a `POST` of this protocol.
pub fn is_mcp_post(request: &[u8]) -> bool {
    let Ok(Some((head, length))) = Request::parse(request) else { return false };
    if head.method != "POST" {
        return false;
    }
    let has_header = HEADERS.into_iter().any(|name| head.headers.contains(name));
    has_header || content(&head, &request[length..]).is_some_and(|it| has_mcp_method(&it))
}

fn content<'a>(head: &Request, rest: &'a [u8]) -> Option<Cow<'a, [u8]>> {
    if !head.headers.contains("transfer-encoding") {
        return Some(rest.into());
    }
    let mut content = Vec::new();
    head.body().ok()?.decode(rest, usize::MAX, |bytes| content.extend_from_slice(bytes)).ok()?;
    Some(content.into())
}

fn has_mcp_method(json: &[u8]) -> bool {
    // Most bodies are long prompts, which this keeps from being parsed.
    if memchr::memmem::find(json, b"\"jsonrpc\"").is_none() {
        return false;
    }
    let messages = match json.trim_ascii_start() {
        [b'[', ..] => serde_json::from_slice(json),
        _ => serde_json::from_slice(json).map(|it| vec![it]),
    };
    messages.unwrap_or_default().iter().any(|Message { jsonrpc, method }| {
        let family = method.as_deref().and_then(|it| it.split('/').next());
        jsonrpc == "2.0" && family.is_some_and(|it| METHODS.contains(&it))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn post(headers: &str, body: &str) -> Vec<u8> {
        format!("POST /x HTTP/1.1\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len()).into()
    }

    #[test]
    fn a_post_is_recognised_by_a_header_or_by_its_method() {
        let call =
            r#"{"id": 1, "params": {"method": "x"}, "method": "tools\/call", "jsonrpc": "2.0"}"#;
        let (start, end) = call.split_at(call.len() - 12);
        let chunks = format!("{:x}\r\n{start}\r\nc\r\n{end}\r\n0\r\n\r\n", start.len());
        for request in [
            post("MCP-Protocol-Version: 2025-11-25\r\n", "compressed"),
            post("Mcp-Session-Id: a\r\n", r#"{"jsonrpc": "2.0", "id": 1, "result": {}}"#),
            post("", r#"{"jsonrpc": "2.0", "id": 0, "method": "initialize"}"#),
            post("", call),
            post("", &format!(" [{call}]")),
            format!("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n{chunks}").into(),
        ] {
            assert!(is_mcp_post(&request), "{}", String::from_utf8_lossy(&request));
        }
        for request in [
            b"GET /x HTTP/1.1\r\nMCP-Protocol-Version: 2025-11-25\r\n\r\n".to_vec(),
            post("", r#"{"jsonrpc": "2.0", "id": 1, "method": "eth_blockNumber"}"#),
            post("", &format!(r#"{{"model": "m", "input": [{call}]}}"#)),
            post("", r#""jsonrpc""#),
        ] {
            assert!(!is_mcp_post(&request), "{}", String::from_utf8_lossy(&request));
        }
    }
}
