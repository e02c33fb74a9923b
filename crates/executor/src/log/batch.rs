//! The format of a log entry: many programs' chunks of records, compressed together.
//!
//! ```text
//! entry = version: u8 │ zstd frame of body │ CRC-32                (an envelope)
//! body  = uptime_ns: u64 le │ chunk*
//! chunk = program │ epoch │ sequence │ length │ records           (the first four are varints)
//! ```
//!
//! The records are the runtime's business. An entry without chunks only says that the executor was
//! alive at that uptime.

use std::time::Duration;

use bytes::Bytes;
use driftwood_journal::MAX_ENTRY_BYTES;
use driftwood_protocol::control::Incarnation;
use driftwood_protocol::envelope::{self, Unreadable};
use driftwood_protocol::{Epoch, FormatLevel, ProgramId};
use driftwood_worker::EVENT_BYTES_MAX;
use serde::{Deserialize, Serialize};
use zstd::bulk::Compressor;

const UPTIME_BYTES: usize = 8;
const COMPRESSION_LEVEL: i32 = 1;
/// Far above any batch that we write, so that a damaged entry cannot inflate without end.
const BATCH_BYTES_MAX: u64 = 16 << 20;
/// A batch this large is closed at once.
pub const FULL_BYTES: usize = 256 << 10;
/// Chunks share a batch only up to this size. A larger one is alone in its batch.
const SHARED_BYTES_MAX: usize = 2 << 20;
/// More than a chunk's header, the uptime, zstd's frame and the envelope take.
const FRAMING_BYTES: usize = 256;

const _: () = assert!(FULL_BYTES <= SHARED_BYTES_MAX && SHARED_BYTES_MAX <= EVENT_BYTES_MAX);
const _: () = assert!(
    EVENT_BYTES_MAX + EVENT_BYTES_MAX / 256 + FRAMING_BYTES <= MAX_ENTRY_BYTES,
    "whatever a worker sends must fit an entry, though zstd may add one part in 256"
);

/// The records of one time slice of one program.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// Whose they are.
    pub incarnation: Incarnation,
    /// How many chunks the program wrote before this one, in all its incarnations.
    pub sequence: u64,
    /// In the format of the runtime.
    pub records: Bytes,
}

/// What precedes a chunk's records, as it is stored at format level 1.
#[derive(Serialize, Deserialize)]
struct ChunkHeaderV1 {
    program: u64,
    epoch: u64,
    sequence: u64,
    length: u64,
}

/// An entry that is being filled.
pub struct Batch {
    body: Vec<u8>,
    chunks: u32,
}

impl Default for Batch {
    fn default() -> Self {
        Self { body: vec![0; UPTIME_BYTES], chunks: 0 }
    }
}

impl Batch {
    pub fn push(&mut self, incarnation: Incarnation, sequence: u64, records: &[u8]) {
        let Incarnation { program: ProgramId(program), epoch: Epoch(epoch) } = incarnation;
        let header = ChunkHeaderV1 { program, epoch, sequence, length: records.len() as u64 };
        postcard::to_io(&header, &mut self.body).expect("a vector has room");
        self.body.extend_from_slice(records);
        self.chunks += 1;
    }

    pub fn has_room_for(&self, records: &[u8]) -> bool {
        self.chunks == 0 || self.bytes() + records.len() <= SHARED_BYTES_MAX
    }

    pub fn chunks(&self) -> u32 {
        self.chunks
    }

    pub fn into_chunks(self) -> Vec<Chunk> {
        parse(self.body.into()).expect("it has only been pushed to").1
    }

    pub fn bytes(&self) -> usize {
        self.body.len() - UPTIME_BYTES
    }
}

/// Turns batches into entries, reusing its tables.
pub struct Encoder(Compressor<'static>);

impl Default for Encoder {
    fn default() -> Self {
        Self(Compressor::new(COMPRESSION_LEVEL).expect("the level is valid"))
    }
}

impl Encoder {
    pub fn encode(&mut self, Batch { body, .. }: &mut Batch, uptime: Duration) -> Bytes {
        let uptime_ns = u64::try_from(uptime.as_nanos()).unwrap_or(u64::MAX);
        body[..UPTIME_BYTES].copy_from_slice(&uptime_ns.to_le_bytes());
        let frame = self.0.compress(body).expect("zstd compresses anything");
        envelope::wrap(FormatLevel::CURRENT, &frame).into()
    }
}

/// Reads an entry: when it was written, and its chunks.
pub fn decode(entry: &[u8]) -> Result<(Duration, Vec<Chunk>), Unreadable> {
    let (_level, frame) = envelope::open(entry)?;
    inflate(frame).and_then(parse).ok_or(Unreadable::Damaged)
}

fn inflate(frame: &[u8]) -> Option<Bytes> {
    let bytes = zstd::zstd_safe::get_frame_content_size(frame).ok()??;
    let capacity = usize::try_from(bytes).ok().filter(|_| bytes <= BATCH_BYTES_MAX)?;
    thread_local! {
        static DECOMPRESSOR: std::cell::RefCell<zstd::bulk::Decompressor<'static>> = Default::default();
    }
    DECOMPRESSOR.with_borrow_mut(|zstd| zstd.decompress(frame, capacity)).ok().map(Bytes::from)
}

fn parse(body: Bytes) -> Option<(Duration, Vec<Chunk>)> {
    let (uptime_ns, mut rest) = body.split_first_chunk::<UPTIME_BYTES>()?;
    let mut chunks = Vec::new();
    while !rest.is_empty() {
        let (header, after) = postcard::take_from_bytes(rest).ok()?;
        let ChunkHeaderV1 { program, epoch, sequence, length } = header;
        let (records, after) = after.split_at_checked(length.try_into().ok()?)?;
        let incarnation = Incarnation { program: ProgramId(program), epoch: Epoch(epoch) };
        chunks.push(Chunk { incarnation, sequence, records: body.slice_ref(records) });
        rest = after;
    }
    Some((Duration::from_nanos(u64::from_le_bytes(*uptime_ns)), chunks))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const UPTIME: Duration = Duration::from_millis(1234);

    fn chunks() -> impl Strategy<Value = Vec<Chunk>> {
        let chunk =
            any::<(u64, u64, u64, Vec<u8>)>().prop_map(|(program, epoch, sequence, records)| {
                let incarnation = Incarnation { program: ProgramId(program), epoch: Epoch(epoch) };
                Chunk { incarnation, sequence, records: records.into() }
            });
        prop::collection::vec(chunk, 0..8)
    }

    fn entry(chunks: &[Chunk]) -> Vec<u8> {
        let mut batch = Batch::default();
        chunks
            .iter()
            .for_each(|chunk| batch.push(chunk.incarnation, chunk.sequence, &chunk.records));
        Encoder::default().encode(&mut batch, UPTIME).into()
    }

    #[test]
    fn an_entry_written_at_level_1_still_reads() {
        let stored = b"\x02\x28\xb5\x2f\xfd\x20\x0f\x79\x00\x00\x80\x58\x8d\x49\x00\x00\x00\x00\
            \xac\x02\x02\x03\x02\x61\x62\x48\x37\xcd\x21";
        let incarnation = Incarnation { program: ProgramId(300), epoch: Epoch(2) };
        let chunk = Chunk { incarnation, sequence: 3, records: "ab".into() };
        assert_eq!(decode(stored), Ok((UPTIME, vec![chunk])));
    }

    proptest! {
        #[test]
        fn an_entry_reads_back_as_written(chunks in chunks()) {
            prop_assert_eq!(decode(&entry(&chunks)).unwrap(), (UPTIME, chunks));
        }

        #[test]
        fn a_changed_byte_is_damage_even_if_it_is_the_version(
            chunks in chunks(), at: prop::sample::Index, flip in 1..=255u8
        ) {
            let mut entry = entry(&chunks);
            *at.get_mut(&mut entry) ^= flip;
            prop_assert_eq!(decode(&entry), Err(Unreadable::Damaged));
        }

        #[test]
        fn garbage_inside_a_valid_frame_does_not_panic(body: Vec<u8>) {
            parse(body.into());
        }
    }
}
