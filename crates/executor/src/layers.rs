//! Moves a program's checkpoint layers to and from the store.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::{Cache, Error, Trust, Urgency};
use driftwood_image::{self as image, Corrupt, Source, Spool};
use driftwood_protocol::audit::Object;
use driftwood_protocol::console::{Excerpt, StoredConsole};
use driftwood_protocol::stop_point::StopPoint;
use driftwood_protocol::{Checkpoint, Epoch, Layer, ProgramId, Spec, Tag};
use driftwood_runtime::Sleeper;
use futures::future::try_join_all;
use tokio::sync::SemaphorePermit;
use tokio::time::{sleep, timeout};

use crate::audit::Auditor;
use crate::meters::Meters;
use crate::paging::{Download, Downloads, Remote};
use crate::progress::{Wait, waiting_for};
use crate::retry::{PAUSE_MAX, retry, retry_read};
use crate::scheduler::{LARGE_BYTES, Scheduler, Work};

/// Each check may download a corrupt layer.
const REPAIR_CHECK_EVERY: Duration = Duration::from_secs(10);

/// Why part of a checkpoint cannot be had.
#[derive(Clone, Debug, thiserror::Error)]
pub enum LayerError {
    #[error(transparent)]
    Store(#[from] Error),
    #[error("the checkpoint is corrupt: {0}")]
    Corrupt(#[from] Corrupt),
    /// The lender has gone, or this machine could not take the bytes. That says nothing about them.
    #[error("the transfer of its checkpoint broke off: {0}")]
    Transfer(io::ErrorKind),
    #[error("part of its chain is neither on this executor nor in the store")]
    NotHeld,
    #[error("part of its chain cannot be read from this executor's disk just now")]
    Unreadable,
    /// Whoever meets this looks at the chain again.
    #[error("part of its chain has been replaced, or found to be bad")]
    Replaced,
}

impl LayerError {
    /// Whether the store has lost or damaged the layer, rather than that it cannot be read here and now.
    pub fn is_damage(&self) -> bool {
        match self {
            Self::Store(error) => !matches!(error, Error::Unavailable(_) | Error::Unsupported(..)),
            Self::Corrupt(corrupt) => corrupt.is_damage(),
            Self::NotHeld => true,
            Self::Transfer(_) | Self::Unreadable | Self::Replaced => false,
        }
    }
}

/// Clones share everything.
#[derive(Clone)]
pub struct Layers {
    pub cache: Cache,
    pub auditor: Auditor,
    pub scheduler: Scheduler,
    pub meters: Arc<Meters>,
    pub downloads: Arc<Downloads>,
    /// That of the layers which it stores.
    pub tag: Tag,
}

impl Layers {
    /// Opens `layers`, from this disk or else from the store. For a user, the large ones may still be
    /// [arriving](crate::paging). All others have been verified.
    pub async fn fetch(
        &self,
        program: ProgramId,
        layers: &[Layer],
        urgency: Urgency,
    ) -> Result<Vec<image::Layer>, LayerError> {
        let keys: Vec<_> = layers.iter().map(|layer| layer.key(program)).collect();
        let copies = match keys.iter().any(|key| self.cache.contains(key)) {
            true => waiting_for(Wait::Disk, self.cache.open_copies(&keys, open)).await,
            false => vec![None; keys.len()],
        };
        let all = layers.iter().zip(copies).map(|(layer, copy)| async move {
            if let Some(copy) = copy {
                return Ok(copy);
            }
            if let Some(paged) =
                self.page_in(program, *layer, urgency, Some(layer) == layers.last()).await
            {
                return Ok(paged);
            }
            self.download(program, *layer, urgency).await.inspect_err(|error| {
                if error.is_damage() {
                    self.auditor.report(Object::Layer(program, *layer));
                }
            })
        });
        try_join_all(all).await
    }

    /// Nothing if the layer is better read whole: it is small, or of level 1, or may be damaged.
    async fn page_in(
        &self,
        program: ProgramId,
        layer: Layer,
        urgency: Urgency,
        is_top: bool,
    ) -> Option<image::Layer> {
        let (key, store) = (layer.key(program), self.cache.store());
        let (stride, bytes) = (store.stride(), usize::try_from(layer.bytes).ok()?);
        if bytes <= 2 * stride.unit_bytes || self.cache.contains(&key) || self.downloads.shuns(&key)
        {
            return None;
        }
        let origin = Arc::new(store.ranges(&key, driftwood_encryption::ciphertext_bytes(bytes)));
        let remote = Remote {
            source: key.clone(),
            key,
            bytes: layer.bytes,
            origin,
            stride,
            object: Some(Object::Layer(program, layer)),
        };
        let download = match self.downloads.find(&remote.source) {
            Some(under_way) => under_way,
            None => Download::begin(self, remote, urgency).await.ok()?,
        };
        match urgency {
            Urgency::User => download.open(is_top).await.ok(),
            Urgency::Bulk => {
                let object = download.finish().await.ok()?;
                self.scheduler.run(Work::Restore, || image::Layer::reopen(object)).await.ok()
            }
        }
    }

    async fn download(
        &self,
        program: ProgramId,
        layer: Layer,
        urgency: Urgency,
    ) -> Result<image::Layer, LayerError> {
        let key = layer.key(program);
        let _ticket = match layer.bytes > LARGE_BYTES {
            true => {
                Some(waiting_for(Wait::OtherDownloads, self.scheduler.admit(Work::Download)).await)
            }
            false => None,
        };
        // A copy on this disk that could not be read may be readable before the store is back.
        let get = || async {
            match self.cache.contains(&key) {
                true => self.cache.get(&key).await,
                false if urgency == Urgency::User => self.cache.store().get_urgently(&key).await,
                false => self.cache.store().get(&key).await,
            }
        };
        let (object, _turn) =
            waiting_for(Wait::Store, self.retry_in_turn(program, layer, get)).await?;
        let open = move || {
            let mut spool = Spool::default();
            spool.extend(&object);
            image::Layer::open(spool.share()?)
        };
        Ok(self.scheduler.run(Work::Restore, open).await?)
    }

    /// The same for one layer that no user is waiting for, if the store answers.
    pub async fn fetch_once(&self, program: ProgramId, layer: Layer) -> Result<Source, LayerError> {
        if let Some(under_way) = self.downloads.find(&layer.key(program)) {
            while timeout(PAUSE_MAX, under_way.finish()).await.is_err() {
                if self.meters.is_store_down() {
                    return Err(Error::Unavailable("a download waits for it".into()).into());
                }
            }
            if let Ok(object) = under_way.finish().await {
                return Ok(object);
            }
        }
        let (_ticket, _turn) = (
            self.scheduler.admit(Work::StoreCall).await,
            self.scheduler.turn_for(layer.bytes).await,
        );
        let object = Object::Layer(program, layer);
        let read =
            async { self.auditor.sound(&object, self.cache.get(&object.key()).await?).await };
        Ok(read.await.inspect_err(|error| self.auditor.report_if_damaged(&object, error))?.into())
    }

    /// The program as a sleeper, if it was idle at the checkpoint whose last layer is `top`.
    ///
    /// State that cannot be read is left for a worker, which will say what is wrong with it.
    pub async fn sleeper(&self, spec: &Arc<Spec>, top: &image::Layer) -> Option<Box<Sleeper>> {
        let (spec, top) = (spec.clone(), top.clone());
        let read = move || {
            let mut sleeper = Box::new(Sleeper::new(&spec, &top.state().ok()?).ok()??);
            sleeper.memory_bytes = top.memory_bytes() as u64;
            Some(sleeper)
        };
        self.scheduler.run(Work::Restore, read).await
    }

    /// Has the program's copies on this disk verified before they are next used.
    pub fn distrust(&self, program: ProgramId) {
        self.cache.distrust(&program.prefix());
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

    /// Returns once `object` is in the store as `layer`, and has been read back.
    pub async fn put(&self, program: ProgramId, layer: Layer, object: &Bytes) {
        let key = layer.key(program);
        while let Err(error) = self.put_and_read_back(&key, object).await {
            tracing::error!(%error, "the store refuses the checkpoint, or has not kept it");
            sleep(PAUSE_MAX).await;
        }
        StopPoint::LayerStored.reach(&key);
        tracing::debug!(stored_kb = layer.bytes / 1000, "stored a layer");
        self.meters.checkpoint_bytes.add(layer.bytes);
    }

    /// A new checkpoint displaces the fallback, and a trap or a crash can take the program's memory at
    /// any moment. Two bad writes in a row would then have left no good copy.
    async fn put_and_read_back(&self, key: &str, object: &Bytes) -> Result<(), Error> {
        let store = self.cache.store();
        // Both go a part at a time, so they take no turn, and one that hangs holds up no other.
        retry(&self.meters, || store.put(key, object.clone())).await?;
        retry(&self.meters, || store.read_back(key, object.clone().into())).await
    }

    /// Repeats a call that copies `layer`, and returns its answer with the turn that it took.
    async fn retry_in_turn<T, F: Future<Output = Result<T, Error>>>(
        &self,
        program: ProgramId,
        layer: Layer,
        call: impl Fn() -> F,
    ) -> Result<(T, Option<SemaphorePermit<'_>>), Error> {
        let call_in_turn = || async {
            let turn = self.scheduler.turn_for(layer.bytes).await;
            Ok((call().await?, turn))
        };
        retry_read(&self.meters, &self.auditor, &Object::Layer(program, layer), call_in_turn).await
    }

    /// Keeps the end of a program's stdout and stderr readable after it has gone.
    pub async fn save_console(&self, spec: &Spec, epoch: Epoch, excerpt: Excerpt) {
        let (key, epoch) = (spec.id.console_key(&spec.uid), Some(epoch));
        let object = Bytes::from(StoredConsole { excerpt, epoch }.encode());
        let put = retry(&self.meters, || self.cache.store().put(&key, object.clone()));
        if let Err(error) = put.await {
            tracing::warn!(key, %error, "a program's console could not be saved");
        }
    }

    /// Makes sure that the store still has what a program is building on.
    pub async fn check_listed(
        &self,
        program: ProgramId,
        layers: &[Layer],
    ) -> Result<(), LayerError> {
        let (prefix, _ticket) = (program.prefix(), self.scheduler.admit(Work::StoreCall).await);
        let stored = retry(&self.meters, || self.cache.store().list(&prefix)).await?;
        let Some(lost) = layers.iter().find(|layer| !stored.contains(&layer.key(program))) else {
            return Ok(());
        };
        self.auditor.report(Object::Layer(program, *lost));
        Err(Error::NotFound(lost.key(program)).into())
    }
}

pub fn open(source: Source, trust: Trust) -> Result<image::Layer, Corrupt> {
    match trust {
        Trust::Verified => image::Layer::reopen(source),
        Trust::Unknown => image::Layer::open(source),
    }
}

#[cfg(test)]
pub mod tests {
    use driftwood_checkpoint::Store;
    use driftwood_encryption::Keys;
    use driftwood_protocol::control::Memory;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::sync::mpsc::unbounded_channel;

    use super::*;
    use crate::mail::Outbox;
    use crate::platform::tests::FakePlatform;
    use crate::{Monitor, Platform};

    pub fn executor_on(platform: Arc<dyn Platform>, cache: Cache) -> Layers {
        let scheduler = Scheduler::new(platform);
        let (news, reports) = (unbounded_channel().0, unbounded_channel().0);
        let outbox = Outbox { news, reports, monitor: Monitor::default() };
        let auditor = Auditor { cache: cache.clone(), scheduler: scheduler.clone(), outbox };
        Layers {
            cache,
            auditor,
            scheduler,
            meters: Arc::default(),
            downloads: Arc::default(),
            tag: Tag(1),
        }
    }

    /// The store never answers one upload, and answers every later call at once.
    #[tokio::test(start_paused = true)]
    async fn an_upload_that_hangs_holds_up_no_other_huge_layer() {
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
        assert_eq!(waited_s, 0, "another program's checkpoint waited");
    }
}
