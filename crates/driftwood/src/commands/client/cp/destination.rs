//! The local place that files are copied to. Nothing is ever written through a link below it, since a program
//! chooses those names.

use std::ffi::OsString;
use std::fs::File;
use std::io::{Seek, Write};
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::fs::{
    AtFlags, FileType, Mode, OFlags, fchmod, mkdirat, openat, renameat, statat, symlinkat, unlinkat,
};
use rustix::io::Errno;

/// Its methods take the names that lead from the top of the copy to something in it.
pub struct Destination {
    dir: OwnedFd,
    /// What the top of the copy is called in `dir`.
    top: OsString,
    /// The user wrote a slash after that name.
    is_top_a_directory: bool,
    /// The user has named a device, a pipe or a link, such as `/dev/stdout`. It is written to, and not replaced.
    outlet: Option<PathBuf>,
}

/// A file that is deleted unless it is finished.
pub struct PartialFile {
    file: File,
    goal: Goal,
}

enum Goal {
    Rename(Hidden),
    /// The file has no name. Nothing is written here until it is whole, since it may have to be begun again.
    Outlet(PathBuf),
}

struct Hidden {
    dir: OwnedFd,
    name: String,
    final_name: OsString,
}

impl Destination {
    /// Inside `path` if that is a directory, under the source's own name if it has one. Otherwise `path` itself.
    pub fn open(path: &Path, own_name: Option<&str>) -> Result<Self> {
        let is_top_a_directory = path.to_string_lossy().ends_with('/') && !path.is_dir();
        let path = std::path::absolute(path)?;
        let (dir, top) = match path.parent().zip(path.file_name()) {
            Some((parent, name)) if !path.is_dir() => (parent, name.to_owned()),
            _ => (&*path, own_name.unwrap_or(".").into()),
        };
        let is_outlet = !path.is_dir() && path.symlink_metadata().is_ok_and(|it| !it.is_file());
        let outlet = is_outlet.then(|| path.clone());
        Ok(Self {
            dir: File::open(dir).with_context(|| format!("cannot open {dir:?}"))?.into(),
            top,
            is_top_a_directory,
            outlet,
        })
    }

    /// Of `mode` it keeps what the umask allows. Its owner may always fill it. One that exists stays as it is.
    pub fn make_directory(&self, names: &[&str], mode: u16) -> Result<()> {
        let (dir, name) = self.place(names)?;
        match mkdirat(&dir, &name, Mode::from_raw_mode((mode & 0o777 | 0o700).into())) {
            Err(Errno::EXIST) => enter(&dir, &name).map(drop),
            made => Ok(made?),
        }
    }

    pub fn make_link(&self, names: &[&str], target: &str) -> Result<()> {
        let hidden = self.hide(names)?;
        symlinkat(target, &hidden.dir, &hidden.name)?;
        hidden.reveal()
    }

    /// Of `mode` it keeps what the umask allows, and nothing like set-user-ID. A file that it replaces
    /// passes its own permissions on.
    pub fn begin_file(&self, names: &[&str], mode: u16) -> Result<PartialFile> {
        ensure!(
            !(names.is_empty() && self.is_top_a_directory),
            "there is no directory {:?}",
            self.top
        );
        if let Some(outlet) = self.outlet.clone().filter(|_| names.is_empty()) {
            let file = tempfile::tempfile().context("cannot make a temporary file")?;
            return Ok(PartialFile { file, goal: Goal::Outlet(outlet) });
        }
        let (hidden, mode) =
            (self.hide(names)?, Mode::from_raw_mode((mode & 0o777 | 0o400).into()));
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let replaced = statat(&hidden.dir, &hidden.final_name, AtFlags::SYMLINK_NOFOLLOW).ok();
        let replaced = replaced.filter(|it| FileType::from_raw_mode(it.st_mode).is_file());
        let kept = replaced.map(|it| Mode::from_raw_mode(it.st_mode & 0o777));
        let file = openat(&hidden.dir, &hidden.name, flags, kept.unwrap_or(mode))?;
        kept.map_or(Ok(()), |mode| fchmod(&file, mode))?;
        Ok(PartialFile { file: file.into(), goal: Goal::Rename(hidden) })
    }

    fn hide(&self, names: &[&str]) -> Result<Hidden> {
        let (dir, final_name) = self.place(names)?;
        Ok(Hidden {
            dir,
            name: format!(".driftwood-cp-{:016x}", rand::random::<u64>()),
            final_name,
        })
    }

    /// The directory that the last name is in, and that name.
    fn place(&self, names: &[&str]) -> Result<(OwnedFd, OsString)> {
        let top = (self.dir.try_clone()?, self.top.clone());
        names.iter().try_fold(top, |(dir, name), next| Ok((enter(&dir, &name)?, next.into())))
    }
}

fn enter(dir: &OwnedFd, name: &OsString) -> Result<OwnedFd> {
    openat(dir, name, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())
        .with_context(|| {
            format!("cannot enter the local {name:?}, which must be a directory and no link")
        })
}

impl PartialFile {
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        Ok(self.file.write_all(bytes)?)
    }

    pub fn finish(mut self) -> Result<()> {
        match self.goal {
            Goal::Rename(hidden) => hidden.reveal(),
            Goal::Outlet(path) => {
                let outlet = File::options().write(true).truncate(true).open(&path);
                let mut outlet = outlet.with_context(|| format!("cannot write to {path:?}"))?;
                self.file.rewind()?;
                Ok(std::io::copy(&mut self.file, &mut outlet).map(drop)?)
            }
        }
    }
}

impl Hidden {
    fn reveal(self) -> Result<()> {
        Ok(renameat(&self.dir, &self.name, &self.dir, &self.final_name)?)
    }
}

impl Drop for Hidden {
    fn drop(&mut self) {
        _ = unlinkat(&self.dir, &self.name, AtFlags::empty());
    }
}
