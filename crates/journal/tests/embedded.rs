//! The backends that need no server: the contract, and what files make of a damaged disk.

use std::fs;
use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;

use driftwood_encryption::{Keys, ciphertext_bytes};
use driftwood_journal::contract::{self, assert_holds, commit, entry, positions};
use driftwood_journal::{Error, Files, Journal, LedgerEvent, LedgerId, Ledgers, LogWriter, Memory};
use driftwood_protocol::Boot;
use tempfile::TempDir;

const LOG: Boot = Boot(1);

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn memory_keeps_the_contract() {
    contract::check(Arc::new(Memory::new())).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn files_keep_the_contract() {
    let dir = tempfile::tempdir().unwrap();
    contract::check(Arc::new(Files::open(dir.path()).unwrap())).await;
}

/// An empty log, and the directory of its ledger.
async fn begun(dir: &TempDir) -> (Journal, LogWriter, PathBuf) {
    let metadata = Arc::new(driftwood_metadata::Memory::new());
    let journal = Journal::open(
        &format!("file://{}", dir.path().display()),
        metadata,
        None,
        Keys::for_tests(),
    )
    .unwrap();
    let writer = journal.create(LOG).await.unwrap();
    (journal, writer, dir.path().join(format!("{LOG}-0")))
}

/// A log of five entries whose writer has crashed, and the directory of its ledger.
async fn crashed(dir: &TempDir) -> (Journal, PathBuf) {
    let (journal, mut writer, ledger) = begun(dir).await;
    commit(&mut writer, 0..5).await;
    (journal, ledger)
}

/// Flips a bit at the start of an entry. It, and the ledger's header before it, each follow a record's
/// header, which starts with a length.
fn damage(path: PathBuf, position: usize) {
    let (mut bytes, stored) = (fs::read(&path).unwrap(), ciphertext_bytes(entry(0).len()));
    let header = u32::from_le_bytes(*bytes.first_chunk().unwrap()) as usize - 1;
    let place = 16 + header + position * (16 + stored) + 16;
    bytes[place] ^= 1;
    fs::write(path, bytes).unwrap();
}

/// Leaves the records as the only evidence of what was synced.
fn empty_all_but_the_entries(ledger: &Path) {
    for name in ["offsets", "acknowledged"] {
        fs::write(ledger.join(name), []).unwrap();
    }
}

#[tokio::test]
async fn offsets_lost_or_scrambled_by_a_power_cut_cost_nothing() {
    for offsets in [&[][..], &[0; 48], &[0xff; 21]] {
        let dir = tempfile::tempdir().unwrap();
        let (journal, ledger) = crashed(&dir).await;
        fs::write(ledger.join("offsets"), offsets).unwrap();
        assert_eq!(journal.seal(LOG).await, Ok(positions(0..5)));
        assert_holds(&journal, LOG, 3..5).await;
    }
}

#[tokio::test]
async fn damage_in_the_middle_is_reported_and_does_not_shorten_the_log() {
    let dir = tempfile::tempdir().unwrap();
    let (journal, ledger) = crashed(&dir).await;
    damage(ledger.join("entries"), 1);
    assert_eq!(journal.seal(LOG).await, Ok(positions(0..5)));
    assert!(matches!(journal.read(LOG, positions(0..5)).await, Err(Error::Corrupt(_))));
    assert_holds(&journal, LOG, 3..5).await;
}

#[tokio::test]
async fn damage_to_the_last_acknowledged_entry_is_not_taken_for_a_torn_write() {
    let dir = tempfile::tempdir().unwrap();
    let (journal, ledger) = crashed(&dir).await;
    damage(ledger.join("entries"), 4);
    assert_eq!(journal.seal(LOG).await, Ok(positions(0..5)));
    assert!(matches!(journal.read(LOG, positions(4..5)).await, Err(Error::Corrupt(_))));
    assert_holds(&journal, LOG, 0..4).await;
}

#[tokio::test]
async fn damage_in_the_middle_does_not_shorten_the_log_even_without_the_offsets() {
    let dir = tempfile::tempdir().unwrap();
    let (journal, mut writer, ledger) = begun(&dir).await;
    for position in 0..5 {
        commit(&mut writer, position..position + 1).await;
    }
    drop(writer);
    empty_all_but_the_entries(&ledger);
    damage(ledger.join("entries"), 1);
    assert_eq!(journal.seal(LOG).await, Ok(positions(0..5)));
    assert!(matches!(journal.read(LOG, positions(0..5)).await, Err(Error::Corrupt(_))));
    fs::remove_file(ledger.join("offsets")).unwrap();
    assert_holds(&journal, LOG, 2..5).await;
}

#[tokio::test]
async fn a_file_that_is_cut_short_is_named_even_without_the_offsets_and_can_be_put_back() {
    let dir = tempfile::tempdir().unwrap();
    let (journal, ledger) = crashed(&dir).await;
    let sound = fs::read(ledger.join("entries")).unwrap();
    empty_all_but_the_entries(&ledger);
    for bytes in [0, 100, 300] {
        fs::write(ledger.join("entries"), &sound[..bytes]).unwrap();
        let error = journal.seal(LOG).await.unwrap_err();
        assert!(error.to_string().contains("`entries` is cut short"), "{error}");
    }
    // This lacks only zeros.
    fs::write(ledger.join("entries"), &sound[..10_000]).unwrap();
    assert_eq!(journal.seal(LOG).await, Ok(positions(0..5)));
}

#[tokio::test]
async fn acknowledged_entries_that_turn_to_zeros_in_a_power_cut_still_count() {
    let dir = tempfile::tempdir().unwrap();
    let (journal, mut writer, ledger) = begun(&dir).await;
    commit(&mut writer, 0..2).await;
    let older = ["entries", "offsets"].map(|it| (it, fs::read(ledger.join(it)).unwrap()));
    commit(&mut writer, 2..5).await;
    drop(writer);
    for (name, bytes) in older {
        fs::write(ledger.join(name), bytes).unwrap();
    }
    assert_eq!(journal.seal(LOG).await, Ok(positions(0..5)));
    assert!(matches!(journal.read(LOG, positions(2..5)).await, Err(Error::Corrupt(_))));
    assert_holds(&journal, LOG, 0..2).await;
}

#[tokio::test]
async fn a_ledger_whose_first_block_is_bad_is_sealed_and_its_later_entries_are_read() {
    for file in ["entries", "acknowledged"] {
        let dir = tempfile::tempdir().unwrap();
        let (journal, mut writer, ledger) = begun(&dir).await;
        commit(&mut writer, 0..200).await;
        drop(writer);
        let mut bytes = fs::read(ledger.join(file)).unwrap();
        bytes.iter_mut().take(4096).for_each(|byte| *byte = 0);
        fs::write(ledger.join(file), bytes).unwrap();
        assert_eq!(journal.seal(LOG).await, Ok(positions(0..200)));
        assert_holds(&journal, LOG, 150..200).await;
    }
}

/// A rename stands for the disk being unmounted, and mounted again.
#[tokio::test]
async fn nothing_is_written_or_sealed_in_what_stands_in_for_the_journals_directory() {
    const MARKER: &str = ".cluster.1";
    let [first, second] = [0, 1].map(|index| LedgerId { log: LOG, index });
    for is_copy in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let (path, disk) = (dir.path().join("journal"), dir.path().join("disk"));
        let ledgers = Files::open(&path).unwrap();
        fs::write(path.join(MARKER), "").unwrap();
        ledgers.require_marker(MARKER);
        let mut writer = ledgers.create(first).await.unwrap();
        writer.append(entry(0));
        assert_eq!(poll_fn(|cx| writer.poll_event(cx)).await, LedgerEvent::Durable(1));

        fs::rename(&path, &disk).unwrap();
        match is_copy {
            true => assert!(
                Command::new("cp").arg("-a").args([&disk, &path]).status().unwrap().success()
            ),
            false => fs::create_dir(&path).unwrap(),
        }
        let files = fs::read_dir(&path).unwrap().count();
        writer.append(entry(1));
        assert_eq!(poll_fn(|cx| writer.poll_event(cx)).await, LedgerEvent::Broken);
        for error in [
            ledgers.create(second).await.err(),
            ledgers.fence(first).await.err(),
            ledgers.read(first, 0..1).await.err(),
            ledgers.delete(first).await.err(),
        ] {
            assert!(matches!(&error, Some(Error::Unavailable(why)) if why.contains("mounted")));
        }
        assert_eq!(fs::read_dir(&path).unwrap().count(), files);

        fs::remove_dir_all(&path).unwrap();
        fs::rename(&disk, &path).unwrap();
        assert_eq!(ledgers.fence(first).await, Ok(2));
        ledgers.create(second).await.unwrap();
    }
}
