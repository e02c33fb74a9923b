//! What a leader knows of one try at a change, so that no leader makes it twice.

use serde::{Deserialize, Serialize};

use crate::view::AuditEntry;

/// Level 3 kept a receipt at the end of its audit entry's `call`, as ` #TARGET-CALL-PROGRAM-MADE` in hex. No call
/// has this in it, since a space ends a path.
const LEVEL_3_SEPARATOR: &str = " #";

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// That of the try's entry in the audit log.
    pub serial: u64,
    /// A digest of what the command changes. Commands that could undo each other have the same.
    pub target: u64,
    /// A digest of the caller's id for the command, or 0.
    pub call: u64,
    /// The id of the program that had the name which the command gave, or 0.
    pub program: u64,
    /// The number by which a repeat knows what the command made or removed, if it needs one.
    pub made: u64,
    pub was_refused: bool,
    /// Receipts up to this serial may be gone.
    pub forgotten_until: u64,
    /// If a rewind would undo the command, a digest of the last that its program had had. Level 4 did not say.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_rewind: Option<u64>,
}

impl Receipt {
    /// The one that level 3 stored in `entry`, if any.
    pub fn of_level_3(entry: &AuditEntry) -> Option<Self> {
        let mut parts = entry.call.rsplit_once(LEVEL_3_SEPARATOR)?.1.split('-');
        let mut next = || u64::from_str_radix(parts.next()?, 16).ok();
        Some(Self {
            serial: entry.serial,
            target: next()?,
            call: next()?,
            program: next()?,
            made: next()?,
            was_refused: entry.refusal.is_some(),
            forgotten_until: 0,
            last_rewind: None,
        })
    }

    /// The entry as operators see it, without that.
    pub fn strip_level_3(mut entry: AuditEntry) -> AuditEntry {
        entry.call.truncate(entry.call.rfind(LEVEL_3_SEPARATOR).unwrap_or(entry.call.len()));
        entry
    }
}
