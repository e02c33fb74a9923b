//! An entry as bookies store it.
//!
//! ```text
//!   ledger: i64 │ id: i64 │ last confirmed id: i64 │ length: i64 │ crc32c: u32 │ payload
//! ```
//!
//! All big-endian. The checksum covers the rest, and is checked here, never by the bookie.

use bytes::{Buf, BufMut, Bytes};
use crc_fast::{CrcAlgorithm, Digest};

use super::LedgerId;

const FIELDS_BYTES: usize = 32;
pub const HEADER_BYTES: usize = FIELDS_BYTES + 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub id: u64,
    /// How many entries the writer had seen confirmed when it sent this one.
    pub confirmed: u64,
    /// The size of all payloads up to and including this one.
    pub length: u64,
    pub payload: Bytes,
}

impl Entry {
    /// Writes what comes before the payload.
    pub fn encode_header(&self, ledger: LedgerId, out: &mut Vec<u8>) {
        let start = out.len();
        for field in [ledger.0, self.id, self.confirmed.wrapping_sub(1), self.length] {
            out.put_u64(field);
        }
        out.put_u32(checksum(&out[start..], &self.payload));
    }

    /// `None` unless `stored` is an intact entry of `ledger`.
    pub fn decode(ledger: LedgerId, mut stored: Bytes) -> Option<Self> {
        let payload = (stored.len() >= HEADER_BYTES).then(|| stored.split_off(HEADER_BYTES))?;
        let expected = checksum(&stored[..FIELDS_BYTES], &payload);
        let [owner, id, last_confirmed, length] = [(); 4].map(|()| stored.get_u64());
        let confirmed = last_confirmed.wrapping_add(1);
        let is_sane = owner == ledger.0 && confirmed <= id && i64::try_from(id).is_ok();
        (is_sane && stored.get_u32() == expected).then_some(Self { id, confirmed, length, payload })
    }
}

fn checksum(fields: &[u8], payload: &[u8]) -> u32 {
    let mut crc32c = Digest::new(CrcAlgorithm::Crc32Iscsi);
    crc32c.update(fields);
    crc32c.update(payload);
    u32::try_from(crc32c.finalize()).expect("it has 32 bits")
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::Index;

    use super::*;

    proptest! {
        #[test]
        fn only_a_whole_unchanged_entry_of_the_right_ledger_is_read(
            payload: Vec<u8>, confirmed in 0..3_u64, place: Index, flip in 1..=255_u8,
        ) {
            let ledger = LedgerId::new(7);
            let entry = Entry { id: 2, confirmed, length: 99, payload: payload.into() };
            let mut stored = Vec::new();
            entry.encode_header(ledger, &mut stored);
            stored.put_slice(&entry.payload);
            let place = place.index(stored.len());
            prop_assert_eq!(Entry::decode(ledger, stored.clone().into()), Some(entry));
            prop_assert_eq!(Entry::decode(LedgerId::new(8), stored.clone().into()), None);
            prop_assert_eq!(Entry::decode(ledger, stored[..place].to_vec().into()), None);
            stored[place] ^= flip;
            prop_assert_eq!(Entry::decode(ledger, stored.into()), None);
        }
    }
}
