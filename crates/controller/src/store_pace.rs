//! How often controllers look at the checkpoint store when nothing calls for it.

use std::time::Duration;

use driftwood_checkpoint::Store;

/// The periods of a cluster's routine requests to its store.
#[derive(Clone, Copy, Debug)]
pub struct StorePace {
    /// Of the leader's generations. A copy of the metadata that is older than this is behind its store.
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
        raise_every: Duration::from_secs(3),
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

    /// How long a controller runs before it raises its first generation. A snapshot of the metadata's
    /// disks passes for the original until the original next raises one, so that must come first.
    pub(crate) fn first_raise_after(self) -> Duration {
        self.raise_every.saturating_sub(Self::FREE.raise_every)
    }
}
