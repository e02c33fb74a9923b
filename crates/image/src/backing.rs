//! Layers that a memory's missing pages are loaded from.

use std::sync::atomic::AtomicBool;

use crate::layer::{Header, Id};
use crate::plan::Plan;
use crate::table::Table;
use crate::writer::narrow;
use crate::{Corrupt, Image, Layer, PAGE_BYTES, Source};

/// Says where in a chain each page beyond the baseline is. See [`Tracker::back_with`].
///
/// [`Tracker::back_with`]: crate::Tracker::back_with
pub struct Backing {
    pub(crate) tip: Id,
    pub(crate) memory_bytes: usize,
    pub(crate) plan: Plan,
    /// For each page, its block's index in the plan. An index past the end means zeros.
    block_of_page: Table<u32>,
    /// For each block, whether all its pages are known to be present.
    pub(crate) installed: Vec<AtomicBool>,
}

impl Backing {
    /// That of each memory. It reads the indexes of `layers`, base first, whose bytes have been
    /// verified before.
    pub fn open(layers: Vec<Source>) -> Result<Vec<Self>, Corrupt> {
        let layers = layers.into_iter().map(Layer::reopen).collect::<Result<_, _>>()?;
        let image = Image::chain(layers)?;
        (0..).map_while(|memory| image.of_memory(memory)).map(|it| it.backing()).collect()
    }

    pub(crate) fn new(plan: Plan, &Header { id: tip, memory_bytes, .. }: &Header) -> Self {
        let mut block_of_page = Table(vec![u32::MAX; memory_bytes / PAGE_BYTES]);
        for (index, (block, _)) in plan.iter().enumerate() {
            block.live().for_each(|(_, page)| block_of_page[page as usize] = narrow(index));
        }
        let installed = (0..plan.len()).map(|_| AtomicBool::new(false)).collect();
        Self { tip, memory_bytes, plan, block_of_page, installed }
    }

    pub(crate) fn block_of(&self, page: usize) -> Option<usize> {
        self.block_of_page.get(page).map(|it| *it as usize).filter(|it| *it < self.plan.len())
    }
}
