//! Consecutive chunks of one program, compressed together. A block is compressed once, and then only copied.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use driftwood_protocol::trace::{Note, Unread};
use driftwood_runtime::notes_in;
use serde::{Deserialize, Serialize};

use crate::log::batch::Chunk;

/// Compressing this much takes about a tenth of a millisecond, which the path of events can bear.
const FULL_BYTES: usize = 64 << 10;
const COMPRESSION_LEVEL: i32 = 1;
/// A full block, and then the largest chunk.
const BYTES_MAX: usize = 2 * FULL_BYTES + driftwood_worker::EVENT_BYTES_MAX;

/// No more of one program is read from logs at a time, compressed.
pub const GATHERED_BYTES_MAX: usize = 64 << 20;

/// Notes, each with the sequence number of its chunk.
pub type Notes = Vec<(u64, Note)>;

#[derive(Clone, Serialize, Deserialize)]
pub struct Block {
    pub chunks: Range<u64>,
    /// A Zstandard frame of the chunks, each after its length.
    frame: Bytes,
    /// A segment has these in its index.
    #[serde(skip)]
    pub notes: Notes,
    /// How long the guest ran for them, if that is known.
    #[serde(skip)]
    pub ran: Duration,
}

impl Block {
    pub fn bytes(&self) -> usize {
        self.frame.len() + self.notes.len() * size_of::<(u64, Note)>()
    }

    /// Its chunks and their numbers, unless it is damaged.
    pub fn unpack(&self) -> Option<Vec<(u64, Bytes)>> {
        let bytes = zstd::zstd_safe::get_frame_content_size(&self.frame).ok()??;
        let bytes = usize::try_from(bytes).ok().filter(|it| *it <= BYTES_MAX)?;
        let all = Bytes::from(zstd::bulk::decompress(&self.frame, bytes).ok()?);
        let chunks =
            Vec::from_iter(self.chunks.clone().zip(split(&all).map(|it| all.slice_ref(it))));
        (chunks.len() as u64 == self.chunks.end - self.chunks.start).then_some(chunks)
    }

    /// The part of it that lies in `wanted`.
    pub fn within(self, wanted: &Range<u64>) -> Option<Self> {
        if wanted.start <= self.chunks.start && self.chunks.end <= wanted.end {
            return Some(self);
        }
        let mut packer = Packer::starting_at(wanted.start.max(self.chunks.start));
        let (chunks, count) = (self.unpack()?, self.chunks.end - self.chunks.start);
        let each = self.ran / u32::try_from(count).unwrap_or(u32::MAX);
        chunks.iter().filter(|it| wanted.contains(&it.0)).for_each(|it| packer.push(&it.1, each));
        packer.block()
    }
}

/// A block that is being filled.
#[derive(Default)]
pub struct Packer {
    chunks: Range<u64>,
    bytes: Vec<u8>,
    ran: Duration,
}

impl Packer {
    pub fn starting_at(sequence: u64) -> Self {
        Self { chunks: sequence..sequence, ..Self::default() }
    }

    pub fn chunks(&self) -> Range<u64> {
        self.chunks.clone()
    }

    pub fn push(&mut self, records: &[u8], ran: Duration) {
        postcard::to_io(&records.len(), &mut self.bytes).expect("a vector has room");
        self.bytes.extend_from_slice(records);
        self.chunks.end += 1;
        self.ran += ran;
    }

    pub fn take_if_full(&mut self) -> Option<Block> {
        (self.bytes.len() >= FULL_BYTES).then(|| self.take())?
    }

    pub fn take(&mut self) -> Option<Block> {
        std::mem::replace(self, Self::starting_at(self.chunks.end)).block()
    }

    /// What it has so far, unless that is nothing.
    pub fn block(&self) -> Option<Block> {
        thread_local! {
            static COMPRESSOR: std::cell::RefCell<zstd::bulk::Compressor<'static>> =
                zstd::bulk::Compressor::new(COMPRESSION_LEVEL).expect("the level is valid").into();
        }
        if self.chunks.is_empty() {
            return None;
        }
        let frame = COMPRESSOR.with_borrow_mut(|zstd| zstd.compress(&self.bytes));
        let chunks = self.chunks().zip(split(&self.bytes));
        Some(Block {
            chunks: self.chunks(),
            // The vector has room for the worst case.
            frame: Bytes::copy_from_slice(&frame.expect("zstd compresses anything")),
            notes: chunks.flat_map(|(at, it)| notes_in(it).map(move |note| (at, note))).collect(),
            ran: self.ran,
        })
    }
}

/// Blocks that are being made of chunks from logs.
pub struct Gathering {
    blocks: Vec<Block>,
    bytes: usize,
    open: Packer,
    end: u64,
}

impl Gathering {
    pub fn of(wanted: Range<u64>) -> Self {
        let open = Packer::starting_at(wanted.start);
        Self { blocks: Vec::new(), bytes: 0, open, end: wanted.end }
    }

    /// Takes it, if it comes next and is wanted.
    pub fn push(&mut self, Chunk { sequence, records, .. }: &Chunk) -> Result<(), Unread> {
        let due = self.open.chunks().end;
        if self.is_complete() || *sequence < due {
            return Ok(());
        } else if *sequence > due {
            return Err(self.lack());
        }
        self.open.push(records, Duration::ZERO);
        if let Some(block) = self.open.take_if_full() {
            self.bytes += block.bytes();
            self.blocks.push(block);
        }
        Ok(())
    }

    pub fn is_complete(&self) -> bool {
        self.open.chunks().end >= self.end
    }

    /// Those of its full blocks.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// What it means if the logs do not have its next chunk.
    pub fn lack(&self) -> Unread {
        Unread::Lost(format!("the journal no longer has chunk {}", self.open.chunks().end))
    }

    /// They begin where they were wanted, and have no hole.
    pub fn finish(mut self) -> Vec<Block> {
        self.blocks.extend(self.open.take());
        self.blocks
    }
}

fn split(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (chunk, rest) = postcard::take_from_bytes(bytes).ok()?;
        bytes = rest;
        Some(chunk)
    })
}
