//! Takes in the `/tmp` of old code that 0.3.0 started.

use std::collections::BTreeMap;

use super::super::level_1;
use super::{Error, Inode, Kind, NameError, Operations, Paged};
use crate::format::{Malformed, require};
use crate::host::fs::{AFTER_DOTS, Listed};

impl Paged {
    pub(super) fn import_level_1(&mut self, piece: &[u8], more: bool) -> Result<(), Malformed> {
        require(self.used.tmp_bytes == 0, "/tmp is in use")?;
        let old =
            self.arriving.get_or_insert_with(|| level_1::FileSystem::new(self.bundle.clone()));
        old.import(piece, more)?;
        match self.arriving.take_if(|_| !more) {
            Some(old) => self.copy_tmp(&old).map_err(|_| Malformed("/tmp is over its quota")),
            None => Ok(()),
        }
    }

    fn copy_tmp(&mut self, old: &level_1::FileSystem) -> Result<(), NameError> {
        let (mut copies, mut dirs) = (BTreeMap::from([(Inode::TMP, Inode::TMP)]), vec![Inode::TMP]);
        while let Some(old_dir) = dirs.pop() {
            for Listed { name, inode, kind, .. } in old.list(old_dir, AFTER_DOTS)? {
                let (dir, name) = self.vacancy(copies[&old_dir], name, kind)?;
                if let Some(copy) = copies.get(&inode) {
                    self.add_name(*copy, (dir, name), 0)?;
                    continue;
                }
                let contents = contents(old, inode, kind)?;
                copies.insert(inode, self.create(dir, name, kind, &contents, 0)?.inode);
                dirs.extend((kind == Kind::Directory).then_some(inode));
            }
        }
        for (inode, copy) in copies {
            let times = old.metadata(inode)?;
            self.set_times(copy, Some(times.accessed), Some(times.modified), times.modified)?;
        }
        Ok(())
    }
}

fn contents(fs: &level_1::FileSystem, inode: Inode, kind: Kind) -> Result<Vec<u8>, Error> {
    let mut bytes = vec![0; fs.metadata(inode)?.size.try_into().map_err(|_| Error::NoSpace)?];
    match kind {
        Kind::File => fs.read_at(inode, 0, &mut bytes).map(|_| bytes),
        Kind::Symlink => fs.read_link(inode).map(Vec::from),
        Kind::Directory | Kind::Null => Ok(bytes),
    }
}
