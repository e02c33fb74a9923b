//! Runs transfers side by side, as many as a budget of memory allows.

use std::collections::VecDeque;

use tokio_util::task::AbortOnDropHandle;

use crate::view::Refusal;

pub const OBJECTS_AT_ONCE: usize = 64;
/// A transfer that is larger than this runs alone.
const BYTES_AT_ONCE: u64 = 256 << 20;

/// Each is a task, so that none times out while its caller waits for something else.
pub struct Transfers<T> {
    running: VecDeque<(u64, AbortOnDropHandle<Result<T, Refusal>>)>,
    at_once: usize,
    bytes: u64,
}

impl<T: Send + 'static> Transfers<T> {
    pub fn new(at_once: usize) -> Self {
        Self { running: VecDeque::new(), at_once, bytes: 0 }
    }

    /// The result of the oldest, unless there is room for another of so many `bytes`.
    pub async fn make_room(&mut self, bytes: u64) -> Result<Option<T>, Refusal> {
        let has_room = self.running.len() < self.at_once && self.bytes + bytes <= BYTES_AT_ONCE;
        if has_room { Ok(None) } else { self.next().await }
    }

    pub fn begin(
        &mut self,
        bytes: u64,
        transfer: impl Future<Output = Result<T, Refusal>> + Send + 'static,
    ) {
        self.bytes += bytes;
        self.running.push_back((bytes, AbortOnDropHandle::new(tokio::spawn(transfer))));
    }

    /// The result of the oldest, if there is one.
    pub async fn next(&mut self) -> Result<Option<T>, Refusal> {
        let Some((bytes, task)) = self.running.pop_front() else { return Ok(None) };
        self.bytes -= bytes;
        task.await.expect("a transfer panicked").map(Some)
    }
}
