//! Authenticated encryption of all that goes to the checkpoint store and the journal.
//!
//! The controller decides which keys there are, and each node keeps the last
//! [`KeyRing`](driftwood_protocol::KeyRing) that it was sent in a [`Keys`]. A ciphertext opens only
//! in the [`Place`] that it was made for, whole or by ranges.
//!
//! This crate must not know what it encrypts, nor where keys are stored or when they change.

mod cipher;
mod keys;
mod trailer;

use driftwood_protocol::{KeyId, UnsupportedFormat};

pub use cipher::{Encryptor, MessageKey, Place, ciphertext_bytes};
pub use keys::{Keys, Signature, WriteKey};
pub use trailer::TRAILER_BYTES;

/// Why stored bytes cannot be decrypted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// They are not what the cluster wrote in this place. Another copy may be sound.
    #[error("it was damaged, or not written there by this cluster")]
    Corrupt,
    /// Nothing is known about them yet. Try again.
    #[error("no controller has sent this node the cluster's keys yet")]
    NoKeys,
    /// The cluster has such a key, and they may well be sound. Try again.
    #[error("it is encrypted with key {0}, which no controller has sent this node yet")]
    KeyNotReceived(KeyId),
    /// The cluster wrote them, with another version of Driftwood.
    #[error(transparent)]
    Unsupported(#[from] UnsupportedFormat),
}
