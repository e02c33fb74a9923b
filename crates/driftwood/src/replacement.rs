//! Starts the process that is to replace an anchor's, and learns whether it has.

use std::future::pending;
use std::io::{self, Read};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::Command;

use rustix::net::{SendFlags, send};
use tokio::io::AsyncReadExt;

/// The starter's end of a socket that is the new process's standard input.
pub struct Outcome(UnixStream);

impl Outcome {
    /// Makes `anchor`, a `driftwood node anchor`, into a replacement. Drop it once it is spawned.
    pub fn of(anchor: &mut Command) -> io::Result<Self> {
        let (ours, theirs) = UnixStream::pair()?;
        anchor.arg("--replace").stdin(OwnedFd::from(theirs));
        Ok(Self(ours))
    }

    /// Whether it has taken over, or has ended instead. Nobody may kill it for being slow but the
    /// old process, which alone knows that it has not let go. Dropping this calls it off, unless it
    /// is too late for that.
    pub async fn wait(self) -> io::Result<bool> {
        self.0.set_nonblocking(true)?;
        Ok(tokio::net::UnixStream::from_std(self.0)?.read_u8().await.is_ok())
    }

    /// The same, for a process without a runtime.
    pub fn blocking_wait(mut self) -> bool {
        self.0.read_exact(&mut [0]).is_ok()
    }
}

/// Returns once whoever waited for this process's [`Outcome`] has gone. If nobody did, never.
pub async fn until_abandoned() {
    let watch = async {
        let starter = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        starter.peer_addr()?;
        starter.set_nonblocking(true)?;
        let mut starter = tokio::net::UnixStream::from_std(starter)?;
        while starter.read_u8().await.is_ok() {}
        io::Result::Ok(())
    };
    if watch.await.is_err() {
        pending().await
    }
}

/// Tells whoever waits for this process's [`Outcome`], if anybody does.
pub fn report_success() {
    _ = send(io::stdin(), &[1], SendFlags::NOSIGNAL | SendFlags::DONTWAIT);
}
