//! The executors that may have to be evicted, and the commit that each eviction waits for.
//!
//! An eviction cannot be taken back, and its programs go nowhere without the metadata store. So it waits for
//! a commit that was asked for after the trouble began. Until then, their best hope is that the executor recovers.

use std::collections::BTreeMap;

use driftwood_protocol::Boot;

use super::unsaved::Unsaved;
use crate::view::Ending;

#[derive(Default)]
pub struct Accusations(BTreeMap<Boot, Accusation>);

struct Accusation {
    commit: u64,
    charge: Charge,
}

#[derive(Clone, Copy)]
pub enum Charge {
    /// Its commit has usually landed by the time of the verdict, which then waits for nothing.
    Suspicion,
    /// It is to be evicted, and this is what its programs' records will say.
    Eviction(Ending),
}

impl Accusations {
    /// These are all the charges that there are now.
    pub fn handle_charges(&mut self, charges: BTreeMap<Boot, Charge>, unsaved: &mut Unsaved) {
        self.0.retain(|boot, _| charges.contains_key(boot));
        charges.into_iter().for_each(|(boot, charge)| self.accuse(boot, charge, unsaved));
    }

    pub fn accuse(&mut self, boot: Boot, charge: Charge, unsaved: &mut Unsaved) {
        let first = || Accusation { commit: unsaved.confirm_leadership(), charge };
        self.0.entry(boot).or_insert_with(first).charge = charge;
    }

    pub fn forget(&mut self, boot: Boot) {
        self.0.remove(&boot);
    }

    pub fn poll_eviction(&mut self, unsaved: &Unsaved) -> Option<(Boot, Ending)> {
        let (boot, ending) = self.0.iter().find_map(|(&boot, it)| match it.charge {
            Charge::Eviction(ending) if unsaved.has_committed(it.commit) => Some((boot, ending)),
            _ => None,
        })?;
        self.forget(boot);
        Some((boot, ending))
    }
}
