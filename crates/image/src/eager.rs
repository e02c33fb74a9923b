//! Loads pages before the guest runs.

use crate::Corrupt;
use crate::inflater::Inflater;
use crate::plan::Plan;

/// Writes every page of `plan` into `memory`.
pub(crate) fn load(plan: &Plan, memory: &mut [u8], baseline_bytes: usize) -> Result<(), Corrupt> {
    let mut inflater = Inflater::for_many_blocks();
    for (block, layer) in plan.iter() {
        let contents = plan.read((block, layer), &mut inflater)?;
        for run in block.runs() {
            // Beyond the baseline the memory is zeros already, and costs nothing until written.
            if !block.is_zeros() || run.in_memory.start < baseline_bytes {
                memory[run.in_memory].copy_from_slice(&contents[run.in_block]);
            }
        }
    }
    Ok(())
}
