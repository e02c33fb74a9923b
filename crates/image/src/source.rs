//! Where a layer's bytes are.
//!
//! A file is read with `pread`, and never mapped. A page of a mapped file that is not in the page
//! cache costs a major fault, which ends under the process's `mmap_lock`, and a read error there is
//! a `SIGBUS`.

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use rustix::fs::{Advice, fadvise};

/// The bytes of a layer. Cheap to clone.
#[derive(Clone, Debug)]
pub enum Source {
    /// They are in memory.
    Memory(Bytes),
    /// They are the start of a file, which may have been unlinked.
    File {
        /// The file.
        file: Arc<File>,
        /// How much of it is the layer.
        bytes: usize,
    },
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
            Self::Memory(bytes) => bytes.len(),
            Self::File { bytes, .. } => *bytes,
        }
    }

    /// The first `bytes` of it.
    #[must_use]
    pub fn truncated(self, bytes: usize) -> Self {
        match self {
            Self::Memory(all) => Self::Memory(all.slice(..bytes.min(all.len()))),
            Self::File { file, bytes: all } => Self::File { file, bytes: bytes.min(all) },
        }
    }

    /// All of it. Like every read here, this may block on the disk.
    pub fn read_all(&self) -> io::Result<Bytes> {
        self.read(0..self.size())
    }

    /// Part of it.
    pub fn read(&self, range: Range<usize>) -> io::Result<Bytes> {
        let mut buffer = Vec::new();
        let part = self.read_into(range, &mut buffer)?;
        Ok(match self {
            Self::Memory(bytes) => bytes.slice_ref(part),
            Self::File { .. } => buffer.into(),
        })
    }

    /// Part of it, which is copied to `buffer` only if it has to be.
    pub(crate) fn read_into<'a>(
        &'a self,
        range: Range<usize>,
        buffer: &'a mut Vec<u8>,
    ) -> io::Result<&'a [u8]> {
        if range.start > range.end || range.end > self.size() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        match self {
            Self::Memory(bytes) => Ok(&bytes[range]),
            Self::File { file, .. } => {
                buffer.resize(range.len(), 0);
                file.read_exact_at(buffer, range.start as u64)?;
                Ok(buffer)
            }
        }
    }

    /// Has the kernel start reading `range` from the disk.
    pub(crate) fn read_ahead(&self, range: Range<usize>) {
        if let Self::File { file, .. } = self {
            _ = fadvise(
                file,
                range.start as u64,
                NonZero::new(range.len() as u64),
                Advice::WillNeed,
            );
        }
    }
}
