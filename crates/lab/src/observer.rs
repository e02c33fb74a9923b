//! Collects what users and servers see, and passes it to the checker and the meter.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use parking_lot::{Mutex, MutexGuard};

use crate::answer::Answer;
use crate::check::{History, Rules, Verdict, Violation};
use crate::meter::Meter;
use crate::record::Record;
use crate::report::Finding;
use crate::workload::Workload;

pub struct Observer {
    pub workload: Workload,
    pub meter: Mutex<Meter>,
    pub record: Record,
    /// Users ask nothing before this is set.
    pub begun: Flag,
    /// Once this is set, answers end early and users ask for an audit.
    pub ending: Flag,
    /// Answers that begin now are so many times as fast as the workload says.
    pub pace: Mutex<f64>,
    pub harnesses: Vec<Harness>,
}

/// One harness.
pub struct Harness {
    history: Mutex<History>,
    /// Only the first counts, since what follows a broken promise is noise.
    violation: Mutex<Option<Violation>>,
    pub asleep: Flag,
    pub audited: Flag,
    /// The model's latest answers to it, if those can be taken up again.
    pub answers: Mutex<VecDeque<Answer>>,
}

#[derive(Default)]
pub struct Flag(AtomicBool);

impl Flag {
    pub fn get(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }

    pub fn set(&self, value: bool) {
        self.0.store(value, Ordering::Release);
    }
}

impl Harness {
    pub fn history(&self) -> MutexGuard<'_, History> {
        self.history.lock()
    }

    /// Whether nothing more is to be learned from this harness.
    pub fn is_done(&self) -> bool {
        self.audited.get() || self.violation.lock().is_some()
    }
}

impl Observer {
    pub fn new(workload: Workload, rules: Rules, record: Record) -> Self {
        let rules = Arc::new(rules);
        let observed = |_| Harness {
            history: Mutex::new(History::new(rules.clone())),
            violation: Mutex::default(),
            asleep: Flag::default(),
            audited: Flag::default(),
            answers: Mutex::default(),
        };
        Self {
            harnesses: (0..workload.programs).map(observed).collect(),
            workload,
            record,
            meter: Mutex::new(Meter::new(Instant::now())),
            begun: Flag::default(),
            ending: Flag::default(),
            pace: Mutex::new(1.0),
        }
    }

    pub fn answer(&self, harness: usize, turn: u64, now: Instant) -> Answer {
        Answer::new(&self.workload, harness, turn, now).hastened(*self.pace.lock())
    }

    /// Shows something to a harness's history, and records the verdict.
    pub fn judge(&self, harness: usize, show: impl FnOnce(&mut History) -> Verdict) {
        let observed = &self.harnesses[harness];
        let verdict = show(&mut observed.history());
        match verdict {
            Ok(Some(wait)) => self.meter.lock().handle_wait(harness, wait),
            Ok(None) => {}
            Err(violation) => _ = observed.violation.lock().get_or_insert(violation),
        }
    }

    pub fn findings(&self) -> impl Iterator<Item = Finding> {
        self.harnesses.iter().enumerate().filter_map(|(harness, observed)| {
            Some(Finding { harness, violation: observed.violation.lock().clone()? })
        })
    }
}
