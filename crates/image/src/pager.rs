//! Loads the pages of a memory while its guest is running.
//!
//! A guest seldom needs more than a small part of its memory. So pages are left missing, and a
//! block is decompressed when one of its pages is touched ([`crate::fault`]) or when a [`Prefetch`]
//! on another thread gets to it. The kernel installs a page only while it is missing, so neither can
//! undo what the guest wrote.
//!
//! **A missing page holds what the backing says.** That stays true when the backing is replaced by a
//! later one, since a page cannot change without being present.

use std::io;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::RwLock;

use crate::backing::Region;
use crate::block::BLOCK_BYTES;
use crate::holes::Holes;
use crate::inflater::Inflater;
use crate::page_sums::FirstSums;
use crate::section::{REGION_PAGES, regions_of};
use crate::userfault::{Scanner, Watch};
use crate::{Backing, Corrupt, PAGE_BYTES, fault};

/// Large enough for a disk to read at its best, and small enough for a fault not to wait long behind it.
const READ_AHEAD_BYTES: usize = 1 << 20;
/// About twice what an agent on an SDK changes in a minute.
const NEWEST_BLOCKS: usize = (24 << 20) / BLOCK_BYTES;

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// The owner's handle. Once it is dropped, nothing touches the memory again.
pub(crate) struct Paging(Arc<Pager>);

/// Fetches the pages that the guest has not touched yet, so that it will wait less for them.
///
/// It begins with the newest layer. That holds what the guest wrote last, which is also what it and
/// its garbage collector will touch first. It ends early if the memory is dropped or gets another
/// backing.
pub struct Prefetch(Weak<Pager>, Arc<Backing>);

impl Prefetch {
    /// Reads them into the kernel's page cache, which takes hardly any CPU. Touching one then costs
    /// tens of microseconds, and no trip to the disk.
    pub fn cache(self) {
        _ = self.for_each_block(|pager, _, _| pager.with_current(&self.1, |_| Ok(())));
    }

    /// Loads them, and lets go of the layers.
    pub fn load(self) {
        let mut inflater = Inflater::for_many_blocks();
        // What cannot be installed now is still loaded when it is touched.
        let loaded = self.for_each_block(|pager, region, index| {
            pager.with_current(&self.1, |it| pager.install_block(it, region, index, &mut inflater))
        });
        if let (Ok(()), Some(pager)) = (loaded, self.0.upgrade()) {
            pager.state.write().backing.take_if(|current| Arc::ptr_eq(current, &self.1));
        }
    }

    /// Loads the few megabytes that were written last, which a replay would otherwise stop for one by one. A block
    /// that is far away or bad is left for the guest, which may never want it.
    pub fn load_newest(self) {
        let (mut inflater, mut left) = (Inflater::for_many_blocks(), NEWEST_BLOCKS);
        _ = self.for_each_block(|pager, region, index| {
            let (block, layer) = region.plan.get(index);
            left =
                left.checked_sub(1).filter(|_| !layer.is_remote()).ok_or(io::ErrorKind::Other)?;
            let contents =
                region.plan.read((block, layer), &mut inflater).map_err(io::Error::other)?;
            pager.with_current(&self.1, |it| pager.install(it, region, index, contents))
        });
    }

    /// Visits each block that has not been asked for, while the disk reads ahead.
    fn for_each_block(
        &self,
        mut visit: impl FnMut(&Pager, &Region, usize) -> io::Result<()>,
    ) -> io::Result<()> {
        let pager = self.0.upgrade().ok_or(io::ErrorKind::NotFound)?;
        for page in self.1.one_of_each_region(0..self.1.memory_bytes / PAGE_BYTES) {
            let region = pager.region(&self.1, page).map_err(io::Error::other)?;
            Self::for_each_block_in(region, |index| visit(&pager, region, index))?;
        }
        Ok(())
    }

    fn for_each_block_in(
        region: &Region,
        mut visit: impl FnMut(usize) -> io::Result<()>,
    ) -> io::Result<()> {
        let mut read_ahead = (std::ptr::null(), 0..0);
        for (index, (block, layer)) in region.plan.iter().enumerate() {
            if block.is_zeros() || region.installed[index].load(Ordering::Acquire) {
                continue;
            }
            // Asking again half-way through keeps the disk at work, and waiting for the first byte
            // keeps its queue short.
            let (ahead_in, ahead) = &read_ahead;
            let start = block.stored.start;
            let is_ahead =
                std::ptr::eq(*ahead_in, layer) && ahead.contains(&(start + READ_AHEAD_BYTES / 2));
            if !is_ahead && !layer.is_remote() {
                read_ahead = (layer, start..start + READ_AHEAD_BYTES);
                layer.read_ahead(read_ahead.1.clone());
                _ = layer.read(start..start + 1);
            }
            visit(index)?;
        }
        Ok(())
    }
}

/// What the owner, the fault handler and a prefetch share.
pub(crate) struct Pager {
    address: usize,
    /// No other page is ever missing, and none can be installed.
    holes: Holes,
    state: RwLock<State>,
    damage: OnceLock<Corrupt>,
    /// For a memory that was restored unread, with how many pages it had then.
    first_sums: OnceLock<(FirstSums, usize)>,
}

struct State {
    /// `None` once the owner is gone, when the addresses may belong to another memory.
    watch: Option<Watch>,
    /// `None` if every block is in, when a page that is still missing is a page of zeros.
    backing: Option<Arc<Backing>>,
}

impl Paging {
    /// Tracks a memory that begins with `present`, if the kernel can. It needs a backing before anything
    /// touches a hole within that.
    ///
    /// # Safety
    ///
    /// As for [`crate::Image::load`].
    pub unsafe fn new(present: &[u8], holes: Holes, reserved_bytes: usize) -> Option<Self> {
        // SAFETY: the caller's promise.
        let watch = unsafe { Watch::new(present, reserved_bytes) }?;
        holes.within_baseline().iter().try_for_each(|it| watch.catch_missing(it.clone())).ok()?;
        let state = RwLock::new(State { watch: Some(watch), backing: None });
        let address = present.as_ptr().addr();
        Some(Self(Arc::new(Pager {
            address,
            holes,
            state,
            damage: OnceLock::new(),
            first_sums: OnceLock::new(),
        })))
    }

    /// Has pages come from `backing` whenever they are missing.
    pub fn set_backing(&self, backing: Arc<Backing>) -> io::Result<()> {
        let (Self(pager), memory_bytes) = (self, backing.memory_bytes);
        let State { watch, backing: current } = &mut *pager.state.write();
        fault::route(pager.address..pager.address + memory_bytes, pager.clone());
        watch.as_ref().expect(WATCHED).catch_missing(pager.holes.baseline_bytes()..memory_bytes)?;
        *current = Some(backing);
        Ok(())
    }

    /// Those that [`Self::set_backing`] has loaded when they are missing. After an eager restore they begin
    /// beyond the baseline.
    pub fn evictable_pages(&self, backing: &Backing) -> Range<usize> {
        self.0.holes.baseline_bytes() / PAGE_BYTES..backing.memory_bytes / PAGE_BYTES
    }

    /// Makes `pages` missing.
    ///
    /// # Safety
    ///
    /// Nobody is writing to them, they hold what the backing says, and no prefetch of it has begun.
    pub unsafe fn evict(&self, pages: Range<usize>) -> io::Result<()> {
        let State { watch, backing } = &*self.0.state.read();
        let backing = backing.as_ref().expect("evicted pages have somewhere to come from");
        for region in
            backing.one_of_each_region(pages.clone()).filter_map(|it| backing.planned_region(it))
        {
            for index in region.overlap(&pages).filter_map(|page| region.block_of(page)) {
                region.installed[index].store(false, Ordering::Release);
            }
        }
        let bytes = pages.start * PAGE_BYTES..pages.end * PAGE_BYTES;
        // SAFETY: the caller's promise, and `set_backing` has routed their faults.
        unsafe { watch.as_ref().expect(WATCHED).discard(bytes) }
    }

    /// # Safety
    ///
    /// As for [`Watch::zero`].
    pub unsafe fn zero(&self, bytes: Range<usize>) -> io::Result<()> {
        // They are missing for a moment, in which no other thread may load their old contents.
        let state = self.0.state.write();
        if let Some(backing) = &state.backing {
            for page in backing.one_of_each_region(bytes.start / PAGE_BYTES..bytes.end / PAGE_BYTES)
            {
                self.0.region_or_damage(backing, page);
            }
        }
        // SAFETY: the caller's promise.
        unsafe { state.watch.as_ref().expect(WATCHED).zero(bytes) }
    }

    /// From now on it notes the checksums of the first so many `pages`, as it plans their regions.
    pub fn note_first_sums(&self, pages: usize) -> FirstSums {
        let none = || (regions_of(&(0..pages)).map(|_| OnceLock::new()).collect(), pages);
        self.0.first_sums.get_or_init(none).0.clone()
    }

    pub fn has_backing(&self) -> bool {
        self.0.state.read().backing.is_some()
    }

    pub fn scanner(&self) -> Scanner {
        self.0.state.read().watch.as_ref().expect(WATCHED).scanner()
    }

    pub fn check(&self) -> Result<(), Corrupt> {
        self.0.damage.get().cloned().map_or(Ok(()), Err)
    }

    pub fn prefetch(&self) -> Option<Prefetch> {
        Some(Prefetch(Arc::downgrade(&self.0), self.0.state.read().backing.clone()?))
    }
}

const WATCHED: &str = "only dropping ends the watch";

impl Drop for Paging {
    fn drop(&mut self) {
        fault::unroute(self.0.address);
        *self.0.state.write() = State { watch: None, backing: None };
    }
}

impl Pager {
    /// Installs the page that holds `address`, and the others of its block.
    pub fn handle_fault(&self, address: usize, inflater: &mut Inflater) -> io::Result<()> {
        let (page, state) = ((address - self.address) / PAGE_BYTES, self.state.read());
        let watch = state.watch.as_ref().filter(|_| self.holes.contains(page * PAGE_BYTES));
        let watch = watch.ok_or(io::ErrorKind::NotFound)?;
        let region =
            state.backing.as_ref().and_then(|backing| self.region_or_damage(backing, page));
        match region.and_then(|region| Some((region, region.block_of(page)?))) {
            Some((region, index)) => self.install_block(watch, region, index, inflater),
            None => watch.install(page * PAGE_BYTES, &ZEROS[..PAGE_BYTES]),
        }
    }

    fn region<'a>(&self, backing: &'a Backing, page: usize) -> Result<&'a Region, Corrupt> {
        let (region, index) = (backing.region(page)?, page / REGION_PAGES);
        if let Some((first, pages)) = self.first_sums.get()
            && let Some(first) = first.get(index)
        {
            first.get_or_init(|| {
                region.sums().into_iter().take(pages - index * REGION_PAGES).collect()
            });
        }
        Ok(region)
    }

    fn region_or_damage<'a>(&self, backing: &'a Backing, page: usize) -> Option<&'a Region> {
        self.region(backing, page).map_err(|damage| self.damage.get_or_init(|| damage)).ok()
    }

    /// Does `step` only while `backing` is the present one. An earlier one may hold an old copy of a
    /// page that has since changed and been evicted.
    fn with_current(
        &self,
        backing: &Arc<Backing>,
        step: impl FnOnce(&Watch) -> io::Result<()>,
    ) -> io::Result<()> {
        match &*self.state.read() {
            State { watch: Some(watch), backing: Some(it) } if Arc::ptr_eq(it, backing) => {
                step(watch)
            }
            _ => Err(io::ErrorKind::NotFound.into()),
        }
    }

    fn install_block(
        &self,
        watch: &Watch,
        region: &Region,
        index: usize,
        inflater: &mut Inflater,
    ) -> io::Result<()> {
        // A load instruction cannot fail, so it reads zeros. `check` then reports the corruption,
        // and the caller discards what the guest did.
        let contents =
            region.plan.read(region.plan.get(index), inflater).unwrap_or_else(|damage| {
                self.damage.get_or_init(|| damage);
                &ZEROS
            });
        self.install(watch, region, index, contents)
    }

    fn install(
        &self,
        watch: &Watch,
        region: &Region,
        index: usize,
        contents: &[u8],
    ) -> io::Result<()> {
        for run in region.plan.get(index).0.runs() {
            let pages = run.in_memory.clone().step_by(PAGE_BYTES);
            if pages.clone().all(|offset| self.holes.contains(offset)) {
                watch.install(run.in_memory.start, &contents[run.in_block])?;
                continue;
            }
            // A later backing also has pages of the baseline that the guest has written to since.
            let mut pages = pages.zip(contents[run.in_block].chunks(PAGE_BYTES));
            pages.try_for_each(|(offset, page)| match self.holes.contains(offset) {
                true => watch.install(offset, page),
                false => Ok(()),
            })?;
        }
        region.installed[index].store(true, Ordering::Release);
        Ok(())
    }
}
