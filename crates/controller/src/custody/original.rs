//! Finds the original of copied metadata by its metadata nodes.
//!
//! Generations cannot show it to a copy that has its own index of the store nodes. Yet that copy names the
//! original's journal nodes, store nodes and anchors by their addresses, and would use them.

use tokio::time::timeout;

use super::record::Record;
use super::{Doubt, FIRST_LOOK_TIMEOUT, MetadataDisks, disk_ids, load};
use crate::Stores;

/// Whether the metadata is sure to have left all its disks at once.
pub fn has_moved(nodes: &dyn MetadataDisks, record: &Record, disks: &[String]) -> bool {
    // A lone address may lead to any node of a larger ensemble, so another disk there proves nothing.
    nodes.addresses().len() != 1 && record.addresses().len() != 1 && record.is_elsewhere(disks)
}

/// Whether the metadata is now on `disks`, while a node goes on serving it from where it was before.
pub async fn runs(stores: &Stores, record: &Record, disks: &[String]) -> bool {
    let Some(nodes) = &stores.metadata_disks else { return false };
    has_moved(&**nodes, record, disks) && record.was_on_any(&nodes.ids_at(record.addresses()).await)
}

/// What the metadata alone shows, for a controller that starts while the checkpoint store does not answer.
pub async fn doubt_without_store(stores: &Stores) -> Option<(Doubt, Record)> {
    let look = async {
        let disks = disk_ids(stores.metadata_disks.as_ref()).await.ok()?;
        let (record, _) = load(&*stores.metadata).await.ok()?;
        if runs(stores, &record, &disks).await {
            return Some((Doubt::OriginalRuns, record));
        }
        has_moved(stores.metadata_disks.as_deref()?, &record, &disks)
            .then_some((Doubt::Copied, record))
    };
    timeout(FIRST_LOOK_TIMEOUT, look).await.ok()?
}
