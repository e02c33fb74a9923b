//! The fork that keeps what a rewind has left behind. It belongs to its program, and goes with that, unless an operator
//! has made [an ordinary fork](ProgramRecord::is_left) of it.

use driftwood_protocol::audit::Subject;
use driftwood_protocol::control::Outcome;
use driftwood_protocol::fork::{Parent, Rescue};
use driftwood_protocol::past::Point;
use driftwood_protocol::permit::Hold;
use driftwood_protocol::refuge::Refuge;
use driftwood_protocol::rewind::{Found, Period};
use driftwood_protocol::{Lineage, ProgramId, Spec};

use super::Cluster;
use super::audit::Wait;
use super::fleet::Program;
use crate::records::{Key, ProgramRecord};
use crate::view::Refusal;
use crate::view::RefusalKind::Pending;

const CHECKS_PER_TICK: usize = 256;
/// Of a fork's name, before `-left-N`.
const PLAIN_BYTES_MAX: usize = 70;

impl Cluster {
    /// Makes a paused fork with all of the program's past. It does not run if it would go on failing or computing, or
    /// if there is no room for it.
    pub(super) fn keep_what_is_left(
        &mut self,
        id: ProgramId,
        period: &Period,
        found: &Found,
        is_rollback: bool,
    ) -> Result<(ProgramId, String), Refusal> {
        let uid = self.leader.random_uid();
        let program @ Program { spec, record: old, .. } = self.surviving(id)?;
        let history = self.history_to_end(program);
        let history =
            history.ok_or_else(|| Pending.because("its history has changed meanwhile"))?;
        let past = if period.reaches_end { &period.lineage } else { &history.latest };
        let inherit = |past: &Lineage, chunks: Option<u64>| {
            let chunks = chunks.unwrap_or(u64::MAX);
            let rescue = Rescue { chunks, is_paused: true, ..Rescue::default() };
            Parent::new(spec, past.clone(), Some(rescue))
        };
        let parent = inherit(past, found.end_chunks);
        let (labels, hold) = (old.labels.clone(), Hold::Paused);
        let mut record = ProgramRecord {
            labels,
            hold,
            is_left_behind: true,
            left_by: Some(id),
            ..ProgramRecord::default()
        };
        let room = self.check_quota(&spec.app, 1, spec.memory_bytes);
        let owner = match (
            &old.outcome,
            room.and_then(|()| self.home_for(&spec.module, Some(parent.id))),
        ) {
            (Some(Outcome::Failed(why) | Outcome::Diverged(why)), _) => Err(why.clone()),
            (Some(_), _) => Err("it keeps the turns of a program that had exited".into()),
            _ if found.is_unfinished => {
                Err("a rewind has stopped it in the middle of a turn".into())
            }
            // Or the app would need twice its room.
            _ if is_rollback => Err("a rollback has left it stopped".into()),
            (_, home) => {
                home.map_err(|why| format!("a rewind has left it stopped, since {}", why.error))
            }
        };
        record.history.latest.parent = Some(Box::new(parent));
        // It cannot go on from its end, so it must be able to go back to before its last turn.
        let start = history.start_of_turn().filter(|it| owner.is_err() && *it != past);
        record.history.refuge = start.map(|it| {
            let lineage =
                Lineage { parent: Some(Box::new(inherit(it, None))), ..Lineage::default() };
            Box::new(Refuge { lineage, old_code: None, age: 0 })
        });
        let spec = spec.for_program(self.fleet.next_id(), uid, self.name_for_what_is_left(spec));
        let (kept, name) = (spec.id, spec.name.clone());
        match owner {
            Ok(owner) => {
                // Its first checkpoint drops those turns from its history.
                let first = self.closed_point(&spec, record.history.latest.clone());
                record.archive.keep_inherited(Point { end: Some(0), ..first }, self.clock_ms());
                self.launch(spec, record, owner);
            }
            Err(why) => {
                self.add_new_program(
                    spec,
                    ProgramRecord { outcome: Some(Outcome::Failed(why)), ..record },
                );
                self.unsaved.urgently(Key::Program(kept));
                self.review_standbys(kept);
            }
        }
        self.adopt_fork(id, kept, false);
        Ok((kept, name))
    }

    /// It is never of the form `APP/NAME`, nor one for which a ticket exists, since a user could open those.
    fn name_for_what_is_left(&self, spec: &Spec) -> String {
        let plain = plain_name(&spec.name);
        let names = (self.fleet.next_id().0..).map(|number| format!("{plain}-left-{number}"));
        let is_free = |name: &String| {
            !self.fleet.names().contains_key(name) && self.door.reservations.tenure(name).is_none()
        };
        names.into_iter().find(is_free).expect("there are more numbers than names")
    }

    /// An operator has upgraded the program by name, perhaps with no new code. It says `Pending` until that is saved.
    pub(super) fn make_ordinary(&mut self, id: ProgramId) -> Result<(), Refusal> {
        if !self.surviving(id)?.records().any(ProgramRecord::is_left) {
            return Ok(());
        }
        if self.fleet.change(id, |it| std::mem::take(&mut it.record.is_left_behind)) == Some(true) {
            self.unsaved.urgently(Key::Program(id));
        }
        self.check_saved(&Key::Program(id))
    }

    /// The program is being removed.
    pub(super) fn remove_left_forks(&mut self, program: ProgramId) {
        Vec::from_iter(self.forks.left_by(program)).into_iter().for_each(|it| self.remove_left(it));
    }

    /// Takes up what an earlier leader has left undone, which may have died between the removal of a program and
    /// that of its forks.
    pub(super) fn check_left_forks(&mut self) {
        // An unreadable record may be that of a fork's program.
        let count = if self.unreadable.is_empty() { CHECKS_PER_TICK } else { 0 };
        for id in self.forks.poll_unchecked(count) {
            let Some(fork) = self.fleet.program(id).filter(|it| it.record.is_left()) else {
                continue;
            };
            let unproved = |it: &&ProgramRecord| it.is_only_kept() && !it.is_proved;
            if let Some(parent) =
                Some(&fork.record).filter(unproved).and_then(|it| it.history.parent())
            {
                self.audit.wait(Subject::Program(parent.id), Wait::Pin(id), self.now);
            }
            match fork.record.left_by {
                Some(program) if self.surviving(program).is_ok_and(|it| !it.removed) => {}
                Some(_) => self.remove_left(id),
                None => self.adopt_left(id),
            }
        }
    }

    fn remove_left(&mut self, id: ProgramId) {
        let fork = self.fleet.program(id).filter(|it| it.record.is_left() && !it.removed);
        let Some(Program { spec, record, is_stop_forced, .. }) = fork else { return };
        let name = spec.name.clone();
        if record.outcome.is_none() && !is_stop_forced {
            _ = self.force_stop(&name);
        }
        // It is refused until the fork has ended.
        if self.remove(&name).is_err() {
            self.forks.check_later(id);
        }
    }

    /// Level 4 did not name the program. A fork that has outlived that stays until it is removed.
    fn adopt_left(&mut self, id: ProgramId) {
        let Some(fork) = self.fleet.program(id) else { return };
        let by_record = fork.record.belongs_to().map(|it| self.surviving(it).ok());
        if let Some(program) = by_record.unwrap_or_else(|| self.namesake(fork)).map(Program::id) {
            self.fleet.change(id, |it| it.record.left_by = Some(program));
            self.forks.add(id, &self.fleet.program(id).expect("it is there").record);
            self.unsaved.routinely(Key::Program(id));
        }
    }

    /// The older program that the fork is named after, if no other can have had that name.
    fn namesake(&self, Program { spec, .. }: &Program) -> Option<&Program> {
        let (plain, _) = spec.name.rsplit_once("-left-")?;
        let is_exact = !plain.contains('.') && plain.len() < PLAIN_BYTES_MAX;
        let names = [plain.to_owned(), plain.replacen('.', "/", 1)];
        names.iter().filter_map(|it| self.fleet.named(it)).find(|it| {
            let last = it.record.rewound.as_ref().filter(|_| it.id() < spec.id && !it.removed);
            last.is_some_and(|last| is_exact || last.fork == spec.name)
        })
    }
}

fn plain_name(name: &str) -> String {
    let plain = name.replace(|it: char| !it.is_ascii_alphanumeric() && !"-_".contains(it), ".");
    format!("{plain:.PLAIN_BYTES_MAX$}")
}
