//! Which deploys may use the compiler now.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use driftwood_protocol::ModuleHash;
use tokio::sync::{Mutex, OwnedMutexGuard, Semaphore, SemaphorePermit};

/// More than one, so that a module that is slow to compile holds up no other. Few, because each may
/// take gigabytes.
const COMPILERS_MAX: usize = 4;

pub(super) struct CompileQueue {
    compilers: Semaphore,
    modules: Mutex<BTreeMap<ModuleHash, Weak<Mutex<()>>>>,
}

impl CompileQueue {
    pub fn new() -> Self {
        Self { compilers: Semaphore::new(COMPILERS_MAX), modules: Mutex::default() }
    }

    /// Waits until one more compiler may run.
    pub async fn admit(&self) -> SemaphorePermit<'_> {
        self.compilers.acquire().await.expect("it is never closed")
    }

    /// Waits for other deploys of the same module, which may leave it compiled. However often a
    /// module is sent, it thus occupies one compiler.
    pub async fn lock(&self, module: &ModuleHash) -> OwnedMutexGuard<()> {
        let mut modules = self.modules.lock().await;
        modules.retain(|_, lock| lock.strong_count() > 0);
        let lock = modules.get(module).and_then(Weak::upgrade).unwrap_or_default();
        modules.insert(module.clone(), Arc::downgrade(&lock));
        drop(modules);
        lock.lock_owned().await
    }
}
