//! Keeps an executor from starting an incarnation twice, without remembering every program that has left.
//!
//! A second start would not know what the first has written. Recent incarnations are remembered by name.
//! Of older ones only a position in the log is kept: each had its open span begin by then, while a new
//! incarnation's begins where the log stood when the leader chose this executor.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use driftwood_protocol::control::Incarnation;
use driftwood_protocol::{Epoch, Position, ProgramId};

/// A name is kept for this long, and until so many have followed it. A new incarnation whose assignment
/// takes longer to arrive is mistaken for an old one, which costs a failover.
const NAMED_FOR: Duration = Duration::from_mins(1);
const NAMED_MIN: usize = 4_096;

#[derive(Default)]
pub struct Forgotten {
    last_epochs: BTreeMap<ProgramId, Epoch>,
    /// Oldest first, each with the uptime and the end of the log when it was forgotten.
    named: VecDeque<(Incarnation, Duration, Position)>,
    /// That end, for the last whose name has been dropped.
    unnamed_up_to: Option<Position>,
}

impl Forgotten {
    pub fn handle_forget(&mut self, now: Duration, id: Incarnation, log_end: Position) {
        self.last_epochs.insert(id.program, id.epoch);
        self.named.push_back((id, now, log_end));
        while self.named.len() > NAMED_MIN
            && let Some((old, _, end)) = self.named.pop_front_if(|it| now >= it.1 + NAMED_FOR)
        {
            self.unnamed_up_to = Some(end);
            if self.last_epochs.get(&old.program) == Some(&old.epoch) {
                self.last_epochs.remove(&old.program);
            }
        }
    }

    /// Whether `id`, whose open span begins at `from`, or a later incarnation of its program may have run here.
    pub fn may_have_run(&self, id: Incarnation, from: Position) -> bool {
        self.last_epochs.get(&id.program).is_some_and(|last| id.epoch <= *last)
            || Some(from) <= self.unnamed_up_to
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_stays_small_and_still_refuses_every_incarnation_that_has_run_but_no_new_one() {
        let id = |program, epoch| Incarnation { program: ProgramId(program), epoch: Epoch(epoch) };
        let mut forgotten = Forgotten::default();
        for n in 0..20_000 {
            forgotten.handle_forget(Duration::from_secs(n), id(n, 1), Position(n));
        }
        assert_eq!(forgotten.last_epochs.len(), NAMED_MIN);
        assert!((0..20_000).all(|n| forgotten.may_have_run(id(n, 1), Position(n))));
        assert!((0..20_000).all(|n| !forgotten.may_have_run(id(n, 2), Position(19_000))));
    }
}
