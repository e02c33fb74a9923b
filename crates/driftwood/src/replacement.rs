//! Starts the process that is to replace an anchor's, and learns whether it has.

use std::io::{self, Read};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::process::Command;

use rustix::net::{SendFlags, send};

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
    /// old process, which alone knows that it has not let go.
    pub fn wait(mut self) -> bool {
        self.0.read_exact(&mut [0]).is_ok()
    }
}

/// Tells whoever waits for this process's [`Outcome`], if anybody does.
pub fn report_success() {
    _ = send(io::stdin(), &[1], SendFlags::NOSIGNAL | SendFlags::DONTWAIT);
}
