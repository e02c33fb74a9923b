//! The records of many programs that have just been given new owners, saved as one.
//!
//! A metadata node spends about 45 µs on each key of a commit, however small, and a rack has thousands of programs.
//! So their new records are first saved together. Each is then written under its own key at leisure, and the
//! failover's record is deleted after the last of them.
//!
//! Until then a program's own key has an earlier epoch. **Its record is whichever has the highest,** and its own if
//! they are equal. Without an own record there is no program.

use std::collections::BTreeMap;

use driftwood_protocol::ProgramId;
use serde::{Deserialize, Serialize};

use super::ProgramRecord;

/// Each has a later epoch than its program's saved record had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailoverRecord {
    pub programs: BTreeMap<ProgramId, ProgramRecord>,
}

/// All that the metadata store has, by their numbers.
#[derive(Default)]
pub struct FailoverRecords(BTreeMap<u64, FailoverRecord>);

impl FailoverRecords {
    pub fn set(&mut self, number: u64, record: Option<FailoverRecord>) {
        match record {
            Some(record) => self.0.insert(number, record),
            None => self.0.remove(&number),
        };
    }

    /// The program's record, if that is not the `known` one.
    pub fn later_than(&self, id: ProgramId, known: &ProgramRecord) -> Option<&ProgramRecord> {
        let all = self.0.values().filter_map(|it| it.programs.get(&id));
        all.max_by_key(|it| it.epoch).filter(|it| it.epoch > known.epoch)
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &FailoverRecord)> {
        self.0.iter().map(|(number, record)| (*number, record))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is in it has fixtures of its own.
    #[test]
    fn a_failovers_record_is_as_at_level_4() {
        let program = serde_json::to_string(&ProgramRecord::default()).unwrap();
        let stored = format!(r#"v4 {{"programs":{{"7":{program}}}}}"#);
        let programs = [(ProgramId(7), ProgramRecord::default())].into();
        assert_eq!(crate::records::decode(stored.as_bytes()), Ok(FailoverRecord { programs }));
    }
}
