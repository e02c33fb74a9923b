//! How much one app, or one team, may take of something that all need.
//!
//! Nothing can be taken back once it is held, so each has to leave room for those that come later.

use std::collections::BTreeMap;

/// Three quarters of what the others have left of `limit`.
pub fn share_of(limit: usize, held_by_others: usize) -> usize {
    let left = limit.saturating_sub(held_by_others);
    left - left / 4
}

/// Counts the places in a queue or a table, by who holds them.
#[derive(Debug, Default)]
pub struct Places<K> {
    total: usize,
    /// It has only those that hold any.
    by_holder: BTreeMap<K, usize>,
}

impl<K: Ord> Places<K> {
    /// How many are this holder's.
    pub fn held_by(&self, holder: &K) -> usize {
        self.by_holder.get(holder).copied().unwrap_or(0)
    }

    /// Whether one more is within its [share](share_of) of `limit`.
    pub fn has_room_for(&self, holder: &K, limit: usize) -> bool {
        let own = self.held_by(holder);
        own < share_of(limit, self.total - own)
    }

    /// Counts one more, whatever its share is.
    pub fn take(&mut self, holder: K) {
        self.total += 1;
        *self.by_holder.entry(holder).or_default() += 1;
    }

    /// One must have been [taken](Self::take).
    pub fn give_back(&mut self, holder: &K) {
        self.total -= 1;
        match self.by_holder.get_mut(holder) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.by_holder.remove(holder),
        }
    }
}
