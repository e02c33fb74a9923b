//! One entry on disk.
//!
//! ```text
//!   length + 1: u32 │ crc32(all that follows): u32 │ number: u32 │ synced: u32 │ entry   (little-endian)
//! ```
//!
//! The zeros that the writer lays down ahead of itself are not a record, hence the `+ 1`. With the
//! entry's number, a wrong offset can never pass for a right one. `synced` counts the entries that
//! were durable before this one was written, and so cannot have been torn by a power cut.

use std::io::{self, ErrorKind, Read};

use bytes::Bytes;

use crate::ledgers::MAX_LEDGER_ENTRY_BYTES;

const HEADER_BYTES: usize = 16;

#[derive(Clone, Copy)]
pub struct Header {
    length: usize,
    checksum: u32,
    pub number: u64,
    pub synced: u64,
}

impl Header {
    fn parse(bytes: &[u8; HEADER_BYTES]) -> Option<Self> {
        let [length, checksum, number, synced] =
            std::array::from_fn(|field| u32::from_le_bytes(bytes.as_chunks().0[field]));
        let length = (length as usize).checked_sub(1).filter(|&n| n <= MAX_LEDGER_ENTRY_BYTES)?;
        (synced <= number).then(|| Self {
            length,
            checksum,
            number: number.into(),
            synced: synced.into(),
        })
    }

    fn matches(&self, entry: &[u8]) -> bool {
        checksum(self.number, self.synced, entry) == self.checksum
    }
}

pub fn encode(number: u64, synced: u64, entry: &[u8], out: &mut Vec<u8>) {
    let length = u32::try_from(entry.len() + 1).expect("entries are a few mebibytes at most");
    out.extend(length.to_le_bytes());
    out.extend(checksum(number, synced, entry).to_le_bytes());
    out.extend(counts(number, synced).as_flattened());
    out.extend_from_slice(entry);
}

/// The entry numbered `number`, or `None` if what comes next is not all of it.
pub fn decode(number: u64, input: &mut impl Read) -> io::Result<Option<Bytes>> {
    let mut read = || {
        let mut header = [0; HEADER_BYTES];
        input.read_exact(&mut header)?;
        let Some(header) = Header::parse(&header).filter(|header| header.number == number) else {
            return Ok(None);
        };
        let mut entry = vec![0; header.length];
        input.read_exact(&mut entry)?;
        io::Result::Ok(header.matches(&entry).then(|| entry.into()))
    };
    match read() {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
        outcome => outcome,
    }
}

/// The sound records in `bytes`, which start where entry `first` should, each with its offset.
pub fn search(bytes: &[u8], first: u64) -> impl Iterator<Item = (usize, Header)> {
    let written = bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
    (0..written).filter_map(move |at| {
        let (header, rest) = bytes[at..].split_first_chunk()?;
        let header = Header::parse(header)?;
        let could_be_here = (first..=first + (at / HEADER_BYTES) as u64).contains(&header.number);
        (could_be_here && header.matches(rest.get(..header.length)?)).then_some((at, header))
    })
}

fn counts(number: u64, synced: u64) -> [[u8; 4]; 2] {
    [number, synced].map(|it| u32::try_from(it).expect("a full ledger has fewer").to_le_bytes())
}

fn checksum(number: u64, synced: u64, entry: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(counts(number, synced).as_flattened());
    hasher.update(entry);
    hasher.finalize()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn only_a_whole_unchanged_record_in_its_place_is_read(
            entry: Vec<u8>, number: u32, place: Index, flip in 1..=255_u8,
        ) {
            let number = u64::from(number);
            let mut record = Vec::new();
            encode(number, number / 2, &entry, &mut record);
            let place = place.index(record.len());
            prop_assert_eq!(decode(number, &mut &record[..])?, Some(entry.into()));
            prop_assert_eq!(decode(number + 1, &mut &record[..])?, None);
            prop_assert_eq!(decode(number, &mut &record[..place])?, None);
            record[place] ^= flip;
            prop_assert_eq!(decode(number, &mut &record[..])?, None);
        }
    }
}
