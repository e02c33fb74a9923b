//! CPU and memory by role, read from `/proc` while processes come and go.
//!
//! A process counts with all its descendants, and with the CPU time of those that have ended.

use std::collections::BTreeMap;
use std::fs;

use crate::report::Cost;
use crate::tree;

/// A role and a pid.
pub type Processes = Vec<(String, i32)>;

#[derive(Default)]
pub struct Usage {
    /// Each process's CPU time when last sampled.
    last_cpu_s: BTreeMap<i32, f64>,
    roles: BTreeMap<String, Cost>,
}

impl Usage {
    /// Leaves out the CPU time that `processes` have used until now.
    pub fn begin(processes: &Processes) -> Self {
        let mut usage = Self::default();
        usage.sample(processes);
        Self { roles: BTreeMap::new(), ..usage }
    }

    pub fn sample(&mut self, processes: &Processes) {
        let mut present = BTreeMap::<_, (usize, f64)>::new();
        for (role, pid) in processes {
            let stats = tree::family(*pid).into_iter().filter_map(read_stat);
            let Some((cpu_s, rss_mb)) = stats.reduce(|a, b| (a.0 + b.0, a.1 + b.1)) else {
                continue;
            };
            // A child that is reaped between its parent's reading and its own is missed this once.
            let earlier = self.last_cpu_s.entry(*pid).or_default();
            self.roles.entry(role.clone()).or_default().cpu_s += (cpu_s - *earlier).max(0.0);
            *earlier = earlier.max(cpu_s);
            let (count, total_mb) = present.entry(role).or_default();
            *count += 1;
            *total_mb += rss_mb;
        }
        for (role, (count, rss_mb)) in present {
            let cost = self.roles.entry(role.clone()).or_default();
            cost.processes = cost.processes.max(count);
            cost.peak_rss_mb = cost.peak_rss_mb.max(rss_mb);
        }
    }

    pub fn finish(mut self, processes: &Processes, events: u64) -> BTreeMap<String, Cost> {
        for (role, pid) in processes {
            let cost = self.roles.entry(role.clone()).or_default();
            cost.final_pss_mb +=
                tree::family(*pid).into_iter().filter_map(read_pss_mb).sum::<f64>();
            cost.cpu_us_per_event = cost.cpu_s * 1e6 / events.max(1) as f64;
        }
        self.roles
    }
}

/// CPU seconds, its reaped children's included, and resident megabytes.
fn read_stat(pid: i32) -> Option<(f64, f64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    // The second field is a name that may hold spaces. Fields are numbered as in proc(5).
    let from_third = stat.rsplit_once(") ")?.1;
    let field = |number: usize| from_third.split(' ').nth(number - 3)?.parse::<f64>().ok();
    let cpu_s =
        (14..=17).map(field).sum::<Option<f64>>()? / rustix::param::clock_ticks_per_second() as f64;
    Some((cpu_s, field(24)? * rustix::param::page_size() as f64 / 1e6))
}

fn read_pss_mb(pid: i32) -> Option<f64> {
    let rollup = fs::read_to_string(format!("/proc/{pid}/smaps_rollup")).ok()?;
    let kib = rollup.lines().find_map(|line| line.strip_prefix("Pss:")?.strip_suffix("kB"))?;
    Some(kib.trim().parse::<f64>().ok()? * 1024.0 / 1e6)
}
