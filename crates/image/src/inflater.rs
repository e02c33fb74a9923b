//! Decompresses one block at a time.

use std::collections::VecDeque;

use zstd::zstd_safe::DCtx;

use crate::block::{BLOCK_BYTES, Block, Kind};
use crate::format::referring::{self, MALFORMED, MAX_PIECES_BYTES, Referent};
use crate::references::{MAX_SOURCES, RECENT_BLOCKS};
use crate::{Corrupt, PAGE_BYTES, Source};

pub(crate) struct Inflater {
    context: DCtx<'static>,
    stored: Vec<u8>,
    contents: Vec<u8>,
    pieces: Vec<u8>,
    /// The contents of the blocks that were referred to last, oldest first. Neighbours share most of their sources.
    /// The checksum tells one from a block at the same place in another layer.
    sources: VecDeque<(Referent, Vec<u8>)>,
    sources_max: usize,
}

impl Inflater {
    /// One that keeps little between blocks.
    pub fn new() -> Self {
        let (stored, pieces, sources) = Default::default();
        Self {
            context: DCtx::create(),
            stored,
            contents: vec![0; BLOCK_BYTES],
            pieces,
            sources,
            sources_max: MAX_SOURCES,
        }
    }

    /// One for all of a plan. It decompresses a text once, however many copies refer to it.
    pub fn for_many_blocks() -> Self {
        Self { sources_max: RECENT_BLOCKS, ..Self::new() }
    }

    /// The contents of all of the block's slots.
    ///
    /// The checksum is verified again, because a layer's file may have gone bad since it was opened.
    pub fn inflate(&mut self, block: &Block, layer: &Source) -> Result<&mut [u8], Corrupt> {
        let bytes = block.slots * PAGE_BYTES;
        if block.is_zeros() {
            self.contents[..bytes].fill(0);
        } else if block.kind == Kind::Referring {
            self.assemble(block, layer)?;
        } else {
            let stored = block.verified(layer, &mut self.stored)?;
            if self.context.decompress(&mut self.contents[..bytes], stored) != Ok(bytes) {
                return Err(block.damaged());
            }
        }
        Ok(&mut self.contents[..bytes])
    }

    fn assemble(&mut self, block: &Block, layer: &Source) -> Result<(), Corrupt> {
        let stored = block.verified(layer, &mut self.stored)?;
        let (wanted, frame) = referring::read_sources(block, stored)?;
        self.pieces.resize(MAX_PIECES_BYTES, 0);
        let pieces_bytes = self.context.decompress(&mut self.pieces[..], frame);
        let pieces_bytes = pieces_bytes.map_err(|_| block.damaged())?;
        for source in &wanted {
            self.bring(source, layer)?;
        }
        let contents_of = |source| self.sources.iter().rfind(|(it, _)| it == source);
        let sources = Vec::from_iter(wanted.iter().filter_map(contents_of).map(|(_, it)| &it[..]));
        let contents = &mut self.contents[..block.slots * PAGE_BYTES];
        referring::read_pieces(&self.pieces[..pieces_bytes], &sources, contents).ok_or(MALFORMED)
    }

    /// Makes `source` the newest of those that are kept.
    fn bring(&mut self, source: &Referent, layer: &Source) -> Result<(), Corrupt> {
        let known = self.sources.iter().rposition(|(it, _)| it == source);
        let entry = if let Some(entry) = known.and_then(|index| self.sources.remove(index)) {
            entry
        } else {
            let is_full = self.sources.len() == self.sources_max;
            let (_, mut contents) = self.sources.pop_front_if(|_| is_full).unwrap_or_default();
            contents.clear();
            contents.reserve_exact(BLOCK_BYTES);
            let block = Block::vacant(source.stored.clone(), source.checksum, 0);
            let stored = block.verified(layer, &mut self.stored)?;
            self.context.decompress(&mut contents, stored).map_err(|_| MALFORMED)?;
            (source.clone(), contents)
        };
        self.sources.push_back(entry);
        Ok(())
    }
}
