//! Takes a layer of one memory apart and puts it together with the right checksums, as a worker that is not
//! trusted could. It shares no code with the crate, and follows the layouts that `src/format` draws.

use bytes::{Buf, BufMut, Bytes};
use driftwood_image::PAGE_BYTES;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// What the index has in the place of a memory's number.
pub const SOURCE: u8 = 254;
pub const REFERRING: u8 = 255;

#[derive(Clone)]
pub struct Dissection {
    version: u8,
    header: Vec<u8>,
    pub blocks: Vec<Block>,
    /// Decompressed.
    pub words: Vec<u8>,
    state: Vec<u8>,
}

#[derive(Clone)]
pub struct Block {
    pub stored: Vec<u8>,
    pub memory: u8,
    /// The page and the sum of each.
    slots: Vec<u8>,
}

fn take(bytes: &mut &[u8], count: usize) -> Vec<u8> {
    bytes.split_off(..count).unwrap().to_vec()
}

fn length(bytes: &[u8]) -> u32 {
    bytes.len().try_into().unwrap()
}

impl Dissection {
    pub fn of(layer: &[u8]) -> Self {
        let (body, mut trailer) = layer.split_at(layer.len() - 12);
        let (mut body, mut index) =
            body[8..].split_at(body.len() - 8 - trailer.get_u32_le() as usize);
        assert_eq!(index.get_u8(), 1, "it is of one memory");
        let (count, header) = (index.get_u32_le(), take(&mut index, 56));
        let blocks = Vec::from_iter((0..count).map(|_| {
            let (stored, _) = (take(&mut body, index.get_u32_le() as usize), index.get_u64_le());
            let (slots, memory) = (usize::from(index.get_u8()), index.get_u8());
            Block { stored, memory, slots: take(&mut index, slots * 8) }
        }));
        let [words, state] = [(); 2].map(|()| {
            let stored = take(&mut body, index.get_u32_le() as usize);
            index.advance(12);
            if stored.is_empty() { stored } else { zstd::decode_all(&stored[..]).unwrap() }
        });
        Self { version: layer[4], header, blocks, words, state }
    }

    pub fn assemble(&self) -> Bytes {
        let (mut layer, mut index) = ([*b"DWIL", [self.version, 0, 0, 0]].concat(), vec![1]);
        index.put_u32_le(self.blocks.len().try_into().unwrap());
        index.put_slice(&self.header);
        let mut append = |stored: &[u8], rest: &[&[u8]]| {
            layer.put_slice(stored);
            index.put_u32_le(length(stored));
            index.put_u64_le(xxh3_64(stored));
            index.put_slice(&rest.concat());
        };
        for Block { stored, memory, slots } in &self.blocks {
            append(stored, &[&[u8::try_from(slots.len() / 8).unwrap(), *memory], slots]);
        }
        for frame in [&self.words, &self.state] {
            append(&zstd::bulk::compress(frame, 1).unwrap(), &[&length(frame).to_le_bytes()]);
        }
        layer.put_slice(&index);
        layer.put_u32_le(length(&index));
        layer.put_u64_le(xxh3_64_with_seed(&index, u64::from(self.version) - 1));
        layer.into()
    }

    /// Makes the first block's first two slots say that each holds the other's page.
    pub fn swap_pages(&mut self) {
        self.blocks[0].slots[..16].rotate_left(8);
    }

    /// The same capture as level 3 stored it, with lines from `memory` in the place of words. It stays as it is
    /// if it has references, which that level had not.
    pub fn at_level_3(self, memory: &[u8]) -> Self {
        if self.blocks.iter().any(|block| block.memory != 0) {
            return self;
        }
        let (mut frame, mut lines) = (&self.words[..], Vec::new());
        let entries_bytes = frame.try_get_u32_le().unwrap_or(0) as usize;
        let mut entries = &frame[..entries_bytes];
        while !entries.is_empty() {
            let (page, sum) = (entries.get_u32_le(), entries.get_u32_le());
            let (cleared, with_words) = (entries.get_u64_le(), entries.get_u64_le());
            entries.advance(with_words.count_ones() as usize);
            lines.put_u32_le(page);
            lines.put_u32_le(sum);
            lines.put_u64_le(cleared | with_words);
            for line in (0..64).filter(|line| (cleared | with_words) >> line & 1 == 1) {
                lines.put_slice(&memory[page as usize * PAGE_BYTES + line * 64..][..64]);
            }
        }
        Self { version: driftwood_protocol::FormatLevel::V3.version(), words: lines, ..self }
    }
}

impl Block {
    /// Changes the sources and the decompressed pieces of one that refers.
    pub fn edit(&mut self, edit: impl FnOnce(&mut Vec<u8>, &mut Vec<u8>)) {
        let (sources, frame) = self.stored.split_at(1 + 20 * usize::from(self.stored[0]));
        let (mut sources, mut pieces) = (sources.to_vec(), zstd::decode_all(frame).unwrap());
        edit(&mut sources, &mut pieces);
        self.stored = [sources, zstd::bulk::compress(&pieces, 1).unwrap()].concat();
    }
}
