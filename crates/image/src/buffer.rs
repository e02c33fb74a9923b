//! Large, short-lived buffers.
//!
//! Fresh memory can cost more than the work that is done in it: the kernel clears every page, and a
//! hypervisor may have to find one first. So a process can keep dropped buffers for the next user.
//! `malloc` would do that too, but for each thread and for ever.

use std::alloc::{Layout, handle_alloc_error};
use std::io;
use std::ops::{Deref, DerefMut};

use bytes::Bytes;
use memmap2::{MmapMut, RemapOptions};
use parking_lot::Mutex;

/// Smaller results are copied to the heap, as they may be kept for long.
const SMALL_BYTES: usize = 512 << 10;
/// Only the part of a mapping that has been used costs memory, so one size can fit most users.
const MAPPING_BYTES_MIN: usize = 256 << 20;

static SPARES: Mutex<Spares> = Mutex::new(Spares { mappings: Vec::new(), bytes_max: 0 });

struct Spares {
    mappings: Vec<Mapping>,
    bytes_max: usize,
}

struct Mapping {
    map: MmapMut,
    /// How much of it has ever been used.
    touched_bytes: usize,
    /// Whether nobody has wanted half of it since the last [`Buffer::release_idle`].
    is_idle: bool,
}

/// Bytes within a fixed capacity.
pub struct Buffer {
    /// Taken only when it is dropped.
    mapping: Option<Mapping>,
    len: usize,
}

impl Buffer {
    /// Lets this process keep up to `bytes` of dropped buffers. At first it keeps none.
    pub fn keep_spare(bytes: usize) {
        SPARES.lock().bytes_max = bytes;
    }

    /// Frees the spare buffers of which nobody has used half since this was last called.
    pub fn release_idle() {
        let is_idle = |mapping: &mut Mapping| std::mem::replace(&mut mapping.is_idle, true);
        let _unmapped_after_unlocking: Vec<_> = {
            let mut spares = SPARES.lock();
            spares.mappings.extract_if(.., is_idle).collect()
        };
    }

    /// An empty one.
    pub fn with_capacity(bytes: usize) -> Self {
        Self::for_overwriting(bytes).map_or_else(
            |_| out_of_memory(bytes),
            |mut buffer| {
                buffer.len = 0;
                buffer
            },
        )
    }

    /// One of this length, which holds whatever its last user left. Every byte must be overwritten.
    pub fn for_overwriting(bytes: usize) -> io::Result<Self> {
        let mut spares = SPARES.lock();
        // The smallest that needs no fresh memory, or else the one that needs least.
        let fitting = spares.mappings.iter().enumerate().filter(|(_, it)| it.map.len() >= bytes);
        let best = fitting
            .min_by_key(|(_, it)| (bytes.saturating_sub(it.touched_bytes), it.touched_bytes));
        if let Some((index, _)) = best {
            return Ok(Self { mapping: Some(spares.mappings.swap_remove(index)), len: bytes });
        }
        let capacity = bytes.max(MAPPING_BYTES_MIN.min(spares.bytes_max));
        drop(spares);
        let mapping =
            Mapping { map: MmapMut::map_anon(capacity)?, touched_bytes: 0, is_idle: false };
        Ok(Self { mapping: Some(mapping), len: bytes })
    }

    /// Makes room for so many `bytes` in all.
    pub(crate) fn grow_to(&mut self, bytes: usize) {
        let Some(Mapping { map, .. }) = self.mapping.as_mut().filter(|it| it.map.len() < bytes)
        else {
            return;
        };
        // SAFETY: the mapping is anonymous, so there is no file for it to outgrow.
        if unsafe { map.remap(bytes, RemapOptions::new().may_move(true)) }.is_err() {
            out_of_memory(bytes);
        }
    }

    /// Appends `bytes`, for which there must be room.
    pub fn extend(&mut self, bytes: &[u8]) {
        let start = self.len;
        self.len += bytes.len();
        self[start..].copy_from_slice(bytes);
    }

    /// Makes it immutable and cheap to clone.
    pub fn freeze(self) -> Bytes {
        if self.len <= SMALL_BYTES {
            Bytes::copy_from_slice(&self)
        } else {
            Bytes::from_owner(self)
        }
    }
}

fn out_of_memory(bytes: usize) -> ! {
    handle_alloc_error(Layout::array::<u8>(bytes).expect("a size within the limits"))
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let Some(Mapping { map, touched_bytes, is_idle }) = self.mapping.take() else { return };
        let is_idle = is_idle && self.len < touched_bytes / 2;
        let mapping = Mapping { map, touched_bytes: touched_bytes.max(self.len), is_idle };
        let mut spares = SPARES.lock();
        let kept_bytes: usize = spares.mappings.iter().map(|it| it.touched_bytes).sum();
        if kept_bytes + mapping.touched_bytes < spares.bytes_max {
            spares.mappings.push(mapping);
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.mapping.as_ref().map_or(&[], |mapping| &mapping.map[..self.len])
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.mapping.as_mut().map_or(&mut [], |mapping| &mut mapping.map[..self.len])
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_buffer_that_grows_keeps_its_bytes() {
        let mut buffer = Buffer::with_capacity(3);
        buffer.extend(b"old");
        buffer.grow_to(3 + SMALL_BYTES);
        buffer.extend(&vec![7; SMALL_BYTES]);
        assert!(buffer.starts_with(b"old\x07") && buffer.len() == 3 + SMALL_BYTES);
    }
}
