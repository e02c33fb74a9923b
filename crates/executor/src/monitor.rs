//! An executor's vitals, and what becomes of its programs, for whoever asks from outside. It costs nothing until
//! somebody does.

use std::sync::{Arc, Weak};

use driftwood_protocol::control::{Incarnation, Status, Vitals};
use parking_lot::Mutex;

/// Takes one boot's vitals.
pub(crate) type Probe = dyn Fn() -> Vitals + Send + Sync;

type RevocationObserver = dyn Fn(Incarnation, &str) + Send + Sync;
type StatusObserver = dyn Fn(Incarnation, &Status) + Send + Sync;

/// Watches whichever boot is the executor's present one.
#[derive(Clone, Default)]
pub struct Monitor {
    probe: Arc<Mutex<Option<Weak<Probe>>>>,
    on_revocation: Option<Arc<RevocationObserver>>,
    on_status: Option<Arc<StatusObserver>>,
}

impl Monitor {
    /// Calls `observer` with the reason for each revoked replay. Unlike the report to the
    /// controller, the call cannot be lost to a crash or a partition.
    pub fn on_revocation(
        self,
        observer: impl Fn(Incarnation, &str) + Send + Sync + 'static,
    ) -> Self {
        Self { on_revocation: Some(Arc::new(observer)), ..self }
    }

    /// Likewise for each new status of an incarnation.
    pub fn on_status(
        self,
        observer: impl Fn(Incarnation, &Status) + Send + Sync + 'static,
    ) -> Self {
        Self { on_status: Some(Arc::new(observer)), ..self }
    }

    /// What it would report next, or `None` while the executor has no log.
    pub fn vitals(&self) -> Option<Vitals> {
        let probe = self.probe.lock().as_ref()?.upgrade()?;
        Some(probe())
    }

    pub(crate) fn watch(&self, probe: &Arc<Probe>) {
        *self.probe.lock() = Some(Arc::downgrade(probe));
    }

    pub(crate) fn handle_status(&self, incarnation: Incarnation, status: &Status) {
        if let Some(observer) = &self.on_status {
            observer(incarnation, status);
        }
    }

    pub(crate) fn handle_revocation(&self, incarnation: Incarnation, why: &str) {
        if let Some(observer) = &self.on_revocation {
            observer(incarnation, why);
        }
    }
}
