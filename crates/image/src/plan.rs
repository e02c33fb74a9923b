//! Picks the newest copy of each page from a chain of layers.

use crate::block::{Block, DEAD};
use crate::table::Table;
use crate::{Layer, PAGE_BYTES, Source};

/// The blocks of a chain that still matter. No page is live in more than one slot.
pub(crate) struct Plan {
    layers: Vec<Source>,
    /// Each block, with the index of its layer.
    blocks: Table<(Block, usize)>,
}

impl Plan {
    pub fn new(chain: &[Layer]) -> Self {
        let memory_bytes = chain.last().map_or(0, |tip| tip.header.memory_bytes);
        Self::without(chain, &mut Table(vec![false; memory_bytes / PAGE_BYTES]))
    }

    /// Leaves out the pages that are `taken` by newer layers, and takes the rest.
    pub fn without(chain: &[Layer], taken: &mut [bool]) -> Self {
        let mut blocks =
            Table(Vec::with_capacity(chain.iter().map(|layer| layer.blocks.len()).sum()));
        for (index, layer) in chain.iter().enumerate().rev() {
            for mut block in layer.blocks.iter().cloned() {
                for page in block.pages.iter_mut().filter(|page| **page != DEAD) {
                    if std::mem::replace(&mut taken[*page as usize], true) {
                        *page = DEAD;
                    }
                }
                if block.live().next().is_some() {
                    blocks.push((block, index));
                }
            }
        }
        Self { layers: chain.iter().map(|layer| layer.source.clone()).collect(), blocks }
    }

    /// The plans for the memory below `offset`, and for the rest.
    pub fn split_at(mut self, offset: usize) -> (Self, Self) {
        let is_below = |page: u32| (page as usize) < offset / PAGE_BYTES;
        let mut below = Vec::new();
        self.blocks.retain_mut(|(block, layer)| {
            if block.pages.into_iter().any(is_below) {
                let pages = block.pages.map(|page| if is_below(page) { page } else { DEAD });
                below.push((Block { pages, ..block.clone() }, *layer));
                block.pages = block.pages.map(|page| if is_below(page) { DEAD } else { page });
            }
            block.live().next().is_some()
        });
        (Self { layers: self.layers.clone(), blocks: Table(below) }, self)
    }

    /// Puts the blocks in the order of their first pages.
    pub fn sort(&mut self) {
        self.blocks.sort_unstable_by_key(|(block, _)| block.pages.into_iter().min());
    }

    pub fn len(&self) -> usize {
        self.blocks.len()
    }

    /// A block, and the layer in which it is stored.
    pub fn get(&self, index: usize) -> (&Block, &Source) {
        let (block, layer) = &self.blocks[index];
        (block, &self.layers[*layer])
    }

    pub fn iter(&self) -> impl Iterator<Item = (&Block, &Source)> {
        (0..self.len()).map(|index| self.get(index))
    }
}
