//! The files that `driftwood cp` has put into a program, so that a rewind can name those that it discards.

use serde::{Deserialize, Serialize};

use crate::clip::Clip;
use crate::text::label;
use crate::turn::TurnNumber;

/// Every draft has them, so they are few.
const NAMED_MAX: usize = 16;

/// What a program's host remembers of them. Copies that level 4 journaled are not among them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placed {
    /// How many there have been.
    pub count: u64,
    /// The last few, oldest first, each with the id of its request.
    pub last: Vec<(u64, String)>,
    /// The number that the next turn would have had, when the last one came.
    pub before_turn: u64,
}

/// Those that came after a moment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiscardedFiles {
    /// The last few.
    pub paths: Vec<String>,
    /// How many came before those.
    pub unlisted: u64,
}

impl Placed {
    /// The `request` has put this in place.
    pub fn add(&mut self, request: u64, path: &str, next_turn: TurnNumber) {
        self.last.drain(..self.last.len().saturating_sub(NAMED_MAX - 1));
        self.last.push((request, label(path)));
        (self.count, self.before_turn) = (self.count.saturating_add(1), next_turn.0);
    }

    /// Whether any may have come after the moment before this turn.
    pub fn may_follow(&self, first: TurnNumber) -> bool {
        self.count > 0 && self.before_turn >= first.0
    }

    /// Those that it did not have `then`.
    pub fn since(&self, then: &Self) -> DiscardedFiles {
        let later = self.last.iter().filter(|it| !then.last.contains(it));
        let paths = Vec::from_iter(later.map(|it| it.1.clone()));
        let unlisted = self.count.saturating_sub(then.count).saturating_sub(paths.len() as u64);
        DiscardedFiles { paths, unlisted }
    }
}

impl DiscardedFiles {
    /// How many there are in all.
    pub fn count(&self) -> u64 {
        self.unlisted.saturating_add(self.paths.len() as u64)
    }

    /// Whether there is none.
    pub fn is_empty(&self) -> bool {
        self.count() == 0
    }
}

impl Clip for Placed {
    fn clip(&mut self) {
        self.last.truncate(NAMED_MAX);
        self.last.iter_mut().for_each(|it| it.1 = label(&it.1));
    }
}

impl Clip for DiscardedFiles {
    fn clip(&mut self) {
        self.paths.truncate(NAMED_MAX);
        self.paths.iter_mut().for_each(|it| *it = label(&it));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_files_since_a_moment_are_all_counted_and_the_last_are_named() {
        let mut then = Placed::default();
        then.add(1, "/tmp/a", TurnNumber(3));
        let mut end = then.clone();
        end.add(2, "/tmp/a", TurnNumber(5));
        assert_eq!(end.since(&then), DiscardedFiles { paths: vec!["/tmp/a".into()], unlisted: 0 });
        assert!(end.may_follow(TurnNumber(5)) && !end.may_follow(TurnNumber(6)));

        (0..99).for_each(|it| end.add(3, &format!("/tmp/{it}"), TurnNumber(5)));
        let discarded = end.since(&then);
        assert_eq!((discarded.count(), discarded.paths.len()), (100, NAMED_MAX));
        assert_eq!(discarded.paths.last().unwrap(), "/tmp/98");
    }
}
