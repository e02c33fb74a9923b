//! Reads long sleepers' checkpoints from the store: to verify one, or for the stdout and stderr in it.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::{Assignment, Report};
use driftwood_protocol::{Layer, Offset, ProgramId};
use tokio::time::timeout;

use crate::holder::RelyOn;
use crate::layers::Layers;
use crate::restore::Restorer;
use crate::scheduler::{LARGE_BYTES, Work};

/// The leader has long stopped waiting by then.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

/// Whether all of `stored` are sound. Damage is reported, and so repaired while there are still holders.
pub async fn read_back(restorer: Arc<Restorer>, program: ProgramId, stored: Vec<Layer>) -> bool {
    let is_large = stored.iter().any(|layer| layer.bytes > LARGE_BYTES);
    let _ticket =
        restorer.scheduler.admit(if is_large { Work::Upload } else { Work::StoreCall }).await;
    restorer.holders.proof(program).cover_checkpoint(&stored, RelyOn::Store).await.is_ok()
}

pub async fn read(layers: Layers, request: u64, past: Assignment, from: Offset) -> Option<Report> {
    let excerpt = console(&layers, &past, from).await?;
    Some(Report::Console { request, excerpt })
}

/// Stores it as the last output of a program that has ended.
pub async fn save(layers: Layers, past: Assignment) -> Option<Report> {
    if let Some(excerpt) = console(&layers, &past, Offset::default()).await {
        layers.save_console(&past.spec, &excerpt).await;
    }
    Some(Report::ConsoleSaved(past.spec.id))
}

async fn console(layers: &Layers, past: &Assignment, from: Offset) -> Option<Excerpt> {
    let top = [*past.history.latest.checkpoint.layers.last()?];
    let top = timeout(
        GIVE_UP_AFTER,
        layers.fetch(past.spec.id, &top, driftwood_checkpoint::Urgency::User),
    )
    .await
    .ok()?
    .ok()?
    .pop()?;
    Some(layers.sleeper(&past.spec, &top).await?.console(from))
}
