//! A model's answer as a function of its nonce, so that checking an event needs no record of it.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::corpus;
use crate::workload::{Range, Workload};

#[derive(Clone, Debug)]
pub struct Answer {
    /// Names the answer in every event.
    pub id: String,
    pub events: u32,
    pub calls_tool: bool,
    /// The connection breaks in the middle of the event after the last.
    pub is_cut: bool,
    nonce: u64,
    began: Instant,
    burst: u32,
    interval: Duration,
    event_bytes: Range,
    is_english: bool,
}

impl Answer {
    /// A second request for the same turn gets the same shape, but other text.
    pub fn new(workload: &Workload, harness: usize, turn: u64, began: Instant) -> Self {
        let mut rng = workload.rng(format_args!("answer {harness} {turn}"));
        let nonce = rand::random();
        Self {
            id: format!("chatcmpl-{nonce:016x}"),
            events: workload.events_per_turn.draw(&mut rng),
            calls_tool: rng.random_bool(workload.tool_call_share),
            is_cut: rng.random_bool(workload.model_cut_share),
            nonce,
            began,
            burst: workload.burst,
            interval: Duration::from_secs_f64(1.0 / workload.events_per_s_of(harness)),
            event_bytes: workload.event_bytes,
            is_english: workload.conversations.is_some(),
        }
    }

    /// The same answer, so many times as fast.
    pub fn hastened(self, factor: f64) -> Self {
        Self { interval: self.interval.div_f64(factor), ..self }
    }

    /// When the model means to send an event, whether or not anybody is reading. The end of the
    /// answer counts as one more event.
    pub fn due(&self, index: u32) -> Instant {
        self.began + self.interval * (index - index % self.burst)
    }

    /// The tool that it ends by calling, and the arguments.
    pub fn call(&self) -> Option<(&'static str, String)> {
        let arguments = || serde_json::json!({"query": self.text(self.events)}).to_string();
        self.calls_tool.then(|| ("search", arguments()))
    }

    pub fn text(&self, index: u32) -> &'static str {
        if self.is_english {
            return self.english(index);
        }
        let mut rng = SmallRng::seed_from_u64(self.nonce ^ u64::from(index));
        let length = self.event_bytes.draw(&mut rng) as usize;
        &PROSE[rng.random_range(..PROSE.len() - length)..][..length]
    }

    /// Events follow each other in the corpus. Each begins a little after a multiple of their mean length.
    fn english(&self, index: u32) -> &'static str {
        let Range(low, high) = self.event_bytes;
        let mean = low.midpoint(high);
        let lateness = |index: u32| {
            SmallRng::seed_from_u64(self.nonce ^ u64::from(index)).random_range(0..=mean - low)
        };
        let late = lateness(index);
        let at = (self.nonce >> 32) + u64::from(index) * u64::from(mean) + u64::from(late);
        corpus::english(at, mean + lateness(index + 1) - late)
    }
}

/// A megabyte of made-up ASCII words, the common ones short.
static PROSE: LazyLock<String> = LazyLock::new(|| {
    const LETTERS: [&[u8]; 2] = [b"tnshrdlcmwfgpbvk", b"eaoi"];
    let mut rng = SmallRng::seed_from_u64(0);
    let mut prose = String::new();
    while prose.len() < 1 << 20 {
        let rarity = rng.random_range(0..13);
        let mut spelling = SmallRng::seed_from_u64(rng.random_range(1 << rarity..2 << rarity));
        for letters in LETTERS.iter().cycle().take(2 + rarity / 2) {
            prose.push(letters[spelling.random_range(..letters.len())].into());
        }
        prose.push(' ');
    }
    prose
});
