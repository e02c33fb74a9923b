//! A long stretch of a layer's index, which is read only once one of its pages is wanted.
//!
//! Files can take gigabytes, of which a restore touches next to nothing. So their memory is indexed, checked
//! and planned by *region*, when a page of that is first touched. A heap is planned whole.

use std::ops::Range;

use crate::frame::Frame;

/// 8 MiB, which take some 50 µs to plan.
pub(crate) const REGION_PAGES: usize = 2048;
/// A region's worth of full blocks.
pub(crate) const SECTION_BLOCKS: usize = 512;

/// An entry of a layer's index that stands for many blocks in a row.
pub(crate) struct Section {
    /// Where in the layer they are.
    pub stored: Range<usize>,
    /// Their own entries, which are not compressed.
    pub entries: Frame,
    /// The regions that they have live pages of.
    pub regions: Vec<u16>,
}

impl Section {
    pub fn may_have(&self, pages: &Range<usize>) -> bool {
        let wanted = regions_of(pages);
        self.regions.iter().any(|region| wanted.contains(&usize::from(*region)))
    }
}

pub(crate) fn regions_of(pages: &Range<usize>) -> Range<usize> {
    pages.start / REGION_PAGES..pages.end.div_ceil(REGION_PAGES)
}
