//! A directory that is told from whatever else may come to stand at its path.
//!
//! A disk that is unmounted leaves its mount point there, which may even hold an old copy. Whatever was
//! written to that would be confirmed as durable, and then hidden as soon as the disk is back.

use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::time::SystemTime;

/// What a directory keeps through renames, mounts and reboots, and `cp`, `rsync` and `tar` do not copy.
/// A snapshot of the whole disk does.
pub fn directory_id(directory: &Metadata) -> String {
    let born =
        directory.created().ok().and_then(|at| at.duration_since(SystemTime::UNIX_EPOCH).ok());
    format!("{:x}-{:x}", directory.ino(), born.unwrap_or_default().as_nanos())
}

/// The directory that was at a path when this process first used it.
#[derive(Debug)]
pub struct KnownDir {
    path: PathBuf,
    id: OnceLock<String>,
    marker: OnceLock<String>,
}

impl KnownDir {
    /// Does not look at `path` yet.
    pub fn new(path: PathBuf) -> Self {
        Self { path, id: OnceLock::new(), marker: OnceLock::new() }
    }

    /// Where it should be.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// From now on it must also hold a file of this name.
    pub fn require_marker(&self, name: &str) {
        self.marker.get_or_init(|| name.to_owned());
    }

    /// Gives `work` a path that leads to this directory whatever is mounted or moved meanwhile, or
    /// fails if it is not in its place. That path is good only until `work` returns.
    pub fn enter<T>(&self, work: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        // Never `NotFound`, which would pass for the absence of something within.
        let away = |why: String| {
            io::Error::other(format!("{} {why}: is its disk mounted?", self.path.display()))
        };
        let handle =
            File::open(&self.path).map_err(|it| away(format!("cannot be opened ({it})")))?;
        let link = format!("/proc/self/fd/{}", handle.as_raw_fd());
        if let Some(marker) = self.marker.get()
            && !Path::new(&link).join(marker).try_exists()?
        {
            return Err(away(format!("lacks the cluster's marker `{marker}`")));
        }
        let id =
            directory_id(&std::fs::metadata(&link).map_err(|it| away(format!("{link}: {it}")))?);
        if *self.id.get_or_init(|| id.clone()) != id {
            return Err(away("is not the directory that this node started with".to_owned()));
        }
        work(link.as_ref()).map_err(|error| {
            let text = error.to_string().replace(&link, &self.path.to_string_lossy());
            io::Error::new(error.kind(), text)
        })
    }
}
