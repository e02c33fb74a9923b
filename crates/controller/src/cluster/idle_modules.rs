//! The modules that only long sleepers and past revisions use, which executors need not keep.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::ModuleHash;
use driftwood_protocol::long_sleep::ModuleUse;

use super::apps::Apps;
use super::fleet::Fleet;

/// A wake has every executor load the module again, so one whose programs wake often stays loaded.
const UNLOAD_AFTER: Duration = Duration::from_mins(10);

#[derive(Default)]
pub struct IdleModules {
    /// Those that are still loaded, and since when no other program has used them.
    lingering: BTreeMap<ModuleHash, Duration>,
    store_only: BTreeSet<ModuleHash>,
}

fn idle<'a>(fleet: &'a Fleet, apps: &Apps) -> impl Iterator<Item = &'a ModuleHash> {
    let modules = fleet.packed_modules().iter();
    modules.filter(|(module, count)| apps.modules().get(module) == Some(count)).map(|it| it.0)
}

impl IdleModules {
    /// A new leader lets none linger, or every election would load them all.
    pub fn new(fleet: &Fleet, apps: &Apps) -> Self {
        Self { lingering: BTreeMap::new(), store_only: idle(fleet, apps).cloned().collect() }
    }

    pub fn use_of(&self, module: &ModuleHash, apps: &Apps) -> ModuleUse {
        if self.store_only.contains(module) || apps.is_only_kept(module) {
            ModuleUse::StoreOnly
        } else {
            ModuleUse::Loaded
        }
    }

    /// It is about to be run, or has lost its last user. Returns whether executors must be told.
    pub fn forget(&mut self, module: &ModuleHash) -> bool {
        self.lingering.remove(module);
        self.store_only.remove(module)
    }

    /// Returns whether executors must be told.
    pub fn handle_tick(&mut self, fleet: &Fleet, apps: &Apps, now: Duration) -> bool {
        let before = self.store_only.len();
        for module in idle(fleet, apps) {
            if !self.store_only.contains(module)
                && now >= *self.lingering.entry(module.clone()).or_insert(now) + UNLOAD_AFTER
            {
                self.lingering.remove(module);
                self.store_only.insert(module.clone());
            }
        }
        self.store_only.len() > before
    }
}
