//! `/tmp` on its way from old code to new.
//!
//! New code gets a copy before it first runs, as a process that is restarted finds its files. Open
//! handles do not pass, and so neither do files that only a handle leads to.

use std::collections::BTreeMap;

use super::{FileSystem, Inode, TMP_BYTES};
use crate::format::{self, Convert, Malformed, require, stored};
use crate::host::fs::Operations;

/// Each name is charged for more than it takes to encode.
const ENCODED_BYTES_MAX: usize = 2 * TMP_BYTES;

impl FileSystem {
    /// All of `/tmp`, encoded, or nothing if it is empty.
    pub fn export(&self) -> Vec<u8> {
        let stored::FileSystem { mut tmp, .. } = self.store();
        tmp.retain(|_, node| node.links > 0);
        tmp.values_mut().for_each(|node| node.opens = 0);
        if tmp.len() > 1 { format::encode(&tmp) } else { Vec::new() }
    }

    /// Takes the next piece of an export. With the last, that becomes `/tmp`, which must be empty.
    pub fn import_piece(&mut self, piece: &[u8], more: bool) -> Result<(), Malformed> {
        require(self.tmp.len() == 1, "/tmp is in use")?;
        require(self.arriving.len() + piece.len() <= ENCODED_BYTES_MAX, "/tmp is over its quota")?;
        self.arriving.extend_from_slice(piece);
        if !more {
            let nodes = format::decode_whole(&std::mem::take(&mut self.arriving))?;
            let mut imported = Self::load(renumbered(nodes, self.next_inode)?)?;
            imported.mount(self.bundle.clone());
            *self = imported;
        }
        Ok(())
    }
}

/// The new code's read-only files may have the numbers that these had.
fn renumbered(
    nodes: BTreeMap<u64, stored::Node>,
    Inode(first): Inode,
) -> Result<stored::FileSystem, Malformed> {
    let fixed = [Inode::ROOT.0, Inode::TMP.0];
    let others = nodes.keys().copied().filter(|inode| !fixed.contains(inode)).zip(first..);
    let numbers = BTreeMap::from_iter(others.chain(fixed.map(|inode| (inode, inode))));
    let number = |old| numbers.get(&old).copied().ok_or(Malformed("a name in /tmp leads nowhere"));
    let (next_inode, mut tmp) = (first + nodes.len() as u64, BTreeMap::new());
    for (inode, mut node) in nodes {
        if let stored::Content::Directory(directory) = &mut node.content {
            directory.parent = number(directory.parent)?;
            for entry in directory.entries.values_mut() {
                entry.inode = number(entry.inode)?;
            }
        }
        tmp.insert(number(inode)?, node);
    }
    Ok(stored::FileSystem { tmp, next_inode })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::host::fs::{Bundle, Files, Open};

    fn with_bundle(paths: &[&str]) -> FileSystem {
        let mut files = Files::default();
        paths.iter().for_each(|path| files.insert(path.to_string(), b"bundled".to_vec()));
        FileSystem::new(Arc::new(Bundle::new(&files).unwrap()))
    }

    fn write(fs: &mut FileSystem, path: &str, text: &str) -> Inode {
        let how = Open { create: true, write: true, ..Open::default() };
        let inode = fs.open(Inode::ROOT, path, how, 7).unwrap();
        fs.write_at(inode, 0, text.as_bytes(), 7).unwrap();
        inode
    }

    fn read(fs: &FileSystem, path: &str) -> String {
        let (inode, mut out) = (fs.lookup(Inode::ROOT, path, true).unwrap(), [0; 16]);
        let count = fs.read_at(inode, 0, &mut out).unwrap();
        String::from_utf8_lossy(&out[..count]).into()
    }

    #[test]
    fn new_code_with_more_files_of_its_own_gets_every_name_and_no_handle() {
        let (mut old, root) = (with_bundle(&[]), Inode::ROOT);
        write(&mut old, "/tmp/gone", "unlinked");
        old.remove_file(root, "/tmp/gone", 7).unwrap();
        assert!(old.export().is_empty());
        old.create_directory(root, "/tmp/d", 7).unwrap();
        let file = write(&mut old, "/tmp/d/a", "kept");
        old.link(file, root, "/tmp/hard", 7).unwrap();
        old.symlink("d/../d/a", root, "/tmp/soft", 7).unwrap();

        let (mut new, export) = (with_bundle(&["a", "b", "c", "d"]), old.export());
        new.import(&export[..9], true).unwrap();
        new.import(&export[9..], false).unwrap();
        write(&mut new, "/tmp/hard", "K");
        write(&mut new, "/tmp/new", "new");
        let paths = ["/tmp/soft", "/tmp/new", "/a", "/b", "/c"];
        assert_eq!(
            paths.map(|it| read(&new, it)),
            ["Kept", "new", "bundled", "bundled", "bundled"]
        );
        assert_eq!(read(&old, "/tmp/soft"), "kept");
        assert_eq!(new.used_bytes, 5 * super::super::ENTRY_BYTES + "Keptnewd/../d/a".len());
    }

    #[test]
    fn a_damaged_export_is_refused_or_is_a_tree() {
        let mut old = with_bundle(&[]);
        old.create_directory(Inode::ROOT, "/tmp/d", 7).unwrap();
        write(&mut old, "/tmp/d/a", "kept");
        let export = old.export();
        for (at, byte) in (0..export.len()).flat_map(|at| (0..8).map(move |byte| (at, byte))) {
            let (mut new, mut damaged) = (with_bundle(&[]), export.clone());
            damaged[at] = byte;
            _ = new.import(&damaged, false);
            assert!(new.list(Inode::TMP, 0).is_ok());
        }
    }
}
