//! How far each rewind has got.
//!
//! ```text
//!   a program that runs:  review ─▶ Release ─▶ Released ─┐
//!   one that does not:                                   ├─▶ review ─▶ one commit
//! ```
//!
//! The first review only spares a program the stall of a rewind that would be refused. None of this is saved: until
//! the commit the program has merely been released, so any leader that knows of no rewind lets it go on.

use std::collections::BTreeMap;
use std::time::Duration;

use driftwood_protocol::ProgramId;
use driftwood_protocol::rewind::{Found, NotFound, Purpose};

use super::fleet::{Fleet, Program};
use super::reviews::{Question, refusal_of};
use crate::view::Refusal;
use crate::view::RefusalKind::{Conflict, Pending};

/// A rewind that nobody has asked about for so long is called off.
const FORGET_AFTER: Duration = Duration::from_secs(5);
/// So is one that has kept its program from running for so long, as when a store is down.
const HALT_MAX: Duration = Duration::from_secs(120);
/// Or whose reviews have come to nothing so often, since the program may be the cause.
const TRIES_MAX: u32 = 8;
const PAUSE: Duration = Duration::from_millis(250);

#[derive(Default)]
pub struct Rewinds {
    pending: BTreeMap<ProgramId, PendingRewind>,
    /// For each program whose rewind has yet to be in a commit, the fork that must be in the same one.
    unsaved: BTreeMap<ProgramId, ProgramId>,
}

struct PendingRewind {
    request: String,
    polled_at: Duration,
    /// Since when the program must not be given an owner.
    halted_at: Option<Duration>,
    has_ordered_release: bool,
    purpose: Purpose,
    question: Option<Question>,
    answer: Option<Result<Box<Found>, NotFound>>,
    tries: u32,
    ask_at: Duration,
}

/// What a rewind needs next.
pub enum Step {
    Wait(&'static str),
    Review(Purpose),
    Release,
    Commit(Box<Found>),
}

impl Rewinds {
    /// Asking again each time lets it outlast failovers and moves. A refusal other than `Pending` ends it.
    pub fn poll(
        &mut self,
        program: &Program,
        request: &str,
        fleet: &Fleet,
        now: Duration,
    ) -> Result<Step, Refusal> {
        let pending = self.pending.entry(program.id()).or_insert_with(|| PendingRewind {
            request: request.to_owned(),
            polled_at: now,
            halted_at: None,
            has_ordered_release: false,
            purpose: Purpose::Rewind,
            question: None,
            answer: None,
            tries: 0,
            ask_at: now,
        });
        if pending.request != request {
            return Err(Pending.because(format!("`{}` is being rewound", program.spec.name)));
        }
        pending.polled_at = now;
        pending.next_step(program, fleet, now).inspect_err(|_| self.end(program.id()))
    }

    pub fn handle_asked(&mut self, id: ProgramId, question: Question) {
        self.pending.entry(id).and_modify(|it| it.question = Some(question));
    }

    /// Returns the answer if no rewind has asked that question.
    pub fn handle_answer(
        &mut self,
        number: u64,
        answer: Result<Box<Found>, NotFound>,
    ) -> Option<Result<Box<Found>, NotFound>> {
        let has_asked = |it: &&mut PendingRewind| it.question.is_some_and(|it| it.number == number);
        let Some(pending) = self.pending.values_mut().find(has_asked) else { return Some(answer) };
        pending.answer = Some(answer);
        None
    }

    pub fn questions(&self) -> impl Iterator<Item = Question> {
        self.pending.values().filter_map(|it| it.question)
    }

    pub fn handle_tick(&mut self, now: Duration) {
        self.pending.retain(|_, it| now < it.polled_at + FORGET_AFTER);
    }

    pub fn end(&mut self, id: ProgramId) {
        self.pending.remove(&id);
    }

    pub fn end_if(&mut self, id: ProgramId, is_its_request: fn(&str) -> bool) {
        if self.pending.get(&id).is_some_and(|it| is_its_request(&it.request)) {
            self.end(id);
        }
    }

    pub fn is_pending(&self, id: ProgramId, request: &str) -> bool {
        self.pending.get(&id).is_some_and(|it| it.request == request)
    }

    pub fn is_halted(&self, id: ProgramId) -> bool {
        self.pending.get(&id).is_some_and(|it| it.halted_at.is_some())
    }

    pub fn handle_decided(&mut self, id: ProgramId, kept: ProgramId) {
        self.unsaved.insert(id, kept);
    }

    /// The fork whose first record must be saved together with the next of this program.
    pub fn unsaved_fork(&self, id: ProgramId) -> Option<ProgramId> {
        self.unsaved.get(&id).copied()
    }

    pub fn handle_saving(&mut self, id: ProgramId) {
        self.unsaved.remove(&id);
    }
}

impl PendingRewind {
    fn next_step(
        &mut self,
        program: &Program,
        fleet: &Fleet,
        now: Duration,
    ) -> Result<Step, Refusal> {
        let name = &program.spec.name;
        let cannot = |why: &str| Conflict.because(format!("cannot rewind `{name}`: {why}"));
        let refusal = |why| refusal_of(why, "rewind", name, &format!("rewind {name}"));
        let may_run = program.needs_module() && !program.record.stopping;
        if program.removed || !may_run && !program.record.has_exited_with_way_back() {
            // Anchors have been told that it will never come back.
            return Err(cannot("it has ended"));
        }
        let would_run = program.record.outcome.is_none();
        if would_run && self.halted_at.is_some_and(|at| now >= at + HALT_MAX) {
            return Err(cannot("its past was not read in time").help("see `driftwood status`"));
        }
        if let Some(question) = self.question.take() {
            let is_moot = !question.is_about(program);
            // A segment that it has missed may have been merged into another.
            let may_have_raced = question.has_old_segments(program) && self.tries < TRIES_MAX;
            match self.answer.take() {
                None if question.stands(program, fleet) => {
                    self.question = Some(question);
                    return Ok(Step::Wait("its past is being replayed"));
                }
                Some(Ok(_)) if !question.is_final() => {
                    self.purpose = Purpose::RewindAgain;
                    self.halted_at.get_or_insert(now);
                }
                Some(Ok(found)) if !(is_moot || may_have_raced && found.alarms_in_doubt > 0) => {
                    return Ok(Step::Commit(found));
                }
                Some(Err(why @ NotFound::Refused { .. })) => return Err(refusal(why)),
                // What a running program's history has named may have been deleted since.
                Some(Err(why @ NotFound::Unreadable(_)))
                    if question.is_final() && !is_moot && !may_have_raced =>
                {
                    return Err(refusal(why));
                }
                Some(Err(why)) if self.tries >= TRIES_MAX => return Err(refusal(why)),
                _ => (self.tries, self.ask_at) = (self.tries + 1, now + PAUSE * self.tries),
            }
        }
        if program.record.owner().is_none() {
            (self.halted_at, self.has_ordered_release) = (self.halted_at.or(Some(now)), false);
        } else if let Some(halted_at) = self.halted_at {
            let refused = program.placement_failure.as_ref().filter(|it| it.at >= halted_at);
            return match refused.filter(|_| self.has_ordered_release) {
                _ if program.releasing.is_some() => Ok(Step::Wait("it is being stopped")),
                Some(refused) => Err(cannot(&refused.text).help("it runs on as it was")),
                None => {
                    self.has_ordered_release = true;
                    Ok(Step::Release)
                }
            };
        }
        // An order that names its present spec must not go with a record of the incarnation before.
        let is_unsaved = program.records().any(|it| it.owner() != program.record.owner())
            || program.saved.as_ref().is_none_or(|it| it.epoch != program.record.epoch);
        Ok(match is_unsaved || now < self.ask_at {
            true => Step::Wait("it is being stopped"),
            false => Step::Review(self.purpose),
        })
    }
}
