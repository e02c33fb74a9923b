//! The records that a leader could not decode when its term began.
//!
//! Unreadable is not absent. Such a record may name anything, so while there is one, nothing is forgotten,
//! deleted or given out again because the leader does not know of it.

use std::collections::BTreeMap;

use driftwood_protocol::ProgramId;

use super::names::Names;
use crate::records::Key;
use crate::view::Refusal;
use crate::view::RefusalKind::Unavailable;

/// Why each of these paths cannot be decoded.
#[derive(Default)]
pub struct UnreadableRecords(BTreeMap<String, String>);

impl UnreadableRecords {
    pub fn new(reasons: BTreeMap<String, String>) -> Self {
        Self(reasons)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The programs that the leader must leave as they are. Without its access, one would get back a URL
    /// that has been revoked, and lose its secrets.
    pub fn programs(&self) -> impl Iterator<Item = ProgramId> {
        self.0.keys().filter_map(|path| match Key::of_path(path)? {
            Key::Program(id) | Key::Points(id, _) | Key::Access(id) => Some(id),
            _ => None,
        })
    }

    /// Succeeds if a name that no known program has is free.
    pub fn check_all_names_known(&self) -> Result<(), Refusal> {
        self.programs().next().map_or(Ok(()), |_| {
            Err(Unavailable
                .because("the cluster has records that it cannot read, and one may have this name")
                .help("see `driftwood status`"))
        })
    }

    pub fn problem(&self) -> Option<String> {
        let each = Vec::from_iter(self.0.iter().map(|(path, why)| format!("`{path}` ({why})")));
        Names::from_iter(&each).are(
            "unreadable in the metadata store: nothing is cleaned up until that is repaired or \
             deleted, and the controllers are restarted",
        )
    }
}
