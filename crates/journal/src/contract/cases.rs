//! What every backend must do.

use std::future::poll_fn;

use bytes::Bytes;
use driftwood_protocol::Position;
use futures::FutureExt;
use futures::future::join_all;

use super::faults::{LEDGER_ENTRIES, Rig};
use super::{append, commit, entry, eventually, positions};
use crate::{Error, LedgerEvent, MAX_ENTRY_BYTES, Sealed};

pub async fn entries_come_back_in_order_live_and_sealed(rig: Rig) {
    let mut writer = rig.writer().await;
    for start in (0..210).step_by(7) {
        commit(&mut writer, start..start + 7).await;
        rig.assert_holds(start.saturating_sub(20)..start + 7).await;
    }
    commit(&mut writer, 210..2000).await;
    assert_eq!(rig.journal.logs().await, Ok(vec![rig.log]));
    assert_eq!(rig.journal.seal(rig.log).await, Ok(positions(0..2000)));
    rig.assert_holds(0..2000).await;
    rig.assert_holds(5..5).await;
    assert_eq!(
        rig.journal.read(rig.log, positions(1990..u64::MAX)).await,
        Err(Error::Missing { log: rig.log, range: positions(2000..u64::MAX) })
    );
}

pub async fn the_largest_and_the_smallest_entry_fit(rig: Rig) {
    let mut writer = rig.writer().await;
    let large = |byte| Bytes::from(vec![byte; MAX_ENTRY_BYTES]);
    let entries = [Bytes::new(), large(1), large(2), large(3), Bytes::new()];
    for entry in &entries {
        writer.append(entry.clone());
    }
    while writer.committed().await.unwrap() < Position(5) {}
    assert_eq!(rig.journal.seal(rig.log).await, Ok(positions(0..5)));
    assert!(rig.journal.read(rig.log, positions(0..5)).await.unwrap() == entries);
}

pub async fn appends_racing_several_sealers_all_lie_before_one_end(rig: Rig) {
    let mut writer = rig.writer().await;
    commit(&mut writer, 0..5).await;
    let racer = tokio::spawn(async move {
        let (mut next, mut committed) = (5, Position(5));
        loop {
            append(&mut writer, next..committed.0 + 8);
            next = committed.0 + 8;
            match writer.committed().await {
                Ok(position) => committed = position,
                Err(Sealed) => return committed,
            }
        }
    });
    rig.wait_for_ledger(3).await;
    let sealed = join_all((0..4).map(|_| rig.journal.seal(rig.log))).await;
    let range = sealed[0].clone().unwrap();
    assert_eq!(sealed, vec![Ok(range.clone()); 4]);
    assert!(racer.await.unwrap() <= range.end);
    rig.assert_holds(0..range.end.0).await;
}

pub async fn an_absent_log_is_not_taken_for_an_empty_one(rig: Rig) {
    assert_eq!(rig.journal.seal(rig.log).await, Err(Error::Absent(rig.log)));
    rig.journal.delete(rig.log).await.unwrap();
    assert_eq!(rig.journal.has_log(rig.log).await, Ok(false));
}

pub async fn a_log_sealed_before_it_has_a_ledger_cannot_be_created(rig: Rig) {
    rig.journal.chains.register(rig.log).await.unwrap();
    assert_eq!(rig.journal.seal(rig.log).await, Ok(positions(0..0)));
    assert_eq!(rig.journal.create(rig.log).await.err(), Some(Error::Sealed(rig.log)));
    rig.journal.delete(rig.log).await.unwrap();
    assert_eq!(rig.journal.create(rig.log).await.err(), Some(Error::Sealed(rig.log)));
}

pub async fn a_log_has_one_writer_for_life(rig: Rig) {
    drop(rig.writer().await);
    assert_eq!(rig.journal.create(rig.log).await.err(), Some(Error::Exists(rig.log)));
}

pub async fn zombie_cannot_append_after_its_log_is_deleted(rig: Rig) {
    let mut zombie = rig.writer().await;
    commit(&mut zombie, 0..3).await;
    rig.faults.lock().metadata_down = true;
    for _ in 0..2 {
        rig.journal.delete(rig.log).await.unwrap();
    }
    append(&mut zombie, 3..4);
    assert_eq!(zombie.committed().await, Err(Sealed));
    assert_eq!(rig.ledgers.read(rig.id(0), 0..1).await, Ok(vec![]));
    assert_eq!(rig.journal.logs().await, Ok(vec![]));
    assert_eq!(rig.journal.seal(rig.log).await, Ok(positions(3..3)));
}

pub async fn zombie_cannot_escape_into_a_new_ledger(rig: Rig) {
    let mut zombie = rig.writer().await;
    commit(&mut zombie, 0..3).await;
    rig.journal.seal(rig.log).await.unwrap();
    // It is never told of the fence, and takes its ledgers for broken.
    rig.faults.lock().broken.extend([0, 1]);
    append(&mut zombie, 3..4);
    assert_eq!(zombie.committed().await, Err(Sealed));
    assert!(rig.ledgers.fence(rig.id(2)).await.is_err(), "the zombie left a ledger behind");
}

pub async fn zombie_cannot_revive_a_log_of_which_no_trace_is_left(rig: Rig) {
    let mut zombie = rig.writer().await;
    rig.journal.forget(rig.log).await.unwrap();
    commit(&mut zombie, 0..3).await;
    rig.journal.delete(rig.log).await.unwrap();
    rig.journal.forget(rig.log).await.unwrap();
    rig.faults.lock().broken.extend([0, 1]);
    append(&mut zombie, 3..4);
    assert_eq!(zombie.committed().await, Err(Sealed));
    assert!(rig.ledgers.fence(rig.id(2)).await.is_err(), "the zombie left a ledger behind");
    for dir in ["logs", "deleted-logs"] {
        assert_eq!(rig.journal.chains.metadata.list(dir).await, Ok(vec![]));
    }
}

pub async fn entries_beyond_a_hole_are_neither_committed_nor_sealed_in(rig: Rig) {
    let mut writer = rig.writer().await;
    commit(&mut writer, 0..7).await;
    rig.faults.lock().dropping.insert(0);
    append(&mut writer, 7..LEDGER_ENTRIES + 5);
    let arrived = || async { rig.ledgers.read(rig.id(1), 0..6).await.unwrap().len() == 6 };
    eventually("entries in the second ledger", arrived).await;
    assert_eq!(rig.journal.seal(rig.log).await, Ok(positions(0..7)));
    assert!(!matches!(writer.committed().now_or_never(), Some(Ok(_))));
    assert!(rig.journal.read(rig.log, positions(10..11)).await.is_err());
}

pub async fn a_broken_ledger_costs_no_entry(rig: Rig) {
    let mut writer = rig.writer().await;
    commit(&mut writer, 0..7).await;
    rig.faults.lock().dropping.insert(0);
    append(&mut writer, 7..15);
    rig.wait_for_ledger(2).await;
    // The chain is not told, so readers and the sealer must make sense of three open ledgers.
    rig.faults.lock().metadata_down = true;
    rig.faults.lock().broken.insert(0);
    commit(&mut writer, 15..18).await;
    rig.assert_holds(0..18).await;
    assert_eq!(rig.journal.seal(rig.log).await, Ok(positions(0..18)));
    rig.assert_holds(0..18).await;
}

pub async fn appends_go_on_while_the_metadata_store_is_down(rig: Rig) {
    let mut writer = rig.writer().await;
    rig.faults.lock().metadata_down = true;
    commit(&mut writer, 0..100).await;
    rig.assert_holds(0..100).await;
    // Its executor reads each program's last entries before it lets that go.
    super::assert_holds(&rig.faulty, rig.log, 0..100).await;
    rig.faults.lock().metadata_down = false;
    rig.wait_for_ledger(3).await;
    commit(&mut writer, 100..105).await;
    assert_eq!(rig.journal.seal(rig.log).await, Ok(positions(0..105)));
    rig.assert_holds(0..105).await;
}

pub async fn writes_to_the_chain_whose_answers_are_lost_do_no_harm(rig: Rig) {
    rig.faults.lock().answers_lost = true;
    let mut writer = rig.writer().await;
    for ledger in 0..4 {
        commit(&mut writer, ledger * LEDGER_ENTRIES..(ledger + 1) * LEDGER_ENTRIES).await;
        rig.wait_for_ledger(ledger + 2).await;
    }
    assert_eq!(rig.journal.seal(rig.log).await, Ok(positions(0..40)));
    rig.assert_holds(0..40).await;
}

pub async fn trimming_beside_a_live_writer_deletes_only_what_is_not_kept(rig: Rig) {
    let mut writer = rig.writer().await;
    let keep = [positions(12..13), positions(35..u64::MAX)];
    for ledger in 0..6 {
        let writing = commit(&mut writer, ledger * LEDGER_ENTRIES..(ledger + 1) * LEDGER_ENTRIES);
        tokio::join!(writing, rig.journal.trim(rig.log, &keep)).1.unwrap();
        rig.wait_for_ledger(ledger + 2).await;
    }
    rig.journal.trim(rig.log, &keep).await.unwrap();
    for index in [0, 2] {
        assert_eq!(rig.ledgers.read(rig.id(index), 0..1).await, Ok(vec![]));
    }
    assert_eq!(
        rig.journal.read(rig.log, positions(10..40)).await,
        Err(Error::Missing { log: rig.log, range: positions(20..40) })
    );
    assert_eq!(rig.journal.seal(rig.log).await, Ok(positions(30..60)));
    rig.assert_holds(10..20).await;
    rig.assert_holds(30..60).await;
}

pub async fn a_ledger_reads_up_to_its_end_and_keeps_its_fenced_length(rig: Rig) {
    let id = rig.id(0);
    drop(rig.ledgers.create(id).await.unwrap());
    let mut writer = rig.ledgers.create(id).await.unwrap();
    (0..3).for_each(|number| writer.append(entry(number)));
    while poll_fn(|cx| writer.poll_event(cx)).await != LedgerEvent::Durable(3) {}
    assert_eq!(rig.ledgers.read(id, 1..u64::MAX).await, Ok(vec![entry(1), entry(2)]));
    assert_eq!(rig.ledgers.fence(id).await, Ok(3));
    writer.append(entry(3));
    let mut event = poll_fn(|cx| writer.poll_event(cx)).await;
    // A ledger may say this at any time, as it does if a node was slow to answer at its creation.
    if event == LedgerEvent::NeedsRollover {
        event = poll_fn(|cx| writer.poll_event(cx)).await;
    }
    assert_eq!(event, LedgerEvent::Fenced);
    assert_eq!(rig.ledgers.fence(id).await, Ok(3));
}
