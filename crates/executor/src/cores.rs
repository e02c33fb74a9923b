//! The cores that this process may use, and what has become of their time, as the kernel counts it.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rustix::param::clock_ticks_per_second;
use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

use crate::cgroups;
use crate::platform::CpuTimes;

/// Reads the affinity and the quota each time, since an operator may change either.
pub struct Cores {
    cgroups: Vec<PathBuf>,
}

impl Cores {
    pub fn new() -> Self {
        Self { cgroups: cgroups::own_folders("cpu") }
    }

    /// Nothing if the kernel does not say.
    pub fn read(&self) -> Option<CpuTimes> {
        let (count, idle) = read_affinity()?;
        let quota = lowest_quota(&self.cgroups).filter(|(quota, _)| *quota < count * 1000);
        Some(CpuTimes {
            allowed_millicores: quota.map_or(count * 1000, |(millicores, _)| millicores),
            own: clock_gettime(ClockId::ProcessCPUTime).try_into().ok()?,
            idle,
            of_quota: quota.and_then(|(_, folder)| usage(folder)).unwrap_or_default(),
        })
    }
}

/// In millicores, with the cgroup that has it.
fn lowest_quota(folders: &[PathBuf]) -> Option<(u64, &Path)> {
    let quota = |folder: &Path| {
        let (quota, period) = match read_to_string(folder.join("cpu.max")) {
            Ok(both) => {
                let (quota, period) = both.trim().split_once(' ')?;
                (quota.parse().ok()?, period.parse().ok()?)
            }
            Err(_) => (
                cgroups::number(folder, "cpu.cfs_quota_us")?,
                cgroups::number(folder, "cpu.cfs_period_us")?,
            ),
        };
        u64::saturating_mul(quota, 1000).checked_div(period)
    };
    folders.iter().filter_map(|it| Some((quota(it)?, it.as_path()))).min()
}

/// The CPU time of all processes in a cgroup.
fn usage(folder: &Path) -> Option<Duration> {
    cgroups::number(folder, "cpuacct.usage").map(Duration::from_nanos).or_else(|| {
        let stat = read_to_string(folder.join("cpu.stat")).ok()?;
        let micros = stat.lines().find_map(|line| line.strip_prefix("usage_usec "))?;
        micros.parse().ok().map(Duration::from_micros)
    })
}

/// How many cores this thread may run on, and for how long in all they have been idle.
fn read_affinity() -> Option<(u64, Duration)> {
    let (stat, ours) = (read_to_string("/proc/stat").ok()?, sched_getaffinity(None).ok()?);
    let ticks = idle_ticks(&stat, |core| core < CpuSet::MAX_CPU && ours.is_set(core));
    Some((ours.count().into(), Duration::from_millis(ticks * 1000 / clock_ticks_per_second())))
}

/// A core that waits for a disk is idle too.
fn idle_ticks(stat: &str, is_ours: impl Fn(usize) -> bool) -> u64 {
    let cores = stat.lines().filter_map(|line| line.strip_prefix("cpu")?.split_once(' '));
    let ours = cores.filter(|(core, _)| core.parse().is_ok_and(&is_ours));
    let counts = ours.flat_map(|(_, counts)| counts.split(' ').skip(3).take(2));
    counts.filter_map(|count| count.parse::<u64>().ok()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_quota_above_a_cgroup_counts_with_its_fraction_and_its_usage() {
        let mounts = cgroups::tests::mounts_with(&[
            ("slice/cpu.max", "150000 100000\n"),
            ("slice/cpu.stat", "usage_usec 7000000\nuser_usec 1\n"),
            ("slice/unit/cpu.max", "max 100000\n"),
            ("cpu,cpuacct/cpu.cfs_quota_us", "-1\n"),
            ("cpu,cpuacct/job/cpu.cfs_quota_us", "25000\n"),
            ("cpu,cpuacct/job/cpu.cfs_period_us", "50000\n"),
            ("cpu,cpuacct/job/cpuacct.usage", "3000000000\n"),
        ]);
        let quota = |memberships| {
            let folders = cgroups::folders(memberships, mounts.path(), "cpu");
            lowest_quota(&folders).map(|(quota, folder)| (quota, usage(folder).unwrap().as_secs()))
        };
        assert_eq!(quota("0::/slice/unit\n"), Some((1_500, 7)));
        assert_eq!(quota("5:cpuset:/slice\n4:cpu,cpuacct:/job\n0::/\n"), Some((500, 3)));
        assert_eq!(quota("4:cpu,cpuacct:/\n0::/\n"), None);
    }

    #[test]
    fn only_our_own_cores_count() {
        let stat = "cpu  9 9 9 900 90 9\ncpu0 1 2 3 400 50 6\ncpu1 1 2 3 500 40 6\nintr 1 2 3 4 5";
        assert_eq!([idle_ticks(stat, |_| true), idle_ticks(stat, |core| core == 1)], [990, 540]);
    }
}
