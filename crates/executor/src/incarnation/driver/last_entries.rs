//! Reads back what an incarnation has last written, as its next owner would.

use std::sync::Arc;

use driftwood_protocol::{Lineage, ProgramId, Span};
use tokio::sync::oneshot;

use super::Ports;
use crate::incarnation::action::LogRead;
use crate::mail::Urgency;

/// From the start of `span` to an entry that is written now. No release can do without that entry, so it is awaited
/// for as long as it takes.
pub async fn read(ports: Arc<Ports>, program: ProgramId, span: Span) -> LogRead {
    let (tell, synced) = oneshot::channel();
    ports.log.when_synced(|entry| _ = tell.send(entry.next()), Urgency::AtOnce);
    let Ok(end) = synced.await else { return LogRead::Unread };
    let lineage = Lineage { spans: vec![Span { to: Some(end), ..span }], ..Lineage::default() };
    match ports.restorer.can_read_spans(program, &lineage, Default::default()).await {
        true => LogRead::Sound(end),
        false => LogRead::Unread,
    }
}
