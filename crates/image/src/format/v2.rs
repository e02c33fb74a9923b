//! A layer at format level 2.
//!
//! ```text
//! ┌──────────┬─────────┬───┬─────────┬─────────────────────┬───────┬───────┬─────────┐
//! │ preamble │ block 0 │ … │ block n │ each memory's lines │ state │ index │ trailer │
//! └──────────┴─────────┴───┴─────────┴─────────────────────┴───────┴───────┴─────────┘
//!
//! block     one zstd frame of up to 4 pages of one memory, or nothing at all if they are zeros
//! lines     one zstd frame, or nothing if there are none. For each page, in order:
//!             page u32 · page sum u32 · mask u64 · 64 bytes for each bit of the mask
//! state     one zstd frame
//! index     memories u8 · blocks u32
//!           for each memory: id u128 · parent u128 · baseline bytes u64 · memory bytes u64 · sum u64
//!           for each block:  stored bytes u32 · xxh3 u64 · slots u8 · memory u8 ·
//!                            for each slot: page u32 · page sum u32
//!           for each memory's lines, and then for the state: stored bytes u32 · xxh3 u64 · bytes u32
//! ```
//!
//! All that a restore needs before its guest can run is at the end, so one read of a range fetches it.
//! Each block can then be read, checked and decompressed by itself. No offset is stored, so a layer may
//! be of any size.
//!
//! A slot whose page number is all ones is dead: the block was kept, though a newer copy of that page
//! exists. A page is live in one slot, or has lines, or neither.

use bytes::{Buf, BufMut};

use super::{Space, read_header, read_page, read_slots};
use crate::Corrupt;
use crate::block::Block;
use crate::frame::Frame;
use crate::layer::{Header, MAX_MEMORIES, Part};
use crate::lines::MAX_LINES_BYTES;
use crate::page_sums::PageSum;
use crate::table::Table;
use crate::writer::narrow;

const SMALLEST_ENTRY_BYTES: usize = 22;

/// `blocks` are in the order in which they are stored, each with its memory's number. `frames` are each
/// memory's lines, and then the state. Of every range, only the length is used.
pub(crate) fn write_index(headers: &[Header], blocks: &[(u8, Block)], frames: &[Frame]) -> Vec<u8> {
    let mut index = Vec::new();
    index.put_u8(narrow(headers.len()));
    index.put_u32_le(narrow(blocks.len()));
    for header in headers {
        index.put_u128_le(header.id.0);
        index.put_u128_le(header.parent.0);
        index.put_u64_le(header.baseline_bytes as u64);
        index.put_u64_le(header.memory_bytes as u64);
        index.put_u64_le(header.sum);
    }
    for (memory, block) in blocks {
        index.put_u32_le(narrow(block.stored.len()));
        index.put_u64_le(block.checksum);
        index.put_u8(narrow(block.slots));
        index.put_u8(*memory);
        for (page, sum) in block.pages.into_iter().zip(block.sums).take(block.slots) {
            index.put_u32_le(page);
            index.put_u32_le(sum.0);
        }
    }
    for frame in frames {
        index.put_u32_le(narrow(frame.stored.len()));
        index.put_u64_le(frame.checksum);
        index.put_u32_le(narrow(frame.bytes));
    }
    index
}

/// Returns a part for each memory, and the state.
pub(super) fn read_index(
    mut index: &[u8],
    mut space: Space,
) -> Result<(Vec<Part>, Frame), Corrupt> {
    let index = &mut index;
    let (memories, blocks) = (usize::from(index.try_get_u8()?), index.try_get_u32_le()? as usize);
    if !(1..=MAX_MEMORIES).contains(&memories) {
        return Err(Corrupt::Malformed("it is of too few or too many memories"));
    }
    let mut parts = Vec::new();
    for _ in 0..memories {
        let header = read_header(index)?;
        let header = Header { sum: index.try_get_u64_le()?, ..header };
        let room = blocks.min(index.len() / SMALLEST_ENTRY_BYTES);
        let (blocks, lines) = (Table(Vec::with_capacity(room)), Frame::new(0, &[], 0));
        parts.push(Part { header, blocks, lines });
    }
    for _ in 0..blocks {
        let mut block =
            Block::vacant(space.take(index)?, index.try_get_u64_le()?, read_slots(index)?);
        let part = parts.get_mut(usize::from(index.try_get_u8()?));
        let part = part.ok_or(Corrupt::Malformed("a block is of no memory"))?;
        for slot in 0..block.slots {
            block.pages[slot] = read_page(index, &part.header)?;
            block.sums[slot] = PageSum(index.try_get_u32_le()?);
        }
        part.blocks.push(block);
    }
    for part in &mut parts {
        part.lines = read_frame(index, &mut space)?;
        if part.lines.bytes > MAX_LINES_BYTES {
            return Err(Corrupt::Malformed("it has too many lines"));
        }
    }
    let state = read_frame(index, &mut space)?;
    if !index.is_empty() {
        return Err(Corrupt::Malformed("bytes follow the end of its index"));
    }
    space.check_filled()?;
    Ok((parts, state))
}

fn read_frame(index: &mut &[u8], space: &mut Space) -> Result<Frame, Corrupt> {
    let (stored, checksum) = (space.take(index)?, index.try_get_u64_le()?);
    Ok(Frame { stored, checksum, bytes: index.try_get_u32_le()? as usize })
}
