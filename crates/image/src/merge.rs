//! Folds consecutive layers into one.

use bytes::Bytes;

use crate::block::{BLOCK_PAGES, Block, Inflater};
use crate::layer::{self, Header};
use crate::plan::Plan;
use crate::table::Table;
use crate::writer::{Sink, Writer};
use crate::{Buffer, Corrupt, Layer, PAGE_BYTES, Source, Spool};

/// More than a page can add to a layer: itself, and a frame and an index entry of its own.
const WORST_PAGE_BYTES: usize = PAGE_BYTES + 128;
/// More than the preamble, the header and the trailer.
const FIXED_BYTES: usize = 128;
/// Dead slots can make a layer a third larger than its memory, and no store takes over 5 GiB.
const DEAD_SLOTS_UP_TO_BYTES: usize = 3 << 30;

/// Returns one layer that can stand in any chain in place of `layers`, which need not begin with
/// a base. It needs memory for its result and little else.
pub fn merge(layers: &[impl Into<Source> + Clone]) -> Result<Bytes, Corrupt> {
    let layers = open_all(layers)?;
    let (first, last) = layer::ends_of_chain(&layers)?;
    let header = Header { parent: first.header.parent, ..last.header };
    let mut plan = Plan::new(&layers);
    // Pages that are repacked then share a block with their neighbours.
    plan.sort();

    let (mut pages, mut kept_bytes) = (0, 0);
    for (block, _) in plan.iter() {
        if is_worth_keeping(block, header.memory_bytes) {
            kept_bytes += block.stored.len() + size_of::<Block>();
        } else {
            pages += block.live().count();
        }
    }
    let capacity = FIXED_BYTES + last.stored_state.len() + pages * WORST_PAGE_BYTES + kept_bytes;
    let mut writer = Writer::new(Buffer::with_capacity(capacity));
    copy_live_pages(&plan, header.memory_bytes, &mut writer)?;
    Ok(writer.finish(&header, &last.stored_state).freeze())
}

/// A [`merge`] that is given a chain in parts, from the top down, so that no two need be in memory at once.
pub struct Merger {
    writer: Writer<Spool>,
    /// The pages that the parts so far have.
    taken: Table<bool>,
    top: Header,
    bottom: Header,
    stored_state: Bytes,
}

impl Merger {
    /// Begins with the last layers of the chain.
    pub fn new(layers: &[impl Into<Source> + Clone]) -> Result<Self, Corrupt> {
        let layers = open_all(layers)?;
        let (first, last) = layer::ends_of_chain(&layers)?;
        let merger = Self {
            writer: Writer::new(Spool::default()),
            taken: Table(vec![false; last.header.memory_bytes / PAGE_BYTES]),
            top: last.header,
            bottom: first.header,
            // A slice would keep the whole layer in memory.
            stored_state: Bytes::copy_from_slice(&last.stored_state),
        };
        merger.copy(&layers)
    }

    /// Adds the layers that come just before those so far.
    pub fn add_below(self, layers: &[impl Into<Source> + Clone]) -> Result<Self, Corrupt> {
        let layers = open_all(layers)?;
        let (first, last) = layer::ends_of_chain(&layers)?;
        if !self.bottom.builds_on(&last.header) {
            return Err(Corrupt::BrokenChain { index: layers.len() });
        }
        Self { bottom: first.header, ..self }.copy(&layers)
    }

    /// The merged layer, in memory.
    pub fn finish(self) -> Result<Source, Corrupt> {
        let header = Header { parent: self.bottom.parent, ..self.top };
        Ok(self.writer.finish(&header, &self.stored_state).finish().share()?)
    }

    fn copy(mut self, layers: &[Layer]) -> Result<Self, Corrupt> {
        let mut plan = Plan::without(layers, &mut self.taken);
        plan.sort();
        copy_live_pages(&plan, self.top.memory_bytes, &mut self.writer)?;
        Ok(self)
    }
}

fn open_all(layers: &[impl Into<Source> + Clone]) -> Result<Vec<Layer>, Corrupt> {
    layers.iter().cloned().map(Layer::open).collect()
}

pub(crate) fn copy_live_pages(
    plan: &Plan,
    memory_bytes: usize,
    writer: &mut Writer<impl Sink>,
) -> Result<(), Corrupt> {
    let (mut inflater, mut buffer) = (Inflater::new(), Vec::new());
    for (block, layer) in plan.iter() {
        if is_worth_keeping(block, memory_bytes) {
            writer.push_block(block, layer.read_into(block.stored.clone(), &mut buffer)?);
            continue;
        }
        let contents = inflater.inflate(block, layer)?;
        for (slot, page) in block.live() {
            writer.push_page(page, &contents[slot * PAGE_BYTES..][..PAGE_BYTES]);
        }
    }
    Ok(())
}

/// Copying a block is far cheaper than recompressing it, and worth a few dead slots.
fn is_worth_keeping(block: &Block, memory_bytes: usize) -> bool {
    let quarters_live = if memory_bytes <= DEAD_SLOTS_UP_TO_BYTES { 3 } else { 4 };
    !block.is_zeros() && block.live().count() * 4 >= BLOCK_PAGES * quarters_live
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::DEAD;

    #[test]
    fn the_largest_memory_is_merged_without_dead_slots() {
        let block = Block { stored: 0..100, checksum: 0, slots: 4, pages: [1, 2, 3, DEAD] };
        assert!(is_worth_keeping(&block, 1 << 30) && !is_worth_keeping(&block, 4 << 30));
    }
}
