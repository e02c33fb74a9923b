//! Decides which past a fork gets.
//!
//! ```text
//!   the present moment:  Locate ─▶ Located ──┐
//!                                            ├─▶ one commit: the child's spec, and a history that names the past
//!   an earlier one:      Review ─▶ Reviewed ─┘
//! ```
//!
//! The parent takes no part. Its record changes only if it has failed, and hands its children over.

use std::time::Duration;

use driftwood_protocol::control::Incarnation;
use driftwood_protocol::fork::{Parent, Rescue};
use driftwood_protocol::permit::Hold;
use driftwood_protocol::rewind::{Found, Period};
use driftwood_protocol::{Boot, Lineage, Position, ProgramId, Spec};

use super::SessionId;
use super::fleet::{Fleet, Program};
use super::reviews::{Question, rescue_at};
use crate::records::ProgramRecord;
use crate::view::RefusalKind::Conflict;
use crate::view::{Fork, Refusal};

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
    /// An executor finds an earlier moment, once it has been asked.
    Review(Option<Question>),
    /// Nothing, until it has an owner and a checkpoint of its own.
    NotYet,
}

impl Source {
    fn session(&self, fleet: &Fleet) -> Option<SessionId> {
        let Self::Owner(asked) = self else { return None };
        fleet.executor(*asked)?.presence.session
    }
}

impl PendingFork {
    /// `clock` is long sleepers'.
    pub fn new(
        fork: Fork,
        question: u64,
        parent: &Program,
        fleet: &Fleet,
        clock: Duration,
    ) -> Result<Self, Refusal> {
        // Its kept points outlast its end.
        let has_points = fork.before.is_some() && parent.record.archive.has_points();
        if !parent.has_past() && !has_points {
            return Err(
                Conflict.because(format!("cannot fork `{}`: it has ended", parent.spec.name))
            );
        }
        let latest = &parent.record.history.latest;
        let source = match parent.long_sleep() {
            _ if fork.before.is_some() || parent.record.outcome.is_some() => Source::Review(None),
            Some(long_sleep) => {
                let slept_until_ns = Some(long_sleep.uptime_ns(clock));
                Source::Record(Lineage { slept_until_ns, ..latest.clone() })
            }
            // So no history ever names more than one other program.
            None if latest.parent.is_some() => Source::NotYet,
            None => parent.record.owner().map_or(Source::NotYet, Source::Owner),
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

    pub fn handle_asked(&mut self, question: Question) {
        (self.question, self.source) = (question.number, Source::Review(Some(question)));
    }

    pub fn is_reviewed(&self) -> bool {
        matches!(self.source, Source::Review(_))
    }

    /// Whether it is the fork of a failed program, which lacks only the turn of the failure.
    pub fn replaces_parent(&self) -> bool {
        self.is_reviewed() && self.fork.before.is_none()
    }

    /// Whether the parent is as it was when its review began.
    pub fn is_about(&self, parent: &Program) -> bool {
        matches!(self.source, Source::Review(Some(question)) if question.is_about(parent))
    }

    /// If not, the caller must ask again.
    pub fn is_worth_waiting_for(&self, parent: &Program, fleet: &Fleet) -> bool {
        let may_be_answered = match self.source {
            Source::Review(question) => return question.is_some_and(|it| it.stands(parent, fleet)),
            Source::Owner(_) => {
                self.session.is_some() && self.session == self.source.session(fleet)
            }
            Source::Record(_) | Source::NotYet => {
                parent.record.owner().is_none() || parent.record.history.latest.parent.is_some()
            }
        };
        may_be_answered && parent.incarnation() == self.parent && parent.record.outcome.is_none()
    }

    /// The parent's past, unless `owner` has lost it since it was asked.
    pub fn handle_located(&self, owner: Boot, durable: Position, fleet: &Fleet) -> Option<Lineage> {
        let parent =
            fleet.program(self.parent()).filter(|_| fleet.is_current(owner, self.parent))?;
        let (mut history, vitals) = (parent.record.history.clone(), &fleet.executor(owner)?.vitals);
        history.close(Position(0)..durable.max(vitals.durable), vitals.watermarks);
        Some(history.latest)
    }

    /// The first record of a fork that has all of its parent's `past`, and so may repeat whatever that does next.
    pub fn record(&self, parent: &Program, past: Lineage) -> ProgramRecord {
        let was_paused = parent.record.hold.is_paused();
        let (is_paused, breaks_effects) = (self.fork.paused || was_paused, !was_paused);
        let rescue = Rescue { chunks: u64::MAX, is_paused, breaks_effects, ..Rescue::default() };
        let rescue = is_paused.then_some(rescue);
        self.first_record(parent, (&parent.spec, past, rescue), true)
    }

    /// That of one which begins at an earlier moment.
    pub fn record_at(&self, parent: &Program, period: &Period, found: &Found) -> ProgramRecord {
        let is_paused = self.fork.paused
            || parent.record.hold.is_paused()
            || parent.was_paused_in(period)
            || self.replaces_parent() && found.has_timers_turn;
        // A parent that has failed does nothing more, and its last turn comes again only if somebody sends it.
        let needs_hold = !self.replaces_parent() || found.may_recur && !found.effects.is_empty();
        let rescue = Some(rescue_at(found, period, is_paused));
        self.first_record(parent, (&period.spec, period.lineage.clone(), rescue), needs_hold)
    }

    fn first_record(
        &self,
        parent: &Program,
        (spec, past, rescue): (&Spec, Lineage, Option<Rescue>),
        needs_hold: bool,
    ) -> ProgramRecord {
        let (request, labels) = (self.fork.request.clone(), parent.record.labels.clone());
        let mut record = ProgramRecord { request, labels, ..ProgramRecord::default() };
        if rescue.as_ref().is_some_and(|it| it.is_paused) {
            record.hold = Hold::Paused;
        } else if !self.fork.release && (needs_hold || parent.record.hold.is_held()) {
            record.hold = Hold::Held;
        }
        record.history.latest.parent = Some(Box::new(Parent::new(spec, past, rescue)));
        record
    }
}
