//! The journal and the BookKeeper client, unchanged, on simulated bookies in virtual time.
//!
//! A writer appends while bookies are paused, lose power, and come back, one of them with old and
//! empty disks. At some point two sealers race. Then all faults end, and nothing that was committed
//! may be missing.
//!
//! `SEEDS=17..18 cargo test -p driftwood-journal --test simulation` runs other seeds.

use std::io::Write;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use driftwood_bookkeeper::simulated::Simulated;
use driftwood_encryption::Keys;
use driftwood_journal::contract::{append, assert_holds, commit, entry, in_time, positions};
use driftwood_journal::{BookKeeper, Error, Journal, Redundancy, Rolling};
use driftwood_protocol::{Boot, Position};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio::time::{Instant, interval, sleep};

const LOG: Boot = Boot(1);
const MAX_IN_FLIGHT: u64 = 40;

#[test]
fn no_committed_entry_is_lost_whatever_happens_to_the_bookies() {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..1000".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let outcome = std::panic::catch_unwind(|| play(seed));
        assert!(outcome.is_ok(), "to see it again, set SEEDS={seed}..{}", seed + 1);
    }
}

#[test]
fn a_seed_plays_out_the_same_every_time() {
    (0..20).for_each(|seed| assert_eq!(play(seed), play(seed)));
}

#[tokio::test(start_paused = true)]
async fn whenever_a_writer_dies_and_whenever_its_log_is_deleted_no_ledger_is_left() {
    for (seed, life_ms, deleted_at_ms) in (0..400).map(|seed| (seed, seed % 20, seed / 20)) {
        let cluster = Simulated::new(3, seed);
        let ledgers = Arc::new(BookKeeper::new(cluster.client()));
        let journal =
            Journal::new(ledgers, Arc::new(driftwood_metadata::Memory::new()), Keys::for_tests());
        let live = tokio::time::timeout(Duration::from_millis(life_ms), async {
            let _writer = journal.create(LOG).await;
            std::future::pending::<()>().await;
        });
        let delete_listed = async || {
            for log in journal.logs().await.unwrap() {
                while journal.delete(log).await.is_err() {}
            }
        };
        _ = tokio::join!(live, async {
            sleep(Duration::from_millis(deleted_at_ms)).await;
            delete_listed().await;
        });
        delete_listed().await;
        journal.sweep(LOG).await.unwrap();
        assert_eq!(cluster.ledger_count(), 0, "in seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn copies_that_go_bad_on_running_bookies_are_replaced_though_nobody_reads_them() {
    let cluster = Simulated::new(3, 0);
    let ledgers = Arc::new(BookKeeper::new(cluster.client()));
    let journal =
        Journal::new(ledgers, Arc::new(driftwood_metadata::Memory::new()), Keys::for_tests());
    commit(&mut journal.create(LOG).await.unwrap(), 0..600).await;
    let log = seal(journal.clone()).await;
    while journal.repair().await != Ok(Redundancy::default()) {}
    for bookie in cluster.bookies() {
        bookie.corrupt();
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(3700) {
            assert_eq!(journal.repair().await.unwrap().degraded, 0);
            sleep(Duration::from_secs(5)).await;
        }
    }
    cluster.bookies()[1..].iter().for_each(|bookie| bookie.kill());
    assert_holds(&journal, LOG, 0..log.end.0).await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_began_while_one_rack_was_slow_outlives_another_rack() {
    for seed in 0..20 {
        // The first and the last share a rack.
        let cluster = Simulated::new(4, seed);
        let ledgers = Arc::new(BookKeeper::new(cluster.client()));
        let journal =
            Journal::new(ledgers, Arc::new(driftwood_metadata::Memory::new()), Keys::for_tests());
        let [first, slow, _, last] = cluster.bookies() else { unreachable!() };
        slow.set_paused(true);
        commit(&mut journal.create(LOG).await.unwrap(), 0..10).await;
        slow.set_paused(false);
        [first, last].into_iter().for_each(|bookie| bookie.kill());
        assert_eq!(journal.seal(LOG).await, Ok(positions(0..10)), "in seed {seed}");
        assert_holds(&journal, LOG, 0..10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn expected_failure_a_log_that_began_while_one_rack_was_gone_outlives_another_rack() {
    let cluster = Simulated::new(4, 0);
    let ledgers = Arc::new(BookKeeper::new(cluster.client()));
    let journal =
        Journal::new(ledgers, Arc::new(driftwood_metadata::Memory::new()), Keys::for_tests());
    let [first, gone, _, last] = cluster.bookies() else { unreachable!() };
    gone.kill();
    let mut writer = journal.create(LOG).await.unwrap();
    commit(&mut writer, 0..10).await;
    gone.start();
    sleep(Duration::from_secs(30)).await;
    while journal.repair().await != Ok(Redundancy::default()) {}
    [first, last].into_iter().for_each(|bookie| bookie.kill());
    let verdict = match journal.seal(LOG).await {
        Ok(_) => "it does not show, so it may have been fixed".to_owned(),
        Err(error) => error.to_string(),
    };
    // Unlike `eprintln!`, this is shown for a test that passes.
    _ = writeln!(std::io::stderr(), "EXPECTED FAILURE, two copies stay in one rack: {verdict}");
}

/// Returns where the log ended, and how long everything took.
fn play(seed: u64) -> (Position, Duration) {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        let began = Instant::now();
        (in_time("the run to end", run(seed)).await, began.elapsed())
    })
}

async fn run(seed: u64) -> Position {
    let mut rng = StdRng::seed_from_u64(seed);
    let cluster = Simulated::new(rng.random_range(3..=4), seed);
    let metadata = Arc::new(driftwood_metadata::Memory::new());
    let rolling = Rolling { full_bytes: rng.random_range(500..50_000), ..Rolling::default() };
    let process = || {
        let ledgers = Arc::new(BookKeeper::new(cluster.client()));
        Journal::new(ledgers, metadata.clone(), Keys::for_tests()).with_rolling(rolling)
    };

    let (progress, committed) = watch::channel(Position(0));
    let writer = tokio::spawn(write(process(), progress));
    let bystander = tokio::spawn(read_and_repair(process(), committed.clone()));
    let mut faults = Faults { cluster: &cluster, rng, pace_ms: 10 << (seed % 8) };
    faults.deal(1..20).await;

    let seen_before_sealing = *committed.borrow();
    let sealers = [(); 2].map(|()| tokio::spawn(seal(process())));
    faults.deal(0..12).await;
    faults.end();

    let [first, second] = futures::future::try_join_all(sealers).await.unwrap().try_into().unwrap();
    assert_eq!(first, second);
    writer.await.unwrap();
    bystander.await.unwrap();
    assert!(
        seen_before_sealing.max(*committed.borrow()) <= first.end,
        "committed entries were cut off"
    );

    // After repair, every entry can be had with any two bookies gone.
    let journal = process();
    while journal.repair().await != Ok(Redundancy::default()) {}
    let spared = faults.rng.random_range(0..cluster.bookies().len());
    let others = cluster.bookies().iter().enumerate().filter(|(n, _)| *n != spared);
    others.take(2).for_each(|(_, bookie)| bookie.kill());
    assert_holds(&journal, LOG, 0..first.end.0).await;

    while journal.delete(LOG).await.is_err() {}
    assert_eq!(cluster.ledger_count(), 0, "a ledger was left behind");
    first.end
}

struct Faults<'a> {
    cluster: &'a Simulated,
    rng: StdRng,
    /// The longest time between two faults.
    pace_ms: u64,
}

impl Faults<'_> {
    async fn deal(&mut self, count: Range<usize>) {
        let bookies = self.cluster.bookies();
        for _ in 0..self.rng.random_range(count) {
            sleep(Duration::from_millis(self.rng.random_range(0..self.pace_ms))).await;
            let any = &bookies[self.rng.random_range(0..bookies.len())];
            match self.rng.random_range(0..10) {
                0 => any.kill(),
                1 => {
                    any.kill();
                    any.start();
                }
                2 | 3 => any.set_paused(true),
                4 => any.set_paused(false),
                5 => any.start(),
                6 => bookies[0].back_up(),
                7 | 8 => {
                    bookies[0].restore();
                    bookies[0].start();
                }
                _ => self.end(),
            }
        }
    }

    fn end(&self) {
        for bookie in self.cluster.bookies() {
            bookie.set_paused(false);
            bookie.start();
        }
    }
}

/// Appends until the log is sealed.
async fn write(journal: Journal, progress: watch::Sender<Position>) {
    let Ok(mut writer) = journal.create(LOG).await else { return };
    let (mut ticks, mut next) = (interval(Duration::from_millis(7)), 0);
    loop {
        let has_room = next < progress.borrow().0 + MAX_IN_FLIGHT;
        tokio::select! {
            biased;
            committed = writer.committed() => match committed {
                Ok(committed) => assert!(progress.send_replace(committed) < committed),
                Err(_) => return,
            },
            _ = ticks.tick(), if has_room => {
                append(&mut writer, next..next + 1);
                next += 1;
            }
        }
    }
}

/// Until the writer has ended. These calls may fail, but must not lie or do harm.
async fn read_and_repair(journal: Journal, committed: watch::Receiver<Position>) {
    while committed.has_changed().is_ok() {
        let end = committed.borrow().0;
        let range = end.saturating_sub(30)..end;
        match journal.read(LOG, positions(range.clone())).await {
            Ok(entries) => assert_eq!(entries, range.map(entry).collect::<Vec<_>>()),
            Err(error) => assert!(matches!(error, Error::Unavailable(_)), "{error}"),
        }
        journal.repair().await.ok();
        sleep(Duration::from_millis(200)).await;
    }
}

async fn seal(journal: Journal) -> Range<Position> {
    loop {
        match journal.seal(LOG).await {
            Ok(range) => return range,
            Err(_) => sleep(Duration::from_millis(20)).await,
        }
    }
}
