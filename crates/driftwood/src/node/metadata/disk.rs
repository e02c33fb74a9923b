//! A metadata node's directory.
//!
//! ```text
//! version-2/currentEpoch     the last leader that this server synced with, in decimal
//!           acceptedEpoch    the last that it promised to follow
//!           snapshot.ZXID    the tree as of about ZXID (hex)
//!           log.ZXID         transactions from ZXID on
//! set-aside/N/               files that were taken out of use; only an operator deletes them
//! ```

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use super::files::without_padding;
use crate::node::set_aside;

/// How far a disk got, ordered as ZooKeeper orders votes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Progress {
    pub epoch: u64,
    pub zxid: u64,
}

#[derive(Debug)]
pub(super) struct Disk {
    dir: PathBuf,
}

impl Disk {
    pub fn new(data_dir: &Path) -> Self {
        Self { dir: data_dir.join("version-2") }
    }

    pub fn dir(&self) -> &Path {
        &self.dir
    }

    pub fn data_dir(&self) -> &Path {
        self.dir.parent().expect("it was joined to one")
    }

    /// Moves all the files to a new directory beside them, and returns it unless there were none.
    ///
    /// They move atomically, because ZooKeeper would take a subset for a valid history. Nothing
    /// deletes them, since they may turn out to be the last copy.
    pub fn set_aside(&self) -> io::Result<Option<PathBuf>> {
        if !self.dir.try_exists()? || fs::read_dir(&self.dir)?.next().is_none() {
            return Ok(None);
        }
        let aside = set_aside::new_dir(self.data_dir())?;
        fs::rename(&self.dir, &aside)?;
        aside.ancestors().take(3).try_for_each(|dir| File::open(dir)?.sync_all())?;
        Ok(Some(aside))
    }

    /// Moves all but the first `keep_bytes` of a file to a new directory, and returns that.
    pub fn set_aside_end(&self, file: &Path, keep_bytes: usize) -> io::Result<PathBuf> {
        let aside = set_aside::new_dir(self.data_dir())?;
        let end = aside.join(file.file_name().unwrap_or_default());
        if keep_bytes == 0 {
            fs::rename(file, &end)?;
            File::open(&self.dir)?.sync_all()?;
        } else {
            fs::write(&end, without_padding(&fs::read(file)?[keep_bytes..]))?;
            File::open(&end)?.sync_all()?;
            let file = File::options().write(true).open(file)?;
            file.set_len(keep_bytes as u64).and_then(|()| file.sync_all())?;
        }
        Ok(aside)
    }

    /// The files named `prefix` and a zxid, oldest first.
    pub fn files(&self, prefix: &str) -> io::Result<Vec<(u64, PathBuf)>> {
        let files = self.starting_with(prefix)?.into_iter();
        Ok(files.filter_map(|(zxid, path)| Some((zxid?, path))).collect())
    }

    /// The files that are neither snapshots nor logs, but that ZooKeeper would load as such, since it
    /// ignores what follows the zxid. A crash while it syncs a snapshot leaves `snapshot.ZXID.tmp`.
    pub fn strays(&self) -> io::Result<Vec<PathBuf>> {
        let files = self.starting_with("snapshot.")?.into_iter().chain(self.starting_with("log.")?);
        Ok(files.filter(|(zxid, _)| zxid.is_none()).map(|(_, path)| path).collect())
    }

    /// Each file comes with the rest of its name, if that is a zxid, and they are sorted by it.
    fn starting_with(&self, prefix: &str) -> io::Result<Vec<(Option<u64>, PathBuf)>> {
        let entries = match fs::read_dir(&self.dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut files = Vec::new();
        for entry in entries {
            let entry = entry?;
            if let Some(rest) = entry.file_name().to_string_lossy().strip_prefix(prefix) {
                files.push((u64::from_str_radix(rest, 16).ok(), entry.path()));
            }
        }
        files.sort();
        Ok(files)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_disk_that_is_set_aside_is_kept() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(dir.path());
        let kept = ["1", "2"].map(|epoch| {
            fs::create_dir(disk.dir()).unwrap();
            fs::write(disk.dir().join("currentEpoch"), epoch).unwrap();
            disk.set_aside().unwrap().unwrap().join("currentEpoch")
        });
        assert_eq!(kept.map(|file| fs::read_to_string(file).unwrap()), ["1", "2"]);
        assert_eq!(disk.set_aside().unwrap(), None);
    }
}
