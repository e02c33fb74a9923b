//! What every backend must do. [`check`] panics at the first breach.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;

use crate::{Error, Expect, MAX_COMMIT_BYTES, Metadata, Op, Version, Versioned};

/// Checks an empty store. Each call of `connect` gives another client of it.
pub async fn check(connect: impl Fn() -> Arc<dyn Metadata>) {
    let (one, other) = (&*connect(), &*connect());
    a_write_is_seen_at_once_by_another_client(one, other).await;
    a_wrong_expectation_fails_the_whole_commit(one).await;
    checks_change_nothing(one).await;
    a_recreated_key_refuses_versions_from_before_its_deletion(one).await;
    list_gives_direct_children_in_order(one, other).await;
    keys_become_guarded_and_go_in_the_largest_commits(one, other).await;
    the_largest_commits_go_through(one, other).await;
    bad_requests_are_refused(one).await;
    racing_transfers_neither_lose_nor_repeat_a_write(&connect).await;
}

/// An [`Op::Put`].
pub fn put(key: &str, value: impl Into<Bytes>, expect: Expect) -> Op {
    Op::Put { key: key.into(), value: value.into(), expect }
}

fn delete(key: &str, expect: Expect) -> Op {
    Op::Delete { key: key.into(), expect }
}

fn require(key: &str, expect: Expect) -> Op {
    Op::Check { key: key.into(), expect }
}

async fn write(store: &dyn Metadata, key: &str, value: &'static str, expect: Expect) -> Expect {
    Expect::Version(store.commit(vec![put(key, value, expect)]).await.unwrap()[0])
}

/// Reads a key that holds a number. An absent one holds zero.
pub async fn read_number(store: &dyn Metadata, key: &str) -> Result<(u64, Expect), Error> {
    Ok(store.get(key).await?.map_or((0, Expect::Absent), |Versioned { value, version }| {
        (str::from_utf8(&value).unwrap().parse().unwrap(), Expect::Version(version))
    }))
}

async fn a_write_is_seen_at_once_by_another_client(one: &dyn Metadata, other: &dyn Metadata) {
    assert_eq!(other.get("seen").await, Ok(None));
    let mut expect = Expect::Absent;
    for value in ["first", "", "third"] {
        expect = write(one, "seen", value, expect).await;
        let found = other.get("seen").await.unwrap().unwrap();
        assert_eq!((found.value, Expect::Version(found.version)), (value.into(), expect));
    }
    assert_eq!(one.commit(vec![delete("seen", expect)]).await, Ok(vec![Version::NONE]));
    assert_eq!(other.get("seen").await, Ok(None));
}

async fn a_wrong_expectation_fails_the_whole_commit(store: &dyn Metadata) {
    let stale = write(store, "wrong/a", "1", Expect::Absent).await;
    write(store, "wrong/a", "2", stale).await;
    let none = Expect::Version(Version::NONE);
    let cases =
        [("wrong/a", stale), ("wrong/a", none), ("wrong/a", Expect::Absent), ("nowhere/b", stale)];
    for (key, expect) in cases {
        for wrong in [put(key, "3", expect), delete(key, expect), require(key, expect)] {
            let ops = vec![put("wrong/bystander", "", Expect::Absent), wrong.clone()];
            assert_eq!(store.commit(ops).await, Err(Error::Conflict), "{wrong:?}");
        }
    }
    assert_eq!(store.get("wrong/bystander").await, Ok(None));
    assert_eq!(read_number(store, "wrong/a").await.unwrap().0, 2);
}

async fn checks_change_nothing(store: &dyn Metadata) {
    let present = write(store, "check/a", "1", Expect::Absent).await;
    let ops = vec![
        require("check/a", present),
        require("check/new/b", Expect::Absent),
        delete("check/c", Expect::Absent),
    ];
    assert_eq!(store.commit(ops).await, Ok(vec![Version::NONE; 3]));
    assert_eq!(store.commit(Vec::new()).await, Ok(Vec::new()));
    assert_eq!(read_number(store, "check/a").await, Ok((1, present)));
    assert_eq!(store.list("check/new").await, Ok(Vec::new()));
}

async fn a_recreated_key_refuses_versions_from_before_its_deletion(store: &dyn Metadata) {
    let former = write(store, "reborn", "same", Expect::Absent).await;
    store.commit(vec![delete("reborn", former)]).await.unwrap();
    assert_ne!(write(store, "reborn", "same", Expect::Absent).await, former);
    for op in [put("reborn", "", former), delete("reborn", former), require("reborn", former)] {
        assert_eq!(store.commit(vec![op]).await, Err(Error::Conflict));
    }
}

async fn list_gives_direct_children_in_order(one: &dyn Metadata, other: &dyn Metadata) {
    let keys = ["dir/b", "dir/a", "dir", "dir/a/deep", "dir/c/deep", "dir-2/d", "dir2/e"];
    let ops = keys.map(|key| put(key, key, Expect::Absent));
    let versions = one.commit(ops.into()).await.unwrap();
    let entry =
        |i: usize| (keys[i].to_owned(), Versioned { value: keys[i].into(), version: versions[i] });
    assert_eq!(other.list("dir").await, Ok(vec![entry(1), entry(0)]));
    assert_eq!(other.list("dir/a").await, Ok(vec![entry(3)]));
    assert_eq!(other.list("no/such/dir").await, Ok(Vec::new()));
}

async fn the_largest_commits_go_through(one: &dyn Metadata, other: &dyn Metadata) {
    let small = |i: usize| put(&format!("many/{i:05}"), "", Expect::Absent);
    let count = MAX_COMMIT_BYTES / small(0).size();
    one.commit((0..count).map(small).collect()).await.unwrap();
    assert_eq!(other.list("many").await.unwrap().len(), count);

    let value = vec![7; MAX_COMMIT_BYTES - put("large", "", Expect::Absent).size()];
    one.commit(vec![put("large", value.clone(), Expect::Absent)]).await.unwrap();
    assert!(other.get("large").await.unwrap().unwrap().value == value);
}

async fn keys_become_guarded_and_go_in_the_largest_commits(
    one: &dyn Metadata,
    other: &dyn Metadata,
) {
    let count = MAX_COMMIT_BYTES / Op::guarded_size("guarded/00000", 1);
    let keys = Vec::from_iter((0..count).map(|index| format!("guarded/{index:05}")));
    let guard = |key: &String, value: &'static str, expect| Op::PutGuarded {
        key: key.clone(),
        value: value.into(),
        expect,
    };
    let exists = Expect::Version(Version::GUARDED);
    assert_eq!(one.commit(vec![guard(&keys[0], "0", exists)]).await, Err(Error::Conflict));

    let mut expects = vec![Expect::Absent];
    for some in keys[1..].chunks(count / 2) {
        let puts = some.iter().map(|key| put(key, "0", Expect::Absent)).collect();
        expects.extend(one.commit(puts).await.unwrap().into_iter().map(Expect::Version));
    }
    let puts = keys.iter().zip(&expects).map(|(key, expect)| guard(key, "1", *expect));
    assert_eq!(one.commit(puts.collect()).await, Ok(vec![Version::GUARDED; count]));
    for wrong in [Expect::Absent, expects[1]] {
        assert_eq!(one.commit(vec![guard(&keys[1], "2", wrong)]).await, Err(Error::Conflict));
    }
    let (_, as_read) = read_number(other, &keys[1]).await.unwrap();
    one.commit(vec![guard(&keys[0], "2", exists), guard(&keys[1], "3", as_read)]).await.unwrap();
    let asked = [keys[1].clone(), "guarded/none".into(), keys[0].clone(), keys[2].clone()];
    let found = other.get_many(&asked).await.unwrap().into_iter().map(|it| it.map(|it| it.value));
    assert!(found.eq([Some("3".into()), None, Some("2".into()), Some("1".into())]));
    assert_eq!(other.list_keys("guarded").await.as_ref(), Ok(&keys));

    one.commit(keys.iter().map(|key| delete(key, exists)).collect()).await.unwrap();
    assert_eq!(other.list("guarded").await, Ok(Vec::new()));
}

async fn bad_requests_are_refused(store: &dyn Metadata) {
    for key in ["", "/a", "a/", "a//b", "a/../b", "a:b", "a b", &"a".repeat(201)] {
        assert!(matches!(store.get(key).await, Err(Error::Invalid(_))), "{key}");
        assert!(matches!(store.list(key).await, Err(Error::Invalid(_))), "{key}");
    }
    for ops in [
        vec![put("..", "", Expect::Absent)],
        vec![put("huge", vec![0; MAX_COMMIT_BYTES], Expect::Absent)],
        vec![require("twice", Expect::Absent), put("twice", "", Expect::Absent)],
    ] {
        assert!(matches!(store.commit(ops).await, Err(Error::Invalid(_))));
    }
}

async fn racing_transfers_neither_lose_nor_repeat_a_write(
    connect: &impl Fn() -> Arc<dyn Metadata>,
) {
    const CLIENTS: u64 = 4;
    const WRITES_EACH: u64 = 25;
    let race = async |client: u64| {
        let (store, own_key) = (connect(), format!("race/{client}"));
        loop {
            let (own, own_expect) = read_number(&*store, &own_key).await.unwrap();
            if own == WRITES_EACH {
                return;
            }
            let (sum, sum_expect) = read_number(&*store, "race/sum").await.unwrap();
            tokio::task::yield_now().await;
            let ops = vec![
                put(&own_key, (own + 1).to_string(), own_expect),
                put("race/sum", (sum + 1).to_string(), sum_expect),
            ];
            assert!(matches!(store.commit(ops).await, Ok(_) | Err(Error::Conflict)));
        }
    };
    join_all((0..CLIENTS).map(race)).await;
    assert_eq!(read_number(&*connect(), "race/sum").await.unwrap().0, CLIENTS * WRITES_EACH);
}
