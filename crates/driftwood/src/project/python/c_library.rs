//! Corrects the C library that componentize-py has linked, and what CPython and SQLite ask of it.
//!
//! **Local time** is always UTC there. `zones.wat` looks it up instead, and `sqlite_zones.wat` has
//! SQLite ask for it.
//!
//! **Files** get Linux's paths, positions and errors from `files.wat`. `hooks.wat` adds what WASI
//! has no words for, such as permissions and SQLite's locks.
//!
//! **A broken connection** gets Linux's error from `sockets.wat`.
//!
//! **Bytes are compared** faster by `compare.wat`.

use anyhow::{Result, ensure};

use super::library::{CORE_MODULE, Library, replace_sections};
use super::patch::patch;

/// A function that only one library has, and that library's patches.
const PATCHES: [(&str, &[&str]); 2] = [
    (
        "__wasilibc_write",
        &[
            include_str!("zones.wat"),
            include_str!("files.wat"),
            include_str!("sockets.wat"),
            include_str!("compare.wat"),
        ],
    ),
    ("Py_Initialize", &[include_str!("sqlite_zones.wat"), include_str!("hooks.wat")]),
];

pub fn correct(component: &[u8]) -> Result<Vec<u8>> {
    let mut count = 0;
    let corrected = replace_sections(component, CORE_MODULE, |module| {
        let library = Library::read(module)?;
        let found = PATCHES.iter().find(|(mark, _)| library.defined(mark).is_some());
        let Some((_, patches)) = found else { return Ok(module.to_vec()) };
        count += 1;
        patches.iter().try_fold(module.to_vec(), |module, text| patch(&module, text))
    })?;
    let is_whole = count == PATCHES.len();
    ensure!(is_whole, "cannot find the C library and SQLite in what this componentize-py has made");
    Ok(corrected)
}
