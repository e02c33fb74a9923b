//! Checksums of pages as the guest had them, which follow each page through every merge.
//!
//! A block's checksum shows that stored bytes have not changed. These show that a chain, however often
//! and wherever it was merged, still makes the memory that was captured: each page is checked when it is
//! decompressed, and the sum of them all shows from the indexes alone that none is missing or stale.

use xxhash_rust::xxh3::xxh3_64;

use crate::PAGE_BYTES;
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

/// The checksum of the newest copy of each page of a memory.
pub(crate) struct PageSums {
    pages: Table<PageSum>,
    total: u64,
}

impl PageSums {
    pub fn with_room(pages: usize) -> Self {
        Self { pages: Table(vec![PageSum::NONE; pages]), total: 0 }
    }

    pub fn set(&mut self, page: u32, sum: PageSum) {
        if self.pages.len() <= page as usize {
            self.pages.resize(page as usize + 1, PageSum::NONE);
        }
        let old = std::mem::replace(&mut self.pages[page as usize], sum);
        self.total = self.total.wrapping_sub(old.term(page)).wrapping_add(sum.term(page));
    }

    pub fn total(&self) -> u64 {
        self.total
    }
}
