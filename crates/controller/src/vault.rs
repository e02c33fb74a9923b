//! Encrypts the cluster's secrets, data keys, manifests and environments, so that a copy of the
//! metadata store does not give them away.

use driftwood_protocol::control::{CodeKey, Secret};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hmac;
use sha2::{Digest, Sha256};

/// A key that every controller holds and the metadata store does not.
#[derive(Clone, Debug)]
pub struct Vault {
    key: LessSafeKey,
    /// The key that is being replaced. It only decrypts.
    old_key: Option<LessSafeKey>,
    code_key: CodeKey,
}

impl Vault {
    /// Derives the key from `material`, which must be random: it is hashed, not stretched.
    pub fn new(material: &[u8]) -> Self {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &Sha256::digest(material));
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, material), b"compiled code");
        Self {
            key: LessSafeKey::new(key.expect("a SHA-256 is as long as a key")),
            old_key: None,
            code_key: CodeKey(Secret(hex::encode(derived))),
        }
    }

    /// Also reads what the vault of `material` has encrypted. A leader encrypts all of that again.
    #[must_use]
    pub fn replacing(self, material: &[u8]) -> Self {
        Self { old_key: Some(Self::new(material).key), ..self }
    }

    /// The key for compiled code. Executors are given it, and it tells nothing of the vault's own.
    pub fn code_key(&self) -> &CodeKey {
        &self.code_key
    }

    /// Tells vaults apart.
    #[cfg(test)]
    pub(crate) fn fingerprint(&self) -> (&CodeKey, bool) {
        (&self.code_key, self.old_key.is_some())
    }

    /// The nonce, then the ciphertext, then the tag.
    pub(crate) fn encrypt(&self, nonce: [u8; NONCE_LEN], mut text: Vec<u8>) -> Vec<u8> {
        let unique = Nonce::assume_unique_for_key(nonce);
        self.key.seal_in_place_append_tag(unique, Aad::empty(), &mut text).expect("it is short");
        [&nonce[..], &text].concat()
    }

    /// Opens what this vault has encrypted, unless the key is another or a byte has changed.
    pub fn decrypt(&self, encrypted: &[u8]) -> Option<Vec<u8>> {
        open(&self.key, encrypted).or_else(|| self.decrypt_old(encrypted))
    }

    /// The same, only for what is still under the old key.
    pub(crate) fn decrypt_old(&self, encrypted: &[u8]) -> Option<Vec<u8>> {
        open(self.old_key.as_ref()?, encrypted)
    }
}

fn open(key: &LessSafeKey, encrypted: &[u8]) -> Option<Vec<u8>> {
    let (nonce, text) = encrypted.split_first_chunk()?;
    let (nonce, mut text) = (Nonce::assume_unique_for_key(*nonce), text.to_vec());
    key.open_in_place(nonce, Aad::empty(), &mut text).ok().map(|text| text.to_vec())
}
