//! ZooKeeper's files, read without starting it.
//!
//! ```text
//! currentEpoch     the last leader that this server synced with, in decimal
//! snapshot.ZXID    the tree as of about ZXID (hex); a complete one ends with the string "/"
//! log.ZXID         transactions from ZXID on: a 16-byte header, records, then zeros
//!
//! a record:  Adler-32 of body (8) │ length (4) │ body: session (8), xid (4), zxid (8), … │ 'B'
//! ```

use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

const SNAPSHOT_END: [u8; 5] = *b"\0\0\0\x01/";
const MAX_RECORD_BYTES: u32 = 16 << 20;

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

    pub fn progress(&self) -> io::Result<Progress> {
        let epoch = match fs::read_to_string(self.dir.join("currentEpoch")) {
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            text => text?.trim().parse().unwrap_or(0),
        };
        let mut zxid = self.files("snapshot.")?.last().map_or(0, |(zxid, _)| *zxid);
        // The newest log may have been cut off before its first record.
        for (_, log) in self.files("log.")?.iter().rev() {
            if let Some(last) = last_zxid(BufReader::new(File::open(log)?))? {
                zxid = zxid.max(last);
                break;
            }
        }
        Ok(Progress { epoch, zxid })
    }

    /// ZooKeeper does not sync most snapshots, and refuses to start if a power cut has left it
    /// with only torn ones, though its logs hold everything.
    pub fn drop_torn_snapshots(&self) -> io::Result<()> {
        for (_, path) in self.files("snapshot.")? {
            let (file, mut end) = (File::open(&path)?, [0; SNAPSHOT_END.len()]);
            if let Some(offset) = file.metadata()?.len().checked_sub(end.len() as u64) {
                file.read_exact_at(&mut end, offset)?;
            }
            if end != SNAPSHOT_END {
                fs::remove_file(path)?;
            }
        }
        Ok(())
    }

    /// Moves all the files to a new directory beside them, and returns it unless there were none.
    ///
    /// They move atomically, because ZooKeeper would take a subset for a valid history. Nothing
    /// deletes them, since they may turn out to be the last copy.
    pub fn set_aside(&self) -> io::Result<Option<PathBuf>> {
        if !self.dir.try_exists()? || fs::read_dir(&self.dir)?.next().is_none() {
            return Ok(None);
        }
        let aside = self.new_aside_dir()?;
        fs::rename(&self.dir, &aside)?;
        aside.ancestors().take(3).try_for_each(|dir| File::open(dir)?.sync_all())?;
        Ok(Some(aside))
    }

    fn new_aside_dir(&self) -> io::Result<PathBuf> {
        let parent = self.dir.with_file_name("set-aside");
        fs::create_dir_all(&parent)?;
        let numbers = fs::read_dir(&parent)?.flatten();
        let last = numbers.filter_map(|it| it.file_name().to_str()?.parse::<u32>().ok()).max();
        let aside = parent.join((u64::from(last.unwrap_or(0)) + 1).to_string());
        fs::create_dir(&aside).map(|()| aside)
    }

    /// The files named `prefix` and a zxid, oldest first.
    pub fn files(&self, prefix: &str) -> io::Result<Vec<(u64, PathBuf)>> {
        let entries = match fs::read_dir(&self.dir) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Vec::new()),
            entries => entries?,
        };
        let mut files = Vec::new();
        for entry in entries {
            let entry = entry?;
            let name = entry.file_name();
            let zxid = name.to_str().and_then(|name| name.strip_prefix(prefix));
            if let Some(Ok(zxid)) = zxid.map(|zxid| u64::from_str_radix(zxid, 16)) {
                files.push((zxid, entry.path()));
            }
        }
        files.sort();
        Ok(files)
    }
}

/// The zxid of the last whole record.
fn last_zxid(mut log: impl Read) -> io::Result<Option<u64>> {
    io::copy(&mut log.by_ref().take(16), &mut io::sink())?;
    let mut last = None;
    loop {
        match next_zxid(&mut log) {
            Ok(Some(zxid)) => last = Some(zxid),
            Err(error) if error.kind() != ErrorKind::UnexpectedEof => return Err(error),
            Ok(None) | Err(_) => return Ok(last),
        }
    }
}

fn next_zxid(log: &mut impl Read) -> io::Result<Option<u64>> {
    let checksum = u64::from_be_bytes(read(log)?);
    let length = u32::from_be_bytes(read(log)?);
    if length > MAX_RECORD_BYTES {
        return Ok(None);
    }
    let mut body = vec![0; length as usize];
    log.read_exact(&mut body)?;
    if read(log)? != *b"B" || checksum != u64::from(adler2::adler32_slice(&body)) {
        return Ok(None);
    }
    Ok(body.get(12..).and_then(<[u8]>::first_chunk).copied().map(u64::from_be_bytes))
}

fn read<const N: usize>(log: &mut impl Read) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    log.read_exact(&mut bytes).map(|()| bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn log_of(zxids: &[u64]) -> Vec<u8> {
        let mut log = vec![0; 16];
        for zxid in zxids {
            let body = [&[7; 12][..], &zxid.to_be_bytes(), &[7; 12]].concat();
            log.extend(u64::from(adler2::adler32_slice(&body)).to_be_bytes());
            log.extend(32_u32.to_be_bytes());
            log.extend(body);
            log.push(b'B');
        }
        log
    }

    #[test]
    fn a_torn_or_damaged_record_does_not_count() {
        let log = log_of(&[5, 6]);
        assert_eq!(last_zxid(&[&log[..], &[0; 64]].concat()[..]).unwrap(), Some(6));
        for at in log_of(&[5]).len()..log.len() {
            assert_eq!(last_zxid(&log[..at]).unwrap(), Some(5));
            let mut damaged = log.clone();
            damaged[at] ^= 0x80;
            assert_eq!(last_zxid(&damaged[..]).unwrap(), Some(5));
        }
    }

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

    #[test]
    fn files_that_a_power_cut_left_empty_do_not_count() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(dir.path());
        assert_eq!(disk.progress().unwrap(), Progress::default());
        fs::create_dir(disk.dir()).unwrap();
        fs::write(disk.dir().join("currentEpoch"), "1").unwrap();
        fs::write(disk.dir().join("snapshot.2"), SNAPSHOT_END).unwrap();
        fs::write(disk.dir().join("log.f"), log_of(&[0xf, 0x10])).unwrap();
        fs::write(disk.dir().join("log.11"), "").unwrap();
        fs::write(disk.dir().join("snapshot.12"), "").unwrap();
        disk.drop_torn_snapshots().unwrap();
        assert_eq!(disk.progress().unwrap(), Progress { epoch: 1, zxid: 0x10 });
        assert!(disk.dir().join("snapshot.2").exists());
    }
}
