//! The model: answers each request with fresh text, on a schedule that waits for nobody.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, stream};

use super::timer::Timer;
use super::{Request, Response, attempt, breakable_event_stream, openai};
use crate::answer::Answer;
use crate::observer::Observer;
use crate::record::Entry;

pub fn handle(observer: &Arc<Observer>, request: &Request) -> Result<Response> {
    let attempt = attempt(observer, request)?;
    let (harness, now) = (attempt.origin.harness, Instant::now());
    let answer = Answer::new(&observer.workload, harness, attempt.origin.turn, now);
    observer.judge(harness, |history| history.handle_model_request(&attempt, &answer, now));

    let timer = Timer::new()?;
    // The pause lets the last bytes be written first.
    let cut = stream::iter(answer.is_cut.then_some(())).then(|()| async {
        tokio::time::sleep(Duration::from_millis(1)).await;
        Err(io::Error::other("breaking off on purpose"))
    });
    let answer_stream =
        AnswerStream { observer: observer.clone(), harness, answer, timer, next: Some(0) };
    let bursts = stream::unfold(answer_stream, |mut answer_stream| async {
        Some((Ok(answer_stream.next_burst().await?), answer_stream))
    });
    breakable_event_stream(bursts.chain(cut))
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
        if self.next.is_none() && answer.is_cut {
            out.push_str(r#"data: {"id":"#);
        } else if self.next.is_none() {
            let arguments = format!(r#"{{"query":"{}"}}"#, answer.text(answer.events));
            let call = answer.calls_tool.then_some(("search", arguments.as_str()));
            openai::write_end(&mut out, &answer.id, call);
        }
        observer.record.add(Some(self.harness), Entry::ModelSent { text: &out });
        Some(out)
    }
}
