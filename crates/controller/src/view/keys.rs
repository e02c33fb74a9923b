//! The keys that checkpoints and journal entries are encrypted with, without their values.

use driftwood_protocol::KeyId;
use serde::{Deserialize, Serialize};

/// The answer to `key list`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeysView {
    /// Oldest first.
    pub keys: Vec<KeyView>,
    /// How many objects the store has lost or corrupted. While there are any, every key is needed.
    pub damaged_objects: usize,
    /// The executors that have yet to write their files again under the current key, or that are down.
    pub renewing: Vec<String>,
}

/// One key. What it is used for is counted only while the cluster has several.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyView {
    /// Its number.
    pub id: KeyId,
    /// Where it is in its life.
    pub state: KeyState,
    /// How many layers, consoles and modules are stored under it.
    pub objects: Option<usize>,
    /// How many logs have their oldest entry under it.
    pub logs: Option<usize>,
}

/// Where a key is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum KeyState {
    /// It is being sent to the executors, and nothing is written with it yet.
    Added,
    /// Everything is written with it.
    Current,
    /// It has been replaced, but it or an older key may still be in use.
    Needed,
    /// Nothing is stored under it, so it can be retired.
    Unneeded,
}
