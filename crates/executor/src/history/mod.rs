//! The forms that a program's own records take once they have left the shared log.
//!
//! ```text
//!   chunks ─▶ blocks, in the owner's memory ─▶ a segment, in the store
//!               └─ their notes ─────────────────▶ its index ─▶ a listing of turns
//! ```
//!
//! Blocks that no memory has any more are gathered from the logs again, by a `sweep`.
//!
//! The leader decides what is copied and kept, and `restore::past` does the reading and writing.

pub mod block;
pub mod listing;
pub mod recent;
pub mod segment;
pub mod sweep;
