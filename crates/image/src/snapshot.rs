//! Changed pages, copied out of a memory so that its guest can carry on.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_protocol::FormatLevel;
use sha2::{Digest, Sha256};

use crate::PAGE_BYTES;
use crate::buffer::Buffer;
use crate::layer::{Header, Id, MAX_STATE_BYTES};
use crate::writer::{Writer, ZSTD_LEVEL, narrow};

/// Enough that the pass during the pause seldom has to map another buffer.
const BUFFER_PAGES: usize = 2048;

/// The latest copy of each page. A guest that rewrites its pages as fast as they are copied thus
/// costs one copy of its memory, however many passes are made.
#[derive(Default)]
pub(crate) struct Copies {
    /// Where each page is, counting pages through the buffers.
    slots: BTreeMap<u32, usize>,
    buffers: Vec<Buffer>,
    /// Of every page's number and hash so far.
    digest: Sha256,
}

impl Copies {
    pub fn push(&mut self, page: usize, contents: &[u8], hash: u64) {
        let next = self.slots.len();
        let slot = *self.slots.entry(narrow(page)).or_insert(next);
        if slot == self.buffers.len() * BUFFER_PAGES {
            self.buffers.push(Buffer::with_capacity(BUFFER_PAGES * PAGE_BYTES));
        }
        let buffer = &mut self.buffers[slot / BUFFER_PAGES];
        if slot == next {
            buffer.extend(contents);
        } else {
            buffer.overwrite(slot % BUFFER_PAGES * PAGE_BYTES, contents);
        }
        self.add_to_digest(page, hash);
    }

    /// Adds a page's number, or the state's length, to the digest with the hash of those bytes.
    pub fn add_to_digest(&mut self, number: usize, hash: u64) {
        self.digest.update([number as u64, hash].map(u64::to_le_bytes).as_flattened());
    }

    /// In the order of their numbers.
    fn pages(&self) -> impl ExactSizeIterator<Item = (u32, &[u8])> {
        self.slots.iter().map(|(&page, slot)| {
            let buffer = &self.buffers[slot / BUFFER_PAGES];
            (page, &buffer[slot % BUFFER_PAGES * PAGE_BYTES..][..PAGE_BYTES])
        })
    }
}

/// A layer that has not been compressed yet.
pub struct Snapshot {
    header: Header,
    state: Vec<u8>,
    copies: Copies,
}

impl Snapshot {
    pub(crate) fn new(
        parent: Id,
        baseline_bytes: usize,
        memory_bytes: usize,
        state: Vec<u8>,
        copies: Copies,
    ) -> Self {
        assert!(state.len() <= MAX_STATE_BYTES, "a state of {} bytes is too large", state.len());
        let digest = (copies.digest.clone())
            .chain_update(parent.0.to_le_bytes())
            .chain_update(memory_bytes.to_le_bytes())
            .finalize();
        let header = Header {
            level: FormatLevel::OLDEST,
            id: Id(u128::from_le_bytes(*digest.first_chunk().expect("a digest has 32 bytes"))),
            parent,
            baseline_bytes,
            memory_bytes,
            state_bytes: state.len(),
        };
        Self { header, state, copies }
    }

    /// Makes it a layer at `level` rather than at the oldest. A merge takes its last layer's level.
    #[must_use]
    pub fn at_level(mut self, level: FormatLevel) -> Self {
        self.header.level = level;
        self
    }

    pub(crate) fn id(&self) -> Id {
        self.header.id
    }

    /// The size of the memory that this was taken from.
    pub fn memory_bytes(&self) -> usize {
        self.header.memory_bytes
    }

    /// How many bytes of changed pages this holds.
    pub fn changed_bytes(&self) -> usize {
        self.copies.pages().len() * PAGE_BYTES
    }

    /// Compresses this into a layer. That takes milliseconds per megabyte, so do it where no guest
    /// waits.
    pub fn encode(&self) -> Bytes {
        let stored_state =
            zstd::bulk::compress(&self.state, ZSTD_LEVEL).expect("any bytes can be compressed");
        let pages = self.copies.pages();
        let mut writer = Writer::new(self.header, &stored_state, pages.len(), 0);
        for (page, contents) in pages {
            writer.push_page(page, contents);
        }
        writer.finish()
    }
}
