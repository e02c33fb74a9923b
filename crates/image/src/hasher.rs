//! The hash that is used to decide whether a page has changed.
//!
//! Guests and their users choose what pages hold, and a change that keeps a page's hash is never
//! saved. With an ordinary fast hash, seeded or not, anyone can construct such a change. This is
//! POLYVAL, a polynomial over GF(2^128), cut to 64 bits. Whatever two pages are chosen, their hashes
//! are equal for at most one key in 2^56.
//!
//! That holds only while the key is secret, and a few hashes would reveal it. So neither the key
//! nor the hashes leave this process, except through SHA-256 in a layer's id.

use polyval::Polyval;
use polyval::universal_hash::UniversalHash;

use crate::Mode;

/// The hash of a page of zeros, under every key.
pub(crate) const ZEROS: u64 = 0;

/// One memory's key.
pub(crate) struct Hasher(Polyval);

impl Hasher {
    pub fn new(mode: Mode) -> Self {
        let key: [u8; polyval::KEY_SIZE] = match mode {
            Mode::Fastest | Mode::Eager => rand::random(),
            Mode::Portable => *b"not a secret key",
        };
        Self(Polyval::new(&key.into()))
    }

    /// Only inputs of the same length can be told apart by this.
    pub fn hash(&self, bytes: &[u8]) -> u64 {
        let mut polyval = self.0.clone();
        polyval.update_padded(bytes);
        u64::from_le_bytes(*polyval.finalize().first_chunk().expect("a tag has 16 bytes"))
    }
}
