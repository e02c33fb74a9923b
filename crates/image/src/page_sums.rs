//! Checksums of pages as the guest had them, which follow each page through every merge.
//!
//! A block's checksum shows that stored bytes have not changed. These show that a chain, however often
//! and wherever it was merged, still makes the memory that was captured: each page is checked when it is
//! decompressed, and the sum of them all shows from the indexes alone that none is missing or stale.

use std::sync::{Arc, OnceLock};

use xxhash_rust::xxh3::xxh3_64;

use crate::PAGE_BYTES;
use crate::section::REGION_PAGES;
use crate::table::Table;

/// One page's checksum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PageSum(pub u32);

impl PageSum {
    /// That of a page of zeros, of one that no layer has, and of one that was stored at level 1.
    pub const NONE: Self = Self(0);

    pub fn of(contents: &[u8]) -> Self {
        if contents == [0; PAGE_BYTES] {
            return Self::NONE;
        }
        let [a, b, c, d, ..] = xxh3_64(contents).to_le_bytes();
        Self(u32::from_le_bytes([a, b, c, d]).max(1))
    }

    pub fn admits(self, contents: &[u8]) -> bool {
        self == Self::NONE || self == Self::of(contents)
    }

    /// What `page` adds to its memory's sum.
    pub fn term(self, page: u32) -> u64 {
        match self {
            Self::NONE => 0,
            Self(sum) => xxh3_64([page, sum].map(u32::to_le_bytes).as_flattened()),
        }
    }
}

/// The low half, which is what a [region](crate::section)'s sum keeps of each term.
pub(crate) fn fold(term: u64) -> u32 {
    let [a, b, c, d, ..] = term.to_le_bytes();
    u32::from_le_bytes([a, b, c, d])
}

/// For each region of a memory that was restored unread, its pages' checksums once the pager has planned it.
/// That is before any of them can change.
pub(crate) type FirstSums = Arc<[OnceLock<Vec<PageSum>>]>;

/// The checksum of the newest copy of each page of a memory.
pub(crate) struct PageSums {
    /// Plain numbers, because an allocator gives their zeros without touching any memory.
    pages: Table<u32>,
    regions: Vec<u32>,
    total: u64,
    /// The regions that count in those sums and are missing from `pages`, and where to find them.
    unread: (Vec<bool>, FirstSums),
}

impl PageSums {
    pub fn with_room(pages: usize) -> Self {
        Self {
            pages: Table(vec![0; pages]),
            regions: Vec::new(),
            total: 0,
            unread: Default::default(),
        }
    }

    /// For so many `pages`, of which only the sums are known.
    pub fn unread(pages: usize, total: u64, regions: Vec<u32>, first: FirstSums) -> Self {
        Self { total, regions, unread: (vec![true; first.len()], first), ..Self::with_room(pages) }
    }

    pub fn set(&mut self, page: u32, sum: PageSum) {
        let (index, region) = (page as usize, page as usize / REGION_PAGES);
        if self.pages.len() <= index {
            self.pages.resize(index + 1, 0);
        }
        if self.regions.len() <= region {
            self.regions.resize(region + 1, 0);
        }
        self.read(region);
        let old = PageSum(std::mem::replace(&mut self.pages[index], sum.0));
        let change = sum.term(page).wrapping_sub(old.term(page));
        self.total = self.total.wrapping_add(change);
        self.regions[region] = self.regions[region].wrapping_add(fold(change));
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    /// The sum of each region of a memory that has so many `pages`.
    pub fn regions(&self, pages: usize) -> Vec<u32> {
        let mut regions = self.regions.clone();
        regions.resize(pages.div_ceil(REGION_PAGES), 0);
        regions
    }

    fn read(&mut self, region: usize) {
        let (is_unread, first) = &mut self.unread;
        if is_unread.get(region) == Some(&true)
            && let Some(sums) = first[region].get()
        {
            is_unread[region] = false;
            self.pages[region * REGION_PAGES..]
                .iter_mut()
                .zip(sums)
                .for_each(|(own, sum)| *own = sum.0);
        }
    }
}
