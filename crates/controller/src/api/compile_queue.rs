//! Which deploys may use the compiler now.

use driftwood_net::{Claim, FairQueue, KeyedSemaphore};
use driftwood_protocol::ModuleHash;
use tokio::sync::OwnedSemaphorePermit;

use crate::view::Grant;

/// More than one, so that a module that is slow to compile holds up no other. Few, because each may
/// take gigabytes.
const COMPILERS_MAX: usize = 4;

pub(super) struct CompileQueue {
    compilers: FairQueue,
    /// Checks are quick, and are all that most deploys need, so they do not wait for compiles.
    checkers: FairQueue,
    modules: KeyedSemaphore<ModuleHash>,
}

impl CompileQueue {
    pub fn new() -> Self {
        let [compilers, checkers] = [COMPILERS_MAX; 2].map(|it| FairQueue::new(it, it));
        Self { compilers, checkers, modules: KeyedSemaphore::new(1) }
    }

    /// Waits until one more compiler may run for `app`.
    pub async fn admit(&self, grant: &Grant, app: &str) -> Claim {
        turn(&self.compilers, grant, app).await
    }

    /// The same for one that only checks an upload.
    pub async fn admit_check(&self, grant: &Grant, app: &str) -> Claim {
        turn(&self.checkers, grant, app).await
    }

    /// Waits for other deploys of the same module, which may leave it compiled. However often a
    /// module is sent, it thus occupies one compiler.
    pub async fn lock(&self, module: &ModuleHash) -> OwnedSemaphorePermit {
        self.modules.acquire(module.clone()).await
    }
}

/// All the apps of a limited token count as one.
async fn turn(queue: &FairQueue, grant: &Grant, app: &str) -> Claim {
    let team = if grant.is_limited() {
        Vec::from_iter(grant.apps.clone()).join(" ")
    } else {
        app.to_owned()
    };
    let mut claim = queue.claim(&team, 1, false);
    claim.granted().await;
    claim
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
