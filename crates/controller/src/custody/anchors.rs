//! Keeps a copy of a cluster away from the anchors that its metadata names, which are the original's.
//!
//! Its executors would dial them, and take the original's users over with their higher epochs.

use std::time::Duration;

use driftwood_protocol::control::millis;

use super::{Look, original};
use crate::Stores;
use crate::cluster::Follower;
use crate::metadata_writer::{CALL_TIMEOUT, Deposed, MetadataWriter, retry};
use crate::records::{BootRecord, Key, Stored, Write, decode, encode};

/// Holds the generation at which that was last done, so that it is done once for each doubt.
const KEY: &str = "cluster/disowned-at";

/// If custody is in doubt, ends every anchor's boot. Returns whether it did.
pub async fn disown_anchors(
    stores: &Stores,
    writer: &mut MetadataWriter,
    follower: &mut Follower,
    now: Duration,
) -> Result<bool, Deposed> {
    let found = match Look::take_promptly(stores).await {
        Ok(Look { doubt, record, .. }) => doubt.map(|doubt| (doubt, record)),
        Err(_) => original::doubt_without_store(stores).await,
    };
    let Some((_, record)) = found else { return Ok(false) };
    let done_at = retry(CALL_TIMEOUT, || stores.metadata.get(KEY)).await;
    if done_at.is_some_and(|it| decode(&it.value) == Ok(record.floor())) {
        return Ok(false);
    }
    let mut writes = vec![Write { path: KEY.to_owned(), value: Some(encode(&record.floor())) }];
    for (boot, it) in follower.boots().clone() {
        if it.is_anchor && it.ended_at_ms.is_none() {
            let value = encode(&BootRecord { ended_at_ms: Some(millis(now)), ..it });
            follower.handle_record(
                now,
                Key::Boot(boot),
                Stored { value: Some(&value), spec: None },
            );
            writes.push(Write { path: Key::Boot(boot).path(), value: Some(value) });
        }
    }
    writer.commit(writes).await.map(|()| true)
}
