//! Folds consecutive layers into one.

use bytes::Bytes;

use crate::block::{BLOCK_PAGES, Block, Kind};
use crate::inflater::Inflater;
use crate::layer::{self, Header};
use crate::plan::{Newer, Plan};
use crate::writer::{Sink, StoredState, Writer};
use crate::{Buffer, Corrupt, Layer, PAGE_BYTES, Source};

/// More than a page can add to a layer: itself, and a frame and an index entry of its own.
const WORST_PAGE_BYTES: usize = PAGE_BYTES + 128;
/// More than the preamble and the trailer, and more than the index has for a memory.
const FIXED_BYTES: usize = 256;
/// Dead slots can make a layer a third larger than its memory, and S3 takes 5 GiB in one request.
const DEAD_SLOTS_UP_TO_BYTES: usize = 3 << 30;
/// A merge looks for repeats if one page in so many refers. Otherwise those pages become plain.
const PAGES_PER_REFERRING: usize = 4;

/// Returns one layer that can stand in any chain in place of `layers`, which need not begin with
/// a base. It needs memory for its result and little else.
///
/// A new base is checked against the checksums that its pages were captured with.
pub fn merge(layers: &[impl Into<Source> + Clone]) -> Result<Bytes, Corrupt> {
    Merger::begin(&open_all(layers, Layer::open)?)?.finish()
}

/// A [`merge`] that is given a chain in parts, from the top down, so that no two need be in memory at once.
/// It reads only the blocks that it needs, once, and verifies each as it does.
pub struct Merger {
    writer: Writer<Buffer>,
    /// The size of the result at most, if no more layers come.
    bytes_max: usize,
    fold: Fold,
}

impl Merger {
    /// Begins with the last layers of the chain.
    pub fn new(layers: &[impl Into<Source> + Clone]) -> Result<Self, Corrupt> {
        Self::begin(&open_all(layers, Layer::reopen)?)
    }

    /// Adds the layers that come just before those so far.
    pub fn add_below(mut self, layers: &[impl Into<Source> + Clone]) -> Result<Self, Corrupt> {
        let layers = open_all(layers, Layer::reopen)?;
        let (_, last) = layer::ends_of_chain(&layers)?;
        if !layer::builds_on(&self.fold.bottom, &last.headers()) {
            return Err(Corrupt::BrokenChain { index: layers.len() });
        }
        let plans = self.fold.plan(&layers)?;
        self.bytes_max += self.fold.bytes_at_most(&plans);
        self.writer.sink().grow_to(self.bytes_max);
        self.fold.copy(&plans, &mut self.writer)?;
        Ok(self)
    }

    /// The merged layer. It is in a [`Buffer`], so copy one that is to be kept for long.
    pub fn finish(self) -> Result<Bytes, Corrupt> {
        Ok(self.fold.finish(self.writer)?.freeze())
    }

    fn begin(layers: &[Layer]) -> Result<Self, Corrupt> {
        let mut fold = Fold::new(layers)?;
        let plans = fold.plan(layers)?;
        let bytes_max = fold.bytes_at_most(&plans);
        let mut writer = Writer::new(Buffer::with_capacity(bytes_max));
        fold.copy(&plans, &mut writer)?;
        Ok(Self { writer, bytes_max, fold })
    }
}

/// What is known of a merged layer so far.
struct Fold {
    state: StoredState,
    /// For each memory, its header in the result and the pages that have been planned.
    memories: Vec<(Header, Newer)>,
    /// The headers of the lowest layer so far.
    bottom: Vec<Header>,
}

impl Fold {
    fn new(top: &[Layer]) -> Result<Self, Corrupt> {
        let (_, last) = layer::ends_of_chain(top)?;
        let stored = last.state.verified(&last.source)?.to_vec();
        let memories = last.headers().into_iter().map(|it| (it, Newer::none(it.pages())));
        Ok(Self {
            state: StoredState { stored, bytes: last.state.bytes },
            memories: memories.collect(),
            bottom: Vec::new(),
        })
    }

    /// What `layers`, which come just before those so far, add to each memory.
    fn plan(&mut self, layers: &[Layer]) -> Result<Vec<Plan>, Corrupt> {
        self.bottom = layers[0].headers();
        let plans = self.memories.iter_mut().enumerate().map(|(memory, (header, newer))| {
            let mut plan = Plan::beneath(layers, memory, newer)?;
            header.parent = newer.parent.unwrap_or(header.parent);
            // Pages that are repacked then share a block with their neighbours.
            plan.sort();
            Ok(plan)
        });
        plans.collect()
    }

    /// The size of the result, if `plans` are all that there is to it.
    fn bytes_at_most(&self, plans: &[Plan]) -> usize {
        let mut bytes = FIXED_BYTES + self.state.stored.len();
        for (plan, (header, newer)) in plans.iter().zip(&self.memories) {
            bytes += FIXED_BYTES + newer.words.len() * WORST_PAGE_BYTES;
            for (block, _) in plan.iter() {
                bytes += match is_worth_keeping(plan, block, header.memory_bytes) {
                    true => block.stored.len() + size_of::<Block>(),
                    false => block.live().count() * WORST_PAGE_BYTES,
                };
            }
        }
        bytes
    }

    fn copy(&self, plans: &[Plan], writer: &mut Writer<impl Sink>) -> Result<(), Corrupt> {
        for (memory, (plan, (header, _))) in plans.iter().zip(&self.memories).enumerate() {
            writer.turn_to(memory);
            copy_live_pages(plan, header.memory_bytes, writer)?;
        }
        Ok(())
    }

    fn finish<S: Sink>(self, mut writer: Writer<S>) -> Result<S, Corrupt> {
        let mut memories = Vec::new();
        for (memory, (header, Newer { words, .. })) in self.memories.into_iter().enumerate() {
            if header.is_base() && !(words.is_empty() && writer.sum(memory) == header.sum) {
                return Err(Corrupt::NotAsCaptured);
            }
            let words = words.iter().map(|(page, overlay)| (*page, overlay.to_words()));
            memories.push((header, words.collect()));
        }
        Ok(writer.finish(&memories, &self.state))
    }
}

fn open_all(
    layers: &[impl Into<Source> + Clone],
    open: fn(Source) -> Result<Layer, Corrupt>,
) -> Result<Vec<Layer>, Corrupt> {
    layers.iter().map(|layer| open(layer.clone().into())).collect()
}

pub(crate) fn copy_live_pages(
    plan: &Plan,
    memory_bytes: usize,
    writer: &mut Writer<impl Sink>,
) -> Result<(), Corrupt> {
    let (mut inflater, mut buffer) = (Inflater::for_many_blocks(), Vec::new());
    if is_worth_searching(plan) {
        writer.find_repeats();
    }
    for (block, layer) in plan.iter() {
        if is_worth_keeping(plan, block, memory_bytes) {
            writer.push_block(block, block.verified(layer, &mut buffer)?);
            continue;
        }
        let contents = plan.read((block, layer), &mut inflater)?;
        for (slot, page) in block.live() {
            writer.push_page(page, block.sums[slot], &contents[slot * PAGE_BYTES..][..PAGE_BYTES]);
        }
    }
    Ok(())
}

/// The search for repeats costs as much for each page that it does not shrink. A program that has references
/// in only some of its drafts has a few in most merges.
fn is_worth_searching(plan: &Plan) -> bool {
    let pages = |is_counted: fn(&Block) -> bool| {
        let blocks = plan.iter().map(|(block, _)| block).filter(|it| is_counted(it));
        blocks.map(|it| it.live().count()).sum::<usize>()
    };
    let referring = pages(|it| it.kind == Kind::Referring);
    referring * PAGES_PER_REFERRING > pages(|it| !it.is_zeros())
}

fn is_worth_keeping(plan: &Plan, block: &Block, memory_bytes: usize) -> bool {
    is_full_enough(block, memory_bytes) && plan.is_as_stored(block)
}

/// Copying a block is far cheaper than recompressing it, and worth a few dead slots.
fn is_full_enough(block: &Block, memory_bytes: usize) -> bool {
    let quarters_live = if memory_bytes <= DEAD_SLOTS_UP_TO_BYTES { 3 } else { 4 };
    !block.is_zeros() && block.live().count() * 4 >= BLOCK_PAGES * quarters_live
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::DEAD;

    #[test]
    fn the_largest_memory_is_merged_without_dead_slots() {
        let block = Block { pages: [1, 2, 3, DEAD], ..Block::vacant(0..100, 0, 4) };
        assert!(is_full_enough(&block, 1 << 30) && !is_full_enough(&block, 4 << 30));
    }
}
