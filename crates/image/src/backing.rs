//! Layers that a memory's missing pages are loaded from.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::AtomicBool;

use crate::layer::{Header, Id};
use crate::page_sums::{PageSum, fold};
use crate::plan::{Newer, Plan};
use crate::section::{REGION_PAGES, regions_of};
use crate::table::Table;
use crate::writer::narrow;
use crate::{Corrupt, Image, Layer, PAGE_BYTES, Source};

/// Says where in a chain each page is. See [`Tracker::back_with`].
///
/// [`Tracker::back_with`]: crate::Tracker::back_with
pub struct Backing {
    pub(crate) tip: Id,
    pub(crate) memory_bytes: usize,
    regions: Regions,
}

enum Regions {
    /// One, for the whole memory.
    Whole(Region),
    /// Each [region](crate::section) is planned when it is first wanted.
    OnDemand {
        layers: Vec<Layer>,
        memory: usize,
        planned: Vec<OnceLock<Box<Region>>>,
        /// What each must add up to, unless the whole chain has been checked.
        sums: Option<Vec<u32>>,
    },
}

/// Where some pages in a row are.
pub(crate) struct Region {
    pub plan: Plan,
    first_page: usize,
    /// For each page, its block's index in the plan. An index past the end means zeros.
    block_of_page: Table<u32>,
    /// For each block, whether all its pages are known to be present.
    pub installed: Vec<AtomicBool>,
}

impl Backing {
    /// That of each memory. It reads and checks the whole indexes of `layers`, base first, whose bytes have
    /// been verified before.
    pub fn open(layers: Vec<Source>) -> Result<Vec<Self>, Corrupt> {
        let layers = layers.into_iter().map(Layer::reopen).collect::<Result<_, _>>()?;
        let image = Image::chain(layers)?;
        (0..).map_while(|memory| image.of_memory(memory)).map(|it| it.backing()).collect()
    }

    pub(crate) fn whole(plan: Plan, tip: &Header) -> Self {
        let regions = Regions::Whole(Region::new(plan, 0..tip.pages()));
        Self { tip: tip.id, memory_bytes: tip.memory_bytes, regions }
    }

    /// For a memory that has no baseline.
    pub(crate) fn on_demand(
        layers: Vec<Layer>,
        memory: usize,
        tip: &Header,
        sums: Option<Vec<u32>>,
    ) -> Self {
        let planned = regions_of(&(0..tip.pages())).map(|_| OnceLock::new()).collect();
        let regions = Regions::OnDemand { layers, memory, planned, sums };
        Self { tip: tip.id, memory_bytes: tip.memory_bytes, regions }
    }

    /// A page from each region that has any of `pages`.
    pub(crate) fn one_of_each_region(
        &self,
        pages: Range<usize>,
    ) -> impl Iterator<Item = usize> + use<> {
        let regions = match &self.regions {
            Regions::Whole(_) => 0..1,
            Regions::OnDemand { planned, .. } => {
                let wanted = regions_of(&pages);
                wanted.start..wanted.end.min(planned.len())
            }
        };
        regions.map(|region| region * REGION_PAGES)
    }

    /// The region of `page`, if that has been planned.
    pub(crate) fn planned_region(&self, page: usize) -> Option<&Region> {
        match &self.regions {
            Regions::Whole(region) => Some(region),
            Regions::OnDemand { planned, .. } => {
                planned.get(page / REGION_PAGES)?.get().map(|it| &**it)
            }
        }
    }

    /// The region of one of its pages. This may block on the disk.
    pub(crate) fn region(&self, page: usize) -> Result<&Region, Corrupt> {
        if let Some(region) = self.planned_region(page) {
            return Ok(region);
        }
        let Regions::OnDemand { layers, memory, planned, sums } = &self.regions else {
            unreachable!("a whole memory has been planned")
        };
        let index = page / REGION_PAGES;
        let pages =
            index * REGION_PAGES..((index + 1) * REGION_PAGES).min(self.memory_bytes / PAGE_BYTES);
        let mut newer = Newer::within(pages.clone());
        let region = Region::new(Plan::beneath(layers, *memory, &mut newer)?, pages);
        let sum = region
            .plan
            .page_sums()
            .fold(0, |total: u32, (page, sum)| total.wrapping_add(fold(sum.term(page))));
        if !newer.words.is_empty() || sums.as_ref().is_some_and(|it| it.get(index) != Some(&sum)) {
            return Err(Corrupt::NotAsCaptured);
        }
        Ok(planned[index].get_or_init(|| region.into()))
    }
}

impl Region {
    fn new(plan: Plan, pages: Range<usize>) -> Self {
        let mut block_of_page = Table(vec![u32::MAX; pages.len()]);
        for (index, (block, _)) in plan.iter().enumerate() {
            block
                .live()
                .for_each(|(_, page)| block_of_page[page as usize - pages.start] = narrow(index));
        }
        let installed = (0..plan.len()).map(|_| AtomicBool::new(false)).collect();
        Self { plan, first_page: pages.start, block_of_page, installed }
    }

    /// Those of `pages` that are its own.
    pub fn overlap(&self, pages: &Range<usize>) -> Range<usize> {
        pages.start.max(self.first_page)..pages.end.min(self.first_page + self.block_of_page.len())
    }

    pub fn block_of(&self, page: usize) -> Option<usize> {
        let index = *self.block_of_page.get(page - self.first_page)? as usize;
        (index < self.plan.len()).then_some(index)
    }

    /// The checksum of each of its pages.
    pub fn sums(&self) -> Vec<PageSum> {
        let mut sums = vec![PageSum::NONE; self.block_of_page.len()];
        self.plan.page_sums().for_each(|(page, sum)| sums[page as usize - self.first_page] = sum);
        sums
    }
}
