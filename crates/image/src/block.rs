//! A few pages that are compressed together, and can be read with [few others](crate::references) or none.

use std::ops::Range;

use xxhash_rust::xxh3::xxh3_64;

use crate::format::referring::{self, MALFORMED, Referent};
use crate::page_sums::PageSum;
use crate::{Corrupt, PAGE_BYTES, Source};

/// Touching one page costs the decompression of its whole block. Larger blocks compress a little
/// better, and restore much more slowly.
pub(crate) const BLOCK_PAGES: usize = 4;
pub(crate) const BLOCK_BYTES: usize = BLOCK_PAGES * PAGE_BYTES;
/// So many stay in a core's cache from their decryption to their check.
const BLOCKS_PER_READ: usize = 16;

/// The page number of a slot whose contents are not wanted.
pub(crate) const DEAD: u32 = u32::MAX;

/// An entry of a layer's index.
#[derive(Clone, Debug)]
pub(crate) struct Block {
    /// Where in the layer it is.
    pub stored: Range<usize>,
    pub checksum: u64,
    /// How many pages it decompresses to.
    pub slots: usize,
    /// The page that each slot holds; [`DEAD`] beyond the last slot.
    pub pages: [u32; BLOCK_PAGES],
    pub sums: [PageSum; BLOCK_PAGES],
    pub kind: Kind,
}

/// What a block has to do with the others of its layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Kind {
    Alone,
    /// It is plain, and others refer to it.
    Source,
    Referring,
}

/// Slots that are next to each other both in a block and in the memory, as byte ranges.
pub(crate) struct Run {
    pub in_block: Range<usize>,
    pub in_memory: Range<usize>,
}

impl Block {
    /// One whose slots are all dead as yet.
    pub fn vacant(stored: Range<usize>, checksum: u64, slots: usize) -> Self {
        let (pages, sums) = ([DEAD; BLOCK_PAGES], [PageSum::NONE; BLOCK_PAGES]);
        Self { stored, checksum, slots, pages, sums, kind: Kind::Alone }
    }

    pub fn is_zeros(&self) -> bool {
        self.stored.is_empty()
    }

    /// Each live slot, and the page that it holds.
    pub fn live(&self) -> impl Iterator<Item = (usize, u32)> {
        self.pages.into_iter().enumerate().filter(|(_, page)| *page != DEAD)
    }

    /// The live slots, in as few pieces as possible.
    pub fn runs(&self) -> impl Iterator<Item = Run> {
        let mut live = self.live().map(|(slot, page)| (slot, page as usize)).peekable();
        std::iter::from_fn(move || {
            let (slot, page) = live.next()?;
            let mut length = 1;
            while live.next_if_eq(&(slot + length, page + length)).is_some() {
                length += 1;
            }
            let bytes = |first: usize| first * PAGE_BYTES..(first + length) * PAGE_BYTES;
            Some(Run { in_block: bytes(slot), in_memory: bytes(page) })
        })
    }

    /// This block's part of `layer`, if it matches its checksum. It may be read into `buffer`.
    pub fn verified<'a>(
        &self,
        layer: &'a Source,
        buffer: &'a mut Vec<u8>,
    ) -> Result<&'a [u8], Corrupt> {
        self.check(layer.read_into(self.stored.clone(), buffer)?)
    }

    fn check<'a>(&self, stored: &'a [u8]) -> Result<&'a [u8], Corrupt> {
        if xxh3_64(stored) == self.checksum { Ok(stored) } else { Err(self.damaged()) }
    }

    pub fn damaged(&self) -> Corrupt {
        Corrupt::Block { offset: self.stored.start }
    }
}

/// Checks `blocks` of `layer`, which must refer to no others. Neighbours are read together, since each read of a file costs a system call,
/// and decrypts a little of the blocks on both sides.
pub(crate) fn verify_all(
    blocks: &[Block],
    layer: &Source,
    buffer: &mut Vec<u8>,
) -> Result<(), Corrupt> {
    let runs = blocks.chunk_by(|one, next| one.stored.end == next.stored.start);
    for run in runs.flat_map(|run| run.chunks(BLOCKS_PER_READ)) {
        let start = run[0].stored.start;
        let stored = layer.read_into(start..run[run.len() - 1].stored.end, buffer)?;
        for block in run {
            let own = block.check(&stored[block.stored.start - start..block.stored.end - start])?;
            if block.kind == Kind::Referring {
                let (sources, _) = referring::read_sources(block, own)?;
                sources
                    .iter()
                    .all(|it| is_source_among(it, blocks))
                    .then_some(())
                    .ok_or(MALFORMED)?;
            }
        }
    }
    Ok(())
}

/// `blocks` are in the order in which they are stored.
fn is_source_among(Referent { stored, checksum }: &Referent, blocks: &[Block]) -> bool {
    let found = blocks.get(blocks.partition_point(|it| it.stored.end <= stored.start));
    found.is_some_and(|it| (&it.stored, it.checksum, it.kind) == (stored, *checksum, Kind::Source))
}
