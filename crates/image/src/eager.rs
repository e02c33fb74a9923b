//! Loads pages before the guest runs.

use crate::inflater::Inflater;
use crate::plan::Plan;
use crate::{Corrupt, PAGE_BYTES};

/// Writes those pages of `plan` into `memory` whose offsets are wanted.
pub(crate) fn load(
    plan: &Plan,
    memory: &mut [u8],
    baseline_bytes: usize,
    is_wanted: impl Fn(usize) -> bool,
) -> Result<(), Corrupt> {
    let mut inflater = Inflater::for_many_blocks();
    for (block, layer) in plan.iter() {
        // Beyond the baseline the memory is zeros already, and costs nothing until written.
        let is_due = |it| is_wanted(it) && (!block.is_zeros() || it < baseline_bytes);
        let offsets = block.live().map(|(slot, page)| (slot, page as usize * PAGE_BYTES));
        let mut due = offsets.filter(|(_, offset)| is_due(*offset)).peekable();
        if due.peek().is_some() {
            let contents = plan.read((block, layer), &mut inflater)?;
            for (slot, offset) in due {
                memory[offset..][..PAGE_BYTES]
                    .copy_from_slice(&contents[slot * PAGE_BYTES..][..PAGE_BYTES]);
            }
        }
    }
    Ok(())
}
