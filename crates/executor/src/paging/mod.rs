//! Layers that can be used while they are still arriving, from the store or from a holder.
//!
//! ```text
//!   store or holder ── ciphertext, by units ─▶ a file in memory ◀─ reads ── worker
//!          ▲                                                                  │
//!          └─── first what the worker waits for, and then the rest ◀── asks ──┘
//! ```
//!
//! A store that is silent is waited for. A source that has gone, or has served bad bytes, is shunned
//! for a while. Holders merge differently, so no other has the same bytes: a worker that needs more
//! of them is lost, and its program is restored again from the next source.

mod download;

use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use async_trait::async_trait;
use driftwood_checkpoint::{Error, Ranges, Turn};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

pub use self::download::{Download, Remote};

const SHUNNED_FOR: Duration = Duration::from_mins(1);

/// Where a layer's ciphertext comes from.
#[async_trait]
pub trait Origin: Send + Sync + 'static {
    /// Fills `buffer` from `offset` on. Only [`Error::Unavailable`] is worth another try. The inner error is
    /// one that is not the store's.
    async fn read(
        &self,
        offset: usize,
        buffer: &mut [u8],
        turn: &Turn,
    ) -> Result<io::Result<()>, Error>;
}

#[async_trait]
impl Origin for Ranges {
    async fn read(
        &self,
        offset: usize,
        buffer: &mut [u8],
        turn: &Turn,
    ) -> Result<io::Result<()>, Error> {
        Ranges::read(self, offset, buffer, turn).await.map(Ok)
    }
}

/// What one executor knows of its sources, each by a name.
#[derive(Default)]
pub struct Downloads {
    in_use: Mutex<BTreeMap<String, Weak<Download>>>,
    shunned_since: Mutex<BTreeMap<String, Instant>>,
    turns: Turns,
}

/// A layer is in memory until all of it has come. So only a few are fetched in the background at once, and
/// those can go to disk while the others have only what their workers have asked for.
struct Turns(Semaphore);

impl Default for Turns {
    fn default() -> Self {
        Self(Semaphore::new(4))
    }
}

impl Downloads {
    /// One that is under way, or that a worker still reads.
    pub fn find(&self, source: &str) -> Option<Arc<Download>> {
        self.in_use.lock().get(source)?.upgrade()
    }

    pub fn shun(&self, source: &str) {
        let mut shunned = self.shunned_since.lock();
        shunned.retain(|_, since| since.elapsed() < SHUNNED_FOR);
        shunned.insert(source.to_owned(), Instant::now());
    }

    pub fn shuns(&self, source: &str) -> bool {
        self.shunned_since.lock().get(source).is_some_and(|since| since.elapsed() < SHUNNED_FOR)
    }

    fn add(&self, source: &str, download: &Arc<Download>) {
        let mut in_use = self.in_use.lock();
        in_use.retain(|_, download| download.strong_count() > 0);
        in_use.insert(source.to_owned(), Arc::downgrade(download));
    }
}
