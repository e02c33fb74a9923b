//! The disk under an executor's cache.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::{Disk, Fill, Stamp, Trust};
use driftwood_image::Source;
use driftwood_protocol::disk_room::Space;
use parking_lot::Mutex;

use super::{Slowness, with_bit_flipped};
use crate::world::moments::announce_drop;
use crate::world::{chance, now, sleep};

/// It outlives the executor's processes.
#[derive(Clone, Default)]
pub struct CacheDisk {
    files: Arc<Mutex<BTreeMap<String, File>>>,
    full_until: Arc<Mutex<Duration>>,
    /// The files that a fault has deleted.
    lost: Arc<Mutex<BTreeSet<String>>>,
    judge: Arc<Mutex<Option<Judge>>>,
    pub slowness: Slowness,
}

/// Is told the keys of the sound files that the executor has just given up.
type Judge = Arc<dyn Fn(&[String]) + Send + Sync>;

struct File {
    contents: Bytes,
    stamp: Stamp,
    written_at: Duration,
    is_corrupt: bool,
    is_synced: bool,
    is_discarded: bool,
}

impl CacheDisk {
    pub fn keys(&self) -> Vec<String> {
        self.files.lock().keys().cloned().collect()
    }

    /// When the file was written, if it is there and sound.
    pub fn good_since(&self, key: &str) -> Option<Duration> {
        self.files.lock().get(key).filter(|file| !file.is_corrupt).map(|file| file.written_at)
    }

    pub fn fill(&self, until: Duration) {
        let mut full_until = self.full_until.lock();
        *full_until = until.max(*full_until);
    }

    fn is_full(&self) -> bool {
        now() < *self.full_until.lock()
    }

    /// Deletes the files under `prefix`.
    pub fn lose(&self, prefix: &str) {
        let mut files = self.files.lock();
        let lost = files.extract_if(.., |key, _| key.starts_with(prefix));
        self.lost.lock().extend(lost.map(|(key, _)| key));
    }

    /// Deletes one file, as a fault.
    pub fn lose_file(&self, key: &str) {
        self.files.lock().remove(key);
        self.lost.lock().insert(key.to_owned());
        announce_drop();
    }

    /// The sound files that have not been given up.
    pub fn kept_keys(&self) -> Vec<String> {
        let files = self.files.lock();
        let kept = files.iter().filter(|(_, it)| !it.is_corrupt && !it.is_discarded);
        kept.map(|(key, _)| key.clone()).collect()
    }

    /// The files that the executor may take itself to have, each with whether it is synced. Faults are not its doing.
    pub fn presumed_files(&self) -> Vec<(String, bool)> {
        let (files, lost) = (self.files.lock(), self.lost.lock());
        let kept = files.iter().filter(|(_, it)| !it.is_discarded);
        let kept = kept.map(|(key, it)| (key.clone(), it.is_synced));
        kept.chain(lost.iter().map(|key| (key.clone(), true))).collect()
    }

    pub fn judge_deletions(&self, judge: impl Fn(&[String]) + Send + Sync + 'static) {
        *self.judge.lock() = Some(Arc::new(judge));
    }

    /// Flips a bit, and leaves the file's stamp as it was.
    pub fn corrupt(&self, key: &str) {
        if let Some(file) = self.files.lock().get_mut(key).filter(|file| !file.is_corrupt) {
            (file.contents, file.is_corrupt) = (with_bit_flipped(&file.contents), true);
        }
    }
}

impl Disk for CacheDisk {
    fn run(&self, job: Box<dyn FnOnce() + Send>) {
        let delay = chance::millis(0..2) + self.slowness.delay();
        tokio::spawn(async move {
            sleep(delay).await;
            job();
        });
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        let mut files = self.files.lock();
        files.values_mut().for_each(|file| file.is_discarded = false);
        Ok(files.iter().map(|(key, file)| (key.clone(), file.contents.len() as u64)).collect())
    }

    fn read(&self, key: &str, verified: Option<Stamp>) -> io::Result<(Source, Trust)> {
        let files = self.files.lock();
        let file = files.get(key).ok_or(io::ErrorKind::NotFound)?;
        let trust = if verified == Some(file.stamp) { Trust::Verified } else { Trust::Unknown };
        Ok((file.contents.clone().into(), trust))
    }

    fn write(&self, key: &str, fill: Fill<'_>) -> io::Result<Option<Stamp>> {
        if self.is_full() {
            return Err(io::ErrorKind::StorageFull.into());
        }
        tracing::debug!(key, "cached");
        let mut contents = Vec::new();
        fill(&mut contents)?;
        let (contents, stamp) = (contents.into(), Stamp(chance::bits().into()));
        // The contract is that a file which was durable stays so.
        let is_synced = self.files.lock().get(key).is_some_and(|it| it.is_synced);
        let file = File {
            contents,
            stamp,
            written_at: now(),
            is_corrupt: false,
            is_synced,
            is_discarded: false,
        };
        self.files.lock().insert(key.to_owned(), file);
        Ok(Some(stamp))
    }

    fn sync(&self, keys: &[String]) -> io::Result<()> {
        let mut files = self.files.lock();
        keys.iter().try_for_each(|key| {
            files.get_mut(key).ok_or(io::ErrorKind::NotFound)?.is_synced = true;
            Ok(())
        })
    }

    fn space(&self) -> Space {
        Space { bytes: 1 << 40, free_bytes: if self.is_full() { 0 } else { 1 << 39 } }
    }

    fn exists(&self, key: &str) -> bool {
        self.files.lock().contains_key(key)
    }

    fn note_discarded(&self, keys: &[String]) {
        let was_kept = |key: &&String| {
            let mut files = self.files.lock();
            let file = files.get_mut(*key);
            file.is_some_and(|it| !std::mem::replace(&mut it.is_discarded, true) && !it.is_corrupt)
        };
        let given_up = Vec::from_iter(keys.iter().filter(was_kept).cloned());
        let judge = self.judge.lock().clone().filter(|_| !given_up.is_empty());
        judge.inspect(|judge| judge(&given_up));
    }

    fn remove(&self, key: &str) {
        tracing::debug!(key, "removed from the cache");
        self.note_discarded(&[key.to_owned()]);
        self.files.lock().remove(key);
        announce_drop();
    }
}
