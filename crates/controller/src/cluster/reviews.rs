//! Has an executor find a moment of a program's past, for a fork or a rewind.

use std::sync::Arc;

use driftwood_protocol::control::{Incarnation, Order, Outcome};
use driftwood_protocol::fork::Rescue;
use driftwood_protocol::past::Place;
use driftwood_protocol::refuge::OldCode;
use driftwood_protocol::rewind::{Before, Found, NotFound, Period, Purpose, Review};
use driftwood_protocol::{Boot, History, Position};
use rand::Rng;

use super::fleet::{Fleet, Program};
use super::policies::recovery;
use super::rewinding::Rewinder;
use super::{Cluster, SessionId};
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, Unavailable};

/// Each makes the next one's record longer.
const GENERATIONS_MAX: usize = 16;

/// A [`Review`] that has been asked for.
#[derive(Clone, Copy)]
pub struct Question {
    /// Random, as the answer may reach a later leader.
    pub number: u64,
    of: Incarnation,
    /// If the program had an owner, it is that one.
    executor: Boot,
    had_owner: bool,
    /// The question, or its answer, may be lost with this connection.
    session: Option<SessionId>,
    /// The serial that the next segment of its history would have had.
    next_segment: u64,
}

impl Question {
    /// Who has been asked, and under which number.
    pub fn replay(&self) -> (Boot, u64) {
        (self.executor, self.number)
    }

    /// Whether an answer may still come, and would be about the program as it is.
    pub fn stands(&self, program: &Program, fleet: &Fleet) -> bool {
        let session = fleet.executor(self.executor).and_then(|it| it.presence.session);
        session.is_some() && session == self.session && self.is_about(program)
    }

    pub fn is_about(&self, program: &Program) -> bool {
        program.incarnation() == self.of
            && program.record.owner().is_some() == self.had_owner
            && !program.removed
    }

    /// Whether a segment has been written since, which may have replaced one that the review was told to read.
    pub fn has_old_segments(&self, program: &Program) -> bool {
        program.record.archive.next_serial() != self.next_segment
    }

    /// Whether the program had stopped, so that the answer covers all that it has ever done.
    pub fn is_final(&self) -> bool {
        !self.had_owner
    }
}

/// `verb` is what was asked for, and `command` how to ask again, less the moment.
pub fn refusal_of(why: NotFound, verb: &str, name: &str, command: &str) -> Refusal {
    let cannot = |why| format!("cannot {verb} `{name}`: {why}");
    match why {
        NotFound::Interrupted(why) => {
            Unavailable.because(format!("the replay of `{name}` was interrupted: {why}"))
        }
        NotFound::Unreadable(why) => Conflict.because(cannot(why)),
        NotFound::Refused { why, choices } if choices.is_empty() => {
            Conflict.because(cannot(why)).help(format!(
                "`driftwood trace {name}` lists what is kept, which is little without `[history]`"
            ))
        }
        NotFound::Refused { why, choices } => {
            let lines = choices.iter().map(|(turn, what)| format!("\n  --before {turn}  {what}"));
            let help = format!("give `driftwood {command}` one of:{}", String::from_iter(lines));
            Conflict.because(cannot(why)).help(help)
        }
    }
}

/// How much of the past counts, and what is left behind.
pub fn rescue_at(found: &Found, period: &Period, is_paused: bool) -> Rescue {
    Rescue {
        chunks: found.chunks,
        is_before_upgrade: period.is_old_code,
        is_paused,
        inputs_left_out: found.turns.map_or(u64::from(found.is_unfinished), |it| it.count()),
        effects: found.effects.clone(),
        unlisted_effects: found.unlisted_effects,
        turns: found.turns,
        files: found.files.clone(),
        ..Rescue::default()
    }
}

/// A moment before the last of those forks and rewinds is never refused.
pub fn check_depth(period: &Period) -> Result<(), Refusal> {
    if period.lineage.parent.as_ref().is_none_or(|it| it.forks.len() < GENERATIONS_MAX) {
        return Ok(());
    }
    Err(Conflict
        .because(format!(
            "`{}` has been forked or rewound too often in a row, and has failed each time before its first checkpoint",
            period.spec.name
        ))
        .help("name an earlier turn or `upgrade` with `--before`, or roll its app back"))
}

impl Program {
    /// Whether only a pause kept the code of this period from failing.
    pub fn was_paused_in(&self, period: &Period) -> bool {
        let in_refuge = self.refuges_code().filter(|_| period.is_old_code);
        self.old_code_of(&period.spec.uid).unwrap_or(in_refuge).is_some_and(|it| it.was_paused)
    }

    /// What is known of the code with this `uid`, if the moment at which that handed over is kept.
    pub fn old_code_of(&self, uid: &String) -> Option<Option<&OldCode>> {
        let in_refuge = self.refuges_code().filter(|_| self.spec.predecessor.as_ref() == Some(uid));
        let in_archive = self.record.archive.hand_overs().find(|it| it.0 == uid);
        in_archive.map(|it| it.1).or(in_refuge.map(Some))
    }

    fn refuges_code(&self) -> Option<&OldCode> {
        self.record.history.refuge.as_ref()?.old_code.as_ref()
    }
}

impl Cluster {
    /// An owner is asked itself, since only that knows how far its log is durable.
    pub(super) fn ask_for_review(
        &mut self,
        of: Incarnation,
        before: Option<Before>,
        purpose: Purpose,
        by: Rewinder,
    ) -> Result<Question, Refusal> {
        let number = self.leader.rng.random();
        let program = self.surviving(of.program)?;
        // A fork has nothing to remember of the end, so the index is enough for it.
        let has_only_points = !program.has_past() && purpose == Purpose::Fork;
        let mut history = self.history_to_end(program).unwrap_or_default();
        let executor = match self.fleet.owner_of(program) {
            Some(owner) => {
                history.narrow(owner.vitals.watermarks);
                owner.boot
            }
            None => self.place(&recovery::rescuer(program))?,
        };
        let session = self.fleet.executor(executor).and_then(|it| it.presence.session);
        let had_owner = program.record.owner().is_some();
        let next_segment = program.record.archive.next_serial();
        let review =
            Review { purpose, has_only_points, ..self.review(program, history, before, by) };
        self.order(executor, Order::Review(number, Box::new(review)));
        Ok(Question { number, of, executor, had_owner, session, next_segment })
    }

    pub(super) fn handle_reviewed(&mut self, number: u64, answer: Result<Box<Found>, NotFound>) {
        self.progressed = true;
        if let Some(answer) = self.rewinds.handle_answer(number, answer) {
            self.handle_review_for_fork(number, answer);
        }
    }

    /// The part of the program's present history that has the moment. A checkpoint may have displaced it.
    pub(super) fn period_of(&self, program: &Program, found: &Found) -> Option<Period> {
        if let Some(then) = &found.archived {
            let period =
                Period::archived(&self.past_of(program), &program.spec, then, found.chunks);
            return period.filter(|it| self.may_use_module(&it.spec.module));
        }
        let mut history = self.history_to_end(program)?;
        if let Some(owner) = self.fleet.owner_of(program) {
            let durable = found.durable.max(owner.vitals.durable);
            history.close(Position(0)..durable, owner.vitals.watermarks);
        }
        let mut periods =
            self.review(program, history, None, Rewinder::Operator).periods().into_iter();
        periods.find(|it| it.has(found) && it.reaches_end == found.reaches_end)
    }

    /// What leads to the last thing that it has done. Once it has ended, only its points may.
    pub(super) fn history_to_end(&self, program: &Program) -> Option<History> {
        if program.has_past() {
            return Some(program.record.history.clone());
        }
        let (past, uid) = (self.past_of(program), program.spec.uid.clone());
        let chunks = past.points.last().filter(|it| it.uid == uid)?.end.unwrap_or(u64::MAX);
        Some(History { latest: past.lineage_to(&Place { uid, chunks })?, ..History::default() })
    }

    fn review(
        &self,
        program: &Program,
        history: History,
        before: Option<Before>,
        by: Rewinder,
    ) -> Review {
        let handed_over = match by {
            _ if before != Some(Before::Upgrade) => None,
            Rewinder::Operator => program.spec.predecessor.clone(),
            Rewinder::Rollback => self.rollbacks_hand_over(program),
        };
        let handed_over = handed_over.filter(|uid| program.old_code_of(uid).is_some());
        let old_code = history.refuge.as_ref().and_then(|it| it.old_code.as_ref());
        let old_code = old_code.and_then(|old| self.apps.before_upgrade(&program.spec, old));
        let old_code = old_code.filter(|it| self.may_use_module(&it.module)).map(Arc::new);
        let old_code = old_code.filter(|it| handed_over.as_ref().is_none_or(|uid| it.uid == *uid));
        let has_failed = program.record.outcome.is_some();
        let has_diverged = matches!(program.record.outcome, Some(Outcome::Diverged(_)));
        let past = self.past_for(program, program.record.owner());
        let is_rollback = by != Rewinder::Operator;
        let (spec, purpose) = (program.spec.clone(), Purpose::Rewind);
        Review {
            spec,
            old_code,
            history,
            past,
            before,
            handed_over,
            is_rollback,
            has_failed,
            has_only_points: false,
            has_diverged,
            purpose,
        }
    }
}
