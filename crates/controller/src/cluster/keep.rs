//! Makes each program's [list of what to keep](driftwood_protocol::keep), and tells its owner.

use driftwood_protocol::audit::Subject;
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
    gather(id, fleet, forks, Detail::All)
}

/// The part of that which executors keep too. It costs the same however many points the program has.
pub fn holders_list(id: ProgramId, fleet: &Fleet, forks: &Forks) -> KeepList {
    gather(id, fleet, forks, Detail::ForHolders).for_holders()
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Detail {
    All,
    /// Of the points that are saved, it then only matters which layer is the newest.
    ForHolders,
}

fn gather(id: ProgramId, fleet: &Fleet, forks: &Forks, detail: Detail) -> KeepList {
    let program = fleet.program(id).filter(|it| it.keeps_history() || !it.has_ended());
    let mut list = program.map(own_list).unwrap_or_default();
    for fork in fleet.each(forks.of(id)) {
        let parents = fork.records().flat_map(ProgramRecord::needed_parents);
        parents
            .filter(|it| it.id == id)
            .for_each(|it| list.add(Reason::Forked, &it.checkpoint.layers));
    }
    let others = fleet.each(forks.of(id)).filter(|it| it.id() != id);
    // Only its own saved record can say that a running program has passed a checkpoint.
    let is_running = program.is_some_and(|it| it.records().any(|it| it.owner().is_some()));
    fleet.program(id).inspect(|it| pin(&mut list, id, it, true, detail));
    others.for_each(|it| pin(&mut list, id, it, !is_running, detail));
    list
}

/// Adds what the records of `program` name of `id` for later.
fn pin(list: &mut KeepList, id: ProgramId, program: &Program, may_condemn: bool, detail: Detail) {
    let (own, saved) = (program.id(), program.saved.as_ref());
    let later = program.saving.iter().chain([&program.record]).filter(|it| Some(*it) != saved);
    for (record, is_saved) in
        saved.map(|it| (it, true)).into_iter().chain(later.map(|it| (it, false)))
    {
        let unread = record.archive.unread_ways_back(own).filter(|it| it.0 == id);
        unread.for_each(|(_, it)| list.add(Reason::Unread, &it.layers));
        if detail == Detail::ForHolders && saved.is_some_and(|it| it.archive == record.archive) {
            let newest = record.archive.newest_layer().filter(|_| own == id);
            newest.into_iter().for_each(|it| list.pin(&[it], is_saved && may_condemn));
            let inherited = record.kept_parents().filter(|it| it.id == id);
            inherited.for_each(|it| list.pin(&it.checkpoint.layers, is_saved && may_condemn));
            continue;
        }
        let pinned = record.pinned(own).filter(|it| it.0 == id);
        pinned.for_each(|(_, it)| list.pin(&it.layers, is_saved && may_condemn));
        let segments = record.segments(own).filter(|it| it.subject() == Subject::Program(id));
        segments.for_each(|it| list.add_segment(it));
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
        holders_list(id, &self.fleet, &self.forks)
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
