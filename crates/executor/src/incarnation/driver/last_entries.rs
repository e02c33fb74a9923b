//! Reads back what an incarnation has last written, as its next owner would.

use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::{Lineage, ProgramId, Span};
use futures::FutureExt;
use futures::future::try_join;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout_at};

use super::Ports;
use crate::incarnation::action::LogRead;
use crate::mail::Urgency;

/// For a new entry to be written and read. The program's memory may be what its executor needs.
const JOURNAL_ANSWERS_WITHIN: Duration = Duration::from_millis(500);

/// From the start of `span` to an entry that is written now.
///
/// An entry with no good copy looks like one whose nodes are away. So the new entry shows whether this executor can
/// read the journal at all.
pub async fn read(ports: Arc<Ports>, program: ProgramId, span: Span) -> LogRead {
    let (tell, synced) = oneshot::channel();
    ports.log.when_synced(|entry| _ = tell.send(entry), Urgency::AtOnce);
    let deadline = Instant::now() + JOURNAL_ANSWERS_WITHIN;
    let Ok(Ok(entry)) = timeout_at(deadline, synced).await else { return LogRead::Unknown };
    let can_read = async |from, to| {
        let lineage =
            Lineage { spans: vec![Span { from, to: Some(to), ..span }], ..Lineage::default() };
        ports.restorer.can_read_spans(program, &lineage, Default::default()).await
    };
    let newest = timeout_at(deadline, can_read(entry, entry.next()));
    match try_join(newest, can_read(span.from, entry).map(Ok)).await {
        Ok((true, true)) => LogRead::Sound(entry.next()),
        Ok((true, false)) => LogRead::Lost,
        Ok((false, _)) | Err(_) => LogRead::Unknown,
    }
}
