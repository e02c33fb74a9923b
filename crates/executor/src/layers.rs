//! Moves a program's checkpoint layers between the store, this disk and memory.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::{Cache, Error, Trust};
use driftwood_image::{self as image, Corrupt, Source};
use driftwood_protocol::audit::Object;
use driftwood_protocol::{Checkpoint, Layer, Offset, ProgramId, Spec};
use driftwood_runtime::Sleeper;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use crate::audit::Auditor;
use crate::drafts::Draft;
use crate::meters::Meters;
use crate::retry::{PAUSE_MAX, PAUSE_MIN, retry};
use crate::scheduler::{Scheduler, Work};

/// A transfer of more than this is scheduled as one of a whole heap.
const LARGE_BYTES: u64 = 8 << 20;
/// How long the end of a program waits for its console to be stored, and for how long the upload is
/// tried after that. Should it never succeed, `driftwood replay` prints the same text.
const CONSOLE_TIMEOUT: Duration = Duration::from_secs(3);
const CONSOLE_KEPT_FOR: Duration = Duration::from_hours(1);

/// Why part of a checkpoint cannot be had.
#[derive(Debug, thiserror::Error)]
pub enum LayerError {
    #[error(transparent)]
    Store(#[from] Error),
    #[error("the checkpoint is corrupt: {0}")]
    Corrupt(#[from] Corrupt),
}

impl LayerError {
    /// Whether the store has lost or damaged the layer, rather than being down or too new for us.
    pub fn is_damage(&self) -> bool {
        !matches!(
            self,
            Self::Store(Error::Unavailable(_) | Error::Unsupported(..))
                | Self::Corrupt(Corrupt::Unsupported(_))
        )
    }
}

/// Clones share everything.
#[derive(Clone)]
pub struct Layers {
    pub cache: Cache,
    pub auditor: Auditor,
    pub scheduler: Scheduler,
    pub meters: Arc<Meters>,
}

impl Layers {
    /// Opens verified copies of `layers`, from this disk or else from the store.
    pub async fn fetch(
        &self,
        program: ProgramId,
        layers: &[Layer],
    ) -> Result<Vec<image::Layer>, LayerError> {
        let keys: Vec<_> = layers.iter().map(|layer| layer.key(program)).collect();
        let copies = self.cache.open_copies(&keys, open).await;
        let missing = layers.iter().zip(&copies).filter(|(_, copy)| copy.is_none());
        let _ticket = match missing.map(|(layer, _)| layer.bytes).sum::<u64>() > LARGE_BYTES {
            true => Some(self.scheduler.admit(Work::Download).await),
            false => None,
        };
        let layers = layers.iter().zip(copies).map(|(layer, copy)| async move {
            match copy {
                Some(copy) => Ok(copy),
                None => self.download(program, *layer).await.inspect_err(|error| {
                    if error.is_damage() {
                        self.auditor.report(Object::Layer(program, *layer));
                    }
                }),
            }
        });
        try_join_all(layers).await
    }

    async fn download(&self, program: ProgramId, layer: Layer) -> Result<image::Layer, LayerError> {
        let key = layer.key(program);
        let object = retry(&self.meters, || self.cache.store().get(&key)).await?;
        Ok(self.scheduler.run(Work::Restore, move || image::Layer::open(object)).await?)
    }

    /// Puts on this disk, in the background, those of `fetched` that came from the store.
    pub fn keep(&self, program: ProgramId, layers: &[Layer], fetched: &[image::Layer]) {
        for (layer, fetched) in layers.iter().zip(fetched) {
            let key = layer.key(program);
            if let (Source::Memory(object), false) = (fetched.source(), self.cache.contains(&key)) {
                let (cache, object) = (self.cache.clone(), object.clone());
                tokio::spawn(async move { cache.insert(&key, object).await });
            }
        }
    }

    /// The program as a sleeper, if it was idle at the checkpoint whose last layer is `top`.
    ///
    /// State that cannot be read is left for a worker, which will say what is wrong with it.
    pub async fn sleeper(&self, spec: &Arc<Spec>, top: &image::Layer) -> Option<Box<Sleeper>> {
        let (spec, top) = (spec.clone(), top.clone());
        let read = move || Sleeper::new(&spec, &top.state().ok()?).ok()?.map(Box::new);
        self.scheduler.run(Work::Restore, read).await
    }

    /// Puts a checkpoint on this disk, so that waking does not depend on the store. Memory is about to
    /// be given up for it, so every byte is checked, even of layers that are there already.
    pub async fn secure(
        &self,
        spec: &Arc<Spec>,
        layers: &[Layer],
    ) -> Result<Option<Box<Sleeper>>, LayerError> {
        let ticket = self.scheduler.admit(Work::Maintenance).await;
        for layer in layers {
            self.auditor.secure(&Object::Layer(spec.id, *layer)).await?;
        }
        drop(ticket);
        let top = &layers[layers.len().saturating_sub(1)..];
        Ok(match self.fetch(spec.id, top).await?.last() {
            Some(top) => self.sleeper(spec, top).await,
            None => None,
        })
    }

    /// Has the program's copies on this disk verified before they are next used.
    pub fn distrust(&self, program: ProgramId) {
        self.cache.distrust(&program.prefix());
    }

    /// Returns once the store is down, if `alternative` can be had without it and `wanted` cannot. A
    /// standby is one checkpoint behind whenever the store dies just after taking one.
    pub async fn until_only_left(
        &self,
        program: ProgramId,
        wanted: &Checkpoint,
        alternative: Option<&Checkpoint>,
    ) {
        let is_on_disk = |it: &Checkpoint| {
            it.layers.iter().all(|layer| self.cache.contains(&layer.key(program)))
        };
        if is_on_disk(wanted) || !alternative.is_some_and(is_on_disk) {
            return std::future::pending().await;
        }
        while !self.meters.is_store_down() {
            sleep(PAUSE_MIN).await;
        }
    }

    /// Reads the layer that a worker has made, which must not be able to make us allocate at will.
    pub async fn read_capture(&self, layer: Source) -> io::Result<Bytes> {
        let Source::File { file, .. } = &layer else { return layer.read_all() };
        let bytes = usize::try_from(file.metadata()?.len()).map_err(io::Error::other)?;
        self.scheduler.run(Work::Draft, move || layer.truncated(bytes).read_all()).await
    }

    /// Stores `drafts` as one layer on top of `layers`, merged with some of them if it is time for
    /// that, and returns the new chain once it is durable.
    pub async fn store(
        &self,
        program: ProgramId,
        mut layers: Vec<Layer>,
        drafts: &[Draft],
        memory_bytes: u64,
    ) -> Result<Vec<Layer>, LayerError> {
        let Layer { epoch, serial, .. } = drafts.last().expect("there is a draft").label.layer;
        let mut object = self.merge_drafts(drafts).await?;
        if !layers.is_empty() {
            self.check_stored(program, &layers).await?;
        }
        let sizes: Vec<_> = layers.iter().map(|it| it.bytes).chain([object.len() as u64]).collect();
        let memory_bytes = usize::try_from(memory_bytes).unwrap_or(usize::MAX);
        if let Some(kept) = image::compaction(&sizes, memory_bytes) {
            object = self.compact(program, &layers.split_off(kept), object).await?;
        }

        let layer = Layer { epoch, serial, bytes: object.len() as u64 };
        let key = layer.key(program);
        let work = if layer.bytes > LARGE_BYTES { Work::Upload } else { Work::StoreCall };
        let _ticket = self.scheduler.admit(work).await;
        while let Err(error) = self.put_and_read_back(&key, &object).await {
            tracing::error!(%error, "the store refuses the checkpoint, or has not kept it");
            sleep(PAUSE_MAX).await;
        }
        tracing::debug!(stored_kb = layer.bytes / 1000, "stored a layer");
        self.meters.checkpoint_bytes.add(layer.bytes);
        layers.push(layer);
        Ok(layers)
    }

    /// A new checkpoint displaces the fallback, and a trap or a crash can take the program's memory at
    /// any moment. Two bad writes in a row would then have left no good copy.
    async fn put_and_read_back(&self, key: &str, object: &Bytes) -> Result<(), Error> {
        let store = self.cache.store();
        retry(&self.meters, || store.put(key, object.clone())).await?;
        let stored = retry(&self.meters, || store.get(key)).await?;
        if stored == *object { Ok(()) } else { Err(Error::Corrupt(key.to_owned())) }
    }

    /// Keeps the end of a program's stdout and stderr readable after it has gone.
    pub async fn save_console(&self, program: ProgramId, from: Offset, bytes: &[u8]) {
        let (key, this) = (program.console_key(), self.clone());
        let object = Bytes::from([&from.0.to_be_bytes()[..], bytes].concat());
        let put = tokio::spawn(async move {
            let put = retry(&this.meters, || this.cache.store().put(&key, object.clone()));
            if !matches!(timeout(CONSOLE_KEPT_FOR, put).await, Ok(Ok(()))) {
                tracing::warn!(key, "a program's console could not be saved");
            }
        });
        _ = timeout(CONSOLE_TIMEOUT, put).await;
    }

    async fn merge_drafts(&self, drafts: &[Draft]) -> Result<Bytes, Corrupt> {
        if let [draft] = drafts {
            return Ok(draft.object.clone());
        }
        let objects: Vec<_> = drafts.iter().map(|draft| draft.object.clone()).collect();
        self.scheduler.run(Work::Bulk, move || image::merge(&objects)).await
    }

    /// Makes sure that the store still has what a program is building on.
    async fn check_stored(&self, program: ProgramId, layers: &[Layer]) -> Result<(), LayerError> {
        let (prefix, _ticket) = (program.prefix(), self.scheduler.admit(Work::StoreCall).await);
        let stored = retry(&self.meters, || self.cache.store().list(&prefix)).await?;
        let Some(lost) = layers.iter().find(|layer| !stored.contains(&layer.key(program))) else {
            return Ok(());
        };
        self.auditor.report(Object::Layer(program, *lost));
        Err(Error::NotFound(lost.key(program)).into())
    }

    async fn compact(
        &self,
        program: ProgramId,
        below: &[Layer],
        top: Bytes,
    ) -> Result<Bytes, LayerError> {
        let ticket = self.scheduler.admit(Work::Maintenance).await;
        let gets = below.iter().map(|layer| async {
            let (key, layer) = (layer.key(program), Object::Layer(program, *layer));
            let object = retry(&self.meters, || self.cache.get(&key)).await;
            object.inspect_err(|error| self.auditor.report_if_damaged(&layer, error))
        });
        let objects = try_join_all(gets).await?;
        let all: Vec<_> = objects.iter().cloned().chain([top]).collect();
        let merged = ticket.run(move || image::merge(&all)).await;
        // A merge verifies what it reads, but does not say which layer was bad.
        for (layer, bytes) in below.iter().zip(objects).filter(|_| merged.is_err()) {
            let layer = Object::Layer(program, *layer);
            if self.auditor.sound(&layer, bytes).await.is_err() {
                self.auditor.report(layer);
            }
        }
        Ok(merged?)
    }
}

fn open(source: Source, trust: Trust) -> Option<image::Layer> {
    match trust {
        Trust::Verified => image::Layer::reopen(source).ok(),
        Trust::Unknown => image::Layer::open(source).ok(),
    }
}
