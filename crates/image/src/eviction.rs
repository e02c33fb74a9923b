//! Chooses the pages that leave memory, among those that the backing has.
//!
//! The kernel tells us of writes, but not of reads. So the way to learn whether a page is in use is
//! to evict it. One that has come back is left alone for four times as many rounds.

use std::ops::Range;

/// With a round for each checkpoint, a page in constant use is loaded twice an hour.
const STRIKES_MAX: u8 = 3;

/// One memory's rounds of eviction. Ranges are of pages.
#[derive(Default)]
pub(crate) struct Eviction {
    rounds: u32,
    /// What the present round has yet to look at.
    rest: Range<usize>,
    /// For each page: how often it has been evicted, less the times that it then stayed out.
    strikes: Vec<u8>,
}

impl Eviction {
    pub fn begin_round(&mut self, pages: Range<usize>) {
        self.rounds += 1;
        self.strikes.resize(self.strikes.len().max(pages.end), 0);
        self.rest = pages;
    }

    pub fn end_round(&mut self) {
        self.rest = 0..0;
    }

    pub fn is_under_way(&self) -> bool {
        !self.rest.is_empty()
    }

    /// The next pages to look at, up to `count`.
    pub fn advance(&mut self, count: usize) -> Range<usize> {
        let start = self.rest.start;
        self.rest.start = self.rest.end.min(start + count);
        start..self.rest.start
    }

    /// Returns the runs of `pages` to evict. `is_spare` says whether a page is present, and is the
    /// same in the backing.
    pub fn choose(
        &mut self,
        pages: Range<usize>,
        mut is_spare: impl FnMut(usize) -> bool,
    ) -> Vec<Range<usize>> {
        let mut runs: Vec<Range<usize>> = Vec::new();
        for page in pages {
            let (strikes, is_spare) = (&mut self.strikes[page], is_spare(page));
            if !self.rounds.is_multiple_of(4u32.pow((*strikes).into())) {
                continue;
            }
            *strikes =
                if is_spare { STRIKES_MAX.min(*strikes + 1) } else { strikes.saturating_sub(1) };
            match runs.last_mut() {
                _ if !is_spare => {}
                Some(run) if run.end == page => run.end += 1,
                _ => runs.push(page..page + 1),
            }
        }
        runs
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_page_that_always_comes_back_is_evicted_ever_less_often() {
        let mut eviction = Eviction::default();
        let evicted_in = (1..=200).filter(|_| {
            eviction.begin_round(0..1);
            !eviction.choose(0..1, |_| true).is_empty()
        });
        assert_eq!(Vec::from_iter(evicted_in), [1, 4, 16, 64, 128, 192]);
    }
}
