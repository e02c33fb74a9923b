//! Pages of which a layer holds only the 8-byte words that changed, each as its XOR with the word before.
//!
//! A 64-byte line may also be cleared first, so that its words replace what was there. That suits new text, and
//! is all that levels 2 and 3 stored. Any two such changes combine without the page that they belong to, so
//! drafts can be merged where the base is not at hand. In a whole chain, a page that has words always has a
//! whole copy beneath them.
//!
//! Words that are applied twice, or to the wrong page, make garbage. So they always come with the page's sum.

use std::collections::BTreeMap;

use bytes::Bytes;

use crate::PAGE_BYTES;
use crate::page_sums::PageSum;

pub(crate) const WORD_BYTES: usize = 8;
const LINE_WORDS: usize = u8::BITS as usize;
pub(crate) const LINE_BYTES: usize = LINE_WORDS * WORD_BYTES;
pub(crate) const PAGE_LINES: usize = PAGE_BYTES / LINE_BYTES;

/// A line in which so many words have changed is probably new text, which compresses better than its XOR.
const REPLACED_FROM_WORDS: usize = 6;

/// The most pages that a layer may have words of, in one memory.
pub const MAX_WORDED_PAGES: usize = 4096;

pub(crate) type WordsByPage = BTreeMap<u32, Words>;

type Line = [u64; LINE_WORDS];

/// What has changed in one page.
#[derive(Clone, Debug)]
pub(crate) struct Words {
    /// Of the whole page, once it has them.
    pub sum: PageSum,
    /// A bit for each line that is cleared first, the first line's lowest.
    pub cleared: u64,
    /// For each line, a bit for each of its words that is here.
    pub masks: [u8; PAGE_LINES],
    /// As many words as the masks have bits.
    pub contents: Bytes,
}

impl Words {
    /// What makes `new` of `old`, unless that takes more than `bytes_max`.
    pub fn between(old: &[u8], new: &[u8], sum: PageSum, bytes_max: usize) -> Option<Self> {
        let mut packer = Packer::new();
        let pairs = old.as_chunks::<LINE_BYTES>().0.iter().zip(new.as_chunks().0);
        for (number, (old, new)) in pairs.enumerate() {
            let (old, new) = (read_line(old), read_line(new));
            let changes: Line = std::array::from_fn(|word| old[word] ^ new[word]);
            if changes.iter().filter(|word| **word != 0).count() >= REPLACED_FROM_WORDS {
                packer.cleared |= 1 << number;
                packer.push(number, &new);
            } else {
                packer.push(number, &changes);
            }
            if packer.words * WORD_BYTES > bytes_max {
                return None;
            }
        }
        Some(packer.finish(sum))
    }

    pub fn apply(&self, page: &mut [u8]) {
        let lines = page.as_chunks_mut::<LINE_BYTES>().0;
        bits(self.cleared).for_each(|line| lines[line].fill(0));
        let words = page.as_chunks_mut().0;
        self.for_each(|at, word| words[at] = (u64::from_le_bytes(words[at]) ^ word).to_le_bytes());
    }

    /// Visits each word, with its number in the page.
    fn for_each(&self, mut visit: impl FnMut(usize, u64)) {
        let mut words = self.contents.as_chunks().0.iter();
        for (group, masks) in self.masks.as_chunks().0.iter().enumerate() {
            for (at, word) in bits(u64::from_le_bytes(*masks)).zip(&mut words) {
                visit(group * u64::BITS as usize + at, u64::from_le_bytes(*word));
            }
        }
    }
}

/// Several layers' words of one page, which are added from the top down.
pub(crate) struct Overlay {
    pub sum: PageSum,
    cleared: u64,
    lines: Box<[Line; PAGE_LINES]>,
}

impl Overlay {
    /// One that changes nothing, and leaves a page that has `sum`.
    pub fn new(sum: PageSum) -> Self {
        Self { sum, cleared: 0, lines: Box::new([[0; LINE_WORDS]; PAGE_LINES]) }
    }

    pub fn add_beneath(&mut self, earlier: &Words) {
        let (words, cleared) = (self.lines.as_flattened_mut(), self.cleared);
        earlier.for_each(|at, word| {
            if cleared >> (at / LINE_WORDS) & 1 == 0 {
                words[at] ^= word;
            }
        });
        self.cleared |= earlier.cleared;
    }

    pub fn to_words(&self) -> Words {
        let mut packer = Packer { cleared: self.cleared, ..Packer::new() };
        self.lines.iter().enumerate().for_each(|(number, line)| packer.push(number, line));
        packer.finish(self.sum)
    }
}

/// Gathers the words that are not zero.
struct Packer {
    cleared: u64,
    masks: [u8; PAGE_LINES],
    contents: [[u8; WORD_BYTES]; PAGE_LINES * LINE_WORDS],
    words: usize,
}

impl Packer {
    fn new() -> Self {
        Self { cleared: 0, masks: [0; _], contents: [[0; _]; _], words: 0 }
    }

    fn push(&mut self, number: usize, line: &Line) {
        if line.iter().fold(0, |all, word| all | word) == 0 {
            return;
        }
        // Which words have changed cannot be predicted, so this has no branch.
        for (at, word) in line.iter().enumerate() {
            self.contents[self.words] = word.to_le_bytes();
            self.masks[number] |= u8::from(*word != 0) << at;
            self.words += usize::from(*word != 0);
        }
    }

    fn finish(&self, sum: PageSum) -> Words {
        let contents = Bytes::copy_from_slice(self.contents[..self.words].as_flattened());
        Words { sum, cleared: self.cleared, masks: self.masks, contents }
    }
}

fn read_line(line: &[u8; LINE_BYTES]) -> Line {
    std::array::from_fn(|word| u64::from_le_bytes(line.as_chunks().0[word]))
}

/// The numbers of the bits that are set, lowest first.
pub(crate) fn bits(mut mask: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (mask != 0).then(|| mask.trailing_zeros() as usize);
        mask &= mask.wrapping_sub(1);
        lowest
    })
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Each write is where it begins, its length and its byte. They fall close together, so that they overlap.
    fn captures() -> impl Strategy<Value = Vec<Vec<(usize, usize, u8)>>> {
        let write = (prop_oneof![0..300usize, 3_700..3_900usize], 1..196usize, 0..3u8);
        prop::collection::vec(prop::collection::vec(write, 0..4), 1..8)
    }

    proptest! {
        #[test]
        fn words_that_are_combined_without_their_page_do_what_they_do_one_by_one(
            captures in captures(),
            group in 1..4usize,
        ) {
            let first: [u8; PAGE_BYTES] = std::array::from_fn(|at| (at % 5).to_le_bytes()[0]);
            let (mut page, mut all) = (first, Vec::new());
            for writes in captures {
                let old = page;
                writes.iter().for_each(|&(at, bytes, byte)| page[at..at + bytes].fill(byte));
                all.push(Words::between(&old, &page, PageSum::of(&page), PAGE_BYTES).unwrap());
            }
            let combine = |run: &[Words]| {
                let mut overlay = Overlay::new(run[run.len() - 1].sum);
                run.iter().rev().for_each(|words| overlay.add_beneath(words));
                overlay.to_words()
            };
            let groups = Vec::from_iter(all.chunks(group).map(combine));
            for run in [&all[..], &groups, &[combine(&groups)]] {
                let mut made = first;
                run.iter().for_each(|words| words.apply(&mut made));
                prop_assert!(made == page);
            }
        }
    }
}
