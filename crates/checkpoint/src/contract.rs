//! What every backend must do. It is public so that whoever can start a server can hold it to this.

use bytes::Bytes;
use driftwood_encryption::ciphertext_bytes;

use crate::store::read::PART_BYTES;
use crate::store::write::UPLOAD_PART_BYTES;
use crate::{Error, Store, Urgency};

/// Holds `store` to the contract of [`Store`], using keys under `contract/`.
///
/// # Panics
///
/// If the store breaks it.
pub async fn check(store: &Store) {
    objects_of_any_size_come_back_whole(store).await;
    ranges_are_those_of_the_whole_and_a_short_object_is_corrupt(store).await;
    deleted_objects_are_not_found(store).await;
    listing_goes_by_prefix_and_is_sorted(store).await;
    readers_never_see_a_mix_of_two_puts(store).await;
    let mut keys = store.list("contract/").await.unwrap();
    keys.insert(1, "contract/never-put".to_owned());
    assert_eq!(store.delete_all(&keys).await, Ok(()));
    assert_eq!(store.list("contract/").await, Ok(Vec::new()));
}

async fn objects_of_any_size_come_back_whole(store: &Store) {
    for size in [0, 1, 100_000, PART_BYTES, 2 * PART_BYTES + 1, UPLOAD_PART_BYTES] {
        // The period does not divide a part, so a part in the wrong place shows.
        let contents = Bytes::from(Vec::from_iter(0..251).repeat(size / 251 + 1)).slice(..size);
        let key = format!("contract/sizes/{size}");
        store.put(&key, contents.clone()).await.unwrap();
        assert!(store.get(&key).await.unwrap() == contents, "{key} came back changed");
        assert_eq!(store.read_back(&key, contents.clone().into()).await, Ok(()));
        let other = Bytes::from([&[255], contents.get(1..).unwrap_or_default()].concat());
        assert_eq!(store.read_back(&key, other.into()).await, Err(Error::Corrupt(key.clone())));
        for from in [size / 2, size.saturating_sub(7)] {
            let part = contents.slice(from..size.min(from + 5_000));
            assert!(
                store.get_part(&key, from..from + 5_000).await == Ok((size, part)),
                "{key} at {from}"
            );
        }
        assert_eq!(store.key_id(&key).await, Ok(store.keys().progress().writes));
    }
}

async fn ranges_are_those_of_the_whole_and_a_short_object_is_corrupt(store: &Store) {
    let (key, bytes) = (&format!("contract/sizes/{PART_BYTES}"), ciphertext_bytes(PART_BYTES));
    let whole = store.download(key, Urgency::Bulk).await.unwrap();
    let (turn, mut part) = (store.admit(Urgency::User).await, vec![0; 100_000]);
    for offset in [0, PART_BYTES / 2 - 7, bytes - part.len()] {
        store.ranges(key, bytes).read(offset, &mut part, &turn).await.unwrap();
        assert!(whole[offset..].starts_with(&part), "at {offset}");
    }
    for offset in [0, bytes] {
        let read = store.ranges(key, 2 * bytes).read(offset, &mut part, &turn).await;
        assert_eq!(read, Err(Error::Corrupt(key.clone())));
    }
}

async fn deleted_objects_are_not_found(store: &Store) {
    let key = "contract/deleted";
    store.put(key, "doomed".into()).await.unwrap();
    for _ in 0..2 {
        assert_eq!(store.delete(key).await, Ok(()));
        assert_eq!(store.get(key).await, Err(Error::NotFound(key.to_owned())));
    }
}

async fn listing_goes_by_prefix_and_is_sorted(store: &Store) {
    let keys = ["1/a", "1/b/c", "17/a", "2/a"].map(|key| format!("contract/list/{key}"));
    for key in keys.iter().rev() {
        store.put(key, "listed".into()).await.unwrap();
    }
    assert_eq!(store.list("contract/list/").await.unwrap(), keys);
    assert_eq!(store.list("contract/list/1").await.unwrap(), keys[..3]);
    assert_eq!(store.list("contract/list/1/").await.unwrap(), keys[..2]);
    assert_eq!(store.list("contract/list/3/").await.unwrap(), keys[..0]);
}

async fn readers_never_see_a_mix_of_two_puts(store: &Store) {
    let key = "contract/replaced";
    let version = |byte: u8| Bytes::from(vec![byte; PART_BYTES + 1]);
    store.put(key, version(0)).await.unwrap();
    for byte in 1..4 {
        let (put, got) = tokio::join!(store.put(key, version(byte)), store.get(key));
        put.unwrap();
        match got {
            Ok(got) => assert!(got == version(byte) || got == version(byte - 1), "a torn read"),
            Err(error) => assert!(matches!(error, Error::Unavailable(_)), "{error}"),
        }
    }
    assert!(store.get(key).await.unwrap() == version(3), "a stale read");
}
