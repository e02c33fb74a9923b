//! The programs that are not attached: which to ask about, when, and which to forget.
//!
//! Nothing here visits a program that is attached, and those that nobody waits for go a page at a time.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Waker;

use driftwood_protocol::ProgramId;
use driftwood_protocol::round::Round;

/// How many programs without peers are asked about again in one round.
pub const IDLE_PER_ROUND: usize = 256;

/// Why a program's record needs attention.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Need {
    /// Peers wait for it.
    Awaited,
    /// Nobody does, but its next incarnation must be checked against what it has done here.
    Idle,
    /// It only fences zombies.
    Obsolete,
}

#[derive(Clone, Debug, Default)]
pub struct Search {
    /// With the round in which each became so.
    awaited: BTreeMap<ProgramId, Round>,
    obsolete: BTreeMap<ProgramId, Round>,
    idle: BTreeSet<ProgramId>,
    next_idle: ProgramId,
    /// Those that the leader is to be asked about now, and who waits to do that.
    urgent: BTreeSet<ProgramId>,
    waker: Option<Waker>,
    /// Those of them that it has not answered: since the last timeout, and from before it.
    unanswered: [BTreeSet<ProgramId>; 2],
    /// The round of the first question since the leader last answered any.
    silent_since: Option<Round>,
}

impl Search {
    pub fn set_need(&mut self, id: ProgramId, need: Option<Need>, now: Round) {
        for (kind, all) in
            [(Need::Awaited, &mut self.awaited), (Need::Obsolete, &mut self.obsolete)]
        {
            match need == Some(kind) {
                true => _ = all.entry(id).or_insert(now),
                false => _ = all.remove(&id),
            }
        }
        match need == Some(Need::Idle) {
            true => self.idle.insert(id),
            false => self.idle.remove(&id),
        };
    }

    /// Has the program asked about before the next round.
    pub fn hurry(&mut self, id: ProgramId) {
        self.urgent.insert(id);
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    /// Wakes `waker` at the next [`Self::hurry`].
    pub fn watch(&mut self, waker: &Waker) {
        self.waker = Some(waker.clone());
    }

    pub fn awaited(&self) -> impl ExactSizeIterator<Item = ProgramId> {
        self.awaited.keys().copied()
    }

    /// Those that have been awaited for a whole round.
    pub fn overdue(&self, now: Round) -> Vec<ProgramId> {
        let overdue = self.awaited.iter().filter(|(_, since)| is_a_round_ago(**since, now));
        overdue.map(|(id, _)| *id).collect()
    }

    /// What to ask the leader now.
    pub fn poll_urgent(&mut self, now: Round) -> Vec<ProgramId> {
        let mut urgent = Vec::from_iter(std::mem::take(&mut self.urgent));
        urgent.retain(|id| self.awaited.contains_key(id) || self.idle.contains(id));
        self.unanswered[0].extend(urgent.iter().filter(|id| self.awaited.contains_key(id)));
        self.note_questions(urgent, now)
    }

    /// What to ask the leader as a round begins.
    pub fn poll_repeats(&mut self, now: Round) -> Vec<ProgramId> {
        let idle = self.idle.range(self.next_idle..).chain(self.idle.range(..self.next_idle));
        let mut repeats = Vec::from_iter(idle.take(IDLE_PER_ROUND).copied());
        self.next_idle = ProgramId(repeats.last().map_or(0, |last| last.0.wrapping_add(1)));
        repeats.extend(self.awaited());
        self.note_questions(repeats, now)
    }

    pub fn handle_answer(&mut self, id: ProgramId) {
        self.unanswered.iter_mut().for_each(|all| _ = all.remove(&id));
        self.silent_since = None;
    }

    /// Whether the leader has left every question unanswered for a whole round.
    pub fn is_leader_silent(&self, now: Round) -> bool {
        self.silent_since.is_some_and(|since| is_a_round_ago(since, now))
    }

    /// Whether [`Self::handle_timeout`] has anything to do.
    pub fn awaits_answers(&self) -> bool {
        self.unanswered.iter().any(|all| !all.is_empty())
    }

    /// Returns the urgent questions that were already unanswered at the last timeout.
    pub fn handle_timeout(&mut self) -> Vec<ProgramId> {
        self.unanswered.swap(0, 1);
        let late = std::mem::take(&mut self.unanswered[0]);
        late.into_iter().filter(|id| self.awaited.contains_key(id)).collect()
    }

    /// Takes out those that have been obsolete since before `round` began.
    pub fn take_obsolete(&mut self, round: Round) -> Vec<ProgramId> {
        self.obsolete.extract_if(.., |_, since| *since < round).map(|(id, _)| id).collect()
    }

    fn note_questions(&mut self, questions: Vec<ProgramId>, now: Round) -> Vec<ProgramId> {
        if !questions.is_empty() {
            self.silent_since.get_or_insert(now);
        }
        questions
    }
}

fn is_a_round_ago(then: Round, now: Round) -> bool {
    then.0 + 1 < now.0
}
