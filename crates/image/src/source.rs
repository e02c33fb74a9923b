//! Where a layer's bytes are.
//!
//! A file on a disk is read with `pread`, and never mapped. A page of a mapped file that is not in the page
//! cache costs a major fault, which ends under the process's `mmap_lock`, and a read error there is
//! a `SIGBUS`.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;

use bytes::Bytes;
use memmap2::MmapOptions;
use rustix::fs::{Advice, SealFlags, fadvise, fcntl_add_seals};

use crate::{Buffer, Encrypted};

/// A larger read goes to a [`Buffer`].
const SMALL_BYTES: usize = 1 << 20;

/// The bytes of a layer. Cheap to clone.
#[derive(Clone, Debug)]
pub enum Source {
    /// They are in memory.
    Memory(Bytes),
    /// They are in a file in memory, which nobody can change and which is mapped here.
    Shared {
        /// What another process can be given.
        file: Arc<File>,
        /// The mapping.
        contents: Bytes,
    },
    /// They are the start of a file, which may have been unlinked.
    File {
        /// The file.
        file: Arc<File>,
        /// How much of it is the layer.
        bytes: usize,
    },
    /// They are the plaintext of another source. A read of bytes that were changed fails with
    /// an error that holds [`Corrupt::Checksum`](crate::Corrupt::Checksum).
    Encrypted(Arc<Encrypted>),
}

/// Fixes the size of a file in memory, and forbids `writes`. It costs nothing if that has been done.
pub(crate) fn seal(file: &File, writes: SealFlags) -> io::Result<()> {
    Ok(fcntl_add_seals(file, writes | SealFlags::SHRINK | SealFlags::GROW)?)
}

impl From<Bytes> for Source {
    fn from(bytes: Bytes) -> Self {
        Self::Memory(bytes)
    }
}

impl Source {
    /// How many bytes there are.
    pub fn size(&self) -> usize {
        match self {
            Self::Memory(contents) | Self::Shared { contents, .. } => contents.len(),
            Self::File { bytes, .. } => *bytes,
            Self::Encrypted(encrypted) => encrypted.key.plaintext_bytes(),
        }
    }

    /// The first `bytes` of one that is not encrypted.
    #[must_use]
    pub fn truncated(self, bytes: usize) -> Self {
        match self {
            Self::Memory(all) => Self::Memory(all.slice(..bytes.min(all.len()))),
            Self::Shared { file, contents } => {
                Self::Shared { file, contents: contents.slice(..bytes.min(contents.len())) }
            }
            Self::File { file, bytes: all } => Self::File { file, bytes: bytes.min(all) },
            Self::Encrypted(_) => unreachable!("a ciphertext has only one length"),
        }
    }

    /// Seals and maps the file of a [`Spool`](crate::Spool), which may be a process's that is not
    /// trusted. It fails for any other file, and for one with holes, which reading would fill.
    pub fn share(self) -> io::Result<Self> {
        let Self::File { file, bytes } = self else { return Ok(self) };
        seal(&file, SealFlags::WRITE)?;
        let metadata = file.metadata()?;
        if metadata.len() != bytes as u64 || metadata.blocks() * 512 < metadata.len() {
            return Err(io::Error::other("a layer's file is not of the size that it claims"));
        }
        // SAFETY: the seals keep it from changing.
        unsafe { Self::map(file) }
    }

    /// # Safety
    ///
    /// Nobody can change `file`.
    pub(crate) unsafe fn map(file: Arc<File>) -> io::Result<Self> {
        // SAFETY: the caller's promise.
        let map = unsafe { MmapOptions::new().populate().map_copy_read_only(&*file) }?;
        Ok(Self::Shared { file, contents: Bytes::from_owner(map) })
    }

    /// The bytes, if they are in this process's memory.
    pub fn in_memory(&self) -> Option<&Bytes> {
        match self {
            Self::Memory(contents) | Self::Shared { contents, .. } => Some(contents),
            Self::File { .. } | Self::Encrypted(_) => None,
        }
    }

    /// All of it. Like every read here, this may block on the disk.
    pub fn read_all(&self) -> io::Result<Bytes> {
        self.read(0..self.size())
    }

    /// Part of it.
    pub fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        self.check(&range)?;
        match self {
            Self::Memory(contents) | Self::Shared { contents, .. } => Ok(contents.slice(range)),
            _ if range.len() > SMALL_BYTES => {
                let mut buffer = Buffer::for_overwriting(self.room_for(&range))?;
                let filled = self.fill(range, &mut buffer)?;
                Ok(buffer.freeze().slice(filled))
            }
            _ => {
                let mut buffer = vec![0; self.room_for(&range)];
                let filled = self.fill(range, &mut buffer)?;
                Ok(Bytes::from(buffer).slice(filled))
            }
        }
    }

    /// Part of it, which is copied to `buffer` only if it has to be.
    pub(crate) fn read_into<'a>(
        &'a self,
        range: Range<usize>,
        buffer: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        self.check(&range)?;
        match self {
            Self::Memory(contents) | Self::Shared { contents, .. } => Ok(&contents[range]),
            _ if range.is_empty() => Ok(&[]),
            _ => {
                buffer.resize(self.room_for(&range), 0);
                let filled = self.fill(range, buffer)?;
                Ok(&buffer[filled])
            }
        }
    }

    fn room_for(&self, range: &Range<usize>) -> usize {
        if let Self::Encrypted(encrypted) = self { encrypted.room_for(range) } else { range.len() }
    }

    /// Reads `range` into a buffer that has just the [room](Self::room_for), and says where in that it is.
    fn fill(&self, range: Range<usize>, buffer: &mut [u8]) -> io::Result<Range<usize>> {
        match self {
            Self::Encrypted(encrypted) => encrypted.read(range, buffer),
            _ => self.copy_to(range.start, buffer).map(|()| 0..range.len()),
        }
    }

    pub(crate) fn copy_to(&self, start: usize, buffer: &mut [u8]) -> io::Result<()> {
        match self {
            Self::File { file, .. } => file.read_exact_at(buffer, start as u64),
            _ => self.read(start..start + buffer.len()).map(|it| buffer.copy_from_slice(&it)),
        }
    }

    fn check(&self, range: &Range<usize>) -> io::Result<()> {
        let is_within = range.start <= range.end && range.end <= self.size();
        if is_within { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    /// Has the kernel start reading `range` from the disk.
    pub(crate) fn read_ahead(&self, range: Range<usize>) {
        match self {
            Self::File { file, .. } => {
                let bytes = NonZero::new(range.len() as u64);
                _ = fadvise(file, range.start as u64, bytes, Advice::WillNeed);
            }
            Self::Encrypted(it) => {
                it.stored
                    .read_ahead(it.key.stored_range(&(range.start..range.end.min(self.size()))));
            }
            Self::Memory(_) | Self::Shared { .. } => {}
        }
    }
}
