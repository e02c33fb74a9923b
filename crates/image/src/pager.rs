//! Loads the pages of a memory while its guest is already running.
//!
//! A restored guest needs a small part of its memory to catch up and answer. So pages are left
//! missing, and a block is decompressed when one of its pages is touched ([`crate::fault`]) or when
//! a [`Prefetch`] on another thread gets to it. The two need no lock between them: the
//! kernel installs a page only while it is missing, so neither can undo what the guest wrote.

use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::{Mutex, RwLock};

use crate::block::{BLOCK_BYTES, Inflater};
use crate::plan::Plan;
use crate::table::Table;
use crate::userfault::{Scanner, Watch};
use crate::writer::narrow;
use crate::{Corrupt, PAGE_BYTES, fault};

/// Large enough for a disk to read at its best, and small enough for a fault not to wait long behind it.
const READ_AHEAD_BYTES: usize = 1 << 20;

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// The owner's handle. Once it is dropped, nothing touches the memory again.
pub(crate) struct Paging(Arc<Pager>);

/// Loads the pages that the guest has not touched yet, so that it will not have to wait for them.
///
/// It begins with the newest layer. That holds what the guest wrote last, which is also what it and
/// its garbage collector will touch first.
pub struct Prefetch(Weak<Pager>);

impl Prefetch {
    /// Loads all of them, on any thread. It ends early if the memory is dropped.
    pub fn run(self) {
        // What cannot be installed now is still loaded when it is touched.
        _ = self.0.upgrade().map(|pager| pager.install_rest());
    }
}

/// What the owner, the fault handler and a prefetch share.
pub(crate) struct Pager {
    address: usize,
    /// `None` once the owner is gone, when the addresses may belong to another memory.
    watch: RwLock<Option<Watch>>,
    /// `None` once every block is in, when a page that is still missing is a page of zeros.
    backlog: Mutex<Option<Arc<Backlog>>>,
    damage: OnceLock<Corrupt>,
}

struct Backlog {
    plan: Arc<Plan>,
    /// For each page, its block's index in the plan. An index past the end means zeros.
    block_of_page: Table<u32>,
    /// For each block. This only saves a prefetch work.
    installed: Vec<AtomicBool>,
}

impl Paging {
    /// Arranges for `memory` beyond the baseline to follow `plan`, if the kernel can.
    ///
    /// # Safety
    ///
    /// As for [`crate::Image::load`].
    pub unsafe fn start(
        plan: &Arc<Plan>,
        memory: &mut [u8],
        baseline_bytes: usize,
        reserved_bytes: usize,
    ) -> Option<Self> {
        if plan.len() == 0 {
            return None;
        }
        // SAFETY: the caller's promise.
        let watch = unsafe { Watch::new(&memory[..baseline_bytes], reserved_bytes) }?;
        let (address, memory_bytes) = (memory.as_ptr().addr(), memory.len());
        // SAFETY: nothing can touch the memory before it is routed below.
        unsafe { watch.make_missing(memory, baseline_bytes..memory_bytes) }
            .inspect_err(|error| tracing::warn!(%error, "this memory must be loaded eagerly"))
            .ok()?;
        let pager = Arc::new(Pager {
            address,
            watch: RwLock::new(Some(watch)),
            backlog: Mutex::new(Some(Arc::new(Backlog::new(plan.clone(), memory_bytes)))),
            damage: OnceLock::new(),
        });
        fault::route(address..address + memory_bytes, pager.clone());
        Some(Self(pager))
    }

    pub fn scanner(&self) -> Scanner {
        self.0.watch.read().as_ref().expect("only dropping ends the watch").scanner()
    }

    pub fn check(&self) -> Result<(), Corrupt> {
        self.0.damage.get().cloned().map_or(Ok(()), Err)
    }

    pub fn prefetch(&self) -> Option<Prefetch> {
        self.0.backlog.lock().is_some().then(|| Prefetch(Arc::downgrade(&self.0)))
    }
}

impl Drop for Paging {
    fn drop(&mut self) {
        fault::unroute(self.0.address);
        *self.0.watch.write() = None;
    }
}

impl Pager {
    /// Installs the page that holds `address`, and the others of its block.
    pub fn handle_fault(&self, address: usize, inflater: &mut Inflater) -> io::Result<()> {
        let page = (address - self.address) / PAGE_BYTES;
        let backlog = self.backlog.lock().clone();
        match backlog.as_ref().and_then(|backlog| Some((backlog, backlog.block_of(page)?))) {
            Some((backlog, index)) => self.install_block(backlog, index, inflater),
            None => self.install(page * PAGE_BYTES, &ZEROS[..PAGE_BYTES]),
        }
    }

    /// Installs every block that has not been asked for, and then lets go of the layers.
    fn install_rest(&self) -> io::Result<()> {
        let Some(backlog) = self.backlog.lock().clone() else { return Ok(()) };
        let (mut inflater, mut read_ahead) = (Inflater::new(), (std::ptr::null(), 0..0));
        for (index, (block, layer)) in backlog.plan.iter().enumerate() {
            if block.is_zeros() || backlog.installed[index].load(Ordering::Acquire) {
                continue;
            }
            // Asking again half-way through keeps the disk at work while we decompress.
            let (ahead_in, ahead) = &read_ahead;
            let half_way = block.stored.start + READ_AHEAD_BYTES / 2;
            if !std::ptr::eq(*ahead_in, layer) || !ahead.contains(&half_way) {
                read_ahead = (layer, block.stored.start..block.stored.start + READ_AHEAD_BYTES);
                layer.read_ahead(read_ahead.1.clone());
            }
            self.install_block(&backlog, index, &mut inflater)?;
        }
        *self.backlog.lock() = None;
        Ok(())
    }

    fn install_block(
        &self,
        backlog: &Backlog,
        index: usize,
        inflater: &mut Inflater,
    ) -> io::Result<()> {
        let (block, layer) = backlog.plan.get(index);
        // A load instruction cannot fail, so it reads zeros. `check` then reports the corruption,
        // and the caller discards what the guest did.
        let contents = inflater.inflate(block, layer).unwrap_or_else(|damage| {
            self.damage.get_or_init(|| damage);
            &ZEROS
        });
        for run in block.runs() {
            self.install(run.in_memory.start, &contents[run.in_block])?;
        }
        backlog.installed[index].store(true, Ordering::Release);
        Ok(())
    }

    fn install(&self, offset: usize, contents: &[u8]) -> io::Result<()> {
        self.watch.read().as_ref().ok_or(io::ErrorKind::NotFound)?.install(offset, contents)
    }
}

impl Backlog {
    fn new(plan: Arc<Plan>, memory_bytes: usize) -> Self {
        let mut block_of_page = Table(vec![u32::MAX; memory_bytes / PAGE_BYTES]);
        for (index, (block, _)) in plan.iter().enumerate() {
            block.live().for_each(|(_, page)| block_of_page[page as usize] = narrow(index));
        }
        let installed = (0..plan.len()).map(|_| AtomicBool::new(false)).collect();
        Self { plan, block_of_page, installed }
    }

    fn block_of(&self, page: usize) -> Option<usize> {
        Some(self.block_of_page[page] as usize).filter(|index| *index < self.plan.len())
    }
}
