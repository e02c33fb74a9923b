//! What an executor takes from the computer that it runs on. A simulation supplies its own.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::{Duration, SystemTime};

use driftwood_protocol::FormatLevel;
use driftwood_runtime::World;
use futures::future::BoxFuture;
use rand::RngCore;
use tokio::runtime::{Builder, Handle, Runtime};
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::crew::Crew;

/// How soon a long computation is needed.
#[derive(Clone, Copy, Debug)]
pub enum Urgency {
    /// A user is waiting for it.
    Stalling,
    /// It should use only what streaming programs leave.
    Background,
    /// The same, for compressing and merging. No guest must queue behind hundreds of those.
    Bulk,
}

/// The wall clock, entropy, memory and threads.
pub trait Machine: Send + Sync + 'static {
    /// The time since 1970.
    fn wall(&self) -> Duration;

    /// Fills `out` with unpredictable bytes.
    fn entropy(&self, out: &mut [u8]);

    /// How many things it can compute at once.
    fn cores(&self) -> usize;

    /// Whether so little memory is free that no new program should come here.
    fn is_short_of_memory(&self) -> bool;

    /// How long the calling thread has run. Unlike uptime, it does not count waiting for a core.
    fn thread_time(&self) -> Duration {
        Duration::ZERO
    }

    /// Gives the system back what memory has been freed.
    fn trim_memory(&self) {}

    /// Runs `job` where it holds up no task.
    fn compute(&self, urgency: Urgency, job: Box<dyn FnOnce() + Send>);

    /// Runs `task` where no amount of other work can make it late.
    ///
    /// It may have a table of descriptors to itself, so it must neither bring a file or a socket
    /// with it nor hand one out.
    fn spawn_punctual(&self, task: BoxFuture<'static, ()>);

    /// Runs an incarnation's task, which never panics and yields by itself.
    fn spawn_program(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(task);
    }

    /// Runs the tasks that carry programs' events to and from anchors and the journal.
    fn carrier(&self) -> Handle {
        Handle::current()
    }

    /// Called every few milliseconds while a guest is running, which may be holding up others.
    fn handle_tick(&self) {}

    /// How long programs' tasks are waiting for a thread just now.
    fn backlog(&self) -> Duration {
        Duration::ZERO
    }
}

impl dyn Machine {
    pub(crate) async fn offload<T: Send + 'static>(
        &self,
        urgency: Urgency,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (done, result) = oneshot::channel();
        self.compute(
            urgency,
            Box::new(move || _ = done.send(catch_unwind(AssertUnwindSafe(work)))),
        );
        match result.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            Err(_shutting_down) => std::future::pending().await,
        }
    }

    pub(crate) fn random(&self) -> u64 {
        let mut bytes = [0; 8];
        self.entropy(&mut bytes);
        u64::from_le_bytes(bytes)
    }
}

/// One boot's time, and the [`World`] of its programs.
pub(crate) struct Clock {
    booted: Instant,
    machine: Arc<dyn Machine>,
    format_level: AtomicU8,
}

impl Clock {
    pub fn new(machine: Arc<dyn Machine>) -> Self {
        Self { booted: Instant::now(), machine, format_level: FormatLevel::OLDEST.0.into() }
    }

    /// From now on, programs and the log write at the cluster's `level`.
    pub fn set_format_level(&self, level: FormatLevel) {
        self.format_level.store(level.0, Ordering::Relaxed);
    }

    pub fn uptime(&self) -> Duration {
        self.booted.elapsed()
    }

    /// When the uptime will be `uptime`, or a day from now if that is sooner: guests ask for any time.
    pub fn instant(&self, uptime: Duration) -> Instant {
        self.booted + uptime.min(self.uptime() + Duration::from_secs(86_400))
    }
}

impl World for Clock {
    fn uptime(&self) -> Duration {
        self.uptime()
    }

    fn wall(&self) -> Duration {
        self.machine.wall()
    }

    fn entropy(&self, out: &mut [u8]) {
        self.machine.entropy(out);
    }

    fn format_level(&self) -> FormatLevel {
        FormatLevel(self.format_level.load(Ordering::Relaxed))
    }
}

/// The real thing.
pub struct Computer {
    cores: usize,
    crew: Arc<Crew>,
    stalling: &'static Runtime,
    background: &'static Runtime,
    bulk: &'static Runtime,
    punctual: Handle,
}

impl Computer {
    /// Starts its threads, which last as long as the process. Call it on the runtime that the
    /// executor will use, before any connection is made.
    pub fn new() -> io::Result<Self> {
        let cores = std::thread::available_parallelism()?.get();
        keep_allocator_lean();
        let pool = |name: &str, threads: usize, niceness: i32| {
            let mut builder = Builder::new_current_thread();
            builder.thread_name(name).max_blocking_threads(threads);
            builder.on_thread_start(move || be_nice(niceness));
            builder.build().map(|pool| &*Box::leak(Box::new(pool)))
        };
        Ok(Self {
            cores,
            crew: Crew::start(cores)?,
            // More threads than restores, so that a bystander's job never queues behind them.
            stalling: pool("stalling", 4 * cores, 0)?,
            background: pool("background", cores.div_ceil(2), 10)?,
            // Not the idle class: a starved thread may hold the lock on the address space.
            bulk: pool("bulk", cores.div_ceil(2), 10)?,
            punctual: start_heart()?,
        })
    }
}

impl Machine for Computer {
    fn wall(&self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    fn entropy(&self, out: &mut [u8]) {
        rand::rng().fill_bytes(out);
    }

    fn cores(&self) -> usize {
        self.cores
    }

    fn is_short_of_memory(&self) -> bool {
        let info = std::fs::read_to_string("/proc/meminfo").unwrap_or_default();
        let field = |name| {
            let value = info.lines().find_map(|line| line.strip_prefix(name))?;
            value.split_whitespace().next()?.parse::<u64>().ok()
        };
        field("MemAvailable:").zip(field("MemTotal:")).is_some_and(|(free, all)| free < all / 20)
    }

    fn thread_time(&self) -> Duration {
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
        time.try_into().unwrap_or_default()
    }

    fn trim_memory(&self) {
        #[cfg(target_env = "gnu")]
        // SAFETY: it has no preconditions, and takes the allocator's own locks.
        self.background.spawn_blocking(|| unsafe { libc::malloc_trim(0) });
    }

    fn compute(&self, urgency: Urgency, job: Box<dyn FnOnce() + Send>) {
        match urgency {
            Urgency::Stalling => self.stalling.spawn_blocking(job),
            Urgency::Background => self.background.spawn_blocking(job),
            Urgency::Bulk => self.bulk.spawn_blocking(job),
        };
    }

    fn spawn_punctual(&self, task: BoxFuture<'static, ()>) {
        self.punctual.spawn(task);
    }

    fn spawn_program(&self, task: BoxFuture<'static, ()>) {
        self.crew.spawn(task);
    }

    fn carrier(&self) -> Handle {
        self.crew.sockets().clone()
    }

    fn handle_tick(&self) {
        self.crew.check();
    }

    fn backlog(&self) -> Duration {
        self.crew.backlog()
    }
}

/// Starts the thread that talks to the controller, with a table of descriptors of its own.
///
/// When a process is killed, the last of its threads to go frees all its memory, and only then
/// closes the shared table. That takes seconds for an executor, during which its connections look
/// alive. This thread is almost never the last, so its connection drops at once.
///
/// The new table starts as a copy, so runtimes that exist by now can still wake each other.
fn start_heart() -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let handle = runtime.handle().clone();
    let (copied, wait_for_copy) = std::sync::mpsc::channel();
    std::thread::Builder::new().name("heart".into()).spawn(move || {
        #[cfg(target_os = "linux")]
        // SAFETY: tasks here use only descriptors that they open themselves, as `spawn_punctual`
        // requires. If a sandbox refuses the call, a death is merely noticed later.
        unsafe {
            libc::unshare(libc::CLONE_FILES)
        };
        // Granted only with the privilege to raise priorities.
        be_nice(-15);
        // Growing this thread's heap later would mean queueing for the lock on the address space.
        drop(std::hint::black_box([(); 32].map(|()| Vec::<u8>::with_capacity(512 << 10))));
        _ = copied.send(());
        runtime.block_on(std::future::pending::<()>());
    })?;
    wait_for_copy.recv().map_err(io::Error::other)?;
    Ok(handle)
}

/// Left to itself, glibc raises these limits whenever a large block is freed, until each thread's
/// heap may keep tens of megabytes that not even trimming gives back.
fn keep_allocator_lean() {
    #[cfg(target_env = "gnu")]
    for limit in [libc::M_MMAP_THRESHOLD, libc::M_TRIM_THRESHOLD] {
        // SAFETY: it has no preconditions.
        unsafe { libc::mallopt(limit, 1 << 20) };
    }
}

/// On Linux, niceness belongs to the thread.
fn be_nice(niceness: i32) {
    if cfg!(target_os = "linux") {
        // SAFETY: the call touches no memory. If it fails, the thread merely keeps its priority.
        unsafe { libc::setpriority(libc::PRIO_PROCESS, 0, niceness) };
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::os::fd::AsRawFd;

    use super::*;

    #[tokio::test]
    async fn a_punctual_tasks_socket_is_not_in_the_table_that_closes_last() {
        let (found, seen) = oneshot::channel();
        Computer::new().unwrap().spawn_punctual(Box::pin(async {
            let socket = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
            let link =
                |owner| std::fs::read_link(format!("/proc/{owner}/fd/{}", socket.as_raw_fd()));
            _ = found.send((link("thread-self").ok(), link("self").ok()));
        }));
        let (own, shared) = seen.await.unwrap();
        assert!(own.is_some() && own != shared);
    }
}
