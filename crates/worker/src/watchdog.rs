//! Decides whether a worker that owes an answer is stuck.
//!
//! Being slow is not being stuck. A worker that waits for a core or a disk would do no better if it
//! were started again, so the verdict rests on what the kernel says of it. Probes are counted, and
//! not timed, so a pause of the whole machine is held against nobody.

use std::time::Duration;

use crate::Sample;

/// How often a worker is looked at while it owes an answer and says nothing.
pub const PROBE_EVERY: Duration = Duration::from_millis(50);
const OVERDUE_PROBES: u32 = 20;
/// Whoever pauses a whole executor stops and continues its processes one at a time.
const STOPPED_PROBES_MAX: u32 = 3;
/// No read from a working disk takes these ten seconds.
const IDLE_PROBES_MAX: u32 = 200;

/// Follows one worker through one silence.
#[derive(Default)]
pub struct Watchdog {
    probes: u32,
    cpu_ticks: u64,
    stopped_probes: u32,
    idle_probes: u32,
}

impl Watchdog {
    /// Whether the silence has lasted for many time slices.
    pub fn is_overdue(&self) -> bool {
        self.probes >= OVERDUE_PROBES
    }

    /// Returns why the worker counts as stuck, if it does.
    pub fn handle_probe(&mut self, sample: Sample) -> Option<&'static str> {
        self.probes += 1;
        let has_run = std::mem::replace(&mut self.cpu_ticks, sample.cpu_ticks) != sample.cpu_ticks;
        self.stopped_probes = if sample.is_stopped { self.stopped_probes + 1 } else { 0 };
        self.idle_probes = if has_run || sample.is_runnable { 0 } else { self.idle_probes + 1 };
        if self.stopped_probes >= STOPPED_PROBES_MAX {
            Some("it was stopped by a signal")
        } else if self.idle_probes >= IDLE_PROBES_MAX {
            Some("it neither answers nor runs")
        } else {
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WAITING: Sample = Sample { is_stopped: false, is_runnable: false, cpu_ticks: 0 };

    /// After how many of `samples` the verdict comes.
    fn verdict_after(samples: impl Iterator<Item = Sample>) -> Option<usize> {
        let mut watchdog = Watchdog::default();
        samples.take(10_000).position(|it| watchdog.handle_probe(it).is_some()).map(|at| at + 1)
    }

    #[test]
    fn a_stopped_worker_is_stuck_soon_and_one_that_hangs_is_stuck_later() {
        let stopped = Sample { is_stopped: true, ..WAITING };
        assert_eq!(verdict_after(std::iter::repeat(stopped)), Some(3));
        assert_eq!(verdict_after(std::iter::repeat(WAITING)), Some(200));
    }

    #[test]
    fn a_worker_that_waits_for_a_core_or_a_slow_disk_is_never_stuck() {
        assert_eq!(verdict_after(std::iter::repeat(Sample { is_runnable: true, ..WAITING })), None);
        let reading = (0..).map(|probe| Sample { cpu_ticks: probe / 100, ..WAITING });
        assert_eq!(verdict_after(reading), None);
    }

    #[test]
    fn short_pauses_do_not_add_up() {
        let paused = |probe: u64| Sample {
            is_stopped: !probe.is_multiple_of(3),
            cpu_ticks: probe,
            ..WAITING
        };
        assert_eq!(verdict_after((0..).map(paused)), None);
    }
}
