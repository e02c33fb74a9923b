//! A name that has tickets, and no program yet.

use std::ops::RangeInclusive;

use driftwood_protocol::naming::Tenure;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

/// Stands for a name in a record's key. The name itself may be personal data, and is any text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NameDigest(pub u128);

impl NameDigest {
    pub fn of(name: &str) -> Self {
        let app = name.split_once('/').map_or("", |(app, _)| app);
        Self(Self::all_of(app).start().0 | half_digest(name))
    }

    /// The same for all of an app's names.
    pub fn app(self) -> u128 {
        self.0 >> 64
    }

    /// Those of an app's names, which share their first half.
    pub fn all_of(app: &str) -> RangeInclusive<Self> {
        let first = half_digest(app) << 64;
        Self(first)..=Self(first | u128::from(u64::MAX))
    }
}

fn half_digest(text: &str) -> u128 {
    u64::from_be_bytes(*Sha256::digest(text).first_chunk().expect("it is longer")).into()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    /// What those tickets carry, and the name's next program gets.
    pub tenure: Tenure,
    /// When the last of them expires, since 1970.
    pub until_ms: u64,
}
