//! `driftwood:host/files`: a whole file in one call, with no handle to release.
//!
//! The interface is defined in `sdk/js/wit/world.wit`.

use super::{Call, functions};
use crate::host::Inode;

pub(super) const INTERFACE: &str = "driftwood:host/files@0.1.0";

functions! { call;
    "files#read"(path) => call.read_whole_file(path);
}

impl Call<'_> {
    fn read_whole_file(&self, path: &str) -> Option<Vec<u8>> {
        let fs = &self.host.fs;
        // `/` may be the program's own root.
        let inode = fs.lookup(Inode::ROOT, path.trim_start_matches('/'), true).ok()?;
        let mut bytes = vec![0; usize::try_from(fs.metadata(inode).ok()?.size).ok()?];
        fs.read_at(inode, 0, &mut bytes).ok()?;
        Some(bytes)
    }
}
