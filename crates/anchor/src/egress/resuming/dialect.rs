//! All that differs between providers: which requests can be taken up again, how, and what events say.

use std::borrow::Cow;
use std::collections::BTreeMap;

use driftwood_http::{Malformed, Request};
use driftwood_protocol::Resume;
use driftwood_protocol::answer_pieces::{FollowUp, LABEL_BYTES_MAX};
use http::HeaderValue;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::de::{IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::{Cursor, Protocol, sse};

/// These are about the effect's body, or name the effect, or could make the rest unreadable.
const NOT_REPEATED: [&str; 7] = [
    "content-length",
    "transfer-encoding",
    "content-type",
    "content-encoding",
    "idempotency-key",
    driftwood_http::CALL_HEADER,
    "accept-encoding",
];

/// What OpenAI's `include` may name today. A label has room for all of them only as their places here, so
/// this list may grow only at its end.
const INCLUDES: [&str; 8] = [
    "code_interpreter_call.outputs",
    "computer_call_output.output.image_url",
    "file_search_call.results",
    "message.input_image.image_url",
    "message.output_text.logprobs",
    "reasoning.encrypted_content",
    "web_search_call.action.sources",
    "web_search_call.results",
];
const RESERVED: &percent_encoding::AsciiSet =
    &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b'.');

/// The fields that a request to OpenAI has asked to have included, which one for the rest must ask for again.
/// A program does not keep the request's body, so they follow the answer's id in its label.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Includes {
    include: Vec<String>,
    /// For the same reason, a call of MCP has its [id](Cursor::call) here.
    pub call: Option<u32>,
}

#[derive(Deserialize)]
struct OpenAiRequest {
    include: Vec<String>,
}

/// A request or a response of JSON-RPC.
#[derive(Deserialize)]
struct Call {
    id: serde_json::Value,
}

/// The digest of a message's id. A server may spell a number otherwise than its client did.
fn call_of(message: &[u8]) -> Option<u32> {
    let Call { id } = serde_json::from_slice(message).ok()?;
    let text = id.as_f64().map(|it| it.to_string()).or_else(|| id.as_str().map(String::from))?;
    Some(crc32fast::hash(text.as_bytes()))
}

impl Includes {
    /// `request` is a head and its body.
    pub fn of(dialect: Resume, request: &[u8]) -> Self {
        let read = || match dialect {
            Resume::OpenaiResponses => {
                memchr::memmem::find(request, b"\"include\"")?;
                let body = &request[Request::parse(request).ok()??.1..];
                let OpenAiRequest { include } = serde_json::from_slice(body).ok()?;
                Some(Self { include, call: None })
            }
            Resume::LastEventId => {
                let (head, head_bytes) = Request::parse(request).ok()??;
                let is_call = protocol_of(dialect, &head) == Protocol::McpCall;
                is_call.then(|| Self { call: call_of(&request[head_bytes..]), ..Self::default() })
            }
            Resume::GeminiInteractions => None,
        };
        read().unwrap_or_default()
    }

    /// Returns nothing if they do not fit, and the answer then cannot be taken up.
    pub fn label(&self, id: &str) -> Option<String> {
        let mut label = id.to_owned();
        for name in &self.include {
            label += &match INCLUDES.iter().position(|it| it == name) {
                Some(place) => format!(" {place}"),
                None => format!(" {name}"),
            };
        }
        Some(label).filter(|it| it.len() <= LABEL_BYTES_MAX)
    }

    /// The id and the fields in a label.
    pub fn split(dialect: Resume, label: &str) -> (&str, impl Iterator<Item = &str>) {
        let parts = label.split_once(' ').filter(|_| dialect == Resume::OpenaiResponses);
        let (id, words) = parts.unwrap_or((label, ""));
        let known = |word: &str| INCLUDES.get(word.parse::<usize>().ok()?).copied();
        (id, words.split_whitespace().map(move |word| known(word).unwrap_or(word)))
    }
}

/// What an event says about where the answer stands.
#[derive(PartialEq, Eq)]
pub enum Meaning {
    /// It is no part of the answer, so it may be lost or come twice.
    SignOfLife,
    Part(Part),
    /// OpenAI's sign of life, which takes a number as the answer's events do.
    Keepalive(u64),
    /// The `[DONE]` that may follow a model's last event.
    Trailer,
}

/// As much as an event of the answer says of itself.
#[derive(Default, PartialEq, Eq)]
pub struct Part {
    /// The name by which the provider can go on after it.
    pub name: Option<String>,
    pub answer: Option<String>,
    pub is_first: bool,
    pub is_last: bool,
    /// The [call](Cursor::call) that it is the response to.
    pub call: Option<u32>,
}

/// How an event at the start of a new stream relates to the last of the one before.
pub enum Succession {
    Follows,
    /// Only a later event can tell.
    Unknown,
    Repeats,
    Strays,
}

#[derive(Deserialize)]
struct Options {
    background: Option<bool>,
}

#[derive(Deserialize)]
struct Answer {
    id: Option<String>,
}

#[derive(Deserialize)]
struct OpenAiEvent<'a> {
    #[serde(borrow, rename = "type")]
    kind: Cow<'a, str>,
    sequence_number: Option<u64>,
    response: Option<Answer>,
}

#[derive(Deserialize)]
struct GeminiEvent<'a> {
    #[serde(borrow)]
    event_type: Cow<'a, str>,
    event_id: Option<String>,
    interaction: Option<Answer>,
    #[serde(default)]
    error: serde_json::Value,
}

/// Whether the answer to this request outlives its connection. The others are cancelled with it.
pub fn asks_for_resumable(dialect: Resume, request: &Request, body: &[u8]) -> bool {
    let is_in_background =
        || serde_json::from_slice(body).is_ok_and(|it: Options| it.background == Some(true));
    is_call(dialect, request) && (dialect == Resume::LastEventId || is_in_background())
}

/// Keeps a request from inviting a compression in which no event could be found.
pub fn narrow_codings(request: &mut Request) {
    let accepted = Vec::from_iter(request.headers.values("accept-encoding")).join(&b',');
    let accepted = String::from_utf8_lossy(&accepted).to_ascii_lowercase();
    let (known, others): (Vec<_>, Vec<_>) = accepted.split(',').map(str::trim).partition(|it| {
        let coding = it.split(';').next().unwrap_or_default().trim();
        matches!(coding, "" | "gzip" | "deflate" | "identity")
    });
    if !others.is_empty() {
        let known = if known.is_empty() { "identity".into() } else { known.join(", ") };
        request.headers.set("Accept-Encoding", known);
    }
}

fn is_call(dialect: Resume, request: &Request) -> bool {
    let collection = match dialect {
        Resume::OpenaiResponses => "/responses",
        Resume::GeminiInteractions => "/interactions",
        Resume::LastEventId => return matches!(&*request.method, "GET" | "POST"),
    };
    request.method == "POST"
        && request.target.split('?').next().is_some_and(|path| path.ends_with(collection))
}

/// Turns the head of an effect's request into that of its `follow_up`.
pub fn redirect(
    dialect: Resume,
    request: &mut Request,
    follow_up: &FollowUp,
) -> Result<(), Malformed> {
    const STRANGE: Malformed = Malformed("the answer has no id or cursor that a request can carry");
    if !is_call(dialect, request) {
        return Err(Malformed("no answer to such a request can be taken up again"));
    }
    NOT_REPEATED.into_iter().for_each(|name| request.headers.remove(name));
    let (FollowUp::Resume { id, .. } | FollowUp::Cancel { id, .. }) = follow_up;
    let (id, includes) = Includes::split(dialect, id);
    let is_segment = |byte: u8| byte.is_ascii_alphanumeric() || b"-_=".contains(&byte);
    if dialect != Resume::LastEventId && (id.is_empty() || !id.bytes().all(is_segment)) {
        return Err(STRANGE);
    }
    let (path, query) =
        request.target.split_at(request.target.find('?').unwrap_or(request.target.len()));
    let FollowUp::Resume { cursor, .. } = follow_up else {
        request.target = format!("{path}/{id}/cancel{query}");
        request.headers.set("Accept", "application/json");
        request.headers.set("Content-Length", "0");
        return Ok(());
    };
    let Cursor { event, .. } = Cursor::parse(dialect, cursor).ok_or(STRANGE)?;
    request.method = "GET".into();
    let parameter = match dialect {
        Resume::OpenaiResponses => "starting_after",
        Resume::GeminiInteractions => "last_event_id",
        Resume::LastEventId => {
            HeaderValue::try_from(&event).map_err(|_| STRANGE)?;
            request.headers.set("Last-Event-ID", event);
            return Ok(());
        }
    };
    let joint = if query.is_empty() { '?' } else { '&' };
    let mut target = format!("{path}/{id}{query}{joint}stream=true");
    let after = Some((parameter, &*event)).filter(|_| !event.is_empty());
    for (name, value) in after.into_iter().chain(includes.map(|it| ("include%5B%5D", it))) {
        target += &format!("&{name}={}", utf8_percent_encode(value, RESERVED));
    }
    request.target = target;
    Ok(())
}

/// How the answer to this request will say that it is over. Earlier versions of MCP had batches of calls.
pub fn protocol_of(dialect: Resume, request: &Request) -> Protocol {
    let mut versions = request.headers.values("mcp-protocol-version");
    match dialect {
        Resume::OpenaiResponses | Resume::GeminiInteractions => Protocol::Model,
        _ if request.method == "POST" && versions.any(|it| it >= &b"2025-06-18"[..]) => {
            Protocol::McpCall
        }
        Resume::LastEventId => Protocol::Plain,
    }
}

/// Whether an event with this data is the last, under `Last-Event-ID`.
fn is_last_word(protocol: Protocol, data: &[u8]) -> bool {
    let is_response =
        |it: BTreeMap<String, IgnoredAny>| it.contains_key("result") || it.contains_key("error");
    match protocol {
        Protocol::McpCall => serde_json::from_slice(data).is_ok_and(is_response),
        _ => data == b"[DONE]",
    }
}

/// Whether an event has no data. It may have any name, as a greeting does.
pub fn is_blank(event: &[u8]) -> bool {
    sse::data(event).is_none_or(|it| it.is_empty())
}

pub fn meaning(dialect: Resume, protocol: Protocol, event: &[u8]) -> Meaning {
    let meaning = match (dialect, sse::data(event)) {
        (Resume::LastEventId, data) => match (sse::values(event, "id").last(), data) {
            (None, None) => Some(Meaning::SignOfLife),
            (id, data) => Some(of_plain(id, data.filter(|it| is_last_word(protocol, it)))),
        },
        (_, None) => Some(Meaning::SignOfLife),
        (_, Some(data)) if *data == *b"[DONE]" => Some(Meaning::Trailer),
        (Resume::OpenaiResponses, Some(data)) => of_openai(&data),
        (Resume::GeminiInteractions, Some(data)) => of_gemini(&data),
    };
    meaning.unwrap_or(Meaning::Part(Part::default()))
}

/// As much as the start of an event says of its kind and its number.
pub fn meaning_of_start(dialect: Resume, protocol: Protocol, start: &[u8]) -> Meaning {
    let mut fields = first_fields(start);
    // The data may give its type last.
    if let Some(name) = sse::values(start, "event").last() {
        for key in ["type", "event_type"] {
            fields.entry(key).or_insert(String::from_utf8_lossy(name).into());
        }
    }
    let fields = serde_json::Value::Object(fields);
    meaning(dialect, protocol, format!("data: {fields}").as_bytes())
}

fn first_fields(start: &[u8]) -> serde_json::Map<String, serde_json::Value> {
    let (data, mut fields) = (sse::data(start).unwrap_or_default(), serde_json::Map::new());
    // It fails where the bytes end.
    _ = serde_json::Deserializer::from_slice(&data).deserialize_map(FirstFields(&mut fields));
    fields
}

struct FirstFields<'a>(&'a mut serde_json::Map<String, serde_json::Value>);

impl<'de> Visitor<'de> for FirstFields<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("an event")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut fields: A) -> Result<(), A::Error> {
        while let Some(name) = fields.next_key::<String>()? {
            match &*name {
                "type" | "event_type" => {
                    _ = self.0.insert(name, fields.next_value::<String>()?.into())
                }
                "id" => _ = self.0.insert(name, fields.next_value()?),
                "sequence_number" => _ = self.0.insert(name, fields.next_value::<u64>()?.into()),
                "result" | "error" => {
                    self.0.insert(name, serde_json::Value::Null);
                    fields.next_value::<IgnoredAny>()?;
                }
                _ => _ = fields.next_value::<IgnoredAny>()?,
            }
        }
        Ok(())
    }
}

/// Such an answer has no id of its own, and is known by that of its first event.
fn of_plain(id: Option<&[u8]>, last_word: Option<Cow<'_, [u8]>>) -> Meaning {
    let id = id.and_then(|id| str::from_utf8(id).ok());
    let name = id.filter(|id| !id.is_empty() && !id.contains(char::is_control)).map(String::from);
    let (is_last, call) = (last_word.is_some(), last_word.and_then(|it| call_of(&it)));
    Meaning::Part(Part { answer: name.clone(), name, is_first: false, is_last, call })
}

fn of_openai(data: &[u8]) -> Option<Meaning> {
    let OpenAiEvent { kind, sequence_number, response } = serde_json::from_slice(data).ok()?;
    if kind == "keepalive" {
        return Some(sequence_number.map_or(Meaning::SignOfLife, Meaning::Keepalive));
    }
    let kind = kind.strip_prefix("response.").unwrap_or(&kind);
    let is_last = matches!(kind, "completed" | "failed" | "incomplete" | "cancelled" | "error");
    let (name, answer) = (sequence_number.map(|it| it.to_string()), response.and_then(|it| it.id));
    Some(Meaning::Part(Part { name, answer, is_first: kind == "created", is_last, call: None }))
}

fn of_gemini(data: &[u8]) -> Option<Meaning> {
    let GeminiEvent { event_type, event_id, interaction, error } =
        serde_json::from_slice(data).ok()?;
    // An interaction goes on after an error that says nothing.
    let says_why = ["code", "message"].iter().any(|it| !error[it].is_null() && error[it] != "");
    let is_last =
        event_type.starts_with("interaction.complete") || event_type == "error" && says_why;
    let is_first = matches!(&*event_type, "interaction.created" | "interaction.start");
    let (name, answer) = (event_id.filter(|id| !id.is_empty()), interaction.and_then(|it| it.id));
    Some(Meaning::Part(Part { name, answer, is_first, is_last, call: None }))
}

pub fn succession(dialect: Resume, id: &str, cursor: &Cursor, part: &Part) -> Succession {
    let is_of_another = part.answer.as_ref().is_some_and(|answer| answer != id);
    match (dialect, part.name.as_deref()) {
        (Resume::OpenaiResponses | Resume::GeminiInteractions, _) if is_of_another => {
            Succession::Strays
        }
        (Resume::OpenaiResponses, name) => {
            // The provider may or may not have stored the keepalives that took the numbers between.
            let skips_no_event = |gap: u64| gap - 1 <= cursor.passed.count;
            match (cursor.event.parse::<u64>(), name.unwrap_or_default().parse::<u64>()) {
                (Ok(last), Ok(number)) if number <= last => Succession::Repeats,
                (Ok(last), Ok(number)) if skips_no_event(number - last) => Succession::Follows,
                _ => Succession::Strays,
            }
        }
        // The server has ignored the header, and begun again. That may be another answer.
        (Resume::LastEventId, Some(name)) if name == id => Succession::Strays,
        (_, Some(name)) if name == cursor.event => Succession::Repeats,
        _ if part.is_first => Succession::Strays,
        (_, Some(_)) => Succession::Follows,
        (_, None) => Succession::Unknown,
    }
}
