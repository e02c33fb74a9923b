//! Keeps a node that starts without the embedded journal's disk off an old copy under its mount point.

use std::path::{Path, PathBuf};

use driftwood_checkpoint::mount_point_of;
use driftwood_metadata::{Metadata, Op};

use super::read;
use crate::report::failure;

/// An operator creates this file in a journal that has been moved off its disk.
const MOVED: &str = ".moved";

/// Fails if `journal` was on a disk of its own when a controller last started, and none is there now.
/// `metadata_dir` is where the metadata is, if that is embedded too.
pub async fn check(
    journal: &Path,
    metadata_dir: Option<&Path>,
    metadata: &dyn Metadata,
    is_controller: bool,
) -> anyhow::Result<()> {
    let key =
        format!("journal-mounts/{:08x}", crc32fast::hash(journal.as_os_str().as_encoded_bytes()));
    // In this order, since a controller removes the file once it has changed the record.
    let is_moved = journal.join(MOVED).exists();
    let last = read(metadata, &key).await?.filter(|it| !it.is_empty()).map(PathBuf::from);
    let now = mount_point_of(journal)?;
    if let Some(last) = last.as_ref().filter(|_| !is_moved)
        && !now.as_ref().is_some_and(|now| now == last || !last.starts_with(now))
    {
        return Err(failure(
            format!(
                "no disk is mounted at {}, so the journal there may be an old copy",
                last.display()
            ),
            format!(
                "mount it; if you have moved the journal off it, create {}",
                journal.join(MOVED).display()
            ),
        ));
    }
    // The record would be missing along with a disk that has the metadata too.
    let shared = metadata_dir.map(mount_point_of).transpose()?.flatten();
    let now = now.filter(|now| Some(now) != shared.as_ref());
    if is_controller && now != last {
        let value = now.unwrap_or_default().display().to_string().into();
        let expect = metadata.get(&key).await.ok().flatten().map(|it| it.version).into();
        // If this fails, the next controller that starts does it.
        if metadata.commit(vec![Op::Put { key, value, expect }]).await.is_ok() {
            _ = std::fs::remove_file(journal.join(MOVED));
        }
    }
    Ok(())
}
