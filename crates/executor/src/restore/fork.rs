//! Rebuilds a fork from its parent's past, and finds where a failed parent can be forked.

use std::pin::pin;
use std::sync::Arc;

use driftwood_protocol::control::Assignment;
use driftwood_protocol::fork::{EFFECTS_LISTED_MAX, Parent, Rescue, SentEffect};
use driftwood_protocol::{Checkpoint, Lineage, Position, Span, Spec};
use driftwood_runtime::{begins_with_input, ends_takeover};
use driftwood_worker::{Command, Event};
use futures::StreamExt;

use super::trial::Trial;
use super::{Failed, Replica, RestoreError, Restorer};
use crate::holder::Point;
use crate::log::batch::Chunk;
use crate::platform::Clock;
use crate::progress::{Wait, waiting_for};

/// How many of a failed program's last waits are tried. Each costs up to three restores.
const WAITS_TRIED_MAX: usize = 32;

/// A lineage's chunks, in order.
type Tail = Vec<(Span, Position, Chunk)>;

impl Restorer {
    /// The fork `spec` as it was before its first chunk.
    pub(super) async fn inherit(
        &self,
        spec: &Arc<Spec>,
        parent: &Parent,
    ) -> Result<Replica, Failed> {
        let (parents, lineage) = (Arc::new(parent.spec(spec)), parent.lineage());
        let mut past = match &parent.rescue {
            Some(rescue) => {
                let tail = self.tail(&parents, &lineage).await?;
                self.replay_until(&parents, &lineage, &tail, rescue.chunks).await?
            }
            None => self.rebuild_parent(&parents, &lineage).await?,
        };
        past.send(Command::Fork(spec.clone()));
        let mut child = Replica::new(spec, Checkpoint::default(), None);
        (child.worker, child.restored.is_fresh_fork) = (past.worker, true);
        child.restored.stopped_at = past.restored.stopped_at;
        child.restored.recovery = past.restored.recovery;
        Ok(child)
    }

    async fn rebuild_parent(&self, spec: &Arc<Spec>, lineage: &Lineage) -> Result<Replica, Failed> {
        // The parent has run on since, and its later drafts are no part of the fork.
        let is_before_fork = |Point { moment, resume }: &Point| {
            let mut spans = lineage.spans.iter().filter(|span| span.epoch == moment.epoch);
            spans.any(|span| resume.from < span.range().end)
        };
        let build = async |use_drafts: bool| {
            let begun = self.begin(spec, lineage, |it| use_drafts && is_before_fork(it)).await?;
            let loaded = if begun.worker.is_some() { begun } else { self.load(begun).await? };
            Box::pin(self.try_build(spec, lineage, false, Some(loaded))).await
        };
        match build(true).await {
            Err(Failed { error: RestoreError::Diverged { with_drafts: true, .. }, .. }) => {
                build(false).await
            }
            built => built,
        }
    }

    /// Finds the last wait of a failed program from which a fork does not fail too.
    pub async fn rescue(
        &self,
        Assignment { spec, history, .. }: &Assignment,
        clock: &Arc<Clock>,
    ) -> Result<(Checkpoint, Rescue), String> {
        let (mut tried, mut earliest) = (0, u64::MAX);
        // The latest checkpoint may be from after the fatal input.
        for lineage in history.lineages().filter(|lineage| lineage.parent.is_none()) {
            let tail = self.tail(spec, lineage).await.map_err(|it| it.error.to_string())?;
            let waits = tail.iter().filter(|(.., chunk)| begins_with_input(&chunk.records));
            let takeover = tail.iter().find(|(.., chunk)| ends_takeover(&chunk.records));
            // Its very end comes first, in case the failure was not its own doing.
            let end = lineage.checkpoint.chunks + tail.len() as u64;
            for chunks in waits.map(|(.., chunk)| chunk.sequence).chain([end]).rev() {
                if chunks == 0 || chunks >= earliest || tried == WAITS_TRIED_MAX {
                    continue;
                }
                if takeover.is_some_and(|(.., chunk)| chunks <= chunk.sequence) {
                    return Err("a fork would fail too, from each wait since its upgrade".into());
                }
                (tried, earliest) = (tried + 1, chunks);
                if self.can_fork_at(spec, lineage, &tail, chunks, clock).await? {
                    let rescue = self.list_effects(spec, lineage, &tail, chunks).await;
                    return Ok((
                        lineage.checkpoint.clone(),
                        rescue.map_err(|it| it.error.to_string())?,
                    ));
                }
            }
        }
        Err(format!("a fork would fail too, from each of the last {tried} waits that are kept"))
    }

    /// Whether a fork after so many `chunks` would live. It is an error if it would not, although the
    /// fatal input had yet to come: an earlier wait would leave out turns that did no harm.
    async fn can_fork_at(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        tail: &Tail,
        chunks: u64,
        clock: &Arc<Clock>,
    ) -> Result<bool, String> {
        let trial = async |fork: Option<Arc<Spec>>| {
            let past = self.replay_until(spec, lineage, tail, chunks).await;
            let mut past = past.map_err(|it| it.error.to_string())?;
            fork.into_iter().for_each(|fork| past.send(Command::Fork(fork)));
            Ok::<_, String>(Trial::begin(past, None, clock.clone()))
        };
        // A trial has no anchors. Were it let call out in the fatal turn, it would wait for an answer
        // and seem well.
        let offline = Arc::new(Spec { egress: Vec::new(), ..Spec::clone(spec) });
        if trial(Some(offline)).await?.survives().await? {
            return Ok(true);
        }
        let Some(has_server) = trial(None).await?.rests_between_turns().await? else {
            return Ok(false);
        };
        // Between turns, it calls out only because its connections break, as a real fork's will.
        match trial(Some(spec.clone())).await?.survives().await? {
            false if !has_server => {
                Err("a fork would fail too, as the program does when its connections break".into())
            }
            survives => Ok(survives),
        }
    }

    async fn list_effects(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        tail: &Tail,
        chunks: u64,
    ) -> Result<Rescue, Failed> {
        let mut replica = self.replay_until(spec, lineage, tail, chunks).await?;
        let (mut effects, open) = replica.effects().await?;
        self.replay_more(spec, &mut replica, tail, u64::MAX).await?;
        let (later, more) = replica.effects().await?;
        effects.extend(later);
        let surplus = effects.drain(effects.len().min(EFFECTS_LISTED_MAX)..).len() as u64;
        let is_left_out =
            |chunk: &Chunk| chunk.sequence >= chunks && begins_with_input(&chunk.records);
        Ok(Rescue {
            chunks,
            inputs_left_out: tail.iter().filter(|(.., chunk)| is_left_out(chunk)).count() as u64,
            effects,
            unlisted_effects: open.saturating_add(more).saturating_add(surplus),
        })
    }

    async fn tail(&self, spec: &Spec, lineage: &Lineage) -> Result<Tail, Failed> {
        let (mut tail, mut stretches) =
            (Tail::new(), pin!(self.read(spec, lineage, Default::default(), false)));
        while let Some((span, stretch)) = waiting_for(Wait::Journal, stretches.next()).await {
            tail.extend(
                stretch?.chunks.into_iter().map(|(position, chunk)| (span, position, chunk)),
            );
        }
        tail.retain(|(.., chunk)| chunk.sequence >= lineage.checkpoint.chunks);
        Ok(tail)
    }

    /// The program after so many `chunks`.
    async fn replay_until(
        &self,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        tail: &Tail,
        chunks: u64,
    ) -> Result<Replica, Failed> {
        let mut replica = self.load(self.open(spec, &lineage.checkpoint, None).await??).await?;
        self.replay_more(spec, &mut replica, tail, chunks).await?;
        Ok(replica)
    }

    async fn replay_more(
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

impl Replica {
    fn send(&mut self, command: Command) {
        self.worker.as_mut().expect("it has been loaded").send(command);
    }

    async fn effects(&mut self) -> Result<(Vec<SentEffect>, u64), Failed> {
        self.send(Command::ListEffects);
        loop {
            let worker = self.worker.as_mut().expect("it has been loaded");
            if let Event::Effects(effects, unlisted) = worker.recv().await? {
                return Ok((effects, unlisted));
            }
        }
    }
}
