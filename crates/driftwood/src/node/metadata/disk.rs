//! A metadata node's directory.
//!
//! ```text
//! version-2/currentEpoch     the last leader that this server synced with, in decimal
//!           acceptedEpoch    the last that it promised to follow
//!           snapshot.ZXID    the tree as of about ZXID (hex)
//!           log.ZXID         transactions from ZXID on
//! disk-id                    the id of version-2, and the one that it has inherited
//! set-aside/N/               files that were taken out of use; only an operator deletes them
//! ```

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use driftwood_metadata::directory_id;

use super::files::without_padding;
use crate::node::{set_aside, whereabouts};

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

    /// What tells this disk from a copy of it: the id of the first directory that held its files.
    fn id(&self) -> io::Result<String> {
        let own = self.own_id()?;
        let noted = fs::read_to_string(self.id_file()).unwrap_or_default();
        Ok(noted.strip_prefix(&format!("{own} ")).map_or(own, str::to_owned))
    }

    /// The same, and what tells it from a snapshot.
    pub fn id_with_whereabouts(&self) -> io::Result<String> {
        Ok(self.id()? + &whereabouts::of(&self.dir)?)
    }

    fn own_id(&self) -> io::Result<String> {
        fs::create_dir_all(&self.dir)?;
        Ok(directory_id(&fs::metadata(&self.dir)?))
    }

    fn id_file(&self) -> PathBuf {
        self.data_dir().join("disk-id")
    }

    /// Moves all the files to a new directory beside them, and returns it unless there were none.
    ///
    /// They move atomically, because ZooKeeper would take a subset for a valid history. Nothing
    /// deletes them, since they may turn out to be the last copy.
    pub fn set_aside(&self) -> io::Result<Option<PathBuf>> {
        if !self.dir.try_exists()? || fs::read_dir(&self.dir)?.next().is_none() {
            return Ok(None);
        }
        let (id, aside) = (self.id()?, set_aside::new_dir(self.data_dir())?);
        fs::rename(&self.dir, &aside)?;
        fs::write(self.id_file(), format!("{} {id}", self.own_id()?))?;
        File::open(self.id_file())?.sync_all()?;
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

    pub fn set_current_epoch(&self, epoch: u64) -> io::Result<()> {
        let new = self.dir.join("currentEpoch.new");
        fs::write(&new, epoch.to_string())?;
        File::open(&new)?.sync_all()?;
        fs::rename(new, self.dir.join("currentEpoch"))?;
        File::open(&self.dir)?.sync_all()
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
            fs::create_dir_all(disk.dir()).unwrap();
            fs::write(disk.dir().join("currentEpoch"), epoch).unwrap();
            disk.set_aside().unwrap().unwrap().join("currentEpoch")
        });
        assert_eq!(kept.map(|file| fs::read_to_string(file).unwrap()), ["1", "2"]);
        assert_eq!(disk.set_aside().unwrap(), None);
    }

    #[test]
    fn a_disk_keeps_its_id_when_its_files_are_set_aside_and_a_copy_has_another() {
        let [dir, copy] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let disk = Disk::new(dir.path());
        let id = disk.id().unwrap();
        assert_eq!(id, directory_id(&fs::metadata(disk.dir()).unwrap()), "as 0.4.0 noted it");
        for _ in 0..2 {
            disk.set_current_epoch(1).unwrap();
            disk.set_aside().unwrap().unwrap();
            assert_eq!(disk.id().unwrap(), id);
        }
        fs::copy(disk.id_file(), Disk::new(copy.path()).id_file()).unwrap();
        assert_ne!(Disk::new(copy.path()).id().unwrap(), id);
    }
}
