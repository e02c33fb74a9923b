//! Which anchors have had each program's output.
//!
//! A journal that has lost a program's first stream at an anchor no longer names that anchor, so the list
//! must be kept outside it. It is not saved: anchors repeat it to each new leader.

use std::collections::{BTreeMap, BTreeSet};

use driftwood_protocol::sabotage::Safeguard;
use driftwood_protocol::{Boot, ProgramId};

/// Holds nothing of a program that is a long sleeper, or will never run again.
#[derive(Default)]
pub struct Witnesses(BTreeMap<ProgramId, Vec<Boot>>);

impl Witnesses {
    /// Dead anchors are dropped here, so that a death costs no scan.
    pub fn add(&mut self, program: ProgramId, anchor: Boot, is_alive: impl Fn(&Boot) -> bool) {
        let anchors = self.0.entry(program).or_default();
        anchors.retain(|it| *it != anchor && is_alive(it));
        anchors.push(anchor);
    }

    pub fn forget(&mut self, program: ProgramId) {
        self.0.remove(&program);
    }

    /// The anchors that have named the program, and the `unheard` ones, which still may.
    pub fn of(&self, program: ProgramId, unheard: impl Iterator<Item = Boot>) -> Vec<Boot> {
        let listed = self.0.get(&program).filter(|_| !Safeguard::ListedWitnesses.is_disabled());
        let unheard = unheard.filter(|_| !Safeguard::PossibleWitnesses.is_disabled());
        Vec::from_iter(BTreeSet::from_iter(listed.into_iter().flatten().copied().chain(unheard)))
    }
}
