//! A verified chain of layers, ready to become a memory again.

use std::sync::Arc;

use bytes::Bytes;

use crate::holes::Holes;
use crate::layer::{self, Header};
use crate::page_sums::PageSums;
use crate::pager::Paging;
use crate::plan::{Newer, Plan};
use crate::tracker::Detector;
use crate::{Backing, Corrupt, Layer, Mode, PAGE_BYTES, Tracker, eager};

/// A memory and a state as they were at one capture.
#[derive(Clone)]
pub struct Image {
    layers: Vec<Layer>,
    /// Which of the layers' memories this is.
    memory: usize,
    tip: Header,
    state: Arc<[u8]>,
}

impl Image {
    /// Verifies every byte of `layers`, base first, and that each builds on the one before.
    pub fn open(layers: Vec<Bytes>) -> Result<Self, Corrupt> {
        Self::chain(layers.into_iter().map(Layer::open).collect::<Result<_, _>>()?)
    }

    /// Like [`Image::open`], for layers that were verified one by one.
    pub fn chain(layers: Vec<Layer>) -> Result<Self, Corrupt> {
        let (first, last) = layer::ends_of_chain(&layers)?;
        if !first.follows(None) {
            return Err(Corrupt::NoBase);
        }
        let (tip, state) = (last.parts[0].header, last.state()?.into());
        Ok(Self { layers, memory: 0, tip, state })
    }

    /// The image of another memory that was [captured along](crate::Snapshot::and) with the first, which
    /// is number 0.
    pub fn of_memory(&self, memory: usize) -> Option<Self> {
        let tip = self.layers.last()?.parts.get(memory)?.header;
        Some(Self { memory, tip, ..self.clone() })
    }

    /// Where the memory's pages can be loaded from once they have been evicted.
    pub fn backing(&self) -> Result<Backing, Corrupt> {
        let (plan, _) = self.plan()?;
        Ok(match self.is_by_region() {
            true => Backing::on_demand(self.layers.clone(), self.memory, &self.tip, None),
            false => Backing::whole(plan, &self.tip),
        })
    }

    /// The state given to the last capture.
    pub fn state(&self) -> &[u8] {
        &self.state
    }

    /// The memory's length in bytes at the last capture.
    pub fn memory_len(&self) -> usize {
        self.tip.memory_bytes
    }

    /// Lays the image over `memory`, which holds the baseline and has been grown to
    /// [`Image::memory_len`]. The tracker's next layer continues this chain.
    ///
    /// # Safety
    ///
    /// As for [`Tracker::new`]. Also, pages may arrive only when they are first touched, and a
    /// system call does not count as touching: copy bytes out rather than pass them to the kernel. Parts of the
    /// baseline may be mapped anew.
    pub unsafe fn load(
        &self,
        memory: &mut [u8],
        reserved_bytes: usize,
        mode: Mode,
    ) -> Result<Tracker, Corrupt> {
        let Header { id, baseline_bytes, memory_bytes, .. } = self.tip;
        if memory.len() != memory_bytes {
            return Err(Corrupt::WrongMemory { image_bytes: memory_bytes, bytes: memory.len() });
        }
        let (plan, sums) = self.plan()?;
        let backing = Arc::new(Backing::whole(plan, &self.tip));
        let plan = &backing.region(0)?.plan;
        let mut paging = None;
        if mode == Mode::Fastest && plan.len() > 0 {
            // SAFETY: the caller's promise.
            let holes = unsafe { Holes::punch(plan, &mut memory[..baseline_bytes]) };
            eager::load(plan, memory, baseline_bytes, |offset| !holes.contains(offset))?;
            // SAFETY: the same.
            paging = unsafe { page_lazily(&backing, memory, holes, reserved_bytes) };
        }
        let detector = if let Some(paging) = paging {
            Detector::Paged(paging)
        } else {
            eager::load(plan, memory, baseline_bytes, |_| true)?;
            // SAFETY: the caller's promise.
            unsafe { Detector::new(memory, reserved_bytes, mode) }
        };
        Ok(Tracker::resume(detector, memory, reserved_bytes, baseline_bytes, id, sums, mode)
            .having_loaded(plan.page_sums().map(|it| it.0)))
    }

    /// Like [`Self::load`], in a time that does not grow with the memory. No index is read until a page of
    /// its [region](crate::section) is touched, and that is then checked against `sums`.
    ///
    /// # Safety
    ///
    /// As for [`Self::load`].
    pub(crate) unsafe fn load_by_region(
        &self,
        memory: &mut [u8],
        reserved_bytes: usize,
        mode: Mode,
        sums: &[u32],
    ) -> Result<Tracker, Corrupt> {
        let backing =
            Backing::on_demand(self.layers.clone(), self.memory, &self.tip, Some(sums.into()));
        let is_lazy =
            mode == Mode::Fastest && self.is_by_region() && memory.len() == self.memory_len();
        // SAFETY: the caller's promise.
        let paging = is_lazy.then(|| unsafe {
            page_lazily(&backing.into(), memory, Holes::beyond(0), reserved_bytes)
        });
        let Some(paging) = paging.flatten() else {
            // SAFETY: the same.
            return unsafe { self.load(memory, reserved_bytes, mode) };
        };
        let pages = self.tip.pages();
        let sums =
            PageSums::unread(pages, self.tip.sum, sums.into(), paging.note_first_sums(pages));
        Ok(Tracker::resume(
            Detector::Paged(paging),
            memory,
            reserved_bytes,
            0,
            self.tip.id,
            sums,
            mode,
        ))
    }

    fn is_by_region(&self) -> bool {
        self.memory > 0 && self.tip.baseline_bytes == 0
    }

    /// Where its pages are, and their checksums.
    fn plan(&self) -> Result<(Plan, PageSums), Corrupt> {
        let mut newer = Newer::none(self.tip.pages());
        let plan = Plan::beneath(&self.layers, self.memory, &mut newer)?;
        let sums = plan.sums(self.tip.pages());
        if !newer.words.is_empty() || sums.total() != self.tip.sum {
            return Err(Corrupt::NotAsCaptured);
        }
        Ok((plan, sums))
    }
}

/// Leaves the `holes` of `memory` to be loaded from `backing`, if the kernel can.
///
/// # Safety
///
/// As for [`Image::load`].
unsafe fn page_lazily(
    backing: &Arc<Backing>,
    memory: &[u8],
    holes: Holes,
    reserved_bytes: usize,
) -> Option<Paging> {
    let baseline_bytes = holes.baseline_bytes();
    // SAFETY: the caller's promise.
    let paging = unsafe { Paging::new(&memory[..baseline_bytes], holes, reserved_bytes) }?;
    // A page that was merely read is present, and would never be asked for.
    let grown = baseline_bytes / PAGE_BYTES..memory.len() / PAGE_BYTES;
    (paging.set_backing(backing.clone()))
        // SAFETY: nobody has seen them yet, so they are what the backing says by definition.
        .and_then(|()| unsafe { paging.evict(grown) })
        .inspect_err(|error| tracing::warn!(%error, "this memory must be loaded eagerly"))
        .ok()?;
    Some(paging)
}
