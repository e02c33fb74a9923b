//! What an operator can change about a program without ending its incarnation.
//!
//! ```text
//!   controller ── Permit ──▶ executor ── EncryptedAccess, before any frame ──▶ anchor
//! ```
//!
//! An anchor may miss what the controller says, and go on serving. It cannot miss what comes on the
//! program's own link, so a program's access travels there.

use std::collections::BTreeMap;

use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::ProgramId;
use crate::control::{Access, BoundSecret, UrlKey};
use crate::naming::Tenure;

/// The most effects that one release can refuse: as many as a program can have under way.
pub const REFUSALS_MAX: usize = 256;

/// What a program's executor is told of it beside its spec.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit {
    /// Passed on to each anchor that it attaches to.
    pub access: EncryptedAccess,
    /// Passed on to the program's host.
    pub hold: Hold,
    /// Told to an anchor that seeks the program by its name.
    #[serde(default)]
    pub tenure: Tenure,
}

/// Names one state of a program's [access](crate::control::Access), and holds no secret.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessVersion {
    /// How often its URL has been rotated.
    pub url_generation: u32,
    /// How often its own secrets have changed, or it has lost its children.
    pub secrets: u64,
}

/// A program's [`Access`] as executors carry it. They do not have the [`UrlKey`], so they can neither read
/// its secrets nor give them to another program.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EncryptedAccess {
    /// Which state of it this is.
    pub version: AccessVersion,
    /// A nonce and AES-256-GCM's output, in hex. Empty if the program has never had a secret.
    secrets: String,
}

impl EncryptedAccess {
    /// Encrypts its secrets for this program.
    pub fn new(key: &UrlKey, program: ProgramId, access: &Access) -> Self {
        let version = access.version();
        if version.secrets == 0 && access.secrets.is_empty() {
            return Self { version, secrets: String::new() };
        }
        Self { version, secrets: encrypt(key, program, &(version.secrets, &access.secrets)) }
    }

    /// The program's own secrets, unless they are not what a controller encrypted for it.
    pub fn secrets(
        &self,
        key: &UrlKey,
        program: ProgramId,
    ) -> Option<BTreeMap<String, BoundSecret>> {
        if self.version.secrets == 0 && self.secrets.is_empty() {
            return Some(BTreeMap::new());
        }
        let (version, secrets): (u64, _) = decrypt(key, program, &self.secrets)?;
        (version == self.version.secrets).then_some(secrets)
    }
}

/// The nonce is a MAC of all that is encrypted, so only equal messages share one.
pub(crate) fn encrypt(key: &UrlKey, program: ProgramId, value: &impl Serialize) -> String {
    let mut text = postcard::to_extend(value, Vec::new()).expect("it is plain data");
    let mac = key.derive("nonce of secrets", program, &text);
    let nonce: [u8; NONCE_LEN] = *mac.first_chunk().expect("a MAC is longer than a nonce");
    cipher(key, program)
        .seal_in_place_append_tag(Nonce::assume_unique_for_key(nonce), Aad::empty(), &mut text)
        .expect("secrets are short");
    hex::encode([&nonce, &text[..]].concat())
}

pub(crate) fn decrypt<T: DeserializeOwned>(
    key: &UrlKey,
    program: ProgramId,
    text: &str,
) -> Option<T> {
    let mut bytes = hex::decode(text).ok()?;
    let (nonce, text) = bytes.split_first_chunk_mut()?;
    let nonce = Nonce::assume_unique_for_key(*nonce);
    postcard::from_bytes(cipher(key, program).open_in_place(nonce, Aad::empty(), text).ok()?).ok()
}

fn cipher(key: &UrlKey, program: ProgramId) -> LessSafeKey {
    let key = UnboundKey::new(&AES_256_GCM, &key.derive("key of secrets", program, &[]));
    LessSafeKey::new(key.expect("a MAC is as long as a key"))
}

/// Whether a program may act on the world. The metadata store holds this too.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    /// It runs and answers users, but its effects and outgoing connections wait.
    Held,
    /// They leave.
    Released {
        /// The keys of the effects that were waiting, and are answered as not sent instead.
        refused: Vec<String>,
    },
    /// It has come from a backup. It is held, and its alarms wait too.
    Restored,
    /// It is held, its clock stands still, and the connections that it has inherited are silent. From level 3 on.
    Paused,
    /// It was paused, and has been released. What it had inherited breaks, and is not sent. From level 4 on.
    Resumed {
        /// As after any release.
        refused: Vec<String>,
    },
    /// A rollback has rewound it only so that it gives its state to other code. It is paused, and its users' input waits
    /// at their anchors too. From level 5 on.
    HandingBack {
        /// Whether that other code is to be held.
        stays_held: bool,
    },
}

impl Hold {
    /// Whether effects must wait.
    pub fn is_held(&self) -> bool {
        self.refused().is_none()
    }

    /// The effects that its release has refused, if it is released.
    pub fn refused(&self) -> Option<&[String]> {
        let (Self::Released { refused } | Self::Resumed { refused }) = self else { return None };
        Some(refused)
    }

    /// Whether alarms must.
    pub fn holds_alarms(&self) -> bool {
        *self == Self::Restored || self.is_paused()
    }

    /// Whether its clock stands still.
    pub fn is_paused(&self) -> bool {
        *self == Self::Paused || self.is_handing_back()
    }

    /// Whether its users' input must wait.
    pub fn is_handing_back(&self) -> bool {
        matches!(self, Self::HandingBack { .. })
    }

    /// Whether there is nothing to say of it.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

impl Default for Hold {
    fn default() -> Self {
        Self::Released { refused: Vec::new() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::control::{Binding, Secret};

    #[test]
    fn secrets_open_only_with_the_key_for_their_program_and_under_their_version() {
        let [key, other_key] = ["one", "two"].map(|it| UrlKey(Secret(it.into())));
        let secret = BoundSecret { value: Secret("canary".into()), binding: Binding::default() };
        let secrets = BTreeMap::from([("TOKEN".to_owned(), secret)]);
        let access = Access { secrets: secrets.clone(), secrets_version: 1, ..Access::default() };
        let mut encrypted = EncryptedAccess::new(&key, ProgramId(1), &access);

        assert!(!encrypted.secrets.contains(&hex::encode("canary")));
        assert_eq!(encrypted.secrets(&key, ProgramId(1)), Some(secrets));
        assert_eq!(encrypted.secrets(&key, ProgramId(2)), None);
        assert_eq!(encrypted.secrets(&other_key, ProgramId(1)), None);
        encrypted.version.secrets = 2;
        assert_eq!(encrypted.secrets(&key, ProgramId(1)), None);
        encrypted.secrets.clear();
        assert_eq!(encrypted.secrets(&key, ProgramId(1)), None);
    }
}
