//! Rebuilds a fork from its parent's past.

use std::pin::pin;
use std::sync::Arc;

use driftwood_protocol::fork::{Cut, Parent};
use driftwood_protocol::{Checkpoint, Lineage, Position, Span, Spec};
use driftwood_worker::Command;
use futures::StreamExt;

use super::{Failed, Replica, RestoreError, Restorer, Waiting};
use crate::holder::Point;
use crate::log::batch::Chunk;
use crate::log::demand::Demand;
use crate::progress::{Wait, waiting_for};

/// A lineage's chunks, in order.
pub(super) type Tail = Vec<(Span, Position, Chunk)>;

impl Restorer {
    /// The fork `spec` as it was before its first chunk.
    pub(super) async fn inherit(
        &self,
        spec: &Arc<Spec>,
        parent: &Parent,
    ) -> Result<Replica, Failed> {
        let (parents, lineage) = (Arc::new(parent.spec(spec)), parent.lineage());
        let mut past = match parent.last_rescue() {
            Some(rescue) => {
                let tail = self.tail(&parents, &lineage).await?;
                let past =
                    self.replay_until(&parents, &lineage, &tail, rescue.chunks, rescue.cut).await?;
                rescue.check_reached(past.restored.chunks).map_err(RestoreError::Missing)?;
                past
            }
            None => self.rebuild_parent(&parents, &lineage).await?,
        };
        past.send(Command::Fork(spec.clone(), Box::new(parent.terms())));
        let mut child = Replica::new(spec, Checkpoint::default(), None);
        child.worker = past.worker;
        child.restored.stopped_at = past.restored.stopped_at;
        child.restored.recovery = past.restored.recovery;
        Ok(child)
    }

    pub(super) async fn rebuild_parent(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
    ) -> Result<Replica, Failed> {
        // The parent has run on since, and its later drafts are no part of the fork.
        let is_before_fork = |Point { moment, resume }: &Point| {
            let mut spans = lineage.spans.iter().filter(|span| span.epoch == moment.epoch);
            spans.any(|span| resume.from < span.range().end)
        };
        let waiting = Waiting::by_assignment(Demand::urgent());
        let build = async |use_drafts: bool| {
            let is_wanted = |it: &Point| use_drafts && is_before_fork(it);
            let begun = self.begin(spec, lineage, is_wanted, &waiting.users).await?;
            let loaded = if begun.worker.is_some() { begun } else { self.load(begun).await? };
            Box::pin(self.try_build(spec, lineage, false, Some(loaded), &waiting)).await
        };
        match build(true).await {
            Err(Failed { error: RestoreError::Diverged { with_drafts: true, .. }, .. }) => {
                build(false).await
            }
            built => built,
        }
    }

    pub(super) async fn tail(&self, spec: &Spec, lineage: &Lineage) -> Result<Tail, Failed> {
        let (mut tail, demand) = (Tail::new(), Demand::default());
        let mut stretches = pin!(self.read(spec, lineage, Default::default(), false, &demand));
        while let Some((span, stretch)) = waiting_for(Wait::Journal, stretches.next()).await {
            tail.extend(
                stretch?.chunks.into_iter().map(|(position, chunk)| (span, position, chunk)),
            );
        }
        tail.retain(|(.., chunk)| chunk.sequence >= lineage.checkpoint.chunks);
        Ok(tail)
    }

    /// The program after so many `chunks`, the last of which may have a `cut`.
    pub(super) async fn replay_until(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        tail: &Tail,
        chunks: u64,
        cut: Option<Cut>,
    ) -> Result<Replica, Failed> {
        let mut replica = match &lineage.parent {
            Some(parent) => Box::pin(self.inherit(spec, parent)).await?,
            None => self.load(self.open(spec, &lineage.checkpoint, None).await??).await?,
        };
        cut.into_iter().for_each(|cut| replica.send(Command::Cut(cut)));
        self.replay_more(spec, &mut replica, tail, chunks).await?;
        Ok(replica)
    }

    pub(super) async fn replay_more(
        &self,
        spec: &Spec,
        replica: &mut Replica,
        tail: &Tail,
        chunks: u64,
    ) -> Result<(), Failed> {
        let wanted = replica.restored.chunks..chunks;
        for of_span in tail.chunk_by(|(one, ..), (next, ..)| one == next) {
            let due = of_span.iter().filter(|(.., chunk)| wanted.contains(&chunk.sequence));
            let due = due.map(|(_, position, chunk)| (*position, chunk.clone())).collect();
            self.replay(spec, replica, of_span[0].0, due).await?;
        }
        Ok(())
    }
}
