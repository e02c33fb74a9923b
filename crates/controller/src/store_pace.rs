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
}

impl StorePace {
    /// For files and store nodes.
    pub const FREE: Self = Self {
        raise_every: GENERATION_EVERY,
        sample_every: Duration::from_secs(1),
        scrub_pass_min: Duration::from_mins(1),
        claim_every: Duration::from_secs(2),
    };

    /// For a store that charges for each request.
    pub const BILLED: Self = Self {
        raise_every: Duration::from_secs(30),
        sample_every: Duration::from_secs(30),
        scrub_pass_min: Duration::from_mins(10),
        claim_every: Duration::from_mins(1),
    };

    /// The one that suits `store`.
    pub fn of(store: &Store) -> Self {
        if store.is_billed() { Self::BILLED } else { Self::FREE }
    }
}
