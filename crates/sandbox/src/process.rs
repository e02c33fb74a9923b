//! A handle on a process that need not be our own child.

use std::io;
use std::os::fd::OwnedFd;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};

/// A process, which is killed when this is dropped. It is held by a pidfd, so no signal can go to
/// a stranger that has been given its id.
#[derive(Debug)]
pub struct Process {
    id: Pid,
    handle: OwnedFd,
}

/// What the kernel says of a process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Sample {
    /// Whether a signal or a debugger has stopped it.
    pub is_stopped: bool,
    /// Whether its main thread is running, or waiting for a core.
    pub is_runnable: bool,
    /// The CPU time of all its threads, in the kernel's clock ticks.
    pub cpu_ticks: u64,
}

impl Process {
    /// The process must not have been reaped yet.
    pub(crate) fn open(id: Pid) -> io::Result<Self> {
        Ok(Self::new(id, pidfd_open(id, PidfdFlags::empty())?))
    }

    pub(crate) fn new(id: Pid, handle: OwnedFd) -> Self {
        Self { id, handle }
    }

    /// Its process id.
    pub fn id(&self) -> i32 {
        self.id.as_raw_pid()
    }

    /// Whether it has exited. Unlike `wait`, this takes no lock that every fork on the machine needs.
    pub(crate) fn has_exited(&self) -> bool {
        let mut handle = [PollFd::new(&self.handle, PollFlags::IN)];
        poll(&mut handle, Some(&Timespec::default())) == Ok(1)
    }

    /// Kills it now, if it is still there.
    pub fn kill(&self) {
        _ = pidfd_send_signal(&self.handle, Signal::KILL);
    }

    /// Reads `/proc`. Returns nothing if the process has gone.
    pub fn sample(&self) -> Option<Sample> {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.id())).ok()?;
        // The name comes before these fields, and may itself contain brackets and spaces.
        let fields: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
        let (state, user, system) = (*fields.first()?, fields.get(11)?, fields.get(12)?);
        Some(Sample {
            is_stopped: matches!(state, "T" | "t"),
            is_runnable: state == "R",
            cpu_ticks: user.parse::<u64>().ok()? + system.parse::<u64>().ok()?,
        })
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Sets the calling thread's niceness. Lowering it needs a privilege, and without that does nothing.
pub fn be_nice(niceness: i32) {
    _ = rustix::process::setpriority_process(None, niceness);
}
