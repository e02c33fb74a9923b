//! Whether metadata that has never had a generation, as 0.3.0 wrote it, is behind its store.

use std::collections::BTreeMap;

use driftwood_protocol::ProgramId;
use driftwood_protocol::audit::Subject;

use crate::Stores;
use crate::leader_term::Failure;
use crate::records::{Key, ProgramRecord, decode};

/// Whether the store has a program that this metadata never started, or has replaced a checkpoint that
/// is the latest here. The store is read first, so nothing that this cluster has written can count.
pub async fn is_behind(Stores { metadata, store, .. }: &Stores) -> Result<bool, Failure> {
    let mut stored = BTreeMap::<ProgramId, Vec<String>>::new();
    for key in store.list("programs/").await? {
        if let Some(Subject::Program(id)) = Subject::of_key(&key) {
            stored.entry(id).or_default().push(key);
        }
    }
    let Some(&last_id) = stored.keys().next_back() else { return Ok(false) };
    let next_id =
        metadata.get(&Key::NextId.path()).await?.map(|it| decode(&it.value)).transpose()?;
    if Some(last_id) >= next_id {
        return Ok(true);
    }
    let records = BTreeMap::from_iter(metadata.list("programs").await?);
    let is_replaced = |id: ProgramId, keys: &[String]| {
        let record: ProgramRecord = decode(&records.get(&Key::Program(id).path())?.value).ok()?;
        let newest = record.history.layers().max()?.key(id);
        Some(!keys.contains(&newest) && keys.last() > Some(&newest))
    };
    Ok(stored.iter().any(|(id, keys)| is_replaced(*id, keys) == Some(true)))
}
