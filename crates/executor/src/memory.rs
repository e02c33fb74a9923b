//! How much memory an executor may use, and how much it does, as the kernel counts it.
//!
//! Use is measured and not added up from parts, so that nothing is left out: guests' memories and
//! tables, buffers, captures, and drafts whether held as owner or as standby.

use std::fs::read_to_string;
use std::path::PathBuf;

use driftwood_protocol::control::Memory;

use crate::cgroups;

const MACHINE: &str = "/proc/meminfo";
/// Zygotes, and their workers, which cannot fork. To list children holds up every fork on the machine.
const GENERATIONS: u32 = 2;

/// The smaller of the machine's memory and the limits of this process's cgroups.
pub fn capacity_bytes() -> u64 {
    let limits = [kib_field(MACHINE, "MemTotal:"), cgroup_limit(&cgroups::own_folders("memory"))];
    limits.into_iter().flatten().min().unwrap_or(u64::MAX)
}

/// Whether the machine as a whole is nearly full, whoever has filled it.
pub fn is_machine_full() -> bool {
    let both = kib_field(MACHINE, "MemAvailable:").zip(kib_field(MACHINE, "MemTotal:"));
    both.is_some_and(|(free, all)| free < all / 20)
}

/// Reads a file for each worker.
pub fn measure(capacity_bytes: u64) -> Memory {
    // The drafts that are in files are mapped here, and nowhere else.
    let drafts_bytes = kib_field("/proc/self/status", "RssShmem:").unwrap_or(0);
    let used_bytes =
        private_pages("self", GENERATIONS) * rustix::param::page_size() as u64 + drafts_bytes;
    Memory { capacity_bytes, used_bytes }
}

/// Of a process and so many generations of its descendants. Pages of files are left out, as the kernel
/// can drop those.
fn private_pages(process: &str, generations: u32) -> u64 {
    let sizes = read_to_string(format!("/proc/{process}/statm")).unwrap_or_default();
    let size = |index| sizes.split(' ').nth(index).and_then(|it| it.parse().ok()).unwrap_or(0u64);
    let (resident, of_files) = (size(1), size(2));
    let Some(younger) = generations.checked_sub(1) else {
        return resident.saturating_sub(of_files);
    };
    let threads = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten();
    let children =
        threads.filter_map(|thread| read_to_string(thread.ok()?.path().join("children")).ok());
    let of_children = children
        .map(|ids| ids.split_whitespace().map(|it| private_pages(it, younger)).sum::<u64>());
    resident.saturating_sub(of_files) + of_children.sum::<u64>()
}

fn kib_field(file: &str, name: &str) -> Option<u64> {
    let info = read_to_string(file).ok()?;
    let value = info.lines().find_map(|line| line.strip_prefix(name))?;
    Some(value.split_whitespace().next()?.parse::<u64>().ok()? << 10)
}

fn cgroup_limit(folders: &[PathBuf]) -> Option<u64> {
    let files = ["memory.max", "memory.limit_in_bytes"];
    folders.iter().flat_map(|it| files.map(|file| cgroups::number(it, file))).flatten().min()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_above_a_cgroup_counts_in_either_version() {
        let mounts = cgroups::tests::mounts_with(&[
            ("slice/memory.max", "700\n"),
            ("slice/unit/memory.max", "max\n"),
            ("memory/memory.limit_in_bytes", "900\n"),
            ("memory/job/memory.limit_in_bytes", "300\n"),
        ]);
        let limit =
            |memberships| cgroup_limit(&cgroups::folders(memberships, mounts.path(), "memory"));
        assert_eq!(limit("0::/slice/unit\n"), Some(700));
        assert_eq!(limit("5:cpu:/slice\n4:memory:/job\n0::/\n"), Some(300));
        assert_eq!(limit("4:memory:/docker/unseen\n"), Some(900));
        assert_eq!(limit("0::/\n"), None);
    }
}
