//! Many named ledgers in one znode. Two znodes take a metadata node about 1,000 bytes, and an entry here 40.
//!
//! ```text
//!   a zstd frame, with a checksum, of:
//!     format: u8 │ for each name, in order:
//!       id: u64 │ mark: u8 │ the name's size: u32 │ the name │ the metadata's size: u32 │ the metadata
//! ```
//!
//! A pack is never deleted, so its version never comes back.

use std::collections::BTreeMap;

use bytes::{Buf, BufMut, Bytes};
use zookeeper_client::{Error as ZkError, MultiWriter, Stat};

use super::index::Mark;
use super::layout::{pack_path, require_absent};
use crate::LedgerId;
use crate::zookeeper::PERSISTENT;

const FORMAT: u8 = 1;
/// Every change writes all of a pack again. Further names get znodes of their own.
const ENTRIES_MAX: usize = 4_096;
/// Even if none of it can be compressed, it must fit a transaction, of a mebibyte.
const PLAIN_BYTES_MAX: usize = 768 << 10;
/// Repair may give entries longer addresses, so a pack can outgrow that.
const DECODED_BYTES_MAX: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub id: LedgerId,
    pub mark: Option<Mark>,
    pub metadata: Bytes,
}

/// A pack as it was read, which is empty if its znode does not exist.
pub struct Pack {
    number: u64,
    version: Option<i32>,
    pub entries: BTreeMap<String, Entry>,
}

impl Pack {
    pub fn new(number: u64, node: Option<(Vec<u8>, Stat)>) -> Result<Self, ZkError> {
        let (entries, version) = match node {
            Some((stored, stat)) => (decode(&stored), Some(stat.version)),
            None => (Some(BTreeMap::new()), None),
        };
        let damaged = || ZkError::UnexpectedError(format!("{} is damaged", pack_path(number)));
        Ok(Self { number, version, entries: entries.ok_or_else(damaged)? })
    }

    pub fn find(&self, id: LedgerId) -> Option<&Entry> {
        self.entries.values().find(|entry| entry.id == id)
    }

    pub fn has_room(&self) -> bool {
        let bytes = self.entries.iter().map(|(name, it)| name.len() + it.metadata.len());
        self.entries.len() < ENTRIES_MAX && bytes.sum::<usize>() < PLAIN_BYTES_MAX
    }

    /// Makes `multi` fail if the znode has changed since it was read.
    pub fn add_check(&self, multi: &mut MultiWriter<'_>) -> Result<(), ZkError> {
        let path = pack_path(self.number);
        match self.version {
            Some(version) => multi.add_check_version(&path, version),
            None => require_absent(multi, &path),
        }
    }

    /// The same, and otherwise has it store these entries.
    pub fn add_write(&self, multi: &mut MultiWriter<'_>) -> Result<(), ZkError> {
        let (path, stored) = (pack_path(self.number), encode(&self.entries));
        match self.version {
            Some(version) => multi.add_set_data(&path, &stored, Some(version)),
            None => multi.add_create(&path, &stored, &PERSISTENT),
        }
    }
}

fn encode(entries: &BTreeMap<String, Entry>) -> Vec<u8> {
    let mut plain = vec![FORMAT];
    for (name, Entry { id, mark, metadata }) in entries {
        plain.put_u64(id.bits());
        plain.put_u8(Mark::encode(*mark));
        for field in [name.as_bytes(), metadata] {
            plain.put_u32(u32::try_from(field.len()).expect("it is far below a znode's limit"));
            plain.put_slice(field);
        }
    }
    let compress = || {
        let mut compressor = zstd::bulk::Compressor::new(zstd::DEFAULT_COMPRESSION_LEVEL)?;
        compressor.include_checksum(true)?;
        compressor.compress(&plain)
    };
    compress().expect("zstd compresses any bytes")
}

fn decode(stored: &[u8]) -> Option<BTreeMap<String, Entry>> {
    let size = usize::try_from(zstd::zstd_safe::get_frame_content_size(stored).ok()??).ok()?;
    let mut plain = Bytes::from(zstd::bulk::decompress(stored, size.min(DECODED_BYTES_MAX)).ok()?);
    plain.try_get_u8().ok().filter(|format| *format == FORMAT)?;
    let field = |plain: &mut Bytes| {
        let size = plain.try_get_u32().ok()? as usize;
        (size <= plain.len()).then(|| plain.split_to(size))
    };
    let mut entries = BTreeMap::new();
    while !plain.is_empty() {
        let id = LedgerId::new(plain.try_get_u64().ok()?);
        let mark = Mark::decode(plain.try_get_u8().ok()?);
        let name = String::from_utf8(field(&mut plain)?.into()).ok()?;
        entries.insert(name, Entry { id, mark, metadata: field(&mut plain)? });
    }
    Some(entries)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;
    use crate::BootCount;
    use crate::named::layout::id_for;
    use crate::proto::ledger::{CopyState, Ledger};

    /// The objects of a program that has moved often, on any two of 76 nodes that have restarted now and then.
    fn history(objects: u64) -> BTreeMap<String, Entry> {
        let mut random = StdRng::seed_from_u64(1);
        let tags: [u64; 20] = random.random();
        let entry = |n: u64| {
            let (epoch, serial) = (n * 20 / objects, n * 30 + random.random_range(0..30));
            let tag = 1 << 48 | tags[usize::try_from(epoch).unwrap()] >> 16;
            let name = match n % 3 {
                0 => format!("programs/31337/records-{serial:010}-{tag:016x}"),
                _ => format!("programs/31337/layer-{epoch:08}-{serial:010}-{tag:016x}"),
            };
            let nodes = [random.random_range(0..38), random.random_range(38..76)];
            let states = nodes.map(|it| CopyState::IntactDuring(BootCount(it % 5)));
            let members = nodes.map(|it| format!("store-{it}.driftwood.example.net:3281"));
            let mut ledger = Ledger::new(&name, members.into(), &states);
            let bytes = random.random_range(50_000..4_000_000_u64);
            ledger.close(bytes.div_ceil(2 << 20), bytes, |_| true);
            let id = id_for(&name, LedgerId::new(random.random()));
            (name, Entry { id, mark: None, metadata: ledger.encode() })
        };
        (0..objects).map(entry).collect()
    }

    /// The controller's test of 40,000 full histories counts on it.
    #[test]
    fn an_object_of_a_long_history_takes_under_50_bytes() {
        for objects in [60, 254, 650] {
            let entries = history(objects);
            let stored = encode(&entries);
            println!("{objects} objects: {} bytes", stored.len());
            assert!(stored.len() < 50 * entries.len());
            assert_eq!(decode(&stored), Some(entries));
        }
    }

    #[test]
    fn a_pack_as_level_5_first_stored_it_is_read() {
        let plain = b"\x01\0\0\0\0\0\0\0\x07\x01\0\0\0\x03a/b\0\0\0\x02md";
        let entry = Entry { id: LedgerId::new(7), mark: Some(Mark::Lost), metadata: "md".into() };
        let stored = zstd::bulk::compress(plain, 1).unwrap();
        assert_eq!(decode(&stored), Some([("a/b".into(), entry)].into()));
    }

    proptest! {
        #[test]
        fn a_damaged_pack_is_never_taken_for_one_with_other_entries(at: usize, bit in 0..8) {
            let entries = history(5);
            let mut stored = encode(&entries);
            let at = at % stored.len();
            prop_assert_eq!(decode(&stored[..at]), None);
            stored[at] ^= 1_u8 << bit;
            prop_assert!(decode(&stored).is_none_or(|found| found == entries));
        }
    }
}
