//! The real machine's clocks and entropy.

use std::time::{Duration, SystemTime};

use driftwood_runtime::World;
use rustix::rand::{GetRandomFlags, getrandom};
use rustix::time::{ClockId, clock_gettime};

/// Asks the kernel for everything, so all processes on a machine agree on the uptime, and a fork
/// inherits no state of a random generator.
pub struct SystemWorld;

impl World for SystemWorld {
    fn uptime(&self) -> Duration {
        clock_gettime(ClockId::Monotonic).try_into().expect("it is not negative")
    }

    fn wall(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn entropy(&self, mut out: &mut [u8]) {
        while !out.is_empty() {
            let filled =
                rustix::io::retry_on_intr(|| getrandom(&mut *out, GetRandomFlags::empty()));
            out = &mut out[filled.expect("the kernel has entropy")..];
        }
    }
}

/// How long the calling thread has run.
pub fn thread_cpu() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
