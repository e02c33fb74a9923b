//! Which modules are in this executor's memory.
//!
//! A module runs only from memory, since nothing checks what the kernel pages in from a disk. Every
//! executor is asked to load every module, so those that nothing runs are kept only as far as they fit
//! a share of the memory. The others stay on the disk, and are checked and loaded when they are needed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use driftwood_protocol::ModuleHash;
use driftwood_worker::Template;
use tokio::sync::OnceCell;
use tokio::time::Instant;

/// Idle modules may take this fraction of an executor's memory.
const IDLE_SHARE_DIVISOR: u64 = 16;
/// A restore asks for its module more than once before it starts a worker, and sleepers wake in bursts.
const IDLE_AFTER: Duration = Duration::from_secs(60);

pub type Cell = OnceCell<Arc<dyn Template>>;

#[derive(Default)]
pub struct LoadedModules {
    entries: BTreeMap<ModuleHash, Entry>,
    /// The bases whose machine code the disk has, under the present key. No others are unloaded.
    on_disk: BTreeSet<ModuleHash>,
}

#[derive(Default)]
struct Entry {
    cell: Arc<Cell>,
    /// It has been loaded once, and was dropped to save memory.
    is_unloaded: bool,
    used_at: Option<Instant>,
}

/// A base and its overlays, which share one artifact and so go together.
#[derive(Default)]
struct Family {
    members: Vec<ModuleHash>,
    artifact_bytes: u64,
    is_busy: bool,
    used_at: Option<Instant>,
}

impl LoadedModules {
    /// The module's cell, which is empty if it was unloaded or its zygote has died.
    pub fn cell(&mut self, hash: &ModuleHash) -> Arc<Cell> {
        let entry = self.entries.entry(hash.clone()).or_default();
        if entry.cell.get().is_some_and(|template| !template.is_usable()) {
            *entry = Entry { used_at: entry.used_at, ..Entry::default() };
        }
        entry.cell.clone()
    }

    pub fn handle_use(&mut self, hash: &ModuleHash, now: Instant) {
        self.entries.entry(hash.clone()).or_default().used_at = Some(now);
    }

    /// A module that has lost its copy is no longer ready, and so is loaded again ahead of need.
    pub fn handle_disk_copy(&mut self, base: &ModuleHash, is_sound: bool) {
        if is_sound {
            self.on_disk.insert(base.clone());
        } else if self.on_disk.remove(base) {
            let family = self.entries.iter_mut().filter(|(hash, _)| hash.needs(base));
            family.for_each(|(_, entry)| entry.is_unloaded = false);
        }
    }

    /// What was signed with the last key is of no use.
    pub fn handle_new_key(&mut self) {
        self.on_disk.clear();
        self.entries.values_mut().for_each(|entry| entry.is_unloaded = false);
    }

    pub fn wanted(&self) -> impl Iterator<Item = &ModuleHash> {
        self.entries.keys()
    }

    pub fn is_wanted(&self, hash: &ModuleHash) -> bool {
        self.entries.contains_key(hash)
    }

    /// Whether it is loaded, or was until memory ran short.
    pub fn is_ready(&self, hash: &ModuleHash) -> bool {
        self.entries
            .get(hash)
            .is_some_and(|it| it.cell.get().map_or(it.is_unloaded, |it| it.is_usable()))
    }

    pub fn ready(&self) -> Vec<ModuleHash> {
        let ready = self.entries.iter().filter(|(_, it)| it.is_unloaded || it.cell.initialized());
        ready.map(|(hash, _)| hash.clone()).collect()
    }

    pub fn retain(&mut self, wanted: &[ModuleHash]) {
        self.entries.retain(|hash, _| wanted.contains(hash));
        self.on_disk.retain(|hash| wanted.contains(hash));
    }

    /// Drops the idle modules that do not fit their share, those first that have been idle for longest.
    pub fn unload_idle(&mut self, capacity_bytes: u64, now: Instant) -> Vec<ModuleHash> {
        let mut room_bytes = capacity_bytes / IDLE_SHARE_DIVISOR;
        let mut idle = self.families();
        idle.retain(|it| !it.is_busy && it.used_at.is_none_or(|at| now >= at + IDLE_AFTER));
        idle.sort_by_key(|it| std::cmp::Reverse(it.used_at));
        let mut unloaded = Vec::new();
        for family in idle {
            match room_bytes.checked_sub(family.artifact_bytes) {
                Some(rest) => room_bytes = rest,
                None => unloaded.extend(family.members),
            }
        }
        for hash in &unloaded {
            let entry = self.entries.get_mut(hash).expect("it has just been listed");
            (entry.cell, entry.is_unloaded) = (Arc::default(), true);
        }
        unloaded
    }

    /// Those that could be loaded again from the disk.
    fn families(&self) -> Vec<Family> {
        let mut families = BTreeMap::<ModuleHash, Family>::new();
        for (hash, entry) in &self.entries {
            let family = families.entry(hash.base().unwrap_or_else(|| hash.clone())).or_default();
            family.used_at = family.used_at.max(entry.used_at);
            // Whoever is loading a module holds its cell, and a restore holds its template.
            family.is_busy |= Arc::strong_count(&entry.cell) > 1;
            if let Some(template) = entry.cell.get() {
                let footprint = template.footprint();
                family.is_busy |= footprint.has_workers || Arc::strong_count(template) > 1;
                family.artifact_bytes = footprint.artifact_bytes;
                family.members.push(hash.clone());
            }
        }
        families.retain(|base, _| self.on_disk.contains(base));
        families.into_values().collect()
    }
}

#[cfg(test)]
mod tests {
    use std::io;

    use driftwood_worker::{Connection, Footprint};

    use super::*;

    const MIB: u64 = 1 << 20;
    /// It has room for two idle modules.
    const CAPACITY: u64 = 2 * MIB * IDLE_SHARE_DIVISOR;

    struct Stub(bool);

    #[async_trait::async_trait]
    impl Template for Stub {
        async fn overlaid(&self, _: bytes::Bytes) -> io::Result<Arc<dyn Template>> {
            unreachable!()
        }

        fn start(&self) -> io::Result<Box<dyn Connection>> {
            unreachable!()
        }

        fn is_usable(&self) -> bool {
            true
        }

        fn footprint(&self) -> Footprint {
            Footprint { artifact_bytes: MIB, has_workers: self.0 }
        }
    }

    fn load(modules: &mut LoadedModules, hash: &ModuleHash, has_workers: bool) {
        assert!(modules.cell(hash).set(Arc::new(Stub(has_workers))).is_ok());
        modules.handle_disk_copy(hash, true);
    }

    fn hashes<const N: usize>() -> [ModuleHash; N] {
        std::array::from_fn(|number| ModuleHash::of(&number.to_le_bytes()))
    }

    #[test]
    fn idle_modules_beyond_their_share_are_unloaded_oldest_first_and_stay_ready() {
        let (mut modules, start) = (LoadedModules::default(), Instant::now());
        let [running, oldest, older, newest] = hashes();
        load(&mut modules, &running, true);
        for (second, hash) in (0..).zip([&oldest, &older, &newest]) {
            modules.handle_use(hash, start + Duration::from_secs(second));
            load(&mut modules, hash, false);
        }
        assert_eq!(modules.unload_idle(CAPACITY, start + IDLE_AFTER / 2), []);
        assert_eq!(
            modules.unload_idle(CAPACITY, start + IDLE_AFTER * 2),
            std::slice::from_ref(&oldest)
        );
        assert!(
            !modules.cell(&oldest).initialized()
                && modules.is_ready(&oldest)
                && modules.ready().len() == 4
        );

        modules.handle_use(&oldest, start + IDLE_AFTER * 2);
        load(&mut modules, &oldest, false);
        assert_eq!(modules.unload_idle(CAPACITY, start + IDLE_AFTER * 4), [older]);
    }

    #[test]
    fn a_module_is_left_to_the_disk_only_while_that_has_a_copy_under_the_present_key() {
        let (mut modules, now, [hash]) = (LoadedModules::default(), Instant::now(), hashes());
        let losses: [fn(&mut LoadedModules, &ModuleHash); 2] =
            [|it, hash| it.handle_disk_copy(hash, false), |it, _| it.handle_new_key()];
        for lose_copy in losses {
            load(&mut modules, &hash, false);
            lose_copy(&mut modules, &hash);
            assert_eq!(modules.unload_idle(0, now), []);

            modules.handle_disk_copy(&hash, true);
            assert_eq!(modules.unload_idle(0, now).len(), 1);
            lose_copy(&mut modules, &hash);
            assert!(!modules.is_ready(&hash));
        }
    }

    #[test]
    fn a_module_stays_while_a_restore_holds_it_or_one_of_its_overlays_has_workers() {
        let (mut modules, now) = (LoadedModules::default(), Instant::now());
        let [held, base, scripts] = hashes();
        let overlay = scripts.over(&base);
        load(&mut modules, &held, false);
        load(&mut modules, &base, false);
        load(&mut modules, &overlay, true);
        let restore = modules.cell(&held).get().cloned();
        assert_eq!(modules.unload_idle(0, now), []);
        drop(restore);
        assert_eq!(modules.unload_idle(0, now), [held]);
    }
}
