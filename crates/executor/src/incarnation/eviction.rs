//! Whether it pays to keep a program's cold pages only on disk.
//!
//! That costs tens of microseconds for each page that comes back.
//! A program that soon rewrites its heap would get them all back.

use std::time::Duration;

use driftwood_protocol::feed::Label;

/// A checkpoint smaller than this has too little to evict.
const WORTHWHILE_BYTES: u64 = 8 << 20;
/// A program is too busy if it stores as much as its checkpoint within this time.
const HORIZON: Duration = Duration::from_mins(5);
/// Some pages change all the time, and would make a shorter interval look busier than it is.
const INTERVAL_MIN: Duration = Duration::from_secs(10);

/// Follows the part of a chain that is on disk.
#[derive(Default)]
pub struct Eviction {
    /// When it last grew, its size then, and the size of the memory.
    last: (Duration, u64, u64),
    is_worthwhile: bool,
}

impl Eviction {
    /// Returns whether to drop the cold pages that `chain` has, now that its last part has been written.
    /// That of a heap that is still being built says nothing about how fast the heap changes.
    pub fn handle_settled(&mut self, now: Duration, chain: &[Label], memory_bytes: u64) -> bool {
        let bytes = chain.iter().map(|label| label.bytes).sum();
        let (then, old_bytes, old_memory_bytes) =
            std::mem::replace(&mut self.last, (now, bytes, memory_bytes));
        let has_grown = memory_bytes > old_memory_bytes + old_memory_bytes / 8;
        self.is_worthwhile = match chain {
            _ if bytes < WORTHWHILE_BYTES => false,
            [_, .., added] if !has_grown => {
                let written = u128::from(added.bytes) * HORIZON.as_millis();
                let live_bytes = old_bytes.min(memory_bytes);
                written < u128::from(live_bytes) * (now - then).max(INTERVAL_MIN).as_millis()
            }
            _ => self.is_worthwhile,
        };
        self.is_worthwhile
    }
}

#[cfg(test)]
mod tests {
    use driftwood_protocol::Epoch;
    use driftwood_protocol::holding::Moment;

    use super::*;

    /// The verdict after each of these chains and memories, given in megabytes, half a minute apart.
    fn verdicts<const N: usize>(chains: [(&[u64], u64); N]) -> [bool; N] {
        let (mut eviction, mut now) = (Eviction::default(), Duration::ZERO);
        chains.map(|(sizes, memory_mb)| {
            let top = Moment { epoch: Epoch(1), serial: 1, capturer: 0 };
            let label = |mb: &u64| Label { after: None, top, resume: None, bytes: mb << 20 };
            now += Duration::from_secs(30);
            eviction.handle_settled(now, &Vec::from_iter(sizes.iter().map(label)), memory_mb << 20)
        })
    }

    #[test]
    fn only_a_large_heap_that_changes_slowly_is_evicted_and_a_new_base_does_not_change_that() {
        let calm = verdicts([(&[1], 2), (&[1, 60], 120), (&[1, 60, 2], 120), (&[61], 120)]);
        assert_eq!(calm, [false, false, true, true]);
        let busy = verdicts([(&[60], 120), (&[60, 9], 120), (&[60, 9, 30], 180), (&[80], 180)]);
        assert_eq!(busy, [false; 4]);
    }
}
