//! Which objects a cache holds, and which to give up for room.

use std::collections::BTreeMap;
use std::ops::Bound;

use crate::disk::Stamp;

pub(crate) struct Inventory {
    entries: BTreeMap<String, Entry>,
    budget_bytes: u64,
    used_bytes: u64,
    uses: u64,
}

struct Entry {
    bytes: u64,
    last_use: u64,
    /// Its file's stamp from when its bytes were verified.
    verified: Option<Stamp>,
}

impl Inventory {
    pub fn new(budget_bytes: u64) -> Self {
        Self { entries: BTreeMap::new(), budget_bytes, used_bytes: 0, uses: 0 }
    }

    pub fn contains(&self, key: &str) -> bool {
        self.entries.contains_key(key)
    }

    pub fn keys(&self) -> Vec<String> {
        self.entries.keys().cloned().collect()
    }

    /// Notes that `key` is wanted, and says whether it is held.
    pub fn touch(&mut self, key: &str) -> bool {
        self.uses += 1;
        self.entries.get_mut(key).map(|entry| entry.last_use = self.uses).is_some()
    }

    /// Takes `key` in, and returns the least recently used keys that must go to make room for it.
    /// Refuses an object that is larger than the whole budget.
    pub fn admit(&mut self, key: &str, bytes: u64) -> Option<Vec<String>> {
        self.remove(key);
        let room_for_others = self.budget_bytes.checked_sub(bytes)?;
        let mut evicted = Vec::new();
        while self.used_bytes > room_for_others {
            let (oldest, _) = self.entries.iter().min_by_key(|(_, entry)| entry.last_use)?;
            let oldest = oldest.clone();
            self.remove(&oldest);
            evicted.push(oldest);
        }
        self.uses += 1;
        self.used_bytes += bytes;
        self.entries.insert(key.to_owned(), Entry { bytes, last_use: self.uses, verified: None });
        Some(evicted)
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

    /// Removes and returns the keys that start with `prefix` and are not to be kept.
    pub fn retain(&mut self, prefix: &str, keep: impl Fn(&str) -> bool) -> Vec<String> {
        let keys = self.under(prefix).map(|(key, _)| key);
        let unwanted: Vec<String> = keys.filter(|key| !keep(key)).cloned().collect();
        unwanted.iter().for_each(|key| self.remove(key));
        unwanted
    }

    fn under(&mut self, prefix: &str) -> impl Iterator<Item = (&String, &mut Entry)> {
        let from = self.entries.range_mut::<str, _>((Bound::Included(prefix), Bound::Unbounded));
        from.take_while(move |(key, _)| key.starts_with(prefix))
    }
}
