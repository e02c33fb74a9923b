//! The disk under an executor's cache.

use std::collections::BTreeMap;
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
    pub slowness: Slowness,
}

struct File {
    contents: Bytes,
    stamp: Stamp,
    written_at: Duration,
    is_corrupt: bool,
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
        self.files.lock().retain(|key, _| !key.starts_with(prefix));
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
        let files = self.files.lock();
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
        let file = File { contents, stamp, written_at: now(), is_corrupt: false };
        self.files.lock().insert(key.to_owned(), file);
        Ok(Some(stamp))
    }

    fn space(&self) -> Space {
        Space { bytes: 1 << 40, free_bytes: if self.is_full() { 0 } else { 1 << 39 } }
    }

    fn exists(&self, key: &str) -> bool {
        self.files.lock().contains_key(key)
    }

    fn remove(&self, key: &str) {
        tracing::debug!(key, "removed from the cache");
        self.files.lock().remove(key);
        announce_drop();
    }
}
