//! Which blocks are in use. The lowest free one is always the next, so the memory stays dense.

use super::pages::BLOCKS_MAX;
use super::{BLOCK_BYTES, Volume};

/// A bitmap and the blocks that it has bits for. The first bit is its own, and is never set.
const GROUP_BLOCKS: u32 = 1 << 15;
const _: () = assert!(GROUP_BLOCKS as usize == BLOCK_BYTES * 8);

impl Volume {
    /// A block of zeros.
    pub(super) fn allocate(&mut self) -> u32 {
        let lowest = self.lowest_free_block.min(self.pages.count());
        let mut words = (lowest / u32::BITS..BLOCKS_MAX / u32::BITS).map(|word| {
            let first = word * u32::BITS;
            let (bitmap, index, _) = bit_of(first);
            (first, self.pages.word(bitmap, index) | u32::from(first == bitmap))
        });
        let found = words.find(|(_, taken)| *taken != u32::MAX);
        let (first, taken) = found.expect("the quotas leave a free block");
        let block = first + taken.trailing_ones();
        self.pages.claim(block);
        let (bitmap, index, bit) = bit_of(block);
        self.pages.set_word(bitmap, index, self.pages.word(bitmap, index) | bit);
        self.lowest_free_block = block + 1;
        self.allocated_blocks = self.allocated_blocks.saturating_add(1);
        block
    }

    /// Does nothing to a block that is not in use, such as 0.
    pub(super) fn free(&mut self, block: u32) {
        let (bitmap, index, bit) = bit_of(block);
        let taken = self.pages.word(bitmap, index);
        if taken & bit != 0 {
            self.pages.set_word(bitmap, index, taken & !bit);
            self.pages.release(block);
            self.lowest_free_block = self.lowest_free_block.min(block);
            self.allocated_blocks = self.allocated_blocks.saturating_sub(1);
        }
    }
}

/// The bitmap, the word in it, and the bit in that.
fn bit_of(block: u32) -> (u32, usize, u32) {
    let within = block % GROUP_BLOCKS;
    (block - within, (within / u32::BITS) as usize, 1 << (within % u32::BITS))
}
