//! One message's encryption: AES-256-GCM, in segments, under a key that no other message has.
//!
//! ```text
//! ┌───────────┬───────────┬───┬───────┬───────┬───┬─────────┐
//! │ segment 0 │ segment 1 │ … │ tag 0 │ tag 1 │ … │ trailer │
//! └───────────┴───────────┴───┴───────┴───────┴───┴─────────┘
//!
//!   key    HMAC-SHA256(data key, trailer ‖ length of the plaintext ‖ place)
//!   nonce  the segment's number
//! ```
//!
//! Two messages share a key only if they have the same place, length and random salt, so a data key
//! does not wear out. A message that is moved, cut short or extended is opened with another key, and
//! a segment that is moved with another nonce.
//!
//! Segments let a task that encrypts 100 MB yield to others. Everything else comes last, so the
//! plaintext is decrypted where it lies.

use driftwood_protocol::{Boot, Position};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, Tag, UnboundKey};
use ring::hmac;
use tokio::task::yield_now;

use crate::Error;
use crate::trailer::{TRAILER_BYTES, Trailer};

/// Fits a core's cache between being copied and being encrypted.
const SEGMENT_BYTES: usize = 256 << 10;
const TAG_BYTES: usize = 16;

/// Where a message is stored.
#[derive(Clone, Copy, Debug)]
pub enum Place<'a> {
    /// In the checkpoint store, with this key.
    Object(&'a str),
    /// In the journal.
    Entry(Boot, Position),
}

/// The size that so many bytes have once they are encrypted.
pub const fn ciphertext_bytes(plaintext_bytes: usize) -> usize {
    plaintext_bytes + segments(plaintext_bytes) * TAG_BYTES + TRAILER_BYTES
}

/// The last segment is never full, so that even an empty message has a tag.
const fn segments(plaintext_bytes: usize) -> usize {
    plaintext_bytes / SEGMENT_BYTES + 1
}

fn plaintext_bytes(ciphertext: usize) -> Option<usize> {
    let rest = ciphertext.checked_sub(ciphertext_bytes(0))?;
    let plaintext = rest - rest / (SEGMENT_BYTES + TAG_BYTES) * TAG_BYTES;
    (ciphertext_bytes(plaintext) == ciphertext).then_some(plaintext)
}

pub async fn encrypt(
    data_key: &hmac::Key,
    trailer: Trailer,
    place: Place<'_>,
    plaintext: &[u8],
    out: &mut [u8],
) {
    assert_eq!(out.len(), ciphertext_bytes(plaintext.len()));
    let key = message_key(data_key, &trailer, plaintext.len(), place);
    let (text, rest) = out.split_at_mut(plaintext.len());
    let (tags, end) = rest.split_at_mut(rest.len() - TRAILER_BYTES);
    end.copy_from_slice(&trailer);
    for (index, tag) in tags.as_chunks_mut::<TAG_BYTES>().0.iter_mut().enumerate() {
        let range = begin_segment(index, text.len()).await;
        let segment = &mut text[range.clone()];
        segment.copy_from_slice(&plaintext[range]);
        let made = key.seal_in_place_separate_tag(nonce(index), Aad::empty(), segment);
        tag.copy_from_slice(made.expect("a segment is short").as_ref());
    }
}

/// Returns the length of the plaintext, which `message` then starts with.
pub async fn decrypt(
    data_key: &hmac::Key,
    trailer: Trailer,
    place: Place<'_>,
    message: &mut [u8],
) -> Result<usize, Error> {
    let length = plaintext_bytes(message.len()).ok_or(Error::Corrupt)?;
    let key = message_key(data_key, &trailer, length, place);
    let (text, rest) = message.split_at_mut(length);
    let tags = &rest.as_chunks::<TAG_BYTES>().0[..segments(length)];
    for (index, &tag) in tags.iter().enumerate() {
        let segment = &mut text[begin_segment(index, length).await];
        key.open_in_place_separate_tag(nonce(index), Aad::empty(), Tag::from(tag), segment, 0..)
            .map_err(|_| Error::Corrupt)?;
    }
    Ok(length)
}

/// Where a segment lies in a plaintext of `length` bytes. Other tasks run between segments.
async fn begin_segment(index: usize, length: usize) -> std::ops::Range<usize> {
    if index > 0 {
        yield_now().await;
    }
    index * SEGMENT_BYTES..length.min((index + 1) * SEGMENT_BYTES)
}

fn message_key(data_key: &hmac::Key, trailer: &Trailer, bytes: usize, place: Place) -> LessSafeKey {
    let mut mac = hmac::Context::with_key(data_key);
    mac.update(trailer);
    mac.update(&(bytes as u64).to_be_bytes());
    match place {
        Place::Object(key) => {
            mac.update(b"o");
            mac.update(key.as_bytes());
        }
        Place::Entry(log, position) => {
            mac.update(b"e");
            mac.update([log.0, position.0].map(u64::to_be_bytes).as_flattened());
        }
    }
    let key = UnboundKey::new(&AES_256_GCM, mac.sign().as_ref());
    LessSafeKey::new(key.expect("a SHA-256 is as long as a key"))
}

fn nonce(segment: usize) -> Nonce {
    let mut nonce = [0; NONCE_LEN];
    nonce[NONCE_LEN - 8..].copy_from_slice(&(segment as u64).to_be_bytes());
    Nonce::assume_unique_for_key(nonce)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Keys;

    const PLACE: Place = Place::Object("layer");

    #[test]
    fn each_size_of_ciphertext_has_one_size_of_plaintext_at_most() {
        let sizes = 0..2 * SEGMENT_BYTES + 100;
        let found = (0..ciphertext_bytes(sizes.end)).filter_map(plaintext_bytes);
        assert!(found.eq(sizes));
    }

    #[tokio::test]
    async fn whole_segments_cannot_be_swapped_or_dropped_even_with_their_tags() {
        let (keys, plaintext) = (Keys::for_tests(), vec![7; 2 * SEGMENT_BYTES]);
        let sound = keys.for_writing().unwrap().encrypt_to_vec(PLACE, &plaintext).await;
        let (text, rest) = sound.split_at(plaintext.len());
        let (first, second) = text.split_at(SEGMENT_BYTES);
        let (tags, trailer) = rest.split_at(3 * TAG_BYTES);
        let tag = |index: usize| &tags[index * TAG_BYTES..][..TAG_BYTES];
        let decrypt = async |parts: &[&[u8]]| keys.decrypt(PLACE, &mut parts.concat()).await.err();

        assert_eq!(decrypt(&[first, second, tag(0), tag(1), tag(2), trailer]).await, None);
        for forged in [
            &[second, first, tag(1), tag(0), tag(2), trailer][..],
            &[first, tag(0), tag(2), trailer],
            &[first, tag(0), tag(1), trailer],
            &[first, tag(0), trailer],
        ] {
            assert_eq!(decrypt(forged).await, Some(Error::Corrupt));
        }
    }
}
