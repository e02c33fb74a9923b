//! A disk that hangs or crawls holds up only what needs it.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use driftwood_checkpoint::{Cache, Disk, Fill, Stamp, Store, Trust};
use driftwood_encryption::Keys;
use driftwood_image::Source;
use driftwood_protocol::KeyId;
use driftwood_protocol::control::Secret;
use futures::FutureExt;
use rustix::fs::{CWD, Mode, mkfifoat};
use tokio::task::{spawn_blocking, yield_now};
use tokio::time::{sleep, timeout};

/// Makes more `call`s than Tokio has threads, each of which hangs in opening `file`.
async fn leaves_a_thread(file: &Path, call: impl AsyncFn()) -> bool {
    std::fs::remove_file(file).unwrap();
    mkfifoat(CWD, file, Mode::RWXU).unwrap();
    for _ in 0..600 {
        call().now_or_never();
        yield_now().await;
    }
    let other_work = timeout(Duration::from_secs(60), spawn_blocking(|| ())).await;
    // From now on it opens at once, so the runtime can end.
    std::mem::forget(std::fs::File::options().read(true).write(true).open(file).unwrap());
    other_work.is_ok()
}

#[tokio::test]
async fn a_store_whose_disk_hangs_leaves_threads_for_other_work() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}", dir.path().display());
    let store = Store::open(&url, None, Keys::for_tests()).unwrap();
    store.put("a", "x".into()).await.unwrap();
    assert!(leaves_a_thread(&dir.path().join("a"), async || _ = store.get("a").await).await);
}

#[tokio::test]
async fn one_file_that_hangs_leaves_the_rest_of_the_store_in_use() {
    let dir = tempfile::tempdir().unwrap();
    let url = format!("file://{}", dir.path().display());
    let (store, file) = (Store::open(&url, None, Keys::for_tests()).unwrap(), dir.path().join("a"));
    store.put("b", "x".into()).await.unwrap();
    mkfifoat(CWD, &file, Mode::RWXU).unwrap();
    for _ in 0..600 {
        store.get("a").now_or_never();
        yield_now().await;
    }
    let other = timeout(Duration::from_secs(60), store.get("b")).await;
    std::mem::forget(std::fs::File::options().read(true).write(true).open(file).unwrap());
    assert_eq!(other.unwrap().unwrap(), "x");
}

#[tokio::test]
async fn a_cache_whose_disk_hangs_leaves_threads_for_other_work() {
    let dir = tempfile::tempdir().unwrap();
    let cache = Cache::open(&dir, Store::memory(), u64::MAX);
    cache.insert("a", Bytes::from("x"), Trust::Verified).await;
    let open = async || _ = cache.open_copies(&["a".into()], |_, _| Ok(())).await;
    assert!(leaves_a_thread(&dir.path().join("a"), open).await);
}

/// It has one large file, and does each job at once.
struct Scripted {
    read_ms: Arc<AtomicU64>,
    reads: Arc<AtomicU64>,
    while_writing: Box<dyn Fn() + Send + Sync>,
}

impl Disk for Scripted {
    fn run(&self, job: Box<dyn FnOnce() + Send>) {
        job();
    }

    fn list(&self) -> io::Result<Vec<(String, u64)>> {
        Ok(vec![("large".into(), 64 << 20)])
    }

    fn read(&self, _: &str, _: Option<Stamp>) -> io::Result<(Source, Trust)> {
        Err(io::ErrorKind::TimedOut.into())
    }

    fn time_read(&self, _: &str, _: Range<u64>) -> Option<Duration> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        Some(Duration::from_millis(self.read_ms.load(Ordering::Relaxed)))
    }

    fn write(&self, _: &str, fill: Fill<'_>) -> io::Result<Option<Stamp>> {
        (self.while_writing)();
        fill(&mut io::sink()).map(|()| None)
    }

    fn sync(&self, _: &[String]) -> io::Result<()> {
        Ok(())
    }

    fn exists(&self, _: &str) -> bool {
        true
    }

    fn remove(&self, _: &str) {}
}

#[tokio::test(start_paused = true)]
async fn a_slow_disk_counts_as_hung_once_a_guest_suffers_and_until_it_has_long_been_quick() {
    let read_ms = Arc::<AtomicU64>::default();
    let disk = Scripted {
        read_ms: read_ms.clone(),
        reads: Arc::default(),
        while_writing: Box::new(|| ()),
    };
    let cache = Cache::new(disk, Store::memory(), u64::MAX);
    let watched = cache.clone();
    tokio::spawn(async move { watched.watch_disk().await });
    for (ms, is_guest_stuck, seconds, hangs) in [
        (1_000, false, 100, false),
        (10, true, 100, false),
        (200, true, 8, true),
        (1_000, false, 100, true),
        (10, false, 30, true),
        (10, false, 40, false),
        (4_000, true, 4, true),
    ] {
        read_ms.store(ms, Ordering::Relaxed);
        for _ in 0..seconds {
            is_guest_stuck.then(|| cache.suspect_slowness(1));
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(
            (cache.is_unfit(), cache.hangs()),
            (hangs, false),
            "after {seconds} s at {ms} ms"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn the_slowest_disk_is_found_by_two_reads() {
    let reads = Arc::<AtomicU64>::default();
    let disk = Scripted {
        read_ms: Arc::new(4_000.into()),
        reads: reads.clone(),
        while_writing: Box::new(|| ()),
    };
    let cache = Cache::new(disk, Store::memory(), u64::MAX);
    let watched = cache.clone();
    tokio::spawn(async move { watched.watch_disk().await });
    while !cache.is_unfit() {
        cache.suspect_slowness(1);
        sleep(Duration::from_millis(100)).await;
    }
    assert_eq!(reads.load(Ordering::Relaxed), 2);
}

#[tokio::test(start_paused = true)]
async fn a_disk_that_many_guests_read_at_once_is_judged_by_what_it_gives_them_together() {
    for (ms, guests, is_unfit) in [(100, 20, false), (1_000, 133, false), (1_000, 20, true)] {
        let disk = Scripted {
            read_ms: Arc::new(ms.into()),
            reads: Arc::default(),
            while_writing: Box::new(|| ()),
        };
        let cache = Cache::new(disk, Store::memory(), u64::MAX);
        let watched = cache.clone();
        tokio::spawn(async move { watched.watch_disk().await });
        for _ in 0..60 {
            cache.suspect_slowness(guests);
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(cache.is_unfit(), is_unfit, "{guests} guests at {ms} ms");
    }
}

#[tokio::test]
async fn a_write_to_the_cache_does_not_hold_up_a_keys_rotation() {
    let store = Store::memory();
    let keys = store.keys().clone();
    let rotate = move || {
        let mut ring = Keys::ring_for_tests();
        ring.keys.insert(KeyId(2), Secret("second".into()));
        ring.current = KeyId(2);
        keys.set(&ring);
        assert_eq!(keys.progress().writes, KeyId(2));
    };
    let disk = Scripted {
        read_ms: Arc::default(),
        reads: Arc::default(),
        while_writing: Box::new(rotate),
    };
    let cache = Cache::new(disk, store, u64::MAX);
    cache.insert("a", Bytes::from("x"), Trust::Verified).await;
    assert!(cache.contains("a") && cache.oldest_key() < KeyId(2));
}
