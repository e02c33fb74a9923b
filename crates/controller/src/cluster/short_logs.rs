//! Stops the programs of a log that the journal has sealed short of what it had confirmed.
//!
//! A journal whose disks have all gone back looks, from within, as after an earlier power cut. So each boot's record
//! has a **mark**: the highest position of its log that anybody outside the journal has known to be durable.
//!
//! ```text
//!   heartbeats, also a follower's ─┐
//!   watermarks and spans ──────────┼─▶ mark ─▶ beyond the seal? ─▶ its programs then are `diverged`
//!   the executor's disk ───────────┘
//! ```
//!
//! A seal leaves out nothing that was confirmed, so no fault within the promises puts a mark beyond it. No failover
//! waits for a mark. One that comes after the seal stops those programs wherever they have gone.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use driftwood_protocol::control::Outcome;
use driftwood_protocol::{Boot, Position, ProgramId};

use super::Cluster;
use super::fleet::Program;
use super::names::Names;
use crate::records::{BootRecord, Key, ProgramRecord};
use crate::view::RefusalKind::Conflict;
use crate::view::{Ending, LOST_RECORDS, PastIncarnation, Refusal, is_for_lost_records};

/// So many programs are looked at in each tick of a search, since a long sleeper has to be decoded for that.
const SEARCHED_PER_TICK: usize = 2_048;

/// None of this is saved. A new leader finds it again from the boots' records and the programs' pasts.
#[derive(Default)]
pub struct ShortLogs {
    /// By the executor and the date that a past names.
    losses: BTreeMap<String, BTreeMap<u64, Loss>>,
    /// The programs that are to stop as soon as their owners have let go.
    condemned: BTreeSet<ProgramId>,
    /// Where the search for long sleepers among them goes on.
    search_from: Option<Bound<ProgramId>>,
}

#[derive(Clone, Copy)]
struct Loss {
    log: Boot,
    end: Position,
    mark: Position,
}

impl ShortLogs {
    /// What was lost at the end of this incarnation, unless its program has been stopped for that.
    fn loss_in(&self, incarnation: &PastIncarnation) -> Option<Loss> {
        let PastIncarnation { executor, ended_at_ms, ending, .. } = incarnation;
        let was_sealed = matches!(ending, Ending::Lost(_) | Ending::Shed);
        was_sealed.then(|| self.losses.get(executor)?.get(ended_at_ms).copied())?
    }

    fn look_at(&mut self, program: &Program) {
        if program.record.past.iter().any(|it| self.loss_in(it).is_some()) {
            self.condemned.insert(program.id());
        }
    }
}

impl Program {
    /// Whether it has been stopped for that, and nobody has accepted the loss.
    pub fn has_lost_records(&self) -> bool {
        self.record.outcome.as_ref().is_some_and(is_for_lost_records)
    }

    /// What a rollback says of such a program.
    pub fn refusal_until_retry(&self) -> Refusal {
        let name = &self.spec.name;
        Conflict.because(format!(
            "cannot roll `{name}` back yet: {LOST_RECORDS}, and only `driftwood retry {name}` accepts that"
        ))
    }
}

impl Cluster {
    /// The entries of `log` before `durable` are known to have been confirmed.
    pub(super) fn handle_mark(&mut self, log: Boot, durable: Position) {
        if self.membership.raise_mark(log, durable, &mut self.unsaved) {
            self.search_if_short(log);
        }
    }

    /// Notes where `log` ends, before its spans are closed. Returns whether that is short.
    pub(super) fn note_seal(&mut self, log: Boot, end: Position) -> bool {
        let Some(executor) = self.fleet.executor(log).filter(|it| !it.owned().is_empty()) else {
            return false;
        };
        let spans =
            self.fleet.each(executor.owned()).flat_map(|it| it.record.history.latest.open_span());
        let known = [executor.vitals.durable, executor.vitals.watermarks.latest];
        let mark = spans.map(|it| it.from).chain(known).max().unwrap_or_default();
        let (name, now_ms) = (executor.name.clone(), self.now_ms());
        self.membership.raise_mark(log, mark, &mut self.unsaved);
        self.membership.note_seal(log, end, name, now_ms, &mut self.unsaved);
        self.membership.boots().get(&log).is_some_and(BootRecord::is_short)
    }

    /// Goes on with what an earlier leader has found.
    pub(super) fn inherit_short_logs(&mut self) {
        let boots = Vec::from_iter(self.membership.boots().keys().copied());
        boots.into_iter().for_each(|log| self.search_if_short(log));
    }

    pub(super) fn search_if_short(&mut self, log: Boot) {
        let record = self.membership.boots().get(&log).filter(|it| it.is_short());
        let Some(BootRecord { durable, seal: Some(seal), .. }) = record else { return };
        let loss = Loss { log, end: seal.end, mark: *durable };
        tracing::error!(%log, end = %loss.end, mark = %loss.mark, "{LOST_RECORDS}");
        let losses = self.short_logs.losses.entry(seal.executor.clone()).or_default();
        losses.extend(seal.at_ms.iter().map(|&at_ms| (at_ms, loss)));
        self.short_logs.search_from = Some(Bound::Unbounded);
        self.fleet.programs().values().for_each(|it| self.short_logs.look_at(it));
        self.stop_the_condemned();
    }

    pub(super) fn tick_short_logs(&mut self) {
        for _ in 0..SEARCHED_PER_TICK {
            let Some(from) = self.short_logs.search_from else { break };
            let next = self.fleet.first_from(from);
            self.fleet.each(&next).for_each(|it| self.short_logs.look_at(it));
            self.short_logs.search_from = next.map(Bound::Excluded);
        }
        self.stop_the_condemned();
    }

    fn stop_the_condemned(&mut self) {
        for id in self.short_logs.condemned.clone() {
            match self.fleet.program(id).and_then(|it| it.record.owner()) {
                Some(_) => self.order_release(id, Ending::Diverged),
                None => _ = self.stop_if_condemned(id),
            }
        }
    }

    /// For a program that has no owner. Its past then says that it diverged, so it is stopped only once for each loss.
    pub(super) fn stop_if_condemned(&mut self, id: ProgramId) -> bool {
        if !self.short_logs.condemned.remove(&id) {
            return false;
        }
        let clock = self.sleep_clock();
        let Some(mut program) = self.fleet.program_mut(id) else { return false };
        let (ProgramRecord { past, history, .. }, mut why) = (&mut program.record, None);
        for incarnation in past {
            let Some(Loss { log, end, mark }) = self.short_logs.loss_in(incarnation) else {
                continue;
            };
            incarnation.ending = Ending::Diverged;
            history.cut(log, end);
            let executor = &incarnation.executor;
            why = Some(format!(
                "{LOST_RECORDS}: it had confirmed {mark} entries of the log of {executor}, and has only {end}"
            ));
        }
        let Some(why) = why else { return false };
        if program.record.long_sleep.is_some() {
            program.end_long_sleep(clock);
        }
        // One that has failed too must not be brought back with the others that have.
        let may_run = program.record.outcome.is_none() || program.health().is_some();
        drop(program);
        if may_run {
            self.sleeper_copies.handle_wake(id);
            let help = "the program may have forgotten what it has shown or done; \
                        `driftwood retry NAME` accepts that, and goes on from what is left";
            self.end_program(id, Outcome::Diverged(format!("{why}\n{help}")));
        } else {
            self.record_event_of(id, why);
            self.unsaved.urgently(Key::Program(id));
        }
        true
    }

    pub(super) fn short_logs_problem(&self) -> Option<String> {
        let programs = self.fleet.each(&self.short_logs.condemned);
        Names::from_iter(programs.map(|it| &it.spec.name))
            .programs_are(&format!("about to stop as diverged, since {LOST_RECORDS}"))
    }
}
