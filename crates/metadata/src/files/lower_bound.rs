//! A number that processes share through one small file, with no lock and no sync.
//!
//! ```text
//! the number: u64 │ its complement: u64      (little-endian)
//! ```
//!
//! A race or a power cut can leave an earlier number, and damage or a failed write leaves none. All
//! that a reader learns is that somebody once wrote what it reads.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

#[derive(Debug)]
pub(super) struct LowerBound(File);

impl LowerBound {
    pub fn open(path: &Path) -> io::Result<Self> {
        File::options().read(true).write(true).create(true).truncate(false).open(path).map(Self)
    }

    pub fn get(&self) -> u64 {
        let mut fields = [[0; 8]; 2];
        let read = self.0.read_exact_at(fields.as_flattened_mut(), 0);
        let [number, complement] = fields.map(u64::from_le_bytes);
        if read.is_ok() && number == !complement { number } else { 0 }
    }

    pub fn set(&self, number: u64) {
        self.0.write_all_at([number, !number].map(u64::to_le_bytes).as_flattened(), 0).ok();
    }
}
