//! Tells the disk of a store of local files from the mount point that is left while it is not mounted.

use std::io;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

/// A store's directory, and where its disk was mounted when the store was opened.
#[derive(Clone, Debug)]
pub(crate) struct Root {
    pub path: PathBuf,
    /// How many directories above `path` that was, if the kernel says.
    mount_height: Option<usize>,
}

impl Root {
    pub fn new(path: &str) -> io::Result<Self> {
        let path = std::fs::canonicalize(path)?;
        let mount_height = path.ancestors().position(|it| is_mount(it).unwrap_or(false));
        Ok(Self { path, mount_height })
    }

    /// Fails if `directory`, which is or was at this path, lies under that disk's mount point. Any
    /// disk will do, since one that has died may be replaced.
    pub fn check_mounted(&self, directory: &Path) -> io::Result<()> {
        let Some(height) = self.mount_height else { return Ok(()) };
        for steps in 0..=height {
            if is_mount(&directory.join("../".repeat(steps)))? {
                return Ok(());
            }
        }
        let mount_point = self.path.ancestors().nth(height).unwrap_or(&self.path).display();
        Err(io::Error::other(format!(
            "no disk is mounted at {mount_point}: mount one, or restart this node to do without"
        )))
    }
}

fn is_mount(directory: &Path) -> io::Result<bool> {
    let status = statx(CWD, directory, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok(status.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}
