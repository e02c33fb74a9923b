//! Tells the disk of a store of local files from the mount point that is left while it is not mounted.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use object_store::ObjectStore;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use crate::bounded_reads::BoundedReads;
use crate::threads::{STORE_CHANGES_MAX, STORE_READS_MAX, Threads};

/// A store's directory, and where its disk is to be mounted.
#[derive(Clone, Debug)]
pub(crate) struct Root {
    pub path: PathBuf,
    /// How many directories above `path` that is. There is none for a store on the root file system,
    /// or if the kernel does not say.
    mount_height: Arc<Mutex<Option<usize>>>,
    pub reads: Threads,
    pub changes: Threads,
}

impl Root {
    pub fn new(path: impl AsRef<Path>) -> io::Result<Self> {
        let root = Self {
            path: std::fs::canonicalize(path)?,
            mount_height: Arc::default(),
            reads: Threads::new(STORE_READS_MAX),
            changes: Threads::new(STORE_CHANGES_MAX),
        };
        root.require_mount(&root.path);
        Ok(root)
    }

    /// Has a backend of its files keep to its threads.
    pub fn bound(&self, files: Arc<dyn ObjectStore>) -> Arc<dyn ObjectStore> {
        Arc::new(BoundedReads { files, threads: self.reads.clone() })
    }

    /// From now on, a disk must be mounted where one is for `directory`, which is or was at this path.
    pub fn require_mount(&self, directory: &Path) {
        let found = (0..self.path.ancestors().count() - 1)
            .find(|steps| is_mount(directory, *steps).unwrap_or(false));
        let mut height = self.mount_height.lock();
        *height = height.iter().copied().chain(found).min();
    }

    pub fn mount_point(&self) -> Option<&Path> {
        self.path.ancestors().nth((*self.mount_height.lock())?)
    }

    /// Fails if `directory`, which is or was `height` directories above this path, lies under that disk's
    /// mount point. Any disk will do, since one that has died may be replaced.
    pub fn check_mounted(&self, directory: &Path, height: usize) -> io::Result<()> {
        let Some(mount_height) = *self.mount_height.lock() else { return Ok(()) };
        for above in height..=mount_height {
            if is_mount(directory, above - height)? {
                return Ok(());
            }
        }
        let mount_point = self.mount_point().unwrap_or(&self.path).display();
        Err(io::Error::other(format!(
            "no disk is mounted at {mount_point}: mount one, or restart this node to do without"
        )))
    }
}

/// Where the disk that has `directory` is mounted, unless that is the root file system.
pub fn mount_point_of(directory: &Path) -> io::Result<Option<PathBuf>> {
    Ok(Root::new(directory)?.mount_point().map(Into::into))
}

/// Whether the disk that has `directory` is mounted that many `steps` above it.
fn is_mount(directory: &Path, steps: usize) -> io::Result<bool> {
    let status = |path: &Path| statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::MNT_ID);
    let above = status(&directory.join("../".repeat(steps)))?;
    // `..` also leads to a disk that has been mounted over an open directory.
    Ok(above.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
        && above.stx_mnt_id == status(directory)?.stx_mnt_id)
}
