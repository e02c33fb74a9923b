//! The model: answers each request with fresh text, on a schedule that waits for nobody.

use std::sync::Arc;
use std::time::Instant;

use anyhow::Result;
use futures::stream;

use super::timer::Timer;
use super::{
    Request, Response, attempt, broken_event_stream, event_stream, openai, resuming_model,
};
use crate::answer::Answer;
use crate::observer::Observer;
use crate::record::Entry;

const HALF_AN_EVENT: &str = r#"data: {"id":"#;

pub fn handle(observer: &Arc<Observer>, request: &Request, timer: Timer) -> Result<Response> {
    if observer.workload.model_resumes {
        return resuming_model::handle(observer, request, timer);
    }
    let attempt = attempt(observer, request)?;
    let (harness, now) = (attempt.origin.harness, Instant::now());
    let answer = observer.answer(harness, attempt.origin.turn, now);
    observer.judge(harness, |history| history.handle_model_request(&attempt, &answer, now));

    let is_cut = answer.is_cut;
    let answer_stream =
        AnswerStream { observer: observer.clone(), harness, answer, timer, next: Some(0) };
    let bursts = stream::unfold(answer_stream, |mut answer_stream| async {
        Some((answer_stream.next_burst().await?, answer_stream))
    });
    if is_cut { broken_event_stream(bursts, HALF_AN_EVENT) } else { event_stream(bursts) }
}

struct AnswerStream {
    observer: Arc<Observer>,
    harness: usize,
    answer: Answer,
    timer: Timer,
    /// `None` once the answer has ended.
    next: Option<u32>,
}

impl AnswerStream {
    async fn next_burst(&mut self) -> Option<String> {
        let Self { observer, answer, .. } = self;
        let first = self.next?;
        let due = answer.due(first);
        self.timer.sleep_until(due).await.expect("a timer that exists can be set");
        observer.meter.lock().handle_lateness(due.elapsed());
        if first > 0 && observer.ending.get() {
            answer.events = first;
            observer.harnesses[self.harness].history().handle_early_end(&answer.id, first);
        }

        let mut out = String::with_capacity(256);
        let after = first + observer.workload.burst;
        for index in first..after.min(answer.events) {
            openai::write_text(&mut out, &answer.id, answer.text(index));
        }
        self.next = (after <= answer.events).then_some(after);
        if self.next.is_none() && !answer.is_cut {
            let call = answer.call();
            let call = call.as_ref().map(|(name, arguments)| (*name, arguments.as_str()));
            openai::write_end(&mut out, &answer.id, call);
        }
        observer.record.add(Some(self.harness), Entry::ModelSent { text: &out });
        Some(out)
    }
}
