//! The [model](super::model)'s answers as OpenAI's background responses, which outlive their connections.
//!
//! Event 0 opens a response, and one follows for each piece of text. The last has the tool call, if any.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use futures::{Stream, stream};
use http::{Method, StatusCode};
use serde_json::json;

use super::timer::Timer;
use super::{Request, Response, attempt, broken_event_stream, event_stream};
use crate::answer::Answer;
use crate::observer::Observer;
use crate::record::Entry;
use crate::wire::Origin;

/// A harness's older answers have expired. Each attempt at a request has one of its own.
const KEPT_ANSWERS: usize = 16;

pub fn handle(observer: &Arc<Observer>, request: &Request, timer: Timer) -> Result<Response> {
    match (request.method(), request.uri().path()) {
        (&Method::POST, "/v1/responses") => begin(observer, request, timer),
        (&Method::GET, _) => resume(observer, request, timer),
        _ => refuse(),
    }
}

fn begin(observer: &Arc<Observer>, request: &Request, timer: Timer) -> Result<Response> {
    let attempt = attempt(observer, request)?;
    let (harness, now) = (attempt.origin.harness, Instant::now());
    let mut answer = observer.answer(harness, attempt.origin.turn, now);
    // Only the connection is cut, so the checker is to expect all of the answer.
    let is_cut = std::mem::take(&mut answer.is_cut);
    observer.judge(harness, |history| {
        history.counts.model_cuts += u64::from(is_cut);
        history.handle_model_request(&attempt, &answer, now)
    });
    let mut kept = observer.harnesses[harness].answers.lock();
    kept.push_front(answer.clone());
    kept.truncate(KEPT_ANSWERS);

    let end = if is_cut { answer.events / 2 + 1 } else { answer.events + 2 };
    let bursts = bursts(observer.clone(), harness, answer, 0..end, timer);
    if is_cut { broken_event_stream(bursts, r#"data: {"type":"#) } else { event_stream(bursts) }
}

fn resume(observer: &Arc<Observer>, request: &Request, timer: Timer) -> Result<Response> {
    let origin = request.headers().get("lab-origin").context("not from a harness")?;
    let Origin { harness, .. } = origin.to_str()?.parse()?;
    let observed = observer.harnesses.get(harness).context("not from a harness of this run")?;
    let id = request.uri().path().strip_prefix("/v1/responses/");
    let after = request.uri().query().and_then(|it| it.strip_prefix("stream=true&starting_after="));
    let answer = observed.answers.lock().iter().find(|it| Some(&*it.id) == id).cloned();
    let Some((answer, after)) = answer.zip(after) else { return refuse() };
    observed.history().counts.resumed_answers += 1;
    let numbers = after.parse::<u32>()?.saturating_add(1)..answer.events + 2;
    event_stream(bursts(observer.clone(), harness, answer, numbers, timer))
}

fn refuse() -> Result<Response> {
    Ok(http::Response::builder().status(StatusCode::BAD_REQUEST).body(Default::default())?)
}

/// The events with these numbers, each when it is due.
fn bursts(
    observer: Arc<Observer>,
    harness: usize,
    answer: Answer,
    numbers: std::ops::Range<u32>,
    timer: Timer,
) -> impl Stream<Item = String> {
    let state = (observer, answer, numbers.peekable(), timer);
    stream::unfold(state, move |(observer, answer, mut numbers, mut timer)| async move {
        let due_of = |number: &u32| answer.due(number.saturating_sub(1));
        let due = due_of(numbers.peek()?);
        // A backlog is the cluster's doing, and not the lab's lateness.
        if due > Instant::now() {
            timer.sleep_until(due).await.expect("a timer that exists can be set");
            observer.meter.lock().handle_lateness(due.elapsed());
        }
        let burst = std::iter::from_fn(|| numbers.next_if(|number| due_of(number) == due));
        let text = String::from_iter(burst.map(|number| event(&answer, number)));
        observer.record.add(Some(harness), Entry::ModelSent { text: &text });
        Some((text, (observer, answer, numbers, timer)))
    })
}

fn event(answer: &Answer, number: u32) -> String {
    let Answer { id, events, .. } = answer;
    let mut event = match number.checked_sub(1) {
        None => json!({"type": "response.created", "response": {"id": id}}),
        Some(index) if index < *events => {
            json!({"type": "response.output_text.delta", "item_id": id, "delta": answer.text(index)})
        }
        Some(index) => {
            let arguments = json!({"query": answer.text(index)}).to_string();
            let call = json!({"type": "function_call", "name": "search", "arguments": arguments});
            let output = Vec::from_iter(answer.calls_tool.then_some(call));
            json!({"type": "response.completed", "response": {"id": id, "output": output}})
        }
    };
    event["sequence_number"] = number.into();
    format!("data: {event}\n\n")
}
