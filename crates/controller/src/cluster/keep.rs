//! Makes each program's [list of what to keep](driftwood_protocol::keep), and tells its owner.

use driftwood_protocol::control::Order;
use driftwood_protocol::keep::{KeepList, Reason};
use driftwood_protocol::{Boot, ProgramId};

use super::Cluster;
use super::fleet::{Fleet, Program};
use super::forks::Forks;
use crate::records::ProgramRecord;

/// The checkpoints of `id` that any record names which the next leader might find, or that this one may yet write.
/// The program itself may have been removed.
pub fn list(id: ProgramId, fleet: &Fleet, forks: &Forks) -> KeepList {
    let program = fleet.program(id).filter(|it| it.keeps_history() || !it.has_ended());
    let mut list = program.map(own_list).unwrap_or_default();
    for fork in fleet.each(forks.of(id)) {
        let inherited = fork.records().flat_map(|it| it.history.checkpoints_of(fork.id(), id));
        inherited.for_each(|it| list.add(Reason::Forked, &it.layers));
    }
    for program in fleet.program(id).into_iter().chain(fleet.each(forks.of(id))) {
        let parents =
            program.records().flat_map(|it| it.history.parents()).filter(|it| it.id == id);
        parents.flat_map(|it| &it.segments).for_each(|it| list.add_segment(it.key(id)));
    }
    fleet.program(id).inspect(|it| pin_archives(&mut list, it));
    list
}

fn pin_archives(list: &mut KeepList, program: &Program) {
    let saved = program.saved.as_ref().map(|it| &it.archive);
    let later = program.records().map(|it| &it.archive).filter(|it| Some(*it) != saved);
    for archive in saved.into_iter().chain(later) {
        let is_saved = Some(archive) == saved;
        archive.checkpoints().for_each(|it| list.pin(&it.layers, is_saved));
        archive.segments().for_each(|it| list.add_segment(it.key(program.id())));
    }
}

fn own_list(program: &Program) -> KeepList {
    let has_ended = program.record.outcome.is_some();
    let saved = program.saved.as_ref().map(|it| KeepList::of_saved(&it.history, has_ended));
    let mut list = saved.unwrap_or_default();
    program.records().for_each(|record| list.add_pending(&record.history));
    if let Some((deferred, _)) = &program.deferred.checkpoint {
        list.add(Reason::Reported, &deferred.layers);
    }
    list
}

impl Cluster {
    pub(super) fn holders_list(&self, id: ProgramId) -> KeepList {
        list(id, &self.fleet, &self.forks).for_holders()
    }

    /// Tells the owner that has been given the program, which a later record may already have left.
    pub(super) fn tell_what_to_keep(&mut self, id: ProgramId) {
        let saved = self.fleet.program(id).and_then(|it| it.saved.as_ref());
        if let Some((saved, owner)) = saved.zip(saved.and_then(ProgramRecord::owner)) {
            self.order(owner, Order::Keep(saved.incarnation(id), self.holders_list(id)));
        }
    }

    pub(super) fn tell_saved(&mut self, id: ProgramId, owner: Boot) {
        self.tell_what_to_keep(id);
        if let Some(saved) = self.fleet.program(id).and_then(|it| it.saved.as_ref()) {
            self.order(owner, Order::Saved(saved.incarnation(id), saved.history.clone()));
        }
    }
}
