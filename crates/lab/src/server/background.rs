//! A model whose answers outlive their connections, in each of the ways that a rule's `resume` can name.
//!
//! Like the real ones, it goes on only with an answer that was asked for in the background, and refuses
//! one that has expired. It says numbers until it is told to stop, so any fault can strike mid-answer.

use std::io;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::stream;
use http::header::CONTENT_ENCODING;
use http::{Method, StatusCode};
use http_body_util::BodyExt;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::runtime::{Builder, Runtime};

use super::{Request, Response, listen, respond_with, responses, serve};

const WORD_EVERY: Duration = Duration::from_millis(10);
const KEEPALIVE_EVERY: usize = 7;

/// The server, which runs until it is dropped.
pub struct BackgroundModel {
    url: String,
    state: Arc<Mutex<State>>,
    _runtime: Runtime,
}

#[derive(Default)]
struct State {
    answers: Vec<Answer>,
    cuts: usize,
    resumptions: usize,
}

struct Answer {
    dialect: Dialect,
    events: Vec<String>,
    is_kept: bool,
    is_over: bool,
    is_cancelled: bool,
}

enum Dialect {
    OpenAi(responses::Writer),
    Gemini(String),
    Plain(String),
}

impl BackgroundModel {
    /// It hangs up on a request that lacks this bearer token.
    pub const KEY: &str = "sk-background";
    /// OpenAI's sign of life. Its number belongs to no event of the answer.
    pub const KEEPALIVE: &str =
        "event: keepalive\ndata: {\"type\":\"keepalive\",\"sequence_number\":1000000}\n\n";

    /// Serves `/v1/responses`, `/v1beta/interactions` and `/events` on a free port.
    pub fn start() -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let listener = runtime.block_on(async { listen((Ipv4Addr::LOCALHOST, 0).into()) })?;
        let url = format!("http://{}", listener.local_addr()?);
        let state = Arc::<Mutex<State>>::default();
        let (serving, talking) = (state.clone(), state.clone());
        runtime.spawn(serve(listener, move |request| handle(&request, &serving)));
        runtime.spawn(async move {
            loop {
                tokio::time::sleep(WORD_EVERY).await;
                talking.lock().running().for_each(Answer::say_word);
            }
        });
        Ok(Self { url, state, _runtime: runtime })
    }

    /// Its scheme, host and port.
    pub fn url(&self) -> &str {
        &self.url
    }

    /// Every answer's events so far, as one unbroken connection would have brought them.
    pub fn answers(&self) -> Vec<String> {
        self.state.lock().answers.iter().map(|answer| answer.events.concat()).collect()
    }

    /// How often it has gone on with one.
    pub fn resumptions(&self) -> usize {
        self.state.lock().resumptions
    }

    /// How many have been cancelled.
    pub fn cancelled(&self) -> usize {
        self.state.lock().answers.iter().filter(|answer| answer.is_cancelled).count()
    }

    /// Breaks every connection, in the middle of its next event.
    pub fn cut(&self) {
        self.state.lock().cuts += 1;
    }

    /// Refuses from now on to go on with the answers that have begun.
    pub fn expire(&self) {
        self.state.lock().answers.iter_mut().for_each(|answer| answer.is_kept = false);
    }

    /// Brings them to a proper end, as a request for `/finish` does.
    pub fn finish(&self) {
        self.state.lock().running().for_each(Answer::finish);
    }
}

impl State {
    fn running(&mut self) -> impl Iterator<Item = &mut Answer> {
        self.answers.iter_mut().filter(|answer| !answer.is_over)
    }
}

impl Answer {
    fn add(&mut self, kind: &str, openai: impl FnOnce(&mut responses::Writer, &mut String)) {
        let (number, mut out) = (self.events.len(), String::new());
        match &mut self.dialect {
            Dialect::OpenAi(writer) => openai(writer, &mut out),
            Dialect::Gemini(id) => {
                let mut event = json!({"event_type": kind, "event_id": format!("{id}.{number}")});
                match kind {
                    "step.delta" => {
                        event["delta"] = json!({"type": "text", "text": number.to_string()})
                    }
                    _ => event["interaction"] = json!({"id": id}),
                }
                out = format!("event: {kind}\ndata: {event}\n\n");
            }
            Dialect::Plain(id) => out = format!("id: {id}.{number}\r\ndata: {kind}\r\n\r\n"),
        }
        self.events.extend(out.split_inclusive("\n\n").map(String::from));
    }

    fn say_word(&mut self) {
        let word = format!("№{} ", self.events.len());
        self.add("step.delta", |writer, out| writer.write_text(out, &word));
    }

    fn finish(&mut self) {
        self.add("interaction.completed", responses::Writer::write_end);
        if let Dialect::Gemini(_) = self.dialect {
            self.events.push("event: done\ndata: [DONE]\n\n".into());
        }
        self.is_over = true;
    }
}

fn handle(request: &Request, shared: &Arc<Mutex<State>>) -> Result<Response> {
    if request.uri() == "/finish" {
        shared.lock().running().for_each(Answer::finish);
        return empty(StatusCode::OK);
    }
    let header = |name| request.headers().get(name).and_then(|value| value.to_str().ok());
    let key = header("authorization").and_then(|it| it.strip_prefix("Bearer "));
    ensure!(key == Some(BackgroundModel::KEY), "that is not the key");
    let query = request.uri().query().unwrap_or_default();
    let parameter = |name| query.strip_prefix("stream=true&")?.strip_prefix(name);
    let index_of = |id: &str| id.strip_prefix("answer_")?.parse::<usize>().ok();
    let path = Vec::from_iter(request.uri().path().split('/').skip(1));
    let mut state = shared.lock();
    let (id, after) = match (request.method(), &path[..]) {
        (&Method::POST, [_, _, id, "cancel"]) => {
            let answer = index_of(id).and_then(|it| state.answers.get_mut(it)).context("no id")?;
            (answer.is_over, answer.is_cancelled) = (true, true);
            return empty(StatusCode::OK);
        }
        (&Method::POST, [.., collection]) => {
            let index = state.answers.len();
            state.answers.push(begin(collection, format!("answer_{index}"), request.body())?);
            let plain = events(shared.clone(), index, 0, state.cuts)?;
            let accepts_gzip = header("accept-encoding").is_some_and(|it| it.contains("gzip"));
            return Ok(if accepts_gzip { compressed(plain) } else { plain });
        }
        (_, ["v1", "responses", id]) => Some(*id).zip(parameter("starting_after=")),
        (_, ["v1beta", "interactions", id]) => {
            parameter("last_event_id=").and_then(|it| it.split_once('.')).filter(|it| it.0 == *id)
        }
        (_, ["events"]) => header("last-event-id").and_then(|it| it.split_once('.')),
        _ => None,
    }
    .context("that resumes nothing")?;
    match index_of(id).filter(|index| state.answers.get(*index).is_some_and(|it| it.is_kept)) {
        Some(index) => {
            state.resumptions += 1;
            events(shared.clone(), index, after.parse::<usize>()? + 1, state.cuts)
        }
        None => empty(StatusCode::BAD_REQUEST),
    }
}

fn begin(collection: &str, id: String, body: &[u8]) -> Result<Answer> {
    let is_in_background = serde_json::from_slice::<Value>(body)?["background"] == true;
    let (dialect, is_kept) = match collection {
        "responses" => (Dialect::OpenAi(responses::Writer::new(&id)), is_in_background),
        "interactions" => (Dialect::Gemini(id), is_in_background),
        _ => (Dialect::Plain(id), true),
    };
    let mut answer =
        Answer { dialect, events: Vec::new(), is_kept, is_over: false, is_cancelled: false };
    answer.add("interaction.created", responses::Writer::write_start);
    Ok(answer)
}

/// Streams an answer from event `next` on, until there have been more than `cuts`.
fn events(state: Arc<Mutex<State>>, index: usize, next: usize, cuts: usize) -> Result<Response> {
    respond_with(stream::unfold(Some(next), move |next| {
        let state = state.clone();
        async move {
            loop {
                tokio::time::sleep(WORD_EVERY / 2).await;
                let Some(next) = next else {
                    return Some((Err(io::Error::other("cut on purpose")), None));
                };
                let state = state.lock();
                let answer = &state.answers[index];
                let mut new = answer.events.get(next..).unwrap_or_default().concat();
                match new.len() {
                    0 if answer.is_over => return None,
                    0 => continue,
                    bytes if state.cuts > cuts => {
                        return Some((Ok(Bytes::from(new).slice(..bytes - 9)), None));
                    }
                    _ => {}
                }
                if matches!(answer.dialect, Dialect::OpenAi(_)) && next % KEEPALIVE_EVERY == 0 {
                    new += BackgroundModel::KEEPALIVE;
                }
                return Some((Ok(new.into()), Some(answer.events.len())));
            }
        }
    }))
}

/// Each write is a gzip member of its own, so the body is whole wherever it ends.
fn compressed(mut response: Response) -> Response {
    response.headers_mut().insert(CONTENT_ENCODING, http::HeaderValue::from_static("gzip"));
    let compress = |plain: Bytes| {
        let trailer = [crc32fast::hash(&plain), plain.len().try_into().expect("a write is short")]
            .map(u32::to_le_bytes);
        let blocks = miniz_oxide::deflate::compress_to_vec(&plain, 1);
        Bytes::from(
            [&b"\x1f\x8b\x08\0\0\0\0\0\0\x03"[..], &blocks, trailer.as_flattened()].concat(),
        )
    };
    response.map(|body| body.map_frame(move |frame| frame.map_data(compress)).boxed_unsync())
}

fn empty(status: StatusCode) -> Result<Response> {
    Ok(http::Response::builder().status(status).body(Default::default())?)
}
