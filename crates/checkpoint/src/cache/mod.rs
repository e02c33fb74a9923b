//! Objects on local disk, each in an encrypted [file](crate::cache_file).
//!
//! A new file is not synced until [something relies on it](Cache::sync), so after a power cut it may hold
//! anything. Reading it tells.

mod watching;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use driftwood_encryption::{Keys, ciphertext_bytes};
use driftwood_image::{Corrupt, Source};
use driftwood_protocol::disk_room::{Space, Use};
use driftwood_protocol::{KeyId, Layer};
use parking_lot::Mutex;
use tokio::sync::{Mutex as KeyLock, OwnedMutexGuard, oneshot};

use crate::cache_file::{self, CHECKSUM_BYTES};
use crate::calls::Calls;
use crate::files::Files;
use crate::inventory::Inventory;
use crate::slowness::Slowness;
use crate::{Ciphertext, Disk, Error, Store};

const TRY_AGAIN_AFTER: Duration = Duration::from_secs(20);
const PROBE_EVERY: Duration = Duration::from_secs(1);
/// Each file takes its executor about a kilobyte of memory.
const SPARE_FILES_MAX: usize = 100_000;

/// Keeps objects near, so that a failover need not fetch them.
///
/// A key must always name the same bytes. A copy is never used unchecked: a disk that is full, broken
/// or wiped only makes the cache miss.
///
/// Any copy may be the last good one, so none is evicted. A cache that is full, or whose disk nearly is,
/// takes no more until some have been discarded with [`Cache::discard`]. For the same reason a copy is
/// deleted as bad only on [proof](Corrupt::is_damage). One that cannot be read just now is a miss, and stays.
#[derive(Clone)]
pub struct Cache {
    store: Store,
    local: Option<Arc<Local>>,
}

/// What is known about a copy's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trust {
    /// They were verified when they were downloaded or later, and nothing has written to their file since.
    /// Only the pages that are used get read, so the reader must still check those for disk
    /// corruption.
    Verified,
    /// They may be anything.
    Unknown,
}

/// A file's contents.
struct Copy {
    object: Source,
    trust: Trust,
    data_key: Option<KeyId>,
}

impl Copy {
    fn intact(self) -> Result<Bytes, Corrupt> {
        Ok(self.object.read_all()?)
    }
}

struct Local {
    disk: Box<dyn Disk>,
    keys: Keys,
    /// No file is plain, or under a data key before this one.
    oldest_key: AtomicU64,
    renewing: Mutex<Option<String>>,
    /// The key whose plain file may be opened, since the store has just been found to lack a good copy.
    last_copy: Mutex<Option<String>>,
    inventory: Mutex<Inventory>,
    /// Keys whose files could not be read, or were found at the start, perhaps after a power cut.
    doubtful: Mutex<BTreeSet<String>>,
    /// Keys that have been discarded, but whose files are still there.
    discarded: Mutex<Vec<String>>,
    /// Keys being written or downloaded.
    busy: Mutex<BTreeMap<String, Weak<KeyLock<()>>>>,
    /// Those that are short on any working disk.
    calls: Calls,
    hangs: AtomicBool,
    slowness: Mutex<Slowness>,
    /// As it was last measured.
    space: Mutex<Space>,
}

impl Cache {
    /// A cache of up to `budget_bytes` that has `dir` to itself, and starts with what is there.
    pub fn open(dir: impl AsRef<Path>, store: Store, budget_bytes: u64) -> Self {
        Self::new(Files::new(dir.as_ref()), store, budget_bytes)
    }

    /// The same on any disk.
    pub fn new(disk: impl Disk, store: Store, budget_bytes: u64) -> Self {
        let local = Local {
            disk: Box::new(disk),
            keys: store.keys().clone(),
            oldest_key: AtomicU64::new(0),
            renewing: Mutex::default(),
            last_copy: Mutex::default(),
            inventory: Mutex::new(Inventory::new(budget_bytes)),
            doubtful: Mutex::default(),
            discarded: Mutex::default(),
            busy: Mutex::default(),
            calls: Calls::default(),
            hangs: AtomicBool::new(false),
            slowness: Mutex::default(),
            space: Mutex::new(Space::UNKNOWN),
        };
        let found = local.disk.list().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the checkpoint cache");
            Vec::new()
        });
        // Files that an earlier boot left may be last copies, and are discarded like any others.
        let is_used = budget_bytes > 0 || !found.is_empty();
        for (key, bytes) in found {
            local.inventory.lock().insert(&key, bytes);
            local.doubtful.lock().insert(key);
        }
        Self { store, local: is_used.then(|| Arc::new(local)) }
    }

    /// A cache that keeps nothing, and uses neither disk nor threads.
    pub fn none(store: Store) -> Self {
        Self { store, local: None }
    }

    /// The store behind this cache.
    pub fn store(&self) -> &Store {
        &self.store
    }

    /// Whether it was given any room.
    pub fn keeps_copies(&self) -> bool {
        self.with_room().is_some()
    }

    fn with_room(&self) -> Option<&Arc<Local>> {
        self.local.as_ref().filter(|local| local.inventory.lock().has_budget())
    }

    /// How large an object it would take, within its budget and on its disk as that was last measured.
    pub fn free_bytes(&self) -> u64 {
        let unspent = self.local.as_ref().map_or(0, |local| local.inventory.lock().free_bytes());
        cache_file::room_within(unspent.min(self.space().room_bytes(Use::NewCopies)))
    }

    /// Whether its copies take over four fifths of the room that they could have.
    pub fn is_nearly_full(&self) -> bool {
        let used_bytes = self.local.as_ref().map_or(0, |it| it.inventory.lock().used_bytes());
        self.free_bytes() < used_bytes / 4
    }

    /// Whether it could take as much again as it has. A failover may bring that much at once.
    pub fn has_spare_room(&self) -> bool {
        let Some(local) = self.with_room() else { return false };
        let (free_bytes, is_short) =
            (self.free_bytes(), self.space().is_short_for(Use::NewPrograms));
        let inventory = local.inventory.lock();
        !is_short && inventory.used_bytes() <= free_bytes && inventory.count() < SPARE_FILES_MAX
    }

    /// Its disk's, as last measured. [`Self::watch_disk`] does that every second.
    pub fn space(&self) -> Space {
        self.with_room().map_or(Space::UNKNOWN, |local| *local.space.lock())
    }

    /// Its disk's, now.
    pub async fn measure(&self) -> Space {
        let Some(local) = self.with_room() else { return Space::UNKNOWN };
        local.run(Local::measure).await
    }

    /// The oldest data key that a file may need.
    pub fn oldest_key(&self) -> KeyId {
        let oldest = self.local.as_ref().map(|it| KeyId(it.oldest_key.load(Ordering::Relaxed)));
        oldest.unwrap_or_else(|| self.store.keys().progress().writes)
    }

    /// Slowly writes again each file that is plain or under an old key: at the start, and after each rotation.
    pub async fn renew_keys(&self) -> Infallible {
        let Some(local) = &self.local else { return std::future::pending().await };
        loop {
            let wanted = local.keys.progress().writes;
            if wanted > self.oldest_key() {
                let mut are_all_new = true;
                for key in self.keys() {
                    are_all_new &= local.renew_in_turn(&key, wanted).await
                        || self.replace_plain(local, &key, wanted).await;
                }
                match are_all_new {
                    true => local.oldest_key.store(wanted.0, Ordering::Relaxed),
                    false => tokio::time::sleep(TRY_AGAIN_AFTER).await,
                }
            }
            tokio::time::sleep(PROBE_EVERY).await;
        }
    }

    /// Writes the store's copy over what may be a plain layer, which anybody could have made. Only if the store has
    /// none is that believed. Returns whether the file is now encrypted.
    async fn replace_plain(&self, local: &Arc<Local>, key: &str, wanted: KeyId) -> bool {
        if !Layer::is_untagged_key(key) {
            return false;
        }
        match self.store.get(key).await {
            Ok(object) => {
                let key_lock = local.lock_key(key).await;
                let write = move |local: &Local, key: &str| {
                    let is_kept = local.inventory.lock().contains(key);
                    !is_kept || local.write(key, object.into(), Trust::Unknown, &key_lock)
                };
                local.on_disk(key, write).await
            }
            Err(Error::NotFound(_) | Error::Corrupt(_)) => {
                *local.last_copy.lock() = Some(key.to_owned());
                let is_new = local.renew_in_turn(key, wanted).await;
                *local.last_copy.lock() = None;
                is_new
            }
            Err(_) => false,
        }
    }

    /// Every key that there is thought to be a copy of, in order.
    pub fn keys(&self) -> Vec<String> {
        self.local.as_ref().map_or_else(Vec::new, |local| local.inventory.lock().keys())
    }

    /// The same, each with about the size of its object.
    pub fn sizes(&self) -> Vec<(String, u64)> {
        self.local.as_ref().map_or_else(Vec::new, |local| local.inventory.lock().sizes())
    }

    /// Those that start with `prefix`.
    pub fn keys_under(&self, prefix: &str) -> Vec<String> {
        self.local.as_ref().map_or_else(Vec::new, |local| local.inventory.lock().keys_under(prefix))
    }

    /// Whether any of those keys starts with `prefix`.
    pub fn has_any(&self, prefix: &str) -> bool {
        self.local.as_ref().is_some_and(|local| local.inventory.lock().has_any(prefix))
    }

    /// Whether there is thought to be a copy of `key` on disk.
    pub fn contains(&self, key: &str) -> bool {
        self.local.as_ref().is_some_and(|local| local.inventory.lock().contains(key))
    }

    /// Reads an object from disk, or else from the store. It leaves no new copy.
    pub async fn get(&self, key: &str) -> Result<Bytes, Error> {
        match self.verify(key).await {
            Some(object) => Ok(object),
            None => self.store.get(key).await,
        }
    }

    /// The local copy, if every byte of it is intact now. One that is damaged is discarded, so if the
    /// cache still [contains](Self::contains) it, it could not be read and may be good.
    pub async fn verify(&self, key: &str) -> Option<Bytes> {
        let local = self.local.as_ref()?;
        let _guard = local.lock_key(key).await;
        if !self.contains(key) {
            return None;
        }
        local.on_disk(key, |local, key| local.read(key, Trust::Unknown, Copy::intact)).await
    }

    /// The local copies of objects that have checksums of their own, which `open` checks in place of
    /// the cache's, on a blocking thread. A copy that it finds damaged is discarded. One thread reads
    /// them all: a failover would otherwise start hundreds.
    pub async fn open_copies<T: Send + 'static>(
        &self,
        keys: &[String],
        open: fn(Source, Trust) -> Result<T, Corrupt>,
    ) -> Vec<Option<T>> {
        let Some(local) = &self.local else { return keys.iter().map(|_| None).collect() };
        let mut held = Vec::new();
        for key in keys {
            // A file that is only being written again can be read meanwhile.
            if local.renewing.lock().as_ref() != Some(key) {
                drop(local.lock_key(key).await);
            }
            held.push(self.contains(key).then(|| key.clone()));
        }
        let open = move |copy: Copy| open(copy.object, copy.trust);
        let read_all = move |local: &Local| {
            held.into_iter().map(|key| local.read(&key?, Trust::Verified, open)).collect()
        };
        local.run(read_all).await
    }

    /// Makes a copy [`Trust::Verified`] if `verify`, which reads all of it, accepts it.
    pub async fn verify_copy(&self, key: &str, verify: fn(Source) -> Result<(), Corrupt>) {
        let Some(local) = &self.local else { return };
        let _guard = local.lock_key(key).await;
        let verify = move |local: &Local, key: &str| {
            let stamp = local.disk.stamp(key);
            if local.read(key, Trust::Verified, |copy| verify(copy.object)).is_some() {
                local.inventory.lock().set_verified(key, stamp);
            }
        };
        if self.contains(key) {
            local.on_disk(key, verify).await;
        }
    }

    /// Copies an object from the store to disk, unless it is there. Callers that ask at the same
    /// time share one download. It is unhurried, so that it delays nothing else on that disk.
    ///
    /// The new copy is [`Trust::Verified`]. An object that `is_sound` refuses is [`Error::Corrupt`],
    /// and is not copied.
    pub async fn warm(
        &self,
        key: &str,
        is_sound: impl FnOnce(Bytes) -> bool + Send + 'static,
    ) -> Result<(), Error> {
        let Some(local) = self.with_room() else { return Ok(()) };
        let key_lock = local.lock_key(key).await;
        if local.on_disk(key, Local::holds).await {
            return Ok(());
        }
        let object = self.store.get(key).await?;
        let write = move |local: &Local, key: &str| {
            if !is_sound(object.clone()) {
                return Err(Error::Corrupt(key.to_owned()));
            }
            local.write(key, object.into(), Trust::Verified, &key_lock);
            local.disk.wait_for_room();
            Ok(())
        };
        local.on_disk(key, write).await
    }

    /// Puts a copy on disk, where it can be read at once. It does not write to the store.
    pub async fn insert(&self, key: &str, object: impl Into<Source>, trust: Trust) {
        let (Some(local), object) = (self.with_room(), object.into()) else { return };
        let key_lock = local.lock_key(key).await;
        local.on_disk(key, move |local, key| local.write(key, object, trust, &key_lock)).await;
    }

    /// Stops treating the copies under `prefix` as [`Trust::Verified`].
    pub fn distrust(&self, prefix: &str) {
        self.local.iter().for_each(|local| local.inventory.lock().distrust(prefix));
    }

    /// Returns whether there is a copy of each of `keys` that would outlast a power cut.
    pub async fn sync(&self, keys: &[String]) -> bool {
        let Some(local) = &self.local else { return keys.is_empty() };
        let Some(unsynced) = local.inventory.lock().begin_sync(keys) else { return false };
        if unsynced.is_empty() {
            return true;
        }
        let sync = move |local: &Local| {
            local.disk.sync(&unsynced).is_ok() && local.inventory.lock().finish_sync(&unsynced)
        };
        local.run(sync).await
    }

    /// Discards copies, for a caller that has proof that they are not needed. Bytes already
    /// handed out stay valid, and the files stay until [`Cache::delete_discarded`].
    pub fn discard(&self, keys: Vec<String>) {
        if let Some(local) = &self.local {
            for key in &keys {
                local.inventory.lock().remove(key);
                local.doubtful.lock().remove(key);
            }
            local.disk.note_discarded(&keys);
            local.discarded.lock().extend(keys);
        }
    }

    /// Deletes discarded files, slowly: a disk that is told of every freed block is as busy
    /// deleting as writing.
    pub async fn delete_discarded(&self) {
        let Some(local) = &self.local else { return };
        let discarded = std::mem::take(&mut *local.discarded.lock());
        if !discarded.is_empty() {
            let remove = |local: &Local, key: &str| {
                if !local.inventory.lock().contains(key) {
                    local.disk.remove(key);
                }
            };
            let remove_all = move |local: &Local| {
                discarded.iter().for_each(|key| local.disk.throttle(&|| remove(local, key)));
            };
            local.run(remove_all).await;
        }
    }
}

impl Local {
    /// Waits until nobody else is writing or downloading `key`.
    async fn lock_key(&self, key: &str) -> OwnedMutexGuard<()> {
        let key_lock = {
            let mut busy = self.busy.lock();
            busy.retain(|_, key_lock| key_lock.strong_count() > 0);
            let key_lock = busy.get(key).and_then(Weak::upgrade).unwrap_or_default();
            busy.insert(key.to_owned(), Arc::downgrade(&key_lock));
            key_lock
        };
        key_lock.lock_owned().await
    }

    async fn on_disk<T: Send + 'static>(
        self: &Arc<Self>,
        key: &str,
        work: impl FnOnce(&Self, &str) -> T + Send + 'static,
    ) -> T {
        let key = key.to_owned();
        self.run(move |local| work(local, &key)).await
    }

    async fn run<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl FnOnce(&Self) -> T + Send + 'static,
    ) -> T {
        let (local, (done, result)) = (self.clone(), oneshot::channel());
        let job = move || _ = done.send(catch_unwind(AssertUnwindSafe(|| work(&local))));
        self.disk.run(Box::new(job));
        match result.await {
            Ok(result) => result.unwrap_or_else(|panic| resume_unwind(panic)),
            // The runtime is shutting down, and will drop the caller.
            Err(_) => std::future::pending().await,
        }
    }

    fn read<T>(
        &self,
        key: &str,
        at_best: Trust,
        accept: impl FnOnce(Copy) -> Result<T, Corrupt>,
    ) -> Option<T> {
        let verified = self.inventory.lock().verified(key).filter(|_| at_best == Trust::Verified);
        let is_last_copy = self.last_copy.lock().as_deref() == Some(key);
        let read = || {
            let call = self.calls.begin();
            let (file, trust) = self.disk.read(key, verified)?;
            // Opening a plain file takes long, so only this read is watched.
            file.read(file.size().saturating_sub(1)..file.size())?;
            drop(call);
            let (object, data_key) = cache_file::open(&self.keys, key, &file, is_last_copy)?;
            if at_best == Trust::Unknown && data_key.is_some() {
                cache_file::verify(key, &file)?;
            }
            accept(Copy { object, trust, data_key })
        };
        read().map_err(|error| self.handle_failed_read(key, &error)).ok()
    }

    fn handle_failed_read(&self, key: &str, error: &Corrupt) {
        if error.is_damage() {
            tracing::warn!(key, %error, "a cached copy is damaged or gone; using the store's");
            self.discard(key);
        } else {
            tracing::warn!(key, %error, "a cached copy cannot be read just now, and is kept");
            self.doubtful.lock().insert(key.to_owned());
        }
    }

    fn measure(&self) -> Space {
        let space = self.disk.space();
        *self.space.lock() = space;
        space
    }

    fn holds(&self, key: &str) -> bool {
        if !self.inventory.lock().contains(key) {
            return false;
        }
        if self.doubtful.lock().remove(key) || !self.disk.exists(key) {
            return self.read(key, Trust::Unknown, Copy::intact).is_some();
        }
        true
    }

    async fn renew_in_turn(self: &Arc<Self>, key: &str, wanted: KeyId) -> bool {
        let key_lock = self.lock_key(key).await;
        *self.renewing.lock() = Some(key.to_owned());
        let is_new = self.on_disk(key, move |local, key| local.renew(key, wanted, key_lock)).await;
        *self.renewing.lock() = None;
        is_new
    }

    /// Returns whether the file now needs no data key before `wanted`.
    fn renew(&self, key: &str, wanted: KeyId, key_lock: OwnedMutexGuard<()>) -> bool {
        let is_kept = || self.inventory.lock().contains(key);
        let renew = |copy: Copy| {
            if copy.data_key >= Some(wanted)
                || !is_kept()
                || self.write(key, copy.object.clone(), copy.trust, &key_lock)
            {
                return Ok(true);
            }
            copy.intact().map(|_| false)
        };
        let is_new = is_kept() && self.read(key, Trust::Verified, renew) == Some(true);
        drop(key_lock);
        self.disk.wait_for_room();
        is_new || !is_kept()
    }

    /// Returns whether it wrote. The job must own the key's lock, which is then held even if its caller gives up.
    fn write(&self, key: &str, object: Source, trust: Trust, _: &OwnedMutexGuard<()>) -> bool {
        let had_copy = self.inventory.lock().contains(key);
        let bytes = (ciphertext_bytes(object.size()) + CHECKSUM_BYTES) as u64;
        if self.keys.for_writing().is_err()
            || bytes > self.measure().room_bytes(Use::NewCopies)
            || !self.inventory.lock().admit(key, bytes)
        {
            return false;
        }
        // The data key is chosen only now that the file is listed. So `renew_keys` waits for any write under an
        // old one, and a rotation need not.
        let object = Ciphertext::new(&self.keys, key, object).map(Ciphertext::without_hold);
        let written = object
            .map_err(io::Error::other)
            .and_then(|object| self.disk.write(key, &|file| cache_file::write(key, &object, file)));
        match &written {
            // It was discarded meanwhile, when there was no file to remove yet.
            Ok(_) if !self.inventory.lock().contains(key) => self.disk.remove(key),
            Ok(stamp) => {
                self.doubtful.lock().remove(key);
                self.inventory.lock().set_verified(key, stamp.filter(|_| trust == Trust::Verified));
            }
            Err(error) => {
                tracing::warn!(key, %error, "cannot write to the checkpoint cache");
                if !had_copy {
                    self.discard(key);
                }
            }
        }
        written.is_ok()
    }

    fn discard(&self, key: &str) {
        self.inventory.lock().remove(key);
        self.disk.remove(key);
    }
}
