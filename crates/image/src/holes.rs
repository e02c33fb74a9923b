//! Which pages of a memory can be left missing.
//!
//! All beyond the baseline can. The baseline itself is mostly a mapping of the module's file, which programs
//! share, and in which the kernel reports no page as missing. So where a restore has other contents for it,
//! anonymous memory is mapped in its place. An interpreter's whole heap is within its baseline.

use std::cmp::Reverse;
use std::ops::Range;

use crate::PAGE_BYTES;
use crate::plan::Plan;

/// Each costs up to two of the 65,530 mappings that a process may have. Python has a thousand.
const HOLES_MAX: usize = 4096;

/// Ranges are of bytes, and of whole pages.
#[derive(Clone)]
pub(crate) struct Holes {
    baseline_bytes: usize,
    /// In order.
    within: Vec<Range<usize>>,
}

impl Holes {
    /// Only what lies beyond the baseline.
    pub fn beyond(baseline_bytes: usize) -> Self {
        Self { baseline_bytes, within: Vec::new() }
    }

    /// Also the longest runs of the pages that `plan` has within it, which now read as zeros.
    ///
    /// # Safety
    ///
    /// `baseline` is whole pages of private mappings, which nothing tracks yet.
    pub unsafe fn punch(plan: &Plan, baseline: &mut [u8]) -> Self {
        let starts = plan.page_sums().map(|(page, _)| page as usize * PAGE_BYTES);
        let mut starts = Vec::from_iter(starts.filter(|it| *it < baseline.len()));
        starts.sort_unstable();
        let runs = starts.chunk_by(|one, next| one + PAGE_BYTES == *next);
        let mut within = Vec::from_iter(runs.map(|it| it[0]..it[0] + it.len() * PAGE_BYTES));
        within.sort_by_key(|it| Reverse(it.len()));
        within.truncate(HOLES_MAX);
        within.sort_unstable_by_key(|it| it.start);
        within.retain(|run| {
            let flags =
                libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE | libc::MAP_FIXED;
            let (start, access) =
                (baseline[run.clone()].as_mut_ptr().cast(), libc::PROT_READ | libc::PROT_WRITE);
            // SAFETY: the caller has lent us these pages. Where that fails for want of mappings, they stay.
            unsafe { libc::mmap(start, run.len(), access, flags, -1, 0) == start }
        });
        Self { baseline_bytes: baseline.len(), within }
    }

    pub fn baseline_bytes(&self) -> usize {
        self.baseline_bytes
    }

    pub fn within_baseline(&self) -> &[Range<usize>] {
        &self.within
    }

    /// Whether the page at this offset is in one.
    pub fn contains(&self, offset: usize) -> bool {
        let next = || self.within.get(self.within.partition_point(|it| it.end <= offset));
        offset >= self.baseline_bytes || next().is_some_and(|it| it.contains(&offset))
    }
}
