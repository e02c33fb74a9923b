use std::sync::Arc;

use driftwood_checkpoint::Store;
use driftwood_checkpoint::object_store::memory::InMemory;
use driftwood_checkpoint::object_store::throttle::{ThrottleConfig, ThrottledStore};
use driftwood_encryption::Keys;
use driftwood_journal::Journal;
use driftwood_metadata::Memory;
use driftwood_protocol::{Checkpoint, Epoch, FormatLevel, Layer, ProgramId};
use futures::FutureExt;

use super::*;
use crate::records::{Key, ProgramRecord, at_level};

struct Disks(&'static str);

impl MetadataDisks for Disks {
    fn ids(&self) -> BoxFuture<'_, Option<Vec<String>>> {
        std::future::ready(Some(match self.0.contains('/') {
            true => self.0.split_whitespace().map(String::from).collect(),
            false => self.0.chars().map(String::from).collect(),
        }))
        .boxed()
    }
}

/// A cluster with empty metadata on `disks`, which have a letter each, or else parts and spaces between them.
fn cluster(bucket: &Arc<InMemory>, disks: &'static str) -> Stores {
    let (metadata, keys) = (Arc::new(Memory::new()), Keys::for_tests());
    let ledgers = Arc::new(driftwood_journal::Memory::new());
    let journal = Journal::new(ledgers, metadata.clone(), keys.clone());
    let store = Store::new(bucket.clone(), keys.clone());
    Stores { metadata, journal, store, keys, metadata_disks: Some(Arc::new(Disks(disks))) }
}

async fn copy(original: &Stores, bucket: &Arc<InMemory>, disks: &'static str) -> Stores {
    let copy = cluster(bucket, disks);
    let value = original.metadata.get(KEY).await.unwrap().unwrap().value;
    let put = Op::Put { key: KEY.into(), value, expect: Expect::Absent };
    copy.metadata.commit(vec![put]).await.unwrap();
    copy
}

async fn doubt(stores: &Stores, tag: u64) -> Option<Doubt> {
    match raise(stores, Tag(tag)).await.unwrap().custody {
        Custody::Held { .. } => None,
        Custody::InDoubt(doubt) => Some(doubt),
    }
}

async fn original() -> (Arc<InMemory>, Stores) {
    let bucket = Arc::new(InMemory::new());
    let original = cluster(&bucket, "abc");
    assert_eq!(doubt(&original, 1).await, None);
    original.store.put("programs/1/console", "the original's".into()).await.unwrap();
    (bucket, original)
}

#[tokio::test]
async fn a_copy_deletes_and_overwrites_nothing_however_long_the_original_is_silent() {
    for (is_behind, disks) in [(true, "abc"), (true, "xyz"), (false, "xyz")] {
        let (bucket, original) = original().await;
        let copy = copy(&original, &bucket, disks).await;
        if is_behind {
            doubt(&original, 1).await;
        }
        for leader in 2..9 {
            assert!(doubt(&copy, leader).await.is_some());
        }
        let key = "programs/1/console";
        copy.store.put(key, "the copy's".into()).await.unwrap_err();
        assert!(copy.store.delete(key).await.is_err());
        assert_eq!(original.store.get(key).await.unwrap(), "the original's");
        assert_eq!(doubt(&original, 1).await, None);
    }
}

#[tokio::test]
async fn one_mark_leaves_a_snapshot_of_whole_disks_behind_and_no_number_of_them_the_original() {
    let (bucket, original) = original().await;
    for _ in 0..10 {
        let snapshot = copy(&original, &bucket, "abc").await;
        mark(&original, Tag(1)).await.unwrap();
        assert!(matches!(doubt(&snapshot, 2).await, Some(Doubt::Behind(Some(_)))));
        assert_eq!(doubt(&copy(&original, &bucket, "xyz").await, 2).await, Some(Doubt::Copied));
    }
    for _ in 0..100 {
        mark(&original, Tag(1)).await.unwrap();
    }
    assert_eq!(doubt(&original, 3).await, None);
    let before = original.store.generations().await.unwrap();
    mark(&original, Tag(1)).await.unwrap();
    assert_eq!(original.store.generations().await.unwrap(), before, "that leader is deposed");
}

#[tokio::test]
async fn a_cold_restore_gets_custody_from_an_operator_and_the_original_then_has_none() {
    let (bucket, original) = original().await;
    let restored = copy(&original, &bucket, "xyz").await;
    doubt(&original, 1).await;
    claim(&restored).await.unwrap();
    assert_eq!(doubt(&restored, 2).await, None);
    restored.store.delete("programs/1/console").await.unwrap();
    assert!(matches!(doubt(&original, 1).await, Some(Doubt::Behind(Some(_)))));
}

#[tokio::test]
async fn a_snapshot_on_other_volumes_or_machines_is_doubted_and_a_release_that_names_them_is_not() {
    let (bucket, mut original) = original().await;
    original.metadata_disks = Some(Arc::new(Disks("a/1/m b/2/n c/3/o")));
    assert_eq!(doubt(&original, 1).await, None);
    for (disks, is_copy) in [
        ("a/4/m b/5/n c/6/o", true),
        ("a/1/p b/2/q c/3/r", true),
        ("a/1/p b/2/n c/3/o", false),
        ("a/1/ b/2/ c/3/", false),
    ] {
        let started = copy(&original, &bucket, disks).await;
        assert_eq!(
            Look::take(&started).await.unwrap().doubt,
            is_copy.then_some(Doubt::Copied),
            "{disks}"
        );
    }
}

#[tokio::test]
async fn a_store_that_is_barred_cannot_be_claimed() {
    let (_, stores) = original().await;
    let confirmed = confirmed_generation(&*stores.metadata).await.unwrap();
    stores.store.bar(Some("no disk is mounted".into()));
    assert_eq!(claim(&stores).await.unwrap_err().to_string(), "no disk is mounted");
    assert_eq!(confirmed_generation(&*stores.metadata).await, Some(confirmed));
}

#[tokio::test]
async fn metadata_whose_disks_are_all_replaced_in_turn_between_two_raises_keeps_custody() {
    let (_, mut stores) = original().await;
    for disks in ["ab", "xc", "xy", "yz"] {
        stores.metadata_disks = Some(Arc::new(Disks(disks)));
        mark(&stores, Tag(1)).await.unwrap();
    }
    assert_eq!(doubt(&stores, 1).await, None);
}

#[tokio::test]
async fn metadata_whose_disks_are_replaced_one_at_a_time_or_copied_with_the_store_keeps_custody() {
    let (_, mut stores) = original().await;
    for disks in ["xbc", "xy", "xyz"] {
        stores.metadata_disks = Some(Arc::new(Disks(disks)));
        assert_eq!(doubt(&stores, 1).await, None);
    }
    let other_bucket = Arc::new(InMemory::new());
    let copy = copy(&stores, &other_bucket, "pqr").await;
    for Sighting { generation, .. } in stores.store.generations().await.unwrap() {
        copy.store.put_generation(generation).await.unwrap();
    }
    assert!(matches!(
        raise(&copy, Tag(2)).await.unwrap().custody,
        Custody::Held { was_store_behind: false, .. }
    ));
}

#[tokio::test]
async fn a_store_that_has_gone_back_is_reported_once_and_stays_in_custody() {
    let (bucket, mut stores) = original().await;
    let old_copy = Arc::new(bucket.fork());
    doubt(&stores, 1).await;
    for bucket in [old_copy, bucket, Arc::new(InMemory::new())] {
        stores.store = Store::new(bucket, stores.keys.clone());
        for expected in [true, false] {
            let custody = raise(&stores, Tag(1)).await.unwrap().custody;
            assert!(
                matches!(custody, Custody::Held { was_store_behind, .. } if was_store_behind == expected)
            );
        }
    }
}

/// As after a restart with a store that is full.
#[tokio::test(start_paused = true)]
async fn a_new_leader_may_delete_from_a_store_that_takes_no_writes_and_says_that_it_takes_none() {
    let (bucket, mut stores) = original().await;
    let full = ThrottleConfig { wait_put_per_call: Duration::from_hours(1), ..<_>::default() };
    stores.store = Store::new(Arc::new(ThrottledStore::new(bucket, full)), stores.keys.clone());
    stores.store.set_custody(false);
    let mut watch = Watch::default();
    for _ in 0..2 {
        watch.handle_raise(Duration::ZERO, raise(&stores, Tag(2)).await.unwrap()).unwrap();
    }
    assert!(watch.is_held() && watch.problem().unwrap().contains("no answer"));
    stores.store.delete("programs/1/console").await.unwrap();
}

#[test]
fn a_put_that_lands_after_its_leader_has_gone_is_no_rival() {
    let mut record = Record::default();
    let late = [1, 2, 3].map(|leader| record.note(Tag(leader)));
    let sightings = late.map(|generation| Sighting { generation, stamp: String::new() });
    assert_eq!(record.doubt(&sightings, &[]), None);
    assert_eq!(record.note(Tag(3)), late[2]);
}

/// Each step of one raise is taken at each moment of the other's.
#[tokio::test(start_paused = true)]
async fn of_two_exact_copies_that_raise_at_once_at_most_one_gets_custody() {
    for delay_ms in (0..60).step_by(3) {
        let (bucket, mut one) = original().await;
        let mut other = copy(&one, &bucket, "abc").await;
        let step = Duration::from_millis(10);
        let slow = ThrottleConfig {
            wait_list_per_call: step,
            wait_put_per_call: step,
            wait_get_per_call: step,
            ..ThrottleConfig::default()
        };
        let slow = Arc::new(ThrottledStore::new(bucket, slow));
        for stores in [&mut one, &mut other] {
            stores.store = Store::new(slow.clone(), stores.keys.clone());
        }
        let late = sleep(Duration::from_millis(delay_ms)).then(|()| doubt(&other, 3));
        let doubts = tokio::join!(doubt(&one, 2), late);
        assert_ne!(doubts, (None, None), "{delay_ms} ms apart");
    }
}

/// A deposed leader goes on raising until it finds out.
#[tokio::test(start_paused = true)]
async fn two_leaders_of_one_cluster_never_take_each_other_for_a_copy() {
    for delay_ms in (0..60).step_by(3) {
        let (bucket, mut slow) = original().await;
        let (quick, step) = (slow.clone(), Duration::from_millis(10));
        let waits =
            ThrottleConfig { wait_list_per_call: step, wait_put_per_call: step, ..<_>::default() };
        slow.store = Store::new(Arc::new(ThrottledStore::new(bucket, waits)), slow.keys.clone());
        let late = sleep(Duration::from_millis(delay_ms)).then(|()| doubt(&quick, 1));
        assert_eq!(tokio::join!(doubt(&slow, 2), late), (None, None), "{delay_ms} ms apart");
    }
}

#[tokio::test(start_paused = true)]
async fn a_controller_of_a_copy_stops_before_it_leads_only_if_the_original_shows_signs_of_life() {
    let (bucket, original) = original().await;
    let (copy, began) = (copy(&original, &bucket, "xyz").await, tokio::time::Instant::now());
    assert_eq!((look_for_original(&original).await, began.elapsed()), (Ok(false), Duration::ZERO));
    assert_eq!(look_for_original(&copy).await, Ok(true));
    let live = sleep(GENERATION_EVERY).then(|()| doubt(&original, 1));
    assert_eq!(tokio::join!(look_for_original(&copy), live), (Err(SecondCluster), None));
}

#[tokio::test]
async fn metadata_from_before_generations_is_behind_a_store_that_has_one() {
    let (bucket, _) = original().await;
    assert!(matches!(doubt(&cluster(&bucket, "xyz"), 2).await, Some(Doubt::Behind(Some(_)))));
}

#[tokio::test]
async fn metadata_from_before_generations_is_behind_a_store_with_layers_that_it_never_wrote() {
    let layer = |serial| Layer { epoch: Epoch(1), serial, tag: Tag::NONE, bytes: 1 };
    // The metadata has program 1, whose checkpoint is layer 5. The next may have been under way.
    for (stored, is_behind) in [
        (&[(1, 5), (1, 6)][..], false),
        (&[(1, 4)], false),
        (&[(1, 7)], true),
        (&[(1, 5), (2, 1)], true),
    ] {
        let stores = cluster(&Arc::new(InMemory::new()), "abc");
        let mut record = ProgramRecord::default();
        record.history.latest.checkpoint = Checkpoint { layers: vec![layer(5)], chunks: 0 };
        let put = |key: Key, value| Op::Put { key: key.path(), value, expect: Expect::Absent };
        let puts = vec![
            put(Key::NextId, at_level(FormatLevel::V1, encode(&ProgramId(2)))),
            put(Key::Program(ProgramId(1)), at_level(FormatLevel::V1, encode(&record))),
        ];
        stores.metadata.commit(puts).await.unwrap();
        for &(id, serial) in stored {
            stores.store.put(&layer(serial).key(ProgramId(id)), "x".into()).await.unwrap();
        }
        for _ in 0..2 {
            assert_eq!(doubt(&stores, 1).await.is_some(), is_behind, "{stored:?}");
        }
    }
}

/// The original runs 0.3.0, so it raises no generation. It has stored nothing since the copy was made.
#[tokio::test]
#[should_panic = "a known issue"]
async fn a_copy_of_metadata_from_before_generations_deletes_nothing_of_its_original() {
    let bucket = Arc::new(InMemory::new());
    let [original, copy] = ["abc", "xyz"].map(|disks| cluster(&bucket, disks));
    for stores in [&original, &copy] {
        let value = at_level(FormatLevel::V1, encode(&ProgramId(2)));
        let put = Op::Put { key: Key::NextId.path(), value, expect: Expect::Absent };
        stores.metadata.commit(vec![put]).await.unwrap();
    }
    original.store.put("programs/1/console", "the original's".into()).await.unwrap();
    doubt(&copy, 1).await;
    assert!(copy.store.delete("programs/1/console").await.is_err(), "a known issue");
}

#[test]
fn the_record_is_as_in_its_fixture() {
    driftwood_protocol::fixtures::check_json::<Record>("generation");
}

/// Metadata nodes with a letter for each disk and address, in epoch 2, and their bookies' registrations.
struct Nodes {
    disks: Disks,
    addresses: Vec<String>,
    registered_in: Vec<Option<i64>>,
    /// When those of epoch 1 end.
    expiry: tokio::time::Instant,
}

impl Nodes {
    fn new(disks: &'static str, addresses: &str, registered_in: &[Option<i64>]) -> Self {
        Self {
            disks: Disks(disks),
            addresses: addresses.chars().map(String::from).collect(),
            registered_in: registered_in.to_vec(),
            expiry: tokio::time::Instant::now() + driftwood_protocol::timeouts::BOOKIE_SESSION,
        }
    }

    fn serving(self, stores: &Stores) -> Stores {
        Stores { metadata_disks: Some(Arc::new(self)), ..stores.clone() }
    }
}

impl MetadataDisks for Nodes {
    fn ids(&self) -> BoxFuture<'_, Option<Vec<String>>> {
        self.disks.ids()
    }

    fn addresses(&self) -> &[String] {
        &self.addresses
    }

    fn ids_at<'a>(&'a self, addresses: &'a [String]) -> BoxFuture<'a, Vec<String>> {
        let are_ours = addresses == self.addresses;
        self.ids().map(move |ids| ids.filter(|_| are_ours).unwrap_or_default()).boxed()
    }

    fn has_bookies(&self) -> bool {
        true
    }

    fn bookies(&self) -> BoxFuture<'_, Result<Vec<Bookie>, Failure>> {
        let bookie = |(index, epoch): (usize, &Option<i64>)| Bookie {
            address: index.to_string(),
            registered_in: epoch.filter(|&it| it == 2 || tokio::time::Instant::now() < self.expiry),
            seen_in: 2,
        };
        std::future::ready(Ok(self.registered_in.iter().enumerate().map(bookie).collect())).boxed()
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_waits_for_its_bookies_to_join_it_and_a_sound_cluster_does_not() {
    let stores = Nodes::new("abc", "123", &[]).serving(&original().await.1);
    doubt(&stores, 1).await;
    let leads = async |nodes: Nodes| {
        timeout(Duration::from_hours(1), await_bookies(&nodes.serving(&stores))).await.is_ok()
    };
    let (copied, joined) = (Some(1), Some(2));
    for (disks, addresses, bookies, expected) in [
        ("abc", "123", [None, None], true),
        ("ayz", "123", [None, None], true),
        ("abc", "456", [joined, None], true),
        ("x", "4", [joined, None], true),
        ("xyz", "123", [joined, joined], true),
        ("xyz", "123", [joined, None], false),
        ("xyz", "456", [joined, copied], false),
        ("abc", "456", [copied, copied], false),
        ("x", "4", [copied, copied], false),
    ] {
        let nodes = Nodes::new(disks, addresses, &bookies);
        assert_eq!(leads(nodes).await, expected, "{disks} at {addresses} with {bookies:?}");
    }
    let mut kept_alive = Nodes::new("xyz", "123", &[copied]);
    kept_alive.expiry += Duration::from_hours(2);
    assert!(leads(kept_alive).await);
}

#[tokio::test(start_paused = true)]
async fn controllers_with_one_metadata_node_each_share_custody_and_a_copy_with_one_gets_none() {
    let (bucket, stores) = original().await;
    let [first, second] =
        [("a", "1"), ("d", "2")].map(|(disk, at)| Nodes::new(disk, at, &[]).serving(&stores));
    let copy = Nodes::new("x", "3", &[]).serving(&copy(&stores, &bucket, "x").await);
    let follow = |stores| timeout(3 * GENERATION_EVERY, keep_own_disk_noted(stores));
    let lead = sleep(GENERATION_EVERY).then(|()| doubt(&first, 1));
    _ = follow(&copy).await;
    assert_eq!(doubt(&copy, 3).await, Some(Doubt::Copied));
    _ = tokio::join!(follow(&second), lead);
    assert_eq!(doubt(&second, 2).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_starts_while_the_store_is_down_is_in_doubt_and_the_original_is_not() {
    let (bucket, original) = original().await;
    let down = ThrottleConfig { wait_list_per_call: Duration::from_hours(1), ..<_>::default() };
    for (disks, is_in_doubt) in [("abc", false), ("xyz", true)] {
        let mut stores = copy(&original, &bucket, disks).await;
        let bucket = Arc::new(ThrottledStore::new(bucket.clone(), down));
        stores.store = Store::new(bucket, stores.keys.clone());
        assert_eq!(look_for_original(&stores).await, Ok(is_in_doubt));
    }
}

#[tokio::test(start_paused = true)]
async fn metadata_from_before_generations_waits_for_one_bookie_and_a_new_cluster_for_none() {
    let stores = cluster(&Arc::new(InMemory::new()), "abc");
    let leads = async |bookies: &[Option<i64>]| {
        let stores = Nodes::new("abc", "123", bookies).serving(&stores);
        timeout(Duration::from_hours(1), await_bookies(&stores)).await.is_ok()
    };
    assert!(leads(&[None]).await);
    let value = at_level(FormatLevel::V1, encode(&ProgramId(2)));
    let put = Op::Put { key: Key::NextId.path(), value, expect: Expect::Absent };
    stores.metadata.commit(vec![put]).await.unwrap();
    let (copied, joined) = (Some(1), Some(2));
    assert!(leads(&[joined, None]).await && !leads(&[copied, copied]).await);
}
