//! A measure of a guest's work that no machine and no suspension can change.

use wasmtime::{AsContextMut, Global, Instance};

use crate::abi::Export;

/// Counts a guest's *steps*: each iteration of a loop, and at least one call in each cycle of calls. So
/// a guest that runs for ever takes ever more of them. The count is saved with the guest, and saving
/// and resuming add nothing to it.
#[derive(Clone, Copy)]
pub struct StepCounter(Global);

impl StepCounter {
    /// There is none unless the module was transformed.
    pub fn of(store: impl AsContextMut, instance: Instance) -> Option<Self> {
        instance.get_global(store, &Export::Steps.to_string()).map(Self)
    }

    /// The steps so far. It may be read in a host call, or when the guest is interrupted.
    pub fn get(self, store: impl AsContextMut) -> u64 {
        self.0.get(store).i64().unwrap_or_default().cast_unsigned()
    }
}
