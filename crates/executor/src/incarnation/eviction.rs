//! Whether it pays to keep a program's cold pages only on disk.
//!
//! That costs a copy of its checkpoint here, and tens of microseconds for each page that comes back.
//! A program that soon rewrites its heap would get them all back.

use std::time::Duration;

use driftwood_protocol::Layer;

/// A checkpoint smaller than this has too little to evict.
const WORTHWHILE_BYTES: u64 = 8 << 20;
/// A program is too busy if it stores as much as its checkpoint within this time.
const HORIZON: Duration = Duration::from_mins(5);
/// Some pages change all the time, and would make a shorter interval look busier than it is.
const INTERVAL_MIN: Duration = Duration::from_secs(10);

/// What to do about a checkpoint that has just been stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Eviction {
    /// Nothing.
    No,
    /// Keep it on this disk while its bytes are at hand, as the next may well be worth evicting to.
    #[default]
    Soon,
    /// Keep it, and drop the cold pages that it has.
    Now,
}

impl Eviction {
    /// The verdict for the chain `new`, which replaces `old` after `interval`. The layer of a heap that
    /// is still being built, like that of a merge, says nothing about how fast the heap changes.
    pub fn next(self, old: &[Layer], new: &[Layer], interval: Duration, has_grown: bool) -> Self {
        let bytes = |layers: &[Layer]| layers.iter().map(|layer| layer.bytes).sum::<u64>();
        if bytes(new) < WORTHWHILE_BYTES {
            return Self::No;
        }
        match new.strip_prefix(old) {
            _ if has_grown && bytes(old) < WORTHWHILE_BYTES => Self::Soon,
            Some([added]) if !has_grown => {
                let stored = u128::from(added.bytes) * HORIZON.as_millis();
                let is_cold =
                    stored < u128::from(bytes(old)) * interval.max(INTERVAL_MIN).as_millis();
                if is_cold { Self::Now } else { Self::No }
            }
            _ => self,
        }
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::{Epoch, Tag};

    use super::*;

    /// The verdict after each of these chains, given in megabytes, with half a minute between them.
    fn verdicts<const N: usize>(chains: [(&[u64], bool); N]) -> [Eviction; N] {
        let (mut verdict, mut old) = (Eviction::default(), Vec::new());
        chains.map(|(sizes, has_grown)| {
            let layer =
                |mb: &u64| Layer { epoch: Epoch(1), serial: *mb, tag: Tag::NONE, bytes: mb << 20 };
            let new = Vec::from_iter(sizes.iter().map(layer));
            verdict = verdict.next(&old, &new, Duration::from_secs(30), has_grown);
            old = new;
            verdict
        })
    }

    #[test]
    fn only_a_large_heap_that_changes_slowly_is_evicted_and_a_merge_does_not_change_that() {
        use Eviction::{No, Now, Soon};
        let calm = verdicts([(&[1], true), (&[1, 60], true), (&[1, 60, 2], false), (&[61], false)]);
        assert_eq!(calm, [No, Soon, Now, Now]);
        let busy =
            verdicts([(&[60], true), (&[60, 9], false), (&[60, 9, 30], true), (&[80], false)]);
        assert_eq!(busy, [Soon, No, No, No]);
    }
}
