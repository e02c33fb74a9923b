//! Finds the original of copied metadata by its metadata nodes.
//!
//! Generations cannot show it to a copy that has its own index of the store nodes. Yet that copy names the
//! original's journal nodes, store nodes and anchors by their addresses, and would use them.

use tokio::time::timeout;

use super::record::Record;
use super::{FIRST_LOOK_TIMEOUT, disk_ids, load};
use crate::Stores;

/// Whether the metadata is now on `disks`, while a node goes on serving it from where it was before.
pub async fn runs(stores: &Stores, record: &Record, disks: &[String]) -> bool {
    let Some(nodes) = &stores.metadata_disks else { return false };
    // A lone address may lead to any node of a larger ensemble, so another disk there proves nothing.
    nodes.addresses().len() > 1
        && record.addresses().len() > 1
        && record.is_elsewhere(disks)
        && record.was_on_any(&nodes.ids_at(record.addresses()).await)
}

/// The same, for a controller that starts while the checkpoint store does not answer.
pub async fn is_found_without_store(stores: &Stores) -> bool {
    let look = async {
        let disks = disk_ids(stores.metadata_disks.as_ref()).await.ok()?;
        Some(runs(stores, &load(&*stores.metadata).await.ok()?.0, &disks).await)
    };
    timeout(FIRST_LOOK_TIMEOUT, look).await == Ok(Some(true))
}
