//! Plays workloads and faults against a cluster, and checks every promise from outside.
//!
//! ```text
//!  users ── WebSocket ──▶ ┌─────────────────────┐ ── HTTP ──▶ model server
//!    │                    │ harnesses, on a     │ ── HTTP ──▶ tool server
//!    │                    │ cluster or natively │                  │
//!    │                    └─────────────────────┘                  │
//!    └───────────────▶ checker (promises) and meter (delays) ◀─────┘
//! ```
//!
//! The lab knows nothing of Driftwood's insides and depends on none of its crates. It uses the
//! `driftwood` binary, `cluster.json` and signals, as any operator could.
//!
//! A test with real processes needs a [`Cluster`] and a [`Load`]:
//!
//! ```no_run
//! # use driftwood_lab::{Cluster, Load, Workload};
//! # fn main() -> anyhow::Result<()> {
//! let cluster = Cluster::builder("target/debug/driftwood").executors(2).up()?;
//! let load = Load::start(&cluster, Workload::light(4))?;
//! cluster.kill(&cluster.executor_of(&load.program(0))?)?;
//! load.wait_until_served()?;
//! load.finish()?;
//! # Ok(()) }
//! ```

mod answer;
pub mod certificate;
mod changes;
mod chaos;
mod check;
mod client;
mod clock;
mod cluster;
mod conversations;
mod copies;
mod corpus;
mod cpus;
mod demo;
mod disk;
mod failovers;
mod faults;
mod folders;
pub mod guest;
mod harnesses;
mod hostile;
mod load;
mod loopback;
mod meter;
mod mounts;
mod objects;
mod observer;
mod once;
mod quiet_cores;
mod record;
pub mod replacement;
mod report;
mod resuming;
mod revocations;
mod run;
mod server;
mod settling;
mod skip;
mod stop_points;
pub mod tree;
mod usage;
mod user;
pub mod wait;
mod wire;
mod workers;
mod workload;

pub use chaos::{add_chaos, add_kills};
pub use check::{Breach, Counts, Violation};
pub use client::{Client, Program};
pub use clock::stop_clock_on_signal;
pub use cluster::{Cluster, ClusterBuilder, Node, Role};
pub use conversations::Conversations;
pub use cpus::Cpus;
pub use demo::demo;
pub use disk::corrupt;
pub use guest::Language;
pub use harnesses::build_into;
pub use hostile::Hostiles;
pub use load::{Load, Options};
pub use loopback::Loopback;
pub use mounts::with_own_mounts;
pub use once::once_per_run;
pub use report::Report;
pub use revocations::Damage;
pub use run::{Target, run};
pub use server::background::BackgroundModel;
pub use server::forecaster::Forecaster;
pub use server::provider::Provider;
pub use server::storyteller::Storyteller;
pub use skip::skip;
pub use stop_points::Stop;
pub use workload::{Range, Workload};
