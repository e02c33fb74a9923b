//! What an interrupted upload leaves in a store of local files.
//!
//! The backend writes `KEY#N` and then renames it. It hides such files from listings, and refuses to
//! delete them. Here they go by their object's key, so they last for just as long as that is wanted.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

/// How many names one step of a [`Search`] reads. A step must end within the store's timeout, and a
/// million programs have as many directories.
const NAMES_PER_STEP: usize = 1_024;

/// A search for the keys that have an unfinished upload.
#[derive(Default)]
pub(crate) struct Search {
    pub keys: Vec<String>,
    /// The directories that are being read, innermost last.
    open: Vec<(String, fs::ReadDir)>,
}

impl Search {
    /// Takes the first step under `directory`, which is empty or ends in a slash.
    pub fn begin(root: &Path, directory: String) -> io::Result<Self> {
        let entries = if_exists(fs::read_dir(root.join(&directory)))?;
        Self { keys: Vec::new(), open: Vec::from_iter(entries.map(|it| (directory, it))) }.step()
    }

    pub fn is_over(&self) -> bool {
        self.open.is_empty()
    }

    pub fn step(mut self) -> io::Result<Self> {
        for _ in 0..NAMES_PER_STEP {
            let Some((directory, entries)) = self.open.last_mut() else { break };
            let Some(entry) = entries.next().transpose()? else {
                self.open.pop();
                continue;
            };
            let name = entry.file_name().to_string_lossy().into_owned();
            if entry.file_type().is_ok_and(|it| it.is_dir()) {
                let inner = format!("{directory}{name}/");
                self.open.extend(if_exists(fs::read_dir(entry.path()))?.map(|it| (inner, it)));
            } else if let Some(object) = object_of(&name) {
                self.keys.push(format!("{directory}{object}"));
            }
        }
        Ok(self)
    }
}

/// Deletes the objects at `keys`, their unfinished uploads, and each program's or module's directory that
/// this leaves empty. An upload makes its directory again if that goes meanwhile.
pub(crate) fn delete_with_objects(root: &Path, keys: &[String]) -> io::Result<()> {
    let paths = BTreeSet::from_iter(keys.iter().map(|key| root.join(key)));
    for directory in BTreeSet::from_iter(paths.iter().filter_map(|path| path.parent())) {
        for entry in if_exists(fs::read_dir(directory))?.into_iter().flatten() {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if paths.contains(&directory.join(object_of(&name).unwrap_or(&name))) {
                if_exists(fs::remove_file(directory.join(name)))?;
            }
        }
        let is_inner =
            |it: &&Path| it.parent().is_some_and(|it| it != root && it.starts_with(root));
        _ = directory.ancestors().take_while(is_inner).try_for_each(fs::remove_dir);
    }
    Ok(())
}

fn object_of(file: &str) -> Option<&str> {
    let (object, serial) = file.split_once('#')?;
    serial.parse::<u64>().is_ok().then_some(object)
}

fn if_exists<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_of_many_directories_takes_many_steps_and_misses_nothing() {
        let root = tempfile::tempdir().unwrap();
        for program in 0..NAMES_PER_STEP {
            let directory = root.path().join(format!("programs/{program}"));
            fs::create_dir_all(&directory).unwrap();
            fs::write(directory.join("layer#1"), "half").unwrap();
        }
        let mut search = Search::begin(root.path(), String::new()).unwrap();
        assert!(search.keys.len() < NAMES_PER_STEP / 2);
        while !search.is_over() {
            search = search.step().unwrap();
        }
        let expected = (0..NAMES_PER_STEP).map(|program| format!("programs/{program}/layer"));
        assert_eq!(BTreeSet::from_iter(search.keys), expected.collect());
    }
}
