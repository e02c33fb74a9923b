//! A whole cluster on one thread, in virtual time, with every choice drawn from one seed.
//!
//! ```text
//!   peers     users ─▶ ANCHORS ─▶ model, tool         history: checks all that peers see
//!                         │
//!   cluster           EXECUTORS ◀─▶ CONTROLLERS ◀──── operator
//!                         │             │
//!   stores    bookies, metadata store, object store   faults: strike any of them
//!
//!   world     processes, time, the network and chance
//! ```
//!
//! What is in capitals is the code that ships, down to Wasmtime and the BookKeeper client. This
//! crate must not know how that code works: it judges only what a user, a server or an operator
//! could see.

mod changes;
mod closed_requests;
mod cluster;
mod faults;
mod full_memory;
mod guest;
mod history;
mod interrupted_failovers;
mod last_copies;
mod long_lists;
mod long_sleeps;
mod lost_holders;
mod nemesis;
mod operator;
mod outages;
mod overload;
mod peers;
mod quiet_links;
mod releases;
mod rewinds;
mod scenario;
mod second_loss;
mod short_links;
mod speech;
mod staggered_return;
mod stores;
mod traces;
mod trials;
mod unsaved_anchor;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

pub use faults::Fault;
pub use last_copies::Risk;
pub use scenario::Scenario;
pub use trials::Trial;
pub use world::Timeline;

/// What came of one seed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The first promise that was broken.
    pub violation: Option<String>,
    /// A digest of every byte that crossed the network, and of when it did.
    pub trace: u64,
    /// How much virtual time passed.
    pub elapsed: Duration,
    /// How often each kind of thing happened.
    pub tally: BTreeMap<&'static str, u64>,
}

/// Plays one seed on this thread. The same seed and the same code give the same report.
pub fn simulate(seed: u64) -> Report {
    world::run(seed, scenario::play(None))
}

/// Like [`simulate`], but the seed does not choose the scenario.
pub fn simulate_scenario(scenario: Scenario, seed: u64) -> Report {
    world::run(seed, scenario::play(Some(scenario)))
}
