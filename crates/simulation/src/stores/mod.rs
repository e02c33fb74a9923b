//! Stand-ins for the servers that Driftwood relies on, each as weak as its contract allows.

mod bookie;
mod cache;
mod catalog;
mod metadata;
mod objects;
mod roles;
mod service;
mod slowness;

pub use bookie::Disk;
pub use cache::CacheDisk;
pub use catalog::Catalog;
pub use metadata::Metadata;
pub use objects::Objects;
pub use roles::Term;
pub use service::Service;
pub use slowness::Slowness;

use crate::world::chance;

fn with_bit_flipped(bytes: &[u8]) -> bytes::Bytes {
    let mut damaged = bytes.to_vec();
    damaged[chance::within(0..bytes.len())] ^= 1 << chance::within(0..8);
    damaged.into()
}
