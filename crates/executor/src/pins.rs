//! Which layers and modules stay on this executor's disk.
//!
//! A standby keeps its programs' layers so that a failover need not fetch them, and an owner keeps
//! those that its program sleeps on or loads pages from. Every executor keeps every module.
//!
//! Any of these may be the last good copy. So a layer is deleted only when newer ones have replaced
//! it, when the controller, having had the store's copy verified, says to discard it, or when it
//! [gives way](crate::giving_way) on a full disk.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use driftwood_protocol::audit::{Object, Subject};
use driftwood_protocol::control::{LIST_ITEMS_MAX, Report};
use driftwood_protocol::{Layer, ModuleHash, ProgramId};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, interval_at, sleep};

use crate::drafts::Draft;
use crate::giving_way::give_way;
use crate::layers::Layers;

const DOWNLOADS_MAX: usize = 4;
/// Drafts beyond this are dropped, and what was made of them is downloaded.
const DRAFT_BYTES_MAX: u64 = 512 << 20;
const TICK: Duration = Duration::from_secs(1);
/// A standby that had a checkpoint says so once it has lacked the next for this long.
const LATE_AFTER: Duration = Duration::from_secs(2);
const SWEEP: Duration = Duration::from_secs(20);

/// A program that this executor is the standby of.
#[derive(Default)]
struct Standby {
    layers: Vec<Layer>,
    /// What the last of them was made of, until that has been put to use.
    drafts: Vec<Draft>,
    /// Since when it has yet to look for some of them.
    due_since: Option<Instant>,
    /// What the controller was last told: whether the layers are on disk.
    reported: Option<bool>,
    /// Those that were found good in the store, and that the cache had no room for.
    excess: Vec<Layer>,
}

impl Standby {
    fn excess_bytes(&self) -> u64 {
        self.excess.iter().map(|layer| layer.bytes).sum()
    }
}

#[derive(Default)]
struct Wanted {
    /// As a standby. These are downloaded.
    fetched: BTreeMap<ProgramId, Standby>,
    /// As an owner: what the metadata store names.
    kept: BTreeMap<ProgramId, Vec<Layer>>,
    modules: Vec<ModuleHash>,
    changed: BTreeSet<Subject>,
}

impl Wanted {
    fn has_duty(&self, program: ProgramId) -> bool {
        self.fetched.contains_key(&program) || self.kept.contains_key(&program)
    }

    fn has_room_for_drafts(&self) -> bool {
        let drafts = self.fetched.values().flat_map(|standby| &standby.drafts);
        drafts.map(|draft| draft.label.layer.bytes).sum::<u64>() < DRAFT_BYTES_MAX
    }

    fn take_drafts(&mut self, subject: &Subject) -> Option<(ProgramId, Vec<Layer>, Vec<Draft>)> {
        let &Subject::Program(program) = subject else { return None };
        let Standby { layers, drafts, .. } = self.fetched.get_mut(&program)?;
        Some((program, layers.clone(), std::mem::take(drafts)))
    }

    fn downloads(&self, subject: &Subject) -> Vec<Object> {
        match subject {
            Subject::Program(id) => {
                let layers = self.fetched.get(id).into_iter().flat_map(|it| &it.layers);
                let mut objects = Vec::from_iter(layers.map(|layer| Object::Layer(*id, *layer)));
                // A new base is named twice.
                objects.dedup();
                objects
            }
            Subject::Module(hash) => {
                self.modules.iter().filter(|it| *it == hash).cloned().map(Object::Module).collect()
            }
        }
    }
}

/// Makes the cache follow the controller's wishes.
pub struct Pins {
    layers: Layers,
    wanted: Mutex<Wanted>,
    changed: Notify,
}

impl Pins {
    pub fn new(layers: Layers) -> Self {
        Self { layers, wanted: Mutex::default(), changed: Notify::new() }
    }

    /// Gets these, as the program's standby. With none, it no longer is. `drafts` may be the parts of
    /// the last.
    pub fn fetch(&self, program: ProgramId, layers: Vec<Layer>, drafts: Vec<Draft>) {
        let mut wanted = self.wanted.lock();
        if layers.is_empty() {
            wanted.fetched.remove(&program);
        } else {
            let drafts = if wanted.has_room_for_drafts() { drafts } else { Vec::new() };
            let standby = wanted.fetched.entry(program).or_default();
            (standby.layers, standby.drafts) = (layers, drafts);
            standby.due_since.get_or_insert_with(Instant::now);
            wanted.changed.insert(Subject::Program(program));
            self.changed.notify_one();
        }
    }

    /// Spares these and any newer ones, as the program's owner.
    pub fn keep(&self, program: ProgramId, layers: Vec<Layer>) {
        let mut wanted = self.wanted.lock();
        // An owner is no longer the program's standby, and nobody will say so.
        wanted.fetched.remove(&program);
        wanted.kept.insert(program, layers);
        self.prune(&wanted, program);
    }

    /// Is no longer the program's owner.
    pub fn release(&self, program: ProgramId) {
        self.wanted.lock().kept.remove(&program);
    }

    /// Whether it is the program's owner or standby.
    pub fn has_duty(&self, program: ProgramId) -> bool {
        self.wanted.lock().has_duty(program)
    }

    /// Is nobody's standby.
    pub fn stand_down(&self) {
        self.wanted.lock().fetched.clear();
    }

    /// Deletes a program's layers, unless it has come to need them again.
    pub fn discard(&self, program: ProgramId) {
        if !self.has_duty(program) {
            self.layers.cache.retain(&program.prefix(), |_| false);
        }
    }

    /// The layers that it wants, in the order in which to do without them. A standby's only make a failover
    /// quicker, while an owner's are needed for every wake. The largest free the most for what they cost.
    pub fn least_needed_first(&self) -> Vec<(ProgramId, Layer)> {
        let wanted = self.wanted.lock();
        let fetched = wanted.fetched.iter().map(|(program, it)| (false, program, &it.layers));
        let kept = wanted.kept.iter().map(|(program, layers)| (true, program, layers));
        let mut all =
            Vec::from_iter(fetched.chain(kept).flat_map(|(is_owned, &program, layers)| {
                layers.iter().map(move |&layer| (is_owned, program, layer))
            }));
        all.sort_by_key(|(is_owned, _, layer)| (*is_owned, Reverse(layer.bytes)));
        all.into_iter().map(|(_, program, layer)| (program, layer)).collect()
    }

    /// A layer has given way. A standby is no longer warm, and fetches it again once there is room.
    pub fn handle_dropped(&self, program: ProgramId, layer: Layer) {
        let mut wanted = self.wanted.lock();
        let Some(standby) = wanted.fetched.get_mut(&program) else { return };
        standby.excess.push(layer);
        if standby.reported.replace(false) != Some(false) {
            self.layers.auditor.outbox.report(Report::Warmed(program, false));
        }
    }

    /// Downloads these modules, and deletes all others.
    pub fn keep_modules(&self, modules: &[ModuleHash]) {
        let mut wanted = self.wanted.lock();
        if wanted.modules != modules {
            let keys: BTreeSet<_> = modules.iter().map(ModuleHash::key).collect();
            self.layers.cache.retain("modules/", |key| keys.contains(key));
            wanted.modules = modules.to_vec();
            wanted.changed.extend(modules.iter().cloned().map(Subject::Module));
            self.changed.notify_one();
        }
    }

    /// Says so even if there are none, as the controller waits to hear that.
    pub fn report_leftovers(&self) {
        let leftovers = self.leftovers();
        for part in leftovers.chunks(LIST_ITEMS_MAX).chain(leftovers.is_empty().then_some(&[][..]))
        {
            self.layers.auditor.outbox.report(Report::Leftovers(part.to_vec()));
        }
    }

    /// The programs that it has layers of and no duty to, including those of earlier boots.
    fn leftovers(&self) -> Vec<ProgramId> {
        let wanted = self.wanted.lock();
        let programs = self.layers.cache.keys().into_iter().filter_map(|key| {
            let Subject::Program(program) = Subject::of_key(&key)? else { return None };
            Some(program).filter(|program| !wanted.has_duty(*program))
        });
        programs.collect::<BTreeSet<_>>().into_iter().collect()
    }

    pub async fn run(&self) -> Infallible {
        let tick = async {
            loop {
                sleep(TICK).await;
                self.report_late();
                self.layers.cache.delete_discarded().await;
            }
        };
        tokio::join!(self.follow(), tick, give_way(&self.layers, self)).0
    }

    fn report_late(&self) {
        for (&program, standby) in &mut self.wanted.lock().fetched {
            let is_late = standby.due_since.is_some_and(|since| since.elapsed() >= LATE_AFTER);
            if is_late && standby.reported == Some(true) {
                standby.reported = Some(false);
                self.layers.auditor.outbox.report(Report::Warmed(program, false));
            }
        }
    }

    async fn follow(&self) -> Infallible {
        let mut sweeps = interval_at(Instant::now() + SWEEP, SWEEP);
        loop {
            tokio::select! {
                biased;
                _ = sweeps.tick() => self.sweep(),
                () = self.changed.notified() => {}
            }
            let changed = std::mem::take(&mut self.wanted.lock().changed);
            stream::iter(changed).for_each_concurrent(DOWNLOADS_MAX, |it| self.download(it)).await;
        }
    }

    async fn download(&self, subject: Subject) {
        let objects = self.wanted.lock().downloads(&subject);
        let parts = self.wanted.lock().take_drafts(&subject);
        if let Some((program, layers, drafts)) = parts {
            self.layers.assemble(program, &layers, drafts).await;
        }
        let (cache, mut excess) = (&self.layers.cache, Vec::new());
        let download_all = async {
            for object in objects.iter().filter(|object| !cache.contains(&object.key())) {
                if !self.still_has_no_room(object) {
                    self.layers.auditor.warm(object).await.ok()?;
                }
                if let (Object::Layer(_, layer), false) = (object, cache.contains(&object.key())) {
                    excess.push(*layer);
                }
            }
            Some(())
        };
        let is_verified = download_all.await.is_some();

        let Subject::Program(program) = subject else { return };
        let mut wanted = self.wanted.lock();
        // If other layers are wanted by now, they have yet to arrive, and these may have been deleted.
        let is_current = wanted.downloads(&subject) == objects;
        // After a failure, what is on disk may be the fallback, and the only good copy within reach.
        if is_verified && is_current {
            self.prune(&wanted, program);
        }
        let standby = wanted.fetched.get_mut(&program).filter(|_| !objects.is_empty());
        let Some(standby) = standby.filter(|_| is_verified || is_current) else { return };
        // One that has fallen behind must catch up, and not merely get on.
        if !is_current && standby.reported == Some(false) {
            return;
        }
        (standby.excess, standby.due_since) = (excess, (!is_current).then(Instant::now));
        // An executor that was given no cache is not expected to keep anything.
        let is_warm = !cache.keeps_copies() || (is_verified && standby.excess.is_empty());
        if standby.reported.replace(is_warm) != Some(is_warm) {
            self.layers.auditor.outbox.report(Report::Warmed(program, is_warm));
        }
    }

    /// Each checkpoint names its base again, which would be downloaded each time only to be thrown away.
    fn still_has_no_room(&self, object: &Object) -> bool {
        let Object::Layer(program, layer) = object else { return false };
        layer.bytes > self.layers.cache.free_bytes()
            && self.wanted.lock().fetched.get(program).is_some_and(|it| it.excess.contains(layer))
    }

    /// Deletes layers that the wanted ones have replaced. Newer ones may be about to count.
    fn prune(&self, wanted: &Wanted, program: ProgramId) {
        let fetched = wanted.fetched.get(&program).map(|it| &it.layers);
        let layers = fetched.into_iter().chain(wanted.kept.get(&program));
        let keys: BTreeSet<_> = layers.flatten().map(|layer| layer.key(program)).collect();
        if let Some(newest) = keys.last() {
            let is_needed = |key: &str| key > newest.as_str() || keys.contains(key);
            self.layers.cache.retain(&program.prefix(), is_needed);
        }
    }

    /// Tries again whatever could not be fetched, and asks about what nobody wants.
    fn sweep(&self) {
        self.report_leftovers();
        let Wanted { fetched, modules, changed, .. } = &mut *self.wanted.lock();
        let free_bytes = self.layers.cache.free_bytes();
        let may_fit = fetched.iter().filter(|(_, it)| it.excess_bytes() <= free_bytes);
        changed.extend(may_fit.map(|(&program, _)| Subject::Program(program)));
        changed.extend(modules.iter().cloned().map(Subject::Module));
    }
}

#[cfg(test)]
mod tests {
    use driftwood_checkpoint::{Store, Trust};
    use driftwood_image::{Mode, Tracker};
    use driftwood_protocol::{Epoch, Tag};

    use super::*;
    use crate::layers::tests::executor;

    const PROGRAM: ProgramId = ProgramId(1);

    fn layer(serial: u64) -> Layer {
        Layer { epoch: Epoch(1), serial, tag: Tag::NONE, bytes: 1 }
    }

    /// With layers 1 to 4 on its disk, and none in the store.
    async fn pins(dir: &tempfile::TempDir) -> Pins {
        let layers = executor(dir, Store::memory());
        for serial in 1..=4 {
            layers
                .cache
                .insert(&layer(serial).key(PROGRAM), bytes::Bytes::from("x"), Trust::Verified)
                .await;
        }
        Pins::new(layers)
    }

    fn on_disk(pins: &Pins) -> Vec<u64> {
        (1..=4).filter(|&serial| pins.layers.cache.contains(&layer(serial).key(PROGRAM))).collect()
    }

    fn filler(bytes: u64) -> bytes::Bytes {
        (0..bytes).map(|_| 0).collect()
    }

    #[tokio::test]
    async fn an_owner_deletes_only_layers_that_are_not_named_and_older_than_one_that_is() {
        let dir = tempfile::tempdir().unwrap();
        let pins = pins(&dir).await;
        pins.keep(PROGRAM, Vec::new());
        assert_eq!(on_disk(&pins), [1, 2, 3, 4]);
        pins.keep(PROGRAM, vec![layer(1), layer(3)]);
        assert_eq!(on_disk(&pins), [1, 3, 4]);
    }

    #[tokio::test]
    async fn a_standby_deletes_older_layers_only_once_it_has_all_that_replace_them() {
        let dir = tempfile::tempdir().unwrap();
        let pins = pins(&dir).await;
        for (serials, left) in [(&[3, 5][..], &[1, 2, 3, 4][..]), (&[3], &[3, 4])] {
            pins.fetch(PROGRAM, serials.iter().copied().map(layer).collect(), Vec::new());
            pins.download(Subject::Program(PROGRAM)).await;
            assert_eq!(on_disk(&pins), left);
        }
    }

    #[tokio::test]
    async fn a_base_that_is_named_twice_is_fetched_as_soon_as_there_is_room_for_it_once() {
        // SAFETY: there is no memory, and none is reserved.
        let mut tracker = unsafe { Tracker::new(&mut [], 0, Mode::Portable) };
        let object = tracker.capture(&[], vec![7; 1000]).finish();
        let base = Layer { bytes: object.size() as u64, ..layer(5) };
        let dir = tempfile::tempdir().unwrap();
        let pins = pins(&dir).await;
        let (cache, key) = (&pins.layers.cache, base.key(PROGRAM));
        cache.store().put(&key, object.read_all().unwrap()).await.unwrap();
        let filler = |left: u64| filler(cache.free_bytes() - left);
        cache.insert("stays", filler(base.bytes * 3 / 2), Trust::Verified).await;
        cache.insert("goes", filler(base.bytes / 2), Trust::Verified).await;

        pins.fetch(PROGRAM, vec![layer(1), base, base], Vec::new());
        pins.wanted.lock().changed.clear();
        pins.download(Subject::Program(PROGRAM)).await;
        assert!(!cache.contains(&key));
        cache.retain("goes", |_| false);
        pins.sweep();
        assert!(pins.wanted.lock().changed.contains(&Subject::Program(PROGRAM)));
        pins.download(Subject::Program(PROGRAM)).await;
        assert!(cache.contains(&key));
    }

    #[tokio::test]
    async fn a_base_that_has_no_room_is_not_downloaded_again_for_each_checkpoint() {
        // SAFETY: there is no memory, and none is reserved.
        let mut tracker = unsafe { Tracker::new(&mut [], 0, Mode::Portable) };
        // It must outweigh the files that it displaces.
        let object =
            tracker.capture(&[], (0..1000u16).flat_map(u16::to_le_bytes).collect()).encode();
        let base = Layer { bytes: object.len() as u64, ..layer(5) };
        let dir = tempfile::tempdir().unwrap();
        let pins = pins(&dir).await;
        let (cache, key) = (&pins.layers.cache, base.key(PROGRAM));
        cache.store().put(&key, object).await.unwrap();
        let filler = filler(cache.free_bytes() - base.bytes / 2);
        cache.insert("filler", filler, Trust::Verified).await;

        for _ in 0..2 {
            pins.fetch(PROGRAM, vec![base], Vec::new());
            pins.download(Subject::Program(PROGRAM)).await;
            pins.wanted.lock().changed.clear();
            pins.sweep();
            let wanted = pins.wanted.lock();
            assert_eq!((wanted.fetched[&PROGRAM].reported, wanted.changed.len()), (Some(false), 0));
            drop(wanted);
            // A second download would fail, and be tried again at the next sweep.
            cache.store().bar(Some("it was read already".into()));
        }
    }

    #[tokio::test]
    async fn a_late_order_to_discard_spares_an_owners_or_a_standbys_layers() {
        let duties: [[fn(&Pins); 2]; 3] = [
            [|it| it.keep(PROGRAM, vec![layer(1)]), |it| it.release(PROGRAM)],
            [|it| it.fetch(PROGRAM, vec![layer(1)], Vec::new()), Pins::stand_down],
            [
                |it| it.fetch(PROGRAM, vec![layer(1)], Vec::new()),
                |it| it.fetch(PROGRAM, Vec::new(), Vec::new()),
            ],
        ];
        for [begin, end] in duties {
            let dir = tempfile::tempdir().unwrap();
            let pins = pins(&dir).await;
            begin(&pins);
            pins.discard(PROGRAM);
            assert_eq!((on_disk(&pins), pins.leftovers()), (vec![1, 2, 3, 4], vec![]));
            end(&pins);
            assert_eq!((on_disk(&pins), pins.leftovers()), (vec![1, 2, 3, 4], vec![PROGRAM]));
            pins.discard(PROGRAM);
            assert_eq!((on_disk(&pins), pins.leftovers()), (vec![], vec![]));
        }
    }

    #[tokio::test]
    async fn only_modules_that_the_leaders_list_lacks_are_deleted() {
        let dir = tempfile::tempdir().unwrap();
        let pins = pins(&dir).await;
        let (cache, modules) = (&pins.layers.cache, ["a", "b"].map(|it| ModuleHash(it.into())));
        for module in &modules {
            cache.insert(&module.key(), bytes::Bytes::from("x"), Trust::Verified).await;
        }
        pins.keep_modules(&modules[..1]);
        assert_eq!(modules.map(|it| cache.contains(&it.key())), [true, false]);
        assert_eq!(on_disk(&pins), [1, 2, 3, 4]);
    }
}
