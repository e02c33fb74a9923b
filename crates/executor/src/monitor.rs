//! An executor's vitals and revoked replays, for whoever asks from outside. It costs nothing until
//! somebody does.

use std::sync::{Arc, Weak};

use driftwood_protocol::control::{Incarnation, Vitals};
use parking_lot::Mutex;

/// Takes one boot's vitals.
pub(crate) type Probe = dyn Fn() -> Vitals + Send + Sync;

type RevocationObserver = dyn Fn(Incarnation, &str) + Send + Sync;

/// Watches whichever boot is the executor's present one.
#[derive(Clone, Default)]
pub struct Monitor {
    probe: Arc<Mutex<Option<Weak<Probe>>>>,
    on_revocation: Option<Arc<RevocationObserver>>,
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

    /// What it would report next, or `None` while the executor has no log.
    pub fn vitals(&self) -> Option<Vitals> {
        let probe = self.probe.lock().as_ref()?.upgrade()?;
        Some(probe())
    }

    pub(crate) fn watch(&self, probe: &Arc<Probe>) {
        *self.probe.lock() = Some(Arc::downgrade(probe));
    }

    pub(crate) fn handle_revocation(&self, incarnation: Incarnation, why: &str) {
        if let Some(observer) = &self.on_revocation {
            observer(incarnation, why);
        }
    }
}
