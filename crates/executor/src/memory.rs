//! How much memory an executor may use, and how much it does, as the kernel counts it.
//!
//! Use is measured and not added up from parts, so that nothing is left out: guests' memories and
//! tables, buffers, captures, and drafts whether held as owner or as standby.

use std::fs::read_to_string;
use std::path::PathBuf;

use driftwood_protocol::control::Memory;

use crate::cgroups;

const MACHINE: &str = "/proc/meminfo";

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
    let used_bytes = private_pages("self") * rustix::param::page_size() as u64 + drafts_bytes;
    Memory { capacity_bytes, used_bytes }
}

/// Of the executor, its zygotes and their workers. A worker begins with all of its zygote's pages, such as a
/// project's files, and those count once. It writes to hardly any of them, since a guest's memory is not among them.
fn private_pages(executor: &str) -> u64 {
    let of_zygote = |zygote: String| {
        let shared = anonymous_pages(&zygote);
        let workers = children(&zygote).map(|it| anonymous_pages(&it).saturating_sub(shared));
        shared + workers.sum::<u64>()
    };
    // Workers cannot fork, and to list children holds up every fork on the machine.
    anonymous_pages(executor) + children(executor).map(of_zygote).sum::<u64>()
}

/// Pages of files are left out, as the kernel can drop those.
fn anonymous_pages(process: &str) -> u64 {
    let sizes = read_to_string(format!("/proc/{process}/statm")).unwrap_or_default();
    let size = |index| sizes.split(' ').nth(index).and_then(|it| it.parse().ok()).unwrap_or(0u64);
    let (resident, of_files) = (size(1), size(2));
    resident.saturating_sub(of_files)
}

fn children(process: &str) -> impl Iterator<Item = String> + use<> {
    let threads = std::fs::read_dir(format!("/proc/{process}/task")).into_iter().flatten();
    let lists =
        threads.filter_map(|thread| read_to_string(thread.ok()?.path().join("children")).ok());
    lists.flat_map(|ids| Vec::from_iter(ids.split_whitespace().map(String::from)))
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
    use std::io::{Read, Write};
    use std::process::{Command, Stdio};

    use super::*;

    /// Shells stand in for an executor, a zygote with 32 MB, and eight workers. Each of those ends after a line of input.
    #[test]
    fn what_workers_share_with_their_zygote_counts_once() {
        let zygote = "printf -v files %32000000s ''; \
            for _ in {1..8}; do { echo; read -r -u 3; } & done; wait";
        let mut executor = Command::new("bash")
            .args(["-c", "exec 3<&0; bash -c \"$0\"; true", zygote])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .unwrap();
        executor.stdout.take().unwrap().read_exact(&mut [0; 8]).unwrap();
        let bytes = private_pages(&executor.id().to_string()) * rustix::param::page_size() as u64;
        executor.stdin.take().unwrap().write_all(&[b'\n'; 8]).unwrap();
        executor.wait().unwrap();
        assert!((32_000_000..128_000_000).contains(&bytes), "{bytes}");
    }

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
