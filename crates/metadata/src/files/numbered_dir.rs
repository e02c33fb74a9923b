//! A directory of numbered, immutable, checksummed files.
//!
//! ```text
//! ┌──────────────────┬──────────────────────────┐
//! │ postcard payload │ its CRC-32, 4 bytes, LE  │
//! └──────────────────┴──────────────────────────┘
//! ```

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

/// A staged file this old was left by a dead process. If it was only paused, its commit fails.
const ABANDONED_AFTER: Duration = Duration::from_secs(600);

#[derive(Debug)]
pub(super) struct NumberedDir {
    dir: PathBuf,
    scratch: PathBuf,
}

/// A complete, synced file that has no number yet.
pub(super) struct Staged(NamedTempFile);

impl NumberedDir {
    pub fn new(dir: PathBuf, scratch: PathBuf) -> Self {
        Self { dir, scratch }
    }

    pub fn stage(&self, value: &impl Serialize) -> io::Result<Staged> {
        let mut bytes = postcard::to_stdvec(value).map_err(io::Error::other)?;
        bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
        let mut file = NamedTempFile::new_in(&self.scratch)?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        Ok(Staged(file))
    }

    /// Gives `staged` the name `number`, or returns false if that is taken.
    pub fn publish(&self, staged: &Staged, number: u64) -> io::Result<bool> {
        let path = self.path(number);
        match fs::hard_link(staged.0.path(), &path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(false),
            linked => linked.map(|()| true).map_err(at(&path)),
        }
    }

    /// Gives the name `number` to an empty file, which is never read.
    pub fn touch(&self, number: u64) -> io::Result<()> {
        let path = self.path(number);
        File::create(&path).map(drop).map_err(at(&path))
    }

    /// Makes every name published so far durable.
    pub fn sync(&self) -> io::Result<()> {
        File::open(&self.dir).and_then(|dir| dir.sync_all()).map_err(at(&self.dir))
    }

    pub fn read<T: DeserializeOwned>(&self, number: u64) -> io::Result<Option<T>> {
        let path = self.path(number);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            bytes => bytes.map_err(at(&path))?,
        };
        let value = bytes
            .split_last_chunk()
            .filter(|(payload, crc)| crc32fast::hash(payload).to_le_bytes() == **crc)
            .and_then(|(payload, _)| postcard::from_bytes(payload).ok());
        value.map(Some).ok_or_else(|| at(&path)(io::Error::other("the file is corrupt")))
    }

    /// `None` may also mean that a newer file has just replaced it.
    pub fn read_newest<T: DeserializeOwned>(&self) -> io::Result<Option<T>> {
        self.newest()?.map_or(Ok(None), |number| self.read(number))
    }

    /// Only a few files are listed by one system call, and so atomically. Of more, it may miss some.
    pub fn newest(&self) -> io::Result<Option<u64>> {
        Ok(self.numbers()?.into_iter().max())
    }

    pub fn delete_through(&self, last: u64) -> io::Result<()> {
        let mut obsolete = self.numbers()?.into_iter().filter(|number| *number <= last);
        obsolete.try_for_each(|number| remove(&self.path(number)))
    }

    pub fn sweep_scratch(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.scratch).map_err(at(&self.scratch))? {
            let entry = entry?;
            let age = entry.metadata().and_then(|file| file.modified()).map(|time| time.elapsed());
            if matches!(age, Ok(Ok(age)) if age > ABANDONED_AFTER) {
                remove(&entry.path())?;
            }
        }
        Ok(())
    }

    fn numbers(&self) -> io::Result<Vec<u64>> {
        let mut numbers = Vec::new();
        for entry in fs::read_dir(&self.dir).map_err(at(&self.dir))? {
            numbers.extend(entry?.file_name().to_str().and_then(|name| name.parse::<u64>().ok()));
        }
        Ok(numbers)
    }

    pub fn path(&self, number: u64) -> PathBuf {
        self.dir.join(number.to_string())
    }
}

/// Removes a file, unless another process got there first.
fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(at(path)(error)),
        _ => Ok(()),
    }
}

fn at(path: &Path) -> impl Fn(io::Error) -> io::Error {
    move |error| io::Error::new(error.kind(), format!("{}: {error}", path.display()))
}
