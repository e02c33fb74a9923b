//! Limits how many tasks of each owner stand in a queue that all share, so that owners take turns.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A fair semaphore for each key that is in use.
pub struct KeyedSemaphore<K> {
    permits: usize,
    state: Mutex<State<K>>,
}

struct State<K> {
    by_key: BTreeMap<K, Weak<Semaphore>>,
    /// Unused keys are dropped whenever there are twice as many as were left the last time.
    kept: usize,
}

impl<K: Ord> KeyedSemaphore<K> {
    /// With so many permits for each key.
    pub fn new(permits: usize) -> Self {
        Self { permits, state: Mutex::new(State { by_key: BTreeMap::new(), kept: 0 }) }
    }

    /// Waits behind those who have asked with the same key. Cancel safe.
    pub async fn acquire(&self, key: K) -> OwnedSemaphorePermit {
        self.semaphore(key).acquire_owned().await.expect("it is never closed")
    }

    fn semaphore(&self, key: K) -> Arc<Semaphore> {
        let state = &mut *self.state.lock().unwrap_or_else(PoisonError::into_inner);
        if state.by_key.len() > 2 * state.kept {
            state.by_key.retain(|_, it| it.strong_count() > 0);
            state.kept = state.by_key.len();
        }
        let known = state.by_key.entry(key).or_default();
        let semaphore = known.upgrade().unwrap_or_else(|| Arc::new(Semaphore::new(self.permits)));
        *known = Arc::downgrade(&semaphore);
        semaphore
    }
}
