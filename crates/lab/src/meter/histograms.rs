//! Distributions of waits, in constant space.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use hdrhistogram::Histogram;

use crate::check::{Wait, WaitKind};
use crate::report::{Delays, Percentiles, ms};

const STRETCH_S: usize = 10;

#[derive(Clone)]
pub struct Microseconds(Histogram<u64>);

#[derive(Default)]
pub struct Kinds {
    event: Microseconds,
    first_token: Microseconds,
    wake: Microseconds,
    other: Microseconds,
    all: Microseconds,
}

/// Finds the ten seconds in a row whose p99 is highest, which a longer stretch would dilute.
#[derive(Default)]
pub struct WorstStretch {
    seconds: VecDeque<Microseconds>,
    this_second: Microseconds,
    p99_ms: Option<f64>,
}

impl Kinds {
    pub fn record(&mut self, wait: Wait) {
        self.all.record(wait.length());
        match wait.kind {
            WaitKind::Event => self.event.record(wait.length()),
            WaitKind::FirstToken => self.first_token.record(wait.length()),
            WaitKind::Wake => self.wake.record(wait.length()),
            WaitKind::Unread | WaitKind::Other => self.other.record(wait.length()),
        }
    }

    pub fn delays(&self) -> Delays {
        Delays {
            event: self.event.percentiles(),
            first_token: self.first_token.percentiles(),
            wake: self.wake.percentiles(),
            other: self.other.percentiles(),
            all: self.all.percentiles(),
        }
    }
}

impl WorstStretch {
    pub fn record(&mut self, length: Duration) {
        self.this_second.record(length);
    }

    pub fn handle_next_second(&mut self) {
        self.seconds.push_back(std::mem::take(&mut self.this_second));
        if self.seconds.len() == STRETCH_S {
            self.p99_ms = Some(self.p99_ms.unwrap_or_default().max(self.recent_p99_ms()));
            self.seconds.pop_front();
        }
    }

    /// Of all that there is, if that is less than ten seconds.
    pub fn p99_ms(&self) -> f64 {
        self.p99_ms.unwrap_or_else(|| self.recent_p99_ms())
    }

    fn recent_p99_ms(&self) -> f64 {
        let mut all = self.this_second.clone();
        self.seconds.iter().for_each(|second| all.0 += &second.0);
        all.percentiles().p99_ms
    }
}

impl Default for Microseconds {
    fn default() -> Self {
        Self(Histogram::new_with_max(3_600_000_000, 2).expect("the bounds are valid"))
    }
}

impl Microseconds {
    pub fn record(&mut self, length: Duration) {
        self.0.saturating_record(length.as_micros().try_into().unwrap_or(u64::MAX));
    }

    /// By eighths of a doubling.
    #[expect(clippy::cast_possible_truncation, clippy::cast_sign_loss, reason = "an hour is 253")]
    pub fn counts(&self) -> BTreeMap<u8, u64> {
        let mut counts = BTreeMap::new();
        for step in self.0.iter_recorded() {
            let eighths = (step.value_iterated_to() as f64).log2() * 8.0;
            *counts.entry(eighths as u8).or_default() += step.count_at_value();
        }
        counts
    }

    pub fn percentiles(&self) -> Percentiles {
        let at = |quantile| ms(Duration::from_micros(self.0.value_at_quantile(quantile)));
        Percentiles {
            count: self.0.len(),
            p50_ms: at(0.5),
            p99_ms: at(0.99),
            p999_ms: at(0.999),
            max_ms: at(1.0),
        }
    }
}
