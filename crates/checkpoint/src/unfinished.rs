//! What an interrupted upload leaves in a store of local files.
//!
//! The backend writes `KEY#N` and then renames it. It hides such files from listings, and refuses to
//! delete them. Here they go by their object's key, so they last for just as long as that is wanted.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

/// The keys under `directory`, which is empty or ends in a slash, that have an unfinished upload.
pub(crate) fn list(root: &Path, directory: &str) -> io::Result<Vec<String>> {
    let mut keys = Vec::new();
    for (name, is_directory) in entries(&root.join(directory))? {
        if is_directory {
            keys.extend(list(root, &format!("{directory}{name}/"))?);
        } else if let Some(object) = object_of(&name) {
            keys.push(format!("{directory}{object}"));
        }
    }
    Ok(keys)
}

/// Deletes the unfinished uploads of `keys`.
pub(crate) fn delete(root: &Path, keys: &[String]) -> io::Result<()> {
    let paths = BTreeSet::from_iter(keys.iter().map(|key| root.join(key)));
    for directory in BTreeSet::from_iter(paths.iter().filter_map(|path| path.parent())) {
        for (name, _) in entries(directory)? {
            if object_of(&name).is_some_and(|object| paths.contains(&directory.join(object))) {
                if_exists(fs::remove_file(directory.join(name)))?;
            }
        }
    }
    Ok(())
}

fn object_of(file: &str) -> Option<&str> {
    let (object, serial) = file.split_once('#')?;
    serial.parse::<u64>().is_ok().then_some(object)
}

/// Each name, and whether it is a directory's.
fn entries(directory: &Path) -> io::Result<Vec<(String, bool)>> {
    let describe = |entry: fs::DirEntry| {
        let is_directory = entry.file_type().is_ok_and(|it| it.is_dir());
        (entry.file_name().to_string_lossy().into_owned(), is_directory)
    };
    if_exists(fs::read_dir(directory))?.into_iter().flatten().map(|it| it.map(describe)).collect()
}

fn if_exists<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}
