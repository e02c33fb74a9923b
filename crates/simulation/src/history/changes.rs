//! What upgrades and forks must leave true of a program's records.

use driftwood_protocol::ProgramId;

use super::History;
use crate::guest::{Kind, Record};
use crate::world::{tally, violate};

#[derive(Clone, Copy, Default)]
pub struct Changes {
    /// The serial and the version in the latest echo that any user has had.
    latest: Option<(u64, u64)>,
    /// How many records users had seen before any of them told the program to fail.
    sound_records: u64,
    /// Likewise before any told it to exit.
    records_before_exit: u64,
    /// In a fork, that count of its parent's when the fork was asked for.
    inherited_records: u64,
}

impl History {
    pub(super) fn check_changes(&mut self, program: ProgramId, record: Record) {
        let subject = self.subject(program);
        let changes = &mut subject.changes;
        if record.serial < changes.inherited_records {
            violate(format!("lost past: fork {program} lacks what its parent's users had seen"));
        }
        if !subject.may_trap {
            changes.sound_records = changes.sound_records.max(record.serial + 1);
        }
        if !subject.may_exit {
            changes.records_before_exit = changes.sound_records;
        }
        if record.kind != Kind::Echo {
            return;
        }
        let echo = (record.serial, record.detail);
        let latest = changes.latest.get_or_insert(echo);
        let (earlier, later) = (echo.min(*latest), echo.max(*latest));
        if later.1 < earlier.1 {
            violate(format!("half an upgrade: program {program} has gone back to older code"));
        } else if echo == later && later.1 > earlier.1 {
            tally("upgrades seen by users");
        }
        *latest = later;
    }

    /// The version that has last answered one of its users.
    pub fn version(&mut self, program: ProgramId) -> Option<u64> {
        self.subject(program).changes.latest.map(|(_, version)| version)
    }

    /// How many of its records a fork that is asked for now must have.
    pub fn sound_records(&mut self, program: ProgramId) -> u64 {
        self.subject(program).changes.sound_records
    }

    /// The rescue of new code that has exited need have no more, since it begins before the order to exit.
    pub fn records_before_exit(&mut self, program: ProgramId) -> u64 {
        self.subject(program).changes.records_before_exit
    }

    /// The child may also have inherited an order to end, which its parent was just obeying.
    pub fn handle_fork(&mut self, parent: ProgramId, child: ProgramId, inherited_records: u64) {
        let parent = self.subject(parent).clone();
        let child = self.subject(child);
        child.changes.inherited_records = inherited_records;
        child.has_run_on_faulty_processor |= parent.has_run_on_faulty_processor;
        (child.clean_ends, child.may_exit, child.may_trap) =
            (parent.clean_ends, parent.may_exit, parent.may_trap);
    }
}
