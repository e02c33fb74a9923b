//! Rebuilds or wakes an incarnation's program, and reports when that stalls.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use driftwood_protocol::Spec;
use driftwood_protocol::control::{self, Occasion};
use futures::FutureExt;
use tokio::time::{Sleep, sleep};
use tokio_util::task::AbortOnDropHandle;
use tracing::Instrument;

use super::Ports;
use crate::incarnation::action::Source;
use crate::mail::News;
use crate::progress::{PROBE_EVERY, Watch};
use crate::restore::{Preparation, Replica, RestoreError, reserving};

pub struct Restores {
    id: control::Incarnation,
    spec: Arc<Spec>,
    ports: Arc<Ports>,
    /// A replica that was begun before the assignment. The first restore takes it.
    preparation: Option<Preparation>,
    running: Option<Restore>,
}

/// A restore or a wake that is under way.
struct Restore {
    task: AbortOnDropHandle<Result<Replica, RestoreError>>,
    watch: Watch,
    probe: Pin<Box<Sleep>>,
}

impl Restores {
    pub fn new(
        id: control::Incarnation,
        spec: Arc<Spec>,
        ports: Arc<Ports>,
        preparation: Option<Preparation>,
    ) -> Self {
        Self { id, spec, ports, preparation, running: None }
    }

    pub fn start(&mut self, source: Source) {
        let (restorer, spec) = (self.ports.restorer.clone(), self.spec.clone());
        let (preparation, log) = (self.preparation.take(), self.ports.log.clone());
        let progress = preparation.as_ref().map(Preparation::progress).unwrap_or_default();
        let restore = async move {
            let restored = match source {
                Source::Sleep(checkpoint, draft) => restorer.wake(&spec, checkpoint, draft).await,
                Source::Lineage { lineage, use_drafts, alternative, damaged } => {
                    // A move's users wait by now, so it takes its place in the line.
                    let failure = preparation
                        .as_ref()
                        .map(|it| it.occasion)
                        .filter(|it| *it == Occasion::Failure);
                    let rebuild = restorer.take_over(&spec, &lineage, use_drafts, preparation);
                    let rebuild = reserving(failure, rebuild);
                    let program = spec.id;
                    tokio::select! {
                        biased;
                        rebuilt = rebuild => rebuilt,
                        () = restorer.holders.until_better(program, &lineage, alternative.as_deref()) => {
                            Err(RestoreError::StoreDown)
                        }
                        () = restorer.layers.until_repaired(program, damaged.as_ref()) => {
                            Err(RestoreError::Repaired)
                        }
                    }
                }
            };
            if let Err(RestoreError::Missing(_) | RestoreError::Damaged(_)) = restored {
                // A zombie's lineage may have been deleted by right. It never gets past this.
                log.sync().await;
            }
            restored
        };
        let task = self.ports.jobs.spawn(progress.track(restore).in_current_span());
        self.running = Some(Restore {
            task: AbortOnDropHandle::new(task),
            watch: Watch::new(progress),
            probe: Box::pin(sleep(PROBE_EVERY)),
        });
    }

    pub fn cancel(&mut self) {
        (self.running, self.preparation) = (None, None);
    }

    pub fn poll_built(&mut self, cx: &mut Context<'_>) -> Poll<Result<Replica, RestoreError>> {
        let Some(Restore { task, watch, probe }) = &mut self.running else { return Poll::Pending };
        let built = loop {
            if let Poll::Ready(built) = task.poll_unpin(cx) {
                break built;
            }
            ready!(probe.as_mut().poll(cx));
            probe.set(sleep(PROBE_EVERY));
            if let Some(status) = watch.handle_probe() {
                tracing::warn!(?status, "the restore has stalled, or goes on after a stall");
                self.ports.outbox.tell(News::Status(self.id, status));
            }
        };
        self.running = None;
        // A bug that one program provokes must cost its neighbours nothing.
        Poll::Ready(built.unwrap_or_else(|bug| Err(RestoreError::Host(bug.to_string()))))
    }
}
