//! Picks the newest copy of each page of one memory from a chain of layers.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::block::{Block, DEAD, Kind};
use crate::inflater::Inflater;
use crate::layer::Id;
use crate::page_sums::{PageSum, PageSums};
use crate::section::SECTION_BLOCKS;
use crate::table::Table;
use crate::words::{MAX_WORDED_PAGES, Overlay, Words, WordsByPage};
use crate::{Corrupt, Layer, PAGE_BYTES, Source, format};

/// The blocks of a chain that still matter. No page is live in more than one slot.
pub(crate) struct Plan {
    layers: Vec<Source>,
    /// Each block, with the index of its layer.
    blocks: Table<(Block, usize)>,
    /// What later layers have changed in the pages of those blocks, whose sums allow for it.
    words: WordsByPage,
}

/// What the layers that have been planned so far, from the top down, say of a memory's pages.
pub(crate) struct Newer {
    /// The pages that are being planned, and those of them that the layers have a whole copy of.
    pages: Range<usize>,
    taken: Table<bool>,
    /// Those that they have only words of.
    pub words: BTreeMap<u32, Overlay>,
    /// What the lowest of them builds on. Below a base, the layers are of a memory that is gone.
    pub parent: Option<Id>,
}

impl Newer {
    pub fn none(pages: usize) -> Self {
        Self::within(0..pages)
    }

    pub fn within(pages: Range<usize>) -> Self {
        Self { taken: Table(vec![false; pages.len()]), pages, words: BTreeMap::new(), parent: None }
    }

    /// The mark of `page`, if that is wanted and has no whole copy yet.
    fn lacking(&mut self, page: u32) -> Option<&mut bool> {
        self.taken.get_mut((page as usize).checked_sub(self.pages.start)?).filter(|taken| !**taken)
    }

    fn add_beneath(&mut self, earlier: Vec<(u32, Words)>) {
        for (page, words) in earlier {
            if self.lacking(page).is_some() {
                let overlay = self.words.entry(page).or_insert_with(|| Overlay::new(words.sum));
                overlay.add_beneath(&words);
            }
        }
    }
}

impl Plan {
    /// Leaves out the pages that `newer` layers have, and adds the rest to those. It reads the layers'
    /// words, so it may block on the disk.
    pub fn beneath(chain: &[Layer], memory: usize, newer: &mut Newer) -> Result<Self, Corrupt> {
        let parts =
            || chain.iter().enumerate().filter_map(|(at, it)| Some((at, it.parts.get(memory)?)));
        let listed = parts().map(|(_, it)| it.blocks.len() + it.sections.len() * SECTION_BLOCKS);
        let mut blocks = Table(Vec::with_capacity(newer.pages.len().min(listed.sum())));
        let mut words = WordsByPage::new();
        for (index, part) in parts().rev() {
            if newer.parent == Some(Id::BASELINE) {
                break;
            }
            newer.parent = Some(part.header.parent);
            newer.add_beneath(format::read_words(&chain[index], part)?);
            let mut in_sections = Table(Vec::new());
            for section in part.sections.iter().filter(|it| it.may_have(&newer.pages)) {
                in_sections.extend(format::v2::read_section(section, &chain[index], memory)?);
            }
            for mut block in part.blocks.iter().chain(&*in_sections).cloned() {
                let slots = block.pages.iter_mut().zip(&mut block.sums);
                for (page, sum) in slots.filter(|(page, _)| **page != DEAD) {
                    if newer.lacking(*page).map(|taken| *taken = true).is_none() {
                        *page = DEAD;
                    } else if let Some(changed) = newer.words.remove(page) {
                        *sum = changed.sum;
                        words.insert(*page, changed.to_words());
                    }
                }
                if block.live().next().is_some() {
                    blocks.push((block, index));
                }
            }
            // Those that are left were all in one shadow, when the layer beneath was captured.
            if newer.words.len() > MAX_WORDED_PAGES {
                return Err(Corrupt::Malformed("it has too many words"));
            }
        }
        Ok(Self { layers: chain.iter().map(|layer| layer.source.clone()).collect(), blocks, words })
    }

    /// The checksums of its pages, in a memory that has so many.
    pub fn sums(&self, pages: usize) -> PageSums {
        let mut sums = PageSums::with_room(pages);
        self.page_sums().for_each(|(page, sum)| sums.set(page, sum));
        sums
    }

    /// Each of its pages, with its checksum.
    pub fn page_sums(&self) -> impl Iterator<Item = (u32, PageSum)> {
        self.iter().flat_map(|(block, _)| block.live().map(|(slot, page)| (page, block.sums[slot])))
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

    /// Whether one of its blocks would serve in another layer as it is stored. A source would, but the pages
    /// that refer to it would not find it there.
    pub fn is_as_stored(&self, block: &Block) -> bool {
        block.kind == Kind::Alone && !block.live().any(|(_, page)| self.words.contains_key(&page))
    }

    /// The contents of all the slots of one of its blocks, of which the live ones are as they were captured.
    pub fn read<'a>(
        &self,
        (block, layer): (&Block, &Source),
        inflater: &'a mut Inflater,
    ) -> Result<&'a [u8], Corrupt> {
        let contents = inflater.inflate(block, layer)?;
        for (slot, page) in block.live() {
            let contents = &mut contents[slot * PAGE_BYTES..][..PAGE_BYTES];
            if let Some(words) = self.words.get(&page) {
                words.apply(contents);
            }
            if !block.sums[slot].admits(contents) {
                return Err(Corrupt::NotAsCaptured);
            }
        }
        Ok(contents)
    }
}
