//! Whether a disk holds an unbroken history, which ZooKeeper would not ask.
//!
//! ZooKeeper takes a bad block for the end of that log, and goes on with the next. It then has the
//! newest zxid and a tree with a hole in it, so no leader sends it anything.
//!
//! A crash can tear only what was not synced: the end of the newest log, and snapshots. Those parts
//! are set aside. What is left is no worse than an old disk if it replays without a hole, and
//! anything else is damage.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use rustix::io::Errno;
use tracing::warn;

use super::disk::{Disk, Progress};
use super::files::{Log, Rest, Snapshot};
use crate::servers;

/// How `plugins/zookeeper/CheckedFiles.java` exits if the files cannot be loaded.
const REPLAY_DAMAGED: i32 = 65;

/// Why a disk cannot be believed.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub(super) struct Damage(pub String);

/// What a disk must hold if it has not been without power since ZooKeeper last ran on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Written {
    /// Its `currentEpoch` is at least this zxid's.
    pub synced_zxid: u64,
    /// Its `acceptedEpoch` is at most this.
    pub accepted_epoch: u64,
}

/// A disk that ZooKeeper may be started on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Sound {
    pub progress: Progress,
    pub accepted_epoch: u64,
}

/// Checks every file, and sets aside what a crash tore. The outer error says nothing about the disk.
pub(super) fn check(
    disk: &Disk,
    written: Option<Written>,
    heap_mib: u32,
) -> anyhow::Result<Result<Sound, Damage>> {
    let checked = check_files(disk, written).and_then(|sound| {
        if sound.progress.zxid > 0 {
            replay(disk, heap_mib)?;
        }
        Ok(sound)
    });
    checked.map(Ok).or_else(|error| error.downcast().map(Err))
}

fn check_files(disk: &Disk, written: Option<Written>) -> anyhow::Result<Sound> {
    let mut zxid = 0;
    // Each file with the number of bytes to keep. None is touched unless all pass.
    let mut torn: Vec<(PathBuf, usize)> = disk.strays()?.into_iter().map(|it| (it, 0)).collect();
    for (as_of, path) in disk.files("snapshot.")? {
        match Snapshot::parse(&read(&path)?) {
            Snapshot::Sound => zxid = as_of,
            Snapshot::Corrupt if written.is_some() => bail!(damage(&path, "fails its checksum")),
            Snapshot::Corrupt | Snapshot::Unfinished => torn.push((path, 0)),
        }
    }

    // The newest log may have been cut off before its first record, and the one before it too.
    let (mut newest, mut skipped) = (None, None);
    for (_, path) in disk.files("log.")?.into_iter().rev() {
        let log = Log::parse(&read(&path)?);
        if log.last_zxid.is_none() || log.rest != Rest::Zeros {
            let what = format!("is unreadable from byte {}", log.sound_bytes);
            if newest.is_some() {
                bail!(damage(&path, &what));
            }
            if log.rest == Rest::Records {
                skipped = Some(damage(&path, &what));
            }
            torn.push((path, log.sound_bytes));
        }
        newest = newest.or(log.last_zxid);
    }
    zxid = zxid.max(newest.unwrap_or(0));

    let Epochs { stored: stored_epoch, current: epoch, accepted: accepted_epoch } =
        epochs(disk, zxid)?;
    // The blocks of one write may reach the disk in any order, so records beyond a gap may never
    // have been synced. But an election goes by the epoch, which must not vouch for them.
    if let Some(damage) = skipped.filter(|_| written.is_some() || epoch > zxid >> 32) {
        bail!(damage);
    }
    if let Some(Written { synced_zxid, accepted_epoch: at_most }) = written {
        if zxid < synced_zxid {
            let what = format!("ends at zxid {zxid:#x}, though {synced_zxid:#x} was synced");
            bail!(damage(disk.dir(), &what));
        } else if stored_epoch < synced_zxid >> 32 {
            bail!(damage(&disk.dir().join("currentEpoch"), "has changed"));
        } else if accepted_epoch > at_most.max(epoch) {
            bail!(damage(&disk.dir().join("acceptedEpoch"), "has changed"));
        }
    }
    for (path, keep_bytes) in torn {
        let aside = disk.set_aside_end(&path, keep_bytes)?;
        let (path, aside) = (path.display(), aside.display());
        warn!("{path} is torn or damaged from byte {keep_bytes}; that part is now in {aside}");
    }
    if epoch > stored_epoch {
        disk.set_current_epoch(epoch)?;
    }
    Ok(Sound { progress: Progress { epoch, zxid }, accepted_epoch })
}

struct Epochs {
    /// What `currentEpoch` holds, which a crash may have left behind `current`.
    stored: u64,
    current: u64,
    accepted: u64,
}

fn epochs(disk: &Disk, zxid: u64) -> anyhow::Result<Epochs> {
    let epoch = |name: &str| {
        let path = disk.dir().join(name);
        if !path.try_exists()? {
            return if zxid == 0 { Ok(0) } else { Err(damage(&path, "is missing").into()) };
        }
        let number = String::from_utf8_lossy(&read(&path)?).trim_end().parse::<u64>();
        anyhow::Ok(number.map_err(|_| damage(&path, "holds no number"))?)
    };
    let (stored, accepted) = (epoch("currentEpoch")?, epoch("acceptedEpoch")?);
    // A follower that catches up stores the writes first and their epoch last. If it died in between,
    // it has a leader's history up to `zxid`, like any follower of that epoch that lags.
    let mut current = stored.max(zxid >> 32);
    // Its renaming is not synced, and a crash may have left it empty.
    let unrenamed = fs::metadata(disk.dir().join("currentEpoch.tmp"));
    if stored < current && unrenamed.is_ok_and(|file| file.len() > 0) {
        current = current.max(epoch("currentEpoch.tmp")?);
    }
    if current > accepted {
        let what = format!("is {stored}, with {accepted} accepted and a last zxid of {zxid:#x}");
        bail!(damage(&disk.dir().join("currentEpoch"), &what));
    }
    Ok(Epochs { stored, current, accepted })
}

/// Has ZooKeeper's own code load the files. Only that finds a file, or a log's end, that is missing.
fn replay(disk: &Disk, heap_mib: u32) -> anyhow::Result<()> {
    let mut java = servers::java()?;
    java.args(["-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", &format!("-Xmx{heap_mib}m")]);
    java.arg("-Dzookeeper.snapshot.trust.empty=true");
    java.args(["-Dorg.slf4j.simpleLogger.defaultLogLevel=off", "driftwood.CheckedFiles"]);
    let output = java.arg(disk.data_dir()).output().context("cannot run Java")?;
    let [said, complained] =
        [&output.stdout, &output.stderr].map(|it| String::from_utf8_lossy(it).replace('\n', " "));
    match output.status.code() {
        Some(0) => Ok(()),
        Some(REPLAY_DAMAGED) => {
            bail!(damage(disk.dir(), &format!("cannot be loaded: {}", said.trim())))
        }
        _ => bail!("checking its files ended with {}: {said}{complained}", output.status),
    }
}

fn read(path: &Path) -> anyhow::Result<Vec<u8>> {
    let is_damage = |error: &io::Error| {
        let errno = Errno::from_io_error(error);
        error.kind() == ErrorKind::IsADirectory
            || matches!(errno, Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN))
    };
    match fs::read(path) {
        Err(error) if is_damage(&error) => bail!(damage(path, &format!("cannot be read: {error}"))),
        bytes => bytes.with_context(|| format!("cannot read {}", path.display())),
    }
}

fn damage(path: &Path, what: &str) -> Damage {
    Damage(format!("{} {what}", path.display()))
}

#[cfg(test)]
mod tests {
    use tempfile::TempDir;

    use super::super::files::tests::{log_of, snapshot};
    use super::*;

    const FIRST: u64 = 1 << 32;
    const SECOND: u64 = 2 << 32;
    const OLD_LOG: &str = "log.100000001";
    const NEW_LOG: &str = "log.200000001";
    const KILLED: Option<Written> = Some(Written { synced_zxid: SECOND + 2, accepted_epoch: 2 });
    const POWER_CUT: Option<Written> = None;

    /// A disk with two epochs, on which `change` has been done to the file `name`.
    fn disk_with(name: &str, change: impl Fn(&mut Vec<u8>)) -> (TempDir, Disk) {
        let dir = tempfile::tempdir().unwrap();
        let disk = Disk::new(dir.path());
        fs::create_dir(disk.dir()).unwrap();
        for (file, bytes) in [
            ("currentEpoch", b"2".to_vec()),
            ("acceptedEpoch", b"2".to_vec()),
            ("snapshot.0", snapshot()),
            (OLD_LOG, log_of(&[FIRST + 1, FIRST + 2, FIRST + 3])),
            (NEW_LOG, log_of(&[SECOND + 1, SECOND + 2, SECOND + 3])),
        ] {
            fs::write(disk.dir().join(file), bytes).unwrap();
        }
        let mut bytes = fs::read(disk.dir().join(name)).unwrap_or_default();
        change(&mut bytes);
        fs::write(disk.dir().join(name), bytes).unwrap();
        (dir, disk)
    }

    fn verdict((_dir, disk): &(TempDir, Disk), written: Option<Written>) -> Result<u64, String> {
        let outcome = check_files(disk, written).map(|sound| sound.progress.zxid);
        outcome.map_err(|error| error.downcast::<Damage>().unwrap().0)
    }

    fn flip_record(number: usize) -> impl Fn(&mut Vec<u8>) {
        move |log| log[log_of(&vec![0; number]).len() + 20] ^= 1
    }

    #[test]
    fn a_bad_record_anywhere_in_an_older_log_is_damage() {
        for (record, written) in (0..3).flat_map(|it| [(it, KILLED), (it, POWER_CUT)]) {
            let disk = disk_with(OLD_LOG, flip_record(record));
            assert!(verdict(&disk, written).unwrap_err().contains(OLD_LOG));
        }
    }

    #[test]
    fn a_torn_end_of_the_newest_log_is_no_damage_and_is_kept() {
        for written in [KILLED, POWER_CUT] {
            let disk = disk_with(NEW_LOG, |log| log.truncate(log.len() - 9));
            assert_eq!(verdict(&disk, written), Ok(SECOND + 2));
            let log = fs::read(disk.1.dir().join(NEW_LOG)).unwrap();
            assert_eq!(log, log_of(&[SECOND + 1, SECOND + 2]));
            assert!(disk.0.path().join("set-aside/1").join(NEW_LOG).exists());
        }
    }

    #[test]
    fn an_end_that_is_known_to_have_been_synced_is_missed() {
        let disk = disk_with(NEW_LOG, |log| *log = log_of(&[SECOND + 1]));
        assert!(verdict(&disk, KILLED).unwrap_err().contains("0x200000002 was synced"));
    }

    #[test]
    fn a_gap_in_the_newest_log_may_be_a_power_cuts_unless_the_epoch_would_vouch_for_the_rest() {
        let [first, second] = [0, 1].map(|record| disk_with(NEW_LOG, flip_record(record)));
        assert!(verdict(&first, POWER_CUT).unwrap_err().contains(NEW_LOG));
        assert!(verdict(&second, KILLED).unwrap_err().contains(NEW_LOG));
        assert_eq!(verdict(&second, POWER_CUT), Ok(SECOND + 1));
    }

    #[test]
    fn a_snapshot_that_fails_its_checksum_is_damage_unless_the_power_was_cut() {
        let disk = disk_with("snapshot.0", |snapshot| snapshot[0] ^= 1);
        assert!(verdict(&disk, KILLED).unwrap_err().contains("snapshot.0"));
        assert_eq!(verdict(&disk, POWER_CUT), Ok(SECOND + 3));
    }

    #[test]
    fn files_that_a_crash_left_empty_do_not_count() {
        for name in ["log.200000004", "snapshot.200000009"] {
            let disk = disk_with(name, |_| ());
            assert_eq!(verdict(&disk, KILLED), Ok(SECOND + 3));
            assert!(!disk.1.dir().join(name).exists() && disk.1.dir().join("snapshot.0").exists());
        }
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(check_files(&Disk::new(dir.path()), POWER_CUT).unwrap(), Sound::default());
    }

    #[test]
    fn a_file_that_only_zookeeper_would_take_for_a_snapshot_or_a_log_is_set_aside() {
        for name in ["snapshot.300000001.tmp", "log.300000001.bak"] {
            let disk = disk_with(name, |file| *file = snapshot());
            assert_eq!(verdict(&disk, KILLED), Ok(SECOND + 3));
            assert!(!disk.1.dir().join(name).exists());
            assert!(disk.0.path().join("set-aside/1").join(name).exists());
        }
    }

    #[test]
    fn a_crash_before_the_epoch_of_a_leaders_writes_was_stored_is_no_damage() {
        let killed = Some(Written { synced_zxid: FIRST + 3, accepted_epoch: 2 });
        for (written, has_begun) in
            [killed, POWER_CUT].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let disk = disk_with("currentEpoch", |epoch| *epoch = "1".into());
            if has_begun {
                fs::write(disk.1.dir().join("currentEpoch.tmp"), "").unwrap();
            }
            assert_eq!(verdict(&disk, written), Ok(SECOND + 3));
            assert_eq!(fs::read_to_string(disk.1.dir().join("currentEpoch")).unwrap(), "2");
        }
    }

    #[test]
    fn a_changed_epoch_is_damage() {
        for name in ["currentEpoch", "acceptedEpoch"] {
            for text in ["", "\0", "0", "3"] {
                let disk = disk_with(name, |epoch| *epoch = text.into());
                assert!(verdict(&disk, KILLED).unwrap_err().contains("Epoch"), "{name}: {text}");
            }
        }
    }
}
