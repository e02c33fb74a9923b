//! Moving a program's checkpoint layers to and from the store.

use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::{Error, Trust};
use driftwood_image::{Corrupt, Image};
use driftwood_protocol::audit::Object;
use driftwood_protocol::{History, Layer, Lineage, ProgramId};
use futures::future::try_join_all;
use tokio::time::sleep;

use crate::drafts::Draft;
use crate::machine::Urgency;
use crate::meters::Meters;
use crate::services::Services;

/// Makes checkpoints queue here when the store is slow, rather than time out and be sent again.
pub const STORE_CALLS_MAX: usize = 8;
/// A layer above this size counts as several calls, which leaves room for two at a time.
const LARGE_BYTES: u64 = 8 << 20;
const LARGE_WEIGHT: u32 = 3;
const CROWDED: Duration = Duration::from_millis(10);
const RETRY_MIN: Duration = Duration::from_millis(50);
const RETRY_MAX: Duration = Duration::from_secs(1);

/// The store has lost or damaged part of a checkpoint.
#[derive(Debug, thiserror::Error)]
pub enum Rot {
    #[error(transparent)]
    Missing(#[from] Error),
    #[error("the checkpoint is corrupt: {0}")]
    Corrupt(#[from] Corrupt),
}

impl Rot {
    /// Whether the bytes are at fault, rather than this build.
    pub fn is_damage(&self) -> bool {
        !matches!(self, Self::Corrupt(Corrupt::Unsupported(_)))
    }
}

impl Services {
    /// Repeats a call to the store for as long as the store is unavailable.
    pub async fn insist<T, F>(&self, call: impl Fn() -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        insist(&self.meters, call).await
    }

    /// Gets and verifies a checkpoint.
    pub async fn fetch_image(&self, program: ProgramId, layers: &[Layer]) -> Result<Image, Rot> {
        Ok(Image::chain(self.fetch_layers(program, layers).await?)?)
    }

    pub async fn fetch_layers(
        &self,
        program: ProgramId,
        layers: &[Layer],
    ) -> Result<Vec<driftwood_image::Layer>, Rot> {
        let keys: Vec<_> = layers.iter().map(|layer| layer.key(program)).collect();
        let copies = self.cache.open_copies(&keys, open).await;
        let missing = layers.iter().zip(&copies).filter(|(_, copy)| copy.is_none());
        let is_large = missing.map(|(layer, _)| layer.bytes).sum::<u64>() > LARGE_BYTES;
        let _turn = if is_large { self.fetches.acquire().await.ok() } else { None };
        let layers = layers.iter().zip(copies).map(|(layer, copy)| async move {
            match copy {
                Some(copy) => Ok(copy),
                None => {
                    let downloaded = self.download(&layer.key(program)).await;
                    if downloaded.as_ref().is_err_and(Rot::is_damage) {
                        self.auditor.report(Object::Layer(program, *layer));
                    }
                    downloaded
                }
            }
        });
        try_join_all(layers).await
    }

    async fn download(&self, key: &str) -> Result<driftwood_image::Layer, Rot> {
        let object = self.insist(|| self.cache.store().get(key)).await?;
        let open = move || driftwood_image::Layer::open(object);
        Ok(self.machine.offload(Urgency::Stalling, open).await?)
    }

    /// Returns once the store is down, if the fallback can be had without it and the latest
    /// checkpoint cannot. A standby is one behind whenever the store dies just after taking one.
    pub async fn until_only_fallback_is_left(&self, program: ProgramId, history: &History) {
        let is_on_disk = |lineage: &Lineage| {
            lineage.checkpoint.layers.iter().all(|layer| self.cache.contains(&layer.key(program)))
        };
        if is_on_disk(&history.latest) || !history.fallback.as_ref().is_some_and(is_on_disk) {
            return std::future::pending().await;
        }
        while !self.meters.is_store_down() {
            sleep(RETRY_MIN).await;
        }
    }

    /// Stores `drafts` as one layer on top of `layers`, merged with some of them if it is time for
    /// that, and returns the new chain once it is durable.
    pub async fn store_drafts(
        &self,
        program: ProgramId,
        mut layers: Vec<Layer>,
        drafts: &[Draft],
        memory_bytes: usize,
    ) -> Result<Vec<Layer>, Rot> {
        let Layer { epoch, serial, .. } = drafts.last().expect("there is a draft").label.layer;
        let objects = drafts.iter().map(|draft| draft.object.clone());
        let mut object = self.merge(Urgency::Bulk, objects.collect()).await?;
        if !layers.is_empty() {
            self.check_stored(program, &layers).await?;
        }
        let sizes = layers.iter().map(|layer| layer.bytes).chain([object.len() as u64]);
        if let Some(kept) = driftwood_image::compaction(&sizes.collect::<Vec<_>>(), memory_bytes) {
            object = self.compact(program, &layers.split_off(kept), object).await?;
        }

        let layer = Layer { epoch, serial, bytes: object.len() as u64 };
        let key = layer.key(program);
        let weight = if layer.bytes > LARGE_BYTES { LARGE_WEIGHT } else { 1 };
        let _call = self.store_calls.acquire_many(weight).await;
        while let Err(error) = self.insist(|| self.cache.store().put(&key, object.clone())).await {
            tracing::error!(%error, "the store refuses the checkpoint");
            sleep(RETRY_MAX).await;
        }
        tracing::debug!(stored_kb = layer.bytes / 1000, "stored a layer");
        self.meters.checkpoint_bytes.add(layer.bytes);
        layers.push(layer);
        Ok(layers)
    }

    /// Makes sure that the store still has what a program is building on.
    async fn check_stored(&self, program: ProgramId, layers: &[Layer]) -> Result<(), Rot> {
        let (prefix, _call) = (program.prefix(), self.store_calls.acquire().await);
        let stored = self.insist(|| self.cache.store().list(&prefix)).await?;
        let Some(lost) = layers.iter().find(|layer| !stored.contains(&layer.key(program))) else {
            return Ok(());
        };
        self.auditor.report(Object::Layer(program, *lost));
        Err(Error::NotFound(lost.key(program)).into())
    }

    async fn compact(&self, program: ProgramId, below: &[Layer], top: Bytes) -> Result<Bytes, Rot> {
        let _turn = self.compactions.acquire().await;
        let gets = below.iter().map(|layer| async {
            let (key, layer) = (layer.key(program), Object::Layer(program, *layer));
            self.insist(|| self.cache.get(&key)).await.inspect_err(|_| self.auditor.report(layer))
        });
        let mut objects = try_join_all(gets).await?;
        objects.push(top);
        // Others wait for this turn while their drafts pile up. If programs leave no core free, it
        // must not be spent in a queue behind a job from each of them.
        let is_crowded = self.machine.backlog() > CROWDED;
        let urgency = if is_crowded { Urgency::Stalling } else { Urgency::Bulk };
        let merged = self.merge(urgency, objects.clone()).await;
        // A merge verifies what it reads, but does not say which layer was bad.
        for (layer, bytes) in below.iter().zip(objects).filter(|_| merged.is_err()) {
            let layer = Object::Layer(program, *layer);
            if self.auditor.sound(&layer, bytes).await.is_err() {
                self.auditor.report(layer);
            }
        }
        merged
    }

    async fn merge(&self, urgency: Urgency, mut objects: Vec<Bytes>) -> Result<Bytes, Rot> {
        if objects.len() == 1 {
            return Ok(objects.remove(0));
        }
        let merge = move || driftwood_image::merge(&objects);
        Ok(self.machine.offload(urgency, merge).await?)
    }
}

fn open(object: Bytes, trust: Trust) -> Option<driftwood_image::Layer> {
    match trust {
        Trust::Verified => driftwood_image::Layer::reopen(object).ok(),
        Trust::Unknown => driftwood_image::Layer::open(object).ok(),
    }
}

async fn insist<T, F>(meters: &Meters, call: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let (mut pause, mut waiting) = (RETRY_MIN, None);
    loop {
        match call().await {
            Err(Error::Unavailable(error)) if !meters.is_store_down() => {
                tracing::warn!(error, "the checkpoint store is down; programs run on the journal");
            }
            Err(Error::Unavailable(_)) => {}
            answer => return answer,
        }
        waiting.get_or_insert_with(|| meters.wait_for_store());
        sleep(pause).await;
        pause = RETRY_MAX.min(pause * 2);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_outage_is_reported_only_while_somebody_waits_for_it_to_end() {
        let meters = Meters::default();
        let fail = async || Err::<(), _>(Error::Unavailable("no answer".into()));
        let mut call = Box::pin(insist(&meters, fail));
        assert!(futures::poll!(&mut call).is_pending() && meters.is_store_down());
        drop(call);
        assert!(!meters.is_store_down());
    }
}
