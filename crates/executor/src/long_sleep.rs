//! Reads long sleepers' checkpoints from the store: to verify one, or for the stdout and stderr in it.

use std::time::Duration;

use driftwood_protocol::audit::Object;
use driftwood_protocol::console::Excerpt;
use driftwood_protocol::control::{Assignment, Report};
use driftwood_protocol::{Layer, Offset, ProgramId};
use tokio::time::timeout;

use crate::layers::Layers;
use crate::scheduler::{LARGE_BYTES, Work};

/// The leader has long stopped waiting by then.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

/// Whether all of `stored` are sound. Damage is reported, and so repaired while there are still holders.
pub async fn read_back(layers: Layers, program: ProgramId, stored: Vec<Layer>) -> bool {
    for layer in stored {
        let work = if layer.bytes > LARGE_BYTES { Work::Upload } else { Work::StoreCall };
        let _ticket = layers.scheduler.admit(work).await;
        if layers.auditor.check_stored(&Object::Layer(program, layer)).await.is_err() {
            return false;
        }
    }
    true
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
