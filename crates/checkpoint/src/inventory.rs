//! Which objects a cache holds, and whether it has room for another.

use std::collections::BTreeMap;
use std::ops::Bound;

use crate::disk::Stamp;

pub(crate) struct Inventory {
    entries: BTreeMap<String, Entry>,
    budget_bytes: u64,
    used_bytes: u64,
}

struct Entry {
    bytes: u64,
    /// Its file's stamp from when its bytes were verified.
    verified: Option<Stamp>,
    durability: Durability,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Durability {
    Unsynced,
    /// A sync has begun since its file was last written.
    Syncing,
    Synced,
}

impl Inventory {
    pub fn new(budget_bytes: u64) -> Self {
        Self { entries: BTreeMap::new(), budget_bytes, used_bytes: 0 }
    }

    pub fn contains(&self, key: &str) -> bool {
        self.entries.contains_key(key)
    }

    pub fn keys(&self) -> Vec<String> {
        self.entries.keys().cloned().collect()
    }

    pub fn sizes(&self) -> Vec<(String, u64)> {
        self.entries.iter().map(|(key, entry)| (key.clone(), entry.bytes)).collect()
    }

    pub fn has_any(&mut self, prefix: &str) -> bool {
        self.under(prefix).next().is_some()
    }

    pub fn has_budget(&self) -> bool {
        self.budget_bytes > 0
    }

    pub fn largest(&self) -> Option<(String, u64)> {
        let (key, entry) = self.entries.iter().max_by_key(|(_, entry)| entry.bytes)?;
        Some((key.clone(), entry.bytes))
    }

    pub fn count(&self) -> usize {
        self.entries.len()
    }

    pub fn used_bytes(&self) -> u64 {
        self.used_bytes
    }

    pub fn free_bytes(&self) -> u64 {
        self.budget_bytes.saturating_sub(self.used_bytes)
    }

    /// Takes `key` in if there is room for it, and says whether it did.
    pub fn admit(&mut self, key: &str, bytes: u64) -> bool {
        let replaced_bytes = self.entries.get(key).map_or(0, |entry| entry.bytes);
        let fits = bytes <= self.free_bytes().saturating_add(replaced_bytes);
        if fits {
            self.insert(key, bytes);
        }
        fits
    }

    /// Takes `key` in, even beyond the budget.
    pub fn insert(&mut self, key: &str, bytes: u64) {
        self.remove(key);
        self.used_bytes += bytes;
        self.entries.insert(
            key.to_owned(),
            Entry { bytes, verified: None, durability: Durability::Unsynced },
        );
    }

    pub fn remove(&mut self, key: &str) {
        if let Some(entry) = self.entries.remove(key) {
            self.used_bytes -= entry.bytes;
        }
    }

    pub fn set_verified(&mut self, key: &str, stamp: Option<Stamp>) {
        if let Some(entry) = self.entries.get_mut(key) {
            entry.verified = stamp;
        }
    }

    pub fn verified(&self, key: &str) -> Option<Stamp> {
        self.entries.get(key)?.verified
    }

    pub fn distrust(&mut self, prefix: &str) {
        self.under(prefix).for_each(|(_, entry)| entry.verified = None);
    }

    /// Returns those of `keys` that have yet to be synced, unless one is missing.
    pub fn begin_sync(&mut self, keys: &[String]) -> Option<Vec<String>> {
        let mut unsynced = Vec::new();
        for key in keys {
            let entry = self.entries.get_mut(key)?;
            if entry.durability != Durability::Synced {
                entry.durability = Durability::Syncing;
                unsynced.push(key.clone());
            }
        }
        Some(unsynced)
    }

    /// Returns false if one has been removed or written again meanwhile.
    pub fn finish_sync(&mut self, keys: &[String]) -> bool {
        keys.iter().all(|key| {
            let entry = self.entries.get_mut(key);
            let entry = entry.filter(|it| it.durability != Durability::Unsynced);
            entry.map(|it| it.durability = Durability::Synced).is_some()
        })
    }

    pub fn keys_under(&mut self, prefix: &str) -> Vec<String> {
        self.under(prefix).map(|(key, _)| key.clone()).collect()
    }

    fn under(&mut self, prefix: &str) -> impl Iterator<Item = (&String, &mut Entry)> {
        let from = self.entries.range_mut::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        from.take_while(move |(key, _)| key.starts_with(prefix))
    }
}
