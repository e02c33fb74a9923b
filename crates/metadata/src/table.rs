//! The store as a plain state machine, for the backends that run it themselves.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Error, Expect, Op, Version, Versioned};

/// Every key, after some number of commits. A key's version is the number of its last commit.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Table {
    commits: u64,
    keys: BTreeMap<String, Versioned>,
}

/// A commit whose expectations held: each key's new value, or `None` to delete it.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Change(Vec<(String, Option<Bytes>)>);

impl Table {
    pub fn commits(&self) -> u64 {
        self.commits
    }

    pub fn get(&self, key: &str) -> Option<Versioned> {
        self.keys.get(key).cloned()
    }

    pub fn list(&self, dir: &str) -> Vec<(String, Versioned)> {
        let prefix = format!("{dir}/");
        self.keys
            .range(prefix.clone()..)
            .take_while(|(key, _)| key.starts_with(&prefix))
            .filter(|(key, _)| !key[prefix.len()..].contains('/'))
            .map(|(key, value)| (key.clone(), value.clone()))
            .collect()
    }

    /// What `ops` would change as the next commit, and the versions to answer with.
    pub fn plan(&self, ops: &[Op]) -> Result<(Change, Vec<Version>), Error> {
        let mut writes = Vec::new();
        let mut versions = Vec::new();
        for op in ops {
            let found = self.keys.get(op.key()).map(|found| found.version);
            let holds = match op.expect() {
                Expect::Version(Version::GUARDED) => found.is_some(),
                expect => expect == Expect::from(found),
            };
            if !holds {
                return Err(Error::Conflict);
            }
            let (write, version) = match op {
                Op::Check { .. } => (None, Version::NONE),
                Op::Put { value, .. } => (Some(Some(value.clone())), Version(self.commits + 1)),
                Op::PutGuarded { value, .. } => (Some(Some(value.clone())), Version::GUARDED),
                Op::Delete { .. } => (Some(None), Version::NONE),
            };
            writes.extend(write.map(|value| (op.key().to_owned(), value)));
            versions.push(version);
        }
        Ok((Change(writes), versions))
    }

    pub fn apply(&mut self, change: Change) {
        self.commits += 1;
        let version = Version(self.commits);
        for (key, value) in change.0 {
            match value {
                Some(value) => self.keys.insert(key, Versioned { value, version }),
                None => self.keys.remove(&key),
            };
        }
    }
}
