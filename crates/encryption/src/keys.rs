//! The keys that a node has been sent.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::{Arc, Weak};

use driftwood_protocol::control::Secret;
use driftwood_protocol::{FormatLevel, KeyId, KeyProgress, KeyRing};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use ring::hmac;
use tokio::sync::watch;

use crate::trailer::{Label, Trailer};
use crate::{Encryptor, Error, MessageKey, Place, cipher, ciphertext_bytes};

/// See [`Keys::sign`].
pub type Signature = [u8; 32];

/// A node's copy of the cluster's key ring, which it starts without. Clones share it.
#[derive(Clone)]
pub struct Keys {
    ring: watch::Sender<Option<Ring>>,
    salts: Arc<Mutex<StdRng>>,
}

struct Ring {
    keys: BTreeMap<KeyId, hmac::Key>,
    label_key: hmac::Key,
    current: Arc<WriteKey>,
    /// Keys that were current before, for as long as somebody may be writing with them.
    previous: Vec<Weak<WriteKey>>,
}

/// The key that was current when it was asked for. Hold it until what it encrypted is stored: it
/// counts as in use until then, and so is not retired.
pub struct WriteKey {
    key: hmac::Key,
    label: Label,
    salts: Arc<Mutex<StdRng>>,
}

impl Keys {
    /// No keys yet. `salts` must differ from one process to the next.
    pub fn new(salts: StdRng) -> Self {
        Self { ring: watch::Sender::new(None), salts: Arc::new(Mutex::new(salts)) }
    }

    /// A ring that anybody can know, for stores that belong to no cluster.
    pub fn for_tests() -> Self {
        let keys = Self::new(StdRng::seed_from_u64(0));
        keys.set(&Self::ring_for_tests());
        keys
    }

    /// That ring.
    pub fn ring_for_tests() -> KeyRing {
        KeyRing::new(Secret("first".into()), Secret("label".into()))
    }

    /// Reads with the keys of `ring` from now on, and writes with its current one. A ring
    /// that lacks its own current key is ignored.
    pub fn set(&self, ring: &KeyRing) {
        self.set_as_level(ring, FormatLevel::CURRENT);
    }

    /// The same for tests, which label what they write as another release would.
    pub fn set_as_level(&self, ring: &KeyRing, level: FormatLevel) {
        let prepare = |secret: &Secret| hmac::Key::new(hmac::HMAC_SHA256, secret.0.as_bytes());
        let Some(key) = ring.keys.get(&ring.current).map(prepare) else { return };
        let keys = ring.keys.iter().map(|(&id, secret)| (id, prepare(secret))).collect();
        let label_key = prepare(&ring.label_key);
        let label = Label::new(&label_key, level, ring.current);
        let current = Arc::new(WriteKey { key, label, salts: self.salts.clone() });
        self.ring.send_modify(|ring| {
            let mut previous = ring.take().map_or_else(Vec::new, |mut old| {
                old.previous.push(Arc::downgrade(&old.current));
                old.previous
            });
            previous.retain(|key| key.strong_count() > 0);
            *ring = Some(Ring { keys, label_key, current, previous });
        });
    }

    /// What to tell the controller.
    pub fn progress(&self) -> KeyProgress {
        let Some(ring) = &*self.ring.borrow() else { return KeyProgress::default() };
        let held = ring.previous.iter().filter_map(Weak::upgrade).map(|key| key.label.key());
        let writes = held.fold(ring.current.label.key(), KeyId::min);
        KeyProgress { reads: ring.newest(), writes }
    }

    /// The current key.
    pub fn for_writing(&self) -> Result<Arc<WriteKey>, Error> {
        Ok(self.ring.borrow().as_ref().ok_or(Error::NoKeys)?.current.clone())
    }

    /// The current key, once there is one.
    pub async fn wait_for_writing(&self) -> Arc<WriteKey> {
        loop {
            match self.for_writing() {
                Ok(key) => return key,
                Err(_) => _ = self.ring.subscribe().wait_for(Option::is_some).await,
            }
        }
    }

    /// Whether `id` has been replaced as the key to write with.
    pub fn is_old(&self, id: KeyId) -> bool {
        self.for_writing().is_ok_and(|current| id < current.label.key())
    }

    /// Which key a ciphertext is under, from its last [`TRAILER_BYTES`](crate::TRAILER_BYTES) or more.
    pub fn key_of(&self, end: &[u8]) -> Result<KeyId, Error> {
        self.with_ring(|ring| ring.check(Label::of(trailer(end)?)))
    }

    /// Whether `end` is that of one of the cluster's ciphertexts, even one whose key has been retired.
    pub fn is_ciphertext(&self, end: &[u8]) -> Result<bool, Error> {
        self.with_ring(|ring| {
            Ok(trailer(end).is_ok_and(|it| Label::of(it).is_genuine(&ring.label_key)))
        })
    }

    /// Whether the label at this `end` of a ciphertext is that of a level before `level`. Decrypting checks the label.
    pub fn is_older(end: &[u8], level: FormatLevel) -> bool {
        trailer(end).is_ok_and(|it| Label::of(it).version() < level.version())
    }

    /// Signs what must be readable without a data key. No rotation changes the result. `message` must begin
    /// with what it is, in more than the five bytes that a label signs.
    pub fn sign(&self, message: &[u8]) -> Result<Signature, Error> {
        self.with_ring(|ring| {
            let tag = hmac::sign(&ring.label_key, message);
            Ok(tag.as_ref().try_into().expect("that is the size of SHA-256"))
        })
    }

    /// Whether that made `signature`.
    pub fn has_signed(&self, message: &[u8], signature: &Signature) -> Result<bool, Error> {
        self.with_ring(|ring| Ok(hmac::verify(&ring.label_key, message, signature).is_ok()))
    }

    /// Decrypts `message` in place, and returns the length of the plaintext that it then starts
    /// with and the key that it was under. After an error its bytes mean nothing.
    pub async fn decrypt(
        &self,
        place: Place<'_>,
        message: &mut [u8],
    ) -> Result<(usize, KeyId), Error> {
        let trailer = *trailer(message)?;
        let label = Label::of(&trailer);
        let key = self.with_ring(|ring| ring.key_for(label).cloned())?;
        let length = if label.version() == FormatLevel::V1.version() {
            cipher::v1::decrypt(&key, &trailer, place, message).await?
        } else {
            MessageKey::new(&key, &trailer, place, message.len())?.decrypt(message).await?
        };
        Ok((length, label.key()))
    }

    /// What reads ranges of the ciphertext at `place`, which has so many `bytes` and ends in `end`, its last
    /// [`TRAILER_BYTES`](crate::TRAILER_BYTES) or more. There is none for one of level 1, which is read whole.
    pub fn for_ranges(
        &self,
        place: Place<'_>,
        bytes: usize,
        end: &[u8],
    ) -> Result<Option<MessageKey>, Error> {
        let trailer = trailer(end)?;
        let label = Label::of(trailer);
        let key = self.with_ring(|ring| ring.key_for(label).cloned())?;
        let has_ranges = label.version() != FormatLevel::V1.version();
        has_ranges.then(|| MessageKey::new(&key, trailer, place, bytes)).transpose()
    }

    /// What would make that ciphertext again, for comparing the two. What it makes must not be stored or sent.
    pub fn for_comparing(
        &self,
        place: Place<'_>,
        bytes: usize,
        end: &[u8],
    ) -> Result<Encryptor, Error> {
        let key = self.for_ranges(place, bytes, end)?.ok_or(Error::Corrupt)?;
        Ok(Encryptor { key, trailer: *trailer(end)? })
    }

    fn with_ring<T>(&self, read: impl FnOnce(&Ring) -> Result<T, Error>) -> Result<T, Error> {
        read(self.ring.borrow().as_ref().ok_or(Error::NoKeys)?)
    }
}

fn trailer(message: &[u8]) -> Result<&Trailer, Error> {
    message.last_chunk().ok_or(Error::Corrupt)
}

impl Ring {
    fn newest(&self) -> KeyId {
        *self.keys.keys().next_back().expect("the current key is among them")
    }

    fn key_for(&self, label: Label) -> Result<&hmac::Key, Error> {
        // A message's key depends on its label, so decrypting checks a label that makes sense.
        if let Some(key) = self.keys.get(&label.key())
            && FormatLevel::of_version(label.version()).is_ok()
        {
            return Ok(key);
        }
        let id = self.check(label)?;
        FormatLevel::of_version(label.version())?;
        Err(Error::KeyNotReceived(id))
    }

    /// The label's key, if the cluster made the label and has not retired the key.
    fn check(&self, label: Label) -> Result<KeyId, Error> {
        let id = label.key();
        let is_retired = id < self.newest() && !self.keys.contains_key(&id);
        (label.is_genuine(&self.label_key) && !is_retired).then_some(id).ok_or(Error::Corrupt)
    }
}

impl WriteKey {
    /// Starts a message that is encrypted a range at a time.
    pub fn begin(&self, place: Place<'_>, plaintext_bytes: usize) -> Encryptor {
        let trailer = self.label.trailer(self.salts.lock().random());
        let key = MessageKey::new(&self.key, &trailer, place, ciphertext_bytes(plaintext_bytes));
        Encryptor { key: key.expect("that is the size of a ciphertext"), trailer }
    }

    /// Fills `out`, which must have the size that [`ciphertext_bytes`] gives.
    pub async fn encrypt(&self, place: Place<'_>, plaintext: &[u8], out: &mut [u8]) {
        assert_eq!(out.len(), ciphertext_bytes(plaintext.len()));
        let Encryptor { key, trailer } = self.begin(place, plaintext.len());
        key.encrypt(plaintext, &trailer, out).await;
    }

    /// The same, into a new vector.
    pub async fn encrypt_to_vec(&self, place: Place<'_>, plaintext: &[u8]) -> Vec<u8> {
        let mut out = vec![0; ciphertext_bytes(plaintext.len())];
        self.encrypt(place, plaintext, &mut out).await;
        out
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Keys").field(&self.progress()).finish()
    }
}
