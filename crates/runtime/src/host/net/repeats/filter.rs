//! A Bloom filter: a set of fixed size that may claim a hash it was never given, but never denies one.

use bytes::Bytes;

use crate::format::{Convert, Malformed, require};

/// After 10,000 hashes it claims 1 in 6,000 of all others, and after 50,000, 1 in 65.
const BYTES: usize = 64 << 10;
const PROBES: u32 = 3;

/// Takes no room until it is given a hash.
#[derive(Default)]
pub(super) struct Filter(Vec<u8>);

impl Filter {
    pub fn insert(&mut self, hash: u64) {
        self.0.resize(BYTES, 0);
        probes(hash).for_each(|(at, bit)| self.0[at] |= bit);
    }

    pub fn may_contain(&self, hash: u64) -> bool {
        probes(hash).all(|(at, bit)| self.0.get(at).is_some_and(|byte| byte & bit != 0))
    }
}

/// Each takes 19 bits of the hash: 16 for a byte, and 3 for a bit in it.
fn probes(hash: u64) -> impl Iterator<Item = (usize, u8)> {
    (0..PROBES).map(move |probe| {
        let [low, high, bit, ..] = (hash >> (19 * probe)).to_le_bytes();
        (u16::from_le_bytes([low, high]).into(), 1 << (bit % 8))
    })
}

impl Convert<Bytes> for Filter {
    fn store(&self) -> Bytes {
        self.0.store()
    }

    fn load(stored: Bytes) -> Result<Self, Malformed> {
        require(matches!(stored.len(), 0 | BYTES), "a filter has the wrong size")?;
        Ok(Self(stored.into()))
    }
}
