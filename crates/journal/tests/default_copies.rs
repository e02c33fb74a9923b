//! How many copies ledgers get if the journal's URL does not say, on simulated bookies in virtual time.

use std::sync::Arc;
use std::time::Duration;

use driftwood_bookkeeper::simulated::Simulated;
use driftwood_bookkeeper::{Copies, LedgerId, Rack};
use driftwood_encryption::Keys;
use driftwood_journal::contract::{assert_holds, commit, positions};
use driftwood_journal::{BookKeeper, Journal, LogWriter, Redundancy};
use driftwood_protocol::Boot;
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

const LOG: Boot = Boot(1);

struct Rig {
    cluster: Arc<Simulated>,
    journal: Journal,
}

impl Rig {
    /// Each letter is the rack of a bookie.
    fn new(racks: &str, copies: Option<Copies>, seed: u64) -> Self {
        let racks = racks.chars().map(|it| Rack { zone: None, name: it.into() });
        Self::in_racks(racks, copies, seed)
    }

    /// Each letter is the zone of a bookie that has a rack to itself, and `-` is no zone.
    fn in_zones(zones: &str, copies: Option<Copies>, seed: u64) -> Self {
        let rack = |(n, zone): (usize, char)| Rack {
            zone: (zone != '-').then(|| zone.into()),
            name: n.to_string(),
        };
        Self::in_racks(zones.char_indices().map(rack), copies, seed)
    }

    fn in_racks(racks: impl Iterator<Item = Rack>, copies: Option<Copies>, seed: u64) -> Self {
        let cluster = Simulated::in_racks(racks, seed);
        let ledgers = Arc::new(BookKeeper::new(cluster.client().with_copies(copies)));
        let metadata = Arc::new(driftwood_metadata::Memory::new());
        Self { cluster, journal: Journal::new(ledgers, metadata, Keys::for_tests()) }
    }

    fn kill(&self, bookies: impl IntoIterator<Item = usize>) {
        bookies.into_iter().for_each(|it| self.cluster.bookies()[it].kill());
    }

    async fn write(&self) -> LogWriter {
        let mut writer = self.journal.create(LOG).await.unwrap();
        commit(&mut writer, 0..10).await;
        writer
    }

    async fn turns_green(&self) -> bool {
        let mut repair = None;
        for _ in 0..20 {
            sleep(Duration::from_secs(3)).await;
            repair = self.journal.repair().await.ok();
        }
        repair == Some(Redundancy::default())
            && self.journal.missing_copies().await.unwrap().is_empty()
    }

    async fn seals_at(&self, end: u64) -> bool {
        for _ in 0..10 {
            if let Ok(kept) = self.journal.seal(LOG).await {
                assert_eq!(kept, positions(0..end));
                assert_holds(&self.journal, LOG, 0..end).await;
                return true;
            }
        }
        false
    }

    async fn seals_after_two_faults(&self, down: usize, restarted: usize, end: u64) -> bool {
        self.kill([down, restarted]);
        self.cluster.bookies()[restarted].start();
        self.seals_at(end).await
    }
}

#[tokio::test(start_paused = true)]
async fn among_five_bookies_one_down_and_another_restarted_block_no_seal() {
    for (seed, (down, restarted)) in (0..).zip((0..25).map(|n| (n / 5, n % 5))) {
        let rig = Rig::new("aabbc", None, seed);
        drop(rig.write().await);
        assert!(rig.seals_after_two_faults(down, restarted, 10).await, "in seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_bookie_that_is_down_counts_among_the_five() {
    for (seed, down) in (0..12).zip((0..4).cycle()) {
        let rig = Rig::new("abcde", None, seed);
        rig.kill([4]);
        drop(rig.write().await);
        assert!(rig.seals_after_two_faults(down, (down + 1) % 4, 10).await, "in seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_goes_on_and_turns_green_as_its_cluster_shrinks_and_has_five_copies_once_that_grows()
{
    for seed in 0..10 {
        let rig = Rig::new("abcde", None, seed);
        let mut writer = rig.write().await;
        for (gone, next) in [(4, 10), (3, 20), (2, 30)] {
            rig.kill([gone]);
            commit(&mut writer, next..next + 10).await;
            assert_eq!(rig.turns_green().await, gone > 2, "in seed {seed}, without {gone}");
        }
        rig.cluster.bookies()[2].start();
        assert!(rig.turns_green().await, "in seed {seed}");
        rig.cluster.bookies().iter().for_each(|it| it.start());
        assert!(rig.turns_green().await, "in seed {seed}");
        commit(&mut writer, 40..50).await;
        drop(writer);
        assert!(rig.seals_after_two_faults(0, 1, 50).await, "in seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn no_loss_of_a_rack_blocks_a_seal_that_three_copies_would_allow() {
    for racks in ["abcde", "aabbc", "aaabc", "aaaab", "aaabb", "aabcd", "aaaabc", "aabbcc"] {
        for down in (0..1_u64 << racks.len()).filter(|it| it.count_ones() <= 3) {
            for lost in "abc".chars() {
                let seals = async |copies| {
                    let rig = Rig::new(racks, copies, down);
                    rig.kill((0..racks.len()).filter(|it| down >> it & 1 == 1));
                    drop(rig.write().await);
                    rig.kill(racks.match_indices(lost).map(|(it, _)| it));
                    rig.seals_at(10).await
                };
                let (three, default) = (seals(Some(Copies::Three)).await, seals(None).await);
                assert!(default || !three, "{racks} without {down:b}, and then rack {lost}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn no_ledger_stays_short_of_a_copy_because_bookies_were_slow_as_it_was_made() {
    let mut stuck = Vec::new();
    for zones in ["---ww", "eeeww", "eeeeww", "eeewww", "aaabc", "aabbc", "-----"] {
        for slow in (1..1_u64 << zones.len()).filter(|it| it.count_ones() <= 2) {
            for copies in [None, Some(Copies::Five)] {
                let rig = Rig::in_zones(zones, copies, slow);
                let bookies = rig.cluster.bookies();
                (0..).zip(bookies).for_each(|(n, it)| it.set_paused(slow >> n & 1 == 1));
                // Placement depends on a ledger's id, so it takes several logs to meet each case.
                let logs = (1..=4).map(|log| rig.journal.create(Boot(log)));
                let _writers = try_join_all(logs).await.unwrap();
                sleep(Duration::from_secs(2)).await;
                bookies.iter().for_each(|it| it.set_paused(false));
                if !rig.turns_green().await {
                    stuck.push(format!("{zones} with {slow:b} slow and {copies:?} copies"));
                }
            }
        }
    }
    assert!(stuck.is_empty(), "{stuck:#?}");
}

#[tokio::test(start_paused = true)]
async fn writers_settle_on_their_ledgers_while_bookies_stay_slow_or_down() {
    for zones in ["eeeww", "eeeeww", "aabbc", "-----"] {
        for away in (0..1_u64 << zones.len()).filter(|it| it.count_ones() <= 2) {
            for is_slow in [false, true] {
                let rig = Rig::in_zones(zones, None, away);
                let logs = (1..=4).map(|log| rig.journal.create(Boot(log)));
                for bookie in (0..zones.len()).filter(|it| away >> it & 1 == 1) {
                    match is_slow {
                        true => rig.cluster.bookies()[bookie].set_paused(true),
                        false => rig.kill([bookie]),
                    }
                }
                let _writers = try_join_all(logs).await.unwrap();
                sleep(Duration::from_secs(30)).await;
                let settled = rig.cluster.ledger_count();
                sleep(Duration::from_secs(60)).await;
                assert_eq!(rig.cluster.ledger_count(), settled, "{zones} without {away:b}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn once_nothing_is_missed_after_a_restart_any_two_of_five_may_be_down() {
    for (seed, down) in (0..).zip([[0, 1], [1, 2], [2, 3], [3, 4], [1, 4]]) {
        let rig = Rig::new("aabbc", None, seed);
        rig.kill([0]);
        let mut writer = rig.write().await;
        let until_green = async {
            sleep(Duration::from_secs(5)).await;
            rig.cluster.bookies()[0].start();
            while !rig.journal.missing_copies().await.is_ok_and(|it| it.is_empty()) {
                sleep(Duration::from_secs(1)).await;
            }
        };
        let writing = async { while writer.committed().await.is_ok() {} };
        tokio::select! {
            () = writing => panic!("the log was sealed"),
            green = tokio::time::timeout(Duration::from_mins(1), until_green) => green.unwrap(),
        }
        drop(writer);
        rig.kill(down);
        assert!(rig.seals_at(10).await, "in seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_copies_of_a_full_fleets_ledgers_are_counted_in_the_time_that_status_has() {
    let cluster = Simulated::new(3, 0);
    let (client, ids) = (cluster.client(), Vec::from_iter((0..12_000).map(LedgerId::new)));
    let mut writers = Vec::new();
    for &id in ids.iter().step_by(100) {
        // The simulated catalog loses some answers.
        while client.create(id, "test").await.map(|it| writers.push(it)).is_err() {}
    }
    cluster.bookies()[0].kill();
    cluster.bookies()[0].start();
    let missing = timeout(Duration::from_secs(2), client.missing_copies(&ids)).await;
    assert_eq!(missing, Ok(Ok([("bookie-0:3181".to_owned(), 120)].into())));
}
