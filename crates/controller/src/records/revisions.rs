//! An app's last few deployments, and which of them new programs get.

use driftwood_protocol::{ModuleHash, Spec};
use serde::{Deserialize, Serialize};

use super::compression::compress;
use super::{App, to_json};

const REVISIONS_MAX: usize = 10;
/// Compressed, as it is stored. That is within one commit, and more than ten manifests can hold.
const BYTES_MAX: usize = 704 << 10;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revisions {
    current: Revision,
    /// Oldest first. After a rollback, some are newer than the current one.
    others: Vec<Revision>,
    /// Where a rollback goes: the revision that the last deploy replaced, or that the last rollback went to.
    /// So a rollback that is repeated goes no further.
    back_to: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revision {
    /// From one.
    pub number: u64,
    /// Level 1 kept no such time.
    pub deployed_at_ms: Option<u64>,
    pub app: App,
}

impl Revisions {
    pub fn first(app: App, deployed_at_ms: Option<u64>) -> Self {
        let current = Revision { number: 1, deployed_at_ms, app };
        Self { current, others: Vec::new(), back_to: None }
    }

    pub fn current(&self) -> &Revision {
        &self.current
    }

    /// The current one, and then the others, newest first.
    pub fn iter(&self) -> impl Iterator<Item = &Revision> {
        std::iter::once(&self.current).chain(self.others.iter().rev())
    }

    pub fn get(&self, number: u64) -> Option<&Revision> {
        self.iter().find(|it| it.number == number)
    }

    pub fn modules(&self) -> impl Iterator<Item = &ModuleHash> {
        self.iter().map(|it| &it.app.module)
    }

    /// The first that would give a program this spec. A deploy thus changes no program's record.
    pub fn of(&self, spec: &Spec) -> Option<&Revision> {
        self.iter().find(|it| it.app.specifies(spec))
    }

    pub fn deploy(&mut self, app: App, at_ms: u64) {
        let number = self.iter().map(|it| it.number).fold(0, u64::max) + 1;
        self.back_to = Some(self.current.number);
        self.make_current(Revision { number, deployed_at_ms: Some(at_ms), app });
        while (self.others.len() >= REVISIONS_MAX || compress(&to_json(self)).len() > BYTES_MAX)
            && !self.others.is_empty()
        {
            let oldest = self.others.iter().position(|it| Some(it.number) != self.back_to);
            self.others.remove(oldest.unwrap_or(0));
        }
    }

    /// Drops those with this module, except the current one.
    pub fn forget(&mut self, module: &ModuleHash) {
        self.others.retain(|it| it.app.module != *module);
    }

    fn make_current(&mut self, revision: Revision) {
        self.others.push(std::mem::replace(&mut self.current, revision));
        self.others.sort_by_key(|it| it.number);
    }
}
