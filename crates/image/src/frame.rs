//! Bytes of a layer that are compressed together and read whole: its state, or a memory's words.

use std::ops::Range;

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use crate::{Corrupt, Source};

/// An entry of a layer's index.
#[derive(Clone, Debug)]
pub(crate) struct Frame {
    /// Where in the layer it is. A frame of no bytes may take no room.
    pub stored: Range<usize>,
    pub checksum: u64,
    /// What it decompresses to.
    pub bytes: usize,
}

impl Frame {
    /// Describes `stored`, which is at `offset` and decompresses to so many `bytes`.
    pub fn new(offset: usize, stored: &[u8], bytes: usize) -> Self {
        Self { stored: offset..offset + stored.len(), checksum: xxh3_64(stored), bytes }
    }

    /// This frame's part of `layer`, if it matches its checksum.
    pub fn verified(&self, layer: &Source) -> Result<Bytes, Corrupt> {
        let stored = layer.read(self.stored.clone())?;
        let damaged = Corrupt::Block { offset: self.stored.start };
        if xxh3_64(&stored) == self.checksum { Ok(stored) } else { Err(damaged) }
    }

    pub fn inflate(&self, layer: &Source) -> Result<Vec<u8>, Corrupt> {
        if self.bytes == 0 {
            return Ok(Vec::new());
        }
        zstd::bulk::decompress(&self.verified(layer)?, self.bytes)
            .ok()
            .filter(|contents| contents.len() == self.bytes)
            .ok_or(Corrupt::Malformed("its state or its words do not decompress"))
    }
}
