//! Copies of the pages that change most often, so that a capture can tell which of their lines did.
//!
//! A page joins when a capture takes it whole. So any run of layers, once merged, has lines only of pages
//! that were here before its first capture, and never more than a layer may hold.

use std::collections::BTreeMap;

use crate::PAGE_BYTES;
use crate::lines::Lines;
use crate::page_sums::PageSum;

/// A page is hot if it last changed at most this many captures ago.
pub(crate) const HOT_CAPTURES: u32 = 8;
/// With more changed than this, a page is stored whole, which ends its run of lines.
const LINES_BYTES_MAX: usize = PAGE_BYTES * 3 / 4;

/// Each page here holds what the chain says that it does.
#[derive(Default)]
pub(crate) struct Shadow {
    pages: BTreeMap<u32, Box<[u8]>>,
    pages_max: usize,
}

impl Shadow {
    pub fn new(pages_max: usize) -> Self {
        Self { pages: BTreeMap::new(), pages_max }
    }

    pub fn pages_max(&self) -> usize {
        self.pages_max
    }

    pub fn has(&self, page: u32) -> bool {
        self.pages.contains_key(&page)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(u32) -> bool) {
        self.pages.retain(|&page, _| keep(page));
    }

    /// Takes in a page of a capture, and returns the lines that can be stored in its place.
    pub fn update(&mut self, page: u32, new: &[u8], sum: PageSum, is_hot: bool) -> Option<Lines> {
        // A base leaves out pages of zeros, so lines would have nothing beneath them.
        if sum == PageSum::NONE {
            self.pages.remove(&page);
            return None;
        }
        let Some(old) = self.pages.get_mut(&page) else {
            if is_hot && self.pages.len() < self.pages_max {
                self.pages.insert(page, new.into());
            }
            return None;
        };
        let lines = Lines::between(old, new, sum);
        lines.apply(old);
        (lines.bytes() <= LINES_BYTES_MAX).then_some(lines)
    }
}
