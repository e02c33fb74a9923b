//! Durable objects by key.

use std::fmt::Display;
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_bookkeeper::Loss;
use driftwood_encryption::{Keys, TRAILER_BYTES};
use driftwood_image::Buffer;
use driftwood_protocol::{ClusterId, KeyId, UnsupportedFormat};
use driftwood_tls::Credentials;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{GetOptions, GetRange, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::backend::{Kind, link_to};
use crate::ledgers::is_lost;
use crate::mount::Root;
use crate::{backend, ciphertext, unfinished};

/// How long to wait for a response, or for the next part of one.
const TIMEOUT: Duration = Duration::from_secs(5);

/// An upload shows no progress, so it is given the time that it would take at this rate.
const SLOWEST_UPLOAD_BYTES_PER_MS: u64 = 1000;

/// S3 services limit each connection to far less than a machine's bandwidth, so a large object is
/// fetched in parts.
pub(crate) const PART_BYTES: usize = 8 << 20;
const PARTS_AT_ONCE: usize = 4;
/// Across all of a node's downloads. The rest wait here, where no time limit runs, and not in the
/// store's queues, where a rack's worth of restores would all time out together.
const PARTS_IN_FLIGHT: usize = 32;

/// The most that S3 takes in one request.
const MAX_OBJECT_BYTES: usize = 5 << 30;

/// The directory in which an empty object is named after the cluster that the store belongs to. It
/// can be read without a data key, and two clusters that claim a store at once both leave a trace.
const OWNERS: &str = "cluster";

/// Why a store did not do as it was asked.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The store answered that it has no object with this key.
    #[error("the checkpoint store has no object `{0}`")]
    NotFound(String),
    /// The store's copy is not what the cluster put there, or it failed the check that was given to
    /// [`Cache::warm`](crate::Cache::warm).
    #[error("the checkpoint store's copy of `{0}` is corrupt")]
    Corrupt(String),
    /// The object may be sound, but another version of Driftwood is needed to read it.
    #[error("`{0}` in the checkpoint store cannot be read here: {1}")]
    Unsupported(String, UnsupportedFormat),
    /// Try again: the store did not answer, or this node has yet to be sent the key. A write may or
    /// may not have happened, and may yet.
    #[error("the checkpoint store is unavailable: {0}")]
    Unavailable(String),
    /// Only from [`Store::open`].
    #[error("cannot use `{url}` as a checkpoint store: {reason}")]
    BadUrl {
        /// As it was given.
        url: String,
        /// What is wrong with it.
        reason: String,
    },
}

/// Objects that outlive any machine. Keys look like `programs/17/3-0`, and none may be a
/// directory of another.
///
/// ```text
/// put ──────────────▶ Ok: whole, durable, and seen by every later get and list
///      └─ otherwise ─▶ whole or absent, never in part
/// ```
///
/// No call waits for ever, and none waits out an outage: callers retry. Nothing here fences,
/// because S3 services disagree about conditional writes; a key should have only one writer.
///
/// The backend sees keys and sizes, and otherwise only ciphertext.
#[derive(Clone, Debug)]
pub struct Store {
    objects: Arc<dyn ObjectStore>,
    keys: Keys,
    /// Why it must not be used for now.
    barred: Arc<Mutex<Option<String>>>,
    parts: Arc<Semaphore>,
    kind: Kind,
    /// The open directory through which a [pinned](Self::pin) store reaches its files.
    pin: Option<Arc<File>>,
}

impl Store {
    /// Opens `file:///dir`, or `s3://bucket[/prefix][?endpoint=http://host:port][&region=name]`
    /// with credentials from the usual `AWS_*` variables. It does not contact a server.
    ///
    /// The cluster's own store nodes are `bk://HOST:PORT,...[?copies=N]`, with the addresses of the
    /// metadata nodes.
    ///
    /// With `tls`, an `endpoint` may be a member of the cluster, and is shown that we are one.
    pub fn open(url: &str, tls: Option<&Credentials>, keys: Keys) -> Result<Self, Error> {
        backend::open(url, tls)
            .map(|(objects, kind)| Self { kind, ..Self::new(objects, keys) })
            .map_err(|reason| Error::BadUrl { url: url.to_owned(), reason: reason.to_string() })
    }

    /// A store in this process's memory, which uses no threads.
    pub fn memory() -> Self {
        Self::new(Arc::new(InMemory::new()), Keys::for_tests())
    }

    /// A store over any backend.
    pub fn new(objects: Arc<dyn ObjectStore>, keys: Keys) -> Self {
        let parts = Arc::new(Semaphore::new(PARTS_IN_FLIGHT));
        Self { objects, keys, barred: Arc::default(), parts, kind: Kind::Other, pin: None }
    }

    /// The clusters that have claimed the store. There should be one.
    pub async fn owners(&self) -> Result<Vec<ClusterId>, Error> {
        let (mut listing, mut owners) = (self.objects.list(Some(&path(OWNERS)?)), Vec::new());
        while let Some(object) = next(OWNERS, &mut listing).await? {
            owners.extend(object.location.filename().and_then(|id| id.parse::<ClusterId>().ok()));
        }
        Ok(owners)
    }

    /// Adds `cluster` to those.
    pub async fn claim(&self, cluster: ClusterId) -> Result<(), Error> {
        self.upload(&format!("{OWNERS}/{cluster}"), Bytes::new()).await
    }

    /// The directory that stands at the URL now, whatever is later mounted or moved there. So what one
    /// call finds is in the same store as what another does. Other backends are returned as they are.
    ///
    /// The disk is busy until this is dropped. Nothing must be deleted through it: an abandoned call
    /// could outlive it, and reach the next directory that is opened.
    pub async fn pin(&self) -> Result<Self, Error> {
        let pinned = self.with_files(OWNERS, |root| backend::pin(&root.path).map(Some)).await?;
        let Some((objects, pin)) = pinned else { return Ok(self.clone()) };
        Ok(Self { objects, pin: pin.map(Arc::new), ..self.clone() })
    }

    /// Where a disk must be mounted for a store of files to take writes.
    pub fn mount_point(&self) -> Option<PathBuf> {
        let Kind::Files(root) = &self.kind else { return None };
        root.mount_point().map(Into::into)
    }

    /// Makes that the place where this [pinned](Self::pin) directory's disk is mounted, for every
    /// clone. It may have been mounted since the store was opened.
    pub async fn require_mount(&self) -> Result<(), Error> {
        let Some(pin) = self.pin.clone() else { return Ok(()) };
        self.with_files(OWNERS, move |root| {
            root.require_mount(link_to(&pin).as_ref());
            Ok(())
        })
        .await
    }

    /// While there is a `reason`, every call but `owners` and `claim` is [unavailable](Error::Unavailable),
    /// through this handle and its clones. Every cluster counts its programs from 1, so one that
    /// used another's store would overwrite and delete its checkpoints.
    pub fn bar(&self, reason: Option<String>) {
        *self.barred.lock() = reason;
    }

    fn objects(&self, key: &str) -> Result<&dyn ObjectStore, Error> {
        self.barred.lock().as_ref().map_or(Ok(&*self.objects), |why| Err(unavailable(key, why)))
    }

    /// What it encrypts and decrypts with.
    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// Writes an object, which is durable on return.
    pub async fn put(&self, key: &str, contents: Bytes) -> Result<(), Error> {
        let bytes = contents.len() as u64;
        self.with_files(key, move |root| crate::space::check_room(&root.path, bytes)).await?;
        let write_key = self.keys.for_writing().map_err(|why| ciphertext::error(key, why))?;
        let contents = ciphertext::encrypt(&write_key, key, &contents).await?;
        self.objects(key)?;
        match self.upload(key, contents).await {
            Err(Error::NotFound(_)) => Err(unavailable(key, "its bucket does not exist")),
            result => result,
        }
    }

    /// A file is written through a pinned directory, so all of that happens on one disk.
    async fn upload(&self, key: &str, contents: Bytes) -> Result<(), Error> {
        let upload = Duration::from_millis(contents.len() as u64 / SLOWEST_UPLOAD_BYTES_PER_MS);
        let (limit, path) = (TIMEOUT + upload, path(key)?);
        let pinned = self.pin.clone().map(|pin| (self.objects.clone(), pin));
        let pinned = self.with_files(key, |root| match &pinned {
            Some((_, pin)) => root.check_mounted(link_to(pin).as_ref(), 0).map(|()| pinned),
            None => backend::pin_for_writing(root).map(|(files, pin)| Some((files, Arc::new(pin)))),
        });
        let Some((objects, pin)) = pinned.await? else {
            return within(limit, key, self.objects.put(&path, contents.into())).await.map(drop);
        };
        // The directory stays open until the write has ended, even if nobody waits for that. A runtime
        // that shuts down drops this task, but not the thread that writes.
        let put = tokio::spawn(async move {
            let pin = ManuallyDrop::new(pin);
            let outcome = objects.put(&path, contents.into()).await;
            drop(ManuallyDrop::into_inner(pin));
            outcome
        });
        within(limit, key, async { put.await? }).await.map(drop)
    }

    /// Reads a whole object.
    pub async fn get(&self, key: &str) -> Result<Bytes, Error> {
        Ok(self.get_with_key_id(key).await?.0)
    }

    /// Reads a whole object, and says which key it was encrypted with.
    pub async fn get_with_key_id(&self, key: &str) -> Result<(Bytes, KeyId), Error> {
        ciphertext::decrypt(&self.keys, key, self.download(key).await?).await
    }

    /// Says which key an object is encrypted with, having read only its last bytes.
    pub async fn key_id(&self, key: &str) -> Result<KeyId, Error> {
        let options = GetOptions::new().with_range(Some(GetRange::Suffix(TRAILER_BYTES as u64)));
        let path = path(key)?;
        let objects = self.objects(key)?;
        let read = async { objects.get_opts(&path, options).await?.bytes().await };
        let end = within(TIMEOUT, key, read).await?;
        self.keys.key_of(&end).map_err(|why| ciphertext::error(key, why))
    }

    /// Whether store nodes, or the disk that has its file, have given up on an object that they cannot
    /// read. It is then worth writing again, though a read is [`Error::Unavailable`], since it may yet return.
    pub async fn is_given_up(&self, key: &str) -> bool {
        match &self.kind {
            Kind::StoreNodes(ledgers) => {
                matches!(ledgers.0.open(key).await, Ok(Some(ledger)) if ledger.is_lost())
            }
            Kind::Files(_) => {
                self.read_error(key).await.is_some_and(|it| backend::is_bad_file(&it))
            }
            Kind::S3 | Kind::Other => false,
        }
    }

    /// The backend's own error, if it answers a read of the whole object with one.
    async fn read_error(&self, key: &str) -> Option<object_store::Error> {
        let (path, _permit) = (path(key).ok()?, self.admit_part().await);
        let response = stream::once(self.objects(key).ok()?.get(&path));
        let mut chunks = pin!(response.map_ok(GetResult::into_stream).try_flatten());
        loop {
            if let Err(error) = timeout(TIMEOUT, chunks.next()).await.ok()?? {
                return Some(error);
            }
        }
    }

    /// Whether it finds by itself what it has lost, as only store nodes do.
    pub fn reports_losses(&self) -> bool {
        matches!(self.kind, Kind::StoreNodes(_))
    }

    /// Dismisses the notices of objects with no copy left that have been `handled`, and returns more.
    pub async fn next_losses(&self, handled: &[Loss]) -> Result<Vec<Loss>, Error> {
        const KEY: &str = "losses";
        let Kind::StoreNodes(ledgers) = &self.kind else { return Ok(Vec::new()) };
        // A barred store's notices are another cluster's.
        self.objects(KEY)?;
        let catalog = ledgers.0.catalog();
        catalog.dismiss(handled).await.map_err(|error| unavailable(KEY, error))?;
        catalog.losses().await.map_err(|error| unavailable(KEY, error))
    }

    async fn download(&self, key: &str) -> Result<Buffer, Error> {
        let permit = self.admit_part().await;
        let first = within(TIMEOUT, key, self.objects(key)?.get(&path(key)?)).await?;
        let meta = first.meta.clone();
        // Store nodes say here where the object is, so that it is looked up only once.
        let options = GetOptions::new().with_extensions(first.extensions.clone());
        let size = usize::try_from(meta.size).ok().filter(|size| *size <= MAX_OBJECT_BYTES);
        let size = size.ok_or_else(|| unavailable(key, "it is too large to be ours"))?;
        let mut contents = ciphertext::buffer(key, size)?;

        // The first response offers the whole object, and is abandoned after one part.
        let mut first = Some((first, permit));
        let mut parts = Vec::new();
        for (index, part) in contents.chunks_mut(PART_BYTES).enumerate() {
            parts.push(self.get_part(&meta, &options, first.take(), index * PART_BYTES, part));
        }
        stream::iter(parts).buffer_unordered(PARTS_AT_ONCE).try_collect::<()>().await?;
        Ok(contents)
    }

    async fn admit_part(&self) -> SemaphorePermit<'_> {
        self.parts.acquire().await.expect("it is never closed")
    }

    async fn get_part(
        &self,
        meta: &ObjectMeta,
        options: &GetOptions,
        begun: Option<(GetResult, SemaphorePermit<'_>)>,
        offset: usize,
        mut part: &mut [u8],
    ) -> Result<(), Error> {
        let key = meta.location.as_ref();
        let range = offset as u64..(offset + part.len()) as u64;
        let (response, _permit) = match begun {
            Some(begun) => begun,
            None => {
                let permit = self.admit_part().await;
                let options = options.clone().with_range(Some(range.clone()));
                let request = self.objects(key)?.get_opts(&meta.location, options);
                (within(TIMEOUT, key, request).await?, permit)
            }
        };
        if (response.meta.size, &response.meta.e_tag) != (meta.size, &meta.e_tag) {
            return Err(unavailable(key, "it was replaced while being read"));
        }
        let offers_more = response.range.end > range.end;
        let mut chunks = response.into_stream();
        // Reading a response to its end lets its connection be used again.
        while !(part.is_empty() && offers_more)
            && let Some(chunk) = next(key, &mut chunks).await?
        {
            let (filled, rest) = part.split_at_mut(chunk.len().min(part.len()));
            filled.copy_from_slice(&chunk[..filled.len()]);
            part = rest;
        }
        if part.is_empty() { Ok(()) } else { Err(unavailable(key, "the response ended early")) }
    }

    /// Deletes an object, if it exists.
    pub async fn delete(&self, key: &str) -> Result<(), Error> {
        match within(TIMEOUT, key, self.objects(key)?.delete(&path(key)?)).await {
            Err(Error::NotFound(_)) => Ok(()),
            result => result,
        }
    }

    /// Deletes those of these objects that exist, with one request to S3 for each thousand, and
    /// what is left of any interrupted uploads of them.
    pub async fn delete_all(&self, keys: &[String]) -> Result<(), Error> {
        let Some(first) = keys.first() else { return Ok(()) };
        let paths: Vec<_> = keys.iter().map(|key| path(key)).collect::<Result<_, _>>()?;
        let objects = self.objects(first)?;
        let keys = keys.to_vec();
        self.with_files(first, move |root| unfinished::delete(&root.path, &keys)).await?;
        let mut outcomes = objects.delete_stream(stream::iter(paths).map(Ok).boxed());
        loop {
            match next(first, &mut outcomes).await {
                Ok(Some(_)) | Err(Error::NotFound(_)) => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    /// Every key that starts with `prefix`, in order. It costs a listing of all that lies under the
    /// prefix's last `/`.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>, Error> {
        self.list_where(prefix, |object| !is_lost(object)).await
    }

    /// The same, and also the keys of objects that are lost for now. Store nodes keep what is left
    /// of those until they are deleted, in case a disk comes back. So are those of unfinished uploads
    /// to local files.
    pub async fn list_for_deletion(&self, prefix: &str) -> Result<Vec<String>, Error> {
        let mut keys = self.list_where(prefix, |_| true).await?;
        let directory = prefix[..prefix.rfind('/').map_or(0, |slash| slash + 1)].to_owned();
        let unfinished =
            self.with_files(prefix, move |root| unfinished::list(&root.path, &directory));
        keys.extend(unfinished.await?.into_iter().filter(|key| key.starts_with(prefix)));
        keys.sort();
        keys.dedup();
        Ok(keys)
    }

    /// Does `work` in the store's directory, if it has one.
    async fn with_files<T: Default + Send + 'static>(
        &self,
        key: &str,
        work: impl FnOnce(&Root) -> io::Result<T> + Send + 'static,
    ) -> Result<T, Error> {
        let Kind::Files(root) = self.kind.clone() else { return Ok(T::default()) };
        let work = async { timeout(TIMEOUT, spawn_blocking(move || work(&root))).await?? };
        work.await.map_err(|error: io::Error| unavailable(key, error))
    }

    async fn list_where(
        &self,
        prefix: &str,
        is_wanted: fn(&ObjectMeta) -> bool,
    ) -> Result<Vec<String>, Error> {
        let directory = path(prefix.rsplit_once('/').map_or("", |(directory, _)| directory))?;
        let mut listing = self.objects(prefix)?.list(Some(&directory));
        let mut keys = Vec::new();
        while let Some(object) = next(prefix, &mut listing).await? {
            if object.location.as_ref().starts_with(prefix) && is_wanted(&object) {
                keys.push(object.location.into());
            }
        }
        keys.sort();
        Ok(keys)
    }
}

fn path(key: &str) -> Result<Path, Error> {
    Path::parse(key).map_err(|error| unavailable(key, error))
}

async fn next<T>(
    key: &str,
    items: &mut (impl Stream<Item = object_store::Result<T>> + Unpin),
) -> Result<Option<T>, Error> {
    within(TIMEOUT, key, items.try_next()).await
}

async fn within<T>(
    limit: Duration,
    key: &str,
    request: impl Future<Output = object_store::Result<T>>,
) -> Result<T, Error> {
    match timeout(limit, request).await {
        Ok(Ok(answer)) => Ok(answer),
        Ok(Err(object_store::Error::NotFound { .. })) => Err(Error::NotFound(key.to_owned())),
        Ok(Err(error)) => Err(unavailable(key, error)),
        Err(_) => Err(unavailable(key, format_args!("no answer in {limit:.0?}"))),
    }
}

pub(crate) fn unavailable(key: &str, reason: impl Display) -> Error {
    Error::Unavailable(format!("`{key}`: {reason}"))
}
