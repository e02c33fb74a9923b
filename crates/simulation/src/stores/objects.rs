//! The object store.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use driftwood_checkpoint::object_store::memory::InMemory;
use driftwood_checkpoint::object_store::path::Path;
use driftwood_checkpoint::object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, ObjectStoreExt, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::service::at_once;
use super::{Service, with_bit_flipped};
use crate::world::moments::{self, Moment};
use crate::world::{chance, current, now, tally};

#[derive(Clone, Debug)]
pub struct Objects {
    service: Service,
    bucket: Arc<InMemory>,
    truth: Arc<Mutex<GroundTruth>>,
}

/// The store's real state, which its clients are not told.
#[derive(Default)]
struct GroundTruth {
    /// What each object that is missing or corrupt ought to be.
    damaged: BTreeMap<String, Bytes>,
    /// Each object that has ever been damaged, and when it had last been read, or read back, before that.
    read_before_damage: BTreeMap<String, Duration>,
    /// The damage that is to be undone, each with a test of whether it is time to.
    undo_when: BTreeMap<String, Arc<dyn Fn() -> bool + Send + Sync>>,
    written: BTreeSet<String>,
    /// When each object was last read while it was sound. A write proves nothing, and nor does its read-back.
    seen_sound_at: BTreeMap<String, Duration>,
    last_written_at: BTreeMap<String, Duration>,
    bad_writes_until: Duration,
    early_corruption_until: Duration,
    /// Layers that are to be damaged once they have been read.
    doomed: BTreeSet<String>,
}

impl fmt::Debug for GroundTruth {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.damaged.keys()).finish()
    }
}

/// Direct access for the simulation, with no network delay or faults.
impl Objects {
    pub fn new(service: Service) -> Self {
        Self { service, bucket: Arc::default(), truth: Arc::default() }
    }

    pub fn insert(&self, key: &str, object: Bytes) {
        at_once(self.bucket.put(&key.into(), object.into())).expect("memory has room");
    }

    pub fn keys(&self, dir: &str) -> Vec<String> {
        let keys = self.bucket.list(Some(&dir.into())).map_ok(|object| object.location.into());
        at_once(keys.try_collect()).expect("memory can be listed")
    }

    /// Deletes an object, or flips one of its bits, if it exists and is sound.
    pub fn damage(&self, key: &str, is_lost: bool) {
        let object = at_once(async { self.bucket.get(&key.into()).await?.bytes().await });
        let Some(sound) = object.ok().filter(|_| !self.is_damaged(key)) else { return };
        tracing::warn!(key, is_lost, "DAMAGE");
        tally(if is_lost { "objects lost" } else { "objects corrupted" });
        match is_lost {
            true => at_once(self.bucket.delete(&key.into())).expect("memory forgets"),
            false => self.insert(key, with_bit_flipped(&sound)),
        }
        let read_at = self.seen_sound_at(key).max(self.last_written_at(key).unwrap_or_default());
        let mut truth = self.truth.lock();
        truth.damaged.insert(key.to_owned(), sound);
        truth.read_before_damage.insert(key.to_owned(), read_at);
    }

    /// Nothing, if no fault has ever damaged it.
    pub fn read_before_damage(&self, key: &str) -> Option<Duration> {
        self.truth.lock().read_before_damage.get(key).copied()
    }

    /// No client sees the damage once `is_due` holds, unless the object has been written meanwhile.
    pub fn undo_damage_when(&self, key: &str, is_due: impl Fn() -> bool + Send + Sync + 'static) {
        self.truth.lock().undo_when.insert(key.to_owned(), Arc::new(is_due));
    }

    pub fn undo_due_damage(&self) {
        let undo_when = self.truth.lock().undo_when.clone();
        for (key, _) in undo_when.iter().filter(|(_, is_due)| is_due()) {
            let mut truth = self.truth.lock();
            truth.undo_when.remove(key);
            truth.damaged.remove(key).into_iter().for_each(|sound| self.insert(key, sound));
        }
    }

    pub fn is_damaged(&self, key: &str) -> bool {
        self.truth.lock().damaged.contains_key(key)
    }

    pub fn damaged_keys(&self, prefix: &str) -> Vec<String> {
        self.truth.lock().damaged.keys().filter(|key| key.starts_with(prefix)).cloned().collect()
    }

    pub fn has_damage(&self) -> bool {
        !self.truth.lock().damaged.is_empty()
    }

    pub fn is_sound(&self, key: &str) -> bool {
        !self.is_damaged(key) && at_once(self.bucket.head(&key.into())).is_ok()
    }

    pub fn last_written_at(&self, key: &str) -> Option<Duration> {
        self.truth.lock().last_written_at.get(key).copied()
    }

    pub fn seen_sound_at(&self, key: &str) -> Duration {
        self.truth.lock().seen_sound_at.get(key).copied().unwrap_or_default()
    }

    /// The objects under `prefix` that have been found sound after `time`, though they may be gone by now.
    pub fn seen_sound_since(&self, prefix: &str, time: Duration) -> Vec<String> {
        let truth = self.truth.lock();
        let seen = truth.seen_sound_at.range(prefix.to_owned()..);
        let seen = seen.take_while(|(key, _)| key.starts_with(prefix)).filter(|it| *it.1 > time);
        seen.map(|(key, _)| key.clone()).collect()
    }

    /// Damages many new layers as they arrive, though it says that they are stored.
    pub fn corrupt_writes(&self, until: Duration) {
        self.truth.lock().bad_writes_until = until;
    }

    /// Damages many new layers as soon as somebody has seen that they are sound.
    pub fn corrupt_after_first_read(&self, until: Duration) {
        self.truth.lock().early_corruption_until = until;
    }

    /// A store that has damaged an object once may do so again, so some repairs are bad writes too.
    fn handle_written(&self, key: &str) {
        let mut truth = self.truth.lock();
        truth.last_written_at.insert(key.into(), now());
        let capture = |key: &str| {
            key.rsplit_once('-').filter(|_| key.contains("layer")).map(|it| it.0.to_owned())
        };
        let replaces = |old: &String| capture(old).is_some() && capture(old) == capture(key);
        let is_repair = truth.damaged.remove(key).is_some() || truth.damaged.keys().any(replaces);
        truth.undo_when.remove(key);
        let is_new = truth.written.insert(key.to_owned());
        let is_new_layer = is_new && key.contains("layer");
        if is_new_layer && now() < truth.early_corruption_until && chance::one_in(3) {
            truth.doomed.insert(key.to_owned());
        }
        let is_at_risk = is_repair || (is_new_layer && now() < truth.bad_writes_until);
        drop(truth);
        let is_bad = is_at_risk && chance::one_in(3);
        if is_bad {
            self.damage(key, chance::one_in(2));
        }
        if is_repair {
            tally(if is_bad { "repairs spoilt" } else { "objects restored" });
        }
    }

    fn handle_read(&self, key: &str) {
        if self.is_sound(key) {
            self.truth
                .lock()
                .seen_sound_at
                .entry(key.to_owned())
                .and_modify(|at| *at = now())
                .or_default();
        }
        if self.truth.lock().doomed.remove(key) {
            self.damage(key, chance::one_in(2));
        }
    }

    async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&InMemory) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let this = self.clone();
        let work = move || {
            this.undo_due_damage();
            work(&this.bucket)
        };
        let answer = self.service.call(work).await;
        answer.unwrap_or_else(|| Err(Error::Generic { store: "it", source: "no answer".into() }))
    }
}

fn announce(moment: Moment, path: &Path) {
    if path.as_ref().starts_with("programs/") {
        moments::announce(moment, current().host);
    }
}

#[async_trait]
impl ObjectStore for Objects {
    async fn put_opts(
        &self,
        path: &Path,
        object: PutPayload,
        how: PutOptions,
    ) -> Result<PutResult> {
        announce(Moment::StoresLayer, path);
        let (this, path) = (self.clone(), path.clone());
        let put = move |bucket: &InMemory| {
            at_once(bucket.put_opts(&path, object, how))
                .inspect(|_| this.handle_written(path.as_ref()))
        };
        self.call(put).await
    }

    async fn get_opts(&self, path: &Path, how: GetOptions) -> Result<GetResult> {
        announce(Moment::FetchesLayer, path);
        let (this, path) = (self.clone(), path.clone());
        let get = move |bucket: &InMemory| {
            let object = at_once(bucket.get_opts(&path, how));
            this.handle_read(path.as_ref());
            object
        };
        self.call(get).await
    }

    fn delete_stream(
        &self,
        paths: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        let this = self.clone();
        let delete = move |path: Path| {
            let this = this.clone();
            async move { this.call(|bucket| at_once(bucket.delete(&path)).map(|()| path)).await }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (this, prefix) = (self.clone(), prefix.cloned());
        let listing =
            async move { this.call(move |bucket| Ok(bucket.list(prefix.as_ref()))).await };
        stream::once(listing).try_flatten().boxed()
    }

    async fn put_multipart_opts(
        &self,
        path: &Path,
        how: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        self.bucket.put_multipart_opts(path, how).await
    }

    async fn list_with_delimiter(&self, prefix: Option<&Path>) -> Result<ListResult> {
        self.bucket.list_with_delimiter(prefix).await
    }

    async fn copy_opts(&self, from: &Path, to: &Path, how: CopyOptions) -> Result<()> {
        self.bucket.copy_opts(from, to, how).await
    }
}

impl fmt::Display for Objects {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a simulated store")
    }
}
