//! Pages of which a layer holds only the 64-byte lines that changed.
//!
//! Two sets of lines combine without the page that they belong to, so drafts can be merged where the
//! base is not at hand. In a whole chain, a page that has lines always has a whole copy beneath them.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut};

use crate::page_sums::PageSum;
use crate::{Corrupt, PAGE_BYTES};

const LINE_BYTES: usize = PAGE_BYTES / u64::BITS as usize;
const ENTRY_BYTES: usize = 16;

/// The most pages that a layer may have lines of, in one memory.
pub const MAX_LINED_PAGES: usize = 4096;
pub(crate) const MAX_LINES_BYTES: usize = MAX_LINED_PAGES * (ENTRY_BYTES + PAGE_BYTES);

pub(crate) type LinesByPage = BTreeMap<u32, Lines>;

/// Some lines of one page.
#[derive(Clone, Debug)]
pub(crate) struct Lines {
    /// Of the whole page, once it has them.
    pub sum: PageSum,
    /// A bit for each line that is here, the first line's lowest.
    mask: u64,
    contents: Vec<u8>,
}

impl Lines {
    /// The lines of `new` that differ from `old`.
    pub fn between(old: &[u8], new: &[u8], sum: PageSum) -> Self {
        let pairs = old.chunks(LINE_BYTES).zip(new.chunks(LINE_BYTES)).enumerate();
        let mask = pairs.filter(|(_, (old, new))| old != new).map(|(line, _)| 1 << line).sum();
        Self::of(new, mask, sum)
    }

    fn of(page: &[u8], mask: u64, sum: PageSum) -> Self {
        let mut contents = Vec::with_capacity(mask.count_ones() as usize * LINE_BYTES);
        offsets(mask).for_each(|at| contents.extend_from_slice(&page[at..][..LINE_BYTES]));
        Self { sum, mask, contents }
    }

    pub fn bytes(&self) -> usize {
        self.contents.len()
    }

    pub fn apply(&self, page: &mut [u8]) {
        for (at, line) in offsets(self.mask).zip(self.contents.chunks(LINE_BYTES)) {
            page[at..][..LINE_BYTES].copy_from_slice(line);
        }
    }

    /// Adds those of an earlier layer's lines that these do not replace.
    pub fn add_beneath(&mut self, earlier: &Self) {
        if earlier.mask & !self.mask != 0 {
            let mut page = [0; PAGE_BYTES];
            earlier.apply(&mut page);
            self.apply(&mut page);
            *self = Self::of(&page, self.mask | earlier.mask, self.sum);
        }
    }
}

fn offsets(mask: u64) -> impl Iterator<Item = usize> {
    (0..u64::BITS as usize).filter(move |line| mask >> line & 1 == 1).map(|line| line * LINE_BYTES)
}

pub(crate) fn encode(pages: &LinesByPage) -> Vec<u8> {
    let mut bytes = Vec::new();
    for (&page, lines) in pages {
        bytes.put_u32_le(page);
        bytes.put_u32_le(lines.sum.0);
        bytes.put_u64_le(lines.mask);
        bytes.put_slice(&lines.contents);
    }
    bytes
}

/// Reads what [`encode`] wrote, of a memory that has so many `pages`.
pub(crate) fn decode(mut bytes: &[u8], pages: usize) -> Result<LinesByPage, Corrupt> {
    let mut found = LinesByPage::new();
    while !bytes.is_empty() {
        let mut entry = bytes.split_off(..ENTRY_BYTES).ok_or(MALFORMED)?;
        let (page, sum, mask) = (entry.get_u32_le(), entry.get_u32_le(), entry.get_u64_le());
        let contents = bytes.split_off(..mask.count_ones() as usize * LINE_BYTES);
        let lines = Lines { sum: PageSum(sum), mask, contents: contents.ok_or(MALFORMED)?.into() };
        if page as usize >= pages
            || found.insert(page, lines).is_some()
            || found.len() > MAX_LINED_PAGES
        {
            return Err(MALFORMED);
        }
    }
    Ok(found)
}

const MALFORMED: Corrupt = Corrupt::Malformed("its lines are of no pages of its memory");
