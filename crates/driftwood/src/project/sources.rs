//! Noticing that a project's files have changed.
//!
//! The files are polled, which works on shared folders and in containers too. They are compared by
//! content, because package managers rewrite their lock files in every build.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use ignore::{DirEntry, WalkBuilder};

use super::read_manifest;
use crate::cluster_file::ClusterFile;

/// Directories that tools write, in case no `.gitignore` lists them.
const GENERATED: [&str; 2] = ["node_modules", "__pycache__"];

/// What a project's files held when they were last looked at.
pub struct Sources {
    dir: PathBuf,
    files: BTreeMap<PathBuf, Version>,
}

#[derive(Clone, Copy)]
struct Version {
    /// The time of modification and the length. The file is read again only when they change.
    stamp: (SystemTime, u64),
    checksum: u32,
}

impl Sources {
    /// Takes a first look at the project in `dir`.
    pub fn new(dir: &Path) -> Self {
        let mut sources = Self { dir: dir.into(), files: BTreeMap::new() };
        sources.poll_change();
        sources
    }

    /// Whether a file has been added, removed or edited since the last look.
    pub fn poll_change(&mut self) -> bool {
        let files: BTreeMap<_, _> =
            self.list().filter_map(|path| self.read(&path).map(|it| (path, it))).collect();
        let checksum = |version: &Version| version.checksum;
        let is_same = files.keys().eq(self.files.keys())
            && files.values().map(checksum).eq(self.files.values().map(checksum));
        self.files = files;
        !is_same
    }

    fn list(&self) -> impl Iterator<Item = PathBuf> {
        let mut walk = WalkBuilder::new(&self.dir);
        walk.parents(false).require_git(false).git_global(false).follow_links(true);
        walk.filter_entry(|entry| !is_generated(entry));
        let manifest = read_manifest(&self.dir).ok().map(|(_, manifest)| manifest);
        if let Some(files) = manifest.as_ref().and_then(|it| it.files.as_ref()) {
            walk.add(files);
        }
        let module = manifest.map(|it| it.module);
        let paths = walk.build().flatten().map(DirEntry::into_path);
        paths.filter(move |path| Some(path) != module.as_ref())
    }

    /// Nothing for a directory, or for a file that has just gone.
    fn read(&self, path: &Path) -> Option<Version> {
        let metadata = fs::metadata(path).ok().filter(fs::Metadata::is_file)?;
        let stamp = (metadata.modified().ok()?, metadata.len());
        match self.files.get(path) {
            Some(known) if known.stamp == stamp => Some(*known),
            _ => Some(Version { stamp, checksum: crc32fast::hash(&fs::read(path).ok()?) }),
        }
    }
}

/// Logs count, because the watcher's own output may be going to one. So do editors' backups.
fn is_generated(entry: &DirEntry) -> bool {
    let name = entry.file_name().to_string_lossy();
    if entry.file_type().is_some_and(|it| it.is_dir()) {
        GENERATED.contains(&&*name)
            || entry.path().join("pyvenv.cfg").exists()
            || ClusterFile::read(entry.path()).is_ok_and(|it| it.is_some())
    } else {
        name.ends_with(".log") || name.ends_with('~')
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::project::{MANIFEST, write};

    #[test]
    fn only_a_change_to_what_the_author_wrote_counts() {
        let parent = tempfile::tempdir().unwrap();
        let dir = parent.path().join("agent");
        let put = |name: &str, text: &str| write(&dir.join(name), text).unwrap();
        put(MANIFEST, "name = 'a'\nmodule = 'out/a.wasm'\nfiles = '../data'");
        put(".gitignore", "/dist");
        put("main.py", "one");
        let mut sources = Sources::new(&dir);

        for name in ["out/a.wasm", "dist/a.js", ".hidden/a", "node_modules/a", "env/pyvenv.cfg"] {
            put(name, "generated");
        }
        put("dev.log", "building");
        put("main.py", "one");
        assert!(!sources.poll_change());

        for name in ["main.py", "config/cluster.json", "deep/down/new.py", "../data/prompt.txt"] {
            put(name, "edited");
            assert_eq!([sources.poll_change(), sources.poll_change()], [true, false], "{name}");
        }
        fs::remove_file(dir.join("main.py")).unwrap();
        assert!(sources.poll_change());
    }
}
