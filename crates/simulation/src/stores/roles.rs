//! Who led, and who held each program, and when, as the commits to the metadata store show it.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use driftwood_metadata::Op;
use driftwood_protocol::ProgramId;

use crate::world::{Host, now};

/// A machine, and a time for which it had a role.
pub type Term = (Host, Range<Duration>);

#[derive(Default)]
pub struct Roles {
    leaders: Vec<(Duration, Host)>,
    /// By the key of each log.
    writers: BTreeMap<String, Host>,
    /// Every value that each program's record has had. Few are ever decoded.
    records: BTreeMap<String, Vec<(Duration, Bytes)>>,
}

impl Roles {
    pub fn handle_commit(&mut self, by: Host, ops: Vec<Op>) {
        for op in ops {
            let (Op::Put { key, value, .. } | Op::PutGuarded { key, value, .. }) = op else {
                continue;
            };
            if key.starts_with("logs/") {
                self.writers.entry(key).or_insert(by);
            } else if key.starts_with("programs/") {
                self.records.entry(key).or_default().push((now(), value));
            } else if let Some(records) = driftwood_controller::records_in_failover(&key, &value) {
                for (key, value) in records {
                    self.records.entry(key).or_default().push((now(), value));
                }
            }
        }
        if matches!(by, Host::Controller(_)) && self.leaders.last().is_none_or(|it| it.1 != by) {
            self.leaders.push((now(), by));
        }
    }

    /// What was last saved for a program's key, be it as a part of a failover's record.
    pub fn last_record(&self, key: &str) -> Option<Bytes> {
        Some(self.records.get(key)?.last()?.1.clone())
    }

    /// Each leads from its first commit until another's.
    pub fn leaders(&self) -> Vec<Term> {
        until_next(&self.leaders).map(|(host, time)| (*host, time)).collect()
    }

    /// The program's owners and standbys.
    pub fn holders(&self, program: ProgramId) -> Vec<Term> {
        let records = self.records.get(&format!("programs/{program}"));
        let mut terms = Vec::new();
        for (record, time) in records.into_iter().flat_map(|it| until_next(it)) {
            let boots = driftwood_controller::holders_in_record(record).expect("it is a record");
            terms
                .extend(boots.iter().map(|it| (self.writers[&format!("logs/{it}")], time.clone())));
        }
        terms
    }
}

fn until_next<T>(changes: &[(Duration, T)]) -> impl Iterator<Item = (&T, Range<Duration>)> {
    let ends = changes.iter().skip(1).map(|it| it.0).chain([Duration::MAX]);
    changes.iter().zip(ends).map(|((start, value), end)| (value, *start..end))
}
