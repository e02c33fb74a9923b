//! Messages with descriptors, between an anchor's old process and its new one.
//!
//! ```text
//! ┌──────┬─────────────┬────────┬─────────────────────────────────────┬──────┐
//! │ step │ descriptors │ length │ a byte for each 253 descriptors,    │ body │
//! │ u8   │ u32 LE      │ u64 LE │ which are attached to it            │      │
//! └──────┴─────────────┴────────┴─────────────────────────────────────┴──────┘
//! ```
//!
//! This layout never changes, so that any two releases can tell whether they have a level in common.

use std::fs::{self, File};
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::path::Path;

use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, Shutdown, recv, recvmsg, sendmsg, shutdown,
};
use rustix::process::{Pid, geteuid};
use tokio::io::{AsyncReadExt, AsyncWriteExt, Interest};
use tokio::net::{UnixListener, UnixStream};

/// Linux's `SCM_MAX_FD`.
const BATCH_DESCRIPTORS: usize = 253;
const BATCH_BYTES: usize = rustix::cmsg_space!(ScmRights(BATCH_DESCRIPTORS));

/// The messages, in their order. See [`succession`](super::succession).
#[derive(Clone, Copy, Debug)]
pub enum Step {
    Request = 1,
    Offer,
    Freeze,
    State,
    Loaded,
    Go,
    Visitor,
}

pub struct Channel(UnixStream);

/// Listens in the node's directory, in place of any process that has died.
pub fn listen(dir: &Path) -> io::Result<UnixListener> {
    let dir = File::open(dir)?;
    _ = fs::remove_file(address(&dir));
    UnixListener::bind(address(&dir))
}

/// A socket's path may have only 107 bytes, and a node's directory may have more.
fn address(dir: &File) -> String {
    format!("/proc/self/fd/{}/handover.sock", dir.as_raw_fd())
}

/// Whether some process listens there, even one that is paused.
pub fn is_listened_to(dir: &Path) -> bool {
    File::open(dir).is_ok_and(|dir| std::os::unix::net::UnixStream::connect(address(&dir)).is_ok())
}

impl Channel {
    pub async fn connect(dir: &Path) -> io::Result<Self> {
        Self::new(UnixStream::connect(address(&File::open(dir)?)).await?)
    }

    /// Whoever is at the other end gets every key and secret, or says what they are.
    pub fn new(stream: UnixStream) -> io::Result<Self> {
        if stream.peer_cred()?.uid() != geteuid().as_raw() {
            return Err(io::Error::other("the other process belongs to another user"));
        }
        Ok(Self(stream))
    }

    /// The process that has connected.
    pub fn caller(&self) -> Option<Pid> {
        Pid::from_raw(self.0.peer_cred().ok()?.pid()?)
    }

    /// Makes the other's sends fail from now on. What it has sent already can still be received.
    pub fn refuse_more(&self) -> io::Result<()> {
        Ok(shutdown(&self.0, Shutdown::Read)?)
    }

    /// A message that has neither a body nor descriptors is sent whole or not at all.
    pub async fn send(
        &mut self,
        step: Step,
        body: &[u8],
        descriptors: &[BorrowedFd<'_>],
    ) -> io::Result<()> {
        let count = u32::try_from(descriptors.len()).map_err(io::Error::other)?;
        let header = [&[step as u8][..], &count.to_le_bytes(), &(body.len() as u64).to_le_bytes()];
        self.0.write_all(&header.concat()).await?;
        for batch in descriptors.chunks(BATCH_DESCRIPTORS) {
            let send = || {
                let mut space = [MaybeUninit::uninit(); BATCH_BYTES];
                let mut control = SendAncillaryBuffer::new(&mut space);
                assert!(control.push(SendAncillaryMessage::ScmRights(batch)));
                Ok(sendmsg(&self.0, &[IoSlice::new(&[0])], &mut control, SendFlags::NOSIGNAL)?)
            };
            self.0.async_io(Interest::WRITABLE, send).await?;
        }
        self.0.write_all(body).await
    }

    /// Waits until there is something to receive, or an end. Cancel safe.
    pub async fn until_readable(&self) -> io::Result<()> {
        let peek = || Ok(recv(&self.0, &mut [0], RecvFlags::PEEK).map(drop)?);
        self.0.async_io(Interest::READABLE, peek).await
    }

    pub async fn receive(&mut self, step: Step) -> io::Result<(Vec<u8>, Vec<OwnedFd>)> {
        if self.0.read_u8().await? != step as u8 {
            return Err(io::Error::other(format!("another message came when {step:?} was due")));
        }
        let (count, length) = (self.0.read_u32_le().await? as usize, self.0.read_u64_le().await?);
        let mut descriptors = Vec::new();
        for _ in 0..count.div_ceil(BATCH_DESCRIPTORS) {
            let receive = || {
                let (mut space, mut byte) = ([MaybeUninit::uninit(); BATCH_BYTES], [0]);
                let mut control = RecvAncillaryBuffer::new(&mut space);
                let into = &mut [IoSliceMut::new(&mut byte)];
                let received = recvmsg(&self.0, into, &mut control, RecvFlags::CMSG_CLOEXEC)?;
                for message in control.drain() {
                    if let RecvAncillaryMessage::ScmRights(batch) = message {
                        descriptors.extend(batch);
                    }
                }
                if received.bytes == 0 { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(()) }
            };
            self.0.async_io(Interest::READABLE, receive).await?;
        }
        if descriptors.len() != count {
            return Err(io::Error::other(format!(
                "this process may not open {count} more sockets"
            )));
        }
        let mut body = Vec::new();
        body.try_reserve_exact(usize::try_from(length).map_err(io::Error::other)?)?;
        if (&mut self.0).take(length).read_to_end(&mut body).await? as u64 != length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        Ok((body, descriptors))
    }
}
