//! The journal's unit: the records of one slice, and the counts and digest that replay must
//! reach.
//!
//! ```text
//! ┌─────────┬────────┬────────┬────────┬──────────────────────┬──────────┐
//! │ version │ calls  │ steps  │ digest │ (calls, record) ...  │ checksum │
//! │ u8      │ varint │ varint │ u32    │  varint, postcard    │ u32      │
//! └─────────┴────────┴────────┴────────┴──────────────────────┴──────────┘
//! ```
//!
//! Counts are relative to the end of the previous chunk. The checksum is seeded with the
//! previous chunk's, so a chunk that is damaged, missing, repeated or another program's is refused
//! before the guest runs on it. The version and the checksum are the same at every format level, so
//! that a chunk from a newer build can be told from a damaged one.

use driftwood_protocol::FormatLevel;
use serde::Serialize;

use crate::Fault;
use crate::format::{Convert, convert, stored};
use crate::record::Record;

/// No chunk is larger. It leaves room for the framing of an entry of the journal.
pub const CHUNK_BYTES_MAX: usize = (4 << 20) - (20 << 10);
/// The most that one record may carry. Only readings of the clock share a chunk with such a one.
pub(crate) const RECORD_BYTES_MAX: usize = CHUNK_BYTES_MAX - (1 << 10);

/// The counts and checksum at the end of the previous chunk.
#[derive(Clone, Copy)]
pub(crate) struct Boundary {
    pub calls: u64,
    steps: u64,
    checksum: u32,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Summary {
    /// How many calls the guest had finished.
    pub calls: u64,
    /// How many steps it had taken at the last of them.
    pub steps: u64,
    pub digest: u32,
}

convert!(struct Boundary as stored::Boundary { calls, steps, checksum });
convert!(struct Summary as stored::Summary { calls, steps, digest });

impl Boundary {
    /// Where the first chunk of the program with this unique id begins.
    pub fn first(uid: &str) -> Self {
        Self { calls: 0, steps: 0, checksum: crc32fast::hash(uid.as_bytes()) }
    }

    /// The guest has gone on by itself, where no chunk tells of it.
    pub fn move_to(&mut self, calls: u64, steps: u64) {
        (self.calls, self.steps) = (calls, steps);
    }

    fn checksum_of(self, body: &[u8]) -> u32 {
        let mut hasher = crc32fast::Hasher::new_with_initial(self.checksum);
        hasher.update(body);
        hasher.finalize()
    }
}

/// The chunk being written.
#[derive(Default)]
pub(crate) struct Writer {
    records: Vec<u8>,
}

impl Writer {
    /// Room for a few streamed events, which is all that is worth keeping between chunks.
    const KEPT_BYTES: usize = 4096;
    const FRAMING_BYTES: usize = 40;

    pub fn push(&mut self, boundary: Boundary, calls: u64, record: Record<'_>) {
        let record: stored::Record = record.store();
        append(&mut self.records, &(calls - boundary.calls, record));
    }

    pub fn len(&self) -> usize {
        self.records.len()
    }

    pub fn finish(&mut self, boundary: &mut Boundary, summary: Summary) -> Vec<u8> {
        let mut chunk = Vec::with_capacity(Self::FRAMING_BYTES + self.records.len());
        let Summary { calls, steps, digest } = summary;
        let relative: stored::Summary = Summary {
            calls: calls - boundary.calls,
            steps: steps.wrapping_sub(boundary.steps),
            digest,
        }
        .store();
        append(&mut chunk, &(FormatLevel::CURRENT.version(), relative));
        chunk.append(&mut self.records);
        self.records.shrink_to(Self::KEPT_BYTES);
        *boundary = Boundary { calls, steps, checksum: boundary.checksum_of(&chunk) };
        chunk.extend(boundary.checksum.to_le_bytes());
        chunk
    }
}

fn append(buffer: &mut Vec<u8>, value: &impl Serialize) {
    postcard::to_io(value, buffer).expect("a vector takes any bytes");
}

/// The records of a chunk, which is not verified. They end at the first that cannot be decoded.
pub(crate) fn records_in(chunk: &[u8]) -> impl Iterator<Item = Record<'_>> {
    let body = chunk.split_last_chunk::<4>().and_then(|(rest, _checksum)| rest.get(1..));
    let summary = body.and_then(|it| postcard::take_from_bytes::<stored::Summary>(it).ok());
    let mut rest = summary.map_or(&[][..], |(_, records)| records);
    std::iter::from_fn(move || {
        let ((_, record), after) = postcard::take_from_bytes::<(u64, stored::Record)>(rest).ok()?;
        rest = after;
        Record::load(record).ok()
    })
}

/// The chunk being replayed.
#[derive(Default)]
pub(crate) struct Reader {
    pub summary: Summary,
    base_calls: u64,
    records: Vec<u8>,
    cursor: usize,
}

impl Reader {
    /// Verifies `chunk` and moves `boundary` to its end.
    pub fn load(&mut self, boundary: &mut Boundary, chunk: &[u8]) -> Result<(), Fault> {
        let corrupt = |problem: &str| {
            Fault::Corrupt(format!("the chunk after host call {} {problem}", boundary.calls))
        };
        let Some(([version, body @ ..], checksum)) = chunk.split_last_chunk() else {
            return Err(corrupt("is cut short"));
        };
        let checksum = u32::from_le_bytes(*checksum);
        if checksum != boundary.checksum_of(&chunk[..=body.len()]) {
            return Err(corrupt("is damaged, or is not the one that belongs there"));
        }
        FormatLevel::of_version(*version)
            .map_err(|format| Fault::Unsupported("journal", format))?;
        let (summary, records) = postcard::take_from_bytes::<stored::Summary>(body)
            .map_err(|_| corrupt("is malformed"))?;
        let summary = Summary::load(summary).map_err(|_| corrupt("is malformed"))?;
        let calls = boundary.calls.saturating_add(summary.calls);
        let steps = boundary.steps.wrapping_add(summary.steps);
        self.summary = Summary { calls, steps, ..summary };
        self.base_calls = boundary.calls;
        self.records.clear();
        self.records.extend_from_slice(records);
        self.cursor = 0;
        *boundary = Boundary { calls, steps, checksum };
        Ok(())
    }

    /// The next record, if it was admitted when `calls` calls had finished. One that cannot be
    /// decoded is never due.
    pub fn poll_due(&mut self, calls: u64) -> Option<Record<'_>> {
        let (key, rest) = postcard::take_from_bytes::<u64>(&self.records[self.cursor..]).ok()?;
        if self.base_calls.checked_add(key) != Some(calls) {
            return None;
        }
        let (record, rest) = postcard::take_from_bytes::<stored::Record>(rest).ok()?;
        let record = Record::load(record).ok()?;
        self.cursor = self.records.len() - rest.len();
        Some(record)
    }

    pub fn is_exhausted(&self) -> bool {
        self.cursor == self.records.len()
    }
}
