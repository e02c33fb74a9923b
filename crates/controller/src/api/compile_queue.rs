//! Which deploys may use the compiler now.

use std::collections::BTreeSet;

use driftwood_net::KeyedSemaphore;
use driftwood_protocol::ModuleHash;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::view::Grant;

/// More than one, so that a module that is slow to compile holds up no other. Few, because each may
/// take gigabytes.
const COMPILERS_MAX: usize = 4;
const COMPILERS_PER_TEAM_MAX: usize = COMPILERS_MAX / 2;

pub(super) struct CompileQueue {
    compilers: Semaphore,
    teams: KeyedSemaphore<BTreeSet<String>>,
    modules: KeyedSemaphore<ModuleHash>,
}

impl CompileQueue {
    pub fn new() -> Self {
        Self {
            compilers: Semaphore::new(COMPILERS_MAX),
            teams: KeyedSemaphore::new(COMPILERS_PER_TEAM_MAX),
            modules: KeyedSemaphore::new(1),
        }
    }

    /// Waits until one more compiler may run for `app`. All the apps of a limited token count as one.
    pub async fn admit(
        &self,
        grant: &Grant,
        app: &str,
    ) -> (OwnedSemaphorePermit, SemaphorePermit<'_>) {
        let team = if grant.is_limited() { grant.apps.clone() } else { [app.to_owned()].into() };
        (
            self.teams.acquire(team).await,
            self.compilers.acquire().await.expect("it is never closed"),
        )
    }

    /// Waits for other deploys of the same module, which may leave it compiled. However often a
    /// module is sent, it thus occupies one compiler.
    pub async fn lock(&self, module: &ModuleHash) -> OwnedSemaphorePermit {
        self.modules.acquire(module.clone()).await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn an_app_with_many_slow_modules_leaves_compilers_for_another() {
        let (queue, grant) = (CompileQueue::new(), Grant::EVERYTHING);
        let admit = |app| queue.admit(&grant, app).now_or_never();
        let slow = Vec::from_iter(std::iter::from_fn(|| admit("slow")));
        assert!(slow.len() > 1 && admit("other").is_some());
    }
}
