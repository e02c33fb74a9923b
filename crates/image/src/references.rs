//! Pages that are mostly text which their layer has already, stored as references to that.
//!
//! An agent copies its conversation several times for each prompt, far further apart than a block's compressor
//! can see. A reference names only a plain block of the same layer. So layers stay independent, and loading a
//! page follows no chain.

use xxhash_rust::xxh3::xxh3_64;

use crate::PAGE_BYTES;
use crate::block::{BLOCK_BYTES, BLOCK_PAGES};

/// The most blocks that one may refer to, all of which a touch of one of its pages decompresses.
pub(crate) const MAX_SOURCES: usize = 8;
/// The same for one page, so that a block seldom has to end early.
const PAGE_SOURCES_MAX: usize = 4;
/// Only the last 4 MiB of plain blocks are searched.
pub(crate) const RECENT_BLOCKS: usize = 256;
pub(crate) const SEARCHED_PAGES: usize = RECENT_BLOCKS * BLOCK_PAGES;
/// Plain text is indexed at every so many bytes, and a page is looked up at every one fewer. The two meet
/// within any repeat that is as long as their product, and often in a shorter one.
const STRIDE_BYTES: usize = 32;
/// How much text each entry of the index stands for.
const KEY_BYTES: usize = 32;
const INDEX_ENTRIES: usize = 1 << 16;
/// A shorter repeat is not worth a reference.
const REPEAT_BYTES_MIN: usize = 64;
/// A page with less than this in repeats stays plain, so that later pages can refer to it.
const REPEATED_BYTES_MIN: usize = PAGE_BYTES / 2;

/// Some bytes of a page that a plain block has too.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Repeat {
    pub in_page: usize,
    pub bytes: usize,
    /// The number that the block was added with, and where in its contents they are.
    pub block: usize,
    pub in_block: usize,
}

/// Finds repeats of the plain blocks that a layer has been given last. It compares every byte of each.
#[derive(Default)]
pub(crate) struct Finder {
    /// Each one's number and contents. The oldest is overwritten.
    recent: Vec<(usize, Vec<u8>)>,
    added: usize,
    /// By the hash of some text, where in `recent` it last was. The other bits of the hash spare most comparisons.
    index: Vec<(u32, u32)>,
    /// Where the last repeat would go on at the end of its page, as it is likely to in the next.
    follows: Option<usize>,
}

impl Finder {
    pub fn add(&mut self, block: usize, contents: &[u8]) {
        let slot = self.added % RECENT_BLOCKS;
        self.added += 1;
        self.recent.resize_with(self.recent.len().max(slot + 1), Default::default);
        self.recent[slot].0 = block;
        contents.clone_into(&mut self.recent[slot].1);
        self.index.resize(INDEX_ENTRIES, (0, 0));
        for at in (0..=contents.len() - KEY_BYTES).step_by(STRIDE_BYTES) {
            let (entry, tag) = key(&contents[at..]);
            self.index[entry] = (tag, crate::writer::narrow(slot * BLOCK_BYTES + at));
        }
    }

    /// The repeats in `page`, in order, if they are enough of it.
    pub fn find(&mut self, page: &[u8]) -> Option<Vec<Repeat>> {
        let (mut repeats, mut sources) = (Vec::new(), Vec::new());
        // All before `done` has been decided.
        let (mut done, mut at) = (0, 0);
        // Where the page would begin in `recent`, if all of it lay as the last repeat does.
        let mut origin = self.follows.take();
        while at + KEY_BYTES <= PAGE_BYTES && !self.index.is_empty() {
            let indexed = || {
                let (entry, tag) = key(&page[at..]);
                let (known, place) = self.index[entry];
                (known == tag).then(|| self.repeat(page, done, at, place as usize))?
            };
            let following = origin.and_then(|it| self.repeat(page, done, at, it.wrapping_add(at)));
            let found = following.or_else(indexed);
            let Some((repeat, end)) = found
                .filter(|(it, _)| sources.contains(&it.block) || sources.len() < PAGE_SOURCES_MAX)
            else {
                at += STRIDE_BYTES - 1;
                continue;
            };
            if !sources.contains(&repeat.block) {
                sources.push(repeat.block);
            }
            done = repeat.in_page + repeat.bytes;
            (at, origin) = (done, Some(end.wrapping_sub(done)));
            self.follows = Some(end + PAGE_BYTES - done);
            repeats.push(repeat);
        }
        (repeats.iter().map(|it| it.bytes).sum::<usize>() >= REPEATED_BYTES_MIN).then_some(repeats)
    }

    /// What `page` around `at`, from `done` on, shares with the text around `place`, and the place where that ends.
    fn repeat(&self, page: &[u8], done: usize, at: usize, place: usize) -> Option<(Repeat, usize)> {
        let (block, contents) = self.recent.get(place / BLOCK_BYTES)?;
        let (before, after) = contents.split_at_checked(place % BLOCK_BYTES)?;
        page[at..].first_chunk::<8>().filter(|first| Some(*first) == after.first_chunk())?;
        let ahead = common_bytes(&page[at..], after);
        let pairs = page[done..at].iter().rev().zip(before.iter().rev());
        let behind = pairs.take_while(|(own, other)| own == other).count();
        let (bytes, in_block) = (behind + ahead, before.len() - behind);
        let repeat = Repeat { in_page: at - behind, bytes, block: *block, in_block };
        (bytes >= REPEAT_BYTES_MIN).then_some((repeat, place + ahead))
    }
}

/// The entry of the index for the start of `text`, and its tag.
fn key(text: &[u8]) -> (usize, u32) {
    let [a, b, _, _, c, d, e, f] = xxh3_64(&text[..KEY_BYTES]).to_le_bytes();
    (usize::from(u16::from_le_bytes([a, b])), u32::from_le_bytes([c, d, e, f]))
}

fn common_bytes(one: &[u8], other: &[u8]) -> usize {
    let chunks = one.as_chunks::<32>().0.iter().zip(other.as_chunks().0);
    let at = 32 * chunks.take_while(|(one, other)| one == other).count();
    at + one[at..].iter().zip(&other[at..]).take_while(|(one, other)| one == other).count()
}
