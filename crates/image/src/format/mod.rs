//! The stored form of a layer. Numbers are little-endian.
//!
//! ```text
//! ┌──────────┬───────────────────────┬───────┬─────────┐
//! │ preamble │ as the level lays out │ index │ trailer │
//! └──────────┴───────────────────────┴───────┴─────────┘
//!
//! preamble  "DWIL" · version u32
//! trailer   index bytes u32 · xxh3 of the index u64, seeded with the level
//! ```
//!
//! The trailer has the checksum of the index, and the index those of all that lies before it, which
//! must fill that space exactly. So no byte goes unchecked.
//!
//! The preamble and the trailer are the same at every level, and the trailer's checksum covers the
//! version, so a layer from another build can be told from one whose version has been damaged.

pub(crate) mod referring;
mod v1;
pub(crate) mod v2;
pub(crate) mod v4;

use std::ops::Range;

use bytes::{Buf, TryGetError};
use driftwood_protocol::FormatLevel;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::block::{BLOCK_PAGES, DEAD};
use crate::layer::{Header, Id, MAX_MEMORY_BYTES, MAX_STATE_BYTES, Part};
use crate::page_sums::PageSum;
use crate::words::Words;
use crate::{Corrupt, Layer, PAGE_BYTES, Source};

const MAGIC: [u8; 4] = *b"DWIL";
pub(crate) const PREAMBLE_BYTES: usize = 8;
const TRAILER_BYTES: usize = 12;
const MALFORMED_WORDS: Corrupt = Corrupt::Malformed("its words are of no pages of its memory");

pub(crate) fn preamble() -> Vec<u8> {
    [MAGIC, u32::from(FormatLevel::CURRENT.version()).to_le_bytes()].concat()
}

pub(crate) fn trailer(index: &[u8]) -> Vec<u8> {
    let length = crate::writer::narrow::<u32>(index.len()).to_le_bytes();
    [&length[..], &checksum(FormatLevel::CURRENT.version(), index).to_le_bytes()].concat()
}

/// Reads and verifies the index, and nothing else.
pub(crate) fn read(source: Source) -> Result<Layer, Corrupt> {
    if source.size() < PREAMBLE_BYTES + TRAILER_BYTES {
        return Err(Corrupt::NotALayer);
    }
    let preamble = source.read(0..PREAMBLE_BYTES)?;
    let version = preamble.strip_prefix(&MAGIC).ok_or(Corrupt::NotALayer)?.get_u32_le();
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
    let space = Space(PREAMBLE_BYTES..index_start);
    let level = FormatLevel::of_version(version)?;
    let (parts, state) = match level {
        FormatLevel::V1 => v1::read_index(&index, space)?,
        _ => v2::read_index(&index, space, level)?,
    };
    if state.bytes > MAX_STATE_BYTES {
        return Err(Corrupt::Malformed("its state is too large"));
    }
    if parts.iter().any(|part| part.words.bytes > v4::MAX_WORDS_BYTES) {
        return Err(Corrupt::Malformed("it has too many words"));
    }
    Ok(Layer { level, parts: parts.into(), state, source })
}

/// The pages of which one of the parts of `layer` has only words. This may block on the disk.
pub(crate) fn read_words(layer: &Layer, part: &Part) -> Result<Vec<(u32, Words)>, Corrupt> {
    let pages = match part.words.inflate(&layer.source)? {
        frame if frame.is_empty() => Vec::new(),
        frame if layer.level < FormatLevel::V4 => v2::read_lines(frame.into())?,
        frame => v4::read_words(frame.into())?,
    };
    // With no sum, nothing would show that they had been laid over the wrong page.
    let is_sound = |(page, words): &(u32, Words)| {
        (*page as usize) < part.header.pages() && words.sum != PageSum::NONE
    };
    let are_sound = pages.iter().all(is_sound) && pages.is_sorted_by(|one, next| one.0 < next.0);
    if are_sound { Ok(pages) } else { Err(MALFORMED_WORDS) }
}

fn checksum(version: u8, index: &[u8]) -> u64 {
    xxh3_64_with_seed(index, version.wrapping_sub(1).into())
}

/// What lies before the index, and has yet to be accounted for.
struct Space(Range<usize>);

impl Space {
    /// Reads a length from the index, and gives out the next so many bytes.
    fn take(&mut self, index: &mut &[u8]) -> Result<Range<usize>, Corrupt> {
        Ok(self.take_bytes(index.try_get_u32_le()? as usize))
    }

    fn take_bytes(&mut self, bytes: usize) -> Range<usize> {
        self.0.start += bytes;
        self.0.start - bytes..self.0.start
    }

    fn check_filled(self) -> Result<(), Corrupt> {
        let unfilled = Corrupt::Malformed("its blocks do not fill the space before its index");
        if self.0.start == self.0.end { Ok(()) } else { Err(unfilled) }
    }
}

/// Reads the fields that both levels have.
fn read_header(index: &mut &[u8]) -> Result<Header, Corrupt> {
    let header = Header {
        id: Id(index.try_get_u128_le()?),
        parent: Id(index.try_get_u128_le()?),
        baseline_bytes: read_memory_size(index)?,
        memory_bytes: read_memory_size(index)?,
        sum: 0,
    };
    if header.baseline_bytes > header.memory_bytes {
        return Err(Corrupt::Malformed("its memory is smaller than its baseline"));
    }
    Ok(header)
}

fn read_memory_size(index: &mut &[u8]) -> Result<usize, Corrupt> {
    usize::try_from(index.try_get_u64_le()?)
        .ok()
        .filter(|bytes| *bytes <= MAX_MEMORY_BYTES && bytes.is_multiple_of(PAGE_BYTES))
        .ok_or(Corrupt::Malformed("no memory has its size"))
}

fn read_slots(index: &mut &[u8]) -> Result<usize, Corrupt> {
    Some(usize::from(index.try_get_u8()?))
        .filter(|slots| (1..=BLOCK_PAGES).contains(slots))
        .ok_or(Corrupt::Malformed("a block has too few or too many slots"))
}

fn read_page(index: &mut &[u8], header: &Header) -> Result<u32, Corrupt> {
    Some(index.try_get_u32_le()?)
        .filter(|page| *page == DEAD || (*page as usize) < header.pages())
        .ok_or(Corrupt::Malformed("a page lies outside the memory"))
}

impl From<TryGetError> for Corrupt {
    fn from(_: TryGetError) -> Self {
        Self::Malformed("its index ends too soon")
    }
}
