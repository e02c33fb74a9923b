//! What is kept of a secret that has been changed or removed.
//!
//! A server may have repeated it, and a history has that answer for as long as it is kept. So `trace` must still know
//! the value when it sees it, though nobody may be able to read it any more.

use serde::{Deserialize, Serialize};

/// Ten days of a token that is replaced every hour.
pub const FORMER_SECRETS_MAX: usize = 256;

/// A secret's length, a hash of 64 bits, and whether it has a space.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fingerprint(pub u32, pub u64, pub bool);

/// Those of one app, or of one program.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FormerSecrets {
    /// Each with the date until which it was in use, in milliseconds since 1970. The oldest is first.
    pub kept: Vec<(Fingerprint, u64)>,
    /// One that there was no room for was in use until this date.
    pub forgotten_until_ms: Option<u64>,
}

impl FormerSecrets {
    /// These are out of use from now on.
    pub fn add(&mut self, fingerprints: impl IntoIterator<Item = Fingerprint>, now_ms: u64) {
        for fingerprint in fingerprints {
            self.kept.retain(|it| it.0 != fingerprint);
            self.kept.push((fingerprint, now_ms));
        }
        self.keep_newest(FORMER_SECRETS_MAX);
    }

    /// Forgets all but so many.
    pub fn keep_newest(&mut self, count: usize) {
        let forgotten = self.kept.drain(..self.kept.len().saturating_sub(count));
        self.forgotten_until_ms = self.forgotten_until_ms.max(forgotten.map(|it| it.1).max());
    }

    /// Whether there has never been one.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}
