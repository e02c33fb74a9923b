//! Decides which past a fork gets.
//!
//! ```text
//!   a live parent:    Locate ─▶ Located ─┐
//!                                        ├─▶ one commit: the child's spec, and a history that names the past
//!   a failed parent:  Rescue ─▶ Rescued ─┘
//! ```
//!
//! The parent takes no part. Its record changes only if it has failed, and hands its children over.

use std::time::Duration;

use driftwood_protocol::control::{Incarnation, Outcome};
use driftwood_protocol::fork::{Parent, Rescue};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::{Boot, Checkpoint, Lineage, Position, ProgramId};

use super::fleet::{Fleet, Program};
use super::placer;
use super::policies::recovery;
use crate::records::ProgramRecord;
use crate::view::RefusalKind::{Conflict, Unavailable};
use crate::view::{Fork, Refusal};

/// A fork that has been asked for, and not made yet.
#[derive(Clone)]
pub struct PendingFork {
    pub fork: Fork,
    /// Random, as the answer may reach a later leader.
    pub question: u64,
    parent: Incarnation,
    source: Source,
}

/// What will tell where the parent's past ends.
#[derive(Clone)]
pub enum Source {
    /// It is a long sleeper, and this is all of its past.
    Record(Lineage),
    /// Its owner says how far its log is durable.
    Owner(Boot),
    /// It has failed, and this executor replays it.
    Rescuer(Boot),
    /// Nothing, until it has an owner and a checkpoint of its own.
    NotYet,
}

fn cannot_fork(parent: &Program, why: &str) -> Refusal {
    Conflict.because(format!("cannot fork `{}`: {why}", parent.spec.name))
}

impl PendingFork {
    /// `clock` is the cluster's.
    pub fn new(
        fork: Fork,
        question: u64,
        parent: &Program,
        fleet: &Fleet,
        now: Duration,
        clock: Duration,
    ) -> Result<Self, Refusal> {
        let latest = &parent.record.history.latest;
        let source = match (parent.long_sleep(), &parent.record.outcome) {
            (Some(long_sleep), _) => {
                let slept_until_ns = Some(long_sleep.uptime_ns(clock));
                Source::Record(Lineage { slept_until_ns, ..latest.clone() })
            }
            _ if !parent.has_past() => return Err(cannot_fork(parent, "it has ended")),
            (_, Some(Outcome::Diverged(_))) => {
                return Err(cannot_fork(parent, "its past cannot be replayed"));
            }
            (_, Some(_)) if latest.parent.is_some() => {
                let refusal = cannot_fork(parent, "it is a fork that failed at once");
                return Err(refusal.help("fork its parent"));
            }
            (_, Some(_)) => Source::Rescuer(placer::place(&recovery::rescuer(parent), fleet, now)?),
            // So no history ever names more than one other program.
            (_, None) if latest.parent.is_some() => Source::NotYet,
            (_, None) => parent.record.owner().map_or(Source::NotYet, Source::Owner),
        };
        Ok(Self { fork, question, parent: parent.incarnation(), source })
    }

    pub fn parent(&self) -> ProgramId {
        self.parent.program
    }

    pub fn source(&self) -> &Source {
        &self.source
    }

    pub fn is_rescue(&self) -> bool {
        matches!(self.source, Source::Rescuer(_))
    }

    /// If not, the caller must ask again.
    pub fn is_worth_waiting_for(&self, parent: &Program, fleet: &Fleet) -> bool {
        let may_be_answered = match self.source {
            Source::Owner(asked) | Source::Rescuer(asked) => {
                fleet.executor(asked).is_some_and(|it| it.presence.session.is_some())
            }
            Source::Record(_) | Source::NotYet => {
                parent.record.owner().is_none() || parent.record.history.latest.parent.is_some()
            }
        };
        may_be_answered
            && parent.incarnation() == self.parent
            && parent.record.outcome.is_some() == self.is_rescue()
    }

    /// The parent's past, unless `owner` has lost it since it was asked.
    pub fn handle_located(&self, owner: Boot, durable: Position, fleet: &Fleet) -> Option<Lineage> {
        let parent =
            fleet.program(self.parent()).filter(|_| fleet.is_current(owner, self.parent))?;
        let (mut history, vitals) = (parent.record.history.clone(), &fleet.executor(owner)?.vitals);
        history.close(Position(0)..durable.max(vitals.durable), vitals.watermarks);
        Some(history.latest)
    }

    /// The past that the rescuer has replayed, if the parent still has it.
    pub fn handle_rescued(
        &self,
        rescued: Result<(Checkpoint, Rescue), String>,
        parent: &Program,
    ) -> Result<(Lineage, Rescue), Refusal> {
        let (checkpoint, rescue) = rescued.map_err(|why| cannot_fork(parent, &why))?;
        let is_as_it_was = parent.incarnation() == self.parent
            && parent.record.outcome.is_some()
            && parent.has_past();
        let is_rescued =
            |it: &&Lineage| is_as_it_was && it.checkpoint == checkpoint && it.parent.is_none();
        let lineage = parent.record.history.lineages().find(is_rescued).cloned();
        Ok((lineage.ok_or_else(|| Unavailable.because("it has changed meanwhile"))?, rescue))
    }

    /// The fork's first record.
    pub fn record(&self, parent: &Program, past: Lineage, rescue: Option<Rescue>) -> ProgramRecord {
        let (request, labels) = (self.fork.request.clone(), parent.record.labels.clone());
        let mut record = ProgramRecord { request, labels, ..ProgramRecord::default() };
        // It may repeat whatever its parent does next. One that has failed does nothing more.
        if !self.fork.release && (!self.is_rescue() || parent.record.hold.is_held()) {
            record.hold = Hold::Held;
        }
        record.history.latest.parent = Some(Box::new(Parent::new(&parent.spec, past, rescue)));
        record
    }
}
