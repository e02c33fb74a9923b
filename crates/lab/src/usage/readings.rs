//! What Linux says of a process, a directory and the machine.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// Files by device and inode, so that one which several processes hold counts once.
type Sizes = BTreeMap<(u64, u64), f64>;

/// A process's resident memory, from counters that the kernel reads without `mmap_lock`.
#[derive(Clone, Copy, Default)]
pub struct Resident {
    pub total_mb: f64,
    pub anonymous_mb: f64,
    pub shared_mb: f64,
}

/// Files that are open but have no name. No directory shows them, nor does RSS unless they are mapped.
#[derive(Default)]
pub struct UnnamedFiles {
    in_memory: Sizes,
    on_disk: Sizes,
}

/// The CPU time of a process and of the children that it has reaped.
pub fn cpu_s(pid: i32) -> Option<f64> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The second field is a name that may hold spaces. The times are fields 14 to 17 in proc(5).
    let times = stat.rsplit_once(") ")?.1.split(' ').skip(14 - 3).take(4);
    Some(seconds(times.map(|ticks| ticks.parse::<f64>().ok()).sum::<Option<f64>>()?))
}

pub fn resident(pid: i32) -> Resident {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default();
    let field = |name| status.lines().find_map(|line| megabytes(line, name)).unwrap_or_default();
    Resident {
        total_mb: field("VmRSS:"),
        anonymous_mb: field("RssAnon:"),
        shared_mb: field("RssShmem:"),
    }
}

impl UnnamedFiles {
    pub fn held_by(pids: &[i32]) -> Self {
        let mut files = Self::default();
        let tables = pids.iter().filter_map(|pid| fs::read_dir(format!("/proc/{pid}/fd")).ok());
        for descriptor in tables.flatten().flatten().map(|entry| entry.path()) {
            let Ok(file) = fs::metadata(&descriptor) else { continue };
            if file.is_file() && file.nlink() == 0 {
                let name = fs::read_link(&descriptor).unwrap_or_default();
                let is_in_memory = name.to_string_lossy().starts_with("/memfd:");
                let sizes = if is_in_memory { &mut files.in_memory } else { &mut files.on_disk };
                sizes.insert((file.dev(), file.ino()), allocated_mb(&file));
            }
        }
        files
    }

    pub fn memory_mb(&self) -> f64 {
        self.in_memory.values().sum()
    }

    pub fn disk_mb(&self) -> f64 {
        self.on_disk.values().sum()
    }

    /// Whether the line that heads a mapping in `smaps` names one of those in memory.
    fn is_mapped_by(&self, heading: &str) -> bool {
        let inode = heading.split_whitespace().nth(4).and_then(|it| it.parse().ok());
        heading.contains("/memfd:") && self.in_memory.keys().any(|(_, it)| Some(*it) == inode)
    }
}

/// The PSS of some processes, with the whole of each memfd that they hold.
///
/// It walks their page tables under `mmap_lock`, so it is not for a time when delays are measured.
pub fn pss_mb(pids: &[i32]) -> f64 {
    let files = UnnamedFiles::held_by(pids);
    let mut total_mb = files.memory_mb();
    for pid in pids {
        let mut field = "Pss:";
        for line in fs::read_to_string(format!("/proc/{pid}/smaps")).unwrap_or_default().lines() {
            if !line.starts_with(char::is_uppercase) {
                // A memfd has been counted, so only the pages that were copied from it remain.
                field = if files.is_mapped_by(line) { "Anonymous:" } else { "Pss:" };
            }
            total_mb += megabytes(line, field).unwrap_or_default();
        }
    }
    total_mb
}

/// The blocks that the files under `dir` take.
pub fn disk_mb(dir: &Path) -> f64 {
    let entries = fs::read_dir(dir).into_iter().flatten().flatten();
    let size = |entry: fs::DirEntry| match entry.metadata().ok()? {
        file if file.is_dir() => Some(disk_mb(&entry.path())),
        file => Some(allocated_mb(&file)),
    };
    entries.filter_map(size).sum()
}

/// How long the host has kept this machine's cores waiting since it booted, as a mean over them.
pub fn steal_s() -> Option<f64> {
    let stat = fs::read_to_string("/proc/stat").ok()?;
    let cores = stat.lines().skip(1).take_while(|line| line.starts_with("cpu")).count();
    Some(seconds(stat.split_whitespace().nth(8)?.parse().ok()?) / cores as f64)
}

fn seconds(ticks: f64) -> f64 {
    ticks / rustix::param::clock_ticks_per_second() as f64
}

fn megabytes(line: &str, field: &str) -> Option<f64> {
    let kib = line.strip_prefix(field)?.strip_suffix("kB")?;
    Some(kib.trim().parse::<f64>().ok()? * 1024.0 / 1e6)
}

fn allocated_mb(file: &fs::Metadata) -> f64 {
    file.blocks() as f64 * 512.0 / 1e6
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::process::Command;

    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;
    use crate::harnesses::Process;

    #[test]
    fn a_memfd_that_two_processes_hold_and_neither_maps_counts_once() {
        let mut file = fs::File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
        file.write_all(&vec![1; 64_000_000]).unwrap();
        let holders = [(); 2].map(|()| {
            let mut sleep = Command::new("sleep");
            Process(sleep.arg("600").stdin(file.try_clone().unwrap()).spawn().unwrap())
        });
        let total_mb = pss_mb(&holders.each_ref().map(|it| it.0.id().cast_signed()));
        assert!((64.0..96.0).contains(&total_mb), "{total_mb}");
    }
}
