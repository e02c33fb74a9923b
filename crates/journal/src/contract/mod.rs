//! The tests that a journal must pass on every backend, for crates that can start one.

mod cases;
mod faults;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::{Boot, Position};
use futures::future::try_join_all;
use tokio::time::{sleep, timeout};

use self::faults::Rig;
use crate::{Journal, Ledgers, LogWriter};

const ENTRY_BYTES: usize = 100;

macro_rules! spawn_cases {
    ($ledgers:ident, [$($case:ident,)*]) => {
        [$(tokio::spawn(in_time(stringify!($case), cases::$case(Rig::new($ledgers.clone())))),)*]
    };
}

/// Runs every case on `ledgers`, all at once.
pub async fn check(ledgers: Arc<dyn Ledgers>) {
    let cases = spawn_cases!(
        ledgers,
        [
            entries_come_back_in_order_live_and_sealed,
            the_largest_and_the_smallest_entry_fit,
            appends_racing_several_sealers_all_lie_before_one_end,
            an_absent_log_is_not_taken_for_an_empty_one,
            a_log_sealed_before_it_has_a_ledger_cannot_be_created,
            a_log_has_one_writer_for_life,
            zombie_cannot_append_after_its_log_is_deleted,
            zombie_cannot_escape_into_a_new_ledger,
            zombie_cannot_revive_a_log_of_which_no_trace_is_left,
            entries_beyond_a_hole_are_neither_committed_nor_sealed_in,
            a_broken_ledger_costs_no_entry,
            appends_go_on_while_the_metadata_store_is_down,
            writes_to_the_chain_whose_answers_are_lost_do_no_harm,
            trimming_beside_a_live_writer_deletes_only_what_is_not_kept,
            a_ledger_reads_up_to_its_end_and_keeps_its_fenced_length,
        ]
    );
    try_join_all(cases).await.expect("a case failed");
}

/// The entry that tests put at `position`.
pub fn entry(position: u64) -> Bytes {
    format!("{position:>ENTRY_BYTES$}").into()
}

/// `range`, as positions.
pub fn positions(range: Range<u64>) -> Range<Position> {
    Position(range.start)..Position(range.end)
}

/// Appends the entries of `range`, which must be the writer's next.
pub fn append(writer: &mut LogWriter, range: Range<u64>) {
    range.for_each(|position| assert_eq!(writer.append(entry(position)), Position(position)));
}

/// Appends the entries of `range`, and waits until they are durable.
pub async fn commit(writer: &mut LogWriter, range: Range<u64>) {
    append(writer, range.clone());
    in_time("a commit", async { while writer.committed().await.unwrap() < Position(range.end) {} })
        .await;
}

/// Checks that `range` reads back as it was appended.
pub async fn assert_holds(journal: &Journal, log: Boot, range: Range<u64>) {
    let read = journal.read(log, positions(range.clone())).await.unwrap();
    assert_eq!(read, range.map(entry).collect::<Vec<_>>());
}

/// Waits until `condition`, which `what` describes, holds.
pub async fn eventually<F: Future<Output = bool>>(what: &str, mut condition: impl FnMut() -> F) {
    in_time(what, async {
        while !condition().await {
            sleep(Duration::from_millis(10)).await;
        }
    })
    .await;
}

/// Turns a hang into a failure.
pub async fn in_time<T>(what: &str, work: impl Future<Output = T>) -> T {
    let outcome = timeout(Duration::from_secs(120), work).await;
    outcome.unwrap_or_else(|_| panic!("gave up waiting for: {what}"))
}

#[cfg(test)]
mod tests {
    use driftwood_bookkeeper::simulated::Simulated;

    use super::*;
    use crate::BookKeeper;

    #[tokio::test(start_paused = true)]
    async fn pauses_of_single_bookies_do_not_add_up_while_the_metadata_is_down() {
        let cluster = Simulated::new(3, 0);
        let rig = Rig::new(Arc::new(BookKeeper::new(cluster.client())));
        let mut writer = rig.writer().await;
        rig.faults.lock().metadata_down = true;
        for (next, bookie) in (0..9).zip(cluster.bookies().iter().cycle()) {
            bookie.set_paused(true);
            commit(&mut writer, next..next + 1).await;
            sleep(Duration::from_secs(6)).await;
            bookie.set_paused(false);
            sleep(Duration::from_secs(1)).await;
        }
        rig.assert_holds(0..9).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_writers_process_reads_on_into_its_spare_with_no_lookup_while_the_metadata_is_down() {
        let cluster = Simulated::new(3, 0);
        let rig = Rig::new(Arc::new(BookKeeper::new(cluster.client())));
        let mut writer = rig.writer().await;
        rig.faults.lock().metadata_down = true;
        let end = 2 * faults::LEDGER_ENTRIES;
        for next in 0..end {
            commit(&mut writer, next..next + 1).await;
        }
        sleep(Duration::from_secs(5)).await;
        let lookups = cluster.lookup_count();
        assert_holds(&rig.faulty, rig.log, end - 1..end).await;
        assert_eq!(cluster.lookup_count(), lookups);
    }
}
