//! Decrypts what Driftwood 0.3.0 wrote, at format level 1. **It is frozen.**
//!
//! ```text
//! ┌───────────┬───────────┬───┬───────┬───────┬───┬─────────┐
//! │ segment 0 │ segment 1 │ … │ tag 0 │ tag 1 │ … │ trailer │
//! └───────────┴───────────┴───┴───────┴───────┴───┴─────────┘
//!
//!   segment  256 KiB, except that the last is always shorter, and may be empty
//!   key      HMAC-SHA256(data key, trailer ‖ length of the plaintext ‖ place)
//!   nonce    the segment's number
//! ```

use ring::aead::{Aad, Tag};
use ring::hmac;
use tokio::task::yield_now;

use super::{Place, TAG_BYTES, aes, derive, nonce};
use crate::Error;
use crate::trailer::{TRAILER_BYTES, Trailer};

const SEGMENT_BYTES: usize = 256 << 10;

fn segments(plaintext_bytes: usize) -> usize {
    plaintext_bytes / SEGMENT_BYTES + 1
}

fn plaintext_bytes(ciphertext: usize) -> Option<usize> {
    let rest = ciphertext.checked_sub(TAG_BYTES + TRAILER_BYTES)?;
    let plaintext = rest - rest / (SEGMENT_BYTES + TAG_BYTES) * TAG_BYTES;
    (plaintext + segments(plaintext) * TAG_BYTES + TRAILER_BYTES == ciphertext).then_some(plaintext)
}

/// Returns the length of the plaintext, which `message` then starts with.
pub async fn decrypt(
    data_key: &hmac::Key,
    trailer: &Trailer,
    place: Place<'_>,
    message: &mut [u8],
) -> Result<usize, Error> {
    let length = plaintext_bytes(message.len()).ok_or(Error::Corrupt)?;
    let key = aes(&derive(data_key, &[trailer, &(length as u64).to_be_bytes()], place));
    let (text, rest) = message.split_at_mut(length);
    let tags = &rest.as_chunks::<TAG_BYTES>().0[..segments(length)];
    for (index, &tag) in tags.iter().enumerate() {
        if index > 0 {
            yield_now().await;
        }
        let segment = &mut text[index * SEGMENT_BYTES..length.min((index + 1) * SEGMENT_BYTES)];
        key.open_in_place_separate_tag(nonce(index), Aad::empty(), Tag::from(tag), segment, 0..)
            .map_err(|_| Error::Corrupt)?;
    }
    Ok(length)
}
