//! Large, short-lived buffers.
//!
//! They are mapped from the kernel and unmapped when dropped. `malloc` would keep up to tens of
//! megabytes per thread after they were freed, which is more than a sleeping program may cost.
//!
//! They are filled by page faults. Populating them in advance is cheaper, but holds `mmap_lock`,
//! which blocks every guest in the process that grows its memory meanwhile.

use std::alloc::{Layout, handle_alloc_error};
use std::ops::Deref;

use bytes::Bytes;
use memmap2::MmapMut;

/// Smaller results are copied to the heap. There are many drafts, and Linux allows a process only
/// 65,530 mappings.
const SMALL_BYTES: usize = 512 << 10;

/// Bytes appended within a fixed capacity, of which only the part in use costs memory.
pub(crate) struct Buffer {
    map: MmapMut,
    len: usize,
}

impl Buffer {
    pub fn with_capacity(bytes: usize) -> Self {
        let map = MmapMut::map_anon(bytes).unwrap_or_else(|_| {
            handle_alloc_error(Layout::array::<u8>(bytes).expect("a size within the limits"))
        });
        Self { map, len: 0 }
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.map[self.len..][..bytes.len()].copy_from_slice(bytes);
        self.len += bytes.len();
    }

    pub fn overwrite(&mut self, at: usize, bytes: &[u8]) {
        self.map[at..self.len][..bytes.len()].copy_from_slice(bytes);
    }

    pub fn freeze(self) -> Bytes {
        if self.len <= SMALL_BYTES {
            return Bytes::copy_from_slice(&self);
        }
        Bytes::from_owner(self.map).slice(..self.len)
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.map[..self.len]
    }
}
