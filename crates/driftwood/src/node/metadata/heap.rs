//! How much memory ZooKeeper may take. All three nodes have the same tree, and would run out together.

use std::fs;

use super::disk::Disk;

const SMALLEST_MIB: u32 = 1024;
/// Java's pointers double in size at twice this.
const LARGEST_MIB: u32 = 16 << 10;
const LARGE_SNAPSHOT_BYTES: u64 = 64 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Heap {
    /// Only a limit: Java takes what the tree needs.
    pub mib: u32,
    pub is_for_large_tree: bool,
}

impl Heap {
    pub fn choose(wanted_mib: Option<u32>, disk: &Disk) -> Self {
        let snapshots = disk.files("snapshot.").unwrap_or_default();
        let sizes = snapshots.into_iter().filter_map(|(_, path)| fs::metadata(path).ok());
        let snapshot_bytes = sizes.map(|it| it.len()).max().unwrap_or(0);
        Self::new(wanted_mib, driftwood_executor::memory_capacity_bytes(), snapshot_bytes)
    }

    fn new(wanted_mib: Option<u32>, memory_bytes: u64, snapshot_bytes: u64) -> Self {
        let half_mib = u32::try_from(memory_bytes >> 21).unwrap_or(u32::MAX);
        match wanted_mib {
            Some(mib) => Self { mib, is_for_large_tree: mib > SMALLEST_MIB },
            None => Self {
                mib: half_mib.clamp(SMALLEST_MIB, LARGEST_MIB),
                is_for_large_tree: snapshot_bytes > LARGE_SNAPSHOT_BYTES,
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_limit_follows_the_machine_and_the_tuning_follows_the_tree_unless_a_size_is_given() {
        let heap = |wanted, memory_gib: u64, snapshot_mib: u64| {
            let heap = Heap::new(wanted, memory_gib << 30, snapshot_mib << 20);
            (heap.mib, heap.is_for_large_tree)
        };
        assert_eq!([1, 16, 512].map(|it| heap(None, it, 0).0), [1024, 8192, 16384]);
        assert_eq!([1, 500].map(|it| heap(None, 16, it).1), [false, true]);
        assert_eq!(
            [heap(Some(512), 16, 500), heap(Some(4096), 1, 0)],
            [(512, false), (4096, true)]
        );
    }
}
