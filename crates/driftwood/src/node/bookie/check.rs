//! Whether BookKeeper can start on a journal node's disk.
//!
//! Entries have checksums, and repair replaces bad ones. But without its index, or the write-ahead log
//! that its mark names, a bookie does not start at all.

use std::fs;
use std::io::ErrorKind;
use std::path::Path;

use anyhow::{Context, ensure};

use super::disk::{JOURNAL, LEDGERS, SCRATCH};
use crate::servers;

/// How `plugins/bookie/CheckIndex.java` exits if an index is damaged.
const INDEX_DAMAGED: i32 = 65;

/// What is damaged in `dir`, if anything. An error says nothing about the disk.
pub(super) fn find_damage(dir: &Path) -> anyhow::Result<Option<String>> {
    match check_mark(dir)? {
        None => check_indexes(dir),
        damage => Ok(damage),
    }
}

/// The mark is a log's number and an offset in it, from which that log is replayed.
fn check_mark(dir: &Path) -> anyhow::Result<Option<String>> {
    let path = dir.join(LEDGERS).join("current/lastMark");
    let mark = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        mark => mark.with_context(|| format!("cannot read {}", path.display()))?,
    };
    // A crash can leave it empty, and all logs are then replayed.
    let Some(number) = mark.first_chunk().map(|it| u64::from_be_bytes(*it)).filter(|&it| it > 0)
    else {
        return Ok(None);
    };
    let log = dir.join(JOURNAL).join(format!("current/{number:x}.txn"));
    let damage = || format!("{} names {}, which is missing", path.display(), log.display());
    Ok((!log.try_exists()?).then(damage))
}

fn check_indexes(dir: &Path) -> anyhow::Result<Option<String>> {
    let indexes = ["locations", "ledgers"].map(|it| dir.join(LEDGERS).join("current").join(it));
    let indexes = Vec::from_iter(indexes.into_iter().filter(|it| it.exists()));
    if indexes.is_empty() {
        return Ok(None);
    }
    let mut java = servers::java()?;
    java.args(["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx64m"]);
    java.arg(format!("-Djava.io.tmpdir={}", dir.join(SCRATCH).display()));
    let output = java.arg("driftwood.CheckIndex").args(indexes).output()?;
    if output.status.code() == Some(INDEX_DAMAGED) {
        return Ok(Some(String::from_utf8_lossy(&output.stdout).trim().escape_debug().to_string()));
    }
    let why = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "cannot read its index: {why}");
    Ok(None)
}
