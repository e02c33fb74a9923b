//! A tracked memory that this crate maps itself, for state that the host keeps beside a guest's heap.

use std::io;
use std::ops::Range;
use std::ptr::with_exposed_provenance_mut;

use crate::{Backing, Corrupt, Image, Mode, Precopy, Prefetch, Snapshot, Tracker};

/// Bytes that begin empty, grow as zeros, and are captured [along with](Snapshot::and) another memory.
///
/// It sees every write that is made to it, so a capture after none costs nothing, however large it is.
pub struct OwnedMemory {
    /// Declared first, because it must be dropped before the mapping that it watches.
    tracker: Tracker,
    mapping: Mapping,
    has_changed: bool,
}

impl OwnedMemory {
    /// One that can grow to `reserved_bytes`.
    pub fn new(reserved_bytes: usize, mode: Mode) -> Self {
        let mut mapping = Mapping::reserve(reserved_bytes);
        // SAFETY: the mapping is private, stays in place, and loses pages only through the tracker.
        let tracker = unsafe { Tracker::new(mapping.bytes_mut(), reserved_bytes, mode) };
        Self { tracker, mapping, has_changed: true }
    }

    /// One that holds `image`, and goes on with its chain. `sums` came with its last [capture](Self::capture).
    pub fn load(
        image: &Image,
        sums: &[u32],
        reserved_bytes: usize,
        mode: Mode,
    ) -> Result<Self, Corrupt> {
        let image_bytes = image.memory_len();
        if image_bytes > reserved_bytes {
            return Err(Corrupt::WrongMemory { image_bytes, bytes: reserved_bytes });
        }
        let mut mapping = Mapping::reserve(reserved_bytes);
        mapping.grow_to(image_bytes);
        // SAFETY: as in `new`. A system call that is given a missing page merely fails.
        let tracker =
            unsafe { image.load_by_region(mapping.bytes_mut(), reserved_bytes, mode, sums) }?;
        Ok(Self { tracker, mapping, has_changed: false })
    }

    /// All of it. Pages may be missing, so copy bytes out rather than pass them to the kernel.
    pub fn bytes(&self) -> &[u8] {
        // SAFETY: so much of the mapping can be read, and only `&mut self` writes to it.
        unsafe { std::slice::from_raw_parts(self.mapping.at(0).cast(), self.mapping.len) }
    }

    /// The same, to be written to.
    pub fn bytes_mut(&mut self) -> &mut [u8] {
        self.has_changed = true;
        self.mapping.bytes_mut()
    }

    /// Adds whole pages that are about to be written to. One call for them all is cheaper than a fault
    /// for each.
    pub fn grow_to(&mut self, bytes: usize) {
        let start = self.mapping.len;
        self.mapping.grow_to(bytes);
        self.has_changed = true;
        // SAFETY: it changes no contents. If it fails, the pages come when they are touched.
        unsafe { libc::madvise(self.mapping.at(start), bytes - start, libc::MADV_POPULATE_WRITE) };
    }

    /// Makes `pages` zeros, which take no memory, and no room in a base.
    pub fn clear(&mut self, pages: Range<usize>) {
        self.has_changed = true;
        self.tracker.clear(self.mapping.bytes_mut(), pages);
    }

    /// As [`Tracker::precopy`]. It also does the work of a base, for which a fork's guest would pause for seconds.
    pub fn precopy(&self) -> Option<Precopy> {
        self.has_changed.then(|| self.tracker.precopy_any(self.mapping.len))?
    }

    /// As [`Tracker::capture`]. If nothing has been written since the last, it keeps that one's
    /// [id](crate::Layer::id_of).
    ///
    /// It also gives a sum for each 8 MiB, by which a restore can check only what it touches.
    pub fn capture(&mut self) -> (Snapshot, Vec<u32>) {
        let snapshot = match std::mem::take(&mut self.has_changed) {
            true => self.tracker.capture(self.mapping.bytes_mut(), Vec::new()),
            false => self.tracker.unchanged(self.mapping.len),
        };
        (snapshot, self.tracker.region_sums(self.mapping.len))
    }

    /// As [`Tracker::rebase`].
    pub fn rebase(&mut self) {
        self.has_changed = true;
        self.tracker.rebase();
    }

    /// As [`Tracker::check`].
    pub fn check(&self) -> Result<(), Corrupt> {
        self.tracker.check()
    }

    /// As [`Tracker::back_with`].
    pub fn back_with(&mut self, backing: Backing, evict: bool) {
        self.tracker.back_with(backing, evict);
    }

    /// As [`Tracker::is_evicting`].
    pub fn is_evicting(&self) -> bool {
        self.tracker.is_evicting()
    }

    /// As [`Tracker::evict`].
    pub fn evict(&mut self) {
        // SAFETY: only `&mut self` writes to the memory.
        unsafe { self.tracker.evict() };
    }

    /// As [`Tracker::prefetch`].
    pub fn prefetch(&mut self) -> Option<Prefetch> {
        self.tracker.prefetch()
    }
}

/// Reserved addresses, of which only the first `len` count against the process's limits.
///
/// Like any allocation, it panics if the kernel refuses.
struct Mapping {
    address: usize,
    len: usize,
    reserved_bytes: usize,
}

impl Mapping {
    fn reserve(reserved_bytes: usize) -> Self {
        let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
        // SAFETY: the kernel chooses addresses that nothing else uses.
        let start = unsafe {
            libc::mmap(std::ptr::null_mut(), reserved_bytes, libc::PROT_NONE, flags, -1, 0)
        };
        assert!(
            start != libc::MAP_FAILED,
            "cannot reserve a memory: {}",
            io::Error::last_os_error()
        );
        Self { address: start.expose_provenance(), len: 0, reserved_bytes }
    }

    fn grow_to(&mut self, bytes: usize) {
        assert!((self.len..=self.reserved_bytes).contains(&bytes));
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the range is within the reservation.
        let result = unsafe { libc::mprotect(self.at(self.len), bytes - self.len, access) };
        assert!(result == 0, "cannot grow a memory to {bytes}: {}", io::Error::last_os_error());
        self.len = bytes;
    }

    fn at(&self, offset: usize) -> *mut libc::c_void {
        with_exposed_provenance_mut(self.address + offset)
    }

    fn bytes_mut(&mut self) -> &mut [u8] {
        // SAFETY: so much of the reservation can be written, and it is this mapping's alone.
        unsafe { std::slice::from_raw_parts_mut(self.at(0).cast(), self.len) }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing borrows from it any more.
        unsafe { libc::munmap(self.at(0), self.reserved_bytes) };
    }
}
