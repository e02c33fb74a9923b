//! Holds programs' sockets, so that connections outlive executors.
//!
//! ```text
//!   user ──── ingress ── relay ──┐
//!   tcp, tls ─ egress ── relay ──┼── switchboard ── link ── executor
//!   http(s) ── egress ── effect ─┘
//! ```
//!
//! The `switchboard` decides which executor may act for a program and what must be retransmitted. A
//! `session` decides what a peer's bytes mean, and a `site` what a browser may be told. None does
//! I/O: one task per socket moves their bytes, run by the `scheduler`, and every socket comes from
//! a [`Network`](driftwood_net::Network) that a simulation can replace.
//!
//! This crate must not know about WebAssembly, journals or where programs run. It keeps nothing on
//! disk: a restarted anchor is a new boot, and its streams are gone. One that is replaced in place
//! makes a `handover` instead, and stays the same boot.

mod budget;
mod door;
mod egress;
mod fallback;
mod handover;
mod hub;
mod ingress;
mod linger;
mod link;
mod metrics;
mod monitor;
mod node;
mod outside;
mod overload;
mod pace;
mod questions;
mod relay;
mod reserved;
mod resolver;
mod rhythm;
mod session;
mod site;
mod switchboard;
mod trust;
mod wire;

pub use budget::{DESCRIPTORS_DEFAULT, REQUEST_BYTES_DEFAULT};
pub use driftwood_tasks::Alarms;
pub use egress::LOCAL_PORTS_DEFAULT;
pub use handover::{Arrivals, Departures, Frozen, Handover};
pub use ingress::{Proxies, PublicUrl};
pub use linger::LINGER_DEFAULT;
pub use metrics::counted_metrics;
pub use monitor::{AnchorStatus, Monitor};
pub use node::{Anchor, Config, Error, Listeners, Membership, Options};
pub use outside::OutsideTcp;
pub use pace::paced_runtime;
pub use reserved::{FilteredTcp, Reserved};
pub use site::Domain;
pub use trust::Trust;
