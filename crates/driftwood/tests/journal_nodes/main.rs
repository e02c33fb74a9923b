//! The journal on real bookies, started by `driftwood node journal`, under faults.

mod cluster;
mod java;
mod provenance;

use std::fs;
use std::future::poll_fn;
use std::io::Write;
use std::net::TcpStream;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytes::BufMut;
use driftwood_bookkeeper::{BookieState, Catalog, Client, Event, LedgerId, Writer};
use driftwood_journal::contract::{
    self, append, assert_holds, commit, entry, eventually, in_time, positions,
};
use driftwood_journal::{BookKeeper, Error, Journal, LogWriter, Redundancy, Rolling};
use driftwood_protocol::{Boot, Position};
use tokio::time::timeout;

use self::cluster::{A, B, C, Cluster, D, E, METADATA, Node};

const LOG: Boot = Boot(1);
const LEDGER: LedgerId = LedgerId::new(1 << 40);

/// A journal whose ledgers hold twenty of the tests' entries.
fn rolling_often(cluster: &Cluster) -> Journal {
    cluster.journal().with_rolling(Rolling { full_bytes: 2000, ..Rolling::default() })
}

/// Commits `range` a few entries at a time, so that the writer gets to roll.
async fn commit_slowly(writer: &mut LogWriter, range: Range<u64>) {
    for start in range.clone().step_by(5) {
        commit(writer, start..range.end.min(start + 5)).await;
    }
}

/// Repairs until nothing is left to repair.
async fn repair(journal: &Journal) {
    eventually("repair", || async { journal.repair().await == Ok(Redundancy::default()) }).await;
}

/// The next event that is about entries.
async fn outcome(writer: &mut Writer) -> Event {
    loop {
        match in_time("a ledger's event", poll_fn(|cx| writer.poll_event(cx))).await {
            Event::NeedsRollover => {}
            event => return event,
        }
    }
}

async fn confirm(writer: &mut Writer, range: Range<u64>) {
    range.clone().for_each(|number| writer.append(entry(number)));
    loop {
        match outcome(writer).await {
            Event::Confirmed(entries) if entries == range.end => return,
            event => assert!(matches!(event, Event::Confirmed(_)), "{event:?}"),
        }
    }
}

/// A ledger that all three bookies are in, even if one is slow to answer at first.
async fn full_ledger(cluster: &Cluster) -> Writer {
    let client = cluster.client(&[]);
    loop {
        let writer = client.create(LEDGER, "test").await.unwrap();
        if !writer.is_under_replicated() {
            return writer;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn bookkeeper_keeps_the_contract_with_three_bookies_and_with_two() {
    let mut cluster = Cluster::new().await;
    contract::check(Arc::new(BookKeeper::new(cluster.client(&[])))).await;
    cluster.kill(&[B]);
    contract::check(Arc::new(BookKeeper::new(cluster.client(&[])))).await;
}

#[tokio::test]
async fn everything_works_while_a_bookie_is_paused_and_it_catches_up_afterwards() {
    let mut cluster = Cluster::new().await;
    let journal = rolling_often(&cluster);
    let mut writer = journal.create(LOG).await.unwrap();
    commit_slowly(&mut writer, 0..50).await;

    cluster.pause(A);
    commit_slowly(&mut writer, 50..150).await;
    assert_holds(&journal, LOG, 0..150).await;
    commit(&mut journal.create(Boot(2)).await.unwrap(), 0..5).await;
    assert_eq!(journal.seal(LOG).await, Ok(positions(0..150)));
    cluster.wait_until(A, BookieState::Unregistered).await;
    assert!(journal.repair().await.unwrap().degraded > 0);

    cluster.resume(A);
    repair(&journal).await;
    cluster.kill(&[B, C]);
    assert_holds(&journal, LOG, 0..150).await;
}

#[tokio::test]
async fn with_two_bookies_down_appends_wait_and_then_go_on_by_themselves() {
    let mut cluster = Cluster::new().await;
    let journal = cluster.journal();
    let mut writer = journal.create(LOG).await.unwrap();
    commit(&mut writer, 0..10).await;

    cluster.kill(&[A, B]);
    append(&mut writer, 10..20);
    assert!(timeout(Duration::from_secs(1), writer.committed()).await.is_err());
    cluster.start(&[A]).await;
    commit(&mut writer, 20..30).await;
    assert_holds(&journal, LOG, 0..30).await;
}

#[tokio::test]
async fn with_five_copies_one_bookie_down_and_another_wiped_stop_no_append_and_no_seal() {
    let mut cluster = Cluster::new().await;
    let (old, journal) = (Boot(2), cluster.journal_with("?copies=5"));
    let mut old_writer = cluster.journal().create(old).await.unwrap();
    commit(&mut old_writer, 0..5).await;
    cluster.bookie_flags = &["--zone", "west"];
    cluster.start(&[D, E]).await;
    let bookies = cluster.catalog().bookies().await.unwrap();
    assert_eq!(bookies.iter().filter(|it| it.rack.zone.as_deref() == Some("west")).count(), 2);
    let mut writer = journal.create(LOG).await.unwrap();
    let is_whole = || async {
        journal.repair().await.is_ok()
            && journal.missing_copies().await.is_ok_and(|it| it.is_empty())
    };
    eventually("ledgers with five copies", is_whole).await;
    commit(&mut writer, 0..10).await;

    cluster.pause(A);
    assert_eq!(journal.seal(old).await, Ok(positions(0..5)));
    cluster.kill(&[B]);
    commit(&mut writer, 10..20).await;
    drop(writer);
    cluster.wipe(B);
    cluster.start(&[B]).await;
    assert_eq!(journal.seal(LOG).await, Ok(positions(0..20)));
    assert_holds(&journal, LOG, 0..20).await;
}

#[tokio::test]
async fn bookies_wiped_one_after_another_lose_nothing_if_repair_runs_between() {
    let mut cluster = Cluster::new().await;
    let journal = cluster.journal();
    let mut writer = journal.create(LOG).await.unwrap();
    commit(&mut writer, 0..600).await;
    for node in [A, B, C] {
        cluster.kill(&[node]);
        cluster.wipe(node);
        cluster.start(&[node]).await;
        // Only a writer can know that its ledger is finished, so it has to leave it unasked.
        let has_left = || async { journal.repair().await.is_ok_and(|done| done.repaired > 0) };
        eventually("the writer to leave its ledger", has_left).await;
        repair(&journal).await;
    }
    commit(&mut writer, 600..610).await;
    assert_holds(&journal, LOG, 0..610).await;
}

#[tokio::test]
async fn a_bookie_that_cannot_register_exits_and_can_be_started_again() {
    let mut cluster = Cluster::new().await;
    let exit = timeout(Duration::from_secs(180), cluster.start_obstructed(D)).await;
    assert_eq!(exit.expect("it lives on without serving").code(), Some(1));
    cluster.start(&[D]).await;
}

#[tokio::test]
async fn a_bookie_takes_its_registration_over_from_a_session_that_does_not_expire() {
    Cluster::new().await.start_behind_a_stale_session(D).await;
}

#[tokio::test]
async fn a_bookie_that_cannot_flush_its_entries_exits() {
    let mut cluster = Cluster::new().await;
    cluster.obstruct_entry_logs(A);
    confirm(&mut full_ledger(&cluster).await, 0..10).await;
    let exit = async {
        while !cluster.has_exited(A) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    in_time("the bookie to exit", exit).await;
}

#[tokio::test]
async fn one_damaged_entry_log_does_not_keep_a_ledger_open_after_all_three_bookies_restart() {
    let mut cluster = Cluster::new().await;
    let mut writer = full_ledger(&cluster).await;
    // Once a second flush has begun, the first has written the index too.
    for entries in [0..99, 99..100] {
        let last = entry(entries.end - 1);
        confirm(&mut writer, entries).await;
        let has_last = |log| fs::read(log).unwrap().windows(last.len()).any(|it| it == last);
        let is_flushed = || async { cluster.entry_logs(A).into_iter().any(has_last) };
        // The lazy replica gets its entries only while the writer is polled.
        tokio::select! {
            () = eventually("a flush", is_flushed) => {}
            event = outcome(&mut writer) => panic!("{event:?}"),
        }
    }
    cluster.kill(&[A, B, C]);
    cluster.drop_write_ahead_log(A);
    for log in cluster.entry_logs(A) {
        let mut bytes = fs::read(&log).unwrap();
        bytes.iter_mut().skip(1024).for_each(|byte| *byte = 0);
        fs::write(log, bytes).unwrap();
    }
    cluster.start(&[A, B, C]).await;

    let client = cluster.client(&[]);
    assert_eq!(client.recover(LEDGER).await, Ok(100));
    assert_eq!(client.repair(&[LEDGER]).await.unwrap().repaired, 1);
    let read = cluster.client(&[B, C]).read(LEDGER, 0..100).await;
    assert_eq!(read, Ok((0..100).map(entry).collect()));
}

/// Its deletion leaves an entry log so empty that it is compacted.
const FILLER: LedgerId = LedgerId::new(7);
/// What precedes a payload in an entry log: the size, and then the entry's header.
const PREFIX_BYTES: usize = 4 + 36;

async fn repair_fully(client: &Client, ledgers: &[LedgerId]) {
    eventually("three copies", || async { client.repair(ledgers).await == Ok(Default::default()) })
        .await;
}

fn find_payload(log: &[u8], id: u64) -> Option<usize> {
    let payload = entry(id);
    log.windows(payload.len()).position(|it| it == payload)
}

/// Writes 100 entries and `FILLER`, and damages the 50th on A. `damage` is given its record, and
/// the payload is changed too. Returns the entry logs that held it.
async fn cluster_with_damaged_log(damage: fn(&mut [u8])) -> (Cluster, Vec<PathBuf>) {
    const OFTEN: &[&str] = &["--set=gcWaitTime=1000", "--set=minorCompactionInterval=1"];
    let mut cluster = Cluster::with_bookie_flags(OFTEN).await;
    let client = cluster.client(&[]);
    confirm(&mut full_ledger(&cluster).await, 0..100).await;
    repair_fully(&client, &[LEDGER, FILLER]).await;
    let mut writer = client.create(FILLER, "filler").await.unwrap();
    for entries in 1..=3 {
        writer.append(vec![7; 1 << 20].into());
        assert_eq!(outcome(&mut writer).await, Event::Confirmed(entries));
    }
    repair_fully(&client, &[LEDGER, FILLER]).await;
    eventually("a flush", || async { cluster.stored_bytes(A) > 2 << 20 }).await;
    // A restart flushes everything, and begins another entry log.
    cluster.kill(&[A]);
    cluster.start(&[A]).await;
    cluster.kill(&[A]);
    cluster.drop_write_ahead_log(A);
    let mut damaged = Vec::new();
    for log in cluster.entry_logs(A) {
        let mut bytes = fs::read(&log).unwrap();
        while let Some(at) = find_payload(&bytes, 50) {
            bytes[at] ^= 1;
            damage(&mut bytes[at - PREFIX_BYTES..]);
            damaged.push(log.clone());
        }
        fs::write(log, bytes).unwrap();
    }
    assert!(!damaged.is_empty());
    cluster.start(&[A]).await;
    (cluster, damaged)
}

#[tokio::test]
async fn a_bookie_keeps_the_entries_behind_a_damaged_size_through_a_compaction() {
    let (cluster, damaged) = cluster_with_damaged_log(|record| record[3] -= 8).await;
    cluster.client(&[]).delete(FILLER).await.unwrap();
    eventually("a compaction", || async { damaged.iter().all(|log| !log.exists()) }).await;
    let read = cluster.client(&[B, C]).read(LEDGER, 51..100).await;
    assert_eq!(read, Ok((51..100).map(entry).collect()));
}

#[tokio::test]
async fn a_bad_entry_that_repair_has_replaced_comes_back_from_neither_a_cache_nor_a_compaction() {
    let (mut cluster, damaged) = cluster_with_damaged_log(|_| {}).await;
    let (client, later) = (cluster.client(&[]), LedgerId::new(8));
    repair_fully(&client, &[LEDGER, FILLER]).await;
    let is_flushed = |id| {
        let has_it = |log| fs::read(log).is_ok_and(|it| find_payload(&it, id).is_some());
        cluster.entry_logs(A).into_iter().any(has_it)
    };
    eventually("a flush", || async { is_flushed(50) }).await;
    // That flush has indexed the entry once the next one begins.
    let mut writer = client.create(later, "later").await.unwrap();
    writer.append(entry(100));
    assert_eq!(outcome(&mut writer).await, Event::Confirmed(1));
    repair_fully(&client, &[later]).await;
    eventually("another flush", || async { is_flushed(100) }).await;

    client.delete(FILLER).await.unwrap();
    eventually("a compaction", || async { damaged.iter().all(|log| !log.exists()) }).await;
    let read = async |cluster: &Cluster| cluster.client(&[B, C]).read(LEDGER, 0..100).await;
    let all = Ok(Vec::from_iter((0..100).map(entry)));
    assert_eq!(read(&cluster).await, all);
    cluster.kill(&[A]);
    cluster.drop_write_ahead_log(A);
    cluster.start(&[A]).await;
    assert_eq!(read(&cluster).await, all);
}

#[tokio::test]
async fn a_bookie_outlives_an_entry_whose_damaged_size_exceeds_its_memory_and_is_repaired() {
    let mut cluster = Cluster::new().await;
    let client = cluster.client(&[]);
    confirm(&mut full_ledger(&cluster).await, 0..100).await;
    let repair = async || {
        eventually("three copies", || async {
            client.repair(&[LEDGER]).await == Ok(Default::default())
        })
        .await;
    };
    repair().await;
    // A restart flushes everything.
    cluster.kill(&[A]);
    cluster.start(&[A]).await;
    cluster.kill(&[A]);
    cluster.drop_write_ahead_log(A);
    let (mut damaged, victim) = (0, entry(50));
    for log in cluster.entry_logs(A) {
        let mut bytes = fs::read(&log).unwrap();
        while let Some(at) = bytes.windows(victim.len()).position(|it| it == victim) {
            bytes[at - PREFIX_BYTES] = 0x7f;
            bytes[at] ^= 1;
            damaged += 1;
        }
        fs::write(log, bytes).unwrap();
    }
    assert!(damaged > 0);
    cluster.start(&[A]).await;
    repair().await;
    let all = Ok(Vec::from_iter((0..100).map(entry)));
    assert_eq!(cluster.client(&[B, C]).read(LEDGER, 0..100).await, all);
}

#[tokio::test]
async fn a_writer_records_a_lost_bookie_and_its_log_is_sealed_without_it_though_another_restarts() {
    let mut cluster = Cluster::new().await;
    let mut writer = full_ledger(&cluster).await;
    confirm(&mut writer, 0..10).await;
    cluster.kill(&[A]);
    writer.append(entry(10));
    while in_time("a rollover", poll_fn(|cx| writer.poll_event(cx))).await != Event::NeedsRollover {
    }

    let (client, next) = (cluster.client(&[]), LedgerId::new(2));
    confirm(&mut client.create(next, "next").await.unwrap(), 0..10).await;
    assert_eq!(client.missing_copies(&[next]).await.unwrap().len(), 1);
    cluster.kill(&[B]);
    cluster.start(&[B]).await;
    assert_eq!(client.recover(next).await, Ok(10));
}

#[tokio::test]
async fn the_copies_on_a_bookie_that_is_gone_are_made_again_on_another() {
    let mut cluster = Cluster::new().await;
    let journal = rolling_often(&cluster);
    commit_slowly(&mut journal.create(LOG).await.unwrap(), 0..100).await;
    journal.seal(LOG).await.unwrap();
    cluster.kill(&[A]);
    cluster.start(&[D]).await;
    cluster.wait_until(A, BookieState::Unregistered).await;
    repair(&journal).await;
    cluster.kill(&[B, C]);
    assert_holds(&journal, LOG, 0..100).await;
}

/// Leaves 200 confirmed entries of which only `C` has the second half: `B` was never sent any, and
/// `A` has had its disk damaged.
async fn one_copy_is_enough_after(damage: fn(&Cluster, Node)) {
    let mut cluster = Cluster::new().await;
    let mut writer = cluster.client(&[B]).create(LEDGER, "test").await.unwrap();
    confirm(&mut writer, 0..100).await;
    cluster.back_up(A);
    confirm(&mut writer, 100..200).await;
    cluster.kill(&[A]);
    damage(&cluster, A);
    cluster.start(&[A]).await;

    let error = cluster.client(&[C]).recover(LEDGER).await.unwrap_err();
    assert!(error.to_string().contains("cannot be known"), "{error}");
    let client = cluster.client(&[]);
    assert_eq!(client.recover(LEDGER).await, Ok(200));
    assert_eq!(client.repair(&[LEDGER]).await.unwrap().repaired, 1);
    for others in [[B, C], [A, C]] {
        let read = cluster.client(&others).read(LEDGER, 0..200).await;
        assert_eq!(read, Ok((0..200).map(entry).collect()));
    }
}

#[tokio::test]
async fn an_old_disk_and_a_lagging_bookie_do_not_shorten_a_ledger() {
    one_copy_is_enough_after(Cluster::restore).await;
}

#[tokio::test]
async fn an_empty_disk_and_a_lagging_bookie_do_not_shorten_a_ledger() {
    one_copy_is_enough_after(Cluster::wipe).await;
}

/// The machine that never returns shared one ledger with `A` alone, and another with both others.
#[tokio::test]
async fn after_a_power_cut_an_empty_bookie_stands_in_for_a_machine_that_never_returns() {
    let mut cluster = Cluster::new().await;
    let ledgers = [LEDGER, LedgerId::new(2)];
    confirm(&mut full_ledger(&cluster).await, 0..100).await;
    confirm(&mut cluster.client(&[B]).create(ledgers[1], "two").await.unwrap(), 0..100).await;
    cluster.kill(&[&[A, B, C][..], &METADATA].concat());
    cluster.wipe(C);
    cluster.start(&[&[A, B][..], &METADATA].concat()).await;

    let client = cluster.client(&[]);
    for id in ledgers {
        let says_how = || async {
            let error = client.recover(id).await.unwrap_err().to_string();
            error.contains(&cluster.address(C)) && error.contains("with an empty disk")
        };
        eventually("the missing node to be named", says_how).await;
    }
    cluster.start(&[C]).await;
    for id in ledgers {
        eventually("a seal", || async { client.recover(id).await.is_ok() }).await;
    }
    let is_whole = || async { client.repair(&ledgers).await == Ok(Default::default()) };
    eventually("three copies", is_whole).await;
    for id in ledgers {
        let read = || async { cluster.client(&[A, B]).read(id, 0..100).await };
        eventually("a read", || async { read().await.is_ok() }).await;
        assert_eq!(read().await, Ok((0..100).map(entry).collect()));
    }
}

#[tokio::test]
async fn a_bookie_whose_index_or_mark_is_damaged_sets_its_disk_aside_and_is_refilled() {
    let mut cluster = Cluster::new().await;
    let journal = cluster.journal();
    commit(&mut journal.create(LOG).await.unwrap(), 0..100).await;
    eventually("a seal", || async { journal.seal(LOG).await == Ok(positions(0..100)) }).await;
    for (node, file, bytes) in [(A, "locations/CURRENT", [0; 16]), (B, "lastMark", [1; 16])] {
        repair(&journal).await;
        cluster.kill(&[node]);
        let (disk, file) = (cluster.path(node, "disk"), format!("ledgers/current/{file}"));
        fs::write(disk.join(&file), bytes).unwrap();
        cluster.start(&[node]).await;
        assert_eq!(fs::read(disk.join("set-aside/1").join(file)).unwrap(), bytes);
    }
    repair(&journal).await;
    cluster.kill(&[B, C]);
    assert_holds(&journal, LOG, 0..100).await;
}

#[tokio::test]
async fn bookies_without_their_disks_end_no_ledger_until_those_are_back_or_an_operator_says_so() {
    let mut cluster = Cluster::new().await;
    let (client, later) = (cluster.client(&[]), LedgerId::new(2));
    let swap_disks = async |cluster: &mut Cluster| {
        cluster.kill(&[A, B, C]);
        [A, B, C].into_iter().for_each(|node| cluster.swap_disk(node));
        cluster.start(&[A, B, C]).await;
    };
    let assert_waits = async |id| {
        let error = client.recover(id).await.unwrap_err().to_string();
        assert!(error.contains("the earlier disk of"), "{error}");
    };
    confirm(&mut full_ledger(&cluster).await, 0..40).await;
    swap_disks(&mut cluster).await;
    assert_waits(LEDGER).await;
    confirm(&mut client.create(later, "later").await.unwrap(), 0..5).await;
    let journal = cluster.journal();
    commit(&mut journal.create(LOG).await.unwrap(), 0..5).await;

    swap_disks(&mut cluster).await;
    assert_eq!(client.recover(LEDGER).await, Ok(40));
    assert_waits(later).await;
    // Nobody need know where a log ends to delete it.
    assert!(journal.seal(LOG).await.is_err());
    assert_eq!(journal.delete(LOG).await, Ok(()));

    cluster.bookie_flags = &["--trust-disk"];
    cluster.kill(&[A, B, C]);
    cluster.start(&[A, B, C]).await;
    assert_eq!(client.recover(later).await, Ok(0));
}

#[tokio::test]
async fn zombie_cannot_append_through_a_bookie_that_forgot_the_fence() {
    let mut cluster = Cluster::new().await;
    let mut zombie = full_ledger(&cluster).await;
    confirm(&mut zombie, 0..10).await;
    cluster.back_up(A);
    assert_eq!(cluster.client(&[C]).recover(LEDGER).await, Ok(10));

    // Neither of the bookies that now run knows of the fence.
    cluster.kill(&[A, B]);
    cluster.restore(A);
    cluster.start(&[A]).await;
    zombie.append(entry(10));
    assert_eq!(outcome(&mut zombie).await, Event::Broken);
}

#[tokio::test]
async fn bookies_free_a_deleted_ledger_and_still_refuse_its_zombie() {
    const MIB: u64 = 1 << 20;
    let cluster = Cluster::new().await;
    let mut zombie = full_ledger(&cluster).await;
    for entries in 1..=48 {
        zombie.append(vec![7; 1 << 20].into());
        assert_eq!(outcome(&mut zombie).await, Event::Confirmed(entries));
    }
    let client = cluster.client(&[]);
    assert_eq!(client.recover(LEDGER).await, Ok(48));
    assert_eq!(client.repair(&[LEDGER]).await.unwrap().repaired, 1);
    let stored = || [A, B, C].map(|node| cluster.stored_bytes(node));
    eventually("a flush", || async { stored().iter().all(|&bytes| bytes >= 48 * MIB) }).await;

    client.delete(LEDGER).await.unwrap();
    // The file that a bookie is still writing to stays.
    eventually("a collection", || async { stored().iter().all(|&bytes| bytes < 32 * MIB) }).await;
    zombie.append(entry(48));
    assert_eq!(outcome(&mut zombie).await, Event::Fenced);
}

/// Fills more than one of every bookie's entry logs with `LEDGER`, and waits for `remove` to free it.
async fn await_collection<T>(cluster: &Cluster, remove: impl Future<Output = T>) -> T {
    const MIB: u64 = 1 << 20;
    let (client, mut writer) = (cluster.client(&[]), full_ledger(cluster).await);
    for entries in 1..=48 {
        writer.append(vec![7; 1 << 20].into());
        assert_eq!(outcome(&mut writer).await, Event::Confirmed(entries));
    }
    eventually("a seal", || async { client.recover(LEDGER).await == Ok(48) }).await;
    let is_whole = || async { client.repair(&[LEDGER]).await == Ok(Default::default()) };
    eventually("three copies", is_whole).await;
    let stored = || [A, B, C].map(|node| cluster.stored_bytes(node));
    eventually("a flush", || async { stored().iter().all(|&bytes| bytes >= 48 * MIB) }).await;
    let removed = remove.await;
    eventually("a collection", || async { stored().iter().all(|&bytes| bytes < 32 * MIB) }).await;
    removed
}

#[tokio::test]
async fn a_collection_leaves_a_ledger_that_is_merely_missing_from_the_metadata() {
    let cluster = Cluster::new().await;
    while_vouching(&cluster, assert_orphan_is_kept(&cluster)).await;
}

#[tokio::test]
async fn a_ledger_outlasts_its_grace_while_no_leader_vouches_for_the_metadata() {
    let cluster = Cluster::with_bookie_flags(&["--orphan-grace-ms=0"]).await;
    cluster.catalog().vouch().await.unwrap();
    assert_orphan_is_kept(&cluster).await;
}

/// To the writer its ledger is seconds old, as if its clock had stood still for the bookies' six days.
#[tokio::test]
async fn bookies_stop_confirming_an_old_writers_entries_by_their_own_clocks() {
    let cluster = Cluster::with_bookie_flags(&["--set=connectionLifetimeMs=3000"]).await;
    let mut writer = cluster.client(&[]).create(LEDGER, "zombie").await.unwrap();
    let refusal = async {
        loop {
            writer.append("entry".into());
            if poll_fn(|cx| writer.poll_event(cx)).await == Event::Broken {
                break;
            }
        }
    };
    in_time("a refusal", refusal).await;
}

/// As a leader with custody does.
async fn while_vouching(cluster: &Cluster, work: impl Future) {
    let catalog = cluster.catalog();
    let vouch = async {
        loop {
            _ = catalog.vouch().await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    tokio::select! {
        _ = work => {}
        () = vouch => {}
    }
}

async fn assert_orphan_is_kept(cluster: &Cluster) {
    let (client, orphan) = (cluster.client(&[]), LedgerId::new(7));
    let remove = async {
        confirm(&mut client.create(orphan, "orphan").await.unwrap(), 0..10).await;
        let metadata = cluster.lose_metadata(orphan).await;
        client.delete(LEDGER).await.map(|()| metadata).unwrap()
    };
    let metadata = await_collection(cluster, remove).await;

    cluster.catalog().put(orphan, metadata, None, &[]).await.unwrap();
    assert_eq!(client.recover(orphan).await, Ok(10));
    assert_eq!(client.read(orphan, 0..10).await, Ok((0..10).map(entry).collect()));
}

#[tokio::test]
async fn a_ledger_that_is_missing_from_the_metadata_goes_after_its_grace() {
    let cluster = Cluster::with_bookie_flags(&["--orphan-grace-ms=0"]).await;
    while_vouching(&cluster, await_collection(&cluster, cluster.lose_metadata(LEDGER))).await;
}

#[tokio::test]
async fn appends_outlive_zookeeper_and_logs_outlive_the_death_of_every_node() {
    let mut cluster = Cluster::new().await;
    let journal = rolling_often(&cluster);
    let mut survivor = journal.create(LOG).await.unwrap();
    let mut victim = journal.create(Boot(2)).await.unwrap();
    commit_slowly(&mut victim, 0..50).await;

    cluster.kill(&METADATA);
    commit_slowly(&mut survivor, 0..100).await;
    commit_slowly(&mut victim, 50..100).await;
    drop(victim);
    cluster.kill(&[A, B, C]);
    append(&mut survivor, 100..110);
    assert!(matches!(journal.seal(Boot(2)).await, Err(Error::Unavailable(_))));

    cluster.start(&[&[A, B, C][..], &METADATA].concat()).await;
    assert_eq!(journal.seal(Boot(2)).await, Ok(positions(0..100)));
    assert_holds(&journal, Boot(2), 0..100).await;
    assert!(in_time("a commit", survivor.committed()).await.unwrap() > Position(100));
    commit(&mut survivor, 110..120).await;
    assert_holds(&journal, LOG, 0..120).await;
}

#[tokio::test]
async fn bookies_write_into_logs_without_holes_and_replay_them_after_a_crash() {
    let mut cluster = Cluster::new().await;
    confirm(&mut full_ledger(&cluster).await, 0..100).await;
    assert!(
        matches!(cluster.log_blocks_bytes(A)[..], [bytes] if bytes >= 32 << 20),
        "run `make deps`"
    );
    cluster.kill(&[A, B, C]);
    cluster.start(&[A, B, C]).await;
    assert_eq!(cluster.client(&[]).recover(LEDGER).await, Ok(100));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn a_reader_that_freezes_keeps_nobody_else_from_the_same_ledger() {
    let cluster = Cluster::new().await;
    let mut writer = full_ledger(&cluster).await;
    writer.append(vec![1; 1 << 20].into());
    assert!(matches!(outcome(&mut writer).await, Event::Confirmed(1)));

    // Urgent reads of that entry, in version 2 of the protocol, for more than a socket holds.
    let mut request = vec![0, 0, 0, 40, 2, 7, 0, 4];
    [1 << 40, 0, 0].into_iter().for_each(|field| request.put_u64(field));
    request.put_u32(1);
    request.put_u64(2 << 20);
    let frozen = [A, B, C].map(|node| {
        let mut stream = TcpStream::connect(cluster.address(node)).unwrap();
        stream.write_all(&request.repeat(64)).unwrap();
        stream
    });
    frozen.iter().for_each(|stream| _ = stream.peek(&mut [0]));

    let client = cluster.client(&[]);
    let is_read = || async { client.read(LEDGER, 0..1).await.is_ok_and(|it| it.len() == 1) };
    eventually("another client to read the entry", is_read).await;
}
