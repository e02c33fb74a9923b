//! Sees to it that the checkpoint store has the console of each program that has ended.
//!
//! ```text
//!   an end, `logs`, the scrub ─▶ the leader reads it ─┬─▶ sound: the history may go
//!                                       ▲             ├─▶ missing, with a history: an executor rebuilds it ─┐
//!                                       │             └─▶ missing, with none: it is reported as lost ───────┤
//!                                       └───────────────────────────────────────────────────────────────────┘
//! ```
//!
//! No executor's word is taken for it, so it does not matter how the program ended, or whether it had an owner.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use driftwood_protocol::{Boot, ProgramId};

const READS_AT_ONCE: usize = 32;
/// Each may be a whole restore.
const REBUILDS_AT_ONCE: usize = 16;
/// Another executor is asked after this long, which doubles each time.
const PATIENCE: Duration = Duration::from_secs(5);
/// The pause after a failure doubles too.
const PAUSE: Duration = Duration::from_millis(500);
const DOUBLINGS_MAX: u32 = 9;
/// One executor's failure may be its own.
const FAILURES_TO_REPORT: u32 = 2;

#[derive(Default)]
pub struct Consoles {
    cases: BTreeMap<ProgramId, Case>,
    /// Each case is in one of these four.
    due: BTreeSet<(Duration, ProgramId)>,
    reading: BTreeSet<ProgramId>,
    missing: BTreeSet<ProgramId>,
    /// With the time to stop waiting.
    rebuilding: BTreeMap<ProgramId, (Boot, Duration)>,
    /// The programs whose records say that their consoles are stored.
    stored: BTreeSet<ProgramId>,
    scrubbed: ProgramId,
    pass_began_at: Option<Duration>,
}

#[derive(Default)]
struct Case {
    opened_at: Duration,
    due_at: Duration,
    asked_last: Option<Boot>,
    asks: u32,
    has_answer: bool,
    failures: u32,
}

/// What it is told.
impl Consoles {
    /// Has the console read before those that nobody waits for, unless that is under way.
    pub fn look_for(&mut self, id: ProgramId, now: Duration) {
        if self.cases.get(&id).is_none_or(|it| self.due.remove(&(it.due_at, id))) {
            self.cases.entry(id).or_insert(Case { opened_at: now, ..Case::default() });
            self.read_at(id, Duration::ZERO);
        }
    }

    pub fn add_to_scrub(&mut self, id: ProgramId) {
        self.stored.insert(id);
    }

    /// The program has been removed, or runs again.
    pub fn forget(&mut self, id: ProgramId) {
        self.stored.remove(&id);
        self.close(id);
    }

    pub fn close(&mut self, id: ProgramId) {
        if let Some(case) = self.cases.remove(&id) {
            self.due.remove(&(case.due_at, id));
            self.reading.remove(&id);
            self.missing.remove(&id);
            self.rebuilding.remove(&id);
        }
    }

    /// Returns whether the reading was still wanted. If so, close the case or call one of the next two.
    pub fn handle_read(&mut self, id: ProgramId) -> bool {
        self.reading.remove(&id)
    }

    pub fn handle_missing(&mut self, id: ProgramId, has_history: bool, now: Duration) {
        let Some(case) = self.cases.get_mut(&id) else { return };
        if has_history && !std::mem::take(&mut case.has_answer) {
            self.missing.insert(id);
        } else {
            let pause = doubled(PAUSE, case.failures);
            case.failures = case.failures.saturating_add(1);
            self.read_at(id, now + pause);
        }
    }

    /// The store has not answered, or no executor can be asked.
    pub fn put_off(&mut self, id: ProgramId, now: Duration) {
        self.read_at(id, now + PAUSE);
    }

    pub fn handle_asked(&mut self, id: ProgramId, executor: Boot, now: Duration) {
        let Some(case) = self.cases.get_mut(&id) else { return };
        self.rebuilding.insert(id, (executor, now + doubled(PATIENCE, case.asks)));
        (case.asked_last, case.asks) = (Some(executor), case.asks.saturating_add(1));
    }

    /// Some executor has done what it could.
    pub fn handle_answer(&mut self, id: ProgramId) {
        if self.rebuilding.remove(&id).is_some() {
            self.cases.entry(id).and_modify(|it| it.has_answer = true);
            self.read_at(id, Duration::ZERO);
        }
    }

    /// The store has gone back in time, so it may lack anything.
    pub fn handle_setback(&mut self) {
        (self.scrubbed, self.pass_began_at) = Default::default();
    }

    /// The scrub reads one console in each tick, and begins again no sooner than after `pass`.
    pub fn handle_tick(&mut self, now: Duration, pass: Duration, is_up: impl Fn(Boot) -> bool) {
        let overdue = self.rebuilding.extract_if(.., |_, it| it.1 <= now || !is_up(it.0));
        Vec::from_iter(overdue).into_iter().for_each(|(id, _)| self.read_at(id, now));

        let began_at = *self.pass_began_at.get_or_insert(now);
        match self.stored.range((Excluded(self.scrubbed), Unbounded)).next() {
            Some(&id) if self.reading.len() < READS_AT_ONCE / 2 => {
                self.scrubbed = id;
                self.look_for(id, now);
            }
            None if now >= began_at + pass => self.handle_setback(),
            _ => {}
        }
    }

    fn read_at(&mut self, id: ProgramId, at: Duration) {
        if let Some(case) = self.cases.get_mut(&id) {
            case.due_at = at;
            self.due.insert((at, id));
        }
    }
}

/// What it wants, and knows.
impl Consoles {
    pub fn poll_read(&mut self, now: Duration) -> Option<ProgramId> {
        self.due.first().filter(|it| it.0 <= now && self.reading.len() < READS_AT_ONCE)?;
        self.due.pop_first().map(|it| it.1).inspect(|id| _ = self.reading.insert(*id))
    }

    /// A console to rebuild, and whom not to ask. Follow it with [`Self::handle_asked`] or [`Self::put_off`].
    pub fn poll_rebuild(&mut self) -> Option<(ProgramId, Option<Boot>)> {
        let id = (self.rebuilding.len() < REBUILDS_AT_ONCE).then(|| self.missing.pop_first())??;
        Some((id, self.cases.get(&id)?.asked_last))
    }

    pub fn has_answer(&self, id: ProgramId) -> bool {
        self.cases.get(&id).is_some_and(|it| it.has_answer)
    }

    /// Whether it has yet to be found.
    pub fn is_sought(&self, id: ProgramId) -> bool {
        self.cases.contains_key(&id)
    }

    pub fn is_sought_in_vain(&self, id: ProgramId) -> bool {
        self.cases.get(&id).is_some_and(|it| it.failures >= FAILURES_TO_REPORT)
    }

    /// Those that have been sought since `time`, or in vain.
    pub fn overdue(&self, time: Duration) -> impl Iterator<Item = &ProgramId> {
        let is_overdue = move |it: &Case| it.opened_at <= time || it.failures >= FAILURES_TO_REPORT;
        self.cases.iter().filter(move |it| is_overdue(it.1)).map(|it| it.0)
    }
}

fn doubled(time: Duration, count: u32) -> Duration {
    time * (1 << count.min(DOUBLINGS_MAX))
}
