//! Whether the pages of a capture repeat enough text for [references](crate::references) to pay.
//!
//! The search for references keeps a copy of each page and looks up all of each, which doubles the cost of a capture.
//! This keeps no page, and looks up one place in each of a few. `journal/gos-capacity.md` has the measurements.

use xxhash_rust::xxh3::xxh3_64;

use crate::PAGE_BYTES;
use crate::references::SEARCHED_PAGES;

/// About how many places are looked up.
const PLACES: usize = 48;
/// Text is noted at every so many bytes, and a place is looked up at as many offsets in a row.
const STRIDE_BYTES: usize = 512;
/// Shorter repeats, such as those between the events of one answer, are found by a block's own compressor.
const TEXT_BYTES: usize = 240;
/// Four for each text that is noted, so that few are overwritten while references could reach them.
const ENTRIES_PER_PAGE: usize = 4 * PAGE_BYTES / STRIDE_BYTES;

/// Is shown each page of a capture, in the order in which they will be stored.
pub(crate) struct Survey {
    /// By the hash of a text, some other bits of that hash.
    tags: Vec<u16>,
    pages_per_place: usize,
    pages: usize,
    places: usize,
    repeats: usize,
}

impl Survey {
    pub fn of(pages: usize) -> Self {
        let entries = (pages.min(SEARCHED_PAGES) * ENTRIES_PER_PAGE).next_power_of_two();
        let pages_per_place = (pages / PLACES).max(1);
        Self { tags: vec![0; entries], pages_per_place, pages: 0, places: 0, repeats: 0 }
    }

    pub fn add(&mut self, page: &[u8]) {
        if page == [0; PAGE_BYTES] {
            return;
        }
        self.pages += 1;
        if self.pages.is_multiple_of(self.pages_per_place) {
            let start = self.places % (PAGE_BYTES / STRIDE_BYTES - 1) * STRIDE_BYTES;
            let mut keys = page[start..].windows(TEXT_BYTES).take(STRIDE_BYTES).map(key);
            let is_repeat = keys.any(|(hash, tag)| self.tags[self.entry(hash)] == tag);
            (self.places, self.repeats) = (self.places + 1, self.repeats + usize::from(is_repeat));
        }
        let texts = page.chunks(STRIDE_BYTES).map(|it| &it[..TEXT_BYTES]);
        for (hash, tag) in texts.filter(|it| *it != [0; TEXT_BYTES]).map(key) {
            let entry = self.entry(hash);
            self.tags[entry] = tag;
        }
    }

    /// About how much of the pages is text that an earlier one has.
    pub fn repeated_percent(&self) -> usize {
        100 * self.repeats / self.places.max(1)
    }

    fn entry(&self, hash: u16) -> usize {
        usize::from(hash) & (self.tags.len() - 1)
    }
}

/// Two hashes of `text`. The second is never that of an empty entry.
fn key(text: &[u8]) -> (u16, u16) {
    let [a, b, c, d, ..] = xxh3_64(text).to_le_bytes();
    (u16::from_le_bytes([a, b]), u16::from_le_bytes([c, d]).max(1))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn text(bytes: usize) -> Vec<u8> {
        (0..bytes).map(|at| xxh3_64(&at.to_le_bytes()).to_le_bytes()[0]).collect()
    }

    fn has_enough_repeats(memory: &[u8]) -> bool {
        let mut survey = Survey::of(memory.len() / PAGE_BYTES);
        memory.chunks_exact(PAGE_BYTES).for_each(|page| survey.add(page));
        survey.repeated_percent() >= 30
    }

    #[test]
    fn copies_are_noticed_at_any_offset_and_in_captures_of_any_size() {
        for pages in [2, 20, 300, 900] {
            for shift in [0, 1, 255, 511, 3_001] {
                let text = text(pages * PAGE_BYTES);
                let copies = [&text[..], &text[shift..], &text[shift / 2..]].concat();
                assert!(has_enough_repeats(&copies), "{pages} pages, shifted by {shift}");
            }
        }
    }

    #[test]
    fn a_few_copies_zeros_and_short_repeats_are_not_enough() {
        let text = text(500 * PAGE_BYTES);
        assert!(!has_enough_repeats(&[]) && !has_enough_repeats(&text));
        assert!(!has_enough_repeats(&[&text[..], &text[..text.len() / 5]].concat()));
        let sparse = text.chunks(1_000).flat_map(|it| [it, &[0; 7_000]].concat());
        assert!(!has_enough_repeats(&Vec::from_iter(sparse)));
        let events = text.chunks(8).take(9_000).flat_map(|it| [it, &text[..200]].concat());
        assert!(!has_enough_repeats(&Vec::from_iter(events)));
    }
}
