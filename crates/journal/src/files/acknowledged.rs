//! What a seal must know of a ledger even if its entries are damaged: how many were acknowledged, and
//! the first, which says where in the log they belong.
//!
//! ```text
//!   count: u64 │ its complement: u64 │ the record of entry 0      (little-endian)
//! ```
//!
//! The count is overwritten in place, within one sector, so a power cut leaves the old one or the new.
//! If this file is the one that is damaged, it says nothing, and the entries speak for themselves.

use std::fs::File;
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use bytes::Bytes;

use super::record;

const COUNT_BYTES: u64 = 16;

pub struct Acknowledged(pub File);

impl Acknowledged {
    pub fn count(&self) -> u64 {
        let mut fields = [[0; 8]; 2];
        let read = self.0.read_exact_at(fields.as_flattened_mut(), 0);
        let [count, complement] = fields.map(u64::from_le_bytes);
        if read.is_ok() && count == !complement { count } else { 0 }
    }

    pub fn first_entry(&mut self) -> Option<Bytes> {
        self.0.seek(SeekFrom::Start(COUNT_BYTES)).ok()?;
        record::decode(0, &mut self.0).ok()?
    }

    /// Durably records that `count` entries are durable. The first call brings the `first` of them.
    pub fn save(&self, count: u64, first: Option<&[u8]>) -> io::Result<()> {
        let mut bytes = [count, !count].map(u64::to_le_bytes).concat();
        if let Some(entry) = first {
            record::encode(0, 0, entry, &mut bytes);
        }
        self.0.write_all_at(&bytes, 0)?;
        self.0.sync_data()
    }
}
