//! Decides which modules to delete. A deletion is harmless however late it runs, since it follows a saved
//! rise of the [edition](driftwood_protocol::edition), after which nothing may use that name again.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use driftwood_protocol::{KeyId, ModuleHash};

use super::apps::Apps;
use super::settings::ClusterSettings;
use super::unsaved::Unsaved;
use crate::records::Key;

/// A deploy that takes longer is begun again, if modules are collected meanwhile.
const RESERVED_FOR: Duration = Duration::from_secs(900);
/// Lets one edition cover several modules.
const DELETE_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct UnusedModules {
    /// Those that are being deployed, until when a collection spares them, and the oldest key that they may be under.
    reserved: BTreeMap<ModuleHash, (Duration, KeyId)>,
    /// Those that have lost users in this term, and the records of which that may not be saved yet.
    released: BTreeMap<ModuleHash, Vec<Key>>,
    /// Those that a scan has found in the store. An earlier leader may be deleting them.
    found: BTreeSet<ModuleHash>,
    next_look_at: Option<Duration>,
    /// Those that wait for the new edition to be saved.
    condemned: Vec<ModuleHash>,
}

impl UnusedModules {
    pub fn reserve(&mut self, module: ModuleHash, key: KeyId, now: Duration) {
        self.reserved.entry(module).or_insert((now, key)).0 = now + RESERVED_FOR;
    }

    pub fn oldest_reserved_key(&self) -> Option<KeyId> {
        self.reserved.values().map(|(_, key)| *key).min()
    }

    pub fn handle_deployed(&mut self, module: &ModuleHash) {
        module.with_base().for_each(|it| _ = self.reserved.remove(&it));
    }

    pub fn is_reserved(&self, module: &ModuleHash) -> bool {
        self.reserved.contains_key(module)
    }

    /// The record with this `key` has stopped naming it.
    pub fn handle_release(&mut self, module: &ModuleHash, key: Key) {
        self.released.entry(module.clone()).or_default().push(key);
    }

    pub fn handle_scan(&mut self, modules: BTreeSet<ModuleHash>) {
        self.found = modules;
    }

    /// Whether no leader can have decided to delete it.
    pub fn may_use(&self, module: &ModuleHash, apps: &Apps, settings: &ClusterSettings) -> bool {
        settings.record().edition.0 == 0
            || apps.modules().contains_key(module)
            || self.reserved.contains_key(module)
            || self.released.contains_key(module)
    }

    /// Returns the modules to delete. Call it only while every record is readable.
    pub fn handle_tick(
        &mut self,
        now: Duration,
        apps: &Apps,
        settings: &mut ClusterSettings,
        unsaved: &mut Unsaved,
    ) -> Vec<ModuleHash> {
        if !self.condemned.is_empty() {
            let is_saved = !unsaved.contains(&Key::Settings);
            return if is_saved { std::mem::take(&mut self.condemned) } else { Vec::new() };
        }
        if now < *self.next_look_at.get_or_insert(now + DELETE_AFTER) {
            return Vec::new();
        }
        self.next_look_at = None;
        let is_unused = |module: &ModuleHash| !apps.modules().contains_key(module);
        self.reserved.retain(|_, (until, _)| now < *until);
        self.found.retain(is_unused);
        self.released.retain(|module, keys| {
            keys.retain(|key| unsaved.contains(key));
            is_unused(module) || !keys.is_empty()
        });
        let is_free = |module: &ModuleHash| !self.reserved.keys().any(|it| it.needs(module));
        let saved = self.released.extract_if(.., |module, keys| keys.is_empty() && is_free(module));
        self.found.extend(saved.flat_map(|it| it.0.with_base()).filter(is_unused));
        let found = self.found.extract_if(.., is_free);
        self.condemned =
            found.filter(|module| !self.released.keys().any(|it| it.needs(module))).collect();
        if !self.condemned.is_empty() {
            settings.raise_edition(unsaved);
        }
        Vec::new()
    }
}
