//! Keeps a copy of a cluster away from the anchors that its metadata names, which are the original's.
//!
//! Its executors would dial them, and take the original's users over with their higher epochs.

use std::collections::BTreeMap;

use bytes::Bytes;

use super::Look;
use crate::Stores;
use crate::metadata_writer::{Deposed, MetadataWriter};
use crate::records::{Key, Records, Write, encode};

/// Holds the generation at which that was last done, so that it is done once for each doubt.
const KEY: &str = "cluster/disowned-at";

/// If custody is in doubt, ends every anchor's boot in `records`, which were decoded from `values`.
/// Returns whether it did.
pub async fn disown_anchors(
    stores: &Stores,
    writer: &mut MetadataWriter,
    values: &BTreeMap<String, Bytes>,
    records: &mut Records,
    now_ms: u64,
) -> Result<bool, Deposed> {
    let Ok(Look { doubt: Some(_), record, .. }) = Look::take_promptly(stores).await else {
        return Ok(false);
    };
    let (format, floor) = (writer.format(), encode(writer.format(), &record.floor()));
    if values.get(KEY) == Some(&floor) {
        return Ok(false);
    }
    let mut writes = vec![Write { path: KEY.to_owned(), value: Some(floor) }];
    for (&boot, it) in records.boots.iter_mut().filter(|(_, it)| it.is_anchor) {
        if it.ended_at_ms.is_none() {
            it.ended_at_ms = Some(now_ms);
            writes.push(Write { path: Key::Boot(boot).path(), value: Some(encode(format, it)) });
        }
    }
    writer.commit(format, writes).await.map(|()| true)
}
