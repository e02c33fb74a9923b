//! The journal and the BookKeeper client, unchanged, on simulated bookies in virtual time.
//!
//! A writer appends while bookies are paused, lose power, and come back, one of them with old and
//! empty disks. At some point two sealers race. Then all faults end, and nothing that was committed
//! may be missing.
//!
//! `SEEDS=17..18 cargo test -p driftwood-journal --test simulation` runs other seeds.

use std::cell::OnceCell;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use driftwood_bookkeeper::simulated::{Simulated, SimulatedBookie};
use driftwood_bookkeeper::{Copies, Rack};
use driftwood_encryption::Keys;
use driftwood_journal::contract::{append, assert_holds, commit, entry, in_time, positions};
use driftwood_journal::{BookKeeper, Error, Journal, LogWriter, Redundancy, Rolling};
use driftwood_protocol::{Boot, FormatLevel, Position, envelope};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::watch;
use tokio::time::{Instant, interval, sleep};

const LOG: Boot = Boot(1);
const MAX_IN_FLIGHT: u64 = 40;

#[test]
fn no_committed_entry_is_lost_whatever_happens_to_the_bookies() {
    play_seeds(Copies::Three);
}

#[test]
fn with_five_copies_no_committed_entry_is_lost_though_two_bookies_get_old_disks() {
    play_seeds(Copies::Five);
}

fn play_seeds(copies: Copies) {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..1000".into());
    let (first, end) = seeds.split_once("..").expect("SEEDS is FIRST..END");
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let outcome = std::panic::catch_unwind(|| play(seed, copies));
        assert!(outcome.is_ok(), "to see it again, set SEEDS={seed}..{}", seed + 1);
    }
}

#[test]
fn a_seed_plays_out_the_same_every_time() {
    (0..20).for_each(|seed| assert_eq!(play(seed, Copies::Three), play(seed, Copies::Three)));
}

#[tokio::test(start_paused = true)]
async fn a_writers_process_reads_its_last_ledgers_without_the_catalog() {
    let cluster = Simulated::new(3, 0);
    let ledgers = Arc::new(BookKeeper::new(cluster.client()));
    let journal =
        Journal::new(ledgers, Arc::new(driftwood_metadata::Memory::new()), Keys::for_tests())
            .with_rolling(Rolling { full_bytes: 1, ..Rolling::default() });
    let mut writer = journal.create(LOG).await.unwrap();
    for position in 0..2 {
        commit(&mut writer, position..position + 1).await;
        sleep(Duration::from_secs(5)).await;
    }
    assert!(cluster.ledger_count() > 2, "it has finished no ledger");
    let lookups = cluster.lookup_count();
    assert_holds(&journal, LOG, 0..2).await;
    assert_eq!(cluster.lookup_count(), lookups);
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
async fn forged_copies_are_passed_over_and_an_entry_is_corrupt_only_if_no_copy_can_be_good() {
    for (seed, good) in (0..12).zip((0..3).cycle()) {
        let (cluster, [journal, _]) = in_three_zones(3, seed);
        commit(&mut journal.create(LOG).await.unwrap(), 0..600).await;
        seal(journal.clone()).await;
        assert!(is_green_after_repair(&journal).await);
        (1..3).for_each(|it| cluster.bookies()[(good + it) % 3].forge(1 + seed * it as u64));
        assert_holds(&journal, LOG, 0..600).await;

        let (good, read) = (&cluster.bookies()[good], || journal.read(LOG, positions(0..600)));
        good.kill();
        assert!(matches!(read().await, Err(Error::Unavailable(_))), "in seed {seed}");
        good.start();
        good.forge(300);
        assert!(matches!(read().await, Err(Error::Corrupt(_))), "in seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_seal_spreads_no_forged_entry_and_cuts_off_none_that_fails_everywhere() {
    for (seed, forgers) in (0..40).zip([0..1, 1..2, 2..3, 0..3].into_iter().cycle()) {
        let (cluster, [journal, _]) = in_three_zones(3, seed);
        let mut writer = journal.create(LOG).await.unwrap();
        commit(&mut writer, 0..10).await;
        assert!(is_green_after_repair(&journal).await);
        cluster.bookies()[forgers.clone()].iter().for_each(|it| it.forge(1));
        assert_eq!(in_time("a seal", seal(journal.clone())).await, positions(0..10));
        if forgers.len() == 1 {
            assert_holds(&journal, LOG, 0..10).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_header_that_is_forged_on_one_bookie_misleads_no_read_and_no_seal() {
    let header = |start: u64| envelope::wrap(FormatLevel::V1, &start.to_be_bytes());
    for forgery in [b"nonsense".to_vec(), header(3), header(1_000)] {
        for (seed, forger) in (0..24).zip((0..3).cycle()) {
            let (cluster, [journal, _]) = in_three_zones(3, seed);
            let mut writer = journal.create(LOG).await.unwrap();
            // After a second commit the header is known to be confirmed, and a seal does not write it back.
            let end = 10 + seed % 2 * 10;
            for start in (0..end).step_by(10) {
                commit(&mut writer, start..start + 10).await;
            }
            cluster.bookies()[forger].forge_with(0..1, |_| forgery.clone());
            if seed >= 12 {
                assert_holds(&journal, LOG, 0..end).await;
            }
            let sealed = in_time("a seal", seal(journal.clone())).await;
            assert_eq!(sealed, positions(0..end), "in seed {seed}");
            cluster.bookies()[forger].kill();
            assert_holds(&journal, LOG, 0..end).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_seal_waits_for_a_silent_bookie_whether_or_not_an_entry_follows_the_header() {
    // What a read grants the last bookie. Simulated latencies add to some seals, so the quickest tells.
    let wait = Duration::from_millis(40);
    for (end, silent) in [0, 10].into_iter().flat_map(|end| (0..3).map(move |it| (end, it))) {
        let mut quickest = Duration::MAX;
        for seed in 0..40 {
            let (cluster, [journal, sealer]) = in_three_zones(3, seed);
            let mut writer = journal.create(LOG).await.unwrap();
            append(&mut writer, 0..end);
            sleep(Duration::from_secs(1)).await;
            drop(writer);
            cluster.bookies()[silent].set_paused(true);
            let began = Instant::now();
            assert_eq!(in_time("a seal", seal(sealer)).await, positions(0..end), "in seed {seed}");
            assert!(began.elapsed() < Duration::from_secs(1), "a request timed out in seed {seed}");
            quickest = quickest.min(began.elapsed());
        }
        assert!(quickest < wait, "{end} entries without bookie {silent} took {quickest:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bookie_that_renumbers_an_entry_to_fit_its_forged_header_misleads_no_seal() {
    for (seed, forger) in (0..24).zip((0..3).cycle()) {
        let (cluster, [journal, _]) = in_three_zones(3, seed);
        commit(&mut journal.create(LOG).await.unwrap(), 0..10).await;
        let (forger, fourth) = (&cluster.bookies()[forger], OnceCell::new());
        let stolen = |entry: &[u8]| fourth.get_or_init(|| entry.to_vec()).clone();
        [4..5, 1..2].into_iter().for_each(|entries| forger.forge_with(entries, stolen));
        // It passes for a header from before signatures, or keeps the signature.
        forger.forge_with(0..1, |genuine| {
            let (level, body) = envelope::open(genuine).unwrap();
            match seed < 12 {
                true => envelope::wrap(FormatLevel::V1, &3_u64.to_be_bytes()),
                false => envelope::wrap(level, &[&3_u64.to_be_bytes(), &body[8..]].concat()),
            }
        });
        assert_eq!(
            in_time("a seal", seal(journal.clone())).await,
            positions(0..10),
            "in seed {seed}"
        );
        assert_holds(&journal, LOG, 0..10).await;
    }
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
        let mut sealed = journal.seal(LOG).await;
        while sealed == Err(Error::Unavailable("the catalog's answer was lost".into())) {
            sealed = journal.seal(LOG).await;
        }
        assert_eq!(sealed, Ok(positions(0..10)), "in seed {seed}");
        assert_holds(&journal, LOG, 0..10).await;
    }
}

/// Six bookies, of which `n` and `n + 3` share a rack. The racks in `gone` are down as the log begins.
async fn log_without(gone: &[usize], seed: u64) -> (Arc<Simulated>, Journal, LogWriter) {
    let cluster = Simulated::new(6, seed);
    let ledgers = Arc::new(BookKeeper::new(cluster.client()));
    let journal =
        Journal::new(ledgers, Arc::new(driftwood_metadata::Memory::new()), Keys::for_tests());
    gone.iter().for_each(|&it| rack(&cluster, it).for_each(|bookie| bookie.kill()));
    let mut writer = journal.create(LOG).await.unwrap();
    commit(&mut writer, 0..10).await;
    (cluster, journal, writer)
}

fn rack(cluster: &Simulated, rack: usize) -> impl Iterator<Item = &Arc<SimulatedBookie>> {
    cluster.bookies().iter().skip(rack).step_by(3)
}

/// Repairs for longer than a writer takes to leave a ledger, and returns whether `status` would be green.
async fn is_green_after_repair(journal: &Journal) -> bool {
    for _ in 0..10 {
        sleep(Duration::from_secs(3)).await;
        journal.repair().await.ok();
    }
    journal.missing_copies().await.unwrap().is_empty()
}

#[tokio::test(start_paused = true)]
async fn a_log_that_began_while_racks_were_gone_is_reported_and_mended_and_outlives_another_rack() {
    for (seed, gone) in (0..20).zip([&[1][..], &[1, 2]].into_iter().cycle()) {
        let (cluster, journal, mut writer) = log_without(gone, seed).await;
        for &it in gone {
            assert!(!is_green_after_repair(&journal).await, "in seed {seed}");
            rack(&cluster, it).for_each(|bookie| bookie.start());
        }
        assert!(is_green_after_repair(&journal).await, "in seed {seed}");
        commit(&mut writer, 10..20).await;
        rack(&cluster, 0).for_each(|bookie| bookie.kill());
        assert_eq!(in_time("a seal", seal(journal.clone())).await, positions(0..20));
        assert_holds(&journal, LOG, 0..20).await;
    }
}

#[tokio::test(start_paused = true)]
async fn while_one_rack_is_gone_no_entry_is_confirmed_by_another_alone() {
    for (seed, lost) in (0..20).zip([0, 2].into_iter().cycle()) {
        let (cluster, journal, mut writer) = log_without(&[1], seed).await;
        let other = || rack(&cluster, 2 - lost);
        other().for_each(|bookie| bookie.set_paused(true));
        append(&mut writer, 10..20);
        let confirmed = tokio::time::timeout(Duration::from_millis(150), writer.committed()).await;
        assert!(confirmed.is_err(), "in seed {seed}");
        drop(writer);
        rack(&cluster, lost).for_each(|bookie| bookie.restore());
        cluster.bookies().iter().for_each(|bookie| bookie.start());
        other().for_each(|bookie| bookie.set_paused(false));
        assert!(in_time("a seal", seal(journal.clone())).await.end >= Position(10));
        assert_holds(&journal, LOG, 0..10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn copies_that_were_made_again_in_a_used_rack_are_reported_and_move_once_their_own_is_back() {
    for seed in 0..20 {
        let (cluster, journal, _) = log_without(&[], seed).await;
        seal(journal.clone()).await;
        rack(&cluster, 1).for_each(|bookie| bookie.restore());
        assert!(!is_green_after_repair(&journal).await, "in seed {seed}");
        rack(&cluster, 1).for_each(|bookie| bookie.start());
        assert!(!journal.missing_copies().await.unwrap().is_empty(), "in seed {seed}");
        assert!(is_green_after_repair(&journal).await, "in seed {seed}");
        rack(&cluster, 0).chain(rack(&cluster, 2)).for_each(|bookie| bookie.kill());
        assert_holds(&journal, LOG, 0..10).await;
    }
}

/// Clients that make three copies and five, of bookies that are dealt over three zones.
fn in_three_zones(bookies: usize, seed: u64) -> (Arc<Simulated>, [Journal; 2]) {
    let rack = |n| Rack { zone: Some(format!("zone-{}", n % 3)), name: format!("rack-{}", n / 3) };
    let cluster = Simulated::in_racks((0..bookies).map(rack), seed);
    let metadata = Arc::new(driftwood_metadata::Memory::new());
    let journals = [Copies::Three, Copies::Five].map(|copies| {
        let ledgers = Arc::new(BookKeeper::new(cluster.client().with_copies(copies)));
        Journal::new(ledgers, metadata.clone(), Keys::for_tests())
    });
    (cluster, journals)
}

#[tokio::test(start_paused = true)]
async fn one_bookie_down_and_another_restarted_block_no_seal_of_five_copies_whoever_seals() {
    for (seed, (down, restarted)) in (0..).zip((0..25).map(|n| (n / 5, n % 5))) {
        let (cluster, [three, five]) = in_three_zones(5, seed);
        commit(&mut five.create(LOG).await.unwrap(), 0..10).await;
        cluster.bookies()[restarted].restore();
        cluster.bookies()[restarted].start();
        cluster.bookies()[down].kill();
        assert_eq!(in_time("a seal", seal(three.clone())).await, positions(0..10));
        assert_holds(&three, LOG, 0..10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_ledger_of_three_copies_keeps_its_quorum_once_new_ones_get_five() {
    let (cluster, [three, five]) = in_three_zones(6, 0);
    commit(&mut three.create(LOG).await.unwrap(), 0..10).await;
    rack(&cluster, 0).for_each(|bookie| bookie.kill());
    assert_eq!(in_time("a seal", seal(five.clone())).await, positions(0..10));
    rack(&cluster, 0).for_each(|bookie| bookie.start());
    assert!(is_green_after_repair(&five).await);
    assert_holds(&five, LOG, 0..10).await;
}

#[tokio::test(start_paused = true)]
async fn a_log_that_began_while_a_zone_was_gone_is_mended_and_outlives_another_zone() {
    for (seed, kind) in (0..40).zip([0, 1].into_iter().cycle()) {
        let (cluster, journals) = in_three_zones(9, seed);
        let (journal, zone) = (&journals[kind], |number| rack(&cluster, number));
        zone(1).for_each(|bookie| bookie.kill());
        let mut writer = journal.create(LOG).await.unwrap();
        commit(&mut writer, 0..10).await;
        assert!(!is_green_after_repair(journal).await, "in seed {seed}");
        zone(1).for_each(|bookie| bookie.start());
        assert!(is_green_after_repair(journal).await, "in seed {seed}");
        zone(0).for_each(|bookie| bookie.restore());
        commit(&mut writer, 10..20).await;
        assert_eq!(in_time("a seal", seal(journal.clone())).await, positions(0..20));
        assert_holds(journal, LOG, 0..20).await;
    }
}

/// Returns where the log ended, and how long everything took.
fn play(seed: u64, copies: Copies) -> (Position, Duration) {
    let mut runtime = tokio::runtime::Builder::new_current_thread();
    runtime.enable_time().start_paused(true).build().unwrap().block_on(async {
        let began = Instant::now();
        (in_time("the run to end", run(seed, copies)).await, began.elapsed())
    })
}

async fn run(seed: u64, copies: Copies) -> Position {
    let mut rng = StdRng::seed_from_u64(seed);
    let cluster = Simulated::new(rng.random_range(copies.count()..=copies.count() + 1), seed);
    let metadata = Arc::new(driftwood_metadata::Memory::new());
    let rolling = Rolling { full_bytes: rng.random_range(500..50_000), ..Rolling::default() };
    let process = || {
        let ledgers = Arc::new(BookKeeper::new(cluster.client().with_copies(copies)));
        Journal::new(ledgers, metadata.clone(), Keys::for_tests()).with_rolling(rolling)
    };

    let (progress, committed) = watch::channel(Position(0));
    let writer = tokio::spawn(write(process(), progress));
    let bystander = tokio::spawn(read_and_repair(process(), committed.clone()));
    let mut faults =
        Faults { cluster: &cluster, rng, forgetful: copies.count() / 2, pace_ms: 10 << (seed % 8) };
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

    // After repair, every entry can be had with all but one of its copies gone.
    let journal = process();
    while journal.repair().await != Ok(Redundancy::default()) {}
    let spared = faults.rng.random_range(0..cluster.bookies().len());
    let others = cluster.bookies().iter().enumerate().filter(|(n, _)| *n != spared);
    others.take(copies.count() - 1).for_each(|(_, bookie)| bookie.kill());
    assert_holds(&journal, LOG, 0..first.end.0).await;

    while journal.delete(LOG).await.is_err() {}
    assert_eq!(cluster.ledger_count(), 0, "a ledger was left behind");
    first.end
}

struct Faults<'a> {
    cluster: &'a Simulated,
    rng: StdRng,
    /// How many of the bookies can get old disks.
    forgetful: usize,
    /// The longest time between two faults.
    pace_ms: u64,
}

impl Faults<'_> {
    async fn deal(&mut self, count: Range<usize>) {
        let bookies = self.cluster.bookies();
        for _ in 0..self.rng.random_range(count) {
            sleep(Duration::from_millis(self.rng.random_range(0..self.pace_ms))).await;
            let drawn = self.rng.random_range(0..bookies.len());
            let (any, forgetful) = (&bookies[drawn], &bookies[drawn % self.forgetful]);
            match self.rng.random_range(0..10) {
                0 => any.kill(),
                1 => {
                    any.kill();
                    any.start();
                }
                2 | 3 => any.set_paused(true),
                4 => any.set_paused(false),
                5 => any.start(),
                6 => forgetful.back_up(),
                7 | 8 => {
                    forgetful.restore();
                    forgetful.start();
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
