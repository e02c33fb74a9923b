//! Processes and virtual time.
//!
//! Each process is a Tokio runtime of its own with a paused clock. So a node's code spawns tasks
//! as it always does, a crash drops them all, and a pause is simply not being given a turn.
//!
//! A process gets a turn when one of the world's events concerns it. Tokio does not tell when its
//! next timer is due, so it also gets one every few milliseconds. Each turn begins by bringing its
//! clock up to date: its timers may fire that much late, as on a busy machine, but never early.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;

use super::{chance, verdict};

/// A run that takes this long is stuck.
const LIFETIME: Duration = Duration::from_secs(1200);
/// How many tasks run before timers are looked at, so that one that spins cannot stop time.
const TASKS_PER_TURN: u32 = 512;

/// A machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Host {
    /// Users, servers and the operator, whom no fault strikes.
    Outside,
    Executor(u8),
    Anchor(u8),
    Controller(u8),
    Bookie(u8),
    Metadata,
    Store,
}

impl fmt::Display for Host {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Outside => f.write_str("outside"),
            Self::Executor(index) => write!(f, "executor{index}"),
            Self::Anchor(index) => write!(f, "anchor{index}"),
            Self::Controller(index) => write!(f, "controller{index}"),
            Self::Bookie(index) => write!(f, "bookie{index}"),
            Self::Metadata => f.write_str("metadata"),
            Self::Store => f.write_str("store"),
        }
    }
}

/// A process. Never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Pid {
    pub host: Host,
    index: usize,
}

impl Pid {
    pub const OUTSIDE: Self = Self { host: Host::Outside, index: 0 };

    pub fn is_alive(self) -> bool {
        with(|kernel| kernel.processes[self.index].is_alive)
    }
}

struct Process {
    /// `None` during its turn, when the kernel has taken it out to run it.
    runtime: Option<Runtime>,
    is_alive: bool,
    has_turn_coming: bool,
    paused_until: Duration,
    /// The time up to which its clock has been advanced.
    clock: Duration,
}

enum Event {
    Turn(Pid),
    Timers(Pid),
    Call(Box<dyn FnOnce()>),
}

#[derive(Default)]
struct Kernel {
    /// By time, and then in the order in which they were scheduled.
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    processes: Vec<Process>,
    timer_slack: Duration,
    /// What the run may take beyond [`LIFETIME`].
    extra_time: Duration,
}

thread_local! {
    static KERNEL: RefCell<Kernel> = RefCell::default();
    static NOW: Cell<Duration> = const { Cell::new(Duration::ZERO) };
    static CURRENT: Cell<Pid> = const { Cell::new(Pid::OUTSIDE) };
}

fn with<T>(act: impl FnOnce(&mut Kernel) -> T) -> T {
    KERNEL.with_borrow_mut(act)
}

impl Kernel {
    fn schedule(&mut self, time: Duration, event: Event) {
        self.scheduled += 1;
        self.events.insert((time.max(now()), self.scheduled), event);
    }
}

/// Returns how much time passed.
pub(super) fn run(main: impl Future<Output = ()> + Send + 'static) -> Duration {
    NOW.set(Duration::ZERO);
    with(|kernel| kernel.timer_slack = Duration::from_millis(chance::pick(&[5, 10, 25, 25])));
    spawn(Host::Outside, async {
        main.await;
        kill(Pid::OUTSIDE);
    });
    while Pid::OUTSIDE.is_alive() && !verdict::is_violated() {
        let ((time, _), event) = with(|kernel| kernel.events.pop_first()).expect("timers recur");
        NOW.set(time);
        match event {
            _ if time > LIFETIME + with(|kernel| kernel.extra_time) => {
                verdict::violate("the run is stuck")
            }
            Event::Turn(pid) => give_turn(pid),
            Event::Timers(pid) => look_at_timers(pid),
            Event::Call(call) => call(),
        }
    }
    // Whatever is dropped here may still use the kernel.
    let runtimes: Vec<_> = with(|kernel| {
        kernel.processes.iter_mut().for_each(|process| process.is_alive = false);
        kernel.processes.iter_mut().map(|process| process.runtime.take()).collect()
    });
    drop(runtimes);
    drop(with(|kernel| std::mem::take(&mut kernel.events)));
    drop(KERNEL.take());
    now()
}

fn look_at_timers(pid: Pid) {
    if pid.is_alive() {
        with(|kernel| kernel.schedule(now() + kernel.timer_slack, Event::Timers(pid)));
        give_turn(pid);
    }
}

fn give_turn(pid: Pid) {
    let turn = with(|kernel| {
        let process = &mut kernel.processes[pid.index];
        if !process.is_alive || process.paused_until > now() {
            return None;
        }
        process.has_turn_coming = false;
        // Tokio's timers count whole milliseconds.
        let behind = now().saturating_sub(process.clock);
        let behind = Duration::new(behind.as_secs(), behind.subsec_millis() * 1_000_000);
        process.clock += behind;
        Some((process.runtime.take()?, behind))
    });
    let Some((runtime, behind)) = turn else { return };
    CURRENT.set(pid);
    // Each of these returns once no task can run, and then fires the timers that are due.
    runtime.block_on(async {
        if !behind.is_zero() {
            tokio::time::advance(behind).await;
        }
        tokio::task::yield_now().await;
    });
    CURRENT.set(Pid::OUTSIDE);
    with(|kernel| kernel.processes[pid.index].runtime = Some(runtime));
}

/// Starts a process.
pub fn spawn(host: Host, main: impl Future<Output = ()> + Send + 'static) -> Pid {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true).event_interval(TASKS_PER_TURN);
    let runtime = builder.build().expect("it needs nothing of the system");
    runtime.spawn(main);
    with(|kernel| {
        let pid = Pid { host, index: kernel.processes.len() };
        kernel.processes.push(Process {
            runtime: Some(runtime),
            is_alive: true,
            has_turn_coming: false,
            paused_until: Duration::ZERO,
            clock: now(),
        });
        // A bookie is ours, and sets no Tokio timers.
        let first = if let Host::Bookie(_) = host { Event::Turn(pid) } else { Event::Timers(pid) };
        kernel.schedule(now(), first);
        pid
    })
}

/// Adds a task to a living process, whose clock it then reads.
pub fn spawn_in(pid: Pid, task: impl Future<Output = ()> + Send + 'static) {
    with(|kernel| kernel.processes[pid.index].runtime.as_ref().map(|it| it.spawn(task)));
    schedule_turn(pid);
}

pub(super) fn kill(pid: Pid) {
    with(|kernel| kernel.processes[pid.index].is_alive = false);
    // A runtime cannot be dropped inside another.
    at(now(), move || drop(with(|kernel| kernel.processes[pid.index].runtime.take())));
}

/// Stops a process for a while. Its clock stops too if it is the whole machine that is suspended.
pub fn pause(pid: Pid, until: Duration, stops_clock: bool) {
    with(|kernel| {
        let process = &mut kernel.processes[pid.index];
        if stops_clock {
            process.clock += until.saturating_sub(process.paused_until.max(now()));
        }
        process.paused_until = process.paused_until.max(until);
        kernel.schedule(until, Event::Turn(pid));
    });
}

/// Gives a turn to a process, one of whose tasks has been woken.
pub fn schedule_turn(pid: Pid) {
    with(|kernel| {
        if !std::mem::replace(&mut kernel.processes[pid.index].has_turn_coming, true) {
            kernel.schedule(now(), Event::Turn(pid));
        }
    });
}

/// For a run that is meant to be long.
pub fn allow_time(extra: Duration) {
    with(|kernel| kernel.extra_time += extra);
}

/// The time since the run began.
pub fn now() -> Duration {
    NOW.get()
}

/// The process whose turn it is.
pub fn current() -> Pid {
    CURRENT.get()
}

/// Makes a call at `time`, between turns.
pub fn at(time: Duration, call: impl FnOnce() + 'static) {
    with(|kernel| kernel.schedule(time, Event::Call(Box::new(call))));
}

/// Unlike Tokio's, this sleep is exact.
pub async fn sleep(duration: Duration) {
    let (pid, (wake, woken)) = (current(), oneshot::channel());
    at(now() + duration, move || {
        if wake.send(()).is_ok() {
            schedule_turn(pid);
        }
    });
    _ = woken.await;
}

pub async fn timeout<T>(limit: Duration, work: impl Future<Output = T>) -> Option<T> {
    tokio::select! {
        biased;
        done = work => Some(done),
        () = sleep(limit) => None,
    }
}
