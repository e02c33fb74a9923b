//! Bounds the threads that one disk can hold.
//!
//! A caller can give up on a disk that hangs, but its thread stays in the kernel. Were each retry to take
//! another, Tokio's pool of 512 would run out, and every other disk of the process would stop too.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::task::{JoinError, spawn_blocking};

/// For a store of files. Its reads have their own, so that they never queue behind syncs.
pub(crate) const STORE_READS_MAX: usize = 48;
pub(crate) const STORE_CHANGES_MAX: usize = 48;
pub(crate) const CACHE_JOBS_MAX: usize = 256;
/// For the reads of one object, so that a file which hangs leaves room for the others.
const OBJECT_READS_MAX: usize = 4;
const _: () = assert!(STORE_READS_MAX + STORE_CHANGES_MAX + CACHE_JOBS_MAX <= 512 * 3 / 4);

/// A share of the pool. Work that is given up before its turn never runs, and work that has begun keeps
/// its place until it ends.
#[derive(Clone, Debug)]
pub(crate) struct Threads {
    all: Arc<Semaphore>,
    /// The part of them that this handle may use, if it is for one object.
    part: Option<Arc<Semaphore>>,
    parts: Arc<Mutex<BTreeMap<String, Weak<Semaphore>>>>,
}

impl Threads {
    pub fn new(count: usize) -> Self {
        Self { all: Arc::new(Semaphore::new(count)), part: None, parts: Arc::default() }
    }

    pub fn for_object(&self, key: &str) -> Self {
        let mut parts = self.parts.lock();
        let part = parts.get(key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let part = Arc::new(Semaphore::new(OBJECT_READS_MAX));
            parts.retain(|_, it| it.strong_count() > 0);
            parts.insert(key.to_owned(), Arc::downgrade(&part));
            part
        });
        Self { part: Some(part), ..self.clone() }
    }

    async fn place(&self) -> Vec<OwnedSemaphorePermit> {
        let mut permits = Vec::new();
        for limit in self.part.iter().chain([&self.all]) {
            permits.extend(limit.clone().acquire_owned().await);
        }
        permits
    }

    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let place = self.place().await;
        spawn_blocking(move || (job(), place).0).await
    }

    /// For a future that uses one blocking thread at a time.
    pub async fn drive<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, JoinError> {
        let place = self.place().await;
        tokio::spawn(work.inspect(|_| drop(place))).await
    }
}
