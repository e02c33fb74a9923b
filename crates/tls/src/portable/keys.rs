//! Protects the records of one direction (RFC 8446, section 5.2; RFC 5288; RFC 7905).
//!
//! ```text
//!   TLS 1.3               23   3 3 length |                 [data, type, zeros] tag
//!   TLS 1.2, AES-GCM      type 3 3 length | 8 bytes of nonce [data]             tag
//!   TLS 1.2, ChaCha20     type 3 3 length |                 [data]              tag
//! ```

use std::io;

use ring::aead::{self, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use ring::hkdf;
use rustls::ConnectionTrafficSecrets;
use serde::{Deserialize, Serialize};

use super::records::{APPLICATION_DATA, HEADER_BYTES};

const TAG_BYTES: usize = 16;
const EXPLICIT_NONCE_BYTES: usize = 8;
/// How many records one AES-GCM key may protect (RFC 8446, section 5.5). rustls has the same limit.
const AES_RECORDS_MAX: u64 = 1 << 24;
const AES_BLOCK_BYTES: usize = 16;
/// What that many full records hold, which is what the limit is derived from.
pub(super) const AES_BLOCKS_MAX: u64 = AES_RECORDS_MAX << 10;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Cipher {
    Aes128Gcm,
    Aes256Gcm,
    ChaCha20Poly1305,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Keys {
    cipher: Cipher,
    key: Vec<u8>,
    iv: [u8; NONCE_LEN],
    /// The number of the next record. Using one twice would give the key away.
    pub(super) sequence: u64,
    /// What the next key is derived from. Only TLS 1.3 has one.
    secret: Option<Vec<u8>>,
    /// How many blocks this key has encrypted. TLS 1.2 cannot replace a key, so there a short
    /// record must not count as a full one.
    pub(super) sealed_blocks: u64,
    /// Made when it is first needed, so that taking over many idle connections is quick.
    #[serde(skip)]
    expanded: Option<LessSafeKey>,
}

impl Keys {
    pub fn new(
        (sequence, extracted): (u64, ConnectionTrafficSecrets),
        secret: Option<Vec<u8>>,
    ) -> io::Result<Self> {
        let (cipher, key, iv) = match extracted {
            ConnectionTrafficSecrets::Aes128Gcm { key, iv } => (Cipher::Aes128Gcm, key, iv),
            ConnectionTrafficSecrets::Aes256Gcm { key, iv } => (Cipher::Aes256Gcm, key, iv),
            ConnectionTrafficSecrets::Chacha20Poly1305 { key, iv } => {
                (Cipher::ChaCha20Poly1305, key, iv)
            }
            _ => return Err(io::Error::other("the handshake chose an unknown cipher")),
        };
        let (key, iv) = (key.as_ref().to_vec(), iv.as_ref().try_into().map_err(io::Error::other)?);
        Ok(Self { cipher, key, iv, sequence, secret, sealed_blocks: 0, expanded: None })
    }

    pub fn is_tls_13(&self) -> bool {
        self.secret.is_some()
    }

    /// Whether only one more record may be sealed, to update the key or to close the connection.
    pub fn is_worn_out(&self) -> bool {
        match self.cipher {
            Cipher::ChaCha20Poly1305 => self.sequence >= u64::MAX - 1,
            _ if self.is_tls_13() => self.sequence >= AES_RECORDS_MAX - 1,
            _ => self.sealed_blocks >= AES_BLOCKS_MAX,
        }
    }

    /// Goes on to the next key (RFC 8446, section 7.2). Fails under TLS 1.2.
    pub fn update(&mut self) -> Option<()> {
        let old = self.secret.as_mut()?;
        let secret = expand_label(old, "traffic upd", old.len())?;
        self.key = expand_label(&secret, "key", self.key.len())?;
        self.iv = expand_label(&secret, "iv", NONCE_LEN)?.try_into().ok()?;
        (self.sequence, self.secret, self.expanded) = (0, Some(secret), None);
        Some(())
    }

    /// Appends one record to `out`.
    pub fn seal(&mut self, kind: u8, data: &[u8], out: &mut Vec<u8>) -> Option<()> {
        let (nonce, explicit_bytes) = (self.nonce(), self.explicit_nonce_bytes());
        let inner_kind = if self.is_tls_13() { &[kind][..] } else { &[] };
        let length = explicit_bytes + data.len() + inner_kind.len() + TAG_BYTES;
        let header = header(if self.is_tls_13() { APPLICATION_DATA } else { kind }, length)?;
        let (aad, aad_bytes) = self.additional_data(header, data.len())?;

        // The tag takes one more.
        self.sealed_blocks += data.len().div_ceil(AES_BLOCK_BYTES) as u64 + 1;
        out.reserve(HEADER_BYTES + length);
        out.extend_from_slice(&header);
        out.extend_from_slice(&nonce[NONCE_LEN - explicit_bytes..]);
        let start = out.len();
        out.extend_from_slice(data);
        out.extend_from_slice(inner_kind);
        let (nonce, aad) = (Nonce::assume_unique_for_key(nonce), Aad::from(&aad[..aad_bytes]));
        let tag = self.next_use()?.seal_in_place_separate_tag(nonce, aad, &mut out[start..]);
        out.extend_from_slice(tag.ok()?.as_ref());
        Some(())
    }

    /// The type and the data of a whole record, unless it is not the peer's next.
    pub fn open<'a>(&mut self, record: &'a mut [u8]) -> Option<(u8, &'a [u8])> {
        let (&mut header, body) = record.split_first_chunk_mut()?;
        let (explicit, body) = body.split_at_mut_checked(self.explicit_nonce_bytes())?;
        let mut nonce = self.nonce();
        nonce[NONCE_LEN - explicit.len()..].copy_from_slice(explicit);
        let (aad, aad_bytes) = self.additional_data(header, body.len().checked_sub(TAG_BYTES)?)?;
        let (nonce, aad) = (Nonce::assume_unique_for_key(nonce), Aad::from(&aad[..aad_bytes]));
        let data = self.next_use()?.open_in_place(nonce, aad, body).ok()?;
        if !self.is_tls_13() {
            return Some((header[0], data));
        }
        let end = data.iter().rposition(|byte| *byte != 0)?;
        (header[0] == APPLICATION_DATA).then(|| (data[end], &data[..end]))
    }

    fn explicit_nonce_bytes(&self) -> usize {
        let has_none = self.is_tls_13() || self.cipher == Cipher::ChaCha20Poly1305;
        if has_none { 0 } else { EXPLICIT_NONCE_BYTES }
    }

    fn nonce(&self) -> [u8; NONCE_LEN] {
        let mut nonce = self.iv;
        let sequence = self.sequence.to_le_bytes();
        nonce.iter_mut().rev().zip(sequence).for_each(|(byte, count)| *byte ^= count);
        nonce
    }

    /// What is authenticated beside the data, and how long that is.
    fn additional_data(
        &self,
        outer: [u8; HEADER_BYTES],
        data_bytes: usize,
    ) -> Option<([u8; 13], usize)> {
        let mut aad = [0; 13];
        if self.is_tls_13() {
            aad[..HEADER_BYTES].copy_from_slice(&outer);
            return Some((aad, HEADER_BYTES));
        }
        aad[..8].copy_from_slice(&self.sequence.to_be_bytes());
        aad[8..11].copy_from_slice(&outer[..3]);
        aad[11..].copy_from_slice(&u16::try_from(data_bytes).ok()?.to_be_bytes());
        Some((aad, aad.len()))
    }

    /// Counts a record, and gives the key for it.
    fn next_use(&mut self) -> Option<&LessSafeKey> {
        self.sequence = self.sequence.checked_add(1)?;
        if self.expanded.is_none() {
            let algorithm = match self.cipher {
                Cipher::Aes128Gcm => &aead::AES_128_GCM,
                Cipher::Aes256Gcm => &aead::AES_256_GCM,
                Cipher::ChaCha20Poly1305 => &aead::CHACHA20_POLY1305,
            };
            self.expanded = Some(LessSafeKey::new(UnboundKey::new(algorithm, &self.key).ok()?));
        }
        self.expanded.as_ref()
    }
}

fn header(kind: u8, length: usize) -> Option<[u8; HEADER_BYTES]> {
    let [high, low] = u16::try_from(length).ok()?.to_be_bytes();
    Some([kind, 3, 3, high, low])
}

/// `HKDF-Expand-Label` with no context. A secret is as long as its suite's hash.
fn expand_label(secret: &[u8], label: &str, length: usize) -> Option<Vec<u8>> {
    struct Length(usize);
    impl hkdf::KeyType for Length {
        fn len(&self) -> usize {
            self.0
        }
    }
    let hash = if secret.len() == 48 { hkdf::HKDF_SHA384 } else { hkdf::HKDF_SHA256 };
    let label = format!("tls13 {label}");
    let lengths = [0, u8::try_from(length).ok()?, u8::try_from(label.len()).ok()?];
    let (secret, mut out) = (hkdf::Prk::new_less_safe(hash, secret), vec![0; length]);
    secret.expand(&[&lengths, label.as_bytes(), &[0]], Length(length)).ok()?.fill(&mut out).ok()?;
    Some(out)
}
