//! Where a file's bytes are.
//!
//! ```text
//!   16 blocks │ a block that lists 1,024 │ a block that lists 1,024 such lists
//! ```
//!
//! Block 0 is a hole. Bytes past a file's end are zeros, so it can grow without being written to.

use std::ops::Range;

use super::{BLOCK_BYTES, Volume};

const DIRECT: usize = 16;
const LISTED: usize = BLOCK_BYTES / size_of::<u32>();
/// A little over 4 GiB.
const FILE_BYTES_MAX: usize = (DIRECT + LISTED + LISTED * LISTED) * BLOCK_BYTES;

pub(super) type Map = [u32; DIRECT + 2];

/// The place in a map that leads to a file's block `index`, and the places in the lists below it.
fn route(index: usize) -> (usize, impl Iterator<Item = usize>) {
    let (top, below) = match index.checked_sub(DIRECT) {
        None => (index, [None, None]),
        Some(index @ ..LISTED) => (DIRECT, [Some(index), None]),
        Some(index) => (DIRECT + 1, [Some(index / LISTED - 1), Some(index % LISTED)]),
    };
    (top, below.into_iter().flatten())
}

/// Splits `len` bytes from `offset` at blocks: each block's index, the offset in it, and its share of them.
fn pieces(offset: u64, len: usize) -> impl Iterator<Item = (usize, usize, Range<usize>)> {
    let start = clamp(offset);
    let end = FILE_BYTES_MAX.min(start + len);
    (start / BLOCK_BYTES..end.div_ceil(BLOCK_BYTES)).map(move |index| {
        let (from, to) = (start.max(index * BLOCK_BYTES), end.min((index + 1) * BLOCK_BYTES));
        (index, from % BLOCK_BYTES, from - start..to - start)
    })
}

fn clamp(offset: u64) -> usize {
    usize::try_from(offset).map_or(FILE_BYTES_MAX, |offset| offset.min(FILE_BYTES_MAX))
}

impl Volume {
    pub(super) fn read_mapped(&self, map: &Map, offset: u64, out: &mut [u8]) {
        for (index, within, share) in pieces(offset, out.len()) {
            let out = &mut out[share];
            out.copy_from_slice(&self.mapped(map, index)[within..][..out.len()]);
        }
    }

    pub(super) fn write_mapped(&mut self, map: &mut Map, offset: u64, data: &[u8]) {
        for (index, within, share) in pieces(offset, data.len()) {
            let block = self.fill_hole(map, index);
            self.pages.write(block, within, &data[share]);
        }
    }

    /// Makes everything from `len` on zeros, and frees the blocks that then hold nothing.
    pub(super) fn cut_mapped(&mut self, map: &mut Map, len: u64) {
        let len = clamp(len);
        if let within @ 1.. = len % BLOCK_BYTES
            && let block @ 1.. = self.locate(map, len / BLOCK_BYTES)
        {
            self.pages.write(block, within, &[0; BLOCK_BYTES][within..]);
        }
        let mut kept = len.div_ceil(BLOCK_BYTES);
        for (top, depth) in map.iter_mut().zip([0; DIRECT].into_iter().chain([1, 2])) {
            *top = self.prune(*top, depth, kept);
            kept = kept.saturating_sub(LISTED.pow(depth));
        }
    }

    /// The contents of a file's block `index`.
    pub(super) fn mapped(&self, map: &Map, index: usize) -> &[u8; BLOCK_BYTES] {
        match self.locate(map, index) {
            0 => &[0; BLOCK_BYTES],
            block => self.pages.block(block),
        }
    }

    fn locate(&self, map: &Map, index: usize) -> u32 {
        let (top, below) = route(index);
        below.fold(map[top], |list, place| if list == 0 { 0 } else { self.pages.word(list, place) })
    }

    fn fill_hole(&mut self, map: &mut Map, index: usize) -> u32 {
        let (top, below) = route(index);
        if map[top] == 0 {
            map[top] = self.allocate();
        }
        below.fold(map[top], |list, place| match self.pages.word(list, place) {
            0 => {
                let block = self.allocate();
                self.pages.set_word(list, place, block);
                block
            }
            block => block,
        })
    }

    /// Keeps only the first `kept` of the blocks that lie `depth` lists below `block`. Returns `block`,
    /// or 0 if that has gone too.
    fn prune(&mut self, block: u32, depth: u32, kept: usize) -> u32 {
        if block == 0 || kept >= LISTED.pow(depth) {
            return block;
        }
        if let Some(depth) = depth.checked_sub(1) {
            let each = LISTED.pow(depth);
            for place in kept / each..LISTED {
                let below = self.pages.word(block, place);
                if below != 0 && self.prune(below, depth, kept.saturating_sub(place * each)) == 0 {
                    self.pages.set_word(block, place, 0);
                }
            }
        }
        if kept > 0 {
            return block;
        }
        self.free(block);
        0
    }
}
