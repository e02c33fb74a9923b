//! Changed pages, copied out of a memory so that its guest can carry on.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_protocol::FormatLevel;
use sha2::{Digest, Sha256};

use crate::PAGE_BYTES;
use crate::buffer::Buffer;
use crate::layer::{Header, Id, MAX_STATE_BYTES};
use crate::writer::{Writer, ZSTD_LEVEL, narrow};

/// Room to spare, so that the pass during the pause seldom has to map any.
const SPARE_PAGES: usize = 2048;

/// Pages in the order that they were copied. Of two copies of a page, the later counts.
#[derive(Default)]
pub(crate) struct Copies {
    pages: Vec<u32>,
    buffers: Vec<Buffer>,
    /// Of every page's number and hash so far.
    digest: Sha256,
}

impl Copies {
    /// Makes room for `pages` more.
    pub fn reserve(&mut self, pages: usize) {
        if self.buffers.last().map_or(0, Buffer::room) < pages * PAGE_BYTES {
            self.buffers.push(Buffer::with_capacity((pages + SPARE_PAGES) * PAGE_BYTES));
        }
    }

    pub fn push(&mut self, page: usize, contents: &[u8], hash: u64) {
        self.pages.push(narrow(page));
        self.buffers.last_mut().expect("room was reserved").extend(contents);
        self.add_to_digest(page, hash);
    }

    /// Adds a page's number, or the state's length, to the digest with the hash of those bytes.
    pub fn add_to_digest(&mut self, number: usize, hash: u64) {
        self.digest.update([number as u64, hash].map(u64::to_le_bytes).as_flattened());
    }

    fn newest(&self) -> BTreeMap<u32, &[u8]> {
        let contents = self.buffers.iter().flat_map(|buffer| buffer.chunks(PAGE_BYTES));
        let mut newest = BTreeMap::new();
        newest.extend(self.pages.iter().copied().zip(contents));
        newest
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
        self.copies.newest().len() * PAGE_BYTES
    }

    /// Compresses this into a layer. That takes milliseconds per megabyte, so do it where no guest
    /// waits.
    pub fn encode(&self) -> Bytes {
        let stored_state =
            zstd::bulk::compress(&self.state, ZSTD_LEVEL).expect("any bytes can be compressed");
        let pages = self.copies.newest();
        let mut writer = Writer::new(self.header, &stored_state, pages.len(), 0);
        for (page, contents) in pages {
            writer.push_page(page, contents);
        }
        writer.finish()
    }
}
