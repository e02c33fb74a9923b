//! Rebuilding a program from a lineage: restore the checkpoint and any drafts, then replay the spans.
//!
//! A failover does that once. A planned move does it in rounds while the source still runs, so that
//! only the last few records are left for the hand-over.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use driftwood_image::{Corrupt, Image};
use driftwood_protocol::control::{Incarnation, Recovery};
use driftwood_protocol::{Checkpoint, Epoch, Lineage, Position, ProgramId, Span, Spec};
use driftwood_runtime::{Fault, Program};
use futures::{Stream, StreamExt, stream};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use super::guest::Guest;
use super::pace::Cost;
use super::playback;
use crate::drafts::Draft;
use crate::layers::Rot;
use crate::log::tail::{ReadError, Stretch};
use crate::machine::Urgency;
use crate::modules::CodeError;
use crate::services::Services;

/// What each span of a lineage is reckoned to cost, so that many quick moves bring on a checkpoint.
const SPAN_COST: Duration = Duration::from_millis(40);

/// Why a lineage did not lead to a running program.
#[derive(Debug, thiserror::Error)]
pub enum Setback {
    /// It is damaged, or the program does not follow it. Another lineage may do better.
    #[error("{0}")]
    Unfaithful(String),
    /// Something that the lineage names is gone, as it should be if the lineage is out of date.
    #[error("{0}")]
    Missing(String),
    /// The store has lost or damaged one of its layers, and this machine has no good copy.
    #[error("{0}")]
    Unrestorable(String),
    /// It, or this machine's copy of it, turned out to be damaged once it was in use.
    #[error("{0}")]
    Corrupt(String),
    /// It is sound, but this build cannot read it. Its other lineage leads through the same records.
    #[error("{0}")]
    Unsupported(String),
    /// Another machine may do better.
    #[error("{0}")]
    Host(String),
    /// The program trapped, as it would anywhere.
    #[error("{0}")]
    Trap(String),
}

impl Setback {
    pub fn new(fault: &Fault, place: impl std::fmt::Display) -> Self {
        match fault {
            Fault::Trap { .. } => Self::Trap(fault.to_string()),
            Fault::Host(_) => Self::Host(fault.to_string()),
            Fault::Unsupported(..) => Self::Unsupported(fault.to_string()),
            Fault::Diverged { .. } => Self::Unfaithful(format!("{place}: {fault}")),
            Fault::Corrupt(_) => Self::Corrupt(format!("{place}: {fault}")),
        }
    }
}

impl From<ReadError> for Setback {
    fn from(error: ReadError) -> Self {
        match error {
            ReadError::Lost(why) => Self::Missing(why),
            ReadError::Unsupported(why) => Self::Unsupported(why),
        }
    }
}

impl From<Rot> for Setback {
    fn from(rot: Rot) -> Self {
        match rot {
            Rot::Corrupt(why @ Corrupt::Unsupported(_)) => Self::Unsupported(why.to_string()),
            _ => Self::Unrestorable(rot.to_string()),
        }
    }
}

impl From<CodeError> for Setback {
    fn from(error: CodeError) -> Self {
        match error {
            CodeError::Unsupported(_) => Self::Unsupported(error.to_string()),
            CodeError::Unusable(_) => Self::Host(error.to_string()),
        }
    }
}

/// A program that is not live, and how far it has got.
pub struct Replica {
    pub guest: Guest,
    pub base: Checkpoint,
    /// What was restored on top of `base`.
    pub drafts: Vec<Draft>,
    /// The sequence number of the next chunk.
    pub chunks: u64,
    /// What was replayed on top of that.
    pub tail: Cost,
    /// When the last incarnation that went live was last heard of, by its executor's uptime.
    pub stopped_at: Option<Duration>,
    pub recovery: Recovery,
    /// How many chunks were before the moment that was restored.
    restored_chunks: u64,
    last_live: Epoch,
    /// Everything before this position in this epoch's span has been replayed.
    cursor: (Epoch, Position),
}

impl Replica {
    /// Replays all of `lineage`'s closed spans, going on from `earlier` if that has the same base.
    pub async fn build(
        services: &Services,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        earlier: Option<Self>,
    ) -> Result<Self, Setback> {
        match Self::try_build(services, spec, lineage, earlier).await {
            Err(Setback::Corrupt(why)) => {
                let epoch = lineage.spans.last().map(|span| span.epoch).unwrap_or_default();
                services.report_revocation(spec, epoch, &why);
                // A local copy may have gone bad, so all of them are verified afresh.
                services.cache.distrust(&spec.id.prefix());
                Self::try_build(services, spec, lineage, None).await
            }
            built => built,
        }
    }

    async fn try_build(
        services: &Services,
        spec: &Arc<Spec>,
        lineage: &Lineage,
        earlier: Option<Self>,
    ) -> Result<Self, Setback> {
        let mut replica = match earlier.filter(|earlier| earlier.base == lineage.checkpoint) {
            Some(earlier) => earlier,
            None => Self::restore(services, spec, lineage).await?,
        };
        let mut tail = pin!(read(services, spec, lineage, replica.cursor));
        let mut lap = Lap::start();
        while let Some((span, stretch)) = tail.next().await {
            let stretch = stretch?;
            replica.recovery.read_us += lap.take_us();
            replica.replay(services, spec.id, span, stretch).await?;
            replica.recovery.replay_us += lap.take_us();
        }
        let spans = u32::try_from(lineage.spans.len()).unwrap_or(u32::MAX);
        replica.tail.time = replica.tail.time.max(SPAN_COST.saturating_mul(spans - spans.min(1)));
        Ok(replica)
    }

    /// Loads the whole memory, so that no user will wait for a page, unless somebody is in a `hurry`.
    pub async fn finish_loading(&mut self, services: &Services, hurry: &CancellationToken) {
        let _turn = hurry.run_until_cancelled(services.loadings.acquire()).await;
        while !hurry.is_cancelled()
            && self.guest.offload(Urgency::Background, Program::load_some).await
        {}
    }

    async fn restore(
        services: &Services,
        spec: &Arc<Spec>,
        lineage: &Lineage,
    ) -> Result<Self, Setback> {
        let (base, mut lap) = (&lineage.checkpoint, Lap::start());
        let mut drafts = services.tray.drafts(spec.id, lineage);
        // Looking at the likely tail sets its reads going, to overlap with the restore.
        let mut tail = pin!(read(services, spec, lineage, cursor_after(&drafts)));
        _ = futures::poll!(tail.next());

        let layers = services.fetch_layers(spec.id, &base.layers);
        let (code, layers) = tokio::join!(services.code(&spec.module), layers);
        let code = code?;
        let mut layers = layers?;
        drafts.retain(|draft| {
            let layer = driftwood_image::Layer::reopen(draft.object.clone()).ok();
            let next = layer.filter(|layer| layer.follows(layers.last()));
            next.map(|layer| layers.push(layer)).is_some()
        });
        let image = (!layers.is_empty()).then(|| Image::chain(layers)).transpose();
        let image = image.map_err(|why| Setback::Unfaithful(Rot::from(why).to_string()))?;
        let fetch_us = lap.take_us();

        let spec = spec.clone();
        let load = move || match image {
            Some(image) => Program::restore(&code, &spec, image),
            None => Program::new(&code, &spec),
        };
        let turn = services.restores.acquire().await;
        let program = services.machine.offload(Urgency::Stalling, load).await;
        drop(turn);
        let program = program.map_err(|fault| Setback::new(&fault, "restoring the checkpoint"))?;
        let load_us = lap.take_us();
        let top = drafts.last().map(|draft| &draft.label.layer).or(base.layers.last());
        let restored_chunks = drafts.last().map_or(base.chunks, |draft| draft.label.chunks);
        Ok(Self {
            guest: Guest::new(program, services.machine.clone()),
            base: base.clone(),
            chunks: restored_chunks,
            restored_chunks,
            tail: Cost::default(),
            stopped_at: None,
            recovery: Recovery {
                fetch_us,
                load_us,
                drafts: drafts.len() as u64,
                ..Recovery::default()
            },
            last_live: top.map(|layer| layer.epoch).unwrap_or_default(),
            cursor: cursor_after(&drafts),
            drafts,
        })
    }

    async fn replay(
        &mut self,
        services: &Services,
        program: ProgramId,
        span: Span,
        stretch: Stretch,
    ) -> Result<(), Setback> {
        let Stretch { mut chunks, end, written_at } = stretch;
        // A checkpoint can fall between two chunks of one entry.
        chunks.retain(|(_, chunk)| chunk.sequence >= self.restored_chunks);
        for (position, chunk) in &chunks {
            if chunk.sequence != self.chunks {
                let (due, found) = (self.chunks, chunk.sequence);
                let place = playback::place(span, *position);
                let gap = format!("{place}: chunk {due} is due, but found {found}");
                return Err(Setback::Unfaithful(gap));
            }
            self.chunks += 1;
            self.tail.bytes += chunk.records.len();
            self.last_live = span.epoch;
        }
        if !chunks.is_empty() {
            let started = Instant::now();
            playback::replay(services, program, &mut self.guest, span, chunks).await?;
            self.tail.time += started.elapsed();
        }

        if span.epoch == self.last_live {
            self.stopped_at = Some(written_at);
        }
        self.cursor = (span.epoch, end);
        Ok(())
    }
}

fn cursor_after(drafts: &[Draft]) -> (Epoch, Position) {
    drafts.last().map(|Draft { label, .. }| (label.layer.epoch, label.from)).unwrap_or_default()
}

/// What the closed spans of `lineage` hold from `cursor` on.
fn read(
    services: &Services,
    spec: &Spec,
    lineage: &Lineage,
    cursor: (Epoch, Position),
) -> impl Stream<Item = (Span, Result<Stretch, ReadError>)> {
    let program = spec.id;
    stream::iter(lineage.spans.clone()).flat_map(move |span| {
        let to = span.to.filter(|_| span.epoch >= cursor.0).unwrap_or_default();
        let from = if span.epoch == cursor.0 { span.from.max(cursor.1) } else { span.from };
        let incarnation = Incarnation { program, epoch: span.epoch };
        services.tails.read(incarnation, span.log, from..to).map(move |stretch| (span, stretch))
    })
}

/// A stopwatch for the parts of a [`Recovery`].
pub struct Lap(Instant);

impl Lap {
    pub fn start() -> Self {
        Self(Instant::now())
    }

    pub fn take_us(&mut self) -> u64 {
        let Self(started) = std::mem::replace(self, Self::start());
        u64::try_from(started.elapsed().as_micros()).unwrap_or(u64::MAX)
    }
}
