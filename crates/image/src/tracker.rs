//! Follows a memory from one capture to the next.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};

use crate::changes::{Changes, Precopy, Shared};
use crate::eviction::Eviction;
use crate::hasher::Hasher;
use crate::holes::Holes;
use crate::layer::{Header, Id, MAX_MEMORY_BYTES};
use crate::page_sums::PageSums;
use crate::pager::Paging;
use crate::userfault::{Scanner, Watch};
use crate::{Backing, Corrupt, MAX_WORDED_PAGES, Mode, PAGE_BYTES, Prefetch, Snapshot};

/// A backing that ends more captures ago than this is ignored.
const TIPS_MAX: usize = 512;
/// Evicting this many takes about a fifth of a millisecond.
const EVICT_STEP_PAGES: usize = 1024;

/// Tracks the changes to one linear memory, and captures them as a chain of layers.
pub struct Tracker {
    detector: Detector,
    changes: Shared,
    reserved_bytes: usize,
    baseline_bytes: usize,
    /// The layer that the next one builds on.
    tip: Id,
    /// The layers that a backing may end in, from the present one's on, each with how many captures
    /// there had been by then.
    tips: VecDeque<(Id, u32)>,
    eviction: Eviction,
}

/// Narrows down the pages that may have changed.
pub(crate) enum Detector {
    Kernel(Watch),
    /// The same, over a memory whose pages can be missing.
    Paged(Paging),
    HashEveryPage,
}

impl Detector {
    /// # Safety
    ///
    /// As for [`Tracker::new`].
    pub unsafe fn new(memory: &[u8], reserved_bytes: usize, mode: Mode) -> Self {
        let assisted = match mode {
            Mode::Fastest => {
                // SAFETY: the caller's promise.
                unsafe { Paging::new(memory, Holes::beyond(memory.len()), reserved_bytes) }
                    .map(Self::Paged)
            }
            // SAFETY: the same.
            Mode::Eager => unsafe { Watch::new(memory, reserved_bytes) }.map(Self::Kernel),
            Mode::Portable => None,
        };
        assisted.unwrap_or(Self::HashEveryPage)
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
    /// the memory's contents are unspecified. Once it has been [backed](Self::back_with), a system call
    /// may fail to read it.
    pub unsafe fn new(memory: &mut [u8], reserved_bytes: usize, mode: Mode) -> Self {
        // SAFETY: the caller's promise.
        let detector = unsafe { Detector::new(memory, reserved_bytes, mode) };
        let sums = PageSums::with_room(0);
        Self::resume(detector, memory, reserved_bytes, memory.len(), Id::BASELINE, sums, mode)
            .having_loaded(std::iter::empty())
    }

    /// Its chain has these pages, so that a new base needs no others of the baseline.
    pub(crate) fn having_loaded(self, pages: impl Iterator<Item = u32>) -> Self {
        self.changes().set_baseline(self.baseline_bytes / PAGE_BYTES, pages);
        self
    }

    /// Continues the chain that ends in `tip`, whose contents `memory` holds.
    pub(crate) fn resume(
        detector: Detector,
        memory: &[u8],
        reserved_bytes: usize,
        baseline_bytes: usize,
        tip: Id,
        sums: PageSums,
        mode: Mode,
    ) -> Self {
        let changes = Changes::new(memory, detector.scanner(), Hasher::new(mode), sums);
        let changes = Arc::new(Mutex::new(Some(changes)));
        let (tips, eviction) = ([(tip, 0)].into(), Eviction::default());
        Self { detector, changes, reserved_bytes, baseline_bytes, tip, tips, eviction }
    }

    /// Keeps copies of up to so many of the pages that change most often, and stores only the words of
    /// those that have changed.
    ///
    /// # Panics
    ///
    /// If that is more than [`MAX_WORDED_PAGES`].
    pub fn store_words_of(&mut self, pages: usize) {
        assert!(pages <= MAX_WORDED_PAGES);
        self.changes().shadow_up_to(pages);
    }

    /// Stores text that a layer has already as a reference to that, in each capture of which at least about
    /// `from_percent` is such text. Only a layer's first memory can.
    pub fn store_references(&mut self, from_percent: usize) {
        self.changes().allow_references(from_percent);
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

    /// The same, even if that is to read every page. It is then the precopy that does, so all must be readable.
    pub(crate) fn precopy_any(&self, memory_bytes: usize) -> Option<Precopy> {
        self.is_kernel_assisted().then(|| Precopy { changes: self.changes.clone(), memory_bytes })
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
        let captures = self.changes().captures();
        self.tip = snapshot.id();
        self.tips.push_back((self.tip, captures));
        // The first stands for the present backing.
        if self.tips.len() > TIPS_MAX {
            self.tips.remove(1);
        }
        snapshot
    }

    /// A capture of a memory that is known to be as it was at the last.
    pub(crate) fn unchanged(&self, memory_bytes: usize) -> Snapshot {
        let (id, baseline_bytes, sum) =
            (self.tip, self.baseline_bytes, self.changes().sums().total());
        Snapshot::empty(Header { id, parent: id, baseline_bytes, memory_bytes, sum })
    }

    /// The sum of each [region](crate::section), if no precopy has run since the last capture.
    pub(crate) fn region_sums(&self, memory_bytes: usize) -> Vec<u32> {
        self.changes().sums().regions(memory_bytes / PAGE_BYTES)
    }

    /// Writes zeros to `pages`, which are beyond the baseline, and frees them if the kernel allows.
    pub(crate) fn clear(&mut self, memory: &mut [u8], pages: Range<usize>) {
        let bytes = pages.start * PAGE_BYTES..pages.end * PAGE_BYTES;
        assert!(self.baseline_bytes <= bytes.start && bytes.end <= memory.len());
        let is_freed = match &self.detector {
            // SAFETY: pages beyond the baseline are anonymous, and the caller has lent us the memory.
            Detector::Paged(paging) => unsafe { paging.zero(bytes.clone()) }.is_ok(),
            // SAFETY: the same.
            Detector::Kernel(watch) => unsafe { watch.zero(bytes.clone()) }.is_ok(),
            Detector::HashEveryPage => false,
        };
        if !is_freed {
            memory[bytes].fill(0);
        }
    }

    /// Fails if the memory was given a page that could not be loaded. Call it before using anything
    /// that the guest did, a trap included. It costs one atomic load.
    pub fn check(&self) -> Result<(), Corrupt> {
        match &self.detector {
            Detector::Paged(paging) => paging.check(),
            Detector::Kernel(_) | Detector::HashEveryPage => Ok(()),
        }
    }

    /// Loads missing pages from `backing` from now on, and lets go of the layers that they came from
    /// so far. With `evict`, a round of [`Self::evict`] begins. It does nothing unless `backing` ends in
    /// one of this memory's captures, and in none before the present backing's.
    pub fn back_with(&mut self, backing: Backing, evict: bool) {
        let Detector::Paged(paging) = &self.detector else { return };
        let Some(index) = self.tips.iter().position(|(id, _)| *id == backing.tip) else { return };
        let pages = paging.evictable_pages(&backing);
        if (evict || paging.has_backing()) && paging.set_backing(backing.into()).is_ok() {
            self.tips.drain(..index);
            self.eviction.end_round();
            if evict {
                self.eviction.begin_round(pages);
            }
        }
    }

    /// Whether [`Self::evict`] has anything to do.
    pub fn is_evicting(&self) -> bool {
        self.eviction.is_under_way()
    }

    /// Drops a few megabytes of the pages that the backing has, and that seem to be unused.
    ///
    /// # Safety
    ///
    /// Nothing writes to the memory meanwhile.
    pub unsafe fn evict(&mut self) {
        let Detector::Paged(paging) = &self.detector else { return };
        // A precopy has pages that the kernel no longer calls written, and that it has yet to read.
        let Some(changes) = self.changes.try_lock() else { return self.eviction.end_round() };
        let (pages, (_, backed_at)) = (self.eviction.advance(EVICT_STEP_PAGES), self.tips[0]);
        let unwritten = paging.scanner().unwritten(&pages).unwrap_or_default();
        let mut unwritten = unwritten.into_iter().flatten().peekable();
        let is_spare = |page| {
            unwritten.next_if_eq(&page).is_some()
                && changes.as_ref().is_some_and(|it| it.is_unchanged_since(page, backed_at))
        };
        for run in self.eviction.choose(pages, is_spare) {
            // SAFETY: the caller's promise, and a prefetch ends the round. On failure they stay.
            _ = unsafe { paging.evict(run) };
        }
    }

    /// Work that fetches the pages that are missing. There is none once they have all been loaded.
    pub fn prefetch(&mut self) -> Option<Prefetch> {
        self.eviction.end_round();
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
        // A precopy that has yet to begin must find nothing to do.
        self.changes.lock().take();
    }
}
