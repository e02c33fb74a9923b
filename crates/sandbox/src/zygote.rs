//! A process that loads something once, and then forks a copy of itself for each request.
//!
//! A fork takes a fraction of a millisecond, and its children share what was loaded. The parent
//! could not do that itself: it has threads, and secrets in its memory.
//!
//! Nothing outlives the parent. The zygote exits when its socket closes, and the kernel then kills
//! its children.

use std::fs::File;
use std::future::poll_fn;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use rustix::process::{
    Pid, PidfdFlags, Signal, WaitOptions, getpid, getppid, pidfd_open,
    set_parent_process_death_signal, wait,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use crate::{AsyncChannel, Channel, Process, Sample, Wait, descriptor};

/// Asks for a child that will talk over this socket.
#[derive(Serialize, Deserialize)]
struct Request(#[serde(with = "descriptor")] Arc<File>);

/// A child's first message: its process id and pidfd. No untrusted code has run in it yet.
#[derive(Serialize, Deserialize)]
struct Started(i32, #[serde(with = "descriptor")] Arc<File>);

/// The parent's handle on a zygote. Dropping the last one kills it.
pub struct Zygote {
    requests: Mutex<Channel>,
    process: Process,
    /// Tokio reaps it once this is dropped.
    _child: tokio::process::Child,
}

/// The parent's handle on one of a zygote's children. Dropping it kills the child.
pub struct Child {
    channel: AsyncChannel,
    /// Unknown until the child has said so.
    process: Option<Process>,
    zygote: Arc<Zygote>,
}

impl Zygote {
    /// Runs `command`, sends it `greeting`, and waits for its answer. The process must get those
    /// from its [`parent_channel`], and then call [`fork_on_request`].
    ///
    /// Until it answers, `why_stuck` is shown a sample every so often. If that gives a reason, the
    /// process is killed.
    pub async fn spawn<A: DeserializeOwned>(
        mut command: Command,
        greeting: &impl Serialize,
        sample_every: Duration,
        mut why_stuck: impl FnMut(Sample) -> Option<&'static str>,
    ) -> io::Result<(Arc<Self>, A)> {
        let (ours, theirs) = Channel::pair()?;
        command.stdin(theirs).stdout(Stdio::null());
        let child = tokio::process::Command::from(command).spawn()?;
        let id = child.id().and_then(|id| Pid::from_raw(id.cast_signed()));
        let process = Process::open(id.expect("nobody has waited for it"))?;

        let requests = Channel::new(ours.as_fd().try_clone_to_owned()?);
        let mut channel = AsyncChannel::new(ours)?;
        channel.push(greeting);
        let answer = loop {
            if let Ok(answer) = timeout(sample_every, poll_fn(|cx| channel.poll_recv(cx))).await {
                break answer?;
            } else if let Some(why) = why_stuck(process.sample().unwrap_or_default()) {
                return Err(io::Error::other(format!("its zygote was killed, because {why}")));
            }
        };
        Ok((Arc::new(Self { requests: requests.into(), process, _child: child }), answer))
    }

    /// Whether it has not exited.
    pub fn is_alive(&self) -> bool {
        !self.process.has_exited()
    }

    /// Asks for a child, whose messages may be up to `message_bytes` long. It does not wait: what
    /// is sent to the child meanwhile is queued in its socket.
    pub fn fork(self: &Arc<Self>, message_bytes: usize) -> io::Result<Child> {
        let (ours, theirs) = Channel::pair()?;
        let channel = AsyncChannel::new(ours.limited_to(message_bytes))?;
        let mut requests = self.requests.lock().expect("no holder panics");
        requests.push(&Request(Arc::new(theirs.into())));
        match requests.flush(Wait::No) {
            // The socket holds hundreds of requests. The rest leave when a child is next polled.
            Err(error) if error.kind() != io::ErrorKind::WouldBlock => Err(error),
            _ => Ok(Child { channel, process: None, zygote: self.clone() }),
        }
    }

    fn flush_requests(&self) {
        // If the zygote has gone, so have the sockets of those who wait for it.
        let mut requests = self.requests.lock().expect("no holder panics");
        if requests.flush(Wait::No).is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock) {
            requests.discard_queued();
        }
    }
}

impl Child {
    /// Queues a message. It is written while the child is [polled](Self::poll_recv).
    pub fn push(&mut self, message: &impl Serialize) {
        self.channel.push(message);
    }

    /// Writes what is queued, and waits for the next message. The child's death is an error.
    pub fn poll_recv<M: DeserializeOwned>(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<M>> {
        if self.process.is_none() {
            let started = self.channel.poll_recv(cx);
            self.zygote.flush_requests();
            let Started(id, handle) = ready!(started)?;
            let (id, handle) = (Pid::from_raw(id), Arc::into_inner(handle));
            self.process = id.zip(handle).map(|(id, handle)| Process::new(id, handle.into()));
        }
        self.channel.poll_recv(cx)
    }

    /// Its process id, once it has been forked.
    pub fn id(&self) -> Option<i32> {
        self.process.as_ref().map(Process::id)
    }

    /// What the kernel says of the child, or of the zygote while that has yet to fork it.
    pub fn sample(&self) -> Option<Sample> {
        self.responsible().sample()
    }

    /// Kills whichever process [`Self::sample`] describes.
    pub fn kill(&self) {
        self.responsible().kill();
    }

    fn responsible(&self) -> &Process {
        self.process.as_ref().unwrap_or(&self.zygote.process)
    }
}

/// A new process's end of the socket to its parent, which is its standard input.
pub fn parent_channel() -> io::Result<Channel> {
    let socket = io::stdin().as_fd().try_clone_to_owned()?;
    // Children must not inherit a second way to it.
    rustix::stdio::dup2_stdin(File::open("/dev/null")?)?;
    Ok(Channel::new(socket))
}

/// Forks once for each request. It returns in each child, with that child's channel. In the zygote
/// it returns only once the parent has gone, with nothing.
///
/// # Safety
///
/// The process must have no other thread: a fork would copy the locks that it holds, but not it.
pub unsafe fn fork_on_request(mut parent: Channel) -> io::Result<Option<Channel>> {
    reap_children();
    let zygote = getpid();
    while let Ok(Request(socket)) = parent.recv() {
        // SAFETY: the caller's promise. If it fails, the parent sees the socket close.
        if unsafe { libc::fork() } == 0 {
            drop(parent);
            let socket = Arc::into_inner(socket).expect("it has only just arrived");
            return announce(zygote, socket.into()).map(Some);
        }
    }
    Ok(None)
}

fn announce(zygote: Pid, socket: OwnedFd) -> io::Result<Channel> {
    set_parent_process_death_signal(Some(Signal::KILL))?;
    if getppid() != Some(zygote) {
        return Err(io::Error::other("the zygote has gone"));
    }
    let mut channel = Channel::new(socket);
    let handle = pidfd_open(getpid(), PidfdFlags::empty())?;
    channel.send(&Started(getpid().as_raw_pid(), Arc::new(handle.into())))?;
    Ok(channel)
}

/// Ignoring `SIGCHLD` would be simpler, but their CPU time would then be counted nowhere.
fn reap_children() {
    extern "C" fn reap(_: libc::c_int) {
        while matches!(wait(WaitOptions::NOHANG), Ok(Some(_))) {}
    }
    // SAFETY: the handler makes one kind of system call, and touches no memory.
    unsafe { libc::signal(libc::SIGCHLD, reap as extern "C" fn(_) as libc::sighandler_t) };
}
