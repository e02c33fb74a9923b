//! Whether a user is waiting for some work on a log, which may come about while it is under way.

use std::sync::{Arc, OnceLock};

use tokio::sync::Notify;
use tokio::time::Instant;

/// By default nobody is waiting. Clones are the same demand.
#[derive(Clone, Default)]
pub struct Demand(Arc<(OnceLock<Instant>, Notify)>);

impl Demand {
    /// A user is waiting from now on.
    pub fn urgent() -> Self {
        let demand = Self::default();
        demand.raise();
        demand
    }

    pub fn raise(&self) {
        let (since, raised) = &*self.0;
        since.get_or_init(Instant::now);
        raised.notify_waiters();
    }

    pub fn since(&self) -> Option<Instant> {
        self.0.0.get().copied()
    }

    pub fn is_urgent(&self) -> bool {
        self.since().is_some()
    }

    pub async fn until_urgent(&self) {
        let raised = self.0.1.notified();
        if !self.is_urgent() {
            raised.await;
        }
    }
}
