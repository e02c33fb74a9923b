//! Finding records in a ledger's file, which may be growing, torn by a power cut, or damaged.

use std::fs::File;
use std::io::{self, BufReader, ErrorKind, Read, Seek, SeekFrom};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;

use super::acknowledged::Acknowledged;
use super::{ACKNOWLEDGED, ENTRIES, OFFSETS, SIZE_STEP_BYTES, if_exists, record};

const BUFFER_BYTES: usize = 128 << 10;
const OFFSET_BYTES: u64 = 8;

pub struct Reader {
    entries: BufReader<File>,
    offsets: Option<File>,
    acknowledged: Option<Acknowledged>,
    /// How many entries have offsets.
    indexed: u64,
    /// How many are known to have been synced, so that none of them can be torn.
    synced: u64,
    /// The number of the entry that `entries` is at.
    next: u64,
}

enum Step {
    Entry(Bytes),
    /// These entries were synced, but cannot be read.
    Damaged(Range<u64>),
    End,
}

impl Reader {
    pub fn open(dir: &Path) -> io::Result<Self> {
        let offsets = if_exists(File::open(dir.join(OFFSETS)))?;
        let size = offsets.as_ref().map(File::metadata).transpose()?.map_or(0, |it| it.len());
        let indexed = size / OFFSET_BYTES;
        let acknowledged = if_exists(File::open(dir.join(ACKNOWLEDGED)))?.map(Acknowledged);
        let synced = acknowledged.as_ref().map_or(0, Acknowledged::count).max(indexed);
        let named =
            |error: io::Error| io::Error::new(error.kind(), format!("`{ENTRIES}`: {error}"));
        let entries = File::open(dir.join(ENTRIES)).map_err(named)?;
        let entries = BufReader::with_capacity(BUFFER_BYTES, entries);
        Ok(Self { entries, offsets, acknowledged, indexed, synced, next: 0 })
    }

    pub fn read(mut self, mut wanted: Range<u64>) -> io::Result<Vec<Bytes>> {
        let copy = self.acknowledged.as_mut().filter(|_| wanted.contains(&0));
        let mut found = Vec::from_iter(copy.and_then(Acknowledged::first_entry));
        wanted.start += found.len() as u64;
        self.skip_towards(wanted.start)?;
        while self.next.max(wanted.start) < wanted.end {
            match self.step()? {
                Step::Entry(entry) if self.next > wanted.start => found.push(entry),
                Step::Damaged(lost) if lost.end > wanted.start => {
                    let number = lost.start.max(wanted.start);
                    let damage = format!("entry {number} was synced, but fails its checksum");
                    return Err(io::Error::new(ErrorKind::InvalidData, damage));
                }
                Step::End => break,
                Step::Entry(_) | Step::Damaged(_) => {}
            }
        }
        Ok(found)
    }

    /// Counts the entries, damaged ones too, and syncs any that the writer did not get to.
    pub fn count_and_sync(mut self) -> io::Result<u64> {
        self.skip_towards(u64::MAX)?;
        let mut ends_in_damage = false;
        let end = loop {
            let at = self.entries.stream_position()?;
            match self.step()? {
                Step::End => break at,
                step => ends_in_damage = matches!(step, Step::Damaged(_)),
            }
        };
        if !ends_in_damage && self.may_be_cut_at(end)? {
            let damage = format!("`{ENTRIES}` is cut short after {} entries", self.next);
            return Err(io::Error::new(ErrorKind::InvalidData, damage));
        }
        self.entries.get_ref().sync_data()?;
        Ok(self.next)
    }

    /// Whether the file has lost its end, and with it more than the zeros after `offset`.
    fn may_be_cut_at(&self, offset: u64) -> io::Result<bool> {
        let (file, mut next) = (self.entries.get_ref(), [0; 8]);
        let size = file.metadata()?.len();
        let has_zeros = file.read_exact_at(&mut next, offset).is_ok() && next == [0; 8];
        Ok(!has_zeros && (size == 0 || !size.is_multiple_of(SIZE_STEP_BYTES)))
    }

    /// Moves as close to entry `target` as `offsets` truthfully can, and no further.
    fn skip_towards(&mut self, target: u64) -> io::Result<()> {
        let before = self.indexed.min(target).checked_sub(1);
        let (Some(number), Some(offsets)) = (before, &self.offsets) else { return Ok(()) };
        let mut offset = [0; 8];
        offsets.read_exact_at(&mut offset, number * OFFSET_BYTES)?;
        if self.entries.seek(SeekFrom::Start(u64::from_le_bytes(offset))).is_ok()
            && record::decode(number, &mut self.entries)?.is_some()
        {
            self.next = number + 1;
            return Ok(());
        }
        self.entries.rewind()
    }

    fn step(&mut self) -> io::Result<Step> {
        let (number, at) = (self.next, self.entries.stream_position()?);
        if let Some(entry) = record::decode(number, &mut self.entries)? {
            self.next += 1;
            return Ok(Step::Entry(entry));
        }
        // Taking damage for the end of the ledger would silently drop acknowledged entries. Records
        // beyond it prove nothing by themselves, as one write's blocks reach the disk in any order.
        let mut rest = Vec::new();
        self.entries.seek(SeekFrom::Start(at))?;
        self.entries.read_to_end(&mut rest)?;
        let mut later =
            record::search(&rest, number).filter(|(_, it)| it.number > number).peekable();
        let resumed = later.peek().map(|(offset, it)| (at + *offset as u64, it.number));
        if number >= self.synced && !later.any(|(_, it)| it.synced > number) {
            return Ok(Step::End);
        }
        // A live writer may have got to it only just now.
        self.entries.seek(SeekFrom::Start(at))?;
        if let Some(entry) = record::decode(number, &mut self.entries)? {
            self.next += 1;
            return Ok(Step::Entry(entry));
        }
        let (offset, next) = resumed.unwrap_or((at + rest.len() as u64, self.synced));
        self.entries.seek(SeekFrom::Start(offset))?;
        self.next = next;
        Ok(Step::Damaged(number..next))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_gap_in_the_last_write_is_the_end_and_one_in_an_earlier_write_is_not() {
        // Three writes, of two entries each.
        for (torn, count) in [(0, 6), (1, 6), (3, 6), (4, 4), (5, 5)] {
            let (dir, mut bytes) = (tempfile::tempdir().unwrap(), Vec::new());
            for number in 0..6 {
                let start = bytes.len();
                record::encode(number, number / 2 * 2, b"entry", &mut bytes);
                if number == torn {
                    bytes[start..].fill(0);
                }
            }
            bytes.resize(SIZE_STEP_BYTES.try_into().unwrap(), 0);
            std::fs::write(dir.path().join(ENTRIES), bytes).unwrap();
            assert_eq!(Reader::open(dir.path()).unwrap().count_and_sync().unwrap(), count);
        }
    }
}
