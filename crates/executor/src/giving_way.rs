//! Drops copies of layers while their disk is so full that the store or the journal may be next.
//!
//! Any copy may be the last good one, so each goes only once the store's has just been read and checked.

use std::convert::Infallible;
use std::time::Duration;

use driftwood_protocol::audit::Object;
use driftwood_protocol::disk_room::Use;
use tokio::time::sleep;

use crate::layers::Layers;
use crate::pins::Pins;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub async fn give_way(layers: &Layers, pins: &Pins) -> Infallible {
    loop {
        sleep(LOOK_EVERY).await;
        if layers.cache.space().is_short_for(Use::KeptCopies) {
            drop_copies(layers, pins).await;
        }
    }
}

pub async fn drop_copies(Layers { cache, auditor, .. }: &Layers, pins: &Pins) {
    for (program, layer) in pins.least_needed_first() {
        let (key, object) = (layer.key(program), Object::Layer(program, layer));
        if !cache.contains(&key) {
            continue;
        }
        if !cache.measure().await.is_short_for(Use::KeptCopies) {
            return;
        }
        if auditor.check_stored(&object).await.is_ok() {
            tracing::warn!(key, "the disk is nearly full, so a copy that the store has is dropped");
            cache.retain(&key, |other| other != key);
            pins.handle_dropped(program, layer);
            cache.delete_discarded().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::io;
    use std::sync::Arc;
    use std::sync::atomic::{AtomicU64, Ordering};

    use bytes::Bytes;
    use driftwood_checkpoint::{Cache, Disk, Stamp, Store, Trust};
    use driftwood_image::{Mode, Source, Tracker};
    use driftwood_protocol::disk_room::Space;
    use driftwood_protocol::{Epoch, Layer, ProgramId, Tag};
    use parking_lot::Mutex;

    use super::*;
    use crate::Linux;
    use crate::layers::tests::executor_on;

    const EMPTY: Space = Space { bytes: 1 << 30, free_bytes: 1 << 30 };

    /// A disk on which others write too.
    #[derive(Clone, Default)]
    struct Shared {
        files: Arc<Mutex<BTreeMap<String, Bytes>>>,
        others_bytes: Arc<AtomicU64>,
    }

    impl Shared {
        fn fill_until_free(&self, bytes: u64) {
            self.others_bytes.fetch_add(self.space().free_bytes - bytes, Ordering::Relaxed);
        }
    }

    impl Disk for Shared {
        fn run(&self, job: Box<dyn FnOnce() + Send>) {
            job();
        }

        fn list(&self) -> io::Result<Vec<(String, u64)>> {
            Ok(Vec::new())
        }

        fn read(&self, key: &str, _: Option<Stamp>) -> io::Result<(Source, Trust)> {
            let file = self.files.lock().get(key).cloned().ok_or(io::ErrorKind::NotFound)?;
            Ok((file.into(), Trust::Unknown))
        }

        fn write(
            &self,
            key: &str,
            fill: driftwood_checkpoint::Fill<'_>,
        ) -> io::Result<Option<Stamp>> {
            let mut file = Vec::new();
            fill(&mut file)?;
            self.files.lock().insert(key.into(), file.into());
            Ok(None)
        }

        fn space(&self) -> Space {
            let ours: u64 = self.files.lock().values().map(|file| file.len() as u64).sum();
            let used_bytes = ours + self.others_bytes.load(Ordering::Relaxed);
            Space { free_bytes: EMPTY.bytes - used_bytes, ..EMPTY }
        }

        fn exists(&self, key: &str) -> bool {
            self.files.lock().contains_key(key)
        }

        fn remove(&self, key: &str) {
            self.files.lock().remove(key);
        }
    }

    #[tokio::test]
    async fn a_standbys_copies_give_way_before_an_owners_and_a_last_copy_never_does() {
        // SAFETY: there is no memory, and none is reserved.
        let mut tracker = unsafe { Tracker::new(&mut [], 0, Mode::Portable) };
        let object = tracker.capture(&[], vec![7]).encode();
        let layer =
            Layer { epoch: Epoch(1), serial: 1, tag: Tag::NONE, bytes: object.len() as u64 };
        let disk = Shared::default();
        let cache = Cache::new(disk.clone(), Store::memory(), u64::MAX);
        let layers = executor_on(Arc::new(Linux::new(None).unwrap()), cache.clone());
        let pins = Pins::new(layers.clone());

        let programs @ [owned, only_here, corrupt, stood_by] = [1, 2, 3, 4].map(ProgramId);
        for program in programs {
            cache.insert(&layer.key(program), object.clone(), Trust::Verified).await;
        }
        for (program, stored) in
            [(owned, &object), (corrupt, &object.slice(1..)), (stood_by, &object)]
        {
            cache.store().put(&layer.key(program), stored.clone()).await.unwrap();
        }
        pins.keep(owned, vec![layer]);
        for program in [only_here, corrupt, stood_by] {
            pins.fetch(program, vec![layer], Vec::new());
        }
        let on_disk = || programs.map(|program| disk.exists(&layer.key(program)));

        disk.fill_until_free(EMPTY.floor_bytes(Use::NewCopies) + 10);
        cache.insert("new", object.clone(), Trust::Verified).await;
        drop_copies(&layers, &pins).await;
        assert_eq!((on_disk(), cache.contains("new")), ([true; 4], false));

        disk.fill_until_free(EMPTY.floor_bytes(Use::KeptCopies));
        drop_copies(&layers, &pins).await;
        assert_eq!(on_disk(), [true, true, true, false]);

        disk.fill_until_free(0);
        drop_copies(&layers, &pins).await;
        assert_eq!(on_disk(), [false, true, true, false]);
    }
}
