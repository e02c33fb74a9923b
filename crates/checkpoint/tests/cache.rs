//! A cache answers as its store would, whatever happens to its disk.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::object_store::memory::InMemory;
use driftwood_checkpoint::object_store::throttle::{ThrottleConfig, ThrottledStore};
use driftwood_checkpoint::{Cache, Error, Store, Trust};
use driftwood_encryption::Keys;
use driftwood_image::{Corrupt, Source};
use tempfile::{TempDir, tempdir};

const KEY: &str = "programs/1/base.layer";
const OBJECT: Bytes = Bytes::from_static(b"the object");

fn is_sound(object: Bytes) -> bool {
    object == OBJECT
}

async fn trust(cache: &Cache) -> Option<Trust> {
    cache.open_copies(&[KEY.to_owned()], |_, trust| Ok(trust)).await[0]
}

async fn warmed() -> (TempDir, Store, Cache) {
    let (dir, store) = (tempdir().unwrap(), Store::memory());
    store.put(KEY, OBJECT).await.unwrap();
    let cache = Cache::open(dir.path(), store.clone(), 1000);
    cache.warm(KEY, is_sound).await.unwrap();
    (dir, store, cache)
}

fn files(dir: &Path) -> Vec<PathBuf> {
    fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn a_warm_object_is_served_without_the_store_even_after_a_restart() {
    let (dir, store, cache) = warmed().await;
    store.delete(KEY).await.unwrap();
    assert_eq!(cache.get(KEY).await, Ok(OBJECT));
    assert_eq!(Cache::open(dir.path(), store, 1000).get(KEY).await, Ok(OBJECT));
}

#[tokio::test]
async fn a_copy_with_any_byte_changed_or_missing_is_not_served() {
    let (dir, _, cache) = warmed().await;
    let file = files(dir.path()).remove(0);
    let sound = fs::read(&file).unwrap();
    for at in 0..sound.len() {
        let mut changed = sound.clone();
        changed[at] ^= 1;
        for damaged in [&changed, &sound[..at]] {
            fs::write(&file, damaged).unwrap();
            assert_eq!(cache.get(KEY).await, Ok(OBJECT));
            assert!(!cache.contains(KEY));
            cache.warm(KEY, is_sound).await.unwrap();
        }
    }
}

#[tokio::test]
async fn a_copy_that_its_reader_refuses_is_discarded() {
    let (_dir, _, cache) = warmed().await;
    cache.insert("spoiled", Bytes::from("nonsense"), Trust::Unknown).await;
    let keys = [KEY, "absent", "spoiled"].map(String::from);
    let open = |object: Source, _| {
        Some(object.read_all()?).filter(|it| *it == OBJECT).ok_or(Corrupt::Index)
    };
    assert_eq!(cache.open_copies(&keys, open).await, [Some(OBJECT), None, None]);
    assert!(!cache.contains("spoiled"));
}

#[tokio::test]
async fn a_copy_that_can_be_neither_opened_nor_replaced_for_a_while_is_kept() {
    let (dir, store, _) = warmed().await;
    let (outer, real) = (tempdir().unwrap(), dir.path());
    let link = outer.path().join("cache");
    let point_at = |target: &Path| {
        _ = fs::remove_file(&link);
        std::os::unix::fs::symlink(target, &link).unwrap();
    };
    point_at(real);
    let cache = Cache::open(&link, store.clone(), 1000);

    // Every call now fails with an error that says nothing of the file, as when descriptors run out.
    point_at(&link);
    assert_eq!((cache.verify(KEY).await, trust(&cache).await), (None, None));
    assert_eq!(cache.get(KEY).await, Ok(OBJECT));
    cache.warm(KEY, is_sound).await.unwrap();
    store.delete(KEY).await.unwrap();
    assert_eq!(cache.warm(KEY, is_sound).await, Err(Error::NotFound(KEY.into())));

    point_at(real);
    assert_eq!(cache.get(KEY).await, Ok(OBJECT));
}

#[tokio::test]
async fn a_copy_that_its_reader_could_not_read_is_kept() {
    let (_dir, _, cache) = warmed().await;
    let open = |_, _| Err::<(), _>(Corrupt::Unreadable(std::io::ErrorKind::OutOfMemory));
    assert_eq!(cache.open_copies(&[KEY.to_owned()], open).await, [None]);
    assert_eq!(cache.verify(KEY).await, Some(OBJECT));
}

#[tokio::test]
async fn an_earlier_boots_copy_is_trusted_from_its_verification_until_its_file_is_touched() {
    let (dir, store, _) = warmed().await;
    let cache = Cache::open(dir.path(), store, 1000);
    cache.verify_copy(KEY, |_| Ok(())).await;
    assert_eq!(trust(&cache).await, Some(Trust::Verified));
    let (file, other) = (files(dir.path()).remove(0), dir.path().join("other"));
    fs::copy(&file, &other).and_then(|_| fs::rename(&other, &file)).unwrap();
    assert_eq!(trust(&cache).await, Some(Trust::Unknown));
    cache.verify_copy(KEY, |_| Err(Corrupt::Index)).await;
    assert_eq!(trust(&cache).await, None);
}

#[tokio::test]
async fn a_download_is_trusted_until_its_file_is_touched_or_somebody_doubts_it() {
    let (dir, store, cache) = warmed().await;
    assert_eq!(trust(&cache).await, Some(Trust::Verified));
    assert_eq!(trust(&Cache::open(dir.path(), store, 1000)).await, Some(Trust::Unknown));
    let file = files(dir.path()).remove(0);
    fs::write(&file, fs::read(&file).unwrap()).unwrap();
    assert_eq!(trust(&cache).await, Some(Trust::Unknown));

    let (_dir, _, cache) = warmed().await;
    cache.distrust("programs/2/");
    assert_eq!(trust(&cache).await, Some(Trust::Verified));
    cache.distrust("programs/1/");
    assert_eq!(trust(&cache).await, Some(Trust::Unknown));
}

#[tokio::test]
async fn what_is_unsound_in_the_store_is_refused_and_not_copied() {
    let (dir, store) = (tempdir().unwrap(), Store::memory());
    store.put(KEY, "spoiled there".into()).await.unwrap();
    let cache = Cache::open(dir.path(), store, 1000);
    assert_eq!(cache.warm(KEY, is_sound).await, Err(Error::Corrupt(KEY.into())));
    assert_eq!(trust(&cache).await, None);
}

#[tokio::test]
async fn verifying_reads_every_byte_of_the_local_copy_and_never_the_store() {
    let (dir, _, cache) = warmed().await;
    assert_eq!(cache.verify(KEY).await, Some(OBJECT));
    let file = files(dir.path()).remove(0);
    fs::write(&file, vec![0; fs::read(&file).unwrap().len()]).unwrap();
    assert_eq!(cache.verify(KEY).await, None);
    assert!(cache.keys().is_empty());
}

#[tokio::test]
async fn warming_repairs_a_copy_that_a_power_cut_corrupted() {
    let (dir, store, _) = warmed().await;
    fs::write(files(dir.path()).remove(0), [0; 18]).unwrap();
    let cache = Cache::open(dir.path(), store.clone(), 1000);
    cache.warm(KEY, is_sound).await.unwrap();
    store.delete(KEY).await.unwrap();
    assert_eq!(cache.get(KEY).await, Ok(OBJECT));
}

#[tokio::test]
async fn warming_refills_a_disk_that_was_wiped() {
    let (dir, store, cache) = warmed().await;
    fs::remove_dir_all(dir.path()).unwrap();
    cache.warm(KEY, is_sound).await.unwrap();
    store.delete(KEY).await.unwrap();
    assert_eq!(cache.get(KEY).await, Ok(OBJECT));
}

#[tokio::test]
async fn an_unusable_directory_only_makes_it_miss() {
    let (_dir, store, _) = warmed().await;
    let cache = Cache::open("/dev/null/cache", store, 1000);
    cache.warm(KEY, is_sound).await.unwrap();
    assert!(!cache.contains(KEY));
    assert_eq!(cache.get(KEY).await, Ok(OBJECT));
    assert_eq!(cache.get("absent").await, Err(Error::NotFound("absent".into())));
}

#[tokio::test]
async fn a_full_cache_takes_nothing_more_and_gives_up_nothing_even_if_its_budget_shrinks() {
    let dir = tempdir().unwrap();
    let cache = Cache::open(dir.path(), Store::memory(), 1000);
    for key in ["a", "b", "b", "c"] {
        cache.insert(key, Bytes::from(vec![0; 400]), Trust::Unknown).await;
    }
    assert_eq!((cache.keys(), files(dir.path()).len()), (vec!["a".into(), "b".into()], 2));

    delete(&cache, "a").await;
    cache.insert("c", Bytes::from(vec![0; 400]), Trust::Unknown).await;
    let smaller = Cache::open(dir.path(), Store::memory(), 500);
    smaller.insert("d", OBJECT, Trust::Unknown).await;
    assert_eq!((smaller.keys(), files(dir.path()).len()), (vec!["b".into(), "c".into()], 2));
}

#[tokio::test]
async fn a_discard_takes_only_what_it_names_and_spares_readers() {
    let dir = tempdir().unwrap();
    let cache = Cache::open(dir.path(), Store::memory(), 1000);
    let keys = ["p/1/new", "p/1/old", "p/17/old"];
    for key in keys {
        cache.insert(key, OBJECT, Trust::Unknown).await;
    }
    let in_use = cache.get("p/1/old").await;
    assert_eq!(cache.keys_under("p/1/"), keys[..2]);
    delete(&cache, "p/1/old").await;
    assert_eq!(keys.map(|key| cache.contains(key)), [true, false, true]);
    assert_eq!(files(dir.path()).len(), 2);
    assert_eq!(in_use, Ok(OBJECT));
}

#[tokio::test(start_paused = true)]
async fn callers_join_a_download_that_is_under_way() {
    let download = Duration::from_secs(2);
    let slow = ThrottleConfig { wait_get_per_call: download, ..ThrottleConfig::default() };
    let store = Store::new(Arc::new(ThrottledStore::new(InMemory::new(), slow)), Keys::for_tests());
    store.put(KEY, OBJECT).await.unwrap();
    let dir = tempdir().unwrap();
    let cache = Cache::open(dir.path(), store.clone(), 1000);

    // A second download, begun halfway through the first, would find the object gone.
    let latecomers = async {
        tokio::time::sleep(download / 2).await;
        tokio::join!(cache.warm(KEY, is_sound), cache.get(KEY))
    };
    let first = async {
        cache.warm(KEY, is_sound).await.unwrap();
        store.delete(KEY).await.unwrap();
    };
    assert_eq!(tokio::join!(first, latecomers).1, (Ok(()), Ok(OBJECT)));
}

#[tokio::test]
async fn a_cache_with_no_budget_serves_and_discards_the_files_that_it_finds() {
    let (dir, store, _) = warmed().await;
    let cache = Cache::open(dir.path(), store, 0);
    assert!(!cache.keeps_copies() && !cache.has_spare_room());
    assert_eq!(cache.verify(KEY).await, Some(OBJECT));
    delete(&cache, KEY).await;
    cache.warm(KEY, is_sound).await.unwrap();
    assert!(files(dir.path()).is_empty());
}

#[tokio::test]
async fn a_sync_vouches_only_for_files_that_are_there() {
    let (dir, _, cache) = warmed().await;
    assert!(cache.sync(&[KEY.into()]).await);
    assert!(!cache.sync(&[KEY.into(), "other".into()]).await);

    cache.insert(KEY, OBJECT, Trust::Unknown).await;
    std::fs::remove_dir_all(dir.path()).unwrap();
    assert!(!cache.sync(&[KEY.into()]).await, "it was written again, and is gone");
}

async fn delete(cache: &Cache, key: &str) {
    #[expect(clippy::disallowed_methods, reason = "nothing here is a program's copy")]
    cache.discard(vec![key.into()]);
    cache.delete_discarded().await;
}
