//! Where checkpoints and modules are kept: a durable [`Store`] that the cluster shares, and a
//! [`Cache`] of it on each executor's disk.
//!
//! Objects are opaque here. This crate must not know what is in them, nor which are still needed.

mod backend;
mod bounded_reads;
mod cache;
mod cache_file;
mod calls;
mod ciphertext;
#[cfg(feature = "contract")]
pub mod contract;
mod disk;
mod files;
mod generation;
mod http;
mod inventory;
mod lanes;
mod ledgers;
mod mount;
mod refusal;
mod slowness;
mod space;
mod store;
mod threads;
mod unfinished;
mod write_back;

pub use backend::store_nodes;
pub use cache::{Cache, Trust};
pub use ciphertext::Ciphertext;
pub use disk::{Disk, Fill, Stamp};
pub use driftwood_bookkeeper::Loss;
pub use generation::{Generation, Sighting};
pub use lanes::{Turn, Urgency};
pub use mount::mount_point_of;
pub use object_store;
pub use space::measure_disk;
pub use store::read::{Ranges, Stride};
pub use store::{Error, Store};
