//! A linear memory, mapped the way Wasmtime maps one.

use std::fs::File;
use std::ops::{Deref, DerefMut};
use std::os::fd::AsRawFd;

use bytes::Bytes;
use driftwood_image::{Backing, Corrupt, Image, Mode, Precopy, Source, Tracker};

pub const RESERVED_BYTES: usize = 4 << 30;

/// A large reservation that starts with a private mapping of a file, and grows by `mprotect`.
pub struct Memory {
    base: *mut u8,
    len: usize,
    tracker: Option<Tracker>,
}

// SAFETY: the mapping belongs to this value alone.
unsafe impl Send for Memory {}

impl Memory {
    /// An instance of a module whose data is `data`, followed by as many zeros.
    fn instantiate(data: &File) -> Self {
        let data_bytes = usize::try_from(data.metadata().unwrap().len()).unwrap();
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: a new mapping, wherever there is room.
        let base = unsafe { libc::mmap(std::ptr::null_mut(), RESERVED_BYTES, 0, flags, -1, 0) };
        assert_ne!(base, libc::MAP_FAILED);
        if data_bytes > 0 {
            let access = libc::PROT_READ | libc::PROT_WRITE;
            let flags = libc::MAP_PRIVATE | libc::MAP_FIXED;
            // SAFETY: replaces the start of the mapping just made.
            let mapped =
                unsafe { libc::mmap(base, data_bytes, access, flags, data.as_raw_fd(), 0) };
            assert_eq!(mapped, base);
        }
        let mut memory = Self { base: base.cast(), len: 0, tracker: None };
        memory.grow(2 * data_bytes);
        memory
    }

    pub fn start(data: &File, mode: Mode) -> Self {
        let mut memory = Self::instantiate(data);
        // SAFETY: the mapping is as required, and outlives the tracker.
        memory.tracker = Some(unsafe { Tracker::new(&mut memory, RESERVED_BYTES, mode) });
        memory
    }

    pub fn restore(data: &File, image: &Image, mode: Mode) -> Result<Self, Corrupt> {
        let mut memory = Self::instantiate(data);
        memory.grow(image.memory_len().clamp(memory.len, RESERVED_BYTES) - memory.len);
        // SAFETY: the mapping is as required, and outlives the tracker.
        memory.tracker = Some(unsafe { image.load(&mut memory, RESERVED_BYTES, mode) }?);
        Ok(memory)
    }

    pub fn grow(&mut self, bytes: usize) {
        let (end, access) = (self.base.wrapping_add(self.len), libc::PROT_READ | libc::PROT_WRITE);
        self.len += bytes;
        assert!(self.len <= RESERVED_BYTES);
        // SAFETY: within the reservation.
        assert_eq!(unsafe { libc::mprotect(end.cast(), bytes, access) }, 0);
    }

    pub fn tracker(&mut self) -> &mut Tracker {
        self.tracker.as_mut().unwrap()
    }

    pub fn precopy(&mut self) -> Option<Precopy> {
        self.tracker.as_ref()?.precopy(self.len)
    }

    pub fn back_with(&mut self, layers: &[Bytes], evict: bool) {
        let backing = Backing::open(layers.iter().cloned().map(Source::from).collect());
        self.tracker().back_with(backing.unwrap().remove(0), evict);
    }

    /// Finishes the round of eviction, if there is one.
    pub fn evict(&mut self) {
        while self.tracker().is_evicting() {
            // SAFETY: nobody else has the memory.
            unsafe { self.tracker().evict() };
        }
    }

    pub fn capture(&mut self, state: &[u8]) -> driftwood_image::Snapshot {
        let mut tracker = self.tracker.take().unwrap();
        let snapshot = tracker.capture(self, state.to_vec());
        self.tracker = Some(tracker);
        snapshot
    }
}

impl Deref for Memory {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the first `len` bytes are readable.
        unsafe { std::slice::from_raw_parts(self.base, self.len) }
    }
}

impl DerefMut for Memory {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: the first `len` bytes are writable.
        unsafe { std::slice::from_raw_parts_mut(self.base, self.len) }
    }
}

impl Drop for Memory {
    fn drop(&mut self) {
        self.tracker = None;
        // SAFETY: nothing refers to the mapping any more.
        unsafe { libc::munmap(self.base.cast(), RESERVED_BYTES) };
    }
}
