//! What the embedded stores sync before they answer, which no test can tell by killing them.
//!
//! This binary's own `fsync` and `fdatasync` take the place of the C library's.

use std::ffi::c_int;
use std::fs;
use std::future::poll_fn;
use std::path::{Path, PathBuf};
use std::sync::Mutex;

use driftwood_journal::{Files, LedgerEvent, LedgerId, Ledgers};
use driftwood_metadata::{Expect, Op};
use driftwood_protocol::Boot;

static SYNCED: Mutex<Vec<PathBuf>> = Mutex::new(Vec::new());

// SAFETY: it has the signature of the function that it replaces.
#[unsafe(no_mangle)]
extern "C" fn fsync(fd: c_int) -> c_int {
    SYNCED.lock().unwrap().push(fs::read_link(format!("/proc/self/fd/{fd}")).unwrap());
    0
}

// SAFETY: as above.
#[unsafe(no_mangle)]
extern "C" fn fdatasync(fd: c_int) -> c_int {
    fsync(fd)
}

/// The entries of `dir` in which something has been synced since the last call, in order.
fn take_synced(dir: &Path) -> Vec<String> {
    let (dir, mut synced) = (dir.canonicalize().unwrap(), SYNCED.lock().unwrap());
    let name = |path: PathBuf| Some(path.strip_prefix(&dir).ok()?.iter().next()?.to_str()?.into());
    synced.extract_if(.., |path| path.starts_with(&dir)).filter_map(name).collect()
}

#[tokio::test]
async fn an_entry_is_synced_and_then_its_count_before_it_is_acknowledged() {
    let dir = tempfile::tempdir().unwrap();
    let id = LedgerId { log: Boot(1), index: 0 };
    let mut writer = Files::open(dir.path()).unwrap().create(id).await.unwrap();
    let ledger = dir.path().join(id.to_string());
    take_synced(&ledger);
    writer.append("entry".into());
    assert_eq!(poll_fn(|cx| writer.poll_event(cx)).await, LedgerEvent::Durable(1));
    assert_eq!(take_synced(&ledger), ["entries", "acknowledged"]);
}

#[tokio::test]
async fn a_commit_is_synced_and_then_its_name_and_its_mark_before_it_is_acknowledged() {
    let dir = tempfile::tempdir().unwrap();
    let store =
        driftwood_metadata::open(&format!("file://{}", dir.path().display()), None).unwrap();
    take_synced(dir.path());
    let put = Op::Put { key: "key".into(), value: "value".into(), expect: Expect::Absent };
    store.commit(vec![put]).await.unwrap();
    assert_eq!(take_synced(dir.path()), ["scratch", "commits", "acknowledged"]);
}
