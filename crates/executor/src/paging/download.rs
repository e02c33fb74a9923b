//! One layer on its way here.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use driftwood_checkpoint::{Error, Stride, Urgency};
use driftwood_encryption::{Place, TRAILER_BYTES, ciphertext_bytes};
use driftwood_image::{Buffer, Corrupt, Encrypted, Fetch, Layer, Rest, Source, memory_file};
use driftwood_protocol::audit::Object;
use futures::future::{BoxFuture, Shared, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::runtime::Handle;
use tokio::sync::Mutex;
use tokio::time::timeout;
use tokio_util::task::AbortOnDropHandle;

use super::Origin;
use crate::layers::{LayerError, Layers};
use crate::progress::{Progress, Wait, waiting_for};
use crate::retry::{retry, retry_read};
use crate::scheduler::{LARGE_BYTES, Work};

/// A layer's index and state seldom take more than one part in so many of it, at its end.
const BYTES_PER_END_BYTE: usize = 64;
/// A download that takes this long over so much gives up its turn. The store may never be able to read it.
const TURN_LAPSES_AFTER: Duration = Duration::from_secs(5);
const TURN_BYTES: usize = 32 << 20;
/// No real store's stride takes more for a turn. The simulation's would, for its few large layers.
const REQUESTS_PER_TURN_MAX: usize = TURN_BYTES / Stride::NEAR.unit_bytes;

/// A layer that is elsewhere.
pub struct Remote {
    /// Its name in [`Downloads`](super::Downloads).
    pub source: String,
    /// The key of the object that it was encrypted as.
    pub key: String,
    pub bytes: u64,
    pub origin: Arc<dyn Origin>,
    pub stride: Stride,
    /// What it is in the store, if that is its origin.
    pub object: Option<Object>,
}

/// It goes on in the background for as long as anybody holds it.
pub struct Download {
    file: Arc<Filling>,
    /// What has not arrived reads as damaged here.
    layer: Arc<Encrypted>,
    whole: Shared<BoxFuture<'static, Result<(), LayerError>>>,
    runtime: Handle,
}

/// A ciphertext in a file with holes.
struct Filling {
    layers: Layers,
    /// That of the restore which began it.
    progress: Progress,
    source: String,
    object: Option<Object>,
    /// It is let go once all has arrived.
    origin: parking_lot::Mutex<Option<Arc<dyn Origin>>>,
    stride: Stride,
    file: File,
    bytes: usize,
    /// Whether each has arrived. It is locked while it is on its way.
    units: Vec<Mutex<bool>>,
}

impl Download {
    /// Returns once both ends of the layer are here, which takes one round trip.
    pub async fn begin(
        layers: &Layers,
        remote: Remote,
        urgency: Urgency,
    ) -> Result<Arc<Self>, LayerError> {
        let Remote { source, key, bytes, origin, stride, object } = remote;
        let bytes = ciphertext_bytes(usize::try_from(bytes).map_err(|_| Corrupt::NotALayer)?);
        let (file, stored) = file_with_holes(bytes).map_err(Corrupt::from)?;
        let units = (0..bytes.div_ceil(stride.unit_bytes)).map(|_| Mutex::new(false)).collect();
        let (layers, origin) = (layers.clone(), Some(origin).into());
        let progress = Progress::current();
        let under_way = progress.begin_download();
        let file = Arc::new(Filling {
            layers,
            progress,
            source,
            object,
            origin,
            stride,
            file,
            bytes,
            units,
        });

        let ends = [bytes - TRAILER_BYTES - bytes / BYTES_PER_END_BYTE..bytes, 0..1];
        waiting_for(Wait::Store, try_join_all(ends.map(|end| file.fetch(end, urgency)))).await?;
        let end = stored.read(bytes - TRAILER_BYTES..bytes).map_err(Corrupt::from)?;
        let message_key =
            file.layers.cache.store().keys().for_ranges(Place::Object(&key), bytes, &end);
        let layer = Arc::new(Encrypted::new(
            stored,
            message_key.ok().flatten().ok_or(Error::Corrupt(key))?,
        ));

        let whole = file.clone().complete(layer.clone()).inspect(move |_| drop(under_way));
        let whole = AbortOnDropHandle::new(tokio::spawn(whole));
        let whole = whole.map(|it| it.unwrap_or(Err(LayerError::Unreadable))).boxed().shared();
        let download = Arc::new(Self { file, layer, whole, runtime: Handle::current() });
        download.file.layers.downloads.add(&download.file.source, &download);
        Ok(download)
    }

    /// The layer, for a worker to ask for the rest of. Its index is here, and its state if it `is_top`.
    pub async fn open(self: Arc<Self>, is_top: bool) -> Result<Layer, LayerError> {
        let source = self.layer.with_rest(Rest::Fetch(self.clone()));
        loop {
            let source = source.clone();
            let open = move || {
                let layer = Layer::reopen(source)?;
                if is_top { layer.state().map(|_| layer) } else { Ok(layer) }
            };
            match self.file.layers.scheduler.run(Work::Restore, open).await {
                Err(Corrupt::NotYet(range)) => self.bring(range).await?,
                opened => return Ok(opened?),
            }
        }
    }

    /// The layer, once every byte is here and has been verified.
    pub async fn finish(&self) -> Result<Source, LayerError> {
        self.whole.clone().await.map(|()| Source::Encrypted(self.layer.clone()))
    }

    /// The same for a user who waits.
    pub async fn hurry(&self) -> Result<Layer, LayerError> {
        waiting_for(Wait::Store, self.file.stream(0..self.file.bytes, Urgency::User)).await?;
        let source = Source::Encrypted(self.layer.clone());
        Ok(self.file.layers.scheduler.run(Work::Restore, || Layer::open(source)).await?)
    }

    /// Fetches a range of the plaintext, and checks it.
    async fn bring(&self, range: Range<usize>) -> Result<(), LayerError> {
        let bring = async {
            self.file.fetch(self.layer.key.stored_range(&range), Urgency::User).await?;
            Ok(Source::Encrypted(self.layer.clone())
                .read(range)
                .map(drop)
                .map_err(Corrupt::from)?)
        };
        waiting_for(Wait::Store, bring).await.inspect_err(|error| self.file.shun(error))
    }
}

impl Fetch for Download {
    fn fetch(self: Arc<Self>, range: Range<usize>) -> BoxFuture<'static, io::Result<()>> {
        let (runtime, progress) = (self.runtime.clone(), self.file.progress.clone());
        // The caller may be on the runtime that carries events.
        let task = AbortOnDropHandle::new(
            runtime.spawn(progress.track(async move { self.bring(range).await })),
        );
        async { task.await?.map_err(io::Error::other) }.boxed()
    }
}

impl Filling {
    async fn fetch(&self, range: Range<usize>, urgency: Urgency) -> Result<(), LayerError> {
        try_join_all(self.runs(range).map(|run| self.fill(run, urgency))).await.map(drop)
    }

    async fn complete(self: Arc<Self>, layer: Arc<Encrypted>) -> Result<(), LayerError> {
        let complete = async {
            let mut turn = None;
            for start in (0..self.bytes).step_by(TURN_BYTES) {
                let range = start..self.bytes.min(start + TURN_BYTES);
                if turn.is_none() && self.bytes as u64 > LARGE_BYTES {
                    turn = self.layers.downloads.turns.0.acquire().await.ok();
                }
                let mut fetch = pin!(self.stream(range, Urgency::Bulk));
                if let Ok(fetched) = timeout(TURN_LAPSES_AFTER, &mut fetch).await {
                    fetched?;
                } else {
                    turn = None;
                    fetch.await?;
                }
            }
            self.origin.lock().take();
            let verify = || Layer::open(Source::Encrypted(layer)).map(drop);
            Ok(self.layers.scheduler.run(Work::Bulk, verify).await?)
        };
        complete.await.inspect_err(|error| self.shun(error))
    }

    /// Fetches a long range, as much at a time as fills a link.
    async fn stream(&self, range: Range<usize>, urgency: Urgency) -> Result<(), LayerError> {
        let runs = stream::iter(self.runs(range)).map(|run| self.fill(run, urgency));
        runs.buffer_unordered(self.stride.at_once).try_collect().await
    }

    /// The units that `range` lies in, as many at a time as one request takes.
    fn runs(&self, range: Range<usize>) -> impl Iterator<Item = Range<usize>> + use<> {
        let Stride { unit_bytes, units, .. } = self.stride;
        let units = units.max(range.len().min(TURN_BYTES) / unit_bytes / REQUESTS_PER_TURN_MAX);
        let end = range.end.div_ceil(unit_bytes);
        (range.start / unit_bytes..end)
            .step_by(units)
            .map(move |first| first..end.min(first + units))
    }

    async fn fill(&self, run: Range<usize>, urgency: Urgency) -> Result<(), LayerError> {
        let Layers { meters, auditor, .. } = &self.layers;
        let fill = || self.try_fill(run.clone(), urgency);
        let written = match &self.object {
            Some(object) => retry_read(meters, auditor, object, fill).await?,
            None => retry(meters, fill).await?,
        };
        written.map_err(|error| LayerError::Transfer(error.kind()))
    }

    async fn try_fill(&self, run: Range<usize>, urgency: Urgency) -> Result<io::Result<()>, Error> {
        if self.units[run.clone()].iter().all(|unit| unit.try_lock().is_ok_and(|is_here| *is_here))
        {
            return Ok(Ok(()));
        }
        // Units are locked only with a turn in hand, so a user never waits for a read that is queued.
        let (turn, mut missing) = (self.layers.cache.store().admit(urgency).await, Vec::new());
        for unit in run {
            missing.extend(
                Some((unit, self.units[unit].lock().await)).filter(|(_, is_here)| !**is_here),
            );
        }
        let origin = self.origin.lock().clone();
        let (Some((first, _)), Some((last, _)), Some(origin)) =
            (missing.first(), missing.last(), origin)
        else {
            return Ok(Ok(()));
        };
        let range =
            first * self.stride.unit_bytes..self.bytes.min((last + 1) * self.stride.unit_bytes);
        let mut buffer = match Buffer::for_overwriting(range.len()) {
            Ok(buffer) => buffer,
            Err(error) => return Ok(Err(error)),
        };
        let read = origin.read(range.start, &mut buffer, &turn).await?;
        let written = read.and_then(|()| self.file.write_all_at(&buffer, range.start as u64));
        let written = written.inspect(|()| self.progress.note_bytes());
        Ok(written.map(|()| missing.iter_mut().for_each(|(_, is_here)| **is_here = true)))
    }

    fn shun(&self, error: &LayerError) {
        tracing::warn!(source = self.source, %error, "part of a layer cannot be fetched");
        self.layers.downloads.shun(&self.source);
    }
}

/// The file, and a way to read it through which a worker cannot write.
fn file_with_holes(bytes: usize) -> io::Result<(File, Source)> {
    let file = memory_file()?;
    file.set_len(bytes as u64)?;
    let reader = File::open(format!("/proc/thread-self/fd/{}", file.as_raw_fd()))?;
    Ok((file, Source::File { file: reader.into(), bytes }))
}
