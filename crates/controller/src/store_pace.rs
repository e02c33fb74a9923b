//! How often controllers look at the checkpoint store when nothing calls for it.

use std::time::Duration;

use driftwood_checkpoint::Store;

use crate::custody::GENERATION_EVERY;

/// The periods of a cluster's routine requests to its store.
#[derive(Clone, Copy, Debug)]
pub struct StorePace {
    /// Of the generations that the leader confirms. In between it only marks the store.
    pub raise_every: Duration,
    /// Of the listing of one program, which finds a loss of many objects.
    pub sample_every: Duration,
    /// The least that a pass of the scrub takes. A small store would otherwise be read without a break.
    pub scrub_pass_min: Duration,
    /// Of each controller's check that the store still has the cluster's claim.
    pub claim_every: Duration,
    /// Of the leader's trials of the store, if putting a generation does not show that it works.
    pub try_every: Option<Duration>,
}

impl StorePace {
    /// For files.
    pub const FREE: Self = Self {
        raise_every: GENERATION_EVERY,
        sample_every: Duration::from_secs(1),
        scrub_pass_min: Duration::from_mins(1),
        claim_every: Duration::from_secs(2),
        try_every: None,
    };

    /// A generation is empty, so it is only a name in the metadata, and reaches no store node.
    pub const STORE_NODES: Self = Self { try_every: Some(GENERATION_EVERY), ..Self::FREE };

    /// For a store that charges for each request.
    pub const BILLED: Self = Self {
        raise_every: Duration::from_secs(30),
        sample_every: Duration::from_secs(30),
        scrub_pass_min: Duration::from_mins(10),
        claim_every: Duration::from_mins(1),
        try_every: None,
    };

    /// The one that suits `store`.
    pub fn of(store: &Store) -> Self {
        if store.is_billed() {
            Self::BILLED
        } else if store.reports_losses() {
            Self::STORE_NODES
        } else {
            Self::FREE
        }
    }
}
