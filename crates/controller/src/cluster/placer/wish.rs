//! What a policy may ask of the placer.

use std::collections::BTreeSet;

use driftwood_protocol::{Boot, ModuleHash, ProgramId};

use crate::cluster::fleet::{Executor, Fitness, Program, Purpose};
use crate::view::Ending;

/// That some executor should take on a duty.
pub struct Wish {
    pub subject: Subject,
    pub duty: Duty,
    pub needs: Needs,
}

pub enum Subject {
    Program(ProgramId),
    /// One that is about to be started, or forked from `parent`.
    New {
        module: ModuleHash,
        parent: Option<ProgramId>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Duty {
    /// To run a program that nobody runs.
    Own,
    /// To run a long sleeper. Unlike a failover, that takes its turn.
    Wake,
    /// To restore a program that another executor runs.
    Replica(Purpose),
    /// To keep a copy of a program, perhaps in place of another standby once it has that.
    StandBy { replaces: Option<Boot> },
}

/// What the executor must be like.
pub struct Needs {
    /// The worst that will do.
    pub fitness: Fitness,
    pub only: Option<Boot>,
    /// Those that have been tried in vain.
    pub not: BTreeSet<Boot>,
    /// One that will do only if no other does.
    pub avoid: Option<Boot>,
    /// An anchor that it must reach.
    pub anchor: Option<Boot>,
    /// Whether it must then also reach all that the owner does.
    pub owners_anchors: bool,
    pub room: Option<Room>,
    pub spare_cpu: bool,
    pub price_max: Option<u64>,
    pub cache: bool,
    /// Whether to wait while the best executor is busy with other moves, rather than take the next best.
    pub may_wait: bool,
    /// Whether it must have time for another start.
    pub is_paced: bool,
    /// Whether it must have the time and the memory for another restore.
    pub is_restore: bool,
}

/// With so many more bytes, its memory must be less than so many percent full.
#[derive(Clone, Copy)]
pub struct Room {
    pub bytes: u64,
    pub percent: u64,
    /// Whether what has been reserved for programs that are on their way counts too.
    pub counts_arrivals: bool,
}

impl Room {
    pub fn new(bytes: u64, percent: u64) -> Self {
        Self { bytes, percent, counts_arrivals: true }
    }

    pub fn measured(percent: u64) -> Self {
        Self { bytes: 0, percent, counts_arrivals: false }
    }

    pub fn is_on(self, executor: &Executor) -> bool {
        match self.counts_arrivals {
            true => executor.has_room_for(self.bytes, self.percent),
            false => executor.memory_percent_with(self.bytes) < self.percent,
        }
    }
}

impl Needs {
    pub fn at_worst(fitness: Fitness) -> Self {
        Self {
            fitness,
            only: None,
            not: BTreeSet::new(),
            avoid: None,
            anchor: None,
            owners_anchors: false,
            room: None,
            spare_cpu: false,
            price_max: None,
            cache: false,
            may_wait: false,
            is_paced: false,
            is_restore: false,
        }
    }
}

impl Wish {
    pub fn new(program: &Program, duty: Duty, needs: Needs) -> Self {
        Self { subject: Subject::Program(program.id()), duty, needs }
    }

    /// A planned move. It avoids the executor that last failed to take the program.
    pub fn to_move(program: &Program, why: Ending, needs: Needs) -> Self {
        let needs = Needs { avoid: program.failed_on(), ..needs };
        Self::new(program, Duty::Replica(Purpose::Move(why)), needs)
    }

    pub fn program(&self) -> Option<ProgramId> {
        if let Subject::Program(id) = self.subject { Some(id) } else { None }
    }
}
