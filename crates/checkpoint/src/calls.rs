//! The calls to a disk that have not returned.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;

#[derive(Default)]
pub(crate) struct Calls {
    next_number: AtomicU64,
    open: Arc<Mutex<BTreeSet<u64>>>,
}

/// One of them, until this is dropped.
pub(crate) struct Call(u64, Arc<Mutex<BTreeSet<u64>>>);

impl Calls {
    pub fn begin(&self) -> Call {
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        self.open.lock().insert(number);
        Call(number, self.open.clone())
    }

    /// The number of the one that began first. No number is used twice.
    pub fn oldest(&self) -> Option<u64> {
        self.open.lock().first().copied()
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.1.lock().remove(&self.0);
    }
}
