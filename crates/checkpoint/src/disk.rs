//! A cache's files, one per object, named by its escaped key. Every call here blocks.
//!
//! ```text
//! ┌────────────┬─────────────────────────────────────────────┐
//! │ the object │ its xxh3, seeded with the key's (u64, LE)   │
//! └────────────┴─────────────────────────────────────────────┘
//! ```
//!
//! Nothing is synced, so after a power cut a file may hold anything. The checksum tells.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use bytes::{Buf, Bytes};
use memmap2::{Advice, Mmap};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::Trust;

pub(crate) const CHECKSUM_BYTES: usize = 8;

/// Dots are escaped, so only an unfinished file's name starts with one.
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
/// Populating holds the lock on the address space, which every guest needs now and then.
const POPULATE_BYTES: usize = 4 << 20;
const UNFINISHED: &str = ".unfinished-";

pub(crate) struct Disk {
    dir: PathBuf,
}

/// Changes whenever a file is written to or replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Stamp {
    inode: u64,
    bytes: u64,
    changed_at: (i64, i64),
}

impl Stamp {
    pub fn of(file: &File) -> Option<Self> {
        let it = file.metadata().ok()?;
        Some(Self { inode: it.ino(), bytes: it.len(), changed_at: (it.ctime(), it.ctime_nsec()) })
    }
}

/// A file's contents.
pub(crate) struct Copy {
    pub object: Bytes,
    pub trust: Trust,
    checksum: u64,
}

impl Copy {
    pub fn is_intact(&self, key: &str) -> bool {
        checksum(key, &self.object) == self.checksum
    }
}

impl Disk {
    pub fn new(dir: &Path) -> Self {
        Self { dir: dir.to_owned() }
    }

    /// Clears away unfinished files, and returns the key and size of each of the rest.
    pub fn survey(&self) -> io::Result<Vec<(String, u64)>> {
        fs::create_dir_all(&self.dir)?;
        let mut found = Vec::new();
        for entry in fs::read_dir(&self.dir)? {
            let entry = entry?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(UNFINISHED) {
                fs::remove_file(entry.path())?;
            } else {
                let key = percent_decode_str(&name).decode_utf8_lossy().into_owned();
                found.push((key, entry.metadata()?.len()));
            }
        }
        Ok(found)
    }

    /// Maps a file, so that reading it copies nothing and its memory is the kernel's to reclaim.
    /// `verified` is the file as it was when its bytes were known to be sound.
    pub fn read(&self, key: &str, verified: Option<Stamp>) -> io::Result<Copy> {
        let file = File::open(self.path(key))?;
        // SAFETY: the directory is the cache's own, and a file in it is only ever unlinked or
        // renamed over, neither of which changes a mapping.
        let map = unsafe { Mmap::map(&file) }?;
        let is_same = verified.is_some() && verified == Stamp::of(&file);
        let trust = if is_same { Trust::Verified } else { Trust::Unknown };
        match trust {
            // Otherwise each page that is used would bring megabytes of others with it.
            Trust::Verified => map.advise(Advice::Random)?,
            Trust::Unknown => populate(&map)?,
        }
        let length = map.len().checked_sub(CHECKSUM_BYTES).ok_or(io::ErrorKind::UnexpectedEof)?;
        let mut object = Bytes::from_owner(map);
        let checksum = object.split_off(length).get_u64_le();
        Ok(Copy { object, trust, checksum })
    }

    pub fn write(&self, key: &str, object: &[u8]) -> io::Result<File> {
        fs::create_dir_all(&self.dir)?;
        let mut file = tempfile::Builder::new().prefix(UNFINISHED).tempfile_in(&self.dir)?;
        file.write_all(object)?;
        file.write_all(&checksum(key, object).to_le_bytes())?;
        Ok(file.persist(self.path(key))?)
    }

    pub fn exists(&self, key: &str) -> bool {
        self.path(key).exists()
    }

    pub fn remove(&self, key: &str) {
        // At worst the file stays, and is counted again by the next survey.
        let _ = fs::remove_file(self.path(key));
    }

    fn path(&self, key: &str) -> PathBuf {
        self.dir.join(utf8_percent_encode(key, ESCAPED).to_string())
    }
}

/// A read error met through a mapping is a `SIGBUS`, so meet it here instead.
fn populate(map: &Mmap) -> io::Result<()> {
    (0..map.len()).step_by(POPULATE_BYTES).try_for_each(|offset| {
        let bytes = POPULATE_BYTES.min(map.len() - offset);
        match map.advise_range(Advice::PopulateRead, offset, bytes) {
            // Kernels before 5.14 do not know this advice.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => Ok(()),
            result => result,
        }
    })
}

fn checksum(key: &str, object: &[u8]) -> u64 {
    xxh3_64_with_seed(object, xxh3_64(key.as_bytes()))
}
