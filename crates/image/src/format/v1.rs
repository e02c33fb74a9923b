//! A layer at format level 1, which Driftwood 0.3.0 wrote. **It is frozen.**
//!
//! ```text
//! ┌──────────┬─────────┬───┬─────────┬───────┬─────────┐
//! │ preamble │ block 0 │ … │ block n │ index │ trailer │
//! └──────────┴─────────┴───┴─────────┴───────┴─────────┘
//!
//! block     as at level 2
//! index     id u128 · parent u128 · baseline bytes u64 · memory bytes u64
//!           state bytes u32 · stored state bytes u32 · the state, as one zstd frame
//!           for each block: stored bytes u32 · xxh3 u64 · slots u8 · a page number u32 per slot
//! ```
//!
//! It is of one memory, and has neither lines nor checksums of pages.

use bytes::Buf;

use super::{Space, read_header, read_page, read_slots};
use crate::Corrupt;
use crate::block::Block;
use crate::frame::Frame;
use crate::layer::Part;
use crate::table::Table;

const SMALLEST_ENTRY_BYTES: usize = 17;

/// Returns the layer's only part, and its state.
pub(super) fn read_index(whole: &[u8], mut space: Space) -> Result<(Vec<Part>, Frame), Corrupt> {
    let index = &mut &whole[..];
    let header = read_header(index)?;
    let (state_bytes, stored_bytes) = (index.try_get_u32_le()?, index.try_get_u32_le()?);
    let state_offset = space.0.end + whole.len() - index.len();
    let stored_state = index.split_off(..stored_bytes as usize);
    let stored_state = stored_state.ok_or(Corrupt::Malformed("its state runs past the index"))?;
    let state = Frame::new(state_offset, stored_state, state_bytes as usize);

    let mut blocks = Table(Vec::with_capacity(index.len() / SMALLEST_ENTRY_BYTES));
    while !index.is_empty() {
        let mut block =
            Block::vacant(space.take(index)?, index.try_get_u64_le()?, read_slots(index)?);
        for page in &mut block.pages[..block.slots] {
            *page = read_page(index, &header)?;
        }
        blocks.push(block);
    }
    space.check_filled()?;
    Ok((vec![Part { sections: Vec::new(), header, blocks, words: Frame::new(0, &[], 0) }], state))
}
