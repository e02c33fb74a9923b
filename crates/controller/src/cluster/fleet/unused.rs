//! The programs that a `[lifetime]` could remove, by app and oldest first.
//!
//! It has those of every app, so a deployment that sets or changes a lifetime needs no scan.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::{ProgramId, Spec};

use super::{Fleet, Program};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unused {
    /// It is a long sleeper that only a peer can wake.
    Idle,
    /// It has ended well.
    Ended,
}

/// How a program is unused, and since when by the cluster's clock.
pub type Entry = Option<(Unused, u64)>;

#[derive(Debug, Default, PartialEq)]
pub struct UnusedIndex(BTreeMap<String, [BTreeSet<(u64, ProgramId)>; 2]>);

impl Program {
    pub(super) fn unused(&self) -> Entry {
        let since_ms = self.record.unused_since_ms;
        match self.long_sleep() {
            _ if self.removed => None,
            // Its timers are hidden, and it waits for an operator as a failed program does.
            Some(_) if self.record.hold.is_paused() => None,
            Some(_) => Some((Unused::Idle, since_ms?)),
            // Level 1 kept no such time, and its programs ended before the cluster's clock began.
            None => (!self.needs_module() && self.has_ended())
                .then(|| (Unused::Ended, since_ms.unwrap_or(0))),
        }
    }
}

impl UnusedIndex {
    pub fn replace(&mut self, spec: &Spec, old: Entry, new: Entry) {
        if old == new {
            return;
        }
        let sets = self.0.entry(spec.app.clone()).or_default();
        if let Some((how, since_ms)) = old {
            sets[how as usize].remove(&(since_ms, spec.id));
        }
        if let Some((how, since_ms)) = new {
            sets[how as usize].insert((since_ms, spec.id));
        }
        if sets.iter().all(BTreeSet::is_empty) {
            self.0.remove(&spec.app);
        }
    }
}

impl Fleet {
    /// With the time since when, oldest first.
    pub fn unused(&self, app: &str, how: Unused) -> impl Iterator<Item = (u64, ProgramId)> {
        self.unused.0.get(app).into_iter().flat_map(move |sets| &sets[how as usize]).copied()
    }
}
