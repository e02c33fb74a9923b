//! The stored form of a layer at format level 1. Numbers are little-endian.
//!
//! ```text
//! ┌──────────┬─────────┬───┬─────────┬───────┬─────────┐
//! │ preamble │ block 0 │ … │ block n │ index │ trailer │
//! └──────────┴─────────┴───┴─────────┴───────┴─────────┘
//!
//! preamble  "DWIL" · version u32
//! block     one zstd frame of up to 4 pages, or nothing at all if they are zeros
//! index     id u128 · parent u128 · baseline bytes u64 · memory bytes u64
//!           state bytes u32 · stored state bytes u32 · the state, as one zstd frame
//!           for each block: stored bytes u32 · xxh3 u64 · slots u8 · a page number u32 per slot
//! trailer   index bytes u32 · xxh3 of the index u64, seeded with the level
//! ```
//!
//! The trailer has the checksum of the index, and the index that of each block. The blocks must
//! fill the space before the index exactly, so no byte goes unchecked. A slot whose page number is
//! all ones is dead: the block was kept, though a newer copy of that page exists.
//!
//! The preamble and the trailer are the same at every level, and the trailer's checksum covers the
//! version, so a layer from another build can be told from one whose version has been damaged.
//!
//! An id is a digest of a capture and of its parent's id. It identifies the memory's contents at
//! that capture rather than the stored bytes, so a merged layer takes the id of the last layer it
//! replaces and later layers chain onto it unchanged.

use std::ops::Range;
use std::sync::Arc;

use bytes::{Buf, Bytes, TryGetError};
use driftwood_protocol::FormatLevel;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::block::{BLOCK_PAGES, Block, DEAD};
use crate::table::Table;
use crate::{Corrupt, PAGE_BYTES, Source};

pub(crate) const MAGIC: &[u8; 4] = b"DWIL";
pub(crate) const MAX_MEMORY_BYTES: usize = 64 << 30;
pub(crate) const MAX_STATE_BYTES: usize = 1 << 30;
pub(crate) const PREAMBLE_BYTES: usize = 8;
const TRAILER_BYTES: usize = 12;
const SMALLEST_ENTRY_BYTES: usize = 17;

/// Names the memory and state at one capture.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Id(pub u128);

impl Id {
    /// The parent of a base.
    pub const BASELINE: Self = Self(0);
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Header {
    pub level: FormatLevel,
    pub id: Id,
    pub parent: Id,
    pub baseline_bytes: usize,
    pub memory_bytes: usize,
    pub state_bytes: usize,
}

impl Header {
    pub fn builds_on(&self, parent: &Self) -> bool {
        self.parent == parent.id
            && self.baseline_bytes == parent.baseline_bytes
            && self.memory_bytes >= parent.memory_bytes
    }

    /// Whether `page` would read as zeros if this layer left it out.
    pub fn is_zero_beneath(&self, page: u32) -> bool {
        self.parent == Id::BASELINE && page as usize >= self.baseline_bytes / PAGE_BYTES
    }
}

/// One layer that has been verified. Cheap to clone.
#[derive(Clone)]
pub struct Layer {
    pub(crate) header: Header,
    pub(crate) blocks: Arc<Table<Block>>,
    pub(crate) stored_state: Bytes,
    pub(crate) source: Source,
}

impl Layer {
    /// Verifies every byte, without decompressing any.
    pub fn open(source: impl Into<Source>) -> Result<Self, Corrupt> {
        let (layer, mut buffer) = (Self::reopen(source)?, Vec::new());
        for block in layer.blocks.iter() {
            block.verified(&layer.source, &mut buffer)?;
        }
        Ok(layer)
    }

    /// Reads only the index, of bytes that [`Layer::open`] has accepted before. A block that has
    /// gone bad since is found out when it is used.
    pub fn reopen(source: impl Into<Source>) -> Result<Self, Corrupt> {
        let source = source.into();
        let (level, block_area, mut index) = split(&source)?;
        let header = read_header(level, &mut index)?;
        let stored_state_bytes = index.try_get_u32_le().map_err(short)? as usize;
        if stored_state_bytes > index.len() {
            return Err(Corrupt::Malformed("its state runs past the index"));
        }
        let stored_state = index.split_to(stored_state_bytes);

        let mut blocks = Table(Vec::with_capacity(index.len() / SMALLEST_ENTRY_BYTES));
        let mut offset = block_area.start;
        let mut entries = &index[..];
        while !entries.is_empty() {
            let block = read_entry(&mut entries, offset, &header)?;
            offset = block.stored.end;
            blocks.push(block);
        }
        if offset != block_area.end {
            return Err(Corrupt::Malformed("its blocks do not fill the space before its index"));
        }
        Ok(Self { header, blocks: blocks.into(), stored_state, source })
    }

    /// Where its bytes are.
    pub fn source(&self) -> &Source {
        &self.source
    }

    /// The size of the memory that it was taken from.
    pub fn memory_bytes(&self) -> usize {
        self.header.memory_bytes
    }

    /// Whether this builds on `below`, or is a base if there is none.
    pub fn follows(&self, below: Option<&Self>) -> bool {
        self.header.parent == below.map_or(Id::BASELINE, |below| below.header.id)
    }

    /// Names what it builds on. A merge has the parent of the first layer that it replaces.
    pub fn parent(&self) -> u128 {
        self.header.parent.0
    }

    /// The state given to the last capture that it holds.
    pub fn state(&self) -> Result<Vec<u8>, Corrupt> {
        zstd::bulk::decompress(&self.stored_state, self.header.state_bytes)
            .ok()
            .filter(|state| state.len() == self.header.state_bytes)
            .ok_or(Corrupt::Malformed("its state does not decompress"))
    }
}

/// Checks that each layer builds on the one before, and returns the first and the last.
pub(crate) fn ends_of_chain(layers: &[Layer]) -> Result<(&Layer, &Layer), Corrupt> {
    for (index, pair) in layers.windows(2).enumerate() {
        if !pair[1].header.builds_on(&pair[0].header) {
            return Err(Corrupt::BrokenChain { index: index + 1 });
        }
    }
    layers.first().zip(layers.last()).ok_or(Corrupt::NoBase)
}

/// What the trailer holds for an index, in a layer of this version.
pub(crate) fn checksum(version: u8, index: &[u8]) -> u64 {
    xxh3_64_with_seed(index, version.wrapping_sub(1).into())
}

/// Returns the level, where the blocks lie, and the verified index.
fn split(source: &Source) -> Result<(FormatLevel, Range<usize>, Bytes), Corrupt> {
    if source.size() < PREAMBLE_BYTES + TRAILER_BYTES {
        return Err(Corrupt::NotALayer);
    }
    let preamble = source.read(0..PREAMBLE_BYTES)?;
    let version = preamble.strip_prefix(MAGIC).ok_or(Corrupt::NotALayer)?.get_u32_le();
    let version = u8::try_from(version).map_err(|_| Corrupt::NotALayer)?;
    let index_end = source.size() - TRAILER_BYTES;
    let mut trailer = source.read(index_end..source.size())?;
    let index_start = index_end
        .checked_sub(trailer.get_u32_le() as usize)
        .filter(|start| *start >= PREAMBLE_BYTES)
        .ok_or(Corrupt::Index)?;
    let index = source.read(index_start..index_end)?;
    if checksum(version, &index) != trailer.get_u64_le() {
        return Err(Corrupt::Index);
    }
    Ok((FormatLevel::of_version(version)?, PREAMBLE_BYTES..index_start, index))
}

fn read_header(level: FormatLevel, index: &mut Bytes) -> Result<Header, Corrupt> {
    let header = Header {
        level,
        id: Id(index.try_get_u128_le().map_err(short)?),
        parent: Id(index.try_get_u128_le().map_err(short)?),
        baseline_bytes: read_memory_size(index)?,
        memory_bytes: read_memory_size(index)?,
        state_bytes: index.try_get_u32_le().map_err(short)? as usize,
    };
    if header.baseline_bytes > header.memory_bytes {
        return Err(Corrupt::Malformed("its memory is smaller than its baseline"));
    }
    if header.state_bytes > MAX_STATE_BYTES {
        return Err(Corrupt::Malformed("its state is too large"));
    }
    Ok(header)
}

fn read_memory_size(index: &mut Bytes) -> Result<usize, Corrupt> {
    usize::try_from(index.try_get_u64_le().map_err(short)?)
        .ok()
        .filter(|bytes| *bytes <= MAX_MEMORY_BYTES && bytes.is_multiple_of(PAGE_BYTES))
        .ok_or(Corrupt::Malformed("no memory has its size"))
}

fn read_entry(entries: &mut &[u8], offset: usize, header: &Header) -> Result<Block, Corrupt> {
    let stored_bytes = entries.try_get_u32_le().map_err(short)? as usize;
    let checksum = entries.try_get_u64_le().map_err(short)?;
    let slots = usize::from(entries.try_get_u8().map_err(short)?);
    if !(1..=BLOCK_PAGES).contains(&slots) {
        return Err(Corrupt::Malformed("a block has too few or too many slots"));
    }
    let mut pages = [DEAD; BLOCK_PAGES];
    for page in &mut pages[..slots] {
        *page = entries.try_get_u32_le().map_err(short)?;
        if *page != DEAD && *page as usize >= header.memory_bytes / PAGE_BYTES {
            return Err(Corrupt::Malformed("a page lies outside the memory"));
        }
    }
    Ok(Block { stored: offset..offset + stored_bytes, checksum, slots, pages })
}

fn short(_: TryGetError) -> Corrupt {
    Corrupt::Malformed("its index ends too soon")
}
