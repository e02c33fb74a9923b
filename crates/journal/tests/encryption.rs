//! What ledgers hold, and what comes of changing that beneath their own checksums.

use std::future::poll_fn;
use std::sync::Arc;

use bytes::Bytes;
use driftwood_encryption::Keys;
use driftwood_journal::contract::{commit, entry, positions};
use driftwood_journal::{Error, Journal, LedgerEvent, LedgerId, Ledgers, Memory};
use driftwood_protocol::control::Secret;
use driftwood_protocol::{Boot, KeyId};

const LOG: Boot = Boot(1);
const OTHER_LOG: Boot = Boot(2);

/// A ledger's header, and then its entries.
async fn stored(ledgers: &Memory, log: Boot) -> Vec<Bytes> {
    ledgers.read(LedgerId { log, index: 0 }, 0..u64::MAX).await.unwrap()
}

#[tokio::test]
async fn an_entry_is_ciphertext_and_cannot_be_replayed_at_another_position_or_in_another_log() {
    let (ledgers, metadata) =
        (Arc::new(Memory::new()), Arc::new(driftwood_metadata::Memory::new()));
    let journal = Journal::new(ledgers.clone(), metadata.clone(), Keys::for_tests());
    for log in [LOG, OTHER_LOG] {
        commit(&mut journal.create(log).await.unwrap(), 0..2).await;
        journal.seal(log).await.unwrap();
    }
    let (sound, other) = (stored(&ledgers, LOG).await, stored(&ledgers, OTHER_LOG).await);
    assert!(!sound[2].windows(20).any(|window| entry(1).starts_with(window)));

    for (second, is_sound) in
        [(&sound[2], true), (&sound[1], false), (&other[2], false), (&entry(1), false)]
    {
        let forged = Arc::new(Memory::new());
        let mut ledger = forged.create(LedgerId { log: LOG, index: 0 }).await.unwrap();
        [&sound[0], &sound[1], second].into_iter().for_each(|it| ledger.append(it.clone()));
        while poll_fn(|cx| ledger.poll_event(cx)).await != LedgerEvent::Durable(3) {}
        let reader = Journal::new(forged, metadata.clone(), Keys::for_tests());
        match reader.read(LOG, positions(0..2)).await {
            Ok(entries) => assert!(is_sound && entries == [entry(0), entry(1)]),
            Err(error) => assert!(!is_sound && matches!(error, Error::Corrupt(_)), "{error}"),
        }
    }
}

#[tokio::test]
async fn a_log_that_spans_a_rotation_is_unavailable_to_a_reader_until_it_has_the_new_key() {
    let (ledgers, metadata) =
        (Arc::new(Memory::new()), Arc::new(driftwood_metadata::Memory::new()));
    let keys = [Keys::for_tests(), Keys::for_tests()];
    let [journal, reader] =
        keys.clone().map(|it| Journal::new(ledgers.clone(), metadata.clone(), it));
    let mut ring = Keys::ring_for_tests();
    ring.current = KeyId(2);
    ring.keys.insert(ring.current, Secret("second".into()));

    let mut writer = journal.create(LOG).await.unwrap();
    assert_eq!(journal.oldest_key(LOG).await, Ok(None));
    commit(&mut writer, 0..1).await;
    keys[0].set(&ring);
    commit(&mut writer, 1..2).await;
    assert_eq!(journal.oldest_key(LOG).await, Ok(Some(KeyId(1))));

    assert!(matches!(reader.read(LOG, positions(0..2)).await, Err(Error::Unavailable(_))));
    keys[1].set(&ring);
    assert_eq!(reader.read(LOG, positions(0..2)).await, Ok(vec![entry(0), entry(1)]));
}
