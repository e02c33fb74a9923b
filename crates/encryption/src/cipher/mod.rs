//! One message's encryption: AES-256-GCM, in segments, under a key that no other message has.
//!
//! ```text
//! ┌───────────┬───────┬───────────┬───────┬───┬─────────┐
//! │ segment 0 │ tag 0 │ segment 1 │ tag 1 │ … │ trailer │
//! └───────────┴───────┴───────────┴───────┴───┴─────────┘
//!
//!   segment  4 KiB, except that the last is always shorter, and may be empty
//!   key      HMAC-SHA256(data key, trailer ‖ place)
//!   nonce    the segment's number
//! ```
//!
//! Two messages share a key only if they have the same place and random salt, so a data key does not
//! wear out. A message that is moved is opened with another key, and a segment that is moved with another
//! nonce. Only the true last segment is short, so a message that is cut or extended does not open.
//!
//! Any range can be read from the segments that hold it, and a message can be written before its length
//! is known.

pub(crate) mod v1;

use std::ops::Range;

use driftwood_protocol::{Boot, Position};
use ring::aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, Tag, UnboundKey};
use ring::hmac;
use tokio::task::yield_now;

use crate::Error;
use crate::trailer::{TRAILER_BYTES, Trailer};

/// A page fault reads a block of about 6 KB, and decrypts the segments that it lies in.
const SEGMENT_BYTES: usize = 4 << 10;
const TAG_BYTES: usize = 16;
const STORED_SEGMENT_BYTES: usize = SEGMENT_BYTES + TAG_BYTES;
/// Other tasks run after each so many segments, which take about a tenth of a millisecond.
const SEGMENTS_AT_ONCE: usize = 64;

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
    plaintext_bytes + (plaintext_bytes / SEGMENT_BYTES + 1) * TAG_BYTES + TRAILER_BYTES
}

fn plaintext_bytes(ciphertext: usize) -> Option<usize> {
    let rest = ciphertext.checked_sub(ciphertext_bytes(0))?;
    let plaintext = rest - rest / STORED_SEGMENT_BYTES * TAG_BYTES;
    (ciphertext_bytes(plaintext) == ciphertext).then_some(plaintext)
}

/// Opens one message, and nothing else.
pub struct MessageKey {
    secret: [u8; 32],
    key: LessSafeKey,
    plaintext_bytes: usize,
}

/// Makes any range of one new message's ciphertext. It must always be given the same plaintext.
pub struct Encryptor {
    pub(crate) key: MessageKey,
    pub(crate) trailer: Trailer,
}

impl Encryptor {
    /// Which bytes of the plaintext it takes to make `stored`.
    pub fn plaintext_range(&self, stored: &Range<usize>) -> Range<usize> {
        let bytes = self.key.plaintext_bytes;
        let first = (stored.start / STORED_SEGMENT_BYTES).min(bytes / SEGMENT_BYTES);
        first * SEGMENT_BYTES..bytes.min(stored.end.div_ceil(STORED_SEGMENT_BYTES) * SEGMENT_BYTES)
    }

    /// The bytes `stored` of the ciphertext, from their [`Self::plaintext_range`].
    pub fn encrypt(&self, stored: Range<usize>, plaintext: &[u8]) -> Vec<u8> {
        let range = self.plaintext_range(&stored);
        assert_eq!(plaintext.len(), range.len());
        let (first, is_end) = (range.start / SEGMENT_BYTES, range.end == self.key.plaintext_bytes);
        let (whole, short) = plaintext.as_chunks::<SEGMENT_BYTES>();
        let segments = whole.iter().map(|it| &it[..]).chain(is_end.then_some(short));
        let mut out = Vec::with_capacity(ciphertext_bytes(plaintext.len()));
        for (index, segment) in (first..).zip(segments) {
            let start = out.len();
            out.extend_from_slice(segment);
            let tag = self.key.seal(index, &mut out[start..]);
            out.extend_from_slice(tag.as_ref());
        }
        out.extend_from_slice(&self.trailer);
        out.drain(..stored.start - first * STORED_SEGMENT_BYTES);
        out.truncate(stored.len());
        out
    }
}

impl MessageKey {
    /// That of the message at `place` which has so many bytes and ends in `trailer`.
    pub(crate) fn new(
        data_key: &hmac::Key,
        trailer: &Trailer,
        place: Place<'_>,
        ciphertext_bytes: usize,
    ) -> Result<Self, Error> {
        let plaintext_bytes = plaintext_bytes(ciphertext_bytes).ok_or(Error::Corrupt)?;
        Ok(Self::import((derive(data_key, &[trailer], place), plaintext_bytes)))
    }

    /// All that another process needs to open this message. It tells nothing of the data key.
    pub fn export(&self) -> ([u8; 32], usize) {
        (self.secret, self.plaintext_bytes)
    }

    /// The key that was [exported](Self::export).
    pub fn import((secret, plaintext_bytes): ([u8; 32], usize)) -> Self {
        Self { secret, key: aes(&secret), plaintext_bytes }
    }

    /// The length of the message's plaintext. Only reading its end shows that this is true.
    pub fn plaintext_bytes(&self) -> usize {
        self.plaintext_bytes
    }

    /// Which bytes of the ciphertext it takes to read `range` of the plaintext.
    ///
    /// # Panics
    ///
    /// If the plaintext has no such range.
    pub fn stored_range(&self, range: &Range<usize>) -> Range<usize> {
        assert!(range.start <= range.end && range.end <= self.plaintext_bytes);
        let end = match range.end == self.plaintext_bytes {
            true => usize::MAX,
            false => range.end.div_ceil(SEGMENT_BYTES) * STORED_SEGMENT_BYTES,
        };
        let segments_end = ciphertext_bytes(self.plaintext_bytes) - TRAILER_BYTES;
        range.start / SEGMENT_BYTES * STORED_SEGMENT_BYTES..end.min(segments_end)
    }

    /// Decrypts in place `stored`, which is the [`Self::stored_range`] of `range`, and returns that range.
    pub fn open<'a>(&self, range: Range<usize>, stored: &'a mut [u8]) -> Result<&'a [u8], Error> {
        if stored.len() != self.stored_range(&range).len() {
            return Err(Error::Corrupt);
        }
        let segments = 0..stored.len().div_ceil(STORED_SEGMENT_BYTES);
        self.open_segments(range.start / SEGMENT_BYTES, segments, stored)?;
        Ok(&stored[range.start % SEGMENT_BYTES..][..range.len()])
    }

    /// Decrypts all of `message`, which then starts with the plaintext.
    pub(crate) async fn decrypt(&self, message: &mut [u8]) -> Result<usize, Error> {
        let stored = &mut message[self.stored_range(&(0..self.plaintext_bytes))];
        let segments = stored.len().div_ceil(STORED_SEGMENT_BYTES);
        for from in (0..segments).step_by(SEGMENTS_AT_ONCE) {
            pause_before(from).await;
            self.open_segments(0, from..segments.min(from + SEGMENTS_AT_ONCE), stored)?;
        }
        Ok(self.plaintext_bytes)
    }

    pub(crate) async fn encrypt(&self, plaintext: &[u8], trailer: &Trailer, out: &mut [u8]) {
        assert_eq!(plaintext.len(), self.plaintext_bytes);
        let (stored, end) = out.split_last_chunk_mut().expect("it has room for a trailer");
        *end = *trailer;
        for (index, stored) in stored.chunks_mut(STORED_SEGMENT_BYTES).enumerate() {
            pause_before(index).await;
            let (text, tag) = stored.split_at_mut(stored.len() - TAG_BYTES);
            text.copy_from_slice(&plaintext[index * SEGMENT_BYTES..][..text.len()]);
            tag.copy_from_slice(self.seal(index, text).as_ref());
        }
    }

    fn seal(&self, index: usize, segment: &mut [u8]) -> Tag {
        let tag = self.key.seal_in_place_separate_tag(nonce(index), Aad::empty(), segment);
        tag.expect("a segment is short")
    }

    /// Opens some `segments` of `stored`, which begins with the message's segment `first`. Each moves down
    /// over the tags before it.
    fn open_segments(
        &self,
        first: usize,
        segments: Range<usize>,
        stored: &mut [u8],
    ) -> Result<(), Error> {
        for index in segments {
            let end = stored.len().min((index + 1) * STORED_SEGMENT_BYTES);
            let within = &mut stored[index * SEGMENT_BYTES..end];
            self.key
                .open_within(nonce(first + index), Aad::empty(), within, index * TAG_BYTES..)
                .map_err(|_| Error::Corrupt)?;
        }
        Ok(())
    }
}

async fn pause_before(segment: usize) {
    if segment > 0 && segment.is_multiple_of(SEGMENTS_AT_ONCE) {
        yield_now().await;
    }
}

/// The key of the message at `place` that `facts` describe.
fn derive(data_key: &hmac::Key, facts: &[&[u8]], place: Place) -> [u8; 32] {
    let mut mac = hmac::Context::with_key(data_key);
    facts.iter().for_each(|fact| mac.update(fact));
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
    mac.sign().as_ref().try_into().expect("it is a SHA-256")
}

fn aes(secret: &[u8; 32]) -> LessSafeKey {
    LessSafeKey::new(UnboundKey::new(&AES_256_GCM, secret).expect("it is as long as a key"))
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
        let sizes = 0..3 * SEGMENT_BYTES + 100;
        let found = (0..ciphertext_bytes(sizes.end)).filter_map(plaintext_bytes);
        assert!(found.eq(sizes));
    }

    #[tokio::test]
    async fn a_ciphertext_that_is_made_in_pieces_of_any_size_opens_whole() {
        let keys = Keys::for_tests();
        for bytes in [0, 1, SEGMENT_BYTES - 1, SEGMENT_BYTES, 2 * SEGMENT_BYTES + 7] {
            let plaintext = Vec::from_iter((0..=250).cycle().take(bytes));
            let (encryptor, size) =
                (keys.for_writing().unwrap().begin(PLACE, bytes), ciphertext_bytes(bytes));
            for step in [7, SEGMENT_BYTES, STORED_SEGMENT_BYTES, size] {
                let piece = |start: usize| {
                    let stored = start..size.min(start + step);
                    encryptor
                        .encrypt(stored.clone(), &plaintext[encryptor.plaintext_range(&stored)])
                };
                let mut message = Vec::from_iter((0..size).step_by(step).flat_map(piece));
                assert_eq!(keys.decrypt(PLACE, &mut message).await.unwrap().0, bytes);
                assert_eq!(message[..bytes], plaintext);
            }
        }
    }

    #[tokio::test]
    async fn whole_segments_cannot_be_swapped_dropped_or_added_even_with_their_tags() {
        let (keys, plaintext) = (Keys::for_tests(), vec![7; 2 * SEGMENT_BYTES]);
        let sound = keys.for_writing().unwrap().encrypt_to_vec(PLACE, &plaintext).await;
        let (first, rest) = sound.split_at(STORED_SEGMENT_BYTES);
        let (second, rest) = rest.split_at(STORED_SEGMENT_BYTES);
        let (last, trailer) = rest.split_at(TAG_BYTES);
        let decrypt = async |parts: &[&[u8]]| keys.decrypt(PLACE, &mut parts.concat()).await.err();

        assert_eq!(decrypt(&[first, second, last, trailer]).await, None);
        for forged in [
            &[second, first, last, trailer][..],
            &[first, last, trailer],
            &[first, second, trailer],
            &[first, second, second, last, trailer],
            &[last, trailer],
        ] {
            assert_eq!(decrypt(forged).await, Some(Error::Corrupt));
        }
    }
}
