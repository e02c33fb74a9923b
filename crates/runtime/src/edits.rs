//! A program's own versions of some of its module's files.
//!
//! Up to 0.4.1, `driftwood dev` put them in a program's [`Spec`](driftwood_protocol::Spec), and the API still can.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use zstd::bulk::Decompressor;

use crate::Fault;
use crate::host::Bundle;

/// What the edited files may come to. A few bytes of an edit can describe any amount.
const EDITED_BYTES_MAX: usize = 16 << 20;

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
