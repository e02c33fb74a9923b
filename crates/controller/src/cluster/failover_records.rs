//! Saves a failover's programs [as one record](crate::records::FailoverRecord), and deletes that when it can go.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::ProgramId;

use super::Cluster;
use super::fleet::Program;
use super::unsaved::{Batch, Copy};
use crate::records::{FailoverRecords, Key, Write, encode_failover};

/// The leader does nothing else while it encodes one, and a follower while it loads one.
const PROGRAMS_MAX: usize = 2_048;
/// Well under what a commit may have. So many small programs take about 70 KB.
const BYTES_MAX: usize = 512 << 10;

/// The failovers' records that are in the metadata store.
#[derive(Default)]
pub struct SavedFailovers {
    /// For each, the programs whose own records have yet to be written.
    awaited: BTreeMap<u64, BTreeSet<ProgramId>>,
    /// How many this leader has made.
    count: u64,
}

impl Cluster {
    /// Whether all that has to be saved of the program is its record, which gives it an heir, and has the same archive.
    fn may_share_a_record(&self, key: &Key) -> Option<&Program> {
        let &Key::Program(id) = key else { return None };
        let program = self.fleet.programs().get(&id).filter(|it| it.failover.is_some())?;
        let saved = program.saved.as_ref()?;
        let is_due = saved.epoch < program.record.epoch
            && saved.archive == program.record.archive
            && !(program.is_spec_dirty || program.removed || self.unsaved.is_outdated(key))
            && self.teams.receipts.waiting_for(key).is_empty();
        is_due.then_some(program)
    }

    /// Adds one record for the victims that are next in line, which keeps the order in which keys are saved.
    /// Returns whether there are any, and the commit had room for some.
    pub(super) fn add_failover_record(&mut self, batch: &mut Batch) -> bool {
        let next = self.unsaved.urgent_keys().map_while(|key| self.may_share_a_record(key));
        let next = next.take(PROGRAMS_MAX);
        if next.clone().next().is_none() {
            return false;
        }
        let number = self.leader.term.0 << 32 | self.saved_failovers.count;
        let path = Key::Failover(number).path();
        let records = next.clone().map(|it| (it.id(), &it.record));
        let (value, count) = encode_failover(records, batch.room_for(&path).min(BYTES_MAX));
        let ids = Vec::from_iter(next.take(count).map(Program::id));
        if ids.is_empty() {
            return false;
        }
        let copies = ids.iter().map(|&id| (Key::Program(id), Copy::Victim(id, number)));
        self.unsaved.add_shared(batch, Write { path, value: Some(value) }, copies);
        self.saved_failovers.count += 1;
        for id in ids {
            self.fleet.change(id, |program| program.saving = Some(program.record.clone()));
        }
        true
    }

    /// The failover's record with this number has the program, whose own is now out of date.
    pub(super) fn handle_saved_as_victim(&mut self, id: ProgramId, number: u64) {
        self.saved_failovers.awaited.entry(number).or_default().insert(id);
        self.unsaved.routinely(Key::Program(id));
    }

    /// The program's own record has been written or deleted.
    pub(super) fn handle_own_record_saved(&mut self, id: ProgramId) {
        self.saved_failovers.awaited.retain(|&number, programs| {
            programs.remove(&id);
            if programs.is_empty() {
                self.unsaved.routinely(Key::Failover(number));
            }
            !programs.is_empty()
        });
    }

    /// Goes on with those that earlier leaders have left. One stays for as long as a program in it is unreadable.
    pub(super) fn inherit_failover_records(&mut self, records: &FailoverRecords) {
        let unreadable = BTreeSet::from_iter(self.unreadable.programs());
        for (number, record) in records.iter() {
            for &id in record.programs.keys() {
                if self.fleet.contains(id) {
                    self.handle_saved_as_victim(id, number);
                    // Its own record may have an older archive, on which no later failover's may rely.
                    if !record.lacks_archives {
                        self.unsaved.outdate(Key::Program(id));
                    }
                } else if unreadable.contains(&id) {
                    self.saved_failovers.awaited.entry(number).or_default().insert(id);
                }
            }
            if !self.saved_failovers.awaited.contains_key(&number) {
                self.unsaved.routinely(Key::Failover(number));
            }
        }
    }
}
