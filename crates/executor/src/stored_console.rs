//! Reads a long sleeper's stdout and stderr from its checkpoint, without running it.

use std::time::Duration;

use driftwood_protocol::Offset;
use driftwood_protocol::control::{Assignment, Report};
use tokio::time::timeout;

use crate::layers::Layers;

/// The leader has long stopped waiting by then.
const GIVE_UP_AFTER: Duration = Duration::from_secs(10);

pub async fn read(layers: Layers, request: u64, past: Assignment, from: Offset) -> Option<Report> {
    let (from, bytes) = console(&layers, &past, from).await?;
    Some(Report::Console { request, from, bytes })
}

/// Stores it as the last output of a program that has ended.
pub async fn save(layers: Layers, past: Assignment) -> Option<Report> {
    if let Some((from, bytes)) = console(&layers, &past, Offset::default()).await {
        layers.save_console(&past.spec, from, &bytes).await;
    }
    Some(Report::ConsoleSaved(past.spec.id))
}

async fn console(layers: &Layers, past: &Assignment, from: Offset) -> Option<(Offset, Vec<u8>)> {
    let top = [*past.history.latest.checkpoint.layers.last()?];
    let top = timeout(GIVE_UP_AFTER, layers.fetch(past.spec.id, &top)).await.ok()?.ok()?.pop()?;
    Some(layers.sleeper(&past.spec, &top).await?.console(from))
}
