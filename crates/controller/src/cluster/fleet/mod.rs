//! The executors, the programs, and which executor does what for which program.
//!
//! A program names its executors: its owner, its standby and so on. Every index that leads the other way is
//! derived from that, and nothing else can write to one. A program is changed only through a [`ProgramMut`],
//! which brings the indexes up to date when it is dropped. So an index names only programs that exist, and
//! its lookups return the programs themselves.

mod executor;
mod indexes;
mod program;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};

use driftwood_protocol::control::Incarnation;
use driftwood_protocol::{Boot, ProgramId};

pub use self::executor::{Departure, Executor, is_log_moving};
use self::indexes::{Indexes, Links};
pub use self::program::{Activity, Deferred, Program};

#[derive(Default)]
pub struct Fleet {
    /// An evicted executor stays here until its log is sealed.
    executors: BTreeMap<Boot, Executor>,
    programs: BTreeMap<ProgramId, Program>,
    names: BTreeMap<String, ProgramId>,
    indexes: Indexes,
}

/// The executors.
impl Fleet {
    pub fn executors(&self) -> &BTreeMap<Boot, Executor> {
        &self.executors
    }

    pub fn executor(&self, boot: Boot) -> Option<&Executor> {
        self.executors.get(&boot)
    }

    pub fn executor_mut(&mut self, boot: Boot) -> Option<&mut Executor> {
        self.executors.get_mut(&boot)
    }

    pub fn executors_mut(&mut self) -> impl Iterator<Item = &mut Executor> {
        self.executors.values_mut()
    }

    /// Call it before any program names the executor.
    pub fn add_executor(&mut self, executor: Executor) {
        self.executors.insert(executor.boot, executor);
    }

    /// Call it once the executor's duties have gone to others. Only saved records may still name it.
    pub fn remove_executor(&mut self, boot: Boot) {
        let removed = self.executors.remove(&boot);
        debug_assert!(removed.is_none_or(|it| it.load() == 0 && it.standing_by().is_empty()));
    }

    pub fn owner_of(&self, program: &Program) -> Option<&Executor> {
        self.executor(program.record.owner()?)
    }

    /// How many programs the executors of its rack own.
    pub fn rack_load(&self, executor: &Executor) -> usize {
        self.indexes.rack_loads.get(&executor.rack).copied().unwrap_or(0)
    }
}

/// The programs.
impl Fleet {
    pub fn programs(&self) -> &BTreeMap<ProgramId, Program> {
        &self.programs
    }

    pub fn names(&self) -> &BTreeMap<String, ProgramId> {
        &self.names
    }

    pub fn program(&self, id: ProgramId) -> Option<&Program> {
        self.programs.get(&id)
    }

    pub fn named(&self, name: &str) -> Option<&Program> {
        self.program(*self.names.get(name)?)
    }

    /// Those of these programs that exist.
    pub fn each<'a>(
        &'a self,
        ids: impl IntoIterator<Item = &'a ProgramId>,
    ) -> impl Iterator<Item = &'a Program> {
        ids.into_iter().filter_map(|id| self.programs.get(id))
    }

    /// The programs that wait for an owner.
    pub fn unassigned(&self) -> &BTreeSet<ProgramId> {
        &self.indexes.unassigned
    }

    /// The programs whose replicas have yet to finish a round.
    pub fn preparing(&self) -> &BTreeSet<ProgramId> {
        &self.indexes.preparing
    }

    /// Whether `incarnation` is the decided one, and `boot` its owner.
    pub fn is_current(&self, boot: Boot, incarnation: Incarnation) -> bool {
        self.program(incarnation.program).is_some_and(|program| {
            program.incarnation() == incarnation && program.record.owner() == Some(boot)
        })
    }

    pub fn program_mut(&mut self, id: ProgramId) -> Option<ProgramMut<'_>> {
        let program = self.programs.get_mut(&id)?;
        let (executors, indexes) = (&mut self.executors, &mut self.indexes);
        Some(ProgramMut { before: Links::of(program), program, executors, indexes })
    }

    /// Applies `change` to the program, if it exists.
    pub fn change<T>(
        &mut self,
        id: ProgramId,
        change: impl FnOnce(&mut Program) -> T,
    ) -> Option<T> {
        self.program_mut(id).map(|mut program| change(&mut program))
    }

    pub fn add_program(&mut self, program: Program) {
        self.indexes.relink(
            &mut self.executors,
            program.id(),
            Links::default(),
            Links::of(&program),
        );
        self.names.insert(program.spec.name.clone(), program.id());
        self.programs.insert(program.id(), program);
    }

    pub fn remove_program(&mut self, id: ProgramId) -> Option<Program> {
        let program = self.programs.remove(&id)?;
        self.names.remove(&program.spec.name);
        self.indexes.relink(&mut self.executors, id, Links::of(&program), Links::default());
        Some(program)
    }
}

/// A program that is being changed. Its id and name must stay as they are.
pub struct ProgramMut<'a> {
    program: &'a mut Program,
    before: Links,
    executors: &'a mut BTreeMap<Boot, Executor>,
    indexes: &'a mut Indexes,
}

impl Deref for ProgramMut<'_> {
    type Target = Program;

    fn deref(&self) -> &Program {
        self.program
    }
}

impl DerefMut for ProgramMut<'_> {
    fn deref_mut(&mut self) -> &mut Program {
        self.program
    }
}

impl Drop for ProgramMut<'_> {
    fn drop(&mut self) {
        self.indexes.relink(
            self.executors,
            self.program.id(),
            self.before,
            Links::of(self.program),
        );
    }
}
