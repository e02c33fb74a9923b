//! Packs pages into the format that [`crate::layer`] describes.

use bytes::BufMut;
use xxhash_rust::xxh3::xxh3_64;
use zstd::zstd_safe::{CCtx, CParameter, ParamSwitch, compress_bound};

use crate::block::{BLOCK_BYTES, BLOCK_PAGES, Block, DEAD};
use crate::layer::{self, Header, MAGIC, PREAMBLE_BYTES};
use crate::{Buffer, PAGE_BYTES};

/// Looking for repeats is most of what compression costs, and entropy coding most of what it gains.
/// A negative level looks in few places, but leaves the entropy coding out unless told otherwise.
const COMPRESSION: [CParameter; 3] = [
    CParameter::CompressionLevel(-8),
    CParameter::MinMatch(7),
    CParameter::LiteralCompressionMode(ParamSwitch::Enable),
];

/// Where a layer is written.
pub(crate) trait Sink {
    fn append(&mut self, bytes: &[u8]);
    fn overwrite_start(&mut self, bytes: &[u8]);
}

impl Sink for Buffer {
    fn append(&mut self, bytes: &[u8]) {
        self.extend(bytes);
    }

    fn overwrite_start(&mut self, bytes: &[u8]) {
        self[..bytes.len()].copy_from_slice(bytes);
    }
}

pub(crate) struct Writer<S> {
    sink: S,
    /// The index's entries so far. Only the lengths of their ranges mean anything.
    blocks: Vec<Block>,
    context: CCtx<'static>,
    frame: Vec<u8>,
    /// The block being gathered, and its contents.
    pages: Vec<u32>,
    contents: Vec<u8>,
    zero_pages: Vec<u32>,
}

impl<S: Sink> Writer<S> {
    pub fn new(mut sink: S) -> Self {
        // The level is known only at the end.
        sink.append(&[0; PREAMBLE_BYTES]);
        let mut context = CCtx::create();
        for parameter in COMPRESSION {
            context.set_parameter(parameter).expect("the parameters are valid");
        }
        Self {
            sink,
            blocks: Vec::new(),
            context,
            frame: Vec::with_capacity(compress_bound(BLOCK_BYTES)),
            pages: Vec::new(),
            contents: Vec::with_capacity(BLOCK_BYTES),
            zero_pages: Vec::new(),
        }
    }

    pub fn compress(&mut self, bytes: &[u8]) -> Vec<u8> {
        let mut frame = Vec::with_capacity(compress_bound(bytes.len()));
        self.context.compress2(&mut frame, bytes).expect("the frame has room for the worst case");
        frame
    }

    pub fn push_page(&mut self, page: u32, contents: &[u8]) {
        if contents == [0; PAGE_BYTES] {
            return self.zero_pages.push(page);
        }
        self.pages.push(page);
        self.contents.extend_from_slice(contents);
        if self.pages.len() == BLOCK_PAGES {
            self.flush_pages();
        }
    }

    /// Adds a block of another layer, without recompressing it.
    pub fn push_block(&mut self, block: &Block, stored: &[u8]) {
        self.sink.append(stored);
        self.blocks.push(block.clone());
    }

    /// Marks those of the pages so far as dead that are about to be pushed again.
    pub fn supersede(&mut self, has_newer: impl Fn(u32) -> bool) {
        let slots = self.blocks.iter_mut().flat_map(|block| &mut block.pages);
        slots.chain(&mut self.pages).filter(|page| has_newer(**page)).for_each(|it| *it = DEAD);
        self.zero_pages.retain(|page| !has_newer(*page));
    }

    pub fn finish(mut self, header: &Header, stored_state: &[u8]) -> S {
        self.flush_pages();
        self.zero_pages.retain(|page| !header.is_zero_beneath(*page));
        let zeros = self.zero_pages.chunks(BLOCK_PAGES).map(|pages| Block::new(&[], pages));

        let mut index = Vec::new();
        index.put_u128_le(header.id.0);
        index.put_u128_le(header.parent.0);
        index.put_u64_le(header.baseline_bytes as u64);
        index.put_u64_le(header.memory_bytes as u64);
        index.put_u32_le(narrow(header.state_bytes));
        index.put_u32_le(narrow(stored_state.len()));
        index.put_slice(stored_state);
        for block in self.blocks.into_iter().chain(zeros) {
            index.put_u32_le(narrow(block.stored.len()));
            index.put_u64_le(block.checksum);
            index.put_u8(narrow(block.slots));
            block.pages[..block.slots].iter().for_each(|page| index.put_u32_le(*page));
        }
        self.sink.append(&index);
        self.sink.append(&narrow::<u32>(index.len()).to_le_bytes());
        let version = header.level.version();
        self.sink.append(&layer::checksum(version, &index).to_le_bytes());
        self.sink.overwrite_start([*MAGIC, u32::from(version).to_le_bytes()].as_flattened());
        self.sink
    }

    fn flush_pages(&mut self) {
        if self.pages.is_empty() {
            return;
        }
        self.context
            .compress2(&mut self.frame, &self.contents)
            .expect("the frame has room for the worst case");
        self.sink.append(&self.frame);
        self.blocks.push(Block::new(&self.frame, &self.pages));
        self.pages.clear();
        self.contents.clear();
    }
}

impl Block {
    fn new(stored: &[u8], slots: &[u32]) -> Self {
        let mut pages = [DEAD; BLOCK_PAGES];
        pages[..slots.len()].copy_from_slice(slots);
        Self { stored: 0..stored.len(), checksum: xxh3_64(stored), slots: slots.len(), pages }
    }
}

pub(crate) fn narrow<T: TryFrom<usize>>(number: usize) -> T {
    T::try_from(number).ok().expect("the limits on memory and state keep every field in range")
}
