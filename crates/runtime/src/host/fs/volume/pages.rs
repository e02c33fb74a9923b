//! The memory beneath a volume, block by block.

use std::collections::BTreeSet;

use driftwood_image::{Corrupt, Image, Mode, OwnedMemory, Snapshot};

use super::BLOCK_BYTES;
use crate::format::{convert, stored};

/// 16 GiB of addresses. The quotas let files, their maps, and nodes and entries of every size fill
/// under two thirds of that, so there is always a free block.
pub(super) const BLOCKS_MAX: u32 = 1 << 22;
const RESERVED_BYTES: usize = BLOCKS_MAX as usize * BLOCK_BYTES;
/// The memory grows by an eighth, up to this many blocks at a time.
const GROWTH_BLOCKS_MAX: usize = 256;
/// So many freed blocks may wait to be used again, as those of a database's journal soon are.
const STALE_BLOCKS_MAX: usize = 4096;

pub(super) type Block = [u8; BLOCK_BYTES];

/// A block that does not exist reads as zeros, and what is written to it is lost.
#[derive(Default)]
pub(crate) struct Pages {
    /// There is none until a block is allocated.
    memory: Option<OwnedMemory>,
    /// What its last capture gave, for a restore to check it by.
    sums: Vec<u32>,
    tracking: Mode,
    /// The free blocks that are not zeros yet. At a capture there are none.
    stale: BTreeSet<u32>,
}

impl Pages {
    pub(super) fn new(tracking: Mode) -> Self {
        Self { tracking, ..Self::default() }
    }

    pub fn attach(&mut self, image: Option<&Image>, tracking: Mode) -> Result<(), Corrupt> {
        let memory =
            image.map(|image| OwnedMemory::load(image, &self.sums, RESERVED_BYTES, tracking));
        (self.memory, self.tracking) = (memory.transpose()?, tracking);
        if self.memory.is_some() || self.sums.is_empty() {
            Ok(())
        } else {
            Err(Corrupt::NotAsCaptured)
        }
    }

    /// The host's state must be stored after this.
    pub fn capture(&mut self) -> Result<Option<Snapshot>, Corrupt> {
        let Some(memory) = self.cleared_memory() else { return Ok(None) };
        let (snapshot, sums) = memory.capture();
        memory.check()?;
        self.sums = sums;
        Ok(Some(snapshot))
    }

    pub fn memory(&mut self) -> Option<&mut OwnedMemory> {
        self.memory.as_mut()
    }

    /// The memory, once it holds nothing of deleted files.
    pub fn cleared_memory(&mut self) -> Option<&mut OwnedMemory> {
        let memory = self.memory.as_mut()?;
        let mut stale =
            std::mem::take(&mut self.stale).into_iter().map(|it| it as usize).peekable();
        while let Some(start) = stale.next() {
            let mut end = start + 1;
            while stale.next_if_eq(&end).is_some() {
                end += 1;
            }
            memory.clear(start..end);
        }
        Some(memory)
    }

    /// How many blocks exist.
    pub(super) fn count(&self) -> u32 {
        let bytes = self.memory.as_ref().map_or(0, |memory| memory.bytes().len());
        u32::try_from(bytes / BLOCK_BYTES).expect("no more are reserved")
    }

    pub(super) fn block(&self, block: u32) -> &Block {
        let blocks = self.memory.as_ref().map_or(&[][..], |it| it.bytes().as_chunks().0);
        blocks.get(block as usize).unwrap_or(&[0; BLOCK_BYTES])
    }

    pub(super) fn write(&mut self, block: u32, offset: usize, bytes: &[u8]) {
        let Some(memory) = &mut self.memory else { return };
        if let Some(block) =
            memory.bytes_mut().as_chunks_mut::<BLOCK_BYTES>().0.get_mut(block as usize)
        {
            block[offset..][..bytes.len()].copy_from_slice(bytes);
        }
    }

    pub(super) fn word(&self, block: u32, index: usize) -> u32 {
        u32::from_le_bytes(self.block(block).as_chunks().0[index])
    }

    pub(super) fn set_word(&mut self, block: u32, index: usize, word: u32) {
        self.write(block, index * size_of::<u32>(), &word.to_le_bytes());
    }

    /// Makes a free block exist, and hold zeros.
    pub(super) fn claim(&mut self, block: u32) {
        let memory =
            self.memory.get_or_insert_with(|| OwnedMemory::new(RESERVED_BYTES, self.tracking));
        let blocks = block as usize + 1;
        if blocks * BLOCK_BYTES > memory.bytes().len() {
            let blocks = blocks + GROWTH_BLOCKS_MAX.min(blocks / 8);
            memory.grow_to(RESERVED_BYTES.min(blocks * BLOCK_BYTES));
        } else if self.stale.remove(&block) {
            self.write(block, 0, &[0; BLOCK_BYTES]);
        }
    }

    pub(super) fn release(&mut self, block: u32) {
        self.stale.extend((block < self.count()).then_some(block));
        if self.stale.len() > STALE_BLOCKS_MAX {
            self.cleared_memory();
        }
    }
}

convert!(struct Pages as stored::Pages { sums } without { memory, tracking, stale });
