//! When to merge, and what.
//!
//! Merging writes bytes again, so it waits until a chain has too many layers or too many bytes. A
//! streaming program's chain reaches the byte limit first, at half as much again as its base. So each
//! change is written once in its layer, and costs twice that in a new base. A program that changes little has its recent layers merged in
//! between.

/// The longest chain that is left alone.
const MAX_LAYERS: usize = 48;

/// A chain this short is not merged into a new base...
const SHORT_CHAIN_LAYERS: usize = 5;
/// ...unless it is over so many times the memory. A restore from the store holds all of it, and one
/// more layer or the guest itself, and an executor may have only four times a guest's memory.
const SHORT_CHAIN_MEMORIES: u64 = 2;

/// This many obsolete bytes are not worth a new base, however small the memory.
const SLACK_BYTES: u64 = 4 << 20;

/// A layer joins a merge once the layers after it total this many times its size.
const TIER_RATIO: u64 = 8;

/// Given the stored size of each layer of a chain, base first, and how much memory is in use (zero if
/// that is not known), says whether to replace `layers[i..]` with their [`merge`](crate::merge()) now.
pub fn compaction(sizes: &[u64], memory_bytes: usize) -> Option<usize> {
    let total_bytes = |layers: &[u64]| layers.iter().copied().fold(0, u64::saturating_add);
    // The bulk of the memory is not in the base if the heap was built after the first capture.
    let (bulk, bulk_bytes) = sizes.iter().enumerate().rev().max_by_key(|(_, bytes)| **bytes)?;
    // A heap that was built over several layers makes the chain much larger than any one of them,
    // although merging would reclaim nothing. Text compresses to a little over half.
    let limit_bytes = bulk_bytes.saturating_add(bulk_bytes / 2).max(memory_bytes as u64 / 5 * 3);
    let limit_bytes = match sizes.len() {
        ..=SHORT_CHAIN_LAYERS => limit_bytes.max(SHORT_CHAIN_MEMORIES * memory_bytes as u64),
        _ => limit_bytes,
    };
    // Deleting files makes only a tiny layer, so the sizes alone do not show that the bulk is obsolete.
    let limit_bytes = match memory_bytes as u64 {
        bytes @ 1.. if sizes.len() > 1 => {
            limit_bytes.min(SHORT_CHAIN_MEMORIES.saturating_mul(bytes))
        }
        _ => limit_bytes,
    };
    if total_bytes(sizes) > limit_bytes.saturating_add(SLACK_BYTES) {
        return Some(0);
    }
    if sizes.len() <= MAX_LAYERS {
        return None;
    }
    let is_small_enough =
        |i: &usize| sizes[*i].saturating_mul(TIER_RATIO) <= total_bytes(&sizes[i + 1..]);
    Some((bulk + 1..sizes.len() - 1).find(is_small_enough).unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const BASE_BYTES: u64 = 45_000_000;
    const MEMORY_BYTES: usize = 110_000_000;

    /// Bytes written per minute after the base, with two layers a minute. It assumes the worst: that
    /// only a new base reclaims anything.
    fn bytes_per_minute(layer_bytes: u64, minutes: u64) -> u64 {
        let mut sizes = vec![BASE_BYTES];
        let mut written = 0;
        for _ in 0..minutes * 2 {
            sizes.push(layer_bytes);
            written += layer_bytes;
            if let Some(from) = compaction(&sizes, MEMORY_BYTES) {
                let sum = sizes.drain(from..).sum();
                sizes.push(if from == 0 { BASE_BYTES } else { sum });
                written += sizes[from];
            }
        }
        written / minutes
    }

    #[test]
    fn a_day_of_streaming_writes_each_change_at_most_three_times_and_of_trickling_four_times() {
        for (layer_bytes, times) in [(2_500_000, 3), (5_000_000, 3), (300_000, 4)] {
            assert!(bytes_per_minute(layer_bytes, 24 * 60) <= times * 2 * layer_bytes);
        }
    }

    #[test]
    fn a_chain_weighs_little_more_than_half_as_much_again_as_its_base() {
        let mut sizes = vec![BASE_BYTES];
        while compaction(&sizes, MEMORY_BYTES).is_none() {
            sizes.push(2_000_000);
        }
        assert!(sizes.iter().sum::<u64>() <= BASE_BYTES * 5 / 3);
    }

    #[test]
    fn a_heap_built_after_the_first_capture_is_not_written_twice() {
        let mut sizes = vec![50_000, BASE_BYTES];
        sizes.extend([400_000; MAX_LAYERS - 2]);
        assert_eq!(compaction(&sizes, MEMORY_BYTES), None);
        sizes.push(500_000);
        assert_eq!(compaction(&sizes, MEMORY_BYTES), Some(2));
    }

    #[test]
    fn a_heap_built_over_several_captures_is_not_written_twice() {
        let mut sizes = vec![BASE_BYTES / 5; 5];
        sizes.extend([500_000; 10]);
        assert_eq!(compaction(&sizes, MEMORY_BYTES), None);
        sizes.extend([BASE_BYTES / 5; 8]);
        assert_eq!(compaction(&sizes, MEMORY_BYTES), Some(0));
    }

    #[test]
    fn a_heap_that_is_rewritten_for_each_checkpoint_is_never_there_more_than_twice() {
        let (memory_bytes, mut sizes) = (4 << 30, Vec::new());
        for _ in 0..10 {
            sizes.push(memory_bytes as u64);
            if let Some(from) = compaction(&sizes, memory_bytes) {
                sizes.truncate(from + 1);
            }
            assert!(sizes.len() <= 2, "{sizes:?}");
        }
    }

    #[test]
    fn a_base_of_files_that_have_been_deleted_is_replaced() {
        let sizes = [100 << 20, 5_000];
        assert_eq!(compaction(&sizes, 8 << 20), Some(0));
        assert_eq!([108 << 20, 0].map(|in_use| compaction(&sizes, in_use)), [None, None]);
        assert_eq!(compaction(&sizes[..1], 8 << 20), None);
    }

    proptest! {
        #[test]
        fn chains_stay_short_whatever_the_sizes_of_their_layers(
            layers in prop::collection::vec((0..40u32).prop_map(|bits| 1u64 << bits), 0..200),
        ) {
            let mut sizes = Vec::new();
            for layer_bytes in layers {
                sizes.push(layer_bytes);
                if let Some(from) = compaction(&sizes, MEMORY_BYTES) {
                    prop_assert!(sizes.len() - from >= 2);
                    let sum = sizes.drain(from..).sum();
                    sizes.push(sum);
                }
                prop_assert!(sizes.len() <= MAX_LAYERS);
            }
        }
    }
}
