//! Durable objects by key.

pub(crate) mod read;
pub(crate) mod write;

use std::fmt::Display;
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::path::PathBuf;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use driftwood_bookkeeper::{Loss, NamedLedgers};
use driftwood_encryption::{Keys, TRAILER_BYTES};
use driftwood_protocol::{ClusterId, KeyId, UnsupportedFormat};
use driftwood_tls::Credentials;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{GetOptions, GetRange, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::backend::{Kind, link_to};
use crate::lanes::Lanes;
use crate::ledgers::is_lost;
use crate::mount::Root;
use crate::refusal::{Action, Refusal};
use crate::{Stride, Urgency, backend, ciphertext, unfinished};

/// How long to wait for a response, or for the next part of one.
const TIMEOUT: Duration = Duration::from_secs(5);

/// A disk may try a bad sector for half a minute before it gives up.
const SLOWEST_FAILURE: Duration = Duration::from_secs(40);

/// What each object that is deleted adds to that.
const SLOWEST_DELETION: Duration = Duration::from_millis(100);

/// The directory in which an empty object is named after the cluster that the store belongs to. It
/// can be read without a data key, and two clusters that claim a store at once both leave a trace.
const OWNERS: &str = "cluster";
/// Not at the top: `object_store` would try for ever to create a file in a pinned directory that has been deleted.
const TRIAL_KEY: &str = "cluster/trial";
const TRIAL_EVERY: Duration = Duration::from_secs(1);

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
    /// Only from [`Store::put`], [without custody](Store::set_custody). Nothing has been written.
    #[error(
        "the checkpoint store has other contents at `{0}`, which this cluster may not overwrite \
         just now; see `driftwood status`"
    )]
    Occupied(String),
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
    has_custody: Arc<AtomicBool>,
    /// The key of the claim without which a directory is not written to.
    required_claim: Arc<OnceLock<String>>,
    refusal: Arc<Mutex<Option<String>>>,
    lanes: Arc<Lanes>,
    stride: Stride,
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
            .map(|(objects, kind)| Self {
                stride: Stride::of(&kind),
                kind,
                ..Self::new(objects, keys)
            })
            .map_err(|reason| Error::BadUrl { url: url.to_owned(), reason: reason.to_string() })
    }

    /// A store in this process's memory, which uses no threads.
    pub fn memory() -> Self {
        Self::new(Arc::new(InMemory::new()), Keys::for_tests())
    }

    /// A store over any backend.
    pub fn new(objects: Arc<dyn ObjectStore>, keys: Keys) -> Self {
        Self {
            objects,
            keys,
            barred: Arc::default(),
            has_custody: Arc::new(true.into()),
            required_claim: Arc::default(),
            refusal: Arc::default(),
            lanes: Arc::default(),
            stride: Stride::NEAR,
            kind: Kind::Other,
            pin: None,
        }
    }

    /// The clusters that have claimed the store. There should be one.
    pub async fn owners(&self) -> Result<Vec<ClusterId>, Error> {
        let markers = self.markers(OWNERS).await?;
        Ok(markers.iter().filter_map(|it| it.location.filename()?.parse().ok()).collect())
    }

    /// Lists the directory of the claims, or one below it.
    pub(crate) async fn markers(&self, directory: &str) -> Result<Vec<ObjectMeta>, Error> {
        let (mut listing, mut markers) = (self.objects.list(Some(&path(directory)?)), Vec::new());
        while let Some(object) = self.explain(Action::List, next(directory, &mut listing).await)? {
            markers.push(object);
        }
        Ok(markers)
    }

    /// Adds `cluster` to those.
    pub async fn claim(&self, cluster: ClusterId) -> Result<(), Error> {
        self.upload(&claim_key(cluster), Bytes::new()).await
    }

    /// From now on, a store of files changes only a directory that it sees `cluster` to have claimed.
    pub fn require_claim(&self, cluster: ClusterId) {
        self.required_claim.get_or_init(|| claim_key(cluster));
    }

    /// Without custody, `put` refuses to change an object that exists, and nothing can be deleted, through
    /// this handle and its clones. Another cluster may need what is there.
    pub fn set_custody(&self, has_custody: bool) {
        self.has_custody.store(has_custody, Ordering::Relaxed);
    }

    /// As that was last set.
    pub fn has_custody(&self) -> bool {
        self.has_custody.load(Ordering::Relaxed)
    }

    /// Why the store has said no, and what to do about it, if that is how the last call to fail did.
    /// It stands until [`keep_trying`](Self::keep_trying) finds that all is well.
    pub fn refusal(&self) -> Option<String> {
        self.refusal.lock().clone()
    }

    /// Notes a refusal in `outcome`, and says in plain words what it is.
    fn explain<T>(&self, action: Action, outcome: Result<T, Error>) -> Result<T, Error> {
        let Err(Error::Unavailable(error)) = &outcome else { return outcome };
        let refusal = Refusal::of(error).map(|it| it.explain(action));
        self.refusal.lock().clone_from(&refusal);
        refusal.map(|it| Error::Unavailable(format!("{it} ({error})"))).map_or(outcome, Err)
    }

    /// Shows that it can write: by a small object, or by asking store nodes, which that would not reach.
    pub async fn try_write(&self) -> Result<(), Error> {
        self.objects(TRIAL_KEY)?;
        match &self.kind {
            Kind::StoreNodes(ledgers) => {
                ledgers.0.reach_enough().await.map_err(|error| unavailable(TRIAL_KEY, error))
            }
            // Reading an empty file shows nothing of a mount that fails only on data.
            Kind::Files(_) => self.upload(TRIAL_KEY, Bytes::from("trial")).await,
            _ => self.upload(TRIAL_KEY, Bytes::new()).await,
        }
    }

    /// Tries to write, read and list, at once and after every refusal, until all three work. So a
    /// missing permission shows before a program needs it.
    pub async fn keep_trying(self) {
        // Store nodes have no permissions.
        let mut has_worked = self.reports_losses();
        loop {
            if !has_worked || self.refusal().is_some() {
                let trial = async {
                    self.try_write().await?;
                    self.download(TRIAL_KEY, Urgency::Bulk).await?;
                    self.markers(OWNERS).await
                };
                has_worked = trial.await.is_ok();
                self.refusal.lock().take_if(|_| has_worked);
            }
            sleep(TRIAL_EVERY).await;
        }
    }

    /// The directory that stands at the URL now, whatever is later mounted or moved there. So what one
    /// call finds is in the same store as what another does. Other backends are returned as they are.
    ///
    /// The disk is busy until this is dropped.
    pub async fn pin(&self) -> Result<Self, Error> {
        let pinned = self.with_files(OWNERS, |root| {
            backend::pin(&root.path).map(|(files, pin)| Some((root.bound(files), pin)))
        });
        let Some((objects, pin)) = pinned.await? else { return Ok(self.clone()) };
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

    /// The one reason for a [bar](Self::bar) that an outage explains.
    pub const UNVERIFIED: &str =
        "this node has yet to see that it and the metadata store are one cluster's";

    /// While there is a `reason`, every call but `owners` and `claim` is [unavailable](Error::Unavailable),
    /// through this handle and its clones. Every cluster counts its programs from 1, so one that
    /// used another's store would overwrite and delete its checkpoints.
    pub fn bar(&self, reason: Option<String>) {
        *self.barred.lock() = reason;
    }

    /// That reason, if there is one.
    pub fn why_barred(&self) -> Option<String> {
        self.barred.lock().clone()
    }

    /// The same, if the store has answered and is the wrong one.
    pub fn mismatch(&self) -> Option<String> {
        self.why_barred().filter(|why| why != Self::UNVERIFIED)
    }

    pub(crate) fn objects(&self, key: &str) -> Result<&dyn ObjectStore, Error> {
        self.barred.lock().as_ref().map_or(Ok(&*self.objects), |why| Err(unavailable(key, why)))
    }

    /// What it encrypts and decrypts with.
    pub fn keys(&self) -> &Keys {
        &self.keys
    }

    /// Makes a change to `key`. Files are changed through a pinned directory that shows our claim, so
    /// all of it happens on our own disk.
    async fn change<F>(&self, key: &str, work: impl FnOnce(Self) -> F) -> Result<(), Error>
    where
        F: Future<Output = Result<(), Error>> + Send + 'static,
    {
        let claim = self.required_claim.get().filter(|claim| *claim != key).cloned();
        let pinned = self.pin.clone().map(|pin| (self.objects.clone(), pin));
        let pinned = self.with_files(key, move |root| {
            let (objects, pin) = match pinned {
                Some(pinned) => {
                    root.check_mounted(link_to(&pinned.1).as_ref(), 0).map(|()| pinned)?
                }
                None => {
                    backend::pin_for_writing(root).map(|(files, pin)| (files, Arc::new(pin)))?
                }
            };
            if let Some(claim) = claim
                && !std::fs::exists(format!("{}/{claim}", link_to(&pin)))?
            {
                return Err(io::Error::other(format!("{} lacks `{claim}`", root.path.display())));
            }
            Ok(Some((objects, pin)))
        });
        let (Some((objects, pin)), Kind::Files(root)) = (pinned.await?, &self.kind) else {
            return work(self.clone()).await;
        };
        // The directory stays open until the work has ended, even if nobody waits for that. A runtime
        // that shuts down drops this task, but not the thread that does it.
        let work = work(Self { objects, pin: Some(pin.clone()), ..self.clone() });
        let work = root.changes.drive(async move {
            let pin = ManuallyDrop::new(pin);
            let outcome = work.await;
            drop(ManuallyDrop::into_inner(pin));
            outcome
        });
        work.await.map_err(|error| unavailable(key, error))?
    }

    /// Reads a whole object.
    pub async fn get(&self, key: &str) -> Result<Bytes, Error> {
        Ok(self.get_with_key_id(key).await?.0)
    }

    /// Reads a whole object, and says which key it was encrypted with.
    pub async fn get_with_key_id(&self, key: &str) -> Result<(Bytes, KeyId), Error> {
        ciphertext::decrypt(&self.keys, key, self.download(key, Urgency::Bulk).await?).await
    }

    /// Reads a whole object that a user waits for.
    pub async fn get_urgently(&self, key: &str) -> Result<Bytes, Error> {
        Ok(ciphertext::decrypt(&self.keys, key, self.download(key, Urgency::User).await?).await?.0)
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

    /// Whether the store answers, and says that it cannot read this one object.
    /// It is then worth writing again, though a read is [`Error::Unavailable`], since it may yet return.
    pub async fn is_given_up(&self, key: &str) -> bool {
        match &self.kind {
            Kind::StoreNodes(ledgers) => {
                matches!(ledgers.0.open(key).await, Ok(Some(ledger)) if ledger.is_lost())
            }
            Kind::Files(_) => {
                self.read_error(key).await.is_some_and(|it| backend::is_bad_file(&it))
            }
            Kind::S3 => self.read_error(key).await.is_some_and(|it| backend::is_bad_object(&it)),
            Kind::Other => false,
        }
    }

    /// The backend's own error, if it answers a read of the whole object with one, and a read of another without.
    async fn read_error(&self, key: &str) -> Option<object_store::Error> {
        if let Err(Error::Unavailable(_)) = self.download(TRIAL_KEY, Urgency::Bulk).await {
            return None;
        }
        let (path, _permit) = (path(key).ok()?, self.admit(Urgency::Bulk).await);
        let response = stream::once(self.objects(key).ok()?.get(&path));
        let mut chunks = pin!(response.map_ok(GetResult::into_stream).try_flatten());
        loop {
            if let Err(error) = timeout(SLOWEST_FAILURE, chunks.next()).await.ok()?? {
                return Some(error);
            }
        }
    }

    /// Whether each request may cost money, as on S3.
    pub fn is_billed(&self) -> bool {
        matches!(self.kind, Kind::S3)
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

    /// Deletes an object, if it exists.
    pub async fn delete(&self, key: &str) -> Result<(), Error> {
        self.delete_all(&[key.to_owned()]).await
    }

    /// Deletes those of these objects that exist, with one request to S3 for each thousand, and
    /// what is left of any interrupted uploads of them.
    pub async fn delete_all(&self, keys: &[String]) -> Result<(), Error> {
        let Some(first) = keys.first() else { return Ok(()) };
        let paths: Vec<_> = keys.iter().map(|key| path(key)).collect::<Result<_, _>>()?;
        self.objects(first)?;
        if !self.has_custody.load(Ordering::Relaxed) {
            return Err(unavailable(first, "another cluster may still need it"));
        }
        let (keys, limit) = (
            keys.to_vec(),
            TIMEOUT + SLOWEST_DELETION * u32::try_from(keys.len()).unwrap_or(u32::MAX),
        );
        let delete = move |store: Self| async move {
            let first = &keys[0].clone();
            if let Some(pin) = store.pin.clone() {
                let delete = move || unfinished::delete_with_objects(link_to(&pin).as_ref(), &keys);
                let deleted = async { spawn_blocking(delete).await? };
                return deleted.await.map_err(|error: io::Error| unavailable(first, error));
            }
            let mut outcomes = store.objects.delete_stream(stream::iter(paths).map(Ok).boxed());
            while let Some(outcome) = outcomes.next().await {
                match classify(first, outcome) {
                    Ok(_) | Err(Error::NotFound(_)) => {}
                    Err(error) => return Err(error),
                }
            }
            Ok(())
        };
        let late = |_| unavailable(first, format_args!("no answer in {limit:.0?}"));
        let outcome = timeout(limit, self.change(first, delete)).await.map_err(late).flatten();
        self.explain(Action::Delete, outcome)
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
        let begin = move |root: &Root| unfinished::Search::begin(&root.path, directory);
        let mut search = self.with_files(prefix, begin).await?;
        while !search.is_over() {
            search = self.with_files(prefix, |_| search.step()).await?;
        }
        keys.extend(search.keys.into_iter().filter(|key| key.starts_with(prefix)));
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
        let threads = root.reads.clone();
        let work = async { timeout(TIMEOUT, threads.run(move || work(&root))).await?? };
        work.await.map_err(|error: io::Error| unavailable(key, error))
    }

    async fn list_where(
        &self,
        prefix: &str,
        is_wanted: fn(&ObjectMeta) -> bool,
    ) -> Result<Vec<String>, Error> {
        let directory = path(prefix.rsplit_once('/').map_or("", |(directory, _)| directory))?;
        let mut listing = self.objects(prefix)?.list(Some(&directory));
        // Store nodes give no name until they have all, which may take many requests.
        let limit = match self.kind {
            Kind::StoreNodes(_) => TIMEOUT * NamedLedgers::requests_to_list(prefix),
            _ => TIMEOUT,
        };
        let mut keys = Vec::new();
        while let Some(object) =
            self.explain(Action::List, within(limit, prefix, listing.try_next()).await)?
        {
            if object.location.as_ref().starts_with(prefix) && is_wanted(&object) {
                keys.push(object.location.into());
            }
        }
        keys.sort();
        Ok(keys)
    }
}

fn claim_key(cluster: ClusterId) -> String {
    format!("{OWNERS}/{cluster}")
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
        Ok(outcome) => classify(key, outcome),
        Err(_) => Err(unavailable(key, format_args!("no answer in {limit:.0?}"))),
    }
}

/// A bucket that does not exist says nothing of an object.
fn classify<T>(key: &str, outcome: object_store::Result<T>) -> Result<T, Error> {
    outcome.map_err(|error| match error {
        object_store::Error::NotFound { .. } if Refusal::of(&error.to_string()).is_none() => {
            Error::NotFound(key.to_owned())
        }
        error => unavailable(key, error),
    })
}

pub(crate) fn unavailable(key: &str, reason: impl Display) -> Error {
    Error::Unavailable(format!("`{key}`: {reason}"))
}
