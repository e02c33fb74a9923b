//! A layer at format level 4. It is laid out as [at level 2](super::v2), but has words in the place of lines.
//!
//! ```text
//! words     one zstd frame, or nothing if there are none:
//!             bytes of entries u32
//!             for each page, in order: page u32 · page sum u32 · lines that are cleared u64 ·
//!                                      lines that have words u64 · for each of those, a mask of its words u8
//!             for each page: 8 bytes for each bit of its masks
//! ```
//!
//! A page has 64 lines of 8 words. It is made of the page beneath by clearing those lines, and then XORing
//! those words into it. Entries and words lie apart because they compress better so.
//!
//! A block of the first memory may also [refer](super::referring) to others. In the place of its memory's number, the
//! index has 255 for such a block, and 254 for one that is referred to.

use bytes::{Buf, BufMut, Bytes};

use super::MALFORMED_WORDS;
use crate::block::Kind;
use crate::page_sums::PageSum;
use crate::words::{self, MAX_WORDED_PAGES, PAGE_LINES, WORD_BYTES, Words, WordsByPage};
use crate::writer::narrow;
use crate::{Corrupt, PAGE_BYTES};

const ENTRY_BYTES: usize = 24;
pub(super) const MAX_WORDS_BYTES: usize =
    4 + MAX_WORDED_PAGES * (ENTRY_BYTES + PAGE_LINES + PAGE_BYTES);

pub(super) fn memory_byte(memory: u8, kind: Kind) -> u8 {
    match kind {
        Kind::Alone => memory,
        Kind::Source => 254,
        Kind::Referring => 255,
    }
}

pub(super) fn read_memory_byte(byte: u8) -> (usize, Kind) {
    match byte {
        254 => (0, Kind::Source),
        255 => (0, Kind::Referring),
        memory => (memory.into(), Kind::Alone),
    }
}

pub(crate) fn write_words(pages: &WordsByPage) -> Vec<u8> {
    if pages.is_empty() {
        return Vec::new();
    }
    let room = pages.values().map(|it| ENTRY_BYTES + PAGE_LINES + it.contents.len());
    let mut bytes = Vec::with_capacity(4 + room.sum::<usize>());
    bytes.put_u32_le(0);
    for (&page, words) in pages {
        let lines = words.masks.iter().enumerate().map(|(line, it)| u64::from(*it != 0) << line);
        let lines = lines.sum();
        bytes.put_u32_le(page);
        bytes.put_u32_le(words.sum.0);
        bytes.put_u64_le(words.cleared);
        bytes.put_u64_le(lines);
        bytes.extend(words::bits(lines).map(|line| words.masks[line]));
    }
    let entries_bytes = narrow::<u32>(bytes.len() - 4);
    bytes[..4].copy_from_slice(&entries_bytes.to_le_bytes());
    pages.values().for_each(|words| bytes.put_slice(&words.contents));
    bytes
}

pub(super) fn read_words(mut frame: Bytes) -> Result<Vec<(u32, Words)>, Corrupt> {
    let entries_bytes = frame.try_get_u32_le().map_err(|_| MALFORMED_WORDS)? as usize;
    let entries = split_off(&mut frame, entries_bytes)?;
    let (mut entries, mut found) = (&entries[..], Vec::new());
    while !entries.is_empty() && found.len() < MAX_WORDED_PAGES {
        let mut entry = entries.split_off(..ENTRY_BYTES).ok_or(MALFORMED_WORDS)?;
        let (page, sum) = (entry.get_u32_le(), PageSum(entry.get_u32_le()));
        let (cleared, lines) = (entry.get_u64_le(), entry.get_u64_le());
        let stored = entries.split_off(..lines.count_ones() as usize).ok_or(MALFORMED_WORDS)?;
        let mut masks = [0; PAGE_LINES];
        words::bits(lines).zip(stored).for_each(|(line, mask)| masks[line] = *mask);
        let counts = masks.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it).count_ones());
        let contents = split_off(&mut frame, counts.sum::<u32>() as usize * WORD_BYTES)?;
        found.push((page, Words { sum, cleared, masks, contents }));
    }
    if entries.is_empty() && frame.is_empty() { Ok(found) } else { Err(MALFORMED_WORDS) }
}

pub(super) fn split_off(frame: &mut Bytes, bytes: usize) -> Result<Bytes, Corrupt> {
    if bytes <= frame.len() { Ok(frame.split_to(bytes)) } else { Err(MALFORMED_WORDS) }
}
