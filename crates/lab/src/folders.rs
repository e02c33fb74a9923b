//! Where clusters keep their files, and what they share with each other.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::guest;

/// A new folder in `DRIFTWOOD_LAB_DIR`, which tests have in memory, or else on a real disk.
pub(crate) fn temporary(prefix: &str) -> Result<TempDir> {
    let parent =
        env::var_os("DRIFTWOOD_LAB_DIR").map_or_else(guest::scratch, |it| Ok(it.into()))?;
    TempDir::with_prefix_in(prefix, &parent)
        .with_context(|| format!("cannot make a folder in {}", parent.display()))
}

/// Where this build of `binary` remembers what it has compiled. Those of other builds are deleted.
pub(crate) fn compiler_memo(binary: &Path) -> Result<PathBuf> {
    let built = fs::metadata(binary).map_or((0, 0), |it| (it.mtime(), it.mtime_nsec()));
    let all = guest::scratch()?.join("compiled");
    let own = all.join(format!("{}.{}", built.0, built.1));
    fs::create_dir_all(&own)?;
    for other in fs::read_dir(all)?.flatten().filter(|it| it.path() != own) {
        // Another test may be doing the same.
        _ = fs::remove_dir_all(other.path());
    }
    Ok(own)
}
