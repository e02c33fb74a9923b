//! How `/tmp` and `/workspace` are laid out in the program's second memory. **This is a stored format.**
//!
//! ```text
//!   Header ── map ──▶ the table of nodes      128 bytes each, by number
//!                       ├─ file, link ── map ──▶ blocks of 4 KiB
//!                       └─ directory ──▶ a tree of entries, by the hash of the name ──▶ inodes
//!
//!   Every 32,768th block, from 0 on, is the bitmap of those that follow it.
//! ```
//!
//! Nothing is derived from the memory, so a restore reads none of it. Only the header, and four bytes
//! for each 8 MiB, are in the host's state. Numbers are little-endian, and zeros stand for nothing: no block, no
//! entry, an empty directory. So a program that writes no file has no second memory.
//!
//! A page that cannot be loaded reads as zeros, and the guest's slice is then thrown away. Until it is,
//! no contents may make this code panic or loop.

mod blocks;
mod directory;
mod map;
mod nodes;
mod pages;

use driftwood_image::{Mode, PAGE_BYTES};

use self::map::Map;
pub(super) use self::nodes::Node;
pub(crate) use self::pages::Pages;
use crate::format::{convert, stored};

pub(super) const BLOCK_BYTES: usize = PAGE_BYTES;

/// The blocks, nodes and entries. It knows nothing of paths or quotas.
#[derive(Default)]
pub(super) struct Volume {
    pub pages: Pages,
    /// Set whenever a node of the workspace is saved.
    pub has_workspace_changed: bool,
    pub has_tmp_changed: bool,
    /// Whether a node is saved with its times of change and of birth.
    pub keeps_details: bool,
    allocated_blocks: u32,
    /// No block below this one is free.
    lowest_free_block: u32,
    table: Map,
    /// How many nodes have been issued besides the fixed ones, and the first in the list of free ones.
    issued_nodes: u32,
    free_node: u32,
    /// For each size of entry, the first in its list of free ones.
    free_entries: [u32; 3],
}

/// A tree with a quota of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Area {
    Tmp,
    Workspace,
}

impl Volume {
    pub fn new(tracking: Mode) -> Self {
        Self { pages: Pages::new(tracking), ..Self::default() }
    }

    pub fn allocated_bytes(&self) -> usize {
        self.allocated_blocks as usize * BLOCK_BYTES
    }
}

convert!(struct Volume as stored::VolumeHeader {
    pages, allocated_blocks, lowest_free_block, table, issued_nodes, free_node, free_entries,
} without { has_workspace_changed, has_tmp_changed, keeps_details });
