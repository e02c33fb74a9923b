//! How many of the cores that this process may use have nothing to do.

use std::time::Instant;

use rustix::param::clock_ticks_per_second;
use rustix::thread::{CpuSet, sched_getaffinity};

/// The kernel's count of their idle time, and when that was read.
pub struct IdleCores(Option<(Instant, u64)>);

impl IdleCores {
    pub fn new() -> Self {
        Self(read())
    }

    /// On average since the last call, and rounded. Nothing if the kernel does not say.
    pub fn measure(&mut self) -> Option<usize> {
        let ((since, before), (now, ticks)) = (std::mem::replace(&mut self.0, read())?, self.0?);
        let idle_ms = u128::from(ticks.checked_sub(before)? * 1000 / clock_ticks_per_second());
        let passed_ms = (now - since).as_millis();
        (idle_ms + passed_ms / 2).checked_div(passed_ms)?.try_into().ok()
    }
}

fn read() -> Option<(Instant, u64)> {
    let (stat, ours) = (std::fs::read_to_string("/proc/stat").ok()?, sched_getaffinity(None).ok()?);
    Some((Instant::now(), idle_ticks(&stat, |core| core < CpuSet::MAX_CPU && ours.is_set(core))))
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
    fn only_our_own_cores_count() {
        let stat = "cpu  9 9 9 900 90 9\ncpu0 1 2 3 400 50 6\ncpu1 1 2 3 500 40 6\nintr 1 2 3 4 5";
        assert_eq!([idle_ticks(stat, |_| true), idle_ticks(stat, |core| core == 1)], [990, 540]);
    }
}
