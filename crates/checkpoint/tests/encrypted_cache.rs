//! What a cache's files give away, and how they follow the keys.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::{Cache, Store, Trust};
use driftwood_encryption::Keys;
use driftwood_image::{Encrypted, Source};
use driftwood_protocol::control::Secret;
use driftwood_protocol::{KeyId, KeyRing};
use tempfile::tempdir;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

fn object() -> Bytes {
    b"a private word ".repeat(50_000).into()
}

fn is_exposed(file: &Path) -> bool {
    fs::read(file).unwrap().windows(7).any(|it| it == b"private")
}

/// As Driftwood 0.3.0 did.
fn write_plain(dir: &Path, key: &str) -> PathBuf {
    let checksum = xxh3_64_with_seed(&object(), xxh3_64(key.as_bytes()));
    fs::write(dir.join(key), [&object()[..], &checksum.to_le_bytes()].concat()).unwrap();
    dir.join(key)
}

fn rotated() -> KeyRing {
    let mut ring = Keys::ring_for_tests();
    ring.keys.insert(KeyId(2), Secret("second".into()));
    KeyRing { current: KeyId(2), ..ring }
}

async fn renew(cache: &Cache, key: u64) {
    let done = async {
        while cache.oldest_key() < KeyId(key) {
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! { () = done => {}, never = cache.renew_keys() => match never {} }
}

#[tokio::test]
async fn a_file_shows_nothing_and_its_key_opens_no_other() {
    let dir = tempdir().unwrap();
    let (cache, keys) =
        (Cache::open(&dir, Store::memory(), u64::MAX), ["a", "b"].map(String::from));
    for key in &keys {
        cache.insert(key, object(), Trust::Verified).await;
        assert!(!is_exposed(&dir.path().join(key)));
    }
    let copies = cache.open_copies(&keys, |source, _| Ok(source)).await;
    let [Some(Source::Encrypted(a)), Some(Source::Encrypted(b))] = &copies[..] else { panic!() };
    let read_with_a = |it: &Encrypted| {
        let key = driftwood_encryption::MessageKey::import(a.key.export());
        Source::from(Encrypted::new(it.stored.clone(), key)).read(5000..9000).ok()
    };
    assert_eq!([a, b].map(|it| read_with_a(it)), [Some(object().slice(5000..9000)), None]);
}

#[tokio::test]
async fn a_plain_file_of_level_1_opens_and_is_then_encrypted() {
    let dir = tempdir().unwrap();
    let file = write_plain(dir.path(), "a");
    let cache = Cache::open(&dir, Store::memory(), u64::MAX);
    assert!(cache.verify("a").await == Some(object()) && is_exposed(&file));
    renew(&cache, 1).await;
    assert!(cache.verify("a").await == Some(object()) && !is_exposed(&file));
}

const LAYER_OF_LEVEL_1: &str = "programs/1/layer-00000001-0000000002";

/// A cache in `dir` in which a plain file has taken the place of its own.
async fn with_planted(dir: &Path, key: &str, store: Store) -> Cache {
    let open = || Cache::open(dir, store.clone(), u64::MAX);
    open().insert(key, Bytes::from("genuine"), Trust::Verified).await;
    let file = fs::read_dir(dir).unwrap().next().unwrap().unwrap().path();
    let elsewhere = tempdir().unwrap();
    fs::create_dir_all(elsewhere.path().join("programs/1")).unwrap();
    fs::copy(write_plain(elsewhere.path(), key), file).unwrap();
    open()
}

#[tokio::test]
async fn a_plain_file_is_refused_under_any_name_that_level_1_gave_to_none() {
    for name in ["layer-00000001-0000000002-0001000000000007", "part-1.2.7__"] {
        let (dir, key) = (tempdir().unwrap(), format!("programs/1/{name}"));
        let cache = with_planted(dir.path(), &key, Store::memory()).await;
        renew(&cache, 1).await;
        assert!(cache.verify(&key).await.is_none() && !cache.contains(&key), "{name}");
    }
}

#[tokio::test]
async fn a_plain_file_cannot_stand_in_for_a_layer_of_level_1_that_the_store_has() {
    let (dir, store) = (tempdir().unwrap(), Store::memory());
    store.put(LAYER_OF_LEVEL_1, "genuine".into()).await.unwrap();
    let cache = with_planted(dir.path(), LAYER_OF_LEVEL_1, store).await;
    assert!(cache.get(LAYER_OF_LEVEL_1).await.unwrap() == "genuine");
    renew(&cache, 1).await;
    assert!(cache.verify(LAYER_OF_LEVEL_1).await.unwrap() == "genuine");
}

#[tokio::test]
async fn a_plain_layer_of_level_1_opens_once_the_store_has_said_that_it_is_the_last_copy() {
    let dir = tempdir().unwrap();
    let cache = with_planted(dir.path(), LAYER_OF_LEVEL_1, Store::memory()).await;
    assert!(cache.verify(LAYER_OF_LEVEL_1).await.is_none() && cache.contains(LAYER_OF_LEVEL_1));
    renew(&cache, 1).await;
    assert!(cache.verify(LAYER_OF_LEVEL_1).await == Some(object()));
}

#[tokio::test]
async fn a_file_outlives_the_key_that_it_was_written_under_and_waits_for_one_that_is_not_here_yet()
{
    let (dir, store, mut ring) = (tempdir().unwrap(), Store::memory(), rotated());
    let cache = Cache::open(&dir, store.clone(), u64::MAX);
    cache.insert("a", object(), Trust::Verified).await;
    store.keys().set(&ring);
    renew(&cache, 2).await;
    ring.keys.remove(&KeyId(1));

    let restarted = Cache::open(&dir, Store::memory(), u64::MAX);
    assert!(restarted.verify("a").await.is_none() && restarted.contains("a"));
    restarted.store().keys().set(&ring);
    assert!(restarted.verify("a").await == Some(object()));
}

#[tokio::test(start_paused = true)]
async fn a_file_that_cannot_be_written_again_stays_and_holds_its_key_back() {
    let dir = tempdir().unwrap();
    write_plain(dir.path(), "a");
    let full = Cache::open(&dir, Store::memory(), 1);
    assert!(tokio::time::timeout(Duration::from_secs(60), renew(&full, 1)).await.is_err());
    assert!(full.verify("a").await == Some(object()));
}
