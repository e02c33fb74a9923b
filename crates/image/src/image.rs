//! A verified chain of layers, ready to become a memory again.

use std::sync::Arc;

use bytes::Bytes;

use crate::layer::{self, Header, Id};
use crate::pager::Paging;
use crate::plan::Plan;
use crate::tracker::Detector;
use crate::{Corrupt, Layer, Mode, Tracker, eager};

/// A memory and a state as they were at one capture.
#[derive(Clone)]
pub struct Image {
    layers: Vec<Layer>,
    tip: Header,
    state: Vec<u8>,
}

impl Image {
    /// Verifies every byte of `layers`, base first, and that each builds on the one before.
    pub fn open(layers: Vec<Bytes>) -> Result<Self, Corrupt> {
        Self::chain(layers.into_iter().map(Layer::open).collect::<Result<_, _>>()?)
    }

    /// Like [`Image::open`], for layers that were verified one by one.
    pub fn chain(layers: Vec<Layer>) -> Result<Self, Corrupt> {
        let (first, last) = layer::ends_of_chain(&layers)?;
        if first.header.parent != Id::BASELINE {
            return Err(Corrupt::NoBase);
        }
        let (tip, state) = (last.header, last.state()?);
        Ok(Self { layers, tip, state })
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
        let (initial, grown) = Plan::new(&self.layers).split_at(baseline_bytes);
        // The baseline may be a mapping of a file, in which no page can be made missing.
        eager::load(&initial, memory, baseline_bytes)?;

        let grown = Arc::new(grown);
        let detector = if mode == Mode::Fastest
            // SAFETY: the caller's promise.
            && let Some(paging) = unsafe { Paging::start(&grown, memory, baseline_bytes, reserved_bytes) }
        {
            Detector::Paged(paging)
        } else {
            eager::load(&grown, memory, baseline_bytes)?;
            // SAFETY: the caller's promise.
            unsafe { Detector::new(memory, reserved_bytes, mode) }
        };
        Ok(Tracker::resume(detector, memory, reserved_bytes, baseline_bytes, id, mode))
    }
}
