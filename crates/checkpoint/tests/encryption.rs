//! What a store's backend sees, and what comes of its changing that.

use std::sync::Arc;

use bytes::Bytes;
use driftwood_checkpoint::object_store::ObjectStoreExt;
use driftwood_checkpoint::object_store::memory::InMemory;
use driftwood_checkpoint::{Error, Store};
use driftwood_encryption::Keys;

#[tokio::test]
async fn the_backend_sees_no_plaintext_and_can_pass_off_nothing_as_an_object() {
    let backend = Arc::new(InMemory::new());
    let store = Store::new(backend.clone(), Keys::for_tests());
    store.put("a", "a conversation".into()).await.unwrap();
    let stored = backend.get(&"a".into()).await.unwrap().bytes().await.unwrap();
    assert!(!stored.windows(12).any(|window| window == b"conversation"));

    let forgeries = [
        ("b", stored.clone()),
        ("a", stored.slice(1..)),
        ("a", "a conversation".into()),
        ("a", Bytes::new()),
    ];
    for (key, forged) in forgeries {
        backend.put(&key.into(), forged.into()).await.unwrap();
        assert_eq!(store.get(key).await, Err(Error::Corrupt(key.to_owned())));
    }
    assert_eq!(store.key_id("a").await, Err(Error::Corrupt("a".to_owned())));
}
