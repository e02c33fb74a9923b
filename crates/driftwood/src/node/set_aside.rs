//! Where a node puts files that it has taken out of use. Only an operator deletes them.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// Creates the next `set-aside/N` in a node's directory.
pub fn new_dir(node_dir: &Path) -> io::Result<PathBuf> {
    let parent = node_dir.join("set-aside");
    fs::create_dir_all(&parent)?;
    let numbers = fs::read_dir(&parent)?.flatten();
    let last = numbers.filter_map(|it| it.file_name().to_str()?.parse::<u32>().ok()).max();
    let aside = parent.join((u64::from(last.unwrap_or(0)) + 1).to_string());
    fs::create_dir(&aside).map(|()| aside)
}
