//! A verified chain of layers, ready to become a memory again.

use std::sync::Arc;

use bytes::Bytes;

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
        let (_, grown, _) = self.split()?;
        Ok(match self.is_by_region() {
            true => Backing::on_demand(self.layers.clone(), self.memory, &self.tip, None),
            false => Backing::whole(grown, &self.tip),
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
    /// system call does not count as touching: copy bytes out rather than pass them to the kernel.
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
        let began = std::time::Instant::now();
        let (initial, grown, sums) = self.split()?;
        let planned = began.elapsed();
        eager::load(&initial, memory, baseline_bytes)?;
        let loaded = began.elapsed();
        let mut pages = Vec::from_iter(initial.page_sums().map(|it| it.0));
        pages.sort();
        let runs = Vec::from_iter(pages.chunk_by(|a, b| a + 1 == *b).map(|it| it.len()));
        let over = |n| {
            (
                runs.iter().filter(|it| **it >= n).count(),
                runs.iter().filter(|it| **it >= n).sum::<usize>(),
            )
        };
        eprintln!(
            "LOAD layers {} baseline {} memory {} blocks {} grown {} runs {:?} plan {planned:?} eager {:?}",
            self.layers.len(),
            baseline_bytes / 4096,
            memory_bytes / 4096,
            initial.len(),
            grown.len(),
            [1, 2, 4, 8, 16, 64].map(over),
            loaded - planned
        );

        let is_lazy = mode == Mode::Fastest && grown.len() > 0;
        let grown = Arc::new(Backing::whole(grown, &self.tip));
        // SAFETY: the caller's promise.
        let paging = is_lazy
            .then(|| unsafe { page_lazily(&grown, memory, baseline_bytes, reserved_bytes) })
            .flatten();
        let detector = if let Some(paging) = paging {
            Detector::Paged(paging)
        } else {
            eager::load(&grown.region(0)?.plan, memory, baseline_bytes)?;
            // SAFETY: the caller's promise.
            unsafe { Detector::new(memory, reserved_bytes, mode) }
        };
        Ok(Tracker::resume(detector, memory, reserved_bytes, baseline_bytes, id, sums, mode))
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
        let paging =
            is_lazy.then(|| unsafe { page_lazily(&backing.into(), memory, 0, reserved_bytes) });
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

    /// The pages within the baseline, those beyond it, and the checksums of all. The baseline may be a
    /// mapping of a file, in which no page can be made missing.
    fn split(&self) -> Result<(Plan, Plan, PageSums), Corrupt> {
        let mut newer = Newer::none(self.tip.pages());
        let plan = Plan::beneath(&self.layers, self.memory, &mut newer)?;
        let sums = plan.sums(self.tip.pages());
        if !newer.words.is_empty() || sums.total() != self.tip.sum {
            return Err(Corrupt::NotAsCaptured);
        }
        let (initial, grown) = plan.split_at(self.tip.baseline_bytes);
        Ok((initial, grown, sums))
    }
}

/// Leaves `memory` beyond the baseline to be loaded from `backing`, if the kernel can.
///
/// # Safety
///
/// As for [`Image::load`].
unsafe fn page_lazily(
    backing: &Arc<Backing>,
    memory: &[u8],
    baseline_bytes: usize,
    reserved_bytes: usize,
) -> Option<Paging> {
    // SAFETY: the caller's promise.
    let paging = unsafe { Paging::new(&memory[..baseline_bytes], reserved_bytes) }?;
    // A page that was merely read is present, and would never be asked for.
    let grown = baseline_bytes / PAGE_BYTES..memory.len() / PAGE_BYTES;
    (paging.set_backing(backing.clone(), baseline_bytes))
        // SAFETY: nobody has seen them yet, so they are what the backing says by definition.
        .and_then(|()| unsafe { paging.evict(grown) })
        .inspect_err(|error| tracing::warn!(%error, "this memory must be loaded eagerly"))
        .ok()?;
    Some(paging)
}
