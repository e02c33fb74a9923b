//! What an operator says of an executor's machine.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// Part of a boot's record, and so a stored format.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Machine {
    /// For operators to find it by.
    pub labels: BTreeMap<String, String>,
    /// What an hour of it costs, in millionths of any currency.
    pub cost_micros: u64,
    /// Whether to forget it once it has left.
    pub is_ephemeral: bool,
}

impl Machine {
    /// Whether nothing has been said.
    pub fn is_default(&self) -> bool {
        *self == Self::default()
    }
}
