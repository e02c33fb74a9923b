//! Keeps this executor's modules as the leader has listed them: loaded, or left to the store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::audit::Object;
use driftwood_protocol::long_sleep::ModuleUse;
use driftwood_protocol::{ModuleHash, Page, Pages};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use crate::holder::Spare;
use crate::restore::Restorer;

/// How often a module that failed to load is tried again, and one that is loaded is checked.
const REVIEW_EVERY: Duration = Duration::from_secs(10);
/// Each reading downloads a whole module, on every executor.
const READ_AGAIN_AFTER: Duration = Duration::from_mins(5);
const SCRUB_AFTER: Duration = Duration::from_secs(60);
/// A module of 100 MB is read about once an hour, so a hundred of them cost 3 MB/s.
const SCRUB_BYTES_PER_SECOND: u64 = 32 << 10;

#[derive(Default)]
pub struct Preloads {
    pages: Pages<(ModuleHash, ModuleUse)>,
    loaded: BTreeMap<ModuleHash, AbortOnDropHandle<()>>,
    store_only: Option<AbortOnDropHandle<()>>,
    unloading: Option<AbortOnDropHandle<()>>,
}

impl Preloads {
    /// Returns whether that was the list's last page.
    pub fn handle_page(
        &mut self,
        page: Page<(ModuleHash, ModuleUse)>,
        restorer: &Arc<Restorer>,
    ) -> bool {
        let Some(all) = self.pages.add(page) else { return false };
        let loaded = all.iter().filter(|it| it.1 == ModuleUse::Loaded);
        let loaded = Vec::from_iter(BTreeSet::from_iter(loaded.flat_map(|it| it.0.with_base())));
        let store_only = all.iter().map(|it| it.0.clone()).filter(|it| !loaded.contains(it));
        let store_only = Vec::from_iter(store_only);
        restorer.modules.retain(&loaded);
        if let Some(spare) = Spare::unlisted_modules(&restorer.layers, all.iter().map(|it| &it.0)) {
            spare.delete();
        }
        self.loaded.retain(|hash, _| loaded.contains(hash));
        for hash in loaded {
            self.loaded
                .entry(hash.clone())
                .or_insert_with(|| spawn(keep_loaded(restorer.clone(), hash)));
        }
        self.store_only =
            (!store_only.is_empty()).then(|| spawn(leave_to_store(restorer.clone(), store_only)));
        self.unloading.get_or_insert_with(|| spawn(unload_idle(restorer.clone())));
        true
    }
}

async fn unload_idle(restorer: Arc<Restorer>) {
    loop {
        sleep(REVIEW_EVERY).await;
        restorer.modules.unload_idle();
    }
}

fn spawn(task: impl Future<Output = ()> + Send + 'static) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(task))
}

async fn keep_loaded(restorer: Arc<Restorer>, hash: ModuleHash) {
    let mut scrub_at = Instant::now() + SCRUB_AFTER;
    loop {
        if let Err(error) = restorer.modules.preload(&hash).await {
            tracing::error!(%error, "a module is not ready for failovers");
        }
        // Every executor keeps a copy, in case the store's goes bad.
        if !restorer.layers.cache.contains(&hash.key()) {
            _ = restorer.layers.auditor.warm(&Object::Module(hash.clone())).await;
        }
        if Instant::now() >= scrub_at {
            let bytes = restorer.modules.scrub(&hash).await as u64;
            scrub_at =
                Instant::now() + SCRUB_AFTER + Duration::from_secs(bytes / SCRUB_BYTES_PER_SECOND);
        }
        sleep(REVIEW_EVERY).await;
    }
}

/// This disk's copy may be the last good one, so it goes only when its room is wanted, and the store's has been read.
async fn leave_to_store(restorer: Arc<Restorer>, modules: Vec<ModuleHash>) {
    let cache = &restorer.layers.cache;
    loop {
        for hash in
            modules.iter().filter(|hash| cache.contains(&hash.key()) && !cache.has_spare_room())
        {
            if let Some(spare) = Spare::stored_module(&restorer.layers, hash).await {
                spare.delete();
            }
        }
        sleep(READ_AGAIN_AFTER).await;
    }
}
