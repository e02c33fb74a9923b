//! The order in which streams send on a link: programs take turns, and so do each one's streams.

use std::collections::{BTreeMap, VecDeque};

use driftwood_protocol::ProgramId;

use super::Slot;

#[derive(Clone, Debug, Default)]
pub struct Turns {
    /// Each program's next stream.
    next: VecDeque<(ProgramId, Slot)>,
    /// The other streams of each of those programs. Most have none, and so allocate nothing.
    later: BTreeMap<ProgramId, VecDeque<Slot>>,
}

impl Turns {
    pub fn push(&mut self, program: ProgramId, slot: Slot) {
        match self.later.get_mut(&program) {
            Some(later) => later.push_back(slot),
            None => {
                self.later.insert(program, VecDeque::new());
                self.next.push_back((program, slot));
            }
        }
    }

    pub fn pop(&mut self) -> Option<Slot> {
        let (program, slot) = self.next.pop_front()?;
        match self.later.get_mut(&program).and_then(VecDeque::pop_front) {
            Some(following) => self.next.push_back((program, following)),
            None => _ = self.later.remove(&program),
        }
        Some(slot)
    }
}
