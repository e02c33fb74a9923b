//! The backends that need no server, and an S3 server that says nothing.

use driftwood_checkpoint::{Error, Store, contract};
use driftwood_encryption::Keys;
use driftwood_protocol::control::Secret;

#[tokio::test]
async fn the_memory_store_keeps_the_contract() {
    contract::check(&Store::memory()).await;
}

#[tokio::test]
async fn the_file_store_keeps_the_contract() {
    let dir = tempfile::tempdir().unwrap();
    let store =
        Store::open(&format!("file://{}/not/yet", dir.path().display()), None, Keys::for_tests())
            .unwrap();
    // Spawning also shows that every call's future is `Send`.
    tokio::spawn(async move { contract::check(&store).await }).await.unwrap();
}

#[tokio::test]
async fn an_interrupted_upload_to_a_file_is_deleted_under_its_objects_key() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}", dir.path().display());
    let store = Store::open(&url, None, Keys::for_tests()).unwrap();
    store.put("programs/1/kept", "x".into()).await.unwrap();
    let files = ["kept#1", "never#1", "never#2"].map(|it| dir.path().join("programs/1").join(it));
    files.iter().for_each(|file| std::fs::write(file, "half").unwrap());

    assert_eq!(store.list("programs/").await.unwrap(), ["programs/1/kept"]);
    let keys = store.list_for_deletion("programs/").await.unwrap();
    assert_eq!(keys, ["programs/1/kept", "programs/1/never"]);
    store.delete_all(&keys[1..]).await.unwrap();
    assert_eq!(files.each_ref().map(|file| file.exists()), [true, false, false]);
    store.delete_all(&keys).await.unwrap();
    assert_eq!(store.list_for_deletion("").await.unwrap(), [""; 0]);
}

#[tokio::test]
async fn a_file_is_given_up_if_it_cannot_be_read_but_not_for_want_of_its_key() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}", dir.path().display());
    let (keys, mut ring) = (Keys::for_tests(), Keys::ring_for_tests());
    ring.current = ring.current.next();
    ring.keys.insert(ring.current, Secret("second".into()));
    keys.set(&ring);
    Store::open(&url, None, keys).unwrap().put("newer", "x".into()).await.unwrap();
    std::os::unix::fs::symlink("bad", dir.path().join("bad")).unwrap();

    let store = Store::open(&url, None, Keys::for_tests()).unwrap();
    for (key, is_given_up) in [("bad", true), ("newer", false)] {
        assert!(matches!(store.get(key).await, Err(Error::Unavailable(_))));
        assert_eq!(store.is_given_up(key).await, is_given_up, "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_server_gives_timeouts_not_hangs() {
    // The kernel accepts connections for a stopped process, and nothing reads them.
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let s3 = driftwood_checkpoint::object_store::aws::AmazonS3Builder::new()
        .with_bucket_name("bucket")
        .with_skip_signature(true)
        .with_allow_http(true)
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()));
    #[allow(deprecated, reason = "ring is the one provider that this workspace builds")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    let store = Store::new(std::sync::Arc::new(s3.build().unwrap()), Keys::for_tests());

    let errors = [
        store.put("key", "value".into()).await.err(),
        store.get("key").await.err(),
        store.delete("key").await.err(),
        store.list("").await.err(),
    ];
    for error in errors {
        let timed_out =
            matches!(&error, Some(Error::Unavailable(why)) if why.contains("no answer"));
        assert!(timed_out, "{error:?}");
    }
}

#[test]
fn a_bad_url_is_explained() {
    assert!(
        Store::open(
            "s3://bucket/prefix?endpoint=http://127.0.0.1:1&region=here",
            None,
            Keys::for_tests()
        )
        .is_ok()
    );
    for (url, hint) in [
        ("/tmp", "file:///dir"),
        ("s3://", "bucket"),
        ("s3://b?host=h", "endpoint"),
        ("bk://h:1?copies=1", "at least 2"),
    ] {
        let message = Store::open(url, None, Keys::for_tests()).unwrap_err().to_string();
        assert!(message.contains(hint), "{message}");
    }
}

#[tokio::test]
async fn a_file_store_takes_writes_through_a_link_with_an_odd_name_and_after_it_is_deleted() {
    let dir = tempfile::tempdir().unwrap();
    let [real, link] = ["a b%20#1?é", "link #2"].map(|name| dir.path().join(name));
    std::fs::create_dir(&real).unwrap();
    std::os::unix::fs::symlink(&real, &link).unwrap();
    let store =
        Store::open(&format!("file://{}", link.display()), None, Keys::for_tests()).unwrap();
    for _ in 0..2 {
        store.put("programs/1/layer", "x".into()).await.unwrap();
        assert_eq!(store.get("programs/1/layer").await.unwrap(), "x");
        assert_eq!(store.list("").await.unwrap(), ["programs/1/layer"]);
        std::fs::remove_dir_all(&real).unwrap();
    }
}

#[tokio::test]
async fn without_custody_a_put_succeeds_only_if_the_store_then_has_its_contents() {
    let store = Store::memory();
    store.set_custody(false);
    for _ in 0..2 {
        store.put("key", "first".into()).await.unwrap();
    }
    assert_eq!(store.put("key", "other".into()).await, Err(Error::Occupied("key".into())));
    assert_eq!(store.get("key").await.unwrap(), "first");
}

#[tokio::test]
async fn a_programs_directory_goes_with_its_last_object() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}", dir.path().display());
    let store = Store::open(&url, None, Keys::for_tests()).unwrap();
    let keys = ["programs/1/a", "programs/1/b"];
    for key in keys {
        store.put(key, "x".into()).await.unwrap();
    }
    for (key, stays) in keys.into_iter().zip([true, false]) {
        store.delete(key).await.unwrap();
        assert_eq!(dir.path().join("programs/1").exists(), stays);
    }
    assert!(dir.path().join("programs").exists());
    store.put(keys[0], "x".into()).await.unwrap();
}
