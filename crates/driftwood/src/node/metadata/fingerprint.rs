//! Evidence that only the process died, and its disk is the very one that it last wrote.
//!
//! Nothing on a disk can show that, because an old copy shows it too. But a disk cannot be swapped
//! or rolled back without a reboot or a new mount, and files cannot be put back without the kernel
//! stamping their inodes. So each start leaves a new marker among ZooKeeper's files, and notes
//! elsewhere the boot, the mount and the marker's inode. A false mismatch is safe: the node
//! merely waits for its peers.
//!
//! Beside that file, the running server notes what it has synced (`plugins/zookeeper/MetadataServer.java`).

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};

use super::check::{Sound, Written};
use super::disk::Disk;

/// `STATX_MNT_ID_UNIQUE`. Kernels before 6.8 ignore it, and give an id that a new mount may reuse.
const UNIQUE_MOUNT_ID: StatxFlags = StatxFlags::from_bits_retain(0x4000);

/// Separates the next marker from the last in a fingerprint, while one replaces the other.
const OR: &str = "or\n";

#[derive(Debug)]
pub(super) struct DiskFingerprint {
    path: PathBuf,
}

impl DiskFingerprint {
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned() }
    }

    /// The file in which the server notes what it has written.
    pub fn note(&self) -> PathBuf {
        self.path.with_added_extension("written")
    }

    pub fn record(&self, disk: &Disk, sound: Sound) -> io::Result<()> {
        self.record_with(disk, sound, |path, bytes| fs::write(path, bytes))
    }

    /// A disk that is recognised stays so, whichever `write` this process is killed in.
    fn record_with(
        &self,
        disk: &Disk,
        sound: Sound,
        mut write: impl FnMut(&Path, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        fs::create_dir_all(disk.dir())?;
        self.path.parent().map_or(Ok(()), fs::create_dir_all)?;
        let next = marker(disk).with_added_extension("new");
        write(&next, rand::random::<u64>().to_string().as_bytes())?;
        // Renaming stamps the next marker, so until then its ctime is not known.
        let mut either = vec![describe(&next)?.without_ctime];
        if self.recognise(disk).is_some() {
            either.push(describe(&marker(disk))?.whole);
        }
        let new = self.path.with_added_extension("new");
        let mut replace = |path: &Path, bytes: &[u8]| {
            write(&new, bytes)?;
            fs::rename(&new, path)
        };
        replace(&self.path, either.join(OR).as_bytes())?;
        let note = [sound.progress.zxid, sound.accepted_epoch].map(u64::to_be_bytes);
        replace(&self.note(), note.as_flattened())?;
        fs::rename(&next, marker(disk))?;
        replace(&self.path, describe(&marker(disk))?.whole.as_bytes())
    }

    /// What the disk must hold, if it is the one that was recorded.
    pub fn recognise(&self, disk: &Disk) -> Option<Written> {
        let Description { without_ctime, whole } = describe(&marker(disk)).ok()?;
        let recorded = fs::read_to_string(&self.path).ok()?;
        let is_same = recorded.split(OR).any(|it| it == whole || it == without_ctime);
        let note = fs::read(self.note()).ok()?;
        let (&[zxid, epoch], []) = note.as_chunks() else { return None };
        let [synced_zxid, accepted_epoch] = [zxid, epoch].map(u64::from_be_bytes);
        (is_same && logs_are_untouched(disk).ok()?)
            .then_some(Written { synced_zxid, accepted_epoch })
    }
}

fn marker(disk: &Disk) -> PathBuf {
    disk.dir().join("started")
}

struct Description {
    without_ctime: String,
    whole: String,
}

fn describe(marker: &Path) -> io::Result<Description> {
    let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    let wanted = StatxFlags::BASIC_STATS | UNIQUE_MOUNT_ID;
    let file = statx(CWD, marker, AtFlags::empty(), wanted)?;
    let inode = format!("boot {boot}mount {}\ninode {}\n", file.stx_mnt_id, file.stx_ino);
    let changed = format!("changed {}.{:09}\n", file.stx_ctime.tv_sec, file.stx_ctime.tv_nsec);
    let start = format!("start {}\n", fs::read_to_string(marker)?);
    Ok(Description {
        without_ctime: format!("{inode}{start}"),
        whole: format!("{inode}{changed}{start}"),
    })
}

/// A tool that restores only the files that differ leaves the marker alone. It is detected by a log
/// whose mtime differs from its ctime, which no append causes.
fn logs_are_untouched(disk: &Disk) -> io::Result<bool> {
    let changed = |file: &fs::Metadata| (file.ctime(), file.ctime_nsec());
    let started = changed(&fs::metadata(marker(disk))?);
    for (_, log) in disk.files("log.")? {
        let log = fs::metadata(log)?;
        if changed(&log) >= started && changed(&log) != (log.mtime(), log.mtime_nsec()) {
            return Ok(false);
        }
    }
    Ok(true)
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    /// Whether the fingerprint matches a disk after `script`, which finds it in `disk`.
    fn matches_after(script: &str) -> bool {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(&dir.path().join("disk"));
        let fingerprint = DiskFingerprint::new(&dir.path().join("fingerprint"));
        fingerprint.record(&disk, Sound::default()).unwrap();
        let script = format!("set -e; log=disk/version-2/log.1; echo a >$log; {script}");
        let shell = Command::new("sh").args(["-c", &script]).current_dir(&dir).status();
        assert!(shell.unwrap().success());
        fingerprint.recognise(&disk).is_some()
    }

    #[test]
    fn a_disk_that_was_only_appended_to_and_backed_up_matches() {
        assert!(matches_after("cp -a disk copy; echo b >>$log"));
    }

    #[test]
    fn an_empty_or_restored_disk_does_not_match() {
        assert!(!matches_after("rm -r disk"));
        assert!(!matches_after("cp -a disk copy; echo b >>$log; rm -r disk; mv copy disk"));
        assert!(!matches_after("echo b >>$log; echo a >$log; touch -d '1 minute ago' $log"));
    }

    #[test]
    fn a_restart_does_not_pass_through_a_state_that_does_not_match() {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(dir.path());
        let fingerprint = DiskFingerprint::new(&dir.path().join("fingerprint"));
        fingerprint.record(&disk, Sound::default()).unwrap();
        let write = |path: &Path, bytes: &[u8]| {
            for so_far in [b"", bytes] {
                fs::write(path, so_far)?;
                assert!(fingerprint.recognise(&disk).is_some(), "{}", path.display());
            }
            Ok(())
        };
        let sound = Sound { accepted_epoch: 7, ..Sound::default() };
        fingerprint.record_with(&disk, sound, write).unwrap();
        assert_eq!(fingerprint.recognise(&disk).unwrap().accepted_epoch, 7);
    }

    #[test]
    fn a_copy_from_before_a_restart_does_not_match_if_only_what_differs_is_put_back() {
        // A further start is killed in one of its four writes, or in none.
        for (restarts, writes) in (1..4).flat_map(|it| (0..5).map(move |writes| (it, writes))) {
            let dir = tempfile::tempdir().unwrap();
            let disk = Disk::new(dir.path());
            let fingerprint = DiskFingerprint::new(&dir.path().join("fingerprint"));
            fingerprint.record(&disk, Sound::default()).unwrap();
            let files = fs::read_dir(disk.dir()).unwrap().map(|file| file.unwrap().path());
            let copy: Vec<_> = files.map(|file| (fs::read(&file).unwrap(), file)).collect();
            (0..restarts).for_each(|_| fingerprint.record(&disk, Sound::default()).unwrap());
            let mut left = 0..writes;
            _ = fingerprint.record_with(&disk, Sound::default(), |path, bytes| {
                left.next().map_or(Err(io::Error::other("killed")), |_| fs::write(path, bytes))
            });
            for (bytes, file) in copy {
                if fs::read(&file).unwrap() != bytes {
                    fs::write(file, bytes).unwrap();
                }
            }
            assert_eq!(fingerprint.recognise(&disk), None, "{restarts} restarts, {writes} writes");
        }
    }

    #[test]
    fn a_copy_from_a_version_with_one_marker_does_not_match_if_it_is_laid_over_the_disk() {
        for restarts in 1..4 {
            let dir = tempfile::tempdir().unwrap();
            let disk = Disk::new(dir.path());
            let fingerprint = DiskFingerprint::new(&dir.path().join("fingerprint"));
            fingerprint.record(&disk, Sound::default()).unwrap();
            let marker = disk.dir().join("started");
            let copy = fs::read(&marker).unwrap();
            (0..restarts).for_each(|_| fingerprint.record(&disk, Sound::default()).unwrap());
            fs::write(marker, copy).unwrap();
            assert_eq!(fingerprint.recognise(&disk), None, "{restarts} restarts");
        }
    }

    #[test]
    fn no_disk_matches_after_a_reboot() {
        assert!(!matches_after("sed -i 's/^boot .*/boot another/' fingerprint"));
    }

    #[test]
    fn a_disk_that_was_set_aside_while_the_node_used_another_does_not_match() {
        let dir = tempfile::tempdir().unwrap();
        let (disk, aside) = (Disk::new(dir.path()), dir.path().join("aside"));
        let fingerprint = DiskFingerprint::new(&dir.path().join("fingerprint"));
        fingerprint.record(&disk, Sound::default()).unwrap();
        fs::rename(disk.dir(), &aside).unwrap();
        fingerprint.record(&disk, Sound::default()).unwrap();
        disk.set_aside().unwrap();
        fs::rename(&aside, disk.dir()).unwrap();
        assert_eq!(fingerprint.recognise(&disk), None);
    }
}
