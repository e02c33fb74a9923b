//! Replaces an anchor's process, or begins to and then dies.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use anyhow::Result;

use crate::Cluster;

/// How a successor names its format level. An anchor refuses any other at once.
pub const FORMATS: &str = r#"{"oldest":5,"newest":5}"#;

/// How far a successor gets.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each names the last thing that it has done")]
pub enum Progress {
    Connected,
    Requested,
    ReadOffer,
    AskedToFreeze,
    ReadPartOfState,
    ReadState,
    /// It has said that it is ready, but can no longer be told to go.
    Loaded,
}

impl Progress {
    /// In order.
    pub const ALL: [Self; 7] = [
        Self::Connected,
        Self::Requested,
        Self::ReadOffer,
        Self::AskedToFreeze,
        Self::ReadPartOfState,
        Self::ReadState,
        Self::Loaded,
    ];
}

impl Cluster {
    /// Returns once a new process has all the anchor's connections, and the old one has ended.
    pub fn replace(&self, anchor: &str) -> Result<()> {
        self.cli(&["up", "--detach", "--replace", anchor]).map(drop)
    }

    /// Plays a successor that dies after `last`.
    pub fn abandon_replacement(&self, anchor: &str, last: Progress) -> Result<()> {
        let dir = File::open(self.node(anchor)?.dir)?;
        let old = &UnixStream::connect(format!("/proc/self/fd/{}/handover.sock", dir.as_raw_fd()))?;
        let mut unread_bytes = 0;
        for step in Progress::ALL.into_iter().filter(|step| *step <= last) {
            match step {
                Progress::Connected => {}
                Progress::Requested => send(old, 1, FORMATS.as_bytes())?,
                Progress::ReadOffer => skip(old, read_header(old)?)?,
                Progress::AskedToFreeze => send(old, 3, b"")?,
                Progress::ReadPartOfState => unread_bytes = read_header(old)?,
                Progress::ReadState => skip(old, unread_bytes)?,
                Progress::Loaded => {
                    old.shutdown(std::net::Shutdown::Read)?;
                    send(old, 5, b"")?;
                }
            }
        }
        Ok(())
    }
}

fn send(mut old: &UnixStream, step: u8, body: &[u8]) -> io::Result<()> {
    old.write_all(&[&[step, 0, 0, 0, 0][..], &(body.len() as u64).to_le_bytes(), body].concat())
}

/// Returns how many bytes follow it.
fn read_header(mut old: &UnixStream) -> io::Result<u64> {
    let (mut step, mut descriptors, mut length) = ([0], [0; 4], [0; 8]);
    [&mut step[..], &mut descriptors, &mut length]
        .into_iter()
        .try_for_each(|it| old.read_exact(it))?;
    Ok(u64::from(u32::from_le_bytes(descriptors).div_ceil(253)) + u64::from_le_bytes(length))
}

/// The kernel closes the descriptors that come with them.
fn skip(old: &UnixStream, bytes: u64) -> io::Result<()> {
    io::copy(&mut old.take(bytes), &mut io::sink()).map(drop)
}
