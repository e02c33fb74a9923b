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
use driftwood_protocol::{Boot, Checkpoint, Lineage, Position, ProgramId, Spec};

use super::fleet::{Fleet, Program};
use super::policies::recovery;
use super::{SessionId, placer};
use crate::records::ProgramRecord;
use crate::view::RefusalKind::{Conflict, Unavailable};
use crate::view::{Fork, Refusal};

/// Each makes the next one's record longer.
const FAILED_FORKS_MAX: usize = 16;

/// A fork that has been asked for, and not made yet.
#[derive(Clone)]
pub struct PendingFork {
    pub fork: Fork,
    /// Random, as the answer may reach a later leader.
    pub question: u64,
    parent: Incarnation,
    source: Source,
    /// The connection on which that was asked. The question, or its answer, may be lost with it.
    session: Option<SessionId>,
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

impl Source {
    fn session(&self, fleet: &Fleet) -> Option<SessionId> {
        let (Self::Owner(asked) | Self::Rescuer(asked)) = self else { return None };
        fleet.executor(*asked)?.presence.session
    }
}

pub fn cannot_fork(parent: &Program, why: &str) -> Refusal {
    Conflict.because(format!("cannot fork `{}`: {why}", parent.spec.name))
}

impl PendingFork {
    /// `clock` is long sleepers'.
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
            (_, Some(_))
                if latest.parent.as_ref().is_some_and(|it| it.forks.len() >= FAILED_FORKS_MAX) =>
            {
                let why = "too many forks in a row have failed before any had a checkpoint";
                return Err(cannot_fork(parent, why).help("fork its parent"));
            }
            (_, Some(_)) => Source::Rescuer(placer::place(&recovery::rescuer(parent), fleet, now)?),
            // So no history ever names more than one other program.
            (_, None) if latest.parent.is_some() => Source::NotYet,
            (_, None) => parent.record.owner().map_or(Source::NotYet, Source::Owner),
        };
        Ok(Self {
            fork,
            question,
            parent: parent.incarnation(),
            session: source.session(fleet),
            source,
        })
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
            Source::Owner(_) | Source::Rescuer(_) => {
                self.session.is_some() && self.session == self.source.session(fleet)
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
        let history = &parent.record.history;
        let lineage = match rescue.is_before_upgrade {
            true => history.refuge.as_ref().map(|it| &it.lineage),
            false => history.kept().find(|it| it.checkpoint == checkpoint),
        };
        let lineage = lineage.filter(|_| is_as_it_was).cloned();
        Ok((lineage.ok_or_else(|| Unavailable.because("it has changed meanwhile"))?, rescue))
    }

    /// The fork's first record. `spec` is that of its `past`.
    pub fn record(
        &self,
        parent: &Program,
        spec: &Spec,
        past: Lineage,
        mut rescue: Option<Rescue>,
    ) -> ProgramRecord {
        let (request, labels) = (self.fork.request.clone(), parent.record.labels.clone());
        let mut record = ProgramRecord { request, labels, ..ProgramRecord::default() };
        if parent.record.hold == Hold::Paused {
            // A fork with all its past is kept from failing in the same way.
            rescue.get_or_insert(Rescue { chunks: u64::MAX, is_paused: true, ..Rescue::default() });
        }
        // It may repeat whatever its parent does next. One that has failed does nothing more.
        let needs_hold = rescue.as_mut().is_none_or(|it| std::mem::take(&mut it.needs_hold));
        if rescue.as_ref().is_some_and(|it| it.is_paused) {
            record.hold = Hold::Paused;
        } else if !self.fork.release && (needs_hold || parent.record.hold.is_held()) {
            record.hold = Hold::Held;
        }
        record.history.latest.parent = Some(Box::new(Parent::new(spec, past, rescue)));
        record
    }
}
