//! One entry on disk.
//!
//! ```text
//!   length + 1: u32 │ crc32(entry number: u64, entry): u32 │ entry          (little-endian)
//! ```
//!
//! The zeros that the writer lays down ahead of itself are not a record, hence the `+ 1`. The
//! checksum covers the entry's number, so a wrong offset can never pass for a right one.

use std::io::{self, ErrorKind, Read};

use bytes::Bytes;

use crate::ledgers::MAX_LEDGER_ENTRY_BYTES;

pub fn encode(number: u64, entry: &[u8], out: &mut Vec<u8>) {
    let length = u32::try_from(entry.len() + 1).expect("entries are a few mebibytes at most");
    out.extend(length.to_le_bytes());
    out.extend(checksum(number, entry).to_le_bytes());
    out.extend_from_slice(entry);
}

/// The entry numbered `number`, or `None` if what comes next is not all of it.
pub fn decode(number: u64, input: &mut impl Read) -> io::Result<Option<Bytes>> {
    let mut read = || {
        let mut fields = [[0; 4]; 2];
        input.read_exact(fields.as_flattened_mut())?;
        let [length, expected] = fields.map(u32::from_le_bytes);
        let Some(length) =
            (length as usize).checked_sub(1).filter(|&n| n <= MAX_LEDGER_ENTRY_BYTES)
        else {
            return Ok(None);
        };
        let mut entry = vec![0; length];
        input.read_exact(&mut entry)?;
        io::Result::Ok((checksum(number, &entry) == expected).then(|| entry.into()))
    };
    match read() {
        Err(error) if error.kind() == ErrorKind::UnexpectedEof => Ok(None),
        outcome => outcome,
    }
}

fn checksum(number: u64, entry: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new();
    hasher.update(&number.to_le_bytes());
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
            encode(number, &entry, &mut record);
            let place = place.index(record.len());
            prop_assert_eq!(decode(number, &mut &record[..])?, Some(entry.into()));
            prop_assert_eq!(decode(number + 1, &mut &record[..])?, None);
            prop_assert_eq!(decode(number, &mut &record[..place])?, None);
            record[place] ^= flip;
            prop_assert_eq!(decode(number, &mut &record[..])?, None);
        }
    }
}
