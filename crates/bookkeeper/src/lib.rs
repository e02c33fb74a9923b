//! A small client for Apache BookKeeper: create, append, recover, read, repair and delete.
//!
//! It speaks wire protocol 2 and keeps BookKeeper's own metadata format, so the Java client can
//! read and fence its ledgers, and it the Java client's. Ledgers have three copies or five, and an
//! entry is confirmed by most of them. It differs from the Java client in assuming that **a bookie that has restarted
//! may have forgotten anything**, entries and fences alike:
//!
//! - Whoever starts a bookie first raises its boot count in the [`Catalog`], and a ledger notes the
//!   counts of its bookies. Recovery takes "no such entry" at face value only from a bookie whose
//!   count has not changed.
//! - A [`Writer`] connects before its ledger exists and never reconnects, so it cannot reach a
//!   bookie that has forgotten a fence. It does not replace bookies either: it tells its owner when
//!   a new ledger would do better.
//!
//! [`NamedLedgers`] are written in one go and found by name, on a separate set of bookies. They are
//! placed and read by the same code, and their copies are doubted by the same rule.
//!
//! The decisions are in `proto`, which does no I/O. Bookies are reached through a [`Transport`] and
//! metadata through a [`Catalog`], and both can be simulated.
//!
//! This crate must not know what ledgers are used for.

mod bookies;
mod catalog;
mod client;
mod connection;
mod create;
mod error;
mod express;
mod named;
mod proto;
mod provenance;
mod reach;
mod read;
mod recent;
mod recover;
mod repair;
mod scrub;
mod served;
#[cfg(feature = "simulated")]
pub mod simulated;
mod start_tls;
mod warm_up;
mod window;
mod writer;
mod zookeeper;

pub use bookies::serves;
pub use catalog::{Address, Bookie, BookieState, BootCount, Catalog, Rack, Version};
pub use client::Client;
pub use connection::{Stream, Tcp, Transport};
pub use error::Error;
pub use named::{
    Backlog, Contents, Garbage, Health, Listed, Loss, Mark, NamedLedger, NamedLedgers,
};
pub use proto::quorum::Event;
pub use proto::wire::MAX_PAYLOAD_BYTES;
pub use proto::{Copies, LedgerId};
pub use provenance::Registration;
pub use read::Check;
pub use recent::Recent;
pub use repair::Repairs;
pub use served::ServedBoots;
pub use start_tls::transport;
pub use writer::Writer;
pub use zookeeper::ZooKeeper;
