//! Turns waits into figures: percentiles, the stall that each fault caused, and a timeline.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;

use crate::check::{Wait, WaitKind};
use crate::report::{Delays, Harm, Percentiles, Second, StallWindow, Timing, ms};

/// A wait this long is one that a person notices.
const NOTICEABLE: Duration = Duration::from_millis(250);
/// How long a fault is still blamed after it is undone, or after it last stalled a victim.
const BLAME_MARGIN: Duration = Duration::from_secs(2);

pub struct Meter {
    began: Instant,
    ended: Option<Instant>,
    delivered: u64,
    overall: Kinds,
    calm: Kinds,
    worst_stall: Duration,
    lateness: Microseconds,
    faults: Vec<Blame>,
    stalls: Vec<Stall>,
    timeline: Vec<Second>,
    this_second: Microseconds,
}

/// The time during which waits are put down to one fault.
struct Blame {
    from: Instant,
    until: Option<Instant>,
    victims: BTreeSet<usize>,
    victim_stall: Duration,
    bystander_stall: Duration,
    bystander_delay: Microseconds,
}

/// A time during which somebody was always noticeably waiting.
struct Stall {
    from: Instant,
    until: Instant,
    worst: Duration,
    users: BTreeSet<usize>,
}

#[derive(Default)]
struct Kinds {
    event: Microseconds,
    first_token: Microseconds,
    wake: Microseconds,
}

struct Microseconds(Histogram<u64>);

impl Meter {
    pub fn new(began: Instant) -> Self {
        Self {
            began,
            ended: None,
            delivered: 0,
            overall: Kinds::default(),
            calm: Kinds::default(),
            worst_stall: Duration::ZERO,
            lateness: Microseconds::default(),
            faults: Vec::new(),
            stalls: Vec::new(),
            timeline: Vec::new(),
            this_second: Microseconds::default(),
        }
    }

    /// Stops counting events. Waits that began earlier are still measured to their end.
    pub fn handle_end(&mut self, now: Instant) {
        self.ended.get_or_insert(now);
    }

    /// Returns the fault's index.
    pub fn handle_fault(&mut self, victims: BTreeSet<usize>, now: Instant) -> usize {
        self.faults.push(Blame {
            from: now,
            until: None,
            victims,
            victim_stall: Duration::ZERO,
            bystander_stall: Duration::ZERO,
            bystander_delay: Microseconds::default(),
        });
        self.faults.len() - 1
    }

    pub fn handle_fault_over(&mut self, fault: usize, now: Instant) {
        self.faults[fault].until = Some(now + BLAME_MARGIN);
    }

    /// How far behind its own schedule the model server sent an event.
    pub fn handle_lateness(&mut self, lateness: Duration) {
        self.lateness.record(lateness);
    }

    pub fn handle_wait(&mut self, harness: usize, wait: Wait) {
        if self.ended.is_some_and(|ended| wait.due > ended) {
            return;
        }
        if wait.kind != WaitKind::Other && self.ended.is_none() {
            self.delivered += 1;
            self.add_to_timeline(wait);
        }
        self.worst_stall = self.worst_stall.max(wait.length());
        self.overall.record(wait);
        if !self.blame(harness, wait) {
            self.calm.record(wait);
        }
        if wait.length() >= NOTICEABLE {
            self.add_to_stalls(harness, wait);
        }
    }

    /// Of the faults during a wait, prefers one that hit this harness, then the nearest its start.
    fn blame(&mut self, harness: usize, wait: Wait) -> bool {
        let overlapping = self.faults.iter_mut().filter(|fault| {
            fault.from <= wait.arrived && fault.until.is_none_or(|until| wait.due <= until)
        });
        let distance = |fault: &Blame| fault.from.max(wait.due) - fault.from.min(wait.due);
        let rank = |fault: &&mut Blame| (!fault.victims.contains(&harness), distance(fault));
        let Some(fault) = overlapping.min_by_key(rank) else {
            return false;
        };
        if fault.victims.contains(&harness) {
            fault.victim_stall = fault.victim_stall.max(wait.length());
            if wait.length() >= NOTICEABLE {
                fault.until = fault.until.map(|until| until.max(wait.arrived + BLAME_MARGIN));
            }
        } else {
            fault.bystander_stall = fault.bystander_stall.max(wait.length());
            if wait.kind == WaitKind::Event {
                fault.bystander_delay.record(wait.length());
            }
        }
        true
    }

    fn add_to_timeline(&mut self, wait: Wait) {
        let second = wait.arrived.saturating_duration_since(self.began).as_secs();
        while (self.timeline.len() as u64) < second {
            let at_s = self.timeline.len();
            self.timeline.push(Second { at_s, delay: self.this_second.percentiles() });
            self.this_second.0.reset();
        }
        self.this_second.record(wait.length());
    }

    fn add_to_stalls(&mut self, harness: usize, wait: Wait) {
        let (from, until, worst) = (wait.due, wait.arrived, wait.length());
        let mut stall = Stall { from, until, worst, users: BTreeSet::new() };
        while let Some(earlier) = self.stalls.pop_if(|earlier| earlier.until >= stall.from) {
            let mut users = earlier.users;
            users.extend(stall.users);
            let (from, worst) = (earlier.from.min(stall.from), earlier.worst.max(stall.worst));
            stall = Stall { from, until: earlier.until.max(stall.until), worst, users };
        }
        stall.users.insert(harness);
        self.stalls.push(stall);
    }

    pub fn harm(&self, fault: usize) -> Harm {
        let fault = &self.faults[fault];
        Harm {
            at_s: self.seconds(fault.from),
            victims: fault.victims.len(),
            victim_stall_ms: ms(fault.victim_stall),
            bystander_stall_ms: ms(fault.bystander_stall),
            bystander_delay: fault.bystander_delay.percentiles(),
        }
    }

    pub fn timing(&self, now: Instant) -> Timing {
        let duration_s = self.seconds(self.ended.unwrap_or(now));
        let window = |stall: &Stall| StallWindow {
            from_s: self.seconds(stall.from),
            until_s: self.seconds(stall.until),
            worst_ms: ms(stall.worst),
            users: stall.users.len(),
        };
        Timing {
            duration_s,
            events: self.delivered,
            events_per_s: self.delivered as f64 / duration_s,
            delay: self.overall.delays(),
            delay_outside_faults: self.calm.delays(),
            lab_lateness: self.lateness.percentiles(),
            worst_stall_ms: ms(self.worst_stall),
            stalls: self.stalls.iter().map(window).collect(),
            timeline: self.timeline.clone(),
        }
    }

    fn seconds(&self, at: Instant) -> f64 {
        at.saturating_duration_since(self.began).as_secs_f64()
    }
}

impl Kinds {
    fn record(&mut self, wait: Wait) {
        match wait.kind {
            WaitKind::Event => self.event.record(wait.length()),
            WaitKind::FirstToken => self.first_token.record(wait.length()),
            WaitKind::Wake => self.wake.record(wait.length()),
            WaitKind::Unread | WaitKind::Other => {}
        }
    }

    fn delays(&self) -> Delays {
        Delays {
            event: self.event.percentiles(),
            first_token: self.first_token.percentiles(),
            wake: self.wake.percentiles(),
        }
    }
}

impl Default for Microseconds {
    fn default() -> Self {
        Self(Histogram::new_with_max(3_600_000_000, 2).expect("the bounds are valid"))
    }
}

impl Microseconds {
    fn record(&mut self, length: Duration) {
        self.0.saturating_record(length.as_micros().try_into().unwrap_or(u64::MAX));
    }

    fn percentiles(&self) -> Percentiles {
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

#[cfg(test)]
mod tests {
    use super::*;

    fn at(meter: &Meter, ms: u64) -> Instant {
        meter.began + Duration::from_millis(ms)
    }

    fn event(meter: &mut Meter, harness: usize, due_ms: u64, arrived_ms: u64) {
        let (due, arrived) = (at(meter, due_ms), at(meter, arrived_ms));
        meter.handle_wait(harness, Wait { kind: WaitKind::Event, due, arrived });
    }

    #[test]
    fn victims_bystanders_and_calm_times_are_kept_apart() {
        let mut meter = Meter::new(Instant::now());
        event(&mut meter, 0, 0, 1);
        let fault = meter.handle_fault([0].into(), at(&meter, 1000));
        meter.handle_fault_over(fault, at(&meter, 1000));
        event(&mut meter, 1, 1100, 1120);
        event(&mut meter, 0, 999, 9000);
        event(&mut meter, 0, 8000, 9000);
        event(&mut meter, 0, 20_000, 20_002);

        let harm = meter.harm(fault);
        assert_eq!((harm.victim_stall_ms, harm.bystander_stall_ms), (8001.0, 20.0));
        assert_eq!(meter.timing(at(&meter, 21_000)).delay_outside_faults.event.count, 2);
    }

    #[test]
    fn a_stall_stays_with_its_own_fault_when_another_begins() {
        let mut meter = Meter::new(Instant::now());
        let first = meter.handle_fault([0].into(), at(&meter, 0));
        let second = meter.handle_fault([0].into(), at(&meter, 1000));
        event(&mut meter, 0, 0, 3000);
        assert_eq!(meter.harm(first).victim_stall_ms, 3000.0);
        assert_eq!(meter.harm(second).victim_stall_ms, 0.0);
    }

    #[test]
    fn overlapping_waits_form_one_window_of_stall() {
        let mut meter = Meter::new(Instant::now());
        event(&mut meter, 0, 1000, 1500);
        event(&mut meter, 1, 2000, 2500);
        event(&mut meter, 2, 1200, 3000);
        event(&mut meter, 0, 5000, 6000);
        let stalls = meter.timing(at(&meter, 7000)).stalls;
        let windows: Vec<_> = stalls.iter().map(|w| (w.from_s, w.until_s, w.users)).collect();
        assert_eq!(windows, [(1.0, 3.0, 3), (5.0, 6.0, 1)]);
    }

    #[test]
    fn a_stall_that_outlasts_the_run_counts_but_its_events_do_not() {
        let mut meter = Meter::new(Instant::now());
        meter.handle_end(at(&meter, 1000));
        event(&mut meter, 0, 900, 5900);
        let timing = meter.timing(at(&meter, 6000));
        assert_eq!((timing.events, timing.worst_stall_ms), (0, 5000.0));
    }
}
