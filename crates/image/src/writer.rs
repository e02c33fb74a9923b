//! Packs pages into the format that [`crate::layer`] describes.

use bytes::{BufMut, Bytes};
use xxhash_rust::xxh3::xxh3_64;
use zstd::zstd_safe::{CCtx, compress_bound};

use crate::PAGE_BYTES;
use crate::block::{BLOCK_BYTES, BLOCK_PAGES, Block};
use crate::buffer::Buffer;
use crate::layer::{self, Header, MAGIC};

pub(crate) const ZSTD_LEVEL: i32 = 1;

/// More than a page can add to a layer: itself, and a frame and an index entry of its own.
const WORST_PAGE_BYTES: usize = PAGE_BYTES + 128;

/// More than the preamble, the header and the trailer.
const FIXED_BYTES: usize = 128;

pub(crate) struct Writer {
    header: Header,
    layer: Buffer,
    index: Vec<u8>,
    context: CCtx<'static>,
    frame: Vec<u8>,
    /// The block being gathered, and its contents.
    pages: Vec<u32>,
    contents: Vec<u8>,
    /// The block of zeros being gathered.
    zero_pages: Vec<u32>,
}

impl Writer {
    /// A writer with room for `pages` pages, and for `kept_bytes` of blocks from other layers.
    pub fn new(header: Header, stored_state: &[u8], pages: usize, kept_bytes: usize) -> Self {
        let capacity = FIXED_BYTES + stored_state.len() + pages * WORST_PAGE_BYTES + kept_bytes;
        let mut layer = Buffer::with_capacity(capacity);
        layer.extend(MAGIC);
        layer.extend(&u32::from(header.level.version()).to_le_bytes());

        let mut index = Vec::new();
        index.put_u128_le(header.id.0);
        index.put_u128_le(header.parent.0);
        index.put_u64_le(header.baseline_bytes as u64);
        index.put_u64_le(header.memory_bytes as u64);
        index.put_u32_le(narrow(header.state_bytes));
        index.put_u32_le(narrow(stored_state.len()));
        index.put_slice(stored_state);
        Self {
            header,
            layer,
            index,
            context: CCtx::create(),
            frame: Vec::with_capacity(compress_bound(BLOCK_BYTES)),
            pages: Vec::new(),
            contents: Vec::with_capacity(BLOCK_BYTES),
            zero_pages: Vec::new(),
        }
    }

    pub fn push_page(&mut self, page: u32, contents: &[u8]) {
        if contents != [0; PAGE_BYTES] {
            self.pages.push(page);
            self.contents.extend_from_slice(contents);
            if self.pages.len() == BLOCK_PAGES {
                self.flush_pages();
            }
        } else if !self.header.is_zero_beneath(page) {
            self.zero_pages.push(page);
            if self.zero_pages.len() == BLOCK_PAGES {
                self.flush_zero_pages();
            }
        }
    }

    /// Adds a block of another layer, without recompressing it.
    pub fn push_block(&mut self, block: &Block, stored: &[u8]) {
        self.layer.extend(stored);
        put_entry(&mut self.index, stored.len(), block.checksum, &block.pages[..block.slots]);
    }

    pub fn finish(mut self) -> Bytes {
        self.flush_pages();
        self.flush_zero_pages();
        self.layer.extend(&self.index);
        self.layer.extend(&narrow::<u32>(self.index.len()).to_le_bytes());
        self.layer.extend(&layer::checksum(self.header.level.version(), &self.index).to_le_bytes());
        self.layer.freeze()
    }

    fn flush_pages(&mut self) {
        if self.pages.is_empty() {
            return;
        }
        self.context
            .compress(&mut self.frame, &self.contents, ZSTD_LEVEL)
            .expect("the frame has room for the worst case");
        self.layer.extend(&self.frame);
        put_entry(&mut self.index, self.frame.len(), xxh3_64(&self.frame), &self.pages);
        self.pages.clear();
        self.contents.clear();
    }

    fn flush_zero_pages(&mut self) {
        if !self.zero_pages.is_empty() {
            put_entry(&mut self.index, 0, xxh3_64(&[]), &self.zero_pages);
            self.zero_pages.clear();
        }
    }
}

fn put_entry(index: &mut Vec<u8>, stored_bytes: usize, checksum: u64, pages: &[u32]) {
    index.put_u32_le(narrow(stored_bytes));
    index.put_u64_le(checksum);
    index.put_u8(narrow(pages.len()));
    pages.iter().for_each(|page| index.put_u32_le(*page));
}

pub(crate) fn narrow<T: TryFrom<usize>>(number: usize) -> T {
    T::try_from(number).ok().expect("the limits on memory and state keep every field in range")
}
