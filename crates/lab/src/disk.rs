//! Disks that fill up or are corrupted, without root.
//!
//! A limit of zero on the size of a process's files stands in for a full disk. The error is `EFBIG`
//! and not `ENOSPC`, and it is harsher, as even writes into space that a file already has fail.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, prlimit};

/// Smaller files are settings and names, whose loss is that of the whole disk.
const SMALLEST_DATA_BYTES: u64 = 256;
const CHANGES_PER_FILE: usize = 4;

/// Has the command's descendants get an error from a write beyond their limit, not a fatal signal.
pub fn survive_limits(command: &mut Command) {
    // SAFETY: `signal` is async-signal-safe, and no handler is installed.
    unsafe {
        command.pre_exec(|| {
            libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
            Ok(())
        });
    }
}

pub fn limit(pid: i32, bytes: Option<u64>) -> Result<()> {
    let pid = Pid::from_raw(pid).context("not a process")?;
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: bytes, maximum: None })?;
    Ok(())
}

/// Changes a few bytes of a file, or of each file under a directory. Returns how many files.
pub fn corrupt(path: &Path) -> Result<usize> {
    if path.is_dir() {
        return fs::read_dir(path)?.map(|entry| corrupt(&entry?.path())).sum();
    }
    let file = File::options().read(true).write(true).open(path)?;
    // Stores fill their files with zeros ahead of use, where a change would test nothing.
    let used = fs::read(path)?.iter().rposition(|&byte| byte != 0).unwrap_or(0) as u64;
    if used < SMALLEST_DATA_BYTES {
        return Ok(0);
    }
    for _ in 0..CHANGES_PER_FILE {
        let (mut byte, at) = ([0], rand::random_range(0..used));
        file.read_exact_at(&mut byte, at)?;
        file.write_all_at(&[byte[0] ^ rand::random_range(1..=u8::MAX)], at)?;
    }
    Ok(1)
}
