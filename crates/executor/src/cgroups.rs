//! Where the kernel keeps the limits of this process's cgroups, in either version.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};

/// The folders in which `controller` may limit this process.
pub fn own_folders(controller: &str) -> Vec<PathBuf> {
    let memberships = read_to_string("/proc/self/cgroup").unwrap_or_default();
    folders(&memberships, Path::new("/sys/fs/cgroup"), controller)
}

/// Every folder on the way from a process's cgroup up to the root. In a container some do not exist, and
/// the root is then the container's own cgroup.
pub fn folders(memberships: &str, mounts: &Path, controller: &str) -> Vec<PathBuf> {
    let hierarchies = memberships.lines().filter_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
        let is_version_2 = controllers.is_empty();
        (is_version_2 || controllers.split(',').any(|it| it == controller))
            .then(|| Path::new(path).ancestors().map(move |it| mounts.join(controllers).join(it)))
    });
    hierarchies.flatten().collect()
}

/// The number that a file holds. A limit that is not set is no number.
pub fn number(folder: &Path, file: &str) -> Option<u64> {
    read_to_string(folder.join(file)).ok()?.trim().parse().ok()
}

#[cfg(test)]
pub mod tests {
    pub fn mounts_with(files: &[(&str, &str)]) -> tempfile::TempDir {
        let mounts = tempfile::tempdir().unwrap();
        for (file, text) in files {
            let file = mounts.path().join(file);
            std::fs::create_dir_all(file.parent().unwrap()).unwrap();
            std::fs::write(file, text).unwrap();
        }
        mounts
    }
}
