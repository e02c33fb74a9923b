//! Finds out whether this process can reach the metadata store.
//!
//! A log is written without that store, but no other process's log is read without it. So an executor that has lost
//! it looks well, and can restore nothing. Asking at intervals would cost a quorum write each time, so
//! the question is asked only once a call has gone unanswered, and then until the store is back.

use std::convert::Infallible;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use driftwood_protocol::Boot;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use crate::{Error, Journal};

/// A call that takes longer is a reason to ask.
const SLOW_AFTER: Duration = Duration::from_millis(250);
const ANSWER_WITHIN: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Outage {
    doubt: Notify,
    is_on: AtomicBool,
}

impl Outage {
    /// Awaits a call that needs the metadata store.
    pub async fn watch<T>(&self, call: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let mut call = std::pin::pin!(call);
        let outcome = match timeout(SLOW_AFTER, &mut call).await {
            Ok(outcome) => outcome,
            Err(_) => {
                self.doubt.notify_one();
                call.await
            }
        };
        if matches!(outcome, Err(Error::Unavailable(_))) {
            self.doubt.notify_one();
        }
        outcome
    }
}

impl Journal {
    /// Whether the metadata store has stopped answering this process, as far as
    /// [`watch_metadata`](Self::watch_metadata) has seen.
    pub fn is_metadata_down(&self) -> bool {
        self.outage.is_on.load(Ordering::Relaxed)
    }

    /// Keeps that up to date, by asking for the chain of `log` whenever there is doubt.
    pub async fn watch_metadata(&self, log: Boot) -> Infallible {
        loop {
            if self.is_metadata_down() {
                sleep(SLOW_AFTER).await;
            } else {
                self.outage.doubt.notified().await;
            }
            let answer = timeout(ANSWER_WITHIN, self.chains.get(log)).await;
            let is_down = matches!(answer, Err(_) | Ok(Err(Error::Unavailable(_))));
            self.outage.is_on.store(is_down, Ordering::Relaxed);
        }
    }
}
