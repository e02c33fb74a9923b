//! A name that has tickets, and no program yet.

use driftwood_protocol::naming::Tenure;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Stands for a name in a record's key. The name itself may be personal data, and is any text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NameDigest(pub u128);

impl NameDigest {
    pub fn of(name: &str) -> Self {
        Self(u128::from_be_bytes(*Sha256::digest(name).first_chunk().expect("it is longer")))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// What those tickets carry, and the name's next program gets.
    pub tenure: Tenure,
    /// When the last of them expires, since 1970.
    pub until_ms: u64,
}
