//! Gathers the pages of a memory that changed, most of them while its guest is still running.
//!
//! A page has changed if its hash has. The kernel reports which pages were written, so only those
//! need hashing. Being written is not enough: a garbage collector may rewrite a fifth of a heap
//! with the bytes that were there already.
//!
//! A page is protected again *before* it is read. If the guest writes to it meanwhile, the copy may
//! be torn, but the next pass then finds the page written and copies it again. The last pass is made
//! while the guest is paused, so no torn copy is the newest.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

use crate::PAGE_BYTES;
use crate::hasher::{self, Hasher};
use crate::page_sums::{PageSum, PageSums};
use crate::savings::Lender;
use crate::shadow::{Glimpse, HOT_CAPTURES, Shadow};
use crate::snapshot::{Copies, References};
use crate::survey::Survey;
use crate::table::Table;
use crate::userfault::Scanner;
use crate::writer::narrow;

/// Stands for a page that has not been read. A table of zeros costs nothing until it is written to.
const UNKNOWN: u64 = 0;
const _: () = assert!(UNKNOWN != !hasher::ZEROS);

/// A pass over this few pages is so quick that the guest dirties few more meanwhile.
const FEW_PAGES: usize = 1024;
/// A first pass over more pages than this compresses them at once. Of fewer, too large a share would
/// be written again before the pause, and be stored twice.
const COMPRESS_ABOVE_PAGES: usize = 256;
/// Bounds the passes, because a guest may write pages as fast as they are copied.
const PASSES_MAX: usize = 4;

/// What has changed since the last capture.
pub(crate) struct Changes {
    address: usize,
    /// Without one, every pass hashes every page.
    scanner: Option<Scanner>,
    hasher: Hasher,
    /// The hash of each page when it was last read, inverted.
    hashes: Table<u64>,
    /// How many captures there have been, and for each page the one that last took it, from 1.
    captures: u32,
    captured_in: Vec<u32>,
    /// Of each page as it was last taken.
    glimpses: Vec<Glimpse>,
    copies: Copies,
    sums: PageSums,
    shadow: Lender,
    /// What each capture begins with.
    references: References,
    /// Whether the next capture must hold every page that may differ from the baseline, changed or not.
    wants_all: bool,
    /// For each page of the baseline, whether any layer has had it, or the guest has been seen to write it.
    has_left_baseline: Vec<bool>,
}

/// `None` once the tracker is gone, when the addresses may belong to another memory.
pub(crate) type Shared = Arc<Mutex<Option<Changes>>>;

/// The bulk of a capture's work, which needs no pause. See [`Tracker::precopy`](crate::Tracker::precopy).
pub struct Precopy {
    pub(crate) changes: Shared,
    pub(crate) memory_bytes: usize,
}

impl Precopy {
    /// Copies what has changed so far, on any thread. Its tracker waits for it, should it be asked
    /// to capture or be dropped meanwhile.
    pub fn run(self) {
        let mut changes = self.changes.lock();
        let Some(changes) = changes.as_mut() else { return };
        for _ in 0..PASSES_MAX {
            if changes.concurrent_pass(self.memory_bytes) <= FEW_PAGES {
                break;
            }
        }
    }
}

impl Changes {
    /// Starts with no changes recorded.
    pub fn new(memory: &[u8], scanner: Option<Scanner>, hasher: Hasher, sums: PageSums) -> Self {
        let hashes = Table(match scanner {
            None => memory.chunks(PAGE_BYTES).map(|page| !hasher.hash(page)).collect(),
            Some(_) => vec![UNKNOWN; memory.len() / PAGE_BYTES],
        });
        let address = memory.as_ptr().expose_provenance();
        let (captured_in, copies) = (vec![0; hashes.len()], Copies::default());
        Self {
            address,
            scanner,
            hasher,
            hashes,
            captures: 0,
            captured_in,
            glimpses: Vec::new(),
            copies,
            sums,
            shadow: Lender::default(),
            references: References::Off,
            wants_all: false,
            has_left_baseline: Vec::new(),
        }
    }

    /// Of the first so many `pages`, only those that were `loaded` may differ from the baseline so far. Until it is
    /// told that, any may.
    pub fn set_baseline(&mut self, pages: usize, loaded: impl Iterator<Item = u32>) {
        self.has_left_baseline = vec![false; pages];
        loaded.for_each(|page| self.leave_baseline(page as usize));
    }

    pub fn captures(&self) -> u32 {
        self.captures
    }

    pub fn sums(&self) -> &PageSums {
        &self.sums
    }

    /// Whether no pass since so many `captures` has found `page` changed.
    pub fn is_unchanged_since(&self, page: usize, captures: u32) -> bool {
        !self.wants_all && self.captured_in[page] <= captures
    }

    /// Counts every page as changed, but for those that are still the baseline's.
    pub fn want_all(&mut self) {
        self.take_copies();
        self.wants_all = true;
        let shadow = self.shadow.recall();
        *shadow = shadow.emptied();
    }

    pub fn shadow_up_to(&mut self, pages: usize) {
        *self.shadow.recall() = Shadow::new(pages);
    }

    pub fn allow_references(&mut self, from_percent: usize) {
        self.references = References::FromPercent(from_percent);
        self.copies.references = self.references;
    }

    /// Whether the next pass will read only pages that were written.
    pub fn is_selective(&self) -> bool {
        self.scanner.is_some() && !self.wants_all
    }

    /// Makes the last pass, and starts afresh. `state` only goes into the digest.
    pub fn take(&mut self, memory: &[u8], state: &[u8]) -> Copies {
        assert_eq!(memory.as_ptr().addr(), self.address, "a tracked memory moved");
        for page in self.begin_pass(memory.len()).into_iter().flatten() {
            self.copy_if_changed(page, &memory[page * PAGE_BYTES..][..PAGE_BYTES], false);
        }
        (self.wants_all, self.captures) = (false, self.captures + 1);
        let mut copies = self.take_copies();
        copies.loan = Some(self.shadow.lend());
        copies.add_to_digest(state.len(), self.hasher.hash(state));
        copies.sum = self.sums.total();
        copies
    }

    fn take_copies(&mut self) -> Copies {
        let copies = std::mem::take(&mut self.copies);
        self.copies.references = self.references;
        copies
    }

    /// Returns how many pages it read.
    fn concurrent_pass(&mut self, memory_bytes: usize) -> usize {
        let Some(Ok(written)) = self.scanner.map(|it| it.take_written(memory_bytes)) else {
            // A scan that failed half-way has reset pages without reporting them, so the last pass
            // must read every page.
            self.has_left_baseline.clear();
            self.want_all();
            return 0;
        };
        self.cover(memory_bytes);
        let written = self.with_wanted(written, memory_bytes);
        let pages = written.iter().map(Range::len).sum();
        let is_bulk = pages > COMPRESS_ABOVE_PAGES && self.copies.is_empty();
        let (address, mut contents) = (self.address, [0; PAGE_BYTES]);
        // SAFETY: it is given only pages of `written`. They are within the memory, which outlives us.
        let read = |page, contents: &mut _| unsafe { read_beside_guest(address, page, contents) };
        if is_bulk {
            let shadow = self.shadow.recall();
            self.copies.references.decide(|| {
                let mut survey = Survey::of(pages);
                for page in written.iter().cloned().flatten().filter(|it| !shadow.has(narrow(*it)))
                {
                    read(page, &mut contents);
                    survey.add(&contents);
                }
                survey
            });
        }
        for page in written.into_iter().flatten() {
            read(page, &mut contents);
            self.copy_if_changed(page, &contents, is_bulk);
        }
        self.wants_all = false;
        pages
    }

    /// The pages that may have changed.
    fn begin_pass(&mut self, memory_bytes: usize) -> Vec<Range<usize>> {
        let written = self.scanner.and_then(|scanner| scanner.take_written(memory_bytes).ok());
        let all = || std::iter::once(0..memory_bytes / PAGE_BYTES).collect();
        self.cover(memory_bytes);
        written.map_or_else(all, |it| self.with_wanted(it, memory_bytes))
    }

    /// The pages that were `written`, and those that a base needs besides.
    fn with_wanted(
        &mut self,
        written: Vec<Range<usize>>,
        memory_bytes: usize,
    ) -> Vec<Range<usize>> {
        if !self.wants_all {
            return written;
        }
        written.into_iter().flatten().for_each(|page| self.leave_baseline(page));
        let mut runs: Vec<Range<usize>> = Vec::new();
        for page in (0..memory_bytes / PAGE_BYTES).filter(|it| !self.is_baseline(*it)) {
            match runs.last_mut() {
                Some(run) if run.end == page => run.end += 1,
                _ => runs.push(page..page + 1),
            }
        }
        runs
    }

    fn is_baseline(&self, page: usize) -> bool {
        self.has_left_baseline.get(page) == Some(&false)
    }

    fn leave_baseline(&mut self, page: usize) {
        self.has_left_baseline.get_mut(page).into_iter().for_each(|it| *it = true);
    }

    /// Pages that the memory has grown by began as zeros.
    fn cover(&mut self, memory_bytes: usize) {
        let known = self.hashes.len().max(memory_bytes / PAGE_BYTES);
        self.hashes.resize(known, !hasher::ZEROS);
        self.captured_in.resize(known, 0);
    }

    fn copy_if_changed(&mut self, page: usize, contents: &[u8], is_bulk: bool) {
        let hash = self.hasher.hash(contents);
        let is_unchanged = std::mem::replace(&mut self.hashes[page], !hash) == !hash;
        if is_unchanged && (!self.wants_all || self.is_baseline(page)) {
            return;
        }
        self.leave_baseline(page);
        let last_in = std::mem::replace(&mut self.captured_in[page], self.captures + 1);
        self.glimpses.resize(self.glimpses.len().max(page + 1), Glimpse::default());
        let glimpse = Glimpse::of(contents);
        let is_hot = std::mem::replace(&mut self.glimpses[page], glimpse).resembles(glimpse)
            && (1..=self.captures).contains(&last_in)
            && self.captures - last_in < HOT_CAPTURES;
        self.copies.add_to_digest(page, hash);
        let (page, sum) = (narrow(page), PageSum::of(contents));
        self.sums.set(page, sum);
        let shadow = self.shadow.recall();
        let is_for_shadow =
            shadow.has(page) || is_hot && self.copies.uncompressed() < shadow.pages_max();
        if is_bulk && !is_for_shadow {
            self.copies.compress(page, sum, contents);
        } else {
            self.copies.push(page, sum, contents, is_hot);
        }
    }
}

/// Copies a page that the guest may be writing to.
///
/// # Safety
///
/// The page is within a memory that is mapped at `address`. It is loaded if it is missing.
unsafe fn read_beside_guest(address: usize, page: usize, contents: &mut [u8; PAGE_BYTES]) {
    let start = std::ptr::with_exposed_provenance(address + page * PAGE_BYTES);
    // SAFETY: the caller's promise. The guest writes with plain machine stores, against which atomic loads merely
    // tear. So do its host calls: Rust's model counts that as a race, but a later pass replaces what it tore.
    let words: &[AtomicU64] = unsafe { std::slice::from_raw_parts(start, PAGE_BYTES / 8) };
    for (bytes, word) in contents.as_chunks_mut().0.iter_mut().zip(words) {
        *bytes = word.load(Ordering::Relaxed).to_ne_bytes();
    }
}
