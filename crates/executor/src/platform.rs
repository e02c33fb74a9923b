//! What an executor takes from the machine that it runs on. A simulation supplies its own.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::Memory;
use driftwood_protocol::pressure::Pressure;
use driftwood_runtime::World;
use driftwood_tasks::{Alarm, Alarms};
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

const BYTES_PER_CORE_SECOND: f64 = 100e6;

/// Clocks, entropy, memory and threads. Workers must read the same uptime as the executor does.
pub trait Platform: World + 'static {
    /// How many things it can compute at once.
    fn cores(&self) -> usize;

    /// What has become of their time, if that is known. It takes a few system calls.
    fn cpu_times(&self) -> Option<CpuTimes> {
        None
    }

    /// How much of a chain one core can merge, encrypt and send in a second, or verify and write, with some to spare.
    fn bytes_per_core_second(&self) -> f64 {
        BYTES_PER_CORE_SECOND
    }

    /// Whether so little memory is free that no new program should come here.
    fn is_short_of_memory(&self) -> bool;

    /// How much memory the executor may use, and recently did.
    fn memory(&self) -> Memory {
        Memory::default()
    }

    /// The same, and the uptime at which that was measured.
    fn measured_memory(&self) -> (Memory, Duration) {
        (self.memory(), self.uptime())
    }

    /// Whether events gather even for an answer that is alone. That saves a real machine nothing. A
    /// simulation has too few answers to reach that code otherwise.
    fn always_gathers(&self) -> bool {
        false
    }

    /// What the gathering of events follows in place of the executor's own pressure. Simulated guests use no CPU time.
    fn pretended_pressure(&self) -> Option<Pressure> {
        None
    }

    /// Gives the system back what memory has been freed.
    fn trim_memory(&self) {}

    /// Runs `job` where it holds up no task. Unless it `is_urgent`, it yields the cores to guests.
    fn spawn_blocking(&self, is_urgent: bool, job: Box<dyn FnOnce() + Send>);

    /// Runs `task` on the heartbeat's thread, which no other work delays.
    ///
    /// That thread may have a table of descriptors to itself, so the task must neither bring a file or
    /// a socket with it nor hand one out.
    fn spawn_heartbeat(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    /// The runtime whose tasks carry events between anchors, workers and the journal. Nothing that
    /// takes long may run on it.
    fn io_runtime(&self) -> Handle {
        Handle::current()
    }

    /// For that runtime's waits of a millisecond or two.
    fn alarms(&self) -> Alarms {
        Alarms::default()
    }

    /// Runs one program's task with that runtime's sockets and timers, for as long as the result is kept.
    /// The task may have no Tokio budget, so it must yield by itself.
    fn spawn_incarnation(&self, task: BoxFuture<'static, ()>) -> Box<dyn Send + Sync> {
        Box::new(AbortOnDropHandle::new(self.io_runtime().spawn(task)))
    }
}

/// The cores that an executor may use. The times count up from any start.
#[derive(Clone, Copy, Debug, Default)]
pub struct CpuTimes {
    /// The lesser of its affinity and its cgroup's quota.
    pub allowed_millicores: u64,
    /// What its own process has used, without its workers.
    pub own: Duration,
    /// What nobody has used of the cores of its affinity.
    pub idle: Duration,
    /// What all processes that share its quota have used, if it has one.
    pub of_quota: Duration,
}

impl dyn Platform {
    pub(crate) fn random(&self) -> u64 {
        let mut bytes = [0; 8];
        self.entropy(&mut bytes);
        u64::from_le_bytes(bytes)
    }
}

/// The machine's uptime.
pub(crate) struct Clock {
    platform: Arc<dyn Platform>,
}

impl Clock {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        Self { platform }
    }

    pub fn uptime(&self) -> Duration {
        self.platform.uptime()
    }

    pub fn alarm(&self) -> Alarm {
        self.platform.alarms().alarm()
    }

    /// When the uptime will be `uptime`, or a day from now if that is sooner: guests ask for any time.
    pub fn instant(&self, uptime: Duration) -> Instant {
        let wait = uptime.saturating_sub(self.uptime()).min(Duration::from_hours(24));
        Instant::now() + wait
    }
}

#[cfg(test)]
pub mod tests {
    use parking_lot::Mutex;

    use super::*;

    type Job = Box<dyn FnOnce() + Send>;

    /// A machine whose memory is as a test says, and whose jobs take no time.
    #[derive(Default)]
    pub struct FakePlatform {
        pub memory: Mutex<Memory>,
        /// While there is this queue, jobs wait in it.
        pub held_jobs: Mutex<Option<Vec<Job>>>,
        pub bytes_per_core_second: Mutex<Option<f64>>,
    }

    impl FakePlatform {
        pub fn with(memory: Memory) -> Arc<Self> {
            Arc::new(Self { memory: memory.into(), ..Self::default() })
        }
    }

    impl World for FakePlatform {
        fn uptime(&self) -> Duration {
            Duration::ZERO
        }

        fn wall(&self) -> Duration {
            Duration::ZERO
        }

        fn entropy(&self, out: &mut [u8]) {
            rand::fill(out);
        }
    }

    impl Platform for FakePlatform {
        fn cores(&self) -> usize {
            1
        }

        fn bytes_per_core_second(&self) -> f64 {
            self.bytes_per_core_second.lock().unwrap_or(BYTES_PER_CORE_SECOND)
        }

        fn is_short_of_memory(&self) -> bool {
            false
        }

        fn memory(&self) -> Memory {
            *self.memory.lock()
        }

        fn spawn_blocking(&self, _: bool, job: Job) {
            if let Some(held) = &mut *self.held_jobs.lock() {
                return held.push(job);
            }
            job();
        }
    }
}
