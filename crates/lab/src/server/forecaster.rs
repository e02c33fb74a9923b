//! All that an agent framework's quickstart talks to: a model, an MCP server and a sink for traces.
//!
//! | Path | |
//! |---|---|
//! | `/v1/chat/completions`, `/v1/responses` | Has the agent call `get_weather` for Lisbon. Given the result, repeats it and counts aloud. |
//! | `/mcp` | Offers that tool over Streamable HTTP, for agents that do not define it themselves. |
//! | `/v1/traces/ingest` | Accepts anything. |
//!
//! The tool's result and the end of the answer wait for the test, so a fault can be made to strike
//! while either is in flight.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use http::{Method, StatusCode};
use http_body_util::{BodyExt, Empty};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};
use tokio::sync::watch;

use super::provider::Provider;
use super::{Request, Response, event_stream, listen, openai, responses, serve};

const WORD_EVERY: Duration = Duration::from_millis(20);
const TOOL: &str = "get_weather";
const ARGUMENTS: &str = r#"{"city":"Lisbon"}"#;

/// The server, which runs until it is dropped.
pub struct Forecaster {
    url: String,
    state: Arc<State>,
    _runtime: Runtime,
}

#[derive(Default)]
struct State {
    requests: Mutex<Vec<(String, Value)>>,
    answer: Mutex<String>,
    tool_may_return: watch::Sender<bool>,
    answer_may_end: watch::Sender<bool>,
}

impl Forecaster {
    /// What the tool must return, wherever it is defined.
    pub const WEATHER: &str = "sunny in Lisbon";

    /// Listens on a free port of this machine.
    pub fn start() -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(async { listen((Ipv4Addr::LOCALHOST, 0).into()) })?;
        let url = format!("http://{}", listener.local_addr()?);
        let state = Arc::<State>::default();
        let shared = state.clone();
        runtime.spawn(serve(listener, move |request| route(&request, shared.clone())));
        Ok(Self { url, state, _runtime: runtime })
    }

    /// Its scheme, host and port.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// The bodies of the requests of one kind: `model`, `traces`, or an MCP method such as `tools/call`.
    pub fn requests(&self, kind: &str) -> Vec<Value> {
        let requests = self.state.requests.lock();
        requests.iter().filter(|(its, _)| its == kind).map(|(_, body)| body.clone()).collect()
    }

    /// All the text that the model has sent so far.
    pub fn answer(&self) -> String {
        self.state.answer.lock().clone()
    }

    /// Forgets every request, and holds the tool and the end of the answer back again.
    pub fn reset(&self) {
        self.state.requests.lock().clear();
        self.state.answer.lock().clear();
        self.state.tool_may_return.send_replace(false);
        self.state.answer_may_end.send_replace(false);
    }

    /// Lets calls to the MCP server's tool return.
    pub fn release_tool(&self) {
        self.state.tool_may_return.send_replace(true);
    }

    /// Brings the answer to a proper end.
    pub fn finish(&self) {
        self.state.answer_may_end.send_replace(true);
    }
}

fn route(request: &Request, state: Arc<State>) -> Result<Response> {
    if request.method() != Method::POST {
        // This is how an MCP server says that it has no stream of notifications, and no sessions.
        return empty(StatusCode::METHOD_NOT_ALLOWED);
    }
    let body: Value = serde_json::from_slice(request.body())?;
    let note = |kind: &str| state.requests.lock().push((kind.into(), body.clone()));
    let id = format!("answer-{:016x}", rand::random::<u64>());
    let format = match request.uri().path() {
        "/v1/chat/completions" => Format::Chat(id),
        "/v1/responses" => Format::Responses(responses::Writer::new(&id)),
        "/v1/traces/ingest" => {
            note("traces");
            return empty(StatusCode::NO_CONTENT);
        }
        "/mcp" => {
            note(body["method"].as_str().context("that is not JSON-RPC")?);
            return mcp(&body, &state);
        }
        path => bail!("there is nothing at {path}"),
    };
    note("model");
    model(format, &body, state)
}

fn model(mut format: Format, body: &Value, state: Arc<State>) -> Result<Response> {
    ensure!(body["stream"] == true, "this model only streams");
    ensure!(body["tools"].to_string().contains(TOOL), "the agent does not offer `{TOOL}`");
    if !body.to_string().contains(Forecaster::WEATHER) {
        return event_stream(stream::iter([format.call()]));
    }
    let start = format.start();
    let rest = stream::unfold(Some((format, state, 0)), |next| async {
        let (mut format, state, index) = next?;
        tokio::time::sleep(WORD_EVERY).await;
        let word = match index {
            0 => format!("It is {}. ", Forecaster::WEATHER),
            _ if *state.answer_may_end.borrow() => return Some((format.end(), None)),
            _ => Provider::word(index),
        };
        *state.answer.lock() += &word;
        Some((format.text(&word), Some((format, state, index + 1))))
    });
    event_stream(stream::iter([start]).chain(rest))
}

fn mcp(message: &Value, state: &State) -> Result<Response> {
    if message["id"].is_null() {
        return empty(StatusCode::ACCEPTED);
    }
    let (method, params) = (&message["method"], &message["params"]);
    let mut reply = json!({"jsonrpc": "2.0", "id": message["id"]});
    if method == "initialize" {
        reply["result"] = json!({"protocolVersion": params["protocolVersion"],
            "capabilities": {"tools": {}}, "serverInfo": {"name": "forecaster", "version": "1"}});
    } else if method == "tools/list" {
        reply["result"] = json!({"tools": [{"name": TOOL, "description": "Today's weather.",
            "inputSchema": {"type": "object", "properties": {"city": {"type": "string"}},
                "required": ["city"]}}]});
    } else if method == "tools/call" {
        let city = params["arguments"]["city"].as_str().context("the call names no city")?;
        reply["result"] =
            json!({"content": [{"type": "text", "text": format!("sunny in {city}")}]});
    } else {
        reply["error"] = json!({"code": -32601, "message": "Method not found"});
    }
    let (is_call, mut may_return) = (method == "tools/call", state.tool_may_return.subscribe());
    event_stream(stream::once(async move {
        _ = may_return.wait_for(|&may| may || !is_call).await;
        format!("event: message\ndata: {reply}\n\n")
    }))
}

fn empty(status: StatusCode) -> Result<Response> {
    let body = Empty::new().map_err(|never| match never {}).boxed_unsync();
    Ok(http::Response::builder().status(status).body(body)?)
}

/// One answer, in either of OpenAI's formats.
enum Format {
    Chat(String),
    Responses(responses::Writer),
}

impl Format {
    fn call(&mut self) -> String {
        let mut out = String::new();
        match self {
            Self::Chat(id) => {
                openai::write_start(&mut out, id);
                openai::write_end(&mut out, id, Some((TOOL, ARGUMENTS)));
            }
            Self::Responses(writer) => writer.write_call(&mut out, TOOL, ARGUMENTS),
        }
        out
    }

    fn start(&mut self) -> String {
        let mut out = String::new();
        match self {
            Self::Chat(id) => openai::write_start(&mut out, id),
            Self::Responses(writer) => writer.write_start(&mut out),
        }
        out
    }

    fn text(&mut self, text: &str) -> String {
        let mut out = String::new();
        match self {
            Self::Chat(id) => openai::write_text(&mut out, id, text),
            Self::Responses(writer) => writer.write_text(&mut out, text),
        }
        out
    }

    fn end(&mut self) -> String {
        let mut out = String::new();
        match self {
            Self::Chat(id) => openai::write_end(&mut out, id, None),
            Self::Responses(writer) => writer.write_end(&mut out),
        }
        out
    }
}
