//! Deletes a store node's files of ledgers that have been deleted from the index.
//!
//! The bookie has no part in this, so it works even while the disk is too full for one to start.

use std::convert::Infallible;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::Duration;

use driftwood_bookkeeper::{Garbage, LedgerId, ZooKeeper};
use tokio::task::spawn_blocking;
use tokio::time::sleep;
use tracing::warn;

use crate::node::bookie::Disk;

/// Each collection lists all ledgers in ZooKeeper.
const PERIOD: Duration = Duration::from_secs(20);

pub async fn keep_collected(catalog: &ZooKeeper, dir: &Path, mut garbage: Garbage) -> Infallible {
    loop {
        if let Err(error) = collect(catalog, &Disk::new(dir), &mut garbage).await {
            warn!(%error, "cannot free the space of deleted objects for now");
        }
        sleep(PERIOD).await;
    }
}

async fn collect(catalog: &ZooKeeper, disk: &Disk, garbage: &mut Garbage) -> anyhow::Result<()> {
    let dir = disk.ledger_files();
    let on_disk = spawn_blocking(move || ledgers_in(&dir)).await??;
    if on_disk.is_empty() {
        return Ok(());
    }
    let (dir, garbage) =
        (disk.ledger_files(), garbage.find(catalog, &disk.cluster()?, &on_disk).await?);
    let delete = move |id: &LedgerId| fs::remove_file(dir.join(id.to_string()));
    // One file that cannot be deleted does not keep the rest.
    Ok(spawn_blocking(move || garbage.iter().map(delete).fold(Ok(()), Result::and)).await??)
}

/// A file with another kind of name is left to whoever put it there.
fn ledgers_in(dir: &Path) -> io::Result<Vec<LedgerId>> {
    let files = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        files => files?,
    };
    let id = |file: fs::DirEntry| file.file_name().to_str()?.parse().ok().map(LedgerId::new);
    files.filter_map(|file| file.map(id).transpose()).collect()
}
