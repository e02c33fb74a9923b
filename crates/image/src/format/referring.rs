//! A block that [refers](crate::references) to others, as level 4 stores it.
//!
//! ```text
//! block     sources u8 · for each: offset in the layer u64 · stored bytes u32 · xxh3 u64 · one zstd frame of pieces
//! piece     new bytes u16 · those bytes · repeated bytes u16 · unless there are none: source u8 · offset in its pages u16
//! ```
//!
//! The pieces fill the block's slots in order. The sources are 1 to 8 plain blocks that lie before it. Their number
//! cannot begin a zstd frame, so a block that refers cannot pass for a plain one.

use std::ops::Range;

use bytes::{Buf, BufMut};

use crate::block::{BLOCK_BYTES, Block};
use crate::references::{MAX_SOURCES, Repeat};
use crate::writer::narrow;
use crate::{Corrupt, PAGE_BYTES};

const SOURCE_BYTES: usize = 20;
/// A repeat takes less room than its bytes would, so pieces hardly outgrow their pages.
pub(crate) const MAX_PIECES_BYTES: usize = BLOCK_BYTES + 64;

pub(crate) const MALFORMED: Corrupt =
    Corrupt::Malformed("a block refers to something that is not a plain block before it");

/// A plain block that another refers to.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Referent {
    pub stored: Range<usize>,
    pub checksum: u64,
}

pub(crate) fn write_sources<'a>(sources: impl ExactSizeIterator<Item = &'a Block>) -> Vec<u8> {
    let mut bytes = vec![narrow(sources.len())];
    for source in sources {
        bytes.put_u64_le(source.stored.start as u64);
        bytes.put_u32_le(narrow(source.stored.len()));
        bytes.put_u64_le(source.checksum);
    }
    bytes
}

/// Returns the sources of `block`, and the frame of its pieces.
pub(crate) fn read_sources<'a>(
    block: &Block,
    mut stored: &'a [u8],
) -> Result<(Vec<Referent>, &'a [u8]), Corrupt> {
    let count = stored.split_off_first().map(|it| usize::from(*it));
    let count = count.filter(|it| (1..=MAX_SOURCES).contains(it)).ok_or(MALFORMED)?;
    let entries = stored.split_off(..count * SOURCE_BYTES).ok_or(MALFORMED)?;
    let sources = entries.chunks(SOURCE_BYTES).map(|mut entry| {
        let (start, bytes) =
            (usize::try_from(entry.get_u64_le()).ok()?, entry.get_u32_le() as usize);
        let end = start.checked_add(bytes).filter(|end| *end <= block.stored.start)?;
        (bytes <= 2 * BLOCK_BYTES)
            .then(|| Referent { stored: start..end, checksum: entry.get_u64_le() })
    });
    Ok((sources.collect::<Option<_>>().ok_or(MALFORMED)?, stored))
}

/// Appends those that make `page`. Each of its `repeats` is of one of the blocks whose numbers are `sources`.
pub(crate) fn write_pieces(
    page: &[u8],
    repeats: &[Repeat],
    sources: &[usize],
    pieces: &mut Vec<u8>,
) {
    let mut done = 0;
    for repeat in repeats {
        let source = sources.iter().position(|it| *it == repeat.block).expect("it is a source");
        pieces.put_u16_le(narrow(repeat.in_page - done));
        pieces.put_slice(&page[done..repeat.in_page]);
        pieces.put_u16_le(narrow(repeat.bytes));
        pieces.put_u8(narrow(source));
        pieces.put_u16_le(narrow(repeat.in_block));
        done = repeat.in_page + repeat.bytes;
    }
    if done < PAGE_BYTES {
        pieces.put_u16_le(narrow(PAGE_BYTES - done));
        pieces.put_slice(&page[done..]);
        pieces.put_u16_le(0);
    }
}

/// Fills `contents` exactly, given those of the block's `sources`. It fails if the pieces do not.
pub(crate) fn read_pieces(
    mut pieces: &[u8],
    sources: &[&[u8]],
    mut contents: &mut [u8],
) -> Option<()> {
    let mut put = |bytes: &[u8]| {
        contents.split_off_mut(..bytes.len()).map(|room| room.copy_from_slice(bytes))
    };
    while !pieces.is_empty() {
        let new_bytes = usize::from(pieces.try_get_u16_le().ok()?);
        put(pieces.split_off(..new_bytes)?)?;
        if let bytes @ 1.. = usize::from(pieces.try_get_u16_le().ok()?) {
            let source = sources.get(usize::from(pieces.try_get_u8().ok()?))?;
            let at = usize::from(pieces.try_get_u16_le().ok()?);
            put(source.get(at..at + bytes)?)?;
        }
    }
    contents.is_empty().then_some(())
}
