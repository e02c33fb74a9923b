//! Messages over a Unix socket: a length as eight little-endian bytes, then that much postcard.
//!
//! Both ends are the same executable, so the encoding needs no version. A file travels as
//! `SCM_RIGHTS` with the first byte of its message, and so never arrives later than that does.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustix::io::retry_on_intr;
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, SocketFlags, SocketType, recvmsg, sendmsg, socketpair,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::descriptor::{self, Files};

/// A layer that could not be put in a file travels as bytes, and may have over 4 GiB.
const LENGTH_BYTES: usize = 8;
/// What each buffer shrinks back to. Most messages are a few hundred bytes.
const BUFFER_BYTES: usize = 16 << 10;
/// A read this short shows that a burst of long messages is over.
const SHORT_READ_BYTES: usize = 1 << 10;
/// A peer that sends files which no message claims must not use up our descriptors.
const UNCLAIMED_FILES_MAX: usize = 4;

/// Whether a call may block until the socket is ready.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wait {
    /// It may.
    Yes,
    /// It fails with [`io::ErrorKind::WouldBlock`] instead.
    No,
}

/// One end of a socket pair. Messages queue up until it is flushed, to share one system call.
pub struct Channel {
    socket: OwnedFd,
    outbox: Outbox,
    inbox: Inbox,
}

#[derive(Default)]
struct Outbox {
    bytes: Vec<u8>,
    sent: usize,
    /// Each with the offset in `bytes` of its message.
    files: VecDeque<(usize, Arc<File>)>,
}

#[derive(Default)]
struct Inbox {
    /// Only `start..end` holds data. The rest is room for the next read.
    buffer: Vec<u8>,
    start: usize,
    end: usize,
    files: Files,
    message_bytes_max: usize,
}

impl Channel {
    /// Our end of a new socket pair, and the socket for the other end.
    pub fn pair() -> io::Result<(Self, OwnedFd)> {
        let (ours, theirs) =
            socketpair(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None)?;
        Ok((Self::new(ours), theirs))
    }

    /// The other end of a [pair](Self::pair).
    pub fn new(socket: OwnedFd) -> Self {
        let inbox = Inbox { message_bytes_max: usize::MAX, ..Inbox::default() };
        Self { socket, outbox: Outbox::default(), inbox }
    }

    /// Makes any longer message an error. Use it when the peer is not trusted.
    #[must_use]
    pub fn limited_to(mut self, message_bytes: usize) -> Self {
        self.inbox.message_bytes_max = message_bytes;
        self
    }

    /// Queues a message, which may hold one [file](descriptor).
    pub fn push(&mut self, message: &impl Serialize) {
        let Outbox { bytes, files, .. } = &mut self.outbox;
        let (start, mut held) = (bytes.len(), Files::new());
        bytes.extend([0; LENGTH_BYTES]);
        descriptor::lend(&mut held, || postcard::to_io(message, &mut *bytes).map(drop))
            .expect("messages are plain data");
        let length = (bytes.len() - start - LENGTH_BYTES) as u64;
        bytes[start..][..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        assert!(held.len() <= 1, "a message may hold only one file");
        files.extend(held.pop_front().map(|file| (start, file)));
    }

    /// Whether everything that was queued has been written.
    pub fn is_flushed(&self) -> bool {
        self.outbox.bytes.is_empty()
    }

    /// Writes everything that is queued.
    pub fn flush(&mut self, wait: Wait) -> io::Result<()> {
        while !self.is_flushed() {
            self.outbox.write(self.socket.as_fd(), wait)?;
        }
        Ok(())
    }

    /// Drops what is queued, and closes the files among it.
    pub(crate) fn discard_queued(&mut self) {
        self.outbox = Outbox::default();
    }

    /// Queues a message and flushes.
    pub fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.push(message);
        self.flush(Wait::Yes)
    }

    /// Waits for the next message. A closed socket is an error.
    pub fn recv<M: DeserializeOwned>(&mut self) -> io::Result<M> {
        loop {
            if let Some(message) = self.pop()? {
                return Ok(message);
            }
            self.read(Wait::Yes)?;
        }
    }

    /// The next message, if all of it has been [read](Self::read).
    pub fn pop<M: DeserializeOwned>(&mut self) -> io::Result<Option<M>> {
        self.inbox.pop()
    }

    /// Reads from the socket once. Returns whether that certainly emptied it.
    pub fn read(&mut self, wait: Wait) -> io::Result<bool> {
        self.inbox.read(self.socket.as_fd(), wait)
    }
}

impl AsFd for Channel {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl AsRawFd for Channel {
    fn as_raw_fd(&self) -> RawFd {
        self.socket.as_raw_fd()
    }
}

impl Outbox {
    /// Writes as far as the next message that has a file of its own.
    fn write(&mut self, socket: BorrowedFd<'_>, wait: Wait) -> io::Result<()> {
        let file = self.files.front().filter(|(at, _)| *at == self.sent);
        let next_file = self.files.get(usize::from(file.is_some()));
        let bytes = &self.bytes[self.sent..next_file.map_or(self.bytes.len(), |(at, _)| *at)];

        let descriptor = file.map(|(_, file)| file.as_fd());
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        if descriptor.is_some() {
            control.push(SendAncillaryMessage::ScmRights(descriptor.as_slice()));
        }
        let mut flags = SendFlags::NOSIGNAL;
        flags.set(SendFlags::DONTWAIT, wait == Wait::No);
        let count = retry_on_intr(|| sendmsg(socket, &[IoSlice::new(bytes)], &mut control, flags))?;
        self.sent += count;

        self.files.pop_front_if(|(at, _)| *at < self.sent);
        // A peer that is always a little behind must not make the buffer grow for ever.
        if self.sent >= self.bytes.len() - self.sent {
            self.files.iter_mut().for_each(|(at, _)| *at -= self.sent);
            self.bytes.drain(..std::mem::take(&mut self.sent));
            self.bytes.shrink_to(BUFFER_BYTES.max(2 * self.bytes.len()));
        }
        Ok(())
    }
}

impl Inbox {
    fn pop<M: DeserializeOwned>(&mut self) -> io::Result<Option<M>> {
        let unread = &self.buffer[self.start..self.end];
        let Some(body) = first_body(unread, self.message_bytes_max)? else { return Ok(None) };
        self.start += LENGTH_BYTES + body.len();
        let message = descriptor::lend(&mut self.files, || postcard::from_bytes(body));
        message.map(Some).map_err(io::Error::other)
    }

    fn read(&mut self, socket: BorrowedFd<'_>, wait: Wait) -> io::Result<bool> {
        self.make_room();
        let room = &mut self.buffer[self.end..];
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let mut flags = RecvFlags::CMSG_CLOEXEC;
        flags.set(RecvFlags::DONTWAIT, wait == Wait::No);
        let read =
            retry_on_intr(|| recvmsg(socket, &mut [IoSliceMut::new(room)], &mut control, flags))?;
        if read.bytes == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        self.end += read.bytes;

        let files_before = self.files.len();
        for message in control.drain() {
            if let RecvAncillaryMessage::ScmRights(descriptors) = message {
                self.files.extend(descriptors.map(|descriptor| Arc::new(descriptor.into())));
            }
        }
        if self.files.len() > UNCLAIMED_FILES_MAX {
            return Err(io::Error::other("files have arrived that no message holds"));
        }
        // The kernel also ends a read early at bytes that came with a file.
        Ok(self.end < self.buffer.len() && self.files.len() == files_before)
    }

    /// The buffer grows with the bytes that arrive, and not with the length that they claim.
    fn make_room(&mut self) {
        let is_quiet = self.start == self.end && self.end < SHORT_READ_BYTES;
        let was_filled = self.end == self.buffer.len();
        if self.start > 0 {
            self.buffer.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
        }
        if is_quiet || was_filled && 2 * self.end > self.buffer.len() {
            self.buffer.resize(BUFFER_BYTES.max(4 * self.end), 0);
            self.buffer.shrink_to_fit();
        }
    }
}

/// The first message in `bytes`, without its length, if all of it is there.
fn first_body(bytes: &[u8], bytes_max: usize) -> io::Result<Option<&[u8]>> {
    let Some((length, rest)) = bytes.split_first_chunk::<LENGTH_BYTES>() else { return Ok(None) };
    let length = usize::try_from(u64::from_le_bytes(*length)).unwrap_or(usize::MAX);
    if length > bytes_max {
        return Err(io::Error::other(format!("a message of {length} bytes is too long")));
    }
    Ok(rest.get(..length))
}

/// A [`Channel`] for a Tokio task.
pub struct AsyncChannel {
    channel: AsyncFd<Channel>,
    /// The same socket, while it is full. Watching for room all the time would wake the runtime
    /// whenever the peer read anything.
    full: Option<AsyncFd<OwnedFd>>,
}

impl AsyncChannel {
    /// Registers `channel` with the current runtime.
    pub fn new(channel: Channel) -> io::Result<Self> {
        // SAFETY: a channel owns its socket, and nothing here replaces either.
        let channel = unsafe { AsyncFd::register_with_interest(channel, Interest::READABLE) }?;
        Ok(Self { channel, full: None })
    }

    /// Queues a message. It is written while the channel is [polled](Self::poll_recv).
    pub fn push(&mut self, message: &impl Serialize) {
        self.channel.get_mut().push(message);
    }

    /// Writes what is queued, and waits for the next message.
    pub fn poll_recv<M: DeserializeOwned>(&mut self, cx: &mut Context<'_>) -> Poll<io::Result<M>> {
        if let Some(message) = self.channel.get_mut().pop()? {
            return Poll::Ready(Ok(message));
        }
        self.flush(cx)?;
        loop {
            let mut ready = ready!(self.channel.poll_read_ready_mut(cx))?;
            // Believing a short read saves the system call that would only say so.
            if let Ok(is_emptied) = ready.try_io(|channel| channel.get_mut().read(Wait::No))
                && is_emptied?
            {
                ready.clear_ready();
            }
            if let Some(message) = self.channel.get_mut().pop()? {
                return Poll::Ready(Ok(message));
            }
        }
    }

    /// Writes what the socket has room for, and has the task woken once there is room for the rest.
    fn flush(&mut self, cx: &mut Context<'_>) -> io::Result<()> {
        // A peer that has gone may have had something to say first, so only reading reports that.
        let is_full = |error: io::Error| error.kind() == io::ErrorKind::WouldBlock;
        while self.channel.get_mut().flush(Wait::No).is_err_and(is_full) {
            let full = match &mut self.full {
                Some(full) => full,
                none => {
                    let socket = self.channel.as_fd().try_clone_to_owned()?;
                    // SAFETY: it owns the descriptor.
                    none.insert(unsafe {
                        AsyncFd::register_with_interest(socket, Interest::WRITABLE)
                    }?)
                }
            };
            let Poll::Ready(mut ready) = full.poll_write_ready(cx)? else { return Ok(()) };
            ready.clear_ready();
        }
        self.full = None;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::fs::FileExt;

    use serde::Deserialize;

    use super::*;

    #[derive(Serialize, Deserialize)]
    enum Message {
        Text(String),
        File(#[serde(with = "descriptor")] Arc<File>),
    }

    impl Message {
        fn new(text: &str, as_file: bool) -> Self {
            if !as_file {
                return Self::Text(text.into());
            }
            let mut file = tempfile::tempfile().unwrap();
            file.write_all(text.as_bytes()).unwrap();
            Self::File(file.into())
        }

        fn into_text(self) -> String {
            match self {
                Self::Text(text) => text,
                Self::File(file) => {
                    let mut text = vec![0; file.metadata().unwrap().len().try_into().unwrap()];
                    file.read_exact_at(&mut text, 0).unwrap();
                    String::from_utf8(text).unwrap()
                }
            }
        }
    }

    #[tokio::test]
    async fn each_file_arrives_with_its_own_message_however_the_bytes_are_cut() {
        let (near, far) = Channel::pair().unwrap();
        let mut near = AsyncChannel::new(near).unwrap();
        let texts: Vec<_> = (0..200).map(|n| format!("{n},").repeat(n * n * 7 % 100_000)).collect();
        for (n, text) in texts.iter().enumerate() {
            near.push(&Message::new(text, n % 5 < 3));
        }
        std::thread::spawn(|| {
            let mut far = Channel::new(far);
            while let Ok(message) = far.recv::<Message>() {
                far.send(&message).unwrap();
            }
        });
        for text in texts {
            let echo = std::future::poll_fn(|cx| near.poll_recv::<Message>(cx)).await;
            assert_eq!(echo.unwrap().into_text(), text);
        }
    }

    #[test]
    fn a_peer_that_is_not_trusted_cannot_fill_our_memory_or_our_table_of_descriptors() {
        let (near, far) = Channel::pair().unwrap();
        Channel::new(far).send(&"x".repeat(100)).unwrap();
        assert!(near.limited_to(50).recv::<String>().unwrap_err().to_string().contains("too long"));

        let (mut near, far) = Channel::pair().unwrap();
        let mut far = Channel::new(far);
        (0..=UNCLAIMED_FILES_MAX).for_each(|_| far.send(&Message::new("", true)).unwrap());
        assert!((0..=UNCLAIMED_FILES_MAX).any(|_| near.recv::<u8>().is_err()));
    }
}
