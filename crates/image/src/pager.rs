//! Loads the pages of a memory while its guest is already running.
//!
//! A restored guest needs a small part of its memory to catch up and answer. So pages are left
//! missing, and a block is decompressed when one of its pages is touched ([`crate::fault`]) or when
//! its turn comes in the background ([`crate::filler`]). The two need no lock between them: the
//! kernel installs a page only while it is missing, so neither can undo what the guest wrote.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};

use crate::block::{BLOCK_BYTES, Inflater};
use crate::plan::Plan;
use crate::table::Table;
use crate::userfault::{Scanner, Watch};
use crate::writer::narrow;
use crate::{Corrupt, PAGE_BYTES, fault, filler};

/// A few milliseconds' work.
const BLOCKS_PER_FILL: usize = 128;

static ZEROS: [u8; BLOCK_BYTES] = [0; BLOCK_BYTES];

/// The owner's handle. Once it is dropped, nothing touches the memory again.
pub(crate) struct Paging(Arc<Pager>);

/// What the owner, the fault handler and the filler share.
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
    /// For each block. This only saves the filler work.
    installed: Vec<AtomicBool>,
    /// How many blocks fillers have taken on.
    filled: AtomicUsize,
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
        filler::enqueue(Arc::downgrade(&pager));
        Some(Self(pager))
    }

    pub fn scanner(&self) -> Scanner {
        self.0.watch.read().as_ref().expect("only dropping ends the watch").scanner()
    }

    pub fn check(&self) -> Result<(), Corrupt> {
        self.0.damage.get().cloned().map_or(Ok(()), Err)
    }

    /// Returns whether there is more to do.
    pub fn load_some(&self) -> bool {
        // What cannot be installed now is still loaded when it is touched.
        self.0.fill_some(&mut Inflater::new()).unwrap_or(false)
    }

    pub fn is_loading(&self) -> bool {
        self.0.backlog.lock().is_some()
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

    /// Installs some blocks that have not been asked for, and returns whether there may be more.
    /// After the last, it lets go of the layers.
    pub fn fill_some(&self, inflater: &mut Inflater) -> io::Result<bool> {
        let Some(backlog) = self.backlog.lock().clone() else { return Ok(false) };
        let first = backlog.filled.fetch_add(BLOCKS_PER_FILL, Ordering::Relaxed);
        let has_more = first < backlog.plan.len();
        // The last look is at every block, since another filler may have failed or be at work.
        let end = backlog.plan.len().min(first + BLOCKS_PER_FILL);
        let mut asked_for = 0..0;
        for index in if has_more { first..end } else { 0..end } {
            let is_installed = backlog.installed[index].load(Ordering::Acquire);
            let (block, layer) = backlog.plan.get(index);
            if !is_installed && !block.is_zeros() {
                if !asked_for.contains(&(layer.as_ptr().addr() + block.stored.end)) {
                    asked_for = read_ahead(&layer[block.stored.start..]);
                }
                self.install_block(&backlog, index, inflater)?;
            }
        }
        if !has_more {
            *self.backlog.lock() = None;
        }
        Ok(has_more)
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
        Self { plan, block_of_page, installed, filled: AtomicUsize::new(0) }
    }

    fn block_of(&self, page: usize) -> Option<usize> {
        Some(self.block_of_page[page] as usize).filter(|index| *index < self.plan.len())
    }
}

/// A layer may be a mapped file that is otherwise read a page at a time. Returns the addresses at the
/// start of `bytes` that the kernel has been asked for.
fn read_ahead(bytes: &[u8]) -> Range<usize> {
    const AHEAD_BYTES: usize = 1 << 20;
    let start = bytes.as_ptr().map_addr(|address| address / PAGE_BYTES * PAGE_BYTES);
    let end = bytes.as_ptr().addr() + bytes.len().min(AHEAD_BYTES);
    // SAFETY: it is only advice, about pages that are mapped.
    unsafe { libc::madvise(start.cast_mut().cast(), end - start.addr(), libc::MADV_WILLNEED) };
    start.addr()..end
}
