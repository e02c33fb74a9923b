//! Decides where programs run: placement, failure detection, failover, moves and clean-up.
//!
//! ```text
//!   CLI ─▶ api ─▶ Handle ─▶ leader_term ◀─▶ cluster     every decision, free of I/O
//!                             ├─ session                executors and anchors
//!          election ─▶        ├─ metadata_writer        the metadata store, under a lease
//!            mirror ─▶        ├─ custody                whether it may delete
//!                             └─ tasks                  the journal and the checkpoint store
//! ```
//!
//! Any number of controllers may run, and one leads. None is on the path of an event, so programs
//! run on without them. Everything below [`Handle`] reaches the world through traits and tokio's
//! clock, and so runs in a simulation. This crate must not know what is in a log or a layer,
//! beyond whether a layer passes its checksums.

pub mod api;
pub mod backup;
mod cluster;
mod controller;
mod custody;
mod detector;
mod election;
mod handle;
mod inventory;
mod leader_term;
mod manifest;
mod masking;
mod metadata_writer;
mod metrics;
mod mirror;
mod older_cluster;
mod records;
mod store_pace;
mod stored_console;
mod vault;
pub mod view;

pub use cluster::{Answer, Command, Policy, Steer};
pub use controller::{Config, Controller, Stopped, Stores};
pub use custody::{Bookie, MetadataDisks, SecondCluster, confirmed_generation, note_disks};
pub use handle::{Handle, Leadership};
pub use leader_term::Failure;
pub use leader_term::announce;
pub use manifest::{Manifest, check_args, check_env, check_name, check_program_name};
pub use metadata_writer::cluster_format;
pub use metrics::counted_metrics;
pub use older_cluster::wait_until_raised;
pub use records::{App, Unreadable};
pub use store_pace::StorePace;
pub use vault::Vault;

/// The history in the value of a `programs/ID` record, for whoever checks the metadata store from outside.
pub fn history_in_record(value: &[u8]) -> Option<driftwood_protocol::History> {
    Some(records::decode::<records::ProgramRecord>(value).ok()?.history)
}

/// Likewise the segments that it keeps so that an upgrade can be undone. `pages` are the keys and values of its
/// `points/ID-N`.
pub fn hand_over_segments_in_record(
    value: &[u8],
    pages: &[(String, bytes::Bytes)],
) -> Option<Vec<driftwood_protocol::past::Segment>> {
    let mut archive = records::decode::<records::ProgramRecord>(value).ok()?.archive;
    let mut all = records::Pages::default();
    for (key, value) in pages {
        let records::Key::Points(_, number) = records::Key::of_path(key)? else { return None };
        all.set(number, Some(records::Page::read(number, value).ok()?));
    }
    archive.join_pages(&all).then(|| archive.hand_over_segments().cloned().collect())
}

/// Likewise the keys of the objects that its kept points have lost.
pub fn losses_in_record(value: &[u8]) -> Option<Vec<String>> {
    Some(records::decode::<records::ProgramRecord>(value).ok()?.archive.losses().cloned().collect())
}

/// Likewise its owner, if it has one, and its standbys.
pub fn holders_in_record(value: &[u8]) -> Option<Vec<driftwood_protocol::Boot>> {
    Some(records::decode::<records::ProgramRecord>(value).ok()?.holders().collect())
}

/// If `key` is that of a failover's record, the value that it stands for under each of its programs' own keys,
/// less their archives.
pub fn records_in_failover(key: &str, value: &[u8]) -> Option<Vec<(String, bytes::Bytes)>> {
    let records::Key::Failover(_) = records::Key::of_path(key)? else { return None };
    let programs = records::decode::<records::FailoverRecord>(value).ok()?.programs.into_iter();
    Some(
        programs.map(|(id, it)| (records::Key::Program(id).path(), records::encode(&it))).collect(),
    )
}
