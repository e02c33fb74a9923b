//! A layer at format levels 2 and 3.
//!
//! ```text
//! ┌──────────┬─────────┬───┬─────────┬──────────┬─────────────────────┬───────┬───────┬─────────┐
//! │ preamble │ block 0 │ … │ block n │ sections │ each memory's lines │ state │ index │ trailer │
//! └──────────┴─────────┴───┴─────────┴──────────┴─────────────────────┴───────┴───────┴─────────┘
//!
//! block     one zstd frame of up to 4 pages of one memory, or nothing at all if they are zeros
//! section   what the index would have for 512 blocks in a row, all of one memory, which is not the first
//! lines     one zstd frame, or nothing if there are none. For each page, in order:
//!             page u32 · page sum u32 · mask u64 · 64 bytes for each bit of the mask
//! state     one zstd frame
//! index     memories u8 · entries u32
//!           for each memory: id u128 · parent u128 · baseline bytes u64 · memory bytes u64 · sum u64
//!           for each block:  stored bytes u32 · xxh3 u64 · slots u8 · memory u8 ·
//!                            for each slot: page u32 · page sum u32
//!           or for a section of them: their stored bytes u32 · its xxh3 u64 · 0 u8 · memory u8 ·
//!                            its bytes u32 · regions u16 · each region that they have pages of u16
//!           for each memory's lines, and then for the state: stored bytes u32 · xxh3 u64 · bytes u32
//! ```
//!
//! All that a restore needs before its guest can run is at the end, so one read of a range fetches it.
//! Each block can then be read, checked and decompressed by itself. No offset is stored, so a layer may
//! be of any size.
//!
//! A slot whose page number is all ones is dead: the block was kept, though a newer copy of that page
//! exists. A page is live in one slot, or has lines, or neither.

use bytes::{Buf, BufMut, Bytes};
use driftwood_protocol::FormatLevel;

use super::{MALFORMED_WORDS, Space, read_header, read_page, read_slots, v4};
use crate::block::{Block, Kind};
use crate::frame::Frame;
use crate::layer::{Header, MAX_MEMORIES, Part};
use crate::page_sums::PageSum;
use crate::section::{REGION_PAGES, SECTION_BLOCKS, Section};
use crate::table::Table;
use crate::words::{self, LINE_BYTES, MAX_WORDED_PAGES, PAGE_LINES, Words};
use crate::writer::narrow;
use crate::{Corrupt, Layer};

const OF_NO_MEMORY: Corrupt = Corrupt::Malformed("a block is of no memory");
const SMALLEST_ENTRY_BYTES: usize = 22;
const LINES_ENTRY_BYTES: usize = 16;
/// Where an entry has its number of slots.
const SLOTS_AT: usize = 12;

/// What lists a layer's blocks.
#[derive(Default)]
pub(crate) struct Entries {
    pub sections: Vec<u8>,
    in_index: Vec<u8>,
    count: usize,
}

/// `blocks` are in the order in which they are stored, each with its memory's number.
pub(crate) fn write_entries(blocks: &[(u8, Block)]) -> Entries {
    let mut entries = Entries::default();
    let Entries { sections, in_index: index, count } = &mut entries;
    for run in blocks.chunk_by(|one, next| one.0 == next.0).flat_map(|it| it.chunks(SECTION_BLOCKS))
    {
        let (memory, start) = (run[0].0, sections.len());
        if memory == 0 || run.len() < SECTION_BLOCKS {
            write_blocks(index, run);
            *count += run.len();
            continue;
        }
        write_blocks(sections, run);
        *count += 1;
        index.put_u32_le(narrow(run.iter().map(|(_, block)| block.stored.len()).sum()));
        index.put_u64_le(Frame::new(0, &sections[start..], 0).checksum);
        index.put_slice(&[0, memory]);
        index.put_u32_le(narrow(sections.len() - start));
        let regions = regions_in(run.iter().map(|(_, block)| block));
        index.put_u16_le(narrow(regions.len()));
        regions.into_iter().for_each(|region| index.put_u16_le(region));
    }
    entries
}

fn write_blocks(index: &mut Vec<u8>, blocks: &[(u8, Block)]) {
    for (memory, block) in blocks {
        index.put_u32_le(narrow(block.stored.len()));
        index.put_u64_le(block.checksum);
        index.put_u8(narrow(block.slots));
        index.put_u8(v4::memory_byte(*memory, block.kind));
        for (page, sum) in block.pages.into_iter().zip(block.sums).take(block.slots) {
            index.put_u32_le(page);
            index.put_u32_le(sum.0);
        }
    }
}

fn regions_in<'a>(blocks: impl Iterator<Item = &'a Block>) -> Vec<u16> {
    let pages = blocks.flat_map(Block::live).map(|(_, page)| page as usize);
    let mut regions: Vec<u16> = pages.map(|page| narrow(page / REGION_PAGES)).collect();
    regions.sort_unstable();
    regions.dedup();
    regions
}

/// `frames` are each memory's lines, and then the state. Of every range, only the length is used.
pub(crate) fn write_index(headers: &[Header], entries: &Entries, frames: &[Frame]) -> Vec<u8> {
    let mut index = Vec::new();
    index.put_u8(narrow(headers.len()));
    index.put_u32_le(narrow(entries.count));
    for header in headers {
        index.put_u128_le(header.id.0);
        index.put_u128_le(header.parent.0);
        index.put_u64_le(header.baseline_bytes as u64);
        index.put_u64_le(header.memory_bytes as u64);
        index.put_u64_le(header.sum);
    }
    index.put_slice(&entries.in_index);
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
    level: FormatLevel,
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
        let (blocks, words) = (Table(Vec::with_capacity(room)), Frame::new(0, &[], 0));
        parts.push(Part { header, blocks, sections: Vec::new(), words });
    }
    let (headers, mut sections) = (Vec::from_iter(parts.iter().map(|it| it.header)), Vec::new());
    for _ in 0..blocks {
        if index.get(SLOTS_AT) == Some(&0) {
            sections.push(read_section_entry(index, &mut space)?);
        } else {
            let (memory, block) = read_block(index, &mut space, &headers, level)?;
            parts[memory].blocks.push(block);
        }
    }
    for (memory, mut section) in sections {
        section.entries.stored = space.take_bytes(section.entries.bytes);
        parts.get_mut(memory).ok_or(OF_NO_MEMORY)?.sections.push(section);
    }
    for part in &mut parts {
        part.words = read_frame(index, &mut space)?;
    }
    let state = read_frame(index, &mut space)?;
    if !index.is_empty() {
        return Err(Corrupt::Malformed("bytes follow the end of its index"));
    }
    space.check_filled()?;
    Ok((parts, state))
}

/// The blocks of one of the sections that `layer` has for `memory`. This may block on the disk.
pub(crate) fn read_section(
    section: &Section,
    layer: &Layer,
    memory: usize,
) -> Result<Vec<Block>, Corrupt> {
    let (entries, headers) = (section.entries.verified(&layer.source)?, layer.headers());
    let (mut entries, mut space) = (&entries[..], Space(section.stored.clone()));
    let mut blocks = Vec::with_capacity(SECTION_BLOCKS);
    while !entries.is_empty() {
        let (own, block) = read_block(&mut entries, &mut space, &headers, layer.level)?;
        blocks.push((own == memory).then_some(block).ok_or(OF_NO_MEMORY)?);
    }
    if regions_in(blocks.iter()) != section.regions {
        return Err(Corrupt::Malformed("a section has other pages than its index says"));
    }
    space.check_filled().map(|()| blocks)
}

/// A line replaces what was there, so it is cleared and has all its words.
pub(super) fn read_lines(mut frame: Bytes) -> Result<Vec<(u32, Words)>, Corrupt> {
    let mut found = Vec::new();
    while !frame.is_empty() && found.len() < MAX_WORDED_PAGES {
        let mut entry = v4::split_off(&mut frame, LINES_ENTRY_BYTES)?;
        let (page, sum, cleared) = (entry.get_u32_le(), entry.get_u32_le(), entry.get_u64_le());
        let contents = v4::split_off(&mut frame, cleared.count_ones() as usize * LINE_BYTES)?;
        let mut masks = [0; PAGE_LINES];
        words::bits(cleared).for_each(|line| masks[line] = u8::MAX);
        found.push((page, Words { sum: PageSum(sum), cleared, masks, contents }));
    }
    if frame.is_empty() { Ok(found) } else { Err(MALFORMED_WORDS) }
}

fn read_block(
    index: &mut &[u8],
    space: &mut Space,
    headers: &[Header],
    level: FormatLevel,
) -> Result<(usize, Block), Corrupt> {
    let mut block = Block::vacant(space.take(index)?, index.try_get_u64_le()?, read_slots(index)?);
    let memory;
    (memory, block.kind) = match index.try_get_u8()? {
        byte if level < FormatLevel::V4 => (usize::from(byte), Kind::Alone),
        byte => v4::read_memory_byte(byte),
    };
    let header = headers.get(memory).ok_or(OF_NO_MEMORY)?;
    for slot in 0..block.slots {
        block.pages[slot] = read_page(index, header)?;
        block.sums[slot] = PageSum(index.try_get_u32_le()?);
    }
    Ok((memory, block))
}

/// Where the section itself lies is known only once all blocks have been counted.
fn read_section_entry(index: &mut &[u8], space: &mut Space) -> Result<(usize, Section), Corrupt> {
    let (stored, checksum, _slots) =
        (space.take(index)?, index.try_get_u64_le()?, index.try_get_u8()?);
    let memory = usize::from(index.try_get_u8()?);
    let entries = Frame { stored: 0..0, checksum, bytes: index.try_get_u32_le()? as usize };
    let regions = (0..index.try_get_u16_le()?).map(|_| index.try_get_u16_le());
    Ok((memory, Section { stored, entries, regions: regions.collect::<Result<_, _>>()? }))
}

fn read_frame(index: &mut &[u8], space: &mut Space) -> Result<Frame, Corrupt> {
    let (stored, checksum) = (space.take(index)?, index.try_get_u64_le()?);
    Ok(Frame { stored, checksum, bytes: index.try_get_u32_le()? as usize })
}
