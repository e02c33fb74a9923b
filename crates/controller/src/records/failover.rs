//! The records of many programs that have just been given new owners, saved as one.
//!
//! A metadata node spends about 45 µs on each key of a commit, however small, and a rack has thousands of programs.
//! So their new records are first saved together. Each is then written under its own key at leisure, and the
//! failover's record is deleted after the last of them.
//!
//! Until then a program's own key has an earlier epoch. **Its record is whichever has the highest,** and its own if
//! they are equal. Without an own record there is no program.
//!
//! A failover changes no program's archive, so that is left out, and is the one in its own record.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_protocol::ProgramId;
use serde::{Deserialize, Serialize};

use super::value::encode_object;
use super::{Archive, ProgramRecord, to_json};

/// Each has a later epoch than its program's saved record had.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FailoverRecord {
    /// Level 4 saved them too.
    #[serde(default)]
    pub lacks_archives: bool,
    pub programs: BTreeMap<ProgramId, ProgramRecord>,
}

/// The value of a [`FailoverRecord`] for as many of the first `programs` as fit into `room` bytes, and how many
/// those are. Each is encoded once.
pub fn encode_failover<'a>(
    programs: impl Iterator<Item = (ProgramId, &'a ProgramRecord)>,
    room: usize,
) -> (Bytes, usize) {
    let members = programs.map(|(id, record)| {
        let record = ProgramRecord { archive: Archive::default(), ..record.clone() };
        [format!(r#""{id}":"#).as_bytes(), &to_json(&record)].concat()
    });
    encode_object([br#"{"lacks_archives":true,"programs":{"#, b"}}"], members, room)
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
    pub fn later_than(&self, id: ProgramId, known: &ProgramRecord) -> Option<ProgramRecord> {
        let all = self.0.values().filter_map(|it| Some((it.programs.get(&id)?, it.lacks_archives)));
        let (later, lacks_archive) =
            all.max_by_key(|it| it.0.epoch).filter(|it| it.0.epoch > known.epoch)?;
        let archive = if lacks_archive { &known.archive } else { &later.archive }.clone();
        Some(ProgramRecord { archive, ..later.clone() })
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &FailoverRecord)> {
        self.0.iter().map(|(number, record)| (*number, record))
    }
}

#[cfg(test)]
mod tests {
    use xxhash_rust::xxh3::xxh3_64;

    use super::*;

    /// What is in it has fixtures of its own.
    #[test]
    fn a_failovers_record_is_as_at_level_4() {
        let program = serde_json::to_string(&ProgramRecord::default()).unwrap();
        let stored = format!(r#"v4 {{"programs":{{"7":{program}}}}}"#);
        let programs = [(ProgramId(7), ProgramRecord::default())].into();
        assert_eq!(
            crate::records::decode(stored.as_bytes()),
            Ok(FailoverRecord { lacks_archives: false, programs })
        );
    }

    #[test]
    fn a_failovers_record_takes_the_programs_that_fit_and_fills_its_room() {
        let record = |id: u64| ProgramRecord {
            request: Some(String::from_iter(
                (0..id % 50).map(|it| format!("{:x}", xxh3_64(&(50 * id + it).to_le_bytes()))),
            )),
            ..ProgramRecord::default()
        };
        let all = Vec::from_iter((1..2_000).map(|id| (ProgramId(id), record(id))));
        for room in [0, 100, 3_000, 200_000, 1 << 20] {
            let (value, count) = encode_failover(all.iter().map(|it| (it.0, &it.1)), room);
            assert!(count == 0 || value.len() <= room);
            assert!(count == all.len() || value.len() + 1_500 > room);
            let programs = all[..count].iter().cloned().collect();
            assert_eq!(
                crate::records::decode(&value),
                Ok(FailoverRecord { lacks_archives: true, programs })
            );
        }
    }
}
