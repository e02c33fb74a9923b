//! Follows a memory from one capture to the next.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::changes::{Changes, Precopy, Shared};
use crate::hasher::Hasher;
use crate::layer::{Id, MAX_MEMORY_BYTES};
use crate::pager::Paging;
use crate::userfault::{Scanner, Watch};
use crate::{Corrupt, Mode, PAGE_BYTES, Prefetch, Snapshot};

/// Tracks the changes to one linear memory, and captures them as a chain of layers.
pub struct Tracker {
    detector: Detector,
    changes: Shared,
    reserved_bytes: usize,
    baseline_bytes: usize,
    /// The layer that the next one builds on.
    tip: Id,
}

/// Narrows down the pages that may have changed.
pub(crate) enum Detector {
    Kernel(Watch),
    /// The same, over a memory that is loaded as it is touched.
    Paged(Paging),
    HashEveryPage,
}

impl Detector {
    /// # Safety
    ///
    /// As for [`Tracker::new`].
    pub unsafe fn new(memory: &[u8], reserved_bytes: usize, mode: Mode) -> Self {
        if mode != Mode::Portable
            // SAFETY: the caller's promise.
            && let Some(watch) = unsafe { Watch::new(memory, reserved_bytes) }
        {
            return Self::Kernel(watch);
        }
        Self::HashEveryPage
    }

    fn scanner(&self) -> Option<Scanner> {
        match self {
            Self::Kernel(watch) => Some(watch.scanner()),
            Self::Paged(paging) => Some(paging.scanner()),
            Self::HashEveryPage => None,
        }
    }
}

impl Tracker {
    /// Starts a new chain, whose baseline is what `memory` holds now. [`Image::load`] must later be
    /// given the same contents.
    ///
    /// [`Image::load`]: crate::Image::load
    ///
    /// # Safety
    ///
    /// `memory` is whole pages at the start of `reserved_bytes` of private mappings, which stay in
    /// place until the tracker is dropped. It grows only into anonymous, zeroed pages of that
    /// reservation, and none of its pages is ever discarded or remapped. Once the tracker is dropped,
    /// the memory's contents are unspecified.
    pub unsafe fn new(memory: &mut [u8], reserved_bytes: usize, mode: Mode) -> Self {
        // SAFETY: the caller's promise.
        let detector = unsafe { Detector::new(memory, reserved_bytes, mode) };
        Self::resume(detector, memory, reserved_bytes, memory.len(), Id::BASELINE, mode)
    }

    /// Continues the chain that ends in `tip`, whose contents `memory` holds.
    pub(crate) fn resume(
        detector: Detector,
        memory: &[u8],
        reserved_bytes: usize,
        baseline_bytes: usize,
        tip: Id,
        mode: Mode,
    ) -> Self {
        let changes = Changes::new(memory, detector.scanner(), Hasher::new(mode));
        let changes = Arc::new(Mutex::new(Some(changes)));
        Self { detector, changes, reserved_bytes, baseline_bytes, tip }
    }

    /// Gives up the chain, because part of it was lost: the next capture is the base of a new one.
    pub fn rebase(&mut self) {
        self.tip = Id::BASELINE;
        self.changes().want_all();
    }

    /// Work that makes the next capture short, and can be done while the guest runs. It covers the
    /// first `memory_bytes`. There is none if the capture will read every page regardless.
    pub fn precopy(&self, memory_bytes: usize) -> Option<Precopy> {
        assert!(memory_bytes <= self.reserved_bytes);
        let is_of_use = self.changes().is_selective();
        is_of_use.then(|| Precopy { changes: self.changes.clone(), memory_bytes })
    }

    /// Copies the changed pages that no [`Precopy`] has. This is all of the guest's pause.
    ///
    /// The next snapshot builds on this one, so none may be lost while the chain is in use.
    ///
    /// # Panics
    ///
    /// If `memory` is not the memory being tracked.
    pub fn capture(&mut self, memory: &[u8], state: Vec<u8>) -> Snapshot {
        assert!(memory.len() <= self.reserved_bytes.min(MAX_MEMORY_BYTES));
        assert!(memory.len().is_multiple_of(PAGE_BYTES));
        let copies = self.changes().take(memory, &state);
        let snapshot = Snapshot::new(self.tip, self.baseline_bytes, memory.len(), state, copies);
        self.tip = snapshot.id();
        snapshot
    }

    /// Fails if the memory was given a page that could not be loaded. Call it before using anything
    /// that the guest did, a trap included. It costs one atomic load.
    pub fn check(&self) -> Result<(), Corrupt> {
        match &self.detector {
            Detector::Paged(paging) => paging.check(),
            Detector::Kernel(_) | Detector::HashEveryPage => Ok(()),
        }
    }

    /// Work that loads the pages that are still missing, and lets go of the image's layers. There is
    /// none once that has been done.
    pub fn prefetch(&self) -> Option<Prefetch> {
        match &self.detector {
            Detector::Paged(paging) => paging.prefetch(),
            Detector::Kernel(_) | Detector::HashEveryPage => None,
        }
    }

    /// Whether the kernel reports writes. If not, every capture reads the whole memory.
    pub fn is_kernel_assisted(&self) -> bool {
        !matches!(self.detector, Detector::HashEveryPage)
    }

    fn changes(&self) -> MappedMutexGuard<'_, Changes> {
        MutexGuard::map(self.changes.lock(), |it| it.as_mut().expect("only dropping takes them"))
    }
}

impl Drop for Tracker {
    fn drop(&mut self) {
        if let Some(changes) = self.changes.lock().take().filter(|_| self.is_kernel_assisted()) {
            // SAFETY: the promise made to `new`. Nobody may rely on the memory's contents now.
            unsafe { discard(changes.addresses()) };
        }
    }
}

/// Frees a memory's pages a few at a time. Unmapping them all at once would hold `mmap_lock` for
/// tens of milliseconds, and block every guest in the process that needs to map a page.
///
/// # Safety
///
/// `addresses` are private mappings, whose contents nobody needs.
unsafe fn discard(addresses: Range<usize>) {
    const PIECE_BYTES: usize = 2 << 20;
    for start in addresses.clone().step_by(PIECE_BYTES) {
        let bytes = PIECE_BYTES.min(addresses.end - start);
        let start = std::ptr::with_exposed_provenance_mut(start);
        // SAFETY: the caller's promise. If it fails, the pages go when they are unmapped.
        unsafe { libc::madvise(start, bytes, libc::MADV_DONTNEED) };
    }
}
