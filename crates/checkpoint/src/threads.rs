//! Bounds the threads that one disk can hold.
//!
//! A caller can give up on a disk that hangs, but its thread stays in the kernel. Were each retry to take
//! another, Tokio's pool of 512 would run out, and every other disk of the process would stop too.

use std::sync::Arc;

use futures::FutureExt;
use tokio::sync::Semaphore;
use tokio::task::{JoinError, spawn_blocking};

/// For a store of files. Its reads have their own, so that they never queue behind syncs.
pub(crate) const STORE_READS_MAX: usize = 48;
pub(crate) const STORE_CHANGES_MAX: usize = 48;
pub(crate) const CACHE_JOBS_MAX: usize = 256;
const _: () = assert!(STORE_READS_MAX + STORE_CHANGES_MAX + CACHE_JOBS_MAX <= 512 * 3 / 4);

/// A share of the pool. Work that is given up before its turn never runs, and work that has begun keeps
/// its place until it ends.
#[derive(Clone, Debug)]
pub(crate) struct Threads(Arc<Semaphore>);

impl Threads {
    pub fn new(count: usize) -> Self {
        Self(Arc::new(Semaphore::new(count)))
    }

    pub async fn run<T: Send + 'static>(
        &self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, JoinError> {
        let place = self.0.clone().acquire_owned().await;
        spawn_blocking(move || (job(), place).0).await
    }

    /// For a future that uses one blocking thread at a time.
    pub async fn drive<T: Send + 'static>(
        &self,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Result<T, JoinError> {
        let place = self.0.clone().acquire_owned().await;
        tokio::spawn(work.inspect(|_| drop(place))).await
    }
}
