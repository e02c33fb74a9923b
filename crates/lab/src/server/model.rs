//! The model: answers each request with fresh text, on a schedule that waits for nobody.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::{StreamExt, stream};

use super::alarm::Alarm;
use super::{Request, Response, attempt, breakable_event_stream, openai};
use crate::answer::Answer;
use crate::record::Entry;
use crate::witness::Witness;

pub fn handle(witness: &Arc<Witness>, request: &Request) -> Result<Response> {
    let attempt = attempt(witness, request)?;
    let (harness, now) = (attempt.origin.harness, Instant::now());
    let answer = Answer::new(&witness.workload, harness, attempt.origin.turn, now);
    witness.judge(harness, |history| history.handle_model_request(&attempt, &answer, now));

    let alarm = Alarm::new()?;
    // The pause lets the last bytes be written first.
    let cut = stream::iter(answer.is_cut.then_some(())).then(|()| async {
        tokio::time::sleep(Duration::from_millis(1)).await;
        Err(io::Error::other("breaking off on purpose"))
    });
    let speaker = Speaker { witness: witness.clone(), harness, answer, alarm, next: Some(0) };
    let bursts = stream::unfold(speaker, |mut speaker| async {
        Some((Ok(speaker.next_burst().await?), speaker))
    });
    breakable_event_stream(bursts.chain(cut))
}

struct Speaker {
    witness: Arc<Witness>,
    harness: usize,
    answer: Answer,
    alarm: Alarm,
    /// `None` once the answer has ended.
    next: Option<u32>,
}

impl Speaker {
    async fn next_burst(&mut self) -> Option<String> {
        let Self { witness, answer, .. } = self;
        let first = self.next?;
        let due = answer.due(first);
        self.alarm.sleep_until(due).await.expect("a timer that exists can be set");
        witness.meter.lock().handle_lateness(due.elapsed());
        if first > 0 && witness.ending.get() {
            answer.events = first;
            witness.subjects[self.harness].history().handle_early_end(&answer.id, first);
        }

        let mut out = String::with_capacity(256);
        let after = first + witness.workload.burst;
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
        witness.record.add(Some(self.harness), Entry::ModelSaid { text: &out });
        Some(out)
    }
}
