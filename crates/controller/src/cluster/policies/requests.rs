//! What operators and parents ask for: starts, forks and migrations.

use driftwood_protocol::{Boot, ModuleHash, ProgramId};

use crate::cluster::fleet::{Fitness, Program};
use crate::cluster::placer::{Duty, Needs, Subject, Wish};
use crate::view::Ending;

/// A fork names its `parent`, whose standby has its layers on disk, and its drafts.
pub fn start(module: &ModuleHash, parent: Option<ProgramId>) -> Wish {
    let subject = Subject::New { module: module.clone(), parent };
    // A fork is placed twice, and runs no start-up code.
    let needs = Needs { is_paced: parent.is_none(), ..Needs::at_worst(Fitness::Good) };
    Wish { subject, duty: Duty::Own, needs }
}

/// An operator who names the destination may know better than we do how fit it is.
pub fn migration(program: &Program, to: Option<Boot>) -> Wish {
    let fitness = if to.is_some() { Fitness::CutOff } else { Fitness::Overloaded };
    let needs = Needs { only: to, may_wait: true, ..Needs::at_worst(fitness) };
    Wish::to_move(program, Ending::Migrated, needs)
}
