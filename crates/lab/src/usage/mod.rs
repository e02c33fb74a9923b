//! CPU, memory and disk by role, sampled while processes come and go.
//!
//! A process counts with all its descendants, and with the CPU time of those that have ended.

pub mod readings;

use std::collections::BTreeMap;
use std::path::PathBuf;

use self::readings::UnnamedFiles;
use crate::report::{Cost, Costs, Sample, Use};
use crate::tree;

pub const LAB: &str = "lab";
/// Directories and descriptor tables are walked for one sample in this many.
const SAMPLES_PER_WALK: usize = 5;

/// A node, a native harness or the lab itself.
pub struct Subject {
    pub role: String,
    pub pid: i32,
    pub dir: Option<PathBuf>,
}

impl Subject {
    /// The lab's children are native harnesses, which are subjects of their own.
    pub fn processes(&self) -> Vec<i32> {
        if self.role == LAB { vec![self.pid] } else { tree::family(self.pid) }
    }
}

#[derive(Default)]
pub struct Usage {
    /// Each subject's CPU time when last sampled.
    last_cpu_s: BTreeMap<i32, f64>,
    /// What the latest walk found in each subject's memfds, and on its disk.
    walked_mb: BTreeMap<i32, (f64, f64)>,
    pub samples: Vec<Sample>,
}

impl Usage {
    /// `events` have been delivered by `at_s`.
    pub fn sample(&mut self, subjects: &[Subject], at_s: f64, events: u64) {
        if self.samples.len().is_multiple_of(SAMPLES_PER_WALK) {
            self.walked_mb = subjects.iter().map(|subject| (subject.pid, walk(subject))).collect();
        }
        let earlier = self.samples.last().into_iter().flat_map(|sample| &sample.roles);
        let mut roles: BTreeMap<_, _> = earlier
            .map(|(role, used)| (role.clone(), Use { cpu_s: used.cpu_s, ..Use::default() }))
            .collect();
        for subject in subjects {
            self.add(subject, roles.entry(subject.role.clone()).or_default());
        }
        let steal_s = readings::steal_s().unwrap_or_default();
        self.samples.push(Sample { at_s, events, steal_s, roles });
    }

    fn add(&mut self, subject: &Subject, used: &mut Use) {
        let processes = subject.processes();
        let cpu_s: f64 = processes.iter().copied().filter_map(readings::cpu_s).sum();
        // A child that is reaped between its parent's reading and its own is missed this once.
        let earlier = self.last_cpu_s.entry(subject.pid).or_default();
        used.cpu_s += (cpu_s - *earlier).max(0.0);
        *earlier = earlier.max(cpu_s);

        let (memfd_mb, disk_mb) = self.walked_mb.get(&subject.pid).copied().unwrap_or_default();
        let mut mapped_mb = 0.0;
        for resident in processes.iter().copied().map(readings::resident) {
            used.rss_mb += resident.total_mb;
            used.private_mb += resident.anonymous_mb;
            mapped_mb += resident.shared_mb;
        }
        used.private_mb += memfd_mb.max(mapped_mb);
        used.disk_mb += disk_mb;
        used.processes += processes.len();
    }

    /// What was used from the first sample at or after `from_s`, if there are two or more.
    pub fn costs_since(&self, from_s: f64) -> Option<Costs> {
        let samples = &self.samples[self.samples.partition_point(|it| it.at_s < from_s)..];
        let [first, .., last] = samples else { return None };
        let events = (last.events - first.events).max(1) as f64;
        let cost = |role: &String| {
            let uses = || samples.iter().map(|it| it.roles.get(role).copied().unwrap_or_default());
            let peak = |of: fn(Use) -> f64| uses().map(of).fold(0.0, f64::max);
            let mean = |of: fn(Use) -> f64| uses().map(of).sum::<f64>() / samples.len() as f64;
            let cpu_s = last.roles[role].cpu_s - first.roles.get(role).map_or(0.0, |it| it.cpu_s);
            Cost {
                processes: uses().map(|it| it.processes).max().unwrap_or_default(),
                cpu_s,
                cpu_us_per_event: cpu_s * 1e6 / events,
                peak_rss_mb: peak(|it| it.rss_mb),
                mean_rss_mb: mean(|it| it.rss_mb),
                peak_private_mb: peak(|it| it.private_mb),
                mean_private_mb: mean(|it| it.private_mb),
                peak_disk_mb: peak(|it| it.disk_mb),
            }
        };
        let mut roles: BTreeMap<_, _> =
            last.roles.keys().map(|it| (it.clone(), cost(it))).collect();
        Some(Costs {
            lab: roles.remove(LAB).unwrap_or_default(),
            cpu_us_per_event: roles.values().map(|it| it.cpu_us_per_event).reduce(|a, b| a + b),
            roles,
            steal_percent: (last.steal_s - first.steal_s) / (last.at_s - first.at_s) * 100.0,
        })
    }
}

/// The PSS of each role. Reading it holds processes up.
pub fn pss_mb(subjects: &[Subject]) -> BTreeMap<String, f64> {
    let mut roles = BTreeMap::new();
    for subject in subjects {
        *roles.entry(subject.role.clone()).or_default() += readings::pss_mb(&subject.processes());
    }
    roles
}

/// The anonymous and shared memory of the subjects with this role, right now.
pub fn private_mb(subjects: &[Subject], role: &str) -> f64 {
    let mut usage = Usage::default();
    usage.sample(subjects, 0.0, 0);
    usage.samples[0].roles.get(role).map_or(0.0, |used| used.private_mb)
}

fn walk(subject: &Subject) -> (f64, f64) {
    let Some(dir) = &subject.dir else { return (0.0, 0.0) };
    let unnamed = UnnamedFiles::held_by(&subject.processes());
    (unnamed.memory_mb(), readings::disk_mb(dir) + unnamed.disk_mb())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_stretch_leaves_out_the_cpu_events_and_peak_before_it() {
        let sample = |at_s, events, cpu_s, rss_mb| Sample {
            at_s,
            events,
            steal_s: 0.0,
            roles: [("executor".into(), Use { cpu_s, rss_mb, ..Use::default() })].into(),
        };
        let samples = vec![
            sample(0.0, 0, 5.0, 90.0),
            sample(1.0, 1000, 8.0, 10.0),
            sample(2.0, 2000, 9.0, 30.0),
        ];
        let usage = Usage { samples, ..Usage::default() };
        let figures = |from_s| {
            let cost = usage.costs_since(from_s)?.roles.remove("executor")?;
            Some((cost.cpu_us_per_event, cost.peak_rss_mb))
        };
        assert_eq!(
            [0.0, 0.5, 1.5].map(figures),
            [Some((2000.0, 90.0)), Some((1000.0, 30.0)), None]
        );
    }
}
