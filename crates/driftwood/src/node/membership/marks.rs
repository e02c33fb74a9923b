//! Which cluster a directory belongs to: an empty file in it is named `.cluster.ID`.
//!
//! A name appears whole or not at all, and needs no checksum and no free block.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use driftwood_protocol::ClusterId;

const PREFIX: &str = ".cluster.";

/// The file that says that `dir` belongs to `cluster`.
pub fn path(dir: &Path, cluster: ClusterId) -> PathBuf {
    dir.join(name(cluster))
}

/// The name of that file.
pub fn name(cluster: ClusterId) -> String {
    format!("{PREFIX}{cluster}")
}

/// The clusters that have marked `dir`. There should be at most one.
pub fn read(dir: &Path) -> io::Result<Vec<ClusterId>> {
    let files = match fs::read_dir(dir) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
        files => files?,
    };
    let id = |file: fs::DirEntry| file.file_name().to_str()?.strip_prefix(PREFIX)?.parse().ok();
    files.filter_map(|file| file.map(id).transpose()).collect()
}

/// Marks `dir` as `cluster`'s, durably.
pub fn write(dir: &Path, cluster: ClusterId) -> io::Result<()> {
    if path(dir, cluster).try_exists()? {
        return Ok(());
    }
    fs::create_dir_all(dir)?;
    File::create(path(dir, cluster))?.sync_all()?;
    File::open(dir)?.sync_all()?;
    // The directory may be new too. Its parent need not be ours to read.
    _ = File::open(dir.join("..")).and_then(|parent| parent.sync_all());
    Ok(())
}
