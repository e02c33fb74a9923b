//! The last bytes of every ciphertext, which say how to decrypt it.
//!
//! ```text
//! ┌──────────┬─────────┬─────────────┬───────────┐
//! │ salt     │ version │ key id      │ signature │
//! │ 12 bytes │ u8      │ u32, big-e. │ 8 bytes   │
//! └──────────┴─────────┴─────────────┴───────────┘
//!            └───────────── label ───────────────┘
//! ```
//!
//! The signature is the start of an HMAC-SHA256 of the version and the id, under the ring's label
//! key. A reader waits for a key that it lacks, and leaves alone a version that it does not know. So
//! neither may be believed on the strength of a checksum, which whoever changed them could mend.
//!
//! The label is the same at every format level. The rest is that of levels 1 and 2.

use driftwood_protocol::{FormatLevel, KeyId};
use ring::hmac;

pub const SALT_BYTES: usize = 12;
const FIELDS_BYTES: usize = 5;
const SIGNATURE_BYTES: usize = 8;
const LABEL_BYTES: usize = FIELDS_BYTES + SIGNATURE_BYTES;

/// How much of a ciphertext's end it takes to tell which key it is under.
pub const TRAILER_BYTES: usize = SALT_BYTES + LABEL_BYTES;

pub type Trailer = [u8; TRAILER_BYTES];

#[derive(Clone, Copy, Debug)]
pub struct Label([u8; LABEL_BYTES]);

impl Label {
    pub fn new(label_key: &hmac::Key, level: FormatLevel, id: KeyId) -> Self {
        let id = u32::try_from(id.0).expect("keys are added one at a time, by hand");
        let mut label = [level.version(); LABEL_BYTES];
        let (fields, signature) = label.split_at_mut(FIELDS_BYTES);
        fields[1..].copy_from_slice(&id.to_be_bytes());
        signature.copy_from_slice(&hmac::sign(label_key, fields).as_ref()[..SIGNATURE_BYTES]);
        Self(label)
    }

    pub fn of(trailer: &Trailer) -> Self {
        Self(*trailer.last_chunk().expect("a trailer ends with its label"))
    }

    pub fn trailer(self, salt: [u8; SALT_BYTES]) -> Trailer {
        let mut trailer = [0; TRAILER_BYTES];
        trailer[..SALT_BYTES].copy_from_slice(&salt);
        trailer[SALT_BYTES..].copy_from_slice(&self.0);
        trailer
    }

    pub fn version(self) -> u8 {
        self.0[0]
    }

    pub fn key(self) -> KeyId {
        let [_, a, b, c, d, ..] = self.0;
        KeyId(u32::from_be_bytes([a, b, c, d]).into())
    }

    /// Takes the same time wherever the signature is wrong.
    pub fn is_genuine(self, label_key: &hmac::Key) -> bool {
        let (fields, signature) = self.0.split_at(FIELDS_BYTES);
        let expected = hmac::sign(label_key, fields);
        signature.iter().zip(expected.as_ref()).fold(0, |bits, (a, b)| bits | (a ^ b)) == 0
    }
}
