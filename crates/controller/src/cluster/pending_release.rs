//! The search for proof that a running program can be rebuilt without its memory, which a release drops and a fork lacks.
//!
//! ```text
//!   a standby's files ─▶ the owner's files ─▶ the store, read by another executor ─▶ by the owner ─▶ refused
//! ```
//!
//! Any one of them will do. Unless a replica has replayed the journal, whoever is asked reads that too. The next is asked when the last has said no, or is slow. The leader asks, and not
//! the owner, since an owner that must be left often cannot reach its own disk or the store.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use driftwood_protocol::audit::{Check, Condition, Findings, Object, OwnCopy, Subject, Ticket};
use driftwood_protocol::{Boot, Checkpoint, Epoch, Lineage, ProgramId};

use super::audit::Audit;
use super::fleet::{Executor, Fleet, Program};

/// How long an executor has before the next is asked too, and a second more for each so many bytes.
const PATIENCE: Duration = Duration::from_millis(500);
const PATIENCE_BYTES_PER_S: u64 = 128 << 20;
/// The same for all of them together.
const GIVE_UP_AFTER: Duration = Duration::from_secs(15);
const GIVE_UP_BYTES_PER_S: u64 = 4 << 20;

pub const LACKS_RECORDS: &str =
    "part of its journal cannot be read, until its next checkpoint replaces that";

pub struct PendingRelease {
    pub epoch: Epoch,
    /// One that must land first, to show that the next owner could be saved.
    pub commit: u64,
    pub reads_journal: bool,
    /// Whether some executor could not read the journal.
    lacks_records: bool,
    /// What the saved history began with when the search did.
    start: Start,
    unasked: VecDeque<(Boot, Place)>,
    unanswered: BTreeMap<Ticket, Place>,
    proved_in: Option<Place>,
    ask_at: Duration,
    give_up_at: Duration,
}

/// A checkpoint, and whose layers it is made of. A new fork's are its parent's.
#[derive(PartialEq)]
struct Start(ProgramId, Checkpoint);

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Files,
    Store,
}

pub enum Step {
    Wait,
    Ask(Boot, Check),
    Proved,
    /// For this reason.
    Refuse(&'static str),
}

impl Start {
    fn of(id: ProgramId, lineage: &Lineage) -> Self {
        match &lineage.parent {
            Some(parent) => Self(parent.id, parent.checkpoint.clone()),
            None => Self(id, lineage.checkpoint.clone()),
        }
    }

    fn saved(program: &Program) -> Self {
        Self::of(program.id(), &program.saved.as_ref().unwrap_or(&program.record).history.latest)
    }

    fn time_to_read(&self, bytes_per_s: u64) -> Duration {
        let bytes = self.1.layers.iter().map(|it| it.bytes).fold(0, u64::saturating_add);
        Duration::from_secs(bytes / bytes_per_s)
    }
}

impl PendingRelease {
    pub fn new(
        program: &Program,
        fleet: &Fleet,
        commit: u64,
        reads_journal: bool,
        now: Duration,
    ) -> Self {
        let start = Start::saved(program);
        let destination = program.replica.as_ref().map(|it| it.host);
        let standbys =
            program.record.standbys.iter().copied().filter(|it| Some(*it) != destination);
        let hosts = destination.into_iter().chain(standbys).chain(program.record.owner());
        let mut hosts = Vec::from_iter(hosts.filter_map(|it| fleet.executor(it)));
        hosts.sort_by_key(|it| !it.presence.is_responsive());
        let has_files = |it: &&&Executor| {
            let is_holder = program.has_copy_on(it.boot) || program.record.owner() == Some(it.boot);
            is_holder && it.vitals.has_cache && !it.vitals.disk_hangs
        };
        let mut unasked =
            VecDeque::from_iter(hosts.iter().filter(has_files).map(|it| (it.boot, Place::Files)));
        unasked.retain(|_| !start.1.layers.is_empty());
        hosts.sort_by_key(|it| it.vitals.store_down);
        unasked.extend(hosts.iter().map(|it| (it.boot, Place::Store)));
        Self {
            epoch: program.record.epoch,
            commit,
            reads_journal,
            lacks_records: false,
            unasked,
            unanswered: BTreeMap::new(),
            // The journal has the whole life of a program that has no checkpoint.
            proved_in: (start.1.layers.is_empty() && !reads_journal).then_some(Place::Store),
            ask_at: now,
            give_up_at: now + GIVE_UP_AFTER + start.time_to_read(GIVE_UP_BYTES_PER_S),
            start,
        }
    }

    pub fn has_asked(&self, ticket: Ticket) -> bool {
        self.unanswered.contains_key(&ticket)
    }

    pub fn handle_findings(&mut self, findings: &Findings) {
        self.lacks_records |= findings.lacks_records;
        let place = self.unanswered.remove(&findings.ticket).filter(|place| match place {
            _ if findings.lacks_records => false,
            Place::Files => findings.own_copy == OwnCopy::Verified,
            Place::Store => findings.conditions.iter().all(|it| it.1 == Condition::Sound),
        });
        (self.proved_in, self.ask_at) = (self.proved_in.or(place), Duration::ZERO);
    }

    pub fn poll(
        &mut self,
        program: &Program,
        fleet: &Fleet,
        audit: &mut Audit,
        now: Duration,
    ) -> Step {
        // A proof counts only if the next leader would try that checkpoint, whichever record it found.
        let is_named = program.records().all(|record| {
            record.history.lineages().any(|it| Start::of(program.id(), it) == self.start)
        });
        if !is_named && Start::saved(program) != self.start {
            *self = Self {
                give_up_at: self.give_up_at,
                ..Self::new(program, fleet, self.commit, self.reads_journal, now)
            };
            return self.poll(program, fleet, audit, now);
        }
        let is_damaged = audit.is_damaged(self.start.0, &self.start.1);
        if is_damaged {
            self.proved_in.take_if(|it| *it == Place::Store);
            self.unasked.retain(|(_, place)| *place != Place::Store);
        }
        let is_exhausted =
            self.proved_in.is_none() && self.unasked.is_empty() && self.unanswered.is_empty();
        if self.proved_in.is_some() && is_named {
            Step::Proved
        } else if is_exhausted || now >= self.give_up_at {
            Step::Refuse(match () {
                () if is_damaged => "its checkpoint is damaged, and is being replaced",
                () if self.lacks_records => LACKS_RECORDS,
                () if !is_named => "the metadata store has not confirmed its checkpoint",
                () => "no copy of its checkpoint can be read just now",
            })
        } else {
            self.ask_next(program, fleet, audit, now).unwrap_or(Step::Wait)
        }
    }

    fn ask_next(
        &mut self,
        program: &Program,
        fleet: &Fleet,
        audit: &mut Audit,
        now: Duration,
    ) -> Option<Step> {
        let id = program.id();
        let is_due = self.proved_in.is_none() && now >= self.ask_at;
        let ((executor, place), ticket) =
            (self.unasked.pop_front_if(|_| is_due)?, audit.next_ticket());
        self.unanswered.insert(ticket, place);
        self.ask_at = now + PATIENCE + self.start.time_to_read(PATIENCE_BYTES_PER_S);
        let Start(whose, Checkpoint { layers, .. }) = &self.start;
        let (subject, objects, checkpoints) = match place {
            Place::Files if *whose == id => (id, Vec::new(), vec![layers.clone()]),
            // A new fork goes on from its own drafts.
            Place::Files => (id, Vec::new(), Vec::new()),
            Place::Store => {
                (*whose, layers.iter().map(|it| Object::Layer(*whose, *it)).collect(), Vec::new())
            }
        };
        let (subject, reads_own_copy) = (Subject::Program(subject), place == Place::Files);
        let journal =
            self.reads_journal.then(|| (id, fleet.durable_history(program).latest.into()));
        Some(Step::Ask(
            executor,
            Check { ticket, subject, objects, checkpoints, reads_own_copy, journal },
        ))
    }
}
