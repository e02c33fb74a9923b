//! A program's own versions of some of its module's files.
//!
//! A module with an interpreter in it is a hundred megabytes, which a deploy transforms, stores and
//! sends to every executor. An edit to a script needs none of that, so `driftwood dev` starts a
//! program from the module that is there, and puts the difference in its [`Spec`](driftwood_protocol::Spec).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use zstd::bulk::{Compressor, Decompressor};

use crate::host::Bundle;
use crate::{Fault, Files};

/// What the edited files may come to. A few bytes of an edit can describe any amount.
const EDITED_BYTES_MAX: usize = 16 << 20;

const COMPRESSION_LEVEL: i32 = 9;

/// The [edits](driftwood_protocol::Spec::edits) that turn `old` into `new`, if both have the same
/// paths and the files that differ are not too large.
pub fn edits_between(old: &Files, new: &Files) -> Option<BTreeMap<String, Bytes>> {
    let (mut edits, mut room) = (BTreeMap::new(), EDITED_BYTES_MAX);
    old.iter().map(|(path, _)| path).eq(new.iter().map(|(path, _)| path)).then_some(())?;
    for ((path, old), (_, new)) in old.iter().zip(new.iter()).filter(|(old, new)| old != new) {
        room = room.checked_sub(new.len())?;
        let edit = Compressor::with_dictionary(COMPRESSION_LEVEL, old).ok()?.compress(new).ok()?;
        edits.insert(path.to_owned(), edit.into());
    }
    Some(edits)
}

pub(crate) fn apply(
    bundle: Arc<Bundle>,
    edits: &BTreeMap<String, Bytes>,
) -> Result<Arc<Bundle>, Fault> {
    if edits.is_empty() {
        return Ok(bundle);
    }
    let (mut edited, mut room) = (Bundle::over(bundle), EDITED_BYTES_MAX);
    for (path, edit) in edits {
        let replaced = edited.replace(path, |old| {
            let new = Decompressor::with_dictionary(old).ok()?.decompress(edit, room).ok()?;
            room -= new.len();
            Some(new)
        });
        // Every machine would find the same, as with a trap.
        replaced.ok_or_else(|| Fault::Trap {
            reason: format!("it was started with an edit that does not fit its module's `{path}`"),
            backtrace: String::new(),
        })?;
    }
    Ok(Arc::new(edited))
}
