//! Decides where programs run: placement, failure detection, failover, moves and clean-up.
//!
//! ```text
//!   CLI ─▶ api ─▶ Handle ─▶ reign ◀─▶ cluster     every decision, free of I/O
//!                             ├─ sessions         executors and anchors
//!          election ─▶        ├─ archive          the metadata store, under a lease
//!                             └─ jobs             the journal and the checkpoint store
//! ```
//!
//! Any number of controllers may run, and one leads. None is on the path of an event, so programs
//! run on without them. Everything below [`Handle`] reaches the world through traits and tokio's
//! clock, and so runs in a simulation. This crate must not know what is in a log or a layer.

pub mod api;
mod archive;
mod cluster;
mod controller;
mod election;
mod handle;
mod manifest;
mod records;
mod reign;
mod vault;
pub mod view;

pub use archive::cluster_format;
pub use cluster::{Answer, Command, Policy};
pub use controller::{Config, Controller, Stores};
pub use handle::{Handle, Leadership};
pub use manifest::{Manifest, check_name};
pub use records::{App, Unreadable};
pub use reign::announce;
pub use vault::Vault;
