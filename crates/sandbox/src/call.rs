//! A process that answers one request under limits, and an account of its death if it does not.

use std::io::{self, Read};
use std::os::fd::AsFd;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus, Stdio};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Channel, Limits, Wait, confine, parent_channel};

/// How much of a process's stderr is kept to explain its death.
const STDERR_BYTES_MAX: u64 = 2 << 10;
/// Nobody's users are waiting for such a process, so it is the first to be killed when memory runs out.
const OOM_SCORE_ADJUSTMENT: &str = "1000";

/// Why a [`call`] got no answer. Each reads as what the process did.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    /// It reached its limit on CPU time.
    #[error("used up its {} s of CPU time", .0.as_secs())]
    OutOfTime(Duration),
    /// It reached its limit of so many bytes.
    #[error("used up its {} MiB of memory", .0 >> 20)]
    OutOfMemory(u64),
    /// It recursed too deeply.
    #[error("overflowed its stack")]
    StackOverflow,
    /// By the kernel or an operator.
    #[error("was killed")]
    Killed,
    /// With this status and these last words.
    #[error("crashed: {0}")]
    Crashed(String),
    /// It could not be started.
    #[error("could not be run: {0}")]
    Io(#[from] io::Error),
}

/// Runs `command`, whose process must [`answer_call`], and blocks until it has ended. Its answer may
/// be up to `answer_bytes` long.
pub fn call<A: DeserializeOwned>(
    mut command: Command,
    limits: Limits,
    request: &impl Serialize,
    answer_bytes: usize,
) -> Result<A, CallError> {
    let (ours, theirs) = Channel::pair()?;
    let mut child = command.stdin(theirs).stdout(Stdio::null()).stderr(Stdio::piped()).spawn()?;
    // It holds a copy of the child's socket, which would hide the child's death.
    drop(command);
    let stderr = child.stderr.take().expect("it is piped");
    let (answer, status, stderr) = std::thread::scope(|scope| {
        let stderr = scope.spawn(|| {
            let mut start = Vec::new();
            _ = stderr.take(STDERR_BYTES_MAX).read_to_end(&mut start);
            String::from_utf8_lossy(&start).into_owned()
        });
        let mut channel = ours.limited_to(answer_bytes);
        channel.push(&limits);
        let answer = channel.send(request).and_then(|()| channel.recv());
        // A process that is already dying keeps the status that it has.
        _ = child.kill();
        (answer, child.wait(), stderr.join().unwrap_or_default())
    });
    let status = status?;
    answer.map_err(|_| cause_of_death(status, &stderr, limits))
}

/// Rust aborts in the same way whether the heap or the stack has run out, and says which on stderr.
fn cause_of_death(status: ExitStatus, stderr: &str, limits: Limits) -> CallError {
    match status.signal() {
        _ if stderr.contains("memory allocation of") => CallError::OutOfMemory(limits.memory_bytes),
        _ if stderr.contains("overflowed its stack") => CallError::StackOverflow,
        Some(libc::SIGXCPU) => CallError::OutOfTime(limits.cpu.unwrap_or_default()),
        Some(libc::SIGKILL) if stderr.is_empty() => CallError::Killed,
        _ => CallError::Crashed(format!("{status}: {}", stderr.trim())),
    }
}

/// Confines this process, and then reads and answers its parent's [`call`].
pub fn answer_call<R: DeserializeOwned, A: Serialize>(work: impl FnOnce(R) -> A) -> io::Result<()> {
    let mut parent = parent_channel()?;
    let mut watched = Channel::new(parent.as_fd().try_clone_to_owned()?);
    _ = std::fs::write("/proc/self/oom_score_adj", OOM_SCORE_ADJUSTMENT);
    confine(parent.recv()?)?;
    let request = parent.recv()?;
    // The parent says no more, so this read ends when the parent does. A parent-death signal would
    // come as soon as the thread that started us had ended.
    std::thread::Builder::new().spawn(move || {
        _ = watched.read(Wait::Yes);
        std::process::exit(1)
    })?;
    parent.send(&work(request))
}
