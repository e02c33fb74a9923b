//! Which keys the metadata store holds, as far as a controller has read or written them.
//!
//! It has what a commit must expect of each key, and the sum of the records' checksums. The lease has
//! that sum too, so comparing the two shows whether the controller has missed anything.

use std::collections::BTreeMap;

use driftwood_metadata::{Expect, Version};
use xxhash_rust::xxh3::xxh3_128;

use crate::records::checksum;

#[derive(Default)]
pub struct Inventory {
    /// By the hash of the path, which takes a third of the memory that the path would.
    keys: BTreeMap<u128, Entry>,
    sum: u64,
}

struct Entry {
    version: Version,
    checksum: u64,
}

impl Inventory {
    pub fn sum(&self) -> u64 {
        self.sum
    }

    pub fn expect(&self, path: &str) -> Expect {
        self.keys.get(&xxh3_128(path.as_bytes())).map(|it| it.version).into()
    }

    /// The store holds this under `path`, or nothing.
    pub fn note(&mut self, path: &str, found: Option<(&[u8], Version)>) {
        let hash = xxh3_128(path.as_bytes());
        let old = match found {
            Some((value, version)) => {
                let checksum = checksum(path, value);
                self.sum = self.sum.wrapping_add(checksum);
                self.keys.insert(hash, Entry { version, checksum })
            }
            None => self.keys.remove(&hash),
        };
        self.sum = self.sum.wrapping_sub(old.map_or(0, |it| it.checksum));
    }
}
