//! Moves a program's checkpoint layers between the store, this disk and memory.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::{Cache, Error, Trust};
use driftwood_image::{self as image, Corrupt, Merger, Source, Spool};
use driftwood_protocol::audit::Object;
use driftwood_protocol::stop_point::StopPoint;
use driftwood_protocol::{Checkpoint, Layer, Offset, ProgramId, Spec, Tag};
use driftwood_runtime::Sleeper;
use futures::future::try_join_all;
use tokio::sync::{Mutex, SemaphorePermit};
use tokio::time::{sleep, timeout};

use crate::audit::Auditor;
use crate::drafts::Draft;
use crate::meters::Meters;
use crate::progress::{Wait, waiting_for};
use crate::retry::{PAUSE_MAX, PAUSE_MIN, retry};
use crate::scheduler::{LARGE_BYTES, Scheduler, Work};

/// How long the end of a program waits for its console to be stored, and for how long the upload is
/// tried after that. Should it never succeed, `driftwood replay` prints the same text.
const CONSOLE_TIMEOUT: Duration = Duration::from_secs(3);
const CONSOLE_KEPT_FOR: Duration = Duration::from_hours(1);
/// Each check may download a corrupt layer.
const REPAIR_CHECK_EVERY: Duration = Duration::from_secs(10);
/// A program's larger layers take turns to be downloaded, when each is in memory twice, and to be merged.
const ONE_AT_A_TIME_BYTES: u64 = 64 << 20;

/// Why part of a checkpoint cannot be had.
#[derive(Debug, thiserror::Error)]
pub enum LayerError {
    #[error(transparent)]
    Store(#[from] Error),
    #[error("the checkpoint is corrupt: {0}")]
    Corrupt(#[from] Corrupt),
}

impl LayerError {
    /// Whether the store has lost or damaged the layer, rather than that it cannot be read here and now.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Store(error) => !matches!(error, Error::Unavailable(_) | Error::Unsupported(..)),
            Self::Corrupt(corrupt) => corrupt.is_damage(),
        }
    }
}

/// A checkpoint that has become durable.
pub struct Stored {
    pub layers: Vec<Layer>,
    /// The last of them, which has been verified.
    top: Bytes,
}

/// Clones share everything.
#[derive(Clone)]
pub struct Layers {
    pub cache: Cache,
    pub auditor: Auditor,
    pub scheduler: Scheduler,
    pub meters: Arc<Meters>,
    /// That of the layers which it stores.
    pub tag: Tag,
}

impl Layers {
    /// Opens verified copies of `layers`, from this disk or else from the store.
    pub async fn fetch(
        &self,
        program: ProgramId,
        layers: &[Layer],
    ) -> Result<Vec<image::Layer>, LayerError> {
        let keys: Vec<_> = layers.iter().map(|layer| layer.key(program)).collect();
        let copies = waiting_for(Wait::Disk, self.cache.open_copies(&keys, open)).await;
        let missing = layers.iter().zip(&copies).filter(|(_, copy)| copy.is_none());
        let _ticket = match missing.map(|(layer, _)| layer.bytes).sum::<u64>() > LARGE_BYTES {
            true => {
                Some(waiting_for(Wait::OtherDownloads, self.scheduler.admit(Work::Download)).await)
            }
            false => None,
        };
        let turn = &Mutex::new(());
        let layers = layers.iter().zip(copies).map(|(layer, copy)| async move {
            let _turn = match copy.is_none() && layer.bytes > ONE_AT_A_TIME_BYTES {
                true => Some(turn.lock().await),
                false => None,
            };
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
        // A copy on this disk that could not be read may be readable before the store is back.
        let get = || async {
            match self.cache.contains(&key) {
                true => self.cache.get(&key).await,
                false => self.cache.store().get(&key).await,
            }
        };
        let object = waiting_for(Wait::Store, retry(&self.meters, get)).await?;
        let open = move || {
            let mut spool = Spool::default();
            spool.extend(&object);
            image::Layer::open(spool.finish().share()?)
        };
        Ok(self.scheduler.run(Work::Restore, open).await?)
    }

    /// Puts on this disk, in the background, those of `fetched` that came from the store.
    pub fn keep(&self, program: ProgramId, layers: &[Layer], fetched: &[image::Layer]) {
        for (layer, fetched) in layers.iter().zip(fetched) {
            let key = layer.key(program);
            if let (Some(object), false) = (fetched.source().in_memory(), self.cache.contains(&key))
            {
                self.cache.offer(key, object.clone(), |object| image::Layer::open(object).is_ok());
            }
        }
    }

    /// Puts the last of `layers` on this disk by merging `drafts`, as its owner did, if they turn out to
    /// be all that it holds. That spares the store a read.
    pub async fn assemble(&self, program: ProgramId, layers: &[Layer], drafts: Vec<Draft>) {
        let (Some((top, below)), Some(last)) = (layers.split_last(), drafts.last()) else { return };
        let key = top.key(program);
        let merged = Layer { tag: top.tag, bytes: top.bytes, ..last.label.layer };
        if merged != *top || self.cache.contains(&key) {
            return;
        }
        let below = Vec::from_iter(below.last().map(|layer| layer.key(program)));
        let below = self.cache.open_copies(&below, open).await.pop();
        let Some(below) = below.map_or(Some(None), |copy| copy.map(Some)) else { return };
        let bytes = top.bytes;
        let assemble = move || {
            let first = image::Layer::reopen(drafts[0].object.clone()).ok()?;
            first.follows(below.as_ref()).then(|| merge(&drafts).ok())?
        };
        let merged = self.scheduler.run(Work::Bulk, assemble).await;
        if let Some(object) = merged.filter(|object| object.len() as u64 == bytes) {
            self.cache.insert(&key, object, Trust::Verified).await;
        }
    }

    /// Has all of a checkpoint that has just been stored on this disk, if there is room to spare, and
    /// opens it for a worker to load pages from.
    pub async fn keep_stored(&self, program: ProgramId, stored: Stored) -> Option<Vec<Source>> {
        let Stored { layers, top } = stored;
        let keys: Vec<_> = layers.iter().map(|layer| layer.key(program)).collect();
        let missing = layers.iter().zip(&keys).filter(|(_, key)| !self.cache.contains(key));
        if !self.cache.has_room_to_spare(missing.map(|(layer, _)| layer.bytes).sum()).await {
            return None;
        }
        let _turn = self.scheduler.turn_for(layers.iter().map(|layer| layer.bytes).max()?).await;
        self.cache.insert(keys.last()?, top, Trust::Verified).await;
        for (layer, _) in layers.iter().zip(&keys).filter(|(_, key)| !self.cache.contains(key)) {
            self.auditor.warm(&Object::Layer(program, *layer)).await.ok()?;
        }
        // The worker reads the indexes, so we need not.
        let verify = |source: Source, trust| match trust {
            Trust::Verified => Ok(source),
            Trust::Unknown => image::Layer::open(source.clone()).map(|_| source),
        };
        self.cache.open_copies(&keys, verify).await.into_iter().collect()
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

    /// Returns once there is a good copy of every layer of `damaged`. It looks only while something
    /// waits for the store, which may never be able to read the other checkpoint.
    pub async fn until_repaired(&self, program: ProgramId, damaged: Option<&Checkpoint>) {
        let Some(damaged) = damaged else { return std::future::pending().await };
        sleep(REPAIR_CHECK_EVERY).await;
        for layer in &damaged.layers {
            while !(self.meters.is_store_down()
                && self.auditor.has_good_copy(program, *layer).await)
            {
                sleep(REPAIR_CHECK_EVERY).await;
            }
        }
    }

    /// Takes the layer that a worker has made, which must not be able to change it any more.
    pub async fn take_capture(&self, layer: Source) -> io::Result<Source> {
        self.scheduler.run(Work::Draft, || layer.share()).await
    }

    /// One layer that holds all of `drafts`.
    pub async fn merge_drafts(&self, drafts: Vec<Draft>) -> Result<Source, LayerError> {
        let objects = Vec::from_iter(drafts.into_iter().map(|draft| draft.object));
        Ok(self.scheduler.run(Work::Bulk, move || Merger::new(&objects)?.finish()).await?)
    }

    /// Stores `drafts` as one layer on top of `layers`, merged with some of them if it is time for
    /// that, and returns the new chain once it is durable.
    pub async fn store(
        &self,
        program: ProgramId,
        mut layers: Vec<Layer>,
        drafts: Vec<Draft>,
        memory_bytes: u64,
    ) -> Result<Stored, LayerError> {
        let Layer { epoch, serial, .. } = drafts.last().expect("there is a draft").label.layer;
        if !layers.is_empty() {
            self.check_stored(program, &layers).await?;
        }
        let mut object = self.scheduler.run(Work::Bulk, move || merge(&drafts)).await?;
        let sizes: Vec<_> = layers.iter().map(|it| it.bytes).chain([object.len() as u64]).collect();
        let memory_bytes = usize::try_from(memory_bytes).unwrap_or(usize::MAX);
        if let Some(kept) = image::compaction(&sizes, memory_bytes) {
            object = self.compact(program, &layers.split_off(kept), object).await?;
        }

        let layer = Layer { epoch, serial, tag: self.tag, bytes: object.len() as u64 };
        let key = layer.key(program);
        let work = if layer.bytes > LARGE_BYTES { Work::Upload } else { Work::StoreCall };
        let _ticket = self.scheduler.admit(work).await;
        while let Err(error) = self.put_and_read_back(&key, &object).await {
            tracing::error!(%error, "the store refuses the checkpoint, or has not kept it");
            sleep(PAUSE_MAX).await;
        }
        StopPoint::LayerStored.reach(&key);
        tracing::debug!(stored_kb = layer.bytes / 1000, "stored a layer");
        self.meters.checkpoint_bytes.add(layer.bytes);
        layers.push(layer);
        Ok(Stored { layers, top: object })
    }

    /// A new checkpoint displaces the fallback, and a trap or a crash can take the program's memory at
    /// any moment. Two bad writes in a row would then have left no good copy.
    async fn put_and_read_back(&self, key: &str, object: &Bytes) -> Result<(), Error> {
        let store = self.cache.store();
        let bytes = object.len() as u64;
        drop(self.retry_in_turn(bytes, || store.put(key, object.clone())).await?);
        let (stored, _turn) = self.retry_in_turn(bytes, || store.get(key)).await?;
        if stored == *object { Ok(()) } else { Err(Error::Corrupt(key.to_owned())) }
    }

    /// Repeats a call that copies so many `bytes`, and returns its answer with the turn that it took.
    async fn retry_in_turn<T, F: Future<Output = Result<T, Error>>>(
        &self,
        bytes: u64,
        call: impl Fn() -> F,
    ) -> Result<(T, Option<SemaphorePermit<'_>>), Error> {
        let call_in_turn = || async {
            let turn = self.scheduler.turn_for(bytes).await;
            Ok((call().await?, turn))
        };
        retry(&self.meters, call_in_turn).await
    }

    /// Keeps the end of a program's stdout and stderr readable after it has gone.
    pub async fn save_console(&self, spec: &Spec, from: Offset, bytes: &[u8]) {
        let (key, this) = (spec.id.console_key(&spec.uid), self.clone());
        let object = Bytes::from([&from.0.to_be_bytes()[..], bytes].concat());
        let put = tokio::spawn(async move {
            let put = retry(&this.meters, || this.cache.store().put(&key, object.clone()));
            if !matches!(timeout(CONSOLE_KEPT_FOR, put).await, Ok(Ok(()))) {
                tracing::warn!(key, "a program's console could not be saved");
            }
        });
        _ = timeout(CONSOLE_TIMEOUT, put).await;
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

    /// Merges from the top down, so that it holds the result and one large layer at a time.
    async fn compact(
        &self,
        program: ProgramId,
        mut below: &[Layer],
        top: Bytes,
    ) -> Result<Bytes, LayerError> {
        let _ticket = self.scheduler.admit(Work::Maintenance).await;
        let (mut merger, mut top) = (None::<Merger>, Some(top));
        while !below.is_empty() {
            let held_bytes = top.as_ref().map_or(0, |top| top.len() as u64);
            let fitting = below.iter().rev().scan(held_bytes, |bytes, layer| {
                *bytes += layer.bytes;
                (*bytes <= ONE_AT_A_TIME_BYTES).then_some(())
            });
            let part;
            (below, part) = below.split_at(below.len() - fitting.count().max(top.is_none().into()));
            let bytes = part.iter().map(|layer| layer.bytes).sum();
            let (mut objects, _turn) =
                self.retry_in_turn(bytes, || self.read(program, part)).await?;
            objects.extend(top.take());
            let all = objects.clone();
            let add = move || match merger {
                Some(merger) => merger.add_below(&all),
                None => Merger::new(&all),
            };
            let merged = self.scheduler.run(Work::Bulk, add).await;
            // A merge verifies what it reads, but does not say which layer was bad.
            for (layer, bytes) in part.iter().zip(objects).filter(|_| merged.is_err()) {
                let layer = Object::Layer(program, *layer);
                if self.auditor.sound(&layer, bytes).await.is_err() {
                    self.auditor.report(layer);
                }
            }
            merger = Some(merged?);
        }
        let merger = merger.expect("a compaction takes at least two layers");
        let finish = move || Ok::<_, Corrupt>(merger.finish()?.read_all()?);
        Ok(self.scheduler.run(Work::Bulk, finish).await?)
    }

    async fn read(&self, program: ProgramId, layers: &[Layer]) -> Result<Vec<Bytes>, Error> {
        let gets = layers.iter().map(|layer| async {
            let (key, layer) = (layer.key(program), Object::Layer(program, *layer));
            self.cache
                .get(&key)
                .await
                .inspect_err(|error| self.auditor.report_if_damaged(&layer, error))
        });
        try_join_all(gets).await
    }
}

/// One verified layer that holds all of `drafts`.
fn merge(drafts: &[Draft]) -> Result<Bytes, Corrupt> {
    match drafts {
        [draft] => Ok(image::Layer::open(draft.object.clone())?.source().read_all()?),
        _ => image::merge(&Vec::from_iter(drafts.iter().map(|draft| draft.object.clone()))),
    }
}

fn open(source: Source, trust: Trust) -> Result<image::Layer, Corrupt> {
    match trust {
        Trust::Verified => image::Layer::reopen(source),
        Trust::Unknown => image::Layer::open(source),
    }
}

#[cfg(test)]
pub mod tests {
    use driftwood_checkpoint::Store;
    use driftwood_encryption::Keys;
    use driftwood_image::{Mode, Tracker};
    use driftwood_protocol::control::Memory;
    use driftwood_protocol::{Epoch, Position};
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;
    use crate::drafts::Label;
    use crate::mail::Outbox;
    use crate::platform::tests::FakePlatform;
    use crate::{Linux, Monitor, Platform};

    const PROGRAM: ProgramId = ProgramId(1);

    pub fn executor(dir: &tempfile::TempDir, store: Store) -> Layers {
        executor_on(Arc::new(Linux::new(None).unwrap()), Cache::open(dir, store, 1 << 20))
    }

    pub fn executor_on(platform: Arc<dyn Platform>, cache: Cache) -> Layers {
        let scheduler = Scheduler::new(platform);
        let (news, reports) = (unbounded_channel().0, unbounded_channel().0);
        let outbox = Outbox { news, reports, monitor: Monitor::default() };
        let auditor = Auditor { cache: cache.clone(), scheduler: scheduler.clone(), outbox };
        Layers { cache, auditor, scheduler, meters: Arc::default(), tag: Tag(1) }
    }

    #[tokio::test]
    async fn a_standby_makes_a_layer_of_its_drafts_only_if_it_has_them_all() {
        // SAFETY: there is no memory, and none is reserved.
        let mut tracker = unsafe { Tracker::new(&mut [], 0, Mode::Portable) };
        let drafts = [1, 2, 3].map(|serial| {
            let object = tracker.capture(&[], vec![0]).finish();
            let layer =
                Layer { epoch: Epoch(1), serial, tag: Tag::NONE, bytes: object.size() as u64 };
            Draft { label: Label { layer, chunks: 0, from: Position(0) }, object }
        });
        let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [owner, standby] = dirs.each_ref().map(|dir| executor(dir, Store::memory()));
        let Stored { layers, top } =
            owner.store(PROGRAM, vec![], drafts.to_vec(), 0).await.unwrap();
        let key = layers[0].key(PROGRAM);

        // Each of these merges to a layer of the very same size.
        for some in [&[1, 2][..], &[0, 1], &[0, 2]] {
            standby
                .assemble(PROGRAM, &layers, some.iter().map(|it| drafts[*it].clone()).collect())
                .await;
            assert!(!standby.cache.contains(&key), "from {some:?}");
        }
        // This is how a base that replaces older layers is named. It is more than its drafts.
        standby.assemble(PROGRAM, &[layers[0]; 2], drafts[1..].to_vec()).await;
        assert!(!standby.cache.contains(&key));
        standby.assemble(PROGRAM, &layers, drafts.to_vec()).await;
        assert_eq!(standby.cache.get(&key).await, Ok(top));
    }

    /// The store never answers one upload, and answers every later call at once.
    #[tokio::test(start_paused = true)]
    async fn expected_failure_an_upload_that_hangs_holds_up_no_other_huge_layer() {
        let hang = ThrottleConfig { wait_put_per_call: Duration::from_hours(1), ..<_>::default() };
        let objects = Arc::new(ThrottledStore::new(InMemory::new(), hang));
        let platform = FakePlatform::with(Memory { capacity_bytes: 512 << 20, used_bytes: 0 });
        let store = Store::new(objects.clone(), Keys::for_tests());
        let layers = executor_on(platform, Cache::none(store));
        let huge = Bytes::from(vec![0; 60_000_000]);
        let other = async {
            sleep(Duration::from_secs(1)).await;
            objects.config_mut(|config| config.wait_put_per_call = Duration::ZERO);
            let started = tokio::time::Instant::now();
            layers.put_and_read_back("programs/2/1-1", &huge).await.unwrap();
            started.elapsed().as_secs()
        };
        let (first, waited_s) =
            tokio::join!(layers.put_and_read_back("programs/1/1-1", &huge), other);
        first.unwrap();
        let verdict = match waited_s {
            ..=30 => "it may have been fixed".to_owned(),
            _ => format!("another program's checkpoint waited {waited_s} s"),
        };
        // Unlike `eprintln!`, this is shown for a test that passes.
        let line = format!("EXPECTED FAILURE, an upload of 60 MB hangs: {verdict}\n");
        _ = io::Write::write_all(&mut io::stderr(), line.as_bytes());
    }
}
