//! Finds the best capture to begin a replica from, here, at a holder or in the store, and starts a worker from it.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::control::Recovery;
use driftwood_protocol::fork::Parent;
use driftwood_protocol::{Checkpoint, Layer, Lineage, Spec};
use driftwood_worker::{Event, Worker};
use futures::StreamExt;
use futures::future::BoxFuture;
use tokio_util::sync::CancellationToken;

use super::replica::cursor_after;
use super::{Failed, Replica, Restorer, Stopwatch, failed};
use crate::holder::{Opened, Point};
use crate::layers::LayerError;
use crate::log::demand::Demand;
use crate::progress::{Wait, waiting_for};
use crate::scheduled_worker::ScheduledWorker;
use crate::scheduler::Work;

/// A replica with this much to replay before the newest draft starts again from there. That loses the
/// memory that it has loaded, which costs less.
const FAR_BEHIND: Duration = Duration::from_secs(1);
/// How long holders have to answer before the store is asked as well. That opens as quickly, but with no draft here it
/// leaves minutes to replay.
const HOLDERS_HEAD_START: Duration = Duration::from_millis(300);

impl Restorer {
    /// Replaces a replica that is far behind the newest draft. A guest that never blocks takes as long
    /// to replay as it took to run, so replay alone would never catch up with it.
    pub(super) async fn skip_ahead(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        earlier: Replica,
        demand: &Demand,
    ) -> Result<Replica, Failed> {
        let newest = self.holders.newest(spec.id, lineage, |_| true);
        if newest.is_none_or(|draft| earlier.time_to_reach(draft.resume.chunks) < FAR_BEHIND) {
            return Ok(earlier);
        }
        let mut fresh = self.begin(spec, lineage, |_| true, demand).await?;
        // The newest draft may have turned out to be of no use.
        if fresh.restored.chunks <= earlier.restored.chunks {
            return Ok(earlier);
        }
        let (before, recovery) = (earlier.restored.recovery, &mut fresh.restored.recovery);
        *recovery = Recovery {
            fetch_us: before.fetch_us + recovery.fetch_us,
            load_us: before.load_us + recovery.load_us,
            drafts: recovery.drafts,
            ..before
        };
        Ok(fresh)
    }

    /// Gets as far as the last draft that `is_wanted`, or finds that the program may be asleep. A fork that
    /// has neither a draft nor a checkpoint begins with its parent's past.
    pub(super) async fn begin(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        is_wanted: impl Fn(&Point) -> bool,
        demand: &Demand,
    ) -> Result<Replica, Failed> {
        let mut draft = self.holders.newest(spec.id, lineage, &is_wanted);
        // Looking at the likely tail sets its reads going, to overlap with the restore.
        let mut tail = pin!(self.read(spec, lineage, cursor_after(draft), true, demand));
        _ = futures::poll!(tail.next());

        let open = |draft: Option<Point>| async move {
            match lineage.parent.as_ref().filter(|_| draft.is_none()) {
                Some(parent) => self.inherit_boxed(spec, parent).await.map(Ok),
                None => self.open(spec, &lineage.checkpoint, draft).await,
            }
        };
        let mut stopwatch = Stopwatch::start();
        let mut replica = loop {
            let asking = CancellationToken::new();
            let lender = self.holders.find_lender(
                &self.network,
                spec.id,
                lineage,
                asking.clone().drop_guard(),
            );
            let here_or_in_store = async {
                if draft.is_none() {
                    _ = tokio::time::timeout(HOLDERS_HEAD_START, asking.cancelled()).await;
                }
                open(draft).await
            };
            let opened = tokio::select! {
                biased;
                lender = lender => Err(lender),
                opened = here_or_in_store => Ok(opened?),
            };
            // A holder may have what the store has lost, and be slower to say so.
            let opened = match opened {
                Ok(Err(error @ (LayerError::Store(_) | LayerError::Corrupt(_))))
                    if error.is_damage() =>
                {
                    let lender = self.holders.ask_lenders(&self.network, spec.id, lineage, false);
                    lender.await.map_or(Ok(Err(error)), Err)
                }
                opened => opened,
            };
            draft = match opened {
                Ok(Err(LayerError::NotHeld)) if draft.is_some() => {
                    self.holders.newest(spec.id, lineage, &is_wanted)
                }
                Ok(Err(LayerError::Unreadable)) if draft.is_some() => None,
                Ok(opened) => break opened?,
                Err(lender) => {
                    let lent = self.holders.borrow(
                        spec.id,
                        lender,
                        &lineage.checkpoint.layers,
                        &is_wanted,
                    );
                    let Some((draft, chain)) = lent.await else { continue };
                    if draft.is_none() && lineage.parent.is_some() {
                        break open(None).await??;
                    }
                    self.modules.template(&spec.module).await?;
                    break Replica {
                        chain,
                        ..Replica::new(spec, lineage.checkpoint.clone(), draft)
                    };
                }
            };
        };
        if replica.worker.is_some() {
            return Ok(replica);
        }
        let recovery = &mut replica.restored.recovery;
        (recovery.fetch_us, recovery.drafts) = (stopwatch.lap_us(), replica.chain.drafts);
        if let Some(top) = replica.chain.layers.last().filter(|_| !replica.chain.is_unsettled) {
            replica.restored.sleeper = self.layers.sleeper(spec, top).await;
        }
        if replica.restored.sleeper.is_some() { Ok(replica) } else { self.load(replica).await }
    }

    /// The parent is rebuilt as any program is, so the future's type would contain itself.
    pub(super) fn inherit_boxed<'a>(
        &'a self,
        spec: &'a Arc<Spec>,
        parent: &'a Parent,
    ) -> BoxFuture<'a, Result<Replica, Failed>> {
        Box::pin(self.inherit(spec, parent))
    }

    /// A replica that has the layers of `checkpoint`, or of a `draft` after it, and no worker yet.
    pub(super) async fn open(
        &self,
        spec: &Arc<Spec>,
        checkpoint: &Checkpoint,
        draft: Option<Point>,
    ) -> Result<Result<Replica, LayerError>, Failed> {
        let mut stopwatch = Stopwatch::start();
        let chain = async {
            match draft.map(|it| it.moment).or(checkpoint.layers.last().map(Layer::moment)) {
                Some(top) => self.holders.open(spec.id, top, &checkpoint.layers).await,
                None => Ok(Opened::default()),
            }
        };
        // A sleeper must not be taken over by an executor that could not wake it.
        let (template, chain) = tokio::join!(self.modules.template(&spec.module), chain);
        template?;
        Ok(chain.map(|chain| {
            let mut replica = Replica { chain, ..Replica::new(spec, checkpoint.clone(), draft) };
            let recovery = &mut replica.restored.recovery;
            (recovery.fetch_us, recovery.drafts) = (stopwatch.lap_us(), replica.chain.drafts);
            replica
        }))
    }

    /// Starts a worker from the replica's layers.
    pub(super) async fn load(&self, mut replica: Replica) -> Result<Replica, Failed> {
        let (spec, layers) = (replica.spec.clone(), std::mem::take(&mut replica.chain.layers));
        let (mut stopwatch, template) =
            (Stopwatch::start(), self.modules.template(&spec.module).await?);
        replica.restored.sleeper = None;
        self.reserve(&spec, layers.last().map(|top| top.memory_bytes() as u64)).await;

        let _ticket = self.scheduler.admit(Work::Restore).await;
        let worker = Worker::start(&*template)?;
        let mut worker = Box::new(ScheduledWorker::new(worker, self.scheduler.clone()));
        worker.start(layers.iter().map(|layer| layer.source().clone()).collect(), spec.clone());
        loop {
            match waiting_for(Wait::Worker, worker.recv()).await? {
                Event::Started => break,
                Event::Failed(why) => {
                    return Err(failed(&why, "restoring the checkpoint", &replica));
                }
                _ => {}
            }
        }
        replica.restored.recovery.load_us = stopwatch.lap_us();
        replica.worker = Some(worker);
        Ok(replica)
    }
}
