//! Where each program stands in one rollout, and which go next. None of it is saved: a new leader finds the programs
//! of which something is still due, and begins again with three.
//!
//! ```text
//!   unsorted ─▶ queued ─▶ tried ─┬─▶ on probation ─▶ done
//!                          ▲     ├─▶ waiting ─┐
//!                          │     └─▶ noted    │
//!                          └──────────────────┘
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::{Boot, Epoch, ProgramId};

use super::due::{Aim, Due};
use super::pace::Pace;
use super::probation::{AT_RISK_MAX, Probations};
use super::waiting::{BRIEF_WAIT, Waiting};
use crate::cluster::fleet::{Activity, Cohort, Fleet, Program};
use crate::view::{Hitch, Stop};

/// How many programs are looked at in a tick, to sort them or to find some whose executors have room.
pub const LOOKS_PER_TICK: usize = 512;
/// By then an order that waits for the end of a turn has started the new code, and takes no more CPU.
const STARTS_WITHIN: Duration = Duration::from_secs(2);

/// The order in which programs are tried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Rank {
    Awake,
    /// So that none is woken for code that fails.
    Asleep,
    /// It has refused an earlier upgrade, and must not stop each rollout before the others have been tried.
    Refused,
    /// It gets no answers, and so shows little. Those wait until all others have been watched.
    Held,
}

const RANKS: [Rank; 4] = [Rank::Awake, Rank::Asleep, Rank::Refused, Rank::Held];

#[derive(Clone, Copy)]
pub struct Try {
    pub since: Duration,
    /// How long an order waits for the program to be between turns.
    pub wait: Duration,
    /// The program's, as it began.
    pub epoch: Epoch,
    pub has_rewound: bool,
    owner: Option<Boot>,
}

pub struct Roll {
    /// A rollback goes to code that has run before, so it needs no probation and never stops.
    is_trusted: bool,
    unsorted: BTreeSet<ProgramId>,
    /// Those of the unsorted and the queued that have the revision already, and may yet have to be rewound.
    untried_with_revision: BTreeSet<ProgramId>,
    queue: BTreeSet<(Rank, ProgramId)>,
    has_reached_held: bool,
    pub tries: BTreeMap<ProgramId, Try>,
    pub probations: Probations,
    pub waiting: Waiting,
    /// Those for which it can do no more.
    pub noted: BTreeMap<ProgramId, (Hitch, String)>,
}

impl Roll {
    pub fn new(app: &str, aim: Aim, fleet: &Fleet) -> Self {
        let cohorts = || fleet.cohorts(app).filter(|it| aim.concerns(&it.spec));
        let is_its = |id: &ProgramId| !aim.rollout.spares(*id);
        let with_revision = cohorts().filter(|it| aim.is_met_by(&it.spec));
        let is_trusted = aim.rollout.is_rollback();
        Self {
            is_trusted,
            unsorted: cohorts().flat_map(Cohort::all).filter(is_its).collect(),
            untried_with_revision: with_revision.flat_map(Cohort::all).collect(),
            queue: BTreeSet::new(),
            has_reached_held: is_trusted,
            tries: BTreeMap::new(),
            probations: Probations::default(),
            waiting: Waiting::default(),
            noted: BTreeMap::new(),
        }
    }

    pub fn not_tried(&self) -> usize {
        self.unsorted.len() + self.queue.len()
    }

    /// Without those that are listed as waiting.
    pub fn under_way(&self) -> usize {
        self.tries.keys().filter(|it| !self.waiting.contains(**it)).count()
    }

    /// How many have the revision, and are still counted as under way or not tried.
    pub fn unfinished_with_revision(&self, has_revision: impl Fn(ProgramId) -> bool) -> usize {
        self.untried_with_revision.len() + self.tries.keys().filter(|it| has_revision(**it)).count()
    }

    pub fn is_settled(&self, has_stopped: bool) -> bool {
        self.unsorted.is_empty()
            && (has_stopped || self.queue.is_empty())
            && self.under_way() + self.probations.len() == 0
    }

    pub fn is_finished(&self) -> bool {
        self.is_settled(false) && self.waiting.len() == 0
    }

    pub fn why_stop(&self) -> Option<Stop> {
        match () {
            () if self.is_trusted => None,
            () if self.probations.has_failed_in_a_row() => Some(Stop::FailedInARow),
            () => (self.are_held_next() && self.probations.has_only_failed())
                .then_some(Stop::OnlyFailed),
        }
    }

    pub fn poll_unsorted(&mut self) -> Option<ProgramId> {
        self.unsorted.pop_first().inspect(|it| _ = self.untried_with_revision.remove(it))
    }

    /// Call it again whenever the program wakes or ends. One that has woken goes ahead of the sleepers.
    pub fn sort(&mut self, program: &Program, aim: Aim, now: Duration) {
        let id = program.id();
        let is_outdated = self.noted.get(&id).is_some_and(|it| match it.0 {
            Hitch::HadFailed => program.record.outcome.is_none(),
            Hitch::Failed if it.1 == program.refusal_until_retry().error => true,
            hitch => hitch == Hitch::FromBackup,
        });
        if is_outdated {
            self.noted.remove(&id);
        }
        match aim.due_of(program) {
            Due::Nothing => return self.forget(id),
            Due::AfterRelease => return self.note(id, Hitch::FromBackup, String::new()),
            _ => {}
        }
        if self.waiting.contains(id) {
            self.waiting.handle_running(id, program.record.epoch, now);
        } else if !self.tries.contains_key(&id) && !self.noted.contains_key(&id) {
            let rank = match program.activity {
                _ if program.record.hold.is_handing_back() => Rank::Awake,
                _ if program.record.hold.is_held() => Rank::Held,
                _ if program.has_refused_upgrade() => Rank::Refused,
                Activity::Running => Rank::Awake,
                _ => Rank::Asleep,
            };
            self.dequeue(id);
            self.queue.insert((rank, id));
            self.untried_with_revision.extend(aim.is_met_by(&program.spec).then_some(id));
        }
    }

    fn forget(&mut self, id: ProgramId) {
        self.dequeue(id);
        self.waiting.forget(id);
    }

    /// Begins as many tries as the risk and the executors allow, and returns those.
    pub fn begin_tries(&mut self, mut pace: Pace, fleet: &Fleet, now: Duration) -> Vec<ProgramId> {
        let is_repeat = |id: &ProgramId| self.waiting.contains(*id);
        let starting =
            self.tries.iter().filter(|(id, it)| !is_repeat(id) || now < it.since + STARTS_WITHIN);
        starting.for_each(|(_, it)| pace.count(it.owner));

        let may_risk = if self.is_trusted { AT_RISK_MAX } else { self.probations.may_risk() };
        let room = may_risk.saturating_sub(self.tries.len() + self.probations.len());
        // Programs that wait must not keep the others from their first try.
        let for_repeats = if self.queue.is_empty() { may_risk } else { may_risk / 2 };
        let for_repeats = for_repeats.saturating_sub(self.tries.len() - self.under_way());
        self.has_reached_held |= self.are_held_next() && !self.probations.has_only_failed();
        let last_rank = match (self.unsorted.is_empty(), self.has_reached_held) {
            (false, _) if !self.is_trusted => Rank::Awake,
            (_, false) => Rank::Refused,
            (_, true) => Rank::Held,
        };

        let owner = |id: &ProgramId| fleet.programs().get(id).and_then(|it| it.record.owner());
        let repeats = self.waiting.due(now).take(LOOKS_PER_TICK);
        let mut chosen =
            Vec::from_iter(repeats.filter(|it| pace.admit(owner(it))).take(room.min(for_repeats)));
        let queued = self.queue.iter().take_while(|it| it.0 <= last_rank).take(LOOKS_PER_TICK);
        let room = room - chosen.len();
        chosen.extend(queued.map(|it| it.1).filter(|it| pace.admit(owner(it))).take(room));
        for &id in &chosen {
            self.dequeue(id);
            let wait =
                if self.waiting.contains(id) { self.waiting.handle_asked(id) } else { BRIEF_WAIT };
            let epoch = fleet.program(id).map(|it| it.record.epoch).unwrap_or_default();
            self.tries
                .insert(id, Try { since: now, wait, epoch, has_rewound: false, owner: owner(&id) });
        }
        chosen
    }

    /// Nothing more is due of the program. One that has not run anew proves nothing.
    pub fn handle_done(&mut self, id: ProgramId, has_run_anew: bool, now: Duration) {
        self.end_try(id);
        if has_run_anew && !self.is_trusted {
            self.probations.begin(id, self.not_tried() > 0, now);
        }
    }

    pub fn handle_busy(&mut self, program: &Program, why: String, now: Duration) {
        self.tries.remove(&program.id());
        self.waiting.add(program.id(), program.record.epoch, why, now);
    }

    pub fn note(&mut self, id: ProgramId, hitch: Hitch, why: String) {
        self.end_try(id);
        self.noted.insert(id, (hitch, why));
    }

    /// Returns whether the program was in its upgrade, or on probation.
    pub fn end_risk(&mut self, id: ProgramId) -> bool {
        self.end_try(id) | self.probations.forget(id)
    }

    /// Returns the programs that were being tried, which will be sorted again.
    pub fn call_off_tries(&mut self) -> Vec<ProgramId> {
        let ids = Vec::from_iter(self.tries.keys().copied());
        for &id in &ids {
            self.end_try(id);
            self.unsorted.insert(id);
        }
        ids
    }

    fn end_try(&mut self, id: ProgramId) -> bool {
        self.forget(id);
        self.tries.remove(&id).is_some()
    }

    fn dequeue(&mut self, id: ProgramId) {
        self.unsorted.remove(&id);
        self.untried_with_revision.remove(&id);
        RANKS.iter().for_each(|rank| _ = self.queue.remove(&(*rank, id)));
    }

    fn are_held_next(&self) -> bool {
        !self.has_reached_held
            && self.queue.first().is_some_and(|it| it.0 == Rank::Held)
            && self.unsorted.len() + self.under_way() + self.probations.len() == 0
    }
}
