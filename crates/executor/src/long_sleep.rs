//! Verifies a sleeper's checkpoint in the store, before it is put away.

use std::sync::Arc;

use driftwood_protocol::{Layer, ProgramId};

use crate::holder::RelyOn;
use crate::restore::Restorer;
use crate::scheduler::{LARGE_BYTES, Work};

/// Whether all of `stored` are sound. Damage is reported, and so repaired while there are still holders.
pub async fn read_back(restorer: Arc<Restorer>, program: ProgramId, stored: Vec<Layer>) -> bool {
    let is_large = stored.iter().any(|layer| layer.bytes > LARGE_BYTES);
    let _ticket =
        restorer.scheduler.admit(if is_large { Work::Upload } else { Work::StoreCall }).await;
    restorer.holders.proof(program).cover_checkpoint(&stored, RelyOn::Store).await.is_ok()
}
