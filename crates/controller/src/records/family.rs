//! What a program's record says of its parent and its children.

use driftwood_protocol::ProgramId;
use serde::{Deserialize, Serialize};

use super::ProgramRecord;

/// How level 1 marked a child: its `request` was this, and its parent's id.
const LEVEL_1_MARK: &str = "child of ";

/// What a parent calls one of its children.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ChildName {
    /// In lower case, since it is part of a host name.
    pub app: String,
    pub name: String,
}

/// Who owns a child. That program may have been removed since.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildOf {
    pub parent: ProgramId,
    pub name: ChildName,
}

/// A parent's request to remove a child, which an earlier request to start it must not undo.
///
/// Level 1 stored the first two fields as a list, which reads as this with no app.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removal {
    pub name: String,
    /// The effect's key.
    pub key: String,
    #[serde(default)]
    pub app: Option<String>,
}

impl Removal {
    pub fn is_of(&self, child: &ChildName) -> bool {
        self.name == child.name && self.app.as_ref().is_none_or(|app| *app == child.app)
    }
}

impl ProgramRecord {
    /// Finds the parent of a child that level 1 stored, from the `program`'s name and its `app`.
    pub(super) fn recover_parent(&mut self, program: &str, app: &str) {
        // Any caller may choose such a `request`, but only a child has `started_by`.
        let mark = self.request.as_ref().filter(|_| self.started_by.is_some());
        let parent = mark.and_then(|it| it.strip_prefix(LEVEL_1_MARK)?.parse().ok());
        if let Some((parent, (_, name))) = parent.zip(program.rsplit_once('.')) {
            let name = ChildName { app: app.to_ascii_lowercase(), name: name.to_owned() };
            self.child_of = Some(ChildOf { parent: ProgramId(parent), name });
            self.request = None;
        }
    }
}
