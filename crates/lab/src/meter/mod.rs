//! Turns waits into figures: percentiles, the stall that each fault caused, and a timeline.

mod histograms;

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::time::{Duration, Instant};

use self::histograms::{Kinds, Microseconds, WorstStretch};
use crate::check::{Wait, WaitKind};
use crate::report::{Harm, LongWait, Second, StallWindow, Timing, ms};

/// A wait this long is one that a person notices.
const NOTICEABLE: Duration = Duration::from_millis(250);
/// How long a fault is still blamed after it is undone, or after it last stalled a victim.
const BLAME_MARGIN: Duration = Duration::from_secs(2);
/// Restored programs can stall long after they seem well, so users are followed for this long.
const AFTERMATH: Duration = Duration::from_secs(120);
/// Waits of this length are listed one by one, to be matched with faults made from outside.
const LISTED: Duration = Duration::from_millis(100);

pub struct Meter {
    began: Instant,
    ended: Option<Instant>,
    delivered: u64,
    overall: Kinds,
    calm: Kinds,
    /// The calm waits since the first checkpoints were stored, once they are.
    settled: Option<Kinds>,
    unsettled: WorstStretch,
    worst_stall: Duration,
    lateness: Microseconds,
    faults: Vec<Blame>,
    stalls: Vec<Stall>,
    /// By harness, and by the second in which they began.
    long_waits: BTreeMap<(usize, u64), Wait>,
    timeline: Vec<Second>,
    events_this_second: u64,
    this_second: Microseconds,
    late_this_second: Microseconds,
}

/// The time during which waits are put down to one fault.
struct Blame {
    from: Instant,
    until: Option<Instant>,
    victims: BTreeSet<usize>,
    /// Each harness's longest wait meanwhile.
    stalls: BTreeMap<usize, Duration>,
    /// The same from then on, until the aftermath is over or another fault begins.
    later_stalls: BTreeMap<usize, Duration>,
    bystander_delay: Microseconds,
}

/// A time during which somebody was always noticeably waiting.
struct Stall {
    from: Instant,
    until: Instant,
    worst: Duration,
    users: BTreeSet<usize>,
}

impl Meter {
    pub fn new(began: Instant) -> Self {
        Self {
            began,
            ended: None,
            delivered: 0,
            overall: Kinds::default(),
            calm: Kinds::default(),
            settled: None,
            unsettled: WorstStretch::default(),
            worst_stall: Duration::ZERO,
            lateness: Microseconds::default(),
            faults: Vec::new(),
            stalls: Vec::new(),
            long_waits: BTreeMap::new(),
            timeline: Vec::new(),
            events_this_second: 0,
            this_second: Microseconds::default(),
            late_this_second: Microseconds::default(),
        }
    }

    /// Stops counting events. Waits that began earlier are still measured to their end.
    pub fn handle_end(&mut self, now: Instant) {
        self.ended.get_or_insert(now);
    }

    pub fn handle_settled(&mut self) {
        self.settled.get_or_insert_default();
    }

    pub fn began(&self) -> Instant {
        self.began
    }

    pub fn delivered(&self) -> u64 {
        self.delivered
    }

    pub fn last_second(&self) -> Option<&Second> {
        self.timeline.last()
    }

    /// Returns the fault's index.
    pub fn handle_fault(&mut self, victims: BTreeSet<usize>, now: Instant) -> usize {
        self.faults.push(Blame {
            from: now,
            until: None,
            victims,
            stalls: BTreeMap::new(),
            later_stalls: BTreeMap::new(),
            bystander_delay: Microseconds::default(),
        });
        self.faults.len() - 1
    }

    /// For a fault whose victims are known only afterwards.
    pub fn handle_victims(&mut self, fault: usize, victims: BTreeSet<usize>) {
        self.faults[fault].victims = victims;
    }

    /// Whether any other fault has been in force since `since`.
    pub fn has_other_fault(&self, fault: usize, since: Instant) -> bool {
        let mut others = self.faults.iter().enumerate().filter(|(index, _)| *index != fault);
        others.any(|(_, it)| it.until.is_none_or(|until| until >= since))
    }

    pub fn handle_fault_over(&mut self, fault: usize, now: Instant) {
        self.faults[fault].until = Some(now + BLAME_MARGIN);
    }

    /// How far behind its own schedule the model server sent an event.
    pub fn handle_lateness(&mut self, lateness: Duration) {
        self.lateness.record(lateness);
        self.late_this_second.record(lateness);
    }

    pub fn handle_wait(&mut self, harness: usize, wait: Wait) {
        if self.ended.is_some_and(|ended| wait.due > ended) {
            return;
        }
        if self.ended.is_none() {
            self.add_to_timeline(wait);
        }
        self.worst_stall = self.worst_stall.max(wait.length());
        self.overall.record(wait);
        if !self.blame(harness, wait) {
            self.add_to_calm(harness, wait);
        }
        if wait.length() >= LISTED {
            let second = wait.due.saturating_duration_since(self.began).as_secs();
            let longest = self.long_waits.entry((harness, second)).or_insert(wait);
            *longest = std::cmp::max_by_key(*longest, wait, Wait::length);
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
        raise(&mut fault.stalls, harness, wait.length());
        if fault.victims.contains(&harness) {
            if wait.length() >= NOTICEABLE {
                fault.until = fault.until.map(|until| until.max(wait.arrived + BLAME_MARGIN));
            }
        } else {
            fault.bystander_delay.record(wait.length());
        }
        true
    }

    fn add_to_calm(&mut self, harness: usize, wait: Wait) {
        self.calm.record(wait);
        match &mut self.settled {
            Some(settled) => settled.record(wait),
            None => self.unsettled.record(wait.length()),
        }
        if let Some(fault) = self.faults.last_mut().filter(|it| wait.due < it.from + AFTERMATH) {
            raise(&mut fault.later_stalls, harness, wait.length());
        }
    }

    fn add_to_timeline(&mut self, wait: Wait) {
        let second = wait.arrived.saturating_duration_since(self.began).as_secs();
        while (self.timeline.len() as u64) < second {
            let at_s = self.timeline.len();
            let (events, delay) = (take(&mut self.events_this_second), take(&mut self.this_second));
            let (counts, delay) = (delay.counts(), delay.percentiles());
            let late_counts = take(&mut self.late_this_second).counts();
            self.timeline.push(Second { at_s, events, delay, counts, late_counts });
            if self.settled.is_none() {
                self.unsettled.handle_next_second();
            }
        }
        let events = u64::from(wait.kind != WaitKind::Other);
        self.delivered += events;
        self.events_this_second += events;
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
        let worst = |stalls: &BTreeMap<usize, Duration>, of_victims| {
            let theirs = stalls.iter().filter(|(it, _)| fault.victims.contains(it) == of_victims);
            ms(theirs.map(|(_, stall)| *stall).max().unwrap_or_default())
        };
        Harm {
            at_s: self.seconds(fault.from),
            victims: fault.victims.len(),
            victim_stall_ms: worst(&fault.stalls, true),
            bystander_stall_ms: worst(&fault.stalls, false),
            later_victim_stall_ms: worst(&fault.later_stalls, true),
            later_bystander_stall_ms: worst(&fault.later_stalls, false),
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
        let long_wait = |(&(harness, _), wait): (&(usize, u64), &Wait)| {
            let due_ms = wait.due.saturating_duration_since(self.began).as_millis();
            LongWait(harness, due_ms, wait.length().as_millis(), wait.kind)
        };
        Timing {
            duration_s,
            events: self.delivered,
            events_per_s: self.delivered as f64 / duration_s,
            delay: self.overall.delays(),
            delay_outside_faults: self.calm.delays(),
            delay_settled: self.settled.as_ref().map(Kinds::delays),
            unsettled_p99_ms: self.unsettled.p99_ms(),
            long_waits: self.long_waits.iter().map(long_wait).collect(),
            lab_lateness: self.lateness.percentiles(),
            worst_stall_ms: ms(self.worst_stall),
            stalls: self.stalls.iter().map(window).collect(),
            timeline: self.timeline.clone(),
        }
    }

    pub fn seconds(&self, at: Instant) -> f64 {
        at.saturating_duration_since(self.began).as_secs_f64()
    }
}

fn raise(stalls: &mut BTreeMap<usize, Duration>, harness: usize, length: Duration) {
    let stall = stalls.entry(harness).or_default();
    *stall = length.max(*stall);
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
    fn a_late_acknowledgement_counts_in_the_percentiles_and_against_the_last_fault() {
        let mut meter = Meter::new(Instant::now());
        let fault = meter.handle_fault([0].into(), at(&meter, 0));
        meter.handle_fault_over(fault, at(&meter, 0));
        for (due_ms, arrived_ms) in [(39_000, 53_000), (121_000, 141_000)] {
            let (due, arrived) = (at(&meter, due_ms), at(&meter, arrived_ms));
            meter.handle_wait(0, Wait { kind: WaitKind::Other, due, arrived });
        }
        let timing = meter.timing(at(&meter, 142_000));
        assert_eq!(
            (timing.events, timing.delay.all.count, timing.timeline[53].delay.count),
            (0, 2, 1)
        );
        assert_eq!(meter.harm(fault).later_victim_stall_ms, 14_000.0);
    }

    #[test]
    fn a_short_burst_before_the_run_settles_is_not_diluted() {
        let mut meter = Meter::new(Instant::now());
        for tick in 0..10_000 {
            let delay_ms = if (3000..3050).contains(&tick) { 9 } else { 1 };
            event(&mut meter, 0, tick * 10, tick * 10 + delay_ms);
        }
        meter.handle_settled();
        event(&mut meter, 0, 100_000, 100_050);
        let timing = meter.timing(at(&meter, 101_000));
        assert_eq!((timing.delay.all.p99_ms.round(), timing.unsettled_p99_ms.round()), (1.0, 9.0));
        assert_eq!(timing.delay_settled.unwrap().all.count, 1);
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
