//! The keys that checkpoints and journal entries are encrypted with, as nodes pass them around.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::KeyId;
use crate::secret::Secret;

/// A cluster's data keys. A key is added before it becomes current, so that every node can read
/// what any other writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyRing {
    /// Every key that has not been retired. Ids count up from 1, and are never used twice.
    pub keys: BTreeMap<KeyId, Secret>,
    /// The one to write with.
    pub current: KeyId,
    /// Signs the key id and the version on stored bytes, so that a reader can tell a key that it has
    /// yet to be sent from an id that was damaged or forged. It encrypts nothing, and never changes.
    pub label_key: Secret,
}

impl KeyRing {
    /// A new cluster's ring. Both secrets must be random.
    pub fn new(first_key: Secret, label_key: Secret) -> Self {
        let current = KeyId(1);
        Self { keys: [(current, first_key)].into(), current, label_key }
    }

    /// The key that was added last.
    pub fn newest(&self) -> KeyId {
        self.keys.last_key_value().map_or(self.current, |(&id, _)| id)
    }
}

/// How far a node has got in a rotation. Both are zero until it has been sent a ring.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyProgress {
    /// The newest key that it can read.
    pub reads: KeyId,
    /// The oldest that it writes with, counting uploads that are still under way.
    pub writes: KeyId,
}
