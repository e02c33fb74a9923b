//! Changed pages, copied out of a memory so that its guest can carry on.

use std::collections::BTreeMap;

use bytes::Bytes;
use driftwood_protocol::FormatLevel;
use sha2::{Digest, Sha256};

use crate::layer::{Header, Id, MAX_STATE_BYTES};
use crate::merge::copy_live_pages;
use crate::plan::Plan;
use crate::writer::{Writer, narrow};
use crate::{Buffer, Corrupt, Layer, PAGE_BYTES, Source, Spool};

/// Enough that the pass during the pause seldom has to map another buffer.
const BUFFER_PAGES: usize = 2048;
/// Fewer pages than this may be in a layer twice.
const REPACK_ABOVE_PAGES: usize = 4096;

/// The pages that a capture has read so far.
///
/// A large first pass is compressed as it is read, so a new heap is never held twice. Of what is read
/// after that, the latest copy of each page is kept as it is. A guest that rewrites its pages as fast
/// as they are copied thus costs one more copy of its memory, however many passes are made.
#[derive(Default)]
pub(crate) struct Copies {
    compressed: Option<Writer<Spool>>,
    compressed_pages: usize,
    /// Where each of the other pages is, counting pages through the buffers.
    slots: BTreeMap<u32, usize>,
    buffers: Vec<Buffer>,
    /// Of every page's number and hash so far.
    digest: Sha256,
}

impl Copies {
    pub fn is_empty(&self) -> bool {
        self.compressed.is_none() && self.slots.is_empty()
    }

    /// Takes a page of the first pass.
    pub fn compress(&mut self, page: usize, contents: &[u8], hash: u64) {
        let writer = self.compressed.get_or_insert_with(|| Writer::new(Spool::default()));
        writer.push_page(narrow(page), contents);
        self.compressed_pages += 1;
        self.add_to_digest(page, hash);
    }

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
            buffer[slot % BUFFER_PAGES * PAGE_BYTES..][..PAGE_BYTES].copy_from_slice(contents);
        }
        self.add_to_digest(page, hash);
    }

    /// Adds a page's number, or the state's length, to the digest with the hash of those bytes.
    pub fn add_to_digest(&mut self, number: usize, hash: u64) {
        self.digest.update([number as u64, hash].map(u64::to_le_bytes).as_flattened());
    }

    /// In the order of their numbers.
    fn pages(&self) -> impl Iterator<Item = (u32, &[u8])> {
        self.slots.iter().map(|(&page, slot)| {
            let buffer = &self.buffers[slot / BUFFER_PAGES];
            (page, &buffer[slot % BUFFER_PAGES * PAGE_BYTES..][..PAGE_BYTES])
        })
    }
}

/// A layer that has not been finished yet.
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

    /// How many bytes of changed pages this holds. One that was read twice may count twice.
    pub fn changed_bytes(&self) -> usize {
        (self.copies.compressed_pages + self.copies.slots.len()) * PAGE_BYTES
    }

    /// Compresses what is left to compress. That takes a millisecond or two per megabyte, so do it
    /// where no guest waits.
    pub fn finish(mut self) -> Source {
        let new = || Writer::new(Spool::default());
        let mut writer = self.copies.compressed.take().unwrap_or_else(new);
        writer.supersede(|page| self.copies.slots.contains_key(&page));
        if self.copies.slots.len() > REPACK_ABOVE_PAGES.max(self.copies.compressed_pages / 4)
            && self.copies.compressed_pages > REPACK_ABOVE_PAGES
        {
            writer = repack(writer, &self.header).expect("a file in memory can be read");
        }
        self.copies.pages().for_each(|(page, contents)| writer.push_page(page, contents));
        let stored_state = writer.compress(&self.state);
        writer.finish(&self.header, &stored_state).finish()
    }

    /// The same, as bytes in this process.
    pub fn encode(self) -> Bytes {
        self.finish().read_all().expect("a file in memory can be read")
    }
}

/// Drops what has been superseded. A heap that was rewritten after its first pass would otherwise make a
/// layer of twice its size.
fn repack(first_pass: Writer<Spool>, header: &Header) -> Result<Writer<Spool>, Corrupt> {
    let layer = Layer::reopen(first_pass.finish(header, &[]).finish())?;
    let mut writer = Writer::new(Spool::default());
    copy_live_pages(&Plan::new(&[layer]), header.memory_bytes, &mut writer)?;
    Ok(writer)
}
